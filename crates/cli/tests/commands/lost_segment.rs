//! Maintenance beside a log segment of which no intact copy is left.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use freshledger_cluster::ClusterError;
use serde_json::json;

use crate::add_cell::{fill_archived_segment, start_with_archive, start_with_archived_segment};
use crate::backup::BACKUP;
use crate::support::{TIMEOUT, TestCluster, list_field, wait_until};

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

/// Begins the move of a shard whose segment `archive` has lost, and returns the segment's path.
fn begin_move_without_segment(archive: &Path) -> (TestCluster, PathBuf) {
    let cluster = start_with_archived_segment(&format!("archive.directory = {archive:?}"));
    let cluster_id = hex::encode(cluster.root_key().to_cluster_id().0);
    let path = archive.join(cluster_id).join("01/000000000000.leaves");
    // A running node may still have the file open.
    cluster.stop_all_nodes().unwrap();
    fs::remove_file(&path).unwrap();
    cluster.start_stopped_nodes().unwrap();
    let (_, cell) = cluster.begin_move(None, TIMEOUT).unwrap();
    cluster.start_local_members(&cell, cluster.launcher()).unwrap();
    wait_until(|| {
        let status = cluster.read_status();
        list_field(&status["nodes"], "state")[5..] == ["catching_up"; 5]
    });
    (cluster, path)
}

/// A known failure: see `journal/move-without-segment.md`.
#[test]
#[should_panic(expected = "known issue")]
fn segment_that_a_shared_archive_has_lost_does_not_block_a_move() {
    let archive = tempfile::tempdir().unwrap();
    let (cluster, _) = begin_move_without_segment(archive.path());
    match cluster.hand_over_shards(Duration::from_secs(15)) {
        Err(error @ ClusterError::Timeout { .. }) => panic!("known issue: {error}"),
        result => result.unwrap(),
    }
}

#[test]
fn empty_object_in_place_of_a_lost_segment_lets_a_move_end() {
    let archive = tempfile::tempdir().unwrap();
    let (cluster, path) = begin_move_without_segment(archive.path());
    let output = cluster.run_command("cluster add-cell --dir . --timeout 1s");
    output.expect_error(3, "is lost for good, `cluster restore` ends the move");
    fs::write(&path, []).unwrap();
    cluster.run_successfully("cluster add-cell --dir .");
    fs::remove_file(&path).unwrap();
    wait_until(|| {
        let nodes = cluster.read_status()["nodes"].take();
        list_field(&nodes, "state") == ["active"; 10]
            && list_field(&nodes, "missing_segment_count")[5..] == [1; 5]
    });
}
