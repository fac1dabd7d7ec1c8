//! The runtime mark: evidence that a data directory is current.
//!
//! A node cannot tell a disk restored from a backup by reading it. Memory survives a process crash
//! and is never restored from a backup, so the node records its WAL position in a memory-backed
//! file after each fsync, before it sends any message that depends on that fsync. If the mark is
//! from this boot and the WAL contains that position, the disk holds everything that the node has
//! ever acknowledged.

use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::StorageError;
use crate::error::WithPath;
use crate::file::{FileFormat, open_for_writing, remove_file_if_present};
use crate::wal::WalPosition;

const FORMAT: FileFormat = FileFormat { magic: *b"FLDGMARK", version: 1 };
const FILE_NAME: &str = "mark";
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";

/// The part of the runtime mark that changes while a node runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Mark {
    /// The node's incarnation number.
    pub incarnation: u64,
    /// One bit for each shard that has passed gate 1.
    pub passed_shard_mask: u64,
    /// The position of the WAL after its latest fsync.
    pub wal_position: WalPosition,
}

#[derive(Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Identity {
    cluster_id: Vec<u8>,
    node_id: u64,
    boot_id: String,
}

/// The file that holds a node's runtime mark.
#[derive(Debug)]
pub struct MarkFile {
    path: PathBuf,
    /// `None` if the directory cannot hold a valid mark.
    output: Option<(File, Identity)>,
}

impl MarkFile {
    /// Opens the mark in `runtime_directory`, which is created if necessary.
    ///
    /// Returns the previous process's mark only if it proves the disk current: it is intact, names
    /// this cluster, node and boot, and `wal_contains` its position. Any other mark is deleted.
    pub fn open(
        runtime_directory: &Path,
        cluster_id: &[u8],
        node_id: u64,
        wal_contains: impl FnOnce(&WalPosition) -> bool,
    ) -> Result<(Self, Option<Mark>), StorageError> {
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(runtime_directory)
            .with_path(runtime_directory)?;
        let path = runtime_directory.join(FILE_NAME);
        if !is_memory_backed(runtime_directory) || !is_private(runtime_directory)? {
            tracing::warn!(
                ?runtime_directory,
                "runtime_directory is not memory-backed, or another user can write to it; \
                 every restart will need recovery from peers"
            );
            // This process will not update an existing mark, so it must not become valid again.
            remove_file_if_present(&path)?;
            return Ok((Self { path, output: None }, None));
        }
        let boot_id = fs::read_to_string(BOOT_ID_PATH).with_path(Path::new(BOOT_ID_PATH))?;
        let identity = Identity { cluster_id: cluster_id.to_vec(), node_id, boot_id };
        let stored = FORMAT.read_record::<(Identity, Mark)>(&path).ok().flatten();
        let mark = stored
            .filter(|(owner, mark)| *owner == identity && wal_contains(&mark.wal_position))
            .map(|(_, mark)| mark);
        if mark.is_none() {
            remove_file_if_present(&path)?;
        }
        let output = Some((open_for_writing(&path)?, identity));
        Ok((Self { path, output }, mark))
    }

    /// Replaces the mark with one system call. The node must stop if this fails.
    ///
    /// A signal does not interrupt a write within one page, so `kill -9` leaves the old mark or the
    /// new one. A partial write would fail the checksum and count as no mark.
    pub fn write(&mut self, mark: &Mark) -> Result<(), StorageError> {
        let Some((file, identity)) = &self.output else { return Ok(()) };
        file.write_all_at(&FORMAT.encode_record(&(identity, mark)), 0).with_path(&self.path)
    }

    /// Returns whether the directory can hold a valid mark. If not, [`Self::write`] does nothing.
    pub fn is_enabled(&self) -> bool {
        self.output.is_some()
    }
}

/// `/dev/shm` is world-writable, so another user could have created the directory and a mark.
fn is_private(directory: &Path) -> Result<bool, StorageError> {
    let metadata = fs::metadata(directory).with_path(directory)?;
    Ok(metadata.uid() == rustix::process::geteuid().as_raw() && metadata.mode() & 0o002 == 0)
}

#[cfg(target_os = "linux")]
fn is_memory_backed(directory: &Path) -> bool {
    const TMPFS_MAGIC: u32 = 0x0102_1994;
    const RAMFS_MAGIC: u32 = 0x8584_58f6;
    rustix::fs::statfs(directory)
        .is_ok_and(|status| matches!(status.f_type as u32, TMPFS_MAGIC | RAMFS_MAGIC))
}

#[cfg(not(target_os = "linux"))]
fn is_memory_backed(_directory: &Path) -> bool {
    false
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    const MARK: Mark = Mark {
        incarnation: 3,
        passed_shard_mask: 0b101,
        wal_position: WalPosition { sequence: 9, chain: [4; 32] },
    };

    fn create_mark() -> tempfile::TempDir {
        let directory = tempfile::tempdir_in("/dev/shm").unwrap();
        let (mut file, mark) = MarkFile::open(directory.path(), b"cluster", 1, |_| true).unwrap();
        assert_eq!(mark, None);
        file.write(&Mark { incarnation: 2, ..MARK }).unwrap();
        file.write(&MARK).unwrap();
        directory
    }

    fn read_mark(directory: &Path) -> Option<Mark> {
        MarkFile::open(directory, b"cluster", 1, |position| *position == MARK.wal_position)
            .unwrap()
            .1
    }

    #[test]
    fn latest_mark_survives_repeated_restarts() {
        let directory = create_mark();
        assert_eq!(read_mark(directory.path()), Some(MARK));
        assert_eq!(read_mark(directory.path()), Some(MARK));
    }

    #[test]
    fn mismatch_of_cluster_node_or_wal_deletes_the_mark() {
        for (cluster_id, node_id, is_in_wal) in
            [(b"another", 1, true), (b"cluster", 2, true), (b"cluster", 1, false)]
        {
            let directory = create_mark();
            let opened = MarkFile::open(directory.path(), cluster_id, node_id, |_| is_in_wal);
            assert_eq!(opened.unwrap().1, None);
            assert_eq!(read_mark(directory.path()), None);
        }
    }

    #[test]
    fn mark_from_another_boot_is_invalid() {
        let directory = create_mark();
        let identity =
            Identity { cluster_id: b"cluster".to_vec(), node_id: 1, boot_id: "previous".into() };
        FORMAT.write_record(&directory.path().join(FILE_NAME), &(identity, MARK)).unwrap();
        assert_eq!(read_mark(directory.path()), None);
    }

    #[test]
    fn mark_in_a_world_writable_directory_is_deleted() {
        let directory = create_mark();
        for mode in [0o777, 0o700] {
            fs::set_permissions(directory.path(), fs::Permissions::from_mode(mode)).unwrap();
            assert_eq!(read_mark(directory.path()), None);
        }
    }

    #[test]
    fn mark_on_a_disk_is_invalid() {
        let source = create_mark();
        // /var/tmp survives a reboot, so it is not memory-backed.
        let directory = tempfile::tempdir_in("/var/tmp").unwrap();
        fs::copy(source.path().join(FILE_NAME), directory.path().join(FILE_NAME)).unwrap();
        assert_eq!(read_mark(directory.path()), None);
    }
}
