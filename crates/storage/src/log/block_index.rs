//! The index of an archived segment, which lets a reader fetch and verify one block of leaves.

use std::ops::Range;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_merkle::Hash;
use freshledger_merkle::log::MemoryTree;

use super::SEGMENT_LEAF_COUNT;
use crate::file::{CHECKSUM_BYTES, FileFormat, HEADER_BYTES, format_file_name};

pub(super) const INDEX_FORMAT: FileFormat = FileFormat { magic: *b"FLDGBLKS", version: 2 };
/// A prefix of their own keeps the indexes out of the listing of a shard's segments.
pub(super) const INDEX_PREFIX: &str = "index";
/// The level of a block's root in the log tree; see `journal/archive-reads.md`.
pub(super) const BLOCK_LEVEL: u32 = 6;
pub(super) const BLOCK_LEAF_COUNT: u64 = 1 << BLOCK_LEVEL;
pub(super) const BLOCK_COUNT: usize = (SEGMENT_LEAF_COUNT / BLOCK_LEAF_COUNT) as usize;
pub(super) const INDEX_BYTES: u64 =
    (HEADER_BYTES + size_of::<u32>() + BLOCK_COUNT * size_of::<BlockEntry>() + CHECKSUM_BYTES)
        as u64;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct BlockEntry {
    pub(super) root: Hash,
    /// The offset, in the leaves file, of the first byte after the block.
    pub(super) end_offset: u64,
}

pub(super) fn get_index_name(segment: u64) -> String {
    format_file_name(segment, "index")
}

/// Returns the name of the empty object that precedes the index of a segment which is archived after newer ones.
pub(super) fn get_backfill_marker_name(segment: u64) -> String {
    format_file_name(segment, "backfill")
}

pub(super) fn encode_index(entries: &[BlockEntry]) -> Vec<u8> {
    INDEX_FORMAT.encode_record(&entries)
}

/// An index whose hashes have the segment's root. A wrong offset makes its block fail verification.
pub(super) struct BlockIndex {
    pub(super) entries: Vec<BlockEntry>,
    /// The tree over the roots of the blocks.
    pub(super) tree: MemoryTree,
}

impl BlockIndex {
    /// Returns `None` unless `bytes` are an intact index of the segment with `root`.
    pub(super) fn decode(bytes: &[u8], root: &Hash) -> Option<Self> {
        let entries: Vec<BlockEntry> =
            INDEX_FORMAT.decode_record(bytes, Path::new(INDEX_PREFIX)).ok()?;
        let tree = MemoryTree::from_leaf_hashes(entries.iter().map(|entry| entry.root).collect());
        let index = Self { entries, tree };
        let is_valid = index.entries.len() == BLOCK_COUNT
            && index.tree.root() == *root
            && (0..BLOCK_COUNT).all(|block| !index.get_byte_range(block..block + 1).is_empty());
        is_valid.then_some(index)
    }

    /// Returns the bytes of the leaves file that hold the nonempty range `blocks`.
    pub(super) fn get_byte_range(&self, blocks: Range<usize>) -> Range<u64> {
        let previous = self.entries[..blocks.start].last();
        let start = previous.map_or(HEADER_BYTES as u64, |entry| entry.end_offset);
        start..self.entries[blocks.end - 1].end_offset
    }
}
