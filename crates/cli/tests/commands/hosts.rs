//! Spares and gateways, and the commands after replacements that no operator has made.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use freshledger_client::{Client, ClientConfig, ClientOptions, load_cursor};
use freshledger_cluster::{ClusterError, InitOptions, PortReservation};
use freshledger_protocol::{Identifier, NodeId, Principal};
use freshledger_transport::TextFile;
use serde_json::{Value, json};

use crate::backup::{BACKUP, lose_all_disks, restore_and_start};
use crate::raw_connection::fetch_endpoint;
use crate::support::{TIMEOUT, TestCluster, copy_directory, list_field, open_client, wait_until};

const ADD_SPARE: &str = "cluster add-spare --dir . --cell 0";

pub(crate) fn list_hosts_of_role(cluster: &TestCluster, role: &str) -> Vec<u64> {
    let status = cluster.read_status();
    let nodes = status["nodes"].as_array().unwrap().iter().filter(|node| node["role"] == role);
    nodes.map(|node| node["id"].as_u64().unwrap()).collect()
}

/// Kills `hosts`, and waits until every cell has five active voters without them.
pub(crate) fn lose_voters(cluster: &TestCluster, hosts: &[u32]) {
    cluster.kill_nodes(&Vec::from_iter(hosts.iter().copied().map(NodeId))).unwrap();
    wait_until(|| {
        let status = cluster.read_status();
        list_field(&status["cells"], "active_replica_count").iter().all(|count| **count == 5)
    });
}

/// Returns a cluster whose spare 6 has replaced node 5, and whose directory does not know that.
fn heal_behind_directory() -> TestCluster {
    let cluster = TestCluster::start();
    cluster.run_script(&format!("grant plan user:alice editor; {ADD_SPARE}"));
    let manifest = cluster.read_file("manifest");
    lose_voters(&cluster, &[5]);
    cluster.write_file("manifest", manifest);
    cluster
}

/// Returns the first status in which cell 0 has a ready spare. A stall of 1 s suspends its readiness.
pub(crate) fn wait_for_ready_spare(cluster: &TestCluster) -> Value {
    let mut status = Value::Null;
    wait_until(|| {
        status = cluster.read_status();
        status["cells"][0]["ready_spare_count"] == 1
    });
    status
}

pub(crate) fn summarize_replacements(status: &Value) -> Vec<Value> {
    let replacements = status["cells"][0]["replacements"].as_array().unwrap().iter();
    replacements.map(|it| json!([it["retired"], it["successor"], it["reason"]])).collect()
}

#[test]
fn spares_and_gateways_are_added_and_removed() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_json("cluster add-spare --dir . --cell 1").expect_error(2, "between 0 and 0");
    for (command, expected) in [
        ("add-spare --cell 0", json!([6, 0, "c"])),
        ("add-spare", json!([7, null, "c"])),
        ("add-gateway --zone b", json!([8, null, "b"])),
    ] {
        let report = cluster.run_successfully(&format!("cluster {command} --dir ."));
        assert_eq!(json!([report["id"], report["cell"], report["zone"]]), expected);
    }
    let status = wait_for_ready_spare(&cluster);
    assert_eq!(list_field(&status["nodes"], "role")[5..], ["spare", "spare", "gateway"]);
    assert_eq!(list_field(&status["nodes"], "state"), ["active"; 8]);
    for name in ["data", "signing.key", "identities"] {
        assert!(!cluster.node_directory(NodeId(8)).join(name).exists(), "{name}");
    }
    cluster.run_script("cluster restart --dir .; cluster up --dir .; grant plan user:alice editor");

    for (role, node) in [("spare", 1), ("spare", 8), ("gateway", 6), ("learner", 7), ("spare", 9)] {
        let output = cluster.run_json(&format!("cluster remove-{role} --dir . --node {node}"));
        output.expect_error(2, &format!("not a {role}"));
    }
    for (role, node) in [("spare", 6), ("spare", 7), ("gateway", 8), ("gateway", 8)] {
        cluster.run_successfully(&format!("cluster remove-{role} --dir . --node {node}"));
        assert_eq!(cluster.find_pid(NodeId(node)).unwrap(), None);
        assert!(!cluster.node_directory(NodeId(node)).join("identities").exists());
    }
    // The cell remembers the ids for a directory that has lost its copy.
    fs::remove_file(cluster.path().join("hosts")).unwrap();
    assert_eq!(cluster.run_successfully("cluster add-gateway --dir .")["id"], 9);
    cluster.run_script("audit");
}

