//! Counts the sibling hashes of checks on `--dataset hierarchy` under several designs, for
//! journal/hierarchy-bytes.md. It uses each shard's sorted keys, and no prover.
//! Run with `cargo run --release --bin hierarchy_designs`.

#![allow(dead_code, reason = "this program uses only a part of the benchmark's modules")]

#[path = "../../../../crates/bench/src/dataset.rs"]
mod dataset;
#[path = "../../../../crates/bench/src/distributions.rs"]
mod distributions;
#[path = "../../../../crates/bench/src/folders.rs"]
mod folders;
#[path = "../../../../crates/bench/src/nested_groups.rs"]
mod nested_groups;
#[path = "../../../../crates/bench/src/parsers.rs"]
mod parsers;
#[path = "../../../../crates/bench/src/plan.rs"]
mod plan;
#[path = "../../../../crates/bench/src/user_range.rs"]
mod user_range;
#[path = "../../../../crates/bench/src/workload.rs"]
mod workload;

use std::collections::{BTreeSet, HashMap};
use std::ops::{Range, RangeInclusive};

use clap::Parser;
use freshledger_protocol::Role;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp;

use crate::dataset::Dataset;
use crate::distributions::mix_bits;
use crate::plan::{BatchSize, KeyOptions};
use crate::workload::{AccessRecord, Check, CheckScope, Workload};

const SHARD_COUNT: usize = 64;
const RESTORE_COUNT: usize = 200;
const RESTORE_CHECK_COUNT: u64 = 256;
/// The second target's rates: of all writes, and of one client's calls.
const WRITE_RATE: f64 = 30_000.0;
const CLIENT_CALL_RATE: f64 = 1e6 / 30_000.0 / 9.45;
const CLIENT_COUNT: usize = 100;
const RUN_SECONDS: f64 = 60.0;
/// Folders of the top level have this many leading bits in common with their descendants' keys.
const WORKSPACE_BITS: u32 = 28;

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 50_000_000)]
    records: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    keys: KeyOptions,
}

/// From the highest bit: a kind of 3 bits, the object, a section of 3 bits, and the entry.
type Key = u128;
/// A shard, and a range of its keys.
type Query = (usize, RangeInclusive<Key>);

#[derive(Debug, Clone, Copy, PartialEq)]
enum Layout {
    /// Each object is at its own digest.
    Hashed,
    /// Folders are a kind of their own.
    FolderSubtree,
    /// A document is on the shard of its top folder, and shares that one's prefix.
    WorkspaceKey,
}

#[derive(Clone, Copy)]
enum Object {
    Document(u64),
    Group(u64),
    Account(u64),
    Memberships(u64),
}

#[derive(Clone, Copy)]
enum Section {
    Header = 0,
    Groups = 1,
    Accounts = 2,
    Reverse = 4,
}

struct Ledger {
    dataset: Dataset,
    layout: Layout,
    shards: Vec<Vec<Key>>,
    /// The direct groups of each user.
    user_groups: Vec<Vec<u64>>,
    parent_groups: BTreeSet<u64>,
}

impl Ledger {
    fn new(dataset: Dataset, layout: Layout) -> Self {
        let user_groups = vec![Vec::new(); dataset.user_count as usize];
        let (shards, parent_groups) = (vec![Vec::new(); SHARD_COUNT], BTreeSet::new());
        let mut ledger = Self { dataset, layout, shards, user_groups, parent_groups };
        for index in 0..dataset.folders.list_levels().last().expect("there are folders").end {
            let (object, document) = (Object::Document(index), dataset.get_document(index));
            ledger.insert_keys(object, Section::Header, [0]);
            ledger.insert_keys(object, Section::Groups, document.group);
            ledger.insert_keys(object, Section::Accounts, document.list_grants().map(|it| it.0));
        }
        for group in 0..dataset.group_count {
            let members = dataset.get_members(group);
            ledger.insert_keys(Object::Group(group), Section::Header, [0]);
            for user in (0..members.count).map(|offset| members.get_user(offset)) {
                ledger.insert_keys(Object::Group(group), Section::Accounts, [user]);
                ledger.insert_keys(Object::Memberships(user), Section::Reverse, [group]);
                ledger.user_groups[user as usize].push(group);
            }
            for parent in ledger.list_parents(group) {
                ledger.insert_keys(Object::Group(parent), Section::Groups, [group]);
                ledger.insert_keys(Object::Group(group), Section::Reverse, [parent]);
                ledger.parent_groups.insert(parent);
            }
        }
        for block in 0..dataset.count_deleted_accounts() {
            let account = Object::Account(dataset.get_deleted_user(block));
            ledger.insert_keys(account, Section::Header, [0]);
        }
        ledger.shards.iter_mut().for_each(|keys| keys.sort_unstable());
        ledger
    }

