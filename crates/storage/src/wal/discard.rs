//! Empties the directory of a WAL in place, because it may be a mount point or a symbolic link.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use super::{EXTENSION, get_segment_path};
use crate::StorageError;
use crate::error::WithPath;
use crate::file::{list_numbered_files, open_for_writing, remove_file_if_present, sync_path};

/// Exists while segments are removed. The remaining ones could otherwise pass for an older WAL.
const MARKER_FILE: &str = "discarding";

/// Fails with [`StorageError::Corrupt`] if [`discard_segments`] was interrupted in `directory`.
pub(super) fn check_marker(directory: &Path) -> Result<(), StorageError> {
    let path = directory.join(MARKER_FILE);
    match path.try_exists().with_path(&path)? {
        true => Err(StorageError::corrupt(directory, "its removal was interrupted")),
        false => Ok(()),
    }
}

/// Durably removes the segments in `directory`. If there are any, they replace the contents of
/// `kept_directory`. After an interruption the WAL is corrupt, and another call completes this one.
pub fn discard_segments(
    directory: &Path,
    kept_directory: Option<&Path>,
) -> Result<(), StorageError> {
    if !directory.try_exists().with_path(directory)? {
        return Ok(());
    }
    let (numbers, marker_path) =
        (list_numbered_files(directory, EXTENSION)?, directory.join(MARKER_FILE));
    let kept_directory = kept_directory.filter(|_| !numbers.is_empty());
    if let Some(kept_directory) = kept_directory {
        if !marker_path.exists() && kept_directory.exists() {
            fs::remove_dir_all(kept_directory).with_path(kept_directory)?;
        }
        fs::create_dir_all(kept_directory).with_path(kept_directory)?;
    }
    open_for_writing(&marker_path)?;
    sync_path(directory)?;
    for number in numbers {
        let path = get_segment_path(directory, number);
        if let Some(target) = kept_directory.map(|it| get_segment_path(it, number)) {
            match fs::rename(&path, &target) {
                Err(error) if error.kind() == ErrorKind::CrossesDevices => {
                    fs::copy(&path, &target).map(drop)
                }
                result => result,
            }
            .with_path(&path)?;
        }
        remove_file_if_present(&path)?;
    }
    sync_path(directory)?;
    remove_file_if_present(&marker_path)?;
    sync_path(directory)
}
