//! Verifies a state proof against a root and the verifier's own queries.

use std::ops::Index;

use super::hashing::{hash_branch_of_key, hash_leaf};
use super::prefix::{get_bit, set_bit};
use super::proof_codec::{NodeHeader, ProofReader};
use super::query::{ActiveSet, MatchRange, QueryTracker};
use super::{EMPTY_ROOT, KEY_MIN, Key, Prefix, ProofError, Query};
use crate::Hash;

/// The number of branches above a record in a tree of a billion.
const TYPICAL_DEPTH: usize = 32;

/// A proven record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record<'a> {
    /// The complete key.
    pub key: Key,
    /// The value, borrowed from the proof.
    pub value: &'a [u8],
}

/// The results of a valid proof. `results[query_index]` holds exactly the first `limit` records of
/// that query's range, in key order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProvenRecords<'a> {
    records: Vec<Record<'a>>,
    matches: Vec<MatchRange>,
}

impl<'a> ProvenRecords<'a> {
    /// Iterates over the result of each query, in the order of the queries.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &[Record<'a>]> {
        (0..self.matches.len()).map(|query_index| &self[query_index])
    }
}

impl<'a> Index<usize> for ProvenRecords<'a> {
    type Output = [Record<'a>];

    fn index(&self, query_index: usize) -> &Self::Output {
        let MatchRange { end, count } = self.matches[query_index];
        &self.records[end - count as usize..end]
    }
}

/// Receives the nodes of a proof, each after its children.
pub trait NodeVisitor {
    /// Stands for a visited subtree.
    type Node: Copy;

    /// Visits a subtree of which the proof has only the hash.
    fn visit_hash(&mut self, hash: &Hash) -> Self::Node;

    /// Visits a record, which need not match a query.
    fn visit_leaf(&mut self, key: &Key, value: &[u8]) -> Self::Node;

    /// Visits the branch whose prefix is the first `bit_count` bits of `key`.
    fn visit_branch(&mut self, key: &Key, bit_count: u16, children: &[Self::Node; 2])
    -> Self::Node;
}

struct NodeHasher;

impl NodeVisitor for NodeHasher {
    type Node = Hash;

    fn visit_hash(&mut self, hash: &Hash) -> Hash {
        *hash
    }

    fn visit_leaf(&mut self, key: &Key, value: &[u8]) -> Hash {
        hash_leaf(key, value)
    }

    #[inline]
    fn visit_branch(&mut self, key: &Key, bit_count: u16, children: &[Hash; 2]) -> Hash {
        hash_branch_of_key(key, bit_count, children)
    }
}

/// Verifies that `proof` answers `queries` in the tree whose hash is `root`.
///
/// Exactly one byte string is valid for a given root and set of queries. Recursion is bounded by
/// the key length, and memory by the number of queries and the length of the proof.
pub fn verify_proof<'a>(
    root: &Hash,
    queries: &[Query],
    proof: &'a [u8],
) -> Result<ProvenRecords<'a>, ProofError> {
    let (computed_root, records) = visit_proof(queries, proof, &mut NodeHasher)?;
    if computed_root != *root {
        return Err(ProofError::RootMismatch);
    }
    Ok(records)
}

/// Returns the only root against which `proof` answers `queries`.
pub fn compute_proof_root(queries: &[Query], proof: &[u8]) -> Result<Hash, ProofError> {
    visit_proof(queries, proof, &mut NodeHasher).map(|(root, _)| root)
}

/// Parses `proof`, and returns its root with its records. They are proven only once the caller has
/// compared the hash of that root.
pub fn visit_proof<'a, V: NodeVisitor>(
    queries: &[Query],
    proof: &'a [u8],
    visitor: &mut V,
) -> Result<(V::Node, ProvenRecords<'a>), ProofError> {
    let (tracker, active) = QueryTracker::new(queries);
    let mut verifier = Verifier {
        tracker,
        reader: ProofReader::new(proof),
        visitor,
        key: KEY_MIN,
        siblings: Vec::with_capacity(TYPICAL_DEPTH),
        records: Vec::with_capacity(queries.len()),
    };
    let root = match proof {
        [] => verifier.visitor.visit_hash(&EMPTY_ROOT),
        _ => verifier.read_subtree(0, active)?,
    };
    let Verifier { tracker, reader, records, .. } = verifier;
    reader.finish()?;
    Ok((root, ProvenRecords { records, matches: tracker.into_matches() }))
}

struct Verifier<'a, 'q, V> {
    tracker: QueryTracker<'q>,
    reader: ProofReader<'a>,
    visitor: &'q mut V,
    /// Starts with the current node's position. A node changes only the bits after its position.
    key: Key,
    /// The prefix length and sibling hash of each common-path branch that awaits its child's hash.
    siblings: Vec<(u16, &'a Hash)>,
    records: Vec<Record<'a>>,
}

impl<'a, V: NodeVisitor> Verifier<'a, '_, V> {
    /// Reads the subtree at a position of `depth` bits.
    fn read_subtree(&mut self, mut depth: u16, active: ActiveSet) -> Result<V::Node, ProofError> {
        if active.is_empty() {
            return Ok(self.visitor.visit_hash(self.reader.read_array()?));
        }
        let (path, sibling_count) = (self.tracker.find_common_path(active), self.siblings.len());
        let mut node = loop {
            let bit_count = match self.reader.read_node(depth, &mut self.key, path.key)? {
                NodeHeader::Branch { bit_count } => bit_count,
                NodeHeader::Leaf { value } => {
                    if self.tracker.match_leaf(active, &self.key) {
                        self.records.push(Record { key: self.key, value });
                    }
                    break self.visitor.visit_leaf(&self.key, value);
                }
            };
            if !path.passes_branch(depth, &self.key, bit_count) {
                break self.read_children(depth, bit_count, active)?;
            }
            set_bit(&mut self.key, bit_count, get_bit(path.key, bit_count));
            self.siblings.push((bit_count, self.reader.read_array()?));
            depth = bit_count + 1;
        };
        for index in (sibling_count..self.siblings.len()).rev() {
            let (bit_count, sibling) = self.siblings[index];
            let mut children = [self.visitor.visit_hash(sibling); 2];
            children[get_bit(&self.key, bit_count)] = node;
            node = self.visitor.visit_branch(&self.key, bit_count, &children);
        }
        self.siblings.truncate(sibling_count);
        Ok(node)
    }

    fn read_children(
        &mut self,
        depth: u16,
        bit_count: u16,
        mut active: ActiveSet,
    ) -> Result<V::Node, ProofError> {
        if bit_count > depth {
            active = self.tracker.enter_prefix(active, &Prefix::new(&self.key, bit_count));
        }
        let mut read_child = |side| {
            let child_active = self.tracker.enter_child(active, bit_count, side);
            set_bit(&mut self.key, bit_count, side);
            self.read_subtree(bit_count + 1, child_active)
        };
        let children = [read_child(0)?, read_child(1)?];
        Ok(self.visitor.visit_branch(&self.key, bit_count, &children))
    }
}
