//! The pool: the recently changed part of a tree, unpacked, with one node for each branch and record.
//!
//! A change appends copies of the nodes on its path, so successive versions share the pool's arrays,
//! and no node has an allocation or a reference count. Replaced nodes stay until the pool is
//! [packed](pack) into pages, which then happens once for many changes. Unchanged subtrees remain
//! packed: the pool refers to nodes above the pages, and to parts of the pages that it has *opened*.
//! See `journal/write-pool.md`.

mod expand;
mod hash;
mod pack;

use freshledger_allocator::AppendVec;
use freshledger_proof::compute_padded_length;

use super::cache_line::{prefetch_line, prefetch_slice};
use super::node::{Node, prefetch_reference_count};
use super::page::{ResidentPage, Subtree};
use super::prefix::KEY_BITS;
use super::{EMPTY_ROOT, KEY_BYTES, Key, Prefix};
use crate::Hash;

/// A pool is packed between two batches once it takes this much memory with its opened pages.
const PACK_DUE_BYTES: usize = 3 << 20;
/// At this size it is packed within a batch. One more change then fits in the fields of a [`NodeId`].
const POOL_BYTES_MAX: usize = 3_584 << 10;
/// Counting an opened page as at least this size bounds their number.
const OPENED_PAGE_BYTES_MIN: usize = 256;

/// A leaf is the padded message of its hash, and starts at a multiple of this size.
const LINE_BYTES: usize = 64;
/// The offset of the value in a leaf's message.
const VALUE_OFFSET: usize = 1 + KEY_BYTES;

/// A node of a pool: two bits for its kind, and the fields of that kind.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct NodeId(u32);

impl NodeId {
    /// The root of a tree without records.
    pub(super) const EMPTY: Self = Self(u32::MAX);

    const KIND_SHIFT: u32 = 30;
    const BRANCH_KIND: u32 = 0;
    const LEAF_KIND: u32 = 1;
    const SUBTREE_KIND: u32 = 2;
    const PACKED_KIND: u32 = 3;

    #[inline]
    fn new(kind: u32, fields: usize) -> Self {
        assert!(fields < (1 << Self::KIND_SHIFT) - 1, "a pool exceeds POOL_BYTES_MAX");
        Self(kind << Self::KIND_SHIFT | fields as u32)
    }

    #[inline]
    fn for_leaf(line: KeyLine, value_length: usize, is_known_entry: bool) -> Self {
        let fields = usize::from(line.0) | value_length << 16 | usize::from(is_known_entry) << 28;
        Self::new(Self::LEAF_KIND, fields)
    }

    #[inline]
    fn for_subtree(page_index: usize, subtree: Subtree) -> Self {
        Self::new(Self::SUBTREE_KIND, subtree.start | subtree.end << 8 | page_index << 16)
    }

    #[inline]
    fn get_kind(self) -> u32 {
        self.0 >> Self::KIND_SHIFT
    }

    #[inline]
    fn get_field(self, shift: u32, bit_count: u32) -> usize {
        (self.0 >> shift & ((1 << bit_count) - 1)) as usize
    }

    /// Returns the index of a branch.
    #[inline]
    pub(super) fn as_branch(self) -> Option<usize> {
        (self.get_kind() == Self::BRANCH_KIND).then_some(self.0 as usize)
    }

    /// Returns the line of a leaf.
    #[inline]
    pub(super) fn as_leaf(self) -> Option<KeyLine> {
        (self.get_kind() == Self::LEAF_KIND).then_some(KeyLine(self.0 as u16))
    }

    #[inline]
    fn get_value_length(self) -> usize {
        self.get_field(16, 12)
    }

    #[inline]
    fn get_page_index(self) -> usize {
        self.get_field(16, 14)
    }

    /// See [`RecordCodec::write_record`](super::block::RecordCodec::write_record).
    fn is_known_entry(self) -> bool {
        self.get_field(28, 1) == 1
    }
}

/// The first line of a leaf, which holds a key.
#[derive(Clone, Copy, Default)]
pub(super) struct KeyLine(u16);

impl KeyLine {
    #[inline]
    fn get_offset(self) -> usize {
        usize::from(self.0) * LINE_BYTES
    }
}

/// What a parent holds of a child.
#[derive(Clone, Copy)]
pub(super) struct Edge {
    pub(super) id: NodeId,
    /// The total weight of the child's records, up to the limit of the type. A packed node counts
    /// as that limit.
    weight: u8,
    pub(super) hash: Hash,
}

impl Edge {
    /// Returns the edge to a new node, whose weight and hash [`Pool::hash_new_nodes`] computes.
    #[inline]
    pub(super) fn new(id: NodeId) -> Self {
        Self { id, weight: 0, hash: Hash::default() }
    }
}

