//! One immutable version of the state tree.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;

use super::node::{Node, RangeScan};
use super::prefix::get_bit;
use super::{DirtyBytes, EMPTY_ROOT, Editor, Key, PageAccess, PageError};
use crate::Hash;

/// An immutable, authenticated, ordered map. Cloning takes constant time, and versions share all
/// unchanged nodes.
#[derive(Clone)]
pub struct StateTree {
    pub(super) root_node: Option<Node>,
    pub(super) root_hash: Hash,
    pub(super) record_count: u64,
    pub(super) dirty_bytes: Arc<DirtyBytes>,
}

impl StateTree {
    /// Creates a tree without records.
    pub fn new() -> Self {
        let dirty_bytes = Arc::default();
        Self { root_node: None, root_hash: EMPTY_ROOT, record_count: 0, dirty_bytes }
    }

    /// The root hash, a function of the records alone.
    pub fn root(&self) -> Hash {
        self.root_hash
    }

    /// The number of records.
    pub fn record_count(&self) -> u64 {
        self.record_count
    }

    /// The gauge that this version shares with all versions that it was edited from or into.
    pub fn dirty_bytes(&self) -> &Arc<DirtyBytes> {
        &self.dirty_bytes
    }

    /// Returns the value of `key`. May block on a page read.
    pub fn get(&self, key: &Key) -> Result<Option<Bytes>, PageError> {
        self.get_with_access(key, PageAccess::Load)
    }

    /// Returns the value of `key`, reading a page only if `access` permits it.
    pub fn get_with_access(
        &self,
        key: &Key,
        access: PageAccess,
    ) -> Result<Option<Bytes>, PageError> {
        self.read_value(key, access, Bytes::copy_from_slice)
    }

    pub(super) fn read_value<T>(
        &self,
        key: &Key,
        access: PageAccess,
        reader: impl FnOnce(&[u8]) -> T,
    ) -> Result<Option<T>, PageError> {
        let Some(mut node) = self.root_node.as_ref() else { return Ok(None) };
        loop {
            match node {
                // A lookup of an absent kind of object ends near the root.
                Node::Branch(branch)
                    if branch.prefix.bit_count() >= 8 && branch.prefix.first_key()[0] != key[0] =>
                {
                    return Ok(None);
                }
                Node::Branch(branch) => {
                    node = &branch.children[get_bit(key, branch.prefix.bit_count())]
                }
                Node::Page(handle) if handle.summary().prefix.locate_key(key).is_ne() => {
                    return Ok(None);
                }
                Node::Page(handle) => {
                    return handle.read_page(access, |page| page.read_value(key, reader));
                }
                Node::Draft(page) => return Ok(page.read_value(key, reader)),
            }
        }
    }

    /// Returns the first `limit` records of `first..=last`, in key order. May block on page reads.
    pub fn scan(
        &self,
        first: &Key,
        last: &Key,
        limit: usize,
    ) -> Result<Vec<(Key, Bytes)>, PageError> {
        let mut records = Vec::new();
        let visitor = |key: &Key, value: &[u8]| records.push((*key, Bytes::copy_from_slice(value)));
        self.visit_range(first, last, limit, PageAccess::Load, visitor)?;
        Ok(records)
    }

    /// Passes the records of [`Self::scan`] to `visitor`, reading a page only if `access` permits it.
    pub fn visit_range(
        &self,
        first: &Key,
        last: &Key,
        limit: usize,
        access: PageAccess,
        visitor: impl FnMut(&Key, &[u8]),
    ) -> Result<(), PageError> {
        RangeScan { first, last, remaining_count: limit, access, visitor }
            .scan_tree(self.root_node.as_ref())
    }

    /// Starts a new version. This one does not change.
    pub fn edit(&self) -> Editor {
        Editor::new(self.clone())
    }
}

impl Default for StateTree {
    fn default() -> Self {
        Self::new()
    }
}

impl fmt::Debug for StateTree {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("StateTree")
            .field("root", &format_args!("{:02x?}", self.root_hash))
            .field("record_count", &self.record_count)
            .finish()
    }
}
