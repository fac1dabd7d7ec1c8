//! The account filter's records: its buckets, its stages, and their proofs.

use std::collections::BTreeSet;

use freshledger_planner::{FilterCache, PlannedCheck};
use freshledger_protocol::account_filter::{FilterChange, FilterStage, Fingerprint};
use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{
    CredentialRole, FormatVersion, Leaf, LeafContent, LeafRead, ObjectKey, Outcome, Principal,
    Read, decode,
};
use freshledger_replica::state_machine::{StateMachine, StateMachineConfig};

use crate::ledger::*;

fn build_user(index: usize) -> Principal {
    Principal::User(build_id(&index.to_string()))
}

fn compute_fingerprint(index: usize) -> Fingerprint {
    Fingerprint::for_account(&ObjectKey::for_account(&build_user(index)))
}

fn mark_users(ledger: &mut TestLedger, indexes: &[usize], batch_length: usize) {
    for batch in indexes.chunks(batch_length) {
        let build_change = |index: &usize| FilterChange::Mark(vec![compute_fingerprint(*index)]);
        ledger.change_filters(&Vec::from_iter(batch.iter().map(build_change)));
    }
}

fn build_check(index: usize) -> PlannedCheck {
    let mut check = PlannedCheck::new(&build_id("d"), build_user(index));
    check.use_account_filter(false);
    check
}

fn list_leaves(ledger: &mut TestLedger) -> Vec<Vec<u8>> {
    let leaf_read = Some(LeafRead::Range { start: 0, count: 1_000 });
    let request = ShardRequest { leaf_read, ..ShardRequest::new(SHARD, 0) };
    ledger.prove_request(&request, 0).leaves.into_iter().map(|(_, bytes)| bytes).collect()
}

#[test]
fn exactly_the_marked_fingerprints_need_a_second_step() {
    let mut ledger = TestLedger::new(1, "complete-filter; grant d anyone viewer");
    let marked_indexes = Vec::from_iter((0..3_000).step_by(3));
    mark_users(&mut ledger, &marked_indexes, 70);
    let marks = BTreeSet::from_iter(marked_indexes.into_iter().map(compute_fingerprint));
    let mut tracker = ledger.create_tracker();
    for index in (0..3_000).step_by(7) {
        let mut check = build_check(index);
        let results =
            Vec::from_iter(check.reads().iter().map(|read| ledger.run_read(&mut tracker, *read)));
        let is_marked = marks.contains(&compute_fingerprint(index));
        assert_eq!(check.handle_reads(&results).is_none(), is_marked, "user {index}");
    }
}

/// Runs the first step of the check of user `index`. Returns its number of reads, and whether it decides.
fn run_cached_step(
    ledger: &mut TestLedger,
    cache: &mut FilterCache,
    index: usize,
) -> (usize, bool) {
    let (mut check, mut tracker) = (build_check(index), ledger.create_tracker());
    check.use_filter_cache(cache, 1);
    let results =
        Vec::from_iter(check.reads().iter().map(|read| ledger.run_read(&mut tracker, *read)));
    cache.record_results(&results);
    (results.len(), check.handle_reads(&results).is_some())
}

#[test]
fn the_cache_replaces_only_reads_of_absent_marks_in_an_unchanged_filter() {
    let mut ledger = TestLedger::new(1, "complete-filter; grant d anyone viewer");
    mark_users(&mut ledger, &Vec::from_iter(0..3_000), 1_000);
    let cache = &mut FilterCache::default();
    for index in 0..200 {
        assert_eq!(run_cached_step(&mut ledger, cache, index), (2, false), "user {index}");
    }
    for index in 3_000..3_020 {
        assert_eq!(run_cached_step(&mut ledger, cache, index), (1, true), "user {index}");
    }
    mark_users(&mut ledger, &[3_000], 1);
    assert_eq!(run_cached_step(&mut ledger, cache, 3_000), (1, false));
    for _ in 0..20 {
        assert_eq!(run_cached_step(&mut ledger, cache, 3_000), (2, false));
    }
}

#[test]
fn the_cache_ignores_an_incomplete_filter() {
    let mut ledger = TestLedger::new(1, "grant d anyone viewer");
    ledger.change_filters(&[FilterChange::Raise(FilterStage::Required)]);
    let cache = &mut FilterCache::default();
    for _ in 0..20 {
        assert_eq!(run_cached_step(&mut ledger, cache, 0), (2, false));
    }
}

