//! Appends many leaves to a log at once, so that each level of their hashes is computed in SIMD lanes.

use std::ops::Range;

use bytes::Bytes;
use freshledger_hash_lanes::extend_hashes;
use freshledger_proof::{append_padding, write_padding};

use super::{CHILDREN_PREFIX, Frontier, LEAF_PREFIX, Subtree};
use crate::Hash;

/// The padded message of a parent's hash.
type ParentMessage = [u8; 128];

/// The right edge of a log, and the leaves after it that are not hashed yet.
#[derive(Default)]
pub struct LogAppender {
    frontier: Frontier,
    /// The padded message of each leaf's hash.
    messages: Vec<u8>,
    leaf_ranges: Vec<Range<usize>>,
}

/// Consecutive leaves, with the hash of each subtree that they complete.
pub struct LeafBatch {
    start_index: u64,
    messages: Bytes,
    leaf_ranges: Vec<Range<usize>>,
    /// Ordered by level, and then by index.
    hashes: Vec<Hash>,
    level_offsets: Vec<usize>,
}

impl LogAppender {
    /// Continues the log that has `frontier`.
    pub fn new(frontier: Frontier) -> Self {
        Self { frontier, ..Self::default() }
    }

    /// The right edge of the log, without the leaves since the last [`Self::take_batch`].
    pub fn frontier(&self) -> &Frontier {
        &self.frontier
    }

    /// The number of all leaves.
    pub fn size(&self) -> u64 {
        self.frontier.size() + self.leaf_ranges.len() as u64
    }

    /// Reserves memory for `leaf_count` leaves of about `byte_count` bytes together.
    pub fn reserve_leaves(&mut self, leaf_count: usize, byte_count: usize) {
        self.leaf_ranges.reserve(leaf_count);
        self.messages.reserve(byte_count + leaf_count * size_of::<ParentMessage>() * 3 / 4);
    }

    /// Adds the leaf that `write_leaf` appends to its argument.
    pub fn push_leaf(&mut self, write_leaf: impl FnOnce(&mut Vec<u8>)) {
        let start = self.messages.len();
        self.messages.push(LEAF_PREFIX);
        write_leaf(&mut self.messages);
        self.leaf_ranges.push(start + 1..self.messages.len());
        append_padding(&mut self.messages, start);
    }

    /// Returns the newest leaf since the last [`Self::take_batch`].
    pub fn get_last_leaf(&self) -> Option<&[u8]> {
        Some(&self.messages[self.leaf_ranges.last()?.clone()])
    }

    /// Hashes the leaves since the last call, and moves the frontier behind them.
    pub fn take_batch(&mut self) -> LeafBatch {
        let (start_index, size) = (self.frontier.size(), self.size());
        let (messages, leaf_ranges) =
            (std::mem::take(&mut self.messages), std::mem::take(&mut self.leaf_ranges));
        let mut hashes = Vec::with_capacity(2 * leaf_ranges.len() + 4);
        let ends = leaf_ranges.iter().skip(1).map(|next| next.start - 1).chain([messages.len()]);
        extend_hashes(
            &mut hashes,
            leaf_ranges.iter().zip(ends).map(|(it, end)| &messages[it.start - 1..end]),
        );

        let (mut old_edge, mut new_edge) = (self.frontier.hashes().to_vec(), Vec::new());
        let (mut level_offsets, mut parents, mut offset) = (Vec::new(), Vec::new(), 0);
        while offset < hashes.len() {
            let left = old_edge.pop_if(|_| start_index >> level_offsets.len() & 1 == 1);
            let mut children = left.iter().chain(&hashes[offset..]);
            while let Some(left) = children.next() {
                match children.next() {
                    Some(right) => parents.push(build_parent_message(left, right)),
                    None => new_edge.push(*left),
                }
            }
            level_offsets.push(std::mem::replace(&mut offset, hashes.len()));
            extend_hashes(&mut hashes, parents.iter().map(|message| &message[..]));
            parents.clear();
        }
        old_edge.extend(new_edge.into_iter().rev());
        self.frontier =
            Frontier::from_hashes(size, old_edge).expect("each set bit of size has a hash");
        LeafBatch { start_index, messages: messages.into(), leaf_ranges, hashes, level_offsets }
    }
}

#[inline]
fn build_parent_message(left: &Hash, right: &Hash) -> ParentMessage {
    const LENGTH: usize = 1 + 2 * size_of::<Hash>();
    let mut message = [0; _];
    message[0] = CHILDREN_PREFIX;
    message[1..LENGTH].copy_from_slice([*left, *right].as_flattened());
    write_padding(&mut message, LENGTH);
    message
}

impl LeafBatch {
    /// The index of the first leaf.
    pub fn start_index(&self) -> u64 {
        self.start_index
    }

    /// Lists each leaf and its hash. The leaves share one allocation.
    pub fn list_leaves(&self) -> impl Iterator<Item = (Bytes, Hash)> {
        self.leaf_ranges
            .iter()
            .map(|range| self.messages.slice(range.clone()))
            .zip(self.hashes.iter().copied())
    }

    /// Returns the hash of `subtree`, if its last leaf is in this batch.
    #[inline]
    pub fn find_hash(&self, Subtree { level, index }: Subtree) -> Option<Hash> {
        let offset = *self.level_offsets.get(level as usize)?;
        let indexes =
            self.start_index >> level..(self.start_index + self.leaf_ranges.len() as u64) >> level;
        indexes.contains(&index).then(|| self.hashes[offset + (index - indexes.start) as usize])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log::{HashReader, MemoryLog};

    #[test]
    fn batches_of_any_length_have_the_hashes_of_single_appends() {
        let (mut appender, mut log) = (LogAppender::default(), MemoryLog::default());
        for length in (0..70).chain([1, 300, 2]) {
            let (start, build_leaf) =
                (log.size(), |index| vec![index as u8; index as usize * 37 % 400]);
            for leaf in (start..start + length).map(build_leaf) {
                appender.push_leaf(|output| output.extend_from_slice(&leaf));
                log.append(leaf.into());
            }
            let batch = appender.take_batch();
            assert_eq!((batch.start_index(), appender.frontier().root()), (start, log.root()));
            assert!(batch.list_leaves().map(|it| it.0).eq(log.leaves()[start as usize..].to_vec()));
            for subtree in (0..13).flat_map(|level| {
                (0..=log.size() >> level).map(move |index| Subtree { level, index })
            }) {
                let is_new = (start + 1..=log.size()).contains(&subtree.leaf_range().end);
                let expected = is_new.then(|| log.read_hashes(&[subtree]).unwrap()[0]);
                assert_eq!(batch.find_hash(subtree), expected, "{subtree:?}");
            }
        }
    }
}
