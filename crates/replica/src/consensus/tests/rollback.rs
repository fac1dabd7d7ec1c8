//! Evidence that a disk is old, beyond the fault model's two bad disks.

use freshledger_protocol::{NodeId, ShardMask};
use freshledger_wire::ReplicaState;

use super::broken_variants::{assert_rule_is_needed, commit_on_bare_majority, loses_revocation};
use super::cluster::{Cluster, NODES};
use super::host::{Disk, Host};
use crate::BrokenVariant::IgnoreRollbackEvidence;

const MAJORITY: [u32; 3] = [1, 2, 3];

fn copy_disks(cluster: &Cluster, nodes: &[u32]) -> Vec<(u32, Disk)> {
    nodes.iter().map(|&node| (node, cluster.host(node).disk.clone())).collect()
}

/// Restores `backups` and restarts all five nodes.
fn restore_disks(cluster: &mut Cluster, backups: Vec<(u32, Disk)>, are_marks_kept: bool) {
    cluster.kill_nodes(&NODES);
    cluster.run_for_ms(100);
    cluster.heal_network();
    for (node, disk) in backups {
        *cluster.host_mut(node) = Host { is_rolled_back: are_marks_kept, ..Host::new(disk, None) };
    }
    cluster.start_nodes(&NODES);
    cluster.run_for_ms(1_000);
}

#[test]
fn three_disks_that_their_marks_prove_old_wait_across_a_reboot() {
    assert_rule_is_needed(IgnoreRollbackEvidence, |cluster| {
        let backups = copy_disks(cluster, &MAJORITY);
        commit_on_bare_majority(cluster);
        restore_disks(cluster, backups, true);
        cluster.cut_power(&NODES);
        cluster.start_nodes(&NODES);
        loses_revocation(cluster)
    });
}

#[test]
fn three_disks_that_lack_an_incarnation_known_to_peers_wait_across_a_reboot() {
    assert_rule_is_needed(IgnoreRollbackEvidence, |cluster| {
        let backups = copy_disks(cluster, &MAJORITY);
        for _ in 0..2 {
            cluster.cut_power(&MAJORITY);
            cluster.start_nodes(&MAJORITY);
            cluster.wait_until_active(&NODES);
        }
        cluster.run_for_ms(5_000);
        commit_on_bare_majority(cluster);
        restore_disks(cluster, backups, false);
        cluster.cut_power(&NODES);
        cluster.start_nodes(&NODES);
        loses_revocation(cluster)
    });
}

#[test]
fn node_restored_with_its_mark_stops_voting_once_a_heartbeat_proves_the_loss() {
    assert_rule_is_needed(IgnoreRollbackEvidence, |cluster| {
        let backup = Host::new(cluster.host(3).disk.clone(), cluster.host(3).mark);
        commit_on_bare_majority(cluster);
        cluster.run_for_ms(20);
        *cluster.host_mut(3) = backup;
        cluster.start_nodes(&[3]);
        cluster.run_for_ms(200);
        cluster.partition_network(&[1, 2]);
        loses_revocation(cluster)
    });
}

#[test]
fn two_disks_that_their_marks_prove_old_recover_and_no_longer_count_as_damaged() {
    let mut cluster = Cluster::start();
    let backups = copy_disks(&cluster, &[1, 2]);
    commit_on_bare_majority(&mut cluster);
    restore_disks(&mut cluster, backups, true);
    cluster.wait_until_active(&NODES);
    for node in NODES {
        assert!(cluster.has_applied(node, "revoke"));
        assert_eq!(cluster.driver(node).node_state.damaged_shards, ShardMask::EMPTY);
    }
}

#[test]
fn five_disks_that_their_marks_prove_old_wait_despite_vouchers() {
    let mut cluster = Cluster::start();
    cluster.commit_command(1, "grant");
    let backups = copy_disks(&cluster, &NODES);
    cluster.commit_command(1, "revoke");
    restore_disks(&mut cluster, backups, true);
    assert_eq!(cluster.get_state(1), ReplicaState::Waiting);
    assert_eq!(cluster.driver(1).status().waiting_for, [2, 3, 4, 5].map(NodeId));
    cluster.vouch_for_nodes(&MAJORITY);
    cluster.run_for_ms(3_000);
    assert!(NODES.iter().all(|&node| cluster.get_state(node) == ReplicaState::Waiting));
}
