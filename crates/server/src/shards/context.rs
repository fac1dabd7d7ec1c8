//! The state that the apply pool and the background threads share.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use freshledger_storage::log::SEGMENT_LEAF_COUNT;
use freshledger_storage::state::PageCache;
use tokio_util::sync::CancellationToken;

use super::cancelled::Cancelled;
use super::damage::DamageSet;
use super::disk_space::DiskSpace;
use super::full_members::FullMembers;
use super::node_archive::NodeArchive;
use super::rate_limit::RateLimit;
use super::retention_clock::RetentionClock;
use super::shard::Shard;
use super::shard_set::ShardSet;
use super::transfer::{PinnedVersions, Recipient};
use super::{PeerConnector, ShardError, ShardEvent, StorageSettings};

/// Divides the rate of the scrubs while clients wait.
const SCRUB_SLOWDOWN_FACTOR: u64 = 4;
/// Well below the receiver's timeout for one chunk of a transfer.
const CHUNK_DELAY_MAX: Duration = Duration::from_secs(4);
const SPACE_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Totals since the process started.
#[derive(Debug, Default)]
pub(crate) struct StorageCounters {
    pub(crate) checkpoint_count: AtomicU64,
    pub(crate) installed_snapshot_count: AtomicU64,
    pub(crate) transfer_received_bytes: AtomicU64,
    /// Segment files that were removed locally after their archived copy was verified.
    pub(crate) archived_file_count: AtomicU64,
    /// Segments that were backfilled or repaired from a peer.
    pub(crate) fetched_segment_count: AtomicU64,
    pub(crate) scrubbed_bytes: AtomicU64,
    pub(crate) repaired_page_count: AtomicU64,
    /// Files that a start needs, other than state pages and log segments.
    pub(crate) repaired_file_count: AtomicU64,
}

pub(super) struct StorageContext {
    pub(super) shards: ShardSet,
    pub(super) archive: NodeArchive,
    pub(super) retention_clock: RetentionClock,
    pub(super) disk_space: DiskSpace,
    pub(super) full_members: FullMembers,
    /// Held by a snapshot while disk space is short, so that they run one at a time.
    pub(super) snapshot_lock: parking_lot::Mutex<()>,
    pub(super) damage: DamageSet,
    pub(super) settings: StorageSettings,
    pub(super) cache: Arc<PageCache>,
    pub(super) peers: Arc<dyn PeerConnector>,
    pub(super) event_handler: Box<dyn Fn(ShardEvent) + Send + Sync>,
    /// Runs transfer connections and archive requests, away from the core thread and from clients.
    pub(super) runtime: tokio::runtime::Handle,
    /// Its blocking threads have a lower priority than the client threads.
    pub(super) bulk_threads: tokio::runtime::Handle,
    /// Lets a peer detect that this node restarted between two answers.
    pub(super) process_nonce: u64,
    pub(super) shutdown: CancellationToken,
    pub(super) sleep_lock: parking_lot::Mutex<()>,
    pub(super) sleepers: parking_lot::Condvar,
    pub(super) is_checkpoint_requested: AtomicBool,
    /// The length of the entries applied since the checkpoint thread last looked.
    pub(super) recently_applied_bytes: AtomicU64,
    pub(super) pinned_versions: PinnedVersions,
    pub(super) transfer_limit: RateLimit,
    pub(super) scrub_limit: RateLimit,
    /// Limits the warm-up while `are_clients_waiting`.
    pub(super) contended_limit: RateLimit,
    /// Limits the transfers to all learners and new cells while `are_clients_waiting`.
    pub(super) contended_transfer_limit: RateLimit,
    /// Limits the transfers to all spares while `are_clients_waiting`.
    pub(super) contended_spare_limit: RateLimit,
    /// Whether this node is a spare that serves no client yet, and so needs no `transfer_limit`.
    pub(super) is_copying_spare: AtomicBool,
    pub(super) are_clients_waiting: AtomicBool,
    pub(super) counters: StorageCounters,
}

impl StorageContext {
    pub(super) fn send_event(&self, event: ShardEvent) {
        (self.event_handler)(event);
    }

