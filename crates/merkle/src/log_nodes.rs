//! The nodes of a log tree that verified proofs have revealed.

use std::collections::VecDeque;
use std::ops::Range;

use hashbrown::HashMap;

use crate::Hash;
use crate::log::{self, ProofError};

/// The number of sizes whose right edges are kept, and to which proofs can therefore lead.
const RIGHT_EDGE_COUNT_MAX: usize = 64;
/// The bytes of one complete subtree in a hash table at its lowest load.
const BYTES_PER_SUBTREE: usize = 2 * size_of::<(u64, Hash)>();

/// A tree node's leaf range and hash.
type Node = (Range<u64>, Hash);

/// A bounded cache of one log's nodes, which builds proofs from the parts of others.
///
/// Once it has the prefix proofs between consecutive sizes, it proves the prefix between any two of
/// them. The caller must [`clear`](Self::clear) it before it inserts proofs of another log.
#[derive(Clone, Debug)]
pub struct LogNodes {
    /// The complete subtrees by the sum of their range's bounds, which is unique. When the first
    /// table is full, it replaces the second.
    generations: [HashMap<u64, Hash>; 2],
    generation_length_max: usize,
    /// The incomplete subtrees of each recent size, by their first leaf. The newest is first.
    right_edges: VecDeque<(u64, Vec<(u64, Hash)>)>,
}

impl LogNodes {
    /// Creates an empty cache whose complete subtrees take about `bytes_max` at most.
    pub fn new(bytes_max: usize) -> Self {
        Self {
            generations: Default::default(),
            generation_length_max: bytes_max / BYTES_PER_SUBTREE / 2,
            right_edges: VecDeque::new(),
        }
    }

    /// Removes all nodes.
    pub fn clear(&mut self) {
        self.generations.iter_mut().for_each(HashMap::clear);
        self.right_edges.clear();
    }

    /// Verifies a `proof` of [`log::prove_prefix`] against `new_root`, and adds its nodes.
    pub fn insert_prefix_proof(
        &mut self,
        old_size: u64,
        new_size: u64,
        new_root: &Hash,
        proof: &[Hash],
    ) -> Result<(), ProofError> {
        match log::list_proof_ranges(old_size, new_size) {
            Some(ranges) => self.insert_partition(pair_hashes(ranges, proof)?, new_size, new_root),
            None => log::verify_prefix(old_size, new_size, new_root, proof).map(drop),
        }
    }

    /// Verifies a `proof` of [`log::prove_leaves`] against `root`, and adds its nodes. `leaves` has
    /// each leaf's index and hash, in strictly increasing order.
    pub fn insert_leaves_proof(
        &mut self,
        leaves: &[(u64, Hash)],
        size: u64,
        root: &Hash,
        proof: &[Hash],
    ) -> Result<(), ProofError> {
        let indexes: Vec<u64> = leaves.iter().map(|(index, _)| *index).collect();
        let Some(ranges) = list_leaves_proof_ranges(&indexes, size) else {
            return log::verify_leaves(leaves, size, proof, root);
        };
        let mut nodes = pair_hashes(ranges.into_iter(), proof)?;
        nodes.extend(leaves.iter().map(|&(index, hash)| (index..index + 1, hash)));
        self.insert_partition(nodes, size, root)
    }

    /// Returns the result of [`log::prove_prefix`], or `None` if a node is missing or
    /// `old_size > new_size`.
    pub fn prove_prefix(&self, old_size: u64, new_size: u64) -> Option<Vec<Hash>> {
        match log::list_proof_ranges(old_size, new_size) {
            Some(ranges) => ranges.map(|range| self.find_hash(&range)).collect(),
            None => (old_size <= new_size).then(Vec::new),
        }
    }

