//! Every version opens the files of an earlier version's recovery: a new generation, or fence records
//! and resets, and a partial backup.

use std::path::Path;

use freshledger_cluster::InitOptions;
use freshledger_protocol::{Identifier, NodeId, ObjectKey, Principal};
use serde_json::{Value, json};

use crate::backup::{BACKUP, lose_all_disks};
use crate::backup_cut::PREVIEW;
use crate::fixtures::{Fixtures, pack_cluster, start_cluster};
use crate::lost_disks::{power_off_hosts, recover_cells};
use crate::partial_backup::{SECOND_CELL, copy_disks};
use crate::support::{TIMEOUT, TestCluster, copy_directory, list_field, wait_until};

const FIXTURES: Fixtures = Fixtures("tests/fixtures/recoveries");
/// Each cell has one shard, and the second one is rolled back.
const SHARD_COUNT: u8 = 2;
/// From format 5 on, this file names a document whose folder was deleted before the recovery.
const DELETED_CHILD_FILE: &str = "deleted-child";
const LEAKED_CLIENT: &str = "heads --config clients/leaked/client.toml";

#[test]
fn recoveries_of_all_versions_open_with_their_contents() {
    FIXTURES.check_released(check_fixture);
    // Two copies of one fixture cannot run at once, so this is no test of its own.
    FIXTURES.check_released(recover_before_upgrade);
}

#[test]
fn recovery_fixture_of_this_version_opens_with_its_contents() {
    FIXTURES.check_new(write_fixture, check_fixture);
}

fn recover_before_upgrade(cluster: TestCluster) {
    let ([_, recovered], account) = find_objects();
    for member in &cluster.load_manifest().unwrap().cells[1].members[2..] {
        std::fs::remove_dir_all(cluster.node_directory(member.id).join("data")).unwrap();
    }
    (1..=5).for_each(|node| cluster.start_node(NodeId(node)).unwrap());
    recover_cells(&cluster, "1", "");
    cluster.wait_until_active(TIMEOUT).unwrap();
    for _ in 0..2 {
        assert_eq!(cluster.check_access(&format!("{recovered} user:eve")), "denied");
        assert_eq!(cluster.check_access(&format!("{recovered} {account}")), "denied");
        cluster.run_script("audit; cluster upgrade --dir .");
    }
}

/// Returns a document of each shard, and an account of the first one.
fn find_objects() -> ([String; 2], String) {
    let find_name = |shard: u8, prefix: &str, build_key: fn(&str) -> ObjectKey| {
        let mut names = (0..1_000).map(|index| format!("{prefix}{index}"));
        names.find(|name| build_key(name).compute_shard(SHARD_COUNT).0 == shard).unwrap()
    };
    let build_document_key =
        |name: &str| ObjectKey::for_document(&Identifier::parse("document", name).unwrap());
    let build_account_key =
        |name: &str| ObjectKey::for_account(&name.parse::<Principal>().unwrap());
    let documents = [0, 1].map(|shard| find_name(shard, "document-", build_document_key));
    (documents, find_name(0, "user:", build_account_key))
}

fn wait_until_fenced(cluster: &TestCluster) {
    let is_fenced = |shards: &&Value| **shards == json!([1]);
    wait_until(|| {
        list_field(&cluster.read_status()["nodes"], "fenced_shards")[5..].iter().all(is_fenced)
    });
}

