//! Loads the segment that a log appends to.

use std::io::{Read, Seek, SeekFrom};
use std::path::Path;

use bytes::Bytes;
use freshledger_merkle::Hash;

use super::SEGMENT_LEAF_COUNT;
use super::format::{FileKind, TILE_WIDTH, TileEncoder, list_leaf_tiles, scan_leaves};
use super::memory::{Memory, SealedSegments};
use super::repair::open_for_scan;
use crate::StorageError;
use crate::error::WithPath;
use crate::file::HEADER_BYTES;

/// The leaves before this many bytes are taken from their stored hashes, so that large writes do not
/// slow a start. It exceeds a whole segment of single changes. Reads and the scrub verify the rest.
const SCANNED_BYTES: u64 = 16 << 20;

/// Reads the leaves between the end of `sealed` and `size`, and verifies the log's `root`.
pub(super) fn load_active_segment(
    directory: &Path,
    sealed: SealedSegments,
    size: u64,
    root: &Hash,
) -> Result<(Memory, TileEncoder), StorageError> {
    let (segment, leaf_count) = (size / SEGMENT_LEAF_COUNT, size % SEGMENT_LEAF_COUNT);
    assert_eq!(sealed.count(), segment, "wrong number of sealed segments for size {size}");
    let (mut memory, mut encoder) = (Memory::new(sealed), TileEncoder::new(segment));
    if leaf_count > 0 {
        let path = FileKind::Leaves.get_path(directory, segment);
        let (mut file, mut header) = (open_for_scan(&path)?, [0; HEADER_BYTES]);
        file.read_exact(&mut header).with_required_path(&path)?;
        if file.get_ref().metadata().with_path(&path)?.len() > SCANNED_BYTES {
            load_stored_hashes(directory, leaf_count, &mut memory, &mut encoder);
            file.seek(SeekFrom::Start(encoder.leaves_bytes)).with_path(&path)?;
        }
        scan_leaves(header.chain(file), &path, size - memory.size, |leaf, leaf_hash| {
            encoder.append(leaf.len(), leaf_hash, |level, hash| memory.push_hash(level, hash));
            memory.push_leaf(Bytes::copy_from_slice(leaf), size - size % TILE_WIDTH);
        })?;
    }
    if memory.sealed.compute_log_root(&encoder.frontier) != *root {
        return Err(StorageError::corrupt(
            directory,
            format!("the log does not have the expected root at size {size}"),
        ));
    }
    Ok((memory, encoder))
}

/// Adds the intact tiles among the first `leaf_count` leaves, except for the last [`SCANNED_BYTES`].
fn load_stored_hashes(
    directory: &Path,
    leaf_count: u64,
    memory: &mut Memory,
    encoder: &mut TileEncoder,
) {
    // The file is not synced, so after a power loss it may lack any of its tiles.
    let bytes = std::fs::read(FileKind::Hashes.get_path(directory, encoder.segment));
    let bytes = bytes.unwrap_or_default();
    let tile_count = (leaf_count / TILE_WIDTH) as usize;
    let tiles = Vec::from_iter(list_leaf_tiles(&bytes, encoder.segment).take(tile_count));
    let end_offset = tiles.last().map_or(0, |tile| tile.get_leaves_range().end);
    for tile in
        tiles.iter().take_while(|tile| tile.get_leaves_range().end + SCANNED_BYTES <= end_offset)
    {
        encoder.append_tile(tile, |level, hash| memory.push_hash(level, hash));
        memory.size += TILE_WIDTH;
    }
}
