//! A block: a small subtree whose records are packed, and whose inner hashes are not stored.
//!
//! Reading one recomputes its digests and the hashes that a proof needs. Its size trades memory for
//! that time; see `journal/compact-state.md`.

mod hot_cache;
mod id_codec;
mod record_codec;
mod uuid_codec;
mod varint;

use std::ops::Range;

pub(super) use hot_cache::{prefetch_hot_block, read_hot_block};
use record_codec::{DIGEST_OFFSET, derive_digest};
pub(super) use record_codec::{RecordCodec, replace_suffix};

use super::hashing::{hash_branch, hash_leaf};
use super::prefix::{compare_keys, count_common_bits};
use super::{KEY_MIN, Key, Prefix};
use crate::Hash;

/// A block is one record, or a largest subtree of its page with at most this weight. It is part of
/// the stored format, because a repair must rebuild the same blocks.
pub(super) const BLOCK_WEIGHT_MAX: usize = 12;
/// A record weighs 1, and 1 more for this many bytes of its value. So any block fits in a page.
const VALUE_BYTES_PER_WEIGHT: usize = 128;
/// Initial capacity for the values of a block; a grant to a UUID has 52 bytes.
const VALUES_CAPACITY_BYTES: usize = 64 * BLOCK_WEIGHT_MAX;

const MALFORMED_BLOCK: &str = "a block with a valid checksum is well-formed";

pub(super) fn compute_weight(value: &[u8]) -> u8 {
    (1 + value.len() / VALUE_BYTES_PER_WEIGHT) as u8
}

/// The stored form of a block.
#[derive(Clone, Copy)]
pub(super) struct PackedBlock<'a> {
    /// The common prefix of its keys, whose first key starts the [`RecordCodec`].
    pub(super) prefix: Prefix,
    pub(super) bytes: &'a [u8],
}

impl PackedBlock<'_> {
    /// Calls `visitor` with the first `limit` records of `first..=last`, and returns their count.
    /// Only the entries of the range's sections cost a digest.
    #[inline]
    pub(super) fn visit_range(
        &self,
        first: &Key,
        last: &Key,
        limit: usize,
        mut visitor: impl FnMut(&Key, &[u8]),
    ) -> usize {
        let (mut codec, mut input) = (RecordCodec::new(self.prefix.first_key()), self.bytes);
        let (mut value, mut count) = (Vec::with_capacity(VALUE_BYTES_PER_WEIGHT), 0);
        let section_start = Prefix::new(first, 8 * DIGEST_OFFSET as u16);
        while !input.is_empty() && count < limit {
            value.clear();
            let is_entry = codec.read_record(&mut input, &mut value).expect(MALFORMED_BLOCK);
            if compare_keys(&codec.key, section_start.first_key()).is_lt() {
                continue;
            }
            let mut key = codec.key;
            if is_entry && compare_keys(&key, last).is_le() {
                derive_digest(&mut key, &value).expect(MALFORMED_BLOCK);
            }
            if compare_keys(&key, last).is_gt() {
                break;
            }
            if compare_keys(&key, first).is_ge() {
                visitor(&key, &value);
                count += 1;
            }
        }
        count
    }

    #[inline]
    pub(super) fn unpack(&self) -> Block {
        self.try_unpack().expect(MALFORMED_BLOCK)
    }

    /// Returns `None` if the bytes are malformed.
    #[inline]
    pub(super) fn try_unpack(&self) -> Option<Block> {
        let mut block = Block {
            keys: [KEY_MIN; BLOCK_WEIGHT_MAX],
            value_offsets: [0; BLOCK_WEIGHT_MAX + 1],
            common_bit_counts: [0; BLOCK_WEIGHT_MAX],
            is_entry: [false; BLOCK_WEIGHT_MAX],
            values: Vec::with_capacity(VALUES_CAPACITY_BYTES),
            record_count: 0,
        };
        let (mut codec, mut input) = (RecordCodec::new(self.prefix.first_key()), self.bytes);
        while !input.is_empty() {
            let index = block.record_count;
            *block.is_entry.get_mut(index)? = codec.read_record(&mut input, &mut block.values)?;
            block.keys[index] = codec.key;
            block.value_offsets[index + 1] = block.values.len() as u16;
            block.record_count += 1;
        }
        // In a loop of their own, the CPU overlaps the digests.
        for index in (0..block.record_count).filter(|&index| block.is_entry[index]) {
            let value = &block.values[usize::from(block.value_offsets[index])..];
            derive_digest(&mut block.keys[index], value)?;
        }
        for index in 1..block.record_count {
            block.common_bit_counts[index] =
                count_common_bits(&block.keys[index - 1], &block.keys[index]);
        }
        (block.record_count > 0).then_some(block)
    }
}

/// The child hashes of each branch of a block, at the index of its right child's first record.
pub(super) type BlockHashes = [[Hash; 2]; BLOCK_WEIGHT_MAX];

/// The records of a block, in key order.
pub(super) struct Block {
    keys: [Key; BLOCK_WEIGHT_MAX],
    value_offsets: [u16; BLOCK_WEIGHT_MAX + 1],
    /// The number of key bits that each record shares with the previous one.
    common_bit_counts: [u16; BLOCK_WEIGHT_MAX],
    /// Whether each key ends with the digest of the principal in its value.
    pub(super) is_entry: [bool; BLOCK_WEIGHT_MAX],
    values: Vec<u8>,
    pub(super) record_count: usize,
}

impl Block {
    #[inline]
    pub(super) fn get_record(&self, index: usize) -> (&Key, &[u8]) {
        let (start, end) = (self.value_offsets[index], self.value_offsets[index + 1]);
        (&self.keys[index], &self.values[start.into()..end.into()])
    }

    pub(super) fn list_records(&self) -> impl Iterator<Item = (&Key, &[u8])> {
        (0..self.record_count).map(|index| self.get_record(index))
    }

    /// For the subtree of the two or more records at `indexes`, returns the first index of the right
    /// child and the length of the branch's prefix.
    #[inline]
    pub(super) fn find_branch(&self, indexes: Range<usize>) -> (usize, u16) {
        // Packing the index below the length makes the search a branch-free minimum.
        let counts = self.common_bit_counts[indexes.clone()].iter().zip(0_u32..);
        let packed = counts.map(|(&count, index)| u32::from(count) << 16 | index);
        let minimum = packed.skip(1).fold(u32::MAX, u32::min);
        (indexes.start + (minimum & 0xffff) as usize, (minimum >> 16) as u16)
    }

    /// Returns the hash of the subtree that consists of the records at `indexes`.
    pub(super) fn compute_hash(&self, indexes: Range<usize>) -> Hash {
        self.compute_hashes(indexes, &mut |_, _| ())
    }

    /// Like [`Self::compute_hash`], and passes each element of [`BlockHashes`] to `visitor`.
    fn compute_hashes(
        &self,
        indexes: Range<usize>,
        visitor: &mut impl FnMut(usize, [Hash; 2]),
    ) -> Hash {
        let (key, value) = self.get_record(indexes.start);
        if indexes.len() == 1 {
            return hash_leaf(key, value);
        }
        let (middle, bit_count) = self.find_branch(indexes.clone());
        let children = [
            self.compute_hashes(indexes.start..middle, visitor),
            self.compute_hashes(middle..indexes.end, visitor),
        ];
        visitor(middle, children);
        hash_branch(&Prefix::new(key, bit_count), &children)
    }
}
