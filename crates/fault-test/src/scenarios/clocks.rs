//! Wall clocks that are stepped, within the bound of 250 ms and beyond it, and clocks that stop.

use anyhow::{Result, ensure};
use freshledger_protocol::NodeId;
use freshledger_wire::RequestFrame;

use super::harness::{Harness, PROGRESS_TIMEOUT, wait_until};
use super::late_writes::delay_reissued_grant;
use super::probes::{PROBE_TIMEOUT, PUBLIC_GRANT, REVOCATION, USER_SLOT};
use super::proxy::ProxiedClient;
use crate::history::Call;
use crate::injection::{RawConnection, Tampering};
use crate::model::{Change, WriteCall};

/// A leader's clock is fast when it rejects a grant, or slow when the late reissue arrives.
pub(super) fn skew_leader_of_late_grant(harness: &mut Harness) -> Result<()> {
    for offsets_ms in [[200, 0], [0, -200], [3_000, 0], [0, -3_000]] {
        delay_reissued_grant(harness, offsets_ms)?;
        heal_clocks(harness)?;
    }
    Ok(())
}

/// One clock is off, first with all nodes up and then with three. Only a clock beyond the bound
/// is reported, and its node hands over its shards. Every node that is up keeps serving.
pub(super) fn skew_one_clock(harness: &mut Harness) -> Result<()> {
    for (sign, running_count) in [(1, 5), (-1, 3)] {
        let document = harness.allocate_document();
        let nodes = harness.list_members_from_leader(document)?;
        let (running_nodes, stopped_nodes) = nodes.split_at(running_count);
        harness.kill_nodes(stopped_nodes)?;
        for (offset_ms, expected) in [(200 * sign, &[][..]), (2_000 * sign, &nodes[..1])] {
            harness.set_clock_offset(&nodes[..1], offset_ms)?;
            wait_until(&format!("{expected:?} report skew and lead no shard"), || {
                let (skewed, leaders) = list_skewed_nodes_and_leaders(harness)?;
                ensure!(skewed.is_empty() || skewed == expected, "{skewed:?} report skew");
                let has_handed_over = expected.iter().all(|node| !leaders.contains(node));
                Ok((skewed == expected && has_handed_over).then_some(()))
            })?;
            harness.expect_service(running_nodes)?;
            let (skewed, _) = list_skewed_nodes_and_leaders(harness)?;
            ensure!(skewed.is_empty() || skewed == expected, "{skewed:?} report skew");
        }
        heal_clocks(harness)?;
    }
    Ok(())
}

/// With two members down, nobody replaces a paused leader. During its pause a grant expires, and a
/// revocation begins after that. It reads the revocation and then the grant as soon as it resumes.
pub(super) fn stop_clocks_of_leader(harness: &mut Harness) -> Result<()> {
    // A heartbeat that is due at the resumption can hide a defect.
    for _ in 0..3 {
        wait_until("the proxy holds both writes", || {
            let is_delivered = deliver_writes_to_paused_leader(harness)?;
            heal_clocks(harness)?;
            Ok(is_delivered.then_some(()))
        })?;
    }
    Ok(())
}

/// Returns `false` if a call failed before it sent its write. The checker compares the leaves with R7.
fn deliver_writes_to_paused_leader(harness: &mut Harness) -> Result<bool> {
    let document = harness.create_granted_document()?;
    let nodes = harness.list_members_from_leader(document)?;
    harness.kill_nodes(&nodes[3..])?;
    let ProxiedClient { proxy, client } = ProxiedClient::start(harness, nodes[1])?;
    let client = client.with_first_attempt_expiry();
    // The receipt of this write is the time sample of the grant.
    let call = Call::Write(WriteCall::new(document, Change::Revoke(USER_SLOT + 1)));
    harness.execute_until_answered(&client, call)?;
    let base_size = Some(harness.fetch_size(&client, document)?);
    let mut connection =
        harness.runtime.block_on(RawConnection::connect(&harness.parts, nodes[0]))?;
    proxy.set_tampering(Some(Tampering::HoldWrites));
    let hold_write = async |write| {
        client.with_timeout(PROBE_TIMEOUT).execute_call(Call::Write(write)).await;
        proxy.take_held_request().map(|frame| RequestFrame::new(frame.id, frame.request))
    };
    let send_writes = async {
        let grant = hold_write(WriteCall::new(document, PUBLIC_GRANT)).await;
        let revocation =
            hold_write(WriteCall { base_size, ..WriteCall::new(document, REVOCATION) }).await;
        let (Some(grant), Some(revocation)) = (grant, revocation) else { return Ok(false) };
        connection.writer.send_message(&revocation).await?;
        connection.writer.send_message(&grant).await?;
        Ok(true)
    };
    let is_sent = harness.pause_with_clocks(nodes[0], || harness.runtime.block_on(send_writes))?;
    for _ in 0..if is_sent { 2 } else { 0 } {
        let read_response =
            async { tokio::time::timeout(PROGRESS_TIMEOUT, connection.reader.read_frame()).await };
        harness.runtime.block_on(read_response)??;
    }
    Ok(is_sent)
}

fn heal_clocks(harness: &mut Harness) -> Result<()> {
    harness.heal_cluster()?;
    wait_until("no node reports skew", || {
        Ok(list_skewed_nodes_and_leaders(harness)?.0.is_empty().then_some(()))
    })
}

fn list_skewed_nodes_and_leaders(harness: &Harness) -> Result<(Vec<NodeId>, Vec<NodeId>)> {
    let status = harness.cluster.get_status()?;
    let skewed =
        status.nodes.iter().filter(|node| node.details.clock.is_some_and(|it| it.is_skewed));
    let leaders = status.shards.iter().filter_map(|shard| shard.leader);
    Ok((skewed.map(|node| node.id).collect(), leaders.collect()))
}
