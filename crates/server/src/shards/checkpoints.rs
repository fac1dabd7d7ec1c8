//! Decides when each shard is checkpointed.
//!
//! Shards take turns. A cycle over all of them lasts one interval, or 256 MiB of applied entries if
//! that comes first. When changed pages fill half of the cache, the shard with the most is
//! checkpointed at once, and at 70% applying waits for the checkpoint. A cache above 4 GiB counts
//! as 4 GiB here. Applying also waits once 256 MiB of entries are in no checkpoint. Each change
//! counts as at least 64 bytes in both limits. If that makes a quorum lag, the leaders limit the
//! writes.
//!
//! These limits bound a restart's work to about 2 million writes or 4 million changes, and 450,000
//! page reads.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use freshledger_replica::ShardVersion;

use super::ShardEvent;
use super::cancelled::Cancelled;
use super::context::StorageContext;
use super::shard::{Shard, free_retired_versions};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Every shard is checkpointed once while the node applies this many bytes of entries. That bounds
/// the WAL and the replay after a restart. A longer cycle writes fewer pages, since more writes
/// share one; see `journal/apply-cost.md`.
const CYCLE_BYTES: u64 = 256 << 20;
/// The most entry bytes that a restart may have to apply again. A cycle that is on schedule leaves
/// half as many. Above this limit the apply threads checkpoint; see `journal/restart-time.md`.
const UNSAVED_BYTES_MAX: u64 = CYCLE_BYTES;
/// Dirty pages cannot be evicted. The checkpoint thread writes them once they fill this share of
/// the cache.
const BACKGROUND_DIRTY_PERCENT: u64 = 50;
/// At this share the apply threads write them, which also stops them from creating more.
const BLOCKING_DIRTY_PERCENT: u64 = 70;
/// The two shares are of at most this much cache, because a restart reads each dirty page again.
const DIRTY_BUDGET_BYTES_MAX: u64 = 4 << 30;
/// They are also of at most half of the free disk space, because a checkpoint needs space for both
/// versions of each page. This minimum keeps a nearly full disk from causing one for each write.
const DIRTY_BUDGET_BYTES_MIN: u64 = 256 << 20;

pub(super) fn run_checkpoints(context: &StorageContext) -> Result<(), Cancelled> {
    let interval_seconds = f64::from(context.settings.checkpoint_interval_seconds.get());
    // Shards take turns, so that a WAL fsync never competes with the writes of a whole cycle.
    let mut turns = context.shards.iter().cycle();
    let (mut due_turn_count, mut last_poll) = (0.0, Instant::now());
    loop {
        // One shard for each iteration: under sustained load the dirty pages may never fall below
        // their limit, and a shard that misses its turns prevents the truncation of the WAL.
        if !save_dirtiest_shard(context) {
            context.sleep(POLL_INTERVAL)?;
        }
        context.pinned_versions.remove_expired();
        let elapsed = std::mem::replace(&mut last_poll, Instant::now()).elapsed();
        let applied_bytes = context.recently_applied_bytes.swap(0, Relaxed);
        let cycle_share = match context.is_checkpoint_requested.swap(false, Relaxed) {
            true => 1.0,
            false => (elapsed.as_secs_f64() / interval_seconds)
                .max(applied_bytes as f64 / CYCLE_BYTES as f64),
        };
        let shard_count = context.shards.len() as f64;
        due_turn_count = shard_count.min(due_turn_count + cycle_share * shard_count);
        for shard in turns.by_ref().take(due_turn_count as usize) {
            free_retired_versions([&*shard]);
            save_checkpoint(context, &shard);
            shard.store.lock().state.release_free_space();
        }
        due_turn_count = due_turn_count.fract();
    }
}

/// Checkpoints one shard if there are too many dirty pages, and returns whether it did.
fn save_dirtiest_shard(context: &StorageContext) -> bool {
    let find_shard = || context.shards.iter().max_by_key(|shard| shard.get_dirty_bytes());
    exceeds_dirty_limit(context, BACKGROUND_DIRTY_PERCENT)
        && find_shard().is_some_and(|shard| save_checkpoint(context, &shard))
}

/// Checkpoints `shard` on the calling apply thread if the checkpoint thread has fallen behind.
pub(super) fn limit_unsaved_changes(context: &StorageContext, shard: &Shard) {
    let shard_count = context.shards.len() as u64;
    let dirty_bytes_max = compute_dirty_limit(context, BLOCKING_DIRTY_PERCENT);
    // Each first test is the cheaper one, and skips shards that hold less than their share.
    let has_excess_pages = shard.get_dirty_bytes() > dirty_bytes_max / shard_count
        && exceeds_dirty_limit(context, BLOCKING_DIRTY_PERCENT);
    let has_excess_entries = shard.get_unsaved_bytes() > UNSAVED_BYTES_MAX / shard_count
        && context.shards.iter().map(|it| it.get_unsaved_bytes()).sum::<u64>() > UNSAVED_BYTES_MAX;
    if has_excess_pages || has_excess_entries {
        save_checkpoint(context, shard);
    }
}

fn exceeds_dirty_limit(context: &StorageContext, percent: u64) -> bool {
    context.cache.get_statistics().dirty_bytes > compute_dirty_limit(context, percent)
}

fn compute_dirty_limit(context: &StorageContext, percent: u64) -> u64 {
    let disk_bytes = context.disk_space.sampled_free_bytes.load(Relaxed) / 2;
    let budget_bytes_max = disk_bytes.clamp(DIRTY_BUDGET_BYTES_MIN, DIRTY_BUDGET_BYTES_MAX);
    context.cache.budget_bytes().min(budget_bytes_max) * percent / 100
}

/// Returns whether a new checkpoint was saved.
pub(super) fn save_checkpoint(context: &StorageContext, shard: &Shard) -> bool {
    // A checkpoint that fails stops the node, while one that waits only keeps the WAL longer.
    let (space, dirty_bytes) = (&context.disk_space, shard.get_dirty_bytes());
    let required_bytes = space.checkpoint_bytes.fetch_add(dirty_bytes, Relaxed) + dirty_bytes;
    let report = |version: Arc<ShardVersion>| {
        context.counters.checkpoint_count.fetch_add(1, Relaxed);
        context.send_event(ShardEvent::CheckpointSaved(shard.id, version.position, Some(version)));
    };
    let can_start = !context.shutdown.is_cancelled() && space.can_write(required_bytes);
    let result = if can_start { shard.save_checkpoint(report) } else { Ok(false) };
    space.checkpoint_bytes.fetch_sub(dirty_bytes, Relaxed);
    result.unwrap_or_else(|error| {
        context.report_failure(error);
        false
    })
}
