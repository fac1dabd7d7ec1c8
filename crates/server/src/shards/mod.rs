//! A node's shards on disk: applying entries, checkpoints and transfers between peers.

mod apply_pool;
mod archive_directory;
mod archive_moves;
mod archive_sync;
mod cache_size;
mod cancelled;
mod checkpoint_store;
mod checkpoints;
mod context;
mod damage;
mod deletion;
mod discarded_store;
mod disk_space;
mod file_scrub;
mod full_members;
mod inventory;
mod node_archive;
mod node_builder;
mod page_scrub;
mod page_warmup;
mod periodic_tasks;
mod rate_limit;
mod replication_check;
mod retention_clock;
mod segment_maintenance;
mod segment_scrub;
mod settings;
mod shard;
mod shard_builder;
mod shard_set;
mod stopped_shard;
#[cfg(test)]
mod tests;
mod transfer;
mod window_file;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::Duration;

use freshledger_protocol::limits::CELL_SIZE;
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{Manifest, NodeId, PublicKey, ShardId, ShardMask};
use freshledger_replica::{AppliedEntry, CommittedEntry, RaftIndex, RaftPosition, ShardVersion};
use freshledger_storage::StorageError;
use freshledger_storage::log::Log;
use freshledger_storage::state::{CacheStatistics, PageCache};
use freshledger_wire::FULL_CELL_REASON;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

use self::apply_pool::ApplyPool;
pub(crate) use self::archive_directory::contains_archive;
pub use self::archive_directory::initialize_archive;
pub(crate) use self::archive_sync::request_full_archive_sync;
pub(crate) use self::cancelled::Cancelled;
use self::context::StorageContext;
pub(crate) use self::context::StorageCounters;
use self::deletion::ReleasedShard;
use self::disk_space::DiskSpace;
pub(crate) use self::disk_space::{can_keep_wal, read_fullest_volume, release_ballast_if_full};
pub(crate) use self::file_scrub::ScrubTarget;
use self::inventory::Inventory;
use self::node_archive::NodeArchive;
pub use self::node_builder::NodeBuilder;
use self::rate_limit::RateLimit;
use self::retention_clock::RetentionClock;
use self::settings::convert_mib_to_bytes;
pub use self::settings::{ArchiveSettings, StorageSettings};
pub use self::shard_builder::{ShardBuildError, ShardBuilder};
use self::shard_set::ShardSet;
pub(crate) use self::stopped_shard::StoppedShards;
use self::transfer::SnapshotRequest;
pub(crate) use self::transfer::{
    ConnectFuture, Follower, PeerConnector, Recipient, TransferStream,
};
use crate::host_share::HostShare;

/// The permits of all snapshots that are received at a time.
const SNAPSHOT_PERMIT_COUNT: u32 = 32;
/// Those of one snapshot under the rate limit. Its thread often waits for its source or for an fsync.
const LIMITED_SNAPSHOT_PERMIT_COUNT: u32 = 4;
/// Transfer connections that are served at a time: twice what four peers open together.
const SERVED_CONNECTION_COUNT_MAX: usize = 80;
/// The rate of the warm-up while clients wait. It is not 0, because the warm-up ends their misses.
const CONTENDED_BYTES_PER_SECOND: u64 = 128 << 20;
/// Those of learners, and those of spares, which therefore never take a recovering voter's.
const FOLLOWER_CONNECTION_COUNT_MAX: usize = 16;
/// While clients wait, a voter sends spares this fraction of `transfer_mib_per_second`. Three voters
/// then still fill most of one link of that rate.
const CONTENDED_SPARE_RATE_DIVISOR: u64 = 4;
/// Several times the growth of a busy cell's logs, so a copy also finishes during an overload.
const CONTENDED_TRANSFER_BYTES_PER_SECOND: u64 = 8 << 20;
const RUNTIME_THREAD_COUNT: usize = 2;
/// How long a start waits for the archive, which may hang.
const FIRST_ARCHIVE_CHECK_TIMEOUT: Duration = Duration::from_secs(2);

