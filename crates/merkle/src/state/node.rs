//! The nodes above the pages.

use std::sync::Arc;

use super::cache_line::prefetch_line;
use super::{PageHandle, Prefix};
use crate::Hash;

#[derive(Clone)]
pub(super) enum Node {
    Branch(Arc<Branch>),
    Page(Arc<PageHandle>),
}

// Field order keeps what a descent reads adjacent; the prefix's bits are rarely read.
#[repr(C)]
pub(super) struct Branch {
    /// Held by the parent, so that a proof never dereferences a sibling.
    pub(super) child_hashes: [Hash; 2],
    pub(super) children: [Node; 2],
    pub(super) prefix: Prefix,
}

impl Node {
    #[inline]
    pub(super) fn as_branch(&self) -> Option<&Branch> {
        if let Self::Branch(branch) = self { Some(branch) } else { None }
    }

    #[inline]
    pub(super) fn get_prefix(&self) -> &Prefix {
        match self {
            Self::Branch(branch) => &branch.prefix,
            Self::Page(handle) => &handle.summary().prefix,
        }
    }

    pub(super) fn count_records(&self) -> u64 {
        match self {
            Self::Branch(branch) => branch.children.iter().map(Self::count_records).sum(),
            Self::Page(handle) => u64::from(handle.summary().record_count),
        }
    }
}

/// The reference count shares a cache line with the first field.
#[inline(always)]
pub(super) fn prefetch_reference_count(node: &Node) {
    match node {
        Node::Branch(branch) => prefetch_line(&**branch),
        Node::Page(handle) => prefetch_line(&**handle),
    }
}
