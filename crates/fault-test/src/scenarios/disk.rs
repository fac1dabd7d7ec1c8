//! Old, corrupt, full and failing disks.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use freshledger_protocol::limits::{CELL_SIZE, QUORUM};
use rand::RngExt;

use super::harness::Harness;
use super::probes::REVOCATION;
use super::process::expect_recovery;
use crate::history::Call;
use crate::injection::{Damage, DiskMode};
use crate::model::WriteCall;

/// Two disks are damaged under load, with or without a reboot, and heal from their peers.
pub(super) fn damage_two_disks(harness: &mut Harness, damage: Damage) -> Result<()> {
    let document = harness.create_granted_document()?;
    let nodes = harness.list_members_from_leader(document)?;
    if damage == Damage::Old {
        // The second node keeps a backup from any earlier time.
        harness.save_backups(&nodes[..1])?;
    }
    sleep(Duration::from_secs(1));
    harness.write_change(Some(nodes[0]), document, REVOCATION)?;
    let rebooted_count = harness.rng.random_range(0..=2);
    harness.cut_power(&nodes[2 - rebooted_count..2])?;
    harness.damage_disks(&nodes[..2], damage)?;
    harness.start_nodes(&nodes)?;
    harness.expect_denial(&nodes, document)?;
    expect_recovery(harness, &nodes, document)
}

/// Three nodes hold a revocation. One or two of them return with older disks, and reach only the
/// two nodes that missed it. Together they would be a majority for the grant.
pub(super) fn restore_beside_lagging_peers(harness: &mut Harness) -> Result<()> {
    let document = harness.create_granted_document()?;
    let nodes = harness.shuffle_members();
    let (current_nodes, stale_nodes) = nodes.split_at(harness.rng.random_range(1..=2));
    let restored_nodes = &nodes[current_nodes.len()..3];
    harness.save_backups(restored_nodes)?;
    harness.network.partition_nodes(&nodes[..3], &nodes[3..]);
    harness.write_change(Some(nodes[0]), document, REVOCATION)?;
    if harness.rng.random() {
        harness.cut_power(restored_nodes)?;
    }
    harness.damage_disks(restored_nodes, Damage::Old)?;
    // The lagging nodes are down while the links change, so they never receive the revocation.
    harness.kill_nodes(stale_nodes)?;
    harness.network.reset_connections();
    harness.network.heal_links();
    harness.network.partition_nodes(current_nodes, stale_nodes);
    harness.start_nodes(stale_nodes)?;
    (0..2).for_each(|_| harness.expect_no_majority());
    harness.network.heal_links();
    harness.expect_denial(stale_nodes, document)
}

/// No write is acknowledged while three disks, the leader's among them, cannot sync.
pub(super) fn stall_syncs(harness: &mut Harness) -> Result<()> {
    let document = harness.create_granted_document()?;
    let nodes = harness.list_members_from_leader(document)?;
    harness.set_disk_mode(&nodes[..3], DiskMode::StalledSync)?;
    let client = harness.create_client(Some(nodes[0])).with_timeout(Duration::from_secs(1));
    let call = Call::Write(WriteCall::new(document, REVOCATION));
    let reply = harness.runtime.block_on(client.execute_call(call));
    ensure!(!reply.is_answer(), "a write that at most 2 disks hold was acknowledged: {reply:?}");
    harness.set_disk_mode(&nodes[2..3], DiskMode::Healthy)?;
    harness.write_change(Some(nodes[2]), document, REVOCATION)?;
    harness.cut_power(&nodes)?;
    harness.end_faults()?;
    harness.expect_denial(&nodes, document)
}

/// All hosts lose power at an acknowledgement, and the two fast disks are lost. So the write
/// survives only if the acknowledgement waited for the sync of a third disk.
pub(super) fn cut_power_at_acknowledgement(harness: &mut Harness) -> Result<()> {
    let document = harness.create_granted_document()?;
    let nodes = harness.list_members_from_leader(document)?;
    harness.set_disk_mode(&nodes[..3], DiskMode::SlowSync(200))?;
    harness.write_change(Some(nodes[0]), document, REVOCATION)?;
    harness.cut_power(&nodes)?;
    harness.damage_disks(&nodes[3..], Damage::Empty)?;
    harness.heal_cluster()?;
    harness.expect_denial(&nodes, document)
}

/// Nodes lose power before or after a sync of a checkpoint, at 15 consecutive steps in all.
pub(super) fn crash_in_checkpoints(harness: &mut Harness) -> Result<()> {
    for first_step in (0..15).step_by(QUORUM) {
        let nodes = harness.shuffle_members();
        for (node, step) in nodes[..QUORUM].iter().zip(first_step..) {
            harness.set_disk_mode(&[*node], DiskMode::CrashAtStep(step))?;
        }
        harness.wait_until_exited(&nodes[..QUORUM], QUORUM)?;
        harness.cut_power(&nodes[..QUORUM])?;
        harness.heal_cluster()?;
    }
    Ok(())
}

/// Writes or syncs fail on one to five nodes. Those nodes must stop, and later recover although the
/// kernel has discarded what they could not sync.
pub(super) fn fail_disks(harness: &mut Harness, mode: DiskMode) -> Result<()> {
    let document = harness.create_granted_document()?;
    let nodes = harness.list_members_from_leader(document)?;
    let (failing_nodes, healthy_nodes) = nodes.split_at(harness.rng.random_range(1..=CELL_SIZE));
    harness.write_change(None, document, REVOCATION)?;
    harness.set_disk_mode(failing_nodes, mode)?;
    // Once a majority has stopped, the other nodes may have nothing to write.
    harness.wait_until_exited(failing_nodes, failing_nodes.len().min(QUORUM))?;
    if healthy_nodes.len() >= QUORUM {
        harness.expect_service(healthy_nodes)?;
    } else {
        harness.expect_no_majority();
    }
    harness.drop_unsynced_writes(failing_nodes)?;
    expect_recovery(harness, &nodes, document)
}
