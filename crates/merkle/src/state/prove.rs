//! Builds one proof for a set of range queries.

use std::ops::Range;

use super::node::Node;
use super::page::Page;
use super::proof_codec::ProofWriter;
use super::query::{ActiveSet, QueryTracker};
use super::{Key, PageAccess, PageError, Prefix, Query, StateTree};

/// Initial capacity of a proof. A check is three queries and needs under 1 KiB.
const CAPACITY_BYTES_PER_QUERY: usize = 400;

impl StateTree {
    /// Returns the proof of all `queries`, for [`verify_proof`](super::verify_proof). Their order,
    /// duplicates and overlaps do not enlarge it.
    pub fn prove(&self, queries: &[Query], access: PageAccess) -> Result<Vec<u8>, PageError> {
        let Some(root) = &self.root_node else { return Ok(Vec::new()) };
        let (tracker, active) = QueryTracker::new(queries);
        if active.is_empty() {
            return Ok(self.root_hash.to_vec());
        }
        let writer = ProofWriter::with_capacity(CAPACITY_BYTES_PER_QUERY * queries.len());
        let mut prover = Prover { tracker, writer, access };
        prover.expand_node(root, 0, active)?;
        Ok(prover.writer.into_bytes())
    }
}

/// In each method, `depth` is the length of the node's position and `active` is not empty.
struct Prover<'a> {
    tracker: QueryTracker<'a>,
    writer: ProofWriter,
    access: PageAccess,
}

impl Prover<'_> {
    fn expand_node(&mut self, node: &Node, depth: u16, active: ActiveSet) -> Result<(), PageError> {
        let branch = match node {
            Node::Branch(branch) => branch,
            Node::Page(handle) => {
                return handle.read_page(self.access, |page| {
                    self.expand_records(page, 0..page.record_count(), depth, active);
                });
            }
            Node::Draft(_) => unreachable!("a finished tree holds no draft"),
        };
        let bit_count = branch.prefix.bit_count();
        let active = self.write_branch(branch.prefix.first_key(), bit_count, depth, active);
        for side in 0..2 {
            let child_active = self.tracker.enter_child(active, bit_count, side);
            if child_active.is_empty() {
                self.writer.write_hash(&branch.child_hashes[side]);
            } else {
                self.expand_node(&branch.children[side], bit_count + 1, child_active)?;
            }
        }
        Ok(())
    }

    fn expand_records(
        &mut self,
        page: &Page,
        indexes: Range<usize>,
        depth: u16,
        active: ActiveSet,
    ) {
        let Range { start, end } = indexes;
        if indexes.len() == 1 {
            let (key, value) = (page.get_key(start), page.get_value(start));
            self.writer.write_leaf(depth, key, value, self.tracker.predict_key(active));
            self.tracker.match_leaf(active, key);
            return;
        }
        let (middle, bit_count) = page.find_branch(indexes);
        let active = self.write_branch(page.get_key(start), bit_count, depth, active);
        for (side, child) in [start..middle, middle..end].into_iter().enumerate() {
            let child_active = self.tracker.enter_child(active, bit_count, side);
            if child_active.is_empty() {
                self.writer.write_hash(page.get_hash(child));
            } else {
                self.expand_records(page, child, bit_count + 1, child_active);
            }
        }
    }

    /// Writes the branch whose prefix is the first `bit_count` bits of `key`, and returns the
    /// queries that intersect that prefix.
    #[inline]
    fn write_branch(
        &mut self,
        key: &Key,
        bit_count: u16,
        depth: u16,
        active: ActiveSet,
    ) -> ActiveSet {
        if bit_count == depth {
            self.writer.write_plain_branch();
            return active;
        }
        let prefix = Prefix::new(key, bit_count);
        self.writer.write_extended_branch(depth, &prefix, self.tracker.predict_key(active));
        self.tracker.enter_prefix(active, &prefix)
    }
}
