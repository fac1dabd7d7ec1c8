//! Builds one proof for a set of range queries.

use std::ops::Range;

use super::block::{Block, BlockHashes, read_hot_block};
use super::node::Node;
use super::page::{ResidentPage, Subtree};
use super::pool::{NodeId, Pool, PoolBranch, PoolNode};
use super::prefix::get_bit;
use super::proof_writer::{ListedHashes, ProofWriter};
use super::query::{ActiveSet, QueryTracker};
use super::root::Root;
use super::{Key, PageAccess, PageError, Prefix, ProofPart, Query, StateTree};
use crate::Hash;

/// Initial capacity of a proof. A check is three queries and needs under 1 KiB.
const CAPACITY_BYTES_PER_QUERY: usize = 400;

type RecordVisitor<'a> = dyn FnMut(&Key, &[u8]) + 'a;

impl StateTree {
    /// Returns the proof of all `queries`, for [`verify_proof`](super::verify_proof). Their order,
    /// duplicates and overlaps do not enlarge it. For several objects, call
    /// [`prefetch_paths`](super::prefetch_paths) first.
    pub fn prove(&self, queries: &[Query], access: PageAccess) -> Result<Vec<u8>, PageError> {
        self.prove_with_parts(queries, access).map(|(proof, _)| proof)
    }

    /// Like [`Self::prove`], and also returns the parts of the proof.
    pub fn prove_with_parts(
        &self,
        queries: &[Query],
        access: PageAccess,
    ) -> Result<(Vec<u8>, Vec<ProofPart>), PageError> {
        self.prove_and_visit(queries, access, ListedHashes::default(), &mut |_, _| {})
    }

    /// Like [`Self::prove_with_parts`], and passes each record of the result to `visitor`, in key order.
    pub fn prove_and_visit(
        &self,
        queries: &[Query],
        access: PageAccess,
        listed_hashes: ListedHashes,
        visitor: &mut RecordVisitor<'_>,
    ) -> Result<(Vec<u8>, Vec<ProofPart>), PageError> {
        let Some(root) = &self.root_node else { return Ok((Vec::new(), Vec::new())) };
        if access == PageAccess::Load {
            self.read_ahead_pages(queries.iter().map(|query| query.first));
        }
        match root {
            Root::Packed(node) => {
                prove_from_root(node, &self.root_hash, queries, access, listed_hashes, visitor)
            }
            Root::Pool(pool) => {
                let root = PooledNode { pool, id: pool.root.id };
                prove_from_root(root, &self.root_hash, queries, access, listed_hashes, visitor)
            }
        }
    }
}

/// Proves `queries` in a tree that has a record.
pub(super) fn prove_from_root(
    root: impl TrieNode,
    root_hash: &Hash,
    queries: &[Query],
    access: PageAccess,
    listed_hashes: ListedHashes,
    visitor: &mut RecordVisitor<'_>,
) -> Result<(Vec<u8>, Vec<ProofPart>), PageError> {
    let (tracker, active) = QueryTracker::new(queries);
    if active.is_empty() {
        return Ok((root_hash.to_vec(), Vec::new()));
    }
    let writer =
        ProofWriter::with_capacity(CAPACITY_BYTES_PER_QUERY * queries.len(), listed_hashes);
    let mut prover = Prover { tracker, writer, access, visitor };
    prover.expand_node(root, 0, active)?;
    Ok(prover.writer.finish())
}

/// In each method, `depth` is the length of the node's position and `active` is not empty.
pub(super) struct Prover<'a> {
    tracker: QueryTracker<'a>,
    writer: ProofWriter,
    access: PageAccess,
    visitor: &'a mut RecordVisitor<'a>,
}

impl Prover<'_> {
    pub(super) fn write_leaf(
        &mut self,
        (key, value): (&Key, &[u8]),
        depth: u16,
        active: ActiveSet,
        predicted: &Key,
    ) {
        self.writer.write_leaf(depth, key, value, predicted);
        if self.tracker.match_leaf(active, key) {
            (self.visitor)(key, value);
        }
    }

    fn expand_node(
        &mut self,
        mut node: impl TrieNode,
        mut depth: u16,
        mut active: ActiveSet,
    ) -> Result<(), PageError> {
        let path = self.tracker.find_common_path(active);
        let (key, bit_count) = loop {
            let Some((key, bit_count)) = node.get_branch_prefix() else {
                return node.expand_terminal(self, depth, active, path.key);
            };
            self.writer.write_branch(depth, key, bit_count, path.key);
            if !path.passes_branch(depth, key, bit_count) {
                break (key, bit_count);
            }
            let side = get_bit(path.key, bit_count);
            self.writer.write_hash(&node.get_child_hash(1 - side), key, bit_count, 1 - side);
            (node, depth) = (node.get_child(side), bit_count + 1);
        };
        if bit_count > depth {
            active = self.tracker.enter_prefix(active, &Prefix::new(key, bit_count));
        }
        for side in 0..2 {
            let child_active = self.tracker.enter_child(active, bit_count, side);
            if child_active.is_empty() {
                self.writer.write_hash(&node.get_child_hash(side), key, bit_count, side);
            } else {
                self.expand_node(node.get_child(side), bit_count + 1, child_active)?;
            }
        }
        Ok(())
    }
}

/// A node above the pages, inside one, inside a block or in a partial tree, so that one traversal serves all.
pub(super) trait TrieNode: Copy {
    /// For a branch, returns a key that has its prefix, and the prefix's length.
    fn get_branch_prefix(&self) -> Option<(&Key, u16)>;

    fn get_child(&self, side: usize) -> Self;

    fn get_child_hash(&self, side: usize) -> Hash;

