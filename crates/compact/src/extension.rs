//! Extensions: the hashes that take a frontier to a larger size.
//!
//! An extension lists the maximal complete subtrees of the new leaves, from left to right. With the
//! old frontier it determines the new frontier, the new root and the proof of
//! `prove_prefix`. Nothing here verifies them.

use freshledger_proof::Hash;
use freshledger_proof::log::{Frontier, Subtree, fold_hashes, hash_children, list_proof_ranges};

/// Returns the root that a prefix `proof` leads to, or `None` unless `0 < old_size < new_size` and
/// `proof` has a hash.
pub fn compute_new_root(old_size: u64, new_size: u64, proof: &[Hash]) -> Option<Hash> {
    let siblings = list_proof_ranges(old_size, new_size)?.zip(proof).skip(1);
    Some(siblings.fold(*proof.first()?, |hash, (range, sibling)| {
        if range.start < old_size {
            hash_children(sibling, &hash)
        } else {
            hash_children(&hash, sibling)
        }
    }))
}

/// Returns the frontier at `old_size` that a valid prefix `proof` holds, or `None` unless
/// `0 < old_size < new_size`.
pub fn extract_old_frontier(old_size: u64, new_size: u64, proof: &[Hash]) -> Option<Frontier> {
    let pairs = list_proof_ranges(old_size, new_size)?.zip(proof);
    let mut hashes = Vec::with_capacity(old_size.count_ones() as usize);
    hashes.extend(pairs.filter(|(range, _)| range.start < old_size).map(|(_, hash)| hash));
    hashes.reverse();
    Frontier::from_hashes(old_size, hashes).ok()
}

/// Splits the prefix `proof` from `old_size` to `new_frontier` into the old frontier and its
/// extension. Returns `None` if the sizes have no extension or `proof` has the wrong length.
pub fn split_prefix_proof(
    old_size: u64,
    proof: &[Hash],
    new_frontier: &Frontier,
) -> Option<(Frontier, Vec<Hash>)> {
    let new_hashes = new_frontier.hashes();
    let old_frontier = extract_old_frontier(old_size, new_frontier.size(), proof)?;
    let mut extension = Vec::with_capacity(proof.len() + new_hashes.len());
    let mut proof = proof.iter();
    for range in list_proof_ranges(old_size, new_frontier.size())? {
        let hash = *proof.next()?;
        match (range.end - range.start).count_ones() as usize {
            _ if range.start < old_size => {}
            1 => extension.push(hash),
            count => extension.extend(&new_hashes[new_hashes.len() - count..]),
        }
    }
    proof.next().is_none().then_some((old_frontier, extension))
}

/// Applies the extension to `new_size`, whose hashes `read_hash` returns. Returns the new frontier
/// and the prefix proof, or `None` if the sizes have no extension or `read_hash` fails.
pub fn extend_frontier(
    old_frontier: &Frontier,
    new_size: u64,
    mut read_hash: impl FnMut() -> Option<Hash>,
) -> Option<(Frontier, Vec<Hash>)> {
    let mut old_hashes = old_frontier.hashes().iter().rev();
    let (mut frontier, mut proof) = (old_frontier.clone(), Vec::with_capacity(u32::BITS as usize));
    for range in list_proof_ranges(old_frontier.size(), new_size)? {
        if range.start < old_frontier.size() {
            proof.extend(old_hashes.next());
            continue;
        }
        let proof_index = proof.len();
        for subtree in Subtree::split_range(range) {
            let hash = read_hash()?;
            frontier
                .append_subtree(subtree.level, hash, |_, left, right| hash_children(left, right));
            proof.push(hash);
        }
        proof[proof_index] = fold_hashes(&proof[proof_index..]);
        proof.truncate(proof_index + 1);
    }
    Some((frontier, proof))
}
