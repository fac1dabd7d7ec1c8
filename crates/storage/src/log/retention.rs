//! Decides which segment files belong on the local disk, and moves the others to the archive.

use std::fs;

use super::format::FileKind;
use super::{Log, SEGMENT_LEAF_COUNT};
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
                && !self.has_local_leaves(segment)
            {
                removed_count += u64::from(self.archive_and_remove(FileKind::Hashes, segment)?);
            }
        }
        Ok(removed_count)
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
        if !self.shared.archive.sync_object(&FileKind::Leaves.get_name(segment))? {
            return Ok(false);
        }
        let removal_guard = self.shared.archive.lock_removals();
        // Meanwhile a mount may have hidden the copy, and another shard may rely on the new volume.
        // The next call uploads the segment again.
        if self.shared.archive.find_object(&FileKind::Leaves.get_name(segment))?.is_none() {
            return Ok(false);
        }
        self.shared.archive.check_current()?;
        // The file is removed even if this write fails, because that may be for lack of space.
        let mut result = self.record_verified_copy(segment);
        if kind == FileKind::Leaves {
            result = self.shared.archive.record_backfill(segment).and(result);
        }
        drop(removal_guard);
        let _guard = self.shared.restore_lock.lock();
        remove_file_if_present(&self.get_path(kind, segment))?;
        self.shared.files.evict_segment(segment);
        result.map(|()| true)
    }

    pub(super) fn list_local_segments(&self, kind: FileKind) -> Result<Vec<u64>, StorageError> {
        list_numbered_files(&self.shared.directory, kind.extension())
    }
}
