//! A resident page: one subtree as a flat, sorted array of items and their hashes.
//!
//! In a finished page every item is a [block](super::block). An edit replaces the blocks that it
//! changes by one item for each record, until [`Page::finish`] packs them again.
//!
//! A trie of `n` items has one branch between each two adjacent items, so each item also holds a
//! branch. The root of a subtree is the branch with the shortest prefix in its index range.

mod edit;
mod encoding;
mod pack;

use std::hint::select_unpredictable;
use std::ops::{Deref, Range};

pub use encoding::{PAGE_BYTES, PageFormat};
use freshledger_allocator::HeapBytes;

use super::block::PackedBlock;
use super::cache_line::{prefetch_line, prefetch_slice};
use super::prefix::{KEY_BITS, count_common_bits, get_bit};
use super::{Key, Prefix};
use crate::Hash;

// An item is: prefix | its hash | hash of the branch before it | packed records, or one value.
const HASH_BYTES: usize = size_of::<Hash>();

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum ItemKind {
    #[default]
    Record,
    /// An unchanged record whose key's digest was derived from its value. Its hash is current.
    UnpackedEntry,
    Block,
}

#[derive(Clone, Copy, Default)]
struct Entry {
    /// The start of the item in `Page::data`.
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
    kind: ItemKind,
    /// Whether the hashes of this item's ancestors, and a record's own, must be recomputed.
    is_stale: bool,
}

impl Entry {
    #[inline]
    fn is_block(&self) -> bool {
        self.kind == ItemKind::Block
    }

    #[inline]
    fn get_hash_offset(&self) -> usize {
        usize::from(self.offset + self.bit_count.div_ceil(8))
    }
}

#[derive(Clone, Default)]
pub(super) struct Page<D = Vec<u8>> {
    entries: Vec<Entry>,
    data: D,
    /// [`Subtree::middle`] of the whole page, or `None` if it has changed since `finish`.
    root_middle: Option<u8>,
}

/// A finished page, as a handle holds it.
pub(super) type ResidentPage = Page<HeapBytes>;

/// The items `start..end` of a finished page, which are all the items below one node.
#[derive(Clone, Copy)]
pub(super) struct Subtree {
    pub(super) start: usize,
    /// The first item of the right child. Meaningless for one item.
    middle: usize,
    end: usize,
}

impl Subtree {
    pub(super) fn is_item(self) -> bool {
        self.end - self.start == 1
    }
}

impl ResidentPage {
    pub(super) fn new(page: &Page) -> Self {
        let Page { entries, data, root_middle } = page;
        Self { entries: entries.clone(), data: HeapBytes::new(data), root_middle: *root_middle }
    }

    /// Prefetches both ends of the data, next to which the heap keeps what it needs to free them.
    pub(super) fn prefetch_heap_headers(&self) {
        self.data.first().into_iter().chain(self.data.last()).for_each(prefetch_line);
    }

    pub(super) fn resident_bytes(&self) -> usize {
        self.data.count_allocated_bytes() + size_of_val(&self.entries[..]).next_multiple_of(16)
    }
}

impl<D: Deref<Target = [u8]>> Page<D> {
    pub(super) fn item_count(&self) -> usize {
        self.entries.len()
    }

    pub(super) fn count_records(&self) -> usize {
        self.entries.iter().map(|entry| usize::from(entry.record_count)).sum()
    }

    /// Returns the common prefix of all keys. The page must not be empty.
    pub(super) fn compute_prefix(&self) -> Prefix {
        self.compute_range_prefix(0..self.item_count())
    }

    fn compute_range_prefix(&self, indexes: Range<usize>) -> Prefix {
        let (first, last) = (self.get_key(indexes.start), self.get_key(indexes.end - 1));
        Prefix::new(
            first,
            count_common_bits(first, last).min(self.entries[indexes.start].bit_count),
        )
    }

    #[inline]
    fn get_offset(&self, index: usize) -> usize {
        self.entries.get(index).map_or(self.data.len(), |entry| usize::from(entry.offset))
    }

    /// Returns a key that has the prefix of the item at `index`. Its later bits are arbitrary.
    #[inline]
    pub(super) fn get_key(&self, index: usize) -> &Key {
        let offset = usize::from(self.entries[index].offset);
        self.data[offset..].first_chunk().expect("an item is as long as a key")
    }

    /// Returns the packed records of a block, or the value of a record.
    #[inline]
    pub(super) fn get_payload(&self, index: usize) -> &[u8] {
        let start = self.entries[index].get_hash_offset() + 2 * HASH_BYTES;
        &self.data[start..self.get_offset(index + 1)]
    }

