//! What an operator sees of a node whose clock is wrong.

use std::process::Command;
use std::time::SystemTime;

use freshledger_protocol::NodeId;

use crate::raw_connection::fetch_node_metric;
use crate::support::{TestCluster, wait_until};

const SHIM_SOURCE: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../fault-test/src/injection/clock_shim.c");
const OFFSET_MS: i64 = 3_600_000;

#[test]
fn node_with_a_fast_clock_is_reported_and_stamps_no_leaf_with_it() {
    let (cluster, node) = (TestCluster::start_one_shard(), NodeId(1));
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let [library, offset_file] = ["shim.so", "offset"].map(|name| directory.path().join(name));
    let mut compiler = Command::new("cc");
    compiler.args([SHIM_SOURCE, "-shared", "-fPIC", "-ldl", "-o"]).arg(&library);
    assert!(compiler.status().unwrap().success());
    std::fs::write(&offset_file, OFFSET_MS.to_ne_bytes()).unwrap();
    cluster.kill_nodes(&[node]).unwrap();
    let preload_shim = |command: &mut Command| {
        command.env("LD_PRELOAD", &library).env("FAULT_TEST_CLOCK_FILE", &offset_file);
    };
    cluster.start_nodes(&[node], cluster.launcher(), preload_shim).unwrap();

    wait_until(|| fetch_node_metric(&cluster, node, "clock_skewed") == Some(1));
    assert_eq!(fetch_node_metric(&cluster, node, "accepts_expiries"), Some(0));
    assert_eq!(fetch_node_metric(&cluster, NodeId(2), "clock_skewed"), Some(0));
    wait_until(|| {
        let text = cluster.run_command("cluster status --dir .").stdout;
        text.lines().any(|line| line.starts_with("node 1: its clock is") && line.contains("ahead"))
    });
    wait_until(|| cluster.read_status()["nodes"][0]["clock"]["is_skewed"] == true);

    cluster.run_script("grant plan user:alice editor --node 1; revoke plan user:alice --node 1");
    assert_eq!(cluster.check_access("plan user:alice --node 1"), "denied");
    let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    for entry in cluster.run_successfully("history plan")["entries"].as_array().unwrap() {
        assert!(entry["timestamp_ms"].as_u64().unwrap() <= now_ms + 125, "{entry}");
    }
}
