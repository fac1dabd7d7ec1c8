//! A cluster whose members have names, with a resolver that is slow or fails.

use std::fs;
use std::process::Command;

use freshledger_cluster::PortReservation;

use crate::support::{
    TIMEOUT, TestCluster, build_command, collect_output, compile_library, list_field, run_command,
};

fn create_cluster_with_names() -> TestCluster {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortReservation::new(15).unwrap());
    let nodes = ["a", "a", "b", "b", "c"].into_iter().zip((ports.base_port()..).step_by(3));
    let topology: String = nodes
        .map(|(zone, port)| format!("[[nodes]]\naddress = 'localhost:{port}'\nzone = '{zone}'\n"))
        .collect();
    fs::write(directory.path().join("topology"), topology).unwrap();
    run_command(directory.path(), "cluster init --dir . --shards 1 --topology topology")
        .expect_code(0);
    TestCluster::adopt(directory, ports)
}

#[test]
fn nodes_and_commands_work_with_default_timeouts_when_every_lookup_takes_five_seconds() {
    let cluster = create_cluster_with_names();
    let library_path = compile_library(&cluster, "slow_lookup");
    let preload_library = |command: &mut Command| _ = command.env("LD_PRELOAD", &library_path);
    let build_preloaded_command = |arguments| {
        let mut command = build_command(cluster.path(), arguments);
        preload_library(&mut command);
        command
    };
    let nodes = cluster.list_node_ids().unwrap();
    cluster.start_nodes(&nodes, cluster.launcher(), preload_library).unwrap();
    cluster.wait_until_active(TIMEOUT).unwrap();

    let [grant, heads, status] = std::thread::scope(|scope| {
        ["grant document user:alice viewer", "heads --node 5", "cluster status --dir . --json"]
            .map(build_preloaded_command)
            .map(|mut command| scope.spawn(move || collect_output(&mut command)))
            .map(|thread| thread.join().unwrap())
    });
    grant.expect_code(0);
    heads.expect_code(0);
    assert_eq!(list_field(&status.expect_json(0)["nodes"], "state"), ["active"; 5]);
    assert_eq!(cluster.check_access("document user:alice"), "viewer");
    collect_output(build_preloaded_command("heads --timeout 2s").env("LOOKUP_FAILS", "1"))
        .expect_error(3, "the DNS lookup failed");
}
