//! Joins the answers of one certificate into one response, and keeps each shard's heads in order.
//!
//! Answers that need the disk are built in the background and finish in any order. A response for
//! each would repeat the certificate and cost a write.

use std::collections::BTreeMap;

use freshledger_protocol::{ShardId, ShardMask};

/// Identifies a batch. A later batch has a larger id.
pub(crate) type BatchId = u64;

/// The unsent answers of one request under one certificate.
struct Batch<Context, Answer> {
    context: Context,
    unsent_shards: ShardMask,
    built_shards: ShardMask,
    answers: Vec<(ShardId, Answer)>,
    /// Whether its answers no longer wait for each other.
    is_late: bool,
}

/// The unfinished batches of one connection. Admission bounds their number.
pub(super) struct AnswerQueue<Context, Answer> {
    batches: BTreeMap<BatchId, Batch<Context, Answer>>,
    last_id: BatchId,
}

impl<Context, Answer> AnswerQueue<Context, Answer> {
    pub(super) fn new() -> Self {
        Self { batches: BTreeMap::new(), last_id: 0 }
    }

    /// Adds a batch with the built `answers`, which also expects one for each of `unbuilt_shards`.
    pub(super) fn push_batch(
        &mut self,
        context: Context,
        answers: Vec<(ShardId, Answer)>,
        unbuilt_shards: ShardMask,
    ) -> BatchId {
        let built_shards: ShardMask = answers.iter().map(|(shard, _)| *shard).collect();
        let unsent_shards = built_shards | unbuilt_shards;
        self.last_id += 1;
        let batch = Batch { context, unsent_shards, built_shards, answers, is_late: false };
        self.batches.insert(self.last_id, batch);
        self.last_id
    }

    pub(super) fn add_answer(&mut self, id: BatchId, shard: ShardId, answer: Answer) {
        let batch = self.batches.get_mut(&id).expect("a batch stays until every shard is sent");
        batch.built_shards.insert(shard);
        batch.answers.push((shard, answer));
    }

    pub(super) fn contains_batch(&self, id: BatchId) -> bool {
        self.batches.contains_key(&id)
    }

    /// Lets the answers of batch `id` leave separately, if it is unfinished.
    pub(super) fn mark_late(&mut self, id: BatchId) {
        self.batches.entry(id).and_modify(|batch| batch.is_late = true);
    }

    /// Passes the answers of each response that may leave now to `send`, in order.
    pub(super) fn release_answers(
        &mut self,
        mut send: impl FnMut(&Context, Vec<(ShardId, Answer)>),
    ) {
        let mut blocked_shards = ShardMask::EMPTY;
        self.batches.retain(|_, batch| {
            let ready_shards = (batch.unsent_shards & batch.built_shards) - blocked_shards;
            if !ready_shards.is_empty() && ready_shards == batch.unsent_shards {
                send(&batch.context, std::mem::take(&mut batch.answers));
                return false;
            }
            if !ready_shards.is_empty() && batch.is_late {
                let answers =
                    batch.answers.extract_if(.., |(shard, _)| ready_shards.contains(*shard));
                send(&batch.context, answers.collect());
                batch.unsent_shards = batch.unsent_shards - ready_shards;
            }
            blocked_shards = blocked_shards | batch.unsent_shards;
            !batch.unsent_shards.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type TestQueue = AnswerQueue<char, ()>;

    fn push_batch(queue: &mut TestQueue, name: char, built: &[u8], unbuilt: &[u8]) -> BatchId {
        let answers = built.iter().map(|&shard| (ShardId(shard), ())).collect();
        queue.push_batch(name, answers, unbuilt.iter().copied().map(ShardId).collect())
    }

    fn list_responses(queue: &mut TestQueue) -> Vec<(char, Vec<u8>)> {
        let mut responses = Vec::new();
        queue.release_answers(|name, answers| {
            responses.push((*name, answers.iter().map(|(shard, ())| shard.0).collect()));
        });
        responses
    }

    #[test]
    fn batch_leaves_whole_and_after_earlier_heads_of_its_shards() {
        let mut queue = TestQueue::new();
        let first = push_batch(&mut queue, 'a', &[0], &[1, 2]);
        push_batch(&mut queue, 'b', &[0, 3], &[]);
        push_batch(&mut queue, 'c', &[4], &[]);
        push_batch(&mut queue, 'd', &[], &[]);
        queue.add_answer(first, ShardId(2), ());
        assert_eq!(list_responses(&mut queue), [('c', vec![4])]);
        queue.add_answer(first, ShardId(1), ());
        assert_eq!(list_responses(&mut queue), [('a', vec![0, 2, 1]), ('b', vec![0, 3])]);
        assert!(queue.batches.is_empty());
    }

    #[test]
    fn stalled_shard_holds_back_only_its_own_answers_in_late_batches() {
        let mut queue = TestQueue::new();
        let first = push_batch(&mut queue, 'a', &[0], &[1]);
        let second = push_batch(&mut queue, 'b', &[0, 1], &[]);
        queue.mark_late(second);
        assert_eq!(list_responses(&mut queue), []);
        queue.mark_late(first);
        assert_eq!(list_responses(&mut queue), [('a', vec![0]), ('b', vec![0])]);
        queue.add_answer(first, ShardId(1), ());
        assert_eq!(list_responses(&mut queue), [('a', vec![1]), ('b', vec![1])]);
        assert!(queue.batches.is_empty());
    }
}
