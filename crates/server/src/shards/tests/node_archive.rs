//! The archive's identity, on a volume that a rename mounts and unmounts.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use freshledger_merkle::log::hash_leaf;
use freshledger_protocol::ClusterId;
use freshledger_storage::StorageError;
use freshledger_storage::file::FileFormat;
use freshledger_storage::log::{Retention, SEGMENT_LEAF_COUNT};

use super::harness::*;
use super::transfer::{FIRST_LEAVES_FILE, LARGE_INDEX};
use crate::ArchiveSettings;

const LOCAL_IDENTITY_FILE: &str = "../../archive-identity";
const NO_LOCAL_FILES: Retention = Retention {
    local_leaves_bytes_max: 0,
    first_required_index: u64::MAX,
    horizon_unix_seconds: u64::MAX,
};

struct Volume(tempfile::TempDir);

impl Volume {
    fn create_mounted() -> Self {
        let volume = Self(tempfile::tempdir().unwrap());
        fs::create_dir_all(volume.get_mount_point().join("lost+found")).unwrap();
        volume.initialize_archive("", 1);
        volume
    }

    /// Does what `init-archive` does for the cluster whose id repeats the byte `cluster`.
    fn initialize_archive(&self, subdirectory: &str, cluster: u8) {
        let directory = self.get_mount_point().join(subdirectory);
        fs::create_dir_all(directory.join(format!("{cluster:02x}").repeat(32))).unwrap();
    }

    fn get_mount_point(&self) -> PathBuf {
        self.0.path().join("mount")
    }

    fn unmount_volume(&self) {
        fs::rename(self.get_mount_point(), self.0.path().join("device")).unwrap();
        fs::create_dir(self.get_mount_point()).unwrap();
    }

    /// Panics if anything was written below the mount point.
    fn mount_volume(&self) {
        fs::rename(self.0.path().join("device"), self.get_mount_point()).unwrap();
    }

    fn create_disk(&self, subdirectory: &str) -> Disk {
        let mut disk = Disk::new();
        disk.settings.local_leaves_mib = 0;
        disk.settings.archive =
            Some(ArchiveSettings::Directory(self.get_mount_point().join(subdirectory)));
        disk
    }

    fn get_identity_path(&self) -> PathBuf {
        self.get_mount_point().join("01".repeat(32)).join("identity")
    }
}

fn wait_until_archived(disk: &Disk) {
    wait_until(|| !disk.get_path(FIRST_LEAVES_FILE).exists());
}

/// No checkpoint covers these leaves, so the node's own retention leaves them alone.
fn append_segments(node: &TestNode, segment_count: u64) {
    let log = node.shards.find_log(SHARD).unwrap();
    for _ in 0..segment_count * SEGMENT_LEAF_COUNT {
        log.append("leaf".into(), hash_leaf(b"leaf")).unwrap();
    }
}

fn apply_retention(node: &TestNode) -> Result<u64, StorageError> {
    node.shards.find_log(SHARD).unwrap().apply_retention(&NO_LOCAL_FILES)
}

#[test]
fn first_start_waits_for_an_unmounted_volume() {
    let volume = Volume::create_mounted();
    volume.initialize_archive("archive", 1);
    volume.unmount_volume();
    let disk = volume.create_disk("archive");
    let node = disk.start_node(LARGE_INDEX);
    assert!(apply_retention(&node).is_err() && node.shards.count_archive_errors() > 0);
    volume.mount_volume();
    wait_until_archived(&disk);
    assert!(node.is_log_complete());
}

#[test]
fn new_node_writes_nothing_to_an_unmounted_mount_point() {
    for subdirectory in ["", "generation-6", "generation-6/generation-11"] {
        let volume = Volume::create_mounted();
        volume.unmount_volume();
        let stray_path = volume.get_mount_point().join("stray");
        fs::write(&stray_path, "").unwrap();
        let node_disk = volume.create_disk(subdirectory);
        let node = node_disk.start_node(0);
        let archive = &node.shards.context.archive;
        archive.check_archive().unwrap();
        assert!(archive.is_replaced() && !archive.identity.is_known(), "{subdirectory}");
        fs::remove_file(stray_path).unwrap();
        volume.mount_volume();
        archive.check_archive().unwrap();
        assert!(archive.identity.is_known(), "{subdirectory}");
    }
}

