//! The right edge of a log tree.

use super::subtree::fold_hashes;
use super::{ProofError, Subtree, check_length, hash_children};
use crate::Hash;

/// The hashes of a tree's maximal complete subtrees, largest first: one for each set bit of its
/// size. They suffice to append leaves and to compute the root.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Frontier {
    size: u64,
    hashes: Vec<Hash>,
}

impl Frontier {
    /// Rebuilds a frontier from the values of [`Self::size`] and [`Self::hashes`].
    pub fn from_hashes(size: u64, hashes: Vec<Hash>) -> Result<Self, ProofError> {
        check_length(&hashes, size.count_ones() as usize)?;
        Ok(Self { size, hashes })
    }

    /// Appends a leaf.
    pub fn append(&mut self, leaf_hash: Hash) {
        self.append_subtree(0, leaf_hash, |_, left, right| hash_children(left, right));
    }

    /// Appends a complete subtree of `level`, whose leaf count must divide the size. `hash_parent`
    /// gets each subtree that this completes, lowest first, and the hashes of its children.
    pub fn append_subtree(
        &mut self,
        level: u32,
        mut hash: Hash,
        mut hash_parent: impl FnMut(Subtree, &Hash, &Hash) -> Hash,
    ) {
        for level in level + 1..=level + (self.size >> level).trailing_ones() {
            let left = self.hashes.pop().expect("each set bit of size has a hash");
            hash = hash_parent(Subtree { level, index: self.size >> level }, &left, &hash);
        }
        self.hashes.push(hash);
        self.size += 1 << level;
    }

    /// Returns the number of leaves.
    pub fn size(&self) -> u64 {
        self.size
    }

    /// Computes the root.
    pub fn root(&self) -> Hash {
        fold_hashes(&self.hashes)
    }

    /// Returns the subtree hashes, largest subtree first.
    pub fn hashes(&self) -> &[Hash] {
        &self.hashes
    }

    /// Returns the subtrees to which [`Self::hashes`] belong, in the same order.
    pub fn subtrees(&self) -> impl Iterator<Item = Subtree> + use<> {
        Subtree::split_range(0..self.size)
    }
}
