//! Log tree proofs for every small size: agreement with `ct-merkle`, and tampering.

use bytes::Bytes;
use ct_merkle::mem_backed_tree::MemoryBackedTree;
use freshledger_compact::{compute_new_root, extend_frontier};
use freshledger_merkle::Hash;
use freshledger_merkle::log::*;

const SIZE_MAX: u64 = 70;

fn make_leaf(index: u64) -> Bytes {
    format!("leaf {index:03}").into()
}

fn build_log() -> MemoryLog {
    (0..SIZE_MAX).map(make_leaf).collect()
}

fn read_root(log: &MemoryLog, size: u64) -> Hash {
    read_frontier(log, size).unwrap().root()
}

fn flip_bit(mut hash: Hash) -> Hash {
    hash[7] ^= 1;
    hash
}

/// Asserts that `verify` accepts `proof`, and rejects it with any hash altered, removed or added.
fn assert_only_exact_proof_passes(
    proof: &[Hash],
    verify: impl Fn(&[Hash]) -> Result<(), ProofError>,
) {
    assert_eq!(verify(proof), Ok(()));
    for index in 0..proof.len() {
        let mut altered = proof.to_vec();
        altered[index] = flip_bit(proof[index]);
        assert_eq!(verify(&altered), Err(ProofError::RootMismatch));
        altered.remove(index);
        assert!(matches!(verify(&altered), Err(ProofError::WrongLength { .. })));
    }
    let extended = [proof, &[EMPTY_ROOT]].concat();
    assert!(matches!(verify(&extended), Err(ProofError::WrongLength { .. })));
}

#[test]
fn roots_and_proofs_equal_those_of_ct_merkle() {
    let log = build_log();
    let mut oracle = MemoryBackedTree::<sha2::Sha256, Vec<u8>>::new();
    let (mut frontier, mut leaf_hashes) = (Frontier::default(), Vec::new());
    assert_eq!(frontier.root(), oracle.root().as_bytes()[..]);
    for size in 1..=SIZE_MAX {
        let leaf = make_leaf(size - 1);
        oracle.push(leaf.to_vec());
        frontier.append(hash_leaf(&leaf));
        leaf_hashes.push(hash_leaf(&leaf));
        assert_eq!(frontier.root(), oracle.root().as_bytes()[..]);
        assert_eq!(frontier, read_frontier(&log, size).unwrap());
        assert_eq!(frontier.root(), MemoryTree::from_leaf_hashes(leaf_hashes.clone()).root());
        for index in 0..size {
            let expected = oracle.prove_inclusion(index as usize);
            assert_eq!(prove_inclusion(&log, index, size).unwrap().concat(), expected.as_bytes());
        }
        for old_size in 1..size {
            let expected = oracle.prove_consistency((size - old_size) as usize);
            assert_eq!(
                prove_consistency(&log, old_size, size).unwrap().concat(),
                expected.as_bytes()
            );
        }
    }
}

#[test]
fn inclusion_rejects_every_altered_input() {
    let log = build_log();
    for size in 1..=SIZE_MAX {
        let root = read_root(&log, size);
        for index in 0..size {
            let hash = hash_leaf(&make_leaf(index));
            let proof = prove_inclusion(&log, index, size).unwrap();
            assert_only_exact_proof_passes(&proof, |proof| {
                verify_inclusion(&hash, index, size, proof, &root)
            });
            assert!(verify_inclusion(&flip_bit(hash), index, size, &proof, &root).is_err());
            for other_index in (0..=size).filter(|&other_index| other_index != index) {
                assert!(verify_inclusion(&hash, other_index, size, &proof, &root).is_err());
            }
        }
    }
}

#[test]
fn prefix_proof_yields_the_old_root_and_the_consistency_proof() {
    let log = build_log();
    for new_size in 0..=SIZE_MAX {
        for old_size in 0..=new_size {
            let new_root = read_root(&log, new_size);
            let proof = prove_prefix(&log, old_size, new_size).unwrap();
            let expected = prove_consistency(&log, old_size, new_size).unwrap();
            assert_eq!(
                verify_prefix(old_size, new_size, &new_root, &proof),
                Ok((read_root(&log, old_size), &expected[..]))
            );
            assert_only_exact_proof_passes(&proof, |proof| {
                verify_prefix(old_size, new_size, &new_root, proof).map(drop)
            });
        }
    }
}

#[test]
fn consistency_rejects_every_altered_input() {
    let log = build_log();
    for new_size in 0..=SIZE_MAX {
        for old_size in 0..=new_size {
            let (old_root, new_root) = (read_root(&log, old_size), read_root(&log, new_size));
            let proof = prove_consistency(&log, old_size, new_size).unwrap();
            let verify = |old_root, new_root, proof: &[Hash]| {
                verify_consistency(old_size, &old_root, new_size, &new_root, proof)
            };
            assert_only_exact_proof_passes(&proof, |proof| verify(old_root, new_root, proof));
            assert!(verify(flip_bit(old_root), new_root, &proof).is_err());
            // Every nonempty tree extends the empty one.
            let accepts_any_root = old_size == 0 && new_size > 0;
            assert_eq!(verify(old_root, flip_bit(new_root), &proof).is_ok(), accepts_any_root);
        }
    }
}