#[test]
fn start_of_a_spare_does_not_end_before_it_can_copy_its_cell() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_successfully("cluster add-spare --dir . --cell 0");
    let (voters, spares) = ([1, 2, 3, 4, 5].map(NodeId), [NodeId(6)]);
    cluster.kill_nodes(&[&voters[..], &spares].concat()).unwrap();
    let result = cluster.start_hosts(&spares, cluster.launcher(), Duration::from_secs(3));
    assert!(matches!(result, Err(ClusterError::Timeout { .. })), "{result:?}");
    cluster.start_stopped_nodes().unwrap();
    wait_for_ready_spare(&cluster);
}

#[test]
fn gateway_is_added_while_a_zone_and_a_whole_cell_are_down() {
    let options = InitOptions { node_count: 10, shard_count: 2, ..InitOptions::default() };
    let cluster = TestCluster::start_with_options(options);
    cluster.kill_nodes(&[1, 2, 3, 4, 5, 10].map(NodeId)).unwrap();
    let report = cluster.run_successfully("cluster add-gateway --dir .");
    assert_eq!(json!([report["id"], report["skipped_cells"]]), json!([12, [0]]));
    cluster.run_script("cluster up --dir .; cluster upgrade --dir .");
    cluster.kill_nodes(&[6, 7, 8, 9, 10].map(NodeId)).unwrap();
    fs::remove_file(cluster.path().join("hosts")).unwrap();
    assert_eq!(list_hosts_of_role(&cluster, "gateway"), [12]);
}

#[test]
fn removal_of_an_empty_spare_fails_until_every_cell_has_it() {
    let options = InitOptions { node_count: 10, shard_count: 2, ..InitOptions::default() };
    let cluster = TestCluster::start_with_options(options);
    let id = cluster.run_successfully("cluster add-spare --dir .")["id"].clone();
    // Without a quorum, the cell cannot claim the spare.
    cluster.kill_nodes(&[1, 2, 3, 4, 5].map(NodeId)).unwrap();
    let command = format!("cluster remove-spare --dir . --node {id}");
    cluster.run_json(&command).expect_error(3, "cells [0] have no quorum");
    cluster.run_script("cluster up --dir .");
    assert_eq!(cluster.run_successfully(&command)["skipped_cells"], json!([]));
}

#[test]
fn status_says_who_replaced_whom_and_what_the_cell_survives() {
    let cluster = heal_behind_directory();
    let status = cluster.read_status();
    assert_eq!(summarize_replacements(&status), [json!([5, 6, "silent"])]);
    assert_eq!(status["cells"][0]["replacements"][0]["has_unconfirmed_key"], true);
    let text = cluster.run_command("cluster status --dir .").expect_code(0).stdout;
    assert!(text.contains("node 6 replaced node 5 (silent)"), "{text}");
    assert!(text.contains("survives the loss of any zone; spares: 0 of 1 ready"), "{text}");
    cluster.run_json("cluster remove-spare --dir . --node 6").expect_error(2, "a voter of cell 0");

    cluster.run_script("cluster up --dir .");
    let status = cluster.read_status();
    assert_eq!(status["cells"][0]["replacements"][0]["has_unconfirmed_key"], false);
    wait_for_ready_spare(&cluster);
    cluster.run_script("cluster remove-spare --dir . --node 5");
    cluster.kill_node(NodeId(6)).unwrap();
    assert_eq!(cluster.read_status()["cells"][0]["critical_zones"], json!(["a", "b"]));
}

