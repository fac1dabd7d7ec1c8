//! Tree geometry: complete subtrees and the paths from them to the root.

use std::ops::Range;

use super::{EMPTY_ROOT, hash_children};
use crate::Hash;

/// The complete subtree over the leaves `index << level .. (index + 1) << level`.
/// Its hash never changes as the log grows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Subtree {
    /// The height above the leaves; a leaf has level 0.
    pub level: u32,
    /// The position among the subtrees of this level.
    pub index: u64,
}

impl Subtree {
    /// Returns the range of leaf indexes that the subtree covers.
    pub fn leaf_range(self) -> Range<u64> {
        self.index << self.level..(self.index + 1) << self.level
    }

    /// Splits the leaf range of a tree node into complete subtrees, largest first.
    pub fn split_range(mut range: Range<u64>) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || {
            let level = (range.end - range.start).checked_ilog2()?;
            let subtree = Self { level, index: range.start >> level };
            range.start += 1 << level;
            Some(subtree)
        })
    }

    /// Lists the leaf ranges of the siblings on the path to the root of a tree of `size` leaves,
    /// lowest first. The subtree must lie inside that tree.
    pub fn list_siblings(self, size: u64) -> impl Iterator<Item = Range<u64>> + Clone {
        let first_leaf = self.index << self.level;
        let height = u64::BITS - (size - 1).leading_zeros();
        (self.level..height).filter_map(move |level| {
            let start = ((first_leaf >> level) ^ 1) << level;
            (start < size).then(|| start..start.saturating_add(1 << level).min(size))
        })
    }
}

/// Returns the hash of the node whose complete subtrees, largest first, have `hashes`.
pub fn fold_hashes(hashes: &[Hash]) -> Hash {
    let from_right = hashes.iter().rev().copied();
    from_right.reduce(|right, left| hash_children(&left, &right)).unwrap_or(EMPTY_ROOT)
}
