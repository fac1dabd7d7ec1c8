//! When an archived segment counts as held.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;

use freshledger_merkle::log::hash_leaf;
use freshledger_replica::RaftIndex;
use freshledger_storage::StorageError;
use freshledger_storage::log::{Retention, SEGMENT_LEAF_COUNT};

use super::harness::*;
use super::transfer::FIRST_LEAVES_FILE;
use crate::ArchiveSettings;

/// Seals two segments. An empty node has a file of the first, and so copies it in any case.
const LAST_INDEX: u64 = 1330;
const NO_LOCAL_FILES: Retention = Retention {
    local_leaves_bytes_max: 0,
    first_required_index: u64::MAX,
    horizon_unix_seconds: u64::MAX,
};

fn create_disk(archive_directory: &Path) -> Disk {
    let mut disk = Disk::new();
    if archive_directory.exists() {
        fs::create_dir_all(get_cluster_directory(archive_directory)).unwrap();
    }
    disk.settings.archive = Some(ArchiveSettings::Directory(archive_directory.to_owned()));
    // Within the horizon, a node reads an archived segment to compute its hashes.
    disk.settings.backup_horizon_days = 0;
    disk
}

fn get_cluster_directory(archive_directory: &Path) -> PathBuf {
    archive_directory.join("01".repeat(32))
}

fn get_archived_path(archive_directory: &Path, segment: u64) -> PathBuf {
    get_cluster_directory(archive_directory).join(format!("00/{segment:012}.leaves"))
}

fn archive_segments(node: &TestNode) {
    wait_until(|| node.shards.context.archive.identity.is_known());
    node.shards.find_log(SHARD).unwrap().apply_retention(&NO_LOCAL_FILES).unwrap();
}

fn wait_until_beyond_horizon(node: &TestNode) {
    let sealed = node.shards.find_log(SHARD).unwrap().list_sealed_segments(1..2)[0];
    let settings = create_disk(Path::new("")).settings;
    wait_until(|| settings.compute_horizon_unix_seconds() > sealed.sealed_unix_seconds);
}

/// Returns a node whose history differs from the usual one in segment 1.
fn start_forked_node(disk: &Disk) -> TestNode {
    let mut node = disk.start_node(LAST_INDEX - 100);
    node.apply_forked_entry();
    node.apply_until(LAST_INDEX);
    node
}

/// Rebuilds `disk` from `source`, and returns the number of segments that it fetched afterward.
fn rebuild_from_source(disk: &Disk, source: &TestNode) -> u64 {
    wait_until_beyond_horizon(source);
    let mut node = disk.start_node(0);
    node.add_peer(source, Link::Intact);
    assert!(node.fetch_snapshot(RaftIndex(LAST_INDEX)));
    wait_until(|| node.shards.count_missing_segments() == 0);
    assert!(node.is_log_complete());
    node.shards.get_counters().fetched_segment_count.load(Relaxed)
}

#[test]
fn archived_segment_counts_as_held_only_if_it_has_the_root_of_the_log() {
    let (directory, source_disk) = (tempfile::tempdir().unwrap(), Disk::new());
    let uploader_disk = create_disk(directory.path());
    archive_segments(&uploader_disk.start_node(LAST_INDEX));
    let same_history = source_disk.start_node(LAST_INDEX);
    assert_eq!(rebuild_from_source(&create_disk(directory.path()), &same_history), 0);

    let forked_disk = Disk::new();
    let other_history = start_forked_node(&forked_disk);
    assert_eq!(rebuild_from_source(&create_disk(directory.path()), &other_history), 1);

    // Its index stays intact.
    fs::write(get_archived_path(directory.path(), 1), "").unwrap();
    assert_eq!(rebuild_from_source(&create_disk(directory.path()), &same_history), 1);
}

#[test]
fn verification_of_an_archived_segment_does_not_outlast_its_history() {
    let directory = tempfile::tempdir().unwrap();
    let [disk, source_disk] = [create_disk(directory.path()), Disk::new()];
    archive_segments(&disk.start_node(LAST_INDEX));
    fs::remove_dir_all(disk.get_path("")).unwrap();
    assert_eq!(rebuild_from_source(&disk, &start_forked_node(&source_disk)), 1);
}

