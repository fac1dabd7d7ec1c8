//! Defers the hashes of a traversal, so that independent nodes are hashed in parallel lanes.
//!
//! One path is a chain in which each hash needs the one before. Nodes of equal height, from all
//! paths of all proofs, do not depend on each other.

use super::hashing::{BRANCH_HEADER_BYTES, BRANCH_TAG, LEAF_TAG, hash_branch, hash_leaf};
use super::prefix::get_mask;
use super::{KEY_BYTES, Key, Prefix};
use crate::Hash;
use crate::sha256::{LANE_COUNT, Message, TWO_BLOCK_LENGTHS, hash_messages};

const HASH_BYTES: usize = size_of::<Hash>();
const NO_NODE: u32 = u32::MAX;
const SUBTREE_NODES_MAX: usize = 1_024;

/// The hash of a subtree. It is consumed once: by its parent, or by [`HashQueue::resolve_hash`].
pub(super) enum DeferredHash<'a> {
    Known(&'a Hash),
    /// The index of a node in the queue.
    Queued(u32),
}

#[derive(Clone, Copy)]
struct QueuedNode {
    /// The hash is stored at `target_offset` in the message of node `target_index`: in the parent's,
    /// or without a parent at the start of the node's own.
    target_index: u32,
    target_offset: u8,
    /// 0 once the node is hashed. Until then, one more than the larger height of its children.
    height: u16,
    next_of_height: u32,
}

pub(super) struct HashQueue {
    messages: Vec<Message>,
    nodes: Vec<QueuedNode>,
    /// For each height from 1, the first index of the linked list of its nodes.
    first_of_height: Vec<u32>,
}

impl HashQueue {
    pub(super) fn with_capacity(node_count: usize) -> Self {
        Self {
            messages: Vec::with_capacity(node_count),
            nodes: Vec::with_capacity(node_count),
            first_of_height: Vec::with_capacity(node_count.min(64)),
        }
    }

    pub(super) fn len(&self) -> usize {
        self.nodes.len()
    }

    /// Hashes all nodes, and removes those from index `start` on, whose hashes must be consumed.
    pub(super) fn truncate(&mut self, start: usize) {
        self.hash_nodes();
        self.messages.truncate(start);
        self.nodes.truncate(start);
    }

