//! A restore gives no document a status that it never had, and its listed moves can be repeated.

use std::fs;

use freshledger_protocol::{Identifier, ObjectKey};
use serde_json::{Value, json};

use crate::backup::{BACKUP, lose_all_disks, restore_and_start};
use crate::backup_cut::{extend_cut, start_two_cells};
use crate::partial_backup::{SECOND_CELL, back_up_first_cell, restore_with_option};
use crate::support::TestCluster;

/// Returns an id that starts with `prefix`, for a document of the cell with `cell_index`.
fn find_document(cluster: &TestCluster, cell_index: usize, prefix: &str) -> String {
    let manifest = cluster.load_manifest().unwrap();
    let is_in_cell = |id: &String| {
        let key = ObjectKey::for_document(&Identifier::parse("document", id).unwrap());
        manifest.cells[cell_index].shards.contains(key.compute_shard(manifest.shard_count))
    };
    (0..1_000).map(|index| format!("{prefix}-{index}")).find(is_in_cell).unwrap()
}

fn repeat_moves(cluster: &TestCluster, moves: &Value) {
    for row in moves.as_array().unwrap() {
        let [document, parent] = ["document", "parent"].map(|it| row[it].as_str().unwrap());
        cluster.run_successfully(&format!(
            "set-parent --override-deletion --config admin.toml {document} {parent}"
        ));
    }
}

#[test]
fn partial_restore_deletes_and_trashes_only_documents_that_had_that_status() {
    let cluster = start_two_cells();
    let [old, deleted, trashed, carried, below, entered, local] =
        ["old", "deleted", "trashed", "carried", "below", "entered", "local"]
            .map(|prefix| find_document(&cluster, 0, prefix));
    let [left, stayed, passenger, untrashed, purged, kept] =
        ["left", "stayed", "passenger", "untrashed", "purged", "kept"]
            .map(|prefix| find_document(&cluster, 1, prefix));
    for (document, parent) in [
        (&left, &deleted),
        (&below, &left),
        (&local, &deleted),
        (&stayed, &trashed),
        (&passenger, &carried),
        (&purged, &old),
        (&kept, &"root".to_owned()),
    ] {
        cluster.run_successfully(&format!("set-parent {document} {parent}"));
    }
    cluster.run_script(&format!(
        "grant root anyone viewer; set-parent {untrashed} root; trash {untrashed}; delete {old}; {BACKUP}"
    ));
    cluster.run_script(&format!(
        "set-parent {left} {carried}; set-parent {left} root; set-parent {passenger} root; \
         untrash {untrashed}; set-parent {carried} {deleted}; delete {deleted}; trash {trashed}; \
         set-parent {entered} {untrashed}"
    ));
    cluster.kill_nodes(&SECOND_CELL).unwrap();
    back_up_first_cell(&cluster);
    let report = restore_with_option(&cluster, "--keep-newer-shards");

    let check_documents = |documents: &[&String], expected: &str| {
        for document in documents {
            assert_eq!(cluster.check_access(&format!("{document} anyone")), expected, "{document}");
        }
    };
    check_documents(&[&left, &below, &passenger, &entered, &stayed], "denied");
    check_documents(&[&deleted, &local, &carried, &purged], "deleted");
    check_documents(&[&kept], "viewer");
    let mut moves = report["uncertain_parents"].as_array().unwrap().clone();
    assert_eq!(moves.len(), 4, "{report}");

    // The manual's steps skip the move through `carried`, which is deleted by now.
    for row in &mut moves {
        cluster.run_successfully(&format!(
            "clear-parent --override-deletion --config admin.toml {}",
            row["document"].as_str().unwrap()
        ));
        if row["document"] == left || row["document"] == passenger {
            row["parent"] = json!("root");
        }
    }
    cluster.run_successfully(&format!("untrash {untrashed}"));
    repeat_moves(&cluster, &json!(moves));
    check_documents(&[&left, &below, &passenger, &entered], "viewer");
    check_documents(&[&stayed], "trashed");
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_move_follows_that_of_its_new_grandparent() {
    let cluster = TestCluster::start();
    cluster.run_script(&format!("grant root anyone viewer; set-parent middle top; {BACKUP}"));
    cluster.run_script("set-parent top root; set-parent bottom middle");
    extend_cut(&cluster, |_| {}).await;
    lose_all_disks(&cluster);
    let report = restore_and_start(&cluster);
    fs::remove_file(cluster.load_client_config().head_file).unwrap();
    repeat_moves(&cluster, &report["concurrent_moves"]);
    assert_eq!(cluster.check_access("bottom anyone"), "viewer");
}
