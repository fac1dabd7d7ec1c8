//! One shard's leaves and log tree, in segments of [`SEGMENT_LEAF_COUNT`] leaves.
//!
//! A replica always has the root of every sealed segment and all leaves of the active one. The
//! files of a sealed segment may be local, archived, or not yet backfilled; its root verifies any
//! copy. Only committed leaves are appended, so stored leaves are never replaced by different ones.
//! `docs/reference/storage-formats.md` defines the formats.

mod active_segment;
mod archive_reader;
mod archived;
mod block_index;
mod file_cache;
mod format;
mod memory;
mod missing;
mod previous_segments;
mod reader;
mod repair;
mod retention;
mod roots;
mod tile_group;
mod upload;
mod verified_segments;
mod writer;

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::UNIX_EPOCH;

use bytes::Bytes;
use freshledger_merkle::Hash;
use freshledger_merkle::log::{LeafBatch, Subtree};
use parking_lot::{Mutex, RwLock};

use self::active_segment::load_active_segment;
pub use self::archived::{list_archived_segments, scan_archived_segment};
use self::file_cache::{FileCache, ReadMode};
use self::format::{FileKind, TileEncoder};
use self::memory::Memory;
pub use self::memory::SealedSegment;
pub use self::missing::MissingSegments;
pub use self::previous_segments::{
    keep_sealed_segments, move_to_previous_segments, take_previous_segments,
};
pub use self::reader::LogReader;
pub use self::retention::Retention;
use self::verified_segments::VerifiedSegments;
use self::writer::OutputFile;
pub use self::writer::SegmentWriter;
use crate::StorageError;
use crate::archive::Archive;
use crate::error::WithPath;
use crate::file::{list_numbered_files, remove_file_if_present, sync_path};
use crate::tail::{load_with_tail_repair, save_tail};

/// The level of a segment's root in the log tree.
const SEGMENT_LEVEL: u32 = 16;
/// The number of leaves in a sealed segment.
pub const SEGMENT_LEAF_COUNT: u64 = 1 << SEGMENT_LEVEL;
/// The maximum length of a leaf. It bounds the allocation for a corrupt length prefix.
const LEAF_BYTES_MAX: usize = 16 << 20;

/// A cheaply cloneable handle to a stored log. After a failed append or sync the node must stop.
#[derive(Clone)]
pub struct Log {
    shared: Arc<Shared>,
}

/// Lock order: `synced_segment_count` or `restore_lock`, then `appender` or `verified_segments`,
/// then `memory`.
struct Shared {
    directory: PathBuf,
    archive: Archive,
    /// Never held during a system call.
    memory: RwLock<Memory>,
    appender: Mutex<Appender>,
    /// The number of durable records in the roots file. The lock serializes syncs.
    synced_segment_count: Mutex<u64>,
    /// Held while segment files are restored or removed.
    restore_lock: Mutex<()>,
    files: FileCache,
    seal_time_min: AtomicU64,
    damaged_segments: Mutex<std::collections::BTreeSet<u64>>,
    verified_segments: Mutex<VerifiedSegments>,
}

struct Appender {
    writer: SegmentWriter,
    /// The files of the segments sealed since the last sync.
    unsynced_files: Vec<Arc<OutputFile>>,
    is_directory_synced: bool,
}

