//! The identity of an archive, which tells it from an empty mount point or another store.
//!
//! The archive holds a random identifier, and each node keeps a copy of that file on its own disk.
//! A node that has a copy never writes an identity to the archive, except over a damaged copy of
//! its own, so no outage makes it accept another location.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;

use super::Archive;
use super::store::WriteMode;
use super::watermarks::{Watermark, Watermarks};
use crate::StorageError;
use crate::error::WithPath;
use crate::file::{FileFormat, HEADER_BYTES, LEAVES_EXTENSION, format_file_name};

const FORMAT: FileFormat = FileFormat { magic: *b"FLDGARCH", version: 2 };
const OBJECT_NAME: &str = "identity";
const PROBE_OBJECT_NAME: &str = "conditional-write-probe";

type ArchiveId = [u8; 16];

/// Ties a node to one archive.
#[derive(Debug)]
pub struct ArchiveIdentity {
    /// The prefix that holds the identity object. Its operations check no identity.
    archive: Archive,
    local_path: PathBuf,
    /// The contents of `local_path`, or `None` until the node has seen an identity.
    expected_id: Mutex<Option<ArchiveId>>,
    /// `expected_id`, for readers that must not wait for the disk.
    reported_id: OnceLock<ArchiveId>,
    pub(super) watermarks: Watermarks,
}

impl Archive {
    /// Returns the identity in this cluster's archive, in hexadecimal, unless it is missing or corrupt.
    pub fn read_id(&self) -> Result<Option<String>, StorageError> {
        let (bytes, path) = (self.read_small_object(OBJECT_NAME)?, self.get_location(OBJECT_NAME));
        Ok(bytes.and_then(|it| FORMAT.decode_record::<ArchiveId>(&it, &path).ok()).map(hex::encode))
    }
}

impl ArchiveIdentity {
    /// Loads the node's copy of the identity from `local_path`, and its watermarks from
    /// `watermarks_path`, without contacting `archive`.
    pub fn open(
        archive: Archive,
        local_path: PathBuf,
        watermarks_path: PathBuf,
    ) -> Result<Arc<Self>, StorageError> {
        let expected_id = match FORMAT.read_record(&local_path) {
            Err(error @ StorageError::Corrupt { .. }) => {
                tracing::warn!(%error, "the node will copy the identity from its archive");
                None
            }
            result => result?,
        };
        let watermarks = Watermarks::open(watermarks_path)?;
        let reported_id = expected_id.map_or_else(OnceLock::new, OnceLock::from);
        let expected_id = Mutex::new(expected_id);
        Ok(Arc::new(Self { archive, local_path, expected_id, reported_id, watermarks }))
    }

    /// Returns the identity that the node knows, in hexadecimal, without waiting for the disk.
    pub fn get_id(&self) -> Option<String> {
        self.reported_id.get().map(hex::encode)
    }

    /// Lists segments that the node has verified in the archive, with their shard, without waiting for the disk.
    pub fn list_archived_segments(&self) -> Vec<(u8, Range<u64>)> {
        self.watermarks.list_segments()
    }

    /// Returns the archive, with operations that check this identity.
    pub fn get_archive(self: &Arc<Self>) -> Archive {
        Archive { identity: Some(self.clone()), ..self.archive.clone() }
    }

    /// Returns whether the node has a copy of an identity.
    pub fn is_known(&self) -> bool {
        self.expected_id.lock().is_some()
    }

    /// Gives the archive an identity, unless it has one or the node knows one.
    pub fn initialize_archive(&self) -> Result<(), StorageError> {
        if !self.is_known() {
            self.check_conditional_writes()?;
            let bytes = FORMAT.encode_record(&rand::random::<ArchiveId>());
            self.archive.write_object(OBJECT_NAME, &mut &bytes[..], WriteMode::Create)?;
        }
        self.check_archive()
    }

    /// Fails unless the archive has the identity that the node knows. A node that knows none adopts
    /// the archive's.
    pub fn check_archive(&self) -> Result<(), StorageError> {
        let path = self.archive.get_location(OBJECT_NAME);
        let local_path = self.local_path.clone();
        let Some(bytes) = self.archive.read_small_object(OBJECT_NAME)? else {
            return Err(StorageError::MissingArchiveIdentity { path });
        };
        let mut expected_id = self.expected_id.lock();
        match *expected_id {
            Some(id) if bytes == FORMAT.encode_record(&id) => {}
            Some(_) => return Err(StorageError::WrongArchiveIdentity { path, local_path }),
            None => {
                let id = FORMAT.decode_record(&bytes, &path)?;
                FORMAT.write_record(&local_path, &id)?;
                *expected_id = Some(*self.reported_id.get_or_init(|| id));
            }
        }
        Ok(())
    }

    /// Rewrites the archive's identity if it is a damaged copy of the node's, which still has either
    /// the identifier or its checksum. Returns whether it was.
    pub fn repair_archived_copy(&self) -> Result<bool, StorageError> {
        let Some(id) = *self.expected_id.lock() else { return Ok(false) };
        let Some(stored) = self.archive.read_small_object(OBJECT_NAME)? else { return Ok(false) };
        let (expected, path) = (FORMAT.encode_record(&id), self.archive.get_location(OBJECT_NAME));
        let checksum_offset = HEADER_BYTES + id.len();
        let is_damaged = matches!(
            FORMAT.decode_record::<ArchiveId>(&stored, &path),
            Err(StorageError::Corrupt { .. })
        ) && [HEADER_BYTES..checksum_offset, checksum_offset..expected.len()]
            .into_iter()
            .any(|range| stored.get(range.clone()) == expected.get(range));
        if is_damaged {
            self.archive.repair_object(OBJECT_NAME, &expected[..])?;
        }
        Ok(is_damaged)
    }

    /// Fails if the store replaces an existing object in a conditional write.
    pub fn check_conditional_writes(&self) -> Result<(), StorageError> {
        let Archive { resources, location, .. } = &self.archive;
        let path = self.archive.get_object_path(PROBE_OBJECT_NAME);
        if resources.store.probe_conditional_writes(&path).with_path(location)? {
            return Ok(());
        }
        Err(StorageError::UnconditionalArchive { path: location.clone() })
    }

    /// Fails unless the archive holds the segment that the node archived last, and the last and the
    /// newest one that it archived of `shard`.
    pub fn check_watermarks(&self, shard: Option<u8>) -> Result<(), StorageError> {
        for Watermark { shard, segment, .. } in self.watermarks.list_required(shard) {
            let (archive, name) =
                (self.archive.join_shard(shard), format_file_name(segment, LEAVES_EXTENSION));
            if archive.find_object(&name)?.is_none() {
                let (path, local_path) = (archive.get_location(&name), self.watermarks.get_path());
                return Err(StorageError::OutdatedArchive { path, local_path });
            }
        }
        Ok(())
    }

    /// Durably ends the node's reliance on the archived segments of `shard`.
    pub fn remove_watermark(&self, shard: u8) -> Result<(), StorageError> {
        self.watermarks.remove_watermark(shard)
    }

    /// Rewrites the node's copy if it is missing or damaged, and returns whether it was.
    pub fn scrub_local_copy(&self) -> Result<bool, StorageError> {
        self.expected_id.lock().map_or(Ok(false), |id| FORMAT.scrub_record(&self.local_path, &id))
    }
}