/// The inputs of [`Shards::open`].
pub(crate) struct ShardsConfig<'a> {
    pub(crate) data_directory: &'a Path,
    pub(crate) root_key: PublicKey,
    pub(crate) manifest: &'a Manifest,
    pub(crate) host_share: HostShare,
    /// Whether a learner wrote the shards, and [`Shards::verify_checkpoints`] has yet to succeed.
    pub(crate) is_unverified: bool,
    /// The shards of this node's cell.
    pub(crate) shards: ShardMask,
    pub(crate) settings: &'a StorageSettings,
}

/// A result for the core. The events of one shard arrive in the order in which they happened,
/// except that a checkpoint may be reported before the entries that it covers.
#[derive(Debug)]
pub(crate) enum ShardEvent {
    /// Entries of one or more shards were applied.
    Applied(Vec<AppliedEntry>),
    /// The shard no longer needs the entries up to this position.
    /// The saved version replaces an equal one, whose unpacked state an idle shard would keep.
    CheckpointSaved(ShardId, RaftPosition, Option<Arc<ShardVersion>>),
    /// This version equals one that was reported before, and has packed pages.
    PagesPacked(Arc<ShardVersion>),
    /// A state page is corrupt. The shard applies no entry until it installs a snapshot.
    SnapshotRequired(ShardId),
    /// This version is the shard's state and its durable checkpoint.
    SnapshotInstalled(Arc<ShardVersion>),
    /// No peer provided a snapshot. The shard's version is unchanged.
    SnapshotFailed(ShardId),
    /// The node must stop.
    Failed(ShardError),
}

/// A failure after which a node cannot run.
#[derive(Debug, thiserror::Error)]
pub enum ShardError {
    /// A write or fsync failed, or a file has an unsupported format.
    #[error(transparent)]
    Storage(#[from] StorageError),
    /// An intact checkpoint does not belong in its directory, so it is not overwritten.
    #[error("{directory:?} holds a checkpoint of another cluster, shard or format version")]
    ForeignCheckpoint {
        /// The shard's directory.
        directory: PathBuf,
    },
    /// A promoted learner's shard does not lead to the head of any voter that answers.
    #[error(
        "no voter confirms the learner's data of shard {0}; if three are up, empty data_directory to copy theirs"
    )]
    UnverifiedCheckpoint(ShardId),
    /// The store may hold writes that `cluster recover` has not seen.
    #[error(
        "shard {0} differs from this host's survey; repeat `cluster recover` with new surveys, or empty data_directory to discard it"
    )]
    ChangedSinceSurvey(ShardId),
    /// A read of a shard's log failed, although the log may be intact.
    #[error("cannot read the log of shard {shard}: {reason}")]
    UnreadableLog {
        /// The shard.
        shard: ShardId,
        /// The failed read.
        reason: String,
    },
    /// A stored leaf beyond the state is not the committed one. The next start removes it.
    #[error("leaf {index} in the log of shard {shard} differs from the committed one")]
    ConflictingLeaf {
        /// The shard.
        shard: ShardId,
        /// The leaf's index.
        index: u64,
    },
    /// A checkpoint was attempted after a failed one.
    #[error("an earlier checkpoint failed")]
    EarlierCheckpointFailed,
    /// The operating system refused a thread.
    #[error("cannot start a storage thread: {0}")]
    Thread(io::Error),
}

/// All shards of a node. Only `open`, `drop` and the methods for the scrub and the WAL block; they
/// must run outside an async runtime.
pub(crate) struct Shards {
    context: Arc<StorageContext>,
    pool: Arc<ApplyPool>,
    snapshot_permits: Arc<Semaphore>,
    /// The permits of one snapshot of a copying spare, which runs about two on each core.
    spare_snapshot_permit_count: u32,
    connection_permits: Arc<Semaphore>,
    learner_connection_permits: Arc<Semaphore>,
    spare_connection_permits: Arc<Semaphore>,
    deletions: UnboundedSender<ReleasedShard>,
    /// The mask of the shards that were sent to `deletions`.
    released_shards: AtomicU64,
    threads: Vec<JoinHandle<Result<(), Cancelled>>>,
    runtime: Runtime,
    _bulk_threads: Runtime,
}

