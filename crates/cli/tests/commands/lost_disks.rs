//! The runbook's procedures for the loss of three or more disks.

use std::fs;

use freshledger_protocol::NodeId;
use serde_json::json;

use crate::support::{TIMEOUT, TestCluster, copy_directory, wait_until};

fn build_vouch_command(cluster: &TestCluster, node: NodeId) -> String {
    let pid = cluster.find_pid(node).unwrap().unwrap();
    format!("vouch --config nodes/{node}/node.toml --confirm node-{node}-pid-{pid}-disk-is-current")
}

/// Stops the `cells`, and follows the runbook's recovery with further `options`.
pub(crate) fn recover_cells(cluster: &TestCluster, cells: &str, options: &str) {
    for cell in cells.split(',') {
        cluster.run_command(&format!("cluster down --dir . --cell {cell}")).expect_code(0);
    }
    cluster
        .run_successfully(format!("cluster recover --dir . --cell {cells} --yes {options}").trim());
}

pub(crate) fn power_off_hosts(cluster: &TestCluster, nodes: &[NodeId]) {
    cluster.kill_nodes(nodes).unwrap();
    for node in nodes {
        fs::remove_dir_all(cluster.load_node_config(*node).unwrap().runtime_directory).unwrap();
    }
}

#[test]
fn two_current_disks_recover_three_empty_ones() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_successfully("grant plan user:alice editor --node 4");
    let lost_nodes = [1, 2, 3].map(NodeId);
    cluster.kill_nodes(&lost_nodes).unwrap();
    for node in lost_nodes {
        let data_directory = cluster.load_node_config(node).unwrap().data_directory;
        fs::remove_dir_all(&data_directory).unwrap();
        fs::create_dir(data_directory).unwrap();
        cluster.start_node(node).unwrap();
    }
    wait_until(|| cluster.read_status()["nodes"][0]["waiting_for"] == json!([2, 3]));
    recover_cells(&cluster, "0", "");
    cluster.wait_until_active(TIMEOUT).unwrap();
    assert_eq!(cluster.check_access("plan user:alice --node 6"), "editor");
}

#[test]
fn pending_vouchers_accept_no_later_loss() {
    let cluster = TestCluster::start_one_shard();
    let (vouched_nodes, unmounted_nodes) = ([1, 2].map(NodeId), [3, 4, 5].map(NodeId));
    cluster.run_successfully("grant plan user:bob editor --node 1");
    cluster.kill_nodes(&vouched_nodes).unwrap();
    cluster.run_successfully("revoke plan user:bob");
    power_off_hosts(&cluster, &cluster.list_node_ids().unwrap());
    vouched_nodes.iter().for_each(|node| cluster.start_node(*node).unwrap());
    let count_awaited_peers = |index: usize| {
        cluster.read_status()["nodes"][index]["waiting_for"].as_array().map_or(0, Vec::len)
    };
    wait_until(|| count_awaited_peers(0) == 3 && count_awaited_peers(1) == 3);
    for node in vouched_nodes {
        cluster.run_command(&build_vouch_command(&cluster, node)).expect_code(0);
    }
    let rename_disks = |source: &str, destination: &str| {
        for directory in unmounted_nodes.map(|node| cluster.node_directory(node)) {
            _ = fs::remove_dir_all(directory.join(destination));
            fs::rename(directory.join(source), directory.join(destination)).unwrap();
        }
        unmounted_nodes.iter().for_each(|node| cluster.start_node(*node).unwrap());
    };
    rename_disks("data", "volume");
    // A node awaits only the damaged peers once all four have answered.
    wait_until(|| {
        let node = &cluster.read_status()["nodes"][2];
        node["waiting_for"] == json!([4, 5]) || node["state"] == "active"
    });
    cluster.run_command("check plan user:bob --config reader.toml --timeout 3s").expect_code(3);

    cluster.kill_nodes(&unmounted_nodes).unwrap();
    rename_disks("volume", "data");
    cluster.wait_until_active(TIMEOUT).unwrap();
    cluster.run_command("check plan user:bob --config reader.toml").expect_code(1);
}

#[test]
fn five_restored_disks_serve_after_the_loss_is_accepted() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_successfully("grant plan user:alice editor");
    let nodes = cluster.list_node_ids().unwrap();
    let copy_disks = |source: &str, destination: &str| {
        cluster.stop_all_nodes().unwrap();
        for directory in nodes.iter().map(|node| cluster.node_directory(*node)) {
            copy_directory(&directory.join(source), &directory.join(destination));
        }
        nodes.iter().for_each(|node| cluster.start_node(*node).unwrap());
    };
    copy_disks("data", "backup");
    cluster.wait_until_active(TIMEOUT).unwrap();
    cluster.run_successfully("grant plan user:bob editor");
    copy_disks("backup", "data");
    wait_until(|| {
        let status = cluster.read_status();
        status["nodes"].as_array().unwrap().iter().all(|node| node["state"] == "waiting")
    });
    recover_cells(&cluster, "0", "");
    cluster.wait_until_active(TIMEOUT).unwrap();
    assert_eq!(cluster.check_access("plan user:alice --config reader.toml"), "editor");
    cluster.run_json("check plan user:alice").expect_code(4);
}

#[test]
fn vouch_fails_and_leaves_the_node_running_if_it_does_not_answer() {
    let cluster = TestCluster::start_one_shard();
    let command = build_vouch_command(&cluster, NodeId(1));
    cluster.pause_node(NodeId(1)).unwrap();
    cluster.run_command(&command).expect_error(3, "does not answer at");
    cluster.resume_node(NodeId(1)).unwrap();
    cluster.wait_until_active(TIMEOUT).unwrap();
    assert_eq!(cluster.read_file("nodes/1/node.log").matches("node started").count(), 1);
}

#[test]
fn vouch_reaches_a_wildcard_listen_address_over_ipv4_loopback() {
    let cluster = TestCluster::start_one_shard();
    let address = cluster.load_node_config(NodeId(1)).unwrap().metrics_listen_address;
    // The node keeps listening on IPv4 alone, as on a host without IPv6.
    let config = cluster.read_file("nodes/1/node.toml");
    let wildcard = format!("[::]:{}", address.port());
    cluster.write_file("nodes/1/copy.toml", config.replace(&address.to_string(), &wildcard));
    let output = cluster.run_command("vouch --config nodes/1/copy.toml");
    output.expect_error(2, "not confirmed");
}
