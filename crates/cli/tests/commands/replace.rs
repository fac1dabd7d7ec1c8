//! `cluster replace`, and clients that are restored after it.

use std::fs;
use std::net::TcpListener;
use std::process::Stdio;
use std::time::Duration;

use freshledger_cluster::{InitOptions, PortReservation, SuccessorOptions, Watchdog};
use freshledger_protocol::{NodeId, SignedManifest};
use freshledger_transport::TextFile;
use serde_json::json;

use crate::support::{
    TIMEOUT, TestCluster, build_command, copy_directory, list_field, run_command, wait_until,
};

#[tokio::test]
async fn replacement_under_load_fails_no_request() {
    let settings = "[clients]\nthread_count = 2".parse().unwrap();
    let options =
        InitOptions { node_count: 10, shard_count: 4, settings, ..InitOptions::default() };
    let cluster = TestCluster::start_with_options(options);
    assert_eq!(cluster.run_under_load("cluster replace --dir . --node 2").await["id"], 11);

    let nodes = &cluster.read_status()["nodes"];
    assert_eq!(list_field(nodes, "id"), [1, 3, 4, 5, 6, 7, 8, 9, 10, 11]);
    let has_link = |node: &&serde_json::Value| {
        let path = cluster.path().join(format!("nodes/{node}/manifest"));
        SignedManifest::load(&path).unwrap().get_links().len() == 1
    };
    assert!(list_field(nodes, "id").iter().all(has_link));
    assert_eq!(
        json!([nodes[9]["cell"], nodes[9]["zone"], nodes[9]["state"]]),
        json!([0, "a", "active"])
    );
    assert!(cluster.read_file("nodes/11/node.toml").contains("thread_count = 2"));
    assert_eq!(cluster.find_pid(NodeId(2)).unwrap(), None);
    assert!(!cluster.path().join("nodes/2/signing.key").exists());
    assert_eq!(cluster.run_successfully("cluster replace --dir . --node 2")["id"], 11);
}

#[test]
fn lost_zone_is_replaced_and_a_key_rotates_at_its_address() {
    let cluster = TestCluster::start();
    cluster.run_successfully("grant plan user:alice editor");
    cluster.kill_nodes(&[NodeId(1), NodeId(2)]).unwrap();
    fs::remove_dir_all(cluster.node_directory(NodeId(1))).unwrap();
    cluster.run_successfully("cluster replace --dir . --node 1");
    cluster.run_successfully("cluster replace --dir . --node 2");
    let address = cluster.load_node_config(NodeId(3)).unwrap().listen_address.to_string();
    let report =
        cluster.run_successfully(&format!("cluster replace --dir . --node 3 --address {address}"));
    assert_eq!(report["address"], address);
    cluster.kill_nodes(&[NodeId(4), NodeId(5)]).unwrap();
    assert_eq!(cluster.check_access("plan user:alice --node 8"), "editor");
    cluster.run_successfully("revoke plan user:alice");
}

#[test]
fn refused_replacement_changes_nothing() {
    let cluster = TestCluster::start();
    let manifest = cluster.read_file("manifest");
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    cluster.kill_node(NodeId(5)).unwrap();
    let stopped_address = cluster.load_node_config(NodeId(5)).unwrap().metrics_listen_address;
    for (options, expected) in [
        ("--node 9", "not a member"),
        ("--node 5 --zone a", "majority"),
        ("--node 5 --zone A", "differ only in case"),
        ("--node 5 --address nowhere", "HOST:PORT"),
        (&format!("--node 1 --address {stopped_address}"), "in use"),
        (&format!("--node 5 --address {}", listener.local_addr().unwrap()), "in use"),
    ] {
        cluster.run_json(&format!("cluster replace --dir . {options}")).expect_error(2, expected);
    }
    cluster.kill_node(NodeId(4)).unwrap();
    cluster.run_json("cluster replace --dir . --node 1").expect_error(3, "a replacement needs 3");
    assert_eq!(cluster.read_file("manifest"), manifest);
    assert!(
        !cluster.path().join("manifest.next").exists() && !cluster.path().join("nodes/6").exists()
    );
}

