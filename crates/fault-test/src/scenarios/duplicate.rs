//! Two processes that hold the key of one node.

use anyhow::{Result, ensure};
use freshledger_protocol::NodeId;
use freshledger_protocol::limits::QUORUM;
use freshledger_wire::{NodeStatus, ReplicaState};

use super::harness::{Harness, PROGRESS_TIMEOUT, wait_until};
use super::probes::REVOCATION;
use crate::history::Effect;
use crate::injection::{DuplicateProcess, InitialState};

/// A paused leader restarts on another host, and acknowledges a revocation there. Then its first
/// process resumes, and finally reaches only the two nodes that missed the revocation.
pub(super) fn resume_superseded_process(harness: &mut Harness) -> Result<()> {
    let document = harness.create_granted_document()?;
    let nodes = harness.list_members_from_leader(document)?;
    harness.pause_nodes(&nodes[..1])?;
    // This node never learns of the second process, whose recovery needs the other three.
    harness.network.partition_nodes(&nodes[1..2], &nodes);
    let (process, _) = start_duplicate(harness, nodes[0], InitialState::Empty)?;
    harness.network.partition_nodes(&nodes[2..3], &nodes);
    harness.write_change(Some(nodes[3]), document, REVOCATION)?;
    harness.resume_nodes(&nodes[..1])?;
    harness.probe_coordinator(nodes[0], document)?;
    harness.expect_denial(&nodes[QUORUM..], document)?;
    harness.network.partition_nodes(&nodes[..QUORUM], &nodes[QUORUM..]);
    stop_duplicate(harness, process)?;
    harness.network.heal_links_among(&nodes[..QUORUM]);
    harness.record_condition(Effect::NoMajority, || {
        nodes[..QUORUM].iter().try_for_each(|node| harness.probe_coordinator(*node, document))
    })?;
    harness.network.heal_links();
    harness.expect_denial(&nodes, document)
}

/// With two nodes down, a coordinator returns to its memory and disk from before a revocation.
///
/// The node continues in a copy under the same incarnation, and then its paused process resumes.
/// That equals restoring a memory snapshot, which is outside the fault model. R3 still applies.
pub(super) fn roll_back_coordinator(harness: &mut Harness) -> Result<()> {
    let document = harness.create_quiet_document()?;
    let nodes = harness.list_members_from_leader(document)?;
    let coordinator = nodes[2];
    harness.kill_nodes(&nodes[QUORUM..])?;
    harness.fetch_size(&harness.create_client(Some(coordinator)), document)?;
    let old_status =
        wait_until("the coordinator reports its status", || Ok(harness.fetch_status(coordinator)))?;
    harness.pause_nodes(&[coordinator])?;
    let (process, status) = start_duplicate(harness, coordinator, InitialState::Copied)?;
    ensure!(
        status.incarnation == old_status.incarnation,
        "the copied runtime mark was not accepted"
    );
    harness.write_change(Some(nodes[0]), document, REVOCATION)?;
    stop_duplicate(harness, process)?;
    harness.resume_nodes(&[coordinator])?;
    harness.probe_coordinator(coordinator, document)?;
    // Without its runtime mark the node has an old disk, which is inside the fault model.
    harness.cut_power(&[coordinator])?;
    harness.end_faults()?;
    harness.expect_denial(&nodes, document)
}

/// Starts a second process of the paused `node`, directs the peers to it, and waits until it is active.
fn start_duplicate(
    harness: &Harness,
    node: NodeId,
    initial_state: InitialState,
) -> Result<(DuplicateProcess, NodeStatus)> {
    harness.log_action(&format!("start a second process of {node:?}: {initial_state:?}"))?;
    let mut process =
        DuplicateProcess::start(&harness.program, &harness.cluster, node, initial_state)?;
    harness.network.set_redirect(Some((node, process.peer_address)));
    let status = wait_until(&format!("the second process of node {node} is active"), || {
        let request = async {
            tokio::time::timeout(PROGRESS_TIMEOUT, process.fetch_status(&harness.parts)).await
        };
        let status = harness.runtime.block_on(request)??;
        Ok(status.filter(|status| {
            status.replicas.iter().all(|replica| replica.state == ReplicaState::Active)
        }))
    })?;
    Ok((process, status))
}

/// Kills `process`, and directs the peers to the first process again.
fn stop_duplicate(harness: &Harness, process: DuplicateProcess) -> Result<()> {
    drop(process);
    harness.network.set_redirect(None);
    harness.log_action("kill the second process")
}
