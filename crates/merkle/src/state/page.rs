//! A resident page: one subtree as a flat, sorted array of records and their hashes.
//!
//! A trie of `n` leaves has one branch between each two adjacent leaves, so each record also
//! holds a branch. The root of a subtree is the branch with the shortest prefix in its index range.

use std::ops::Range;

use super::cache_line::prefetch_slice;
use super::hashing::{hash_branch, hash_leaf};
use super::prefix::{KEY_BITS, compare_keys, count_common_bits};
use super::proof_codec::trim_trailing_zeros;
use super::{KEY_BYTES, KEY_MIN, Key, Prefix, VALUE_BYTES_MAX};
use crate::Hash;

/// The size of an encoded page.
pub const PAGE_BYTES: usize = 4096;

/// Keeps the resident size of a page of tiny records within reach of 16-bit offsets.
pub(super) const PAGE_RECORDS_MAX: usize = 128;

// A resident record is: leaf hash | hash of the branch before the record | key | value.
const BRANCH_HASH_OFFSET: usize = 32;
const KEY_OFFSET: usize = 64;
const VALUE_OFFSET: usize = KEY_OFFSET + KEY_BYTES;

/// An encoded page starts with its record count.
const ENCODED_PAGE_HEADER_BYTES: usize = 1;
/// An encoded record starts with its shared key length, key suffix length and value length.
const ENCODED_RECORD_HEADER_BYTES: usize = 4;

/// Spare capacity of a copy, so that a typical write (a header and a grant) does not reallocate.
const SPARE_RECORD_COUNT: usize = 2;
const SPARE_BYTES: usize = SPARE_RECORD_COUNT * (VALUE_OFFSET + 40);

#[derive(Clone, Copy, Default)]
struct Entry {
    /// The start of the record in `Page::data`.
    offset: u16,
    /// The number of key bits shared with the previous record; 0 for the first record.
    common_bit_count: u16,
    /// For the branch before this record, the distance in records to each child that is a branch.
    /// Being relative, it stays valid until its own subtree changes.
    child_distances: [u8; 2],
    /// Whether the hashes of this leaf and its ancestors must be recomputed.
    is_stale: bool,
}

#[derive(Clone, Default)]
pub(super) struct Page {
    entries: Vec<Entry>,
    data: Vec<u8>,
    encoded_record_bytes: u32,
    /// [`Subtree::middle`] of the whole page, set by `finish`.
    root_middle: u8,
}

/// The records `start..end` of a finished page, which are all the leaves below one node.
#[derive(Clone, Copy)]
pub(super) struct Subtree {
    pub(super) start: usize,
    /// The first record of the right child. Meaningless for a leaf.
    middle: usize,
    end: usize,
}

impl Subtree {
    pub(super) fn is_leaf(self) -> bool {
        self.end - self.start == 1
    }
}

impl Page {
    pub(super) fn record_count(&self) -> usize {
        self.entries.len()
    }

    pub(super) fn encoded_bytes(&self) -> usize {
        ENCODED_PAGE_HEADER_BYTES + self.encoded_record_bytes as usize
    }

    /// Includes the allocator's rounding to one of four size classes for each power of two.
    pub(super) fn resident_bytes(&self) -> usize {
        let sizes = [self.data.capacity(), self.entries.capacity() * size_of::<Entry>()];
        sizes.iter().map(|size| size.next_multiple_of((size.next_power_of_two() / 8).max(8))).sum()
    }

    pub(super) fn is_oversized(&self) -> bool {
        self.encoded_bytes() > PAGE_BYTES || self.record_count() > PAGE_RECORDS_MAX
    }

    /// Returns the common prefix of all keys. The page must not be empty.
    pub(super) fn compute_prefix(&self) -> Prefix {
        Prefix::from_common_bits(self.get_key(0), self.get_key(self.record_count() - 1))
    }

    #[inline]
    fn get_offset(&self, index: usize) -> usize {
        self.entries.get(index).map_or(self.data.len(), |entry| usize::from(entry.offset))
    }

