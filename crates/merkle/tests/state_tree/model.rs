//! Random batches of changes, applied to the tree and to a `BTreeMap`.

use freshledger_merkle::state::{
    EMPTY_ROOT, Editor, KEY_MAX, KEY_MIN, Key, PageAccess, PartialTrees, Query, StateTree,
    VALUE_BYTES_MAX, increment_key, prefetch_paths, verify_proof,
};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;

use crate::paging::MemorySource;
use crate::reference::*;

#[derive(Clone, Debug)]
enum Operation {
    Insert { key: Key, fill_byte: u8, value_length: usize },
    Remove(Key),
    RemoveRange(Key, Key),
    Scan(Query),
}

/// What follows a batch.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Ending {
    Unpacked,
    /// The next batch starts from the previous version again.
    Abandoned,
    Packed,
    Evicted,
}

const ENDINGS: [Ending; 6] = [
    Ending::Unpacked,
    Ending::Unpacked,
    Ending::Abandoned,
    Ending::Packed,
    Ending::Evicted,
    Ending::Evicted,
];

/// Realistic keys, keys that differ in any one bit, and runs of adjacent keys.
fn generate_key() -> impl Strategy<Value = Key> {
    prop_oneof![
        (0..4_u8, 0..12_u32, 0..3_u8, 0..8_u32).prop_map(|(kind, object, section, principal)| {
            make_key(kind, object, section, principal)
        }),
        (select(&[KEY_MIN, KEY_MAX][..]), 0..528_usize).prop_map(|(mut key, index)| {
            key[index / 8] ^= 0x80 >> (index % 8);
            key
        }),
        (select(&[KEY_MIN, KEY_MAX][..]), any::<u8>()).prop_map(|(mut key, last_byte)| {
            key[65] = last_byte;
            key
        }),
    ]
}

fn generate_query() -> impl Strategy<Value = Query> {
    let limit = prop_oneof![0..4_u32, 0..100_u32, Just(u32::MAX)];
    prop_oneof![
        generate_key().prop_map(Query::for_key),
        (generate_key(), generate_key(), limit).prop_map(|(first, last, limit)| Query {
            first,
            last,
            limit
        }),
    ]
}

fn generate_operation(value_length_max: usize) -> impl Strategy<Value = Operation> {
    prop_oneof![
        200 => (generate_key(), any::<u8>(), 0..=value_length_max)
            .prop_map(|(key, fill_byte, value_length)| {
                Operation::Insert { key, fill_byte, value_length }
            }),
        80 => generate_key().prop_map(Operation::Remove),
        2 => (generate_key(), generate_key())
            .prop_map(|(first, last)| Operation::RemoveRange(first, last)),
        10 => generate_query().prop_map(Operation::Scan),
    ]
}

fn generate_batches() -> impl Strategy<Value = Vec<(Vec<Operation>, Vec<Query>, Ending)>> {
    select(&[0, 60, 300, VALUE_BYTES_MAX][..]).prop_flat_map(|length| {
        let operations = prop_oneof![
            vec(generate_operation(length), 0..4),
            vec(generate_operation(length), 0..200)
        ];
        vec((operations, vec(generate_query(), 0..6), select(&ENDINGS[..])), 1..16)
    })
}

fn apply_operation(editor: &mut Editor, model: &mut Model, operation: Operation) {
    match operation {
        Operation::Insert { key, fill_byte, value_length } => {
            let value = vec![fill_byte; value_length];
            let previous = editor.get(&key).unwrap();
            editor.insert(key, &value).unwrap();
            assert_eq!(previous.as_deref(), model.insert(key, value).as_deref());
        }
        Operation::Remove(key) => {
            assert_eq!(editor.remove(&key).unwrap(), model.remove(&key).is_some());
        }
        Operation::RemoveRange(first, last) => {
            let expected = model.extract_if(.., |key, _| (first..=last).contains(key)).count();
            assert_eq!(editor.remove_range(&first, &last).unwrap(), expected as u64);
        }
        Operation::Scan(query) => {
            let records = editor.scan(&query.first, &query.last, query.limit as usize).unwrap();
            let actual = Vec::from_iter(records.iter().map(|(key, value)| (*key, &value[..])));
            assert_eq!(actual, evaluate_query(model, &query));
        }
    }
}

/// A repair must rebuild the bytes of each page from its records alone.
pub(crate) fn assert_pages_are_canonical(tree: &StateTree) {
    for page in tree.list_pages(&KEY_MIN, usize::MAX) {
        let (prefix, mut actual, mut expected) = (page.summary().prefix, Vec::new(), Vec::new());
        let records = tree.scan(prefix.first_key(), &prefix.last_key(), usize::MAX).unwrap();
        page.encode_or_read(&mut actual).unwrap();
        assert!(page.encode_records(records.iter().map(|it| (&it.0, &it.1[..])), &mut expected));
        assert_eq!(actual, expected);
    }
}

