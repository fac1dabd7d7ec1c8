//! A tree as a set of pages. A checkpoint stores only the pages; the branches are derived.

use std::sync::Arc;

use super::hashing::hash_branch;
use super::node::{Branch, Node};
use super::pool::{NodeId, Pool, PoolNode};
use super::prefix::get_bit;
use super::reclaim::prefetch_node;
use super::root::Root;
use super::{EMPTY_ROOT, Key, PageHandle, Prefix, StateTree};
use crate::Hash;

/// The pages by which two versions differ, each list in key order.
#[derive(Default)]
pub struct PageDiff {
    /// Pages of the new version only.
    pub added: Vec<Arc<PageHandle>>,
    /// Pages of the old version only.
    pub removed: Vec<Arc<PageHandle>>,
}

impl StateTree {
    /// Builds the tree that consists of `pages`, without reading them. Returns `None` unless their
    /// prefixes are disjoint and ascending.
    pub fn from_pages(pages: &[Arc<PageHandle>]) -> Option<Self> {
        let is_ordered = pages.is_sorted_by(|left, right| {
            left.summary().prefix.locate_key(right.summary().prefix.first_key()).is_gt()
        });
        is_ordered.then(|| {
            let (root_node, root_hash) = (!pages.is_empty()).then(|| build_subtree(pages)).unzip();
            let record_count = root_node.as_ref().map_or(0, Node::count_records);
            Self {
                root_node: root_node.map(Root::Packed),
                root_hash: root_hash.unwrap_or(EMPTY_ROOT),
                record_count,
                ..Self::new()
            }
        })
    }

    /// Compares this version's pages with those of `old`, which may be unrelated. Shared subtrees
    /// are skipped, so the time is proportional to the difference.
    ///
    /// # Panics
    /// If either tree is not [packed](Self::is_packed).
    pub fn diff_pages(&self, old: &Self) -> PageDiff {
        assert!(self.is_packed() && old.is_packed(), "only packed trees consist of pages");
        let mut diff = PageDiff::default();
        let mut old_stack = Vec::from_iter(old.find_packed_root());
        let mut new_stack = Vec::from_iter(self.find_packed_root());
        // Merges two pre-order traversals. The lower node cannot occur later in the other tree.
        loop {
            let is_old_lower = match (old_stack.last(), new_stack.last()) {
                (None, None) => return diff,
                (Some(old), Some(new)) if is_same_node(old, new) => {
                    old_stack.pop();
                    new_stack.pop();
                    continue;
                }
                (Some(old), Some(new)) => old.get_prefix() <= new.get_prefix(),
                (old, _) => old.is_some(),
            };
            if is_old_lower {
                advance_traversal(&mut old_stack, &mut diff.removed);
            } else {
                advance_traversal(&mut new_stack, &mut diff.added);
            }
        }
    }

    /// Returns the first `limit` pages whose key range ends at or after `first`, in key order. A page
    /// with unpacked changes is no longer a part of the tree.
    pub fn list_pages(&self, first: &Key, limit: usize) -> Vec<Arc<PageHandle>> {
        let mut pages = Vec::new();
        match &self.root_node {
            Some(Root::Pool(pool)) => return list_pool_pages(pool, pool.root.id, first, limit),
            Some(Root::Packed(node)) => append_pages(node, first, limit, &mut pages),
            None => {}
        }
        pages
    }
}

/// Like [`StateTree::list_pages`], below `root` of `pool`.
pub(super) fn list_pool_pages(
    pool: &Pool,
    root: NodeId,
    first: &Key,
    limit: usize,
) -> Vec<Arc<PageHandle>> {
    let (mut pages, mut stack) = (Vec::new(), vec![root]);
    while let Some(id) = stack.pop().filter(|_| pages.len() < limit) {
        match pool.get_node(id) {
            node @ PoolNode::Branch(branch)
                if pool.compute_prefix(node).locate_key(first).is_le() =>
            {
                stack.extend(branch.children.iter().rev());
            }
            PoolNode::Packed(node) => append_pages(node, first, limit, &mut pages),
            _ => {}
        }
    }
    pages
}

fn append_pages(root: &Node, first: &Key, limit: usize, pages: &mut Vec<Arc<PageHandle>>) {
    let mut stack = vec![root];
    while let Some(node) = stack.last().filter(|_| pages.len() < limit) {
        if pages.is_empty() && node.get_prefix().locate_key(first).is_gt() {
            stack.pop();
        } else {
            advance_traversal(&mut stack, pages);
        }
    }
}

/// Returns the root of `pages`, which must not be empty, and its hash.
fn build_subtree(pages: &[Arc<PageHandle>]) -> (Node, Hash) {
    let [first, .., last] = pages else {
        return (Node::Page(Arc::clone(&pages[0])), pages[0].summary().hash);
    };
    let prefix = Prefix::from_common_bits(
        first.summary().prefix.first_key(),
        last.summary().prefix.first_key(),
    );
    let middle = pages.partition_point(|page| {
        get_bit(page.summary().prefix.first_key(), prefix.bit_count()) == 0
    });
    let [left, right] = [&pages[..middle], &pages[middle..]].map(build_subtree);
    let branch = Branch { child_hashes: [left.1, right.1], children: [left.0, right.0], prefix };
    let hash = hash_branch(&prefix, &branch.child_hashes);
    (Node::Branch(Arc::new(branch)), hash)
}

fn is_same_node(left: &Node, right: &Node) -> bool {
    match (left, right) {
        (Node::Branch(left), Node::Branch(right)) => Arc::ptr_eq(left, right),
        (Node::Page(left), Node::Page(right)) => Arc::ptr_eq(left, right),
        _ => false,
    }
}

/// Replaces the top of `stack` with its children, or moves it to `pages`.
fn advance_traversal(stack: &mut Vec<&Node>, pages: &mut Vec<Arc<PageHandle>>) {
    match stack.pop().expect("the traversal has a next node") {
        Node::Branch(branch) => {
            stack.extend(branch.children.iter().rev().inspect(|it| prefetch_node(it)))
        }
        Node::Page(handle) => pages.push(Arc::clone(handle)),
    }
}
