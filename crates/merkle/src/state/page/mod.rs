//! A resident page: one subtree as a flat, sorted array of [blocks](super::block) and their hashes.
//!
//! A trie of `n` items has one branch between each two adjacent items, so each item also holds a
//! branch. The root of a subtree is the branch with the shortest prefix in its index range.

mod builder;
mod encoding;

use std::hint::select_unpredictable;
use std::ops::Range;

pub(super) use builder::{PageBuilder, Span};
pub use encoding::{PAGE_BYTES, PageFormat};
pub(super) use encoding::{decode_blocks, decode_records};
use freshledger_allocator::HeapBytes;

use super::block::PackedBlock;
use super::cache_line::{prefetch_line, prefetch_slice};
use super::prefix::{count_common_bits, get_bit};
use super::{Key, Prefix};
use crate::Hash;

// An item is: prefix | its hash | hash of the branch before it | packed records.
const HASH_BYTES: usize = size_of::<Hash>();

type EntryBytes = [u8; 10];

#[derive(Clone, Copy, Default)]
struct Entry {
    /// The start of the item in `ResidentPage::bytes`.
    offset: u16,
    /// The length of the item's prefix, which for one record is its key.
    bit_count: u16,
    /// The number of key bits shared with the previous item; 0 for the first item.
    common_bit_count: u16,
    /// For the branch before this item, the distance in items to each child that is a branch.
    /// Being relative, it stays valid until its own subtree changes.
    child_distances: [u8; 2],
    record_count: u8,
    weight: u8,
}

impl Entry {
    #[inline(always)]
    fn from_bytes(bytes: &EntryBytes) -> Self {
        let read_word = |index: usize| u16::from_le_bytes([bytes[index], bytes[index + 1]]);
        Self {
            offset: read_word(0),
            bit_count: read_word(2),
            common_bit_count: read_word(4),
            child_distances: [bytes[6], bytes[7]],
            record_count: bytes[8],
            weight: bytes[9],
        }
    }

    #[inline]
    fn to_bytes(self) -> EntryBytes {
        let words = [self.offset, self.bit_count, self.common_bit_count].map(u16::to_le_bytes);
        let pairs =
            [words[0], words[1], words[2], self.child_distances, [self.record_count, self.weight]];
        *pairs.as_flattened().first_chunk().expect("an entry is five pairs of bytes")
    }

    #[inline]
    fn get_hash_offset(&self) -> usize {
        usize::from(self.offset) + usize::from(self.bit_count.div_ceil(8))
    }
}

/// An immutable page of at least one item. Clones share its bytes.
#[derive(Clone)]
pub(super) struct ResidentPage {
    /// The entries, followed by the items.
    bytes: HeapBytes,
    item_count: u8,
    /// [`Subtree::middle`] of the whole page.
    root_middle: u8,
}

/// The items `start..end` of a page, which are all the items below one node.
#[derive(Clone, Copy)]
pub(super) struct Subtree {
    pub(super) start: usize,
    /// The first item of the right child. Meaningless for one item.
    middle: usize,
    pub(super) end: usize,
}

impl Subtree {
    pub(super) fn is_item(self) -> bool {
        self.end - self.start == 1
    }
}

impl ResidentPage {
    /// Prefetches both ends of the bytes, next to which the heap keeps what it needs to free them.
    pub(super) fn prefetch_heap_headers(&self) {
        self.bytes.first().into_iter().chain(self.bytes.last()).for_each(prefetch_line);
    }

    pub(super) fn resident_bytes(&self) -> usize {
        self.bytes.count_allocated_bytes()
    }

    #[inline]
    fn get_entry(&self, index: usize) -> Entry {
        Entry::from_bytes(&self.bytes.as_chunks().0[index])
    }

    #[inline]
    fn list_entries(&self, indexes: Range<usize>) -> impl Iterator<Item = Entry> {
        self.bytes.as_chunks().0[indexes].iter().map(Entry::from_bytes)
    }

    pub(super) fn count_records(&self, subtree: Subtree) -> usize {
        self.list_entries(subtree.start..subtree.end).map(|it| usize::from(it.record_count)).sum()
    }

    /// Returns the total weight of the records of `subtree`, up to the limit of the type.
    #[inline]
    pub(super) fn compute_weight(&self, subtree: Subtree) -> u8 {
        let entries = self.list_entries(subtree.start..subtree.end);
        entries.fold(0, |sum, entry| sum.saturating_add(entry.weight))
    }

    /// Returns the common prefix of the keys of `subtree`.
    #[inline]
    pub(super) fn compute_prefix(&self, subtree: Subtree) -> Prefix {
        let bit_count = match subtree.is_item() {
            true => self.get_entry(subtree.start).bit_count,
            false => self.get_bit_count(subtree),
        };
        Prefix::new(self.get_key(subtree.start), bit_count)
    }

    #[inline]
    fn get_offset(&self, index: usize) -> usize {
        match index < usize::from(self.item_count) {
            true => usize::from(self.get_entry(index).offset),
            false => self.bytes.len(),
        }
    }

    /// Returns a key that has the prefix of the item at `index`. Its later bits are arbitrary.
    #[inline]
    pub(super) fn get_key(&self, index: usize) -> &Key {
        let offset = usize::from(self.get_entry(index).offset);
        self.bytes[offset..].first_chunk().expect("an item is as long as a key")
    }