    fn list_parents(&self, group: u64) -> Vec<u64> {
        self.dataset.nested_groups.iter().flat_map(|it| it.list_parents(group)).collect()
    }

    fn list_chain(&self, document: u64) -> Vec<u64> {
        std::iter::successors(Some(document), |it| self.dataset.get_document(*it).parent).collect()
    }

    /// Returns the shard of `object`, and the first key of `section`.
    fn locate_section(&self, object: Object, section: Section) -> (usize, Key) {
        let (kind, index) = match object {
            Object::Document(index) => {
                let is_folder = index >= self.dataset.document_count;
                (3 * u64::from(is_folder && self.layout == Layout::FolderSubtree), index)
            }
            Object::Group(index) => (1, !index),
            Object::Account(index) => (2, index ^ 1 << 62),
            Object::Memberships(index) => (6, index ^ 1 << 62),
        };
        let mut digest = mix_bits(index);
        if let (Object::Document(_), Layout::WorkspaceKey) = (object, self.layout) {
            let root = mix_bits(*self.list_chain(index).last().expect("a chain has a document"));
            let own_bits = (u64::MAX >> WORKSPACE_BITS) & !(SHARD_COUNT as u64 - 1);
            digest = (root & !own_bits) | (digest & own_bits);
        }
        let prefix = u128::from(kind << 61 | digest >> 3) << 64;
        (digest as usize % SHARD_COUNT, prefix | (section as u128) << 61)
    }

    fn build_point(&self, object: Object, section: Section, entry: u64) -> Query {
        let (shard, first) = self.locate_section(object, section);
        let key = first | u128::from(mix_bits(entry) >> 3);
        (shard, key..=key)
    }

    fn build_range(&self, object: Object, section: Section) -> Query {
        let (shard, first) = self.locate_section(object, section);
        (shard, first..=first | u128::from(u64::MAX >> 3))
    }

    fn build_header(&self, object: Object) -> Query {
        self.build_point(object, Section::Header, 0)
    }

    /// The queries of a `Read::Entry`.
    fn build_entry(&self, object: Object, section: Section, entry: u64) -> [Query; 2] {
        [self.build_header(object), self.build_point(object, section, entry)]
    }

    fn insert_keys(
        &mut self,
        object: Object,
        section: Section,
        entries: impl IntoIterator<Item = u64>,
    ) {
        let (shard, first) = self.locate_section(object, section);
        self.shards[shard]
            .extend(entries.into_iter().map(|it| first | u128::from(mix_bits(it) >> 3)));
    }

    /// Returns the groups from a direct one of `user` up to `target`, if there is such a path.
    fn find_path(&self, user: u64, target: u64) -> Option<Vec<u64>> {
        let mut paths = Vec::from_iter(self.user_groups[user as usize].iter().map(|it| vec![*it]));
        while !paths.is_empty() {
            let path = paths.remove(0);
            let last = path[path.len() - 1];
            if last == target {
                return Some(path);
            }
            paths.extend(self.list_parents(last).into_iter().map(|it| [&path[..], &[it]].concat()));
        }
        None
    }

    fn list_edge_queries(&self, user: u64, path: &[u64]) -> Vec<Query> {
        let edges = path
            .windows(2)
            .flat_map(|it| self.build_entry(Object::Group(it[1]), Section::Groups, it[0]));
        edges.chain(self.build_entry(Object::Group(path[0]), Section::Accounts, user)).collect()
    }

    /// Lists the queries that exclude `user` from `group`.
    fn list_exclusion_queries(&self, user: u64, group: u64) -> Vec<Query> {
        if !self.parent_groups.contains(&group) {
            return self.build_entry(Object::Group(group), Section::Accounts, user).into();
        }
        let mut queries = vec![self.build_range(Object::Memberships(user), Section::Reverse)];
        let mut groups = self.user_groups[user as usize].clone();
        while let Some(group) = groups.pop() {
            queries.push(self.build_range(Object::Group(group), Section::Reverse));
            groups.extend(self.list_parents(group));
        }
        queries
    }

