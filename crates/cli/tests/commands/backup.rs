//! `cluster backup` and `cluster restore`.

use std::fs;
use std::path::PathBuf;

use freshledger_client::{
    ClientConfig, ClientOptions, Decision, SavedHeads, load_cursor, save_cursor,
};
use freshledger_cluster::{InitOptions, PortReservation, TemporaryCluster};
use freshledger_protocol::{NodeId, ShardId, WriteBody};
use freshledger_server::ArchiveSettings;
use serde_json::{Value, json};

use crate::mock_s3::MockS3;
use crate::raw_connection::{SHARD_COUNT, find_document};
use crate::support::{TIMEOUT, TestCluster, open_client};

pub(crate) const BACKUP: &str = "cluster backup --dir . --to backup";
const RESTORE: &str = "cluster restore --dir . --from backup --yes";

fn remove_data_directory(cluster: &TestCluster, node: NodeId) {
    fs::remove_dir_all(cluster.load_node_config(node).unwrap().data_directory).unwrap();
}

pub(crate) fn lose_all_disks(cluster: &TestCluster) {
    let nodes = cluster.list_node_ids().unwrap();
    cluster.kill_nodes(&nodes).unwrap();
    nodes.into_iter().for_each(|node| remove_data_directory(cluster, node));
}

#[track_caller]
pub(crate) fn restore_and_start(cluster: &TestCluster) -> Value {
    let report = cluster.run_command(&format!("{RESTORE} --json")).expect_json(0);
    cluster.run_successfully("cluster up --dir .");
    report
}

/// Returns the name of the archive of a first restore.
fn get_generation_name(cluster: &TestCluster) -> String {
    let manifest = cluster.load_manifest().unwrap();
    let member = manifest.members().min_by_key(|member| member.id).unwrap();
    format!("generation-6-{}", hex::encode(&member.public_key.0[..8]))
}

fn list_chunks(cluster: &TestCluster) -> Vec<PathBuf> {
    let entries = fs::read_dir(cluster.path().join("backup/00")).unwrap();
    let mut paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
    paths.sort();
    paths
}

#[test]
fn older_client_continues_after_a_restore_and_newer_client_fails_without_fencing() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("grant plan user:alice editor; cluster add-learner --dir . --cell 0");
    // The grant, the record of the members, and six enrollments.
    assert_eq!(cluster.run_successfully(BACKUP)["added_leaf_count"], 1 + 1 + 6);
    cluster.run_script("grant plan user:bob viewer; revoke plan user:alice");
    assert_eq!(cluster.check_access("plan user:bob --config reader.toml"), "viewer");
    for expected_count in [2, 0] {
        assert_eq!(cluster.run_successfully(BACKUP)["added_leaf_count"], expected_count);
    }
    cluster.run_successfully("revoke plan user:bob");
    // The admin's head is beyond the restored log. The writer's is inside it, with another root.
    for index in 0..23 {
        cluster.run_successfully(&format!("delete other-{index} --config admin.toml"));
    }
    cluster.run_command(RESTORE).expect_error(2, "is running");
    cluster.stop_all_nodes().unwrap();
    cluster.run_command(RESTORE).expect_error(2, "is not empty");
    lose_all_disks(&cluster);
    let preview = cluster.run_command("cluster restore --dir . --from backup --json");
    assert_eq!(preview.expect_error(2, "--yes").expect_json(2)["heads"][0]["size"], 8 + 2);
    let old_key_path = cluster.node_directory(NodeId(1)).join("signing.key");
    assert!(old_key_path.exists());

    let old_manifest = cluster.read_file("manifest");
    let report = restore_and_start(&cluster);
    assert_eq!(report["nodes"], json!([7, 8, 9, 10, 11]));
    assert!(!old_key_path.exists());
    let files = ["admin", "writer"].map(|it| cluster.path().join(format!("clients/{it}/heads")));
    assert_eq!(report["newer_head_files"], json!(files));
    for config in ["client.toml", "admin.toml", "client.toml"] {
        let output = cluster.run_json(&format!("check plan user:bob --config {config}"));
        let output = output.expect_error(4, "`cluster restore`").expect_error(4, "is not fenced");
        output.expect_error(4, "rename its head file");
    }
    cluster.write_file("clients/reader/manifest", old_manifest);
    assert_eq!(cluster.check_access("plan user:alice --config reader.toml"), "denied");
    assert_eq!(cluster.check_access("plan user:bob --config reader.toml --node 6"), "viewer");

    fs::rename(&files[1], files[1].with_extension("lost")).unwrap();
    cluster.run_script("revoke plan user:bob; audit");
    cluster.kill_node(NodeId(7)).unwrap();
    remove_data_directory(&cluster, NodeId(7));
    cluster.start_stopped_nodes().unwrap();
    assert_eq!(cluster.check_access("plan user:bob --config reader.toml --node 7"), "denied");

    // Five epochs, the members, five removals and enrollments, the new id of the indexes, and the revocation.
    assert_eq!(cluster.run_successfully(BACKUP)["added_leaf_count"], 2 * 5 + 1 + 2 * 5 + 2 + 1);
    lose_all_disks(&cluster);
    restore_and_start(&cluster);
    assert_eq!(cluster.check_access("plan user:bob"), "denied");
}

