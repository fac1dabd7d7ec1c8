//! Decides where changed pages are stored: as a patch, or whole in an extent that they share.

use std::sync::Arc;

use freshledger_merkle::state::{PAGE_BYTES, PageFormat, PageHandle, PageLocation};

use super::page_file::PageFile;
use super::patch::compute_patch;
use super::slot_allocator::EXTENT_BYTES;
use crate::StorageError;

/// Bounds the writes that a WAL fsync can find queued ahead of it on the same device.
pub(super) const PAGES_PER_SYNC: usize = 256;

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
                self.allocator.lock().mark_obsolete(&old_location);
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
        let Some(location) = compute_patch(&old_location, old_bytes, new_bytes) else {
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
        let encode_dirty = |page: &&_| encode_page(page).expect("a dirty page is always resident");
        let encodings = Vec::from_iter(pages.iter().map(encode_dirty));
        let locations = self.write_encoded_pages(&encodings, is_sync_deferred)?;
        for (page, location) in pages.iter().zip(locations) {
            page.mark_stored(self.clone(), location);
        }
        Ok(())
    }

    /// Writes `pages` to free extents, and returns their locations, each of which holds a reference.
    pub(super) fn write_encoded_pages(
        &self,
        pages: &[Vec<u8>],
        is_sync_deferred: bool,
    ) -> Result<Vec<PageLocation>, StorageError> {
        let mut locations = vec![PageLocation::default(); pages.len()];
        let (mut slots, mut buffer) = (Vec::new(), Vec::with_capacity(pages.len() * PAGE_BYTES));
        for group in group_pages(pages) {
            let (start, used_bytes) = (buffer.len(), group.iter().map(|&it| pages[it].len()).sum());
            let first_slot = self.allocator.lock().allocate_extent(group.len(), used_bytes);
            for index in group {
                let (offset, location) = (buffer.len() - start, &mut locations[index]);
                location.slot = first_slot + (offset / PAGE_BYTES) as u32;
                location.offset = (offset % PAGE_BYTES) as u16;
                location.length = pages[index].len() as u16;
                buffer.extend_from_slice(&pages[index]);
            }
            slots.extend((first_slot..).take(used_bytes.div_ceil(PAGE_BYTES)));
            buffer.resize(slots.len() * PAGE_BYTES, 0);
        }
        let sync_batch = |()| if is_sync_deferred { Ok(()) } else { self.sync_pages() };
        if let Err(error) = self.write_slots(&slots, &buffer).and_then(sync_batch) {
            locations.iter().for_each(|it| self.allocator.lock().release_reference(it.slot));
            return Err(error);
        }
        Ok(locations)
    }
}

/// Returns the encoding of `page` without padding, or `None` if it is damaged.
pub(super) fn encode_page(page: &Arc<PageHandle>) -> Option<Vec<u8>> {
    let mut bytes = Vec::with_capacity(PAGE_BYTES);
    page.encode_or_read(&mut bytes).ok()?;
    bytes.truncate(get_length(page));
    Some(bytes)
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

/// Divides the indexes of `pages` into groups that fit in an extent. Each takes the largest pages
/// that still fit.
fn group_pages(pages: &[Vec<u8>]) -> Vec<Vec<usize>> {
    let (mut remaining, mut groups) = (Vec::from_iter(0..pages.len()), Vec::new());
    remaining.sort_by_key(|&index| pages[index].len());
    while !remaining.is_empty() {
        let (mut group, mut free_bytes) = (Vec::new(), EXTENT_BYTES);
        while let Some(position) =
            remaining.partition_point(|&index| pages[index].len() <= free_bytes).checked_sub(1)
        {
            free_bytes -= pages[remaining[position]].len();
            group.push(remaining.remove(position));
        }
        groups.push(group);
    }
    groups
}