    #[inline]
    pub(super) fn get_key(&self, index: usize) -> &Key {
        self.get_entry_key(&self.entries[index])
    }

    #[inline]
    fn get_entry_key(&self, entry: &Entry) -> &Key {
        let start = usize::from(entry.offset) + KEY_OFFSET;
        self.data[start..].first_chunk().expect("a record holds its key")
    }

    #[inline]
    pub(super) fn get_value(&self, index: usize) -> &[u8] {
        &self.data[self.get_offset(index) + VALUE_OFFSET..self.get_offset(index + 1)]
    }

    pub(super) fn search_key(&self, key: &Key) -> Result<usize, usize> {
        self.entries.binary_search_by(|entry| compare_keys(self.get_entry_key(entry), key))
    }

    /// Returns the indexes of the records in `first..=last`.
    pub(super) fn find_range(&self, first: &Key, last: &Key) -> Range<usize> {
        // On a page outside the CPU cache, the loads of a linear search overlap.
        let count = self.record_count();
        let start = (0..count).find(|&index| compare_keys(self.get_key(index), first).is_ge());
        let start = start.unwrap_or(count);
        let end = (start..count).find(|&index| compare_keys(self.get_key(index), last).is_gt());
        start..end.unwrap_or(count)
    }

    /// For the subtree of two or more records at `indexes`, returns the first index of the right
    /// child and the length of the branch's prefix.
    #[inline]
    fn find_branch(&self, indexes: Range<usize>) -> (usize, u16) {
        let candidates = self.entries[indexes.start + 1..indexes.end].iter().zip(1_u32..);
        // Packing the index below the length makes the search a branch-free minimum.
        let packed =
            candidates.map(|(entry, index)| u32::from(entry.common_bit_count) << 16 | index);
        let minimum = packed.fold(u32::MAX, u32::min);
        (indexes.start + (minimum & 0xffff) as usize, (minimum >> 16) as u16)
    }

    #[inline]
    pub(super) fn get_root(&self) -> Subtree {
        Subtree { start: 0, middle: usize::from(self.root_middle), end: self.record_count() }
    }

    /// Returns the length of the prefix of `branch`.
    #[inline]
    pub(super) fn get_bit_count(&self, branch: Subtree) -> u16 {
        self.entries[branch.middle].common_bit_count
    }

    #[inline]
    pub(super) fn get_child(&self, branch: Subtree, side: usize) -> Subtree {
        let Subtree { start, middle, end } = branch;
        let distance = usize::from(self.entries[middle].child_distances[side]);
        let select = |left, right| std::hint::select_unpredictable(side == 0, left, right);
        Subtree {
            start: select(start, middle),
            middle: select(middle.wrapping_sub(distance), middle + distance),
            end: select(middle, end),
        }
    }

    #[inline]
    pub(super) fn get_hash(&self, subtree: Subtree) -> &Hash {
        self.data[self.get_hash_offset(subtree)..].first_chunk().expect("a record holds its hashes")
    }

    #[inline]
    fn get_hash_offset(&self, subtree: Subtree) -> usize {
        let index =
            std::hint::select_unpredictable(subtree.is_leaf(), subtree.start, subtree.middle);
        self.get_offset(index) + usize::from(!subtree.is_leaf()) * BRANCH_HASH_OFFSET
    }

    #[inline]
    pub(super) fn prefetch_entries(&self) {
        prefetch_slice(&self.entries);
    }

    pub(super) fn prefetch_contents(&self) {
        self.prefetch_entries();
        prefetch_slice(&self.data);
    }

    pub(super) fn copy_for_edit(&self) -> Self {
        let mut entries = Vec::with_capacity(self.entries.len() + SPARE_RECORD_COUNT);
        entries.extend_from_slice(&self.entries);
        let mut data = Vec::with_capacity(self.data.len() + SPARE_BYTES);
        data.extend_from_slice(&self.data);
        Self { entries, data, ..*self }
    }

