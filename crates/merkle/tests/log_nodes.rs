//! Proofs that `LogNodes` builds from other proofs, against those of the whole log.

use freshledger_merkle::log::{self, MemoryTree, ProofError};
use freshledger_merkle::{Hash, LogNodes};
use proptest::collection::btree_set;
use proptest::prelude::*;

fn compute_leaf_hash(index: u64) -> Hash {
    log::hash_leaf(&index.to_le_bytes())
}

fn build_tree(size: u64) -> MemoryTree {
    MemoryTree::from_leaf_hashes((0..size).map(compute_leaf_hash).collect())
}

fn insert_link(nodes: &mut LogNodes, tree: &MemoryTree, old_size: u64, new_size: u64) {
    let root = log::read_frontier(tree, new_size).unwrap().root();
    let proof = log::prove_prefix(tree, old_size, new_size).unwrap();
    nodes.insert_prefix_proof(old_size, new_size, &root, &proof).unwrap();
}

proptest! {
    #[test]
    fn consecutive_links_prove_every_pair_of_sizes(sizes in btree_set(0..600_u64, 1..20)) {
        let (tree, sizes) = (build_tree(600), Vec::from_iter(sizes));
        let mut nodes = LogNodes::new(1 << 20);
        for pair in sizes.windows(2) {
            insert_link(&mut nodes, &tree, pair[0], pair[1]);
        }
        for &old_size in &sizes {
            for &new_size in &sizes {
                let expected = log::prove_prefix(&tree, old_size, new_size).ok();
                prop_assert_eq!(nodes.prove_prefix(old_size, new_size), expected);
            }
        }
    }

    #[test]
    fn leaves_proof_splits_into_every_subset(
        indexes in btree_set(0..100_u64, 0..7),
        size in 100..140_u64,
    ) {
        let (tree, indexes) = (build_tree(size), Vec::from_iter(indexes));
        let leaves = Vec::from_iter(indexes.iter().map(|&it| (it, compute_leaf_hash(it))));
        let proof = log::prove_leaves(&tree, &indexes, size).unwrap();
        let mut nodes = LogNodes::new(1 << 20);
        nodes.insert_leaves_proof(&leaves, size, &tree.root(), &proof).unwrap();
        for mask in 0..1_u32 << indexes.len() {
            let positions = (0..indexes.len()).filter(|position| mask >> position & 1 == 1);
            let subset = Vec::from_iter(positions.map(|position| indexes[position]));
            let expected = log::prove_leaves(&tree, &subset, size).unwrap();
            prop_assert_eq!(nodes.prove_leaves(&subset, size), Some(expected));
        }
    }
}

#[test]
fn invalid_proof_adds_no_node() {
    let (tree, mut nodes) = (build_tree(100), LogNodes::new(1 << 20));
    let mut proof = log::prove_prefix(&tree, 37, 100).unwrap();
    proof[1][0] ^= 1;
    let result = nodes.insert_prefix_proof(37, 100, &tree.root(), &proof);
    assert_eq!(result, Err(ProofError::RootMismatch));
    let result = nodes.insert_prefix_proof(37, 100, &tree.root(), &proof[1..]);
    assert!(matches!(result, Err(ProofError::WrongLength { .. })));
    assert_eq!(nodes.prove_prefix(37, 100), None);
}

#[test]
fn full_cache_evicts_old_sizes_and_keeps_recent_ones() {
    let (tree, mut nodes) = (build_tree(5_000), LogNodes::new(64 << 10));
    for size in 2..=5_000 {
        insert_link(&mut nodes, &tree, size - 1, size);
    }
    assert_eq!(nodes.prove_prefix(101, 5_000), None);
    assert_eq!(nodes.prove_prefix(4_901, 5_000), log::prove_prefix(&tree, 4_901, 5_000).ok());
    insert_link(&mut nodes, &tree, 101, 4_999);
    assert_eq!(nodes.prove_prefix(101, 5_000), log::prove_prefix(&tree, 101, 5_000).ok());
}