    /// Returns the packed records of the item at `index`.
    #[inline]
    pub(super) fn get_payload(&self, index: usize) -> &[u8] {
        let start = self.get_entry(index).get_hash_offset() + 2 * HASH_BYTES;
        &self.bytes[start..self.get_offset(index + 1)]
    }

    /// Returns the prefix and the payload of the item at `index`.
    #[inline]
    pub(super) fn get_block(&self, index: usize) -> PackedBlock<'_> {
        let prefix = Prefix::new(self.get_key(index), self.get_entry(index).bit_count);
        PackedBlock { prefix, bytes: self.get_payload(index) }
    }

    /// Returns the index of the item of `subtree` whose prefix `key` has, or else of the first item
    /// above it.
    fn search_key(&self, subtree: Subtree, key: &Key) -> Result<usize, usize> {
        let mut nearest = subtree;
        while !nearest.is_item() {
            nearest = self.get_child(nearest, get_bit(key, self.get_bit_count(nearest)));
        }
        let index = nearest.start;
        let common_bit_count = count_common_bits(self.get_key(index), key);
        if common_bit_count >= self.get_entry(index).bit_count {
            return Ok(index);
        }
        // `key` is below or above all the items that share as many bits with it.
        let is_boundary = |it: &usize| self.get_entry(*it).common_bit_count <= common_bit_count;
        Err(match get_bit(key, common_bit_count) {
            0 => (subtree.start..=index).rfind(is_boundary).unwrap_or(subtree.start),
            _ => (index + 1..subtree.end).find(is_boundary).unwrap_or(subtree.end),
        })
    }

    pub(super) fn read_value<T>(
        &self,
        subtree: Subtree,
        key: &Key,
        reader: impl FnOnce(&[u8]) -> T,
    ) -> Option<T> {
        let index = self.search_key(subtree, key).ok()?;
        let (mut reader, mut result) = (Some(reader), None);
        self.get_block(index).visit_range(key, key, 1, |_, value| {
            result = reader.take().map(|reader| reader(value));
        });
        result
    }

    /// Calls `visitor` with the first `limit` records of `first..=last` in `subtree`, and returns
    /// their count.
    pub(super) fn visit_range(
        &self,
        subtree: Subtree,
        first: &Key,
        last: &Key,
        limit: usize,
        mut visitor: impl FnMut(&Key, &[u8]),
    ) -> usize {
        let (Ok(start) | Err(start)) = self.search_key(subtree, first);
        let (mut count, common_bit_count) = (0, count_common_bits(first, last));
        for index in start..subtree.end {
            // This avoids reading the key of an item that leaves the common prefix of the range.
            if index > start && self.get_entry(index).common_bit_count < common_bit_count {
                break;
            }
            let item = self.get_block(index);
            if count == limit || item.prefix.locate_key(last).is_lt() {
                break;
            }
            count += item.visit_range(first, last, limit - count, &mut visitor);
        }
        count
    }

    #[inline]
    pub(super) fn get_root(&self) -> Subtree {
        Subtree { start: 0, middle: self.root_middle.into(), end: self.item_count.into() }
    }

    /// Returns the subtree that consists of the items at `indexes`.
    #[inline]
    pub(super) fn find_subtree(&self, Range { start, end }: Range<usize>) -> Subtree {
        // Packing the index below the length makes the search a branch-free minimum.
        let entries = self.list_entries(start + 1..end).zip(1_u32..);
        let packed = entries.map(|(entry, index)| u32::from(entry.common_bit_count) << 16 | index);
        Subtree { start, middle: start + (packed.min().unwrap_or(0) & 0xffff) as usize, end }
    }

    /// Returns the length of the prefix of `branch`.
    #[inline]
    pub(super) fn get_bit_count(&self, branch: Subtree) -> u16 {
        self.get_entry(branch.middle).common_bit_count
    }

    #[inline]
    pub(super) fn get_child(&self, branch: Subtree, side: usize) -> Subtree {
        let Subtree { start, middle, end } = branch;
        let distance = usize::from(self.get_entry(middle).child_distances[side]);
        let select = |left, right| select_unpredictable(side == 0, left, right);
        Subtree {
            start: select(start, middle),
            middle: select(middle.wrapping_sub(distance), middle + distance),
            end: select(middle, end),
        }
    }

    #[inline]
    pub(super) fn get_hash(&self, subtree: Subtree) -> &Hash {
        let index = select_unpredictable(subtree.is_item(), subtree.start, subtree.middle);
        let offset = self.get_entry(index).get_hash_offset();
        self.read_hash(offset + usize::from(!subtree.is_item()) * HASH_BYTES)
    }

    #[inline]
    fn read_hash(&self, offset: usize) -> &Hash {
        self.bytes[offset..].first_chunk().expect("an item holds its hashes")
    }

    #[inline]
    pub(super) fn prefetch_entries(&self) {
        prefetch_slice(&self.bytes[..usize::from(self.item_count) * size_of::<EntryBytes>()]);
    }

    pub(super) fn prefetch_contents(&self) {
        prefetch_slice(&self.bytes);
    }
}
