//! A copy of the last, partial block of a file that grows by appends.
//!
//! An append rewrites that block, so a torn write can destroy bytes that a checkpoint relies on.
//! The copy is used only after its file has failed verification.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::StorageError;
use crate::error::{WithPath, ignore_corruption};
use crate::file::{BLOCK_BYTES, FileFormat, disable_access_time, open_for_writing};

const FORMAT: FileFormat = FileFormat { magic: *b"FLDGTAIL", version: 2 };

#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
struct Tail {
    file_name: String,
    offset: u64,
    bytes: Vec<u8>,
}

/// Durably copies the partial block that ends at `length` in the file at `path`. All earlier blocks,
/// and the file of the previous copy, must be durable.
pub(crate) fn save_tail(path: &Path, length: u64) -> Result<(), StorageError> {
    let byte_count = length as usize % BLOCK_BYTES;
    let offset = length - byte_count as u64;
    // A missing block has nothing left to protect, and the scrub repairs it.
    let Some(bytes) = read_bytes(path, offset, byte_count)? else { return Ok(()) };
    let tail = Tail { file_name: get_file_name(path), offset, bytes };
    if tail.bytes.is_empty() || read_tail(path)?.is_some_and(|saved| saved == tail) {
        return Ok(());
    }
    FORMAT.write_record(&get_tail_path(path), &tail)
}

/// Calls `load`, which verifies the file at `path`. If it finds corruption and the file differs from
/// its saved tail, restores the tail and calls `load` again.
pub(crate) fn load_with_tail_repair<T>(
    path: &Path,
    load: impl Fn() -> Result<T, StorageError>,
) -> Result<T, StorageError> {
    let result = load();
    if !matches!(result, Err(StorageError::Corrupt { .. })) {
        return result;
    }
    let Some(Tail { offset, bytes, .. }) = read_tail(path)? else { return result };
    if read_bytes(path, offset, bytes.len())?.is_none_or(|stored| stored == bytes) {
        return result;
    }
    tracing::warn!(?path, offset, "restoring a torn block");
    let file = open_for_writing(path)?;
    file.write_all_at(&bytes, offset).and_then(|()| file.sync_data()).with_path(path)?;
    load()
}

/// Returns `None` if the copy is missing, is corrupt, or belongs to another file.
fn read_tail(path: &Path) -> Result<Option<Tail>, StorageError> {
    let tail = ignore_corruption(FORMAT.read_record::<Tail>(&get_tail_path(path)))?.flatten();
    Ok(tail.filter(|tail| tail.file_name == get_file_name(path)))
}

/// Returns `None` if the file is missing or too short.
fn read_bytes(
    path: &Path,
    offset: u64,
    byte_count: usize,
) -> Result<Option<Vec<u8>>, StorageError> {
    let result = File::open(path).and_then(|file| {
        let mut bytes = vec![0; byte_count];
        disable_access_time(&file);
        file.read_exact_at(&mut bytes, offset).map(|()| bytes)
    });
    ignore_corruption(result.with_required_path(path))
}

/// Numbered files with one extension share a copy, because only the newest of them grows.
fn get_tail_path(path: &Path) -> PathBuf {
    path.extension()
        .map_or(path.to_owned(), |kind| path.with_file_name(kind))
        .with_extension("tail")
}

fn get_file_name(path: &Path) -> String {
    path.file_name().unwrap_or_default().to_string_lossy().into_owned()
}
