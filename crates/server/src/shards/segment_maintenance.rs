//! Background work on log segments: backfill, repair and archiving.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{SendError, SyncSender};
use std::time::{Duration, Instant};

use freshledger_merkle::log::read_frontier;
use freshledger_protocol::NodeId;
use freshledger_storage::StorageError;
use freshledger_storage::log::{Retention, SEGMENT_LEAF_COUNT};
use parking_lot::Mutex;
use rand::seq::SliceRandom;

use super::cancelled::Cancelled;
use super::context::StorageContext;
use super::settings::convert_mib_to_bytes;
use super::shard::Shard;
use super::transfer::{TransferError, try_segment_sources};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Retention also runs whenever a checkpoint releases a segment. The interval is for hashes that
/// left the horizon, and retries after an archive outage.
const RETENTION_INTERVAL: Duration = Duration::from_secs(30);
const REPAIR_RETRY_DELAY: Duration = Duration::from_secs(2);
/// Shards take turns with this many segments, so that all of them get their newest segments first.
const REPAIR_BATCH_COUNT: usize = 8;
/// Shards that archive at the same time. An upload mostly waits for the store, and one at a time
/// falls behind a bulk load; see `journal/full-size.md`.
const RETENTION_THREAD_COUNT: usize = 4;
/// Uploads and removals make their own checks. This one only informs the status and the metrics.
const ARCHIVE_CHECK_INTERVAL: Duration = Duration::from_secs(5);

pub(super) fn run_maintenance(context: &StorageContext) -> Result<(), Cancelled> {
    let mut tasks: Vec<_> =
        context.shards.iter().map(|shard| Maintenance::new(context, shard)).collect();
    loop {
        tasks.retain(|task| context.shards.contains(task.shard.id));
        let mut repaired_count = 0;
        for task in &mut tasks {
            repaired_count += task.repair_segments()?;
            task.pack_new_hashes();
            context.sleep(Duration::ZERO)?;
        }
        apply_due_retention(context, &mut tasks)?;
        if repaired_count == 0 {
            context.sleep(POLL_INTERVAL)?;
        }
    }
}

fn apply_due_retention(
    context: &StorageContext,
    tasks: &mut [Maintenance<'_>],
) -> Result<(), Cancelled> {
    if context.archive.is_replaced() {
        // The archive check counts that error, and retention resumes as soon as it ends.
        tasks.iter_mut().for_each(|task| task.retention_at = Instant::now());
        return Ok(());
    }
    let mut due_tasks: Vec<_> = tasks.iter_mut().filter(|task| task.is_retention_due()).collect();
    // Replicas that share an archive then rarely upload the same segment at once.
    due_tasks.shuffle(&mut rand::rng());
    let thread_count = due_tasks.len().min(RETENTION_THREAD_COUNT);
    let due_tasks = Mutex::new(due_tasks);
    let take_task = || due_tasks.lock().pop().filter(|_| !context.shutdown.is_cancelled());
    let run_tasks = || std::iter::from_fn(take_task).for_each(Maintenance::apply_retention);
    std::thread::scope(|scope| {
        for _ in 1..thread_count {
            // The other threads take the tasks of one that cannot start.
            let _ = std::thread::Builder::new().spawn_scoped(scope, run_tasks);
        }
        run_tasks();
    });
    context.sleep(Duration::ZERO)
}

/// Sends the result of the first check to the start, or stops the node if that no longer waits.
pub(super) fn run_archive_check(
    context: &StorageContext,
    first_result: SyncSender<Result<(), StorageError>>,
) -> Result<(), Cancelled> {
    if let Err(SendError(Err(error))) = first_result.send(context.archive.check_archive()) {
        context.report_failure(error.into());
    }
    loop {
        context.sleep(ARCHIVE_CHECK_INTERVAL)?;
        // Uploads refuse such a store by themselves, and it must not stop all running nodes at once.
        let _ = context.archive.check_archive();
    }
}

struct Maintenance<'a> {
    context: &'a StorageContext,
    shard: Arc<Shard>,
    /// The repair continues below this segment, so that one which fails does not block the others.
    segment_end: u64,
    retry_at: Instant,
    /// The source of the last repair, which is asked first because it is known to be reachable.
    last_source: Option<NodeId>,
    retention_at: Instant,
    first_required_segment: u64,
    /// The scrub packs the hashes of earlier segments, if they are not packed yet.
    first_unpacked_segment: u64,
}

impl<'a> Maintenance<'a> {
    fn new(context: &'a StorageContext, shard: Arc<Shard>) -> Self {
        let now = Instant::now();
        Self {
            context,
            segment_end: u64::MAX,
            retry_at: now,
            last_source: None,
            retention_at: now,
            first_required_segment: 0,
            first_unpacked_segment: (shard.log.size() / SEGMENT_LEAF_COUNT).saturating_sub(1),
            shard,
        }
    }

