//! The file that lists a log's sealed segments.

use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_merkle::Hash;

use super::memory::SealedSegments;
use crate::StorageError;
use crate::error::WithPath;
use crate::file::{
    CHECKSUM_BYTES, FileFormat, append_checksum, evict_cached_pages, replace_file, strip_checksum,
};

const FORMAT: FileFormat = FileFormat { magic: *b"FLDGROOT", version: 1 };
const FILE_NAME: &str = "roots";
const RECORD_BYTES: usize = size_of::<Hash>() + size_of::<u64>() + CHECKSUM_BYTES;

/// What a replica keeps of a full segment forever.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealedSegment {
    /// The hash of the segment's subtree. It verifies any copy of the segment.
    pub root: Hash,
    /// The time of the segment's last append. No head inside the segment is newer.
    pub sealed_unix_seconds: u64,
}

/// Reads the first `count` records.
pub(super) fn read_roots(directory: &Path, count: u64) -> Result<SealedSegments, StorageError> {
    let mut sealed = SealedSegments::default();
    if count == 0 {
        return Ok(sealed);
    }
    let path = directory.join(FILE_NAME);
    let bytes = std::fs::read(&path).with_required_path(&path)?;
    let mut records = FORMAT.strip_header(&bytes, &path)?.chunks_exact(RECORD_BYTES);
    for segment in 0..count {
        let record =
            records.next().and_then(|record| borsh::from_slice(strip_checksum(record, 0)?).ok());
        sealed.push(&record.ok_or_else(|| {
            StorageError::corrupt(&path, format!("the record of segment {segment} is invalid"))
        })?);
    }
    Ok(sealed)
}

/// Replaces the file. An append could tear the block that holds the earlier records.
pub(super) fn write_roots(directory: &Path, records: &[SealedSegment]) -> Result<(), StorageError> {
    let path = directory.join(FILE_NAME);
    replace_file(&path, &path.with_extension("tmp"), &encode_roots(records))
}

/// Rewrites the file unless it starts with `records`, and returns whether it did.
pub(super) fn scrub_roots(
    directory: &Path,
    records: &[SealedSegment],
) -> Result<bool, StorageError> {
    let (path, expected) = (directory.join(FILE_NAME), encode_roots(records));
    evict_cached_pages(&path);
    if records.is_empty() || std::fs::read(&path).is_ok_and(|bytes| bytes.starts_with(&expected)) {
        return Ok(false);
    }
    write_roots(directory, records).map(|()| true)
}

fn encode_roots(records: &[SealedSegment]) -> Vec<u8> {
    let mut bytes = FORMAT.encode_header();
    for record in records {
        let start = bytes.len();
        record.serialize(&mut bytes).expect("writing to a Vec cannot fail");
        append_checksum(&mut bytes, start, 0);
    }
    bytes
}
