//! Looks for damaged and lost log segments that no client touches.

use std::time::{Duration, Instant};

use freshledger_storage::StorageError;
use freshledger_storage::log::{Log, SEGMENT_LEAF_COUNT};

use super::cancelled::Cancelled;
use super::context::StorageContext;
use super::settings::convert_mib_to_bytes;
use super::shard::Shard;

const FAILURE_DELAY: Duration = Duration::from_millis(500);
/// What a failed read counts against the limit of a pass, so that an outage ends the pass too.
const FAILURE_BYTES: u64 = 10 << 20;
const LISTING_INTERVAL_MIN: Duration = Duration::from_secs(600);
/// A listing grows with the history, so the pause after it is at least this many times as long.
const LISTING_PAUSE_FACTOR: u32 = 100;

/// Each pass verifies every local file, and then the next part of the archive.
pub(super) fn run_scrub(context: &StorageContext) -> Result<(), Cancelled> {
    context.sleep(context.settings.get_first_scrub_delay())?;
    // Replicas that share an archive, and successive processes, start at different segments.
    let mut position = rand::random_range(0..count_positions(context).max(1));
    loop {
        scrub_local_files(context)?;
        scrub_archive(context, &mut position)?;
        context.sleep(context.settings.get_scrub_interval())?;
    }
}

/// Lists the archive, to find the objects that it has lost.
pub(super) fn run_listing(context: &StorageContext) -> Result<(), Cancelled> {
    loop {
        let start = Instant::now();
        for shard in context.shards.iter() {
            match shard.log.find_missing_segments(context.settings.compute_horizon_unix_seconds()) {
                Ok(missing) => shard.inventory.lock().add_missing(missing.segments),
                Err(error) => {
                    tracing::warn!(shard = shard.id.0, %error, "cannot list log segments")
                }
            }
            context.sleep(Duration::ZERO)?;
        }
        context.sleep(LISTING_INTERVAL_MIN.max(LISTING_PAUSE_FACTOR * start.elapsed()))?;
    }
}

/// Shards take turns, each with its newest segments first.
fn scrub_local_files(context: &StorageContext) -> Result<(), Cancelled> {
    let mut segments = Vec::new();
    for shard in context.shards.iter() {
        let mut numbers = shard.log.list_segments_with_files().unwrap_or_default();
        // Its files may have been removed while they are open.
        numbers.extend(shard.log.size().div_ceil(SEGMENT_LEAF_COUNT).checked_sub(1));
        segments.extend(numbers.into_iter().rev().enumerate().map(|(age, it)| (age, shard.id, it)));
    }
    segments.sort_by_key(|(age, ..)| *age);
    segments.into_iter().try_for_each(|(_, id, segment)| {
        let Some(shard) = &context.shards.find_shard(id) else { return Ok(()) };
        scrub_segment(context, shard, segment, Log::scrub_local_files)?;
        context.pack_hashes(shard, segment);
        Ok(())
    })
}

/// Verifies archived segments from `position`, until it has read the limit or has seen them all.
fn scrub_archive(context: &StorageContext, position: &mut u64) -> Result<(), Cancelled> {
    let (position_count, shard_count) = (count_positions(context), context.shards.len() as u64);
    let mut remaining_bytes = convert_mib_to_bytes(context.settings.scrub_archive_mib);
    for _ in 0..position_count {
        if remaining_bytes == 0 {
            break;
        }
        *position = (*position + 1) % position_count;
        let (shard_index, segment) = ((*position % shard_count) as usize, *position / shard_count);
        let Some(shard) = &context.shards.iter().nth(shard_index) else { continue };
        if segment < shard.log.size() / SEGMENT_LEAF_COUNT && !shard.log.has_local_leaves(segment) {
            let byte_count = scrub_segment(context, shard, segment, Log::scrub_segment)?;
            remaining_bytes = remaining_bytes.saturating_sub(byte_count);
        }
    }
    Ok(())
}

/// A position stands for a shard and a segment.
fn count_positions(context: &StorageContext) -> u64 {
    let size_max = context.shards.iter().map(|shard| shard.log.size()).max().unwrap_or(0);
    size_max / SEGMENT_LEAF_COUNT * context.shards.len() as u64
}

/// Runs `scrub`, reports damage, and returns the bytes that count against the limit of a pass.
fn scrub_segment(
    context: &StorageContext,
    shard: &Shard,
    segment: u64,
    scrub: fn(&Log, u64, u64) -> Result<u64, StorageError>,
) -> Result<u64, Cancelled> {
    match scrub(&shard.log, segment, context.settings.compute_horizon_unix_seconds()) {
        Ok(byte_count) => context.throttle_scrub(byte_count).map(|()| byte_count),
        Err(error) => {
            tracing::warn!(shard = shard.id.0, segment, %error, "cannot verify a log segment");
            if matches!(error, StorageError::Corrupt { .. }) {
                shard.log.report_damaged_segment(segment);
            } else {
                context.archive.objects.record_error();
            }
            context.sleep(FAILURE_DELAY).map(|()| FAILURE_BYTES)
        }
    }
}
