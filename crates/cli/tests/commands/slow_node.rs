//! What an operator sees of a node whose disk hangs.

use std::process::Command;

use freshledger_protocol::NodeId;

use crate::raw_connection::fetch_node_metric;
use crate::support::{TestCluster, compile_library, wait_until};

#[test]
fn node_with_a_hung_disk_is_named_loses_its_shard_and_counts_as_failed() {
    let (cluster, node) = (TestCluster::start_one_shard(), NodeId(1));
    let (library, flag_path) =
        (compile_library(&cluster, "hung_sync"), cluster.path().join("hung"));
    cluster.kill_nodes(&[node]).unwrap();
    let preload_library = |command: &mut Command| {
        command.env("LD_PRELOAD", &library).env("HUNG_SYNC_FILE", &flag_path);
    };
    cluster.start_nodes(&[node], cluster.launcher(), preload_library).unwrap();
    let wait_for_status = |tolerated_count: u64, is_leader: bool| {
        wait_until(|| {
            let status = cluster.read_status();
            status["cells"][0]["tolerated_failure_count"] == tolerated_count
                && (status["shards"][0]["leader"] == 1) == is_leader
        })
    };
    wait_for_status(2, true);

    cluster.write_file("hung", "");
    cluster.run_script("grant plan user:alice editor --node 2");
    wait_for_status(1, false);
    wait_until(|| cluster.read_status()["nodes"][0]["slow"]["cause"] == "disk_sync");
    wait_until(|| fetch_node_metric(&cluster, node, r#"slow{cause="disk_sync"}"#) == Some(1));
    let text = cluster.run_command("cluster status --dir .").stdout;
    assert!(text.contains("node 1: its disk has not answered for "), "{text}");

    std::fs::remove_file(&flag_path).unwrap();
    wait_for_status(2, true);
}