    fn select_next_segment(&mut self) -> Option<u64> {
        let inventory = self.shard.inventory.lock();
        let segment = (inventory.find_newest_missing(self.segment_end))
            .or_else(|| inventory.find_newest_missing(u64::MAX));
        self.segment_end = segment.unwrap_or(u64::MAX);
        segment
    }

    /// Returns the number of segments that it repaired.
    fn repair_segments(&mut self) -> Result<usize, Cancelled> {
        let mut repaired_count = 0;
        while repaired_count < REPAIR_BATCH_COUNT
            && Instant::now() >= self.retry_at
            && let Some(segment) = self.select_next_segment()
        {
            match self.repair_segment(segment) {
                Ok(false) => self.retry_at = Instant::now() + REPAIR_RETRY_DELAY,
                Ok(true) => {
                    self.context.pack_hashes(&self.shard, segment);
                    self.shard.inventory.lock().mark_repaired(segment);
                    repaired_count += 1;
                    self.retention_at = Instant::now();
                }
                Err(TransferError::Cancelled(cancelled)) => return Err(cancelled),
                Err(error) => {
                    tracing::warn!(shard = self.shard.id.0, segment, %error, "cannot fetch a log segment");
                    if self.shard.log.has_archived_object(segment) {
                        self.shard.inventory.lock().mark_unusable_in_archive(segment);
                    }
                    self.retry_at = Instant::now() + REPAIR_RETRY_DELAY;
                }
            }
        }
        Ok(repaired_count)
    }

    /// Returns false if the repair has to wait for disk space.
    fn repair_segment(&mut self, segment: u64) -> Result<bool, TransferError> {
        let (context, log) = (self.context, &self.shard.log);
        let horizon_unix_seconds = context.settings.compute_horizon_unix_seconds();
        let may_write = log.has_local_leaves(segment)
            || log.has_previous_segment(segment)
            || context.disk_space.has_spare_space();
        // Verifying an archived copy takes no space.
        if (may_write || !log.lacks_required_hashes(segment, horizon_unix_seconds))
            && let Ok(byte_count) = log.scrub_segment(segment, horizon_unix_seconds)
        {
            context.throttle_bytes(&context.transfer_limit, byte_count)?;
            return Ok(true);
        }
        if !may_write {
            return Ok(false);
        }
        let size = log.size().min((segment + 1) * SEGMENT_LEAF_COUNT);
        let root = read_frontier(&log.blocking_reader(), size)?.root();
        let source =
            try_segment_sources(context, &self.shard, self.last_source.take(), |client| {
                client.fetch_segment(segment, size, &root).map(|()| client.peer)
            })?;
        self.last_source = Some(source);
        context.counters.fetched_segment_count.fetch_add(1, Relaxed);
        Ok(true)
    }

    /// Waits for a checkpoint, before which the segment's hashes may be unwritten.
    fn pack_new_hashes(&mut self) {
        let end = self.shard.store.lock().saved_size / SEGMENT_LEAF_COUNT;
        let start = std::mem::replace(&mut self.first_unpacked_segment, end);
        (start..end).for_each(|segment| self.context.pack_hashes(&self.shard, segment));
    }

    /// A restart rebuilds the duplicate window from the leaves before the checkpoint.
    fn compute_first_required_index(&self) -> u64 {
        self.shard.store.lock().saved_size.saturating_sub(self.shard.get_window())
    }

    fn is_retention_due(&self) -> bool {
        self.compute_first_required_index() / SEGMENT_LEAF_COUNT != self.first_required_segment
            || Instant::now() >= self.retention_at
    }

    fn apply_retention(&mut self) {
        let StorageContext { settings, counters, shards, archive, .. } = self.context;
        let first_required_index = self.compute_first_required_index();
        let local_leaves_bytes =
            match (self.context.disk_space.has_spare_space(), &settings.archive) {
                (true, _) => convert_mib_to_bytes(settings.local_leaves_mib),
                (false, Some(_)) => 0,
                // An upload to the default archive frees nothing, and needs space for a moment.
                (false, None) => u64::MAX,
            };
        let retention = Retention {
            local_leaves_bytes_max: local_leaves_bytes / shards.len() as u64,
            first_required_index,
            horizon_unix_seconds: (self.context.retention_clock.read_earliest_seconds())
                .saturating_sub(settings.get_horizon_seconds()),
        };
        match self.shard.log.apply_retention(&retention) {
            Ok(removed_count) => _ = counters.archived_file_count.fetch_add(removed_count, Relaxed),
            Err(error) => {
                tracing::warn!(shard = self.shard.id.0, %error, "cannot archive log segments");
                archive.objects.record_error();
            }
        }
        let saved_size = self.shard.store.lock().saved_size;
        if let Err(error) = self.shard.log.remove_previous_segments(saved_size) {
            tracing::warn!(shard = self.shard.id.0, %error, "cannot remove previous log segments");
        }
        self.first_required_segment = first_required_index / SEGMENT_LEAF_COUNT;
        self.retention_at = Instant::now() + RETENTION_INTERVAL;
    }
}
