//! The nodes of partial trees. A proof's path is contiguous in each of the vectors that a descent reads.

use freshledger_proof::compute_padded_length;
use freshledger_proof::state::hashing::LEAF_TAG;
use freshledger_proof::state::{KEY_BYTES, Key};

use crate::Hash;

/// A node, by its index among those of its kind.
#[derive(Clone, Copy)]
pub(super) enum Node {
    /// A subtree of which only the hash is known.
    Unexpanded(usize),
    Leaf(usize),
    Branch(usize),
}

/// A [`Node`] in one register.
#[derive(Clone, Copy, Debug)]
pub(super) struct NodeId(u32);

impl NodeId {
    const KIND_BITS: u32 = 2;

    #[inline]
    pub(super) fn pack(node: Node) -> Self {
        let (kind, index) = match node {
            Node::Unexpanded(index) => (0, index),
            Node::Leaf(index) => (1, index),
            Node::Branch(index) => (2, index),
        };
        Self((index as u32) << Self::KIND_BITS | kind)
    }

    #[inline]
    pub(super) fn unpack(self) -> Node {
        let index = (self.0 >> Self::KIND_BITS) as usize;
        match self.0 % (1 << Self::KIND_BITS) {
            0 => Node::Unexpanded(index),
            1 => Node::Leaf(index),
            _ => Node::Branch(index),
        }
    }
}

#[derive(Debug)]
pub(super) struct Branch {
    pub(super) children: [NodeId; 2],
    /// A key with this branch's prefix. All branches above one leaf can share its key.
    pub(super) key_offset: u32,
    pub(super) bit_count: u16,
}

#[derive(Debug)]
pub(super) struct Leaf {
    pub(super) hash: Hash,
    /// The value follows the key.
    pub(super) key_offset: u32,
    pub(super) value_length: u16,
}

#[derive(Debug, Default)]
pub(super) struct Arena {
    unexpanded_hashes: Vec<Hash>,
    pub(super) leaves: Vec<Leaf>,
    pub(super) branches: Vec<Branch>,
    /// For each of `branches`. A proof needs only those beside its own paths.
    pub(super) branch_hashes: Vec<Hash>,
    /// The padded message of each leaf's hash, and the key of each branch above no leaf.
    pub(super) bytes: Vec<u8>,
}

impl Arena {
    pub(super) fn get_lengths(&self) -> [usize; 4] {
        [self.unexpanded_hashes.len(), self.leaves.len(), self.branches.len(), self.bytes.len()]
    }

    pub(super) fn truncate(&mut self, [hash_count, leaf_count, branch_count, bytes]: [usize; 4]) {
        self.unexpanded_hashes.truncate(hash_count);
        self.leaves.truncate(leaf_count);
        self.branches.truncate(branch_count);
        self.branch_hashes.truncate(branch_count);
        self.bytes.truncate(bytes);
    }

    pub(super) fn count_bytes(&self) -> usize {
        size_of::<Hash>() * (self.unexpanded_hashes.len() + self.branch_hashes.len())
            + size_of_val(&self.leaves[..])
            + size_of_val(&self.branches[..])
            + self.bytes.len()
    }

    #[inline]
    pub(super) fn push_hash(&mut self, hash: &Hash) -> NodeId {
        self.unexpanded_hashes.push(*hash);
        NodeId::pack(Node::Unexpanded(self.unexpanded_hashes.len() - 1))
    }

    #[inline]
    pub(super) fn get_hash(&self, id: NodeId) -> &Hash {
        match id.unpack() {
            Node::Unexpanded(index) => &self.unexpanded_hashes[index],
            Node::Leaf(index) => &self.leaves[index].hash,
            Node::Branch(index) => &self.branch_hashes[index],
        }
    }

    #[inline]
    fn get_key(&self, offset: u32) -> &Key {
        self.bytes[offset as usize..].first_chunk().expect("a key starts at the offset")
    }

    /// Returns a key with the prefix of the branch at `index`, and that prefix's length.
    #[inline]
    pub(super) fn get_prefix(&self, index: usize) -> (&Key, u16) {
        let Branch { key_offset, bit_count, .. } = self.branches[index];
        (self.get_key(key_offset), bit_count)
    }

    /// Returns the key and the value of the leaf at `index`.
    #[inline]
    pub(super) fn get_record(&self, index: usize) -> (&Key, &[u8]) {
        let Leaf { key_offset, value_length, .. } = self.leaves[index];
        let value = &self.bytes[key_offset as usize + KEY_BYTES..][..value_length.into()];
        (self.get_key(key_offset), value)
    }

    /// Returns the padded message of the hash of the leaf at `index`.
    #[inline]
    pub(super) fn get_message(&self, index: usize) -> &[u8] {
        let Leaf { key_offset, value_length, .. } = self.leaves[index];
        let tag_length = size_of_val(&LEAF_TAG);
        let length = compute_padded_length(tag_length + KEY_BYTES + usize::from(value_length));
        &self.bytes[key_offset as usize - tag_length..][..length]
    }

    /// Returns the union of two expansions of one subtree.
    pub(super) fn merge_subtrees(&mut self, old: NodeId, new: NodeId) -> NodeId {
        match (old.unpack(), new.unpack()) {
            (Node::Unexpanded(_), Node::Leaf(_) | Node::Branch(_)) => return new,
            (Node::Branch(old), Node::Branch(new)) => {
                for side in 0..2 {
                    let [old_child, new_child] =
                        [old, new].map(|index| self.branches[index].children[side]);
                    self.branches[old].children[side] = self.merge_subtrees(old_child, new_child);
                }
            }
            _ => {}
        }
        old
    }
}
