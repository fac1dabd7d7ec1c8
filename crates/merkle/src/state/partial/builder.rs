//! Adds the nodes of proofs to an arena, and hashes as many at a time as have their children's hashes.

use freshledger_hash_lanes::{LANE_COUNT, hash_messages};
use freshledger_proof::append_padding;
use freshledger_proof::state::hashing::{LEAF_TAG, write_branch_message};
use freshledger_proof::state::{Key, NodeVisitor, ProofError};

use super::arena::{Arena, Branch, Leaf, Node, NodeId};
use crate::Hash;

/// The parent of a proof's root.
const NO_PARENT: u32 = u32::MAX;

/// The order in which the new branches are hashed. All indexes are among those.
#[derive(Debug, Default)]
pub(super) struct HashQueue {
    /// Each branch's parent, and the number of its children that are branches without a hash.
    branches: Vec<(u32, u32)>,
    /// The branches without such a child.
    ready_indexes: Vec<u32>,
}

pub(super) struct Builder<'b> {
    nodes: &'b mut Arena,
    queue: &'b mut HashQueue,
    first_leaf_index: usize,
    first_branch_index: usize,
    /// That of the newest key.
    key_offset: u32,
}

impl<'b> Builder<'b> {
    pub(super) fn new(nodes: &'b mut Arena, queue: &'b mut HashQueue) -> Self {
        queue.branches.clear();
        queue.ready_indexes.clear();
        let (first_leaf_index, first_branch_index) = (nodes.leaves.len(), nodes.branches.len());
        Self { nodes, queue, first_leaf_index, first_branch_index, key_offset: 0 }
    }

    fn push_key(&mut self, key: &Key) {
        self.key_offset = self.nodes.bytes.len() as u32;
        self.nodes.bytes.extend_from_slice(key);
    }

    /// Computes the hash of each new node.
    pub(super) fn hash_nodes(mut self) -> Result<(), ProofError> {
        // In a larger arena, the offsets of the new nodes may have wrapped around.
        u32::try_from(self.nodes.count_bytes()).map_err(|_| ProofError::TrailingData)?;
        self.hash_leaves();
        self.hash_branches();
        Ok(())
    }

    fn hash_leaves(&mut self) {
        for start in (self.first_leaf_index..self.nodes.leaves.len()).step_by(LANE_COUNT) {
            let indexes = start..self.nodes.leaves.len().min(start + LANE_COUNT);
            let mut messages = [&[][..]; LANE_COUNT];
            for (message, index) in messages.iter_mut().zip(indexes.clone()) {
                *message = self.nodes.get_message(index);
            }
            let hashes = hash_messages(&messages[..indexes.len()]);
            for (leaf, hash) in self.nodes.leaves[indexes].iter_mut().zip(&hashes) {
                leaf.hash = *hash;
            }
        }
    }

    fn hash_branches(&mut self) {
        let Self { nodes, queue: HashQueue { branches, ready_indexes }, .. } = self;
        nodes.branch_hashes.resize(nodes.branches.len(), Hash::default());
        let (mut buffers, mut start) = ([[0; _]; LANE_COUNT], 0);
        while start < ready_indexes.len() {
            let end = ready_indexes.len().min(start + LANE_COUNT);
            let mut messages = [&[][..]; LANE_COUNT];
            for ((message, buffer), &index) in
                messages.iter_mut().zip(&mut buffers).zip(&ready_indexes[start..end])
            {
                let index = self.first_branch_index + index as usize;
                let ((key, bit_count), [left, right]) =
                    (nodes.get_prefix(index), nodes.branches[index].children);
                let child_hashes = [*nodes.get_hash(left), *nodes.get_hash(right)];
                *buffer = [0; _];
                *message = write_branch_message(key, bit_count, &child_hashes, buffer);
            }
            for (position, hash) in (start..end).zip(&hash_messages(&messages[..end - start])) {
                let index = ready_indexes[position] as usize;
                nodes.branch_hashes[self.first_branch_index + index] = *hash;
                let (parent_index, _) = branches[index];
                if let Some((_, pending_count)) = branches.get_mut(parent_index as usize) {
                    *pending_count -= 1;
                    ready_indexes.extend((*pending_count == 0).then_some(parent_index));
                }
            }
            start = end;
        }
    }
}

impl NodeVisitor for Builder<'_> {
    type Node = NodeId;

    #[inline]
    fn visit_hash(&mut self, hash: &Hash) -> NodeId {
        self.nodes.push_hash(hash)
    }

    fn visit_leaf(&mut self, key: &Key, value: &[u8]) -> NodeId {
        let start = self.nodes.bytes.len();
        self.nodes.bytes.push(LEAF_TAG);
        self.push_key(key);
        self.nodes.bytes.extend_from_slice(value);
        append_padding(&mut self.nodes.bytes, start);
        let (key_offset, value_length) = (self.key_offset, value.len() as u16);
        self.nodes.leaves.push(Leaf { hash: Hash::default(), key_offset, value_length });
        NodeId::pack(Node::Leaf(self.nodes.leaves.len() - 1))
    }

    #[inline(always)]
    fn visit_branch(&mut self, key: &Key, bit_count: u16, children: &[NodeId; 2]) -> NodeId {
        let (new_index, mut pending_count) = (self.queue.branches.len() as u32, 0);
        let (left, right) = (children[0], children[1]);
        // If a child is expanded, the newest key is in its subtree.
        if let (Node::Unexpanded(_), Node::Unexpanded(_)) = (left.unpack(), right.unpack()) {
            self.push_key(key);
        }
        for child in [left, right] {
            if let Node::Branch(index) = child.unpack() {
                self.queue.branches[index - self.first_branch_index].0 = new_index;
                pending_count += 1;
            }
        }
        if pending_count == 0 {
            self.queue.ready_indexes.push(new_index);
        }
        self.queue.branches.push((NO_PARENT, pending_count));
        let branch = Branch { children: [left, right], key_offset: self.key_offset, bit_count };
        self.nodes.branches.push(branch);
        NodeId::pack(Node::Branch(self.nodes.branches.len() - 1))
    }
}
