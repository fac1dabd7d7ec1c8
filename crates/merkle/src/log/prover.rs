//! The provers of inclusion and consistency.

use std::ops::Range;

use super::reader::read_nodes;
use super::{HashReader, ReadError, Subtree, find_last_subtree, find_split, is_old_root_omitted};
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

/// Proves the leaves at the strictly increasing `sorted_indexes` in the tree of the first `size`
/// leaves. The proof for no leaves is empty.
pub fn prove_leaves(
    reader: &(impl HashReader + ?Sized),
    sorted_indexes: &[u64],
    size: u64,
) -> Result<Vec<Hash>, ReadError> {
    let Some(&index) = sorted_indexes.last() else { return Ok(Vec::new()) };
    if !sorted_indexes.is_sorted_by(|left, right| left < right) {
        return Err(ReadError::UnsortedIndexes);
    }
    if index >= size {
        return Err(ReadError::OutOfRange { index, size });
    }
    let mut ranges = Vec::new();
    collect_proof_ranges(0..size, sorted_indexes, &mut ranges);
    read_nodes(reader, ranges.iter().cloned())
}

/// Appends the leaf range of each hash that proves the increasing `indexes` within `node`.
pub fn collect_proof_ranges(node: Range<u64>, indexes: &[u64], ranges: &mut Vec<Range<u64>>) {
    if indexes.is_empty() {
        ranges.push(node);
    } else if (indexes.len() as u64) < node.end - node.start {
        let split = find_split(&node);
        let (left, right) = indexes.split_at(indexes.partition_point(|&index| index < split));
        collect_proof_ranges(node.start..split, left, ranges);
        collect_proof_ranges(split..node.end, right, ranges);
    }
}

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
