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

use freshledger_proof::{append_padding, hash_padded};
pub(super) use hot_cache::{prefetch_hot_block, read_hot_block};
use record_codec::{DIGEST_OFFSET, append_digest_message, derive_digest};
pub(super) use record_codec::{RecordCodec, replace_suffix};

use super::hashing::{LEAF_TAG, hash_branch_of_key};
use super::prefix::{compare_keys, count_common_bits};
use super::{KEY_BYTES, Key, Prefix};
use crate::Hash;

/// A block is one record, or a largest subtree of its page with at most this weight. It is part of
/// the stored format, because a repair must rebuild the same blocks.
pub(super) const BLOCK_WEIGHT_MAX: usize = 12;
/// A record weighs 1, and 1 more for this many bytes of its value. So any block fits in a page.
const VALUE_BYTES_PER_WEIGHT: usize = 128;
/// Initial capacity for the messages of a block. A grant to a UUID has 128 bytes, and its digest 64.
const MESSAGES_CAPACITY_BYTES: usize = 200 * BLOCK_WEIGHT_MAX;
/// The offset of the value in a leaf's message.
const VALUE_OFFSET: usize = 1 + KEY_BYTES;

const MALFORMED_BLOCK: &str = "a block with a valid checksum is well-formed";

pub(super) fn compute_weight(value: &[u8]) -> u8 {
    compute_weight_of_length(value.len())
}

pub(super) fn compute_weight_of_length(value_length: usize) -> u8 {
    (1 + value_length / VALUE_BYTES_PER_WEIGHT) as u8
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
            let tag = codec.read_key(&mut input).expect(MALFORMED_BLOCK);
            if compare_keys(&codec.key, section_start.first_key()).is_lt() {
                codec.skip_value(tag, &mut input, &mut value).expect(MALFORMED_BLOCK);
                continue;
            }
            if compare_keys(&codec.key, last).is_gt() {
                break;
            }
            codec.read_value(tag, &mut input, &mut value).expect(MALFORMED_BLOCK);
            let mut key = codec.key;
            if tag.is_entry() {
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
    pub(super) fn try_unpack(&self) -> Option<Block> {
        let mut block = Block {
            messages: Vec::with_capacity(MESSAGES_CAPACITY_BYTES),
            offsets: [0; _],
            value_ends: [0; _],
            common_bit_counts: [0; _],
            is_entry: [false; _],
            record_count: 0,
        };
        let (mut codec, mut input) = (RecordCodec::new(self.prefix.first_key()), self.bytes);
        while !input.is_empty() {
            let (index, start) = (block.record_count, block.messages.len());
            let tag = codec.read_key(&mut input)?;
            *block.is_entry.get_mut(index)? = tag.is_entry();
            block.messages.push(LEAF_TAG);
            block.messages.extend_from_slice(&codec.key);
            codec.read_value(tag, &mut input, &mut block.messages)?;
            block.value_ends[index] = block.messages.len() as u16;
            append_padding(&mut block.messages, start);
            block.offsets[index + 1] = block.messages.len().try_into().ok()?;
            block.record_count += 1;
        }
        block.derive_digests()?;
        for index in 1..block.record_count {
            block.common_bit_counts[index] =
                count_common_bits(block.get_key(index - 1), block.get_key(index));
        }
        (block.record_count > 0).then_some(block)
    }
}

/// The child hashes of each branch of a block, at the index of its right child's first record.
pub(super) type BlockHashes = [[Hash; 2]; BLOCK_WEIGHT_MAX];

/// The records of a block, in key order.
pub(super) struct Block {
    /// For each record, the padded message of its leaf hash.
    messages: Vec<u8>,
    /// The start of each message, and the end of the last.
    offsets: [u16; BLOCK_WEIGHT_MAX + 1],
    /// The start of each message's padding.
    value_ends: [u16; BLOCK_WEIGHT_MAX],
    /// The number of key bits that each record shares with the previous one.
    common_bit_counts: [u16; BLOCK_WEIGHT_MAX],
    /// Whether each key ends with the digest of the principal in its value.
    pub(super) is_entry: [bool; BLOCK_WEIGHT_MAX],
    pub(super) record_count: usize,
}

impl Block {
    /// Completes the keys of the entries.
    #[inline]
    fn derive_digests(&mut self) -> Option<()> {
        let (start, mut ends) = (self.messages.len(), [(0, 0); BLOCK_WEIGHT_MAX]);
        let mut entry_count = 0;
        for index in (0..self.record_count).filter(|&index| self.is_entry[index]) {
            let offset = usize::from(self.offsets[index]);
            let value = offset + VALUE_OFFSET..self.value_ends[index].into();
            append_digest_message(&mut self.messages, value)?;
            ends[entry_count] = (offset + 1 + DIGEST_OFFSET, self.messages.len());
            entry_count += 1;
        }
        let mut message_start = start;
        for &(digest_offset, message_end) in &ends[..entry_count] {
            let digest = hash_padded(&self.messages[message_start..message_end]);
            self.messages[digest_offset..][..digest.len()].copy_from_slice(&digest);
            message_start = message_end;
        }
        self.messages.truncate(start);
        Some(())
    }

    #[inline]
    pub(super) fn get_key(&self, index: usize) -> &Key {
        let bytes = &self.messages[usize::from(self.offsets[index]) + 1..];
        bytes.first_chunk().expect("a message holds a key")
    }

    #[inline]
    pub(super) fn get_record(&self, index: usize) -> (&Key, &[u8]) {
        let value = usize::from(self.offsets[index]) + VALUE_OFFSET..self.value_ends[index].into();
        (self.get_key(index), &self.messages[value])
    }

    #[inline]
    pub(super) fn hash_record(&self, index: usize) -> Hash {
        hash_padded(&self.messages[self.offsets[index].into()..self.offsets[index + 1].into()])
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
        let mut leaf_hashes = [Hash::default(); BLOCK_WEIGHT_MAX];
        indexes.clone().for_each(|index| leaf_hashes[index] = self.hash_record(index));
        self.hash_branches(indexes, &leaf_hashes, visitor)
    }

    fn hash_branches(
        &self,
        indexes: Range<usize>,
        leaf_hashes: &[Hash],
        visitor: &mut impl FnMut(usize, [Hash; 2]),
    ) -> Hash {
        if indexes.len() == 1 {
            return leaf_hashes[indexes.start];
        }
        let (middle, bit_count) = self.find_branch(indexes.clone());
        let children = [
            self.hash_branches(indexes.start..middle, leaf_hashes, visitor),
            self.hash_branches(middle..indexes.end, leaf_hashes, visitor),
        ];
        visitor(middle, children);
        hash_branch_of_key(self.get_key(middle), bit_count, &children)
    }
}
