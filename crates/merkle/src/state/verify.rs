//! Verifies a state proof against a root and the verifier's own queries.

use std::ops::Index;

use super::hashing::{hash_branch, hash_leaf};
use super::proof_codec::{ExtendedNode, ProofReader};
use super::query::{ActiveSet, MatchRange, QueryTracker};
use super::{EMPTY_ROOT, Key, Prefix, ProofError, Query};
use crate::Hash;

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

/// Verifies that `proof` answers `queries` in the tree whose hash is `root`.
///
/// Exactly one byte string is valid for a given root and set of queries. Recursion is bounded by
/// the key length, and memory by the number of queries and the length of the proof.
pub fn verify_proof<'a>(
    root: &Hash,
    queries: &[Query],
    proof: &'a [u8],
) -> Result<ProvenRecords<'a>, ProofError> {
    let (tracker, active) = QueryTracker::new(queries);
    let records = Vec::with_capacity(queries.len());
    let mut verifier = Verifier { tracker, reader: ProofReader::new(proof), records };
    let computed_root = if proof.is_empty() {
        EMPTY_ROOT
    } else {
        verifier.read_subtree(&Prefix::EMPTY, active)?
    };
    verifier.reader.finish()?;
    if computed_root != *root {
        return Err(ProofError::RootMismatch);
    }
    Ok(ProvenRecords { records: verifier.records, matches: verifier.tracker.into_matches() })
}

struct Verifier<'a, 'q> {
    tracker: QueryTracker<'q>,
    reader: ProofReader<'a>,
    records: Vec<Record<'a>>,
}

impl Verifier<'_, '_> {
    fn read_subtree(&mut self, position: &Prefix, active: ActiveSet) -> Result<Hash, ProofError> {
        if active.is_empty() {
            return self.reader.read_array().copied();
        }
        if self.reader.read_plain_branch(position.bit_count())? {
            return self.read_children(position, active);
        }
        match self.reader.read_extended_node(position, self.tracker.predict_key(active))? {
            ExtendedNode::Branch(prefix) => {
                let active = self.tracker.enter_prefix(active, &prefix);
                self.read_children(&prefix, active)
            }
            ExtendedNode::Leaf(key, value) => {
                if self.tracker.match_leaf(active, &key) {
                    self.records.push(Record { key, value });
                }
                Ok(hash_leaf(&key, value))
            }
        }
    }

    fn read_children(&mut self, prefix: &Prefix, active: ActiveSet) -> Result<Hash, ProofError> {
        let mut child_hashes = [EMPTY_ROOT; 2];
        for (side, hash) in child_hashes.iter_mut().enumerate() {
            let child_active = self.tracker.enter_child(active, prefix.bit_count(), side);
            *hash = self.read_subtree(&prefix.append_bit(side), child_active)?;
        }
        Ok(hash_branch(prefix, &child_hashes))
    }
}
