//! Log trees held entirely in memory.

use bytes::Bytes;

use super::{HashReader, LeafReader, ReadError, Subtree, hash_children, hash_leaf, read_frontier};
use crate::Hash;

/// The hashes of all complete subtrees of a tree.
#[derive(Clone, Debug, Default)]
pub struct MemoryTree {
    /// Indexed by level, then by subtree index.
    levels: Vec<Vec<Hash>>,
}

impl MemoryTree {
    /// Builds the tree over `leaf_hashes`.
    pub fn from_leaf_hashes(leaf_hashes: Vec<Hash>) -> Self {
        Self::default().rebuild_with_leaves(leaf_hashes)
    }

    /// Builds the tree over `leaf_hashes`, reusing the hashes of the subtrees that `self` shares.
    #[must_use]
    pub fn rebuild_with_leaves(&self, leaf_hashes: Vec<Hash>) -> Self {
        let mut old_levels = self.levels.windows(2);
        let levels = std::iter::successors(Some(leaf_hashes), |children| {
            let (pairs, _) = children.as_chunks::<2>();
            let old_level = old_levels.next();
            let parents = pairs.iter().enumerate().map(|(index, pair)| match old_level {
                Some([old_children, old_parents])
                    if old_children.as_chunks().0.get(index) == Some(pair) =>
                {
                    old_parents[index]
                }
                _ => hash_children(&pair[0], &pair[1]),
            });
            (!pairs.is_empty()).then(|| parents.collect())
        });
        Self { levels: levels.collect() }
    }

    /// Appends a leaf.
    pub fn append(&mut self, leaf_hash: Hash) {
        let mut hash = leaf_hash;
        for level in &mut self.levels {
            level.push(hash);
            if level.len() % 2 == 1 {
                return;
            }
            hash = hash_children(&level[level.len() - 2], &hash);
        }
        self.levels.push(vec![hash]);
    }

    /// Returns the hashes of the leaves.
    pub fn list_leaf_hashes(&self) -> &[Hash] {
        self.levels.first().map_or(&[], Vec::as_slice)
    }

    /// Returns the number of leaves.
    pub fn size(&self) -> u64 {
        self.levels.first().map_or(0, |leaf_hashes| leaf_hashes.len() as u64)
    }

    /// Returns the hash of `subtree`, if it is complete.
    pub fn get_hash(&self, subtree: Subtree) -> Option<Hash> {
        self.levels.get(subtree.level as usize)?.get(usize::try_from(subtree.index).ok()?).copied()
    }

    /// Computes the root.
    pub fn root(&self) -> Hash {
        read_frontier(self, self.size()).expect("the tree holds its own frontier").root()
    }
}

impl HashReader for MemoryTree {
    fn read_hashes(&self, subtrees: &[Subtree]) -> Result<Vec<Hash>, ReadError> {
        let mut hashes = Vec::with_capacity(subtrees.len());
        for &subtree in subtrees {
            hashes.push(self.get_hash(subtree).ok_or_else(|| ReadError::OutOfRange {
                index: subtree.leaf_range().end - 1,
                size: self.size(),
            })?);
        }
        Ok(hashes)
    }
}

/// A [`MemoryTree`] together with its leaves.
#[derive(Clone, Debug, Default)]
pub struct MemoryLog {
    tree: MemoryTree,
    leaves: Vec<Bytes>,
}

impl MemoryLog {
    /// Appends a leaf.
    pub fn append(&mut self, leaf: Bytes) {
        self.tree.append(hash_leaf(&leaf));
        self.leaves.push(leaf);
    }

    /// Returns the number of leaves.
    pub fn size(&self) -> u64 {
        self.tree.size()
    }

    /// Computes the root.
    pub fn root(&self) -> Hash {
        self.tree.root()
    }

    /// Returns all leaves.
    pub fn leaves(&self) -> &[Bytes] {
        &self.leaves
    }
}

impl FromIterator<Bytes> for MemoryLog {
    fn from_iter<I: IntoIterator<Item = Bytes>>(leaves: I) -> Self {
        let mut log = Self::default();
        leaves.into_iter().for_each(|leaf| log.append(leaf));
        log
    }
}

impl HashReader for MemoryLog {
    fn read_hashes(&self, subtrees: &[Subtree]) -> Result<Vec<Hash>, ReadError> {
        self.tree.read_hashes(subtrees)
    }
}

impl LeafReader for MemoryLog {
    fn read_leaves(
        &self,
        start: u64,
        count: u64,
        bytes_max: usize,
    ) -> Result<Vec<Bytes>, ReadError> {
        let (end, size) = (start.saturating_add(count), self.size());
        if end > size {
            return Err(ReadError::OutOfRange { index: end - 1, size });
        }
        let (mut leaves, mut bytes_total) = (Vec::new(), 0);
        for leaf in &self.leaves[start as usize..end as usize] {
            bytes_total += leaf.len();
            if bytes_total > bytes_max && !leaves.is_empty() {
                break;
            }
            leaves.push(leaf.clone());
        }
        Ok(leaves)
    }
}