    /// Returns the prefix and the payload of the item at `index`. Only a block can be unpacked.
    #[inline]
    pub(super) fn get_block(&self, index: usize) -> PackedBlock<'_> {
        let prefix = Prefix::new(self.get_key(index), self.entries[index].bit_count);
        PackedBlock { prefix, bytes: self.get_payload(index) }
    }

    /// Returns the index of the item whose prefix `key` has, or else of the first item above it.
    fn search_key(&self, key: &Key) -> Result<usize, usize> {
        if self.entries.is_empty() {
            return Err(0);
        }
        let index = self.find_nearest_item(key);
        let common_bit_count = count_common_bits(self.get_key(index), key);
        if common_bit_count >= self.entries[index].bit_count {
            return Ok(index);
        }
        // `key` is below or above all the items that share as many bits with it.
        let is_boundary = |entry: &Entry| entry.common_bit_count <= common_bit_count;
        Err(match get_bit(key, common_bit_count) {
            0 => self.entries[..=index].iter().rposition(is_boundary).unwrap_or(0),
            _ => {
                index
                    + 1
                    + self.entries[index + 1..].iter().take_while(|it| !is_boundary(it)).count()
            }
        })
    }

    /// Returns the item to which the bits of `key` lead. It reads no item's key.
    #[inline]
    fn find_nearest_item(&self, key: &Key) -> usize {
        if self.root_middle.is_some() {
            let mut subtree = self.get_root();
            while !subtree.is_item() {
                subtree = self.get_child(subtree, get_bit(key, self.get_bit_count(subtree)));
            }
            return subtree.start;
        }
        // Without links, one pass skips the right subtree of each branch at which `key` goes left.
        let (mut nearest, mut skipped_depth) = (0, KEY_BITS);
        for (index, entry) in self.entries.iter().enumerate().skip(1) {
            let depth = entry.common_bit_count;
            let (is_reached, is_right) = (depth < skipped_depth, get_bit(key, depth) == 1);
            nearest = select_unpredictable(is_reached & is_right, index, nearest);
            skipped_depth =
                select_unpredictable(is_reached & is_right, KEY_BITS, skipped_depth.min(depth));
        }
        nearest
    }

    pub(super) fn read_value<T>(&self, key: &Key, reader: impl FnOnce(&[u8]) -> T) -> Option<T> {
        let index = self.search_key(key).ok()?;
        if !self.entries[index].is_block() {
            return Some(reader(self.get_payload(index)));
        }
        let (mut reader, mut result) = (Some(reader), None);
        self.get_block(index).visit_range(key, key, 1, |_, value| {
            result = reader.take().map(|reader| reader(value));
        });
        result
    }

    /// Calls `visitor` with the first `limit` records of `first..=last`, and returns their count.
    pub(super) fn visit_range(
        &self,
        first: &Key,
        last: &Key,
        limit: usize,
        mut visitor: impl FnMut(&Key, &[u8]),
    ) -> usize {
        let (Ok(start) | Err(start)) = self.search_key(first);
        let (mut count, common_bit_count) = (0, count_common_bits(first, last));
        for index in start..self.item_count() {
            // This avoids reading the key of an item that leaves the common prefix of the range.
            if index > start && self.entries[index].common_bit_count < common_bit_count {
                break;
            }
            let item = self.get_block(index);
            if count == limit || item.prefix.locate_key(last).is_lt() {
                break;
            }
            if self.entries[index].is_block() {
                count += item.visit_range(first, last, limit - count, &mut visitor);
            } else {
                visitor(self.get_key(index), item.bytes);
                count += 1;
            }
        }
        count
    }

    #[inline]
    pub(super) fn get_root(&self) -> Subtree {
        let middle = usize::from(self.root_middle.expect("the page is finished"));
        Subtree { start: 0, middle, end: self.item_count() }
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
        let select = |left, right| select_unpredictable(side == 0, left, right);
        Subtree {
            start: select(start, middle),
            middle: select(middle.wrapping_sub(distance), middle + distance),
            end: select(middle, end),
        }
    }

    #[inline]
    pub(super) fn get_hash(&self, subtree: Subtree) -> &Hash {
        self.read_hash(self.get_hash_offset(subtree))
    }

    #[inline]
    fn read_hash(&self, offset: usize) -> &Hash {
        self.data[offset..].first_chunk().expect("an item holds its hashes")
    }

    #[inline]
    fn get_hash_offset(&self, subtree: Subtree) -> usize {
        let index = select_unpredictable(subtree.is_item(), subtree.start, subtree.middle);
        self.entries[index].get_hash_offset() + usize::from(!subtree.is_item()) * HASH_BYTES
    }

    #[inline]
    pub(super) fn prefetch_entries(&self) {
        prefetch_slice(&self.entries);
    }

    pub(super) fn prefetch_contents(&self) {
        self.prefetch_entries();
        prefetch_slice(&self.data);
    }
}
