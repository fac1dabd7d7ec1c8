//! The status of documents in chains of any length and in cycles, against a naive walk and against checks.

use std::cell::Cell;

use freshledger_planner::PlannedCheck;
use freshledger_protocol::{ObjectKey, ObjectStatus, Read};
use freshledger_verifier::*;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::ledger::*;

fn build_key(index: usize) -> ObjectKey {
    ObjectKey::for_document(&build_id(&format!("d{index}")))
}

fn read_ancestry(ledger: &mut TestLedger, tracker: &mut HeadTracker, count: usize) -> Ancestry {
    let mut ancestry = Ancestry::default();
    for object in (0..count).map(build_key) {
        ancestry.insert_document(ledger.run_read(tracker, Read::Header { object }));
    }
    ancestry
}

#[test]
fn status_is_that_of_a_walk_through_the_whole_chain_and_of_each_valid_check() {
    const COUNT: usize = 12;
    let mut invalid_count = 0;
    for seed in 0..200 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let statuses = [(); COUNT].map(|()| match rng.random_range(0..12) {
            0 => ObjectStatus::Deleted,
            1 | 2 => ObjectStatus::Trashed,
            _ => ObjectStatus::Active,
        });
        let parents: [_; COUNT] = std::array::from_fn(|index| {
            let has_parent = statuses[index] != ObjectStatus::Deleted && rng.random_bool(0.9);
            has_parent.then(|| (index + rng.random_range(1..COUNT)) % COUNT)
        });
        let mut ledger = TestLedger::new(4, "");
        for (index, (parent, status)) in parents.iter().zip(statuses).enumerate() {
            parent.iter().for_each(|it| ledger.apply_script(&format!("set-parent d{index} d{it}")));
            match status {
                ObjectStatus::Deleted => ledger.apply_script(&format!("delete d{index}")),
                ObjectStatus::Trashed => ledger.apply_script(&format!("trash d{index}")),
                _ => {}
            }
        }
        let tracker = &mut ledger.create_tracker();
        let ancestry = read_ancestry(&mut ledger, tracker, COUNT);
        let sources = ancestry.find_status_sources();
        for index in 0..COUNT {
            let chain = std::iter::successors(Some(index), |it| parents[*it]).take(COUNT);
            let find_source = |status| chain.clone().find(|it| statuses[*it] == status);
            let expected =
                find_source(ObjectStatus::Deleted).or(find_source(ObjectStatus::Trashed));
            let source = sources.get(&build_key(index));
            let actual = source.map(|it| *it.read().object());
            assert_eq!(actual, expected.map(build_key), "seed {seed}, d{index}");

            let mut check = PlannedCheck::for_status(build_key(index));
            let result = loop {
                let reads = check.reads().iter().map(|read| ledger.run_read(tracker, *read));
                if let Some(result) = check.handle_reads(&Vec::from_iter(reads)) {
                    break result;
                }
            };
            let checked_status = match (result.decision, result.reason) {
                (_, Some(DenialReason::ParentCycle)) => {
                    invalid_count += usize::from(source.is_some());
                    continue;
                }
                (Decision::Deleted, _) => Some(ObjectStatus::Deleted),
                (Decision::Trashed, _) => Some(ObjectStatus::Trashed),
                _ => None,
            };
            assert_eq!(source.map(|it| it.status()), checked_status, "seed {seed}, d{index}");
        }
    }
    assert!(invalid_count > 100, "{invalid_count}");
}

#[test]
fn search_visits_each_document_once_in_a_long_chain_below_a_cycle() {
    const COUNT: usize = 3_000;
    let links = (1..COUNT).map(|it| format!("set-parent d{it} d{};", it - 1));
    let mut ledger = TestLedger::new(1, &(String::from_iter(links) + "set-parent d0 d1"));
    let tracker = &mut ledger.create_tracker();
    let ancestry = read_ancestry(&mut ledger, tracker, COUNT);
    for (matched, expected_count) in [(0, COUNT), (COUNT - 10, 10), (COUNT, 0)] {
        let visit_count = Cell::new(0);
        let matches = ancestry.find_nearest_matches(|it| {
            visit_count.set(visit_count.get() + 1);
            *it.read().object() == build_key(matched)
        });
        assert_eq!((matches.len(), visit_count.get()), (expected_count, COUNT));
    }
}

#[test]
fn link_that_was_read_before_its_folder_was_deleted_proves_no_deletion() {
    let mut ledger = TestLedger::new(1, "set-parent d0 d1");
    let tracker = &mut ledger.create_tracker();
    let [child, folder] = [0, 1].map(|it| Read::Header { object: build_key(it) });
    let early_link = ledger.run_read(tracker, child);
    ledger.apply_script("delete d1");
    let (source, late_link) = (ledger.run_read(tracker, folder), ledger.run_read(tracker, child));
    assert_eq!(list_early_status_reads(&[&early_link], &source), [&child]);
    assert!(list_early_status_reads(&[&late_link], &source).is_empty());
}
