//! The node's write-ahead log: hash-chained frames in preallocated segments.
//!
//! Each [`Wal::sync`] writes all records appended since the previous one as one frame, with one
//! write and one fdatasync. `docs/reference/storage-formats.md` defines the format.

mod allocator;
mod discard;
mod frame;
mod replay;
mod scrub;

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_merkle::Hash;

use self::allocator::Allocator;
pub use self::discard::discard_segments;
use self::frame::{FrameHeader, SECTOR_BYTES, WalId, encode_frame};
pub use self::replay::{WalRecord, WalReplay};
pub use self::scrub::WalSegment;
use crate::StorageError;
use crate::error::WithPath;
use crate::file::{
    BLOCK_BYTES, disable_access_time, format_file_name, list_numbered_files, open_for_writing,
    replace_file, sync_parent_directory, sync_path,
};

/// The preallocated size of a segment. A segment grows beyond it if a frame is larger, or if the
/// next segment is not ready.
pub const SEGMENT_BYTES: usize = 4 << 20;

const EXTENSION: &str = "wal";

/// A point in the WAL's history, after an fsync.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WalPosition {
    /// The sequence number of the last durable record. The first record has number 1.
    pub sequence: u64,
    /// A hash that depends on the WAL's random identifier and on every record up to `sequence`.
    pub chain: Hash,
}

struct SegmentStart {
    number: u64,
    /// The sequence number of the last record in earlier segments.
    previous_sequence: u64,
}

struct OpenSegment {
    path: PathBuf,
    file: File,
    offset: u64,
    allocated_bytes: u64,
    last_frame: Option<FrameStart>,
}

/// The offset and the first sector of a written frame.
type FrameStart = (u64, [u8; SECTOR_BYTES]);

impl OpenSegment {
    fn open(directory: &Path, number: u64, offset: u64) -> Result<Self, StorageError> {
        let path = get_segment_path(directory, number);
        let file = open_for_writing(&path)?;
        let allocated_bytes = file.metadata().with_path(&path)?.len();
        Ok(Self { path, file, offset, allocated_bytes, last_frame: None })
    }

    /// Durably rewrites the segment with its scanned `contents`, and continues after `last_frame`.
    ///
    /// That frame may be only in the page cache. If its fsync failed, the pages are marked clean,
    /// so another fsync alone would not write them. But it may also be acknowledged, and then a
    /// torn rewrite in place would lose it.
    fn resume(
        directory: &Path,
        number: u64,
        mut contents: Vec<u8>,
        last_frame: Range<usize>,
    ) -> Result<Self, StorageError> {
        let offset = last_frame.end.next_multiple_of(BLOCK_BYTES);
        contents.resize(contents.len().max(offset), 0);
        replace_file(
            &get_segment_path(directory, number),
            &directory.join("resume.tmp"),
            &contents,
        )?;
        let sector = contents[last_frame.start..].first_chunk().expect("a frame fills a sector");
        let last_frame = Some((last_frame.start as u64, *sector));
        Ok(Self { last_frame, ..Self::open(directory, number, offset as u64)? })
    }

    fn write_frame(&mut self, frame: &[u8]) -> Result<(), StorageError> {
        self.file.write_all_at(frame, self.offset).with_path(&self.path)?;
        self.file.sync_data().with_path(&self.path)?;
        let start = (self.offset, *frame.first_chunk().expect("a frame fills whole sectors"));
        self.offset += frame.len() as u64;
        let previous = self.last_frame.replace(start);
        self.verify_frames(previous.iter().chain([&start]))
    }

    /// Fails unless the file at `path` holds `frames`. If a backup were restored under a running
    /// process, it would otherwise go on acknowledging records that no restart can read.
    fn verify_frames<'a>(
        &self,
        frames: impl IntoIterator<Item = &'a FrameStart>,
    ) -> Result<(), StorageError> {
        let file = File::open(&self.path).with_path(&self.path)?;
        disable_access_time(&file);
        let mut sector = [0; SECTOR_BYTES];
        for (offset, expected) in frames {
            file.read_exact_at(&mut sector, *offset).with_path(&self.path)?;
            if sector != *expected {
                let reason =
                    format!("the frame at offset {offset} was replaced while the WAL was open");
                return Err(io::Error::other(reason)).with_path(&self.path);
            }
        }
        Ok(())
    }
}

/// The single writer of a WAL directory.
pub struct Wal {
    directory: PathBuf,
    wal_id: WalId,
    position: WalPosition,
    segments: VecDeque<SegmentStart>,
    current: OpenSegment,
    allocator: Allocator,
    pending_body: Vec<u8>,
    pending_count: u64,
    frame_buffer: Vec<u8>,
    has_failed: bool,
}

