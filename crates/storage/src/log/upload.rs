//! Copies a sealed segment to the archive, and never overwrites other contents.
//!
//! An object that fails verification is either a damaged copy of this segment, or a segment of
//! another history, as after a restore of all five disks. The segment's index tells them apart. An
//! uploader creates it first, with a conditional write, and writes leaves only if the stored index
//! is its own. So all uploaders that write one name write the same bytes, even if they race.

use super::block_index::{
    INDEX_FORMAT, INDEX_PREFIX, encode_index, get_backfill_marker_name, get_index_name,
};
use super::format::{FileKind, TileEncoder};
use super::repair::open_for_scan;
use super::{Log, SEGMENT_LEAF_COUNT};
use crate::StorageError;

impl Log {
    /// Succeeds only if the archive holds a verified copy of `segment`. Writes to no outdated archive.
    pub(super) fn archive_segment(&self, segment: u64) -> Result<(), StorageError> {
        self.shared.archive.check_current()?;
        self.upload_segment(segment)
    }

    /// Uploads the segment of a watermark again if the archive has lost it, but only once every
    /// other segment is local or in that archive too. Otherwise it would validate an outdated copy.
    pub(super) fn repair_watermark_segment(&self) -> Result<(), StorageError> {
        let archive = &self.shared.archive;
        for segment in archive.list_watermark_segments() {
            if segment < self.size() / SEGMENT_LEAF_COUNT
                && self.has_local_leaves(segment)
                && archive.find_object(&FileKind::Leaves.get_name(segment))?.is_none()
                && let missing = self.find_missing_segments(u64::MAX)?
                && missing.is_complete
                && missing.segments.iter().all(|&other| self.scrub_segment(other, u64::MAX).is_ok())
            {
                self.upload_segment(segment)?;
            }
        }
        Ok(())
    }

    fn upload_segment(&self, segment: u64) -> Result<(), StorageError> {
        let archive = &self.shared.archive;
        if archive.find_object(&FileKind::Leaves.get_name(segment))?.is_none() {
            self.create_archived_leaves(segment)?;
        } else {
            match self.verify_archived_leaves(segment) {
                Err(StorageError::Corrupt { .. }) => self.repair_archived_leaves(segment)?,
                result => self.repair_archived_index(&result?),
            }
        }
        Ok(())
    }

    fn create_archived_leaves(&self, segment: u64) -> Result<(), StorageError> {
        let archive = &self.shared.archive;
        // Replicas may share an archive, so a damaged local copy must never be uploaded.
        let index = encode_index(&self.verify_local_leaves(segment)?.blocks);
        let indexes = archive.join(INDEX_PREFIX);
        // To an audit, an index without leaves below a newer segment is otherwise a loss.
        if archive.get_watermark().is_some_and(|it| it.segment > segment) {
            indexes.create_object(&get_backfill_marker_name(segment), std::io::empty())?;
        }
        indexes.create_object(&get_index_name(segment), &index[..])?;
        self.check_archived_index(segment, &index)?;
        let file = open_for_scan(&self.get_path(FileKind::Leaves, segment))?;
        archive.create_object(&FileKind::Leaves.get_name(segment), file)?;
        self.verify_archived_leaves(segment).map(drop)
    }

    fn repair_archived_leaves(&self, segment: u64) -> Result<(), StorageError> {
        let index = encode_index(&self.verify_local_leaves(segment)?.blocks);
        self.check_archived_index(segment, &index)?;
        let file = open_for_scan(&self.get_path(FileKind::Leaves, segment))?;
        self.shared.archive.repair_object(&FileKind::Leaves.get_name(segment), file)?;
        self.verify_archived_leaves(segment).map(drop)
    }

    fn check_archived_index(&self, segment: u64, expected: &[u8]) -> Result<(), StorageError> {
        let (archive, name) = (&self.shared.archive, get_index_name(segment));
        let indexes = archive.join(INDEX_PREFIX);
        if indexes.read_small_object(&name)?.as_deref() == Some(expected) {
            return Ok(());
        }
        let path = archive.get_location(&FileKind::Leaves.get_name(segment));
        Err(StorageError::ArchiveConflict { path, index_path: indexes.get_location(&name) })
    }

    /// Stores the index of the archived leaves that `encoder` has verified. A failure is only
    /// counted, because a reader can compute the index from the leaves.
    pub(super) fn repair_archived_index(&self, encoder: &TileEncoder) {
        let indexes = self.shared.archive.join(INDEX_PREFIX);
        let (name, expected) = (get_index_name(encoder.segment), encode_index(&encoder.blocks));
        let result = indexes.read_small_object(&name).and_then(|stored| match stored {
            None => indexes.create_object(&name, &expected[..]),
            Some(stored) if stored == expected => Ok(()),
            Some(stored) => {
                INDEX_FORMAT.require_not_newer(&stored, &indexes.get_location(&name))?;
                indexes.repair_object(&name, &expected[..])
            }
        });
        if let Err(error) = result {
            tracing::warn!(%error, "cannot store the index of an archived segment");
            indexes.record_error();
        }
    }
}
