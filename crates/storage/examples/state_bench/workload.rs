//! A deterministic data set with the ledger's own records, in the shape of `freshledger-bench`:
//! documents with a header and a Pareto-distributed number of grants, and a few deleted accounts.

use std::ops::{Range, RangeInclusive};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use freshledger_merkle::state::{Editor, Key, ProvenRecords, Query, StateTree};
use freshledger_protocol::{
    Entry, EntryPosition, Header, Identifier, ObjectKey, ObjectKind, ObjectStatus, Principal, Role,
    decode, encode,
};
use rand::rngs::SmallRng;
use rand::{Rng, RngExt, SeedableRng};
use rand_distr::Zipf;

const MEAN_GRANT_COUNT: u64 = 4;
const GRANT_COUNT_MAX: u64 = 900;
/// Gives the truncated Pareto distribution a mean of 4.
const PARETO_SHAPE: f64 = 1.235;
const GRANTS_PER_DELETED_ACCOUNT: u64 = 5000;
/// Leaf indexes are below this, as in a shard that has taken 35 days of writes.
const LOG_SIZE: u64 = 1 << 30;

/// Names and Zipf exponents of the traffic patterns.
pub(crate) const SKEWS: [(&str, f64); 2] = [("zipf", 0.9), ("uniform", 0.0)];

#[derive(Clone, Copy, ValueEnum)]
pub(crate) enum IdForm {
    /// A textual UUID
    Uuid,
    /// An email address of 28 characters
    Email,
    /// 36 random printable ASCII characters
    Opaque,
}

/// Document `n` is on shard `n % shard_count`.
#[derive(Clone, Copy)]
pub(crate) struct Dataset {
    /// The expected number of grants.
    pub(crate) grant_count: u64,
    pub(crate) shard_count: usize,
    pub(crate) id_form: IdForm,
    /// Whether a leaf of its own added each grant, instead of the one that created the document.
    pub(crate) is_aged: bool,
}

/// The header and some grants of one document.
pub(crate) struct Write(Vec<(Key, Vec<u8>)>);

impl Write {
    pub(crate) fn count_bytes(&self) -> usize {
        self.0.iter().map(|(key, value)| key.len() + value.len()).sum()
    }

    fn insert_records(&self, editor: &mut Editor) -> Result<()> {
        Ok(self.0.iter().try_for_each(|(key, value)| editor.insert(*key, value))?)
    }
}

impl Dataset {
    fn count_documents(self) -> u64 {
        self.grant_count / MEAN_GRANT_COUNT
    }

    /// Returns the number of grants that the data set really has.
    pub(crate) fn count_grants(self) -> u64 {
        (0..self.count_documents()).map(|document| list_users(document).count() as u64).sum()
    }

    /// Returns the documents of `shard` in key order.
    pub(crate) fn list_documents(self, shard: usize) -> Vec<u64> {
        let mut documents =
            Vec::from_iter((shard as u64..self.count_documents()).step_by(self.shard_count));
        documents.sort_by_cached_key(|&document| make_object(ObjectKind::Document, document));
        documents
    }

    fn make_user(self, user: u64) -> Principal {
        let mut random = SmallRng::seed_from_u64(user);
        let mut draw_text = |length, bytes: RangeInclusive<u8>| {
            String::from_iter((0..length).map(|_| char::from(random.random_range(bytes.clone()))))
        };
        let id = match self.id_form {
            IdForm::Email => format!("{}@example.com", draw_text(16, b'a'..=b'z')),
            IdForm::Opaque => draw_text(36, b'!'..=b'~'),
            IdForm::Uuid => {
                let mut text = format!("{:032x}", random.random::<u128>());
                [20, 16, 12, 8].into_iter().for_each(|index| text.insert(index, '-'));
                text
            }
        };
        Principal::User(Identifier::parse("user", id).expect("the id has no control character"))
    }

    fn build_write(self, document: u64, users: Range<u64>, leaf_index: u64) -> Write {
        let object = make_object(ObjectKind::Document, document);
        let grants = users.map(|user| {
            let age = if self.is_aged { draw_leaf_index(user) % (leaf_index + 1) } else { 0 };
            let (principal, role) = (self.make_user(user), Role::ALL[user as usize % 4]);
            let key = object.to_entry_key(&EntryPosition::for_principal(&principal));
            let entry = Entry {
                principal,
                role: Some(role),
                added_index: Some(leaf_index - age),
                expires_at: None,
            };
            (key, encode(&entry))
        });
        let header = (object.to_header_key(), encode_header(ObjectStatus::Active, leaf_index));
        Write([header].into_iter().chain(grants).collect())
    }

    /// Returns a tree with the deleted accounts of `shard`.
    pub(crate) fn insert_accounts(self, tree: &StateTree, shard: usize) -> Result<StateTree> {
        let mut editor = tree.edit();
        let accounts = shard as u64..self.grant_count / GRANTS_PER_DELETED_ACCOUNT;
        for account in accounts.step_by(self.shard_count) {
            let header = encode_header(ObjectStatus::Deleted, draw_leaf_index(account));
            editor.insert(make_object(ObjectKind::Account, !account).to_header_key(), &header)?;
        }
        Ok(editor.finish())
    }

