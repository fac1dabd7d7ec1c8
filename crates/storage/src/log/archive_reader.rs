//! Reads verified blocks of an archived segment into memory. Nothing is written to the local disk.

use std::io::{self, BufReader, Read};
use std::ops::Range;

use bytes::Bytes;
use freshledger_merkle::Hash;
use freshledger_merkle::log::{HashReader, MemoryLog, Subtree};

use super::block_index::*;
use super::format::{FileKind, split_leaves};
use super::{Log, SEGMENT_LEAF_COUNT};
use crate::StorageError;

/// Each further request of one reader in one segment covers this many times more blocks, so that a
/// range or a dense history needs few round trips.
const READ_AHEAD_FACTOR: usize = 16;
const READ_AHEAD_BYTES_MAX: u64 = 4 << 20;

/// Returns true once nobody waits for the read.
pub(super) type CancellationCheck<'a> = &'a dyn Fn() -> bool;

#[derive(Debug, thiserror::Error)]
pub(super) enum ArchiveReadError {
    #[error("the read was cancelled")]
    Cancelled,
    #[error("too many archive reads are in progress")]
    Overloaded,
    #[error("the segment is not sealed")]
    NotSealed,
    #[error(transparent)]
    Storage(#[from] StorageError),
}

/// One reader's position in one archived segment.
pub(super) struct ArchiveReader<'a> {
    source: SegmentSource<'a>,
    index: BlockIndex,
    /// The number and the leaves of the block that was read last.
    current_block: Option<(usize, MemoryLog)>,
    read_ahead_block_count: usize,
}

impl<'a> ArchiveReader<'a> {
    pub(super) fn open(
        log: &'a Log,
        segment: u64,
        is_cancelled: CancellationCheck<'a>,
    ) -> Result<Self, ArchiveReadError> {
        let source = SegmentSource { log, segment, is_cancelled };
        Ok(Self {
            source,
            index: source.load_index()?,
            current_block: None,
            read_ahead_block_count: 1,
        })
    }

    pub(super) fn segment(&self) -> u64 {
        self.source.segment
    }

    /// Returns the hash of `subtree`, which must lie inside the segment.
    pub(super) fn read_hash(&mut self, subtree: Subtree) -> Result<Hash, ArchiveReadError> {
        let hash = if let Some(level) = subtree.level.checked_sub(BLOCK_LEVEL) {
            let index = subtree.index % (SEGMENT_LEAF_COUNT >> subtree.level);
            self.index.tree.get_hash(Subtree { level, index })
        } else {
            let index = subtree.index % (BLOCK_LEAF_COUNT >> subtree.level);
            let block = self.load_block(subtree.leaf_range().start)?;
            block.read_hashes(&[Subtree { index, ..subtree }]).ok().map(|hashes| hashes[0])
        };
        Ok(hash.expect("a verified index or block is complete"))
    }

    /// Returns the leaves from `leaf_index` to the end of its block.
    pub(super) fn read_leaves(&mut self, leaf_index: u64) -> Result<Vec<Bytes>, ArchiveReadError> {
        Ok(self.load_block(leaf_index)?.leaves()[(leaf_index % BLOCK_LEAF_COUNT) as usize..].into())
    }

    fn load_block(&mut self, leaf_index: u64) -> Result<&MemoryLog, ArchiveReadError> {
        let block = (leaf_index % SEGMENT_LEAF_COUNT / BLOCK_LEAF_COUNT) as usize;
        let cache = self.source.log.shared.archive.get_cache();
        let leaves = match self.current_block.take() {
            Some((current, leaves)) if current == block => leaves,
            _ => match cache.get(&self.index.entries[block].root) {
                Some(bytes) => decode_block(&bytes),
                None => self.fetch_block(block)?,
            },
        };
        Ok(&self.current_block.insert((block, leaves)).1)
    }

