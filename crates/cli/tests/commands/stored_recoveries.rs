//! Every version opens the files of an earlier version's recovery: fence records, resets and a
//! partial backup.

use std::path::Path;

use freshledger_cluster::InitOptions;
use freshledger_protocol::{Identifier, ObjectKey, Principal};
use serde_json::{Value, json};

use crate::backup::{BACKUP, lose_all_disks};
use crate::backup_cut::PREVIEW;
use crate::fixtures::{Fixtures, pack_cluster, start_cluster};
use crate::partial_backup::{SECOND_CELL, copy_disks};
use crate::support::{TestCluster, list_field, wait_until};

const FIXTURES: Fixtures = Fixtures("tests/fixtures/recoveries");
/// Each cell has one shard, and the second one is rolled back.
const SHARD_COUNT: u8 = 2;
const LEAKED_CLIENT: &str = "heads --config clients/leaked/client.toml";

#[test]
fn recoveries_of_all_versions_open_with_their_contents() {
    FIXTURES.check_released(check_fixture);
}

#[test]
fn recovery_fixture_of_this_version_opens_with_its_contents() {
    FIXTURES.check_new(write_fixture, check_fixture);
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
    copy_disks(&cluster, &SECOND_CELL, "current", "data");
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
    // The stored reset keeps the discarded history from fencing the cell.
    cluster.run_json("audit discarded.json --config reader.toml").expect_code(4);
    check_decisions("commenter");
    cluster.run_script("audit");
    check_decisions("commenter");

    // No client with a newer head calls the cell, so only the fence records can stop it.
    copy_disks(&cluster, &SECOND_CELL, "old", "data");
    wait_until_fenced(&cluster);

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
