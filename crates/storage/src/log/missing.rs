//! Finds the segments that a log lacks.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;

use super::format::{FileKind, TILE_WIDTH, Tile, TileId, get_sealed_hashes_bytes};
use super::{Log, SEGMENT_LEAF_COUNT, list_archived_segments};
use crate::StorageError;
use crate::file::disable_access_time;

/// The result of [`Log::find_missing_segments`].
#[derive(Debug, Default)]
pub struct MissingSegments {
    /// In ascending order.
    pub segments: Vec<u64>,
    /// The subset that an earlier release relied on, and that the archive still lists. They await
    /// their verification, but must not hold up a rolling upgrade.
    pub inherited_segments: Vec<u64>,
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
        let inherited_count = self.shared.verified_segments.lock().inherited_count;
        let is_archived = |segment| self.is_archived_copy_verified(segment);
        // A node that relies on no archived segment needs no archive to know what it lacks.
        if !local.list_absent().any(|segment| segment < inherited_count || is_archived(segment)) {
            return Ok(self.select_missing_segments(&local, horizon_unix_seconds, is_archived));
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
        let missing = self.select_missing_segments(&local, horizon_unix_seconds, is_archived);
        let is_inherited = |segment: &u64| {
            *segment < inherited_count
                && !local.contains(*segment)
                && archived.contains(segment)
                && !self.lacks_required_hashes(*segment, horizon_unix_seconds)
        };
        let inherited_segments = missing.segments.iter().copied().filter(is_inherited).collect();
        Ok(MissingSegments { inherited_segments, ..missing })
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

    /// Returns whether the archive has an object for `segment`, whatever its contents.
    pub fn has_archived_object(&self, segment: u64) -> bool {
        let object = self.shared.archive.find_object(&FileKind::Leaves.get_name(segment));
        object.is_ok_and(|object| object.is_some())
    }

    /// Returns whether `segment` was sealed at or after `horizon_unix_seconds`, and has no hashes.
    pub fn lacks_required_hashes(&self, segment: u64, horizon_unix_seconds: u64) -> bool {
        self.is_within_horizon(segment, horizon_unix_seconds) && self.lacks_hashes(segment)
    }

    fn lacks_hashes(&self, segment: u64) -> bool {
        let metadata = fs::metadata(self.get_path(FileKind::Hashes, segment));
        !metadata.is_ok_and(|metadata| metadata.len() >= get_sealed_hashes_bytes())
    }

    /// An interrupted copy leaves a short file beside hashes that were complete before.
    fn has_complete_leaves(&self, segment: u64) -> io::Result<bool> {
        let file = File::open(self.get_path(FileKind::Hashes, segment))?;
        disable_access_time(&file);
        let id = TileId { tier: 0, index: (segment + 1) * SEGMENT_LEAF_COUNT / TILE_WIDTH - 1 };
        let last_tile = Tile::read(id, |buffer, offset| file.read_exact_at(buffer, offset))?;
        let length = fs::metadata(self.get_path(FileKind::Leaves, segment))?.len();
        Ok(length >= last_tile.get_leaves_range().end)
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
        let is_missing = |&segment: &u64| {
            if local.contains(segment) {
                return self.lacks_hashes(segment)
                    || !self.has_complete_leaves(segment).unwrap_or(false);
            }
            !is_archived(segment) || self.lacks_required_hashes(segment, horizon_unix_seconds)
        };
        let segments = (0..local.sealed_count).filter(is_missing).collect();
        MissingSegments { segments, inherited_segments: Vec::new(), is_complete: true }
    }
}