    /// Fetches `block` with its neighbors, and caches those that are intact.
    fn fetch_block(&mut self, block: usize) -> Result<MemoryLog, ArchiveReadError> {
        let archive = &self.source.log.shared.archive;
        let (name, blocks) = (FileKind::Leaves.get_name(self.segment()), self.plan_request(block));
        let range = self.index.get_byte_range(blocks.clone());
        let mut remaining = self.source.run_request(|| archive.read_range(&name, range))?;
        let mut result = None;
        for number in blocks {
            let Range { start, end } = self.index.get_byte_range(number..number + 1);
            let length = remaining.len().min((end - start) as usize);
            // A slice would keep the whole response in memory, beyond the cache's accounting.
            let bytes = Bytes::copy_from_slice(&remaining.split_to(length));
            let leaves = decode_block(&bytes);
            if leaves.root() == self.index.entries[number].root {
                archive.get_cache().insert(leaves.root(), bytes);
                result = result.or((number == block).then_some(leaves));
            }
        }
        result.ok_or_else(|| {
            let reason = format!("block {block} does not match the segment's root");
            StorageError::corrupt(&archive.get_location(&name), reason).into()
        })
    }

    /// Returns an aligned range around `block`, because a history is read backward.
    fn plan_request(&mut self, block: usize) -> Range<usize> {
        let mut block_count = self.read_ahead_block_count;
        self.read_ahead_block_count = BLOCK_COUNT.min(block_count * READ_AHEAD_FACTOR);
        loop {
            let first_block = block - block % block_count;
            let blocks = first_block..first_block + block_count;
            let Range { start, end } = self.index.get_byte_range(blocks.clone());
            if block_count == 1 || end - start <= READ_AHEAD_BYTES_MAX {
                return blocks;
            }
            block_count /= 2;
        }
    }
}

/// Returns the leaves of a block, up to the first that is truncated.
fn decode_block(bytes: &Bytes) -> MemoryLog {
    split_leaves(bytes).take(BLOCK_LEAF_COUNT as usize).map(|leaf| bytes.slice_ref(leaf)).collect()
}

#[derive(Clone, Copy)]
struct SegmentSource<'a> {
    log: &'a Log,
    segment: u64,
    is_cancelled: CancellationCheck<'a>,
}

impl SegmentSource<'_> {
    fn load_index(self) -> Result<BlockIndex, ArchiveReadError> {
        let sealed = self.log.shared.memory.read().sealed.get(self.segment);
        let root = sealed.ok_or(ArchiveReadError::NotSealed)?.root;
        let indexes = self.log.shared.archive.join(INDEX_PREFIX);
        let cache = indexes.get_cache();
        if let Some(index) = cache.get(&root).and_then(|bytes| BlockIndex::decode(&bytes, &root)) {
            return Ok(index);
        }
        let name = get_index_name(self.segment);
        let stored = match self.run_request(|| indexes.read_range(&name, 0..INDEX_BYTES)) {
            Err(ArchiveReadError::Storage(StorageError::Corrupt { .. })) => None,
            result => BlockIndex::decode(&result?, &root),
        };
        let index = match stored {
            Some(index) => index,
            None => BlockIndex::decode(&self.run_request(|| self.rebuild_index())?, &root)
                .expect("the scan verified the root"),
        };
        cache.insert(root, Bytes::copy_from_slice(&encode_index(&index.entries)));
        Ok(index)
    }

    /// Scans a segment whose index is missing or damaged, and stores the index for later reads.
    fn rebuild_index(self) -> Result<Vec<u8>, StorageError> {
        let (archive, name) = (&self.log.shared.archive, FileKind::Leaves.get_name(self.segment));
        let source = archive.open_object(&name)?;
        let source = BufReader::new(CancellableReader { source, is_cancelled: self.is_cancelled });
        let encoder = self.log.verify_leaves(self.segment, source, &archive.get_location(&name))?;
        self.log.repair_archived_index(&encoder);
        Ok(encode_index(&encoder.blocks))
    }

    fn run_request<T>(
        self,
        request: impl FnOnce() -> Result<T, StorageError>,
    ) -> Result<T, ArchiveReadError> {
        let check_cancellation =
            || if (self.is_cancelled)() { Err(ArchiveReadError::Cancelled) } else { Ok(()) };
        check_cancellation()?;
        let permit = self.log.shared.archive.acquire_read_permit();
        let _permit = permit.ok_or(ArchiveReadError::Overloaded)?;
        request().or_else(|error| check_cancellation().and(Err(error.into())))
    }
}

struct CancellableReader<'a, R> {
    source: R,
    is_cancelled: CancellationCheck<'a>,
}

impl<R: Read> Read for CancellableReader<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if (self.is_cancelled)() {
            return Err(io::Error::other(ArchiveReadError::Cancelled));
        }
        self.source.read(buffer)
    }
}
