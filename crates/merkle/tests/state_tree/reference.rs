//! The oracle and the test data. Nothing here shares code with the tree.

use std::collections::BTreeMap;

use freshledger_merkle::Hash;
use freshledger_merkle::state::{KEY_MIN, Key, PageAccess, Query, StateTree, verify_proof};
use sha2::{Digest, Sha256};

pub(crate) type Model = BTreeMap<Key, Vec<u8>>;

pub(crate) const DOCUMENT_KIND: u8 = 1;
pub(crate) const ACCOUNT_KIND: u8 = 3;

pub(crate) fn compute_root(model: &Model) -> Hash {
    compute_subtree_hash(&Vec::from_iter(model))
}

fn compute_subtree_hash(records: &[(&Key, &Vec<u8>)]) -> Hash {
    let get_bit = |key: &Key, index: usize| key[index / 8] & (0x80 >> (index % 8));
    match records {
        [] => [0; 32],
        [(key, value)] => Sha256::digest([&[2], &key[..], value].concat()).into(),
        [(first, _), .., (last, _)] => {
            let length = (0..528).find(|&i| get_bit(first, i) != get_bit(last, i)).unwrap();
            let mut prefix = vec![0; length.div_ceil(8)];
            (0..length).for_each(|index| prefix[index / 8] |= get_bit(first, index));
            let middle = records.partition_point(|(key, _)| get_bit(key, length) == 0);
            let [left, right] = [&records[..middle], &records[middle..]].map(compute_subtree_hash);
            let length = (length as u16).to_le_bytes();
            Sha256::digest([&[3], &length[..], &prefix, &left, &right].concat()).into()
        }
    }
}

pub(crate) fn evaluate_query<'a>(model: &'a Model, query: &Query) -> Vec<(Key, &'a [u8])> {
    let records = model.range(query.first..).take_while(|(key, _)| **key <= query.last);
    records.take(query.limit as usize).map(|(key, value)| (*key, &value[..])).collect()
}

/// Proves `queries`, compares the verified results with `model`, and returns the proof.
pub(crate) fn assert_proven(tree: &StateTree, model: &Model, queries: &[Query]) -> Vec<u8> {
    let proof = tree.prove(queries, PageAccess::Load).unwrap();
    let results = verify_proof(&tree.root(), queries, &proof).unwrap();
    assert_eq!(results.iter().len(), queries.len());
    for (query, records) in queries.iter().zip(results.iter()) {
        let actual = Vec::from_iter(records.iter().map(|record| (record.key, record.value)));
        assert_eq!(actual, evaluate_query(model, query));
    }
    proof
}

pub(crate) fn make_key(kind: u8, object: u32, section: u8, principal: u32) -> Key {
    let mut key = KEY_MIN;
    key[0] = kind;
    key[1..33].copy_from_slice(&Sha256::digest(object.to_le_bytes()));
    key[33] = section;
    if section > 0 {
        key[34..].copy_from_slice(&Sha256::digest(principal.to_be_bytes()));
    }
    key
}

/// Returns documents with a header and `grant_count` direct grants each.
pub(crate) fn make_documents(document_count: u32, grant_count: u32) -> Model {
    let mut model = Model::new();
    for document in 0..document_count {
        model.insert(make_key(DOCUMENT_KIND, document, 0, 0), vec![document as u8; 17]);
        for user in 0..grant_count {
            model.insert(make_key(DOCUMENT_KIND, document, 2, user), vec![user as u8; 46]);
        }
    }
    model
}

/// Returns the query for sections `0..=last_section` of `document`.
pub(crate) fn make_document_query(document: u32, last_section: u8) -> Query {
    let first = make_key(DOCUMENT_KIND, document, 0, 0);
    let mut last = make_key(DOCUMENT_KIND, document, last_section, 0);
    last[34..].fill(0xff);
    Query { first, last, limit: 1000 }
}

pub(crate) fn make_check_queries(document: u32, user: u32) -> [Query; 3] {
    [
        make_document_query(document, 1),
        Query::for_key(make_key(DOCUMENT_KIND, document, 2, user)),
        Query::for_key(make_key(ACCOUNT_KIND, user, 0, 0)),
    ]
}

pub(crate) fn build_tree(model: &Model) -> StateTree {
    let mut editor = StateTree::new().edit();
    model.iter().for_each(|(key, value)| editor.insert(*key, value).unwrap());
    editor.finish()
}
