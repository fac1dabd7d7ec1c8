//! The checker reports each planted defect, and accepts the nearest correct history.

mod allows;
mod call_conditions;
mod folders;
mod hierarchies;
mod late_writes;
mod positions;
mod script;

use std::time::Duration;

use freshledger_fault_test::checker::Property::{
    Availability, Linearizability, P1, P2, P3, P4, P5, R4, R7,
};
use freshledger_fault_test::history::{Call, Condition, Effect, Failure, Fault, ReadValue, Reply};
use freshledger_fault_test::model::{
    Change, FIRST_GROUP_SLOT, Kind, MEMBER_ROLE, ObjectId, ObjectState, WriteCall,
};
use freshledger_protocol::{Head, NodeId, ObjectStatus, Outcome, Rejection, Role};
use script::{DOCUMENT, Script, WINDOW};

const GROUP: ObjectId = DOCUMENT.to_sibling(Kind::Group, 0);
const ACCOUNT: ObjectId = DOCUMENT.to_sibling(Kind::Account, 0);
const EDITOR: Option<Role> = Some(Role::Editor);
const GRANT: Change = Change::Grant(0, Role::Editor);
const GROUP_GRANT: Change = Change::Grant(FIRST_GROUP_SLOT, Role::Editor);
const MEMBERSHIP: Change = Change::Grant(0, MEMBER_ROLE);
const REVOCATION: Change = Change::Revoke(0);
const DELETION: Change = Change::SetStatus(ObjectStatus::Deleted);
const UNKNOWN: Reply = Reply::OutcomeUnknown(Failure::Unavailable);
const STALE_BASE: Outcome = Outcome::Rejected(Rejection::StaleBase);

fn build_write(change: Change) -> Call {
    Call::Write(WriteCall::new(DOCUMENT, change))
}

fn build_granted() -> Script {
    Script::new().add_write(DOCUMENT, GRANT)
}

fn build_revoked() -> Script {
    build_granted().add_write(DOCUMENT, REVOCATION)
}

fn fill_window(script: Script) -> Script {
    let changes = [MEMBERSHIP, REVOCATION].repeat(WINDOW as usize / 2).into_iter();
    changes.fold(script, |script, change| script.add_write(GROUP, change))
}

#[test]
fn stale_read_is_reported_unless_it_is_concurrent() {
    build_granted().add_check(1, Some(0), EDITOR).assert_violations(&[]);
    build_granted().add_check(0, None, None).assert_violations(&[P2]);
    let stale = build_revoked().add_check(1, Some(0), EDITOR);
    stale.assert_violations(&[P2, P4, R4]);
    stale.set_start(14).assert_violations(&[]);
}

#[test]
fn read_below_an_earlier_read_is_reported() {
    let script = build_granted().add_operation(build_write(REVOCATION), UNKNOWN);
    let script = script.append_leaf(1, 1, Outcome::Changed).add_check(1, Some(0), EDITOR);
    script.assert_violations(&[]);
    script
        .add_check(2, Some(1), None)
        .add_check(1, Some(0), EDITOR)
        .assert_violations(&[P2, P4, R4]);
}

#[test]
fn wrong_answer_under_a_fresh_head_is_reported() {
    build_revoked().add_check(2, Some(1), EDITOR).assert_violations(&[P4, R4]);
    build_revoked().add_check(2, Some(0), None).assert_violations(&[Linearizability]);
    build_granted().add_check(1, Some(0), None).assert_violations(&[Linearizability]);
    let mut state = ObjectState::default();
    state.roles[0] = EDITOR;
    for (call, value, expected) in [
        (Call::List(DOCUMENT), ReadValue::Listing(state, 0), &[][..]),
        (Call::List(DOCUMENT), ReadValue::Listing(state, 1), &[Linearizability]),
        (Call::List(DOCUMENT), ReadValue::Listing(ObjectState::default(), 0), &[Linearizability]),
        (Call::ReadHeader(DOCUMENT), ReadValue::Status(ObjectStatus::Trashed), &[Linearizability]),
    ] {
        let reply = Reply::Read { size: 1, version: Some(0), value };
        build_granted().add_operation(call, reply).assert_violations(expected);
    }
}

#[test]
fn lost_write_is_reported() {
    build_revoked().remove_last_leaf().assert_violations(&[P1]);
    let overwritten = build_revoked().remove_last_leaf().add_write(GROUP, MEMBERSHIP);
    overwritten.assert_violations(&[P1, Linearizability]);
}

#[test]
fn log_roots_agree_with_ct_merkle() {
    let mut script = Script::new();
    for change in [GRANT, REVOCATION].repeat(20) {
        let head = script.compute_head();
        script = script.add_head(head).add_write(DOCUMENT, change);
    }
    script.assert_violations(&[]);
}

