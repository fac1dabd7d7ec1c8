//! Changes a page's records.

use std::ops::{Deref, Range};

use super::{Entry, HASH_BYTES, ItemKind, Page};
use crate::state::block::{BLOCK_WEIGHT_MAX, compute_weight};
use crate::state::prefix::{KEY_BITS, count_common_bits};
use crate::state::{KEY_BYTES, Key};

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

    pub(super) fn allocate_copy(&self) -> Page {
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
        if position.is_ok() && self.get_payload(index).len() == value.len() {
            let entry = &mut self.entries[index];
            (entry.kind, entry.is_stale, self.root_middle) = (ItemKind::Record, true, None);
            let offset = entry.get_hash_offset() + 2 * HASH_BYTES;
            self.data[offset..][..value.len()].copy_from_slice(value);
            return false;
        }
        self.replace_items(index..index + usize::from(position.is_ok()), || [(key, value)]);
        position.is_err()
    }

    /// Removes the records of the non-empty range `first..=last`, and returns their count.
    pub(in crate::state) fn remove_range(&mut self, first: &Key, last: &Key) -> usize {
        let position = self.unpack_block_of(first);
        let (Ok(start) | Err(start)) = position;
        let last_position = if first == last { position } else { self.unpack_block_of(last) };
        let end = last_position.map_or_else(|end| end, |index| index + 1);
        let removed_count =
            self.entries[start..end].iter().map(|it| usize::from(it.record_count)).sum();
        self.replace_items(start..end, || []);
        // Every remaining ancestor of a removed item is an ancestor of one of its neighbors.
        let neighbors = start.saturating_sub(1)..self.item_count().min(start + 1);
        self.entries[neighbors].iter_mut().for_each(|entry| entry.is_stale = true);
        removed_count
    }

    /// Replaces any block whose prefix `key` has by its records, and then searches `key`.
    pub(in crate::state) fn unpack_block_of(&mut self, key: &Key) -> Result<usize, usize> {
        let index = self.search_key(key)?;
        if !self.entries[index].is_block() {
            return Ok(index);
        }
        let block = self.get_block(index).unpack();
        self.replace_items(index..index + 1, || block.list_records());
        for offset in (0..block.record_count).filter(|&offset| block.is_entry[offset]) {
            let entry = &mut self.entries[index + offset];
            entry.kind = ItemKind::UnpackedEntry;
            self.data[entry.get_hash_offset()..][..HASH_BYTES]
                .copy_from_slice(&block.hash_record(offset));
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

    /// Appends the items of `right`, which must be this page's sibling.
    pub(in crate::state) fn append_sibling(&mut self, right: &Self) {
        let middle = self.item_count();
        self.copy_items(right, 0..right.item_count());
        self.update_common_bit_count(middle);
        (self.entries[middle].is_stale, self.root_middle) = (true, None);
    }

    pub(super) fn copy_items(&mut self, source: &Self, indexes: Range<usize>) {
        let bytes = source.get_offset(indexes.start)..source.get_offset(indexes.end);
        let shift = self.data.len().wrapping_sub(bytes.start) as u16;
        let shift_entry =
            |entry: &Entry| Entry { offset: entry.offset.wrapping_add(shift), ..*entry };
        self.entries.extend(source.entries[indexes].iter().map(shift_entry));
        self.data.extend_from_slice(&source.data[bytes]);
    }
}
