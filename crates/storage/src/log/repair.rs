//! Verification of whole segments against their roots, and repair from the archive.

use std::fs::File;
use std::io::{self, BufReader, Read};
use std::path::Path;

use freshledger_merkle::Hash;

use super::format::{FileKind, TileEncoder, list_leaf_tiles, scan_leaves};
use super::tile_group::has_expected_hashes;
use super::writer::repair_hashes_file;
use super::{Log, SEGMENT_LEAF_COUNT, roots};
use crate::StorageError;
use crate::error::WithPath;
use crate::file::{copy_to_temporary_file, evict_cached_pages, sync_path};

const SCAN_BUFFER_BYTES: usize = 256 << 10;

impl Log {
    /// Verifies the leaves of `segment` against the tree, and returns their length in bytes.
    ///
    /// It reads the leaves from before a reset, or else the local ones, or else the archived ones. It
    /// repairs local leaves from the archive and hashes from the leaves; a segment that is only
    /// archived gets a hashes file if it was sealed at or after `horizon_unix_seconds`.
    /// [`StorageError::Corrupt`] means that the segment must be fetched from a peer.
    pub fn scrub_segment(
        &self,
        segment: u64,
        horizon_unix_seconds: u64,
    ) -> Result<u64, StorageError> {
        // Otherwise a repair would create files to which the appender does not write.
        self.restore_unlinked_files()?;
        FileKind::ALL.iter().for_each(|kind| evict_cached_pages(&self.get_path(*kind, segment)));
        if let Ok(Some(encoder)) = self.reuse_previous_segment(segment) {
            return self.store_hashes(&encoder).map(|()| encoder.leaves_bytes);
        }
        if !self.has_local_leaves(segment) {
            let encoder = self.scrub_archived_leaves(segment)?;
            self.repair_archived_index(&encoder);
            if self.is_within_horizon(segment, horizon_unix_seconds) {
                self.store_hashes(&encoder)?;
            }
            return Ok(encoder.leaves_bytes);
        }
        let build_error = |cause| match cause {
            StorageError::UnsupportedVersion { .. } => cause,
            _ => StorageError::corrupt(&self.shared.directory, cause.to_string()),
        };
        match self.verify_local_leaves(segment) {
            Ok(encoder) => {
                self.store_hashes(&encoder).map(|()| encoder.leaves_bytes).map_err(build_error)
            }
            Err(error @ StorageError::UnsupportedVersion { .. }) => Err(error),
            // The appender has the file open, so a peer must repair it in place.
            Err(error) if segment == self.size() / SEGMENT_LEAF_COUNT => Err(build_error(error)),
            Err(error) => {
                let _guard = self.shared.restore_lock.lock();
                self.restore_segment(segment).map_err(|_| build_error(error))
            }
        }
    }

    /// Verifies the archived leaves of `segment`, and records whether they count as held.
    fn scrub_archived_leaves(&self, segment: u64) -> Result<TileEncoder, StorageError> {
        let result = self.verify_archived_leaves(segment);
        match &result {
            Ok(_)
                if !self.is_archived_copy_verified(segment)
                    && segment < self.size() / SEGMENT_LEAF_COUNT =>
            {
                self.shared.archive.check_identity()?;
                // An operator may have copied it over a damaged object, which changes no directory.
                self.shared.archive.sync_object(&FileKind::Leaves.get_name(segment))?;
                self.record_verified_copy(segment)?;
            }
            Err(StorageError::Corrupt { .. }) if self.is_archived_copy_verified(segment) => {
                self.forget_verified_copies(&[segment])?;
            }
            _ => {}
        }
        result
    }

    /// Like [`Self::scrub_segment`], but reads the archive only to repair a local file.
    pub fn scrub_local_files(
        &self,
        segment: u64,
        horizon_unix_seconds: u64,
    ) -> Result<u64, StorageError> {
        // Retention may have removed both files since the caller listed them.
        let is_sealed = segment < self.size() / SEGMENT_LEAF_COUNT;
        if is_sealed && !FileKind::ALL.iter().any(|kind| self.get_path(*kind, segment).exists()) {
            return Ok(0);
        }
        let verified_bytes =
            if self.has_local_leaves(segment) { None } else { self.verify_hashes(segment) };
        verified_bytes.map_or_else(|| self.scrub_segment(segment, horizon_unix_seconds), Ok)
    }

    /// Returns the length of the hashes file of the sealed `segment`, if it is intact.
    fn verify_hashes(&self, segment: u64) -> Option<u64> {
        let path = self.get_path(FileKind::Hashes, segment);
        evict_cached_pages(&path);
        let (bytes, mut encoder) = (std::fs::read(path).ok()?, TileEncoder::new(segment));
        list_leaf_tiles(&bytes, segment).for_each(|tile| encoder.append_tile(&tile, |_, _| {}));
        let root = self.shared.memory.read().sealed.get(segment)?.root;
        (encoder.frontier.root() == root && has_expected_hashes(&bytes, &encoder))
            .then_some(bytes.len() as u64)
    }

