//! Entries that arrive while the source's reports are too old to rule out a [second seal](super::second_seal).
//!
//! Reports share a connection with entries, so a saturated link delays them. The entries wait until three source
//! members report the shard in answer to a later ping, which shows that they precede any unrecorded loss.
//! The cursor does not advance meanwhile, so the sender's window bounds their memory, and the link drains.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{NodeId, ShardId};

use crate::Time;
use crate::consensus::Consensus;
use crate::consensus::clock::ClockReading;
use crate::consensus::log::LogEntry;

/// The deferred entries of one shard, in ascending order of index and without duplicates.
#[derive(Default)]
pub(super) struct DeferredEntries {
    batches: VecDeque<Batch>,
}

struct Batch {
    previous_index: u64,
    entries: Vec<LogEntry>,
    /// On the monotonic clock.
    arrival_time: Duration,
    /// The source members that have reported the shard in answer to a ping after `arrival_time`.
    reporters: BTreeSet<NodeId>,
}

impl DeferredEntries {
    pub(super) fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    /// Stores the `entries` after `previous_index`, for a log that ends at `logged_index`.
    /// Returns `false` if earlier ones are missing.
    pub(super) fn push_entries(
        &mut self,
        logged_index: u64,
        previous_index: u64,
        mut entries: Vec<LogEntry>,
        now: Time,
    ) -> bool {
        let last_batch = self.batches.back();
        let deferred_index = last_batch.map_or(0, |it| it.previous_index + it.entries.len() as u64);
        if previous_index > deferred_index.max(logged_index) {
            return false;
        }
        let duplicate_count = deferred_index.saturating_sub(previous_index) as usize;
        if duplicate_count < entries.len() {
            self.batches.push_back(Batch {
                previous_index: previous_index.max(deferred_index),
                entries: entries.split_off(duplicate_count),
                arrival_time: now.monotonic,
                reporters: BTreeSet::new(),
            });
        }
        true
    }

    /// Notes that the member `from` has reported the shard in answer to the ping of `requested_at`.
    pub(super) fn record_report(&mut self, from: NodeId, requested_at: ClockReading, now: Time) {
        let ping_time = now.monotonic.saturating_sub(requested_at.compute_age(now));
        for batch in self.batches.iter_mut().take_while(|it| it.arrival_time < ping_time) {
            batch.reporters.insert(from);
        }
    }
}

impl Consensus {
    /// Appends the deferred entries of `shard` that the source with `index` has confirmed.
    pub(super) fn append_deferred_entries(&mut self, index: usize, shard: ShardId) {
        let has_accepted_seal =
            self.context.moves.accepted_seals.contains_key(&(shard, self.context.node));
        let can_copy = self.context.can_copy_shard(shard);
        let Some(progress) = self.context.moves.incoming[index].shards.get_mut(&shard) else {
            return;
        };
        let batches = &mut progress.deferred.batches;
        if batches.is_empty() {
            return;
        }
        if has_accepted_seal || self.replicas.get(shard).has_logged_seal(&self.context.cell) {
            // They may be lost writes, or belong to another seal. The sender's next message reveals a gap.
            batches.clear();
        }
        while let Some(batch) = batches.pop_front_if(|it| can_copy || it.reporters.len() >= QUORUM)
        {
            self.replicas.get_mut(shard).append_committed(batch.previous_index, batch.entries);
        }
    }
}
