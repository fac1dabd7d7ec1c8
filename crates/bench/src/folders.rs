//! The shape of the data set's folders. Their indexes follow those of the documents.

use std::ops::Range;

pub(crate) const FOLDER_DEPTH: usize = 3;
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
    /// The first index of each level, beginning with the documents' parents, and then the last one's end.
    level_bounds: [u64; FOLDER_DEPTH + 1],
}

impl FolderTree {
    pub(crate) fn new(document_count: u64, share: f64, popular_count: u64) -> Self {
        let mut level_bounds = [document_count; FOLDER_DEPTH + 1];
        let mut level_size = (document_count as f64 * share).ceil() as u64;
        for level in 0..FOLDER_DEPTH {
            level_size = level_size.div_ceil(CHILDREN_PER_FOLDER);
            level_bounds[level + 1] = level_bounds[level] + level_size;
        }
        Self { share, popular_count, level_bounds }
    }

    /// Lists the indexes of each level, beginning with the documents' parents.
    pub(crate) fn list_levels(&self) -> impl DoubleEndedIterator<Item = Range<u64>> {
        self.level_bounds.windows(2).map(|bounds| bounds[0]..bounds[1])
    }

    /// Returns the parent of the document or folder at `index`, chosen by the pseudorandom `hash`.
    pub(crate) fn find_parent(&self, index: u64, hash: u64) -> Option<u64> {
        let fraction = (index.wrapping_mul(GOLDEN_RATIO_STEP) >> 11) as f64 / (1u64 << 53) as f64;
        if index < self.level_bounds[0] && fraction >= self.share {
            return None;
        }
        let level = self.list_levels().find(|level| level.start > index)?;
        let offset = if index < self.popular_count { index } else { hash };
        Some(level.start + offset % (level.end - level.start))
    }

    /// Returns whether `index` is a folder of folders, or the parent of a most popular document.
    pub(crate) fn is_always_active(&self, index: u64) -> bool {
        let [first, second, .., end] = self.level_bounds;
        (first..end).contains(&index) && !(first + self.popular_count..second).contains(&index)
    }
}