impl Log {
    /// Opens the log at a checkpoint's `size` and `root`, and discards all later leaves. With size
    /// 0 it creates an empty log.
    ///
    /// The segment roots and the active segment are verified against `root`; sealed segments are
    /// verified when they are read.
    pub fn open(
        directory: &Path,
        size: u64,
        root: &Hash,
        archive: Archive,
    ) -> Result<Self, StorageError> {
        std::fs::create_dir_all(directory).with_path(directory)?;
        remove_segments_from(directory, size.div_ceil(SEGMENT_LEAF_COUNT))?;
        let sealed_count = size / SEGMENT_LEAF_COUNT;
        let sealed = roots::read_roots(directory, sealed_count)?;
        let leaves_path = FileKind::Leaves.get_path(directory, sealed_count);
        let (memory, encoder) = load_with_tail_repair(&leaves_path, || {
            load_active_segment(directory, sealed.clone(), size, root)
        })?;
        // A sync after the checkpoint may have saved a later block.
        save_tail(&leaves_path, encoder.leaves_bytes)?;
        let writer = SegmentWriter::resume(directory, encoder)?;
        let verified_segments = VerifiedSegments::load(directory, &sealed, &archive)?;
        let shared = Shared {
            directory: directory.to_owned(),
            archive,
            memory: RwLock::new(memory),
            appender: Mutex::new(Appender {
                writer,
                unsynced_files: Vec::new(),
                is_directory_synced: false,
            }),
            synced_segment_count: Mutex::new(sealed_count),
            restore_lock: Mutex::default(),
            files: FileCache::default(),
            seal_time_min: AtomicU64::new(0),
            damaged_segments: Mutex::default(),
            verified_segments: Mutex::new(verified_segments),
        };
        Ok(Self { shared: Arc::new(shared) })
    }

    /// Returns the number of leaves.
    pub fn size(&self) -> u64 {
        self.shared.memory.read().size
    }

    /// Returns the number of leaves and their root, without a read that could fail.
    pub fn get_size_and_root(&self) -> (u64, Hash) {
        let memory = self.shared.memory.read();
        (memory.size, memory.compute_root())
    }

