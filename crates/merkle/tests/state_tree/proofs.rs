//! Proof sizes, and proofs that must be rejected.

use freshledger_merkle::state::{
    EMPTY_ROOT, KEY_MAX, KEY_MIN, PageAccess, ProofError, Query, prefetch_paths, verify_proof,
};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::reference::*;

const FULL_RANGE: Query = Query { first: KEY_MIN, last: KEY_MAX, limit: u32::MAX };

#[test]
fn every_bit_flip_deletion_insertion_and_truncation_is_rejected() {
    let query_sets = [
        make_check_queries(0, 1).to_vec(),
        make_check_queries(0, 99).to_vec(),
        make_check_queries(9999, 1).to_vec(),
        vec![Query { limit: 7, ..FULL_RANGE }],
        vec![Query { limit: 7, last: KEY_MAX, ..make_check_queries(0, 2)[1] }],
        Vec::new(),
    ];
    for model in [make_documents(0, 0), make_documents(1, 0), make_documents(300, 4)] {
        let tree = build_tree(&model);
        for queries in &query_sets {
            let proof = assert_proven(&tree, &model, queries);
            let assert_rejected = |parts: &[&[u8]]| {
                assert!(verify_proof(&tree.root(), queries, &parts.concat()).is_err());
            };
            assert_rejected(&[&proof, &[0]]);
            for (index, &byte) in proof.iter().enumerate() {
                let (before, after) = (&proof[..index], &proof[index + 1..]);
                (0..8).for_each(|bit| assert_rejected(&[before, &[byte ^ 1 << bit], after]));
                assert_rejected(&[before, after]);
                assert_rejected(&[before, &[0, byte], after]);
                assert_rejected(&[before]);
            }
        }
    }
}

#[test]
fn each_of_many_proofs_is_compared_with_its_own_root() {
    let models = Vec::from_iter((0..40).map(|index| make_documents(10 * index, 4)));
    let trees = Vec::from_iter(models.iter().map(build_tree));
    let roots = Vec::from_iter(trees.iter().map(|tree| tree.root()));
    let query_sets =
        [Vec::from_iter((0..4).flat_map(|index| make_check_queries(index, 1))), vec![FULL_RANGE]];
    let get_queries = |index: usize| &query_sets[usize::from(index % 13 == 12)];
    prefetch_paths(
        trees.iter().flat_map(|tree| query_sets[0].iter().map(move |query| (tree, query.first))),
    );
    let proofs = Vec::from_iter(
        (0..40).map(|index| assert_proven(&trees[index], &models[index], get_queries(index))),
    );
    for (index, proof) in proofs.iter().enumerate() {
        let other_root = &roots[(index + 1) % roots.len()];
        assert_eq!(
            verify_proof(other_root, get_queries(index), proof),
            Err(ProofError::RootMismatch)
        );
    }
}

#[test]
fn proof_from_before_a_revocation_is_rejected() {
    let tree = build_tree(&make_documents(100, 4));
    let queries = make_check_queries(5, 1);
    let old_proof = tree.prove(&queries, PageAccess::Load).unwrap();
    let mut editor = tree.edit();
    editor.remove(&queries[1].first).unwrap();
    let result = verify_proof(&editor.finish().root(), &queries, &old_proof);
    assert_eq!(result, Err(ProofError::RootMismatch));
}

#[test]
fn proof_of_another_query_never_gives_a_wrong_result() {
    let model = make_documents(4, 2);
    let tree = build_tree(&model);
    let keys = Vec::from_iter(make_documents(5, 3).into_keys());
    let mut queries = Vec::new();
    for (index, &first) in keys.iter().enumerate() {
        for &last in &keys[index..] {
            queries.extend([1, 3, 100].map(|limit| Query { first, last, limit }));
        }
    }
    for proven_query in &queries {
        let proof = assert_proven(&tree, &model, &[*proven_query]);
        for query in &queries {
            if let Ok(results) = verify_proof(&tree.root(), &[*query], &proof) {
                let actual = results[0].iter().map(|record| (record.key, record.value));
                assert_eq!(Vec::from_iter(actual), evaluate_query(&model, query));
            }
        }
    }
}