#[test]
fn fork_and_rollback_are_reported() {
    let head = build_revoked().compute_head();
    let forked_head = build_granted().add_write(DOCUMENT, DELETION).compute_head();
    build_revoked().add_head(forked_head).assert_violations(&[P3]);
    build_granted().add_head(head).assert_violations(&[P3]);
    build_granted().add_check(2, Some(0), EDITOR).assert_violations(&[P3]);
    let other_state = Head { state_root: [1; 32], ..head };
    build_revoked().add_head(head).add_head(other_state).assert_violations(&[P3]);
    build_revoked().add_head(build_granted().compute_head()).assert_violations(&[P2]);
    let evidence = Reply::Failed(Failure::Fork("evidence".into()));
    Script::new().add_operation(Call::FetchHeads, evidence).assert_violations(&[P3]);
}

#[test]
fn wrong_final_state_root_is_reported() {
    let mut script = build_granted();
    script.logs[0].head = Some(script.compute_head());
    script.assert_violations(&[Linearizability]);
}

#[test]
fn resurrected_grant_is_reported() {
    let delayed = build_granted().add_operation(build_write(GRANT), UNKNOWN);
    let revoked = delayed.clone().add_write(DOCUMENT, REVOCATION);
    revoked.assert_violations(&[]);
    revoked.clone().append_leaf(1, 1, STALE_BASE).assert_violations(&[]);
    revoked.clone().append_leaf(1, 1, Outcome::Changed).assert_violations(&[P4, R7]);
    // This base is newer than the call's timeout, so the client reissued the write too late.
    revoked.append_leaf(1, 2, Outcome::Changed).assert_violations(&[Linearizability]);
    let deleted = delayed.add_write(DOCUMENT, DELETION);
    deleted.append_leaf(1, 1, Outcome::Changed).assert_violations(&[P4]);
}

#[test]
fn write_that_contradicts_its_reply_is_reported() {
    for reply in [Reply::Failed(Failure::Unavailable), Reply::Rejected(Rejection::StaleBase)] {
        let script = Script::new().add_operation(build_write(GRANT), reply);
        script.append_leaf(0, 0, Outcome::Changed).assert_violations(&[Linearizability]);
    }
}

#[test]
fn duplicate_expired_and_unsent_leaves_are_reported() {
    let unknown = Script::new().add_operation(build_write(GRANT), UNKNOWN);
    let mut applied = unknown.clone().append_leaf(0, 0, Outcome::Changed);
    applied.assert_violations(&[]);
    applied.clone().append_leaf(0, 0, Outcome::Unchanged).assert_violations(&[Linearizability]);
    applied.history.operations[0].call = build_write(GROUP_GRANT);
    applied.assert_violations(&[Linearizability]);

    let expired = fill_window(unknown);
    expired.append_leaf(0, 0, Outcome::Changed).assert_violations(&[Linearizability]);
}

#[test]
fn stale_base_without_a_leaf_is_reported_unless_the_window_had_ended() {
    let call = Call::Write(WriteCall { base_size: Some(0), ..WriteCall::new(DOCUMENT, GRANT) });
    let add_rejection = |it: Script| it.add_operation(call, Reply::Rejected(Rejection::StaleBase));
    add_rejection(fill_window(Script::new())).assert_violations(&[]);
    add_rejection(Script::new()).assert_violations(&[Linearizability]);
    fill_window(add_rejection(Script::new())).assert_violations(&[Linearizability]);
}

#[test]
fn ignored_if_version_is_reported() {
    let call = WriteCall { if_version: Some(None), ..WriteCall::new(DOCUMENT, REVOCATION) };
    let script = build_granted().add_operation(Call::Write(call), UNKNOWN);
    let mismatch = Outcome::Rejected(Rejection::VersionMismatch);
    script.clone().append_leaf(1, 1, mismatch).assert_violations(&[]);
    script.append_leaf(1, 1, Outcome::Changed).assert_violations(&[Linearizability]);
}

#[test]
fn read_of_a_write_that_has_not_begun_is_reported() {
    let script = Script::new().add_check(1, Some(0), EDITOR).add_write(DOCUMENT, GRANT);
    script.assert_violations(&[R4, Linearizability]);
    script.set_start(4).assert_violations(&[]);
}