    /// Returns the result of [`log::prove_leaves`], or `None` if a node is missing or the indexes
    /// are invalid.
    pub fn prove_leaves(&self, sorted_indexes: &[u64], size: u64) -> Option<Vec<Hash>> {
        match list_leaves_proof_ranges(sorted_indexes, size) {
            Some(ranges) => ranges.iter().map(|range| self.find_hash(range)).collect(),
            None => sorted_indexes.is_empty().then(Vec::new),
        }
    }

    fn find_hash(&self, range: &Range<u64>) -> Option<Hash> {
        if is_complete(range) {
            return self.generations.iter().find_map(|table| table.get(&get_key(range))).copied();
        }
        let (_, edge) = self.right_edges.iter().find(|(size, _)| *size == range.end)?;
        edge.iter().find(|(start, _)| *start == range.start).map(|(_, hash)| *hash)
    }

    /// Adds `nodes`, which cover each leaf below `size` once, and their ancestors.
    fn insert_partition(
        &mut self,
        mut nodes: Vec<Node>,
        size: u64,
        root: &Hash,
    ) -> Result<(), ProofError> {
        nodes.sort_unstable_by_key(|(range, _)| range.start);
        if append_ancestors(0..size, &mut nodes, &mut 0) != *root {
            return Err(ProofError::RootMismatch);
        }
        if self.generations[0].len() + nodes.len() > self.generation_length_max {
            self.generations.swap(0, 1);
            self.generations[0].clear();
        }
        let edge_index = self.right_edges.iter().position(|(edge_size, _)| *edge_size == size);
        let edge = edge_index.and_then(|index| self.right_edges.remove(index));
        let mut edge = edge.map_or_else(Vec::new, |(_, edge)| edge);
        for (range, hash) in nodes {
            if is_complete(&range) {
                self.generations[0].insert(get_key(&range), hash);
            } else if edge.iter().all(|(start, _)| *start != range.start) {
                edge.push((range.start, hash));
            }
        }
        self.right_edges.push_front((size, edge));
        self.right_edges.truncate(RIGHT_EDGE_COUNT_MAX);
        Ok(())
    }
}

fn is_complete(range: &Range<u64>) -> bool {
    (range.end - range.start).is_power_of_two()
}

fn get_key(range: &Range<u64>) -> u64 {
    range.start.wrapping_add(range.end)
}

/// Returns `None` unless there is an index, and all increase strictly and are below `size`.
fn list_leaves_proof_ranges(indexes: &[u64], size: u64) -> Option<Vec<Range<u64>>> {
    let is_valid = *indexes.last()? < size && indexes.is_sorted_by(|left, right| left < right);
    is_valid.then(|| {
        let mut ranges = Vec::new();
        log::collect_proof_ranges(0..size, indexes, &mut ranges);
        ranges
    })
}

fn pair_hashes(
    ranges: impl Iterator<Item = Range<u64>>,
    proof: &[Hash],
) -> Result<Vec<Node>, ProofError> {
    let mut nodes = Vec::with_capacity(2 * proof.len());
    let mut hashes = proof.iter().copied();
    nodes.extend(ranges.map(|range| (range, hashes.next().unwrap_or_default())));
    match (nodes.len(), proof.len()) {
        (expected, actual) if expected == actual => Ok(nodes),
        (expected, actual) => Err(ProofError::WrongLength { expected, actual }),
    }
}

/// Returns the hash of `range` from the sorted `nodes` at `next_index` and later, and appends each
/// node that it computes.
fn append_ancestors(range: Range<u64>, nodes: &mut Vec<Node>, next_index: &mut usize) -> Hash {
    if nodes[*next_index].0 == range {
        *next_index += 1;
        return nodes[*next_index - 1].1;
    }
    let split = log::find_split(&range);
    let left_hash = append_ancestors(range.start..split, nodes, next_index);
    let right_hash = append_ancestors(split..range.end, nodes, next_index);
    let hash = log::hash_children(&left_hash, &right_hash);
    nodes.push((range, hash));
    hash
}
