//! Moves, expiries and suspensions that race a check or a late write.

use std::time::Duration;

use anyhow::Result;
use freshledger_client::{ClientOptions, ClientParts, DeletionPolicy};
use freshledger_protocol::{ObjectStatus, Role};

use super::check_races::{
    DELAYED_READ_COUNT, DELETION, GROUP_GRANT, TENANT_SEARCH_COUNT_MAX, run_delayed_check,
};
use super::harness::{Harness, wait_until};
use super::late_writes::deliver_late_writes;
use super::probes::{
    ALLOWED, GRANT, MEMBERSHIP, PROBE_TIMEOUT, PUBLIC_GRANT, REVOCATION, USER_SLOT,
};
use crate::history::Call;
use crate::injection::{Damage, Tampering};
use crate::model::{Change, Expiry, FIRST_GROUP_SLOT, Kind, MEMBER_ROLE, ObjectId, WriteCall};
use crate::workload::RecordingClient;

/// The kind and the index of one of a tenant's objects.
pub(super) type Target = (Kind, u8);

pub(super) const DOCUMENT: Target = (Kind::Document, 0);
pub(super) const FOLDER: Target = (Kind::Document, 1);
pub(super) const GROUP: Target = (Kind::Group, 0);
const ACCOUNT: Target = (Kind::Account, USER_SLOT);
pub(super) const ENTRY: Change = Change::SetParent(Some(FOLDER.1));
pub(super) const EXIT: Change = Change::SetParent(None);
const TRASH: Change = Change::SetStatus(ObjectStatus::Trashed);
const SUSPENSION: Change = Change::SetStatus(ObjectStatus::Suspended);
const REACTIVATION: Change = Change::SetStatus(ObjectStatus::Active);
const LONG_LIFETIME: Duration = Duration::from_secs(3_600);
const CLOCK_LEAD: Duration = Duration::from_secs(3);

/// Records from before and after two writes would combine into an answer that never held.
pub(super) fn move_during_check(harness: &mut Harness) -> Result<()> {
    let (entry, exit) = ((DOCUMENT, ENTRY), (DOCUMENT, EXIT));
    let (grant, revocation) = ((DOCUMENT, GRANT), (DOCUMENT, REVOCATION));
    run_race(harness, &[entry], [exit, (FOLDER, GRANT)])?;
    run_race(harness, &[entry], [exit, (FOLDER, DELETION)])?;
    run_race(harness, &[entry, (FOLDER, GROUP_GRANT)], [exit, (GROUP, MEMBERSHIP)])?;
    run_race(harness, &[entry, (FOLDER, TRASH), grant], [revocation, (FOLDER, REACTIVATION)])?;
    run_race(harness, &[], [(ACCOUNT, SUSPENSION), grant])?;
    run_race(harness, &[(ACCOUNT, SUSPENSION), grant], [revocation, (ACCOUNT, REACTIVATION)])
}

/// Delays each read of the object of the second racing write, on another shard than the first one's.
pub(super) fn run_race(
    harness: &mut Harness,
    initial_writes: &[(Target, Change)],
    racing_writes: [(Target, Change); 2],
) -> Result<()> {
    let header = harness.recorder.header;
    let list_shards = |document: ObjectId| {
        racing_writes
            .map(|((kind, index), _)| header.compute_shard(document.to_sibling(kind, index)))
    };
    for part_index in 0..DELAYED_READ_COUNT {
        let mut documents = (0..TENANT_SEARCH_COUNT_MAX).map(|_| harness.allocate_document());
        let document = documents.find(|it| list_shards(*it)[0] != list_shards(*it)[1]);
        let document = document.unwrap_or_else(|| harness.allocate_document());
        let send_writes = |harness: &Harness, writes: &[(Target, Change)]| {
            writes.iter().try_for_each(|&((kind, index), change)| {
                harness.write_untagged_change(document.to_sibling(kind, index), change)
            })
        };
        send_writes(harness, initial_writes)?;
        let delay = Tampering::DelayShard { shard: list_shards(document)[1], part_index };
        run_delayed_check(harness, document, delay, |it| send_writes(it, &racing_writes))?;
    }
    Ok(())
}

