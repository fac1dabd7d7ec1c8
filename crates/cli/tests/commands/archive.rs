//! Archives that a node must not trust.

use std::fs;
use std::sync::atomic::Ordering::Relaxed;

use freshledger_protocol::NodeId;
use rustix::fs::{CWD, Mode, mkfifoat};

use crate::mock_s3::MockS3;
use crate::raw_connection::fetch_node_metric;
use crate::storage::{
    fill_segment, get_archived_path, get_data_directory, import_documents, start_cluster,
};
use crate::support::{TestCluster, compile_library, copy_directory, wait_until};

const NODES: [NodeId; 5] = [NodeId(1), NodeId(2), NodeId(3), NodeId(4), NodeId(5)];

fn has_local_segment(cluster: &TestCluster, node: NodeId, segment: u64) -> bool {
    get_data_directory(cluster, node).join(format!("shards/00/log/{segment:012}.leaves")).exists()
}

#[test]
fn segments_stay_local_while_an_unmount_exposes_an_outdated_copy_of_the_archive() {
    let directory = tempfile::tempdir().unwrap();
    let [mount_point, outdated, volume] =
        ["mount", "outdated", "volume"].map(|name| directory.path().join(name));
    fs::create_dir(&mount_point).unwrap();
    let cluster =
        start_cluster(&format!("local_leaves_mib = 0\narchive.directory = {mount_point:?}"));
    let is_archived =
        |segment| NODES.iter().all(|&node| !has_local_segment(&cluster, node, segment));
    copy_directory(&mount_point, &outdated);
    import_documents(&cluster, 70_000);
    wait_until(|| is_archived(0));

    fs::rename(&mount_point, &volume).unwrap();
    fs::rename(&outdated, &mount_point).unwrap();
    cluster.stop_node(NODES[0]).unwrap();
    cluster.start_stopped_nodes().unwrap();
    fill_segment(&cluster);
    for node in NODES {
        let read_log = || fs::read_to_string(cluster.node_log_path(node)).unwrap();
        let is_refusal = |line: &str| line.contains("cannot archive") && line.contains("outdated");
        wait_until(|| read_log().lines().any(is_refusal) || !has_local_segment(&cluster, node, 1));
        assert!(has_local_segment(&cluster, node, 1));
        wait_until(|| fetch_node_metric(&cluster, node, "missing_segments") == Some(1));
    }

    fs::rename(&mount_point, &outdated).unwrap();
    fs::rename(&volume, &mount_point).unwrap();
    wait_until(|| is_archived(1));
    let report = cluster.run_successfully(&format!("audit --archive {}", mount_point.display()));
    assert_eq!(report["archived_leaf_count"], 131_072);
}

#[test]
fn restarted_node_becomes_active_without_a_listing_of_its_archive() {
    let cluster = start_cluster(&format!("local_leaves_mib = 0\n{}", MockS3::start().1));
    fill_segment(&cluster);
    wait_until(|| !has_local_segment(&cluster, NODES[0], 0));
    cluster.stop_node(NODES[0]).unwrap();
    cluster.start_stopped_nodes().unwrap();
    assert_eq!(fetch_node_metric(&cluster, NODES[0], "missing_segments"), Some(0));
}

#[test]
fn store_that_ignores_conditional_writes_is_refused_at_start() {
    let (store, settings) = MockS3::start();
    let cluster = start_cluster(&settings);
    cluster.stop_node(NODES[0]).unwrap();

    store.ignores_conditions.store(true, Relaxed);
    let _ = cluster.start_node(NODES[0]);
    wait_until(|| cluster.find_pid(NODES[0]).unwrap().is_none());
    cluster.run_command("node --config nodes/1/node.toml").expect_error(3, "If-None-Match");
    cluster.run_successfully("grant plan user:alice editor");
}

#[test]
fn node_starts_while_its_archive_directory_hangs() {
    let cluster = start_cluster("");
    cluster.run_successfully("grant plan user:alice editor");
    let identity_path =
        get_archived_path(&cluster, NODES[0]).ancestors().nth(2).unwrap().join("identity");
    wait_until(|| identity_path.exists());
    cluster.stop_node(NODES[0]).unwrap();
    fs::remove_file(&identity_path).unwrap();
    // Opening a named pipe without a writer blocks, like a read from a hung mount.
    mkfifoat(CWD, &identity_path, Mode::RWXU).unwrap();
    cluster.start_node(NODES[0]).unwrap();
    assert_eq!(cluster.check_access("plan user:alice --node 1"), "editor");
}

#[cfg(target_os = "linux")]
#[test]
fn clock_that_is_40_days_ahead_removes_no_hashes() {
    let (cluster, node) = (start_cluster("local_leaves_mib = 0"), NODES[1]);
    let library_path = compile_library(&cluster, "shifted_clock");
    fill_segment(&cluster);
    wait_until(|| !has_local_segment(&cluster, node, 0));
    cluster.stop_node(node).unwrap();
    let shift_clock = |command: &mut std::process::Command| {
        command
            .env("LD_PRELOAD", &library_path)
            .env("CLOCK_SHIFT_SECONDS", (40 * 86_400).to_string());
    };
    cluster.start_nodes(&[node], cluster.launcher(), shift_clock).unwrap();
    fill_segment(&cluster);
    // The node's first retention pass has ended before the one that removes these leaves.
    let log_directory = get_data_directory(&cluster, node).join("shards/00/log");
    wait_until(|| log_directory.join("000000000002.leaves").exists());
    wait_until(|| !has_local_segment(&cluster, node, 1));
    assert!(log_directory.join("000000000000.hashes").exists());
}
