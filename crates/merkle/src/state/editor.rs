//! Copy-on-write changes to a tree, hashed once for each batch.

use std::mem;
use std::sync::Arc;

use bytes::Bytes;

use super::hashing::hash_branch;
use super::node::Node;
use super::page::Page;
use super::prefix::{count_common_bits, get_bit};
use super::{
    DirtyBytes, EMPTY_ROOT, Key, PAGE_BYTES, PageAccess, PageError, PageFormat, PageHandle,
    StateTree, VALUE_BYTES_MAX,
};
use crate::Hash;

/// Two pages that a removal leaves merge up to this size. The margin keeps alternating inserts and
/// removals from splitting and merging every time.
const MERGED_BYTES_MAX: usize = PAGE_BYTES * 3 / 4;
/// Counting an item as at least this size bounds the items of a merged page that is not yet packed.
const ITEM_BYTES_MIN: usize = 24;

/// A batch of changes. Reads see the changes made so far; dropping the editor discards them.
///
/// Every method except `finish` may block on page reads. After an error a removal may be
/// incomplete, so the editor must be dropped.
pub struct Editor {
    /// Its hashes are stale until `finish`.
    tree: StateTree,
}

impl Editor {
    pub(super) fn new(tree: StateTree) -> Self {
        Self { tree }
    }

    /// Loads what changes to `keys` will copy into the CPU cache, and overlaps the cache misses.
    /// It reads no page, and returns whether all pages of `keys` are resident.
    pub fn prefetch_keys(&self, keys: impl IntoIterator<Item = Key>) -> bool {
        self.tree.prefetch_for_edit(keys)
    }

    /// Returns the value of `key`.
    pub fn get(&self, key: &Key) -> Result<Option<Bytes>, PageError> {
        self.tree.get(key)
    }

    /// Calls `reader` with the value of `key`, without copying it.
    pub fn read_value<T>(
        &self,
        key: &Key,
        reader: impl FnOnce(&[u8]) -> T,
    ) -> Result<Option<T>, PageError> {
        self.tree.read_value(key, PageAccess::Load, reader)
    }

    /// Returns the first `limit` records of `first..=last`, in key order.
    pub fn scan(
        &self,
        first: &Key,
        last: &Key,
        limit: usize,
    ) -> Result<Vec<(Key, Bytes)>, PageError> {
        self.tree.scan(first, last, limit)
    }

    /// Unpacks the block of `key`, which the caller is about to change, so that no read of that block
    /// decodes it again. No record changes.
    pub fn unpack_block(&mut self, key: &Key) -> Result<(), PageError> {
        let Some(mut node) = self.tree.root_node.as_mut() else { return Ok(()) };
        while node.has_prefix_of(key) {
            let Node::Branch(branch) = node else {
                _ = make_draft(node)?.unpack_block_of(key);
                limit_draft_size(node);
                break;
            };
            let branch = Arc::make_mut(branch);
            let side = get_bit(key, branch.prefix.bit_count());
            branch.is_stale[side] = true;
            node = &mut branch.children[side];
        }
        Ok(())
    }

    /// Inserts a record or replaces its value.
    ///
    /// # Panics
    /// If `value` is longer than [`VALUE_BYTES_MAX`].
    pub fn insert(&mut self, key: Key, value: &[u8]) -> Result<(), PageError> {
        let length = value.len();
        assert!(length <= VALUE_BYTES_MAX, "value has {length} bytes, limit is {VALUE_BYTES_MAX}");
        let root = self.tree.root_node.get_or_insert_with(create_empty_node);
        self.tree.record_count += u64::from(insert_record(root, 0, &key, value)?);
        Ok(())
    }

    /// Removes the record of `key`, and returns whether there was one.
    pub fn remove(&mut self, key: &Key) -> Result<bool, PageError> {
        Ok(self.remove_range(key, key)? > 0)
    }

    /// Removes the records of `first..=last` and returns their count. Only the pages at the two
    /// ends of the range are read.
    pub fn remove_range(&mut self, first: &Key, last: &Key) -> Result<u64, PageError> {
        // A removal that changes nothing must not copy a path or make a page dirty.
        let mut has_record = false;
        self.tree.visit_range(first, last, 1, PageAccess::Load, |_, _| has_record = true)?;
        if has_record { self.remove_expected(first, last) } else { Ok(0) }
    }