#[test]
fn stale_membership_and_stale_account_are_reported() {
    let member = Script::new().add_write(DOCUMENT, GROUP_GRANT).add_write(GROUP, MEMBERSHIP);
    member.clone().add_check(2, Some(0), EDITOR).assert_violations(&[]);
    member.clone().add_check(2, Some(0), None).assert_violations(&[Linearizability]);
    for (object, change) in [(GROUP, REVOCATION), (ACCOUNT, DELETION)] {
        let narrowed = member.clone().add_write(object, change);
        narrowed.clone().add_check(3, Some(0), None).assert_violations(&[]);
        let allowed = narrowed.add_check(3, Some(0), EDITOR);
        allowed.assert_violations(&[P4, R4]);
        allowed.set_start(24).assert_violations(&[]);
    }
}

#[test]
fn allow_on_states_that_never_held_together_is_reported() {
    let script = Script::new().add_write(DOCUMENT, GROUP_GRANT);
    let script = script.add_write(DOCUMENT, Change::Revoke(FIRST_GROUP_SLOT));
    let script = script.add_write(GROUP, MEMBERSHIP);
    // The check is concurrent with all three writes, so each state alone is fresh.
    script.clone().add_check(1, Some(0), EDITOR).set_start(0).assert_violations(&[P4, R4]);
    script.add_check(1, Some(0), None).set_start(0).assert_violations(&[]);
}

#[test]
fn answer_without_a_majority_is_reported() {
    for (effect, start_ns, end_ns, expected) in [
        (Effect::NoMajority, 9, 16, &[P5][..]),
        (Effect::NoMajority, 11, 16, &[]),
        (Effect::NoMajority, 9, 14, &[]),
        (Effect::Isolation(vec![NodeId(1), NodeId(2)]), 9, 16, &[P5]),
        (Effect::Isolation(vec![NodeId(3)]), 9, 16, &[]),
    ] {
        let mut script = build_granted().add_check(1, Some(0), EDITOR);
        script.history.operations[1].coordinator = Some(NodeId(2));
        script.history.conditions.push(Condition { effect, start_ns, end_ns });
        script.assert_violations(expected);
    }
}

#[test]
fn timeout_of_an_unpinned_client_is_reported_while_availability_is_required() {
    for (coordinator, start_ns, expected) in
        [(None, 0, &[Availability][..]), (None, 1, &[]), (Some(NodeId(1)), 0, &[])]
    {
        let reply = Reply::Failed(Failure::Unavailable);
        let mut script = Script::new().add_operation(Call::FetchHeads, reply);
        script.history.operations[0].coordinator = coordinator;
        let effect = Effect::Availability;
        script.history.conditions.push(Condition { effect, start_ns, end_ns: 9 });
        script.assert_violations(expected);
    }
}

#[test]
fn invalid_proof_is_reported_unless_a_proxy_caused_it() {
    for (tampered_client_id, expected) in [(0, &[][..]), (1, &[P5])] {
        let reply = Reply::Failed(Failure::InvalidResponse("invalid proof".into()));
        let mut script = Script::new().add_operation(Call::FetchHeads, reply);
        let effect = Effect::Tampering(tampered_client_id);
        script.history.conditions.push(Condition { effect, start_ns: 0, end_ns: 9 });
        script.assert_violations(expected);
    }
}

#[test]
fn report_has_the_longest_gap_that_overlaps_each_fault() {
    // Writes are answered at 5 and 15 ns, and reads at 25, 55 and 65 ns.
    let mut script = build_revoked().add_check(2, Some(1), None);
    for _ in 0..2 {
        script = script.add_operation(Call::FetchHeads, Reply::Failed(Failure::Unavailable));
    }
    script = script.add_check(2, Some(1), None).add_check(2, Some(1), None);
    for (name, start_ns, end_ns) in [("kill", 6, 7), ("pause", 30, 31), ("pause", 56, 57)] {
        script.history.faults.push(Fault { name: name.into(), start_ns, end_ns });
    }
    let faults = script.build_report().faults;
    assert_eq!(faults["kill"].write_gap_max, Duration::from_nanos(10));
    assert_eq!(faults["pause"].read_gap_max, Duration::from_nanos(30));
    assert_eq!(faults["pause"].fault_count, 2);
}

#[test]
fn answer_returned_at_the_timeout_does_not_end_a_gap() {
    // Reads are answered at 25 ns and at 7 s. One that began in between returns after 5 s.
    let mut script = build_revoked();
    for _ in 0..3 {
        script = script.add_check(2, Some(1), None);
    }
    let [.., late, last] = &mut script.history.operations[..] else { unreachable!() };
    late.end_ns = late.start_ns + 5_000_000_000;
    (last.start_ns, last.end_ns) = (7_000_000_000, 7_000_000_025);
    script.history.faults.push(Fault { name: "kill".into(), start_ns: 30, end_ns: 6_000_000_000 });
    assert_eq!(script.build_report().faults["kill"].read_gap_max, Duration::from_secs(7));
}