    /// Expands a node that is not a branch: a page, a block or a leaf.
    fn expand_terminal(
        &self,
        prover: &mut Prover<'_>,
        depth: u16,
        active: ActiveSet,
        predicted: &Key,
    ) -> Result<(), PageError>;
}

impl TrieNode for &Node {
    #[inline]
    fn get_branch_prefix(&self) -> Option<(&Key, u16)> {
        self.as_branch().map(|branch| (branch.prefix.first_key(), branch.prefix.bit_count()))
    }

    #[inline]
    fn get_child(&self, side: usize) -> Self {
        &self.as_branch().expect("only a branch has children").children[side]
    }

    #[inline]
    fn get_child_hash(&self, side: usize) -> Hash {
        self.as_branch().expect("only a branch has children").child_hashes[side]
    }

    fn expand_terminal(
        &self,
        prover: &mut Prover<'_>,
        depth: u16,
        active: ActiveSet,
        _predicted: &Key,
    ) -> Result<(), PageError> {
        match self {
            Node::Branch(_) => unreachable!("a branch is not terminal"),
            Node::Page(handle) => handle.read_page(prover.access, |page| {
                prover.expand_node(PageNode { page, subtree: page.get_root() }, depth, active)
            })?,
        }
    }
}

#[derive(Clone, Copy)]
struct PooledNode<'a> {
    pool: &'a Pool,
    id: NodeId,
}

impl PooledNode<'_> {
    #[inline]
    fn as_branch(&self) -> Option<&PoolBranch> {
        Some(&self.pool.branches[self.id.as_branch()?])
    }
}

impl TrieNode for PooledNode<'_> {
    #[inline]
    fn get_branch_prefix(&self) -> Option<(&Key, u16)> {
        self.as_branch().map(|branch| (self.pool.get_key(branch.key_line), branch.bit_count))
    }

    #[inline]
    fn get_child(&self, side: usize) -> Self {
        Self { id: self.as_branch().expect("only a branch has children").children[side], ..*self }
    }

    #[inline]
    fn get_child_hash(&self, side: usize) -> Hash {
        self.as_branch().expect("only a branch has children").child_hashes[side]
    }

    fn expand_terminal(
        &self,
        prover: &mut Prover<'_>,
        depth: u16,
        active: ActiveSet,
        predicted: &Key,
    ) -> Result<(), PageError> {
        match self.pool.get_node(self.id) {
            PoolNode::Empty | PoolNode::Branch(_) => unreachable!("the node is not terminal"),
            PoolNode::Leaf(key, value) => {
                prover.write_leaf((key, value), depth, active, predicted);
                Ok(())
            }
            PoolNode::Subtree(page, subtree) => {
                prover.expand_node(PageNode { page, subtree }, depth, active)
            }
            PoolNode::Packed(node) => prover.expand_node(node, depth, active),
        }
    }
}

#[derive(Clone, Copy)]
struct PageNode<'a> {
    page: &'a ResidentPage,
    subtree: Subtree,
}

impl TrieNode for PageNode<'_> {
    #[inline]
    fn get_branch_prefix(&self) -> Option<(&Key, u16)> {
        let Self { page, subtree } = *self;
        (!subtree.is_item()).then(|| (page.get_key(subtree.start), page.get_bit_count(subtree)))
    }

    #[inline]
    fn get_child(&self, side: usize) -> Self {
        Self { page: self.page, subtree: self.page.get_child(self.subtree, side) }
    }

    #[inline]
    fn get_child_hash(&self, side: usize) -> Hash {
        *self.page.get_hash(self.get_child(side).subtree)
    }

    fn expand_terminal(
        &self,
        prover: &mut Prover<'_>,
        depth: u16,
        active: ActiveSet,
        _predicted: &Key,
    ) -> Result<(), PageError> {
        let packed = self.page.get_block(self.subtree.start);
        read_hot_block(self.page.get_hash(self.subtree), packed, |block, hashes| {
            prover.expand_node(BlockNode::new(block, hashes, 0..block.record_count), depth, active)
        })
    }
}

/// A subtree of a block.
#[derive(Clone, Copy)]
struct BlockNode<'a> {
    block: &'a Block,
    /// Without them, only the hashes that the proof contains are computed.
    hashes: Option<&'a BlockHashes>,
    /// The start, the first record of the right child, and the end.
    bounds: [usize; 3],
    /// `None` for a leaf.
    bit_count: Option<u16>,
}

impl<'a> BlockNode<'a> {
    #[inline]
    fn new(
        block: &'a Block,
        hashes: Option<&'a BlockHashes>,
        Range { start, end }: Range<usize>,
    ) -> Self {
        let (middle, bit_count) = (end - start > 1).then(|| block.find_branch(start..end)).unzip();
        Self { block, hashes, bounds: [start, middle.unwrap_or(end), end], bit_count }
    }
}

impl TrieNode for BlockNode<'_> {
    #[inline]
    fn get_branch_prefix(&self) -> Option<(&Key, u16)> {
        self.bit_count.map(|bit_count| (self.block.get_key(self.bounds[0]), bit_count))
    }

    #[inline]
    fn get_child(&self, side: usize) -> Self {
        Self::new(self.block, self.hashes, self.bounds[side]..self.bounds[side + 1])
    }

    #[inline]
    fn get_child_hash(&self, side: usize) -> Hash {
        match self.hashes {
            Some(hashes) => hashes[self.bounds[1]][side],
            None => self.block.compute_hash(self.bounds[side]..self.bounds[side + 1]),
        }
    }

    fn expand_terminal(
        &self,
        prover: &mut Prover<'_>,
        depth: u16,
        active: ActiveSet,
        predicted: &Key,
    ) -> Result<(), PageError> {
        prover.write_leaf(self.block.get_record(self.bounds[0]), depth, active, predicted);
        Ok(())
    }
}
