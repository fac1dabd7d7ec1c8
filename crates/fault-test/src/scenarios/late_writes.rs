//! Widening writes that time out, and reach the log after a narrowing of another key of their object.

use anyhow::{Context, Result};
use freshledger_protocol::limits::LEAF_READ_COUNT_MAX;
use freshledger_protocol::{
    LeafContent, LeafRead, NodeId, ObjectKey, ObjectStatus, Outcome, Read, Rejection, Role,
};

use super::harness::{Harness, PROGRESS_TIMEOUT, wait_until};
use super::probes::{GRANT, MEMBERSHIP, PROBE_TIMEOUT, PUBLIC_GRANT, REVOCATION, USER_SLOT};
use super::proxy::{ProxiedClient, deliver_write, hold_write};
use crate::history::{Call, Reply};
use crate::injection::Tampering;
use crate::model::{Change, Kind, MEMBER_ROLE, ObjectId, WriteCall};
use crate::workload::{CANCELLATION_DELAY_MAX, RecordingClient};

const OTHER_SLOT: u8 = USER_SLOT + 1;

/// A grant to `anyone` times out in the socket of a paused coordinator. The owner lists the ACL and
/// revokes its only entry. Then the coordinator resumes. This runs without and with an expiry.
///
/// The node refuses a grant whose timeout has passed, so both also run with a canceled call. That
/// grant reaches the log, where only the narrowing of another key can reject it.
pub(super) fn pause_coordinator_with_grant(harness: &mut Harness) -> Result<()> {
    for has_expiry in [false, true] {
        delay_first_attempt(harness, has_expiry, false)?;
        wait_until("the log rejects a canceled grant", || {
            let document = delay_first_attempt(harness, has_expiry, true)?;
            Ok(has_rejected_write(harness, document)?.then_some(()))
        })?;
    }
    Ok(())
}

fn has_rejected_write(harness: &Harness, document: ObjectId) -> Result<bool> {
    let client = harness.create_client(None).inner.with_timeout(PROGRESS_TIMEOUT);
    let key =
        ObjectKey::for_document(&harness.recorder.header.namespace.build_identifier(document));
    harness.runtime.block_on(async {
        let read = client.read(Read::Header { object: key }).await?;
        let start = read.header().context("the document has no header")?.last_leaf_index;
        let history = LeafRead::History { start, count: LEAF_READ_COUNT_MAX };
        for leaf in client.read_leaves(read.shard(), history).await?.leaves {
            if let LeafContent::Write { outcome: Outcome::Rejected(Rejection::StaleBase), .. } =
                leaf.decode()?.content
            {
                return Ok(true);
            }
        }
        Ok(false)
    })
}

fn delay_first_attempt(
    harness: &mut Harness,
    has_expiry: bool,
    is_canceled: bool,
) -> Result<ObjectId> {
    let send_grant = || send_grant_to_paused_node(harness, has_expiry, is_canceled);
    let (document, nodes, client) = wait_until("a grant has an unknown outcome", send_grant)?;
    harness.execute_until_answered(&harness.create_client(Some(nodes[0])), Call::List(document))?;
    harness.write_change(Some(nodes[0]), document, REVOCATION)?;
    harness.resume_nodes(&nodes[4..])?;
    // This write follows the grant on the same connection.
    harness.execute_until_answered(&client, Call::Write(WriteCall::new(document, REVOCATION)))?;
    harness.expect_denial(&nodes, document).map(|()| document)
}

/// Pauses the last of the returned nodes, and sends it the grant through the returned client.
/// Returns `None`, with the node resumed, if the call failed before it sent the grant.
fn send_grant_to_paused_node(
    harness: &mut Harness,
    has_expiry: bool,
    is_canceled: bool,
) -> Result<Option<(ObjectId, Vec<NodeId>, RecordingClient)>> {
    let document = harness.create_granted_document()?;
    let nodes = harness.list_members_from_leader(document)?;
    let mut client = harness.create_client(Some(nodes[4]));
    if has_expiry {
        client = client.with_first_attempt_expiry();
        // The receipt of this write is the time sample of the grant.
        let call = Call::Write(WriteCall::new(document, Change::Revoke(OTHER_SLOT)));
        harness.execute_until_answered(&client, call)?;
    }
    harness.fetch_size(&client, document)?;
    harness.pause_nodes(&nodes[4..])?;
    let call = Call::Write(WriteCall::new(document, PUBLIC_GRANT));
    let reply = harness.runtime.block_on(async {
        if !is_canceled {
            return client.with_timeout(PROBE_TIMEOUT).execute_call(call).await;
        }
        let cancellation = tokio::time::sleep(PROBE_TIMEOUT);
        let client = client.with_timeout(PROGRESS_TIMEOUT);
        let reply = client.execute_until_canceled(call, cancellation).await;
        tokio::time::sleep(CANCELLATION_DELAY_MAX).await;
        reply
    });
    if matches!(reply, Reply::OutcomeUnknown(_)) {
        return Ok(Some((document, nodes, client)));
    }
    harness.resume_nodes(&nodes[4..]).map(|()| None)
}

