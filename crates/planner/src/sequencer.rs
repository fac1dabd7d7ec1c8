//! Passes answers to the tracker in their order of arrival, and decides which links to fetch.
//!
//! A node links each head to the one that it sent before. So when an answer needs a further link,
//! the later answers of its shard wait behind it, and then need none.

use std::collections::{BTreeMap, VecDeque};

use freshledger_proof::Hash;
use freshledger_protocol::{ShardId, ShardMask};
use freshledger_verifier::{
    Acceptance, CertifiedAnswer, HeadPair, HeadTracker, UnlinkedAnswer, VerifiedAnswer, VerifyError,
};

/// Identifies a link that an [`AnswerSequencer`] has asked for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct LinkId {
    shard: ShardId,
    /// Otherwise the link serves only to detect a fork.
    has_waiting_answer: bool,
}

/// An output of an [`AnswerSequencer`]. Each `Tag` comes back in exactly one.
#[derive(Debug)]
pub enum Sequenced<Tag> {
    /// Deliver the answer.
    Delivered(Tag, CertifiedAnswer),
    /// Repeat the work with a new nonce.
    Superseded(Tag),
    /// The answer must not be used.
    Failed(Tag, VerifyError),
    /// Fetch the proof between the heads, and call [`AnswerSequencer::handle_link`].
    NeedsLink(LinkId, HeadPair),
}

struct BlockedShard<Tag> {
    first: (Tag, UnlinkedAnswer),
    later: Vec<(Tag, VerifiedAnswer)>,
}

/// The answers of one client between their verification and their delivery.
pub struct AnswerSequencer<Tag> {
    blocked_shards: BTreeMap<ShardId, BlockedShard<Tag>>,
    /// The shards with a link that only detects a fork. One at a time is enough: the heads that
    /// cross in a burst come from one connection, and each is linked to the one before.
    audited_shards: ShardMask,
    outputs: VecDeque<Sequenced<Tag>>,
}

impl<Tag> Default for AnswerSequencer<Tag> {
    fn default() -> Self {
        Self {
            blocked_shards: BTreeMap::new(),
            audited_shards: ShardMask::EMPTY,
            outputs: VecDeque::new(),
        }
    }
}

impl<Tag> AnswerSequencer<Tag> {
    /// Takes the next answer to a request of `tracker`.
    pub fn handle_answer(&mut self, tracker: &mut HeadTracker, tag: Tag, answer: VerifiedAnswer) {
        let shard = answer.shard();
        if let Some(blocked) = self.blocked_shards.get_mut(&shard) {
            return blocked.later.push((tag, answer));
        }
        let output = match tracker.accept_answer(answer) {
            Ok(Acceptance::Delivered(answer)) => Sequenced::Delivered(tag, answer),
            Ok(Acceptance::NeedsLink(answer)) => {
                let heads = answer.heads().clone();
                self.blocked_shards
                    .insert(shard, BlockedShard { first: (tag, answer), later: Vec::new() });
                Sequenced::NeedsLink(LinkId { shard, has_waiting_answer: true }, heads)
            }
            Ok(Acceptance::Superseded(heads)) => {
                if let Some(heads) = heads.filter(|_| !self.audited_shards.contains(shard)) {
                    self.audited_shards.insert(shard);
                    let id = LinkId { shard, has_waiting_answer: false };
                    self.outputs.push_back(Sequenced::NeedsLink(id, heads));
                }
                Sequenced::Superseded(tag)
            }
            Err(error) => Sequenced::Failed(tag, error),
        };
        self.outputs.push_back(output);
    }

    /// Takes the `proof` of a [`Sequenced::NeedsLink`], or `None` if no node has supplied one.
    pub fn handle_link(&mut self, tracker: &mut HeadTracker, id: LinkId, proof: Option<&[Hash]>) {
        if !id.has_waiting_answer {
            return self.audited_shards.remove(id.shard);
        }
        let Some(BlockedShard { first: (tag, answer), later }) =
            self.blocked_shards.remove(&id.shard)
        else {
            return;
        };
        match proof.map(|proof| tracker.record_fork(answer.verify_link(proof))) {
            Some(Ok(answer)) => self.handle_answer(tracker, tag, answer),
            Some(Err(error)) => self.outputs.push_back(Sequenced::Failed(tag, error)),
            None => self.outputs.push_back(Sequenced::Superseded(tag)),
        }
        later.into_iter().for_each(|(tag, answer)| self.handle_answer(tracker, tag, answer));
    }

    /// Returns the next output.
    pub fn poll_output(&mut self) -> Option<Sequenced<Tag>> {
        self.outputs.pop_front()
    }
}
