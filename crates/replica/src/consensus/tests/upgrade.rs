//! The format versions of a cell.

use freshledger_protocol::{FormatVersion, NodeId};

use super::cluster::{Cluster, NODES};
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
    let mut cluster = format_cell(FormatVersion::V3);
    cluster.start_nodes(&NODES);
    cluster.wait_until_active(&NODES);
    (cluster.old_nodes, cluster.old_support) = (vec![5], FormatVersion::V3);
    cluster.wait_until(|cluster| cluster.driver(1).list_silent_peers().eq([NodeId(5)]));
    cluster.old_support = FormatVersion::V4;
    cluster.wait_until(|cluster| cluster.driver(1).list_silent_peers().eq([]));
}

#[test]
fn a_frame_of_an_unsupported_version_is_rejected() {
    let mut cluster = Cluster::start();
    let mut frame = cluster.trace[0].clone();
    *frame.last_chunk_mut().unwrap() = [4, 4];
    let result = cluster.driver_mut(2).handle_peer_frame(NodeId(1), &frame);
    assert_eq!(result.err(), Some(FrameError::UnsupportedVersion(4)));
}
