//! The segments whose archived leaves this node has verified against its own log.
//!
//! A name in the archive proves nothing. The object may be damaged, or belong to a history that the
//! cell has lost. Without this record a node only has to read the objects again.

use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_merkle::Hash;

use super::Log;
use super::memory::SealedSegments;
use crate::StorageError;
use crate::archive::Archive;
use crate::file::FileFormat;

const FORMAT: FileFormat = FileFormat { magic: *b"FLDGAVER", version: 3 };

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct VerifiedSegments {
    /// The root of the log's first `is_verified.len()` segments, which identifies their history.
    root: Hash,
    is_verified: Vec<bool>,
    /// The sealed segments that an earlier release left, at the first start after an upgrade.
    #[borsh(skip)]
    pub(super) inherited_count: u64,
}

impl VerifiedSegments {
    /// Loads the record of the log in `log_directory`, unless it is of another history or archive.
    pub(super) fn load(
        log_directory: &Path,
        sealed: &SealedSegments,
        archive: &Archive,
    ) -> Result<Self, StorageError> {
        let path = get_record_path(log_directory);
        // An operator deletes the watermarks to give a node another archive.
        let is_usable = |stored: &Self| {
            stored.has_history(sealed)
                && (stored.is_verified.is_empty() || !archive.lacks_watermark())
        };
        let (count, inherited_count) = match FORMAT.read_record::<Self>(&path) {
            Ok(Some(stored)) if is_usable(&stored) => return Ok(stored),
            Ok(Some(_)) | Err(StorageError::Corrupt { .. }) => (0, 0),
            Ok(None) => {
                // What an earlier release relied on, so that an upgrade does not read the whole archive.
                let count =
                    archive.get_watermark().map_or(0, |it| it.contiguous_count.min(it.segment + 1));
                (count.min(sealed.count()), sealed.count())
            }
            Err(error) => return Err(error),
        };
        let root = sealed.compute_prefix_root(count).expect("the segments are sealed");
        let record = Self { root, is_verified: vec![true; count as usize], inherited_count };
        FORMAT.write_record(&path, &record).map(|()| record)
    }

    fn has_history(&self, sealed: &SealedSegments) -> bool {
        sealed.compute_prefix_root(self.is_verified.len() as u64) == Some(self.root)
    }

    pub(super) fn contains(&self, segment: u64) -> bool {
        self.is_verified.get(segment as usize) == Some(&true)
    }

    fn count_contiguous(&self) -> u64 {
        self.is_verified.iter().take_while(|is_verified| **is_verified).count() as u64
    }
}

impl Log {
    pub(super) fn is_archived_copy_verified(&self, segment: u64) -> bool {
        self.shared.verified_segments.lock().contains(segment)
    }

    /// Records that the node's archive holds the leaves of `segment`, and that the node relies on them.
    pub(super) fn record_verified_copy(&self, segment: u64) -> Result<(), StorageError> {
        let result = self.set_verified(&[segment], true);
        let contiguous_count = self.shared.verified_segments.lock().count_contiguous();
        self.shared.archive.raise_watermark(segment, Some(contiguous_count)).and(result)
    }

    /// Records that the archive lacks intact leaves of `segments`.
    pub(super) fn forget_verified_copies(&self, segments: &[u64]) -> Result<(), StorageError> {
        self.set_verified(segments, false)
    }

    /// The change holds for this process even if it cannot be stored.
    fn set_verified(&self, segments: &[u64], is_verified: bool) -> Result<(), StorageError> {
        let mut record = self.shared.verified_segments.lock();
        if segments.iter().all(|&segment| record.contains(segment) == is_verified) {
            return Ok(());
        }
        for &segment in segments {
            let length = record.is_verified.len().max(segment as usize + 1);
            record.is_verified.resize(length, false);
            record.is_verified[segment as usize] = is_verified;
        }
        let count = record.is_verified.len() as u64;
        let root = self.shared.memory.read().sealed.compute_prefix_root(count);
        record.root = root.expect("only sealed segments are archived");
        FORMAT.write_record(&get_record_path(&self.shared.directory), &*record)
    }
}

fn get_record_path(log_directory: &Path) -> PathBuf {
    log_directory.with_extension("archived")
}
