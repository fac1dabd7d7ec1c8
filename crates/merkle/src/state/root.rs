//! The top node of a version of the tree.

use std::sync::Arc;

use super::node::Node;
use super::pool::Pool;

#[derive(Clone)]
pub(super) enum Root {
    /// All records are in pages.
    Packed(Node),
    Pool(Arc<Pool>),
}

impl Root {
    pub(super) fn as_packed(&self) -> Option<&Node> {
        if let Self::Packed(node) = self { Some(node) } else { None }
    }
}
