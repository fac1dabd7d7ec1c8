//! The runtime mark: evidence that a data directory is current.
//!
//! A node cannot tell a disk restored from a backup by reading it. Memory survives a process crash
//! and is never restored from a backup, so the node records its WAL position in a memory-backed
//! file after each fsync, before it sends any message that depends on that fsync. If the mark is
//! from this boot and the WAL contains that position, the disk holds everything that the node has
//! ever acknowledged.
//!
//! The mark also holds the position of the last sync at which a shard had completed log recovery. A
//! WAL that lacks both positions is provably old. Only the second counts as that proof, because a
//! process that merely waited on a wrong or unmounted volume says nothing about the right one.
//!
//! The mark belongs to the host. That of a [later node](is_later_node) proves every disk of an earlier
//! one old, and the earlier node leaves it in place.

use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::IDENTITY_ID_STEP;

use crate::StorageError;
use crate::error::{WithPath, ignore_corruption};
use crate::file::{FileFormat, is_linked_at, open_for_writing, remove_file_if_present};
use crate::wal::WalPosition;

const FORMAT: FileFormat = FileFormat { magic: *b"FLDGMARK", version: 2 };
const FORMAT_V1: FileFormat = FileFormat { version: 1, ..FORMAT };
const FILE_NAME: &str = "mark";
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";

/// The part of the runtime mark that changes while a node runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Mark {
    /// The node's incarnation number.
    pub incarnation: u64,
    /// One bit for each shard that has completed log recovery.
    pub recovered_shard_mask: u64,
    /// The position of the WAL after its latest fsync.
    pub wal_position: WalPosition,
}

#[derive(Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Identity {
    cluster_id: Vec<u8>,
    node_id: u64,
    boot_id: String,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Record<I> {
    identity: I,
    mark: Mark,
    last_recovered_position: Option<WalPosition>,
}

impl Mark {
    fn get_recovered_position(&self) -> Option<WalPosition> {
        (self.recovered_shard_mask != 0).then_some(self.wal_position)
    }
}

/// What the previous process's mark proves about a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskEvidence {
    /// Nothing, as after a reboot.
    Unknown,
    /// The disk is current.
    Current(Mark),
    /// The disk lacks records that the node may have acknowledged.
    RolledBack,
}

/// The file that holds a node's runtime mark.
#[derive(Debug)]
pub struct MarkFile {
    path: PathBuf,
    /// `None` if the directory cannot hold a valid mark.
    output: Option<(File, Identity)>,
    /// The bytes of the last [`Self::write`].
    last_record: Vec<u8>,
    last_recovered_position: Option<WalPosition>,
    /// The node whose mark the file holds.
    marked_node_id: Option<u64>,
}

/// Returns whether one host can run `node_id` only after `other_id`. A host uses its identities in
/// ascending order, and a node that is installed in its place has a higher host id.
pub fn is_later_node(node_id: u64, other_id: u64) -> bool {
    let get_rank = |id: u64| (id % u64::from(IDENTITY_ID_STEP), id);
    get_rank(node_id) > get_rank(other_id)
}

