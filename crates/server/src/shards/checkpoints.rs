//! Decides when each shard is checkpointed.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use super::ShardEvent;
use super::context::{Cancelled, Context};
use super::settings::convert_mib_to_bytes;
use super::shard::Shard;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Dirty pages cannot be evicted. The checkpoint thread writes them once they fill a quarter of the
/// cache; at half, the apply threads do, which also stops them from creating more.
const BACKGROUND_DIRTY_DIVISOR: u64 = 4;
const BLOCKING_DIRTY_DIVISOR: u64 = 2;

pub(super) fn run_checkpoints(context: &Context) -> Result<(), Cancelled> {
    let interval = Duration::from_secs(context.settings.checkpoint_interval_seconds.get().into());
    // Shards take turns, so that their writes are spread evenly over the interval.
    let shard_count = context.shards.len() as u32;
    let start = Instant::now();
    let mut deadlines: Vec<Instant> =
        (1..=shard_count).map(|turn| start + interval * turn / shard_count).collect();
    loop {
        context.sleep(POLL_INTERVAL)?;
        context.pinned_versions.remove_expired();
        let is_requested = context.is_checkpoint_requested.swap(false, Relaxed);
        for (shard, deadline) in context.shards.iter().zip(&mut deadlines) {
            let now = Instant::now();
            let is_due = now >= *deadline;
            if is_due {
                *deadline = now + interval;
            }
            if is_due || is_requested {
                save_checkpoint(context, shard);
            }
        }
        while exceeds_dirty_limit(context, BACKGROUND_DIRTY_DIVISOR)
            && let Some(shard) = context.shards.iter().max_by_key(|shard| shard.get_dirty_bytes())
            && save_checkpoint(context, shard)
        {}
    }
}

/// Checkpoints `shard` on the calling apply thread if the checkpoint thread has fallen behind.
pub(super) fn limit_dirty_pages(context: &Context, shard: &Shard) {
    let limit_bytes = convert_mib_to_bytes(context.settings.cache_mib) / BLOCKING_DIRTY_DIVISOR;
    // The first test is the cheaper one, and spares shards that hold less than their share.
    if shard.get_dirty_bytes() > limit_bytes / context.shards.len() as u64
        && exceeds_dirty_limit(context, BLOCKING_DIRTY_DIVISOR)
    {
        save_checkpoint(context, shard);
    }
}

fn exceeds_dirty_limit(context: &Context, divisor: u64) -> bool {
    let statistics = context.cache.get_statistics();
    statistics.dirty_bytes > statistics.budget_bytes / divisor
}

/// Returns whether a new checkpoint was saved.
fn save_checkpoint(context: &Context, shard: &Shard) -> bool {
    if context.shutdown.is_cancelled() {
        return false;
    }
    let result = shard.save_checkpoint(|position| {
        context.counters.checkpoint_count.fetch_add(1, Relaxed);
        context.send_event(ShardEvent::CheckpointSaved(shard.id, position));
    });
    result.unwrap_or_else(|error| {
        context.report_failure(error);
        false
    })
}