proptest! {
    #[test]
    fn every_version_matches_the_model(batches in generate_batches()) {
        let source = MemorySource::new();
        let (mut tree, mut model) = (StateTree::new(), Model::new());
        let mut versions = Vec::new();
        for (operations, queries, ending) in batches {
            let (mut editor, previous) = (tree.edit(), (tree, model.clone()));
            for operation in operations {
                apply_operation(&mut editor, &mut model, operation);
            }
            tree = match ending {
                Ending::Unpacked | Ending::Abandoned => editor.finish_unpacked(),
                Ending::Packed => editor.finish_unpacked().pack(),
                Ending::Evicted => editor.finish(),
            };
            if ending == Ending::Evicted {
                source.store_and_evict_pages(&tree);
            }
            versions.push((tree.clone(), model.clone(), queries));
            if ending == Ending::Abandoned {
                (tree, model) = previous;
            }
        }
        // Checking at the end also shows that later edits left older versions unchanged.
        for (tree, model, queries) in versions {
            prop_assert_eq!(tree.root(), compute_root(&model));
            prop_assert_eq!(tree.record_count(), model.len() as u64);
            let proof = assert_proven(&tree, &model, &queries);
            prefetch_paths(queries.iter().map(|query| (&tree, query.first)));
            for query in &queries {
                let records = tree.scan(&query.first, &query.last, query.limit as usize).unwrap();
                let actual = Vec::from_iter(records.iter().map(|(key, value)| (*key, &value[..])));
                prop_assert_eq!(actual, evaluate_query(&model, query));
                let value = tree.get(&query.first).unwrap();
                prop_assert_eq!(value.as_deref(), model.get(&query.first).map(Vec::as_slice));
            }
            assert_pages_are_canonical(&tree.pack());
            // A tree with another history has other page boundaries, but the same proofs.
            prop_assert_eq!(proof, assert_proven(&build_tree(&model), &model, &queries));
        }
    }

    #[test]
    fn partial_tree_proves_every_subset_like_the_whole_tree(
        operations in vec(generate_operation(60), 0..300),
        query_sets in vec(vec(generate_query(), 0..4), 1..4),
        other_query in generate_query(),
    ) {
        let (mut editor, mut model) = (StateTree::new().edit(), Model::new());
        for operation in operations {
            apply_operation(&mut editor, &mut model, operation);
        }
        let tree = editor.finish();
        let prove = |queries: &[Query]| tree.prove_with_parts(queries, PageAccess::Load).unwrap();
        let mut partial_trees = PartialTrees::default();
        let [id, other_id] = [(); 2].map(|()| partial_trees.add_tree(tree.root()));
        for queries in &query_sets {
            let (proof, _) = prove(queries);
            let mut altered_proof = [&proof[..], &[0]].concat();
            altered_proof[proof.len() / 2] ^= 1;
            altered_proof.truncate(proof.len().max(1));
            let (valid, altered) = ((other_id, &queries[..], &proof[..]), (id, &queries[..], &altered_proof[..]));
            let byte_count = partial_trees.count_bytes();
            for proofs in [&[altered][..], &[valid, altered], &[altered, valid]] {
                prop_assert!(partial_trees.insert_proofs(proofs).is_err());
            }
            prop_assert_eq!(partial_trees.count_bytes(), byte_count);
            let expected = verify_proof(&tree.root(), queries, &proof).map(|it| vec![it; 2]);
            prop_assert_eq!(partial_trees.insert_proofs(&[valid, (id, queries, &proof)]), expected);
        }
        let queries = query_sets.concat();
        for mask in 0..1_u32 << queries.len() {
            let indexes = (0..queries.len()).filter(|index| mask >> index & 1 == 1);
            let subset = Vec::from_iter(indexes.map(|index| queries[index]));
            prop_assert_eq!(partial_trees.prove_with_parts(id, &subset), Some(prove(&subset)));
        }
        if let Some(proof) = partial_trees.prove_with_parts(id, &[other_query]) {
            prop_assert_eq!(proof, prove(&[other_query]));
        }
    }
}

