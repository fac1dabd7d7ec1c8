//! Cluster commands whose admin credential the nodes refuse.

use freshledger_protocol::NodeId;

use crate::backup::BACKUP;
use crate::support::TestCluster;

/// Each would exit with 3 after its timeout if it took a refusal for an outage.
const CHANGES: [&str; 3] = ["add-learner --cell 0", "replace --node 5", "add-cell"];

fn expect_refusal(cluster: &TestCluster, command: &str, expected_text: &str) {
    let command = format!("cluster {command} --dir .");
    cluster.run_json(&command).expect_error(2, expected_text);
}

#[test]
fn commands_refuse_a_credential_whose_role_is_too_low() {
    let cluster = TestCluster::start();
    cluster.write_file("clients/admin/credential", cluster.read_file("clients/writer/credential"));
    CHANGES.iter().for_each(|command| expect_refusal(&cluster, command, "needs admin"));
}

#[test]
fn commands_refuse_a_revoked_credential_which_can_still_be_replaced() {
    let cluster = TestCluster::start();
    cluster.run_successfully(BACKUP);
    let revoked_config = cluster.read_file("admin.toml");
    cluster.run_command("credential issue admin-2 --role admin --default --dir .").expect_code(0);
    cluster.run_successfully("credential revoke admin --dir .");
    cluster.write_file("admin.toml", revoked_config);
    for node in 1..=5 {
        cluster
            .wait_until_unauthorized(&format!("check a user:a --config admin.toml --node {node}"));
    }
    for command in CHANGES.iter().chain(&["restart"]) {
        expect_refusal(&cluster, command, "is revoked");
    }
    cluster.run_command("cluster status --dir . --json").expect_error(2, "is revoked");

    cluster.stop_node(NodeId(5)).unwrap();
    expect_refusal(&cluster, "up", "is revoked");
    assert!(cluster.find_pid(NodeId(5)).unwrap().is_some());

    // A copy has no processes, like the directory of nodes on other hosts.
    let copy = tempfile::tempdir().unwrap();
    cluster.stop_node(NodeId(5)).unwrap();
    crate::support::copy_directory(cluster.path(), &copy.path().join("cluster"));
    let restore =
        format!("cluster restore --dir {}/cluster --from backup --yes", copy.path().display());
    let output = cluster.run_json(&restore).expect_code(2);
    assert!(!output.stdout.contains("--destroyed"), "{}", output.stdout);

    cluster.run_command("credential issue admin-3 --role admin --default --dir .").expect_code(0);
    cluster.run_successfully("cluster up --dir .");
}
