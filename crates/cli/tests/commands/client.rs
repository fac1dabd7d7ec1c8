//! The client commands.

use std::fs;

use freshledger_client::load_cursor;
use freshledger_cluster::InitOptions;
use freshledger_protocol::NodeId;
use serde_json::json;

use crate::support::{TestCluster, build_command, collect_output};

#[test]
fn document_life_cycle() {
    let cluster = TestCluster::start();
    assert_eq!(cluster.check_access("plan user:alice"), "denied");
    let receipt = cluster.run_successfully("grant plan user:alice editor");
    let check = cluster.run_successfully("check plan user:alice --role editor");
    assert_eq!((&check["shard"], &check["size"]), (&receipt["shard"], &json!(1)));
    assert_eq!(check["nonce"].as_str().unwrap().len(), 64);
    assert_ne!(cluster.run_successfully("check plan user:alice")["nonce"], check["nonce"]);
    assert_eq!(cluster.check_access("plan user:alice --role owner"), "denied");
    assert_eq!(cluster.run_successfully("grant plan user:alice editor")["changed"], false);

    for (command, expected_access, expected_status) in [
        ("trash plan", "trashed", "trashed"),
        ("untrash plan", "editor", "active"),
        ("grant plan anyone viewer", "editor", "active"),
        ("revoke plan user:alice", "viewer", "active"),
        ("delete plan", "deleted", "deleted"),
    ] {
        cluster.run_successfully(command);
        assert_eq!(cluster.check_access("plan user:alice"), expected_access, "{command}");
        assert_eq!(cluster.run_successfully("document-status plan")["status"], expected_status);
    }
    let failure = cluster.run_json("grant plan user:alice owner").expect_json(1);
    assert_eq!([&failure["error"], &failure["rejection"]], ["rejected", "document_deleted"]);
    assert_eq!(cluster.run_successfully("acl plan")["entries"], json!([]));
}

#[test]
fn groups_and_accounts() {
    let cluster = TestCluster::start();
    cluster.run_successfully("grant plan group:staff commenter");
    cluster.run_successfully("group add group:staff user:alice");
    cluster.run_successfully("group add group:staff user:bob");
    assert_eq!(cluster.check_access("plan user:alice"), "commenter");
    assert_eq!(cluster.run_successfully("group check group:staff user:alice")["member"], true);

    cluster.run_successfully("group remove group:staff user:alice");
    assert_eq!(cluster.check_access("plan user:alice"), "denied");
    assert_eq!(
        cluster.run_json("group check group:staff user:alice").expect_json(1)["member"],
        false
    );

    assert_eq!(cluster.run_successfully("account-status user:bob")["status"], "active");
    cluster.run_successfully("delete-account user:bob");
    assert_eq!(cluster.run_successfully("account-status user:bob")["status"], "deleted");
    assert_eq!(cluster.check_access("plan user:bob"), "denied");
    let expected = json!([{ "principal": "user:bob", "is_deleted": true }]);
    assert_eq!(cluster.run_successfully("group list group:staff")["entries"], expected);
}

#[test]
fn link_token_is_never_printed_and_its_hash_only_revokes() {
    let cluster = TestCluster::start();
    cluster.run_successfully("grant plan link:s3cret-0123456789 viewer");
    let check = cluster.run_successfully("check plan link:s3cret-0123456789");
    let acl = cluster.run_successfully("acl plan");
    let mistyped = cluster.run_json("check plan lnk:s3cret").expect_code(2);
    assert!(!format!("{check} {acl} {mistyped:?}").contains("s3cret"));

    assert_eq!(acl["entries"][0]["role"], "viewer");
    let hash = acl["entries"][0]["principal"].as_str().unwrap();
    cluster.run_json(&format!("check plan {hash}")).expect_error(2, "listed hash");
    cluster.run_successfully(&format!("revoke plan {hash}"));
    assert_eq!(cluster.check_access("plan link:s3cret-0123456789"), "denied");
}

