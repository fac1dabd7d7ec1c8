//! The format versions of a cell.

use freshledger_protocol::{
    Command, CredentialId, FormatVersion, NodeId, RequestId, Write, WriteBody, encode,
};

use super::cluster::{Cluster, NODES, SHARD};
use crate::RaftIndex;
use crate::consensus::{FrameError, Tuning};

/// Returns a cell that is not running, and whose WALs have `version`.
fn format_cell(version: FormatVersion) -> Cluster {
    let mut cluster = Cluster::format(1, Tuning::default());
    NODES.iter().for_each(|&node| cluster.host_mut(node).disk.records[0].1[0] = version.0);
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
fn a_stopped_cell_of_an_earlier_version_starts_at_version_3() {
    for version in [FormatVersion::V1, FormatVersion::V2, FormatVersion::V3] {
        let mut cluster = format_cell(version);
        cluster.start_nodes(&NODES);
        assert_eq!(cluster.driver(1).format_version(), FormatVersion::V3);
        assert_all_commit_with(&mut cluster, "first", FormatVersion::V3);
    }
}

#[test]
fn a_peer_from_before_release_0_3_0_is_ignored_until_its_upgrade() {
    let mut cluster = start_cell_of_version_3();
    (cluster.old_nodes, cluster.old_support) = (vec![5], FormatVersion::V3);
    cluster.wait_until(|cluster| cluster.driver(1).list_silent_peers().eq([NodeId(5)]));
    cluster.old_support = FormatVersion::V4;
    cluster.wait_until(|cluster| cluster.driver(1).list_silent_peers().eq([]));
}

fn start_cell_of_version_3() -> Cluster {
    let mut cluster = format_cell(FormatVersion::V3);
    cluster.start_nodes(&NODES);
    cluster.wait_until_active(&NODES);
    cluster
}

fn request_version(cluster: &mut Cluster, node: u32, version: FormatVersion) {
    let (request_id, body) =
        (RequestId([version.0; 16]), WriteBody::ActivateFormat { shard: SHARD, version });
    let write = Write { request_id, base_size: 0, if_version: None, actor: None, body };
    cluster.driver_mut(node).propose(SHARD, encode(&Command::Write(CredentialId(1), write)));
}

#[test]
fn a_request_activates_its_version_only_once_all_five_members_support_it() {
    let mut cluster = start_cell_of_version_3();
    cluster.old_nodes = vec![5];
    cluster.run_for_ms(500);
    (1..=4).for_each(|node| request_version(&mut cluster, node, FormatVersion::V4));
    assert_all_commit_with(&mut cluster, "one old member", FormatVersion::V3);
    cluster.old_nodes.clear();
    assert_all_commit_with(&mut cluster, "no request", FormatVersion::V3);
    request_version(&mut cluster, 3, FormatVersion::V5);
    assert_all_commit_with(&mut cluster, "skipped step", FormatVersion::V3);
    for version in FormatVersion::ACTIVATION_STEPS {
        request_version(&mut cluster, 3, version);
        assert_all_commit_with(&mut cluster, &format!("{version:?}"), version);
    }
}

#[test]
fn a_member_of_release_0_4_0_keeps_its_cell_at_version_5() {
    let mut cluster = start_cell_of_version_3();
    for version in [FormatVersion::V4, FormatVersion::V5] {
        request_version(&mut cluster, 3, version);
        assert_all_commit_with(&mut cluster, &format!("{version:?}"), version);
    }
    (cluster.old_nodes, cluster.old_support) = (vec![5], FormatVersion::V5);
    cluster.run_for_ms(500);
    (1..=4).for_each(|node| request_version(&mut cluster, node, FormatVersion::V6));
    assert_all_commit_with(&mut cluster, "one old member", FormatVersion::V5);
    cluster.old_nodes.clear();
    cluster.run_for_ms(500);
    request_version(&mut cluster, 3, FormatVersion::V6);
    assert_all_commit_with(&mut cluster, "no old member", FormatVersion::V6);
}

#[test]
fn the_version_survives_wal_truncation_and_a_restart_of_only_three_nodes() {
    let mut cluster = start_cell_of_version_3();
    request_version(&mut cluster, 1, FormatVersion::V4);
    assert_all_commit_with(&mut cluster, "first", FormatVersion::V4);
    NODES.iter().for_each(|&node| cluster.host_mut(node).save_checkpoints());
    cluster.run_for_ms(100);
    cluster.kill_nodes(&NODES);
    cluster.start_nodes(&[1, 2, 3]);
    assert_eq!([1, 2, 3].map(|node| cluster.driver(node).format_version()), [FormatVersion::V4; 3]);
}

#[test]
fn an_empty_disk_gets_entries_of_the_newest_version_only_under_the_new_program() {
    let mut cluster = Cluster::start();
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
    *frame.last_chunk_mut().unwrap() = [7, 7];
    let result = cluster.driver_mut(2).handle_peer_frame(NodeId(1), &frame);
    assert_eq!(result.err(), Some(FrameError::UnsupportedVersion(7)));
}