fn write_fixture(path: &Path) {
    let options = InitOptions { node_count: 10, shard_count: SHARD_COUNT, ..Default::default() };
    let cluster = start_cluster(options);
    let ([healthy, recovered], account) = find_objects();
    cluster.run_command("credential issue leaked --role writer --dir .").expect_code(0);
    cluster.run_script(&format!(
        "grant {healthy} user:bob viewer; \
         grant {recovered} user:eve editor; grant {recovered} {account} editor; \
         credential revoke leaked --dir ."
    ));
    cluster.run_script("set-parent child bin; delete bin");
    cluster.write_file(DELETED_CHILD_FILE, "child");
    copy_disks(&cluster, &SECOND_CELL, "data", "old");
    cluster.run_script(&format!("revoke {recovered} user:eve; {BACKUP}"));
    copy_disks(&cluster, &SECOND_CELL, "data", "current");
    copy_disks(&cluster, &SECOND_CELL, "old", "data");
    // Only the discarded history gets this grant.
    cluster.run_script(&format!(
        "delete-account {account} --config admin.toml; \
         grant {recovered} user:discarded viewer --config admin.toml; \
         heads --save discarded.json --config admin.toml"
    ));
    cluster.run_json(&format!("check {recovered} user:eve")).expect_code(4);
    wait_until_fenced(&cluster);

    cluster.run_successfully(&format!("grant {healthy} user:bob owner"));
    assert_eq!(cluster.run_json(BACKUP).expect_json(3)["fenced_shards"], json!([1]));
    power_off_hosts(&cluster, &SECOND_CELL);
    for directory in SECOND_CELL.map(|node| cluster.node_directory(node)) {
        copy_directory(&directory.join("current"), &directory.join("data"));
    }
    recover_cells(&cluster, "1", "");
    cluster.run_successfully(&format!("grant {recovered} user:bob commenter"));
    cluster.kill_nodes(&cluster.list_node_ids().unwrap()).unwrap();
    pack_cluster(&cluster, path, &["ballast", "nodes/*/current", "clients/admin/heads"]);
}

fn check_fixture(cluster: TestCluster) {
    let ([healthy, recovered], account) = find_objects();
    let check_decisions = |expected_role: &str| {
        for (arguments, expected) in [
            (format!("{healthy} user:bob"), "owner"),
            (format!("{recovered} user:bob"), expected_role),
            (format!("{recovered} user:eve"), "denied"),
            (format!("{recovered} {account}"), "denied"),
        ] {
            assert_eq!(cluster.check_access(&arguments), expected, "{arguments}");
        }
        cluster.run_json(LEAKED_CLIENT).expect_error(2, "revoked");
    };
    cluster.start_stopped_nodes().unwrap();
    // The stored reset, or the new keys, keep the discarded history from fencing the cell.
    cluster.run_json("audit discarded.json --config reader.toml").expect_code(4);
    check_decisions("commenter");
    cluster.run_script("audit");
    check_decisions("commenter");
    if let Ok(child) = std::fs::read_to_string(cluster.path().join(DELETED_CHILD_FILE)) {
        let command = format!("check {child} user:bob");
        assert_eq!(cluster.run_json(&command).expect_json(1)["reason"], "unconfirmed_deletion");
        cluster.run_script("cluster recover --dir . --confirm");
        assert_eq!(cluster.run_json(&command).expect_json(1)["decision"], "deleted");
    }

    // No client with a newer head calls the cell, so only the hosts' files can stop it.
    let members = cluster.load_manifest().unwrap().cells[1].members.clone();
    for (node, old_node) in members.iter().map(|member| member.id).zip(SECOND_CELL) {
        power_off_hosts(&cluster, &[node]);
        let old_disk = cluster.node_directory(old_node).join("old");
        copy_directory(&old_disk, &cluster.node_directory(node).join("data"));
        let expected = if node == old_node { "cluster recover" } else { "belongs to node" };
        cluster
            .run_command(&format!("node --config nodes/{node}/node.toml"))
            .expect_error(2, expected);
    }
    lose_all_disks(&cluster);
    let [complete, partial] = ["--last-complete", "--keep-newer-shards"]
        .map(|option| cluster.run_command(&format!("{PREVIEW} {option}")).expect_json(2));
    assert_eq!([&complete["has_cut"], &complete["fenced_shards"]], [&json!(true), &json!([])]);
    assert_eq!(list_field(&partial["fenced_shards"], "shard"), [&json!(1)]);
    assert!(complete["leaf_count"].as_u64() < partial["leaf_count"].as_u64());
    cluster.run_script(
        "cluster restore --dir . --from backup --yes --keep-newer-shards; cluster up --dir .",
    );
    std::fs::remove_file(cluster.path().join("clients/writer/heads")).unwrap();
    check_decisions("denied");
}