/// Expects a check through `coordinator` to take one request, with a copy of the files in `old`.
/// Returns the client and that copy. A stall causes a retry, so it tries up to three new clients.
async fn check_in_one_request(cluster: &TestCluster, coordinator: u32) -> (Client, PathBuf) {
    for attempt in 0..3 {
        let directory = cluster.path().join(format!("old-{attempt}"));
        copy_directory(&cluster.path().join("old"), &directory);
        let config = ClientConfig::load(directory.join("client.toml")).unwrap();
        let options = ClientOptions { timeout: TIMEOUT, coordinator: Some(NodeId(coordinator)) };
        let client = open_client(config, options).await;
        let document = Identifier::parse("document", "plan").unwrap();
        client.check(&document, &Principal::Anyone).await.unwrap();
        if client.statistics().request_count == 1 {
            return (client, directory);
        }
    }
    panic!("the request_count of no client is 1");
}

#[tokio::test]
async fn commands_and_clients_follow_a_host_through_its_identities() {
    let cluster = heal_behind_directory();
    copy_directory(&cluster.path().join("clients/reader"), &cluster.path().join("old"));
    cluster.run_script("cluster up --dir .");
    lose_voters(&cluster, &[6]);
    assert_eq!(cluster.read_status()["nodes"][4]["member_id"], 1_000_005);
    assert_eq!(cluster.check_access("plan user:alice --node 5"), "editor");
    check_in_one_request(&cluster, 5).await;
    let files =
        cluster.run_command("cluster renew-certificates --dir . --node 5").expect_code(0).stdout;
    assert!(
        files.contains("identities/1000005/tls.pem") && files.contains("identities/8000005"),
        "{files}"
    );
    assert!(!cluster.path().join("nodes/5/tls.pem").exists());
    cluster.run_script("cluster up --dir .; cluster restart --dir .");

    // The cell has replaced host 6 by itself, so only its identities remain to be removed.
    assert_eq!(cluster.run_successfully("cluster replace --dir . --node 6")["id"], 5);
    assert_eq!(cluster.run_successfully("cluster replace --dir . --node 5")["id"], 7);
    let status = cluster.read_status();
    assert_eq!(list_field(&status["nodes"], "id"), [1, 2, 3, 4, 7]);
    let expected = [json!([5, 6, "silent"]), json!([6, 5, "silent"]), json!([5, 7, "operator"])];
    assert_eq!(summarize_replacements(&status), expected);
    assert!((5..=6).all(|host| !cluster.path().join(format!("nodes/{host}/identities")).exists()));
}

#[test]
fn retired_voter_never_looks_stopped_while_it_becomes_a_spare() {
    let (cluster, host) = (heal_behind_directory(), NodeId(5));
    cluster.start_node(host).unwrap();
    let pid = cluster.find_pid(host).unwrap();
    std::thread::scope(|scope| {
        let waiter = scope.spawn(|| wait_for_ready_spare(&cluster));
        while !waiter.is_finished() {
            assert_eq!(cluster.find_pid(host).unwrap(), pid);
            std::thread::sleep(Duration::from_micros(200));
        }
    });
}

#[test]
fn cell_is_added_after_a_healing_and_both_cells_heal_afterward() {
    let cluster = heal_behind_directory();
    cluster.run_script("cluster add-spare --dir .; cluster add-gateway --dir .");
    cluster.begin_move(None, TIMEOUT).unwrap();
    assert_eq!(cluster.read_status()["cells"][0]["is_held"], true);
    cluster.run_script("cluster add-cell --dir .; cluster up --dir .");
    assert_eq!(list_field(&cluster.read_status()["cells"], "is_held"), [false; 2]);
    lose_voters(&cluster, &[6, 9]);
    assert_eq!(list_hosts_of_role(&cluster, "spare"), [6, 9]);
    let metrics = fetch_endpoint(&cluster, NodeId(7), "/metrics").unwrap().1;
    assert!(metrics.contains("freshledger_replica_active{cell=\"1\",shard=\"2\"} 1"), "{metrics}");
    assert_eq!(cluster.check_access("plan user:alice"), "editor");
    cluster.run_script("audit");
}

