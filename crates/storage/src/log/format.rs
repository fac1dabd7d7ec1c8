//! The two files of a segment. Both are a deterministic function of the segment's leaves, so every
//! replica stores the same bytes, and rewriting a file in place is idempotent.
//!
//! The leaves file holds length-prefixed leaves. The hashes file holds checksummed tiles in the
//! order of their completion. A tile of tier `t` covers the levels `4t..4t + 4` under one node of
//! level `4t + 4`, so a path through a segment touches one tile of each of the four tiers.
//! `tile_group` describes the second form of a sealed hashes file, which a path touches only once.

use std::io::{self, Read};
use std::ops::Range;
use std::path::{Path, PathBuf};

use freshledger_merkle::Hash;
use freshledger_merkle::log::{Frontier, Subtree, hash_children, hash_leaf};

use super::block_index::{BLOCK_LEVEL, BlockEntry};
use super::{SEGMENT_LEAF_COUNT, SEGMENT_LEVEL};
use crate::StorageError;
use crate::error::WithPath;
use crate::file::{
    CHECKSUM_BYTES, FileFormat, HEADER_BYTES, LEAVES_EXTENSION, append_checksum, format_file_name,
    strip_checksum,
};

const TILE_HEIGHT: u32 = 4;
pub(super) const TILE_WIDTH: u64 = 1 << TILE_HEIGHT;
pub(super) const TIER_COUNT: usize = (SEGMENT_LEVEL / TILE_HEIGHT) as usize;
const TILE_NODE_COUNT: usize = 2 * TILE_WIDTH as usize - 2;

/// Tier 0 is 15/16 of all tiles, so it stores only the leaf hashes, and then the byte range of
/// those leaves. The other tiers store all four levels.
const LEAF_HASHES_BYTES: usize = TILE_WIDTH as usize * size_of::<Hash>();
const LEAF_TILE_BYTES: usize = LEAF_HASHES_BYTES + 2 * size_of::<u64>() + CHECKSUM_BYTES;
const UPPER_TILE_BYTES: usize = TILE_NODE_COUNT * size_of::<Hash>() + CHECKSUM_BYTES;

pub(super) const LENGTH_PREFIX_BYTES: usize = size_of::<u32>();

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum FileKind {
    Leaves,
    Hashes,
}

impl FileKind {
    pub(super) const ALL: [Self; 2] = [Self::Leaves, Self::Hashes];

    pub(super) fn extension(self) -> &'static str {
        match self {
            Self::Leaves => LEAVES_EXTENSION,
            Self::Hashes => "hashes",
        }
    }

    pub(super) fn format(self) -> FileFormat {
        match self {
            Self::Leaves => FileFormat { magic: *b"FLDGLEAF", version: 1 },
            Self::Hashes => FileFormat { magic: *b"FLDGHASH", version: 1 },
        }
    }

    pub(super) fn get_name(self, segment: u64) -> String {
        format_file_name(segment, self.extension())
    }

    pub(super) fn get_path(self, directory: &Path, segment: u64) -> PathBuf {
        directory.join(self.get_name(segment))
    }
}

/// Returns the length of the hashes file of a sealed segment.
pub(super) fn get_sealed_hashes_bytes() -> u64 {
    TileId { tier: TIER_COUNT - 1, index: 0 }.get_end_offset()
}

/// A tile's tier, and its index among that tier's tiles in the whole log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct TileId {
    pub(super) tier: usize,
    pub(super) index: u64,
}

impl TileId {
    pub(super) fn from_subtree(subtree: Subtree) -> Self {
        let tier = (subtree.level / TILE_HEIGHT) as usize;
        Self { tier, index: subtree.index >> (get_parent_level(tier) - subtree.level) }
    }

    pub(super) fn segment(self) -> u64 {
        self.index >> (SEGMENT_LEVEL - get_parent_level(self.tier))
    }

    /// Returns the tile's byte range in the hashes file.
    pub(super) fn get_byte_range(self) -> Range<usize> {
        let end = self.get_end_offset() as usize;
        end - get_tile_bytes(self.tier)..end
    }

    fn get_end_offset(self) -> u64 {
        let last_leaf =
            (((self.index + 1) << get_parent_level(self.tier)) - 1) % SEGMENT_LEAF_COUNT;
        let tier_bytes = (0..TIER_COUNT).map(|tier| {
            // Of the tiles that one leaf completes, those of lower tiers come first.
            let tile_count = (last_leaf + u64::from(tier <= self.tier)) >> get_parent_level(tier);
            tile_count * get_tile_bytes(tier) as u64
        });
        HEADER_BYTES as u64 + tier_bytes.sum::<u64>()
    }

    /// The seed makes an intact tile fail its checksum at any other position.
    fn get_checksum_seed(self) -> u32 {
        (self.index * TIER_COUNT as u64 + self.tier as u64) as u32
    }
}

fn get_parent_level(tier: usize) -> u32 {
    (tier as u32 + 1) * TILE_HEIGHT
}

