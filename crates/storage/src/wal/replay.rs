//! Reads a WAL and distinguishes a torn tail from corruption.
//!
//! A frame is written only after the previous one is durable. So a crash can damage only the last
//! frame, and an intact frame beyond the end of the chain proves that durable data was lost.
//! Corruption of the last frame itself looks like a torn write; the runtime mark detects that.

use std::collections::VecDeque;
use std::ops::Range;
use std::path::Path;

use borsh::BorshDeserialize;
use bytes::Bytes;

use super::frame::{Frame, SECTOR_BYTES, WalId, check_version, decode_frame};
use super::{SegmentStart, WalPosition, get_segment_path};
use crate::StorageError;
use crate::error::WithPath;

/// One appended payload.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WalRecord {
    /// The value that [`super::Wal::append`] returned.
    pub sequence: u64,
    /// The appended bytes.
    pub payload: Bytes,
}

/// The contents of a WAL when it was opened.
#[derive(Debug, Default)]
pub struct WalReplay {
    /// The records of all remaining segments, in order.
    pub records: Vec<WalRecord>,
    positions: Vec<WalPosition>,
}

impl WalReplay {
    /// Returns whether the WAL's hash chain passes through `position`.
    pub fn contains(&self, position: &WalPosition) -> bool {
        self.positions.contains(position)
    }
}

/// The state of a scan over all segments.
#[derive(Default)]
pub(super) struct Scan {
    pub(super) replay: WalReplay,
    pub(super) wal_id: WalId,
    pub(super) position: WalPosition,
    /// The segments that hold frames of the chain. Never empty after a successful scan.
    pub(super) segments: VecDeque<SegmentStart>,
    /// The contents of the last of those segments.
    pub(super) last_segment: Vec<u8>,
    /// The byte range of the last frame in that segment.
    pub(super) last_frame: Range<usize>,
}

pub(super) fn scan_segments(directory: &Path, numbers: &[u64]) -> Result<Scan, StorageError> {
    if numbers.is_empty() {
        return Err(StorageError::corrupt(directory, "it holds no WAL segment"));
    }
    let mut scan = Scan::default();
    for &number in numbers {
        let path = get_segment_path(directory, number);
        let bytes = std::fs::read(&path).with_path(&path)?;
        check_version(&bytes, &path)?;
        if number == numbers[0] {
            let first = decode_frame(&bytes)
                .ok_or_else(|| StorageError::corrupt(&path, "the first frame is invalid"))?;
            (scan.wal_id, scan.position) = (first.header.wal_id, first.header.previous);
            scan.replay.positions.push(scan.position);
        }
        scan.scan_segment(number, &bytes, &path)?;
        if scan.segments.back().is_some_and(|segment| segment.number == number) {
            scan.last_segment = bytes;
        }
    }
    Ok(scan)
}

impl Scan {
    fn scan_segment(&mut self, number: u64, bytes: &[u8], path: &Path) -> Result<(), StorageError> {
        let mut offset = 0;
        while offset < bytes.len() {
            let frame = decode_frame(&bytes[offset..]);
            let Some(frame) = frame.filter(|frame| frame.header.wal_id == self.wal_id) else {
                offset += SECTOR_BYTES;
                continue;
            };
            if frame.header.previous == self.position {
                self.accept_frame(number, &frame, path)?;
                self.last_frame = offset..offset + frame.padded_bytes;
            } else if frame.position.sequence > self.position.sequence {
                let reason = format!(
                    "the hash chain ends at sequence {}, but the frame at offset {offset} has sequence {}",
                    self.position.sequence, frame.position.sequence
                );
                return Err(StorageError::corrupt(path, reason));
            }
            // Any other frame is from before the segment was recycled.
            offset += frame.padded_bytes;
        }
        Ok(())
    }

    fn accept_frame(
        &mut self,
        number: u64,
        frame: &Frame,
        path: &Path,
    ) -> Result<(), StorageError> {
        if self.segments.back().is_none_or(|segment| segment.number != number) {
            self.segments
                .push_back(SegmentStart { number, previous_sequence: self.position.sequence });
        }
        let mut body = frame.body;
        for previous_sequence in self.position.sequence..frame.position.sequence {
            let payload = Vec::<u8>::deserialize(&mut body)
                .map_err(|_| StorageError::corrupt(path, "a record is longer than its frame"))?;
            self.replay
                .records
                .push(WalRecord { sequence: previous_sequence + 1, payload: payload.into() });
        }
        self.position = frame.position;
        self.replay.positions.push(frame.position);
        Ok(())
    }
}
