//! The four cases of log recovery, and the kinds of damaged disk.

use freshledger_protocol::NodeId;
use freshledger_wire::ReplicaState;

use super::cluster::{Cluster, NODES, SHARD};
use super::host::Machine;

#[track_caller]
fn assert_stays_waiting(cluster: &mut Cluster, node: u32, expected_peers: &[u32]) {
    cluster.run_for_ms(3_000);
    assert_eq!(cluster.get_state(node), ReplicaState::Waiting);
    let expected_peers: Vec<_> = expected_peers.iter().copied().map(NodeId).collect();
    assert_eq!(cluster.driver(node).status().waiting_for, expected_peers);
}

/// Checks that each of `nodes` has applied the revocation when it becomes active.
#[track_caller]
fn assert_recovers(cluster: &mut Cluster, nodes: &[u32]) {
    cluster.wait_until(|cluster| {
        let active = nodes.iter().filter(|&&node| cluster.get_state(node) == ReplicaState::Active);
        active.inspect(|&&node| assert!(cluster.has_applied(node, "revoke"))).count() == nodes.len()
    });
}

fn start_with_revocation() -> Cluster {
    let mut cluster = Cluster::start();
    cluster.commit_command(1, "revoke");
    cluster
}

#[test]
fn case_a_any_three_nodes_serve_after_all_processes_crash() {
    let mut cluster = start_with_revocation();
    cluster.kill_nodes(&NODES);
    cluster.start_nodes(&[3, 4, 5]);
    assert_recovers(&mut cluster, &[3, 4, 5]);
}

#[test]
fn case_b_two_old_disks_wait_for_the_only_node_that_holds_the_write() {
    let mut cluster = Cluster::start();
    let backups = [1, 2].map(|node| (node, cluster.host(node).disk.clone()));
    cluster.partition_network(&[4, 5]);
    cluster.commit_command(1, "revoke");
    cluster.partition_network(&[3]);
    backups.into_iter().for_each(|(node, disk)| cluster.restart_with_disk(node, disk));
    assert_stays_waiting(&mut cluster, 1, &[3]);
    cluster.heal_network();
    assert_recovers(&mut cluster, &[1, 2]);
}

#[test]
fn case_c_a_cold_start_waits_for_all_five_and_tolerates_two_empty_disks() {
    let mut cluster = start_with_revocation();
    cluster.cut_power(&NODES);
    cluster.start_nodes(&[3, 4, 5]);
    cluster.restart_wiped(2);
    assert_stays_waiting(&mut cluster, 3, &[1]);
    cluster.restart_wiped(1);
    assert_recovers(&mut cluster, &NODES);
}

#[test]
fn case_d_a_voucher_restores_a_majority_while_a_zone_is_down() {
    let mut cluster = start_with_revocation();
    cluster.cut_power(&[1, 2, 3]);
    cluster.start_nodes(&[3]);
    assert_stays_waiting(&mut cluster, 3, &[1, 2]);
    cluster.vouch_for_nodes(&[3]);
    assert_recovers(&mut cluster, &[3]);
    cluster.commit_command(3, "grant");
}

#[test]
fn three_empty_disks_wait_across_restarts_and_vouchers() {
    let mut cluster = start_with_revocation();
    (1..=3).for_each(|node| cluster.restart_wiped(node));
    assert_stays_waiting(&mut cluster, 1, &[2, 3]);
    cluster.cut_power(&[1, 2, 3]);
    cluster.start_nodes(&[1, 2, 3]);
    assert_stays_waiting(&mut cluster, 1, &[2, 3]);
    cluster.vouch_for_nodes(&NODES);
    assert_stays_waiting(&mut cluster, 1, &[2, 3]);
}

#[test]
fn three_empty_disks_wait_although_both_current_disks_are_vouched() {
    for rebooted_nodes in [&[][..], &[4], &[5], &[4, 5]] {
        let mut cluster = start_with_revocation();
        cluster.wait_until(|cluster| cluster.has_applied(4, "revoke"));
        (1..=3).for_each(|node| cluster.restart_wiped(node));
        cluster.cut_power(rebooted_nodes);
        cluster.start_nodes(rebooted_nodes);
        cluster.vouch_for_nodes(&[4]);
        assert_stays_waiting(&mut cluster, 1, &[2, 3]);
        cluster.vouch_for_nodes(&[5]);
        assert_stays_waiting(&mut cluster, 1, &[2, 3]);
    }
}

#[test]
fn vouchers_of_peers_do_not_replace_the_only_node_that_holds_a_write() {
    let mut cluster = Cluster::start();
    cluster.partition_network(&[4, 5]);
    cluster.commit_command(1, "revoke");
    cluster.kill_nodes(&[3]);
    (1..=2).for_each(|node| cluster.restart_wiped(node));
    cluster.heal_network();
    cluster.vouch_for_nodes(&[4, 5]);
    assert_stays_waiting(&mut cluster, 1, &[3]);
    cluster.start_nodes(&[3]);
    assert_recovers(&mut cluster, &NODES);
}

#[test]
fn pending_vouchers_accept_no_loss_of_a_disk_that_was_down() {
    for visible_losses in [&[][..], &[3], &[3, 4]] {
        let mut cluster = start_with_revocation();
        cluster.cut_power(&NODES);
        cluster.start_nodes(&[1, 2]);
        visible_losses.iter().for_each(|&node| cluster.restart_wiped(node));
        cluster.run_for_ms(500);
        cluster.vouch_for_nodes(&[&[1, 2], visible_losses].concat());
        let later_losses = (3..=5).filter(|node| !visible_losses.contains(node));
        later_losses.for_each(|node| cluster.restart_wiped(node));
        assert_stays_waiting(&mut cluster, 1, &[3, 4, 5]);
        assert!(NODES.iter().all(|&node| cluster.get_state(node) == ReplicaState::Waiting));
    }
}

