//! Copy-on-write changes to a tree, hashed once for each batch.

use std::sync::Arc;

use bytes::Bytes;

use super::node::Node;
use super::page::ResidentPage;
use super::persistence::list_pool_pages;
use super::pool::{Edge, NodeId, Pool, PoolBranch, PoolNode};
use super::prefetch::{find_pool_pages, prefetch_for_edit};
use super::prefix::{KEY_BITS, compare_keys, count_common_bits, get_bit};
use super::read::{RangeScan, read_pool_value};
use super::root::Root;
use super::{
    DirtyBytes, KEY_MIN, Key, PageAccess, PageError, PageFormat, PageSummary, StateTree,
    VALUE_BYTES_MAX,
};

/// An edge of a new branch.
#[derive(Clone, Copy)]
struct Slot {
    /// The index among the new branches.
    branch: u32,
    side: u8,
    /// The number of leading key bits on which the descent to this edge depends.
    depth: u16,
}

const ROOT_SLOT: Slot = Slot { branch: 0, side: 0, depth: 0 };

/// A batch of changes. Reads see the changes made so far; dropping the editor discards them.
///
/// An access costs less the more leading bits its key shares with the last changed key. So records
/// that are inserted in key order build the tree from the bottom up.
///
/// Reads and changes may block on page reads. After an error a removal may be incomplete, so the
/// editor must be dropped.
pub struct Editor {
    pool: Pool,
    /// The first edges of the descent to `path_key`. It starts with [`ROOT_SLOT`].
    path: Vec<Slot>,
    path_key: Key,
    record_count: u64,
    dirty_bytes: Arc<DirtyBytes>,
}

impl Editor {
    pub(super) fn new(tree: &StateTree) -> Self {
        let mut path = Vec::with_capacity(64);
        path.push(ROOT_SLOT);
        Self {
            pool: match &tree.root_node {
                Some(Root::Pool(pool)) => pool.begin_next_version(),
                _ => Pool::begin_first_version(
                    tree.find_packed_root(),
                    tree.root_hash,
                    tree.pool_lengths,
                ),
            },
            path,
            path_key: KEY_MIN,
            record_count: tree.record_count,
            dirty_bytes: Arc::clone(&tree.dirty_bytes),
        }
    }

    /// Loads what changes to `keys` will read into the CPU cache, and overlaps the cache misses.
    /// It reads no page, and returns whether all pages of `keys` are resident.
    pub fn prefetch_keys(&self, keys: impl IntoIterator<Item = Key>) -> bool {
        prefetch_for_edit(&self.pool, self.get_child(ROOT_SLOT), keys)
    }

    /// See [`StateTree::read_ahead_pages`].
    pub fn read_ahead_pages(&self, keys: impl IntoIterator<Item = Key>) {
        find_pool_pages(&self.pool, self.get_child(ROOT_SLOT), keys).for_each(|it| it.read_ahead());
    }

    /// Returns the value of `key`.
    pub fn get(&self, key: &Key) -> Result<Option<Bytes>, PageError> {
        self.read_value(key, Bytes::copy_from_slice)
    }

    /// Calls `reader` with the value of `key`, without copying it.
    pub fn read_value<T>(
        &self,
        key: &Key,
        reader: impl FnOnce(&[u8]) -> T,
    ) -> Result<Option<T>, PageError> {
        let slot = self.path[self.count_shared_slots(count_common_bits(key, &self.path_key)) - 1];
        read_pool_value(&self.pool, self.get_child(slot), key, PageAccess::Load, reader)
    }

    /// Returns the first `limit` records of `first..=last`, in key order.
    pub fn scan(
        &self,
        first: &Key,
        last: &Key,
        limit: usize,
    ) -> Result<Vec<(Key, Bytes)>, PageError> {
        let mut records = Vec::new();
        let visitor = |key: &Key, value: &[u8]| records.push((*key, Bytes::copy_from_slice(value)));
        self.visit_range(first, last, limit, visitor)?;
        Ok(records)
    }

