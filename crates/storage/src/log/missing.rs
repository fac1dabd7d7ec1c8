//! Finds the segments that a log lacks.

use std::collections::BTreeSet;
use std::fs;

use super::format::{FileKind, get_sealed_hashes_bytes};
use super::{Log, SEGMENT_LEAF_COUNT, list_archived_segments};
use crate::StorageError;

/// The result of [`Log::find_missing_segments`].
#[derive(Debug, Default)]
pub struct MissingSegments {
    /// In ascending order.
    pub segments: Vec<u64>,
    /// False if the archive was unreachable, so that further segments may be missing.
    pub is_complete: bool,
}

/// The sealed segments of a log at one instant.
struct LocalSegments {
    sealed_count: u64,
    /// Those with a leaves file, in ascending order.
    segments: Vec<u64>,
}

impl LocalSegments {
    fn contains(&self, segment: u64) -> bool {
        self.segments.binary_search(&segment).is_ok()
    }

    fn list_absent(&self) -> impl DoubleEndedIterator<Item = u64> {
        (0..self.sealed_count).filter(|segment| !self.contains(*segment))
    }
}

impl Log {
    /// Returns the sealed segments that need a backfill: those that are neither local nor archived
    /// and verified, and those sealed at or after `horizon_unix_seconds` that have no local hashes.
    pub fn find_missing_segments(
        &self,
        horizon_unix_seconds: u64,
    ) -> Result<MissingSegments, StorageError> {
        let (local, archive) = (self.load_local_segments()?, &self.shared.archive);
        if local.list_absent().next().is_none() {
            return Ok(self.select_missing_segments(&local, horizon_unix_seconds, |_| true));
        }
        let archived = match list_archived_segments(archive) {
            Ok(archived) => archived,
            Err(error) => {
                tracing::warn!(%error, "cannot list the archive");
                archive.record_error();
                let missing = self.select_missing_segments(&local, horizon_unix_seconds, |_| true);
                return Ok(MissingSegments { is_complete: false, ..missing });
            }
        };
        let unlisted = Vec::from_iter(local.list_absent().filter(|it| !archived.contains(it)));
        self.forget_verified_copies(&unlisted)?;
        let is_archived = |segment| self.is_archived_copy_verified(segment);
        Ok(self.select_missing_segments(&local, horizon_unix_seconds, is_archived))
    }

    /// Like [`Self::find_missing_segments`], but lists the archive only if the node has not yet
    /// verified all its segments there. So it does not notice an object that was removed since.
    pub fn find_segments_never_stored(
        &self,
        horizon_unix_seconds: u64,
    ) -> Result<MissingSegments, StorageError> {
        let (local, archive) = (self.load_local_segments()?, &self.shared.archive);
        let is_known = local.list_absent().all(|segment| self.is_archived_copy_verified(segment));
        if is_known && (local.list_absent().next().is_none() || archive.check_current().is_ok()) {
            return Ok(self.select_missing_segments(&local, horizon_unix_seconds, |_| true));
        }
        self.find_missing_segments(horizon_unix_seconds)
    }

    /// Returns whether the leaves file of every sealed segment is on the local disk.
    pub fn are_all_segments_local(&self) -> Result<bool, StorageError> {
        Ok(self.load_local_segments()?.list_absent().next().is_none())
    }

    /// Returns the segments of the log that have a local file of either kind.
    pub fn list_segments_with_files(&self) -> Result<BTreeSet<u64>, StorageError> {
        let segment_count = self.size().div_ceil(SEGMENT_LEAF_COUNT);
        let [leaves, hashes] = FileKind::ALL.map(|kind| self.list_local_segments(kind));
        Ok(leaves?.into_iter().chain(hashes?).filter(|segment| *segment < segment_count).collect())
    }

    /// Returns whether the leaves of `segment` are on the local disk.
    pub fn has_local_leaves(&self, segment: u64) -> bool {
        self.get_path(FileKind::Leaves, segment).exists()
    }

    fn load_local_segments(&self) -> Result<LocalSegments, StorageError> {
        let sealed_count = self.size() / SEGMENT_LEAF_COUNT;
        Ok(LocalSegments { sealed_count, segments: self.list_local_segments(FileKind::Leaves)? })
    }

    fn select_missing_segments(
        &self,
        local: &LocalSegments,
        horizon_unix_seconds: u64,
        is_archived: impl Fn(u64) -> bool,
    ) -> MissingSegments {
        let lacks_hashes = |segment| {
            let metadata = fs::metadata(self.get_path(FileKind::Hashes, segment));
            !metadata.is_ok_and(|metadata| metadata.len() >= get_sealed_hashes_bytes())
        };
        let is_missing = |&segment: &u64| {
            if local.contains(segment) {
                return lacks_hashes(segment);
            }
            !is_archived(segment)
                || (self.is_within_horizon(segment, horizon_unix_seconds) && lacks_hashes(segment))
        };
        let segments = (0..local.sealed_count).filter(is_missing).collect();
        MissingSegments { segments, is_complete: true }
    }
}