#[test]
fn the_cache_ignores_a_bucket_of_another_filter() {
    let mut ledger = TestLedger::new(1, "complete-filter; grant d anyone viewer");
    let (reads, mut tracker) = (build_check(0).reads().to_vec(), ledger.create_tracker());
    let old_mark = ledger.run_read(&mut tracker, reads[1]);
    mark_users(&mut ledger, &[0], 1);
    let results = [ledger.run_read(&mut tracker, reads[0]), old_mark];
    let cache = &mut FilterCache::default();
    (0..20).for_each(|_| cache.record_results(&results));
    assert_eq!(run_cached_step(&mut ledger, cache, 0), (2, false));
}

#[test]
fn buckets_depend_only_on_the_marks_and_a_connection_carries_each_once() {
    let (indexes, mut connection) = (Vec::from_iter(0..2_000), TestConnection::default());
    let request = build_read_request(SHARD, build_check(0).reads()[1]);
    let orders = [(indexes.clone(), 1_000), (Vec::from_iter(indexes.into_iter().rev()), 90)];
    let [first, second] = orders.map(|(indexes, batch_length)| {
        let mut ledger = TestLedger::new(1, "complete-filter");
        let head = ledger.prove_request(&ShardRequest::new(SHARD, 0), 0);
        let head = ledger.certify_answers(generate_nonce(), vec![head]);
        (0..2).for_each(|_| _ = connection.send_response(&head));
        mark_users(&mut ledger, &indexes, batch_length);
        let answer = ledger.prove_request(&request, 0);
        connection.send_response(&ledger.certify_answers(generate_nonce(), vec![answer])).len()
    });
    // A bucket of at least 32 marks, and four hashes.
    assert!(second + 2 * 32 + 4 * 30 < first, "{first} {second}");
}

#[test]
fn a_deletion_adds_a_leaf_only_with_a_permit_or_for_a_deleted_account() {
    let mut ledger = TestLedger::new(1, "delete-account user:a; complete-filter");
    let mut has_leaf = |script, account: &str| {
        ledger.apply_script(script);
        let write = ledger.build_write(parse_body(&format!("delete-account {account}")));
        ledger.apply_write(&write).is_some()
    };
    assert!(has_leaf("", "user:a"));
    assert!(!has_leaf("permit-deletion user:c", "user:b"));
    assert!(has_leaf("permit-deletion user:b", "user:b"));
}

#[test]
fn filter_leaves_are_unchanged_group_writes_whose_version_decides_a_replay() {
    let mut ledger = TestLedger::new(1, "");
    ledger.apply_version_1_script("complete-filter; delete-account user:a");
    ledger.apply_script("permit-deletion user:b; complete-filter; permit-deletion user:c");
    let leaves = list_leaves(&mut ledger);
    let summaries = leaves.iter().map(|bytes| match decode(bytes).unwrap() {
        Leaf {
            format_version: FormatVersion(version),
            content: LeafContent::Write { outcome, .. },
            ..
        } => (version, outcome == Outcome::Changed),
        leaf => panic!("unexpected {leaf:?}"),
    });
    assert_eq!(
        Vec::from_iter(summaries),
        [(1, false), (1, true), (5, false), (5, false), (5, false)]
    );
    let (root_key, window) = (get_root_key(), ledger.manifest.window);
    for batch_length in [1, leaves.len()] {
        let mut machine = StateMachine::new(StateMachineConfig {
            root_key,
            shard: SHARD,
            shard_count: 1,
            window,
        });
        leaves.chunks(batch_length).for_each(|batch| machine.replay_leaves(batch).unwrap());
        assert_eq!(machine.version().head, ledger.shards[0].0.version().head);
    }
}

#[test]
fn only_an_admin_raises_the_stage() {
    let changes = [FilterChange::Permit([0; 32]), FilterChange::Raise(FilterStage::Marking)];
    let roles =
        [1, 2].map(|count| FilterChange::build_write(SHARD, 1, &changes[..count]).required_role());
    assert_eq!(roles, [CredentialRole::Writer, CredentialRole::Admin]);
}

#[test]
fn pages_of_accounts_list_each_deleted_one() {
    let script = String::from_iter((0..10).map(|index| format!("delete-account user:{index};")));
    let mut ledger = TestLedger::new(1, &format!("{script} add g user:a; complete-filter"));
    let (mut tracker, mut accounts) = (ledger.create_tracker(), BTreeSet::new());
    let mut start = Some(ObjectKey::for_first_account(SHARD));
    while let Some(object) = start {
        let page = ledger.run_read(&mut tracker, Read::Accounts { object, limit: 4 });
        accounts.extend(page.list_changed_accounts());
        start = page.find_next_account();
    }
    assert_eq!(accounts, (0..10).map(|index| ObjectKey::for_account(&build_user(index))).collect());
}
