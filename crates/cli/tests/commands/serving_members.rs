//! Status, `/ready` and `cluster restart` count only the members that can serve.

use std::net::SocketAddr;
use std::process::Command;

use freshledger_cluster::{InitOptions, PortReservation};
use freshledger_protocol::NodeId;
use serde_json::json;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;

use crate::raw_connection::fetch_endpoint;
use crate::support::{
    Output, TIMEOUT, TestCluster, build_command, collect_output, compile_library, list_field,
    wait_until,
};

/// Forwards connections from the first address of each route to its second, until it is dropped.
fn start_forwarding(routes: &[(SocketAddr, SocketAddr)]) -> Runtime {
    let runtime = Runtime::new().unwrap();
    for &(address, upstream_address) in routes {
        let listener = runtime.block_on(TcpListener::bind(address)).unwrap();
        runtime.spawn(async move {
            while let Ok((mut stream, _)) = listener.accept().await {
                tokio::spawn(async move {
                    let mut upstream = TcpStream::connect(upstream_address).await?;
                    [&stream, &upstream].iter().try_for_each(|it| it.set_nodelay(true))?;
                    tokio::io::copy_bidirectional(&mut stream, &mut upstream).await
                });
            }
        });
    }
    runtime
}

/// Runs `cluster restart`, and asserts that it gives up without restarting a node.
#[track_caller]
fn expect_no_restart(cluster: &TestCluster) -> Output {
    let mut command =
        build_command(cluster.path(), "cluster restart --dir . --timeout 1s --command");
    let output = collect_output(command.arg("touch restarted"));
    assert!(!cluster.path().join("restarted").exists(), "{output:?}");
    output.expect_code(3)
}

fn fetch_readiness(cluster: &TestCluster, node: u32) -> u16 {
    fetch_endpoint(cluster, NodeId(node), "/ready").unwrap().0
}

#[test]
fn members_that_hear_no_peer_are_not_ready_and_block_a_restart() {
    let cluster = TestCluster::create(InitOptions { shard_count: 1, ..InitOptions::default() });
    let ports = PortReservation::new(2).unwrap();
    let routes = Vec::from_iter([4, 5].into_iter().zip(ports.base_port()..).map(|(node, port)| {
        let address = cluster.load_node_config(NodeId(node)).unwrap().peer_listen_address;
        let (path, upstream) =
            (format!("nodes/{node}/node.toml"), SocketAddr::new(address.ip(), port));
        let config = cluster.read_file(&path).replace(&address.to_string(), &upstream.to_string());
        cluster.write_file(&path, config);
        (address, upstream)
    }));
    let forwarding = start_forwarding(&routes);
    cluster.start_stopped_nodes().unwrap();
    drop(forwarding);

    wait_until(|| {
        cluster.get_status().unwrap().nodes[3].replicas.iter().any(|it| it.leader.is_none())
    });
    expect_no_restart(&cluster);
    let expected = ["active", "active", "active", "isolated", "isolated"];
    wait_until(|| {
        let status = cluster.read_status();
        let cell = &status["cells"][0];
        list_field(&status["nodes"], "state") == expected
            && json!([cell["active_replica_count"], cell["tolerated_failure_count"]])
                == json!([3, 0])
    });
    assert_eq!(fetch_readiness(&cluster, 4), 503);

    let _forwarding = start_forwarding(&routes);
    wait_until(|| fetch_readiness(&cluster, 4) == 200);
    cluster.run_successfully("cluster restart --dir .");
}

#[test]
fn member_with_a_hung_disk_blocks_a_restart() {
    let (cluster, node) = (TestCluster::start_one_shard(), NodeId(5));
    let library = compile_library(&cluster, "hung_sync");
    cluster.kill_node(node).unwrap();
    let preload_library = |command: &mut Command| {
        command.env("LD_PRELOAD", &library).env("HUNG_SYNC_FILE", cluster.path().join("hung"));
    };
    cluster.start_nodes(&[node], cluster.launcher(), preload_library).unwrap();
    cluster.wait_until_active(TIMEOUT).unwrap();
    cluster.write_file("hung", "");
    cluster.run_successfully("grant plan user:alice editor --node 1");
    wait_until(|| cluster.get_status().unwrap().nodes[4].details.is_disk_hung());
    expect_no_restart(&cluster);
    std::fs::remove_file(cluster.path().join("hung")).unwrap();
}

#[test]
fn restart_checks_the_cell_of_a_learner_and_includes_a_copying_cell() {
    let cluster = TestCluster::start();
    cluster.run_successfully("cluster add-learner --dir . --cell 0");
    cluster.pause_node(NodeId(5)).unwrap();
    expect_no_restart(&cluster).expect_error(3, "node 5 is paused");
    cluster.resume_node(NodeId(5)).unwrap();
    cluster.wait_until_active(TIMEOUT).unwrap();

    let old_manifest = cluster.read_file("manifest");
    cluster.begin_move(None, TIMEOUT).unwrap();
    cluster.start_stopped_nodes().unwrap();
    let report = cluster.run_successfully("cluster restart --dir .");
    assert_eq!(report["restarted"], json!([6, 1, 2, 3, 4, 5, 7, 8, 9, 10, 11]));
    // An outdated directory must not omit the new cell.
    cluster.write_file("manifest", old_manifest);
    assert_eq!(cluster.run_successfully("cluster restart --dir ."), report);
}
