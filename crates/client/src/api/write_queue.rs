//! Sends one shard's writes in chunks. The verifier's [`PendingWrite`] decides on each attempt.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::{Duration, Instant};

use freshledger_protocol::ShardId;
use freshledger_protocol::limits::{CANCELED_WRITE_VALIDITY_MAX, SHARD_WRITES_MAX};
use freshledger_verifier::{PendingWrite, WriteDecision, WriteProof};
use freshledger_wire::schedule::Class;
use futures_util::future::join_all;

use super::Receipt;
use super::hierarchy_steps::{HierarchySteps, Preparation};
use super::move_guard::MoveGuard;
use super::receipt::build_receipt;
use super::reverse_index::SharedRecords;
use super::role_pacing::RolePacing;
use super::write_base::Base;
use super::write_conditions::ConditionResults;
use super::write_pipeline::{IndexedResult, ProofResult, WritePipeline, find_receipt};
use crate::Error;
use crate::backoff::Backoff;
use crate::call::CallContext;
use crate::shard_growth::RECENT_BASE_AGE;

/// A first rejection usually means only that the cached base was old, so it causes no backoff.
const IMMEDIATE_REISSUE_COUNT: u32 = 1;
/// Bounds the backoff before jitter. `journal/write-contention.md` has the measurements.
const REISSUE_DELAY_MAX: Duration = Duration::from_secs(1);
/// A chunk ends with the write that reaches this size. Even the largest then fits in one request.
const CHUNK_BYTES: usize = 192 << 10;