impl MarkFile {
    /// Opens the mark in `runtime_directory`, which is created if necessary.
    ///
    /// Only an intact mark of this cluster and boot, and of this node or a later one, is evidence. The
    /// node's own stays until the next [`Self::write`], so the caller must record a rollback in the WAL
    /// before that.
    pub fn open(
        runtime_directory: &Path,
        cluster_id: &[u8],
        node_id: u64,
        wal_contains: impl Fn(&WalPosition) -> bool,
    ) -> Result<(Self, DiskEvidence), StorageError> {
        let path = runtime_directory.join(FILE_NAME);
        let is_trusted = prepare_directory(runtime_directory)?;
        let load_identity = || {
            let boot_id = fs::read_to_string(BOOT_ID_PATH).with_path(Path::new(BOOT_ID_PATH))?;
            Ok::<_, StorageError>(Identity { cluster_id: cluster_id.to_vec(), node_id, boot_id })
        };
        let stored = match read_record(&path)? {
            Some(record)
                if record.identity
                    == Identity { node_id: record.identity.node_id, ..load_identity()? }
                    && !is_later_node(node_id, record.identity.node_id) =>
            {
                Some(record)
            }
            _ => None,
        };
        let marked_node_id = stored.as_ref().map(|record| record.identity.node_id);
        let last_recovered_position =
            stored.as_ref().and_then(|record| record.last_recovered_position);
        let evidence = match (&stored, last_recovered_position) {
            _ if marked_node_id.is_some_and(|id| id != node_id) => DiskEvidence::RolledBack,
            (Some(Record { mark, .. }), _) if wal_contains(&mark.wal_position) => {
                DiskEvidence::Current(*mark)
            }
            (_, Some(position)) if !wal_contains(&position) => DiskEvidence::RolledBack,
            _ => DiskEvidence::Unknown,
        };
        if !is_trusted {
            if evidence == DiskEvidence::RolledBack {
                return Err(StorageError::UntrustedMark { path });
            }
            tracing::warn!(
                ?runtime_directory,
                "runtime_directory is not memory-backed, or another user can write to it; \
                 every restart will need recovery from peers"
            );
            // This process will not update an existing mark, so it must not become valid again.
            remove_file_if_present(&path)?;
            let (output, last_record, last_recovered_position, marked_node_id) = Default::default();
            let file = Self { path, output, last_record, last_recovered_position, marked_node_id };
            return Ok((file, DiskEvidence::Unknown));
        }
        if stored.is_none() {
            remove_file_if_present(&path)?;
        }
        let output = Some((open_for_writing(&path)?, load_identity()?));
        let last_record = stored.map(|record| FORMAT.encode_record(&record)).unwrap_or_default();
        Ok((Self { path, output, last_record, last_recovered_position, marked_node_id }, evidence))
    }

    /// Unless the file holds a mark, writes one that names the node and proves nothing about its disk.
    pub fn record_node(&mut self) -> Result<(), StorageError> {
        let wal_position = WalPosition { sequence: u64::MAX, chain: [0; 32] };
        match self.marked_node_id {
            Some(_) => Ok(()),
            None => self.write(&Mark { incarnation: 0, recovered_shard_mask: 0, wal_position }),
        }
    }

    /// Names this node in the mark in the `runtime_directory` of an earlier node.
    pub fn supersede_directory(&self, runtime_directory: &Path) -> Result<(), StorageError> {
        let Some((_, Identity { cluster_id, node_id, .. })) = &self.output else { return Ok(()) };
        Self::open(runtime_directory, cluster_id, *node_id, |_| false)?.0.record_node()
    }

    /// Replaces the mark with one system call. The node must stop if this fails.
    ///
    /// A signal does not interrupt a write within one page, so `kill -9` leaves the old mark or the
    /// new one. A partial write would fail the checksum and count as no mark.
    pub fn write(&mut self, mark: &Mark) -> Result<(), StorageError> {
        let Some((file, identity)) = self.output.as_ref().filter(|_| self.is_enabled()) else {
            return Ok(());
        };
        self.marked_node_id = Some(identity.node_id);
        self.last_recovered_position =
            mark.get_recovered_position().or(self.last_recovered_position);
        let record =
            Record { identity, mark: *mark, last_recovered_position: self.last_recovered_position };
        self.last_record = FORMAT.encode_record(&record);
        // A record is never shorter than the one that it overwrites.
        file.write_all_at(&self.last_record, 0).with_path(&self.path)
    }

    /// Writes the last mark to a new file if the open one was deleted or replaced. Returns whether
    /// the next process would find this one's marks.
    pub fn repair_file(&mut self) -> Result<bool, StorageError> {
        let Self { path, output: Some((file, _)), last_record, .. } = self else {
            return Ok(false);
        };
        if !prepare_directory(path.parent().expect("the mark is in a directory"))? {
            return Ok(false);
        }
        if !is_linked_at(file, path)? {
            remove_file_if_present(path)?;
            let new_file = open_for_writing(path)?;
            new_file.write_all_at(last_record, 0).with_path(path)?;
            *file = new_file;
            tracing::warn!(?path, "rewrote the runtime mark, which was deleted or replaced");
        }
        Ok(self.is_enabled())
    }

    /// Returns whether the directory can hold a valid mark, and holds none of a later node. If not,
    /// [`Self::write`] does nothing.
    pub fn is_enabled(&self) -> bool {
        let is_own =
            |identity: &Identity| self.marked_node_id.is_none_or(|id| id == identity.node_id);
        self.output.as_ref().is_some_and(|(_, identity)| is_own(identity))
    }
}

