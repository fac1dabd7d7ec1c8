//! Inclusion proofs for one leaf (RFC 6962, section 2.1.1).

use super::reader::read_nodes;
use super::{HashReader, ProofError, ReadError, Subtree, check_length, check_root, hash_children};
use crate::Hash;

/// Proves the leaf at `index` in the tree of the first `size` leaves.
pub fn prove_inclusion(
    reader: &(impl HashReader + ?Sized),
    index: u64,
    size: u64,
) -> Result<Vec<Hash>, ReadError> {
    if index >= size {
        return Err(ReadError::OutOfRange { index, size });
    }
    read_nodes(reader, Subtree { level: 0, index }.list_siblings(size))
}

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