#[test]
fn pending_voucher_accepts_no_second_loss_of_the_same_node() {
    let mut cluster = start_with_revocation();
    cluster.cut_power(&NODES);
    cluster.start_nodes(&[1]);
    (3..=5).for_each(|node| cluster.restart_wiped(node));
    cluster.run_for_ms(500);
    cluster.vouch_for_nodes(&[1]);
    cluster.run_for_ms(500);
    cluster.restart_wiped(3);
    cluster.start_nodes(&[2]);
    assert_stays_waiting(&mut cluster, 1, &[3, 4, 5]);
}

#[test]
fn five_empty_disks_never_found_a_ledger_even_if_vouched() {
    let mut cluster = start_with_revocation();
    NODES.iter().for_each(|&node| cluster.restart_wiped(node));
    assert_stays_waiting(&mut cluster, 1, &[2, 3, 4, 5]);
    cluster.vouch_for_nodes(&NODES);
    assert_stays_waiting(&mut cluster, 1, &[2, 3, 4, 5]);
}

#[test]
fn a_crash_during_recovery_does_not_skip_log_recovery() {
    let mut cluster = start_with_revocation();
    cluster.partition_network(&[1, 2]);
    cluster.restart_wiped(5);
    cluster.run_for_ms(100);
    cluster.kill_nodes(&[5]);
    cluster.start_nodes(&[5]);
    assert_stays_waiting(&mut cluster, 5, &[1, 2]);
    cluster.heal_network();
    assert_recovers(&mut cluster, &[5]);
}

#[test]
fn a_missing_checkpoint_voids_a_matching_mark() {
    let mut cluster = start_with_revocation();
    cluster.host_mut(2).save_checkpoints();
    cluster.run_for_ms(5);
    cluster.kill_nodes(&[2]);
    cluster.partition_network(&[2]);
    cluster.host_mut(2).disk.checkpoints[0] = Machine::default();
    cluster.host_mut(2).is_sync_stalled = true;
    cluster.start_nodes(&[2]);
    assert_stays_waiting(&mut cluster, 2, &[1, 3, 4, 5]);

    // The process crashes between its first sync and the update of the mark.
    let host = cluster.host_mut(2);
    host.disk
        .records
        .extend(host.unsynced.drain(..).map(|(sequence, record, _)| (sequence, record)));
    cluster.kill_nodes(&[2]);
    cluster.start_nodes(&[2]);
    assert_stays_waiting(&mut cluster, 2, &[1, 3, 4, 5]);
    cluster.heal_network();
    assert_recovers(&mut cluster, &[2]);
}

#[test]
fn a_wal_without_its_base_record_voids_a_matching_mark() {
    let mut cluster = start_with_revocation();
    let checkpoints = cluster.host(2).machines.clone();
    cluster.kill_nodes(&[2]);
    let disk = &mut cluster.host_mut(2).disk;
    disk.records.drain(..disk.records.len() - 1);
    disk.checkpoints = checkpoints;
    cluster.start_nodes(&[2]);
    assert_eq!(cluster.get_state(2), ReplicaState::Waiting);
    assert_recovers(&mut cluster, &[2]);
}

#[test]
fn a_waiting_replica_ignores_commit_hints() {
    let mut cluster = start_with_revocation();
    let position = cluster.host(2).machines[0].position;
    cluster.partition_network(&[2]);
    cluster.restart_with_disk(2, cluster.host(2).disk.clone());
    cluster.driver_mut(2).handle_commit_hint(SHARD, position);
    cluster.run_for_ms(100);
    assert!(!cluster.has_applied(2, "revoke"));
}

#[test]
fn a_cold_start_finishes_although_the_longest_log_has_an_unreadable_state() {
    let mut cluster = start_with_revocation();
    // Only the WAL of node 1 holds this entry, and with it the commit of the revocation.
    cluster.partition_network(&[1]);
    cluster.propose_command(1, "uncommitted");
    cluster.run_for_ms(20);
    cluster.cut_power(&NODES);
    cluster.heal_network();
    cluster.start_nodes(&NODES);
    cluster.wait_until(|cluster| cluster.has_applied(1, "revoke"));
    cluster.driver_mut(1).handle_snapshot_required(SHARD);
    assert_recovers(&mut cluster, &NODES);
}

#[test]
fn a_disk_no_longer_counts_as_damaged_once_its_replica_has_been_active() {
    let mut cluster = start_with_revocation();
    cluster.restart_wiped(3);
    // The snapshot brings node 3 to its target without another WAL sync.
    cluster.wait_until(|cluster| !cluster.host(3).fetches.is_empty());
    cluster.host_mut(3).is_sync_stalled = true;
    cluster.run_for_ms(3_000);
    assert_eq!(cluster.get_state(3), ReplicaState::CatchingUp);
    cluster.host_mut(3).is_sync_stalled = false;
    cluster.wait_until_active(&[3]);
    cluster.cut_power(&NODES);
    cluster.start_nodes(&[1, 2, 3]);
    (4..=5).for_each(|node| cluster.restart_wiped(node));
    assert_recovers(&mut cluster, &NODES);
}