#[derive(Clone, Copy)]
// Field order keeps what a descent reads in one cache line.
#[repr(C)]
pub(super) struct PoolBranch {
    pub(super) children: [NodeId; 2],
    pub(super) bit_count: u16,
    /// A key that has the branch's prefix.
    pub(super) key_line: KeyLine,
    weights: [u8; 2],
    /// Whether the branch was not in a page when it was last packed.
    pub(super) is_above_pages: bool,
    pub(super) child_hashes: [Hash; 2],
}

impl PoolBranch {
    #[inline]
    pub(super) fn new(bit_count: u16, key_line: KeyLine, edges: [Edge; 2]) -> Self {
        let [left, right] = edges;
        Self {
            children: [left.id, right.id],
            bit_count,
            key_line,
            weights: [left.weight, right.weight],
            is_above_pages: false,
            child_hashes: [left.hash, right.hash],
        }
    }

    #[inline]
    pub(super) fn get_edge(&self, side: usize) -> Edge {
        Edge { id: self.children[side], weight: self.weights[side], hash: self.child_hashes[side] }
    }

    #[inline]
    pub(super) fn set_edge(&mut self, side: usize, edge: Edge) {
        (self.children[side], self.weights[side]) = (edge.id, edge.weight);
        self.child_hashes[side] = edge.hash;
    }
}

