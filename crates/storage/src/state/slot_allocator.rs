//! Counts the pages that refer to each extent of a page file, and hands out the unused extents.
//!
//! An extent is an aligned run of slots, and is named by any of them. A page lies within one extent.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use freshledger_merkle::state::{PAGE_BYTES, PageLocation};

/// Larger extents have less padding, and cost more to rewrite; see `journal/page-relocation.md`.
pub(super) const EXTENT_SLOT_COUNT: u32 = 2;
pub(super) const EXTENT_BYTES: usize = EXTENT_SLOT_COUNT as usize * PAGE_BYTES;

/// With more obsolete bytes an extent is *sparse*, and its other pages move, which frees it.
const OBSOLETE_BYTES_MAX: u16 = EXTENT_BYTES as u16 / 16;

#[derive(Clone, Copy)]
struct ExtentUse {
    /// The page handles, of any version, that are stored in the extent.
    reference_count: u32,
    /// The space that moving those pages would save.
    obsolete_bytes: u16,
}

const UNUSED: ExtentUse = ExtentUse { reference_count: 0, obsolete_bytes: EXTENT_BYTES as u16 };

pub(super) struct SlotAllocator {
    /// The first slots of the free extents, lowest first, so that a batch is written in file order
    /// and adjacent extents coalesce.
    pub(super) free_extents: BinaryHeap<Reverse<u32>>,
    /// Free extents without disk space. They are used last, or the file would fill up again.
    pub(super) hole_extents: BinaryHeap<Reverse<u32>>,
    pub(super) recent_allocation_count: usize,
    uses: Vec<ExtentUse>,
}

fn get_extent_index(slot: u32) -> usize {
    (slot / EXTENT_SLOT_COUNT) as usize
}

fn get_first_slot(extent_index: usize) -> u32 {
    u32::try_from(extent_index * EXTENT_SLOT_COUNT as usize).expect("a page file is below 16 TiB")
}

impl SlotAllocator {
    /// `locations` has one element for each page. Every other extent is free, except the header's.
    pub(super) fn new<'a>(locations: impl IntoIterator<Item = &'a PageLocation>) -> Self {
        let mut uses = vec![ExtentUse { reference_count: 1, ..UNUSED }];
        for location in locations {
            let index = get_extent_index(location.slot);
            uses.resize(uses.len().max(index + 1), UNUSED);
            uses[index].reference_count += 1;
            uses[index].obsolete_bytes = uses[index].obsolete_bytes.saturating_sub(location.length);
        }
        let free_indexes = (0..uses.len()).filter(|&index| uses[index].reference_count == 0);
        let free_extents = free_indexes.map(get_first_slot).map(Reverse).collect();
        Self { free_extents, hole_extents: BinaryHeap::new(), recent_allocation_count: 0, uses }
    }

    pub(super) fn count_used_extents(&self) -> usize {
        self.uses.len() - self.free_extents.len() - self.hole_extents.len()
    }

    /// Returns the first slot of a free extent for pages of `used_bytes` together. It is free again
    /// after `page_count` calls of `release_reference`.
    pub(super) fn allocate_extent(&mut self, page_count: usize, used_bytes: usize) -> u32 {
        self.recent_allocation_count += 1;
        let Reverse(slot) =
            self.free_extents.pop().or_else(|| self.hole_extents.pop()).unwrap_or_else(|| {
                self.uses.push(UNUSED);
                Reverse(get_first_slot(self.uses.len() - 1))
            });
        // Small checkpoints leave extents that are half empty. Any two of them fit in one.
        let padding_bytes = EXTENT_BYTES - used_bytes;
        let obsolete_bytes = if padding_bytes >= used_bytes { padding_bytes as u16 } else { 0 };
        self.uses[get_extent_index(slot)] =
            ExtentUse { reference_count: page_count as u32, obsolete_bytes };
        slot
    }

    pub(super) fn add_reference(&mut self, slot: u32) {
        self.uses[get_extent_index(slot)].reference_count += 1;
    }

    pub(super) fn release_reference(&mut self, slot: u32) {
        let index = get_extent_index(slot);
        self.uses[index].reference_count -= 1;
        if self.uses[index].reference_count == 0 {
            self.free_extents.push(Reverse(get_first_slot(index)));
        }
    }

    /// Records that the newest version no longer uses `location`.
    pub(super) fn mark_obsolete(&mut self, location: &PageLocation) {
        let obsolete_bytes = &mut self.uses[get_extent_index(location.slot)].obsolete_bytes;
        *obsolete_bytes = obsolete_bytes.saturating_add(location.length);
    }

    pub(super) fn is_sparse(&self, slot: u32) -> bool {
        self.uses[get_extent_index(slot)].obsolete_bytes > OBSOLETE_BYTES_MAX
    }
}