impl Shards {
    /// Opens every shard at its checkpoint, and returns those versions in ascending order of shard.
    /// A missing or corrupt shard starts empty. `event_handler` runs on storage threads.
    pub(crate) fn open(
        config: ShardsConfig,
        peers: Arc<dyn PeerConnector>,
        event_handler: impl Fn(ShardEvent) + Send + Sync + 'static,
    ) -> Result<(Self, Vec<Arc<ShardVersion>>), ShardError> {
        let settings = config.settings;
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(RUNTIME_THREAD_COUNT).thread_name("transfer").enable_all();
        let runtime = builder.build().map_err(ShardError::Thread)?;
        let mut builder = Builder::new_current_thread();
        builder.thread_name("bulk-transfer").on_thread_start(shard::lower_thread_priority);
        let bulk_threads = builder.build().map_err(ShardError::Thread)?;
        let transfer_rate = convert_mib_to_bytes(settings.transfer_mib_per_second);
        let mut archive = NodeArchive::open(&config, runtime.handle().clone())?;
        let host_share = config.host_share;
        let choose_default = || cache_size::choose_cache_bytes(host_share);
        let cache =
            PageCache::new(settings.cache_mib.map_or_else(choose_default, convert_mib_to_bytes));
        let shards = shard::open_shards(&config, &archive.objects, &cache)?;
        archive.attach_shards(&config, &shards)?;
        let context = StorageContext {
            retention_clock: RetentionClock::open(config.data_directory, &shards)?,
            shards: ShardSet::new(shards),
            archive,
            disk_space: DiskSpace::new(
                config.data_directory,
                convert_mib_to_bytes(settings.disk_reserve_mib),
            ),
            full_members: Default::default(),
            snapshot_lock: Default::default(),
            damage: Default::default(),
            settings: settings.clone(),
            cache,
            peers,
            event_handler: Box::new(event_handler),
            runtime: runtime.handle().clone(),
            bulk_threads: bulk_threads.handle().clone(),
            process_nonce: rand::random(),
            shutdown: Default::default(),
            sleep_lock: Default::default(),
            sleepers: Default::default(),
            are_clients_waiting: Default::default(),
            is_checkpoint_requested: Default::default(),
            recently_applied_bytes: Default::default(),
            pinned_versions: Default::default(),
            transfer_limit: RateLimit::new(transfer_rate),
            contended_spare_limit: RateLimit::new(transfer_rate / CONTENDED_SPARE_RATE_DIVISOR),
            is_copying_spare: Default::default(),
            scrub_limit: RateLimit::new(convert_mib_to_bytes(settings.scrub_mib_per_second)),
            contended_limit: RateLimit::new(CONTENDED_BYTES_PER_SECOND),
            contended_transfer_limit: RateLimit::new(CONTENDED_TRANSFER_BYTES_PER_SECOND),
            counters: StorageCounters::default(),
        };
        let versions = context.shards.iter().map(|shard| shard.get_version()).collect();
        let data_directory = config.data_directory.to_owned();
        Ok((
            Self::start_threads(context, [runtime, bulk_threads], data_directory, host_share)?,
            versions,
        ))
    }

