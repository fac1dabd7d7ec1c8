//! A node has stopped only once its last thread has exited, because that thread closes its ports.

use std::process::Command;

use freshledger_cluster::InitOptions;
use freshledger_protocol::NodeId;

use crate::support::{TestCluster, compile_library, wait_until};

#[test]
fn down_waits_for_the_last_thread_of_a_node() {
    let cluster = TestCluster::create(InitOptions { shard_count: 1, ..InitOptions::default() });
    let mut command = Command::new("sleep");
    command.arg("0").env("LD_PRELOAD", compile_library(&cluster, "late_exit"));
    let mut child = command.current_dir(cluster.path()).spawn().unwrap();
    wait_until(|| cluster.find_pid(NodeId(1)).unwrap().is_some());
    cluster.run_command("cluster down --dir .").expect_code(0);
    let has_exited = cluster.path().join("exiting").exists();
    assert!(child.wait().unwrap().success());
    assert!(has_exited, "`cluster down` returned while a thread was running");
}
