//! Finds damaged state pages, and repairs them from memory or from a peer.
//!
//! A peer's newest version can repair a page only if the page's key range has not changed since.
//! If it has, applying that change fails here, and a snapshot replaces the whole state.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use freshledger_merkle::state::{
    KEY_MIN, Key, PAGE_BYTES, PageHandle, Query, Record, increment_key,
};

use super::cancelled::Cancelled;
use super::context::StorageContext;
use super::damage::format_part_name;
use super::shard::Shard;
use super::transfer::{PeerClient, TransferError, try_each_peer};

/// The delay before a page that a read found damaged is repaired, and before a repair is retried.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Each batch comes from the newest version, so a pass of many minutes retains no old version.
const PAGES_PER_BATCH: usize = 256;

pub(super) fn run_page_scrub(context: &StorageContext) -> Result<(), Cancelled> {
    let mut next_pass_at = Instant::now() + context.settings.get_first_scrub_delay();
    loop {
        context.sleep(POLL_INTERVAL)?;
        repair_damaged_pages(context)?;
        if Instant::now() < next_pass_at {
            continue;
        }
        for shard in context.shards.iter() {
            // The kernel's cache would hide damage. The pass reads the pages into it again.
            shard.store.lock().state.evict_stored_pages();
            let mut next_key = Some(KEY_MIN);
            while let Some(first) = next_key {
                next_key = scrub_batch(context, &shard, &first)?;
                repair_damaged_pages(context)?;
            }
        }
        next_pass_at = Instant::now() + context.settings.get_scrub_interval();
    }
}

/// Verifies pages from `first` on, and returns the key at which the next batch starts.
fn scrub_batch(
    context: &StorageContext,
    shard: &Shard,
    first: &Key,
) -> Result<Option<Key>, Cancelled> {
    let pages = shard.get_version().state.list_pages(first, PAGES_PER_BATCH);
    // Like any failed read, a failed verification queues the page for repair.
    for error in pages.iter().filter_map(|page| page.verify_stored_copy().err()) {
        tracing::warn!(shard = shard.id.0, %error, "the scrub found a damaged state page");
    }
    context.throttle_scrub((pages.len() * PAGE_BYTES) as u64)?;
    Ok(pages.last().and_then(|page| increment_key(&page.summary().prefix.last_key())))
}

fn repair_damaged_pages(context: &StorageContext) -> Result<(), Cancelled> {
    let mut unrepaired_count = 0;
    for shard in context.shards.iter() {
        // A shard that is saving a checkpoint keeps its queue for the next call.
        let pages = shard.store.try_lock().map(|store| store.state.list_damaged_pages());
        let Some(pages) = pages else { continue };
        let mut repair = Repair { context, shard: &shard, pages };
        repair.repair_from_memory()?;
        if !repair.pages.is_empty() {
            let result = try_each_peer(context, &shard, None, |peer| repair.repair_from_peer(peer));
            if let Err(TransferError::Cancelled(cancelled)) = result {
                return Err(cancelled);
            }
            unrepaired_count += repair.pages.len();
        }
        let name = format_part_name("the pages", shard.id);
        match repair.pages.is_empty() {
            true => context.damage.remove(&name),
            false => context.damage.insert(&name, &TransferError::NoSource),
        }
    }
    if unrepaired_count > 0 {
        tracing::warn!(
            unrepaired_count,
            "no peer could provide the records of damaged state pages"
        );
        context.sleep(POLL_INTERVAL)?;
    }
    Ok(())
}

struct Repair<'a> {
    context: &'a StorageContext,
    shard: &'a Arc<Shard>,
    /// The pages that are still damaged.
    pages: Vec<Arc<PageHandle>>,
}

impl Repair<'_> {
    fn repair_from_memory(&mut self) -> Result<(), Cancelled> {
        (0..self.pages.len()).rev().try_for_each(|index| self.rewrite_page(index, &[]))
    }

    fn repair_from_peer(&mut self, peer: &mut PeerClient) -> Result<(), TransferError> {
        for index in (0..self.pages.len()).rev() {
            let summary = self.pages[index].summary();
            let (first, last) = (*summary.prefix.first_key(), summary.prefix.last_key());
            let query = Query { first, last, limit: summary.record_count.into() };
            peer.fetch_records(None, query, |records| self.rewrite_page(index, records))??;
        }
        if self.pages.is_empty() { Ok(()) } else { Err(TransferError::UnexpectedResponse) }
    }

    /// Removes the page at `index` from `pages` if it is resident or `records` have its hash.
    fn rewrite_page(&mut self, index: usize, records: &[Record]) -> Result<(), Cancelled> {
        let records = records.iter().map(|record| (&record.key, record.value));
        let result = self.shard.store.lock().state.repair_page(&self.pages[index], records);
        let is_repaired = result.map_err(|error| {
            self.context.report_failure(error.into());
            Cancelled
        })?;
        if is_repaired {
            let slot = self.pages.swap_remove(index).slot();
            tracing::warn!(shard = self.shard.id.0, slot, "repaired a damaged state page");
            self.context.counters.repaired_page_count.fetch_add(1, Relaxed);
        }
        Ok(())
    }
}
