//! Verifies a state proof against a root and the verifier's own queries.

use std::ops::Index;

use super::hashing::{hash_branch, hash_leaf};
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
    root_branch: Option<RootBranch>,
}

/// The prefix and the children of a root that branches within the keys' first byte.
type RootBranch = (Prefix, [Hash; 2]);

impl<'a> ProvenRecords<'a> {
    /// Returns the hash of the root's child that covers all keys with this `first_byte`, if one does.
    /// Trees with the same result have the same records under those keys.
    pub fn find_covering_hash(&self, first_byte: u8) -> Option<Hash> {
        let ((prefix, child_hashes), key) = (self.root_branch?, [first_byte; _]);
        prefix.locate_key(&key).is_eq().then(|| child_hashes[get_bit(&key, prefix.bit_count())])
    }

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

/// Verifies that `proof` answers `queries` in the tree whose hash is `root`.
///
/// Exactly one byte string is valid for a given root and set of queries. Recursion is bounded by
/// the key length, and memory by the number of queries and the length of the proof.
pub fn verify_proof<'a>(
    root: &Hash,
    queries: &[Query],
    proof: &'a [u8],
) -> Result<ProvenRecords<'a>, ProofError> {
    let (computed_root, records) = read_proof(queries, proof)?;
    if computed_root != *root {
        return Err(ProofError::RootMismatch);
    }
    Ok(records)
}

/// Returns the only root against which `proof` answers `queries`.
pub fn compute_proof_root(queries: &[Query], proof: &[u8]) -> Result<Hash, ProofError> {
    read_proof(queries, proof).map(|(root, _)| root)
}

fn read_proof<'a>(
    queries: &[Query],
    proof: &'a [u8],
) -> Result<(Hash, ProvenRecords<'a>), ProofError> {
    let (tracker, active) = QueryTracker::new(queries);
    let mut verifier = Verifier {
        tracker,
        reader: ProofReader::new(proof),
        key: KEY_MIN,
        siblings: Vec::with_capacity(TYPICAL_DEPTH),
        records: Vec::with_capacity(queries.len()),
        root_branch: None,
    };
    let computed_root = match proof {
        [] => EMPTY_ROOT,
        _ => verifier.read_subtree(0, active)?,
    };
    let Verifier { tracker, reader, records, root_branch, .. } = verifier;
    reader.finish()?;
    Ok((computed_root, ProvenRecords { records, matches: tracker.into_matches(), root_branch }))
}

struct Verifier<'a, 'q> {
    tracker: QueryTracker<'q>,
    reader: ProofReader<'a>,
    /// Starts with the current node's position. A node changes only the bits after its position.
    key: Key,
    /// The prefix length and sibling hash of each common-path branch that awaits its child's hash.
    siblings: Vec<(u16, &'a Hash)>,
    records: Vec<Record<'a>>,
    /// The last such branch so far. The root is hashed last, and has the shortest prefix.
    root_branch: Option<RootBranch>,
}

fn hash_and_record_branch(
    prefix: Prefix,
    child_hashes: [Hash; 2],
    root_branch: &mut Option<RootBranch>,
) -> Hash {
    if u32::from(prefix.bit_count()) < u8::BITS {
        *root_branch = Some((prefix, child_hashes));
    }
    hash_branch(&prefix, &child_hashes)
}

impl<'a> Verifier<'a, '_> {
    /// Reads the subtree at a position of `depth` bits, and returns its hash.
    fn read_subtree(&mut self, mut depth: u16, active: ActiveSet) -> Result<Hash, ProofError> {
        if active.is_empty() {
            return self.reader.read_array().copied();
        }
        let (path, sibling_count) = (self.tracker.find_common_path(active), self.siblings.len());
        let mut hash = loop {
            let bit_count = match self.reader.read_node(depth, &mut self.key, path.key)? {
                NodeHeader::Branch { bit_count } => bit_count,
                NodeHeader::Leaf { value } => {
                    if self.tracker.match_leaf(active, &self.key) {
                        self.records.push(Record { key: self.key, value });
                    }
                    break hash_leaf(&self.key, value);
                }
            };
            if !path.passes_branch(depth, &self.key, bit_count) {
                break self.read_children(depth, bit_count, active)?;
            }
            set_bit(&mut self.key, bit_count, get_bit(path.key, bit_count));
            self.siblings.push((bit_count, self.reader.read_array()?));
            depth = bit_count + 1;
        };
        for (bit_count, sibling) in self.siblings.drain(sibling_count..).rev() {
            let mut child_hashes = [*sibling; 2];
            child_hashes[get_bit(&self.key, bit_count)] = hash;
            hash = hash_and_record_branch(
                Prefix::new(&self.key, bit_count),
                child_hashes,
                &mut self.root_branch,
            );
        }
        Ok(hash)
    }

    fn read_children(
        &mut self,
        depth: u16,
        bit_count: u16,
        mut active: ActiveSet,
    ) -> Result<Hash, ProofError> {
        if bit_count > depth {
            active = self.tracker.enter_prefix(active, &Prefix::new(&self.key, bit_count));
        }
        let mut read_child = |side| {
            let child_active = self.tracker.enter_child(active, bit_count, side);
            set_bit(&mut self.key, bit_count, side);
            self.read_subtree(bit_count + 1, child_active)
        };
        let child_hashes = [read_child(0)?, read_child(1)?];
        Ok(hash_and_record_branch(
            Prefix::new(&self.key, bit_count),
            child_hashes,
            &mut self.root_branch,
        ))
    }
}