/// Creates `directory` if it is missing, and returns whether it can hold a valid mark.
fn prepare_directory(directory: &Path) -> Result<bool, StorageError> {
    DirBuilder::new().recursive(true).mode(0o700).create(directory).with_path(directory)?;
    Ok(is_memory_backed(directory)? && is_private(directory)?)
}

/// Returns `None` if the mark is missing or corrupt.
fn read_record(path: &Path) -> Result<Option<Record<Identity>>, StorageError> {
    let result = match FORMAT.read_record(path) {
        Err(StorageError::UnsupportedVersion { .. }) => FORMAT_V1.read_record(path).map(|record| {
            let (identity, mark): (_, Mark) = record?;
            Some(Record { identity, mark, last_recovered_position: mark.get_recovered_position() })
        }),
        result => result,
    };
    Ok(ignore_corruption(result)?.flatten())
}

/// `/dev/shm` is world-writable, so another user could have created the directory and a mark.
fn is_private(directory: &Path) -> Result<bool, StorageError> {
    let metadata = fs::metadata(directory).with_path(directory)?;
    Ok(metadata.uid() == rustix::process::geteuid().as_raw() && metadata.mode() & 0o002 == 0)
}

#[cfg(target_os = "linux")]
fn is_memory_backed(directory: &Path) -> Result<bool, StorageError> {
    const TMPFS_MAGIC: u32 = 0x0102_1994;
    const RAMFS_MAGIC: u32 = 0x8584_58f6;
    let status =
        rustix::fs::statfs(directory).map_err(std::io::Error::from).with_path(directory)?;
    Ok(matches!(status.f_type as u32, TMPFS_MAGIC | RAMFS_MAGIC))
}