/// The contents of a [`NodeId`].
#[derive(Clone, Copy)]
pub(super) enum PoolNode<'a> {
    Empty,
    Branch(&'a PoolBranch),
    Leaf(&'a Key, &'a [u8]),
    /// An unchanged part of an opened page.
    Subtree(&'a ResidentPage, Subtree),
    /// An unchanged branch or page.
    Packed(&'a Node),
}

/// The lengths of a pool's arrays. The next pool starts with as much capacity.
#[derive(Clone, Copy, Default)]
pub(super) struct PoolLengths([u32; 4]);

/// One version of a pool. Its *new* nodes are the tails of its arrays. The first new branch is no
/// node: its left edge leads to the root.
pub(super) struct Pool {
    pub(super) branches: AppendVec<PoolBranch>,
    leaves: AppendVec<u8>,
    packed_nodes: AppendVec<Node>,
    /// These stay readable after the cache has evicted them, so packing cannot fail.
    pages: AppendVec<ResidentPage>,
    page_bytes: usize,
    /// Not current while there are new nodes.
    pub(super) root: Edge,
}

impl Pool {
    /// Starts the successor of the packed tree of `root`, which has `root_hash`.
    pub(super) fn begin_first_version(
        root: Option<&Node>,
        root_hash: Hash,
        lengths: PoolLengths,
    ) -> Self {
        // The margin makes it rare that an array is copied just before it is packed.
        let get_capacity = |index: usize, min| (lengths.0[index] as usize * 5 / 4).max(min);
        let mut pool = Self {
            branches: AppendVec::with_capacity(get_capacity(0, 48)),
            leaves: AppendVec::with_capacity(get_capacity(1, 2_048)),
            packed_nodes: AppendVec::with_capacity(get_capacity(2, 48)),
            pages: AppendVec::with_capacity(get_capacity(3, 4)),
            page_bytes: 0,
            root: Edge::new(NodeId::EMPTY),
        };
        pool.root = root.map_or(pool.root, |root| pool.push_packed_node(root.clone(), root_hash));
        pool.push_root_edge();
        pool
    }

    /// Starts the successor of this version.
    pub(super) fn begin_next_version(&self) -> Self {
        let mut pool = Self {
            branches: self.branches.fork(),
            leaves: self.leaves.fork(),
            packed_nodes: self.packed_nodes.fork(),
            pages: self.pages.fork(),
            ..*self
        };
        pool.push_root_edge();
        pool
    }

    fn push_root_edge(&mut self) {
        let edges = [self.root, Edge::new(NodeId::EMPTY)];
        self.push_branch(PoolBranch::new(0, KeyLine::default(), edges));
    }

    /// Hashes the new nodes, and makes this version immutable.
    pub(super) fn finish_version(&mut self) {
        self.hash_new_nodes();
        self.root = self.branches.tail_mut()[0].get_edge(0);
        self.branches.freeze();
        self.leaves.freeze();
        self.packed_nodes.freeze();
        self.pages.freeze();
    }

    pub(super) fn get_root_hash(&self) -> Hash {
        if self.root.id == NodeId::EMPTY { EMPTY_ROOT } else { self.root.hash }
    }

    pub(super) fn get_lengths(&self) -> PoolLengths {
        let Self { branches, leaves, packed_nodes, pages, .. } = self;
        PoolLengths(
            [branches.len(), leaves.len(), packed_nodes.len(), pages.len()].map(|it| it as u32),
        )
    }

    #[inline]
    fn count_bytes(&self) -> usize {
        size_of_val(&*self.branches) + self.leaves.len() + self.page_bytes
    }

    pub(super) fn is_pack_due(&self) -> bool {
        self.count_bytes() >= PACK_DUE_BYTES
    }

    /// Returns whether it must be packed before the next change.
    #[inline]
    pub(super) fn is_full(&self) -> bool {
        self.count_bytes() >= POOL_BYTES_MAX
    }

    #[inline]
    pub(super) fn get_node(&self, id: NodeId) -> PoolNode<'_> {
        match id.get_kind() {
            NodeId::BRANCH_KIND => PoolNode::Branch(&self.branches[id.0 as usize]),
            NodeId::LEAF_KIND => {
                let line = KeyLine(id.0 as u16);
                let value =
                    &self.leaves[line.get_offset() + VALUE_OFFSET..][..id.get_value_length()];
                PoolNode::Leaf(self.get_key(line), value)
            }
            NodeId::SUBTREE_KIND => {
                let page = &self.pages[id.get_page_index()];
                PoolNode::Subtree(page, page.find_subtree(id.get_field(0, 8)..id.get_field(8, 8)))
            }
            _ if id == NodeId::EMPTY => PoolNode::Empty,
            _ => PoolNode::Packed(&self.packed_nodes[id.get_field(0, NodeId::KIND_SHIFT)]),
        }
    }

    /// Returns the page of a [`PoolNode::Subtree`], without reading that page.
    #[inline]
    pub(super) fn find_opened_page(&self, id: NodeId) -> Option<&ResidentPage> {
        (id.get_kind() == NodeId::SUBTREE_KIND).then(|| &self.pages[id.get_page_index()])
    }

    #[inline]
    pub(super) fn get_key(&self, line: KeyLine) -> &Key {
        self.leaves[line.get_offset() + 1..].first_chunk().expect("a leaf holds a key")
    }

    /// Returns the padded message of the leaf `id`.
    #[inline]
    fn get_message(&self, id: NodeId) -> &[u8] {
        let length = compute_padded_length(VALUE_OFFSET + id.get_value_length());
        &self.leaves[KeyLine(id.0 as u16).get_offset()..][..length]
    }

    /// Returns the common prefix of the keys of `node`, which must not be empty.
    #[inline]
    pub(super) fn compute_prefix(&self, node: PoolNode) -> Prefix {
        match node {
            PoolNode::Empty => unreachable!("an empty tree has no prefix"),
            PoolNode::Branch(branch) => {
                Prefix::new(self.get_key(branch.key_line), branch.bit_count)
            }
            PoolNode::Leaf(key, _) => Prefix::new(key, KEY_BITS),
            PoolNode::Subtree(page, subtree) => page.compute_prefix(subtree),
            PoolNode::Packed(node) => *node.get_prefix(),
        }
    }

    pub(super) fn count_records(&self, id: NodeId) -> u64 {
        match self.get_node(id) {
            PoolNode::Empty => 0,
            PoolNode::Branch(branch) => {
                branch.children.iter().map(|it| self.count_records(*it)).sum()
            }
            PoolNode::Leaf(..) => 1,
            PoolNode::Subtree(page, subtree) => page.count_records(subtree) as u64,
            PoolNode::Packed(node) => node.count_records(),
        }
    }

    #[inline]
    pub(super) fn prefetch_fields(&self) {
        prefetch_line(&self.branches);
        prefetch_line(&self.packed_nodes);
        prefetch_line(&self.root);
    }

    /// Prefetches the reference counts that dropping this version changes, if it is the last.
    pub(super) fn prefetch_for_drop(&self) {
        if !self.packed_nodes.is_shared() {
            self.packed_nodes.iter().for_each(prefetch_reference_count);
            self.pages.iter().for_each(ResidentPage::prefetch_heap_headers);
        }
    }

    /// Prefetches the element of this pool's arrays that `id` refers to.
    #[inline]
    pub(super) fn prefetch_node(&self, id: NodeId) {
        match id.get_kind() {
            NodeId::BRANCH_KIND => {
                let branch = &self.branches[id.0 as usize];
                prefetch_line(branch);
                prefetch_line(&branch.child_hashes[1][size_of::<Hash>() - 1]);
            }
            NodeId::LEAF_KIND => prefetch_slice(self.get_message(id)),
            NodeId::SUBTREE_KIND => prefetch_line(&self.pages[id.get_page_index()]),
            _ => self
                .packed_nodes
                .get(id.get_field(0, NodeId::KIND_SHIFT))
                .into_iter()
                .for_each(prefetch_line),
        }
    }
}
