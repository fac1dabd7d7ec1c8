//! The threads that apply committed entries.
//!
//! Any thread takes any shard, so a shard that waits for a page read delays few others. One thread
//! at a time owns a shard, from taking its entries until it has reported their results, which keeps
//! each shard's events in order.

use std::collections::VecDeque;
use std::sync::Arc;

use freshledger_merkle::state::StateTree;
use freshledger_protocol::limits::SHARD_COUNT_MAX;
use freshledger_protocol::{ShardId, ShardMask};
use freshledger_replica::CommittedEntry;
use parking_lot::{Condvar, Mutex};

use super::context::StorageContext;
use super::shard::{ApplyError, free_retired_versions};
use super::{ShardEvent, checkpoints};

/// A thread takes shards until their entries reach this size. Waking another thread costs about as
/// much as applying a write, so small entries of several shards share one thread and one event.
const BATCH_BYTES: usize = 1024;
/// A thread takes a shard's entries until they reach this size, about 250 writes. Each write leaves
/// about 10 KB of replaced state, which cannot be freed before the core has received the results.
const TURN_BYTES: usize = 32 << 10;

type ApplyBatch = Vec<(ShardId, Vec<CommittedEntry>)>;

/// The core bounds the entries that it has handed over but not seen applied.
struct ApplyQueue {
    entries: [VecDeque<CommittedEntry>; SHARD_COUNT_MAX as usize],
    /// The shards that have entries and no owner.
    ready_shards: VecDeque<ShardId>,
    /// The shards that are ready or owned.
    busy_shards: ShardMask,
    /// The waiting threads. The last is woken first, because its CPU caches and its allocator's
    /// free lists are the most recently used.
    idle_threads: Vec<Arc<Condvar>>,
    /// A thread has been notified and has not run yet, so it will see any shard added now.
    is_wakeup_pending: bool,
    /// Whether a [`WakeupDeferral`] exists.
    is_wakeup_deferred: bool,
    is_closed: bool,
}

pub(super) struct ApplyPool {
    queue: Mutex<ApplyQueue>,
}

/// Until it is dropped, queued entries wake no thread.
///
/// On a busy host a woken thread preempts its waker. With a wake-up for each shard, the core thread
/// would lose a time slice for each, and its heartbeats would be late enough to cause elections.
pub(crate) struct WakeupDeferral(Arc<ApplyPool>);

impl Drop for WakeupDeferral {
    fn drop(&mut self) {
        let mut queue = self.0.queue.lock();
        queue.is_wakeup_deferred = false;
        self.0.wake_thread(&mut queue);
    }
}

impl ApplyPool {
    pub(super) fn new() -> Self {
        let queue = ApplyQueue {
            entries: std::array::from_fn(|_| VecDeque::new()),
            ready_shards: VecDeque::new(),
            busy_shards: ShardMask::EMPTY,
            idle_threads: Vec::new(),
            is_wakeup_pending: false,
            is_wakeup_deferred: false,
            is_closed: false,
        };
        Self { queue: Mutex::new(queue) }
    }

    pub(super) fn enqueue_entries(&self, shard: ShardId, entries: Vec<CommittedEntry>) {
        let mut queue = self.queue.lock();
        queue.entries[shard.index()].extend(entries);
        if !queue.busy_shards.contains(shard) {
            queue.busy_shards.insert(shard);
            queue.ready_shards.push_back(shard);
            if !queue.is_wakeup_deferred {
                self.wake_thread(&mut queue);
            }
        }
    }

    pub(super) fn defer_wakeup(self: &Arc<Self>) -> WakeupDeferral {
        self.queue.lock().is_wakeup_deferred = true;
        WakeupDeferral(Arc::clone(self))
    }

    /// Returns whether any entry of `shard` is queued, or its result not yet reported.
    pub(super) fn is_busy(&self, shard: ShardId) -> bool {
        self.queue.lock().busy_shards.contains(shard)
    }

    pub(super) fn close(&self) {
        let mut queue = self.queue.lock();
        queue.is_closed = true;
        for wakeup in queue.idle_threads.drain(..) {
            wakeup.notify_one();
        }
    }

