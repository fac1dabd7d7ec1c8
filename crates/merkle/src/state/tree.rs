//! One immutable version of the state tree.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;

use super::node::Node;
use super::pool::{Pool, PoolLengths};
use super::read::{RangeScan, read_pool_value, read_value};
use super::root::Root;
use super::{DirtyBytes, EMPTY_ROOT, Editor, Key, PageAccess, PageError};
use crate::Hash;

/// An immutable, authenticated, ordered map. Cloning takes constant time, and versions share all
/// unchanged nodes.
#[derive(Clone)]
pub struct StateTree {
    pub(super) root_node: Option<Root>,
    pub(super) root_hash: Hash,
    pub(super) record_count: u64,
    pub(super) dirty_bytes: Arc<DirtyBytes>,
    pub(super) pool_lengths: PoolLengths,
}

impl StateTree {
    /// Creates a tree without records.
    pub fn new() -> Self {
        let (dirty_bytes, pool_lengths) = Default::default();
        Self { root_node: None, root_hash: EMPTY_ROOT, record_count: 0, dirty_bytes, pool_lengths }
    }

    /// Packs the finished `pool`, which has `record_count` records.
    pub(super) fn from_pool(pool: &Pool, record_count: u64, dirty_bytes: &Arc<DirtyBytes>) -> Self {
        Self {
            root_node: pool.pack_tree(dirty_bytes).map(Root::Packed),
            root_hash: pool.get_root_hash(),
            record_count,
            dirty_bytes: Arc::clone(dirty_bytes),
            pool_lengths: pool.get_lengths(),
        }
    }

    /// Returns the root, unless the tree is empty or not packed.
    pub(super) fn find_packed_root(&self) -> Option<&Node> {
        self.root_node.as_ref()?.as_packed()
    }

    /// Returns whether all records are in pages. See [`Editor::finish_unpacked`].
    pub fn is_packed(&self) -> bool {
        !matches!(self.root_node, Some(Root::Pool(_)))
    }

    /// Returns whether so much is unpacked that [`Self::edit`] would pack it first.
    pub fn is_pack_due(&self) -> bool {
        matches!(&self.root_node, Some(Root::Pool(pool)) if pool.is_pack_due())
    }

    /// Returns an equal tree whose records are all in pages. Each call creates new pages for the
    /// unpacked records, so later versions should descend from the result. It never blocks.
    #[must_use]
    pub fn pack(&self) -> Self {
        match &self.root_node {
            Some(Root::Pool(pool)) => Self::from_pool(pool, self.record_count, &self.dirty_bytes),
            _ => self.clone(),
        }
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
        let reader = Bytes::copy_from_slice;
        match &self.root_node {
            None => Ok(None),
            Some(Root::Packed(node)) => read_value(node, key, access, reader),
            Some(Root::Pool(pool)) => read_pool_value(pool, pool.root.id, key, access, reader),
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
        let mut scan = RangeScan { first, last, remaining_count: limit, access, visitor };
        match &self.root_node {
            Some(Root::Packed(node)) => scan.scan_tree(node),
            Some(Root::Pool(pool)) if limit > 0 => scan.scan_pool(pool, pool.root.id),
            _ => Ok(()),
        }
    }

    /// Starts a new version. This one does not change.
    pub fn edit(&self) -> Editor {
        if self.is_pack_due() { Editor::new(&self.pack()) } else { Editor::new(self) }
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
