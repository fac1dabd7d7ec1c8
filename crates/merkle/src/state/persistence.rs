//! A tree as a set of pages. A checkpoint stores only the pages; the branches are derived.

use std::sync::Arc;

use super::node::Node;
use super::prefix::{count_common_bits, get_bit};
use super::reclaim::prefetch_node;
use super::{Editor, Key, PageHandle, StateTree};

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
            let root_node = (!pages.is_empty()).then(|| build_subtree(pages));
            let record_count = root_node.as_ref().map_or(0, Node::count_records);
            Editor::new(Self { root_node, record_count, ..Self::new() }).finish()
        })
    }

    /// Compares this version's pages with those of `old`, which may be unrelated. Shared subtrees
    /// are skipped, so the time is proportional to the difference.
    pub fn diff_pages(&self, old: &Self) -> PageDiff {
        let mut diff = PageDiff::default();
        let mut old_stack = Vec::from_iter(&old.root_node);
        let mut new_stack = Vec::from_iter(&self.root_node);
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

    /// Returns the first `limit` pages whose key range ends at or after `first`, in key order.
    pub fn list_pages(&self, first: &Key, limit: usize) -> Vec<Arc<PageHandle>> {
        let mut pages = Vec::new();
        let mut stack = Vec::from_iter(&self.root_node);
        while let Some(node) = stack.last().filter(|_| pages.len() < limit) {
            if pages.is_empty() && node.get_prefix().locate_key(first).is_gt() {
                stack.pop();
            } else {
                advance_traversal(&mut stack, &mut pages);
            }
        }
        pages
    }
}

fn build_subtree(pages: &[Arc<PageHandle>]) -> Node {
    let [first, .., last] = pages else { return Node::Page(Arc::clone(&pages[0])) };
    let bit_count =
        count_common_bits(first.summary().prefix.first_key(), last.summary().prefix.first_key());
    let middle =
        pages.partition_point(|page| get_bit(page.summary().prefix.first_key(), bit_count) == 0);
    Node::new_branch([build_subtree(&pages[..middle]), build_subtree(&pages[middle..])])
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
        Node::Draft(_) => unreachable!("a finished tree holds no draft"),
    }
}
