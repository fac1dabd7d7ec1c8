//! Listings of an object that changes between their steps.

use std::collections::BTreeSet;
use std::ops::Range;

use freshledger_protocol::limits::SHARD_LIST_ENTRIES_MAX;
use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{ObjectKey, Role};
use freshledger_verifier::{Listing, ListingScan, ListingStep};

use crate::ledger::*;

fn build_script(verb: &str, users: Range<usize>) -> String {
    users.map(|user| format!("{verb} g user:{user};")).collect()
}

/// Lists group `g`, and applies one of `scripts` before each step. Also returns the step count.
fn list_members(scripts: &[&str]) -> (Listing, usize) {
    list_object(ObjectKey::for_group(&build_id("g")), scripts)
}

fn list_object(object: ObjectKey, scripts: &[&str]) -> (Listing, usize) {
    let mut ledger = TestLedger::new(1, "");
    let (mut tracker, mut scan) = (ledger.create_tracker(), ListingScan::new(object));
    let (mut entries, mut step_count) = (Vec::new(), 0);
    loop {
        assert!(step_count < 20, "the listing did not finish in 20 steps");
        ledger.apply_script(scripts.get(step_count).unwrap_or(&""));
        match scan.step() {
            Some(ListingStep::Page(read)) => {
                entries.extend(scan.handle_page(ledger.run_read(&mut tracker, read)));
            }
            Some(ListingStep::History(shard, read)) => {
                let request = ShardRequest { leaf_read: Some(read), ..ShardRequest::new(shard, 0) };
                let results = ledger.run_request(&mut tracker, request).unwrap().into_results();
                scan.handle_history(&results.leaves).unwrap();
            }
            None => break,
        }
        step_count += 1;
    }
    let mut listing = scan.list_written_entries();
    listing.entries.extend(entries.into_iter().filter(|entry| scan.is_final(entry)));
    listing.entries.sort_unstable();
    let reads = scan.list_account_reads(&listing.entries);
    let results = Vec::from_iter(reads.iter().map(|read| ledger.run_read(&mut tracker, *read)));
    scan.mark_deleted_accounts(&mut listing.entries, &results);
    (listing, step_count + usize::from(!reads.is_empty()))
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
fn members_added_before_every_step_leave_no_gap_and_repeat_no_page() {
    let initial_count = SHARD_LIST_ENTRIES_MAX + 500;
    let mut scripts = vec![build_script("add", 0..initial_count)];
    let starts = (initial_count..).step_by(100).take(20);
    scripts.extend(starts.map(|start| build_script("add", start..start + 100)));
    let (listing, step_count) = list_members(&Vec::from_iter(scripts.iter().map(String::as_str)));
    assert_members(&listing, 0..initial_count + 200);
    assert_eq!(listing.version, Some(initial_count as u64 + 199));
    // Three pages, eight of the history of 200 writes, and the accounts.
    assert_eq!(step_count, 12);
}

#[test]
fn newest_write_to_each_principal_decides() {
    let build_grants =
        |role| String::from_iter((0..300).map(|user| format!("grant d user:{user} {role};")));
    let revocations = String::from_iter((0..300).map(|user| format!("revoke d user:{user};")));
    let (viewers, editors) = (build_grants("viewer"), build_grants("editor"));
    let object = ObjectKey::for_document(&build_id("d"));
    for (script, expected_count) in [
        (format!("{revocations}{editors}"), 300),
        (format!("{editors}{revocations}"), 0),
        (format!("{editors}delete d"), 0),
    ] {
        let (listing, _) = list_object(object, &[&viewers, &script, &build_grants("owner")]);
        assert_members(&listing, 0..expected_count);
        assert!(listing.entries.iter().all(|entry| entry.role == Some(Role::Editor)));
    }
}

#[test]
fn account_deleted_after_the_pages_is_marked() {
    let (listing, _) = list_members(&[&build_script("add", 0..3), "delete-account user:1"]);
    assert!(listing.entries.iter().map(|entry| entry.is_deleted).eq([false, true, false]));
}