    /// Lists what an evaluator that knows the answer must prove.
    fn list_queries(
        &self,
        Check { document, user, expected, .. }: &Check,
        is_minimal: bool,
    ) -> Vec<Query> {
        let (chain, user) = (self.list_chain(*document), *user);
        let mut queries =
            Vec::from_iter(chain.iter().map(|it| self.build_header(Object::Document(*it))));
        queries.push(self.build_header(Object::Account(user)));
        let mut witnesses = Vec::new();
        let mut exclusions = Vec::new();
        for index in chain {
            let (object, level) = (Object::Document(index), self.dataset.get_document(index));
            let grant = self.build_point(object, Section::Accounts, user);
            witnesses.extend(level.find_direct_role(user).map(|role| (role, vec![grant.clone()])));
            exclusions.extend([grant, self.build_range(object, Section::Groups)]);
            let Some(group) = level.group else { continue };
            match self.find_path(user, group) {
                Some(path) => {
                    let grant = vec![self.build_point(object, Section::Groups, group)];
                    witnesses.push((
                        Role::Commenter,
                        [grant, self.list_edge_queries(user, &path)].concat(),
                    ));
                }
                None if expected.role() < Some(Role::Commenter) => {
                    exclusions.extend(self.list_exclusion_queries(user, group));
                }
                None => {}
            }
        }
        witnesses.retain(|(role, _)| expected.role().is_some_and(|it| is_minimal || it == *role));
        queries.extend(
            witnesses.into_iter().map(|it| it.1).min_by_key(Vec::len).into_iter().flatten(),
        );
        let is_decided = expected.role().is_some_and(|role| is_minimal || role == Role::Owner)
            || self.dataset.find_removal(&self.dataset.get_document(*document)).is_some();
        queries.extend(exclusions.into_iter().filter(|_| !is_decided));
        queries
    }

    /// Calls `visit` with the shard and the keys of each subtree whose hash a proof of `queries` holds.
    fn visit_siblings(&self, queries: &[Query], visit: &mut impl FnMut(usize, Range<usize>)) {
        for (shard, keys) in self.shards.iter().enumerate() {
            let ranges =
                Vec::from_iter(queries.iter().filter(|it| it.0 == shard).map(|it| it.1.clone()));
            if !ranges.is_empty() {
                visit_subtree(keys, 0..keys.len(), &ranges, &mut |range| visit(shard, range));
            }
        }
    }

    fn count_hashes(&self, checks: &[Check], is_minimal: bool) -> usize {
        let queries =
            Vec::from_iter(checks.iter().flat_map(|it| self.list_queries(it, is_minimal)));
        let mut count = 0;
        self.visit_siblings(&queries, &mut |_, _| count += 1);
        count
    }
}

/// `queries` are those that reach the position of the subtree of `range`.
fn visit_subtree(
    keys: &[Key],
    range: Range<usize>,
    queries: &[RangeInclusive<Key>],
    visit: &mut impl FnMut(Range<usize>),
) {
    if queries.is_empty() {
        return visit(range);
    }
    let (first, last) = (keys[range.start], keys[range.end - 1]);
    if first == last {
        return;
    }
    let low_bits = u128::MAX >> (first ^ last).leading_zeros();
    let middle = (first & !low_bits) | (low_bits / 2 + 1);
    let split = range.start + keys[range.clone()].partition_point(|key| *key < middle);
    for (range, low, high) in [
        (range.start..split, first & !low_bits, middle - 1),
        (split..range.end, middle, first | low_bits),
    ] {
        let inside = queries.iter().filter(|it| *it.start() <= high && low <= *it.end());
        visit_subtree(keys, range, &Vec::from_iter(inside.cloned()), visit);
    }
}

fn sample_checks(workload: &Workload, count: u64, rng: &mut SmallRng) -> Vec<Check> {
    (0..count).map(|_| workload.sample_check(rng)).collect()
}