    fn start_threads(
        context: StorageContext,
        [runtime, bulk_threads]: [Runtime; 2],
        data_directory: PathBuf,
        host_share: HostShare,
    ) -> Result<Self, ShardError> {
        let (deletions, released_shards) = unbounded_channel();
        let mut shards = Self {
            context: Arc::new(context),
            pool: Arc::new(ApplyPool::new()),
            snapshot_permits: Arc::new(Semaphore::new(SNAPSHOT_PERMIT_COUNT as usize)),
            spare_snapshot_permit_count: SNAPSHOT_PERMIT_COUNT
                .div_ceil(2 * host_share.get_core_count() as u32)
                .min(LIMITED_SNAPSHOT_PERMIT_COUNT),
            connection_permits: Arc::new(Semaphore::new(SERVED_CONNECTION_COUNT_MAX)),
            learner_connection_permits: Arc::new(Semaphore::new(FOLLOWER_CONNECTION_COUNT_MAX)),
            spare_connection_permits: Arc::new(Semaphore::new(FOLLOWER_CONNECTION_COUNT_MAX)),
            deletions,
            released_shards: AtomicU64::new(0),
            threads: Vec::new(),
            runtime,
            _bulk_threads: bulk_threads,
        };
        let (sender, first_check) = mpsc::sync_channel(0);
        shards.spawn_thread("archive-check", |context| {
            segment_maintenance::run_archive_check(context, sender)
        })?;
        first_check.recv_timeout(FIRST_ARCHIVE_CHECK_TIMEOUT).unwrap_or(Ok(()))?;
        drop(first_check);
        let thread_count =
            shards.context.settings.get_apply_thread_count(host_share.get_core_count());
        for _ in 0..thread_count {
            let pool = shards.pool.clone();
            shards.spawn_thread("apply", move |context| {
                pool.run_worker(context);
                Ok(())
            })?;
        }
        shards.spawn_background_threads(thread_count)?;
        if shards.context.settings.cache_mib.is_none() {
            shards.spawn_thread("memory-check", move |context| {
                cache_size::run_memory_check(context, host_share)
            })?;
        }
        shards.spawn_thread("shard-deletion", move |context| {
            deletion::run_deletions(context, &data_directory, released_shards)
        })?;
        Ok(shards)
    }

    fn spawn_background_threads(&mut self, warmup_thread_count: usize) -> Result<(), ShardError> {
        self.spawn_thread("checkpoint", checkpoints::run_checkpoints)?;
        self.spawn_thread("replication", replication_check::run_replication_check)?;
        self.spawn_thread("retention-clock", periodic_tasks::run_retention_clock)?;
        self.spawn_thread("segments", segment_maintenance::run_maintenance)?;
        self.spawn_thread("segment-scrub", segment_scrub::run_scrub)?;
        self.spawn_thread("archive-listing", segment_scrub::run_listing)?;
        if self.context.settings.archive.is_some() {
            self.spawn_thread("archive-move", |context| {
                context.archive.record_location();
                Ok(())
            })?;
        }
        self.spawn_thread("archive-sync", archive_sync::run_archive_sync)?;
        self.spawn_thread("page-warmup", move |context| {
            page_warmup::run_page_warmup(context, warmup_thread_count)
        })?;
        self.spawn_thread("page-scrub", page_scrub::run_page_scrub)?;
        self.spawn_thread("file-scrub", file_scrub::run_shard_file_scrub)?;
        self.spawn_thread("space-check", periodic_tasks::run_space_check)?;
        (0..CELL_SIZE - 1).try_for_each(|peer_index| {
            self.spawn_thread("space-report", move |context| {
                periodic_tasks::run_reports(context, peer_index)
            })
        })
    }

    pub(crate) fn is_disk_nearly_full(&self) -> bool {
        self.context.disk_space.is_nearly_full()
    }

    /// Refuses a write that can add records while this node, or its cell, is short of disk space.
    pub(crate) fn check_growth(&self) -> Result<(), Refusal> {
        if self.context.full_members.is_growth_stopped() {
            return Err(Refusal::Storage(FULL_CELL_REASON.into()));
        }
        if self.context.disk_space.is_nearly_full() {
            return Err(Refusal::Storage(
                "its disk is nearly full, so it takes only revocations".into(),
            ));
        }
        Ok(())
    }

    /// Blocks until a WAL frame of `byte_count` bytes fits on the disk, or the node stops.
    pub(crate) fn wait_for_wal_space(&self, byte_count: u64) {
        _ = self.context.wait_for_entry_space(byte_count);
    }

    /// Records the size of the WAL's closed segments that await a checkpoint.
    pub(crate) fn set_retained_wal_bytes(&self, byte_count: u64) {
        self.context.disk_space.retained_wal_bytes.store(byte_count, Relaxed);
    }