#[cfg(not(target_os = "linux"))]
fn is_memory_backed(_directory: &Path) -> Result<bool, StorageError> {
    Ok(false)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::DiskEvidence::*;
    use super::*;

    const MARK: Mark = Mark {
        incarnation: 3,
        recovered_shard_mask: 0b101,
        wal_position: WalPosition { sequence: 9, chain: [4; 32] },
    };

    fn create_mark() -> tempfile::TempDir {
        let directory = tempfile::tempdir_in("/dev/shm").unwrap();
        let (mut file, mark) = MarkFile::open(directory.path(), b"cluster", 1, |_| true).unwrap();
        assert_eq!(mark, Unknown);
        file.write(&Mark { incarnation: 2, ..MARK }).unwrap();
        file.write(&MARK).unwrap();
        directory
    }

    fn read_mark(directory: &Path) -> DiskEvidence {
        MarkFile::open(directory, b"cluster", 1, |position| *position == MARK.wal_position)
            .unwrap()
            .1
    }

    #[test]
    fn latest_mark_survives_repeated_restarts() {
        let directory = create_mark();
        assert_eq!(read_mark(directory.path()), Current(MARK));
        assert_eq!(read_mark(directory.path()), Current(MARK));
    }

    #[test]
    fn repair_restores_a_deleted_mark_and_overwrites_an_old_copy() {
        let directory = create_mark();
        let (directory, path) = (directory.path(), directory.path().join(FILE_NAME));
        let old_copy = fs::read(&path).unwrap();
        let (mut file, _) = MarkFile::open(directory, b"cluster", 1, |_| true).unwrap();
        file.write(&WAITING_MARK).unwrap();
        fs::remove_file(&path).unwrap();
        fs::write(&path, old_copy).unwrap();
        assert!(file.repair_file().unwrap());
        assert_eq!(read_record(&path).unwrap().unwrap().mark, WAITING_MARK);
        fs::remove_dir_all(directory).unwrap();
        assert!(file.repair_file().unwrap());
        assert_eq!(open_with_another_wal(directory).1, RolledBack);
        file.write(&MARK).unwrap();
        assert_eq!(read_mark(directory), Current(MARK));
    }

    #[test]
    fn mismatch_of_cluster_or_node_deletes_the_mark() {
        for (cluster_id, node_id) in [(b"another", 1), (b"cluster", 2)] {
            let directory = create_mark();
            let opened = MarkFile::open(directory.path(), cluster_id, node_id, |_| true);
            assert_eq!(opened.unwrap().1, Unknown);
            assert_eq!(read_mark(directory.path()), Unknown);
        }
    }

    /// Each sequence of five starts, on a disk that is current for the node that starts.
    #[test]
    fn disk_is_old_exactly_if_a_later_node_has_started_in_either_directory() {
        const STEP: u64 = IDENTITY_ID_STEP as u64;
        const NODE_IDS: [u64; 4] = [1, 1 + STEP, 6, 6 + STEP];
        for sequence in 0..4usize.pow(5) {
            let root = tempfile::tempdir_in("/dev/shm").unwrap();
            let mut latest_index = None;
            for index in (0..5).map(|position| sequence >> (2 * position) & 3) {
                let (node_id, first_directory) = (NODE_IDS[index], root.path().join("1"));
                let directory = root.path().join((node_id % STEP).to_string());
                let (mut file, evidence) =
                    MarkFile::open(&directory, b"cluster", node_id, |it| *it == MARK.wal_position)
                        .unwrap();
                let expected = match Some(index).cmp(&latest_index) {
                    std::cmp::Ordering::Less => RolledBack,
                    std::cmp::Ordering::Equal => Current(MARK),
                    std::cmp::Ordering::Greater => Unknown,
                };
                assert_eq!(evidence, expected, "node {node_id} in sequence {sequence}");
                file.record_node().unwrap();
                if directory != first_directory {
                    file.supersede_directory(&first_directory).unwrap();
                }
                file.write(&MARK).unwrap();
                fs::remove_dir_all(&directory).unwrap();
                assert_eq!(file.repair_file().unwrap(), expected != RolledBack);
                latest_index = latest_index.max(Some(index));
            }
        }
    }

    const WAITING_MARK: Mark = Mark {
        incarnation: 4,
        recovered_shard_mask: 0,
        wal_position: WalPosition { sequence: 2, chain: [5; 32] },
    };

    fn open_with_another_wal(directory: &Path) -> (MarkFile, DiskEvidence) {
        MarkFile::open(directory, b"cluster", 1, |_| false).unwrap()
    }

    #[test]
    fn proof_of_a_rollback_survives_a_crash_and_a_second_restore() {
        let directory = create_mark();
        assert_eq!(open_with_another_wal(directory.path()).1, RolledBack);
        let (mut file, evidence) = open_with_another_wal(directory.path());
        assert_eq!(evidence, RolledBack);
        file.write(&WAITING_MARK).unwrap();
        assert_eq!(open_with_another_wal(directory.path()).1, RolledBack);
    }

    #[test]
    fn process_that_waited_on_a_wrong_volume_does_not_prove_the_right_one_old() {
        for directory in [create_mark(), tempfile::tempdir_in("/dev/shm").unwrap()] {
            open_with_another_wal(directory.path()).0.write(&WAITING_MARK).unwrap();
            assert_eq!(read_mark(directory.path()), Unknown);
        }
    }

    #[test]
    fn mark_of_version_1_proves_a_disk_current_or_old() {
        let directory = create_mark();
        let path = directory.path().join(FILE_NAME);
        FORMAT_V1
            .write_record(&path, &(read_record(&path).unwrap().unwrap().identity, MARK))
            .unwrap();
        assert_eq!(open_with_another_wal(directory.path()).1, RolledBack);
        assert_eq!(read_mark(directory.path()), Current(MARK));
    }

    #[test]
    fn mark_from_another_boot_is_invalid() {
        let directory = create_mark();
        let identity =
            Identity { cluster_id: b"cluster".to_vec(), node_id: 1, boot_id: "previous".into() };
        FORMAT_V1.write_record(&directory.path().join(FILE_NAME), &(identity, MARK)).unwrap();
        assert_eq!(read_mark(directory.path()), Unknown);
    }

    #[test]
    fn mark_in_a_world_writable_directory_is_deleted() {
        let directory = create_mark();
        for mode in [0o777, 0o700] {
            fs::set_permissions(directory.path(), fs::Permissions::from_mode(mode)).unwrap();
            assert_eq!(read_mark(directory.path()), Unknown);
        }
    }

    #[test]
    fn mark_on_a_disk_is_invalid() {
        let source = create_mark();
        // /var/tmp survives a reboot, so it is not memory-backed.
        let directory = tempfile::tempdir_in("/var/tmp").unwrap();
        fs::copy(source.path().join(FILE_NAME), directory.path().join(FILE_NAME)).unwrap();
        assert_eq!(read_mark(directory.path()), Unknown);
    }
}
