//! Replacement of a member under faults.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use freshledger_cluster::{ClusterError, SuccessorOptions};
use freshledger_protocol::{Member, NodeId};
use rand::RngExt;

use super::harness::{Harness, PROGRESS_TIMEOUT, wait_until};
use super::probes::{DENIED, REVOCATION};

/// The fault that interrupts the change of epoch.
#[derive(Debug, Clone, Copy)]
pub(super) enum Interruption {
    /// The retired node is dead, and a second node loses power.
    PowerLoss,
    /// The retired node and a second one are cut off, and keep running in the old epoch.
    Partition,
    /// All five processes are killed.
    Crash,
}

/// Returns the members in random order, except that the first may be retired.
pub(super) fn shuffle_for_replacement(harness: &mut Harness) -> Vec<NodeId> {
    let mut nodes = harness.shuffle_members();
    // Restored clients have no seeds, so they need a current member in even the first manifest.
    nodes.sort_by_key(|node| node.0 <= 3);
    nodes
}

pub(super) fn begin_replacement(
    harness: &Harness,
    retired: NodeId,
    options: &SuccessorOptions,
) -> Result<Member> {
    harness.log_action(&format!("replace {retired:?}"))?;
    wait_until("the cell accepts the replacement", || {
        match harness.cluster.begin_replacement(retired, options, PROGRESS_TIMEOUT) {
            Err(ClusterError::Unavailable { .. } | ClusterError::ChangeRefused { .. }) => Ok(None),
            result => Ok(Some(result?)),
        }
    })
}

/// Performs the steps of `cluster replace`, with `interruption` right after the first.
pub(super) fn replace_member(harness: &mut Harness, interruption: Interruption) -> Result<()> {
    let document = harness.create_granted_document()?;
    let nodes = shuffle_for_replacement(harness);
    let outdated_client = harness.create_client(None);
    match interruption {
        Interruption::PowerLoss => harness.kill_nodes(&nodes[..1])?,
        Interruption::Partition => harness.network.partition_nodes(&nodes[..2], &nodes[2..]),
        Interruption::Crash => {}
    }
    let successor = begin_replacement(harness, nodes[0], &SuccessorOptions::default())?;
    sleep(Duration::from_millis(harness.rng.random_range(0..10)));
    match interruption {
        Interruption::PowerLoss => harness.cut_power(&nodes[1..2])?,
        Interruption::Partition => {}
        Interruption::Crash => harness.kill_nodes(&nodes)?,
    }
    harness.adopt_members()?;
    harness.start_nodes(&harness.list_members())?;
    harness.write_change(Some(nodes[2]), document, REVOCATION)?;
    // The retired node still has its key, and clients with old manifests still reach it.
    if matches!(interruption, Interruption::PowerLoss) {
        harness.start_nodes(&nodes[..1])?;
    }
    harness.expect_answer(&outdated_client, document, DENIED)?;
    harness.heal_cluster()?;
    harness.cluster.activate_successor(&successor, harness.cluster.launcher(), PROGRESS_TIMEOUT)?;
    harness.cluster.decommission_retired_nodes()?;
    harness.discard_disk(nodes[0])?;
    harness.expect_denial(&harness.list_members(), document)
}
