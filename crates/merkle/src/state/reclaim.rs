//! Frees replaced versions together.
//!
//! Dropping one version follows its path, and waits for a cache miss at each reference count. In
//! breadth-first order over several versions, each node is prefetched while others are dropped.

use std::collections::VecDeque;
use std::sync::Arc;

use super::StateTree;
use super::cache_line::prefetch_line;
use super::node::{Node, prefetch_reference_count};
use super::pool::Pool;
use super::root::Root;

/// Drops `trees`. This has the effect of dropping each, in less time.
pub fn drop_trees(trees: impl IntoIterator<Item = StateTree>) {
    let (mut queue, mut unused_pages) = (VecDeque::with_capacity(64), Vec::with_capacity(32));
    queue.extend(trees.into_iter().filter_map(|tree| tree.root_node).inspect(prefetch_root));
    while let Some(node) = queue.pop_front() {
        match node {
            Root::Packed(Node::Branch(branch)) => {
                // The block is about to be reused for the copy of another branch.
                prefetch_line(&branch.prefix.first_key()[super::KEY_BYTES - 1]);
                if let Some(branch) = Arc::into_inner(branch) {
                    queue.extend(
                        branch.children.into_iter().inspect(prefetch_node).map(Root::Packed),
                    );
                }
            }
            Root::Packed(Node::Page(handle)) if Arc::strong_count(&handle) == 1 => {
                handle.prefetch_for_drop();
                unused_pages.push(handle);
            }
            Root::Packed(Node::Page(_)) => {}
            Root::Pool(pool) => Arc::into_inner(pool).iter().for_each(Pool::prefetch_for_drop),
        }
    }
    for handle in &unused_pages {
        handle.resident.read().iter().for_each(|page| page.prefetch_heap_headers());
    }
}

fn prefetch_root(root: &Root) {
    match root {
        Root::Packed(node) => prefetch_node(node),
        Root::Pool(pool) => prefetch_line(&**pool),
    }
}

/// Prefetches the reference count, and any children.
pub(super) fn prefetch_node(node: &Node) {
    prefetch_reference_count(node);
    node.as_branch().into_iter().for_each(|branch| prefetch_line(&branch.children));
}
