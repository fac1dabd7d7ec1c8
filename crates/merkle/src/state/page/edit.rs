//! Changes a page's records, and then recomputes its hashes and packs it.

use std::ops::{Deref, Range};

use super::{Entry, HASH_BYTES, ItemKind, Page, Subtree};
use crate::Hash;
use crate::state::block::{BLOCK_WEIGHT_MAX, RecordCodec, compute_weight};
use crate::state::hashing::{hash_branch, hash_leaf};
use crate::state::prefix::{KEY_BITS, count_common_bits};
use crate::state::{KEY_BYTES, Key, Prefix};

/// Beyond either limit a page must be finished before its next change, so that distances fit in
/// 8 bits and offsets in 16. A page that fits in a slot is below both.
const UNFINISHED_ITEMS_MAX: usize = 192;
const UNFINISHED_BYTES_MAX: usize = 48 << 10;

/// Spare capacity of a copy, so that unpacking the blocks of a header and an entry does not reallocate.
const SPARE_ITEM_COUNT: usize = 2 * BLOCK_WEIGHT_MAX;
const SPARE_BYTES: usize = SPARE_ITEM_COUNT * (KEY_BYTES + 2 * HASH_BYTES + 64);

/// Moves the elements after `range`, so that it has `length` elements with arbitrary values.
fn resize_range<T: Copy + Default>(vector: &mut Vec<T>, range: Range<usize>, length: usize) {
    let (old_length, new_length) = (vector.len(), vector.len() - range.len() + length);
    if new_length != old_length {
        vector.resize(old_length.max(new_length), T::default());
        vector.copy_within(range.end..old_length, range.start + length);
        vector.truncate(new_length);
    }
}

impl<D: Deref<Target = [u8]>> Page<D> {
    pub(in crate::state) fn copy_for_edit(&self) -> Page {
        let mut copy = self.allocate_copy();
        copy.entries.extend_from_slice(&self.entries);
        copy.data.extend_from_slice(&self.data);
        Page { root_middle: self.root_middle, ..copy }
    }

    fn allocate_copy(&self) -> Page {
        Page {
            entries: Vec::with_capacity(self.entries.len() + SPARE_ITEM_COUNT),
            data: Vec::with_capacity(self.data.len() + SPARE_BYTES),
            root_middle: None,
        }
    }
}

impl Page {
    pub(in crate::state) fn needs_finish(&self) -> bool {
        self.item_count() > UNFINISHED_ITEMS_MAX || self.data.len() > UNFINISHED_BYTES_MAX
    }

    /// Inserts or replaces a record, and returns whether `key` is new.
    pub(in crate::state) fn insert(&mut self, key: &Key, value: &[u8]) -> bool {
        let position = self.unpack_block_of(key);
        let (Ok(index) | Err(index)) = position;
        self.replace_items(index..index + usize::from(position.is_ok()), || [(key, value)]);
        position.is_err()
    }

    /// Removes the records of the non-empty range `first..=last`, and returns their count.
    pub(in crate::state) fn remove_range(&mut self, first: &Key, last: &Key) -> usize {
        let old_count = self.count_records();
        let (Ok(start) | Err(start)) = self.unpack_block_of(first);
        let end = self.unpack_block_of(last).map_or_else(|end| end, |index| index + 1);
        self.replace_items(start..end, || []);
        // Every remaining ancestor of a removed item is an ancestor of one of its neighbors.
        let neighbors = start.saturating_sub(1)..self.item_count().min(start + 1);
        self.entries[neighbors].iter_mut().for_each(|entry| entry.is_stale = true);
        old_count - self.count_records()
    }

    /// Replaces any block whose prefix `key` has by its records, and then searches `key`.
    fn unpack_block_of(&mut self, key: &Key) -> Result<usize, usize> {
        let index = self.search_key(key)?;
        if !self.entries[index].is_block() {
            return Ok(index);
        }
        let block = self.get_block(index).unpack();
        self.replace_items(index..index + 1, || block.list_records());
        for (entry, _) in self.entries[index..].iter_mut().zip(block.is_entry).filter(|it| it.1) {
            entry.kind = ItemKind::UnpackedEntry;
        }
        self.search_key(key)
    }

