//! The shape of the data set's folders. Their indexes follow those of the documents.

use std::ops::Range;

use crate::distributions::{mix_bits, to_fraction};

/// The number of ancestors with `--folder-share`, and their mean number with `--dataset hierarchy`.
const TYPICAL_DEPTH: usize = 3;
const DEPTH_MAX: usize = 20;
/// With `--dataset hierarchy`, this share of the documents at each depth or below is deeper.
const DEEPER_SHARE: f64 = 1.0 - 1.0 / TYPICAL_DEPTH as f64;
const HIERARCHY_SHARE: f64 = 0.9;
/// The mean number of documents or folders directly in a folder.
const CHILDREN_PER_FOLDER: u64 = 10;
/// 2^64 divided by the golden ratio. Its multiples are evenly spread over every run of indexes.
const GOLDEN_RATIO_STEP: u64 = 0x9e37_79b9_7f4a_7c15;

/// Which folder contains each document and folder. The default has no folders.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct FolderTree {
    pub(crate) share: f64,
    /// This many first documents are the most popular ones.
    popular_count: u64,
    level_count: usize,
    /// The first index of each level, beginning with the deepest, and then the last one's end.
    level_bounds: [u64; DEPTH_MAX + 1],
}

impl FolderTree {
    /// Puts `share` of the documents [`TYPICAL_DEPTH`] folders deep.
    pub(crate) fn new(document_count: u64, share: f64, popular_count: u64) -> Self {
        let mut level_bounds = [document_count; DEPTH_MAX + 1];
        let mut level_size = (document_count as f64 * share).ceil() as u64;
        for level in 0..TYPICAL_DEPTH {
            level_size = level_size.div_ceil(CHILDREN_PER_FOLDER);
            level_bounds[level + 1] = level_bounds[level] + level_size;
        }
        Self { share, popular_count, level_count: TYPICAL_DEPTH, level_bounds }
    }

    /// Gives the documents a geometric distribution of depths, and each level folders in proportion.
    pub(crate) fn for_hierarchy(document_count: u64, popular_count: u64) -> Self {
        let mut level_bounds = [document_count; DEPTH_MAX + 1];
        for level in 0..DEPTH_MAX {
            let share = (1.0 - DEEPER_SHARE) * DEEPER_SHARE.powi((DEPTH_MAX - 1 - level) as i32);
            let child_count = (document_count as f64 * HIERARCHY_SHARE * share).ceil() as u64;
            level_bounds[level + 1] =
                level_bounds[level] + child_count.div_ceil(CHILDREN_PER_FOLDER);
        }
        Self { share: HIERARCHY_SHARE, popular_count, level_count: DEPTH_MAX, level_bounds }
    }

    fn has_varying_depth(&self) -> bool {
        self.level_count > TYPICAL_DEPTH
    }

    /// Lists the indexes of each level, beginning with the deepest.
    pub(crate) fn list_levels(&self) -> impl DoubleEndedIterator<Item = Range<u64>> {
        self.level_bounds[..=self.level_count].windows(2).map(|bounds| bounds[0]..bounds[1])
    }

    /// Returns the parent of the document or folder at `index`, chosen by the pseudorandom `hash`.
    pub(crate) fn find_parent(&self, index: u64, hash: u64) -> Option<u64> {
        let is_document = index < self.level_bounds[0];
        if is_document && to_fraction(index.wrapping_mul(GOLDEN_RATIO_STEP)) >= self.share {
            return None;
        }
        let level = if is_document {
            self.list_levels().nth_back(self.choose_depth(index, hash) - 1)?
        } else {
            self.list_levels().find(|level| level.start > index)?
        };
        let popular_offset = match is_document {
            true => Some(index),
            false => self.find_level_offset(index).filter(|_| self.has_varying_depth()),
        };
        let offset = popular_offset.filter(|offset| *offset < self.popular_count).unwrap_or(hash);
        Some(level.start + offset % (level.end - level.start))
    }

    fn choose_depth(&self, document: u64, hash: u64) -> usize {
        if !self.has_varying_depth() || document < self.popular_count {
            return TYPICAL_DEPTH;
        }
        let extra_depth = (1.0 - to_fraction(mix_bits(hash))).log(DEEPER_SHARE) as usize;
        DEPTH_MAX.min(1 + extra_depth)
    }

    fn find_level_offset(&self, index: u64) -> Option<u64> {
        self.list_levels().find(|level| level.contains(&index)).map(|level| index - level.start)
    }

    /// Returns whether `index` is a most popular document, or may be an ancestor of one.
    pub(crate) fn is_popular(&self, index: u64) -> bool {
        self.find_level_offset(index).unwrap_or(index) < self.popular_count
    }

    /// Returns the number of folders.
    pub(crate) fn count_folders(&self) -> u64 {
        self.level_bounds[self.level_count] - self.level_bounds[0]
    }

    /// Returns whether `index` is an ancestor of a most popular document, or one of the two folders in
    /// three that are never removed. So a chain has about one folder that may be.
    pub(crate) fn is_always_active(&self, index: u64) -> bool {
        self.find_level_offset(index).is_some_and(|offset| {
            offset < self.popular_count
                || match self.has_varying_depth() {
                    true => !offset.is_multiple_of(TYPICAL_DEPTH as u64),
                    false => index >= self.level_bounds[1],
                }
        })
    }
}