    /// Slows the warm-up, the scrubs and learners' transfers while requests wait for the window or the disk.
    pub(crate) fn set_clients_waiting(&self, are_clients_waiting: bool) {
        self.context.are_clients_waiting.store(are_clients_waiting, Relaxed);
    }

    /// Lifts the limit on incoming transfers while this node is a spare that is not ready.
    pub(crate) fn set_copying_spare(&self, is_copying: bool) {
        self.context.is_copying_spare.store(is_copying, Relaxed);
    }

    /// Calls `exchange` with whether the cell refuses growth. If it returns true, this node does too.
    pub(crate) fn exchange_growth_stop(&self, exchange: impl FnOnce(bool) -> bool) {
        if exchange(self.context.full_members.is_growth_stopped()) {
            self.context.full_members.stop_growth();
        }
    }

    /// Brings each shard to the head and the Raft position of a voter, and returns those versions. It blocks.
    pub(crate) fn verify_checkpoints(&self) -> Result<Vec<Arc<ShardVersion>>, ShardError> {
        self.context
            .shards
            .iter()
            .map(|shard| transfer::verify_checkpoint(&self.context, &shard))
            .collect()
    }

    /// Queues consecutive committed entries.
    pub(crate) fn apply(&self, shard: ShardId, entries: Vec<CommittedEntry>) {
        self.pool.enqueue_entries(shard, entries);
    }

    /// Lets several calls of [`Self::apply`] share one wake-up, when the result is dropped.
    pub(crate) fn defer_wakeup(&self) -> apply_pool::WakeupDeferral {
        self.pool.defer_wakeup()
    }

