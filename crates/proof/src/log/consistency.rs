//! Consistency proofs between two sizes of one log (RFC 6962, section 2.1.2).

use std::iter::once;
use std::ops::Range;

use super::{EMPTY_ROOT, ProofError, Subtree, check_length, check_root, hash_children};
use crate::Hash;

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

/// Verifies a proof from `prove_prefix`. Returns the root that the tree with `new_size` and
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

/// Returns whether RFC 6962 omits the old root from the proof between these sizes.
pub fn is_old_root_omitted(old_size: u64, new_size: u64) -> bool {
    old_size.is_power_of_two() && old_size < new_size
}

/// Returns the largest complete subtree that ends at the nonzero `size`.
pub fn find_last_subtree(size: u64) -> Subtree {
    let level = size.trailing_zeros();
    Subtree { level, index: (size >> level) - 1 }
}

/// Lists the leaf range of each hash of a prefix proof. Returns `None` unless `0 < old_size < new_size`.
pub fn list_proof_ranges(old_size: u64, new_size: u64) -> Option<impl Iterator<Item = Range<u64>>> {
    let last = (1..new_size).contains(&old_size).then(|| find_last_subtree(old_size))?;
    Some(once(last.leaf_range()).chain(last.list_siblings(new_size)))
}
