//! Consistency proofs between two sizes of one log (RFC 6962, section 2.1.2).

use super::reader::read_nodes;
use super::{
    EMPTY_ROOT, HashReader, ProofError, ReadError, Subtree, check_length, check_root, hash_children,
};
use crate::Hash;

/// Proves that the tree of `new_size` leaves extends the tree of `old_size` leaves.
/// The proof is empty if `old_size` is 0 or equals `new_size`.
pub fn prove_consistency(
    reader: &(impl HashReader + ?Sized),
    old_size: u64,
    new_size: u64,
) -> Result<Vec<Hash>, ReadError> {
    if old_size > new_size {
        return Err(ReadError::OutOfRange { index: old_size, size: new_size });
    }
    if old_size == 0 || old_size == new_size {
        return Ok(Vec::new());
    }
    let last = find_last_subtree(old_size);
    // If that subtree is the whole old tree, the verifier already has its hash.
    let first_node = (last.index != 0).then(|| last.leaf_range());
    read_nodes(reader, first_node.into_iter().chain(last.list_siblings(new_size)))
}

/// Verifies that the tree with `new_size` and `new_root` extends the one with `old_size` and
/// `old_root`. Equal sizes require equal roots, and size 0 requires [`EMPTY_ROOT`].
pub fn verify_consistency(
    old_size: u64,
    old_root: &Hash,
    new_size: u64,
    new_root: &Hash,
    proof: &[Hash],
) -> Result<(), ProofError> {
    if old_size > new_size {
        return Err(ProofError::SizeDecreased { old_size, new_size });
    }
    if old_size == 0 {
        check_root(&EMPTY_ROOT, old_root)?;
    }
    if old_size == new_size {
        check_root(old_root, new_root)?;
    }
    if old_size == 0 || old_size == new_size {
        return check_length(proof, 0);
    }
    let omitted_root = is_old_root_omitted(old_size, new_size).then_some(old_root);
    check_root(&compute_old_root(old_size, omitted_root, new_size, new_root, proof)?, old_root)
}

/// Returns the root at `old_size` that `proof`, preceded by any `omitted_root`, links to `new_root`.
/// Requires `0 < old_size < new_size`.
fn compute_old_root(
    old_size: u64,
    omitted_root: Option<&Hash>,
    new_size: u64,
    new_root: &Hash,
    proof: &[Hash],
) -> Result<Hash, ProofError> {
    let siblings = find_last_subtree(old_size).list_siblings(new_size);
    check_length(proof, usize::from(omitted_root.is_none()) + siblings.clone().count())?;
    let (first, path) = omitted_root.map_or_else(|| (&proof[0], &proof[1..]), |root| (root, proof));
    let (mut old_hash, mut new_hash) = (*first, *first);
    for (range, sibling) in siblings.zip(path) {
        if range.start < old_size {
            old_hash = hash_children(sibling, &old_hash);
            new_hash = hash_children(sibling, &new_hash);
        } else {
            new_hash = hash_children(&new_hash, sibling);
        }
    }
    check_root(&new_hash, new_root).map(|()| old_hash)
}

/// Proves the root that the tree of `new_size` leaves had at `old_size`.
///
/// This is the consistency proof, preceded by that root where RFC 6962 omits it. A verifier that
/// holds another root thereby gets evidence of a fork, and not merely a proof that fails.
pub fn prove_prefix(
    reader: &(impl HashReader + ?Sized),
    old_size: u64,
    new_size: u64,
) -> Result<Vec<Hash>, ReadError> {
    let mut proof = prove_consistency(reader, old_size, new_size)?;
    if is_old_root_omitted(old_size, new_size) {
        proof.splice(..0, reader.read_hashes(&[find_last_subtree(old_size)])?);
    }
    Ok(proof)
}

/// Verifies a proof from [`prove_prefix`]. Returns the root that the tree with `new_size` and
/// `new_root` had at `old_size`, and the part of `proof` that is the RFC 6962 consistency proof.
pub fn verify_prefix<'a>(
    old_size: u64,
    new_size: u64,
    new_root: &Hash,
    proof: &'a [Hash],
) -> Result<(Hash, &'a [Hash]), ProofError> {
    let (old_root, proof) = match proof.split_first() {
        _ if old_size == 0 => (EMPTY_ROOT, proof),
        Some((first, path)) if is_old_root_omitted(old_size, new_size) => (*first, path),
        Some(_) if old_size < new_size => {
            return Ok((compute_old_root(old_size, None, new_size, new_root, proof)?, proof));
        }
        _ => (*new_root, proof),
    };
    verify_consistency(old_size, &old_root, new_size, new_root, proof)?;
    Ok((old_root, proof))
}

fn is_old_root_omitted(old_size: u64, new_size: u64) -> bool {
    old_size.is_power_of_two() && old_size < new_size
}

/// Returns the largest complete subtree that ends at the nonzero `size`.
pub(super) fn find_last_subtree(size: u64) -> Subtree {
    let level = size.trailing_zeros();
    Subtree { level, index: (size >> level) - 1 }
}
