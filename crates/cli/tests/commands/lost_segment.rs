//! Maintenance beside a log segment of which no intact copy is left.

use std::fs;

use serde_json::json;

use crate::add_cell::{fill_archived_segment, start_with_archive, start_with_archived_segment};
use crate::backup::BACKUP;
use crate::support::wait_until;

#[test]
fn damaged_only_copy_in_a_shared_archive_does_not_block_a_move() {
    let archive = tempfile::tempdir().unwrap();
    let cluster = start_with_archived_segment(&format!("archive.directory = {:?}", archive.path()));
    let cluster_id = hex::encode(cluster.root_key().to_cluster_id().0);
    let path = archive.path().join(cluster_id).join("01/000000000000.leaves");
    let mut bytes = fs::read(&path).unwrap();
    bytes[100_000] ^= 1;
    fs::write(&path, &bytes).unwrap();

    cluster.run_successfully("cluster add-cell --dir .");
    wait_until(|| cluster.read_file("nodes/6/node.log").contains("no member holds a log segment"));
    assert!(fs::read(&path).unwrap() == bytes);
}

#[test]
fn replacement_ends_and_keeps_the_retired_data_if_no_member_has_a_segment() {
    let archive = tempfile::tempdir().unwrap();
    let cluster = start_with_archived_segment(&format!("archive.directory = {:?}", archive.path()));
    let cluster_id = hex::encode(cluster.root_key().to_cluster_id().0);
    fs::remove_file(archive.path().join(cluster_id).join("01/000000000000.leaves")).unwrap();

    let output = cluster.run_json("cluster replace --dir . --node 1");
    assert_eq!(
        output.expect_error(0, "Keep the data of node 1").expect_json(0)["lost_segment_count"],
        1
    );
    let directory = cluster.path().join("nodes/1");
    assert!(!directory.join("signing.key").exists() && directory.join("data").exists());
}

#[test]
fn backup_updates_the_shards_whose_leaves_it_can_read() {
    let archive = tempfile::tempdir().unwrap();
    let cluster = start_with_archive(&format!("archive.directory = {:?}", archive.path()));
    cluster.run_successfully(BACKUP);
    fill_archived_segment(&cluster);
    let mut documents = (0..).map(|index| format!("grant other-{index} anyone viewer"));
    documents.find(|grant| cluster.run_successfully(grant)["shard"] == 0);
    let cluster_id = hex::encode(cluster.root_key().to_cluster_id().0);
    let path = archive.path().join(cluster_id).join("01/000000000000.leaves");
    cluster.stop_all_nodes().unwrap();
    fs::rename(&path, archive.path().join("segment")).unwrap();
    cluster.start_stopped_nodes().unwrap();

    // A saturated host may also delay shard 0.
    wait_until(|| {
        let report = cluster.run_command(&format!("{BACKUP} --json --timeout 3s")).expect_json(3);
        report["unavailable_shards"] == json!([1]) && report["leaf_count"] == 1
    });
    fs::rename(archive.path().join("segment"), &path).unwrap();
    cluster.run_successfully(&format!("{BACKUP} --verify-all"));
}