#[test]
fn if_version_guards_a_write() {
    let cluster = TestCluster::start();
    cluster.run_successfully("grant plan user:alice viewer --if-version none");
    cluster.run_json("grant plan user:alice owner --if-version none").expect_error(1, "version");
    let version = &cluster.run_successfully("acl plan")["version"];
    cluster.run_successfully(&format!("grant plan user:alice editor --if-version {version}"));
    cluster.run_json(&format!("delete plan --if-version {version}")).expect_error(1, "version");
    assert_eq!(cluster.check_access("plan user:alice"), "editor");
}

#[test]
fn saved_proof_verifies_offline_for_its_nonce_only() {
    let cluster = TestCluster::start();
    cluster.run_successfully("grant plan user:alice editor");
    let allowed = cluster.run_successfully("check plan user:alice --save-proof allowed");
    let denied = cluster.run_json("check plan user:bob --save-proof denied").expect_json(1);
    let [allowed, denied] = [&allowed, &denied].map(|check| check["nonce"].as_str().unwrap());
    cluster.stop_all_nodes().unwrap();

    assert_eq!(
        cluster.run_successfully(&format!("verify allowed --nonce {allowed}"))["role"],
        "editor"
    );
    assert_eq!(
        cluster.run_successfully(&format!("verify denied --nonce {denied}"))["decision"],
        "denied"
    );
    let proof = cluster.read_file("allowed");
    cluster.write_file("altered", proof.replace("plan", "plam"));
    cluster.write_file("truncated", &proof[..proof.len() / 2]);
    for (arguments, expected_code) in [
        (format!("allowed --nonce {denied}"), 4),
        (format!("allowed --nonce {allowed} --root-key {denied}"), 4),
        (format!("altered --nonce {allowed}"), 4),
        (format!("truncated --nonce {allowed}"), 4),
        (format!("missing --nonce {allowed}"), 2),
        ("allowed --nonce 12".to_owned(), 2),
        ("allowed".to_owned(), 2),
    ] {
        cluster.run_command(&format!("verify {arguments}")).expect_code(expected_code);
    }
    let output = cluster.run_command(&format!("verify allowed --nonce {denied}"));
    assert_eq!(output.stderr.matches("does not cover the nonce").count(), 1, "{output:?}");
    assert_eq!(cluster.run_json("verify allowed --nonce 12").expect_json(2)["error"], "bad_input");
}

#[test]
fn heads_are_stored_before_any_output() {
    let cluster = TestCluster::start();
    let config = cluster.load_client_config();
    let sum_sizes = |path: &_| -> u64 {
        load_cursor(path, &config.root_key).unwrap().heads().iter().map(|head| head.size).sum()
    };
    assert_eq!(
        cluster.run_successfully("heads --save cursor")["heads"].as_array().unwrap().len(),
        4
    );
    cluster.run_successfully("grant plan user:alice editor --config admin.toml");
    cluster.read_status();
    assert_eq!(sum_sizes(&config.head_file), 0);

    // The reader of standard output is gone before the command starts.
    let mut command = build_command(cluster.path(), "check plan user:bob --timeout 2m");
    let output = collect_output(command.stdout(std::io::pipe().unwrap().1)).expect_code(1);
    assert_eq!(output.stderr, "");
    assert_eq!((sum_sizes(&config.head_file), sum_sizes(&cluster.path().join("cursor"))), (1, 0));

    cluster.run_json("heads --save clients/writer/heads").expect_error(2, "client's own files");
    cluster.write_file(
        "unwritable.toml",
        cluster.read_file("client.toml").replace("clients/writer/heads", "cursor/heads"),
    );
    let output = cluster.run_command("check plan user:alice --config unwritable.toml --timeout 2m");
    assert_eq!(output.expect_code(2).stdout, "");
}