    /// Passes the records of [`Self::scan`] to `visitor`.
    pub fn visit_range(
        &self,
        first: &Key,
        last: &Key,
        limit: usize,
        visitor: impl FnMut(&Key, &[u8]),
    ) -> Result<(), PageError> {
        let bit_count =
            count_common_bits(first, last).min(count_common_bits(first, &self.path_key));
        let start = self.get_child(self.path[self.count_shared_slots(bit_count) - 1]);
        RangeScan { first, last, remaining_count: limit, access: PageAccess::Load, visitor }
            .scan_pool(&self.pool, start)
    }

    /// Unpacks the block of `key`, which the caller is about to change, so that no read of that block
    /// decodes it again. No record changes.
    pub fn unpack_block(&mut self, key: &Key) -> Result<(), PageError> {
        self.open_path(key).map(drop)
    }

    /// Inserts a record or replaces its value.
    ///
    /// # Panics
    /// If `value` is longer than [`VALUE_BYTES_MAX`].
    pub fn insert(&mut self, key: Key, value: &[u8]) -> Result<(), PageError> {
        let length = value.len();
        assert!(length <= VALUE_BYTES_MAX, "value has {length} bytes, limit is {VALUE_BYTES_MAX}");
        let (nearest, bit_count) = self.open_path(&key)?;
        if bit_count == KEY_BITS {
            let leaf = self.pool.replace_value(nearest, &key, value);
            self.set_child(self.get_last_slot(), leaf);
            return Ok(());
        }
        self.record_count += 1;
        let leaf = self.pool.push_leaf(&key, value, false);
        if nearest == NodeId::EMPTY {
            self.set_child(ROOT_SLOT, leaf);
            return Ok(());
        }
        self.path.truncate(self.count_shared_slots(bit_count));
        let (slot, side) = (self.get_last_slot(), get_bit(&key, bit_count));
        let mut edges = [self.get_branch_mut(slot).get_edge(slot.side.into()); 2];
        edges[side] = Edge::new(leaf);
        let key_line = leaf.as_leaf().expect("a leaf was pushed");
        let branch = self.pool.push_branch(PoolBranch::new(bit_count, key_line, edges));
        self.set_child(slot, branch);
        let branch = self.find_new_branch(branch).expect("a branch was pushed");
        self.path.push(Slot { branch, side: side as u8, depth: bit_count + 1 });
        Ok(())
    }

    /// Removes the record of `key`, and returns whether there was one.
    pub fn remove(&mut self, key: &Key) -> Result<bool, PageError> {
        // A removal that changes nothing must not copy a path or make a page dirty.
        Ok(self.read_value(key, |_| ())?.is_some() && self.remove_expected(key, key)? > 0)
    }

    /// Removes the records of `first..=last` and returns their count. Only the pages at the two
    /// ends of the range are read.
    pub fn remove_range(&mut self, first: &Key, last: &Key) -> Result<u64, PageError> {
        let mut has_record = false;
        self.visit_range(first, last, 1, |_, _| has_record = true)?;
        if has_record { self.remove_expected(first, last) } else { Ok(0) }
    }

    /// Like [`Self::remove_range`], without the search that keeps an empty range from making a page dirty.
    pub fn remove_expected(&mut self, first: &Key, last: &Key) -> Result<u64, PageError> {
        let removed_count = match compare_keys(first, last) {
            std::cmp::Ordering::Less => {
                self.limit_pool_size();
                self.path.truncate(1);
                self.remove_records(ROOT_SLOT, first, last)?
            }
            std::cmp::Ordering::Equal if self.open_path(first)?.1 == KEY_BITS => {
                self.set_child(self.get_last_slot(), NodeId::EMPTY);
                if let [.., parent_slot, slot] = self.path[..] {
                    self.remove_unary_branch(parent_slot, slot.branch);
                    self.path.pop();
                }
                1
            }
            _ => 0,
        };
        self.record_count -= removed_count;
        Ok(removed_count)
    }