    /// Inserts or replaces a record, and returns whether `key` is new.
    pub(super) fn insert(&mut self, key: &Key, value: &[u8]) -> bool {
        let position = self.search_key(key);
        match position {
            Ok(index) => self.replace_records(index..index + 1, Some((key, value))),
            Err(index) => self.replace_records(index..index, Some((key, value))),
        }
        position.is_err()
    }

    /// Appends a record from an untrusted source. Returns `None` if `key` is out of order or the
    /// record does not fit, after which the page must be discarded.
    pub(super) fn try_push(&mut self, key: &Key, value: &[u8]) -> Option<()> {
        let count = self.record_count();
        if value.len() > VALUE_BYTES_MAX || (count > 0 && self.get_key(count - 1) >= key) {
            return None;
        }
        self.replace_records(count..count, Some((key, value)));
        (!self.is_oversized()).then_some(())
    }

    pub(super) fn remove_records(&mut self, indexes: Range<usize>) {
        let start = indexes.start;
        self.replace_records(indexes, None);
        // Every remaining ancestor of a removed record is an ancestor of one of its neighbors.
        let neighbors = start.saturating_sub(1)..self.record_count().min(start + 1);
        self.entries[neighbors].iter_mut().for_each(|entry| entry.is_stale = true);
    }

    fn replace_records(&mut self, indexes: Range<usize>, record: Option<(&Key, &[u8])>) {
        let index = indexes.start;
        // The encoding of the following record depends on its predecessor, so it is recounted.
        self.encoded_record_bytes -= self.count_encoded_bytes(index..indexes.end + 1);

        let (start, old_end) = (self.get_offset(index), self.get_offset(indexes.end));
        let new_end = start + record.map_or(0, |(_, value)| VALUE_OFFSET + value.len());
        if new_end != old_end {
            let old_length = self.data.len();
            let new_length = old_length - old_end + new_end;
            self.data.resize(old_length.max(new_length), 0);
            self.data.copy_within(old_end..old_length, new_end);
            self.data.truncate(new_length);
            for entry in &mut self.entries[indexes.end..] {
                entry.offset = (usize::from(entry.offset) - old_end + new_end) as u16;
            }
        }
        self.entries.drain(indexes);
        if let Some((key, value)) = record {
            self.data[start + KEY_OFFSET..start + VALUE_OFFSET].copy_from_slice(key);
            self.data[start + VALUE_OFFSET..new_end].copy_from_slice(value);
            let entry = Entry { offset: start as u16, is_stale: true, ..Entry::default() };
            self.entries.insert(index, entry);
        }

        let changed = index..self.record_count().min(index + usize::from(record.is_some()) + 1);
        for index in changed.clone() {
            self.entries[index].common_bit_count = match index {
                0 => 0,
                _ => count_common_bits(self.get_key(index - 1), self.get_key(index)),
            };
        }
        self.encoded_record_bytes += self.count_encoded_bytes(changed);
    }

    /// Splits the page at its root branch and returns the right child. All hashes stay valid.
    pub(super) fn split_off_right(&mut self) -> Self {
        let (middle, _) = self.find_branch(0..self.record_count());
        let offset = self.entries[middle].offset;
        let mut right = Self {
            entries: self.entries.split_off(middle),
            data: self.data.split_off(usize::from(offset)),
            ..Self::default()
        };
        right.entries.iter_mut().for_each(|entry| entry.offset -= offset);
        right.entries[0].common_bit_count = 0;
        for page in [&mut *self, &mut right] {
            page.encoded_record_bytes = page.count_encoded_bytes(0..page.record_count());
        }
        right
    }

    /// Recomputes the stale hashes, frees excess capacity and returns the page's root hash.
    pub(super) fn finish(&mut self) -> Hash {
        if self.data.capacity() - self.data.len() > 2 * SPARE_BYTES {
            *self = self.clone();
        }
        let root = self.update_subtree(0..self.record_count());
        self.root_middle = root.middle as u8;
        *self.get_hash(root)
    }

