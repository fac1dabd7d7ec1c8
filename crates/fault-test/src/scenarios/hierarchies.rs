//! Subgroups, blocks and restrictions that race a check or a late write, and moves that race a deletion.

use anyhow::{Result, ensure};
use freshledger_protocol::{LeafContent, ObjectStatus, Outcome, Rejection};

use super::check_races::{DELETION, GROUP_GRANT};
use super::folders::{DOCUMENT, ENTRY, EXIT, FOLDER, GROUP, Target, run_race};
use super::harness::{Harness, wait_until};
use super::late_writes::deliver_late_writes;
use super::probes::{GRANT, MEMBERSHIP, PUBLIC_GRANT, REVOCATION, USER_SLOT};
use super::proxy::{deliver_write, hold_write};
use crate::history::ReadValue;
use crate::model::{Change, FIRST_GROUP_SLOT, Kind, MEMBER_ROLE, WriteCall};

const SUBGROUP: Target = (Kind::Group, 1);
const NESTING: Change = Change::Grant(FIRST_GROUP_SLOT + SUBGROUP.1, MEMBER_ROLE);
const UNNESTING: Change = Change::Revoke(FIRST_GROUP_SLOT + SUBGROUP.1);
const RESTRICTION: Change = Change::SetRestrictedParent(FOLDER.1);
const BLOCK: Change = Change::SetBlock(USER_SLOT, true);
const UNBLOCK: Change = Change::SetBlock(USER_SLOT, false);

/// Each record of a path exists at some time during the check, but never all at once.
pub(super) fn break_path_during_check(harness: &mut Harness) -> Result<()> {
    let (entry, grant, group_grant) =
        ((DOCUMENT, ENTRY), (DOCUMENT, GRANT), (DOCUMENT, GROUP_GRANT));
    let (nesting, membership) = ((GROUP, NESTING), (SUBGROUP, MEMBERSHIP));
    run_race(harness, &[group_grant, nesting], [(GROUP, UNNESTING), membership])?;
    run_race(
        harness,
        &[group_grant, nesting, (GROUP, UNNESTING), membership],
        [(SUBGROUP, REVOCATION), nesting],
    )?;
    run_race(
        harness,
        &[entry, (FOLDER, BLOCK), grant],
        [(DOCUMENT, REVOCATION), (FOLDER, UNBLOCK)],
    )?;
    run_race(harness, &[entry], [(FOLDER, BLOCK), grant])?;
    run_race(harness, &[entry], [(DOCUMENT, RESTRICTION), (FOLDER, GRANT)])?;
    run_race(harness, &[(DOCUMENT, RESTRICTION), (FOLDER, GRANT)], [(FOLDER, REVOCATION), entry])
}

/// An unblock, a subgroup and the end of a restriction arrive after a narrowing, and a grant after a block.
pub(super) fn deliver_late_widenings(harness: &mut Harness) -> Result<()> {
    deliver_late_writes(
        harness,
        &[
            (Kind::Document, BLOCK, UNBLOCK, BLOCK),
            (Kind::Document, GRANT, PUBLIC_GRANT, BLOCK),
            (Kind::Document, RESTRICTION, ENTRY, REVOCATION),
            (Kind::Group, MEMBERSHIP, NESTING, UNNESTING),
        ],
    )
}

/// A move has passed its guard, and arrives after its old folder's deletion and a restart.
pub(super) fn delete_folder_during_move(harness: &mut Harness) -> Result<()> {
    let (nodes, mut moves) = (harness.shuffle_members(), Vec::new());
    for change in [EXIT, Change::SetParent(Some(FOLDER.1 + 1))] {
        let document = harness.create_granted_document()?;
        harness.write_change(None, document, ENTRY)?;
        moves.push((document, hold_write(harness, nodes[0], WriteCall::new(document, change))?));
        harness.write_change(None, document.to_sibling(FOLDER.0, FOLDER.1), DELETION)?;
    }
    harness.kill_nodes(&nodes)?;
    harness.heal_cluster()?;
    for (document, request) in moves {
        let leaf = wait_until("the delayed move reaches the log", || {
            harness.runtime.block_on(deliver_write(harness, nodes[0], &request))
        })?;
        let expected = Outcome::Rejected(Rejection::StaleBase);
        let is_rejected =
            matches!(leaf.content, LeafContent::Write { outcome, .. } if outcome == expected);
        ensure!(is_rejected, "expected {expected:?} for the delayed move: {leaf:?}");
        let deleted = ReadValue::Decision(ObjectStatus::Deleted, None);
        harness.expect_answer(&harness.create_client(None), document, deleted)?;
    }
    Ok(())
}