#[test]
fn output_cannot_replace_a_head_file_that_does_not_exist_yet() {
    let cluster = TestCluster::start_one_shard();
    for command in ["heads --save", "check plan user:alice --save-proof"] {
        let output = cluster.run_json(&format!("{command} clients/writer/heads"));
        output.expect_error(2, "client's own files");
    }
    assert!(!cluster.load_client_config().head_file.exists());
}

#[test]
fn minority_refuses_reads_and_writes() {
    let cluster = TestCluster::start();
    cluster.run_successfully("grant plan user:alice editor");
    cluster.kill_node(NodeId(1)).unwrap();
    assert_eq!(cluster.check_access("plan user:alice --node 2"), "editor");
    cluster
        .run_command("check plan user:alice --node 1 --timeout 200ms")
        .expect_error(3, "unavailable");
    cluster.kill_nodes(&[NodeId(2), NodeId(3)]).unwrap();
    for command in ["check plan user:alice", "acl plan", "heads", "revoke plan user:alice"] {
        assert_eq!(
            cluster.run_command(&format!("{command} --timeout 200ms")).expect_code(3).stdout,
            ""
        );
    }
}

#[test]
fn rollback_of_every_disk_is_detected_and_leaves_evidence() {
    let cluster = TestCluster::create(InitOptions { shard_count: 1, ..InitOptions::default() });
    let (nodes, backup) = (cluster.path().join("nodes"), cluster.path().join("backup"));
    crate::support::copy_directory(&nodes, &backup);
    cluster.start_stopped_nodes().unwrap();
    cluster.run_successfully("delete plan");
    cluster.simulate_power_loss();
    fs::remove_dir_all(&nodes).and_then(|()| fs::rename(&backup, &nodes)).unwrap();
    cluster.start_stopped_nodes().unwrap();

    let output = cluster.run_command("check plan user:alice --timeout 2m");
    assert_eq!(output.expect_error(4, "fork-shard-0-size-1.json").stdout, "");
    let evidence =
        cluster.run_json("verify clients/writer/fork-shard-0-size-1.json").expect_json(4);
    assert_eq!(evidence["evidence"], "reported_rollback");
}

#[test]
fn invalid_input_names_the_field_without_a_running_cluster() {
    let cluster = TestCluster::create(InitOptions::default());
    for (arguments, expected) in [
        (
            &*format!("delete {}", "a".repeat(257)),
            "invalid document: 257 bytes exceed the limit of 256",
        ),
        ("acl a\u{1b}[2J", "invalid document: control character U+001B"),
        ("acl a \u{7}", "unexpected argument"),
        ("grant  user:alice editor", "invalid document: the id is empty"),
        ("grant plan alice editor", "invalid principal"),
        ("grant plan user:alice admin", "invalid role"),
        ("grant plan user:alice", "<ROLE>"),
        ("delete plan --if-version new", "--if-version"),
        ("delete plan --config reader.toml", "credential"),
        ("delete-account group:staff", "invalid principal"),
        ("group add staff user:alice", "invalid group"),
        ("group add group:a anyone", "invalid principal"),
        ("heads --timeout 0s", "above zero"),
        ("heads --node 9", "node"),
        ("heads --config missing.toml", "missing.toml"),
        ("heads --config cluster.toml", "invalid client configuration"),
        ("node --config client.toml", "invalid node configuration"),
    ] {
        let output = cluster.run_command(arguments).expect_error(2, expected);
        assert_eq!(output.stdout, "");
        assert!(!output.stderr.contains(['\u{1b}', '\u{7}']), "{output:?}");
    }
    let mut command = build_command(cluster.path(), "heads");
    collect_output(command.env_remove("FRESHLEDGER_CONFIG")).expect_error(2, "pass --config");
}

#[test]
fn deleted_account_fails_a_group_check() {
    let cluster = TestCluster::start();
    cluster.run_successfully("group add group:staff user:alice");
    cluster.run_successfully("delete-account user:alice");
    let output = cluster.run_json("group check group:staff user:alice");
    assert_eq!(output.expect_json(1)["member"], false);
}
