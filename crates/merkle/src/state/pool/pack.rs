//! Converts a pool to branches and pages. That computes no hash of a node, and reads no stored page.
//!
//! A page is a largest subtree that fits in a slot, so an object spans pages only if it exceeds one
//! by itself. The blocks of a page depend only on its records.

use std::sync::Arc;

use super::{Edge, NodeId, Pool, PoolNode};
use crate::Hash;
use crate::state::block::BLOCK_WEIGHT_MAX;
use crate::state::cache_line::prefetch_slice;
use crate::state::node::{Branch, Node, prefetch_reference_count};
use crate::state::page::{PageBuilder, ResidentPage, Span, Subtree};
use crate::state::{DirtyBytes, Key, PAGE_BYTES, PageFormat, PageHandle, PageSummary, Prefix};

/// Two pages merge up to this size. The margin keeps alternating inserts and removals from splitting
/// and merging every time.
const MERGED_BYTES_MAX: usize = PAGE_BYTES * 3 / 4;
/// The records of a plain page may exceed a slot when they are packed. Up to this size, a resident
/// page's offsets fit in 16 bits.
const OVERSIZED_PAGE_BYTES_MAX: usize = 8 * PAGE_BYTES;

/// A packed subtree.
enum Part {
    /// It fits in a page, and is on top of the builder's stack.
    Span(Span),
    Node(Node),
}

/// A branch whose children are packed.
struct Parent<'a> {
    /// It has the branch's prefix.
    key: &'a Key,
    bit_count: u16,
    hash: &'a Hash,
    child_hashes: &'a [Hash; 2],
    is_above_pages: bool,
}

struct Packer<'a> {
    pool: &'a Pool,
    builder: PageBuilder,
    page_bytes_max: usize,
    dirty_bytes: &'a Arc<DirtyBytes>,
    terminals: Vec<NodeId>,
    prefetched_page_index: usize,
}

impl Pool {
    /// Returns the root of a tree with the records of this finished pool, or `None` if it has none.
    pub(in crate::state) fn pack_tree(&self, dirty_bytes: &Arc<DirtyBytes>) -> Option<Node> {
        (self.root.id != NodeId::EMPTY).then(|| {
            // Sequential loads of all branches take less time than the traversal's cache misses.
            self.branches
                .iter()
                .for_each(|branch| prefetch_slice(branch.child_hashes.as_flattened()));
            let mut packer = Packer::new(self, PAGE_BYTES, dirty_bytes);
            let part = packer.pack_edge(&self.root);
            packer.finish_part(part, &self.root.hash)
        })
    }

    /// Returns the records of this finished pool as one page, which may exceed a slot. Returns `None`
    /// if there is no record, or if they exceed any page.
    pub(in crate::state) fn pack_page(&self) -> Option<(ResidentPage, PageSummary)> {
        let dirty_bytes = Arc::default();
        let mut packer = Packer::new(self, OVERSIZED_PAGE_BYTES_MAX, &dirty_bytes);
        match (self.root.id != NodeId::EMPTY).then(|| packer.pack_edge(&self.root))? {
            Part::Span(span) => Some(packer.builder.pop_page(span, &self.root.hash)),
            Part::Node(_) => None,
        }
    }

    /// Appends the leaves and the packed blocks below `id`, which is a part of one block, to `ids`.
    fn collect_terminals(&self, id: NodeId, ids: &mut Vec<NodeId>) {
        if let Some(index) = id.as_branch() {
            self.branches[index].children.iter().for_each(|id| self.collect_terminals(*id, ids));
        } else {
            self.prefetch_node(id);
            ids.push(id);
        }
    }
}

impl<'a> Packer<'a> {
    fn new(pool: &'a Pool, page_bytes_max: usize, dirty_bytes: &'a Arc<DirtyBytes>) -> Self {
        let (builder, terminals) = (PageBuilder::new(), Vec::with_capacity(BLOCK_WEIGHT_MAX));
        Self {
            pool,
            builder,
            page_bytes_max,
            dirty_bytes,
            terminals,
            prefetched_page_index: usize::MAX,
        }
    }

    fn pack_edge(&mut self, edge: &Edge) -> Part {
        let pool = self.pool;
        match pool.get_node(edge.id) {
            PoolNode::Packed(node) => Part::Node(node.clone()),
            PoolNode::Subtree(page, subtree) => self.pack_subtree(page, subtree),
            PoolNode::Branch(branch) if usize::from(edge.weight) > BLOCK_WEIGHT_MAX => {
                branch.children.into_iter().for_each(|id| self.prefetch_child(id));
                let parts =
                    [self.pack_edge(&branch.get_edge(0)), self.pack_edge(&branch.get_edge(1))];
                let parent = Parent {
                    key: pool.get_key(branch.key_line),
                    bit_count: branch.bit_count,
                    hash: &edge.hash,
                    child_hashes: &branch.child_hashes,
                    is_above_pages: branch.is_above_pages,
                };
                self.join_parts(parts, &parent)
            }
            node => Part::Span(self.pack_block(node, edge)),
        }
    }