    /// Takes the `hash` of the subtree whose nodes begin at index `start`, and replaces a large
    /// subtree with one node. So memory depends on the depth of a proof, not on its length.
    #[inline]
    pub(super) fn compact_subtree<'a>(
        &mut self,
        start: usize,
        hash: DeferredHash<'a>,
    ) -> DeferredHash<'a> {
        if self.len() - start < SUBTREE_NODES_MAX {
            return hash;
        }
        let hash = self.resolve_hash(hash);
        self.truncate(start);
        self.push_hash(&hash)
    }

    /// Defers [`hash_leaf`].
    #[inline]
    pub(super) fn queue_leaf(&mut self, key: &Key, value: &[u8]) -> DeferredHash<'static> {
        if !TWO_BLOCK_LENGTHS.contains(&(1 + KEY_BYTES + value.len())) {
            return self.push_hash(&hash_leaf(key, value));
        }
        let index = self.push_node();
        self.messages[index].write_parts([&[LEAF_TAG], key, value]);
        self.schedule_node(index, 1)
    }

    /// Defers [`hash_branch`] for the first `bit_count` bits of `key`. `child` is on `side`.
    #[inline(always)]
    pub(super) fn queue_branch(
        &mut self,
        key: &Key,
        bit_count: u16,
        (side, child): (usize, DeferredHash<'_>),
        sibling: DeferredHash<'_>,
    ) -> DeferredHash<'static> {
        let hashes_offset = BRANCH_HEADER_BYTES + usize::from(bit_count.div_ceil(8));
        let length = hashes_offset + 2 * HASH_BYTES;
        if !TWO_BLOCK_LENGTHS.contains(&length) {
            let mut child_hashes = [self.resolve_hash(sibling); 2];
            child_hashes[side] = self.resolve_hash(child);
            return self.push_hash(&hash_branch(&Prefix::new(key, bit_count), &child_hashes));
        }
        let index = self.push_node();
        let message = &mut self.messages[index];
        let (header, prefix) = message.as_bytes_mut().split_at_mut(BRANCH_HEADER_BYTES);
        header[0] = BRANCH_TAG;
        header[1..].copy_from_slice(&bit_count.to_le_bytes());
        // A fixed length is vectorized. It covers every prefix that fits, and the rest stays zero.
        let (mut bits, mask) = ([0; 64], get_mask(bit_count));
        for (index, byte) in bits.iter_mut().enumerate() {
            *byte = key[index] & mask[index];
        }
        prefix[..bits.len()].copy_from_slice(&bits);
        message.write_padding(length);
        let child_height = self.attach_child(child, index, hashes_offset + side * HASH_BYTES);
        let sibling_height =
            self.attach_child(sibling, index, hashes_offset + (1 - side) * HASH_BYTES);
        self.schedule_node(index, child_height.max(sibling_height) + 1)
    }

    /// Returns the value of `hash`, and hashes all queued nodes if it needs one.
    pub(super) fn resolve_hash(&mut self, hash: DeferredHash<'_>) -> Hash {
        match hash {
            DeferredHash::Known(hash) => *hash,
            DeferredHash::Queued(index) => {
                self.hash_nodes();
                *self.get_hash_mut(index as usize, 0)
            }
        }
    }

    #[inline]
    fn get_hash_mut(&mut self, index: usize, offset: usize) -> &mut Hash {
        let bytes = &mut self.messages[index].as_bytes_mut()[offset..];
        bytes.first_chunk_mut().expect("a message holds its children's hashes")
    }

    #[inline]
    fn push_node(&mut self) -> usize {
        let index = self.nodes.len();
        let target_index = u32::try_from(index).expect("a proof has fewer than 2^32 nodes");
        let node =
            QueuedNode { target_index, target_offset: 0, height: 0, next_of_height: NO_NODE };
        self.nodes.push(node);
        self.messages.push(Message::ZERO);
        index
    }

    fn push_hash(&mut self, hash: &Hash) -> DeferredHash<'static> {
        let index = self.push_node();
        *self.get_hash_mut(index, 0) = *hash;
        DeferredHash::Queued(index as u32)
    }

    /// Makes the hash of `child` appear at `offset` in node `index`. Returns the child's height.
    #[inline(always)]
    fn attach_child(&mut self, child: DeferredHash<'_>, index: usize, offset: usize) -> u16 {
        *self.get_hash_mut(index, offset) = match child {
            DeferredHash::Known(hash) => *hash,
            DeferredHash::Queued(child_index) => match &mut self.nodes[child_index as usize] {
                QueuedNode { height: 0, .. } => *self.get_hash_mut(child_index as usize, 0),
                node => {
                    (node.target_index, node.target_offset) = (index as u32, offset as u8);
                    return node.height;
                }
            },
        };
        0
    }

    #[inline]
    fn schedule_node(&mut self, index: usize, height: u16) -> DeferredHash<'static> {
        if self.first_of_height.len() < usize::from(height) {
            self.first_of_height.push(NO_NODE);
        }
        let first = &mut self.first_of_height[usize::from(height) - 1];
        let node = &mut self.nodes[index];
        (node.height, node.next_of_height) = (height, std::mem::replace(first, index as u32));
        DeferredHash::Queued(index as u32)
    }

    fn hash_nodes(&mut self) {
        for height_index in 0..self.first_of_height.len() {
            let mut next_index = self.first_of_height[height_index];
            while next_index != NO_NODE {
                let (mut indexes, mut count) = ([next_index as usize; LANE_COUNT], 0);
                while next_index != NO_NODE && count < LANE_COUNT {
                    indexes[count] = next_index as usize;
                    next_index = self.nodes[next_index as usize].next_of_height;
                    count += 1;
                }
                let hashes = hash_messages(&indexes.map(|index| &self.messages[index]), count);
                for (&index, hash) in indexes[..count].iter().zip(&hashes) {
                    let QueuedNode { target_index, target_offset, .. } = self.nodes[index];
                    *self.get_hash_mut(target_index as usize, target_offset.into()) = *hash;
                    self.nodes[index].height = 0;
                }
            }
        }
        self.first_of_height.clear();
    }
}
