//! The parts of state trees that verified proofs have revealed.

mod arena;
mod builder;

use freshledger_proof::state::visit_proof;

use self::arena::{Arena, Node, NodeId};
use self::builder::{Builder, HashQueue};
use super::prove::{Prover, TrieNode, prove_from_root};
use super::query::ActiveSet;
use super::{EMPTY_ROOT, Key, PageAccess, PageError, ProofError, ProofPart, ProvenRecords, Query};
use crate::Hash;

/// The nodes that proofs have expanded in some versions of state trees. It proves any queries whose
/// paths those cover, with exactly the bytes of [`StateTree::prove`](super::StateTree::prove).
///
/// The trees share their allocations, and the lanes in which their nodes are hashed.
#[derive(Debug, Default)]
pub struct PartialTrees {
    roots: Vec<NodeId>,
    nodes: Arena,
    hash_queue: HashQueue,
}

/// One of the [`PartialTrees`].
#[derive(Clone, Copy, Debug)]
pub struct TreeId(usize);

impl PartialTrees {
    /// Adds a tree of which only `root_hash` is known.
    pub fn add_tree(&mut self, root_hash: Hash) -> TreeId {
        self.roots.push(self.nodes.push_hash(&root_hash));
        TreeId(self.roots.len() - 1)
    }

    /// Removes all trees, and keeps the allocations.
    pub fn clear(&mut self) {
        self.roots.clear();
        self.nodes.truncate(Default::default());
    }

    /// Verifies that each of `proofs` answers its queries in its tree, and adds their nodes. If any is
    /// invalid, nothing changes.
    pub fn insert_proofs<'a>(
        &mut self,
        proofs: &[(TreeId, &[Query], &'a [u8])],
    ) -> Result<Vec<ProvenRecords<'a>>, ProofError> {
        let lengths = self.nodes.get_lengths();
        let (new_roots, records) =
            self.verify_proofs(proofs).inspect_err(|_| self.nodes.truncate(lengths))?;
        for ((tree, ..), new_root) in proofs.iter().zip(new_roots) {
            self.roots[tree.0] = self.nodes.merge_subtrees(self.roots[tree.0], new_root);
        }
        Ok(records)
    }

    /// Adds the nodes of `proofs`, and returns the root and the records of each.
    fn verify_proofs<'a>(
        &mut self,
        proofs: &[(TreeId, &[Query], &'a [u8])],
    ) -> Result<(Vec<NodeId>, Vec<ProvenRecords<'a>>), ProofError> {
        let mut builder = Builder::new(&mut self.nodes, &mut self.hash_queue);
        let results =
            proofs.iter().map(|(_, queries, proof)| visit_proof(queries, proof, &mut builder));
        let (new_roots, records): (Vec<_>, Vec<_>) = results.collect::<Result<_, _>>()?;
        builder.hash_nodes()?;
        let has_root_hash = |((tree, ..), new_root): (&(TreeId, _, _), &NodeId)| {
            self.nodes.get_hash(*new_root) == self.nodes.get_hash(self.roots[tree.0])
        };
        match proofs.iter().zip(&new_roots).all(has_root_hash) {
            true => Ok((new_roots, records)),
            false => Err(ProofError::RootMismatch),
        }
    }

    /// Returns the proof of `queries` in `tree` and its parts, or `None` if it needs a node that no
    /// inserted proof has expanded. Any subset of the inserted queries has a proof.
    pub fn prove_with_parts(
        &self,
        tree: TreeId,
        queries: &[Query],
    ) -> Option<(Vec<u8>, Vec<ProofPart>)> {
        let root = PartialNode { nodes: &self.nodes, id: self.roots[tree.0] };
        let root_hash = self.nodes.get_hash(root.id);
        if *root_hash == EMPTY_ROOT {
            return Some(Default::default());
        }
        let (access, listed_hashes) = (PageAccess::CachedOnly, Default::default());
        prove_from_root(root, root_hash, queries, access, listed_hashes, &mut |_, _| {}).ok()
    }

    /// Returns the bytes of the nodes.
    pub fn count_bytes(&self) -> usize {
        self.nodes.count_bytes()
    }
}

#[derive(Clone, Copy)]
struct PartialNode<'a> {
    nodes: &'a Arena,
    id: NodeId,
}

impl TrieNode for PartialNode<'_> {
    #[inline]
    fn get_branch_prefix(&self) -> Option<(&Key, u16)> {
        let Node::Branch(index) = self.id.unpack() else { return None };
        Some(self.nodes.get_prefix(index))
    }

    #[inline]
    fn get_child(&self, side: usize) -> Self {
        let Node::Branch(index) = self.id.unpack() else {
            unreachable!("only a branch has children")
        };
        Self { id: self.nodes.branches[index].children[side], ..*self }
    }

    #[inline]
    fn get_child_hash(&self, side: usize) -> Hash {
        *self.nodes.get_hash(self.get_child(side).id)
    }

    fn expand_terminal(
        &self,
        prover: &mut Prover<'_>,
        depth: u16,
        active: ActiveSet,
        predicted: &Key,
    ) -> Result<(), PageError> {
        let Node::Leaf(index) = self.id.unpack() else { return Err(PageError::NotCached) };
        prover.write_leaf(self.nodes.get_record(index), depth, active, predicted);
        Ok(())
    }
}