impl Wal {
    /// Durably creates an empty WAL for [`Self::open`]. Fails if `directory` already holds one.
    pub fn create(directory: &Path) -> Result<(), StorageError> {
        fs::create_dir_all(directory).with_path(directory)?;
        if !list_numbered_files(directory, EXTENSION)?.is_empty() {
            return Err(io::ErrorKind::AlreadyExists.into()).with_path(directory);
        }
        let previous = WalPosition::default();
        let header =
            FrameHeader { wal_id: rand::random(), previous, record_count: 0, body_bytes: 0 };
        let mut frame = Vec::new();
        encode_frame(&header, &[], &mut frame);
        OpenSegment::open(directory, 0, 0)?.write_frame(&frame)?;
        sync_path(directory)?;
        sync_parent_directory(directory)
    }

    /// Opens a WAL and returns its records, all of which are durable. A torn last frame is
    /// discarded. A missing WAL, or damage before the last frame, is [`StorageError::Corrupt`].
    pub fn open(directory: &Path) -> Result<(Self, WalReplay), StorageError> {
        discard::check_marker(directory)?;
        let numbers = list_numbered_files(directory, EXTENSION)?;
        let scan = replay::scan_segments(directory, &numbers)?;
        let current_number = scan.segments.back().expect("a scan finds at least one frame").number;
        let current =
            OpenSegment::resume(directory, current_number, scan.last_segment, scan.last_frame)?;
        let spare_numbers = &numbers[numbers.partition_point(|&number| number <= current_number)..];
        let wal = Self {
            directory: directory.to_owned(),
            wal_id: scan.wal_id,
            position: scan.position,
            segments: scan.segments,
            current,
            allocator: Allocator::start(directory, spare_numbers, numbers[numbers.len() - 1] + 1)?,
            pending_body: Vec::new(),
            pending_count: 0,
            frame_buffer: Vec::new(),
            has_failed: false,
        };
        Ok((wal, scan.replay))
    }

    /// Buffers a record until the next [`Self::sync`], and returns its sequence number.
    pub fn append(&mut self, payload: &[u8]) -> u64 {
        payload.serialize(&mut self.pending_body).expect("a payload is shorter than 4 GiB");
        self.pending_count += 1;
        self.position.sequence + self.pending_count
    }

    /// Makes all appended records durable, atomically: a crash keeps all of them or none.
    /// After an error the node must stop; every later call fails too.
    pub fn sync(&mut self) -> Result<WalPosition, StorageError> {
        if self.has_failed {
            return Err(io::Error::other("an earlier WAL write failed")).with_path(&self.directory);
        }
        if self.pending_count > 0 {
            self.write_pending().inspect_err(|_| self.has_failed = true)?;
        }
        Ok(self.position)
    }

    /// Returns the position after the latest fsync.
    pub fn position(&self) -> WalPosition {
        self.position
    }

    /// Returns the number of segments that hold records.
    pub fn segment_count(&self) -> usize {
        self.segments.len()
    }

    /// Removes, in the background, each segment but the last whose records are all below
    /// `sequence`. A later replay may therefore still start below `sequence`.
    pub fn remove_segments_below(&mut self, sequence: u64) {
        while self.segments.get(1).is_some_and(|next| next.previous_sequence < sequence) {
            self.allocator.release_segment(self.segments[0].number);
            self.segments.pop_front();
        }
    }

    fn write_pending(&mut self) -> Result<(), StorageError> {
        let header = FrameHeader {
            wal_id: self.wal_id,
            previous: self.position,
            record_count: self.pending_count,
            body_bytes: self.pending_body.len() as u64,
        };
        let position = encode_frame(&header, &self.pending_body, &mut self.frame_buffer);
        if self.current.offset + self.frame_buffer.len() as u64 > self.current.allocated_bytes
            && let Some(number) = self.allocator.take_spare()?
        {
            self.current.verify_frames(&self.current.last_frame)?;
            self.current = OpenSegment::open(&self.directory, number, 0)?;
            self.segments
                .push_back(SegmentStart { number, previous_sequence: self.position.sequence });
        }
        self.current.write_frame(&self.frame_buffer)?;
        self.position = position;
        self.pending_body.clear();
        self.pending_count = 0;
        Ok(())
    }
}

fn get_segment_path(directory: &Path, number: u64) -> PathBuf {
    directory.join(format_file_name(number, EXTENSION))
}
