//! Fills the cache after a restart, in file order, so that the disk reads sequentially.

use std::sync::{Arc, Weak};

use freshledger_merkle::state::{KEY_MIN, PAGE_BYTES, PageHandle, StateTree};

use super::cache::is_index_page;
use super::page_file::PageFile;
use super::slot_allocator::EXTENT_SLOT_COUNT;

/// The slots of one device read. Linux limits a read-ahead request to 128 KiB by default.
const SLOTS_PER_READ: u32 = 32;
/// Bounds the reads that a client's read can find queued ahead of it.
const PAGES_PER_BATCH: usize = 512;
/// A batch starts only if the cache has this much room, so it evicts no page that a client read.
const BATCH_BYTES: u64 = (PAGES_PER_BATCH * 2 * PAGE_BYTES) as u64;

/// The pages of one store that remain to be loaded. It retains no version and no slot.
pub struct CacheWarmup {
    page_file: Arc<PageFile>,
    /// In descending order of slot.
    pages: Vec<(u32, Weak<PageHandle>)>,
}

impl CacheWarmup {
    /// The most bytes in the pages of one [`Self::load_batch`].
    pub const BATCH_READ_BYTES: u64 = (PAGES_PER_BATCH * PAGE_BYTES) as u64;

    /// Selects the pages of the grant index if `is_index`, or else the others.
    pub(super) fn new(page_file: Arc<PageFile>, tree: &StateTree, is_index: bool) -> Self {
        let pages = tree.list_pages(&KEY_MIN, usize::MAX).into_iter();
        let pages = pages.filter(|page| is_index_page(page) == is_index);
        let mut pages =
            Vec::from_iter(pages.filter_map(|page| Some((page.slot()?, Arc::downgrade(&page)))));
        pages.sort_unstable_by_key(|&(slot, _)| std::cmp::Reverse(slot));
        Self { page_file, pages }
    }

    /// Loads the next pages. Returns false once all are loaded or the cache is nearly full.
    pub fn load_batch(&mut self) -> bool {
        let statistics = self.page_file.cache.get_statistics();
        let used_bytes = statistics.resident_bytes + statistics.dirty_bytes;
        if self.pages.is_empty() || used_bytes + BATCH_BYTES > statistics.budget_bytes {
            return false;
        }
        let batch = self.pages.split_off(self.pages.len().saturating_sub(PAGES_PER_BATCH));
        for run in batch.chunk_by(|a, b| a.0 / SLOTS_PER_READ == b.0 / SLOTS_PER_READ).rev() {
            self.page_file.read_slots_ahead(
                run[run.len() - 1].0..(run[0].0 + 1).next_multiple_of(EXTENT_SLOT_COUNT),
            );
        }
        for page in batch.iter().rev().filter_map(|(_, page)| page.upgrade()) {
            // A failed load queues the page for repair.
            let _ = page.load_into_cache();
        }
        // A second copy in the kernel's cache would double the memory that a start must clear, and
        // would evict the log's hashes.
        let next_slot = self.pages.last().map_or(u32::MAX, |(slot, _)| *slot);
        let end_slot = (batch[0].0 + 1).next_multiple_of(EXTENT_SLOT_COUNT).min(next_slot);
        self.page_file.evict_slots(batch[batch.len() - 1].0..end_slot);
        true
    }
}