    /// Like [`Self::remove_range`], without the search that keeps an empty range from making a page dirty.
    pub fn remove_expected(&mut self, first: &Key, last: &Key) -> Result<u64, PageError> {
        let Some(root) = self.tree.root_node.as_mut().filter(|_| first <= last) else {
            return Ok(0);
        };
        let removed_count =
            remove_existing_records(root, first, last, count_common_bits(first, last))?;
        self.tree.record_count -= removed_count;
        self.tree.root_node.take_if(|root| is_empty(root));
        Ok(removed_count)
    }

    /// Rewrites the [plain](PageFormat::Plain) pages that intersect `first..=last` as packed pages,
    /// and merges them with their siblings. No record or hash changes.
    pub fn pack_plain_pages(&mut self, first: &Key, last: &Key) -> Result<(), PageError> {
        self.tree.root_node.as_mut().map_or(Ok(()), |root| pack_plain_pages(root, first, last))
    }

    /// Hashes every changed node once, and returns the new version.
    pub fn finish(self) -> StateTree {
        let mut tree = self.tree;
        tree.root_hash =
            tree.root_node.as_mut().map_or(EMPTY_ROOT, |root| finish_node(root, &tree.dirty_bytes));
        tree
    }
}

fn create_empty_node() -> Node {
    Node::Draft(Box::default())
}

fn is_empty(node: &Node) -> bool {
    matches!(node, Node::Draft(page) if page.item_count() == 0)
}

/// Returns the mutable contents of `node`, which must not be a branch.
fn make_draft(node: &mut Node) -> Result<&mut Page, PageError> {
    if let Node::Page(handle) = node {
        let page = handle.read_page(PageAccess::Load, Page::copy_for_edit)?;
        handle.subtract_dirty_bytes();
        *node = Node::Draft(Box::new(page));
    }
    let Node::Draft(page) = node else { unreachable!("make_draft was called on a branch") };
    Ok(page)
}

/// Returns whether `key` is new. `key` shares its first `depth` bits with all keys of `node`.
fn insert_record(node: &mut Node, depth: u16, key: &Key, value: &[u8]) -> Result<bool, PageError> {
    let Node::Branch(branch) = node else {
        let is_new = make_draft(node)?.insert(key, value);
        limit_draft_size(node);
        return Ok(is_new);
    };
    let bit_count = branch.prefix.bit_count();
    if bit_count == depth || branch.prefix.locate_key(key).is_eq() {
        let side = get_bit(key, bit_count);
        let branch = Arc::make_mut(branch);
        branch.is_stale[side] = true;
        return insert_record(&mut branch.children[side], bit_count + 1, key, value);
    }
    let mut page = Box::<Page>::default();
    page.insert(key, value);
    let mut children = [Node::Draft(page), Node::Branch(Arc::clone(branch))];
    if branch.prefix.locate_key(key).is_gt() {
        children.reverse();
    }
    *node = Node::new_branch(children);
    Ok(true)
}

fn limit_draft_size(node: &mut Node) {
    if matches!(node, Node::Draft(page) if page.needs_finish()) {
        pack_draft(node);
    }
}

/// Packs `node` if it is a draft, and splits it until each part fits in a slot. A page splits at its
/// root branch, so an object spans pages only if it exceeds one by itself.
fn pack_draft(node: &mut Node) {
    let Node::Draft(page) = node else { return };
    page.finish();
    if !page.fits_in_slot() {
        let right = Box::new(page.split_off_right());
        let mut children = [Node::Draft(mem::take(page)), Node::Draft(right)];
        children.iter_mut().for_each(pack_draft);
        *node = Node::new_branch(children);
    }
}

fn pack_plain_pages(node: &mut Node, first: &Key, last: &Key) -> Result<(), PageError> {
    if !node.get_prefix().intersects_range(first, last) {
        return Ok(());
    }
    if let Node::Branch(branch) = node {
        let branch = Arc::make_mut(branch);
        branch.is_stale = [true; 2];
        branch.children.iter_mut().try_for_each(|child| pack_plain_pages(child, first, last))?;
        if !branch.children.iter().any(is_plain_page)
            && let Some(child) = take_only_child(&mut branch.children, PAGE_BYTES)?
        {
            *node = child;
        }
    } else if is_plain_page(node) {
        make_draft(node)?;
    }
    pack_draft(node);
    Ok(())
}

fn is_plain_page(node: &Node) -> bool {
    matches!(node, Node::Page(handle) if handle.summary().format == PageFormat::Plain)
}

