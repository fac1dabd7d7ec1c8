//! Loads the paths of many keys, in any number of trees, into the CPU cache together.
//!
//! One descent is a chain of dependent cache misses. Advancing several descents in turn lets the CPU
//! overlap their misses. This only reads memory, so it changes no result.

use std::sync::Arc;

use super::block::prefetch_hot_block;
use super::cache_line::{prefetch_line, prefetch_slice};
use super::node::{Node, prefetch_reference_count};
use super::page::{ResidentPage, Subtree};
use super::pool::{NodeId, Pool, PoolNode};
use super::prefix::get_bit;
use super::root::Root;
use super::{Key, PageHandle, StateTree};
use crate::Hash;

/// Enough descents that a node has arrived when its turn comes again.
const LANE_COUNT: usize = 48;

/// What a descent is for, which decides what it prefetches.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    Records,
    Proof,
    Edit,
}

/// The node that a descent has reached.
#[derive(Clone, Copy)]
enum Position<'a> {
    Packed(&'a Node),
    /// A tree's pool, whose fields are prefetched.
    PoolRoot(&'a Pool),
    Pooled(&'a Pool, NodeId),
    /// A subtree of an opened page, whose entries are prefetched.
    Opened(&'a Pool, NodeId),
    Leaf,
}

type Lane<'a> = (Position<'a>, Key);

/// Prefetches the resident nodes that a proof of each key in its tree reads, and the block that
/// holds the key. It never blocks.
pub fn prefetch_paths<'a>(paths: impl IntoIterator<Item = (&'a StateTree, Key)>) {
    prefetch_in_lanes(list_lanes(paths), Purpose::Proof);
}

/// Like [`prefetch_paths`], without the hashes, which a read of records does not need.
pub fn prefetch_records<'a>(paths: impl IntoIterator<Item = (&'a StateTree, Key)>) {
    prefetch_in_lanes(list_lanes(paths), Purpose::Records);
}

/// Prefetches what a change to each of `keys` below `root` reads. Returns whether all their pages
/// are resident.
pub(super) fn prefetch_for_edit(
    pool: &Pool,
    root: NodeId,
    keys: impl IntoIterator<Item = Key>,
) -> bool {
    prefetch_in_lanes(
        keys.into_iter().map(|key| (Position::Pooled(pool, root), key)),
        Purpose::Edit,
    )
}

fn list_lanes<'a>(
    paths: impl IntoIterator<Item = (&'a StateTree, Key)>,
) -> impl Iterator<Item = Lane<'a>> {
    paths.into_iter().filter_map(|(tree, key)| {
        let position = match tree.root_node.as_ref()? {
            Root::Packed(node) => {
                prefetch_node(node, Purpose::Proof);
                Position::Packed(node)
            }
            Root::Pool(pool) => {
                pool.prefetch_fields();
                Position::PoolRoot(pool)
            }
        };
        Some((position, key))
    })
}

#[inline(always)]
fn prefetch_in_lanes<'a>(descents: impl Iterator<Item = Lane<'a>>, purpose: Purpose) -> bool {
    let (mut lanes, mut is_resident) = (Vec::with_capacity(LANE_COUNT), true);
    // Unlike a `for` loop, `for_each` compiles nested iterators to nested loops.
    descents.for_each(|lane| {
        lanes.push(lane);
        if lanes.len() == LANE_COUNT {
            is_resident &= drain_lanes(&mut lanes, purpose);
        }
    });
    drain_lanes(&mut lanes, purpose) && is_resident
}

impl StateTree {
    /// Asks the source to read the pages of `keys` that are not resident, and does not wait for it.
    pub fn read_ahead_pages(&self, keys: impl IntoIterator<Item = Key>) {
        self.find_pages(keys).for_each(|handle| handle.read_ahead());
    }

    /// Lists the page of each of `keys`, unless the pool holds that part of the tree.
    pub(super) fn find_pages(
        &self,
        keys: impl IntoIterator<Item = Key>,
    ) -> impl Iterator<Item = &Arc<PageHandle>> {
        find_lane_pages(list_lanes(keys.into_iter().map(|key| (self, key))).collect())
    }
}

/// Like [`StateTree::find_pages`], below `root` of `pool`.
pub(super) fn find_pool_pages(
    pool: &Pool,
    root: NodeId,
    keys: impl IntoIterator<Item = Key>,
) -> impl Iterator<Item = &Arc<PageHandle>> {
    find_lane_pages(keys.into_iter().map(|key| (Position::Pooled(pool, root), key)).collect())
}

