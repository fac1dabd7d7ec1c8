//! The append-only file that lists a log's sealed segments.

use std::os::unix::fs::FileExt;
use std::path::Path;

use borsh::BorshSerialize;
use freshledger_merkle::Hash;

use super::memory::{SealedSegment, SealedSegments};
use crate::StorageError;
use crate::error::WithPath;
use crate::file::{
    CHECKSUM_BYTES, FileFormat, HEADER_BYTES, append_checksum, evict_cached_pages,
    open_for_writing, strip_checksum, sync_path,
};
use crate::tail::{load_with_tail_repair, save_tail};

const FORMAT: FileFormat = FileFormat { magic: *b"FLDGROOT", version: 1 };
const FILE_NAME: &str = "roots";
const RECORD_BYTES: usize = size_of::<Hash>() + size_of::<u64>() + CHECKSUM_BYTES;

/// Reads the first `count` records.
pub(super) fn read_roots(directory: &Path, count: u64) -> Result<SealedSegments, StorageError> {
    let path = directory.join(FILE_NAME);
    load_with_tail_repair(&path, || read_records(&path, count))
}

fn read_records(path: &Path, count: u64) -> Result<SealedSegments, StorageError> {
    let mut sealed = SealedSegments::default();
    if count == 0 {
        return Ok(sealed);
    }
    let bytes = std::fs::read(path).with_required_path(path)?;
    let mut records = FORMAT.strip_header(&bytes, path)?.chunks_exact(RECORD_BYTES);
    for segment in 0..count {
        let record =
            records.next().and_then(|record| borsh::from_slice(strip_checksum(record, 0)?).ok());
        sealed.push(&record.ok_or_else(|| {
            StorageError::corrupt(path, format!("the record of segment {segment} is invalid"))
        })?);
    }
    Ok(sealed)
}

/// Writes and syncs the records that start at `first_segment`.
pub(super) fn write_roots(
    directory: &Path,
    first_segment: u64,
    records: &[SealedSegment],
) -> Result<(), StorageError> {
    let (offset, bytes) = encode_roots(first_segment, records);
    let path = directory.join(FILE_NAME);
    save_tail(&path, offset)?;
    let file = open_for_writing(&path)?;
    file.write_all_at(&bytes, offset).and_then(|()| file.sync_data()).with_path(&path)
}

/// Rewrites the file unless it starts with `records`, and returns whether it did.
pub(super) fn scrub_roots(
    directory: &Path,
    records: &[SealedSegment],
) -> Result<bool, StorageError> {
    let (path, (_, expected)) = (directory.join(FILE_NAME), encode_roots(0, records));
    evict_cached_pages(&path);
    if records.is_empty() || std::fs::read(&path).is_ok_and(|bytes| bytes.starts_with(&expected)) {
        return Ok(false);
    }
    write_roots(directory, 0, records)?;
    sync_path(directory).map(|()| true)
}

/// Returns the file offset and the bytes of the records that start at `first_segment`.
fn encode_roots(first_segment: u64, records: &[SealedSegment]) -> (u64, Vec<u8>) {
    let mut bytes = if first_segment == 0 { FORMAT.encode_header() } else { Vec::new() };
    let offset = (HEADER_BYTES - bytes.len()) as u64 + first_segment * RECORD_BYTES as u64;
    for record in records {
        let start = bytes.len();
        record.serialize(&mut bytes).expect("writing to a Vec cannot fail");
        append_checksum(&mut bytes, start, 0);
    }
    (offset, bytes)
}