    // Its large frame must not be a part of the recursion.
    #[inline(never)]
    fn pack_block(&mut self, node: PoolNode, edge: &Edge) -> Span {
        let pool = self.pool;
        pool.collect_terminals(edge.id, &mut self.terminals);
        self.builder.push_block(&pool.compute_prefix(node), &edge.hash, |writer| {
            self.terminals.drain(..).for_each(|id| match pool.get_node(id) {
                PoolNode::Leaf(key, value) => writer.write_record(key, value, id.is_known_entry()),
                PoolNode::Subtree(page, subtree) => writer.write_subtree(page, subtree),
                _ => unreachable!("a packed node exceeds the weight of a block"),
            });
        })
    }

    fn prefetch_child(&mut self, id: NodeId) {
        match self.pool.find_opened_page(id) {
            Some(page) if id.get_page_index() != self.prefetched_page_index => {
                self.prefetched_page_index = id.get_page_index();
                page.prefetch_contents();
            }
            Some(_) => {}
            None if let Some(index) = id.as_branch() => {
                prefetch_slice(self.pool.get_key(self.pool.branches[index].key_line));
            }
            None if let PoolNode::Packed(node) = self.pool.get_node(id) => {
                prefetch_reference_count(node)
            }
            None => {}
        }
    }

    fn pack_subtree(&mut self, page: &ResidentPage, subtree: Subtree) -> Part {
        let span = self.builder.push_subtree(page, subtree);
        if subtree.is_item() || self.fits_in_page(&span) {
            return Part::Span(span);
        }
        self.builder.discard_span(span);
        let children = [0, 1].map(|side| page.get_child(subtree, side));
        let parent = Parent {
            key: page.get_key(subtree.start),
            bit_count: page.get_bit_count(subtree),
            hash: page.get_hash(subtree),
            child_hashes: &children.map(|child| *page.get_hash(child)),
            is_above_pages: false,
        };
        let parts = children.map(|child| self.pack_subtree(page, child));
        self.join_parts(parts, &parent)
    }

    fn fits_in_page(&self, span: &Span) -> bool {
        self.builder.count_encoded_bytes(span) <= self.page_bytes_max
            && span.count_items() <= usize::from(u8::MAX)
    }

    #[inline]
    fn join_parts(&mut self, parts: [Part; 2], parent: &Parent) -> Part {
        if let [Part::Span(left), Part::Span(right)] = parts
            && !parent.is_above_pages
        {
            let span = self.builder.link_spans([left, right], parent.bit_count, parent.hash);
            if usize::from(span.weight) > BLOCK_WEIGHT_MAX && self.fits_in_page(&span) {
                return Part::Span(span);
            }
        }
        self.join_nodes(parts, parent)
    }

    #[inline(never)]
    fn join_nodes(&mut self, [left, right]: [Part; 2], parent: &Parent) -> Part {
        let right = self.finish_part(right, &parent.child_hashes[1]);
        let children = [self.finish_part(left, &parent.child_hashes[0]), right];
        let prefix = Prefix::new(parent.key, parent.bit_count);
        if let [Node::Page(left), Node::Page(right)] = &children
            && let Some(span) = self.try_merge_pages([left, right], &prefix, parent)
        {
            return Part::Span(span);
        }
        Part::Node(Node::Branch(Arc::new(Branch {
            child_hashes: *parent.child_hashes,
            children,
            prefix,
        })))
    }

    /// A page that is not resident is not merged, until it is changed itself.
    fn try_merge_pages(
        &mut self,
        handles: [&PageHandle; 2],
        prefix: &Prefix,
        parent: &Parent,
    ) -> Option<Span> {
        let [left, right] = handles.map(PageHandle::summary);
        let bytes_max = if parent.is_above_pages { MERGED_BYTES_MAX } else { PAGE_BYTES };
        if usize::from(left.encoded_bytes) + usize::from(right.encoded_bytes) > bytes_max
            || [left.format, right.format].contains(&PageFormat::Plain)
        {
            return None;
        }
        let pages = [handles[0].resident.read().clone()?, handles[1].resident.read().clone()?];
        handles.into_iter().for_each(PageHandle::subtract_dirty_bytes);
        let weights = pages.iter().map(|page| usize::from(page.compute_weight(page.get_root())));
        if weights.sum::<usize>() <= BLOCK_WEIGHT_MAX {
            return Some(self.builder.push_block(prefix, parent.hash, |writer| {
                pages.iter().for_each(|page| writer.write_subtree(page, page.get_root()));
            }));
        }
        let spans = pages.each_ref().map(|page| self.builder.push_subtree(page, page.get_root()));
        Some(self.builder.link_spans(spans, parent.bit_count, parent.hash))
    }

    fn finish_part(&mut self, part: Part, hash: &Hash) -> Node {
        match part {
            Part::Node(node) => node,
            Part::Span(span) => {
                let (page, summary) = self.builder.pop_page(span, hash);
                Node::Page(Arc::new(PageHandle::new_dirty(page, summary, self.dirty_bytes)))
            }
        }
    }
}