fn find_lane_pages(mut lanes: Vec<Lane<'_>>) -> impl Iterator<Item = &Arc<PageHandle>> {
    lanes.chunks_mut(LANE_COUNT).for_each(|lanes| descend_to_pages(lanes, Purpose::Proof));
    lanes.into_iter().filter_map(|(position, _)| match position {
        Position::Packed(Node::Page(handle)) => Some(handle),
        _ => None,
    })
}

/// Returns whether all pages of `lanes` are resident.
fn drain_lanes(lanes: &mut Vec<Lane<'_>>, purpose: Purpose) -> bool {
    descend_to_pages(lanes, purpose);
    // Taking a lock waits for all earlier loads, so every lock is taken before any page is read.
    let (mut guards, mut is_resident) = ([const { None }; LANE_COUNT], true);
    for (guard, (position, _)) in guards.iter_mut().zip(&*lanes) {
        if let Position::Packed(Node::Page(handle)) = position {
            *guard = handle.resident.try_read().filter(|page| page.is_some());
            is_resident &= guard.is_some();
        }
    }
    let pages = guards.iter().map(|guard| guard.as_deref().and_then(Option::as_ref));
    pages.clone().take(lanes.len()).flatten().for_each(ResidentPage::prefetch_entries);
    let mut hashes = [None; LANE_COUNT];
    for (((position, key), page), hash) in lanes.iter().zip(pages).zip(&mut hashes) {
        let subtree = match *position {
            Position::Opened(pool, id) if let PoolNode::Subtree(page, it) = pool.get_node(id) => {
                Some((page, it))
            }
            _ => page.map(|page| (page, page.get_root())),
        };
        *hash = subtree.map(|(page, subtree)| prefetch_block(page, subtree, key, purpose));
    }
    if purpose == Purpose::Proof {
        hashes[..lanes.len()].iter().flatten().for_each(|hash| prefetch_hot_block(hash));
    }
    lanes.clear();
    is_resident
}

fn descend_to_pages(lanes: &mut [Lane<'_>], purpose: Purpose) {
    let mut is_descending = true;
    while std::mem::take(&mut is_descending) {
        for (position, key) in &mut *lanes {
            *position = match *position {
                Position::Packed(Node::Branch(branch)) => {
                    let side = get_bit(key, branch.prefix.bit_count());
                    if purpose == Purpose::Edit {
                        // Expanding a branch increments the sibling's reference count. That is an atomic
                        // operation, whose cache miss overlaps with no other.
                        prefetch_reference_count(&branch.children[1 - side]);
                    }
                    prefetch_node(&branch.children[side], purpose);
                    Position::Packed(&branch.children[side])
                }
                Position::PoolRoot(pool) => {
                    pool.prefetch_node(pool.root.id);
                    Position::Pooled(pool, pool.root.id)
                }
                Position::Pooled(pool, id) => descend_pool_node(pool, id, key, purpose),
                _ => continue,
            };
            is_descending = true;
        }
    }
}

#[inline(always)]
fn descend_pool_node<'a>(pool: &'a Pool, id: NodeId, key: &Key, purpose: Purpose) -> Position<'a> {
    if let Some(index) = id.as_branch() {
        let branch = &pool.branches[index];
        let child = branch.children[get_bit(key, branch.bit_count)];
        pool.prefetch_node(child);
        if purpose == Purpose::Proof {
            prefetch_line(pool.get_key(branch.key_line));
        }
        Position::Pooled(pool, child)
    } else if let Some(page) = pool.find_opened_page(id) {
        page.prefetch_entries();
        Position::Opened(pool, id)
    } else if let PoolNode::Packed(node) = pool.get_node(id) {
        prefetch_node(node, purpose);
        Position::Packed(node)
    } else {
        Position::Leaf
    }
}

#[inline(always)]
fn prefetch_node(node: &Node, purpose: Purpose) {
    match node {
        Node::Branch(branch) => {
            if purpose != Purpose::Records {
                prefetch_line(&branch.child_hashes);
            }
            prefetch_line(&branch.children);
            prefetch_line(&branch.prefix);
        }
        Node::Page(handle) => handle.prefetch_fields(),
    }
}

/// Returns the hash of the block, which is also only prefetched.
#[inline(always)]
fn prefetch_block<'a>(
    page: &'a ResidentPage,
    mut subtree: Subtree,
    key: &Key,
    purpose: Purpose,
) -> &'a Hash {
    while !subtree.is_item() {
        let side = get_bit(key, page.get_bit_count(subtree));
        if purpose != Purpose::Records {
            prefetch_slice(page.get_hash(page.get_child(subtree, 1 - side)));
            prefetch_line(page.get_key(page.get_child(subtree, side).start));
        }
        subtree = page.get_child(subtree, side);
    }
    prefetch_slice(page.get_key(subtree.start));
    prefetch_slice(page.get_payload(subtree.start));
    page.get_hash(subtree)
}
