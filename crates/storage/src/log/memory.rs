//! The parts of a log that stay in memory: the tree over segment roots, and the newest leaves and
//! hashes. The latter include everything that is not yet in a complete, written tile.

use std::collections::VecDeque;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use freshledger_merkle::Hash;
use freshledger_merkle::log::{Frontier, MemoryTree, Subtree, read_frontier};

use super::writer::FLUSH_LEAF_COUNT;
use super::{SEGMENT_LEAF_COUNT, SEGMENT_LEVEL};

/// The number of leaves, and of hashes of each level, that are kept. A write is proven within
/// milliseconds, and this covers 100 ms on a shard that takes 10,000 writes/s.
const RECENT_COUNT: usize = 2 * FLUSH_LEAF_COUNT as usize;
const RECENT_LEAF_BYTES_MAX: usize = 512 << 10;

#[derive(Clone, Default)]
pub(super) struct SealedSegments {
    tree: MemoryTree,
    seal_times: Vec<u64>,
}

impl SealedSegments {
    pub(super) fn count(&self) -> u64 {
        self.tree.size()
    }

    pub(super) fn push(&mut self, segment: &SealedSegment) {
        self.tree.append(segment.root);
        self.seal_times.push(segment.sealed_unix_seconds);
    }

    pub(super) fn get(&self, segment: u64) -> Option<SealedSegment> {
        let root = self.tree.get_hash(Subtree { level: 0, index: segment })?;
        Some(SealedSegment { root, sealed_unix_seconds: self.seal_times[segment as usize] })
    }

    pub(super) fn list_range(&self, segments: Range<u64>) -> Vec<SealedSegment> {
        segments.map_while(|segment| self.get(segment)).collect()
    }

    /// Returns the root of the first `count` segments, unless there are fewer.
    pub(super) fn compute_prefix_root(&self, count: u64) -> Option<Hash> {
        read_frontier(&self.tree, count).ok().map(|frontier| frontier.root())
    }

    /// Returns the root of the log whose active segment has the frontier `active`.
    pub(super) fn compute_log_root(&self, active: &Frontier) -> Hash {
        let sealed =
            read_frontier(&self.tree, self.count()).expect("a tree holds its own frontier");
        let size = self.count() * SEGMENT_LEAF_COUNT + active.size();
        let hashes = [sealed.hashes(), active.hashes()].concat();
        Frontier::from_hashes(size, hashes).expect("the active segment is not full").root()
    }
}

#[derive(Default)]
pub(super) struct Memory {
    pub(super) size: u64,
    pub(super) sealed: SealedSegments,
    /// For each level, the hashes that end at index `size >> level`.
    recent_hashes: [VecDeque<Hash>; SEGMENT_LEVEL as usize],
    recent_leaves: VecDeque<Bytes>,
    recent_leaf_bytes: usize,
}

impl Memory {
    pub(super) fn new(sealed: SealedSegments) -> Self {
        Self { size: sealed.count() * SEGMENT_LEAF_COUNT, sealed, ..Self::default() }
    }

    pub(super) fn push_hash(&mut self, level: u32, hash: &Hash) {
        let hashes = &mut self.recent_hashes[level as usize];
        if hashes.len() == RECENT_COUNT {
            hashes.pop_front();
        }
        hashes.push_back(*hash);
    }

    /// Adds a leaf, and evicts old leaves, but none at or above `readable_size`.
    pub(super) fn push_leaf(&mut self, leaf: Bytes, readable_size: u64) {
        self.recent_leaf_bytes += leaf.len();
        self.recent_leaves.push_back(leaf);
        self.size += 1;
        while self.get_first_recent_index() < readable_size
            && (self.recent_leaves.len() >= RECENT_COUNT
                || self.recent_leaf_bytes > RECENT_LEAF_BYTES_MAX)
            && let Some(evicted) = self.recent_leaves.pop_front()
        {
            self.recent_leaf_bytes -= evicted.len();
        }
    }

    /// Returns the hash of `subtree`, which must be complete, if it is in memory.
    pub(super) fn get_hash(&self, subtree: Subtree) -> Option<Hash> {
        if let Some(level) = subtree.level.checked_sub(SEGMENT_LEVEL) {
            return self.sealed.tree.get_hash(Subtree { level, ..subtree });
        }
        let hashes = &self.recent_hashes[subtree.level as usize];
        let first_index = (self.size >> subtree.level) - hashes.len() as u64;
        Some(hashes[subtree.index.checked_sub(first_index)? as usize])
    }

    pub(super) fn compute_root(&self) -> Hash {
        let levels = (0..u64::BITS).rev().filter(|level| self.size >> level & 1 == 1);
        let hashes = levels.map(|level| {
            self.get_hash(Subtree { level, index: (self.size >> level) - 1 })
                .expect("the newest hash of each level is in memory")
        });
        Frontier::from_hashes(self.size, hashes.collect()).expect("each set bit has a hash").root()
    }

    /// Returns the leaves from index `start`, which must not exceed `size`, if they are in memory.
    pub(super) fn get_leaves(&self, start: u64) -> Option<impl Iterator<Item = &Bytes>> {
        Some(self.recent_leaves.range(start.checked_sub(self.get_first_recent_index())? as usize..))
    }

    fn get_first_recent_index(&self) -> u64 {
        self.size - self.recent_leaves.len() as u64
    }
}

/// What a replica keeps of a full segment forever.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealedSegment {
    /// The hash of the segment's subtree. It verifies any copy of the segment.
    pub root: Hash,
    /// The time of the segment's last append. No head inside the segment is newer.
    pub sealed_unix_seconds: u64,
}