/// A move without validation completes a cycle, which denies until another move repairs it.
pub(super) fn form_cycle(harness: &mut Harness) -> Result<()> {
    let (document, nodes) = (harness.create_granted_document()?, harness.shuffle_members());
    let folder = document.to_sibling(FOLDER.0, FOLDER.1);
    harness.write_change(None, folder, Change::SetParent(Some(document.index)))?;
    let mut client = harness.create_client(Some(nodes[0]));
    client.inner = client.inner.with_prepared_moves();
    harness.execute_write(&client, WriteCall::new(document, ENTRY))?;
    harness.expect_denial(&nodes, document)?;
    harness.write_change(None, folder, EXIT)?;
    harness.expect_answer(&harness.create_client(None), document, ALLOWED)
}

/// A node with an empty disk gets a move before any peer has told it the cell's format version. The
/// checker reports a refusal of that write as invalid.
pub(super) fn move_through_empty_node(harness: &mut Harness) -> Result<()> {
    let (document, nodes) = (harness.allocate_document(), harness.shuffle_members());
    let base_size = Some(harness.fetch_size(&harness.create_client(None), document)?);
    harness.damage_disks(&nodes[..1], Damage::Empty)?;
    harness.pause_nodes(&nodes[1..])?;
    harness.start_nodes(&nodes[..1])?;
    wait_until("the empty node answers", || Ok(harness.fetch_status(nodes[0])))?;
    let credential = harness.cluster.load_admin_credential()?;
    let parts = ClientParts { credential, ..harness.parts.clone() };
    let options = ClientOptions { coordinator: Some(nodes[0]), timeout: PROBE_TIMEOUT };
    let mut client = RecordingClient::new(&harness.recorder, parts, options);
    // Any other move begins with a read, which cannot succeed.
    client.inner = client.inner.with_deletion_policy(DeletionPolicy::Override);
    let call = Call::Write(WriteCall { base_size, ..WriteCall::new(document, EXIT) });
    let reply = harness.runtime.block_on(client.execute_call(call));
    harness.log_action(&format!("move through {:?}: {reply:?}", nodes[0]))
}

/// Moves, later expiries and a resumption arrive after a narrowing, and grants after a move or an expiry.
pub(super) fn deliver_late_moves(harness: &mut Harness) -> Result<()> {
    let expiry = Expiry::from_lifetime(LONG_LIFETIME);
    let [expiring_grant, expiring_membership] =
        [Role::Editor, MEMBER_ROLE].map(|role| Change::GrantUntil(USER_SLOT, role, expiry));
    deliver_late_writes(
        harness,
        &[
            (Kind::Document, GRANT, ENTRY, REVOCATION),
            (Kind::Document, ENTRY, EXIT, REVOCATION),
            (Kind::Document, GRANT, PUBLIC_GRANT, ENTRY),
            (Kind::Document, GRANT, PUBLIC_GRANT, expiring_grant),
            (Kind::Group, expiring_membership, MEMBERSHIP, Change::Revoke(USER_SLOT + 1)),
            (Kind::Account, SUSPENSION, REACTIVATION, SUSPENSION),
        ],
    )
}

/// With two nodes down, a grant and a membership have expired by only one signer's clock. So the
/// clocks of the client and of two signers are behind it.
pub(super) fn expire_by_one_clock(harness: &mut Harness) -> Result<()> {
    let nodes = harness.shuffle_members();
    let (signers, stopped_nodes) = nodes.split_at(3);
    harness.kill_nodes(stopped_nodes)?;
    harness.set_clock_offset(&signers[..1], CLOCK_LEAD.as_millis() as i64)?;
    for ((kind, index), role) in [(FOLDER, Role::Editor), (GROUP, MEMBER_ROLE)] {
        let document = harness.allocate_document();
        harness.write_change(None, document, ENTRY)?;
        harness.write_change(None, document, Change::Grant(FIRST_GROUP_SLOT, Role::Editor))?;
        let write_entry = |lifetime| {
            let change = Change::GrantUntil(USER_SLOT, role, Expiry::from_lifetime(lifetime));
            harness.write_change(None, document.to_sibling(kind, index), change)
        };
        write_entry(LONG_LIFETIME)?;
        harness.expect_answer(&harness.create_client(Some(signers[1])), document, ALLOWED)?;
        write_entry(CLOCK_LEAD)?;
        harness.expect_denial(signers, document)?;
    }
    Ok(())
}
