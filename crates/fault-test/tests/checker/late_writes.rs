//! R7: widening writes that reach the log after their deadline.

use freshledger_fault_test::checker::Property::{P4, R7};
use freshledger_fault_test::history::Call;
use freshledger_fault_test::model::{Change, ObjectId, WriteCall};
use freshledger_protocol::{
    FormatVersion, Leaf, LeafContent, ObjectStatus, Outcome, Rejection, Role,
};

use crate::script::{DOCUMENT, EXPIRY_MS, Script};
use crate::{GROUP, GROUP_GRANT, REVOCATION, UNKNOWN, build_granted, build_write};

/// Builds a grant, a `late_change` of the document with a deadline of 15 ns, and `write` from 20 ns
/// with its `outcome`. The leaf of `late_change` is the last.
fn build_late_write(late_change: Change, write: WriteCall, outcome: Outcome) -> Script {
    let mut script = build_granted().add_operation(build_write(late_change), UNKNOWN);
    script.history.write_deadlines_ns.insert(1, 15);
    let script = script.add_operation(Call::Write(write), UNKNOWN).append_leaf(2, 1, outcome);
    script.append_leaf(1, 1, Outcome::Changed)
}

fn build_late_grant(object: ObjectId, change: Change, outcome: Outcome) -> Script {
    build_late_write(GROUP_GRANT, WriteCall::new(object, change), outcome)
}

#[test]
fn widening_after_a_narrowing_is_reported_unless_that_began_before_its_deadline() {
    for (narrowing, outcome) in [
        (REVOCATION, Outcome::Changed),
        (Change::Revoke(1), Outcome::Unchanged),
        (Change::Grant(0, Role::Viewer), Outcome::Changed),
        (Change::SetStatus(ObjectStatus::Trashed), Outcome::Changed),
    ] {
        let script = build_late_grant(DOCUMENT, narrowing, outcome);
        script.assert_violations(&[R7]);
        script.set_start(15).assert_violations(&[]);
    }
}

#[test]
fn late_widening_is_valid_without_an_applied_narrowing_of_its_object() {
    build_late_grant(DOCUMENT, Change::Grant(0, Role::Owner), Outcome::Changed)
        .assert_violations(&[]);
    build_late_grant(GROUP, REVOCATION, Outcome::Unchanged).assert_violations(&[]);
    let write = WriteCall { if_version: Some(None), ..WriteCall::new(DOCUMENT, REVOCATION) };
    build_late_write(GROUP_GRANT, write, Outcome::Rejected(Rejection::VersionMismatch))
        .assert_violations(&[]);
}

#[test]
fn late_narrowing_is_valid() {
    let write = WriteCall::new(DOCUMENT, Change::SetStatus(ObjectStatus::Trashed));
    build_late_write(REVOCATION, write, Outcome::Changed).assert_violations(&[]);
}

#[test]
fn widening_after_its_expiry_is_reported_from_format_version_2_on() {
    let timely = build_late_grant(DOCUMENT, REVOCATION, Outcome::Changed).set_start(15);
    timely.clone().edit_leaf(2, |leaf| leaf.timestamp_ms = EXPIRY_MS - 1).assert_violations(&[]);
    let expired = timely.edit_leaf(2, |leaf| leaf.timestamp_ms = EXPIRY_MS);
    expired.assert_violations(&[P4, R7]);
    (0..3)
        .fold(expired, |script, index| script.edit_leaf(index, set_version_1))
        .assert_violations(&[]);
}

#[test]
fn widening_with_a_send_time_is_reported_after_a_concurrent_narrowing_of_a_quiet_object() {
    for (narrowing_ms, leaf_ms, expected) in
        [(9_750, 10_399, &[][..]), (9_751, 10_000, &[P4, R7]), (9_750, 10_400, &[P4, R7])]
    {
        let script = build_late_grant(DOCUMENT, REVOCATION, Outcome::Changed).set_start(15);
        let script = script.edit_leaf(1, |leaf| leaf.timestamp_ms = narrowing_ms);
        let script = script.edit_leaf(2, |leaf| {
            (leaf.format_version, leaf.timestamp_ms) = (FormatVersion::V3, leaf_ms);
            let LeafContent::Write { write, .. } = &mut leaf.content else { unreachable!() };
            write.request_id = write.request_id.with_send_time(10_000);
        });
        script.assert_violations(expected);
    }
}

#[test]
fn any_leaf_counts_as_a_narrowing_after_a_base_of_format_version_1() {
    let write =
        WriteCall { base_size: Some(1), ..WriteCall::new(DOCUMENT, Change::Grant(0, Role::Owner)) };
    let script = build_late_write(GROUP_GRANT, write, Outcome::Changed);
    let script =
        script.edit_leaf(2, |leaf| leaf.timestamp_ms = EXPIRY_MS).edit_leaf(0, set_version_1);
    script.assert_violations(&[]);
    script.edit_leaf(1, set_version_1).assert_violations(&[P4, R7]);
}

fn set_version_1(leaf: &mut Leaf) {
    leaf.format_version = FormatVersion::V1;
}