#[test]
fn restart_and_upgrade_verify_no_archived_segment_again() {
    let directory = tempfile::tempdir().unwrap();
    let disk = create_disk(directory.path());
    archive_segments(&disk.start_node(LAST_INDEX));
    for is_upgrade in [false, true] {
        if is_upgrade {
            _ = fs::remove_file(disk.get_path("log.archived"));
        }
        let node = disk.start_node(0);
        let missing = node.shards.find_log(SHARD).unwrap().find_missing_segments(u64::MAX).unwrap();
        assert!(missing.is_complete && missing.segments.is_empty(), "{missing:?}");
        assert!(!disk.get_path(FIRST_LEAVES_FILE).exists());
    }
}

#[test]
fn archived_segments_are_verified_without_spare_disk_space() {
    let directory = tempfile::tempdir().unwrap();
    let mut disk = create_disk(directory.path());
    let node = disk.start_node(LAST_INDEX);
    archive_segments(&node);
    wait_until_beyond_horizon(&node);
    drop(node);
    fs::remove_file(disk.get_path("../../archive-watermarks")).unwrap();
    disk.settings.disk_reserve_mib = u32::MAX;
    let node = disk.start_node(0);
    wait_until(|| node.shards.count_missing_segments() == 0);
}

#[test]
fn first_start_on_data_without_watermarks_is_active_before_it_has_read_the_archive() {
    let directory = tempfile::tempdir().unwrap();
    let disk = create_disk(directory.path());
    let node = disk.start_node(LAST_INDEX);
    archive_segments(&node);
    wait_until_beyond_horizon(&node);
    drop(node);
    for name in ["../../archive-watermarks", "log.archived"] {
        fs::remove_file(disk.get_path(name)).unwrap();
    }
    // A directory is listed, and its read never succeeds.
    let path = get_archived_path(directory.path(), 1);
    fs::remove_file(&path).and_then(|()| fs::create_dir(&path)).unwrap();
    let node = disk.start_node(0);
    wait_until(|| node.shards.is_log_replicated(SHARD));
    assert!(node.shards.count_missing_segments() > 0);
}

#[test]
fn node_whose_archive_directory_is_missing_keeps_its_segments_local() {
    let (directory, source_disk) = (tempfile::tempdir().unwrap(), Disk::new());
    let disk = create_disk(&directory.path().join("archive"));
    assert_eq!(rebuild_from_source(&disk, &source_disk.start_node(LAST_INDEX)), 2);
}

#[test]
fn copy_of_the_archive_from_the_middle_of_a_backfill_is_outdated() {
    let directory = tempfile::tempdir().unwrap();
    let disk = create_disk(directory.path());
    let node = disk.start_node(0);
    let log = node.shards.find_log(SHARD).unwrap();
    let append_segment = || {
        (0..SEGMENT_LEAF_COUNT).for_each(|_| log.append("leaf".into(), hash_leaf(b"leaf")).unwrap())
    };
    append_segment();
    append_segment();
    // A backfill archives the newer segment first.
    fs::remove_file(disk.get_path(FIRST_LEAVES_FILE)).unwrap();
    fs::remove_file(disk.get_path("log/000000000000.hashes")).unwrap();
    archive_segments(&node);
    let mut writer = log.create_segment_writer(0).unwrap();
    (0..SEGMENT_LEAF_COUNT).for_each(|_| writer.append(b"leaf", hash_leaf(b"leaf")).unwrap());
    writer.finish().unwrap();
    archive_segments(&node);

    fs::remove_file(get_archived_path(directory.path(), 0)).unwrap();
    append_segment();
    let result = log.apply_retention(&NO_LOCAL_FILES);
    assert!(matches!(result, Err(StorageError::OutdatedArchive { .. })), "{result:?}");
    assert!(log.has_local_leaves(2));
}

#[test]
fn missing_directory_is_not_created_below_a_directory_that_is_no_mount_point() {
    let mount_point = tempfile::tempdir().unwrap();
    fs::write(mount_point.path().join("NOT_MOUNTED"), "").unwrap();
    let directory = mount_point.path().join("archive");
    let disk = create_disk(&directory);
    let node = disk.start_node(0);
    wait_until(|| directory.exists() || node.shards.count_archive_errors() > 0);
    assert!(!directory.exists());
    fs::create_dir_all(get_cluster_directory(&directory)).unwrap();
    wait_until(|| get_cluster_directory(&directory).join("identity").exists());

    // `cluster restore` appends such a component to the setting.
    let generation_directory = directory.join("generation-6");
    let disk = create_disk(&generation_directory);
    let _node = disk.start_node(0);
    wait_until(|| get_cluster_directory(&generation_directory).join("identity").exists());
}