    /// Rewrites the [plain](PageFormat::Plain) pages that intersect `first..=last` as packed pages,
    /// and merges them with their siblings. No record or hash changes.
    pub fn pack_plain_pages(&mut self, first: &Key, last: &Key) -> Result<(), PageError> {
        let mut next_key = Some(*first);
        while let Some(key) = next_key
            && let Some(page) =
                list_pool_pages(&self.pool, self.get_child(ROOT_SLOT), &key, 1).pop()
            && page.summary().prefix.first_key() <= last
        {
            let PageSummary { prefix, format, .. } = page.summary();
            if *format == PageFormat::Plain {
                self.open_path(prefix.first_key())?;
                let branches = self.pool.branches.tail_mut();
                self.path.iter().for_each(|it| branches[it.branch as usize].is_above_pages = false);
            }
            next_key = super::increment_key(&prefix.last_key());
        }
        Ok(())
    }

    /// Hashes every changed node once, and returns the new version, which is [packed](StateTree::pack).
    pub fn finish(mut self) -> StateTree {
        self.pack_pool()
    }

    /// Like [`Self::finish`], and leaves the changes unpacked, so that many versions share that work.
    pub fn finish_unpacked(mut self) -> StateTree {
        self.pool.finish_version();
        let Self { pool, record_count, dirty_bytes, .. } = self;
        let (root_hash, pool_lengths) = (pool.get_root_hash(), pool.get_lengths());
        let root_node = (record_count > 0).then(|| Root::Pool(Arc::new(pool)));
        StateTree { root_node, root_hash, record_count, dirty_bytes, pool_lengths }
    }

    fn pack_pool(&mut self) -> StateTree {
        self.pool.finish_version();
        StateTree::from_pool(&self.pool, self.record_count, &self.dirty_bytes)
    }

    #[inline]
    fn limit_pool_size(&mut self) {
        if self.pool.is_full() {
            std::hint::cold_path();
            *self = self.pack_pool().edit();
        }
    }

    #[inline]
    fn get_last_slot(&self) -> Slot {
        self.path[self.path.len() - 1]
    }

    /// Returns the length of the part of `path` that depends only on the first `bit_count` key bits.
    #[inline]
    fn count_shared_slots(&self, bit_count: u16) -> usize {
        1 + self.path.iter().rposition(|slot| slot.depth <= bit_count).unwrap_or(0)
    }

    #[inline]
    fn get_child(&self, slot: Slot) -> NodeId {
        let branches = &self.pool.branches;
        branches[branches.tail_start() + slot.branch as usize].children[usize::from(slot.side & 1)]
    }

    #[inline]
    fn get_branch_mut(&mut self, slot: Slot) -> &mut PoolBranch {
        &mut self.pool.branches.tail_mut()[slot.branch as usize]
    }

    #[inline]
    fn set_child(&mut self, slot: Slot, id: NodeId) {
        self.get_branch_mut(slot).children[usize::from(slot.side & 1)] = id;
    }

    /// Returns the index of `id` among the new branches, if it is one.
    #[inline]
    fn find_new_branch(&self, id: NodeId) -> Option<u32> {
        Some(id.as_branch()?.checked_sub(self.pool.branches.tail_start())? as u32)
    }

    /// Makes `path` the descent to `key`, and each branch on it new. Returns the node below it, which
    /// is empty, a leaf, or does not have the prefix of `key`, and the number of bits that they share.
    fn open_path(&mut self, key: &Key) -> Result<(NodeId, u16), PageError> {
        self.limit_pool_size();
        let shared_count = self.count_shared_slots(count_common_bits(key, &self.path_key));
        self.path.truncate(shared_count);
        self.path_key = *key;
        let (mut id, mut result) = (self.get_child(self.get_last_slot()), Ok(()));
        let key_line = loop {
            if let Some(index) = id.as_branch() {
                id = self.descend_branch(index, key);
            } else if let Some(key_line) = id.as_leaf() {
                break key_line;
            } else if id == NodeId::EMPTY {
                return Ok((id, 0));
            } else if result.is_ok() && self.needs_expansion(id, key) {
                result = self.pool.expand_node(id).map(|expanded| id = expanded);
                self.set_child(self.get_last_slot(), id);
            } else {
                let prefix = self.pool.compute_prefix(self.pool.get_node(id));
                break self.pool.push_key(prefix.first_key());
            }
        };
        // The descent compared no prefix, so only the key that it reached is known to have them.
        let branches = self.pool.branches.tail_mut();
        self.path[shared_count..]
            .iter()
            .for_each(|it| branches[it.branch as usize].key_line = key_line);
        result.map(|()| (id, count_common_bits(self.pool.get_key(key_line), key)))
    }