#[test]
fn default_archive_needs_an_initialization_only_if_it_may_be_a_mount_point() {
    for is_mount_point in [false, true] {
        let disk = Disk::new();
        if is_mount_point {
            fs::create_dir_all(disk.build_config().data_directory.join("archive")).unwrap();
        }
        let node = disk.start_node(0);
        wait_until(|| {
            let archive = &node.shards.context.archive;
            archive.is_replaced() || archive.identity.is_known()
        });
        assert_eq!(node.shards.context.archive.identity.is_known(), !is_mount_point);
    }
}

#[test]
fn restart_waits_for_an_unmounted_volume_with_or_without_an_identity() {
    let volume = Volume::create_mounted();
    let disk = volume.create_disk("");
    let node = disk.start_node(LARGE_INDEX);
    wait_until_archived(&disk);
    drop(node);
    for is_format_version_1 in [false, true] {
        if is_format_version_1 {
            fs::remove_file(volume.get_identity_path()).unwrap();
            fs::remove_file(disk.get_path(LOCAL_IDENTITY_FILE)).unwrap();
        }
        volume.unmount_volume();
        let node = disk.start_node(0);
        assert!(apply_retention(&node).is_err() && !node.shards.is_disk_good(SHARD));
        volume.mount_volume();
        wait_until(|| node.shards.is_disk_good(SHARD));
        assert!(node.is_log_complete() && volume.get_identity_path().exists());
    }
}

#[test]
fn other_archive_at_the_location_is_refused_and_a_moved_archive_is_accepted() {
    let volume = Volume::create_mounted();
    let mut disk = volume.create_disk("");
    let node = disk.start_node(LARGE_INDEX);
    wait_until_archived(&disk);
    volume.unmount_volume();
    volume.initialize_archive("", 1);
    drop(volume.create_disk("").start_node(0));
    assert!(matches!(apply_retention(&node), Err(StorageError::WrongArchiveIdentity { .. })));
    wait_until(|| !node.shards.is_disk_good(SHARD));
    drop(node);

    disk.settings.archive = Some(ArchiveSettings::Directory(volume.0.path().join("device")));
    let node = disk.start_node(0);
    assert_eq!(apply_retention(&node).unwrap(), 1);
    assert!(node.is_log_complete() && node.shards.count_archive_errors() == 0);
}

#[test]
fn outdated_copy_is_refused_for_a_shard_that_archived_nothing() {
    let volume = Volume::create_mounted();
    let mut disk = volume.create_disk("");
    disk.manifest.shard_count = 2;
    drop(disk.start_node(0));
    // Shard 1 has archived its segment 0, which this copy of the archive lacks.
    let format = FileFormat { magic: *b"FLDGAWMK", version: 3 };
    format
        .write_record(&disk.get_path("../../archive-watermarks"), &vec![(1u8, 0u64, 1u64)])
        .unwrap();
    let node = disk.start_node(0);
    append_segments(&node, 1);
    assert!(matches!(apply_retention(&node), Err(StorageError::OutdatedArchive { .. })));
    assert!(disk.get_path(FIRST_LEAVES_FILE).exists());

    let shard_directory = volume.get_identity_path().with_file_name("01");
    fs::create_dir(&shard_directory).unwrap();
    fs::write(shard_directory.join("000000000000.leaves"), "").unwrap();
    assert_eq!(apply_retention(&node).unwrap(), 2);
}

#[test]
fn segment_stays_local_if_a_mount_hides_its_copy_while_another_shard_removes_a_file() {
    let volume = Volume::create_mounted();
    let disk = volume.create_disk("");
    let node = disk.start_node(0);
    append_segments(&node, 1);
    let shard_directory = volume.get_identity_path().with_file_name("00");
    let archived_path = shard_directory.join("000000000000.leaves");
    wait_until(|| volume.get_identity_path().exists());
    fs::create_dir_all(&shard_directory).unwrap();
    node.shards.find_log(SHARD).unwrap().sync().unwrap();
    fs::copy(disk.get_path(FIRST_LEAVES_FILE), &archived_path).unwrap();
    std::thread::scope(|scope| {
        let removal_guard = node.shards.context.archive.objects.lock_removals();
        let log = node.shards.find_log(SHARD).unwrap();
        let retention = scope.spawn(move || log.apply_retention(&NO_LOCAL_FILES));
        // The index is stored after the copy has been verified.
        wait_until(|| shard_directory.join("index").exists());
        fs::remove_file(&archived_path).unwrap();
        drop(removal_guard);
        assert_eq!(retention.join().unwrap().ok(), Some(0));
    });
    assert!(disk.get_path(FIRST_LEAVES_FILE).exists());
}

