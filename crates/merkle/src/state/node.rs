//! The nodes above the pages, and range reads through them.

use std::ops::Deref;
use std::sync::Arc;

use super::page::Page;
use super::prefix::{count_common_bits, get_bit};
use super::{Key, PageAccess, PageError, PageHandle, Prefix};
use crate::Hash;

#[derive(Clone)]
pub(super) enum Node {
    Branch(Arc<Branch>),
    Page(Arc<PageHandle>),
    /// A page that an editor is changing. A finished tree holds none.
    Draft(Box<Page>),
}

#[derive(Clone)]
// Field order keeps what a descent reads adjacent; the prefix's bits are rarely read.
#[repr(C)]
pub(super) struct Branch {
    /// Held by the parent, so that a proof never dereferences a sibling.
    pub(super) child_hashes: [Hash; 2],
    pub(super) children: [Node; 2],
    /// Which of `child_hashes` must be recomputed. All false in a finished tree.
    pub(super) is_stale: [bool; 2],
    pub(super) prefix: Prefix,
}

impl Node {
    /// Joins two subtrees with disjoint prefixes, given in key order.
    pub(super) fn new_branch(children: [Node; 2]) -> Self {
        let [left, right] = children.each_ref().map(Node::get_prefix);
        let prefix = Prefix::from_common_bits(left.first_key(), right.first_key());
        let branch = Branch { child_hashes: [[0; 32]; 2], children, is_stale: [true; 2], prefix };
        Self::Branch(Arc::new(branch))
    }

    #[inline]
    pub(super) fn as_branch(&self) -> Option<&Branch> {
        if let Self::Branch(branch) = self { Some(branch) } else { None }
    }

    pub(super) fn get_prefix(&self) -> Prefix {
        match self {
            Self::Branch(branch) => branch.prefix,
            Self::Page(handle) => handle.summary().prefix,
            Self::Draft(page) => page.compute_prefix(),
        }
    }

    /// Returns whether `key` has the prefix of this node.
    #[inline]
    pub(super) fn has_prefix_of(&self, key: &Key) -> bool {
        match self {
            Self::Branch(branch) => branch.prefix.locate_key(key).is_eq(),
            _ => self.get_prefix().locate_key(key).is_eq(),
        }
    }

    #[inline]
    pub(super) fn intersects_range(&self, first: &Key, last: &Key) -> bool {
        match self {
            Self::Branch(branch) => branch.prefix.intersects_range(first, last),
            Self::Page(handle) => handle.summary().prefix.intersects_range(first, last),
            Self::Draft(page) => page.compute_prefix().intersects_range(first, last),
        }
    }

    pub(super) fn count_records(&self) -> u64 {
        match self {
            Self::Branch(branch) => branch.children.iter().map(Self::count_records).sum(),
            Self::Page(handle) => u64::from(handle.summary().record_count),
            Self::Draft(page) => page.count_records() as u64,
        }
    }
}

/// Calls `visitor` with the first `remaining_count` records of `first..=last`, in key order.
pub(super) struct RangeScan<'a, V> {
    pub(super) first: &'a Key,
    pub(super) last: &'a Key,
    pub(super) remaining_count: usize,
    pub(super) access: PageAccess,
    pub(super) visitor: V,
}

impl<V: FnMut(&Key, &[u8])> RangeScan<'_, V> {
    pub(super) fn scan_tree(mut self, root: Option<&Node>) -> Result<(), PageError> {
        let Some(mut node) = root.filter(|_| self.first <= self.last) else { return Ok(()) };
        // While both bounds take the same side, a descent needs no key comparison.
        let common_bit_count = count_common_bits(self.first, self.last);
        while let Node::Branch(branch) = node
            && branch.prefix.bit_count() < common_bit_count
        {
            node = &branch.children[get_bit(self.first, branch.prefix.bit_count())];
        }
        self.scan_node(node)
    }

    fn scan_node(&mut self, node: &Node) -> Result<(), PageError> {
        if self.remaining_count == 0 || !node.intersects_range(self.first, self.last) {
            return Ok(());
        }
        match node {
            Node::Branch(branch) => {
                self.scan_node(&branch.children[0])?;
                self.scan_node(&branch.children[1])?;
            }
            Node::Page(handle) => handle.read_page(self.access, |page| self.scan_page(page))?,
            Node::Draft(page) => self.scan_page(page),
        }
        Ok(())
    }

    fn scan_page(&mut self, page: &Page<impl Deref<Target = [u8]>>) {
        self.remaining_count -=
            page.visit_range(self.first, self.last, self.remaining_count, &mut self.visitor);
    }
}
