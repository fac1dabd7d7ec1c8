//! The activation of a format version in a cell that was created with version 1.

use freshledger_protocol::{FormatVersion, NodeId};

use super::cluster::{Cluster, NODES};
use crate::RaftIndex;
use crate::consensus::{FrameError, Tuning};

/// Returns an active cell of version 1 in which only `old_nodes` run the old program.
pub(super) fn start_old_cell(old_nodes: &[u32]) -> Cluster {
    let mut cluster = Cluster::format(1, Tuning::default());
    for node in NODES {
        cluster.host_mut(node).disk.records[0].1[0] = FormatVersion::V1.0;
    }
    cluster.old_nodes = old_nodes.to_vec();
    cluster.start_nodes(&NODES);
    cluster.wait_until_active(&NODES);
    cluster
}

/// Returns the versions of the node's WAL and of its newest applied entry.
fn get_versions(cluster: &Cluster, node: u32) -> [FormatVersion; 2] {
    let host = cluster.host(node);
    [host.disk.replay_wal().format_version, host.machines[0].format_version]
}

#[track_caller]
fn assert_all_commit_with(cluster: &mut Cluster, command: &str, expected: FormatVersion) {
    cluster.run_for_ms(1_000);
    cluster.commit_command(1, command);
    cluster.wait_until(|cluster| NODES.iter().all(|&node| cluster.has_applied(node, command)));
    assert_eq!(NODES.map(|node| get_versions(cluster, node)), [[expected; 2]; 5]);
}

#[test]
fn a_cell_upgrades_only_when_all_five_members_support_it() {
    let mut cluster = start_old_cell(&NODES);
    for node in NODES {
        assert_all_commit_with(&mut cluster, &format!("before {node}"), FormatVersion::V1);
        cluster.kill_nodes(&[node]);
        cluster.old_nodes.remove(0);
        cluster.start_nodes(&[node]);
    }
    assert_all_commit_with(&mut cluster, "after", FormatVersion::NEWEST);
}

#[test]
fn a_cell_stays_at_version_2_until_its_last_member_supports_version_3() {
    let mut cluster = start_old_cell(&NODES);
    cluster.old_version = FormatVersion::V2;
    for node in NODES {
        assert_all_commit_with(&mut cluster, &format!("before {node}"), FormatVersion::V2);
        cluster.kill_nodes(&[node]);
        cluster.old_nodes.remove(0);
        cluster.start_nodes(&[node]);
    }
    assert_all_commit_with(&mut cluster, "after", FormatVersion::V3);
}

#[test]
fn the_support_of_a_downgraded_node_expires() {
    let mut cluster = start_old_cell(&[5]);
    for old_nodes in [vec![5], vec![4, 5], vec![4]] {
        let command = format!("{old_nodes:?}");
        cluster.old_nodes = old_nodes;
        assert_all_commit_with(&mut cluster, &command, FormatVersion::V1);
    }
}

#[test]
fn a_new_cell_has_the_newest_version_before_any_frame() {
    let mut cluster = Cluster::format(1, Tuning::default());
    cluster.start_nodes(&[1]);
    assert_eq!(cluster.driver(1).format_version(), FormatVersion::NEWEST);
}

#[test]
fn the_version_survives_wal_truncation_and_a_restart_of_only_three_nodes() {
    let mut cluster = start_old_cell(&[]);
    assert_all_commit_with(&mut cluster, "first", FormatVersion::NEWEST);
    NODES.iter().for_each(|&node| cluster.host_mut(node).save_checkpoints());
    cluster.run_for_ms(100);
    cluster.kill_nodes(&NODES);
    cluster.start_nodes(&[1, 2, 3]);
    assert_eq!(
        [1, 2, 3].map(|node| cluster.driver(node).format_version()),
        [FormatVersion::NEWEST; 3]
    );
}

#[test]
fn an_empty_disk_gets_entries_of_the_newest_version_only_under_the_new_program() {
    let mut cluster = start_old_cell(&[]);
    assert_all_commit_with(&mut cluster, "first", FormatVersion::NEWEST);
    cluster.kill_nodes(&[5]);
    cluster.old_nodes = vec![5];
    cluster.run_for_ms(100);
    cluster.restart_wiped(5);
    cluster.commit_command(1, "second");
    cluster.run_for_ms(2_000);
    assert_eq!(cluster.host(5).machines[0].position.index, RaftIndex(0));
    cluster.old_nodes.clear();
    assert_all_commit_with(&mut cluster, "third", FormatVersion::NEWEST);
}

#[test]
fn a_frame_of_an_unsupported_version_is_rejected() {
    let mut cluster = Cluster::start();
    let mut frame = cluster.trace[0].clone();
    *frame.last_chunk_mut().unwrap() = [4, 4];
    let result = cluster.driver_mut(2).handle_peer_frame(NodeId(1), &frame);
    assert_eq!(result.err(), Some(FrameError::UnsupportedVersion(4)));
}
