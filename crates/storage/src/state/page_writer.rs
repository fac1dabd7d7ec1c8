//! Decides where changed pages are stored: as a patch, or whole in a slot that they share.

use std::sync::Arc;

use freshledger_merkle::state::{PAGE_BYTES, PageFormat, PageHandle, PageLocation};

use super::page_file::PageFile;
use super::patch::compute_patch;
use crate::StorageError;

/// Bounds the writes that a WAL fsync can find queued ahead of it on the same device.
const PAGES_PER_SYNC: usize = 256;

impl PageFile {
    /// Makes dirty `pages` evictable, and their slots durable. They replace `old_pages` of this file;
    /// both are in key order. After an error the unwritten pages stay dirty.
    pub(super) fn write_pages(
        self: &Arc<Self>,
        pages: &[&Arc<PageHandle>],
        old_pages: &[Arc<PageHandle>],
        is_sync_deferred: bool,
    ) -> Result<(), StorageError> {
        let mut buffers = [Vec::new(), Vec::new()];
        for old_page in old_pages {
            let old_location = old_page.location().expect("a replaced page is stored");
            let prefix = &old_page.summary().prefix;
            let position = pages.binary_search_by_key(&prefix, |page| &page.summary().prefix);
            if !position
                .is_ok_and(|index| self.try_patch_page(old_page, pages[index], &mut buffers))
            {
                self.allocator.lock().mark_obsolete(old_location);
            }
        }
        let whole_pages =
            Vec::from_iter(pages.iter().copied().filter(|page| page.slot().is_none()));
        whole_pages
            .chunks(PAGES_PER_SYNC)
            .try_for_each(|batch| self.write_whole_pages(batch, is_sync_deferred))
    }

    /// Stores `page` as a patch over the slot of `old_page`, and returns whether it did.
    fn try_patch_page(
        self: &Arc<Self>,
        old_page: &PageHandle,
        page: &Arc<PageHandle>,
        [old_bytes, new_bytes]: &mut [Vec<u8>; 2],
    ) -> bool {
        let old_location = old_page.location().expect("a replaced page is stored");
        if old_page.summary().format == PageFormat::Plain
            || self.allocator.lock().is_sparse(old_location.slot)
            || !encode_without_padding(old_page, old_bytes)
            || !encode_without_padding(page, new_bytes)
        {
            return false;
        }
        let Some(location) = compute_patch(old_location, old_bytes, new_bytes) else {
            return false;
        };
        self.allocator.lock().add_reference(location.slot);
        page.mark_stored(self.clone(), location);
        true
    }

    fn write_whole_pages(
        self: &Arc<Self>,
        pages: &[&Arc<PageHandle>],
        is_sync_deferred: bool,
    ) -> Result<(), StorageError> {
        let groups = group_pages(pages);
        let mut allocator = self.allocator.lock();
        let slots = Vec::from_iter(groups.iter().map(|group| allocator.allocate_slot(group.len())));
        drop(allocator);
        let (mut buffer, mut bytes) = (Vec::with_capacity(slots.len() * PAGE_BYTES), Vec::new());
        let mut locations = Vec::with_capacity(pages.len());
        for (group, &slot) in groups.iter().zip(&slots) {
            let start = buffer.len();
            for &page in group {
                assert!(
                    encode_without_padding(page, &mut bytes),
                    "a dirty page is always resident"
                );
                let (offset, length) = ((buffer.len() - start) as u16, bytes.len() as u16);
                locations
                    .push((page, PageLocation { slot, offset, length, patch: Box::default() }));
                buffer.extend_from_slice(&bytes);
            }
            buffer.resize(start + PAGE_BYTES, 0);
        }
        let sync_batch = |()| if is_sync_deferred { Ok(()) } else { self.sync_pages() };
        let result = self.write_slots(&slots, &buffer).and_then(sync_batch);
        for (page, location) in locations {
            match result {
                Ok(()) => page.mark_stored(self.clone(), location),
                Err(_) => self.allocator.lock().release_reference(location.slot),
            }
        }
        result
    }
}

/// Replaces `output` with the encoding of `page`. Returns false if it is not resident.
fn encode_without_padding(page: &PageHandle, output: &mut Vec<u8>) -> bool {
    output.clear();
    let is_resident = page.encode_resident(output);
    output.truncate(get_length(page));
    is_resident
}

fn get_length(page: &PageHandle) -> usize {
    usize::from(page.summary().encoded_bytes)
}

/// Divides `pages` into groups that fit in a slot. Each takes the largest pages that still fit.
fn group_pages<'a>(pages: &[&'a Arc<PageHandle>]) -> Vec<Vec<&'a Arc<PageHandle>>> {
    let (mut remaining, mut groups) = (pages.to_vec(), Vec::new());
    remaining.sort_by_key(|page| get_length(page));
    while let Some(largest) = remaining.pop() {
        let (mut group, mut free_bytes) = (vec![largest], PAGE_BYTES - get_length(largest));
        while let Some(index) =
            remaining.partition_point(|page| get_length(page) <= free_bytes).checked_sub(1)
        {
            free_bytes -= get_length(remaining[index]);
            group.push(remaining.remove(index));
        }
        groups.push(group);
    }
    groups
}
