//! Maintenance beside a log segment of which no intact copy is left.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use freshledger_cluster::ClusterError;
use freshledger_protocol::NodeId;
use serde_json::json;

use crate::add_cell::{fill_archived_segment, start_with_archive, start_with_archived_segment};
use crate::backup::BACKUP;
use crate::hosts::{lose_voters, wait_for_ready_spare};
use crate::support::{TIMEOUT, TestCluster, compile_library, list_field, wait_until};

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
fn object_that_is_copied_over_a_damaged_one_is_synced_before_it_counts_as_held() {
    let archive = tempfile::tempdir().unwrap();
    let cluster = start_with_archived_segment(&format!("archive.directory = {:?}", archive.path()));
    let cluster_id = hex::encode(cluster.root_key().to_cluster_id().0);
    let path = archive.path().join(cluster_id).join("01/000000000000.leaves");
    let (path, trace_path) = (path.canonicalize().unwrap(), cluster.path().join("trace"));
    let (library, bytes) = (compile_library(&cluster, "traced_files"), fs::read(&path).unwrap());
    cluster.stop_all_nodes().unwrap();
    fs::remove_file(&path).unwrap();
    let preload_library = |command: &mut Command| {
        command.env("LD_PRELOAD", &library).env("TRACE_FILE", &trace_path);
    };
    let nodes = cluster.list_node_ids().unwrap();
    cluster.start_nodes(&nodes, cluster.launcher(), preload_library).unwrap();
    wait_until_voters_have(&cluster, "active", 1);
    fs::write(&path, []).unwrap();
    // After two passes, the background sync skips the directory.
    std::thread::sleep(Duration::from_secs(12));

    fs::write(&trace_path, []).unwrap();
    fs::write(&path, bytes).unwrap();
    wait_until_voters_have(&cluster, "active", 0);
    assert!(cluster.read_file("trace").contains(&format!("fsync {}\n", path.display())));
}

const REMOVE_SPARE: &str = "cluster remove-spare --dir . --node 1";

fn get_archived_segment_path(cluster: &TestCluster, node: u32) -> PathBuf {
    let cluster_id = hex::encode(cluster.root_key().to_cluster_id().0);
    cluster.path().join(format!("nodes/{node}/data/archive/{cluster_id}/01/000000000000.leaves"))
}

fn wait_until_voters_have(cluster: &TestCluster, state: &str, missing_segment_count: u64) {
    wait_until(|| {
        let nodes = cluster.read_status()["nodes"].take();
        let mut voters = nodes.as_array().unwrap().iter().filter(|node| node["role"] == "voter");
        voters
            .all(|it| it["state"] == state && it["missing_segment_count"] == missing_segment_count)
    });
}

/// Returns a cell whose only copy of a segment is on the stopped host 1, which healing has retired.
fn retire_last_copy() -> TestCluster {
    let cluster = start_with_archived_segment("");
    cluster.run_successfully("cluster add-spare --dir . --cell 0 --zone a");
    wait_for_ready_spare(&cluster);
    lose_voters(&cluster, &[1]);
    wait_until(|| {
        let has_archived = get_archived_segment_path(&cluster, 6).exists();
        has_archived
            && !cluster.path().join("nodes/6/data/shards/01/log/000000000000.leaves").exists()
    });
    cluster.stop_all_nodes().unwrap();
    (2..=6).for_each(|node| fs::remove_file(get_archived_segment_path(&cluster, node)).unwrap());
    (2..=6).for_each(|node| cluster.start_node(NodeId(node)).unwrap());
    wait_until_voters_have(&cluster, "backfilling", 1);
    cluster
}

#[test]
fn retired_voter_with_the_last_copy_of_a_segment_is_removed_only_after_the_voters_have_it() {
    let cluster = retire_last_copy();
    let output = cluster.run_command(&format!("{REMOVE_SPARE} --timeout 6s"));
    output.expect_error(3, "node 1 may hold the last copy");
    cluster.start_node(NodeId(1)).unwrap();
    assert_eq!(cluster.run_successfully(REMOVE_SPARE)["lost_segment_count"], 0);
    wait_until_voters_have(&cluster, "active", 0);
    cluster.run_successfully(BACKUP);
}

#[test]
fn accepted_loss_of_a_segment_keeps_the_data_from_which_it_can_return() {
    let cluster = retire_last_copy();
    let output = cluster.run_json(&format!("{REMOVE_SPARE} --accept-segment-loss"));
    let report = output.expect_error(0, "Keep the data of node 1").expect_json(0);
    assert_eq!(report["lost_segment_count"], 1);
    wait_until_voters_have(&cluster, "active", 1);

    let directory = cluster.path().join("nodes/2/data/shards/01/log.previous");
    fs::create_dir_all(&directory).unwrap();
    fs::copy(get_archived_segment_path(&cluster, 1), directory.join("000000000000.leaves"))
        .unwrap();
    wait_until_voters_have(&cluster, "active", 0);
    cluster.run_successfully(BACKUP);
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
