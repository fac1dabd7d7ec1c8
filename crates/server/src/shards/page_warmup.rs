//! After a start, loads the state into the cache, and then packs the pages of older releases.

use std::time::Duration;

use freshledger_merkle::state::{KEY_MIN, Key, PAGE_BYTES, PageFormat, increment_key};
use freshledger_storage::state::{CacheWarmup, StateStore};
use parking_lot::Mutex;

use super::ShardEvent;
use super::cancelled::Cancelled;
use super::checkpoints::save_checkpoint;
use super::context::StorageContext;
use super::shard::{Shard, free_retired_versions, lower_thread_priority};

/// A shard applies no entry while it packs one batch.
const PAGES_PER_BATCH: usize = 256;
/// A checkpoint makes the progress durable, and frees the slots of the replaced pages for reuse.
const PAGES_PER_CHECKPOINT: usize = 64 * PAGES_PER_BATCH;
const DISK_POLL_INTERVAL: Duration = Duration::from_secs(1);

pub(super) fn run_page_warmup(
    context: &StorageContext,
    thread_count: usize,
) -> Result<(), Cancelled> {
    for start_warmup in [StateStore::start_warmup, StateStore::start_index_warmup] {
        let shards = Mutex::new(Vec::from_iter(context.shards.iter()));
        std::thread::scope(|scope| {
            // Verifying pages is limited by the CPUs. Each thread keeps one batch queued on the device.
            for _ in 0..thread_count {
                scope.spawn(|| {
                    lower_thread_priority();
                    for shard in std::iter::from_fn(|| shards.lock().pop()) {
                        let warmup = start_warmup(&shard.store.lock().state);
                        load_pages(context, warmup);
                    }
                });
            }
        });
    }
    context.shards.iter().try_for_each(|shard| pack_shard(context, &shard))
}

fn load_pages(context: &StorageContext, mut warmup: CacheWarmup) {
    while !context.shutdown.is_cancelled() && warmup.load_batch() {
        _ = context.throttle_warmup(CacheWarmup::BATCH_READ_BYTES);
    }
}

/// A page that cannot be packed now stays readable, until a write or the next start packs it.
fn pack_shard(context: &StorageContext, shard: &Shard) -> Result<(), Cancelled> {
    let (mut next_key, mut packed_count, mut saved_count) = (Some(KEY_MIN), 0, 0);
    while let Some(first) = next_key {
        // Packed pages stay in memory until a checkpoint has room for them.
        while !context.disk_space.can_write(shard.get_dirty_bytes()) {
            context.sleep(DISK_POLL_INTERVAL)?;
        }
        let (page_count, last) = pack_batch(shard, &first);
        next_key = last.as_ref().and_then(increment_key);
        packed_count += page_count;
        if packed_count > saved_count
            && (next_key.is_none() || packed_count >= saved_count + PAGES_PER_CHECKPOINT)
        {
            free_retired_versions([shard]);
            save_checkpoint(context, shard);
            // Otherwise the core would keep the plain pages of a shard that has no writes.
            context.send_event(ShardEvent::PagesPacked(shard.get_version()));
            saved_count = packed_count;
        }
        context.throttle_bytes(&context.transfer_limit, (page_count * PAGE_BYTES) as u64)?;
    }
    if packed_count > 0 {
        tracing::info!(
            shard = shard.id.0,
            packed_count,
            "packed the state pages of an older release"
        );
    }
    Ok(())
}

/// Packs pages from `first` on. Returns their count, and the last key that the batch covered.
fn pack_batch(shard: &Shard, first: &Key) -> (usize, Option<Key>) {
    let mut pages = shard.get_version().state.list_pages(first, PAGES_PER_BATCH);
    let Some(last) = pages.last().map(|page| page.summary().prefix.last_key()) else {
        return (0, None);
    };
    pages.retain(|page| page.summary().format == PageFormat::Plain);
    // The reads precede the lock, so that applying does not wait for the disk.
    pages.iter().for_each(|page| page.read_ahead());
    let is_packed = !pages.is_empty()
        && pages.iter().all(|page| page.load_into_cache().is_ok())
        && shard.pack_plain_pages(first, &last);
    (if is_packed { pages.len() } else { 0 }, Some(last))
}
