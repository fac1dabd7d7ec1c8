//! Tracks which log segments a replica lacks, and which of those it may lack while active.

use std::collections::BTreeSet;
use std::ops::Range;

/// No method blocks, so the core thread may lock an inventory.
#[derive(Default)]
pub(super) struct Inventory {
    /// The segments that await a backfill or repair.
    missing: BTreeSet<u64>,
    /// The subset of `missing` that `replication_check` has not cleared.
    unconfirmed: BTreeSet<u64>,
    /// The subset of `missing` that no peer could provide, and whose archived object did not verify.
    unusable_in_archive: BTreeSet<u64>,
    /// The subset of `missing` that a move does not wait for, because its source lacks them too.
    lost_at_source: BTreeSet<u64>,
    /// Whether the log's files were listed since the start and since the last snapshot.
    is_listed: bool,
    /// Whether a snapshot is extending the log past segments that it has not copied.
    is_advancing: bool,
    /// Changes whenever a listing that is in progress becomes outdated.
    generation: u64,
}

impl Inventory {
    pub(super) fn begin_advance(&mut self) {
        (self.is_listed, self.is_advancing) = (false, true);
    }

    pub(super) fn end_advance(&mut self) {
        self.is_advancing = false;
        self.generation += 1;
    }

    /// Requires a new listing, because the archive of the last one is gone.
    pub(super) fn discard_listing(&mut self) {
        self.is_listed = false;
    }

    pub(super) fn get_generation(&self) -> u64 {
        self.generation
    }

    /// Records that a listing which began at `generation` has added every missing segment.
    pub(super) fn mark_listed(&mut self, generation: u64) {
        self.is_listed |= generation == self.generation && !self.is_advancing;
    }

    pub(super) fn add_missing(&mut self, segments: Vec<u64>) {
        self.unconfirmed
            .extend(segments.into_iter().filter(|&segment| self.missing.insert(segment)));
    }

    pub(super) fn mark_repaired(&mut self, segment: u64) {
        self.missing.remove(&segment);
        self.unconfirmed.remove(&segment);
        self.unusable_in_archive.remove(&segment);
        self.lost_at_source.remove(&segment);
    }

    pub(super) fn mark_unusable_in_archive(&mut self, segment: u64) {
        self.unusable_in_archive.insert(segment);
    }

    pub(super) fn list_unusable_in_archive(&self) -> Vec<u64> {
        self.unusable_in_archive.iter().copied().collect()
    }

    /// Replaces the segments that a move does not wait for, and returns the new ones among them.
    pub(super) fn set_lost_at_source(&mut self, mut segments: BTreeSet<u64>) -> Vec<u64> {
        segments.retain(|segment| self.missing.contains(segment));
        let previous = std::mem::replace(&mut self.lost_at_source, segments);
        self.lost_at_source.difference(&previous).copied().collect()
    }

    pub(super) fn mark_confirmed(&mut self, segment: u64) {
        self.unconfirmed.remove(&segment);
    }

    pub(super) fn clear_confirmations(&mut self) {
        self.unconfirmed = self.missing.clone();
    }

    pub(super) fn list_unconfirmed(&self) -> Vec<u64> {
        self.unconfirmed.iter().copied().collect()
    }

    pub(super) fn find_oldest_unconfirmed(&self) -> Option<u64> {
        self.unconfirmed.first().copied()
    }

    pub(super) fn find_newest_missing(&self, segment_end: u64) -> Option<u64> {
        self.missing.range(..segment_end).next_back().copied()
    }

    /// Returns an upper bound for a log of `sealed_count` segments, which is exact once it is listed.
    pub(super) fn count_missing(&self, sealed_count: u64) -> u64 {
        let unlisted_count = if self.is_listed { 0 } else { sealed_count };
        unlisted_count.max((self.missing.len() - self.lost_at_source.len()) as u64)
    }

    /// Returns whether the replica of a log of `sealed_count` segments may report itself active.
    pub(super) fn is_replicated(&self, sealed_count: u64) -> bool {
        (self.is_listed || sealed_count == 0) && self.unconfirmed.is_subset(&self.lost_at_source)
    }

    /// Returns the segments below `sealed_count` that are not missing, as ascending disjoint ranges.
    pub(super) fn list_held(&self, sealed_count: u64) -> Option<Vec<Range<u64>>> {
        let mut start = 0;
        let ends = self.missing.range(..sealed_count).copied().chain([sealed_count]);
        let ranges = ends.map(|end| std::mem::replace(&mut start, end + 1)..end);
        self.is_listed.then(|| ranges.filter(|range| !range.is_empty()).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn listing_that_overlaps_a_snapshot_is_ignored() {
        let mut inventory = Inventory::default();
        inventory.mark_listed(0);
        inventory.begin_advance();
        let generation = inventory.get_generation();
        inventory.mark_listed(generation);
        inventory.end_advance();
        inventory.mark_listed(generation);
        assert!(!inventory.is_replicated(5));
        assert_eq!((inventory.list_held(5), inventory.count_missing(5)), (None, 5));

        inventory.add_missing(vec![0, 3]);
        inventory.mark_listed(inventory.get_generation());
        assert_eq!(
            (inventory.list_held(5), inventory.count_missing(5)),
            (Some(vec![1..3, 4..5]), 2)
        );
    }

    #[test]
    fn confirmation_does_not_cover_a_second_loss() {
        let mut inventory = Inventory::default();
        inventory.mark_listed(0);
        inventory.add_missing(vec![1]);
        inventory.mark_confirmed(1);
        inventory.add_missing(vec![1]);
        assert!(inventory.is_replicated(2));
        inventory.mark_repaired(1);
        inventory.add_missing(vec![1]);
        assert!(!inventory.is_replicated(2));
    }
}