#[test]
fn replacement_waits_for_peers_that_stall_briefly() {
    let (cluster, stalled_nodes) = (TestCluster::start_one_shard(), [4, 5].map(NodeId));
    stalled_nodes.iter().for_each(|node| cluster.pause_node(*node).unwrap());
    let mut command = build_command(cluster.path(), "cluster replace --dir . --node 1");
    let mut child = command.stdout(Stdio::null()).spawn().unwrap();
    std::thread::sleep(Duration::from_secs(1));
    stalled_nodes.iter().for_each(|node| cluster.resume_node(*node).unwrap());
    assert_eq!(child.wait().unwrap().code(), Some(0));
}

#[test]
fn replacement_resumes_after_each_step() {
    let cluster = TestCluster::start();
    let old_manifest = cluster.read_file("manifest");
    let replace = |node: u32| cluster.run_json(&format!("cluster replace --dir . --node {node}"));

    // This is the directory after a crash between the cell's decision and its answer.
    cluster.begin_replacement(NodeId(1), &SuccessorOptions::default(), TIMEOUT).unwrap();
    let new_manifest = cluster.load_manifest().unwrap();
    cluster.write_file("manifest", &old_manifest);
    cluster.write_file("nodes/6/manifest", &old_manifest);
    assert_eq!(replace(1).expect_json(0)["id"], 6);
    assert_eq!(cluster.load_manifest().unwrap(), new_manifest);

    for (node, last_file) in
        [(2, "nodes/7/tls.pem"), (3, "nodes/8/predecessor"), (4, "nodes/9/data")]
    {
        let mut command =
            build_command(cluster.path(), &format!("cluster replace --dir . --node {node}"));
        let mut child = command.stdout(Stdio::null()).spawn().unwrap();
        let has_file = || cluster.path().join(last_file).exists();
        wait_until(|| has_file() || child.try_wait().unwrap().is_some());
        assert!(has_file(), "the replacement of node {node} ended before it wrote {last_file}");
        child.kill().and_then(|()| child.wait()).unwrap();
        assert_eq!(replace(node).expect_json(0)["id"], node + 5);
    }
    assert_eq!(cluster.read_status()["cells"][0]["epoch"], 5);
    cluster.run_successfully("grant plan user:alice editor --node 9");
}

#[test]
fn three_running_retired_nodes_cannot_certify() {
    let cluster = TestCluster::start();
    cluster.run_successfully("grant plan user:alice editor");
    let [writer, backup, restored] =
        ["clients/writer", "backup", "restored"].map(|it| cluster.path().join(it));
    copy_directory(&writer, &backup);
    // Paused nodes do not learn that they are retired.
    for node in [1, 2, 3].map(NodeId) {
        cluster.pause_node(node).unwrap();
        let successor =
            cluster.begin_replacement(node, &SuccessorOptions::default(), TIMEOUT).unwrap();
        cluster.activate_successor(&successor, cluster.launcher(), TIMEOUT).unwrap();
    }
    cluster.run_successfully("revoke plan user:alice");
    cluster.kill_nodes(&cluster.list_node_ids().unwrap()).unwrap();
    (1..=3).for_each(|node| cluster.resume_node(NodeId(node)).unwrap());
    for node in 1..=3 {
        copy_directory(&backup, &restored);
        let check = format!(
            "check plan user:alice --config restored/client.toml --timeout 1s --node {node}"
        );
        assert_eq!(cluster.run_command(&check).expect_code(3).stdout, "");
        assert!(cluster.find_pid(NodeId(node)).unwrap().is_some());
    }
    cluster.start_stopped_nodes().unwrap();
    copy_directory(&backup, &restored);
    assert_eq!(cluster.check_access("plan user:alice --config restored/client.toml"), "denied");
}