#[test]
fn rehearsal_serves_the_backup_under_a_manifest_that_the_real_clients_reject() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script(&format!("grant plan user:alice editor; {BACKUP}"));
    // The log then has five epochs that only the real root key verifies.
    lose_all_disks(&cluster);
    restore_and_start(&cluster);
    cluster.run_script(&format!("{BACKUP}; revoke plan user:alice"));
    let manifest = cluster.read_file("manifest");
    fs::remove_file(cluster.path().join("root.key")).unwrap();
    cluster.run_command("cluster restore --dir . --from backup").expect_error(2, "root.key");

    let (directory, ports) = (tempfile::tempdir().unwrap(), PortReservation::new(15).unwrap());
    let (path, port) = (directory.path().display().to_string(), ports.base_port());
    let command =
        format!("cluster restore --dir . --from backup --rehearse {path} --base-port {port}");
    cluster.run_command(&format!("{command} --yes")).expect_code(2);
    cluster.run_command(&command).expect_code(0);
    cluster.run_command(&command.replace(&path, ".")).expect_error(2, "exists");
    let program = env!("CARGO_BIN_EXE_freshledger");
    let rehearsal = TemporaryCluster::adopt(program, directory, ports).unwrap();
    rehearsal.start_stopped_nodes().unwrap();
    let arguments = format!("plan user:alice --config {path}/client.toml");
    assert_eq!(cluster.check_access(&arguments), "editor");
    assert_eq!(cluster.check_access("plan user:alice"), "denied");
    assert_eq!(cluster.read_file("manifest"), manifest);

    fs::copy(format!("{path}/manifest"), cluster.path().join("clients/reader/manifest")).unwrap();
    cluster.run_json("check plan user:alice --config reader.toml").expect_error(2, "root key");
}

#[test]
fn tampered_truncated_incomplete_and_foreign_backups_are_refused() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script(&format!("grant plan user:alice editor; {BACKUP}; delete other; {BACKUP}"));
    let [first_chunk, last_chunk] = list_chunks(&cluster).try_into().unwrap();
    let heads_path = cluster.path().join("backup/heads.json");
    let original = fs::read(&first_chunk).unwrap();
    let mut tampered = original.clone();
    tampered[original.windows(5).position(|bytes| bytes == b"alice").unwrap()] = b'b';
    fs::write(&first_chunk, &tampered).unwrap();
    cluster.run_json(&format!("{BACKUP} --verify-all")).expect_error(4, "altered");
    lose_all_disks(&cluster);
    for contents in [tampered, fs::read(&last_chunk).unwrap()] {
        fs::write(&first_chunk, contents).unwrap();
        cluster.run_command(RESTORE).expect_error(4, "altered");
    }
    fs::write(&first_chunk, original).unwrap();

    for (path, missing_code) in [(&first_chunk, 4), (&last_chunk, 4), (&heads_path, 2)] {
        let original = fs::read(path).unwrap();
        let mut flipped = original.clone();
        flipped[original.len() / 2] ^= 1;
        for contents in [&flipped[..], &original[..original.len() - 3]] {
            fs::write(path, contents).unwrap();
            cluster.run_command(RESTORE).expect_error(4, "the backup is invalid");
        }
        fs::remove_file(path).unwrap();
        cluster.run_command(RESTORE).expect_code(missing_code);
        fs::write(path, original).unwrap();
    }
    let other = TestCluster::create(InitOptions { shard_count: 1, ..InitOptions::default() });
    for command in ["restore --yes --from", "backup --to"] {
        let command = format!("cluster {command} {}/backup --dir .", cluster.path().display());
        other.run_command(&command).expect_error(4, "root key");
    }
    cluster.run_command("cluster backup --dir . --to gs://a/b").expect_error(2, "s3://BUCKET");
    assert_eq!(cluster.load_manifest().unwrap().version, 1);
    assert!(cluster.node_directory(NodeId(1)).join("signing.key").exists());
}

