//! Appends new nodes to a pool: records, and unpacked copies of existing nodes.

use std::ops::Range;
use std::sync::Arc;

use freshledger_proof::{compute_padded_length, write_padding};

use super::{
    Edge, KeyLine, LINE_BYTES, NodeId, OPENED_PAGE_BYTES_MIN, Pool, PoolBranch, PoolNode,
    VALUE_OFFSET,
};
use crate::Hash;
use crate::state::block::{BLOCK_WEIGHT_MAX, Block};
use crate::state::hashing::LEAF_TAG;
use crate::state::node::Node;
use crate::state::page::ResidentPage;
use crate::state::{Key, PageAccess, PageError, PageHandle};

impl Pool {
    #[inline]
    pub(in crate::state) fn push_branch(&mut self, branch: PoolBranch) -> NodeId {
        NodeId::new(NodeId::BRANCH_KIND, self.branches.push(branch))
    }

    pub(super) fn push_packed_node(&mut self, node: Node, hash: Hash) -> Edge {
        let id = NodeId::new(NodeId::PACKED_KIND, self.packed_nodes.push(node));
        Edge { id, weight: u8::MAX, hash }
    }

    #[inline]
    pub(in crate::state) fn push_leaf(
        &mut self,
        key: &Key,
        value: &[u8],
        is_known_entry: bool,
    ) -> NodeId {
        let offset = self.leaves.len();
        let line =
            KeyLine((offset / LINE_BYTES).try_into().expect("a pool exceeds POOL_BYTES_MAX"));
        // Copies of constant length need no call.
        self.leaves.extend_from_slice(&[0; 2 * LINE_BYTES]);
        for _ in 2..compute_padded_length(VALUE_OFFSET + value.len()) / LINE_BYTES {
            self.leaves.extend_from_slice(&[0; LINE_BYTES]);
        }
        let tail_offset = offset - self.leaves.tail_start();
        let message = &mut self.leaves.tail_mut()[tail_offset..];
        message[0] = LEAF_TAG;
        message[1..VALUE_OFFSET].copy_from_slice(key);
        message[VALUE_OFFSET..][..value.len()].copy_from_slice(value);
        write_padding(message, VALUE_OFFSET + value.len());
        NodeId::for_leaf(line, value.len(), is_known_entry)
    }

    /// Appends a key for branches to refer to.
    pub(in crate::state) fn push_key(&mut self, key: &Key) -> KeyLine {
        self.push_leaf(key, &[], false).as_leaf().expect("a leaf was pushed")
    }

    /// Returns a new leaf with `value` that replaces the leaf `id`, which has `key`.
    #[inline]
    pub(in crate::state) fn replace_value(
        &mut self,
        id: NodeId,
        key: &Key,
        value: &[u8],
    ) -> NodeId {
        let line = id.as_leaf().expect("only a leaf has a value");
        match line.get_offset().checked_sub(self.leaves.tail_start()) {
            Some(offset) if id.get_value_length() == value.len() => {
                self.leaves.tail_mut()[offset + VALUE_OFFSET..][..value.len()]
                    .copy_from_slice(value);
                NodeId::for_leaf(line, value.len(), false)
            }
            _ => self.push_leaf(key, value, false),
        }
    }

    /// Returns a node with the records of `id`, unpacked by one more step. A branch becomes a new
    /// branch, whose `key_line` the caller must set. A page is opened, and a block is unpacked.
    #[inline]
    pub(in crate::state) fn expand_node(&mut self, id: NodeId) -> Result<NodeId, PageError> {
        let branch = match self.get_node(id) {
            PoolNode::Empty | PoolNode::Leaf(..) => return Ok(id),
            PoolNode::Branch(branch) => *branch,
            PoolNode::Subtree(page, subtree) if subtree.is_item() => {
                let block = page.get_block(subtree.start).unpack();
                return Ok(self.push_block(&block));
            }
            PoolNode::Subtree(page, subtree) => {
                let build_edge = |side| {
                    let child = page.get_child(subtree, side);
                    let id = NodeId::for_subtree(id.get_page_index(), child);
                    Edge { id, weight: page.compute_weight(child), hash: *page.get_hash(child) }
                };
                let edges = [build_edge(0), build_edge(1)];
                PoolBranch::new(page.get_bit_count(subtree), KeyLine::default(), edges)
            }
            PoolNode::Packed(Node::Branch(branch)) => {
                let (bit_count, hashes) = (branch.prefix.bit_count(), branch.child_hashes);
                let [left, right] = [branch.children[0].clone(), branch.children[1].clone()];
                let edges = [
                    self.push_packed_node(left, hashes[0]),
                    self.push_packed_node(right, hashes[1]),
                ];
                PoolBranch {
                    is_above_pages: true,
                    ..PoolBranch::new(bit_count, KeyLine::default(), edges)
                }
            }
            PoolNode::Packed(Node::Page(handle)) => {
                let page = open_page(handle)?;
                self.page_bytes += page.resident_bytes().max(OPENED_PAGE_BYTES_MIN);
                let root = page.get_root();
                return Ok(NodeId::for_subtree(self.pages.push(page), root));
            }
        };
        Ok(self.push_branch(branch))
    }

    fn push_block(&mut self, block: &Block) -> NodeId {
        let mut leaves = [NodeId::EMPTY; BLOCK_WEIGHT_MAX];
        for (index, (key, value)) in block.list_records().enumerate() {
            leaves[index] = self.push_leaf(key, value, block.is_entry[index]);
        }
        self.push_block_branches(block, &leaves, 0..block.record_count)
    }

    fn push_block_branches(
        &mut self,
        block: &Block,
        leaves: &[NodeId],
        indexes: Range<usize>,
    ) -> NodeId {
        let Range { start, end } = indexes;
        if end - start == 1 {
            return leaves[start];
        }
        let (middle, bit_count) = block.find_branch(start..end);
        let left = self.push_block_branches(block, leaves, start..middle);
        let right = self.push_block_branches(block, leaves, middle..end);
        let key_line = leaves[start].as_leaf().expect("a block consists of leaves");
        self.push_branch(PoolBranch::new(bit_count, key_line, [Edge::new(left), Edge::new(right)]))
    }
}

fn open_page(handle: &Arc<PageHandle>) -> Result<ResidentPage, PageError> {
    let page = handle.read_page(PageAccess::Load, ResidentPage::clone)?;
    handle.subtract_dirty_bytes();
    Ok(page)
}