    pub(crate) fn insert_documents(self, tree: &StateTree, documents: &[u64]) -> Result<StateTree> {
        let mut editor = tree.edit();
        for &document in documents {
            let write = self.build_write(document, list_users(document), draw_leaf_index(document));
            write.insert_records(&mut editor)?;
        }
        Ok(editor.finish())
    }
}

/// The digest stands in for SHA-256 of an identifier, whose cost is not the tree's.
fn make_object(kind: ObjectKind, identifier: u64) -> ObjectKey {
    let mut digest = [0; 32];
    SmallRng::seed_from_u64(identifier).fill_bytes(&mut digest);
    ObjectKey { kind, digest }
}

fn encode_header(status: ObjectStatus, leaf_index: u64) -> Vec<u8> {
    encode(&Header {
        status,
        last_leaf_index: leaf_index,
        version: Some(leaf_index),
        parent: None,
        extension: None,
    })
}

fn draw_leaf_index(seed: u64) -> u64 {
    SmallRng::seed_from_u64(seed.rotate_left(32)).random_range(0..LOG_SIZE)
}

fn list_users(document: u64) -> Range<u64> {
    let uniform = 1.0 - SmallRng::seed_from_u64(!document).random::<f64>();
    let grant_count = (uniform.powf(-1.0 / PARETO_SHAPE) as u64).min(GRANT_COUNT_MAX);
    let first = document * (GRANT_COUNT_MAX + 1);
    first..first + grant_count
}

/// Applies `writes` as one batch. Each reads its header first.
pub(crate) fn apply_writes(tree: &StateTree, writes: &[Write]) -> Result<StateTree> {
    let mut editor = tree.edit();
    for write in writes {
        ensure!(editor.read_value(&write.0[0].0, |_| ())?.is_some(), "a document has no header");
        write.insert_records(&mut editor)?;
    }
    Ok(editor.finish())
}

/// Draws documents by rank within a shard.
pub(crate) struct Traffic {
    dataset: Dataset,
    ranks: Zipf<f64>,
    random: SmallRng,
}

impl Traffic {
    pub(crate) fn new(dataset: Dataset, exponent: f64) -> Result<Self> {
        let rank_count = dataset.count_documents() / dataset.shard_count as u64;
        Ok(Self {
            dataset,
            ranks: Zipf::new(rank_count as f64, exponent)?,
            random: rand::make_rng(),
        })
    }

    fn draw_document(&mut self, shard: usize) -> u64 {
        (self.random.sample(self.ranks) as u64 - 1) * self.dataset.shard_count as u64 + shard as u64
    }

    /// Draws `write_count` writes on `shard`. Each replaces a header and a grant.
    pub(crate) fn draw_writes(&mut self, shard: usize, write_count: usize) -> Vec<Write> {
        let draw_write = |_| {
            let document = self.draw_document(shard);
            let user = self.random.random_range(list_users(document));
            self.dataset.build_write(
                document,
                user..user + 1,
                self.random.random_range(0..LOG_SIZE),
            )
        };
        (0..write_count).map(draw_write).collect()
    }

    /// Draws `check_count` checks on `shard`. One in five is a denial.
    pub(crate) fn draw_checks(&mut self, shard: usize, check_count: usize) -> Checks {
        let mut checks = Checks { queries: Vec::new(), expected_users: Vec::new() };
        for _ in 0..check_count {
            let document = self.draw_document(shard);
            let (users, object) =
                (list_users(document), make_object(ObjectKind::Document, document));
            let is_allowed = self.random.random_ratio(4, 5);
            let user = if is_allowed { self.random.random_range(users) } else { users.end };
            let principal = self.dataset.make_user(user);
            let last = object.to_entry_key(&EntryPosition::LAST_INDIRECT);
            checks.queries.extend([
                Query { first: object.to_header_key(), last, limit: 256 },
                Query::for_key(object.to_entry_key(&EntryPosition::for_principal(&principal))),
                Query::for_key(make_object(ObjectKind::Account, user).to_header_key()),
            ]);
            checks.expected_users.push(is_allowed.then_some(principal));
        }
        checks
    }
}

pub(crate) struct Checks {
    pub(crate) queries: Vec<Query>,
    expected_users: Vec<Option<Principal>>,
}

impl Checks {
    pub(crate) fn compare_results(&self, results: &ProvenRecords<'_>) -> Result<()> {
        for (index, expected_user) in self.expected_users.iter().enumerate() {
            let [header, grant, account] = [0, 1, 2].map(|offset| &results[3 * index + offset]);
            let entry = grant.first().map(|record| decode::<Entry>(record.value)).transpose()?;
            let is_expected = header.len() == 1 && entry.map(|it| it.principal) == *expected_user;
            ensure!(is_expected && account.is_empty(), "check {index} has a wrong answer");
        }
        Ok(())
    }
}