#[test]
fn interrupted_backup_keeps_the_previous_one_and_interrupted_restore_can_be_repeated() {
    let cluster = TestCluster::start();
    let [first, second] = [0, 1].map(|shard| find_document(ShardId(shard)));
    cluster.run_script(&format!("grant {first} user:alice editor; {BACKUP}"));
    cluster.run_script(&format!("grant {first} user:bob editor; delete {second}"));
    // Shard 0 stores its new chunk, and shard 1 cannot create its directory.
    cluster.write_file("backup/01", "");
    cluster.run_json(BACKUP).expect_code(3);
    assert_eq!(list_chunks(&cluster).len(), 2);

    lose_all_disks(&cluster);
    // The restore fails after it has built every data directory.
    let key_path = cluster.node_directory(NodeId(5)).join("signing.key");
    fs::remove_file(&key_path).and_then(|()| fs::create_dir(&key_path)).unwrap();
    cluster.run_command(RESTORE).expect_error(2, "signing.key");
    fs::remove_dir(key_path).unwrap();
    assert_eq!(restore_and_start(&cluster)["leaf_count"], 1);
    for (user, expected) in [("alice", "editor"), ("bob", "denied")] {
        let arguments = format!("{first} user:{user} --config reader.toml");
        assert_eq!(cluster.check_access(&arguments), expected);
    }
    fs::remove_file(cluster.path().join("backup/01")).unwrap();
    cluster.run_successfully(&format!("{BACKUP} --verify-all"));
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_completes_deletions_and_revocations_that_the_head_of_one_shard_lacks() {
    let options = InitOptions { node_count: 10, shard_count: SHARD_COUNT, ..Default::default() };
    let cluster = TestCluster::start_with_options(options);
    let (document, heads_path) =
        (find_document(ShardId(0)), cluster.path().join("backup/heads.json"));
    let is_on_shard_1 = |user: &String| {
        WriteBody::DeleteAccount(user.parse().unwrap()).compute_shard(SHARD_COUNT) == ShardId(1)
    };
    let user = (0..1_000).map(|index| format!("user:{index}")).find(is_on_shard_1).unwrap();
    cluster.run_command("credential issue app --role writer --dir .").expect_code(0);
    let [earlier, later] = [
        format!("grant {document} {user} editor; check {document} {user}"),
        format!("delete-account {user} --config admin.toml; credential revoke app --dir ."),
    ]
    .map(|script| {
        cluster.run_script(&format!("{script}; {BACKUP}"));
        load_cursor(&heads_path, &cluster.root_key()).unwrap()
    });
    // A backup has these heads if shard 0 answers before the second script, and the others after it.
    let heads = earlier.heads()[..1].iter().chain(&later.heads()[1..]).cloned();
    save_cursor(&heads_path, &SavedHeads::new(later.manifest().clone(), heads)).unwrap();
    // Only the backup may tell the restore of the credential's revocation.
    fs::remove_dir_all(cluster.path().join("revoked-credentials")).unwrap();

    lose_all_disks(&cluster);
    restore_and_start(&cluster);
    let client = cluster.open_client().await;
    // A client relies on the filter only after it has seen a complete one.
    for _ in 0..3 {
        let result = client.check(&document, &user.parse().unwrap()).await.unwrap();
        assert_eq!(result.decision, Decision::Denied);
    }
    fs::remove_file(cluster.path().join("clients/admin/heads")).unwrap();
    let listing = cluster.run_successfully("credential list --dir .");
    assert_eq!(listing["credentials"][3]["status"], "revoked");
    cluster.run_successfully("audit");
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_under_load_restores_after_a_later_replacement() {
    let cluster = tokio::task::block_in_place(TestCluster::start_one_shard);
    let rows = (0..20_000).map(|index| format!("{index:0>200},user:alice,editor\n"));
    cluster.write_file("rows.csv", format!("document,principal,role\n{}", String::from_iter(rows)));
    cluster.run_successfully("import rows.csv");
    let config = ClientConfig::load(cluster.admin_config_path()).unwrap();
    let options = ClientOptions { timeout: TIMEOUT, ..ClientOptions::default() };
    let running_client = open_client(config, options).await;
    let cursor = running_client.fetch_heads().await.unwrap();
    cluster.run_under_load(BACKUP).await;
    assert!(list_chunks(&cluster).len() > 1);
    cluster.run_successfully("cluster replace --dir . --node 1");
    lose_all_disks(&cluster);
    restore_and_start(&cluster);
    running_client.fetch_heads_since(&cursor).await.unwrap();
    let arguments = format!("{:0>200} user:alice --config reader.toml", 19_999);
    assert_eq!(cluster.check_access(&arguments), "editor");
    cluster.run_script("cluster replace --dir . --node 7; audit --config reader.toml");
}

#[test]
fn first_backup_resumes_after_its_verified_chunks() {
    let cluster = TestCluster::start_one_shard();
    let rows = (0..20_000).map(|index| format!("{index:0>200},user:alice,editor\n"));
    cluster.write_file("rows.csv", format!("document,principal,role\n{}", String::from_iter(rows)));
    cluster.run_script(&format!("import rows.csv; {BACKUP}"));
    // A first run that is killed before its last step leaves the chunks without the heads.
    let remove_heads = || fs::remove_file(cluster.path().join("backup/heads.json")).unwrap();
    let first_chunk = list_chunks(&cluster).remove(0);
    let read_modification_time = || first_chunk.metadata().unwrap().modified().unwrap();
    let expected_time = read_modification_time();
    remove_heads();
    cluster.run_script(&format!("delete other; {BACKUP} --verify-all"));
    assert_eq!(read_modification_time(), expected_time);

    fs::write(&first_chunk, "damaged").unwrap();
    remove_heads();
    cluster.run_successfully(&format!("{BACKUP} --verify-all"));
}

#[test]
fn backup_in_s3_restores_with_a_new_archive_prefix() {
    let (cluster, (_store, settings)) = (TestCluster::start_one_shard(), MockS3::start());
    let run_with_s3 =
        |arguments| MockS3::run_command(&cluster, &settings, arguments).expect_code(0);
    for role in ["viewer", "editor"] {
        cluster.run_successfully(&format!("grant plan user:alice {role}"));
        run_with_s3("cluster backup --dir . --to s3://ledger/backup --timeout 2m");
    }
    lose_all_disks(&cluster);
    cluster.write_file("nodes/1/node.toml", cluster.read_file("nodes/1/node.toml") + &settings);
    run_with_s3("cluster restore --dir . --from s3://ledger/backup --yes");
    let archive = cluster.load_node_config(NodeId(6)).unwrap().storage.archive;
    let Some(ArchiveSettings::S3 { url, .. }) = archive else { panic!("archive is {archive:?}") };
    assert_eq!(url, format!("s3://ledger/prefix/{}", get_generation_name(&cluster)));
    cluster.start_stopped_nodes().unwrap();
    assert_eq!(cluster.check_access("plan user:alice"), "editor");
}

#[test]
fn learner_shares_the_new_archive_of_the_voters_after_a_restore() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("grant plan user:alice editor; cluster add-learner --dir . --cell 0");
    cluster.run_successfully(BACKUP);
    lose_all_disks(&cluster);
    let directory = cluster.path().join("archive");
    fs::create_dir_all(directory.join("00")).unwrap();
    for path in (1..=6).map(|node| format!("nodes/{node}/node.toml")) {
        let settings = format!("[storage.archive]\ndirectory = {directory:?}\n");
        cluster.write_file(&path, cluster.read_file(&path) + &settings);
    }
    restore_and_start(&cluster);
    for node in cluster.list_node_ids().unwrap() {
        let archive = cluster.load_node_config(node).unwrap().storage.archive;
        let Some(ArchiveSettings::Directory(path)) = archive else {
            panic!("archive is {archive:?}")
        };
        assert_eq!(path, directory.join(get_generation_name(&cluster)), "node {node}");
    }
    assert_eq!(cluster.check_access("plan user:alice --node 6"), "editor");
}