#[test]
fn directory_finishes_the_move_that_a_lost_one_has_committed() {
    let cluster = TestCluster::start();
    let files = ["manifest", "hosts"].map(|name| (name, cluster.read_file(name)));
    cluster.begin_move(None, TIMEOUT).unwrap();
    cluster.start_stopped_nodes().unwrap();
    cluster.hand_over_shards(TIMEOUT).unwrap();
    files.iter().for_each(|(name, contents)| cluster.write_file(name, contents));
    cluster.run_json("cluster add-cell --dir . --cancel").expect_error(2, "a handover is final");
    assert_eq!(cluster.run_successfully("cluster add-cell --dir .")["cell"], 1);
    assert_eq!(list_field(&cluster.read_status()["cells"], "is_held"), [false; 2]);
}

#[test]
fn cell_with_three_voters_in_a_zone_is_grown_and_restored() {
    let cluster = TestCluster::start();
    cluster.run_script(&format!("grant plan user:alice editor; {ADD_SPARE} --zone a"));
    lose_voters(&cluster, &[5]);
    cluster.run_script("cluster remove-spare --dir . --node 5");
    assert_eq!(cluster.read_status()["cells"][0]["critical_zones"], json!(["a"]));
    cluster.run_script(&format!("cluster add-cell --dir .; {BACKUP}"));
    lose_all_disks(&cluster);
    restore_and_start(&cluster);
    assert_eq!(cluster.check_access("plan user:alice"), "editor");
}

#[test]
fn restore_continues_links_that_its_backup_lacks_and_keeps_the_spares() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script(&format!("grant plan user:alice editor; {BACKUP}; {ADD_SPARE}"));
    let manifest = cluster.read_file("manifest");
    lose_voters(&cluster, &[5]);
    lose_all_disks(&cluster);
    cluster.write_file("manifest", manifest);
    restore_and_start(&cluster);
    assert_eq!(list_hosts_of_role(&cluster, "voter"), [7, 8, 9, 10, 11]);
    assert_eq!(list_hosts_of_role(&cluster, "spare"), [5]);
    assert!(!cluster.path().join("nodes/6/identities").exists());
    lose_voters(&cluster, &[11]);
    assert_eq!(cluster.check_access("plan user:alice --config reader.toml --node 5"), "editor");
    cluster.run_script("audit --config reader.toml");
}

#[test]
fn backup_with_links_is_rehearsed_without_the_hosts_of_the_original() {
    let cluster = heal_behind_directory();
    cluster.run_script(&format!("cluster remove-spare --dir . --node 5; {ADD_SPARE}; {BACKUP}"));
    let (ports, directory) = (PortReservation::new(30).unwrap(), tempfile::tempdir().unwrap());
    let (path, base_port) = (directory.path().display(), ports.base_port());
    let command =
        format!("cluster restore --dir . --from backup --rehearse {path} --base-port {base_port}");
    cluster.run_command(&command).expect_code(0);
    let rehearsal = TestCluster::adopt(directory, ports);
    rehearsal.run_script(&format!("cluster up --dir .; {ADD_SPARE}"));
    assert_eq!(rehearsal.list_node_ids().unwrap().len(), 6);
    assert_eq!(rehearsal.check_access("plan user:alice"), "editor");
    rehearsal.run_script("audit");
    fs::remove_file(rehearsal.path().join("clients/writer/original-root-key")).unwrap();
    assert_eq!(rehearsal.run_json("audit").expect_json(4)["valid"], false);
}

#[tokio::test]
async fn client_follows_links_in_its_first_request_and_saves_them() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("grant plan user:alice editor; heads");
    copy_directory(&cluster.path().join("clients/writer"), &cluster.path().join("old"));
    cluster.run_script("cluster replace --dir . --node 1; cluster replace --dir . --node 2");

    let (client, directory) = check_in_one_request(&cluster, 3).await;
    client.flush().await.unwrap();
    let saved_manifest = fs::read_to_string(directory.join("manifest")).unwrap();
    assert_eq!(saved_manifest, client.manifest().signed().to_text() + "\n");
    let heads = load_cursor(&directory.join("heads"), &cluster.root_key()).unwrap();
    assert_eq!(heads.manifest().signed().get_links().len(), 2);

    let saved = cluster.run_successfully("check plan user:alice --save-proof proof");
    cluster.run_successfully(&format!("verify proof --nonce {}", saved["nonce"].as_str().unwrap()));
}