/// Like [`remove_records`], for a `node` that has a record in the range. The bounds share their
/// first `common_bit_count` bits, so the branches above that depth need no key comparison.
fn remove_existing_records(
    node: &mut Node,
    first: &Key,
    last: &Key,
    common_bit_count: u16,
) -> Result<u64, PageError> {
    match node {
        Node::Branch(branch) if branch.prefix.bit_count() < common_bit_count => {
            let branch = Arc::make_mut(branch);
            let side = get_bit(first, branch.prefix.bit_count());
            branch.is_stale[side] = true;
            let removed_count =
                remove_existing_records(&mut branch.children[side], first, last, common_bit_count)?;
            if let Some(child) = take_only_child(&mut branch.children, MERGED_BYTES_MAX)? {
                *node = child;
            }
            Ok(removed_count)
        }
        _ => remove_records(node, first, last),
    }
}

/// Returns the number of records removed. Leaves an empty draft if no record remains.
fn remove_records(node: &mut Node, first: &Key, last: &Key) -> Result<u64, PageError> {
    let prefix = node.get_prefix();
    if first <= prefix.first_key() && prefix.last_key() <= *last {
        return Ok(mem::replace(node, create_empty_node()).count_records());
    }
    if !prefix.intersects_range(first, last) {
        return Ok(0);
    }
    let Node::Branch(branch) = node else {
        let removed_count = make_draft(node)?.remove_range(first, last);
        limit_draft_size(node);
        return Ok(removed_count as u64);
    };
    let branch = Arc::make_mut(branch);
    let right_prefix = prefix.append_bit(1);
    let is_affected = [first < right_prefix.first_key(), last >= right_prefix.first_key()];
    let mut removed_count = 0;
    for side in (0..2).filter(|&side| is_affected[side]) {
        branch.is_stale[side] = true;
        removed_count += remove_records(&mut branch.children[side], first, last)?;
    }
    if let Some(child) = take_only_child(&mut branch.children, MERGED_BYTES_MAX)? {
        *node = child;
    }
    Ok(removed_count)
}

/// Merges `children` if they are pages of at most `merged_bytes_max` together. If one is then empty,
/// returns the other, which replaces their branch.
fn take_only_child(
    children: &mut [Node; 2],
    merged_bytes_max: usize,
) -> Result<Option<Node>, PageError> {
    if children.iter().all(|child| child.as_branch().is_none() && !is_empty(child))
        && children.iter().map(compute_encoded_bytes_min).sum::<usize>() <= merged_bytes_max
        && children.iter().map(estimate_encoded_bytes).sum::<usize>() <= merged_bytes_max
    {
        let [left, right] = children;
        make_draft(left)?.append_sibling(&mem::take(make_draft(right)?));
    }
    let empty_side = children.iter().position(is_empty);
    Ok(empty_side.map(|side| mem::replace(&mut children[1 - side], create_empty_node())))
}

/// Returns a lower bound of [`estimate_encoded_bytes`] that reads no item.
fn compute_encoded_bytes_min(node: &Node) -> usize {
    match node {
        Node::Draft(page) => page.compute_encoded_bytes_min(),
        _ => estimate_encoded_bytes(node),
    }
}

fn estimate_encoded_bytes(node: &Node) -> usize {
    match node {
        Node::Page(handle) => usize::from(handle.summary().encoded_bytes),
        Node::Draft(page) => page.count_encoded_bytes().max(page.item_count() * ITEM_BYTES_MIN),
        Node::Branch(_) => unreachable!("a branch has no encoding"),
    }
}

fn finish_node(node: &mut Node, dirty_bytes: &Arc<DirtyBytes>) -> Hash {
    pack_draft(node);
    match node {
        Node::Branch(branch) => {
            if branch.is_stale != [false; 2] {
                let branch = Arc::get_mut(branch).expect("only the editor holds a stale branch");
                for side in 0..2 {
                    if mem::take(&mut branch.is_stale[side]) {
                        branch.child_hashes[side] =
                            finish_node(&mut branch.children[side], dirty_bytes);
                    }
                }
            }
            hash_branch(&branch.prefix, &branch.child_hashes)
        }
        Node::Page(handle) => handle.summary().hash,
        Node::Draft(page) => {
            let handle = PageHandle::new_dirty(mem::take(&mut **page), dirty_bytes);
            let hash = handle.summary().hash;
            *node = Node::Page(Arc::new(handle));
            hash
        }
    }
}
