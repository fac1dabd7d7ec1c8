//! A learner that holds writes which its cell has lost.

use std::fs;

use freshledger_protocol::NodeId;

use crate::lost_disks::power_off_hosts;
use crate::raw_connection::{fetch_endpoint, fetch_node_metric};
use crate::support::{TIMEOUT, TestCluster, copy_directory, wait_until};

const LEARNER: NodeId = NodeId(6);
const LOST_WRITE_COUNT: usize = 8;

fn fetch_readiness(cluster: &TestCluster, node: NodeId) -> Option<bool> {
    fetch_endpoint(cluster, node, "/ready").ok().map(|(status, _)| status == 200)
}

fn restart_empty(cluster: &TestCluster, node: NodeId) {
    cluster.kill_node(node).unwrap();
    let config = cluster.load_node_config(node).unwrap();
    fs::remove_dir_all(&config.data_directory).unwrap();
    fs::create_dir(config.data_directory).unwrap();
    cluster.start_node(node).unwrap();
}

/// No client calls the learner after the loss, so no certificate can show it the difference.
#[test]
fn learner_with_lost_writes_is_unready_until_it_is_rebuilt() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_successfully("cluster add-learner --dir . --cell 0");
    cluster.run_command("credential issue lost --role writer --dir .").expect_code(0);
    let voters = [1, 2, 3, 4, 5].map(NodeId);
    let reboot_voters = |source: &str, destination: &str| {
        power_off_hosts(&cluster, &voters);
        for directory in voters.map(|node| cluster.node_directory(node)) {
            copy_directory(&directory.join(source), &directory.join(destination));
        }
        voters.iter().for_each(|node| cluster.start_node(*node).unwrap());
    };
    reboot_voters("data", "old");
    for index in 0..LOST_WRITE_COUNT {
        let options = "--node 6 --config clients/lost/client.toml";
        cluster.run_successfully(&format!("grant plan user:lost-{index} editor {options}"));
    }
    reboot_voters("old", "data");
    wait_until(|| voters.iter().all(|node| fetch_readiness(&cluster, *node) == Some(true)));
    wait_until(|| fetch_readiness(&cluster, LEARNER) == Some(false));

    // The cell's log passes the learner's.
    for index in 0..2 * LOST_WRITE_COUNT {
        cluster.run_successfully(&format!("grant plan user:new-{index} editor --node 1"));
    }
    wait_until(|| fetch_node_metric(&cluster, LEARNER, "diverging_heads_total") > Some(0));
    assert_eq!(fetch_readiness(&cluster, LEARNER), Some(false));

    restart_empty(&cluster, LEARNER);
    cluster.wait_until_active(TIMEOUT).unwrap();
    assert_eq!(cluster.check_access("plan user:lost-0 --node 6"), "denied");
    assert_eq!(cluster.check_access("plan user:new-0 --node 6"), "editor");
}
