//! The adjacent tiles of 256 leaves, which one read of at most 9,476 bytes fetches.
//!
//! Once a segment is sealed, its hashes file is *packed*: each tile of tier 1 gives up the levels that
//! follow from its lowest one, and holds the siblings up to the segment's root instead. One group then
//! has every hash of the segment that a proof for one of its leaves needs, and no offset changes.

use std::io;

use freshledger_merkle::Hash;
use freshledger_merkle::log::{Subtree, hash_children};

use super::format::{FileKind, TILE_WIDTH, Tile, TileEncoder, TileId};
use super::{Log, SEGMENT_LEVEL};
use crate::StorageError;
use crate::error::WithPath;
use crate::file::{copy_to_temporary_file, sync_path};

const GROUP_LEVEL: u32 = 8;

pub(super) struct TileGroup {
    /// The tile of tier 1, which is the last of the group.
    top: Tile,
    bytes: Vec<u8>,
    start_offset: usize,
}

impl TileGroup {
    /// Reads the group that holds `subtree`, from the tile of `subtree` to its end. `read_at` fills a
    /// buffer from an offset in the hashes file.
    pub(super) fn read(
        subtree: Subtree,
        read_at: impl FnOnce(&mut [u8], u64) -> io::Result<()>,
    ) -> io::Result<Self> {
        let id = TileId { tier: 1, index: subtree.leaf_range().start >> GROUP_LEVEL };
        let first_id = Some(TileId::from_subtree(subtree)).filter(|it| it.tier == 0).unwrap_or(id);
        let start_offset = first_id.get_byte_range().start;
        let mut bytes = vec![0; id.get_byte_range().end - start_offset];
        read_at(&mut bytes, start_offset as u64)?;
        Ok(Self { top: Tile::decode(id, &bytes, start_offset)?, bytes, start_offset })
    }

    /// Returns the tile `id`, if it is an intact one of those that were read.
    pub(super) fn find_tile(&self, id: TileId) -> Option<Tile> {
        let is_member =
            id == self.top.id || (id.tier == 0 && id.index / TILE_WIDTH == self.top.id.index);
        let is_read = is_member && id.get_byte_range().start >= self.start_offset;
        is_read.then(|| Tile::decode(id, &self.bytes, self.start_offset).ok()).flatten()
    }

    /// Returns the hash of `subtree`, if it is on the group's stored path or beside it.
    pub(super) fn find_path_hash(&self, subtree: Subtree) -> Option<Hash> {
        let (path, group) = (self.top.get_path()?, self.top.id.index);
        let height = subtree.level.checked_sub(GROUP_LEVEL)? as usize;
        match subtree.index ^ (group >> height) {
            0 => {
                let [left, right] = [0, 1].map(|side| {
                    self.top.get_hash(Subtree { level: GROUP_LEVEL - 1, index: 2 * group + side })
                });
                let steps = path[..height].iter().enumerate();
                Some(steps.fold(hash_children(&left, &right), |hash, (step, sibling)| {
                    match group >> step & 1 {
                        0 => hash_children(&hash, sibling),
                        _ => hash_children(sibling, &hash),
                    }
                }))
            }
            1 => Some(path[height]),
            _ => None,
        }
    }
}

impl Log {
    /// Packs the hashes file of the sealed `segment`, unless it is packed, absent, damaged or newer.
    /// Programs before format version 3 take a packed file for a damaged one.
    pub fn pack_hashes(&self, segment: u64) -> Result<(), StorageError> {
        let _guard = self.shared.restore_lock.lock();
        let path = self.get_path(FileKind::Hashes, segment);
        let Ok(bytes) = std::fs::read(&path) else { return Ok(()) };
        if FileKind::Hashes.format().strip_header(&bytes, &path).is_err() {
            return Ok(());
        }
        let Some(packed) = pack_file(&bytes, segment).ok().filter(|packed| *packed != bytes) else {
            return Ok(());
        };
        // A torn write in place could destroy the only local data of the segment.
        let copy = copy_to_temporary_file(&packed[..], &path)?;
        copy.persist(&path).map_err(io::Error::from).with_path(&path)?;
        self.shared.files.evict_segment(segment);
        sync_path(&self.shared.directory)
    }
}

/// Returns whether `stored` starts with either form of the hashes file that `encoder` has computed.
pub(super) fn has_expected_hashes(stored: &[u8], encoder: &TileEncoder) -> bool {
    stored.starts_with(&encoder.output)
        || pack_file(&encoder.output, encoder.segment)
            .is_ok_and(|packed| stored.starts_with(&packed))
}

/// Returns the packed form of the hashes file `bytes`. Fails unless its upper tiles are all intact.
fn pack_file(bytes: &[u8], segment: u64) -> io::Result<Vec<u8>> {
    let (mut packed, height) = (bytes.to_vec(), SEGMENT_LEVEL - GROUP_LEVEL);
    for group in segment << height..(segment + 1) << height {
        let read_sibling = |step| {
            let sibling = Subtree { level: GROUP_LEVEL + step, index: (group >> step) ^ 1 };
            Ok(Tile::decode(TileId::from_subtree(sibling), bytes, 0)?.get_hash(sibling))
        };
        let path = (0..height).map(read_sibling).collect::<io::Result<Vec<Hash>>>()?;
        let id = TileId { tier: 1, index: group };
        let tile = Tile::decode(id, bytes, 0)?.encode_with_path(&path);
        packed[id.get_byte_range()].copy_from_slice(&tile);
    }
    Ok(packed)
}