impl WritePipeline<'_> {
    pub(super) async fn write_to_shards(
        self,
        writes: impl IntoIterator<Item = (ShardId, PendingWrite)>,
    ) -> Vec<IndexedResult> {
        let mut queues: BTreeMap<ShardId, VecDeque<PendingWrite>> = BTreeMap::new();
        writes
            .into_iter()
            .for_each(|(shard, write)| queues.entry(shard).or_default().push_back(write));
        let shared = SharedRecords::default();
        let shards = queues
            .into_iter()
            .map(|(shard, queue)| self.write_queue(shard, queue, &shared, |_| {}));
        let results = join_all(shards).await.into_iter().flatten().collect();
        self.prune_if_due(&shared).await;
        results
    }

    pub(super) async fn write_to_shard(
        self,
        shard: ShardId,
        queue: VecDeque<PendingWrite>,
    ) -> Vec<IndexedResult> {
        let shared = SharedRecords::default();
        let results = self.write_queue(shard, queue, &shared, |_| {}).await;
        self.prune_if_due(&shared).await;
        results
    }

    pub(super) async fn prune_if_due(self, shared: &SharedRecords) {
        if let Some(&shard) = shared.prune_shard.get() {
            Box::pin(self.prune_removed_edges(shard)).await;
        }
    }

    /// Sends `queue`, whose writes apply in any order, one chunk at a time, so that each chunk gets a
    /// recent base. `take_results` may remove the results so far before each.
    pub(super) async fn write_queue(
        mut self,
        shard: ShardId,
        mut queue: VecDeque<PendingWrite>,
        shared: &SharedRecords,
        take_results: impl Fn(&mut Vec<IndexedResult>),
    ) -> Vec<IndexedResult> {
        let CallContext { state, runtime, .. } = self.context;
        let count_max = (state.window / 2).clamp(1, SHARD_WRITES_MAX as u64) as usize;
        let mut pacing = RolePacing::new();
        order_chunks(&mut queue, count_max, &pacing);
        let (mut results, mut expired_at) = (Vec::with_capacity(queue.len()), None);
        // Consecutive chunks with a recent base of which every write must be reissued.
        let mut rejection_count = 0;
        let mut base_age_max = self.context.compute_first_base_age_max(shard, queue.len());
        let ledger_deadline_ms = self.find_ledger_deadline(shard);
        let [first_reading, mut received_at] = [self.read_clocks(); 2];
        let move_guard = MoveGuard::new(self.client.get_deletion_policy(), self.known_chains);
        let mut steps = HierarchySteps::new(self.context, shard, move_guard, shared);
        while !queue.is_empty() {
            take_results(&mut results);
            let mut chunk = take_chunk(&mut queue, steps.limit_chunk_length(count_max), &pacing);
            let (sender, result_count) = (self.with_class_of(&chunk), results.len());
            let (started_at, cell_index) = (self.read_clocks(), state.get_cell_index(shard));
            if chunk.iter().any(PendingWrite::is_fixed_reissue) {
                results.extend(Box::pin(sender.remove_repeated_reissues(&mut chunk)).await);
            }
            let (base, errors) = sender
                .prepare_chunk(shard, &mut chunk, &mut queue, &mut steps, &mut pacing, base_age_max)
                .await;
            results.extend(errors.into_iter().map(|(index, error)| (index, Err(error))));
            let Some(base) = base else { continue };
            let sent = sender.send_chunk(shard, &mut chunk, base, received_at).await;
            let (proofs, is_base_recent) =
                sent.unwrap_or_else(|error| (vec![Err(error); chunk.len()], false));
            received_at = self.read_clocks();
            let attempt = started_at.instant..received_at.instant;
            self.record_receipt_time(shard, cell_index, &proofs, started_at..received_at);
            let resume_at =
                pacing.record_attempt(self, &chunk, &proofs, attempt.end - attempt.start);
            let increment = count_rejection(rejection_count, is_base_recent, &chunk, &proofs);
            for (mut pending, proof) in chunk.into_iter().zip(proofs).rev() {
                if matches!(proof, Err(Error::OutcomeUnknown(_))) {
                    expired_at = expired_at.max(pending.expired_at());
                }
                steps.record_proof(sender, &pending, &proof);
                let receipt = find_receipt(&proof);
                match decide_write(shard, &mut pending, proof, attempt.clone()) {
                    Some(result) => results.push((pending.index(), result)),
                    None => {
                        self.limit_deadline(ledger_deadline_ms, receipt, attempt.end);
                        queue.push_front(pending);
                    }
                }
            }
            let is_rejected = results.len() == result_count;
            let is_contended = is_rejected && !steps.has_blocked_writes();
            rejection_count = if is_contended { rejection_count + increment } else { 0 };
            if steps.needs_finish() {
                results.extend(Box::pin(steps.finish_attempt(sender, &mut queue)).await);
            }
            self.context.has_started = is_rejected;
            base_age_max = self.wait_for_reissue(attempt, is_rejected, rejection_count).await;
            if let Some(resume_at) = resume_at {
                runtime.sleep_until(resume_at).await;
            }
        }
        if steps.has_written_records() {
            take_results(&mut results);
            Box::pin(steps.finish_queue(self)).await;
        }
        // No write of this call may follow a narrowing that begins after the call has returned.
        if let Some(expired_at) = expired_at {
            take_results(&mut results);
            first_reading.sleep_until(runtime, expired_at, CANCELED_WRITE_VALIDITY_MAX).await;
        }
        results
    }

    /// Keeps the writes of `chunk` that may be attempted now, and returns their base unless none is left.
    /// Each other write gets an error, or returns to `queue`.
    async fn prepare_chunk(
        self,
        shard: ShardId,
        chunk: &mut Vec<PendingWrite>,
        queue: &mut VecDeque<PendingWrite>,
        steps: &mut HierarchySteps<'_>,
        pacing: &mut RolePacing,
        base_age_max: Duration,
    ) -> (Option<Base>, Vec<(usize, Error)>) {
        let ConditionResults { mut errors, fresh_size } =
            self.context.prove_conditions(chunk).await;
        if chunk.iter().any(|pending| pending.get_base_head().is_some()) {
            errors.extend(Box::pin(self.context.prove_base_heads(shard, chunk)).await);
        }
        if chunk.iter().any(|pending| pending.get_required_role().is_some()) {
            errors.extend(Box::pin(self.prove_roles(shard, chunk, queue, pacing)).await);
        }
        let base = if steps.is_needed(chunk) {
            let is_only_write = chunk.len() + queue.len() == 1 && !self.has_successors;
            let build_sender =
                || if is_only_write { self } else { self.with_context(self.halve_timeout()) };
            let preparation = steps.prepare_attempt(build_sender, chunk, fresh_size, base_age_max);
            let Preparation { base, refusals, deferred_writes } = Box::pin(preparation).await;
            errors.extend(refusals);
            deferred_writes.into_iter().rev().for_each(|pending| queue.push_front(pending));
            base
        } else {
            self.context.choose_base(shard, chunk, fresh_size, base_age_max).await
        };
        if let Err(error) = &base {
            errors.extend(chunk.drain(..).map(|pending| (pending.index(), error.clone())));
        }
        steps.record_attempt(self, chunk);
        (base.ok().filter(|_| !chunk.is_empty()), errors)
    }

    /// Backs off after repeated rejections. Returns the highest age of the next attempt's base.
    async fn wait_for_reissue(
        self,
        attempt: Range<Instant>,
        is_rejected: bool,
        rejection_count: u32,
    ) -> Duration {
        if rejection_count > IMMEDIATE_REISSUE_COUNT {
            let reissue_time = self.compute_reissue_time(attempt.start, rejection_count);
            self.context.runtime.sleep_until(reissue_time).await;
            // A head from before the backoff would be rejected for any write during it.
            return Duration::ZERO;
        }
        // However slow a rejection was, a fetch would take as long to return a newer head.
        RECENT_BASE_AGE + if is_rejected { attempt.end - attempt.start } else { Duration::ZERO }
    }

    /// The delay starts at the latency of the attempt since `started_at`, because conflicts grow with
    /// it. It takes at most half of the remaining time, so that the write can still succeed.
    fn compute_reissue_time(self, started_at: Instant, rejection_count: u32) -> Instant {
        let now = self.context.runtime.get_time();
        let backoff = Backoff { initial: now - started_at, maximum: REISSUE_DELAY_MAX };
        let delay = backoff.compute_delay(
            rejection_count - IMMEDIATE_REISSUE_COUNT - 1,
            &mut self.create_generator(),
        );
        now + delay.min((self.context.deadline - now) / 2)
    }

    fn with_class_of(self, chunk: &[PendingWrite]) -> Self {
        let is_narrowing = chunk.iter().all(|pending| pending.body().is_only_narrowing());
        let class = if is_narrowing { Class::Narrowing } else { Class::Write };
        self.with_context(self.context.with_class(class))
    }
}