    /// Returns a reader that may wait for the disk or the archive. It must not run in an async task.
    pub fn blocking_reader(&self) -> LogReader<'_> {
        LogReader::new(self, ReadMode::Blocking)
    }

    /// Returns a reader that fails with `ReadError::NotCached` instead of waiting for the disk.
    pub fn cached_reader(&self) -> LogReader<'_> {
        LogReader::new(self, ReadMode::CachedOnly)
    }

    /// Appends a leaf, whose hash must be `leaf_hash`. Readers see it at once; it is written in a
    /// batch later.
    pub fn append(&self, leaf: Bytes, leaf_hash: Hash) -> Result<(), StorageError> {
        self.append_leaves([(leaf, leaf_hash)].into_iter(), |_| None)
    }

    /// Like [`Self::append`] for each leaf of `batch`, which must start at the log's size.
    pub fn append_batch(&self, batch: &LeafBatch) -> Result<(), StorageError> {
        self.append_leaves(batch.list_leaves(), |subtree| batch.find_hash(subtree))
    }

    fn append_leaves(
        &self,
        mut leaves: impl Iterator<Item = (Bytes, Hash)>,
        find_hash: impl Fn(Subtree) -> Option<Hash>,
    ) -> Result<(), StorageError> {
        let appender = &mut *self.shared.appender.lock();
        loop {
            let (writer, mut memory) = (&mut appender.writer, self.shared.memory.write());
            let has_due_write = leaves.any(|(leaf, leaf_hash)| {
                writer.buffer_leaf(&leaf, leaf_hash, &find_hash, |level, it| {
                    memory.push_hash(level, it)
                });
                memory.push_leaf(leaf, writer.get_readable_size());
                writer.is_full() || writer.is_flush_due()
            });
            if !has_due_write {
                return Ok(());
            }
            if writer.is_full() {
                let system_seconds = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
                let sealed_unix_seconds =
                    system_seconds.max(self.shared.seal_time_min.load(Relaxed));
                let root = writer.encoder.frontier.root();
                memory.sealed.push(&SealedSegment { root, sealed_unix_seconds });
            }
            drop(memory);
            writer.flush()?;
            if writer.is_full() {
                let next =
                    SegmentWriter::create(&self.shared.directory, writer.encoder.segment + 1)?;
                let full = std::mem::replace(writer, next);
                appender.unsynced_files.extend([full.leaves_file, full.hashes_file]);
                appender.is_directory_synced = false;
            }
        }
    }

    /// Gives later seals at least the time `unix_seconds`, so that a system clock that is behind does
    /// not make new segments look old.
    pub fn set_seal_time_min(&self, unix_seconds: u64) {
        self.shared.seal_time_min.store(unix_seconds, Relaxed);
    }

    /// Makes every leaf appended before the call durable. Appends continue during the fsyncs.
    pub fn sync(&self) -> Result<(), StorageError> {
        let mut synced_segment_count = self.shared.synced_segment_count.lock();
        let mut appender = self.shared.appender.lock();
        appender.writer.flush()?;
        let mut files = std::mem::take(&mut appender.unsynced_files);
        // The active segment's hashes need no fsync, because `open` recomputes them.
        files.push(appender.writer.leaves_file.clone());
        let was_directory_synced = std::mem::replace(&mut appender.is_directory_synced, true);
        let TileEncoder { segment, leaves_bytes, .. } = appender.writer.encoder;
        drop(appender);

        files.iter().try_for_each(|file| file.sync())?;
        save_tail(&self.get_path(FileKind::Leaves, segment), leaves_bytes)?;
        if segment > *synced_segment_count {
            let new_segments = self.list_sealed_segments(*synced_segment_count..segment);
            roots::write_roots(&self.shared.directory, *synced_segment_count, &new_segments)?;
            *synced_segment_count = segment;
        }
        if was_directory_synced { Ok(()) } else { sync_path(&self.shared.directory) }
    }

    /// Returns those of `segments` that are sealed.
    pub fn list_sealed_segments(&self, segments: Range<u64>) -> Vec<SealedSegment> {
        self.shared.memory.read().sealed.list_range(segments)
    }

    /// Starts to write `segment` from verified leaves: to backfill or repair it, or to prepare
    /// [`Self::advance_to`]. Concurrent reads and appends are safe, since the bytes are the same.
    pub fn create_segment_writer(&self, segment: u64) -> Result<SegmentWriter, StorageError> {
        let mut writer = SegmentWriter::create(&self.shared.directory, segment)?;
        writer.keeps_equal_blocks = segment == self.size() / SEGMENT_LEAF_COUNT;
        Ok(writer)
    }

    /// Extends the log to `size` and `root` without the leaves in between, unless it is already
    /// that long. `segments` are all sealed segments from `first_segment`, which must not exceed
    /// the current sealed count. The new active segment must already be written up to `size`.
    pub fn advance_to(
        &self,
        first_segment: u64,
        segments: &[SealedSegment],
        size: u64,
        root: &Hash,
    ) -> Result<(), StorageError> {
        let appender = &mut *self.shared.appender.lock();
        if size <= self.size() {
            return Ok(());
        }
        appender.writer.flush()?;
        let mut sealed = self.shared.memory.read().sealed.clone();
        let known_count = (sealed.count() - first_segment) as usize;
        segments.iter().skip(known_count).for_each(|segment| sealed.push(segment));
        let (memory, encoder) = load_active_segment(&self.shared.directory, sealed, size, root)?;
        let writer = SegmentWriter::resume(&self.shared.directory, encoder)?;
        let _previous = std::mem::replace(&mut *self.shared.memory.write(), memory);
        // A checkpoint at an earlier size may still be in progress, and depends on this file.
        appender.unsynced_files.push(std::mem::replace(&mut appender.writer, writer).leaves_file);
        appender.is_directory_synced = false;
        Ok(())
    }

    /// Removes the segments that were written for an [`Self::advance_to`] which will not happen.
    pub fn remove_unreached_segments(&self) -> Result<(), StorageError> {
        let appender = self.shared.appender.lock();
        remove_segments_from(&self.shared.directory, appender.writer.encoder.segment + 1)
    }

    fn get_path(&self, kind: FileKind, segment: u64) -> PathBuf {
        kind.get_path(&self.shared.directory, segment)
    }
}

fn remove_segments_from(directory: &Path, first_segment: u64) -> Result<(), StorageError> {
    for kind in FileKind::ALL {
        let segments = list_numbered_files(directory, kind.extension())?;
        for segment in segments.into_iter().filter(|&segment| segment >= first_segment) {
            remove_file_if_present(&kind.get_path(directory, segment))?;
        }
    }
    Ok(())
}
