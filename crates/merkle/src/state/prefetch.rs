//! Loads the paths of many keys, in any number of trees, into the CPU cache together.
//!
//! One descent is a chain of dependent cache misses. Advancing several descents in turn lets the CPU
//! overlap their misses. This only reads memory, so it changes no result.

use super::block::prefetch_hot_block;
use super::cache_line::{prefetch_line, prefetch_slice};
use super::node::Node;
use super::page::ResidentPage;
use super::prefix::get_bit;
use super::{Key, StateTree};
use crate::Hash;

/// Enough descents that a node has arrived when its turn comes again.
const LANE_COUNT: usize = 48;

type Lane<'a> = (&'a Node, Key);

/// Prefetches the resident nodes that a proof of each key in its tree reads, and the block that
/// holds the key. It never blocks.
pub fn prefetch_paths<'a>(paths: impl IntoIterator<Item = (&'a StateTree, Key)>) {
    prefetch_in_lanes::<true>(paths);
}

/// Like [`prefetch_paths`], without the hashes, which a read of records does not need.
pub fn prefetch_records<'a>(paths: impl IntoIterator<Item = (&'a StateTree, Key)>) {
    prefetch_in_lanes::<false>(paths);
}

fn prefetch_in_lanes<'a, const HAS_HASHES: bool>(
    paths: impl IntoIterator<Item = (&'a StateTree, Key)>,
) {
    let mut lanes = Vec::with_capacity(LANE_COUNT);
    // Unlike a `for` loop, `for_each` compiles nested iterators to nested loops.
    paths.into_iter().for_each(|(tree, key)| {
        if let Some(root) = &tree.root_node {
            prefetch_node::<HAS_HASHES>(root);
            lanes.push((root, key));
        }
        if lanes.len() == LANE_COUNT {
            drain_lanes::<HAS_HASHES>(&mut lanes);
        }
    });
    drain_lanes::<HAS_HASHES>(&mut lanes);
}

impl StateTree {
    /// Asks the source to read the pages of `keys` that are not resident, and does not wait for it.
    pub fn read_ahead_pages(&self, keys: impl IntoIterator<Item = Key>) {
        for (node, _) in self.find_pages(keys, |_| {}) {
            if let Node::Page(handle) = node {
                handle.read_ahead();
            }
        }
    }

    /// Prefetches what a change to each key copies. Returns whether all their pages are resident.
    pub(super) fn prefetch_for_edit(&self, keys: impl IntoIterator<Item = Key>) -> bool {
        // Copying a branch increments the sibling's reference count. That is an atomic operation,
        // whose cache miss overlaps with no other.
        let lanes = self.find_pages(keys, |sibling| match sibling {
            Node::Branch(branch) => prefetch_line(&**branch),
            Node::Page(handle) => prefetch_line(&**handle),
            Node::Draft(_) => {}
        });
        let mut is_resident = true;
        for (node, _) in lanes {
            if let Node::Page(handle) = node {
                is_resident &= handle.prefetch_contents();
            }
        }
        is_resident
    }

    pub(super) fn find_pages(
        &self,
        keys: impl IntoIterator<Item = Key>,
        visit_sibling: impl Fn(&Node),
    ) -> Vec<Lane<'_>> {
        let Some(root) = &self.root_node else { return Vec::new() };
        let mut lanes = Vec::from_iter(keys.into_iter().map(|key| (root, key)));
        descend_to_pages::<true>(&mut lanes, visit_sibling);
        lanes
    }
}

fn drain_lanes<const HAS_HASHES: bool>(lanes: &mut Vec<Lane<'_>>) {
    descend_to_pages::<HAS_HASHES>(lanes, |_| {});
    // Taking a lock waits for all earlier loads, so every lock is taken before any page is read.
    let mut guards = [const { None }; LANE_COUNT];
    for (guard, (node, _)) in guards.iter_mut().zip(&*lanes) {
        if let Node::Page(handle) = node {
            *guard = handle.resident.try_read();
        }
    }
    let pages = guards.iter().zip(&*lanes);
    let pages = pages.filter_map(|(guard, (_, key))| Some((guard.as_deref()?.as_ref()?, key)));
    pages.clone().for_each(|(page, _)| page.prefetch_entries());
    let mut hashes = [None; LANE_COUNT];
    for (hash, (page, key)) in hashes.iter_mut().zip(pages) {
        *hash = Some(prefetch_block::<HAS_HASHES>(page, key)).filter(|_| HAS_HASHES);
    }
    hashes.into_iter().flatten().for_each(prefetch_hot_block);
    lanes.clear();
}

fn descend_to_pages<const HAS_HASHES: bool>(lanes: &mut [Lane<'_>], visit_sibling: impl Fn(&Node)) {
    let mut is_descending = true;
    while std::mem::take(&mut is_descending) {
        for (node, key) in &mut *lanes {
            let Node::Branch(branch) = node else { continue };
            let side = get_bit(key, branch.prefix.bit_count());
            visit_sibling(&branch.children[1 - side]);
            *node = &branch.children[side];
            is_descending = true;
            prefetch_node::<HAS_HASHES>(node);
        }
    }
}

#[inline(always)]
fn prefetch_node<const HAS_HASHES: bool>(node: &Node) {
    if let Node::Branch(branch) = node {
        if HAS_HASHES {
            prefetch_line(&branch.child_hashes);
        }
        prefetch_line(&branch.children);
        prefetch_line(&branch.prefix);
    } else if let Node::Page(handle) = node {
        handle.prefetch_fields();
    }
}

/// Returns the hash of the block, which is also only prefetched.
fn prefetch_block<'a, const HAS_HASHES: bool>(page: &'a ResidentPage, key: &Key) -> &'a Hash {
    let mut subtree = page.get_root();
    while !subtree.is_item() {
        let side = get_bit(key, page.get_bit_count(subtree));
        if HAS_HASHES {
            prefetch_slice(page.get_hash(page.get_child(subtree, 1 - side)));
            prefetch_line(page.get_key(page.get_child(subtree, side).start));
        }
        subtree = page.get_child(subtree, side);
    }
    prefetch_slice(page.get_key(subtree.start));
    prefetch_slice(page.get_payload(subtree.start));
    page.get_hash(subtree)
}
