//! Moves the unchanged pages out of sparse extents, as part of a checkpoint.
//!
//! A handle must always have the location that the durable index has, and keeps that extent from
//! reuse. So it learns its new location only after the checkpoint has committed.

use std::sync::Arc;

use freshledger_merkle::state::{
    KEY_MIN, Key, PageFormat, PageHandle, PageLocation, StateTree, increment_key,
};

use super::page_file::PageFile;
use super::page_writer::{PAGES_PER_SYNC, encode_page};
use crate::StorageError;

/// A checkpoint examines this many pages for each changed one, so no map from extents to pages is
/// needed, and a pass over all pages ends before an eighth of them have changed.
const SCANNED_PAGES_PER_CHANGE: usize = 8;
/// Fewer pages would not fill their new extents.
const RELOCATED_PAGES_MIN: usize = 16;

/// Durable copies of pages. Dropping it without [`Self::commit`] frees them.
pub(super) struct Relocation {
    page_file: Arc<PageFile>,
    pub(super) copies: Vec<(Arc<PageHandle>, PageLocation)>,
}

impl Relocation {
    /// Copies about `changed_count` stored pages of `tree` at most, from `cursor` on, and advances it.
    pub(super) fn copy_pages(
        page_file: &Arc<PageFile>,
        tree: &StateTree,
        cursor: &mut Key,
        changed_count: usize,
    ) -> Result<Self, StorageError> {
        let pages = find_sparse_pages(page_file, tree, cursor, changed_count);
        let mut relocation = Self { page_file: page_file.clone(), copies: Vec::new() };
        for batch in pages.chunks(PAGES_PER_SYNC).filter(|it| it.len() >= RELOCATED_PAGES_MIN) {
            batch.iter().for_each(|page| page.read_ahead());
            // A page that cannot be read stays where it is, and awaits its repair.
            let (pages, encodings): (Vec<_>, Vec<_>) =
                batch.iter().filter_map(|page| Some((page.clone(), encode_page(page)?))).unzip();
            let locations = page_file.write_encoded_pages(&encodings, false)?;
            relocation.copies.extend(pages.into_iter().zip(locations));
        }
        Ok(relocation)
    }

    /// Makes the pages use their copies, which the durable index must list.
    pub(super) fn commit(mut self) {
        for (page, location) in std::mem::take(&mut self.copies) {
            let old_location = page.replace_location(location);
            self.page_file.allocator.lock().release_reference(old_location.slot);
        }
    }
}

impl Drop for Relocation {
    fn drop(&mut self) {
        for (_, location) in &self.copies {
            self.page_file.allocator.lock().release_reference(location.slot);
        }
    }
}

fn find_sparse_pages(
    page_file: &PageFile,
    tree: &StateTree,
    cursor: &mut Key,
    changed_count: usize,
) -> Vec<Arc<PageHandle>> {
    let scanned_count = changed_count * SCANNED_PAGES_PER_CHANGE;
    let mut scanned = tree.list_pages(cursor, scanned_count);
    let first_prefix = scanned.first().map(|page| page.summary().prefix);
    let wrapped = tree.list_pages(&KEY_MIN, scanned_count - scanned.len()).into_iter();
    scanned.extend(wrapped.take_while(|page| Some(page.summary().prefix) != first_prefix));
    let mut last_page = None;
    let is_sparse = |page: &&Arc<PageHandle>| {
        page.slot().is_some_and(|slot| page_file.allocator.lock().is_sparse(slot))
            && page.summary().format == PageFormat::Packed
    };
    let examined = scanned.iter().inspect(|&page| last_page = Some(page));
    let sparse_pages = examined.filter(is_sparse).take(changed_count).cloned().collect();
    if let Some(page) = last_page {
        *cursor = increment_key(&page.summary().prefix.last_key()).unwrap_or(KEY_MIN);
    }
    sparse_pages
}
