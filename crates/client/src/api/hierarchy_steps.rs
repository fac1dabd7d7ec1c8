//! The steps before and after each attempt of a shard's moves, deletions and changes of members.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::Ordering;
use std::time::Duration;

use freshledger_protocol::{
    Edge, FormatVersion, Identifier, InputError, Outcome, Rejection, ShardId, WriteBody,
};
use freshledger_verifier::PendingWrite;
use futures_util::future::{OptionFuture, join, join_all};

use super::departures::Departure;
use super::move_guard::{GuardedMoves, MoveGuard};
use super::move_records::MoveRecords;
use super::reverse_index::{KnownSizes, SharedRecords};
use super::write_base::Base;
use super::write_bodies::{adds_edge, changes_member, find_deleted_document, find_guarded_move};
use super::write_pipeline::{IndexedResult, ProofResult, WritePipeline, find_receipt};
use crate::Error;
use crate::backoff::Backoff;
use crate::call::CallContext;

/// The delay of a move that another move or a deletion is in the way of.
const CONFLICT_BACKOFF: Backoff = Backoff::from_millis(5, 200);

/// An addition that was stale this often makes its records permanent. Writing them between its base
/// and its leaf doubles the interval in which another write to its key rejects it.
const STALE_COUNT_MAX: u32 = 2;

/// The departure records of one attempt of all shards' queues. Further moves wait for the next attempt,
/// because a batch whose records take its whole timeout would never apply a move.
const ATTEMPT_RECORDS_MAX: usize = 32_768;

/// What the steps remember about one shard's queue.
pub(super) struct HierarchySteps<'s> {
    shard: ShardId,
    shared: &'s SharedRecords,
    move_guard: MoveGuard<'s>,
    /// The error of each cell, by index, that a step has waited for in vain. No later step does.
    cell_errors: BTreeMap<usize, Error>,
    conflict_count: u32,
    /// The stale attempts of each addition without permanent records, by its index.
    stale_counts: BTreeMap<usize, u32>,
    /// The indexes of the additions whose records are permanent.
    permanent_indexes: BTreeSet<usize>,
    move_records: MoveRecords<'s>,
    /// The length of a chunk whose records fit in one attempt, judged by the last chunk.
    chunk_length_max: usize,
    /// A size of the shard from after the present attempt's records, if a move's identity is its caller's.
    departed_size: Option<u64>,
    blocked_writes: Vec<BlockedWrite>,
    /// Whether the shard has proven format version 6.
    has_version_6: bool,
    /// The link that each move of the present attempt replaces, by its index.
    left_links: BTreeMap<usize, Edge>,
    /// From before the present attempt, if that removes an edge.
    known_sizes: Option<KnownSizes>,
}

/// A move or a deletion that departure records have rejected.
struct BlockedWrite {
    index: usize,
    document: Identifier,
    is_move: bool,
    /// Whether the client may reissue it any number of times.
    is_repeatable: bool,
}

/// The result of [`HierarchySteps::prepare_attempt`].
pub(super) struct Preparation {
    pub(super) base: Result<Base, Error>,
    /// The error of each write that must not be sent, by its index.
    pub(super) refusals: BTreeMap<usize, Error>,
    /// The moves that belong in a later chunk.
    pub(super) deferred_writes: Vec<PendingWrite>,
}

impl<'s> HierarchySteps<'s> {
    pub(super) fn new(
        context: CallContext<'s>,
        shard: ShardId,
        move_guard: MoveGuard<'s>,
        shared: &'s SharedRecords,
    ) -> Self {
        Self {
            shard,
            shared,
            move_guard,
            cell_errors: BTreeMap::new(),
            conflict_count: 0,
            stale_counts: BTreeMap::new(),
            permanent_indexes: BTreeSet::new(),
            move_records: MoveRecords::new(context),
            chunk_length_max: usize::MAX,
            departed_size: None,
            blocked_writes: Vec::new(),
            has_version_6: false,
            left_links: BTreeMap::new(),
            known_sizes: None,
        }
    }

