//! Issuing and revoking credentials.

use std::fs;

use freshledger_protocol::NodeId;

use crate::support::{TestCluster, copy_directory};

#[test]
fn issued_credentials_have_their_role_until_revoked() {
    let cluster = TestCluster::start();
    cluster.run_command("credential issue app --role writer --dir .").expect_code(0);
    cluster.run_command("credential issue auditor --role reader --dir .").expect_code(0);
    fs::rename(cluster.path().join("clients/app"), cluster.path().join("app")).unwrap();
    cluster
        .run_command("credential issue app --role reader --dir .")
        .expect_error(2, "already issued");
    cluster
        .run_command("credential issue ../app --role reader --dir .")
        .expect_error(2, "invalid name");
    cluster.run_command("credential issue other --role owner --dir .").expect_error(2, "--role");

    cluster.run_successfully("grant plan user:alice editor --config app/client.toml");
    assert_eq!(
        cluster.check_access("plan user:alice --config clients/auditor/client.toml"),
        "editor"
    );
    cluster
        .run_json("delete plan --config clients/auditor/client.toml")
        .expect_error(2, "credential");

    cluster.run_json("credential revoke unknown --dir .").expect_error(2, "no credential is named");
    cluster.run_successfully("credential revoke auditor --dir .");
    let listing = cluster.run_successfully("credential list --dir .");
    let credentials = listing["credentials"].as_array().unwrap();
    let statuses: Vec<_> = credentials.iter().map(|credential| &credential["status"]).collect();
    assert_eq!(statuses, ["active", "active", "active", "active", "revoked"]);
    cluster.wait_until_unauthorized("check plan user:alice --config clients/auditor/client.toml");
}

#[test]
fn admin_credential_is_revoked_only_after_its_replacement() {
    let cluster = TestCluster::start();
    cluster
        .run_json("credential revoke admin --dir .")
        .expect_error(2, "admin.toml uses credential 1");
    cluster.run_command("credential issue admin-2 --role admin --default --dir .").expect_code(0);
    cluster.run_successfully("credential revoke 1 --dir .");
    assert_eq!(
        cluster.run_successfully("credential list --dir .")["credentials"][0]["status"],
        "revoked"
    );
}

#[test]
fn revoked_writer_cannot_write_through_a_node_that_was_down_or_rolled_back() {
    let cluster = TestCluster::start();
    let (data, backup) = (cluster.path().join("nodes/2/data"), cluster.path().join("backup"));
    cluster.run_successfully("grant plan user:alice viewer");
    cluster.kill_node(NodeId(2)).unwrap();
    copy_directory(&data, &backup);
    cluster.start_stopped_nodes().unwrap();
    cluster.kill_node(NodeId(1)).unwrap();
    cluster.run_successfully("credential revoke writer --dir .");
    cluster.kill_node(NodeId(2)).unwrap();
    copy_directory(&backup, &data);

    for node in [NodeId(1), NodeId(2)] {
        // The write is already waiting when the node starts, so it arrives before the catch-up.
        let arguments = format!("grant plan user:alice owner --node {node}");
        std::thread::scope(|scope| {
            scope.spawn(|| cluster.run_json(&arguments).expect_error(2, "credential"));
            cluster.start_node(node).unwrap();
        });
    }
    assert_eq!(cluster.check_access("plan user:alice --config reader.toml"), "viewer");
}
