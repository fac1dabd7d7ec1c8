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
    let last = find_last_subtree(old_size);
    let siblings = last.list_siblings(new_size);
    check_length(proof, usize::from(last.index != 0) + siblings.clone().count())?;
    let (first, path) = if last.index == 0 { (old_root, proof) } else { (&proof[0], &proof[1..]) };
    let (mut old_hash, mut new_hash) = (*first, *first);
    for (range, sibling) in siblings.zip(path) {
        if range.start < old_size {
            old_hash = hash_children(sibling, &old_hash);
            new_hash = hash_children(sibling, &new_hash);
        } else {
            new_hash = hash_children(&new_hash, sibling);
        }
    }
    check_root(&old_hash, old_root)?;
    check_root(&new_hash, new_root)
}

/// Returns the only `old_root` for which [`verify_consistency`] can accept `proof`. It verifies
/// nothing. Returns `None` if `old_size` is a power of two, because the proof then omits that root.
pub fn derive_old_root(old_size: u64, new_size: u64, proof: &[Hash]) -> Option<Hash> {
    if old_size.count_ones() < 2 || old_size >= new_size {
        return None;
    }
    let (first, path) = proof.split_first()?;
    let siblings = find_last_subtree(old_size).list_siblings(new_size).zip(path);
    let left_siblings = siblings.filter(|(range, _)| range.start < old_size);
    Some(left_siblings.fold(*first, |hash, (_, sibling)| hash_children(sibling, &hash)))
}

/// Returns the largest complete subtree that ends at the nonzero `size`.
fn find_last_subtree(size: u64) -> Subtree {
    let level = size.trailing_zeros();
    Subtree { level, index: (size >> level) - 1 }
}