#[test]
fn watermark_is_uploaded_again_only_if_no_other_segment_is_missing() {
    let volume = Volume::create_mounted();
    let disk = volume.create_disk("");
    let node = disk.start_node(0);
    append_segments(&node, 2);
    let names = ["000000000000.leaves", "000000000001.leaves"];
    let local_paths = names.map(|name| disk.get_path("log").join(name));
    let archived_paths =
        names.map(|name| volume.get_identity_path().with_file_name("00").join(name));
    // A start waits for the first identity only until `FIRST_ARCHIVE_CHECK_TIMEOUT`.
    wait_until(|| volume.get_identity_path().exists());
    assert_eq!(apply_retention(&node).unwrap(), 4);
    let hidden_path = volume.0.path().join("hidden");
    fs::rename(&archived_paths[0], &hidden_path).unwrap();
    fs::rename(&archived_paths[1], &local_paths[1]).unwrap();
    node.shards.find_log(SHARD).unwrap().scrub_segment(1, 0).unwrap();
    assert!(matches!(apply_retention(&node), Err(StorageError::OutdatedArchive { .. })));
    assert!(!archived_paths[1].exists());

    fs::rename(&hidden_path, &archived_paths[0]).unwrap();
    apply_retention(&node).unwrap();
    assert!(archived_paths[1].exists() && !local_paths[1].exists());
}

#[test]
fn scrub_pass_reads_a_limited_part_of_the_archive_and_the_next_one_continues() {
    let volume = Volume::create_mounted();
    let mut disk = volume.create_disk("");
    disk.settings.backup_horizon_days = 0;
    disk.settings.scrub_archive_mib = 1.try_into().unwrap();
    disk.settings.scrub_interval_seconds = 2.try_into().unwrap();
    let node = disk.start_node(0);
    append_segments(&node, 8);
    apply_retention(&node).unwrap();
    // The scrub of an archived segment restores its index.
    let index_directory = volume.get_identity_path().with_file_name("00/index");
    fs::rename(&index_directory, volume.0.path().join("old")).unwrap();
    let count_indexes = || index_directory.read_dir().map_or(0, Iterator::count);
    let start = Instant::now();
    wait_until(|| count_indexes() >= 8);
    // A segment has half a MiB, so at least two pauses lie between the passes.
    assert!(start.elapsed() >= Duration::from_secs(4));
}

#[test]
fn empty_disk_adopts_the_identity_of_its_own_cluster() {
    let volume = Volume::create_mounted();
    let identities = [1, 2, 1].map(|cluster| {
        volume.initialize_archive("", cluster);
        let mut disk = volume.create_disk("");
        disk.manifest.cluster_id = ClusterId([cluster; 32]);
        assert_eq!(disk.start_node(0).shards.count_archive_errors(), 0);
        fs::read(disk.get_path(LOCAL_IDENTITY_FILE)).unwrap()
    });
    assert!(identities[0] == identities[2] && identities[0] != identities[1]);
}

#[test]
fn lost_archive_is_refilled_once_the_operator_copies_the_identity() {
    let (volume, peer_disk) = (Volume::create_mounted(), Disk::new());
    let disk = volume.create_disk("");
    let (node, peer) = (disk.start_node(LARGE_INDEX), peer_disk.start_node(LARGE_INDEX));
    node.add_peer(&peer, Link::Intact);
    wait_until_archived(&disk);
    volume.unmount_volume();
    wait_until(|| !node.shards.is_disk_good(SHARD));
    let identity_path = volume.get_identity_path();
    fs::create_dir(identity_path.parent().unwrap()).unwrap();
    fs::copy(disk.get_path(LOCAL_IDENTITY_FILE), &identity_path).unwrap();
    wait_until(|| identity_path.with_file_name("00/000000000000.leaves").exists());
    wait_until(|| node.shards.is_disk_good(SHARD));
}
