//! Subgroups, blocks, restrictions and final deletions.

use freshledger_fault_test::checker::Property::{Linearizability, P4, R4, R7, R8};
use freshledger_fault_test::history::{Call, ReadValue};
use freshledger_fault_test::model::{
    Change, FIRST_GROUP_SLOT, Kind, MEMBER_ROLE, ObjectId, WriteCall,
};
use freshledger_protocol::{FormatVersion, Outcome};

use crate::folders::{ALLOWED, DELETED, DENIED, ENTRY, EXIT, FOLDER, add_check};
use crate::script::{DOCUMENT, Script};
use crate::{DELETION, GRANT, GROUP, GROUP_GRANT, MEMBERSHIP, REVOCATION, STALE_BASE, UNKNOWN};

type Write = (ObjectId, Change);

const SUBGROUP: ObjectId = DOCUMENT.to_sibling(Kind::Group, 1);
const NESTING: Write = (GROUP, Change::Grant(FIRST_GROUP_SLOT + 1, MEMBER_ROLE));
const UNNESTING: Write = (GROUP, Change::Revoke(FIRST_GROUP_SLOT + 1));
const RESTRICTION: Change = Change::SetRestrictedParent(1);
const BLOCK: Change = Change::SetBlock(0, true);
const UNBLOCK: Change = Change::SetBlock(0, false);

fn build_script(writes: &[Write]) -> Script {
    let mut script = Script::new();
    script.format_version = FormatVersion::V5;
    writes.iter().fold(script, |script, &(object, change)| script.add_write(object, change))
}

fn build_check(writes: &[Write], size: usize, value: ReadValue) -> Script {
    add_check(build_script(writes), writes, size, value)
}

#[test]
fn only_the_decision_of_all_edges_blocks_and_restrictions_is_accepted() {
    let (entry, grant, group_grant) =
        ((DOCUMENT, ENTRY), (DOCUMENT, GRANT), (DOCUMENT, GROUP_GRANT));
    let (restriction, member) = ((DOCUMENT, RESTRICTION), (SUBGROUP, MEMBERSHIP));
    let cycle = (SUBGROUP, Change::Grant(FIRST_GROUP_SLOT, MEMBER_ROLE));
    for (writes, expected) in [
        (&[group_grant, NESTING, member][..], ALLOWED),
        (&[group_grant, NESTING, member, UNNESTING], DENIED),
        (&[group_grant, NESTING, cycle], DENIED),
        (&[group_grant, cycle, member], DENIED),
        (&[restriction, (FOLDER, GRANT)], DENIED),
        (&[restriction, grant], ALLOWED),
        (&[restriction, grant, (FOLDER, BLOCK)], DENIED),
        (&[restriction, grant, (FOLDER, DELETION)], DELETED),
        (&[entry, (FOLDER, GRANT), (DOCUMENT, BLOCK)], DENIED),
        (&[entry, grant, (FOLDER, BLOCK), (FOLDER, UNBLOCK)], ALLOWED),
    ] {
        for value in [ALLOWED, DENIED, DELETED] {
            let report = build_check(writes, writes.len(), value).build_report();
            assert_eq!(report.violations.is_empty(), value == expected, "{writes:?}, {value:?}");
        }
    }
}

#[test]
fn concurrent_allow_is_reported_unless_its_whole_path_held_at_one_instant() {
    let (entry, grant) = ((DOCUMENT, ENTRY), (DOCUMENT, GRANT));
    for (initial_writes, first, second) in [
        (&[(DOCUMENT, GROUP_GRANT), NESTING][..], UNNESTING, (SUBGROUP, MEMBERSHIP)),
        (&[entry, (FOLDER, BLOCK), grant], (DOCUMENT, REVOCATION), (FOLDER, UNBLOCK)),
        (&[entry], (DOCUMENT, RESTRICTION), (FOLDER, GRANT)),
    ] {
        for (racing_writes, expected) in [([first, second], &[R4][..]), ([second, first], &[])] {
            let writes = [initial_writes, &racing_writes].concat();
            let script = build_check(&writes, initial_writes.len(), ALLOWED);
            script.set_start(0).assert_violations(expected);
        }
    }
}

#[test]
fn late_unblock_and_late_end_of_a_restriction_are_reported() {
    for (narrowing, widening) in [(BLOCK, UNBLOCK), (RESTRICTION, ENTRY)] {
        let call = Call::Write(WriteCall::new(DOCUMENT, widening));
        let script = build_script(&[(DOCUMENT, narrowing)]).add_operation(call, UNKNOWN);
        script.clone().append_leaf(1, 0, STALE_BASE).assert_violations(&[]);
        script.append_leaf(1, 0, Outcome::Changed).assert_violations(&[P4, R7]);
    }
}

#[test]
fn move_out_of_a_folder_is_reported_if_it_follows_the_deletion() {
    let (entry, exit, deletion) = ((DOCUMENT, ENTRY), (DOCUMENT, EXIT), (FOLDER, DELETION));
    build_script(&[entry, exit, deletion]).assert_violations(&[]);
    build_script(&[entry, deletion, exit]).assert_violations(&[R8]);
}

#[test]
fn check_that_follows_a_reported_deletion_is_reported_unless_it_agrees() {
    let writes = [(DOCUMENT, ENTRY), (FOLDER, DELETION)];
    for (value, expected) in [(DELETED, &[][..]), (DENIED, &[R8, Linearizability])] {
        add_check(build_check(&writes, 2, DELETED), &writes, 2, value).assert_violations(expected);
    }
}
