//! Data directories that are restored or exchanged while the runtime directories stay.

use std::path::PathBuf;

use freshledger_protocol::NodeId;
use serde_json::json;

use crate::support::{TestCluster, copy_directory, list_field, wait_until};

const MAJORITY: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
const MINORITY: [NodeId; 2] = [NodeId(4), NodeId(5)];

/// Stops all nodes, calls `change` with the data directory and the backup directory of each node of
/// [`MAJORITY`], and starts those nodes.
fn restart_majority(cluster: &TestCluster, change: impl Fn(PathBuf, PathBuf)) {
    cluster.kill_nodes(&cluster.list_node_ids().unwrap()).unwrap();
    for node in MAJORITY {
        let data_directory = cluster.load_node_config(node).unwrap().data_directory;
        change(data_directory.clone(), data_directory.with_extension("backup"));
        cluster.start_node(node).unwrap();
    }
}

#[track_caller]
fn start_minority_and_expect_no_answer(cluster: &TestCluster) {
    MINORITY.into_iter().for_each(|node| cluster.start_node(node).unwrap());
    wait_until(|| {
        let nodes = &cluster.read_status()["nodes"];
        nodes[0]["waiting_for"] == json!([2, 3]) || list_field(nodes, "state") == ["active"; 5]
    });
    // This client has no stored head, so it cannot detect a rollback by itself.
    cluster.run_command("check plan user:alice --config reader.toml --timeout 2s").expect_code(3);
}

#[test]
fn three_restored_disks_certify_nothing_after_a_second_restore_or_a_reboot() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_successfully("grant plan user:alice editor");
    restart_majority(&cluster, |data, backup| copy_directory(&data, &backup));
    cluster.run_successfully("revoke plan user:alice");
    for _ in 0..2 {
        restart_majority(&cluster, |data, backup| copy_directory(&backup, &data));
        start_minority_and_expect_no_answer(&cluster);
    }
    cluster.simulate_power_loss();
    restart_majority(&cluster, |_, _| {});
    start_minority_and_expect_no_answer(&cluster);
}
