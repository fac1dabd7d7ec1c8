//! Nested groups, blocks and decisions: their limits, their reads, and single races.

use freshledger_planner::PlannedCheck;
use freshledger_protocol::limits::{CLOSURE_GROUPS_MAX, DESCENT_GROUPS_MAX, GROUP_LEVELS_MAX};
use freshledger_protocol::{EntryPosition, ObjectKey, Read, Role};
use freshledger_verifier::*;

use crate::ledger::*;

const ALLOWED: Decision = Decision::Allowed(Role::Editor);

fn create_ledger(script: &str) -> TestLedger {
    TestLedger::new(8, &format!("complete-index; {script}"))
}

fn build_script(count: usize, build_write: impl Fn(usize) -> String) -> String {
    (0..count).map(|index| build_write(index) + ";").collect()
}

/// Checks `user:u` on `d`, and applies `script` after the first step. Also returns all reads.
fn run_check(
    ledger: &mut TestLedger,
    goals: Goals,
    mut script: &str,
) -> (Result<CheckResult, TooManyGroups>, Vec<Read>) {
    let (mut tracker, mut reads) = (ledger.create_tracker(), Vec::new());
    ledger.refresh_heads(&mut tracker).unwrap();
    let mut check = PlannedCheck::with_goals(&build_id("d"), "user:u".parse().unwrap(), goals);
    for _ in 0..200 {
        reads.extend(check.reads());
        let results = check.reads().iter().map(|read| ledger.run_read(&mut tracker, *read));
        check.record_results(&Vec::from_iter(results));
        if let Some(result) = check.plan_step(&ResultSet::default()) {
            return (result, reads);
        }
        ledger.apply_script(std::mem::take(&mut script));
    }
    panic!("the check does not end: {check:?}");
}

fn get_decision(ledger: &mut TestLedger) -> Decision {
    run_check(ledger, Goals::ALL, "").0.unwrap().decision
}

#[test]
fn denial_by_an_own_block_reports_a_version_with_that_block() {
    for goals in [Goals::ALL, Goals::RESTORE, Goals::for_decision(Role::Viewer)] {
        let mut ledger = create_ledger("grant d user:u editor; block d user:u; unblock d user:u");
        let racing = run_check(&mut ledger, goals, "block d user:u").0.unwrap();
        let later = run_check(&mut ledger, goals, "").0.unwrap();
        assert_eq!(racing.reason, Some(DenialReason::Blocked));
        assert_eq!((racing.version, racing.size), (later.version, later.size), "{goals:?}");
    }
}

#[test]
fn path_has_at_most_16_edges_upward_and_downward() {
    for index_state in ["complete-index", "begin-index"] {
        let edges = build_script(GROUP_LEVELS_MAX, |it| format!("join {} group:{it}", it + 1));
        let mut ledger = TestLedger::new(
            8,
            &format!("{index_state}; {edges} join 0 user:u; grant d group:16 owner"),
        );
        assert_eq!(get_decision(&mut ledger), Decision::Denied, "{index_state}");
        ledger.apply_script("grant d group:15 editor");
        let grant = run_check(&mut ledger, Goals::ALL, "").0.unwrap().grant.unwrap();
        assert_eq!((grant.role, grant.via_groups.len()), (Role::Editor, 15), "{index_state}");
    }
}

#[test]
fn denial_has_the_same_reads_for_any_number_of_subgroups() {
    let [few, many] = [10, 2 * DESCENT_GROUPS_MAX].map(|count| {
        let subgroups = build_script(count, |it| format!("join all group:{it}"));
        let mut ledger =
            create_ledger(&format!("{subgroups} join own user:u; grant d group:all editor"));
        let (result, reads) = run_check(&mut ledger, Goals::ALL, "");
        assert_eq!(result.unwrap().decision, Decision::Denied);
        reads
    });
    assert_eq!(few, many);
}

#[test]
fn check_beside_many_flat_groups_reads_the_closure_unless_that_is_larger() {
    let grants = build_script(200, |it| format!("grant d group:{it} editor"));
    for (own_count, expected_count) in [(2, 5), (250, 203)] {
        let memberships = build_script(own_count, |it| format!("join own-{it} user:u"));
        let mut ledger = create_ledger(&format!("{grants} {memberships}"));
        let (result, reads) = run_check(&mut ledger, Goals::ALL, "");
        assert_eq!(result.unwrap().decision, Decision::Denied);
        assert_eq!(std::collections::BTreeSet::from_iter(reads).len(), expected_count);
        ledger.apply_script("join 150 user:u");
        assert_eq!(get_decision(&mut ledger), ALLOWED);
    }
}

#[test]
fn check_beyond_both_limits_fails_and_never_denies() {
    let subgroups = build_script(DESCENT_GROUPS_MAX, |it| format!("join all group:{it}"));
    let groups = build_script(CLOSURE_GROUPS_MAX, |it| format!("add-reverse own-{it} user:u"));
    for cause in ["begin-index".to_owned(), groups + "add-reverse last user:u"] {
        let mut ledger = create_ledger(&format!("{subgroups} grant d group:all editor; {cause}"));
        assert_eq!(get_decision(&mut ledger), Decision::Denied);
        ledger.apply_script("join all group:last");
        assert_eq!(run_check(&mut ledger, Goals::ALL, "").0, Err(TooManyGroups));
        ledger.apply_script("grant d user:u viewer");
        let decision =
            run_check(&mut ledger, Goals::for_decision(Role::Viewer), "").0.unwrap().decision;
        assert_eq!(decision, Decision::Allowed(Role::Viewer));
    }
}

