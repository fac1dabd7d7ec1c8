//! A deterministic data set: documents with a header and 1 to 7 direct grants.

use std::ops::Range;

use anyhow::{Result, ensure};
use freshledger_merkle::state::{Editor, KEY_MIN, Key, ProvenRecords, Query, StateTree};
use rand::rngs::SmallRng;
use rand::{Rng, RngExt, SeedableRng};
use rand_distr::Zipf;

const DOCUMENT_KIND: u8 = 1;
const ACCOUNT_KIND: u8 = 3;
const HEADER_VALUE_BYTES: usize = 17;
const GRANT_VALUE_BYTES: usize = 46;
const MEAN_GRANT_COUNT: u64 = 4;

/// The keys and values that one write changes.
pub(crate) const WRITE_BYTES: usize = 2 * size_of::<Key>() + HEADER_VALUE_BYTES + GRANT_VALUE_BYTES;
/// The mean size of a key with its value.
pub(crate) const RAW_RECORD_BYTES: f64 = size_of::<Key>() as f64
    + (HEADER_VALUE_BYTES as u64 + MEAN_GRANT_COUNT * GRANT_VALUE_BYTES as u64) as f64
        / (1 + MEAN_GRANT_COUNT) as f64;

/// Names and Zipf exponents of the traffic patterns.
pub(crate) const SKEWS: [(&str, f64); 2] = [("zipf", 0.9), ("uniform", 0.0)];

/// Document `n` is on shard `n % shard_count`.
#[derive(Clone, Copy)]
pub(crate) struct Dataset {
    document_count: u64,
    pub(crate) shard_count: usize,
}

impl Dataset {
    pub(crate) fn new(record_count: u64, shard_count: u64) -> Self {
        let document_count = record_count / (1 + MEAN_GRANT_COUNT);
        Self { document_count, shard_count: shard_count as usize }
    }

    /// Returns the documents of `shard` in key order.
    pub(crate) fn list_documents(self, shard: usize) -> Vec<u64> {
        let mut documents =
            Vec::from_iter((shard as u64..self.document_count).step_by(self.shard_count));
        documents
            .sort_by_cached_key(|&document| *make_digest(document).first_chunk::<8>().unwrap());
        documents
    }
}

/// Stands in for SHA-256 of an identifier, whose cost is not the tree's.
fn make_digest(identifier: u64) -> [u8; 32] {
    let mut digest = [0; 32];
    SmallRng::seed_from_u64(identifier).fill_bytes(&mut digest);
    digest
}

fn make_key(kind: u8, object: u64, section: u8, suffix: [u8; 32]) -> Key {
    let mut key = KEY_MIN;
    (key[0], key[33]) = (kind, section);
    key[1..33].copy_from_slice(&make_digest(object));
    key[34..].copy_from_slice(&suffix);
    key
}

fn list_users(document: u64) -> Range<u64> {
    let grant_count = SmallRng::seed_from_u64(!document).random_range(1..2 * MEAN_GRANT_COUNT);
    document * 8..document * 8 + grant_count
}

/// Writes the header of `document` and the grants of `users`. Each value holds `version`.
fn write_document(
    editor: &mut Editor,
    document: u64,
    users: Range<u64>,
    version: u8,
) -> Result<()> {
    editor.insert(make_key(DOCUMENT_KIND, document, 0, [0; 32]), &[version; HEADER_VALUE_BYTES])?;
    for user in users {
        let mut value = [version; GRANT_VALUE_BYTES];
        value[..8].copy_from_slice(&user.to_le_bytes());
        editor.insert(make_key(DOCUMENT_KIND, document, 2, make_digest(user)), &value)?;
    }
    Ok(())
}

pub(crate) fn insert_documents(tree: &StateTree, documents: &[u64]) -> Result<StateTree> {
    let mut editor = tree.edit();
    for &document in documents {
        write_document(&mut editor, document, list_users(document), 0)?;
    }
    Ok(editor.finish())
}

/// Draws documents by rank within a shard.
pub(crate) struct Traffic {
    shard_count: u64,
    ranks: Zipf<f64>,
    random: SmallRng,
}

impl Traffic {
    pub(crate) fn new(dataset: Dataset, exponent: f64) -> Result<Self> {
        let shard_count = dataset.shard_count as u64;
        let ranks = Zipf::new((dataset.document_count / shard_count) as f64, exponent)?;
        Ok(Self { shard_count, ranks, random: rand::make_rng() })
    }

    fn draw_document(&mut self, shard: usize) -> u64 {
        (self.random.sample(self.ranks) as u64 - 1) * self.shard_count + shard as u64
    }

    /// Applies `write_count` writes as one batch. Each reads a header, then replaces it and a grant.
    pub(crate) fn apply_writes(
        &mut self,
        tree: &StateTree,
        shard: usize,
        write_count: usize,
    ) -> Result<StateTree> {
        let mut editor = tree.edit();
        for _ in 0..write_count {
            let document = self.draw_document(shard);
            let header = editor.get(&make_key(DOCUMENT_KIND, document, 0, [0; 32]))?;
            ensure!(header.is_some(), "document {document} has no header");
            let user = self.random.random_range(list_users(document));
            write_document(&mut editor, document, user..user + 1, self.random.random())?;
        }
        Ok(editor.finish())
    }

    /// Draws `check_count` checks on `shard`. One in five is a denial.
    pub(crate) fn draw_checks(&mut self, shard: usize, check_count: usize) -> Checks {
        let mut checks = Checks { queries: Vec::new(), expected_users: Vec::new() };
        for _ in 0..check_count {
            let document = self.draw_document(shard);
            let users = list_users(document);
            let is_allowed = self.random.random_ratio(4, 5);
            let user = if is_allowed { self.random.random_range(users) } else { users.end };
            let first = make_key(DOCUMENT_KIND, document, 0, [0; 32]);
            let last = make_key(DOCUMENT_KIND, document, 1, [0xff; 32]);
            checks.queries.extend([
                Query { first, last, limit: 256 },
                Query::for_key(make_key(DOCUMENT_KIND, document, 2, make_digest(user))),
                Query::for_key(make_key(ACCOUNT_KIND, user, 0, [0; 32])),
            ]);
            checks.expected_users.push(is_allowed.then_some(user.to_le_bytes()));
        }
        checks
    }
}

pub(crate) struct Checks {
    pub(crate) queries: Vec<Query>,
    expected_users: Vec<Option<[u8; 8]>>,
}

impl Checks {
    pub(crate) fn compare_results(&self, results: &ProvenRecords<'_>) -> Result<()> {
        for (index, expected_user) in self.expected_users.iter().enumerate() {
            let [header, grant, account] = [0, 1, 2].map(|offset| &results[3 * index + offset]);
            let user = grant.first().and_then(|record| record.value.first_chunk());
            let is_expected = header.len() == 1 && user == expected_user.as_ref();
            ensure!(is_expected && account.is_empty(), "check {index} has a wrong answer");
        }
        Ok(())
    }
}
