//! Inclusion proofs for one leaf (RFC 6962, section 2.1.1).

use super::{ProofError, Subtree, check_length, check_root, hash_children};
use crate::Hash;

/// Verifies that `leaf_hash` is at `index` in the tree with `size` and `root`.
pub fn verify_inclusion(
    leaf_hash: &Hash,
    index: u64,
    size: u64,
    proof: &[Hash],
    root: &Hash,
) -> Result<(), ProofError> {
    check_root(&compute_inclusion_root(leaf_hash, index, size, proof)?, root)
}

/// Returns the root that `proof` leads to from `leaf_hash` at `index` in a tree with `size`.
pub fn compute_inclusion_root(
    leaf_hash: &Hash,
    index: u64,
    size: u64,
    proof: &[Hash],
) -> Result<Hash, ProofError> {
    if index >= size {
        return Err(ProofError::IndexOutOfRange { index, size });
    }
    let siblings = Subtree { level: 0, index }.list_siblings(size);
    check_length(proof, siblings.clone().count())?;
    Ok(siblings.zip(proof).fold(*leaf_hash, |hash, (range, sibling)| {
        if range.start < index {
            hash_children(sibling, &hash)
        } else {
            hash_children(&hash, sibling)
        }
    }))
}
