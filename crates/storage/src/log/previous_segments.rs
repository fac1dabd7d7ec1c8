//! The leaves files of a log whose shard was reset, or has restarted at an earlier checkpoint.
//!
//! They may be the only copies, but may also belong to a history that the cell has lost. So they are
//! moved out of the log, and each returns only if it has the root of its segment in the new log.

use std::fs;
use std::ops::RangeBounds;
use std::path::{Path, PathBuf};

use super::format::{FileKind, TileEncoder};
use super::repair::open_for_scan;
use super::{Log, SEGMENT_LEAF_COUNT};
use crate::StorageError;
use crate::error::{WithPath, ignore_corruption};
use crate::file::{
    HEADER_BYTES, LEAVES_EXTENSION, list_numbered_files, remove_file_if_present,
    sync_parent_directory, sync_path,
};

const TEMPORARY_FILE: &str = "copy.tmp";

/// Durably moves the leaves from `first_segment` on out of the closed log in `log_directory`.
pub fn move_to_previous_segments(
    log_directory: &Path,
    first_segment: u64,
) -> Result<(), StorageError> {
    move_leaves_files(log_directory, &get_previous_directory(log_directory), first_segment..)
}

/// Durably makes previous segments of those that the closed log in `log_directory` has sealed beyond
/// `size`, which [`Log::open`] discards. Does nothing if they exceed `bytes_max`.
pub fn keep_sealed_segments(
    log_directory: &Path,
    size: u64,
    bytes_max: u64,
) -> Result<(), StorageError> {
    // Sealing a segment creates the file of the next one.
    let active_segment = list_leaves_files(log_directory)?.into_iter().max().unwrap_or(0);
    let first_segment = size / SEGMENT_LEAF_COUNT;
    let mut byte_count = 0;
    for segment in first_segment..active_segment {
        let path = FileKind::Leaves.get_path(log_directory, segment);
        byte_count += read_file_length(&path)?.unwrap_or(0);
    }
    if byte_count == 0 || byte_count > bytes_max {
        return Ok(());
    }
    let directory = get_previous_directory(log_directory);
    // The log still needs the start of this segment.
    let [source, target] =
        [log_directory, &directory].map(|it| FileKind::Leaves.get_path(it, first_segment));
    if read_file_length(&source)? >= read_file_length(&target)?.or(Some(0)) {
        fs::create_dir_all(&directory).with_path(&directory)?;
        sync_parent_directory(&directory)?;
        let temporary_path = directory.join(TEMPORARY_FILE);
        if let Err(error) = fs::copy(&source, &temporary_path) {
            remove_file_if_present(&temporary_path)?;
            return Err(error).with_path(&source);
        }
        sync_path(&temporary_path)?;
        fs::rename(&temporary_path, &target).with_path(&target)?;
        sync_path(&directory)?;
    }
    move_leaves_files(log_directory, &directory, first_segment + 1..active_segment)
}

/// Durably makes all leaves of the closed log in `source_directory` previous segments of the log in
/// `log_directory`.
pub fn take_previous_segments(
    source_directory: &Path,
    log_directory: &Path,
) -> Result<(), StorageError> {
    let directory = get_previous_directory(log_directory);
    move_leaves_files(&get_previous_directory(source_directory), &directory, ..)?;
    move_leaves_files(source_directory, &directory, ..)
}

fn move_leaves_files(
    source_directory: &Path,
    directory: &Path,
    range: impl RangeBounds<u64>,
) -> Result<(), StorageError> {
    let mut segments = list_leaves_files(source_directory)?;
    segments.retain(|segment| range.contains(segment));
    if segments.is_empty() {
        return Ok(());
    }
    fs::create_dir_all(directory).with_path(directory)?;
    sync_parent_directory(directory)?;
    for segment in segments {
        let [source, target] =
            [source_directory, directory].map(|it| FileKind::Leaves.get_path(it, segment));
        // After a second reset, the log may hold only the start of a segment that the first one moved.
        if read_file_length(&source)? >= read_file_length(&target)? {
            fs::rename(&source, &target).with_path(&source)?;
        }
    }
    sync_path(directory)
}

impl Log {
    /// Returns whether a previous file exists for `segment`.
    pub fn has_previous_segment(&self, segment: u64) -> bool {
        self.get_previous_path(segment).exists()
    }

    /// Returns whether any previous file has data. A crash during a store's creation leaves an empty one.
    pub fn has_previous_leaves(&self) -> Result<bool, StorageError> {
        for segment in list_leaves_files(&get_previous_directory(&self.shared.directory))? {
            if read_file_length(&self.get_previous_path(segment))? > Some(HEADER_BYTES as u64) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Removes each previous file whose segment lies below `checkpoint_size` and has a verified
    /// copy in the log.
    pub fn remove_previous_segments(&self, checkpoint_size: u64) -> Result<(), StorageError> {
        for segment in list_leaves_files(&get_previous_directory(&self.shared.directory))? {
            if segment < checkpoint_size / SEGMENT_LEAF_COUNT
                && match self.has_local_leaves(segment) {
                    true => self.verify_local_leaves(segment).is_ok(),
                    false => self.is_archived_copy_verified(segment),
                }
            {
                self.remove_previous_segment(segment)?;
            }
        }
        Ok(())
    }

    /// Removes any previous file of `segment`, whose certified leaves the caller has found elsewhere.
    pub fn remove_previous_segment(&self, segment: u64) -> Result<(), StorageError> {
        remove_file_if_present(&self.get_previous_path(segment))
    }

    /// Moves the previous file of `segment` into the log, if it exists and the segment is sealed.
    /// Fails unless it has the segment's root.
    pub(super) fn reuse_previous_segment(
        &self,
        segment: u64,
    ) -> Result<Option<TileEncoder>, StorageError> {
        if segment >= self.size() / SEGMENT_LEAF_COUNT || !self.has_previous_segment(segment) {
            return Ok(None);
        }
        let _guard = self.shared.restore_lock.lock();
        let path = self.get_previous_path(segment);
        let encoder = self.verify_leaves(segment, open_for_scan(&path)?, &path)?;
        // It may have been written after the last checkpoint.
        sync_path(&path)?;
        fs::rename(&path, self.get_path(FileKind::Leaves, segment)).with_path(&path)?;
        self.shared.files.evict_segment(segment);
        sync_path(&self.shared.directory).map(|()| Some(encoder))
    }

    fn get_previous_path(&self, segment: u64) -> PathBuf {
        FileKind::Leaves.get_path(&get_previous_directory(&self.shared.directory), segment)
    }
}

fn get_previous_directory(log_directory: &Path) -> PathBuf {
    log_directory.with_extension("previous")
}

/// A missing `directory` has none.
fn list_leaves_files(directory: &Path) -> Result<Vec<u64>, StorageError> {
    Ok(ignore_corruption(list_numbered_files(directory, LEAVES_EXTENSION))?.unwrap_or_default())
}

/// Returns `None` if the file is missing.
fn read_file_length(path: &Path) -> Result<Option<u64>, StorageError> {
    Ok(ignore_corruption(fs::metadata(path).with_required_path(path))?.map(|it| it.len()))
}
