//! Backups and restores while one cell is lost, fenced or rolled back.

use std::fs;

use freshledger_client::load_cursor;
use freshledger_protocol::{Identifier, NodeId};
use serde_json::{Value, json};

use crate::backup::{BACKUP, lose_all_disks, restore_and_start};
use crate::backup_cut::{PREVIEW, extend_cut, find_cut_path, start_two_cells};
use crate::support::{TIMEOUT, TestCluster, copy_directory, list_field, wait_until};

const RESTORE: &str = "cluster restore --dir . --from backup --yes --json";
pub(crate) const SECOND_CELL: [NodeId; 5] =
    [NodeId(6), NodeId(7), NodeId(8), NodeId(9), NodeId(10)];

fn list_shards(cluster: &TestCluster, cell: usize) -> Value {
    json!(Vec::from_iter(cluster.load_manifest().unwrap().cells[cell].shards.iter()))
}

/// Returns a document of each cell.
fn find_documents(cluster: &TestCluster) -> [Identifier; 2] {
    let manifest = cluster.load_manifest().unwrap();
    let find_shard = |cell: usize| manifest.cells[cell].shards.iter().next().unwrap();
    [0, 1].map(|cell| crate::raw_connection::find_document(find_shard(cell)))
}

/// Backs up while the second cell is down. A saturated host may also delay the first one.
pub(crate) fn back_up_first_cell(cluster: &TestCluster) -> Value {
    let mut report = Value::Null;
    wait_until(|| {
        report = cluster.run_command(&format!("{BACKUP} --json --timeout 3s")).expect_json(3);
        report["unavailable_shards"] == list_shards(cluster, 1)
    });
    report
}

/// Restores with `option`, and discards the heads of the lost history.
pub(crate) fn restore_with_option(cluster: &TestCluster, option: &str) -> Value {
    lose_all_disks(cluster);
    let output = cluster.run_command(RESTORE).expect_error(2, "--keep-newer-shards");
    output.expect_error(2, "--last-complete");
    let report = cluster.run_command(&format!("{RESTORE} {option}")).expect_json(0);
    cluster.run_successfully("cluster up --dir .");
    remove_head_files(cluster);
    report
}

fn remove_head_files(cluster: &TestCluster) {
    for client in ["writer", "admin"] {
        fs::remove_file(cluster.path().join(format!("clients/{client}/heads"))).ok();
    }
}

fn read_credential_status(cluster: &TestCluster) -> Value {
    cluster.run_successfully("credential list --dir .")["credentials"][3]["status"].clone()
}