/// Returns the result of `pending`, or `None` if it is to be reissued.
fn decide_write(
    shard: ShardId,
    pending: &mut PendingWrite,
    proof: ProofResult,
    attempt: Range<Instant>,
) -> Option<Result<Receipt, Error>> {
    match proof.map(|proof| pending.handle_proof(proof, attempt)) {
        Ok(WriteDecision::Applied { receipt, size }) => {
            Some(Ok(build_receipt(shard, size, receipt, pending.body())))
        }
        Ok(WriteDecision::Rejected(cause)) => Some(Err(Error::Rejected(cause))),
        Ok(WriteDecision::Reissue) => None,
        Err(error) => Some(Err(error)),
    }
}

/// Returns what a rejection of `chunk` adds to `rejection_count`. Without an expiry, only attempts in
/// quick succession get past an object's narrowings.
fn count_rejection(
    rejection_count: u32,
    is_base_recent: bool,
    chunk: &[PendingWrite],
    proofs: &[ProofResult],
) -> u32 {
    u32::from(match rejection_count < IMMEDIATE_REISSUE_COUNT {
        true => is_base_recent,
        false => has_unexpired_attempt(chunk, proofs),
    })
}

fn has_unexpired_attempt(chunk: &[PendingWrite], proofs: &[ProofResult]) -> bool {
    chunk.iter().any(PendingWrite::has_expiry) && !proofs.iter().all(has_expired)
}

/// Returns whether the write of `proof` was ordered without an expiry that counted.
fn has_expired(proof: &ProofResult) -> bool {
    matches!(proof, Ok(WriteProof::Logged { receipt, .. })
        if !receipt.is_unexpired())
}

/// Keeps a refused grant from delaying the narrowings of later chunks: a full disk refuses only the
/// other writes, and they are retried until the deadline. A caller that chooses a base relies on the order.
fn order_chunks(queue: &mut VecDeque<PendingWrite>, count_max: usize, pacing: &RolePacing) {
    if queue.len() > 1
        && queue.iter().all(PendingWrite::needs_base)
        && count_chunk_writes(queue, count_max, pacing) < queue.len()
    {
        queue.make_contiguous().sort_by_cached_key(|pending| !pending.body().is_only_narrowing());
    }
}

fn take_chunk(
    queue: &mut VecDeque<PendingWrite>,
    count_max: usize,
    pacing: &RolePacing,
) -> Vec<PendingWrite> {
    queue.drain(..count_chunk_writes(queue, count_max, pacing)).collect()
}

/// Returns the length of the next chunk.
fn count_chunk_writes(
    queue: &VecDeque<PendingWrite>,
    count_max: usize,
    pacing: &RolePacing,
) -> usize {
    let (mut chunk_bytes, mut check_count) = (0, 0);
    let chunk = queue.iter().take(count_max).take_while(|pending| {
        let has_capacity = chunk_bytes < CHUNK_BYTES && check_count < pacing.check_count_max;
        check_count += usize::from(pending.get_required_role().is_some());
        chunk_bytes += borsh::object_length(pending.body()).expect("every length fits in a u32");
        has_capacity
    });
    chunk.count()
}