#[test]
fn closure_and_subgroups_are_read_beyond_their_first_page() {
    let groups =
        build_script(600, |it| format!("join all group:{it}; add-reverse own-{it} user:u"));
    for index_state in ["complete-index", "begin-index"] {
        let mut ledger =
            TestLedger::new(8, &format!("{index_state}; {groups} grant d group:all editor"));
        for index in 0..4 {
            ledger.apply_script(&format!("join {index} user:u"));
            assert_eq!(get_decision(&mut ledger), ALLOWED, "{index_state}, {index}");
            ledger.apply_script(&format!("remove {index} user:u"));
        }
        assert_eq!(get_decision(&mut ledger), Decision::Denied, "{index_state}");
    }
}

#[test]
fn decision_for_a_direct_grant_reads_no_other_grant() {
    let grants =
        build_script(256, |it| format!("grant d group:{it} editor; grant f group:{it} editor"));
    let mut ledger = create_ledger(&format!("{grants} set-parent d f; grant d user:u viewer"));
    let (result, reads) = run_check(&mut ledger, Goals::for_decision(Role::Viewer), "");
    assert_eq!(result.unwrap().decision, Decision::Allowed(Role::Viewer));
    assert!(
        matches!(reads[..], [Read::Entry { .. }, Read::Header { .. }, Read::Header { .. }]),
        "{reads:?}"
    );
    let result = run_check(&mut ledger, Goals::for_decision(Role::Editor), "").0.unwrap();
    assert_eq!(
        (result.decision, result.reason),
        (Decision::Denied, Some(DenialReason::RoleTooLow))
    );
}

/// The reverse record of `outer` in `inner` decodes like a membership of `outer` in `inner`.
#[test]
fn reverse_record_that_is_read_as_an_entry_is_no_membership() {
    let mut ledger =
        create_ledger("join outer group:inner; join outer user:u; grant d group:inner editor");
    let query = Query::for_document(
        ObjectKey::for_document(&build_id("d")),
        "user:u".parse().unwrap(),
        Goals::ALL,
    );
    let [outer, inner] = ["outer", "inner"].map(|group| ObjectKey::for_group(&build_id(group)));
    let position = EntryPosition::FIRST_REVERSE.with_target(&build_id("outer"));
    let mut reads = query.list_first_reads();
    reads.extend([outer, inner].map(|group| query.build_membership_read(group)));
    reads.push(Read::Entry { object: inner, position });
    let (mut tracker, mut driver) = (ledger.create_tracker(), CheckDriver::new(query));
    ledger.refresh_heads(&mut tracker).unwrap();
    let results = Vec::from_iter(reads.into_iter().map(|read| ledger.run_read(&mut tracker, read)));
    assert_eq!(results[4].entries().len(), 1);
    driver.record_results(&results);
    let no_results = ResultSet::default();
    assert!(
        matches!(driver.decide_check(&no_results), CheckStep::Decided(it) if it.decision == Decision::Denied)
    );
}

/// Returns the decision for a blocked account whose document is deleted before its block is read.
fn check_during_deletion() -> Decision {
    let mut ledger = create_ledger("grant d user:u editor; block d user:u");
    run_check(&mut ledger, Goals::RESTORE, "delete d").0.unwrap().decision
}

/// Returns the decision for a nested membership that precedes its index.
fn check_during_backfill() -> Decision {
    let script = "begin-index; add all group:team; add team user:u; grant d group:all editor";
    get_decision(&mut TestLedger::new(8, script))
}

#[test]
fn deleted_block_and_incomplete_index_prove_no_absence() {
    assert_eq!((check_during_deletion(), check_during_backfill()), (Decision::Deleted, ALLOWED));
}

#[cfg(feature = "broken-variants")]
#[test]
fn broken_variants_take_a_deleted_block_or_an_incomplete_index_for_an_absence() {
    BrokenVariant::set_enabled(Some(BrokenVariant::AbsentBlockOfDeletedDocument));
    assert_eq!(check_during_deletion(), ALLOWED);
    BrokenVariant::set_enabled(Some(BrokenVariant::DenyFromIncompleteIndex));
    assert_eq!(check_during_backfill(), Decision::Denied);
    BrokenVariant::set_enabled(None);
}

#[test]
fn writes_to_every_object_of_a_path_between_all_steps_add_no_step() {
    let script = "set-parent d f; set-parent f top; grant top group:all editor; block top user:v; \
        join all group:team; join team user:u";
    for goals in [Goals::RESTORE, Goals::for_decision(Role::Editor)] {
        let [idle_count, busy_count] = [false, true].map(|is_busy| {
            let mut ledger = create_ledger(script);
            let mut tracker = ledger.create_tracker();
            ledger.refresh_heads(&mut tracker).unwrap();
            let mut check = PlannedCheck::with_goals(&build_id("d"), "user:u".parse().unwrap(), goals);
            (1..30).find(|step| {
                let user = format!("user:{step}");
                let writes = format!(
                    "grant d {user} owner; grant f {user} owner; block top {user}; join team {user}; join all group:{step}"
                );
                ledger.apply_script(if is_busy { &writes } else { "" });
                let results = check.reads().iter().map(|it| ledger.run_read(&mut tracker, *it));
                let result = check.handle_reads(&Vec::from_iter(results));
                result.inspect(|result| assert_eq!(result.decision, ALLOWED)).is_some()
            })
        });
        assert!(idle_count.is_some() && idle_count == busy_count, "{idle_count:?}, {busy_count:?}");
    }
}