/// Reboots `nodes`, and meanwhile copies each one's directory `source` to `destination`.
pub(crate) fn copy_disks(cluster: &TestCluster, nodes: &[NodeId], source: &str, destination: &str) {
    cluster.kill_nodes(nodes).unwrap();
    for node in nodes {
        fs::remove_dir_all(cluster.load_node_config(*node).unwrap().runtime_directory).unwrap();
        let directory = cluster.node_directory(*node);
        copy_directory(&directory.join(source), &directory.join(destination));
    }
    cluster.start_stopped_nodes().unwrap();
    cluster.wait_until_active(TIMEOUT).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_keeps_the_writes_of_a_healthy_cell_and_the_cut_of_the_lost_one() {
    let cluster = start_two_cells();
    let [healthy, lost] = find_documents(&cluster);
    cluster.run_script(&format!(
        "grant {healthy} user:bob editor; grant {lost} user:bob editor; \
         grant {lost} user:eve editor; {BACKUP}; revoke {lost} user:eve"
    ));
    extend_cut(&cluster, |_| {}).await;
    cluster.kill_nodes(&SECOND_CELL).unwrap();
    for change in ["revoke {} anyone", "grant {} anyone viewer"] {
        cluster.run_successfully(&change.replace("{}", healthy.as_str()));
        assert_ne!(back_up_first_cell(&cluster)["leaf_count"], 3);
    }

    let report = restore_with_option(&cluster, "--keep-newer-shards");
    assert_eq!(json!(list_field(&report["unavailable_shards"], "shard")), list_shards(&cluster, 1));
    let stale_time = report["unavailable_shards"][0]["last_write_time"].as_str().unwrap();
    assert!(report["newer_shards_write_time"].is_string() && !stale_time.is_empty(), "{report}");
    for (arguments, expected) in [
        (format!("{healthy} anyone"), "viewer"),
        (format!("{lost} user:bob"), "editor"),
        (format!("{lost} user:eve"), "denied"),
    ] {
        assert_eq!(cluster.check_access(&arguments), expected, "{arguments}");
    }
    cluster.run_successfully(BACKUP);
    lose_all_disks(&cluster);
    assert_eq!(restore_and_start(&cluster)["unavailable_shards"], json!([]));
}

#[test]
fn last_complete_backup_is_of_one_instant_and_gets_the_later_credential_revocations() {
    let cluster = start_two_cells();
    let [parent, document] = find_documents(&cluster);
    cluster.run_command("credential issue app --role writer --dir .").expect_code(0);
    cluster.run_script(&format!(
        "set-parent {document} {parent}; {BACKUP}; clear-parent {document}; \
         grant {parent} user:bob editor; credential revoke app --dir ."
    ));
    // Only the partial backup may tell the restore of the credential's revocation.
    fs::remove_dir_all(cluster.path().join("revoked-credentials")).ok();
    cluster.kill_nodes(&SECOND_CELL).unwrap();
    back_up_first_cell(&cluster);
    cluster.run_successfully(&format!("grant {parent} user:eve editor"));
    back_up_first_cell(&cluster);

    let report = restore_with_option(&cluster, "--last-complete");
    assert_eq!([&report["leaf_count"], &report["has_cut"]], [&json!(5), &json!(true)]);
    assert_eq!(cluster.check_access(&format!("{document} user:bob")), "denied");
    assert_eq!(read_credential_status(&cluster), "revoked");
    cluster.run_json(BACKUP).expect_error(4, "back up to a new one").expect_error(4, "not fenced");
    cluster.run_successfully("cluster backup --dir . --to other");
}

#[test]
fn partial_run_without_new_leaves_keeps_the_complete_backup() {
    let cluster = start_two_cells();
    cluster.run_script(&format!("grant plan user:bob editor; {BACKUP}"));
    cluster.kill_nodes(&SECOND_CELL).unwrap();
    assert_eq!(back_up_first_cell(&cluster)["added_leaf_count"], 0);
    lose_all_disks(&cluster);
    assert_eq!(restore_and_start(&cluster)["unavailable_shards"], json!([]));
}

#[test]
fn restore_names_the_shards_whose_writes_it_discards_and_undoes_no_credential_revocation() {
    let cluster = start_two_cells();
    let [healthy, _] = find_documents(&cluster);
    cluster.run_command("credential issue app --role writer --dir .").expect_code(0);
    cluster.run_script(&format!("grant {healthy} user:bob editor; {BACKUP}"));
    let shard = cluster.run_successfully(&format!("revoke {healthy} user:bob"))["shard"].clone();
    cluster.kill_nodes(&SECOND_CELL).unwrap();
    let preview = cluster.run_command(&format!("{PREVIEW} --timeout 2m"));
    let preview = preview.expect_error(2, &format!("DISCARDS: {shard}.")).expect_json(2);
    for row in preview["comparisons"].as_array().unwrap() {
        let is_healthy = list_shards(&cluster, 0).as_array().unwrap().contains(&row["shard"]);
        assert_eq!(row["is_in_backup"], json!(is_healthy.then_some(row["shard"] != shard)));
    }
    cluster.run_command("credential revoke app --dir . --timeout 1s").expect_code(3);

    lose_all_disks(&cluster);
    // A preview that reaches no node keeps only the findings of a loss.
    let mut expected = preview["comparisons"].clone();
    for row in expected.as_array_mut().unwrap().iter_mut().filter(|it| it["is_in_backup"] == true) {
        *row = json!({ "shard": row["shard"], "time": null, "size": null, "is_in_backup": null });
    }
    assert_eq!(cluster.run_command(PREVIEW).expect_json(2)["comparisons"], expected);
    let output = cluster.run_command(RESTORE).expect_error(0, &format!("DISCARDS: {shard}."));
    let report = output.expect_error(0, "no comparison ran").expect_json(0);
    assert_eq!(report["comparisons"], expected);
    cluster.run_successfully("cluster up --dir .");
    remove_head_files(&cluster);
    assert_eq!(read_credential_status(&cluster), "revoked");
}

#[test]
fn backup_that_proves_a_rollback_fences_and_the_next_one_updates_the_other_cell() {
    let cluster = start_two_cells();
    let [healthy, rolled_back] = find_documents(&cluster);
    let shards = cluster.load_manifest().unwrap().cells[1].shards;
    let sibling = crate::raw_connection::find_document(shards.iter().nth(1).unwrap());
    cluster.run_successfully(&format!("grant {sibling} user:bob viewer"));
    cluster.run_successfully(&format!("grant {rolled_back} user:eve editor"));
    copy_disks(&cluster, &SECOND_CELL, "data", "old");
    let receipt = cluster.run_successfully(&format!("revoke {rolled_back} user:eve"));
    let shard = &receipt["shard"];
    cluster.run_successfully(BACKUP);
    copy_disks(&cluster, &SECOND_CELL, "old", "data");
    // The preview sees the rollback too, and must not report it.
    cluster.run_command(&format!("{PREVIEW} --timeout 2m")).expect_code(2);
    assert_eq!(list_field(&cluster.read_status()["nodes"], "fenced_shards"), [&json!([]); 10]);

    cluster.run_json(BACKUP).expect_error(4, "The nodes verified the evidence and fenced");
    let evidence = format!("verify fork-shard-{shard}-size-2.json");
    assert_ne!(cluster.run_json(&evidence).expect_json(4)["error"], "verification_failed");
    let check = format!("check {rolled_back} user:eve --config reader.toml");
    cluster.run_json(&check).expect_error(3, "proved a rollback");

    cluster.run_successfully(&format!("grant {healthy} user:bob owner --config admin.toml"));
    let report = cluster.run_json(BACKUP).expect_error(3, "proved a rollback").expect_json(3);
    assert_eq!(report["fenced_shards"], list_shards(&cluster, 1));
    let restored = restore_with_option(&cluster, "--keep-newer-shards");
    assert_eq!(json!(list_field(&restored["fenced_shards"], "shard")), report["fenced_shards"]);
    assert_eq!(cluster.check_access(&format!("{healthy} user:bob")), "owner");
    assert_eq!(cluster.check_access(&format!("{rolled_back} user:eve")), "denied");
    assert_eq!(cluster.check_access(&format!("{sibling} user:bob")), "viewer");
    cluster.run_successfully(BACKUP);
    assert_eq!(cluster.run_command(PREVIEW).expect_json(2)["fenced_shards"], json!([]));
}

#[test]
fn run_that_proves_a_rollback_updates_the_other_cell_and_no_shard_of_that_one() {
    let cluster = start_two_cells();
    let [healthy, rolled_back] = find_documents(&cluster);
    let shards = cluster.load_manifest().unwrap().cells[1].shards;
    let sibling = crate::raw_connection::find_document(shards.iter().nth(1).unwrap());
    copy_disks(&cluster, &SECOND_CELL, "data", "old");
    cluster.run_script(&format!("revoke {rolled_back} user:eve; {BACKUP}"));
    copy_disks(&cluster, &SECOND_CELL, "old", "data");
    for document in [&healthy, &sibling] {
        cluster.run_successfully(&format!("grant {document} anyone viewer --config admin.toml"));
    }
    cluster.run_json(BACKUP).expect_error(4, "The backup is updated, except");

    let report = restore_with_option(&cluster, "--keep-newer-shards");
    assert_eq!(json!(list_field(&report["fenced_shards"], "shard")), list_shards(&cluster, 1));
    assert_eq!(cluster.check_access(&format!("{healthy} anyone")), "viewer");
    assert_eq!(cluster.check_access(&format!("{sibling} anyone")), "denied");
}

#[test]
fn backup_of_only_fenced_shards_lists_them_and_changes_nothing() {
    let (cluster, nodes) = (TestCluster::start(), [1, 2, 3, 4, 5].map(NodeId));
    copy_disks(&cluster, &nodes, "data", "old");
    cluster.run_script(&format!("revoke plan user:eve; {BACKUP}"));
    copy_disks(&cluster, &nodes, "old", "data");
    let heads = cluster.read_file("backup/heads.json");
    cluster.run_json(BACKUP).expect_error(4, "The backup is unchanged");
    assert_eq!(cluster.run_json(BACKUP).expect_json(3)["fenced_shards"], json!([0, 1, 2, 3]));
    assert_eq!(cluster.read_file("backup/heads.json"), heads);
}

#[test]
fn earlier_preview_hides_no_later_write() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script(&format!("grant plan user:bob editor; {BACKUP}"));
    let run_preview = || cluster.run_command(&format!("{PREVIEW} --timeout 2m"));
    assert_eq!(run_preview().expect_json(2)["comparisons"][0]["is_in_backup"], true);
    let findings = cluster.read_file("restore-preview.toml");
    cluster.run_successfully("revoke plan user:bob");
    lose_all_disks(&cluster);
    let report = run_preview().expect_error(2, "no comparison ran").expect_json(2);
    assert_eq!(report["comparisons"][0]["is_in_backup"], Value::Null);
    // The operator may also skip the second preview.
    cluster.write_file("restore-preview.toml", findings);
    cluster.run_command(RESTORE).expect_error(0, "discards any write since then");
}