/// Returns the hashes of a running client's check, without and with an unbounded cache of the subtrees
/// that no write has changed since it received them.
fn count_fleet_hashes(ledger: &Ledger, workload: &Workload, rng: &mut SmallRng) -> [f64; 2] {
    let mut writes = vec![Vec::new(); SHARD_COUNT];
    for index in 0..(RUN_SECONDS * WRITE_RATE) as u64 {
        let object = match workload.sample_change(rng).grant.record {
            AccessRecord::Grant(document)
            | AccessRecord::Move { granting_folder: document, .. } => Object::Document(document),
            AccessRecord::Membership(group) => Object::Group(group),
        };
        for section in [Section::Header, Section::Accounts] {
            let (shard, key) = ledger.build_point(object, section, section as u64 * index);
            writes[shard].push((*key.start(), index as f64 / WRITE_RATE));
        }
    }
    writes.iter_mut().for_each(|writes| writes.sort_unstable_by_key(|write| write.0));
    let (mut check_count, mut counts) = (0, [0, 0]);
    for _ in 0..CLIENT_COUNT {
        let (mut cache, mut seconds) = (HashMap::new(), 0.0);
        while seconds < RUN_SECONDS {
            let checks = sample_checks(workload, BatchSize::Mixed.sample_size(rng), rng);
            let queries =
                Vec::from_iter(checks.iter().flat_map(|it| ledger.list_queries(it, false)));
            let weight = usize::from(seconds >= RUN_SECONDS / 2.0);
            ledger.visit_siblings(&queries, &mut |shard, range| {
                let [first, last] = [range.start, range.end - 1].map(|it| ledger.shards[shard][it]);
                let start = writes[shard].partition_point(|write| write.0 < first);
                let mut inside = writes[shard][start..].iter().take_while(|write| write.0 <= last);
                let received = cache.insert((shard, range), seconds);
                let is_cached = received
                    .is_some_and(|it| !inside.any(|write| (it..seconds).contains(&write.1)));
                counts = [counts[0] + weight, counts[1] + weight * usize::from(!is_cached)];
            });
            check_count += weight * checks.len();
            seconds += rng.sample(Exp::new(CLIENT_CALL_RATE).expect("the rate is positive"));
        }
    }
    counts.map(|count| count as f64 / check_count as f64)
}

fn main() {
    let Options { records, seed, keys } = Options::parse();
    let dataset = Dataset::for_hierarchy(seed, records);
    let workload = Workload::new(dataset, keys, CheckScope::Decision, SHARD_COUNT as u8);
    println!("bytes of sibling hashes for each check");
    for layout in [Layout::Hashed, Layout::FolderSubtree, Layout::WorkspaceKey] {
        let (ledger, rng) = (Ledger::new(dataset, layout), &mut SmallRng::seed_from_u64(seed));
        let restores = Vec::from_iter(
            (0..RESTORE_COUNT).map(|_| sample_checks(&workload, RESTORE_CHECK_COUNT, rng)),
        );
        for (goal, is_minimal) in [("highest role", false), ("decision only", true)] {
            let [single, shared] = [1, RESTORE_CHECK_COUNT as usize].map(|call_size| {
                let calls = restores.iter().flat_map(|checks| checks.chunks(call_size));
                let hash_count: usize = calls.map(|it| ledger.count_hashes(it, is_minimal)).sum();
                32 * hash_count / (RESTORE_COUNT * RESTORE_CHECK_COUNT as usize)
            });
            println!("{layout:?}, {goal}: {single} alone, {shared} in a restore");
        }
        let [plain, cached] = count_fleet_hashes(&ledger, &workload, rng).map(|it| 32.0 * it);
        println!(
            "{layout:?}, the fleet's calls: {plain:.0}, and {cached:.0} with a cache of nodes"
        );
        let mut loads = [0_usize; SHARD_COUNT];
        for check in restores.iter().flatten() {
            let shards =
                BTreeSet::from_iter(ledger.list_queries(check, false).into_iter().map(|it| it.0));
            shards.into_iter().for_each(|shard| loads[shard] += 1);
        }
        let (total, highest) = (
            loads.iter().sum::<usize>() as f64,
            *loads.iter().max().expect("there are shards") as f64,
        );
        let (shard_count, skew) = (
            total / restores.iter().flatten().count() as f64,
            highest * SHARD_COUNT as f64 / total,
        );
        println!(
            "{layout:?}: {shard_count:.1} shards for a check; the busiest has {skew:.2} times the mean"
        );
    }
}
