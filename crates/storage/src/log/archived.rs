//! Reads a shard's archive without its log, as an auditor does. Nothing here is verified.

use std::collections::BTreeSet;

use freshledger_merkle::Hash;

use super::SEGMENT_LEAF_COUNT;
use super::format::{FileKind, scan_leaves};
use crate::StorageError;
use crate::archive::Archive;
use crate::file::parse_file_number;

/// Returns the numbers of the segments in a shard's `archive`.
pub fn list_archived_segments(archive: &Archive) -> Result<BTreeSet<u64>, StorageError> {
    let names = archive.list_object_names()?;
    let extension = FileKind::Leaves.extension();
    Ok(names.iter().filter_map(|name| parse_file_number(name, extension)).collect())
}

/// Calls `visit` with each leaf of `segment` and its hash, up to the first error.
pub fn scan_archived_segment(
    archive: &Archive,
    segment: u64,
    visit: impl FnMut(&[u8], Hash),
) -> Result<(), StorageError> {
    let name = FileKind::Leaves.get_name(segment);
    let location = archive.get_location(&name);
    scan_leaves(archive.open_object(&name)?, &location, SEGMENT_LEAF_COUNT, visit)
}