#[test]
fn damage_in_a_partial_backup_spares_the_last_complete_one() {
    let cluster = start_two_cells();
    let [healthy, _] = find_documents(&cluster);
    cluster.run_command("credential issue app --role writer --dir .").expect_code(0);
    cluster.run_script(&format!(
        "grant {healthy} anyone viewer; {BACKUP}; credential revoke app --dir ."
    ));
    fs::remove_dir_all(cluster.path().join("revoked-credentials")).unwrap();
    cluster.kill_nodes(&SECOND_CELL).unwrap();
    back_up_first_cell(&cluster);
    let chunks = fs::read_dir(cluster.path().join("backup/00")).unwrap();
    fs::write(chunks.map(|entry| entry.unwrap().path()).max().unwrap(), "damaged").unwrap();
    lose_all_disks(&cluster);
    cluster.run_command(&format!("{RESTORE} --keep-newer-shards")).expect_error(4, "altered");

    let output = cluster.run_command(&format!("{RESTORE} --last-complete"));
    assert_eq!(output.expect_error(0, "cannot be read").expect_json(0)["leaf_count"], 1);
    cluster.run_successfully("cluster up --dir .");
    remove_head_files(&cluster);
    // The healthy cell's other shard still has the revocation.
    assert_eq!(read_credential_status(&cluster), "revoked");
    cluster.write_file("backup/heads.json", cluster.read_file("backup/complete-heads.json"));
    assert_eq!(cluster.run_command(PREVIEW).expect_json(2)["leaf_count"], 1);
}

