//! The part of a state tree that verified proofs have revealed.

use std::ops::Range;

use freshledger_proof::state::{NodeVisitor, visit_proof};

use super::prove::{Prover, TrieNode, prove_from_root};
use super::query::ActiveSet;
use super::{EMPTY_ROOT, Key, PageAccess, PageError, ProofError, ProofPart, ProvenRecords, Query};
use crate::Hash;

/// The nodes of one version of a state tree that its proofs have expanded. It proves any queries
/// whose paths those cover, with exactly the bytes of [`StateTree::prove`](super::StateTree::prove).
#[derive(Clone, Debug)]
pub struct PartialTree {
    root_hash: Hash,
    root: NodeId,
    nodes: Arena,
}

#[derive(Clone, Copy, Debug, Default)]
enum NodeId {
    /// Only the parent has this subtree's hash.
    #[default]
    Unexpanded,
    Branch(u32),
    Leaf(u32),
}

#[derive(Clone, Debug)]
struct Branch {
    children: [NodeId; 2],
    /// A key with this branch's prefix. All branches above one leaf can share its key.
    key_index: u32,
    bit_count: u16,
}

#[derive(Clone, Debug)]
struct Leaf {
    key_index: u32,
    value_range: Range<usize>,
}

#[derive(Clone, Debug, Default)]
struct Arena {
    branches: Vec<Branch>,
    /// For each of `branches`. They are apart, so that a descent waits for few cache lines.
    child_hashes: Vec<[Hash; 2]>,
    leaves: Vec<Leaf>,
    keys: Vec<Key>,
    values: Vec<u8>,
}

impl PartialTree {
    /// Creates a tree of which only `root_hash` is known.
    pub fn new(root_hash: Hash) -> Self {
        Self { root_hash, root: NodeId::Unexpanded, nodes: Arena::default() }
    }

    /// Like [`Self::new`], but keeps the allocations.
    pub fn reset(&mut self, root_hash: Hash) {
        (self.root_hash, self.root) = (root_hash, NodeId::Unexpanded);
        self.nodes.truncate([0; 4]);
    }

    /// The root hash.
    pub fn root(&self) -> Hash {
        self.root_hash
    }

    /// Verifies that `proof` answers `queries`, and adds its nodes. An invalid proof changes nothing.
    pub fn insert_proof<'a>(
        &mut self,
        queries: &[Query],
        proof: &'a [u8],
    ) -> Result<ProvenRecords<'a>, ProofError> {
        let lengths = self.nodes.get_lengths();
        // Nearly every branch of a proof has one hash.
        self.nodes.branches.reserve(proof.len() / size_of::<Hash>());
        self.nodes.child_hashes.reserve(proof.len() / size_of::<Hash>());
        let (records, root) = visit_proof(&self.root_hash, queries, proof, &mut self.nodes)
            .inspect_err(|_| self.nodes.truncate(lengths))?;
        self.root = self.nodes.merge_subtrees(self.root, root);
        Ok(records)
    }

    /// Returns the proof of `queries` and its parts, or `None` if it needs a node that no inserted
    /// proof has expanded. Any subset of the inserted queries has a proof.
    pub fn prove_with_parts(&self, queries: &[Query]) -> Option<(Vec<u8>, Vec<ProofPart>)> {
        if self.root_hash == EMPTY_ROOT {
            return Some(Default::default());
        }
        let root = PartialNode { nodes: &self.nodes, id: self.root };
        prove_from_root(root, &self.root_hash, queries, PageAccess::CachedOnly, &mut |_, _| {}).ok()
    }

    /// Returns the bytes that the tree has allocated.
    pub fn count_allocated_bytes(&self) -> usize {
        let Arena { branches, child_hashes, leaves, keys, values } = &self.nodes;
        branches.capacity() * size_of::<Branch>()
            + child_hashes.capacity() * size_of::<[Hash; 2]>()
            + leaves.capacity() * size_of::<Leaf>()
            + keys.capacity() * size_of::<Key>()
            + values.capacity()
    }
}

