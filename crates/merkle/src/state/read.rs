//! Reads of one record and of ranges, through a pool and the packed nodes below it.

use super::node::Node;
use super::page::{ResidentPage, Subtree};
use super::pool::{NodeId, Pool, PoolNode};
use super::prefix::{compare_keys, count_common_bits, get_bit};
use super::{Key, PageAccess, PageError};

/// The length of the first field of a key. A lookup of an absent kind of object ends near the root.
const KIND_BITS: u16 = 8;

/// Calls `reader` with the value of `key` below `node`.
pub(super) fn read_value<T>(
    mut node: &Node,
    key: &Key,
    access: PageAccess,
    reader: impl FnOnce(&[u8]) -> T,
) -> Result<Option<T>, PageError> {
    loop {
        match node {
            Node::Branch(branch)
                if branch.prefix.bit_count() >= KIND_BITS
                    && branch.prefix.first_key()[0] != key[0] =>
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
                return handle
                    .read_page(access, |page| page.read_value(page.get_root(), key, reader));
            }
        }
    }
}

/// Calls `reader` with the value of `key` below the node `id` of `pool`.
#[inline]
pub(super) fn read_pool_value<T>(
    pool: &Pool,
    mut id: NodeId,
    key: &Key,
    access: PageAccess,
    reader: impl FnOnce(&[u8]) -> T,
) -> Result<Option<T>, PageError> {
    let mut has_compared_kind = false;
    loop {
        match pool.get_node(id) {
            PoolNode::Empty => return Ok(None),
            PoolNode::Branch(branch) => {
                if !has_compared_kind && branch.bit_count >= KIND_BITS {
                    if pool.get_key(branch.key_line)[0] != key[0] {
                        return Ok(None);
                    }
                    has_compared_kind = true;
                }
                id = branch.children[get_bit(key, branch.bit_count)];
            }
            PoolNode::Leaf(other, value) => {
                return Ok(compare_keys(other, key).is_eq().then(|| reader(value)));
            }
            PoolNode::Subtree(page, subtree) => return Ok(page.read_value(subtree, key, reader)),
            PoolNode::Packed(node) => return read_value(node, key, access, reader),
        }
    }
}

/// Calls `visitor` with the first `remaining_count` records of `first..=last`, in key order.
pub(super) struct RangeScan<'a, V> {
    pub(super) first: &'a Key,
    pub(super) last: &'a Key,
    pub(super) remaining_count: usize,
    pub(super) access: PageAccess,
    pub(super) visitor: V,
}

impl<V: FnMut(&Key, &[u8])> RangeScan<'_, V> {
    pub(super) fn scan_tree(&mut self, mut node: &Node) -> Result<(), PageError> {
        // While both bounds take the same side, a descent needs no key comparison.
        let common_bit_count = count_common_bits(self.first, self.last);
        while let Node::Branch(branch) = node
            && branch.prefix.bit_count() < common_bit_count
        {
            node = &branch.children[get_bit(self.first, branch.prefix.bit_count())];
        }
        if compare_keys(self.first, self.last).is_le() { self.scan_node(node) } else { Ok(()) }
    }

    pub(super) fn scan_pool(&mut self, pool: &Pool, id: NodeId) -> Result<(), PageError> {
        let (common_bit_count, mut node) =
            (count_common_bits(self.first, self.last), pool.get_node(id));
        while let PoolNode::Branch(branch) = node
            && branch.bit_count < common_bit_count
        {
            node = pool.get_node(branch.children[get_bit(self.first, branch.bit_count)]);
        }
        match node {
            PoolNode::Packed(node) => self.scan_tree(node),
            _ if compare_keys(self.first, self.last).is_le() => self.scan_pool_node(pool, node),
            _ => Ok(()),
        }
    }

    fn scan_node(&mut self, node: &Node) -> Result<(), PageError> {
        match node {
            _ if self.remaining_count == 0 => Ok(()),
            _ if !node.get_prefix().intersects_range(self.first, self.last) => Ok(()),
            Node::Branch(branch) => branch.children.iter().try_for_each(|it| self.scan_node(it)),
            Node::Page(handle) => {
                handle.read_page(self.access, |page| self.scan_page(page, page.get_root()))
            }
        }
    }

    fn scan_pool_node(&mut self, pool: &Pool, node: PoolNode) -> Result<(), PageError> {
        match node {
            _ if self.remaining_count == 0 => {}
            PoolNode::Empty => {}
            PoolNode::Packed(node) => self.scan_node(node)?,
            PoolNode::Subtree(page, subtree) => self.scan_page(page, subtree),
            _ if !pool.compute_prefix(node).intersects_range(self.first, self.last) => {}
            PoolNode::Branch(branch) => {
                branch
                    .children
                    .iter()
                    .try_for_each(|id| self.scan_pool_node(pool, pool.get_node(*id)))?;
            }
            PoolNode::Leaf(key, value) => {
                (self.visitor)(key, value);
                self.remaining_count -= 1;
            }
        }
        Ok(())
    }

    fn scan_page(&mut self, page: &ResidentPage, subtree: Subtree) {
        self.remaining_count -= page.visit_range(
            subtree,
            self.first,
            self.last,
            self.remaining_count,
            &mut self.visitor,
        );
    }
}