    fn replace_items<'a, R: IntoIterator<Item = (&'a Key, &'a [u8])>>(
        &mut self,
        indexes: Range<usize>,
        list_records: impl Fn() -> R,
    ) {
        const VALUE_OFFSET: usize = KEY_BYTES + 2 * HASH_BYTES;
        let (count, byte_count) =
            list_records().into_iter().fold((0, 0), |(count, bytes), record| {
                (count + 1, bytes + VALUE_OFFSET + record.1.len())
            });
        let (first_index, mut offset) = (indexes.start, self.get_offset(indexes.start));
        self.resize_items(indexes, count, byte_count);
        for ((key, value), entry) in
            list_records().into_iter().zip(&mut self.entries[first_index..])
        {
            self.data[offset..][..KEY_BYTES].copy_from_slice(key);
            self.data[offset + VALUE_OFFSET..][..value.len()].copy_from_slice(value);
            *entry = Entry {
                offset: offset as u16,
                bit_count: KEY_BITS,
                record_count: 1,
                weight: compute_weight(value),
                is_stale: true,
                ..Entry::default()
            };
            offset += VALUE_OFFSET + value.len();
        }
        (first_index..self.item_count().min(first_index + count + 1))
            .for_each(|index| self.update_common_bit_count(index));
    }

    /// Replaces the items at `indexes` by space for `count` items of `byte_count` bytes.
    fn resize_items(&mut self, indexes: Range<usize>, count: usize, byte_count: usize) {
        let old_bytes = self.get_offset(indexes.start)..self.get_offset(indexes.end);
        let shift = byte_count.wrapping_sub(old_bytes.len()) as u16;
        for entry in &mut self.entries[indexes.end..] {
            entry.offset = entry.offset.wrapping_add(shift);
        }
        resize_range(&mut self.data, old_bytes, byte_count);
        resize_range(&mut self.entries, indexes, count);
        self.root_middle = None;
    }

    pub(super) fn update_common_bit_count(&mut self, index: usize) {
        self.entries[index].common_bit_count = match index {
            0 => 0,
            _ => count_common_bits(self.get_key(index - 1), self.get_key(index)),
        };
    }

    /// Splits a finished page at its root branch, and returns the right child. Both are finished.
    pub(in crate::state) fn split_off_right(&mut self) -> Self {
        let root = self.get_root();
        let [left, right] = [0, 1].map(|side| self.pack_subtree(self.get_child(root, side)));
        *self = left;
        right
    }

    /// Appends the items of `right`, which must be this page's sibling.
    pub(in crate::state) fn append_sibling(&mut self, right: &Self) {
        let middle = self.item_count();
        (0..right.item_count()).for_each(|index| self.copy_item(right, index));
        self.update_common_bit_count(middle);
        (self.entries[middle].is_stale, self.root_middle) = (true, None);
    }

    fn copy_item(&mut self, source: &Self, index: usize) {
        self.entries.push(Entry { offset: self.data.len() as u16, ..source.entries[index] });
        let range = source.get_offset(index)..source.get_offset(index + 1);
        self.data.extend_from_slice(&source.data[range]);
    }

    /// Appends a block up to its packed records, which the caller appends to `data`.
    pub(super) fn push_block_start(&mut self, prefix: &Prefix, hashes: [&Hash; 2], entry: Entry) {
        let (offset, bit_count) = (self.data.len() as u16, prefix.bit_count());
        self.entries.push(Entry { offset, bit_count, kind: ItemKind::Block, ..entry });
        self.data.extend_from_slice(prefix.as_bytes());
        hashes.iter().for_each(|hash| self.data.extend_from_slice(*hash));
    }

    /// Recomputes the stale hashes, packs all records and returns the page's root hash. The result
    /// depends only on the records. The page must not be empty.
    pub(in crate::state) fn finish(&mut self) -> Hash {
        if self.root_middle.is_none() {
            self.hash_stale_records();
            let root = self.update_branches();
            *self = self.pack_subtree(root);
        }
        *self.get_hash(self.get_root())
    }

    /// In a loop of their own, the CPU overlaps these hashes.
    fn hash_stale_records(&mut self) {
        for index in 0..self.item_count() {
            let entry = self.entries[index];
            if entry.is_stale && !entry.is_block() {
                let hash = hash_leaf(self.get_key(index), self.get_payload(index));
                self.data[entry.get_hash_offset()..][..HASH_BYTES].copy_from_slice(&hash);
            }
        }
    }

    /// Recomputes the hashes and child distances of the stale branches in one pass, and returns the root.
    fn update_branches(&mut self) -> Subtree {
        // The left children on the path to the current item, each with whether it was stale.
        let mut stack: Vec<(Subtree, bool)> = Vec::with_capacity(self.item_count());
        for index in 0..self.item_count() {
            let mut right = Subtree { start: index, middle: index, end: index + 1 };
            let mut is_stale = std::mem::take(&mut self.entries[index].is_stale);
            let next_bit_count = self.entries.get(index + 1).map(|next| next.common_bit_count);
            while let bit_count = self.entries[right.start].common_bit_count
                && let Some((left, is_left_stale)) =
                    stack.pop_if(|_| Some(bit_count) > next_bit_count)
            {
                let parent = self.link_children(left, right);
                is_stale |= is_left_stale;
                if is_stale {
                    let prefix = Prefix::new(self.get_key(parent.middle), bit_count);
                    let hash = hash_branch(&prefix, &[*self.get_hash(left), *self.get_hash(right)]);
                    let offset = self.get_hash_offset(parent);
                    self.data[offset..][..HASH_BYTES].copy_from_slice(&hash);
                }
                right = parent;
            }
            stack.push((right, is_stale));
        }
        stack[0].0
    }

    fn link_children(&mut self, left: Subtree, right: Subtree) -> Subtree {
        let middle = right.start;
        self.entries[middle].child_distances =
            [(middle - left.middle) as u8, (right.middle - middle) as u8];
        Subtree { start: left.start, middle, end: right.end }
    }

    /// Returns `subtree`, whose hashes are current, as a finished page.
    fn pack_subtree(&self, subtree: Subtree) -> Self {
        let mut packed = self.allocate_copy();
        packed.root_middle = Some(packed.push_subtree(self, subtree).middle as u8);
        packed.entries[0].common_bit_count = 0;
        packed
    }

    fn pack_item(&self, index: usize, codec: &mut RecordCodec, output: &mut Vec<u8>) {
        let kind = self.entries[index].kind;
        if kind != ItemKind::Block {
            let (key, value) = (self.get_key(index), self.get_payload(index));
            return codec.write_record(key, value, kind == ItemKind::UnpackedEntry, output);
        }
        let block = self.get_block(index).unpack();
        for ((key, value), is_entry) in block.list_records().zip(block.is_entry) {
            codec.write_record(key, value, is_entry, output);
        }
    }

    /// Appends `subtree` of `source` as blocks, and returns its indexes in this page.
    fn push_subtree(&mut self, source: &Self, subtree: Subtree) -> Subtree {
        let (index, entries) = (self.item_count(), &source.entries[subtree.start..subtree.end]);
        let weight: usize = entries.iter().map(|entry| usize::from(entry.weight)).sum();
        if let [Entry { kind: ItemKind::Block, .. }] = entries {
            self.copy_item(source, subtree.start);
        } else if subtree.is_item() || weight <= BLOCK_WEIGHT_MAX {
            let record_count = entries.iter().map(|entry| entry.record_count).sum();
            let entry = Entry { record_count, weight: weight as u8, ..entries[0] };
            let branch_hash = source.read_hash(entries[0].get_hash_offset() + HASH_BYTES);
            let prefix = source.compute_range_prefix(subtree.start..subtree.end);
            self.push_block_start(&prefix, [source.get_hash(subtree), branch_hash], entry);
            let mut codec = RecordCodec::new(prefix.first_key());
            for index in subtree.start..subtree.end {
                source.pack_item(index, &mut codec, &mut self.data);
            }
        } else {
            let left = self.push_subtree(source, source.get_child(subtree, 0));
            let right = self.push_subtree(source, source.get_child(subtree, 1));
            return self.link_children(left, right);
        }
        Subtree { start: index, middle: index, end: index + 1 }
    }
}
