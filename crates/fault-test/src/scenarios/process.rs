//! Crashes, pauses and reboots.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use freshledger_cluster::vouch_for_node;
use freshledger_protocol::NodeId;
use freshledger_wire::ReplicaState;
use rand::RngExt;

use super::harness::{Harness, wait_until};
use super::probes::{ALLOWED, DENIED, REVOCATION, USER_SLOT};
use crate::history::Call;
use crate::model::ObjectId;

const LEADER_PAUSE: Duration = Duration::from_secs(2);

pub(super) fn kill_two(harness: &mut Harness) -> Result<()> {
    let document = harness.create_granted_document()?;
    let nodes = harness.shuffle_members();
    harness.kill_nodes(&nodes[..2])?;
    harness.write_change(None, document, REVOCATION)?;
    harness.expect_denial(&nodes[2..], document)?;
    sleep(Duration::from_millis(harness.rng.random_range(0..2_000)));
    harness.start_nodes(&nodes)?;
    harness.expect_denial(&nodes, document)
}

/// Log recovery, case a: after all five processes crash, any three serve, and no two do.
pub(super) fn kill_all(harness: &mut Harness) -> Result<()> {
    let document = harness.create_granted_document()?;
    let nodes = harness.shuffle_members();
    harness.write_change(None, document, REVOCATION)?;
    harness.kill_nodes(&nodes)?;
    harness.start_nodes(&nodes[..2])?;
    harness.expect_no_majority();
    harness.start_nodes(&nodes[..3])?;
    harness.expect_denial(&nodes[..3], document)?;
    harness.expect_service(&nodes[..3])
}

pub(super) fn kill_leader_after_acknowledgement(harness: &mut Harness) -> Result<()> {
    let document = harness.create_granted_document()?;
    let nodes = harness.list_members_from_leader(document)?;
    harness.write_change(Some(nodes[0]), document, REVOCATION)?;
    harness.kill_nodes(&nodes[..1])?;
    harness.expect_denial(&nodes[1..], document)?;
    harness.expect_service(&nodes[1..])
}

pub(super) fn pause_leader(harness: &mut Harness) -> Result<()> {
    let document = harness.create_granted_document()?;
    let nodes = harness.list_members_from_leader(document)?;
    revoke_during_pause(harness, nodes[0], nodes[1], document)?;
    harness.expect_denial(&nodes, document)
}

/// Pauses `leader`, revokes through `coordinator`, and resumes `leader` with a check in its socket.
pub(super) fn revoke_during_pause(
    harness: &Harness,
    leader: NodeId,
    coordinator: NodeId,
    document: ObjectId,
) -> Result<()> {
    let client = harness.create_client(Some(leader));
    harness.expect_answer(&client, document, ALLOWED)?;
    harness.pause_nodes(&[leader])?;
    let pause_start = Instant::now();
    harness.write_change(Some(coordinator), document, REVOCATION)?;
    let queued_client = client.clone();
    let call = Call::Check(document, USER_SLOT);
    let check = harness.runtime.spawn(async move { queued_client.execute_call(call).await });
    sleep(LEADER_PAUSE.saturating_sub(pause_start.elapsed()));
    let resumed = harness.resume_nodes(&[leader]);
    harness.runtime.block_on(check)?;
    resumed.and_then(|()| harness.expect_answer(&client, document, DENIED))
}

pub(super) fn pause_majority(harness: &mut Harness) -> Result<()> {
    let nodes = harness.shuffle_members();
    harness.pause_nodes(&nodes[..3])?;
    harness.expect_no_majority();
    harness.resume_nodes(&nodes[2..3])?;
    harness.expect_service(&nodes[2..])
}

/// Log recovery, case b: two rebooted nodes recover from three peers, and then count toward a
/// majority.
pub(super) fn cut_power_of_two(harness: &mut Harness) -> Result<()> {
    let document = harness.create_granted_document()?;
    let nodes = harness.list_members_from_leader(document)?;
    harness.write_change(Some(nodes[0]), document, REVOCATION)?;
    harness.cut_power(&nodes[..2])?;
    harness.expect_denial(&nodes[2..], document)?;
    expect_recovery(harness, &nodes, document)
}

/// Heals the cluster, and expects that the first three of `nodes` alone deny the user.
pub(super) fn expect_recovery(
    harness: &mut Harness,
    nodes: &[NodeId],
    document: ObjectId,
) -> Result<()> {
    harness.heal_cluster()?;
    harness.network.partition_nodes(&nodes[..3], &nodes[3..]);
    harness.expect_denial(&nodes[..3], document)
}

/// Log recovery, case c: after all five hosts lose power, four serve nothing, and five serve.
pub(super) fn cut_power_of_all(harness: &mut Harness) -> Result<()> {
    let document = harness.create_granted_document()?;
    let nodes = harness.shuffle_members();
    harness.write_change(None, document, REVOCATION)?;
    harness.cut_power(&nodes)?;
    harness.start_nodes(&nodes[..4])?;
    expect_waiting(harness, nodes[0], &nodes[4..])?;
    harness.start_nodes(&nodes)?;
    harness.expect_denial(&nodes, document)
}

/// Log recovery, case d: with two nodes down a third reboots, and serves only after a voucher.
pub(super) fn vouch_after_reboot(harness: &mut Harness) -> Result<()> {
    let document = harness.create_granted_document()?;
    let nodes = harness.shuffle_members();
    harness.kill_nodes(&nodes[3..])?;
    harness.write_change(None, document, REVOCATION)?;
    harness.cut_power(&nodes[..1])?;
    harness.start_nodes(&nodes[..1])?;
    expect_waiting(harness, nodes[0], &nodes[3..])?;
    vouch_for_node(&harness.cluster.node_config_path(nodes[0]))?;
    harness.expect_denial(&nodes[..3], document)
}

/// Expects that `node` reports waiting for `peers`, and that the cell answers nothing meanwhile.
fn expect_waiting(harness: &Harness, node: NodeId, peers: &[NodeId]) -> Result<()> {
    harness.expect_no_majority();
    wait_until(&format!("node {node} reports waiting for {peers:?}"), || {
        Ok(harness.fetch_status(node).filter(|status| {
            status.replicas.iter().all(|replica| replica.state == ReplicaState::Waiting)
                && status.waiting_for.len() == peers.len()
                && peers.iter().all(|peer| status.waiting_for.contains(peer))
        }))
    })?;
    harness.expect_no_majority();
    Ok(())
}
