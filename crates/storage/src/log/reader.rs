//! Concurrent reads of a stored log. Every tile is checked against its checksum and every leaf
//! against its hash, so a damaged disk causes a refusal and never an invalid proof.

use std::io;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use freshledger_merkle::Hash;
use freshledger_merkle::log::{HashReader, LeafReader, ReadError, Subtree, hash_leaf};

use super::Log;
use super::file_cache::ReadMode;
use super::format::{FileKind, TIER_COUNT, TILE_WIDTH, Tile, TileId};

/// Bounds the wait behind another reader's download, so that an unreachable archive cannot occupy
/// all blocking threads.
const RESTORE_LOCK_TIMEOUT: Duration = Duration::from_secs(1);

/// A cheaply cloneable reader. It sees every leaf whose [`Log::append`] has returned.
#[derive(Clone)]
pub struct LogReader<'a> {
    pub(super) log: &'a Log,
    pub(super) mode: ReadMode,
}

impl HashReader for LogReader<'_> {
    fn read_hashes(&self, subtrees: &[Subtree]) -> Result<Vec<Hash>, ReadError> {
        let mut hashes = Vec::with_capacity(subtrees.len());
        let mut missing_indexes = Vec::new();
        let memory = self.log.shared.memory.read();
        for (index, &subtree) in subtrees.iter().enumerate() {
            if subtree.index >= memory.size >> subtree.level {
                return Err(ReadError::OutOfRange {
                    index: subtree.leaf_range().end - 1,
                    size: memory.size,
                });
            }
            hashes.push(memory.get_hash(subtree).unwrap_or_else(|| {
                missing_indexes.push(index);
                Hash::default()
            }));
        }
        drop(memory);
        let mut tiles: [Option<Tile>; TIER_COUNT] = Default::default();
        for index in missing_indexes {
            let id = TileId::from_subtree(subtrees[index]);
            let tile = match &mut tiles[id.tier] {
                Some(tile) if tile.id == id => tile,
                slot => slot.insert(self.read_or_restore(id.segment(), || self.read_tile(id))?),
            };
            hashes[index] = tile.get_hash(subtrees[index]);
        }
        Ok(hashes)
    }
}

impl LeafReader for LogReader<'_> {
    fn read_leaves(
        &self,
        start: u64,
        count: u64,
        bytes_max: usize,
    ) -> Result<Vec<Bytes>, ReadError> {
        let (end, size) = (start.saturating_add(count), self.log.size());
        if end > size {
            return Err(ReadError::OutOfRange { index: end - 1, size });
        }
        let mut batch =
            LeafBatch { remaining: start..end, leaves: Vec::new(), bytes_left: bytes_max };
        while !batch.remaining.is_empty() {
            if let Some(leaves) = self.log.shared.memory.read().get_leaves(batch.remaining.start) {
                batch.extend(leaves.cloned());
                break;
            }
            let id = TileId::from_subtree(Subtree { level: 0, index: batch.remaining.start });
            let leaves =
                self.read_or_restore(id.segment(), || self.read_tile_leaves(id, &batch.remaining))?;
            batch.extend(leaves.into_iter());
        }
        Ok(batch.leaves)
    }
}

struct LeafBatch {
    remaining: Range<u64>,
    leaves: Vec<Bytes>,
    bytes_left: usize,
}

impl LeafBatch {
    fn extend(&mut self, leaves: impl Iterator<Item = Bytes>) {
        for leaf in leaves.take((self.remaining.end - self.remaining.start) as usize) {
            if leaf.len() > self.bytes_left && !self.leaves.is_empty() {
                self.remaining.end = self.remaining.start;
                return;
            }
            self.bytes_left = self.bytes_left.saturating_sub(leaf.len());
            self.remaining.start += 1;
            self.leaves.push(leaf);
        }
    }
}

impl LogReader<'_> {
    fn read_file(
        &self,
        kind: FileKind,
        segment: u64,
        buffer: &mut [u8],
        offset: u64,
    ) -> io::Result<()> {
        let shared = &self.log.shared;
        let file = shared.files.open_file(&shared.directory, kind, segment, self.mode)?;
        self.mode.read_at(&file, buffer, offset)
    }

    fn read_tile(&self, id: TileId) -> io::Result<Tile> {
        Tile::read(id, |buffer, offset| {
            self.read_file(FileKind::Hashes, id.segment(), buffer, offset)
        })
    }

    /// Returns the leaves under the tile `id` whose indexes are in `indexes`.
    fn read_tile_leaves(&self, id: TileId, indexes: &Range<u64>) -> io::Result<Vec<Bytes>> {
        let tile = self.read_tile(id)?;
        let range = tile.get_leaves_range();
        let mut buffer = vec![0; (range.end - range.start) as usize];
        self.read_file(FileKind::Leaves, id.segment(), &mut buffer, range.start)?;
        let buffer = Bytes::from(buffer);
        let mut remaining = &buffer[..];
        let mut leaves = Vec::with_capacity(TILE_WIDTH as usize);
        for index in id.index * TILE_WIDTH..indexes.end.min((id.index + 1) * TILE_WIDTH) {
            let make_error = || io::Error::other(format!("leaf {index} does not match its hash"));
            let (prefix, rest) = remaining.split_first_chunk().ok_or_else(make_error)?;
            let leaf;
            (leaf, remaining) = rest
                .split_at_checked(u32::from_le_bytes(*prefix) as usize)
                .ok_or_else(make_error)?;
            if index >= indexes.start {
                if hash_leaf(leaf) != tile.get_hash(Subtree { level: 0, index }) {
                    return Err(make_error());
                }
                leaves.push(buffer.slice_ref(leaf));
            }
        }
        Ok(leaves)
    }

    /// Runs `read`. If that fails, a blocking reader restores `segment` from the archive and runs
    /// it again, and otherwise reports the segment for repair.
    fn read_or_restore<T>(
        &self,
        segment: u64,
        read: impl Fn() -> io::Result<T>,
    ) -> Result<T, ReadError> {
        match read() {
            Ok(value) => return Ok(value),
            Err(_) if self.mode == ReadMode::CachedOnly => return Err(ReadError::NotCached),
            Err(_) => {}
        }
        let make_error = |cause: &dyn std::fmt::Display| ReadError::Unavailable {
            reason: format!("segment {segment}: {cause}"),
        };
        let shared = &self.log.shared;
        let _guard = shared
            .restore_lock
            .try_lock_for(RESTORE_LOCK_TIMEOUT)
            .ok_or_else(|| make_error(&"another archive read is in progress"))?;
        // Another reader may have restored the segment in the meantime.
        shared.files.evict_segment(segment);
        read().or_else(|read_error| {
            if let Err(archive_error) = self.log.restore_segment(segment) {
                if self.log.report_damaged_segment(segment) {
                    tracing::warn!(directory = ?shared.directory, segment, %read_error, %archive_error, "cannot read a log segment");
                }
                return Err(make_error(&read_error));
            }
            read().map_err(|error| make_error(&error))
        })
    }
}