fn get_tile_bytes(tier: usize) -> usize {
    if tier == 0 { LEAF_TILE_BYTES } else { UPPER_TILE_BYTES }
}

/// Returns the index of `subtree` among its tile's nodes, which are ordered by level.
fn get_node_index(subtree: Subtree) -> usize {
    let level_width = TILE_WIDTH >> (subtree.level % TILE_HEIGHT);
    (2 * (TILE_WIDTH - level_width) + subtree.index % level_width) as usize
}

/// A tile whose checksum has been verified.
pub(super) struct Tile {
    pub(super) id: TileId,
    bytes: [u8; UPPER_TILE_BYTES],
    /// Whether this tile of tier 1 holds a path in place of its upper three levels.
    has_path: bool,
}

impl Tile {
    /// `read_at` fills a buffer from an offset in the hashes file.
    pub(super) fn read(
        id: TileId,
        read_at: impl FnOnce(&mut [u8], u64) -> io::Result<()>,
    ) -> io::Result<Self> {
        let mut tile = Self { id, bytes: [0; UPPER_TILE_BYTES], has_path: false };
        let bytes = &mut tile.bytes[..get_tile_bytes(id.tier)];
        let offset = id.get_end_offset() - bytes.len() as u64;
        read_at(bytes, offset)?;
        let is_plain = strip_checksum(bytes, id.get_checksum_seed()).is_some();
        tile.has_path =
            !is_plain && id.tier == 1 && strip_checksum(bytes, !id.get_checksum_seed()).is_some();
        if !is_plain && !tile.has_path {
            return Err(io::Error::other(format!(
                "the tile at offset {offset} fails its checksum"
            )));
        }
        Ok(tile)
    }

    /// Reads the tile from `bytes`, the part of its hashes file that starts at `start_offset`.
    pub(super) fn decode(id: TileId, bytes: &[u8], start_offset: usize) -> io::Result<Self> {
        Self::read(id, |buffer, offset| {
            bytes.get(offset as usize - start_offset..).unwrap_or_default().read_exact(buffer)
        })
    }

    /// Returns the siblings on the way from the node above this tile to the segment's root.
    pub(super) fn get_path(&self) -> Option<&[Hash]> {
        self.has_path.then(|| &self.bytes.as_chunks().0[TILE_WIDTH as usize..])
    }

    /// Encodes this tile of tier 1 with `path` in place of its upper three levels.
    pub(super) fn encode_with_path(&self, path: &[Hash]) -> Vec<u8> {
        let mut bytes = [&self.bytes[..LEAF_HASHES_BYTES], path.as_flattened()].concat();
        bytes.resize(UPPER_TILE_BYTES - CHECKSUM_BYTES, 0);
        append_checksum(&mut bytes, 0, !self.id.get_checksum_seed());
        bytes
    }

    /// Returns the hash of `subtree`, which must belong to this tile.
    pub(super) fn get_hash(&self, subtree: Subtree) -> Hash {
        if (self.id.tier > 0 && !self.has_path) || subtree.level.is_multiple_of(TILE_HEIGHT) {
            return self.bytes.as_chunks().0[get_node_index(subtree)];
        }
        let left = Subtree { level: subtree.level - 1, index: subtree.index * 2 };
        hash_children(
            &self.get_hash(left),
            &self.get_hash(Subtree { index: left.index + 1, ..left }),
        )
    }

    /// Returns the byte range, in the leaves file, of the leaves under a tile of tier 0.
    pub(super) fn get_leaves_range(&self) -> Range<u64> {
        let (offsets, _) = self.bytes[LEAF_HASHES_BYTES..].as_chunks();
        u64::from_le_bytes(offsets[0])..u64::from_le_bytes(offsets[1])
    }
}

/// Yields the tiles of tier 0 in the hashes file `bytes` of `segment`, up to the first invalid one.
pub(super) fn list_leaf_tiles(bytes: &[u8], segment: u64) -> impl Iterator<Item = Tile> {
    let tile_count = SEGMENT_LEAF_COUNT / TILE_WIDTH;
    (segment * tile_count..(segment + 1) * tile_count)
        .map_while(move |index| Tile::decode(TileId { tier: 0, index }, bytes, 0).ok())
}

/// Computes a segment's hashes file and root from its leaves.
pub(super) struct TileEncoder {
    pub(super) segment: u64,
    /// The frontier of the segment's own leaves.
    pub(super) frontier: Frontier,
    /// The length of the leaves file.
    pub(super) leaves_bytes: u64,
    /// The bytes of the hashes file that the caller has not yet taken.
    pub(super) output: Vec<u8>,
    /// The complete blocks, for the segment's index in the archive.
    pub(super) blocks: Vec<BlockEntry>,
    tile_leaves_offset: u64,
    partial_tiles: Box<[[Hash; TILE_NODE_COUNT]; TIER_COUNT]>,
}

impl TileEncoder {
    pub(super) fn new(segment: u64) -> Self {
        Self {
            segment,
            frontier: Frontier::default(),
            leaves_bytes: HEADER_BYTES as u64,
            output: FileKind::Hashes.format().encode_header(),
            blocks: Vec::new(),
            tile_leaves_offset: HEADER_BYTES as u64,
            partial_tiles: Box::default(),
        }
    }