    pub(super) fn run_worker(&self, context: &StorageContext) {
        let (mut batch, wakeup) = (ApplyBatch::new(), Arc::default());
        while self.replace_batch(&mut batch, &wakeup) && context.wait_for_entry_space(0).is_ok() {
            apply_batch(context, &mut batch);
        }
    }

    /// Releases the shards in `batch` and waits for others. Returns false once the pool is closed.
    fn replace_batch(&self, batch: &mut ApplyBatch, wakeup: &Arc<Condvar>) -> bool {
        let mut queue = self.queue.lock();
        for (shard, _) in batch.drain(..) {
            if queue.entries[shard.index()].is_empty() {
                queue.busy_shards.remove(shard);
            } else {
                queue.ready_shards.push_back(shard);
            }
        }
        while queue.ready_shards.is_empty() && !queue.is_closed {
            queue.idle_threads.push(wakeup.clone());
            wakeup.wait(&mut queue);
            queue.is_wakeup_pending = false;
        }
        let mut batch_bytes = 0;
        while batch_bytes < BATCH_BYTES
            && let Some(shard) = queue.ready_shards.pop_front()
        {
            let entries = take_entries(&mut queue.entries[shard.index()]);
            batch_bytes += count_bytes(&entries);
            batch.push((shard, entries));
        }
        self.wake_thread(&mut queue);
        !queue.is_closed
    }

    fn wake_thread(&self, queue: &mut ApplyQueue) {
        if !queue.is_wakeup_pending && !queue.ready_shards.is_empty() {
            queue.is_wakeup_pending =
                queue.idle_threads.pop().is_some_and(|wakeup| wakeup.notify_one());
        }
    }
}

fn take_entries(queued: &mut VecDeque<CommittedEntry>) -> Vec<CommittedEntry> {
    let (mut entries, mut byte_count) = (Vec::new(), 0);
    while let Some(entry) = queued.pop_front_if(|_| byte_count < TURN_BYTES) {
        byte_count += entry.data.len();
        entries.push(entry);
    }
    entries
}

fn count_bytes(entries: &[CommittedEntry]) -> usize {
    entries.iter().map(|entry| entry.data.len()).sum()
}

fn apply_batch(context: &StorageContext, batch: &mut ApplyBatch) {
    let (mut applied, mut errors) = (Vec::new(), Vec::new());
    let mut shards = Vec::from_iter(batch.iter_mut().filter_map(|(id, entries)| {
        context.shards.find_shard(*id).zip(Some(std::mem::take(entries)))
    }));
    // The disk reads of all shards overlap, so the batch waits for the disk once.
    shards.iter().for_each(|(shard, entries)| shard.read_ahead_pages(entries));
    for (shard, entries) in &mut shards {
        let result = shard.apply_entries(
            &std::mem::take(entries),
            &mut applied,
            &context.recently_applied_bytes,
        );
        errors.extend(result.err().map(|error| (shard.id, error)));
    }
    if !applied.is_empty() {
        context.send_event(ShardEvent::Applied(applied));
    }
    for (shard, error) in errors {
        match error {
            ApplyError::StateLost => context.send_event(ShardEvent::SnapshotRequired(shard)),
            ApplyError::Storage(error) => context.report_failure(error),
        }
    }
    let shards = shards.iter().map(|(shard, _)| &**shard);
    // The results have left, so no write waits for this unless its shard already has more entries.
    shards.clone().for_each(|shard| drop(shard.pack_state(StateTree::is_pack_due)));
    free_retired_versions(shards.clone());
    shards.for_each(|shard| checkpoints::limit_unsaved_changes(context, shard));
}

#[cfg(test)]
mod tests {
    use freshledger_replica::{RaftIndex, RaftPosition};

    use super::*;

    #[test]
    fn entries_of_many_shards_wake_one_thread_when_the_deferral_ends() {
        let pool = Arc::new(ApplyPool::new());
        pool.queue.lock().idle_threads.resize_with(4, Arc::default);
        let deferral = pool.defer_wakeup();
        for shard in (0..3).map(ShardId) {
            let position = RaftPosition { term: 1, index: RaftIndex(1) };
            let entry = CommittedEntry { position, data: Default::default() };
            pool.enqueue_entries(shard, vec![entry]);
        }
        assert_eq!(pool.queue.lock().idle_threads.len(), 4);
        drop(deferral);
        assert_eq!(pool.queue.lock().idle_threads.len(), 3);
    }
}