    /// Returns whether `chunk` needs [`Self::prepare_attempt`].
    pub(super) fn is_needed(&self, chunk: &[PendingWrite]) -> bool {
        self.move_guard.is_needed(chunk)
            || chunk.iter().any(|it| adds_edge(it.body()) || it.needs_version_6())
    }

    /// Lowers `length_max` for the next chunk, which saves the reads for moves that would be deferred.
    pub(super) fn limit_chunk_length(&mut self, length_max: usize) -> usize {
        length_max.min(std::mem::replace(&mut self.chunk_length_max, usize::MAX))
    }

    /// Chooses the base of `chunk`, writes its records, and keeps the writes that may be attempted now.
    /// `build_sender` gives each step its deadline. `fresh_size` was certified for this attempt.
    pub(super) async fn prepare_attempt<'a>(
        &mut self,
        build_sender: impl Fn() -> WritePipeline<'a>,
        chunk: &mut Vec<PendingWrite>,
        mut fresh_size: Option<u64>,
        mut base_age_max: Duration,
    ) -> Preparation {
        if self.make_records_permanent(build_sender(), chunk).await {
            (fresh_size, base_age_max) = (None, Duration::ZERO);
        }
        let guard = self.move_guard.is_needed(chunk).then(|| {
            self.move_guard.guard_moves(|| build_sender().context, chunk, &mut self.cell_errors)
        });
        let (index, moves) =
            join(build_sender().prove_index(self.shard), OptionFuture::from(guard)).await;
        let GuardedMoves { mut errors, size, mut departures, left_links, mismatched_indexes } =
            moves.unwrap_or_default();
        self.left_links = left_links;
        if index.is_ok() {
            errors.extend(self.validate_format(build_sender(), chunk).await);
            departures.retain(|index, _| !errors.contains_key(index));
        }
        let sender = build_sender();
        let record_count_max = ATTEMPT_RECORDS_MAX / usize::from(sender.context.state.shard_count);
        let excess_moves = self.take_excess_moves(chunk, &mut departures, record_count_max);
        // A later base could follow another move of a document, or the begin of a backfill.
        let index_size = index.as_ref().ok().and_then(|index| index.size);
        let size = size.into_iter().chain(index_size).min().or(fresh_size);
        let base = match &index {
            Ok(_) => sender.context.choose_base(self.shard, chunk, size, base_age_max).await,
            Err(error) => Err(error.clone()),
        };
        let mut outdated_indexes = Default::default();
        if base.is_ok() && index.is_ok_and(|index| index.has_index) {
            let (sender, mut cell_errors) = (build_sender(), self.cell_errors.clone());
            let additions = chunk.iter().filter(|it| {
                !self.permanent_indexes.contains(&it.index())
                    && !mismatched_indexes.contains(&it.index())
            });
            self.move_records.add_departures(chunk, &departures);
            let (member_errors, results) = join(
                sender.add_reverse_records(additions.collect(), self.shared, &mut cell_errors),
                sender.write_departures(&departures, &mut self.cell_errors),
            )
            .await;
            self.cell_errors.append(&mut cell_errors);
            errors.extend(member_errors.into_iter().chain(results.errors));
            self.move_records.record_results(results.records);
            outdated_indexes = results.outdated_indexes;
        }
        chunk.retain(|pending| !errors.contains_key(&pending.index()));
        let is_outdated = |pending: &mut PendingWrite| outdated_indexes.contains(&pending.index());
        let mut deferred_writes = Vec::from_iter(chunk.extract_if(.., is_outdated));
        self.departed_size = None;
        if chunk.iter().any(|it| !it.needs_base() && self.move_records.has_records(it.index())) {
            let head = build_sender().context.get_base_size(self.shard, Duration::ZERO).await;
            self.departed_size = head.ok().map(|(size, _)| size);
        }
        if chunk.is_empty() && !deferred_writes.is_empty() {
            self.wait_after_conflict(sender).await;
        }
        deferred_writes.extend(excess_moves);
        Preparation { base, refusals: errors, deferred_writes }
    }

    /// Removes the moves from `chunk` and `departures` that follow its first `record_count_max` records.
    fn take_excess_moves(
        &mut self,
        chunk: &mut Vec<PendingWrite>,
        departures: &mut BTreeMap<usize, Departure>,
        record_count_max: usize,
    ) -> Vec<PendingWrite> {
        let (length, mut record_count) = (chunk.len(), 0);
        let excess_moves = Vec::from_iter(chunk.extract_if(.., |pending| {
            let Some(departure) = departures.get(&pending.index()) else { return false };
            let is_excess = record_count >= record_count_max;
            record_count += departure.list_ancestors().count();
            is_excess && departures.remove(&pending.index()).is_some()
        }));
        self.chunk_length_max = match record_count {
            0 => usize::MAX,
            _ => (length * record_count_max).div_ceil(record_count),
        };
        excess_moves
    }

    /// Below format version 6, removes the writes of `chunk` that need it, and returns their errors. A
    /// node's refusal would prove nothing, so their outcome would be unknown.
    async fn validate_format(
        &mut self,
        sender: WritePipeline<'_>,
        chunk: &mut Vec<PendingWrite>,
    ) -> Vec<(usize, Error)> {
        if self.has_version_6 || !chunk.iter().any(PendingWrite::needs_version_6) {
            return Vec::new();
        }
        let error = match sender.fetch_active_version(self.shard).await {
            Ok(version) if version >= FormatVersion::V6 => {
                self.has_version_6 = true;
                return Vec::new();
            }
            Ok(_) => {
                let reason = "nothing was written: a restricted document without a parent needs format version 6; run `cluster upgrade`";
                InputError::new("format_version", reason).into()
            }
            Err(error) => error,
        };
        let refused = chunk.extract_if(.., |pending| pending.needs_version_6());
        refused.map(|pending| (pending.index(), error.clone())).collect()
    }

    /// Returns whether any addition of `chunk` was due. After a failure, it gets ordinary records.
    async fn make_records_permanent(
        &mut self,
        sender: WritePipeline<'_>,
        chunk: &[PendingWrite],
    ) -> bool {
        let is_due =
            |it: &&PendingWrite| self.stale_counts.get(&it.index()) >= Some(&STALE_COUNT_MAX);
        let due_writes = Vec::from_iter(chunk.iter().filter(is_due));
        if due_writes.is_empty() || !sender.context.state.has_index.load(Ordering::Relaxed) {
            return false;
        }
        let results = join_all(due_writes.iter().map(|it| sender.add_permanent_records(it))).await;
        for (pending, result) in due_writes.into_iter().zip(results) {
            self.stale_counts.remove(&pending.index());
            self.permanent_indexes.extend(result.ok().map(|()| pending.index()));
        }
        true
    }

    /// Must precede the attempt of `chunk`.
    pub(super) fn record_attempt(&mut self, sender: WritePipeline<'_>, chunk: &[PendingWrite]) {
        self.move_guard.drop_known_chains();
        let has_removal = !self.left_links.is_empty()
            || chunk.iter().any(|pending| changes_member(pending.body(), false));
        self.known_sizes = has_removal.then(|| KnownSizes::new(sender.context.state));
    }

    /// Takes the `proof` of an attempt of `pending`.
    pub(super) fn record_proof(
        &mut self,
        sender: WritePipeline<'_>,
        pending: &PendingWrite,
        proof: &ProofResult,
    ) {
        let left_link = self.left_links.remove(&pending.index());
        let Some(receipt) = find_receipt(proof) else { return };
        if receipt.outcome == Outcome::Changed {
            self.queue_removed_edges(sender, pending, left_link);
        }
        match (receipt.outcome, pending.body()) {
            (
                Outcome::Rejected(Rejection::HasDepartures),
                body @ WriteBody::Document { document, .. },
            ) => {
                self.blocked_writes.push(BlockedWrite {
                    index: pending.index(),
                    document: document.clone(),
                    is_move: find_guarded_move(body).is_some(),
                    is_repeatable: pending.needs_base(),
                });
            }
            (Outcome::Rejected(Rejection::StaleBase), WriteBody::Group { .. })
                if !self.permanent_indexes.contains(&pending.index()) =>
            {
                *self.stale_counts.entry(pending.index()).or_default() += 1;
            }
            (Outcome::Rejected(_), _) => {}
            // An earlier call may have applied the write, and another move may rely on a renewed record.
            _ if !pending.needs_base()
                && self.departed_size.is_none_or(|size| receipt.leaf_index < size) => {}
            _ => self.move_records.record_application(pending.index()),
        }
    }

    fn queue_removed_edges(
        &self,
        sender: WritePipeline<'_>,
        pending: &PendingWrite,
        left_link: Option<Edge>,
    ) {
        let state = sender.context.state;
        let is_due = match (find_deleted_document(pending.body()), &self.known_sizes) {
            (Some(document), _) => state.removed_edges.lock().queue_deletion(document),
            (None, sizes) => {
                sizes.as_ref().is_some_and(|it| it.queue_removal(state, pending, left_link))
            }
        };
        if is_due {
            _ = self.shared.prune_shard.set(self.shard);
        }
    }

    /// Returns whether the last attempt needs [`Self::finish_attempt`].
    pub(super) fn needs_finish(&self) -> bool {
        self.move_records.has_obsolete_records() || self.has_blocked_writes()
    }

    /// Returns whether departure records have rejected a write of the last attempt. Its document then
    /// takes no new ones for a short time only, so its reissue must not back off.
    pub(super) fn has_blocked_writes(&self) -> bool {
        !self.blocked_writes.is_empty()
    }

    /// Prunes the records that the last attempt has made obsolete, and those that have rejected one of
    /// its writes. If that fails, it removes the write from `queue` and returns its result.
    pub(super) async fn finish_attempt(
        &mut self,
        sender: WritePipeline<'_>,
        queue: &mut VecDeque<PendingWrite>,
    ) -> Vec<IndexedResult> {
        self.move_records.prune_obsolete_records(sender.with_prune_timeout()).await;
        let blocked_writes = std::mem::take(&mut self.blocked_writes);
        // Two moves could abort each other. A deletion does not wait, since it is a narrowing.
        if !blocked_writes.is_empty() && blocked_writes.iter().all(|it| it.is_move) {
            self.wait_after_conflict(sender).await;
        }
        let is_only_work = queue.len() <= blocked_writes.len() && !sender.has_successors;
        let pruner =
            if is_only_work { sender } else { sender.with_context(sender.halve_timeout()) };
        let clearings = blocked_writes.iter().map(|write| async move {
            let result = pruner.clear_departures(&write.document, write.is_repeatable).await;
            Some((write.index, result.err()?))
        });
        let mut errors = BTreeMap::from_iter(join_all(clearings).await.into_iter().flatten());
        let mut results = Vec::new();
        queue.retain(|pending| {
            let error = errors.remove(&pending.index());
            error.map(|error| results.push((pending.index(), Err(error)))).is_none()
        });
        results
    }

    /// Returns whether the queue needs [`Self::finish_queue`].
    pub(super) fn has_written_records(&self) -> bool {
        self.move_records.is_used()
    }

    /// Removes the records of the moves that were not applied.
    pub(super) async fn finish_queue(&mut self, sender: WritePipeline<'_>) {
        if self.move_records.queue_failed_links() {
            _ = self.shared.prune_shard.set(self.shard);
        }
        self.move_records.remove_records(sender.with_prune_timeout(), &self.cell_errors).await;
    }

    async fn wait_after_conflict(&mut self, sender: WritePipeline<'_>) {
        let delay =
            CONFLICT_BACKOFF.compute_delay(self.conflict_count, &mut sender.create_generator());
        self.conflict_count += 1;
        let runtime = sender.context.runtime;
        runtime.sleep_until(sender.context.deadline.min(runtime.get_time() + delay)).await;
    }
}
