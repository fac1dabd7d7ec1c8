//! The time that a restore reports for a backup that ran between a rollback and its fence.

use freshledger_protocol::{Identifier, NodeId};
use serde_json::{Value, json};

use crate::backup::{BACKUP, lose_all_disks, restore_and_start};
use crate::backup_cut::{PREVIEW, start_two_cells};
use crate::partial_backup::{SECOND_CELL, back_up_first_cell, copy_disks};
use crate::raw_connection::find_document;
use crate::support::{TestCluster, list_field, wait_until};

const FIRST_CELL: [NodeId; 5] = [NodeId(1), NodeId(2), NodeId(3), NodeId(4), NodeId(5)];

/// Returns a document of each shard of `cell`.
fn list_documents(cluster: &TestCluster, cell: usize) -> Vec<Identifier> {
    cluster.load_manifest().unwrap().cells[cell].shards.iter().map(find_document).collect()
}

/// Loses a revocation in a rollback of `cell`, backs up later writes of all its shards, and fences
/// it. Returns its shards.
fn back_up_rollback_and_fence(cluster: &TestCluster, cell: usize) -> Value {
    let (nodes, documents) = ([FIRST_CELL, SECOND_CELL][cell], list_documents(cluster, cell));
    cluster.run_script(&format!("grant {} user:eve viewer; {BACKUP}", documents[0]));
    copy_disks(cluster, &nodes, "data", "old");
    cluster.run_successfully(&format!("revoke {} user:eve", documents[0]));
    copy_disks(cluster, &nodes, "old", "data");
    for document in &documents {
        cluster.run_successfully(&format!("grant {document} user:bob viewer --config admin.toml"));
    }
    cluster.run_successfully(BACKUP);
    assert!(cluster.run_command(PREVIEW).expect_json(2)["last_write_time"].is_string());
    cluster.run_json(&format!("check {} user:eve", documents[0])).expect_code(4);
    let shards = json!(Vec::from_iter(cluster.load_manifest().unwrap().cells[cell].shards.iter()));
    wait_until(|| {
        list_field(&cluster.read_status()["nodes"], "fenced_shards")[cell * 5..] == [&shards; 5]
    });
    shards
}

fn assert_unknown_time(report: &Value, shards: &Value) {
    assert_eq!(report["last_write_time"], Value::Null, "{report}");
    assert_eq!(&report["rolled_back_shards"], shards, "{report}");
}

#[test]
fn backup_without_new_leaves_records_the_fence_until_the_next_complete_one() {
    let cluster = TestCluster::start_one_shard();
    let shards = back_up_rollback_and_fence(&cluster, 0);
    assert_eq!(cluster.run_json(BACKUP).expect_json(3)["fenced_shards"], shards);
    lose_all_disks(&cluster);
    let report = restore_and_start(&cluster);
    assert_unknown_time(&report, &shards);
    assert!(report["last_write_time_max"].is_string(), "{report}");

    cluster.run_successfully(BACKUP);
    let report = cluster.run_command(PREVIEW).expect_json(2);
    assert_eq!(report["last_write_time"], Value::Null, "{report}");
    assert_eq!(report["rolled_back_shards"], json!([]));
    assert_eq!(report["unconfirmed_shards"], shards);

    cluster.run_script(&format!("cluster recover --dir . --confirm; {BACKUP}"));
    let report = cluster.run_command(PREVIEW).expect_json(2);
    assert!(report["last_write_time"].is_string(), "{report}");
    assert_eq!(report["rolled_back_shards"], json!([]));
}

#[test]
fn preview_records_a_fence_that_no_backup_has_seen() {
    let cluster = TestCluster::start_one_shard();
    let shards = back_up_rollback_and_fence(&cluster, 0);
    let preview = cluster.run_command(&format!("{PREVIEW} --timeout 2m"));
    assert_unknown_time(&preview.expect_json(2), &shards);
    lose_all_disks(&cluster);
    assert_unknown_time(&cluster.run_command(PREVIEW).expect_json(2), &shards);
    for _ in 0..2 {
        let report = restore_and_start(&cluster);
        assert_unknown_time(&report, &shards);
        assert_eq!(report["needs_confirmation"], true);
        lose_all_disks(&cluster);
    }
}

#[test]
fn partial_backup_keeps_the_fence_of_a_cell_that_stops() {
    let cluster = start_two_cells();
    let shards = back_up_rollback_and_fence(&cluster, 1);
    let healthy = &list_documents(&cluster, 0)[0];
    cluster.run_successfully(&format!("grant {healthy} user:bob viewer --config admin.toml"));
    assert_eq!(cluster.run_json(BACKUP).expect_json(3)["fenced_shards"], shards);
    cluster.kill_nodes(&SECOND_CELL).unwrap();
    cluster.run_successfully(&format!("grant {healthy} user:bob editor --config admin.toml"));
    back_up_first_cell(&cluster);

    lose_all_disks(&cluster);
    let [complete, partial] = ["--last-complete", "--keep-newer-shards"]
        .map(|option| cluster.run_command(&format!("{PREVIEW} {option}")).expect_json(2));
    assert_unknown_time(&complete, &shards);
    assert_unknown_time(&partial, &shards);
    assert_eq!(list_field(&partial["unavailable_shards"], "last_write_time"), [&Value::Null; 2]);
    assert!(partial["newer_shards_write_time"].is_string(), "{partial}");
}

/// A restore reads that object, and S3 refuses an absent one without the permission to list.
#[test]
fn complete_backup_stores_an_empty_mask_of_fenced_shards() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script(&format!("grant plan user:eve viewer; {BACKUP}"));
    assert_eq!(std::fs::read(cluster.path().join("backup/fenced-shards")).unwrap(), [0; 8]);
}