    /// Reports a fatal error and stops all work, so that no later fsync can appear to succeed.
    pub(super) fn report_failure(&self, error: ShardError) {
        self.begin_shutdown();
        self.send_event(ShardEvent::Failed(error));
    }

    pub(super) fn block_on<T>(&self, future: impl Future<Output = T>) -> Result<T, Cancelled> {
        self.runtime.block_on(self.shutdown.run_until_cancelled(future)).ok_or(Cancelled)
    }

    /// Ends every wait of the storage threads.
    pub(super) fn begin_shutdown(&self) {
        self.shutdown.cancel();
        let _guard = self.sleep_lock.lock();
        self.sleepers.notify_all();
    }

    /// Does not use the runtime's timer, which would wake a second thread at the start and at the end.
    pub(super) fn sleep(&self, duration: Duration) -> Result<(), Cancelled> {
        let must_wait = |(): &mut ()| !self.shutdown.is_cancelled() && !duration.is_zero();
        self.sleepers.wait_while_for(&mut self.sleep_lock.lock(), must_wait, duration);
        if self.shutdown.is_cancelled() { Err(Cancelled) } else { Ok(()) }
    }

    /// Blocks until `byte_count` bytes of entries fit on the disk. Meanwhile the replicas fall
    /// behind, so they accept no entries and give up their leaderships.
    pub(super) fn wait_for_entry_space(&self, byte_count: u64) -> Result<(), Cancelled> {
        if !self.disk_space.can_write_entries(byte_count) {
            tracing::warn!(byte_count, "the next entry waits for disk space");
            while !self.disk_space.can_write_entries(byte_count) {
                self.sleep(SPACE_POLL_INTERVAL)?;
            }
        }
        Ok(())
    }

    /// Lets one read of the hashes of `segment` serve a proof. A failure only leaves that slower.
    pub(super) fn pack_hashes(&self, shard: &Shard, segment: u64) {
        if segment < shard.log.size() / SEGMENT_LEAF_COUNT
            && self.disk_space.can_write(0)
            && let Err(error) = shard.log.pack_hashes(segment)
        {
            tracing::warn!(shard = shard.id.0, segment, %error, "cannot pack a hashes file");
        }
    }

    pub(super) fn throttle_scrub(&self, byte_count: u64) -> Result<(), Cancelled> {
        self.counters.scrubbed_bytes.fetch_add(byte_count, Relaxed);
        let factor = if self.are_clients_waiting.load(Relaxed) { SCRUB_SLOWDOWN_FACTOR } else { 1 };
        self.throttle_bytes(&self.scrub_limit, factor * byte_count)
    }

    pub(super) fn throttle_warmup(&self, byte_count: u64) -> Result<(), Cancelled> {
        let is_limited = self.are_clients_waiting.load(Relaxed);
        self.throttle_bytes(&self.contended_limit, if is_limited { byte_count } else { 0 })
    }

    /// Counts a chunk for `recipient`, and returns how long to hold it back.
    pub(super) fn record_outgoing_chunk(&self, recipient: Recipient, byte_count: u64) -> Duration {
        let limit = match recipient {
            _ if !self.are_clients_waiting.load(Relaxed) => return Duration::ZERO,
            Recipient::Member => return Duration::ZERO,
            Recipient::Spare => &self.contended_spare_limit,
            Recipient::Learner => &self.contended_transfer_limit,
        };
        limit.record_bytes(byte_count, Instant::now()).min(CHUNK_DELAY_MAX)
    }

    pub(super) fn throttle_incoming_chunk(&self, byte_count: u64) -> Result<(), Cancelled> {
        let is_limited = !self.is_copying_spare.load(Relaxed);
        self.throttle_bytes(&self.transfer_limit, if is_limited { byte_count } else { 0 })
    }

    /// Counts `byte_count` against `limit`, and waits as long as the limit requires.
    pub(super) fn throttle_bytes(
        &self,
        limit: &RateLimit,
        byte_count: u64,
    ) -> Result<(), Cancelled> {
        self.sleep(limit.record_bytes(byte_count, Instant::now()))
    }
}
