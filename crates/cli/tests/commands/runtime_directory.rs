//! The loss of a running node's runtime directory.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use freshledger_protocol::NodeId;

use crate::raw_connection::fetch_endpoint;
use crate::support::{TestCluster, wait_until};

const NODE: NodeId = NodeId(1);

#[test]
fn one_of_the_last_three_nodes_restarts_after_its_runtime_directory_was_removed() {
    let cluster = TestCluster::start_one_shard();
    let directory = cluster.load_node_config(NODE).unwrap().runtime_directory;
    // Unlike a recursive removal, a rename cannot race with the repair.
    let removed = tempfile::tempdir_in(directory.parent().unwrap()).unwrap();
    fs::rename(&directory, removed.path()).unwrap();
    wait_until(|| directory.join("mark").exists());
    cluster.run_successfully("grant plan user:alice editor --node 1");
    cluster.kill_nodes(&[1, 4, 5].map(NodeId)).unwrap();
    cluster.start_node(NODE).unwrap();
    assert_eq!(cluster.check_access("plan user:alice"), "editor");
}

#[test]
fn unusable_runtime_directory_is_reported_until_it_is_repaired() {
    let cluster = TestCluster::start_one_shard();
    let directory = cluster.load_node_config(NODE).unwrap().runtime_directory;
    let get_tolerance = || cluster.read_status()["cells"][0]["tolerated_failure_count"].clone();
    fs::set_permissions(&directory, Permissions::from_mode(0o777)).unwrap();
    wait_until(|| {
        let output = cluster.run_command("cluster status --dir .");
        output.stdout.contains("node 1: its runtime_directory")
    });
    wait_until(|| get_tolerance() == 1);
    let metrics = fetch_endpoint(&cluster, NODE, "/metrics").unwrap().1;
    assert!(metrics.contains("\nfreshledger_runtime_mark_missing 1\n"));
    fs::set_permissions(&directory, Permissions::from_mode(0o700)).unwrap();
    wait_until(|| get_tolerance() == 2);
}
