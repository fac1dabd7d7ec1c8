//! The runbook's procedures for the loss of three or more disks.

use std::fs;
use std::path::PathBuf;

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

/// Returns a stopped cell in which only node 4 and node 5 have disks. That of node 5 lacks so many
/// leaves that the saved survey of node 4 does not prove its log a prefix.
fn keep_current_and_lagging_disk() -> TestCluster {
    let cluster = TestCluster::start_one_shard();
    let mut grants = (0..).map(|index| format!("grant plan user:{index} editor --node 5"));
    grants.find(|grant| cluster.run_successfully(grant)["size"].as_u64().unwrap() % 8 == 3);
    cluster.stop_node(NodeId(5)).unwrap();
    let rows = String::from_iter((0..300).map(|index| format!("late-{index},user:a,editor\n")));
    cluster.write_file("table.csv", format!("document,principal,role\n{rows}"));
    cluster.run_script(
        "import table.csv; grant late user:a editor --node 4; grant late user:b editor --node 4",
    );
    cluster.stop_all_nodes().unwrap();
    (1..=3).for_each(|node| {
        fs::remove_dir_all(cluster.path().join(format!("nodes/{node}/data"))).unwrap()
    });
    cluster.run_command("survey --config nodes/4/node.toml --output nodes/4/survey").expect_code(0);
    cluster
}

fn get_discarded_directory(cluster: &TestCluster) -> PathBuf {
    cluster.path().join("nodes/10/data/shards/00.before-epoch-6")
}

#[test]
fn lagging_disk_recovers_its_shard_after_the_source_of_a_recovery_fails() {
    let cluster = keep_current_and_lagging_disk();
    fs::remove_dir_all(cluster.path().join("nodes/4/data")).unwrap();
    cluster
        .run_command("cluster recover --dir . --cell 0 --from-nodes 4 --yes --timeout 1s")
        .expect_code(3);
    wait_until(|| !cluster.path().join("nodes/10/generation").exists());

    fs::remove_file(cluster.get_recovery_path()).unwrap();
    let is_discarded = get_discarded_directory(&cluster).exists();
    recover_cells(&cluster, "0", "");
    assert_eq!(cluster.check_access("plan user:0 --config reader.toml"), "editor");
    assert!(is_discarded);
}

#[test]
fn discarded_store_is_deleted_once_a_snapshot_has_replaced_it() {
    let cluster = keep_current_and_lagging_disk();
    recover_cells(&cluster, "0", "--from-nodes 4");
    assert_eq!(cluster.check_access("late user:b --node 10"), "editor");
    let directory = get_discarded_directory(&cluster);
    wait_until(|| !directory.exists());

    // A crash after the snapshot's checkpoint leaves both stores.
    cluster.stop_node(NodeId(10)).unwrap();
    copy_directory(&directory.with_extension(""), &directory);
    cluster.start_node(NodeId(10)).unwrap();
    assert_eq!(cluster.check_access("late user:b --node 10"), "editor");
    wait_until(|| !directory.exists());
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