#[test]
fn partial_backup_keeps_no_head_that_a_restore_has_discarded() {
    let cluster = start_two_cells();
    let [_, document] = find_documents(&cluster);
    cluster.run_script(&format!(
        "cluster backup --dir . --to older; grant {document} user:eve editor; {BACKUP}"
    ));
    lose_all_disks(&cluster);
    cluster.run_script("cluster restore --dir . --from older --yes; cluster up --dir .");
    kill_restored_second_cell(&cluster);
    expect_refused_backup(&cluster);
    // An old copy of the cluster directory has no record of the restore.
    fs::remove_file(cluster.path().join("restored-heads.toml")).unwrap();
    expect_refused_backup(&cluster);
}

#[test]
fn partial_backup_keeps_no_head_that_last_complete_has_discarded() {
    let cluster = start_two_cells();
    let [_, document] = find_documents(&cluster);
    cluster.run_script(&format!("{BACKUP}; grant {document} user:eve editor"));
    cluster.kill_nodes(&[1, 2, 3, 4, 5].map(NodeId)).unwrap();
    wait_until(|| {
        let report = cluster.run_command(&format!("{BACKUP} --json --timeout 3s")).expect_json(3);
        report["leaf_count"] == 1
    });
    restore_with_option(&cluster, "--last-complete");
    kill_restored_second_cell(&cluster);
    expect_refused_backup(&cluster);
}

fn kill_restored_second_cell(cluster: &TestCluster) {
    let manifest = cluster.load_manifest().unwrap();
    cluster.kill_nodes(&Vec::from_iter(manifest.cells[1].members.iter().map(|it| it.id))).unwrap();
}

/// Requires that a backup without the second cell changes nothing, because of a restore.
fn expect_refused_backup(cluster: &TestCluster) {
    let heads = cluster.read_file("backup/heads.json");
    // A saturated host may also delay the first cell.
    wait_until(|| {
        let report = cluster.run_command(&format!("{BACKUP} --json --timeout 3s")).expect_json(3);
        assert!(cluster.read_file("backup/heads.json") == heads, "heads.json changed: {report}");
        report["message"].as_str().unwrap().contains("a restore may have discarded")
    });
}

