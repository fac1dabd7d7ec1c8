//! Recomputes the hashes that an editor made stale.
//!
//! One traversal queues them, so that all paths are hashed together in parallel lanes. A second
//! traversal, in the same order, stores the results.

use std::mem;
use std::sync::Arc;

use super::hash_queue::{DeferredHash, HashQueue, RecordedHashes, SUBTREE_NODES_MAX};
use super::node::{Branch, Node};
use super::{DirtyBytes, PageHandle};
use crate::Hash;

/// The initial capacity of the queue. A single write changes fewer nodes.
const INITIAL_NODE_COUNT: usize = 64;

/// Turns each draft below `root` into a dirty page, and returns the root's hash.
pub(super) fn finish_tree(root: &mut Node, dirty_bytes: &Arc<DirtyBytes>) -> Hash {
    let mut queue = HashQueue::new_recording(INITIAL_NODE_COUNT);
    queue_node(root, &mut queue, dirty_bytes);
    queue.drain_hashes(0, |hashes| store_node(root, hashes, dirty_bytes))
}

fn queue_node(
    node: &mut Node,
    queue: &mut HashQueue,
    dirty_bytes: &Arc<DirtyBytes>,
) -> DeferredHash<'static> {
    let branch = match node {
        Node::Branch(branch) => branch,
        Node::Page(handle) => return queue.push_hash(&handle.summary().hash),
        Node::Draft(page) => return page.queue_hashes(queue),
    };
    let (left, right) = get_stale_branch(branch).map_or((None, None), |branch| {
        (queue_child(branch, 0, queue, dirty_bytes), queue_child(branch, 1, queue, dirty_bytes))
    });
    let left = left.unwrap_or(DeferredHash::Known(&branch.child_hashes[0]));
    let right = right.unwrap_or(DeferredHash::Known(&branch.child_hashes[1]));
    queue.queue_branch(branch.prefix.first_key(), branch.prefix.bit_count(), (0, left), right)
}

/// Returns `None` if `branch` holds the child's current hash. A large subtree is finished at once,
/// which bounds the queue.
#[inline]
fn queue_child(
    branch: &mut Branch,
    side: usize,
    queue: &mut HashQueue,
    dirty_bytes: &Arc<DirtyBytes>,
) -> Option<DeferredHash<'static>> {
    if !branch.is_stale[side] {
        return None;
    }
    let (child, start) = (&mut branch.children[side], queue.len());
    let hash = queue_node(child, queue, dirty_bytes);
    if queue.len() - start < SUBTREE_NODES_MAX {
        return Some(hash);
    }
    branch.child_hashes[side] =
        queue.drain_hashes(start, |hashes| store_node(child, hashes, dirty_bytes));
    branch.is_stale[side] = false;
    None
}

fn store_node(node: &mut Node, hashes: &mut RecordedHashes, dirty_bytes: &Arc<DirtyBytes>) -> Hash {
    match node {
        Node::Branch(branch) => {
            if let Some(branch) = get_stale_branch(branch) {
                for side in 0..2 {
                    if mem::take(&mut branch.is_stale[side]) {
                        branch.child_hashes[side] =
                            store_node(&mut branch.children[side], hashes, dirty_bytes);
                    }
                }
            }
            hashes.take_hash()
        }
        Node::Page(_) => hashes.take_hash(),
        Node::Draft(page) => {
            page.store_hashes(hashes);
            let handle = PageHandle::new_dirty(mem::take(&mut **page), dirty_bytes);
            let hash = handle.summary().hash;
            *node = Node::Page(Arc::new(handle));
            hash
        }
    }
}

fn get_stale_branch(branch: &mut Arc<Branch>) -> Option<&mut Branch> {
    (branch.is_stale != [false; 2])
        .then(|| Arc::get_mut(branch).expect("only the editor holds a stale branch"))
}
