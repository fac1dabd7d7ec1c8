//! Finishes a changed page: recomputes its stale hashes and packs its records into blocks.
//!
//! One traversal does both. It enters only changed subtrees, and copies each other one as a whole.

use std::ops::Range;

use super::{Entry, HASH_BYTES, ItemKind, Page, Subtree};
use crate::Hash;
use crate::state::Prefix;
use crate::state::block::{BLOCK_WEIGHT_MAX, RecordCodec};
use crate::state::hashing::{hash_branch_of_key, hash_leaf};

impl Page {
    /// Recomputes the stale hashes, packs all records and returns the page's root hash. The result
    /// depends only on the records. The page must not be empty.
    pub(in crate::state) fn finish(&mut self) -> Hash {
        if self.root_middle.is_none() {
            self.hash_stale_records();
            *self = self.pack_subtree(0..self.item_count());
        }
        *self.get_hash(self.get_root())
    }

    /// Splits a finished page at its root branch, and returns the right child. Both are finished.
    pub(in crate::state) fn split_off_right(&mut self) -> Self {
        let Subtree { start, middle, end } = self.get_root();
        let right = self.pack_subtree(middle..end);
        *self = self.pack_subtree(start..middle);
        right
    }

    /// In a loop of their own, the CPU overlaps these hashes.
    fn hash_stale_records(&mut self) {
        for index in 0..self.item_count() {
            let entry = self.entries[index];
            if entry.is_stale && entry.kind == ItemKind::Record {
                let hash = hash_leaf(self.get_key(index), self.get_payload(index));
                self.data[entry.get_hash_offset()..][..HASH_BYTES].copy_from_slice(&hash);
            }
        }
    }

    /// Returns the subtree of the items at `indexes`, whose own hashes are current, as a finished page.
    fn pack_subtree(&self, indexes: Range<usize>) -> Self {
        let mut packed = self.allocate_copy();
        packed.root_middle = Some(packed.push_subtree(self, indexes).middle as u8);
        packed.entries[0].common_bit_count = 0;
        packed
    }

    /// Returns [`Subtree::middle`] of the items at `indexes`.
    #[inline]
    fn find_middle(&self, indexes: Range<usize>) -> usize {
        // Packing the index below the length makes the search a branch-free minimum.
        let entries = self.entries[indexes.start + 1..indexes.end].iter().zip(1_u32..);
        let packed = entries.map(|(entry, index)| u32::from(entry.common_bit_count) << 16 | index);
        indexes.start + (packed.min().unwrap_or(0) & 0xffff) as usize
    }

    /// Returns the hash of the branch before the item at `middle`.
    #[inline]
    fn hash_children(&self, middle: usize, children: &[Hash; 2]) -> Hash {
        hash_branch_of_key(self.get_key(middle), self.entries[middle].common_bit_count, children)
    }

    /// Returns the hash of the subtree of the items at `indexes`, from their own hashes.
    fn compute_hash(&self, Range { start, end }: Range<usize>) -> Hash {
        if end - start == 1 {
            return *self.read_hash(self.entries[start].get_hash_offset());
        }
        let middle = self.find_middle(start..end);
        let children = [self.compute_hash(start..middle), self.compute_hash(middle..end)];
        self.hash_children(middle, &children)
    }

    /// Appends the subtree at `indexes` of `source` as blocks, and returns its indexes in this page.
    fn push_subtree(&mut self, source: &Self, indexes: Range<usize>) -> Subtree {
        let (start, entries) = (self.item_count(), &source.entries[indexes.clone()]);
        let (weight, is_stale) = entries.iter().fold((0, false), |(weight, is_stale), entry| {
            (weight + usize::from(entry.weight), is_stale | entry.is_stale)
        });
        let is_one_block = matches!(entries, [Entry { kind: ItemKind::Block, .. }]);
        if !is_one_block && (entries.len() == 1 || weight <= BLOCK_WEIGHT_MAX) {
            self.push_block(source, indexes, weight as u8);
            return Subtree { start, middle: start, end: start + 1 };
        }
        let middle = source.find_middle(indexes.clone());
        if is_one_block || !is_stale {
            let middle = start + middle - indexes.start;
            self.copy_items(source, indexes);
            self.entries[start].is_stale = false;
            return Subtree { start, middle, end: self.item_count() };
        }
        let left = self.push_subtree(source, indexes.start..middle);
        let right = self.push_subtree(source, middle..indexes.end);
        let hash = source.hash_children(middle, &[*self.get_hash(left), *self.get_hash(right)]);
        self.link_children(left, right, &hash)
    }

    fn link_children(&mut self, left: Subtree, right: Subtree, hash: &Hash) -> Subtree {
        let parent = Subtree { start: left.start, middle: right.start, end: right.end };
        self.entries[parent.middle].child_distances =
            [(parent.middle - left.middle) as u8, (right.middle - parent.middle) as u8];
        let offset = self.get_hash_offset(parent);
        self.data[offset..][..HASH_BYTES].copy_from_slice(hash);
        parent
    }

    /// Appends the items at `indexes` of `source`, which have this total `weight`, as one block.
    fn push_block(&mut self, source: &Self, indexes: Range<usize>, weight: u8) {
        let entries = &source.entries[indexes.clone()];
        let record_count = entries.iter().map(|entry| entry.record_count).sum();
        let entry = Entry { record_count, weight, is_stale: false, ..entries[0] };
        let prefix = source.compute_range_prefix(indexes.clone());
        let hash = source.compute_hash(indexes.clone());
        self.push_block_start(&prefix, &hash, entry);
        let mut codec = RecordCodec::new(prefix.first_key());
        indexes.for_each(|index| source.pack_item(index, &mut codec, &mut self.data));
    }

    /// Appends a block up to its packed records, which the caller appends to `data`. The hash of the
    /// branch before it is left zero.
    pub(super) fn push_block_start(&mut self, prefix: &Prefix, hash: &Hash, entry: Entry) {
        let (offset, bit_count) = (self.data.len() as u16, prefix.bit_count());
        self.entries.push(Entry { offset, bit_count, kind: ItemKind::Block, ..entry });
        self.data.extend_from_slice(prefix.as_bytes());
        self.data.extend_from_slice([*hash, [0; HASH_BYTES]].as_flattened());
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
}
