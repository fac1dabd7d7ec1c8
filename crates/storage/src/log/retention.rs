//! Decides which segment files belong on the local disk, and moves the others to the archive.

use std::cell::{Cell, LazyCell};
use std::fs;

use super::format::{FileKind, get_sealed_hashes_bytes};
use super::{Log, SEGMENT_LEAF_COUNT, list_archived_segments};
use crate::StorageError;
use crate::error::WithPath;
use crate::file::{list_numbered_files, remove_file_if_present};

/// What one log keeps on the local disk.
#[derive(Clone, Copy, Debug)]
pub struct Retention {
    /// The newest leaves files stay local up to this total length.
    pub local_leaves_bytes_max: u64,
    /// The leaves from this index stay local in any case. It must not exceed the size of the
    /// newest durable checkpoint, which [`Log::open`] will be given.
    pub first_required_index: u64,
    /// The hashes of segments sealed at or after this time stay local.
    pub horizon_unix_seconds: u64,
}

/// The result of [`Log::find_missing_segments`].
#[derive(Debug, Default)]
pub struct MissingSegments {
    /// In ascending order.
    pub segments: Vec<u64>,
    /// False if the archive was unreachable, so that further segments may be missing.
    pub is_complete: bool,
}

impl Log {
    /// Removes the local files that `retention` does not keep, each only after the archived copy of
    /// its segment has been read back and verified. Returns the number of removed files.
    pub fn apply_retention(&self, retention: &Retention) -> Result<u64, StorageError> {
        let first_required_segment =
            retention.first_required_index.min(self.size()) / SEGMENT_LEAF_COUNT;
        self.repair_watermark_segment()?;
        let (mut local_bytes, mut removed_count, mut excess_segments) = (0, 0, Vec::new());
        for segment in self.list_local_segments(FileKind::Leaves)?.into_iter().rev() {
            let path = self.get_path(FileKind::Leaves, segment);
            local_bytes += fs::metadata(&path).with_path(&path)?.len();
            if segment < first_required_segment && local_bytes > retention.local_leaves_bytes_max {
                excess_segments.push(segment);
            }
        }
        // Oldest first, so that a copy of the archive with the watermark has all earlier segments.
        for segment in excess_segments.into_iter().rev() {
            removed_count += u64::from(self.archive_and_remove(FileKind::Leaves, segment)?);
        }
        for segment in self.list_local_segments(FileKind::Hashes)? {
            if segment < first_required_segment
                && !self.is_within_horizon(segment, retention.horizon_unix_seconds)
                && !self.get_path(FileKind::Leaves, segment).exists()
            {
                removed_count += u64::from(self.archive_and_remove(FileKind::Hashes, segment)?);
            }
        }
        Ok(removed_count)
    }

    /// Returns the sealed segments that need a backfill: those that are neither local nor archived,
    /// and those sealed at or after `horizon_unix_seconds` that have no local hashes.
    pub fn find_missing_segments(
        &self,
        horizon_unix_seconds: u64,
    ) -> Result<MissingSegments, StorageError> {
        let sealed_count = self.size() / SEGMENT_LEAF_COUNT;
        let local = self.list_local_segments(FileKind::Leaves)?;
        let is_complete = Cell::new(true);
        let archived = LazyCell::new(|| {
            list_archived_segments(&self.shared.archive).inspect_err(|error| {
                tracing::warn!(%error, "cannot list the archive");
                self.shared.archive.record_error();
                is_complete.set(false);
            })
        });
        let is_missing = |segment: &u64| {
            let metadata = fs::metadata(self.get_path(FileKind::Hashes, *segment));
            let has_hashes =
                metadata.is_ok_and(|metadata| metadata.len() >= get_sealed_hashes_bytes());
            if local.binary_search(segment).is_ok() {
                return !has_hashes;
            }
            (!has_hashes && self.is_within_horizon(*segment, horizon_unix_seconds))
                || archived.as_ref().is_ok_and(|archived| !archived.contains(segment))
        };
        let segments = (0..sealed_count).filter(is_missing).collect();
        // A node also relies on segments that another replica or an earlier release archived.
        let is_only_archived = |segment: &u64| {
            local.binary_search(segment).is_err()
                && archived.as_ref().is_ok_and(|archived| archived.contains(segment))
        };
        if let Some(segment) = (0..sealed_count).rfind(is_only_archived) {
            self.shared.archive.raise_watermark(segment)?;
        }
        Ok(MissingSegments { segments, is_complete: is_complete.get() })
    }

    /// Returns whether the leaves file of every sealed segment is on the local disk.
    pub fn are_all_segments_local(&self) -> Result<bool, StorageError> {
        let local = self.list_local_segments(FileKind::Leaves)?;
        Ok((0..self.size() / SEGMENT_LEAF_COUNT)
            .all(|segment| local.binary_search(&segment).is_ok()))
    }

    pub(super) fn is_within_horizon(&self, segment: u64, horizon_unix_seconds: u64) -> bool {
        let sealed = self.shared.memory.read().sealed.get(segment);
        sealed.is_none_or(|sealed| sealed.sealed_unix_seconds >= horizon_unix_seconds)
    }

    /// Returns whether the file was removed. A segment without an intact copy is reported for
    /// repair instead. Neither that nor a conflict holds back the other segments.
    fn archive_and_remove(&self, kind: FileKind, segment: u64) -> Result<bool, StorageError> {
        match self.archive_segment(segment) {
            Err(error @ (StorageError::Corrupt { .. } | StorageError::ArchiveConflict { .. })) => {
                tracing::warn!(%error, "cannot archive a log segment");
                self.shared.archive.record_error();
                if matches!(error, StorageError::Corrupt { .. }) {
                    self.report_damaged_segment(segment);
                }
                return Ok(false);
            }
            result => result?,
        }
        let _guard = self.shared.restore_lock.lock();
        remove_file_if_present(&self.get_path(kind, segment))?;
        self.shared.files.evict_segment(segment);
        // After the removal, which frees the space for this write on a full disk.
        self.shared.archive.raise_watermark(segment).map(|()| true)
    }

    fn list_local_segments(&self, kind: FileKind) -> Result<Vec<u64>, StorageError> {
        list_numbered_files(&self.shared.directory, kind.extension())
    }
}
