//! Listings of an object that changes between their steps.

use std::collections::BTreeSet;
use std::ops::Range;

use freshledger_protocol::ObjectKey;
use freshledger_protocol::limits::SHARD_LIST_ENTRIES_MAX;
use freshledger_verifier::{Listing, ListingScan};

use crate::ledger::*;

fn build_script(verb: &str, users: Range<usize>) -> String {
    users.map(|user| format!("{verb} g user:{user};")).collect()
}

/// Lists group `g`, and applies one of `scripts` before each step. Also returns the step count.
fn list_members(scripts: &[&str]) -> (Listing, usize) {
    let mut ledger = TestLedger::new(1, "");
    let mut tracker = ledger.create_tracker();
    let mut scan = ListingScan::new(ObjectKey::for_group(&build_id("g")));
    for step_index in 0..10 {
        ledger.apply_script(scripts.get(step_index).unwrap_or(&""));
        let results = scan.reads().iter().map(|read| ledger.run_read(&mut tracker, *read));
        if let Some(listing) = scan.handle_reads(results.collect()) {
            return (listing, step_index + 1);
        }
    }
    panic!("the listing did not finish in 10 steps");
}

#[track_caller]
fn assert_members(listing: &Listing, users: Range<usize>) {
    let expected: BTreeSet<_> = users.map(|user| format!("user:{user}")).collect();
    assert_eq!(listing.entries.len(), expected.len());
    assert!(listing.entries.iter().map(|entry| entry.principal.to_string()).eq(expected));
}

#[test]
fn listing_is_complete_at_page_boundaries() {
    for (user_count, expected_step_count) in [(0, 1), (255, 2), (256, 3), (257, 3)] {
        let (listing, step_count) = list_members(&[&build_script("add", 0..user_count)]);
        assert_members(&listing, 0..user_count);
        assert_eq!(step_count, expected_step_count);
    }
}

#[test]
fn pages_of_two_versions_are_not_combined() {
    let scripts = [build_script("add", 0..300), build_script("remove", 0..100)];
    let (listing, _) = list_members(&[&scripts[0], &scripts[1]]);
    assert_members(&listing, 100..300);
    assert_eq!(listing.version, Some(399));
}

#[test]
fn gap_between_pages_of_one_step_is_read() {
    let (initial_count, final_count) = (SHARD_LIST_ENTRIES_MAX, SHARD_LIST_ENTRIES_MAX * 5 / 4);
    let (listing, step_count) = list_members(&[
        &build_script("add", 1..initial_count),
        &build_script("add", 0..1),
        &build_script("add", initial_count..final_count),
    ]);
    assert_members(&listing, 0..final_count);
    assert_eq!(step_count, 5);
}

#[test]
fn account_deleted_after_the_pages_is_marked() {
    let (listing, _) = list_members(&[&build_script("add", 0..3), "delete-account user:1"]);
    assert!(listing.entries.iter().map(|entry| entry.is_deleted).eq([false, true, false]));
}