/// A proxy holds each kind of widening write across a narrowing and a restart of all nodes.
pub(super) fn deliver_widenings_after_restart(harness: &mut Harness) -> Result<()> {
    let [trash, untrash] = [ObjectStatus::Trashed, ObjectStatus::Active].map(Change::SetStatus);
    deliver_late_writes(
        harness,
        &[
            (Kind::Document, GRANT, PUBLIC_GRANT, REVOCATION),
            (Kind::Document, GRANT, PUBLIC_GRANT, trash),
            (Kind::Document, GRANT, PUBLIC_GRANT, Change::Grant(USER_SLOT, Role::Viewer)),
            (
                Kind::Document,
                GRANT,
                Change::Grant(USER_SLOT, Role::Owner),
                Change::Revoke(OTHER_SLOT),
            ),
            (Kind::Document, trash, untrash, REVOCATION),
            (Kind::Group, MEMBERSHIP, Change::Grant(OTHER_SLOT, MEMBER_ROLE), REVOCATION),
        ],
    )
}

/// Each of `cases` has an object's kind, its initial change, a late widening and a narrowing.
pub(super) fn deliver_late_writes(
    harness: &mut Harness,
    cases: &[(Kind, Change, Change, Change)],
) -> Result<()> {
    let nodes = harness.shuffle_members();
    let mut requests = Vec::new();
    for &(kind, initial_change, widening, narrowing) in cases {
        let object = harness.allocate_document().to_sibling(kind, 0);
        let mut write = WriteCall::new(object, widening);
        if kind == Kind::Account {
            harness.write_untagged_change(object, initial_change)?;
            write.base_size = Some(harness.fetch_size(&harness.create_client(None), object)?);
        } else {
            harness.write_change(None, object, initial_change)?;
        }
        requests.push(hold_write(harness, nodes[0], write)?);
        // A tag is a revocation, so it would hide a node that overlooks the other narrowings.
        harness.write_untagged_change(object, narrowing)?;
    }
    harness.kill_nodes(&nodes)?;
    harness.heal_cluster()?;
    // The checker compares the outcome in each leaf with R7.
    requests.iter().try_for_each(|request| {
        let deliver_request =
            || harness.runtime.block_on(deliver_write(harness, nodes[0], request));
        wait_until("the late write reaches the log", deliver_request).map(drop)
    })
}

/// A grant is rejected and reissued with an expiry. A proxy delays that second copy until just after
/// a narrowing that began at the call's deadline.
///
/// The leader's clock has `offsets_ms[0]` during the call, and `offsets_ms[1]` at the delivery.
pub(super) fn delay_reissued_grant(harness: &mut Harness, offsets_ms: [i64; 2]) -> Result<()> {
    let (document, nodes) = (harness.create_granted_document()?, harness.shuffle_members());
    let leader = harness.list_members_from_leader(document)?[0];
    let ProxiedClient { proxy, client } = ProxiedClient::start(harness, nodes[0])?;
    // The client reuses this size as the base of the first copy, which the revocation makes stale.
    harness.fetch_size(&client, document)?;
    harness.write_change(None, document, Change::Revoke(OTHER_SLOT))?;
    let shard = harness.compute_shard(document);
    proxy.set_tampering(Some(Tampering::DelayShard { shard, part_index: 1 }));
    harness.set_clock_offset(&[leader], offsets_ms[0])?;
    let call = Call::Write(WriteCall::new(document, PUBLIC_GRANT));
    let reply = harness.runtime.block_on(client.with_timeout(PROBE_TIMEOUT).execute_call(call));
    harness.write_change(None, document, REVOCATION)?;
    harness.set_clock_offset(&[leader], offsets_ms[1])?;
    proxy.set_tampering(None);
    harness.log_action(&format!("release the reissued grant after {reply:?}"))?;
    // This write follows the grant on the same connection.
    harness
        .execute_until_answered(&client, Call::Write(WriteCall::new(document, REVOCATION)))
        .map(drop)
}