    /// Recomputes the stale hashes and child distances of the subtree at `indexes`.
    fn update_subtree(&mut self, indexes: Range<usize>) -> Subtree {
        let Range { start, end } = indexes;
        let (middle, bit_count) =
            if indexes.len() == 1 { (start, KEY_BITS) } else { self.find_branch(indexes) };
        let subtree = Subtree { start, middle, end };
        if !self.entries[start..end].iter().any(|entry| entry.is_stale) {
            return subtree;
        }
        let hash = if subtree.is_leaf() {
            self.entries[start].is_stale = false;
            hash_leaf(self.get_key(start), self.get_value(start))
        } else {
            let (left, right) =
                (self.update_subtree(start..middle), self.update_subtree(middle..end));
            self.entries[middle].child_distances =
                [(middle - left.middle) as u8, (right.middle - middle) as u8];
            let prefix = Prefix::new(self.get_key(middle), bit_count);
            hash_branch(&prefix, &[*self.get_hash(left), *self.get_hash(right)])
        };
        let offset = self.get_hash_offset(subtree);
        self.data[offset..offset + hash.len()].copy_from_slice(&hash);
        subtree
    }

    /// Returns the number of key bytes shared with the previous record, and the remaining key
    /// bytes without trailing zeros.
    fn compress_key(&self, index: usize) -> (usize, &[u8]) {
        let shared_length = usize::from(self.entries[index].common_bit_count / 8);
        (shared_length, trim_trailing_zeros(&self.get_key(index)[shared_length..]))
    }

    /// Sums the encoded sizes of the records at `indexes`, which may extend past the last record.
    fn count_encoded_bytes(&self, indexes: Range<usize>) -> u32 {
        (indexes.start..indexes.end.min(self.record_count()))
            .map(|index| self.compress_key(index).1.len() + self.get_value(index).len())
            .map(|length| (ENCODED_RECORD_HEADER_BYTES + length) as u32)
            .sum()
    }

    /// Appends exactly [`PAGE_BYTES`] to `output`. Hashes are not stored: a load recomputes them,
    /// which also verifies the page.
    pub(super) fn encode(&self, output: &mut Vec<u8>) {
        let start = output.len();
        output.push(self.record_count() as u8);
        for index in 0..self.record_count() {
            let (shared_length, suffix) = self.compress_key(index);
            let value = self.get_value(index);
            output.extend_from_slice(&[shared_length as u8, suffix.len() as u8]);
            output.extend_from_slice(&(value.len() as u16).to_le_bytes());
            output.extend_from_slice(suffix);
            output.extend_from_slice(value);
        }
        assert_eq!(output.len() - start, self.encoded_bytes(), "encoded_bytes is out of date");
        assert!(!self.is_oversized(), "an oversized page was not split");
        output.resize(start + PAGE_BYTES, 0);
    }

    /// Returns an unfinished page, or `None` if `encoded` is malformed.
    pub(super) fn decode(encoded: &[u8; PAGE_BYTES]) -> Option<Self> {
        let record_count = usize::from(encoded[0]);
        let mut input = &encoded[ENCODED_PAGE_HEADER_BYTES..];
        let mut page = Self {
            entries: Vec::with_capacity(record_count),
            data: Vec::with_capacity(record_count * VALUE_OFFSET + PAGE_BYTES),
            ..Self::default()
        };
        let mut key = KEY_MIN;
        for _ in 0..record_count {
            let header = input.split_off(..ENCODED_RECORD_HEADER_BYTES)?;
            let suffix = input.split_off(..usize::from(header[1]))?;
            let value =
                input.split_off(..usize::from(u16::from_le_bytes([header[2], header[3]])))?;
            let unshared = key.get_mut(usize::from(header[0])..)?;
            unshared.fill(0);
            unshared.get_mut(..suffix.len())?.copy_from_slice(suffix);
            page.try_push(&key, value)?;
        }
        Some(page)
    }
}