    /// Repairs the roots file from memory, and the active segment's files if they were removed or
    /// replaced while open. Returns the number of repaired files.
    pub fn scrub_startup_files(&self) -> Result<u64, StorageError> {
        let synced_segment_count = self.shared.synced_segment_count.lock();
        let segments = self.list_sealed_segments(0..*synced_segment_count);
        let is_repaired = roots::scrub_roots(&self.shared.directory, &segments)?;
        drop(synced_segment_count);
        Ok(u64::from(is_repaired) + self.restore_unlinked_files()?)
    }

    fn restore_unlinked_files(&self) -> Result<u64, StorageError> {
        self.shared.appender.lock().writer.restore_unlinked_files()
    }

    /// Records that `segment` is missing or damaged, and returns whether that was unknown. Reads
    /// and uploads do this by themselves.
    pub fn report_damaged_segment(&self, segment: u64) -> bool {
        self.shared.damaged_segments.lock().insert(segment)
    }

    /// Returns and forgets the reported segments.
    pub fn take_damaged_segments(&self) -> Vec<u64> {
        std::mem::take(&mut *self.shared.damaged_segments.lock()).into_iter().collect()
    }

    /// Replaces the local files of `segment` with the verified archived copy, and returns its
    /// length. The caller holds `restore_lock`.
    fn restore_segment(&self, segment: u64) -> Result<u64, StorageError> {
        let name = FileKind::Leaves.get_name(segment);
        let path = self.get_path(FileKind::Leaves, segment);
        let copy = copy_to_temporary_file(self.shared.archive.open_object(&name)?, &path)?;
        let location = self.shared.archive.get_location(&name);
        let encoder = self.verify_leaves(segment, open_for_scan(copy.path())?, &location)?;
        copy.persist(&path).map_err(io::Error::from).with_path(&path)?;
        sync_path(&self.shared.directory)?;
        self.store_hashes(&encoder)?;
        self.shared.files.evict_segment(segment);
        Ok(encoder.leaves_bytes)
    }

    pub(super) fn verify_local_leaves(&self, segment: u64) -> Result<TileEncoder, StorageError> {
        let path = self.get_path(FileKind::Leaves, segment);
        self.verify_leaves(segment, open_for_scan(&path)?, &path)
    }

    pub(super) fn verify_archived_leaves(&self, segment: u64) -> Result<TileEncoder, StorageError> {
        let (archive, name) = (&self.shared.archive, FileKind::Leaves.get_name(segment));
        // The location is a file only in a directory archive.
        let location = archive.get_location(&name);
        evict_cached_pages(&location);
        self.verify_leaves(segment, archive.open_object(&name)?, &location)
    }

    pub(super) fn verify_leaves(
        &self,
        segment: u64,
        file: impl Read,
        path: &Path,
    ) -> Result<TileEncoder, StorageError> {
        let (leaf_count, root) = self.flush_segment(segment)?;
        let mut encoder = TileEncoder::new(segment);
        scan_leaves(file, path, leaf_count, |leaf, hash| {
            encoder.append(leaf.len(), hash, |_, _| {})
        })?;
        if encoder.frontier.root() != root {
            return Err(StorageError::corrupt(path, "the leaves do not match the segment's root"));
        }
        Ok(encoder)
    }

    /// Writes any buffered leaves of `segment`, and returns its leaf count and root.
    fn flush_segment(&self, segment: u64) -> Result<(u64, Hash), StorageError> {
        let writer = &mut self.shared.appender.lock().writer;
        if let Some(sealed) = self.shared.memory.read().sealed.get(segment) {
            return Ok((SEGMENT_LEAF_COUNT, sealed.root));
        }
        assert_eq!(segment, writer.encoder.segment, "the segment is beyond the log");
        writer.flush()?;
        Ok((writer.encoder.frontier.size(), writer.encoder.frontier.root()))
    }

    fn store_hashes(&self, encoder: &TileEncoder) -> Result<(), StorageError> {
        let Some(file) = repair_hashes_file(&self.shared.directory, encoder)? else {
            return Ok(());
        };
        file.sync()?;
        sync_path(&self.shared.directory)
    }
}

pub(super) fn open_for_scan(path: &Path) -> Result<BufReader<File>, StorageError> {
    Ok(BufReader::with_capacity(SCAN_BUFFER_BYTES, File::open(path).with_required_path(path)?))
}