    /// Calls `visit` with the level and hash of each subtree below the segment's root that the
    /// leaf completes.
    pub(super) fn append(
        &mut self,
        leaf_bytes: usize,
        leaf_hash: Hash,
        visit: impl FnMut(u32, &Hash),
    ) {
        self.append_with_hashes(leaf_bytes, leaf_hash, |_| None, visit);
    }

    /// Like [`Self::append`], and computes only the hashes that `find_hash` lacks.
    pub(super) fn append_with_hashes(
        &mut self,
        leaf_bytes: usize,
        leaf_hash: Hash,
        find_hash: impl Fn(Subtree) -> Option<Hash>,
        mut visit: impl FnMut(u32, &Hash),
    ) {
        assert!(self.frontier.size() < SEGMENT_LEAF_COUNT, "segment {} is full", self.segment);
        let leaf_index = self.segment * SEGMENT_LEAF_COUNT + self.frontier.size();
        self.leaves_bytes += (LENGTH_PREFIX_BYTES + leaf_bytes) as u64;
        let mut store_hash = |level, hash: &Hash| {
            let subtree = Subtree { level, index: leaf_index >> level };
            if subtree.level == BLOCK_LEVEL {
                self.blocks.push(BlockEntry { root: *hash, end_offset: self.leaves_bytes });
            }
            if subtree.level < SEGMENT_LEVEL {
                self.partial_tiles[TileId::from_subtree(subtree).tier][get_node_index(subtree)] =
                    *hash;
                visit(subtree.level, hash);
            }
        };
        store_hash(0, &leaf_hash);
        self.frontier.append_subtree(0, leaf_hash, |Subtree { level, .. }, left, right| {
            let hash = find_hash(Subtree { level, index: leaf_index >> level });
            let hash = hash.unwrap_or_else(|| hash_children(left, right));
            store_hash(level, &hash);
            hash
        });
        for tier in 0..(self.frontier.size().trailing_zeros() / TILE_HEIGHT) as usize {
            self.encode_tile(TileId { tier, index: leaf_index >> get_parent_level(tier) });
        }
    }

    /// Appends the leaves of a stored tile of tier 0, as [`Self::append`] would.
    pub(super) fn append_tile(&mut self, tile: &Tile, mut visit: impl FnMut(u32, &Hash)) {
        // Only the offset at the end of a tile is stored, so the first leaf gets all its bytes.
        let prefix_bytes = TILE_WIDTH * LENGTH_PREFIX_BYTES as u64;
        let mut leaf_bytes =
            tile.get_leaves_range().end.saturating_sub(self.leaves_bytes + prefix_bytes);
        for index in 0..TILE_WIDTH {
            let hash = tile.get_hash(Subtree { level: 0, index });
            self.append(std::mem::take(&mut leaf_bytes) as usize, hash, &mut visit);
        }
    }

    fn encode_tile(&mut self, id: TileId) {
        let start = self.output.len();
        let nodes = self.partial_tiles[id.tier].as_flattened();
        if id.tier == 0 {
            self.output.extend_from_slice(&nodes[..LEAF_HASHES_BYTES]);
            self.output.extend_from_slice(&self.tile_leaves_offset.to_le_bytes());
            self.output.extend_from_slice(&self.leaves_bytes.to_le_bytes());
            self.tile_leaves_offset = self.leaves_bytes;
        } else {
            self.output.extend_from_slice(nodes);
        }
        append_checksum(&mut self.output, start, id.get_checksum_seed());
    }
}

/// Calls `visit` with each of the first `count` leaves of a leaves file, and with its hash.
pub(super) fn scan_leaves(
    mut file: impl Read,
    path: &Path,
    count: u64,
    mut visit: impl FnMut(&[u8], Hash),
) -> Result<(), StorageError> {
    let mut header = [0; HEADER_BYTES];
    file.read_exact(&mut header).with_required_path(path)?;
    FileKind::Leaves.format().strip_header(&header, path)?;
    let (mut prefix, mut leaf) = ([0; LENGTH_PREFIX_BYTES], Vec::new());
    for _ in 0..count {
        file.read_exact(&mut prefix).with_required_path(path)?;
        let length = u32::from_le_bytes(prefix) as usize;
        if length > super::LEAF_BYTES_MAX {
            return Err(StorageError::corrupt(path, format!("a leaf has length {length}")));
        }
        leaf.resize(length, 0);
        file.read_exact(&mut leaf).with_required_path(path)?;
        visit(&leaf, hash_leaf(&leaf));
    }
    Ok(())
}

/// Yields the length-prefixed leaves in `bytes`, up to the first that is truncated.
pub(super) fn split_leaves(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let prefix = bytes.split_off(..LENGTH_PREFIX_BYTES)?.first_chunk()?;
        bytes.split_off(..u32::from_le_bytes(*prefix) as usize)
    })
}