#[test]
fn equivalent_encodings_are_rejected() {
    let mut high_key = KEY_MIN;
    high_key[0] = 0x80;
    let model = Model::from([(KEY_MIN, Vec::new()), (high_key, Vec::new())]);
    let tree = build_tree(&model);
    // Flags, lowest first: a plain branch, then two leaves with predicted keys.
    assert_eq!(assert_proven(&tree, &model, &[FULL_RANGE]), [0b0011_0110, 0, 0, 0, 0]);
    let get_error = |query, proof: &[u8]| verify_proof(&tree.root(), &[query], proof).unwrap_err();

    let unused_flag = [0b1011_0110, 0, 0, 0, 0];
    assert_eq!(get_error(FULL_RANGE, &unused_flag), ProofError::TrailingData);
    let literal_equal_to_prediction = [0b0011_1110, 0, 0, 0, 0, 0];
    assert_eq!(get_error(FULL_RANGE, &literal_equal_to_prediction), ProofError::NonCanonical);
    let literal_bit_inside_position = [0b0111_0110, 0, 0, 1, 0x80, 0, 0];
    assert_eq!(get_error(FULL_RANGE, &literal_bit_inside_position), ProofError::NonCanonical);
    let empty_extension = [0b1101_1001, 0, 0, 0, 0, 0, 0, 0];
    assert_eq!(get_error(FULL_RANGE, &empty_extension), ProofError::NonCanonical);

    let absent_query = Query::for_key(KEY_MAX);
    let mut padded_literal = assert_proven(&tree, &model, &[absent_query]);
    padded_literal.splice(33..34, [1, 0]);
    assert_eq!(get_error(absent_query, &padded_literal), ProofError::NonCanonical);
}

#[test]
fn documented_example_is_current() {
    let make_key =
        |first_byte| std::array::from_fn(|index| if index == 0 { first_byte } else { 0 });
    let records = [(0x10, b"a"), (0x12, b"b"), (0x80, b"c")];
    let model = Model::from(records.map(|(byte, value)| (make_key(byte), value.to_vec())));
    let tree = build_tree(&model);
    let prove_key = |byte| assert_proven(&tree, &model, &[Query::for_key(make_key(byte))]);
    let manual = include_str!("../../../../docs/reference/state-tree.md").replace([' ', '\n'], "");
    for bytes in [tree.root().to_vec(), prove_key(0x10), prove_key(0x90)] {
        let hexadecimal = String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
        assert!(manual.contains(&hexadecimal), "the manual lacks {hexadecimal}");
    }
}

#[test]
fn recursion_stops_at_the_key_length() {
    let expected = Err(ProofError::PrefixTooLong { bit_count: 528 });
    let plain_branches = vec![0; 1 << 20];
    assert_eq!(verify_proof(&EMPTY_ROOT, &[FULL_RANGE], &plain_branches), expected);
    assert_eq!(verify_proof(&EMPTY_ROOT, &[FULL_RANGE], &[0b01, 0x10, 0x02]), expected);
}

#[test]
fn absent_kind_costs_one_branch() {
    let model = make_documents(5000, 4);
    let proof = assert_proven(&build_tree(&model), &model, &make_check_queries(1, 1)[2..]);
    // Flags, prefix length, a one-byte literal with its length, and two hashes.
    assert_eq!(proof.len(), 1 + 2 + 2 + 64);
}

#[test]
fn proof_omits_queried_keys_and_ignores_query_order() {
    let model = make_documents(5000, 4);
    let tree = build_tree(&model);
    let mut queries = [make_check_queries(1, 1), make_check_queries(2, 3)].concat();
    let proof = assert_proven(&tree, &model, &queries);
    for key_part in [&queries[1].first[10..20], &queries[1].first[50..60]] {
        assert!(!proof.windows(key_part.len()).any(|window| window == key_part));
    }
    queries.reverse();
    assert_eq!(assert_proven(&tree, &model, &queries.repeat(2)), proof);
}

#[test]
fn large_acl_enlarges_a_check_only_by_its_depth() {
    let model = make_documents(1, 50_000);
    let proof = assert_proven(&build_tree(&model), &model, &make_check_queries(0, 7));
    assert!(proof.len() < 24 * 32, "proof has {} bytes", proof.len());
}

proptest! {
    #[test]
    fn random_bytes_are_rejected(proof in vec(prop_oneof![0..8_u8, any::<u8>()], 0..600)) {
        prop_assert!(verify_proof(&[1; 32], &[FULL_RANGE], &proof).is_err());
        prop_assert!(verify_proof(&[1; 32], &make_check_queries(1, 1), &proof).is_err());
    }
}
