//! Concurrent reads of a stored log. Every tile is checked against its checksum and every leaf
//! against its hash, so a damaged disk causes a refusal and never an invalid proof.

use std::cell::{Cell, RefCell};
use std::io;
use std::ops::Range;

use bytes::Bytes;
use freshledger_merkle::Hash;
use freshledger_merkle::log::{HashReader, LeafReader, ReadError, Subtree, hash_leaf};

use super::archive_reader::{ArchiveReadError, ArchiveReader, CancellationCheck};
use super::file_cache::ReadMode;
use super::format::{FileKind, TIER_COUNT, TILE_WIDTH, Tile, TileId, split_leaves};
use super::tile_group::TileGroup;
use super::{Log, SEGMENT_LEAF_COUNT};
use crate::StorageError;

/// A reader for one thread. It sees every leaf whose [`Log::append`] has returned.
pub struct LogReader<'a> {
    log: &'a Log,
    mode: ReadMode,
    is_cancelled: CancellationCheck<'a>,
    /// The archived segment that was read last.
    archive_reader: RefCell<Option<Box<ArchiveReader<'a>>>>,
    has_io_error: Cell<bool>,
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
        // The group of the lowest subtree holds a whole proof for one size or one leaf.
        let lowest = missing_indexes.iter().map(|index| subtrees[*index]).min_by_key(|it| it.level);
        let has_upper_tile = |index: &usize| TileId::from_subtree(subtrees[*index]).tier > 0;
        let needs_group = missing_indexes.iter().any(has_upper_tile);
        let group = match lowest.filter(|_| needs_group).map(|subtree| self.read_group(subtree)) {
            Some(Err(_)) if self.mode == ReadMode::CachedOnly => return Err(ReadError::NotCached),
            // The reads of single tiles handle a damaged or absent file.
            result => result.and_then(Result::ok),
        };
        let mut tiles: [Option<Tile>; TIER_COUNT] = Default::default();
        for index in missing_indexes {
            let (subtree, id) = (subtrees[index], TileId::from_subtree(subtrees[index]));
            if let Some(hash) = group.as_ref().and_then(|group| group.find_path_hash(subtree)) {
                hashes[index] = hash;
                continue;
            }
            let read_local = || match &mut tiles[id.tier] {
                Some(tile) if tile.id == id => Ok(tile.get_hash(subtree)),
                slot => {
                    let tile = group.as_ref().and_then(|group| group.find_tile(id));
                    Ok(slot.insert(tile.map_or_else(|| self.read_tile(id), Ok)?).get_hash(subtree))
                }
            };
            hashes[index] =
                self.read_segment(id.segment(), read_local, |archive| archive.read_hash(subtree))?;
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
            let leaves = self.read_segment(
                id.segment(),
                || self.read_tile_leaves(id, &batch.remaining),
                |archive| archive.read_leaves(batch.remaining.start),
            )?;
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

impl<'a> LogReader<'a> {
    pub(super) fn new(log: &'a Log, mode: ReadMode) -> Self {
        let (archive_reader, has_io_error) = Default::default();
        Self { log, mode, is_cancelled: &|| false, archive_reader, has_io_error }
    }

    /// Returns whether a read has failed without showing that its local file is corrupt or absent.
    pub fn has_io_error(&self) -> bool {
        self.has_io_error.get()
    }

    /// Makes the reader stop its archive reads once `is_cancelled` returns true.
    #[must_use]
    pub fn with_cancellation(self, is_cancelled: &'a dyn Fn() -> bool) -> Self {
        Self { is_cancelled, ..Self::new(self.log, self.mode) }
    }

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

    fn read_group(&self, subtree: Subtree) -> io::Result<TileGroup> {
        let segment = subtree.leaf_range().start / SEGMENT_LEAF_COUNT;
        TileGroup::read(subtree, |buffer, offset| {
            self.read_file(FileKind::Hashes, segment, buffer, offset)
        })
    }

    fn read_tile(&self, id: TileId) -> io::Result<Tile> {
        Tile::read(id, |buffer, offset| {
            self.read_file(FileKind::Hashes, id.segment(), buffer, offset)
        })
    }

    /// Replaces the kernel's read-ahead for a range of leaves, once for each group of tiles.
    #[cfg(target_os = "linux")]
    fn request_next_tiles(&self, id: TileId, indexes: &Range<u64>) {
        let shared = &self.log.shared;
        if self.mode == ReadMode::Blocking
            && id.index.is_multiple_of(TILE_WIDTH)
            && indexes.end - indexes.start > TILE_WIDTH
            && let Ok(file) =
                shared.files.open_file(&shared.directory, FileKind::Hashes, id.segment(), self.mode)
        {
            let (offset, length) =
                (id.get_byte_range().start as u64, std::num::NonZero::new(128 << 10));
            // The read that follows reports any error.
            let _ = rustix::fs::fadvise(&*file, offset, length, rustix::fs::Advice::WillNeed);
        }
    }

    /// Returns the leaves under the tile `id` whose indexes are in `indexes`.
    fn read_tile_leaves(&self, id: TileId, indexes: &Range<u64>) -> io::Result<Vec<Bytes>> {
        #[cfg(target_os = "linux")]
        self.request_next_tiles(id, indexes);
        let tile = self.read_tile(id)?;
        let range = tile.get_leaves_range();
        let mut buffer = vec![0; (range.end - range.start) as usize];
        self.read_file(FileKind::Leaves, id.segment(), &mut buffer, range.start)?;
        let buffer = Bytes::from(buffer);
        let mut stored_leaves = split_leaves(&buffer);
        let mut leaves = Vec::with_capacity(TILE_WIDTH as usize);
        for index in id.index * TILE_WIDTH..indexes.end.min((id.index + 1) * TILE_WIDTH) {
            let make_error = || io::Error::other(format!("leaf {index} does not match its hash"));
            let leaf = stored_leaves.next().ok_or_else(make_error)?;
            if index >= indexes.start {
                if hash_leaf(leaf) != tile.get_hash(Subtree { level: 0, index }) {
                    return Err(make_error());
                }
                leaves.push(buffer.slice_ref(leaf));
            }
        }
        Ok(leaves)
    }

    /// Runs `read_local`. If that fails, a blocking reader runs `read_archived`, and reports
    /// `segment` for repair if either copy is damaged.
    fn read_segment<T>(
        &self,
        segment: u64,
        mut read_local: impl FnMut() -> io::Result<T>,
        read_archived: impl FnOnce(&mut ArchiveReader) -> Result<T, ArchiveReadError>,
    ) -> Result<T, ReadError> {
        let shared = &self.log.shared;
        match read_local() {
            Ok(value) => return Ok(value),
            Err(_) if self.mode == ReadMode::CachedOnly => return Err(ReadError::NotCached),
            // A repair may have replaced the open files.
            Err(_) => shared.files.evict_segment(segment),
        }
        read_local().or_else(|local_error| {
            let result = self.read_archive(segment, read_archived);
            let archive_error = result.as_ref().err();
            let is_local_copy_absent = local_error.kind() == io::ErrorKind::NotFound;
            if is_local_copy_absent && matches!(archive_error, Some(ArchiveReadError::Storage(_))) {
                shared.archive.record_error();
            }
            // An outage is no damage: a repair would copy each requested segment to the local disk.
            let is_damaged = !is_local_copy_absent
                || matches!(
                    archive_error,
                    Some(ArchiveReadError::NotSealed | ArchiveReadError::Storage(StorageError::Corrupt { .. }))
                );
            // A short read and a failed check have no error number.
            if !is_local_copy_absent && local_error.raw_os_error().is_some() && result.is_err() {
                self.has_io_error.set(true);
            }
            if is_damaged && self.log.report_damaged_segment(segment) {
                tracing::warn!(directory = ?shared.directory, segment, %local_error, "a log segment is damaged");
            }
            result.map_err(|error| ReadError::Unavailable {
                reason: format!("segment {segment}: {local_error}; in the archive: {error}"),
            })
        })
    }

    fn read_archive<T>(
        &self,
        segment: u64,
        read: impl FnOnce(&mut ArchiveReader) -> Result<T, ArchiveReadError>,
    ) -> Result<T, ArchiveReadError> {
        match &mut *self.archive_reader.borrow_mut() {
            Some(reader) if reader.segment() == segment => read(reader),
            slot => {
                read(slot.insert(ArchiveReader::open(self.log, segment, self.is_cancelled)?.into()))
            }
        }
    }
}
