//! R4: the records of an allow held together, and the newest proven document grants it.

use freshledger_fault_test::checker::Property::{P4, R4};
use freshledger_fault_test::model::{Change, FIRST_GROUP_SLOT, ObjectId};
use freshledger_protocol::{ObjectStatus, Role};

use crate::script::{DOCUMENT, Script};
use crate::{ACCOUNT, DELETION, EDITOR, GRANT, GROUP, GROUP_GRANT, MEMBERSHIP, REVOCATION};

/// Builds sequential `writes` on separate shards, and an allow that is concurrent with all of them
/// and reports the document's first version.
fn build_concurrent_allow(writes: &[(ObjectId, Change)]) -> Script {
    let add_write = |script: Script, &(object, change)| script.add_write(object, change);
    let script = writes.iter().fold(Script::with_separate_shards(), add_write);
    script.add_check(1, Some(0), EDITOR).set_start(0)
}

#[test]
fn allow_is_reported_if_the_account_was_deleted_before_it_got_access() {
    let (grant, deletion) = ((DOCUMENT, GRANT), (ACCOUNT, DELETION));
    let (group_grant, membership) = ((DOCUMENT, GROUP_GRANT), (GROUP, MEMBERSHIP));
    build_concurrent_allow(&[deletion, grant]).assert_violations(&[R4]);
    build_concurrent_allow(&[grant, deletion]).assert_violations(&[]);
    build_concurrent_allow(&[group_grant, deletion, membership]).assert_violations(&[R4]);
    build_concurrent_allow(&[membership, deletion, group_grant]).assert_violations(&[R4]);
    build_concurrent_allow(&[membership, group_grant, deletion]).assert_violations(&[]);
}

#[test]
fn concurrent_deletion_and_grant_are_ordered_only_within_one_shard() {
    let mut separate = build_concurrent_allow(&[(ACCOUNT, DELETION), (DOCUMENT, GRANT)]);
    separate.history.operations[1].start_ns = 0;
    separate.assert_violations(&[]);
    let shared = Script::new().add_write(ACCOUNT, DELETION).add_write(DOCUMENT, GRANT).set_start(0);
    shared.add_check(2, Some(1), EDITOR).set_start(0).assert_violations(&[R4]);
}

#[test]
fn allow_is_reported_if_the_check_itself_proved_a_narrowing() {
    let direct = [(DOCUMENT, GRANT)];
    let indirect = [(DOCUMENT, GROUP_GRANT), (GROUP, MEMBERSHIP)];
    for (writes, change, expected) in [
        (&direct[..], REVOCATION, &[R4][..]),
        (&direct, Change::Grant(0, Role::Viewer), &[R4]),
        (&direct, Change::SetStatus(ObjectStatus::Trashed), &[R4]),
        (&direct, GROUP_GRANT, &[]),
        (&indirect, Change::Revoke(FIRST_GROUP_SLOT), &[R4]),
        (&indirect, Change::Grant(1, Role::Owner), &[]),
    ] {
        let script = build_concurrent_allow(&[writes, &[(DOCUMENT, change)]].concat());
        script.clone().add_signed_head(1, [1, 2, 3]).assert_violations(&[]);
        script.add_signed_head(2, [1, 2, 3]).assert_violations(expected);
    }
}

#[test]
fn newer_head_proves_no_document_if_the_account_shares_its_shard() {
    let script = crate::build_revoked().add_check(1, Some(0), EDITOR).set_start(0);
    script.add_signed_head(2, [1, 2, 3]).assert_violations(&[]);
}

#[test]
fn only_an_allow_without_a_version_may_rest_on_a_membership_that_ended_before_its_head() {
    let build_script = |writes: &[(ObjectId, Change)]| {
        let add_write = |script: Script, &(object, change)| script.add_write(object, change);
        writes.iter().fold(Script::with_separate_shards(), add_write)
    };
    let (grant, other_grant) = ((DOCUMENT, GROUP_GRANT), (DOCUMENT, Change::Grant(1, Role::Owner)));
    let (membership, removal) = ((GROUP, MEMBERSHIP), (GROUP, REVOCATION));
    let script = build_script(&[grant, membership, removal, other_grant]);
    script.clone().add_check(2, Some(1), EDITOR).set_start(0).assert_violations(&[P4]);
    script.clone().add_check(2, None, EDITOR).set_start(0).assert_violations(&[P4]);
    script.clone().add_unversioned_allow(2, Role::Editor).set_start(0).assert_violations(&[]);
    script.add_unversioned_allow(2, Role::Editor).assert_violations(&[P4, R4]);
    let script = build_script(&[membership, removal, grant, other_grant]);
    script.add_unversioned_allow(2, Role::Editor).set_start(0).assert_violations(&[R4]);
}