    /// Extends `path` through the branch at `index` or a new copy of it, and returns the next node.
    #[inline]
    fn descend_branch(&mut self, mut index: usize, key: &Key) -> NodeId {
        let branch = &self.pool.branches[index];
        let (side, depth) = (get_bit(key, branch.bit_count), branch.bit_count + 1);
        let (child, first_index) = (branch.children[side], self.pool.branches.tail_start());
        if index < first_index {
            index = self.pool.branches.len();
            let copy = self.pool.push_branch(*branch);
            self.set_child(self.get_last_slot(), copy);
        }
        self.path.push(Slot { branch: (index - first_index) as u32, side: side as u8, depth });
        child
    }

    /// A key outside the prefix of a page joins that page, so that it does not get one of its own.
    #[inline]
    fn needs_expansion(&self, id: NodeId, key: &Key) -> bool {
        match self.pool.get_node(id) {
            PoolNode::Packed(Node::Branch(branch)) => branch.prefix.locate_key(key).is_eq(),
            PoolNode::Subtree(page, subtree) if subtree.is_item() => {
                page.compute_prefix(subtree).locate_key(key).is_eq()
            }
            _ => true,
        }
    }

    /// Removes the records of `first..=last` below `slot`, and returns their count.
    fn remove_records(&mut self, slot: Slot, first: &Key, last: &Key) -> Result<u64, PageError> {
        let mut id = self.get_child(slot);
        if id == NodeId::EMPTY {
            return Ok(0);
        }
        let prefix = self.pool.compute_prefix(self.pool.get_node(id));
        if first <= prefix.first_key() && prefix.last_key() <= *last {
            self.set_child(slot, NodeId::EMPTY);
            return Ok(self.pool.count_records(id));
        }
        if !prefix.intersects_range(first, last) {
            return Ok(0);
        }
        let branch = loop {
            if let Some(branch) = self.find_new_branch(id) {
                break branch;
            }
            id = self.pool.expand_node(id)?;
            self.set_child(slot, id);
        };
        let key_line = self.pool.push_key(prefix.first_key());
        self.pool.branches.tail_mut()[branch as usize].key_line = key_line;
        let middle = *prefix.append_bit(1).first_key();
        let mut removed_count = 0;
        for side in (0..2).filter(|&side| if side == 0 { *first < middle } else { *last >= middle })
        {
            removed_count += self.remove_records(Slot { branch, side, depth: 0 }, first, last)?;
        }
        self.remove_unary_branch(slot, branch);
        Ok(removed_count)
    }

    /// If a child of the new `branch` below `slot` is empty, replaces the branch by its other child.
    fn remove_unary_branch(&mut self, slot: Slot, branch: u32) {
        let branch = &mut self.pool.branches.tail_mut()[branch as usize];
        if let Some(side) = branch.children.iter().position(|child| *child == NodeId::EMPTY) {
            let edge = branch.get_edge(1 - side);
            branch.children = [NodeId::EMPTY; 2];
            self.get_branch_mut(slot).set_edge(slot.side.into(), edge);
        }
    }
}

/// Builds one page of untrusted `records`. Returns `None` if there is none, a key is a duplicate, or
/// they exceed any page.
pub(super) fn build_page<'a>(
    records: impl IntoIterator<Item = (&'a Key, &'a [u8])>,
) -> Option<(ResidentPage, PageSummary)> {
    let mut editor = StateTree::new().edit();
    for (count, (key, value)) in (1..).zip(records) {
        let is_valid = value.len() <= VALUE_BYTES_MAX && !editor.pool.is_full();
        is_valid
            .then(|| editor.insert(*key, value))?
            .ok()
            .filter(|()| editor.record_count == count)?;
    }
    editor.pool.finish_version();
    editor.pool.pack_page()
}
