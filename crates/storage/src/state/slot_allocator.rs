//! Counts the pages that refer to each slot of a page file, and hands out the unused slots.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use freshledger_merkle::state::{PAGE_BYTES, PageLocation};

/// Slot 0 holds the file header.
pub(super) const FIRST_SLOT: u32 = 1;

/// Once this much of a slot is obsolete, its other pages move at their next change, which frees it.
const OBSOLETE_BYTES_MAX: u16 = PAGE_BYTES as u16 / 16;

#[derive(Clone, Copy, Default)]
struct SlotUse {
    /// The page handles, of any version, that are stored in the slot.
    reference_count: u32,
    /// The size of the pages that have left the slot since the file was opened.
    obsolete_bytes: u16,
}

pub(super) struct SlotAllocator {
    /// Lowest first, so that a batch is written in file order and adjacent slots coalesce.
    pub(super) free_slots: BinaryHeap<Reverse<u32>>,
    /// Free slots without disk space. They are used last, or the file would fill up again.
    pub(super) hole_slots: BinaryHeap<Reverse<u32>>,
    uses: Vec<SlotUse>,
}

impl SlotAllocator {
    /// `used_slots` has one element for each page. Every other slot is free.
    pub(super) fn new(used_slots: impl IntoIterator<Item = u32>) -> Self {
        let mut uses = vec![SlotUse::default(); FIRST_SLOT as usize];
        for slot in used_slots {
            uses.resize(uses.len().max(slot as usize + 1), SlotUse::default());
            uses[slot as usize].reference_count += 1;
        }
        let slots = FIRST_SLOT..uses.len() as u32;
        let free_slots = slots.filter(|&slot| uses[slot as usize].reference_count == 0);
        Self { free_slots: free_slots.map(Reverse).collect(), hole_slots: BinaryHeap::new(), uses }
    }

    pub(super) fn slot_count(&self) -> u32 {
        u32::try_from(self.uses.len()).expect("a page file is below 16 TiB")
    }

    /// Returns a free slot, which is free again after `page_count` calls of `release_reference`.
    pub(super) fn allocate_slot(&mut self, page_count: usize) -> u32 {
        let Reverse(slot) =
            self.free_slots.pop().or_else(|| self.hole_slots.pop()).unwrap_or_else(|| {
                self.uses.push(SlotUse::default());
                Reverse(self.slot_count() - 1)
            });
        self.uses[slot as usize] =
            SlotUse { reference_count: page_count as u32, obsolete_bytes: 0 };
        slot
    }

    pub(super) fn add_reference(&mut self, slot: u32) {
        self.uses[slot as usize].reference_count += 1;
    }

    pub(super) fn release_reference(&mut self, slot: u32) {
        let reference_count = &mut self.uses[slot as usize].reference_count;
        *reference_count -= 1;
        if *reference_count == 0 {
            self.free_slots.push(Reverse(slot));
        }
    }

    /// Records that the newest version no longer uses `location`.
    pub(super) fn mark_obsolete(&mut self, location: &PageLocation) {
        let obsolete_bytes = &mut self.uses[location.slot as usize].obsolete_bytes;
        *obsolete_bytes = obsolete_bytes.saturating_add(location.length);
    }

    pub(super) fn is_sparse(&self, slot: u32) -> bool {
        self.uses[slot as usize].obsolete_bytes > OBSOLETE_BYTES_MAX
    }
}
