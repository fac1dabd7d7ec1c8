//! Reads a shard's archive without its log, as an auditor does. Nothing here is verified.

use std::collections::BTreeSet;
use std::io::Read;

use freshledger_merkle::Hash;

use super::SEGMENT_LEAF_COUNT;
use super::block_index::{INDEX_PREFIX, encode_index, get_backfill_marker_name, get_index_name};
use super::format::{FileKind, TileEncoder, scan_leaves};
use crate::StorageError;
use crate::archive::Archive;
use crate::error::WithPath;
use crate::file::parse_file_number;

/// Returns the numbers of the segments in a shard's `archive`.
pub fn list_archived_segments(archive: &Archive) -> Result<BTreeSet<u64>, StorageError> {
    let names = archive.list_object_names()?;
    let extension = FileKind::Leaves.extension();
    Ok(names.iter().filter_map(|name| parse_file_number(name, extension)).collect())
}

/// Calls `visit` with each leaf of `segment` and its hash, up to the first error. Describes any other
/// stored bytes that do not follow from those leaves. An index may be missing, because it is optional.
pub fn scan_archived_segment(
    archive: &Archive,
    segment: u64,
    mut visit: impl FnMut(&[u8], Hash),
) -> Result<Option<&'static str>, StorageError> {
    let name = FileKind::Leaves.get_name(segment);
    let (location, mut object) = (archive.get_location(&name), archive.open_object(&name)?);
    let mut encoder = TileEncoder::new(segment);
    scan_leaves(&mut object, &location, SEGMENT_LEAF_COUNT, |leaf, hash| {
        encoder.append(leaf.len(), hash, |_, _| {});
        visit(leaf, hash);
    })?;
    if object.take(1).read_to_end(&mut Vec::new()).with_path(&location)? > 0 {
        return Ok(Some("has bytes after its last leaf"));
    }
    let index = archive.join(INDEX_PREFIX).read_small_object(&get_index_name(segment))?;
    let is_altered = index.is_some_and(|index| index != encode_index(&encoder.blocks));
    Ok(is_altered.then_some("has an index that does not match its leaves"))
}

impl Archive {
    /// Returns whether this shard's archive has the leaves of `segment`.
    pub fn has_segment_leaves(&self, segment: u64) -> Result<bool, StorageError> {
        Ok(self.find_object(&FileKind::Leaves.get_name(segment))?.is_some())
    }

    /// Returns whether a node has begun to archive `segment` of this shard after newer ones.
    pub fn has_backfill_marker(&self, segment: u64) -> Result<bool, StorageError> {
        Ok(self.join(INDEX_PREFIX).find_object(&get_backfill_marker_name(segment))?.is_some())
    }

    /// Returns whether this shard's archive has the index of `segment`, with which its upload begins.
    pub fn has_segment_index(&self, segment: u64) -> Result<bool, StorageError> {
        Ok(self.join(INDEX_PREFIX).find_object(&get_index_name(segment))?.is_some())
    }
}