#[test]
fn verified_chunks_rebuild_the_tree() {
    let tree = build_tree(&make_documents(2000, 4));
    let mut copy = StateTree::new();
    let mut next_key = Some(KEY_MIN);
    while let Some(first) = next_key {
        let queries = [Query { first, last: KEY_MAX, limit: 777 }];
        let proof = tree.prove(&queries, PageAccess::Load).unwrap();
        let results = verify_proof(&tree.root(), &queries, &proof).unwrap();
        let mut editor = copy.edit();
        results[0].iter().for_each(|record| editor.insert(record.key, record.value).unwrap());
        copy = editor.finish();
        next_key = results[0].last().and_then(|record| increment_key(&record.key));
    }
    assert_eq!((copy.root(), copy.record_count()), (tree.root(), 10_000));
}

#[test]
fn unpacked_changes_are_bounded_within_and_between_batches() {
    let model = make_documents(8_000, 4);
    for batch_length in [50, model.len()] {
        let (mut tree, mut records) = (StateTree::new(), Vec::from_iter(&model));
        records.sort_by_key(|(key, _)| key[32]);
        for batch in records.chunks(batch_length) {
            let mut editor = tree.edit();
            batch.iter().for_each(|(key, value)| editor.insert(**key, value).unwrap());
            tree = editor.finish_unpacked();
        }
        assert!(!tree.is_packed() && tree.dirty_bytes().get() > 0);
        assert_eq!((tree.root(), tree.record_count()), (compute_root(&model), 40_000));
        assert_proven(&tree, &model, &[Query { first: KEY_MIN, last: KEY_MAX, limit: u32::MAX }]);
        assert_pages_are_canonical(&tree.pack());
    }
}

#[test]
fn tree_of_maximum_depth_is_proven_and_emptied() {
    let mut model = Model::from([(KEY_MIN, Vec::new())]);
    for index in 0..528 {
        let mut key = KEY_MIN;
        key[index / 8] = 0x80 >> (index % 8);
        model.insert(key, vec![1; VALUE_BYTES_MAX]);
    }
    let tree = build_tree(&model);
    assert_eq!(tree.root(), compute_root(&model));
    assert_proven(&tree, &model, &[Query::for_key(KEY_MIN)]);
    let mut editor = tree.edit();
    model.keys().for_each(|key| assert!(editor.remove(key).unwrap()));
    assert_eq!(editor.finish().root(), EMPTY_ROOT);
}

#[test]
#[should_panic(expected = "value has 2049 bytes, limit is 2048")]
fn oversized_value_panics() {
    StateTree::new().edit().insert(KEY_MIN, &[0; VALUE_BYTES_MAX + 1]).unwrap();
}

#[test]
fn increment_key_carries_and_stops_at_the_highest_key() {
    let (mut key, mut expected) = (KEY_MAX, KEY_MIN);
    assert_eq!(increment_key(&key), None);
    (key[0], expected[0]) = (7, 8);
    assert_eq!(increment_key(&key), Some(expected));
}

#[test]
fn partial_tree_has_no_proof_of_an_unexpanded_path() {
    let tree = build_tree(&make_documents(300, 4));
    let (known, unknown) = (make_check_queries(0, 1), make_check_queries(1, 1));
    let mut partial_trees = PartialTrees::default();
    let [id, other_id] = [(); 2].map(|()| partial_trees.add_tree(tree.root()));
    let proof = tree.prove(&known, PageAccess::Load).unwrap();
    partial_trees.insert_proofs(&[(id, &known, &proof)]).unwrap();
    assert!(partial_trees.prove_with_parts(id, &known).is_some());
    assert_eq!(partial_trees.prove_with_parts(id, &unknown), None);
    assert_eq!(partial_trees.prove_with_parts(other_id, &known), None);
    partial_trees.clear();
    let id = partial_trees.add_tree(tree.root());
    assert_eq!(partial_trees.prove_with_parts(id, &known), None);
}

#[test]
fn partial_trees_reject_every_altered_byte_among_proofs_that_fill_the_hash_lanes() {
    let records = make_documents(400, 4);
    let tree = build_tree(&records);
    let queries = Vec::from_iter(records.keys().step_by(67).map(|key| Query::for_key(*key)));
    let expected = tree.prove_with_parts(&queries, PageAccess::Load).unwrap();
    let mut partial_trees = PartialTrees::default();
    let [id, other_id] = [(); 2].map(|()| partial_trees.add_tree(tree.root()));
    let valid = (other_id, &queries[..], &expected.0[..]);
    for index in 0..expected.0.len() {
        let mut proof = expected.0.clone();
        proof[index] ^= 1 << (index % 8);
        assert!(partial_trees.insert_proofs(&[valid, (id, &queries, &proof)]).is_err(), "{index}");
    }
    partial_trees.insert_proofs(&[valid, (id, &queries, &expected.0)]).unwrap();
    assert_eq!(partial_trees.prove_with_parts(id, &queries).as_ref(), Some(&expected));
}
