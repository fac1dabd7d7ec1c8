//! Parents, expiring entries, suspensions and actors.

use std::num::NonZeroU32;

use freshledger_fault_test::checker::Property::{self, Linearizability, P1, P4, R4, R7};
use freshledger_fault_test::history::{Call, Failure, ReadValue, Reply};
use freshledger_fault_test::model::{Change, Expiry, Kind, MEMBER_ROLE, ObjectId, WriteCall};
use freshledger_protocol::{ObjectStatus, Outcome, Role};

use crate::script::{DOCUMENT, Script};
use crate::{
    ACCOUNT, DELETION, EDITOR, GRANT, GROUP, GROUP_GRANT, REVOCATION, STALE_BASE, UNKNOWN,
    build_write,
};

pub(crate) const FOLDER: ObjectId = DOCUMENT.to_sibling(Kind::Document, 1);
pub(crate) const ENTRY: Change = Change::SetParent(Some(1));
pub(crate) const EXIT: Change = Change::SetParent(None);
const TRASH: Change = Change::SetStatus(ObjectStatus::Trashed);
const SUSPENSION: Change = Change::SetStatus(ObjectStatus::Suspended);
const REACTIVATION: Change = Change::SetStatus(ObjectStatus::Active);
const EXPIRY: Expiry = Expiry(NonZeroU32::new(100).unwrap());
const EXPIRING_GRANT: Change = Change::GrantUntil(0, Role::Editor, EXPIRY);
pub(crate) const ALLOWED: ReadValue = ReadValue::Decision(ObjectStatus::Active, EDITOR);
pub(crate) const DENIED: ReadValue = ReadValue::Decision(ObjectStatus::Active, None);
pub(crate) const DELETED: ReadValue = ReadValue::Decision(ObjectStatus::Deleted, None);

fn build_script(writes: &[(ObjectId, Change)]) -> Script {
    writes.iter().fold(Script::new(), |script, &(object, change)| script.add_write(object, change))
}

/// Adds a check after `writes` that reports `value`, and the document at `size`.
fn build_check(writes: &[(ObjectId, Change)], size: usize, value: ReadValue) -> Script {
    add_check(build_script(writes), writes, size, value)
}

/// Like [`build_check`], for a `script` that has the `writes`.
pub(crate) fn add_check(
    script: Script,
    writes: &[(ObjectId, Change)],
    size: usize,
    value: ReadValue,
) -> Script {
    let version = writes[..size].iter().rposition(|it| it.0 == DOCUMENT).map(|index| index as u64);
    let reply = Reply::Read { size: size as u64, version, value };
    script.add_operation(Call::Check(DOCUMENT, 0), reply)
}

#[test]
fn only_the_decision_of_the_whole_chain_and_the_account_is_accepted() {
    let (entry, grant) = ((DOCUMENT, ENTRY), (DOCUMENT, GRANT));
    for (writes, expected) in [
        (&[entry, (FOLDER, GRANT)][..], ALLOWED),
        (&[entry, (FOLDER, GRANT), (DOCUMENT, EXIT)], DENIED),
        (&[entry, grant, (FOLDER, DELETION)], DELETED),
        (&[entry, grant, (FOLDER, Change::SetParent(Some(0)))], DENIED),
        (&[grant, (ACCOUNT, SUSPENSION)], DENIED),
        (&[grant, (ACCOUNT, SUSPENSION), (ACCOUNT, REACTIVATION)], ALLOWED),
    ] {
        for value in [ALLOWED, DENIED, DELETED] {
            let report = build_check(writes, writes.len(), value).build_report();
            assert_eq!(report.violations.is_empty(), value == expected, "{writes:?}, {value:?}");
        }
    }
}

