//! Inclusion proofs for several leaves, with shared nodes.
//!
//! The proof lists, from left to right, the hash of every maximal tree node that covers none of
//! the proven leaves.

use std::ops::Range;

use super::{ProofError, check_length, check_root, hash_children};
use crate::Hash;

/// Verifies that each `(index, leaf_hash)` of `leaves`, in strictly increasing index order, is in
/// the tree with `size` and `root`. With no leaves, it establishes nothing about `root`.
pub fn verify_leaves(
    leaves: &[(u64, Hash)],
    size: u64,
    proof: &[Hash],
    root: &Hash,
) -> Result<(), ProofError> {
    if leaves.is_empty() {
        return check_length(proof, 0);
    }
    check_root(&compute_leaves_root(leaves, size, proof)?, root)
}

/// Returns the root that `proof` leads to from `leaves` in a tree with `size`.
pub fn compute_leaves_root(
    leaves: &[(u64, Hash)],
    size: u64,
    proof: &[Hash],
) -> Result<Hash, ProofError> {
    if !leaves.is_sorted_by(|left, right| left.0 < right.0) {
        return Err(ProofError::UnsortedIndexes);
    }
    if let Some(&(index, _)) = leaves.last().filter(|(index, _)| *index >= size) {
        return Err(ProofError::IndexOutOfRange { index, size });
    }
    let mut used_count = 0;
    let computed = compute_node(0..size, leaves, proof, &mut used_count);
    check_length(proof, used_count)?;
    Ok(computed)
}

/// Continues past the end of a short `proof`, so that `used_count` becomes the expected length.
fn compute_node(
    node: Range<u64>,
    leaves: &[(u64, Hash)],
    proof: &[Hash],
    used_count: &mut usize,
) -> Hash {
    if leaves.is_empty() {
        *used_count += 1;
        return proof.get(*used_count - 1).copied().unwrap_or_default();
    }
    if node.end - node.start == 1 {
        return leaves[0].1;
    }
    let split = find_split(&node);
    let (left, right) = leaves.split_at(leaves.partition_point(|&(index, _)| index < split));
    let left_hash = compute_node(node.start..split, left, proof, used_count);
    hash_children(&left_hash, &compute_node(split..node.end, right, proof, used_count))
}

/// Returns the first leaf index of the right child of a node that covers at least two leaves.
pub fn find_split(node: &Range<u64>) -> u64 {
    node.start + (1 << (node.end - node.start - 1).ilog2())
}
