//! Verifies a state proof against a root and the verifier's own queries.

use std::ops::Index;

use super::hash_queue::{DeferredHash, HashQueue};
use super::prefix::{get_bit, set_bit};
use super::proof_codec::{NodeHeader, ProofReader};
use super::query::{ActiveSet, MatchRange, QueryTracker};
use super::{EMPTY_ROOT, KEY_MIN, Key, Prefix, ProofError, Query};
use crate::Hash;

/// The number of branches above a record in a tree of a billion.
const TYPICAL_DEPTH: usize = 32;
/// Nearly every node of a proof comes with a sibling's hash or with a value.
const TYPICAL_NODE_BYTES_MIN: usize = 24;
/// Nodes that are hashed together: enough to fill the lanes, and few enough for the L2 cache.
const BATCH_NODE_COUNT: usize = 1_024;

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
    let results = verify_proofs(&[ProofInput { root, queries, proof }]);
    Ok(results.map_err(|(_, error)| error)?.remove(0))
}

/// The arguments of [`verify_proof`].
#[derive(Clone, Copy, Debug)]
pub struct ProofInput<'a, 'q> {
    /// The hash of the tree.
    pub root: &'q Hash,
    /// The verifier's own queries.
    pub queries: &'q [Query],
    /// The untrusted proof.
    pub proof: &'a [u8],
}

/// Runs [`verify_proof`] on each of `inputs`, and hashes their nodes together, which is faster.
/// An error holds the index of an invalid input.
pub fn verify_proofs<'a>(
    inputs: &[ProofInput<'a, '_>],
) -> Result<Vec<ProvenRecords<'a>>, (usize, ProofError)> {
    let proof_bytes: usize = inputs.iter().map(|input| input.proof.len()).sum();
    let node_count = (proof_bytes / TYPICAL_NODE_BYTES_MIN).min(2 * BATCH_NODE_COUNT);
    let mut hashes = HashQueue::with_capacity(node_count);
    let mut results = Vec::with_capacity(inputs.len());
    let mut roots = Vec::with_capacity(inputs.len());
    for (index, input) in inputs.iter().enumerate() {
        let (root, records) = read_proof(input, &mut hashes).map_err(|error| (index, error))?;
        roots.push((index, root, records));
        if hashes.len() >= BATCH_NODE_COUNT || index + 1 == inputs.len() {
            for (index, root, records) in roots.drain(..) {
                if hashes.resolve_hash(root) != *inputs[index].root {
                    return Err((index, ProofError::RootMismatch));
                }
                results.push(records);
            }
            hashes.truncate(0);
        }
    }
    Ok(results)
}

/// Returns the root that the proof leads to, and the records that hold under that root.
fn read_proof<'a>(
    &ProofInput { queries, proof, .. }: &ProofInput<'a, '_>,
    hashes: &mut HashQueue,
) -> Result<(DeferredHash<'a>, ProvenRecords<'a>), ProofError> {
    let (tracker, active) = QueryTracker::new(queries);
    let mut verifier = Verifier {
        tracker,
        reader: ProofReader::new(proof),
        hashes,
        key: KEY_MIN,
        siblings: Vec::with_capacity(TYPICAL_DEPTH),
        records: Vec::with_capacity(queries.len()),
    };
    let root = match proof {
        [] => DeferredHash::Known(&EMPTY_ROOT),
        _ => verifier.read_subtree(0, active)?,
    };
    verifier.reader.finish()?;
    Ok((
        root,
        ProvenRecords { records: verifier.records, matches: verifier.tracker.into_matches() },
    ))
}

struct Verifier<'a, 'q> {
    tracker: QueryTracker<'q>,
    reader: ProofReader<'a>,
    hashes: &'q mut HashQueue,
    /// Starts with the current node's position. A node changes only the bits after its position.
    key: Key,
    /// The prefix length and sibling hash of each common-path branch that awaits its child's hash.
    siblings: Vec<(u16, &'a Hash)>,
    records: Vec<Record<'a>>,
}

impl<'a> Verifier<'a, '_> {
    /// Reads the subtree at a position of `depth` bits, and returns its hash.
    fn read_subtree(
        &mut self,
        mut depth: u16,
        active: ActiveSet,
    ) -> Result<DeferredHash<'a>, ProofError> {
        if active.is_empty() {
            return self.reader.read_array().map(DeferredHash::Known);
        }
        let (path, sibling_count) = (self.tracker.find_common_path(active), self.siblings.len());
        let mut hash = loop {
            let bit_count = match self.reader.read_node(depth, &mut self.key, path.key)? {
                NodeHeader::Branch { bit_count } => bit_count,
                NodeHeader::Leaf { value } => {
                    if self.tracker.match_leaf(active, &self.key) {
                        self.records.push(Record { key: self.key, value });
                    }
                    break self.hashes.queue_leaf(&self.key, value);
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
            let (child, sibling) =
                ((get_bit(&self.key, bit_count), hash), DeferredHash::Known(sibling));
            hash = self.hashes.queue_branch(&self.key, bit_count, child, sibling);
        }
        Ok(hash)
    }

    fn read_children(
        &mut self,
        depth: u16,
        bit_count: u16,
        mut active: ActiveSet,
    ) -> Result<DeferredHash<'a>, ProofError> {
        if bit_count > depth {
            active = self.tracker.enter_prefix(active, &Prefix::new(&self.key, bit_count));
        }
        let start = self.hashes.len();
        let mut read_child = |side| {
            let child_active = self.tracker.enter_child(active, bit_count, side);
            set_bit(&mut self.key, bit_count, side);
            self.read_subtree(bit_count + 1, child_active)
        };
        let (left, right) = (read_child(0)?, read_child(1)?);
        let hash = self.hashes.queue_branch(&self.key, bit_count, (0, left), right);
        Ok(self.hashes.compact_subtree(start, hash))
    }
}