#[test]
fn client_restores_after_members_certificates_and_credentials_have_rotated() {
    let cluster = TestCluster::start();
    cluster.run_successfully("grant plan user:alice editor");
    cluster.run_successfully("heads");
    copy_directory(&cluster.path().join("clients/writer"), &cluster.path().join("backup"));

    cluster.run_command("credential issue admin-2 --role admin --default --dir .").expect_code(0);
    cluster.run_command("credential issue writer-2 --role writer --default --dir .").expect_code(0);
    cluster.run_successfully("credential revoke admin --dir .");
    for node in 1..=5 {
        cluster.run_successfully(&format!("cluster replace --dir . --node {node}"));
    }
    cluster.run_command("cluster renew-certificates --dir .").expect_code(0);
    cluster.run_successfully("cluster restart --dir .");
    cluster.run_successfully("revoke plan user:alice");

    // Every address in the backup's manifest is unreachable, so only a seed leads to the cluster.
    let check = "plan user:alice --config backup/client.toml";
    cluster.run_command(&format!("check {check} --timeout 200ms")).expect_code(3);
    let port = cluster.load_node_config(NodeId(10)).unwrap().listen_address.port();
    let config = cluster.read_file("backup/client.toml");
    cluster.write_file("backup/client.toml", format!("{config}seeds = ['localhost:{port}']"));
    assert_eq!(cluster.check_access(check), "denied");

    // The old credential overlaps with the new one until the backup horizon has passed.
    cluster.run_successfully("credential revoke writer --dir .");
    cluster.wait_until_unauthorized(&format!("check {check}"));
}

#[test]
fn node_that_runs_from_a_copy_moves_to_the_same_port_of_another_loopback_address() {
    let cluster = TestCluster::create(InitOptions { shard_count: 1, ..InitOptions::default() });
    // `TestCluster` stops only the nodes of its own directory, so a watchdog ends this one.
    let host = tempfile::tempdir().unwrap();
    let watchdog = Watchdog::spawn(host.path(), host.path()).unwrap();
    copy_directory(&cluster.node_directory(NodeId(1)), &host.path().join("node"));
    let mut command = build_command(host.path(), "node --config node/node.toml");
    watchdog.attach_command(&mut command).unwrap();
    let mut child = command.stderr(Stdio::null()).spawn().unwrap();
    (2..=5).for_each(|node| cluster.start_node(NodeId(node)).unwrap());
    wait_until(|| list_field(&cluster.read_status()["nodes"], "state") == ["active"; 5]);

    let port = cluster.load_node_config(NodeId(1)).unwrap().listen_address.port();
    let arguments = format!("cluster replace --dir . --node 1 --address 127.0.0.2:{port}");
    let output = cluster.run_command(&format!("{arguments} --timeout 2m")).expect_code(0);
    assert!(output.stdout.contains("On the host of node 1: stop it"), "{output:?}");
    cluster.run_successfully("grant plan user:alice editor --node 6");
    child.kill().and_then(|()| child.wait()).unwrap();
}

#[test]
fn successor_cannot_give_a_real_host_a_majority() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortReservation::new(15).unwrap());
    // No node runs, and a command contacts only the client addresses, which are on loopback.
    let nodes = [1, 1, 2, 3, 4].into_iter().zip(ports.base_port()..).map(|(host, port)| {
        format!(
            "[[nodes]]\naddress = '127.0.0.1:{port}'\npeer_address = '192.0.2.{host}:{port}'\n\
             zone = '{port}'\n"
        )
    });
    let path = directory.path();
    std::fs::write(path.join("topology"), String::from_iter(nodes)).unwrap();
    run_command(path, "cluster init --dir . --topology topology").expect_code(0);
    let replace_node = |node: u32| {
        let options = format!("--node {node} --peer-address [::ffff:192.0.2.1]:7401");
        run_command(path, &format!("cluster replace --dir . {options}"))
    };
    replace_node(5).expect_error(2, "would hold nodes 1, 2, 6, a majority");
    replace_node(1).expect_error(3, "0 of the cell's other nodes are active");
    assert!(!path.join("nodes/6").exists() && !path.join("manifest.next").exists());
}

#[test]
fn status_of_a_node_that_missed_a_replacement_does_not_name_the_retired_node() {
    let cluster = TestCluster::start_one_shard();
    cluster.kill_node(NodeId(2)).unwrap();
    cluster.run_successfully("cluster replace --dir . --node 1");
    cluster.simulate_power_loss();
    cluster.start_node(NodeId(2)).unwrap();
    let get_awaited_nodes = || cluster.read_status()["nodes"][0]["waiting_for"].clone();
    wait_until(|| get_awaited_nodes() != json!([]));
    assert_eq!(get_awaited_nodes(), json!([3, 4, 5]));
    cluster.start_stopped_nodes().unwrap();
}
