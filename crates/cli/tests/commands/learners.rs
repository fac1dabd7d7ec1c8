//! Adding, using, promoting and removing learners.

use std::time::Duration;

use freshledger_protocol::NodeId;

use crate::raw_connection::fetch_node_metric;
use crate::records::run_with_shifted_clock;
use crate::support::{
    TIMEOUT, TestCluster, compile_library, copy_directory, list_field, wait_until,
};
use crate::wire_refusals::fetch_node_hints;

fn list_roles(cluster: &TestCluster) -> Vec<String> {
    let status = cluster.read_status();
    list_field(&status["nodes"], "role").iter().map(|role| role.as_str().unwrap().into()).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn learner_is_added_serves_and_is_removed_without_a_failed_call() {
    let (cluster, learner) = (TestCluster::start(), NodeId(6));
    cluster.run_json("cluster add-learner --dir . --cell 1").expect_error(2, "between 0 and 0");
    cluster.run_json("cluster remove-learner --dir . --node 1").expect_error(2, "not a learner");
    cluster.run_successfully("grant plan user:alice editor");
    assert_eq!(cluster.run_under_load("cluster add-learner --dir . --cell 0").await["id"], 6);
    assert_eq!(list_roles(&cluster)[4..], ["voter", "learner"]);
    assert_eq!(cluster.read_status()["cells"][0]["active_replica_count"], 5);
    assert!(!cluster.node_directory(learner).join("signing.key").exists());
    assert_eq!(cluster.check_access("plan user:alice --node 6"), "editor");
    cluster.run_successfully("revoke plan user:alice --node 6");
    assert_eq!(cluster.check_access("plan user:alice --node 1"), "denied");

    compile_library(&cluster, "shifted_clock");
    cluster.run_successfully("grant memo user:ann editor --expires 0s --node 6");
    run_with_shifted_clock(&cluster, -86_400, "check memo user:ann --node 6")
        .expect_error(1, "behind");

    cluster.run_command("credential issue app --role reader --dir .").expect_code(0);
    let check = "check plan user:alice --node 6 --config clients/app/client.toml";
    cluster.run_json(check).expect_code(1);
    cluster.kill_node(learner).unwrap();
    cluster.run_successfully("credential revoke app --dir .");
    cluster.start_node(learner).unwrap();
    assert_eq!(cluster.run_json(check).expect_json(2)["error"], "unauthorized");

    let count_serving = || fetch_node_metric(&cluster, NodeId(1), "learners_serving");
    wait_until(|| count_serving() == Some(1));
    cluster.run_under_load("cluster remove-learner --dir . --node 6").await;
    assert_eq!((list_roles(&cluster).len(), count_serving()), (5, Some(0)));
    assert_eq!(cluster.find_pid(learner).unwrap(), None);
    assert!(!cluster.node_directory(learner).join("tls.pem").exists());
    assert_eq!(cluster.run_successfully("cluster add-learner --dir . --cell 0")["id"], 7);
}

#[tokio::test]
async fn learner_that_hears_only_two_voters_sends_no_hints() {
    let (cluster, learner) = (TestCluster::start_one_shard(), NodeId(6));
    cluster.run_script("grant plan group:staff editor; cluster add-learner --dir . --cell 0");
    let poll = async { while fetch_node_hints(&cluster, learner).await.is_empty() {} };
    tokio::time::timeout(TIMEOUT, poll).await.unwrap();
    (3..=5).for_each(|node| cluster.pause_node(NodeId(node)).unwrap());
    // The duration of a lease.
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(fetch_node_hints(&cluster, learner).await, []);
}

/// Adds learner 6 in the zone of node 1, and returns the command that promotes it.
fn add_promotable_learner(cluster: &TestCluster) -> &'static str {
    cluster.run_successfully("cluster add-learner --dir . --cell 0");
    "cluster replace --dir . --node 1 --learner 6"
}

#[test]
fn promoted_learner_gets_a_new_key_and_copies_no_state() {
    let cluster = TestCluster::start_one_shard();
    let rows =
        String::from_iter((0..2_000).map(|index| format!("plan,user:member-{index},viewer\n")));
    cluster.write_file("grants.csv", format!("document,principal,role\n{rows}"));
    cluster.run_successfully("import grants.csv");
    let command = add_promotable_learner(&cluster);
    cluster
        .run_json("cluster replace --dir . --node 1 --learner 2")
        .expect_error(2, "not a learner");
    let count_copied_bytes =
        |node| fetch_node_metric(&cluster, NodeId(node), "transfer_received_bytes_total").unwrap();
    let first_copy_bytes = count_copied_bytes(6);
    cluster.run_successfully("revoke plan user:member-1");
    assert_eq!(cluster.run_successfully(command)["id"], 7);
    assert!(count_copied_bytes(7) < first_copy_bytes / 10, "of {first_copy_bytes} bytes");
    assert_eq!(list_roles(&cluster), ["voter"; 5]);
    assert!(!cluster.node_directory(NodeId(6)).join("tls.pem").exists());
    assert_eq!(cluster.run_successfully(command)["id"], 7);
    cluster.kill_nodes(&[NodeId(2), NodeId(3)]).unwrap();
    assert_eq!(cluster.check_access("plan user:member-0 --node 7"), "viewer");
    assert_eq!(cluster.check_access("plan user:member-1 --node 7"), "denied");
}

#[test]
fn promoted_learner_with_another_history_does_not_start() {
    let cluster = TestCluster::start_one_shard();
    let copy_voter_disks = |from, to| {
        cluster.simulate_power_loss();
        for directory in (1..=5).map(|node| cluster.node_directory(NodeId(node))) {
            copy_directory(&directory.join(from), &directory.join(to));
        }
        (1..=5).for_each(|node| cluster.start_node(NodeId(node)).unwrap());
    };
    copy_voter_disks("data", "backup");
    // The admin has its own heads, so the writer never sees the history that is then undone.
    cluster.run_successfully("grant plan user:mallory owner --config admin.toml");
    let command = add_promotable_learner(&cluster);
    copy_voter_disks("backup", "data");
    cluster.run_script("grant plan user:alice viewer; grant plan user:bob viewer");
    wait_until(|| cluster.get_status().unwrap().cells[0].active_replica_count == 5);
    let output = cluster.run_json(command);
    assert!(output.stderr.contains("no voter confirms the learner's data"), "{output:?}");
    std::fs::remove_dir_all(cluster.node_directory(NodeId(7)).join("data")).unwrap();
    cluster.run_successfully(command);
    assert_eq!(cluster.check_access("plan user:mallory --node 7"), "denied");
}