#[test]
fn concurrent_answer_is_reported_unless_its_chain_held_at_one_instant() {
    let (entry, exit, grant, revocation) =
        ((DOCUMENT, ENTRY), (DOCUMENT, EXIT), (DOCUMENT, GRANT), (DOCUMENT, REVOCATION));
    for (initial_writes, first, second, value) in [
        (&[entry][..], exit, (FOLDER, GRANT), ALLOWED),
        (&[entry], exit, (FOLDER, DELETION), DELETED),
        (&[entry, (FOLDER, TRASH), grant], revocation, (FOLDER, REACTIVATION), ALLOWED),
        (&[(ACCOUNT, SUSPENSION), grant], revocation, (ACCOUNT, REACTIVATION), ALLOWED),
    ] {
        for (racing_writes, expected) in [([first, second], &[R4][..]), ([second, first], &[])] {
            let writes = [initial_writes, &racing_writes].concat();
            build_check(&writes, initial_writes.len(), value)
                .set_start(0)
                .assert_violations(expected);
        }
    }
}

#[test]
fn expired_allow_and_early_denial_are_reported() {
    let membership = (GROUP, Change::GrantUntil(0, MEMBER_ROLE, EXPIRY));
    for writes in [&[(DOCUMENT, EXPIRING_GRANT)][..], &[(DOCUMENT, GROUP_GRANT), membership]] {
        for (start_ms, value, expected) in [
            (99_999, ALLOWED, &[][..]),
            (100_000, ALLOWED, &[P4, Property::Expiry]),
            (97_000, DENIED, &[]),
            (96_000, DENIED, &[Linearizability]),
        ] {
            let mut script = build_check(writes, writes.len(), value);
            script.history.header.start_unix_ns = start_ms * 1_000_000;
            script.assert_violations(expected);
        }
    }
}

#[test]
fn late_move_extension_and_resumption_are_reported() {
    for (object, narrowing, widening) in [
        (DOCUMENT, ENTRY, EXIT),
        (DOCUMENT, EXPIRING_GRANT, GRANT),
        (ACCOUNT, SUSPENSION, REACTIVATION),
    ] {
        let call = Call::Write(WriteCall::new(object, widening));
        let script = build_script(&[(object, narrowing)]).add_operation(call, UNKNOWN);
        script.clone().append_leaf(1, 0, STALE_BASE).assert_violations(&[]);
        script.append_leaf(1, 0, Outcome::Changed).assert_violations(&[P4, R7]);
    }
}

#[test]
fn refused_move_is_reported_unless_it_would_form_a_cycle() {
    for (parent, expected) in [(0, &[][..]), (2, &[Linearizability])] {
        let script = build_script(&[(FOLDER, Change::SetParent(Some(parent)))]);
        let script = script.add_operation(build_write(ENTRY), Reply::Failed(Failure::InvalidMove));
        script.assert_violations(expected);
    }
}

#[test]
fn refused_move_is_reported_unless_an_old_or_new_ancestor_is_deleted() {
    let entry = (DOCUMENT, ENTRY);
    for (writes, change, expected) in [
        (&[entry, (FOLDER, DELETION)][..], EXIT, &[][..]),
        (&[(FOLDER, DELETION)], ENTRY, &[]),
        (&[entry, (FOLDER, TRASH)], EXIT, &[Linearizability]),
        (&[entry, (DOCUMENT, EXIT), (FOLDER, DELETION)], EXIT, &[Linearizability]),
        (&[entry, (DOCUMENT, DELETION)], EXIT, &[Linearizability]),
    ] {
        let refusal = Reply::Failed(Failure::InvalidMove);
        build_script(writes)
            .add_operation(build_write(change), refusal)
            .assert_violations(expected);
    }
}

#[test]
fn leaf_without_the_actor_of_its_call_is_reported() {
    let mut script = build_script(&[(DOCUMENT, GRANT)]);
    script.history.operations[0].call =
        Call::Write(WriteCall { actor: Some(0), ..WriteCall::new(DOCUMENT, GRANT) });
    script.assert_violations(&[P1, Linearizability]);
}