#[test]
fn partial_backup_keeps_the_heads_at_which_the_last_restore_began() {
    let cluster = start_two_cells();
    let [healthy, lost] = find_documents(&cluster);
    cluster.run_script(&format!("grant {lost} user:bob editor; {BACKUP}"));
    lose_all_disks(&cluster);
    restore_and_start(&cluster);
    kill_restored_second_cell(&cluster);
    for role in ["editor", "viewer"] {
        cluster.run_successfully(&format!("grant {healthy} user:eve {role}"));
        back_up_first_cell(&cluster);
    }
    restore_with_option(&cluster, "--keep-newer-shards");
    assert_eq!(cluster.check_access(&format!("{healthy} user:eve")), "viewer");
    assert_eq!(cluster.check_access(&format!("{lost} user:bob")), "editor");
}

#[test]
fn partial_backup_over_one_without_a_cut_reports_no_cut() {
    let cluster = start_two_cells();
    let [healthy, _] = find_documents(&cluster);
    cluster.run_successfully(BACKUP);
    let cut_path = find_cut_path(&cluster);
    cluster.kill_nodes(&SECOND_CELL).unwrap();
    cluster.run_successfully(&format!("grant {healthy} anyone viewer"));
    back_up_first_cell(&cluster);
    assert_eq!(cluster.run_command(PREVIEW).expect_json(2)["has_cut"], true);
    // A backup of release 0.2.0 has no such object.
    fs::remove_file(cut_path).unwrap();
    let report = cluster.run_command(PREVIEW).expect_json(2);
    assert!(
        report["has_cut"] == false && report["newer_shards_write_time"].is_string(),
        "{report}"
    );
    let preview = cluster.run_command(&format!("{PREVIEW} --last-complete"));
    assert_eq!(preview.expect_json(2)["leaf_count"], 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn client_keeps_the_cursor_heads_of_a_fenced_cell_and_updates_the_others() {
    let cluster = start_two_cells();
    let [healthy, rolled_back] = find_documents(&cluster);
    copy_disks(&cluster, &SECOND_CELL, "data", "old");
    cluster.run_script(&format!("revoke {rolled_back} user:eve; {BACKUP}"));
    let cursor =
        load_cursor(&cluster.path().join("backup/heads.json"), &cluster.root_key()).unwrap();
    copy_disks(&cluster, &SECOND_CELL, "old", "data");
    cluster.run_json(BACKUP).expect_error(4, "The nodes verified the evidence and fenced");
    cluster.run_successfully(&format!("grant {healthy} anyone viewer --config admin.toml"));
    let expected_shards = list_shards(&cluster, 1);
    wait_until(|| {
        list_field(&cluster.read_status()["nodes"], "fenced_shards")[5..] == [&expected_shards; 5]
    });
    remove_head_files(&cluster);

    let client = cluster.open_client().await;
    let (heads, fenced) = client.fetch_unfenced_heads_since(&cursor).await.unwrap();
    assert_eq!(json!(Vec::from_iter(fenced.iter())), expected_shards);
    assert!(fenced.iter().all(|shard| heads.get_head(shard) == cursor.get_head(shard)));
    assert_eq!(heads.heads().iter().map(|head| head.size).sum::<u64>(), 2);
}

#[test]
fn partial_backup_whose_cut_is_missing_does_not_count_as_complete() {
    let cluster = start_two_cells();
    let [healthy, _] = find_documents(&cluster);
    cluster.run_successfully(BACKUP);
    let (cut_path, saved_path) = (find_cut_path(&cluster), cluster.path().join("saved"));
    cluster.kill_nodes(&SECOND_CELL).unwrap();
    cluster.run_successfully(&format!("grant {healthy} anyone viewer"));
    back_up_first_cell(&cluster);
    fs::rename(&cut_path, &saved_path).unwrap();
    fs::remove_file(find_cut_path(&cluster)).unwrap();
    fs::rename(&saved_path, &cut_path).unwrap();

    cluster.run_command(&format!("{PREVIEW} --last-complete")).expect_error(4, "cut is missing");
    // Another partial backup would take the previous one for the last complete one.
    cluster.run_successfully(&format!("revoke {healthy} anyone"));
    let command = format!("{BACKUP} --timeout 3s");
    wait_until(|| cluster.run_command(&command).stderr.contains("cut is missing"));
    lose_all_disks(&cluster);
    cluster.run_command(RESTORE).expect_error(4, "cut is missing");
    cluster.write_file("backup/heads.json", cluster.read_file("backup/complete-heads.json"));
    let report = cluster.run_command(RESTORE).expect_json(0);
    assert_eq!([&report["leaf_count"], &report["has_cut"]], [&json!(0), &json!(true)]);
}