impl Arena {
    fn get_lengths(&self) -> [usize; 4] {
        [self.branches.len(), self.leaves.len(), self.keys.len(), self.values.len()]
    }

    fn truncate(&mut self, [branch_count, leaf_count, key_count, value_bytes]: [usize; 4]) {
        self.branches.truncate(branch_count);
        self.child_hashes.truncate(branch_count);
        self.leaves.truncate(leaf_count);
        self.keys.truncate(key_count);
        self.values.truncate(value_bytes);
    }

    fn push_key(&mut self, key: &Key) -> u32 {
        self.keys.push(*key);
        self.keys.len() as u32 - 1
    }

    /// Returns the union of two expansions of one subtree.
    fn merge_subtrees(&mut self, old: NodeId, new: NodeId) -> NodeId {
        match (old, new) {
            (NodeId::Unexpanded, _) => return new,
            (NodeId::Branch(old), NodeId::Branch(new)) => {
                for side in 0..2 {
                    let [old_child, new_child] =
                        [old, new].map(|index| self.branches[index as usize].children[side]);
                    self.branches[old as usize].children[side] =
                        self.merge_subtrees(old_child, new_child);
                }
            }
            _ => {}
        }
        old
    }
}

impl NodeVisitor for Arena {
    type NodeId = NodeId;

    fn visit_leaf(&mut self, key: &Key, value: &[u8]) -> NodeId {
        let (key_index, start) = (self.push_key(key), self.values.len());
        self.values.extend_from_slice(value);
        self.leaves.push(Leaf { key_index, value_range: start..self.values.len() });
        NodeId::Leaf(self.leaves.len() as u32 - 1)
    }

    #[inline]
    fn visit_branch(
        &mut self,
        key: &Key,
        bit_count: u16,
        child_hashes: &[Hash; 2],
        children: [NodeId; 2],
    ) -> NodeId {
        // If a child is expanded, the newest key is in its subtree.
        let key_index = match children {
            [NodeId::Unexpanded, NodeId::Unexpanded] => self.push_key(key),
            _ => self.keys.len() as u32 - 1,
        };
        self.branches.push(Branch { children, key_index, bit_count });
        self.child_hashes.push(*child_hashes);
        NodeId::Branch(self.branches.len() as u32 - 1)
    }
}

#[derive(Clone, Copy)]
struct PartialNode<'a> {
    nodes: &'a Arena,
    id: NodeId,
}

impl PartialNode<'_> {
    #[inline]
    fn as_branch(&self) -> Option<&Branch> {
        let NodeId::Branch(index) = self.id else { return None };
        Some(&self.nodes.branches[index as usize])
    }
}

impl TrieNode for PartialNode<'_> {
    #[inline]
    fn get_branch_prefix(&self) -> Option<(&Key, u16)> {
        self.as_branch().map(|it| (&self.nodes.keys[it.key_index as usize], it.bit_count))
    }

    #[inline]
    fn get_child(&self, side: usize) -> Self {
        Self { id: self.as_branch().expect("only a branch has children").children[side], ..*self }
    }

    #[inline]
    fn get_child_hash(&self, side: usize) -> Hash {
        let NodeId::Branch(index) = self.id else { unreachable!("only a branch has children") };
        self.nodes.child_hashes[index as usize][side]
    }

    fn expand_terminal(
        &self,
        prover: &mut Prover<'_>,
        depth: u16,
        active: ActiveSet,
        predicted: &Key,
    ) -> Result<(), PageError> {
        let NodeId::Leaf(index) = self.id else { return Err(PageError::NotCached) };
        let Arena { leaves, keys, values, .. } = self.nodes;
        let Leaf { key_index, value_range } = &leaves[index as usize];
        let record = (&keys[*key_index as usize], &values[value_range.clone()]);
        prover.write_leaf(record, depth, active, predicted);
        Ok(())
    }
}