#[test]
fn every_subset_of_leaves_is_proven_and_rejects_altered_inputs() {
    let log = build_log();
    for size in 1..=10 {
        let root = read_root(&log, size);
        for mask in 0..1u32 << size {
            let indexes: Vec<u64> = (0..size).filter(|index| mask >> index & 1 == 1).collect();
            let leaves: Vec<_> =
                indexes.iter().map(|&index| (index, hash_leaf(&make_leaf(index)))).collect();
            let proof = prove_leaves(&log, &indexes, size).unwrap();
            assert_only_exact_proof_passes(&proof, |proof| {
                verify_leaves(&leaves, size, proof, &root)
            });
            for (position, &(index, hash)) in leaves.iter().enumerate() {
                for replacement in [(index, flip_bit(hash)), (index + 1, hash)] {
                    let mut altered = leaves.clone();
                    altered[position] = replacement;
                    assert!(verify_leaves(&altered, size, &proof, &root).is_err());
                }
                let mut duplicated = leaves.clone();
                duplicated.insert(position + 1, (index, flip_bit(hash)));
                assert_eq!(
                    verify_leaves(&duplicated, size, &proof, &root),
                    Err(ProofError::UnsortedIndexes)
                );
            }
        }
    }
}

#[test]
fn extreme_indexes_and_sizes_return_errors() {
    let (log, hash) = (build_log(), EMPTY_ROOT);
    let values = [SIZE_MAX + 1, 1 << 63, (1 << 63) + 1, u64::MAX - 1, u64::MAX];
    for (first, second) in values.iter().flat_map(|&first| values.map(|second| (first, second))) {
        assert!(prove_inclusion(&log, first, second).is_err());
        assert!(prove_leaves(&log, &[first], second).is_err());
        assert_eq!(prove_consistency(&log, first, second).is_ok(), first == second);
        for length in 1..=65 {
            let proof = vec![hash; length];
            assert!(verify_inclusion(&hash, first, second, &proof, &hash).is_err());
            assert!(verify_leaves(&[(first, hash)], second, &proof, &hash).is_err());
            assert!(verify_consistency(first, &hash, second, &hash, &proof).is_err());
        }
    }
    assert_eq!(prove_leaves(&log, &[2, 2], 5), Err(ReadError::UnsortedIndexes));
    assert!(Frontier::from_hashes(3, vec![hash]).is_err());
}

/// A response's decoder passes these functions sizes whose signatures are not verified yet.
#[test]
fn extension_between_extreme_sizes_agrees_with_its_proof() {
    let sizes = [0, 1, (1 << 63) - 1, 1 << 63, (1 << 63) + 1, u64::MAX - 1, u64::MAX];
    for (old_size, new_size) in sizes.iter().flat_map(|&old| sizes.map(|new| (old, new))) {
        let hashes = vec![EMPTY_ROOT; old_size.count_ones() as usize];
        let old_frontier = Frontier::from_hashes(old_size, hashes).unwrap();
        let extended = extend_frontier(&old_frontier, new_size, || Some(EMPTY_ROOT));
        assert_eq!(extended.is_some(), (1..new_size).contains(&old_size));
        let (frontier, proof) = extended.unzip();
        let root = compute_new_root(old_size, new_size, &proof.unwrap_or(vec![EMPTY_ROOT]));
        assert_eq!(root, frontier.map(|frontier| frontier.root()), "{old_size} to {new_size}");
    }
}

#[test]
fn read_leaves_stops_at_bytes_max_but_returns_at_least_one_leaf() {
    let log = build_log();
    assert_eq!(log.read_leaves(3, 5, 0).unwrap(), [make_leaf(3)]);
    assert_eq!(log.read_leaves(3, 5, 16).unwrap(), [make_leaf(3), make_leaf(4)]);
    assert_eq!(log.read_leaves(3, 5, usize::MAX).unwrap().len(), 5);
    assert!(log.read_leaves(SIZE_MAX - 1, 2, usize::MAX).is_err());
}

#[test]
fn rebuilt_tree_equals_a_new_one_for_any_size_and_changed_leaf() {
    let list_hashes = |size: u8| (0..size).map(|index| hash_leaf(&[index])).collect::<Vec<_>>();
    for old_size in 0..18 {
        let old_tree = MemoryTree::from_leaf_hashes(list_hashes(old_size));
        for (size, index) in (1..18).flat_map(|size| (0..size).map(move |index| (size, index))) {
            let mut leaf_hashes = list_hashes(size);
            leaf_hashes[usize::from(index)] = hash_leaf(b"changed");
            let expected = MemoryTree::from_leaf_hashes(leaf_hashes.clone());
            assert_eq!(old_tree.rebuild_with_leaves(leaf_hashes).root(), expected.root());
        }
    }
}