    /// Copies a version at Raft index `index_min` or later, from the peer `from` if possible. The
    /// caller queues no entry and no other fetch for `shard` until it has received the result.
    pub(crate) fn fetch_snapshot(&self, shard: ShardId, from: NodeId, index_min: RaftIndex) {
        let request = SnapshotRequest { shard, preferred_peer: from, index_min };
        let (context, pool, permits) =
            (self.context.clone(), self.pool.clone(), self.snapshot_permits.clone());
        let permit_count = match context.is_copying_spare.load(Relaxed) {
            true => self.spare_snapshot_permit_count,
            false => LIMITED_SNAPSHOT_PERMIT_COUNT,
        };
        self.runtime.spawn(async move {
            while pool.is_busy(shard) {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            let permit = permits.acquire_many_owned(permit_count).await;
            tokio::task::spawn_blocking(move || {
                transfer::fetch_snapshot(&context, &request);
                drop(permit);
            });
        });
    }

    /// Serves a transfer connection of `recipient`, or closes it if there are too many.
    pub(crate) fn serve_transfer(&self, stream: impl TransferStream, recipient: Recipient) {
        let permits = match recipient {
            Recipient::Member => &self.connection_permits,
            Recipient::Spare => &self.spare_connection_permits,
            Recipient::Learner => &self.learner_connection_permits,
        };
        let Ok(permit) = permits.clone().try_acquire_owned() else { return };
        let context = self.context.clone();
        self.runtime.spawn(async move {
            if let Err(error) = transfer::serve_connection(context, stream, recipient).await {
                tracing::debug!(%error, "a transfer connection ended");
            }
            drop(permit);
        });
    }

    /// Starts a checkpoint of every shard that has changed, so that the WAL can be truncated.
    pub(crate) fn request_checkpoints(&self) {
        self.context.is_checkpoint_requested.store(true, Relaxed);
    }

    /// Closes `shards`, which another cell holds in full, and deletes their files in the background.
    pub(crate) fn release_shards(&self, shards: ShardMask) {
        let previous = ShardMask(self.released_shards.fetch_or(shards.0, Relaxed));
        for id in (shards - previous).iter() {
            drop(self.deletions.send((id, self.context.shards.remove_shard(id))));
        }
    }

    /// Returns the log of `shard`, if that is on this node.
    pub(crate) fn find_log(&self, shard: ShardId) -> Option<Log> {
        self.context.shards.find_shard(shard).map(|shard| shard.log.clone())
    }

    /// Returns the newest applied version of `shard`, if that is on this node.
    pub(crate) fn find_version(&self, shard: ShardId) -> Option<Arc<ShardVersion>> {
        self.context.shards.find_shard(shard).map(|shard| shard.get_version())
    }

    /// Returns an upper bound on the log segments that await a backfill or repair.
    pub(crate) fn count_missing_segments(&self) -> u64 {
        self.context.shards.iter().map(|shard| shard.read_inventory(Inventory::count_missing)).sum()
    }

    /// Returns whether enough peers hold each log segment of `shard` that this node lacks.
    pub(crate) fn is_log_replicated(&self, shard: ShardId) -> bool {
        let shard = self.context.shards.find_shard(shard);
        shard.is_none_or(|shard| shard.read_inventory(Inventory::is_replicated))
    }

    /// Returns whether the replica of `shard` may report itself active, as far as storage goes.
    pub(crate) fn is_disk_good(&self, shard: ShardId) -> bool {
        self.count_damaged_files() == 0 && self.is_log_replicated(shard)
    }

    /// Returns a lower bound on the files whose damage the scrub has found and not repaired.
    pub(crate) fn count_damaged_files(&self) -> u64 {
        self.context.damage.len() as u64
    }

    /// Adds what the node has archived to `details`.
    pub(crate) fn describe_archive(&self, details: &mut freshledger_wire::StatusDetails) {
        let identity = &self.context.archive.identity;
        details.archive_id = identity.get_id();
        for (shard, segments) in identity.list_archived_segments() {
            details.archived_segments.entry(shard.to_string()).or_default().push(segments);
        }
    }

    pub(crate) fn count_archive_errors(&self) -> u64 {
        self.context.archive.objects.get_error_count()
    }

    /// Scrubs `targets` on the calling thread, until the node stops.
    pub(crate) fn run_file_scrub(&self, targets: Vec<ScrubTarget>) -> Result<(), Cancelled> {
        file_scrub::run_file_scrub(&self.context, targets)
    }

    /// Counts `byte_count` scrubbed bytes, and waits as long as the scrub's rate limit requires.
    pub(crate) fn throttle_scrub(&self, byte_count: u64) -> Result<(), Cancelled> {
        self.context.throttle_scrub(byte_count)
    }

    /// Makes the WAL's records obsolete for the scrub, even on an idle node: the core answers any
    /// checkpoint event with a base record and a truncation.
    pub(crate) fn request_wal_truncation(&self) {
        self.request_checkpoints();
        if let Some(shard) = self.context.shards.iter().next() {
            let store = shard.store.lock();
            self.context.send_event(ShardEvent::CheckpointSaved(
                shard.id,
                store.saved_position,
                None,
            ));
        }
    }

    pub(crate) fn get_counters(&self) -> &StorageCounters {
        &self.context.counters
    }

    pub(crate) fn get_cache_statistics(&self) -> CacheStatistics {
        self.context.cache.get_statistics()
    }

    fn spawn_thread(
        &mut self,
        name: &str,
        run: impl FnOnce(&StorageContext) -> Result<(), Cancelled> + Send + 'static,
    ) -> Result<(), ShardError> {
        let context = self.context.clone();
        let thread = std::thread::Builder::new().name(name.into()).spawn(move || run(&context));
        self.threads.push(thread.map_err(ShardError::Thread)?);
        Ok(())
    }
}

impl Drop for Shards {
    fn drop(&mut self) {
        self.context.begin_shutdown();
        self.pool.close();
        for thread in self.threads.drain(..) {
            // The panic hook has already reported a panic of the thread.
            let _ = thread.join();
        }
        // A snapshot uses the runtime's timers until it notices the cancellation.
        let _ = self.runtime.block_on(self.snapshot_permits.acquire_many(SNAPSHOT_PERMIT_COUNT));
    }
}
