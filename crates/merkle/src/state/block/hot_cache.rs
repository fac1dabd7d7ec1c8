//! A process-wide cache of frequently proven blocks, unpacked and with all their hashes.
//!
//! The key is the block's hash, so all trees and versions share the entries and none becomes stale.
//! It is direct-mapped, and admits a block that misses twice with no other access to its line in
//! between. So blocks that are read once displace nothing. No call waits for a lock.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::RwLock;

use super::{Block, BlockHashes, PackedBlock};
use crate::Hash;
use crate::state::cache_line::{prefetch_line, prefetch_slice};

/// An entry takes about 2 KiB. One that has left the CPU cache costs as much as unpacking its block, so
/// more lines gain nothing; see `journal/server-cpu.md`.
const LINE_COUNT: usize = 1 << 12;

static LINES: [Line; LINE_COUNT] = [const { Line::new() }; LINE_COUNT];

#[repr(align(64))]
struct Line {
    /// Part of the hash of the block that was accessed last.
    last_tag: AtomicU32,
    entry: RwLock<Option<(Hash, Box<HotBlock>)>>,
}

struct HotBlock {
    block: Block,
    hashes: BlockHashes,
}

impl Line {
    const fn new() -> Self {
        Self { last_tag: AtomicU32::new(0), entry: RwLock::new(None) }
    }
}

fn find_line(hash: &Hash) -> &'static Line {
    &LINES[usize::from(u16::from_le_bytes([hash[0], hash[1]])) % LINE_COUNT]
}

#[inline]
pub(in crate::state) fn prefetch_hot_block(hash: &Hash) {
    prefetch_line(find_line(hash));
}

/// Calls `reader` with the block whose hash is `hash`, and with its inner hashes if it is cached.
#[inline]
pub(in crate::state) fn read_hot_block<T>(
    hash: &Hash,
    packed: PackedBlock<'_>,
    reader: impl FnOnce(&Block, Option<&BlockHashes>) -> T,
) -> T {
    let (line, tag) = (find_line(hash), u32::from_le_bytes([hash[2], hash[3], hash[4], hash[5]]));
    let is_repeated = line.last_tag.load(Relaxed) == tag;
    if !is_repeated {
        line.last_tag.store(tag, Relaxed);
    }
    if let Some(Some((cached_hash, cached))) = line.entry.try_read().as_deref()
        && cached_hash == hash
    {
        prefetch_slice(cached.hashes.as_flattened().as_flattened());
        prefetch_slice(&cached.block.messages);
        return reader(&cached.block, Some(&cached.hashes));
    }
    let mut block = packed.unpack();
    if !is_repeated {
        return reader(&block, None);
    }
    let mut hashes = BlockHashes::default();
    let root =
        block.compute_hashes(0..block.record_count, &mut |middle, pair| hashes[middle] = pair);
    let result = reader(&block, Some(&hashes));
    // Damaged records must not outlive the repair of their page.
    if let Some(mut entry) = line.entry.try_write().filter(|_| root == *hash) {
        block.messages.shrink_to_fit();
        *entry = Some((root, Box::new(HotBlock { block, hashes })));
    }
    result
}
