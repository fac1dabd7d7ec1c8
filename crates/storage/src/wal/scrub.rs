//! Verifies the segments of an open WAL from another thread than its writer's.

use std::path::PathBuf;

use super::frame::WalId;
use super::replay::scan_segments;
use super::{Wal, get_segment_path};
use crate::StorageError;
use crate::file::evict_cached_pages;

/// The durable records that one segment held when it was listed.
#[derive(Clone, Debug)]
pub struct WalSegment {
    /// The number in the segment's file name.
    pub number: u64,
    directory: PathBuf,
    wal_id: WalId,
    previous_sequence: u64,
    last_sequence: u64,
}

impl WalSegment {
    /// Fails unless a replay would find all of these records. It also fails if the writer has
    /// released the segment meanwhile.
    pub fn verify_records(&self) -> Result<(), StorageError> {
        let path = get_segment_path(&self.directory, self.number);
        evict_cached_pages(&path);
        let scan = scan_segments(&self.directory, &[self.number])?;
        let Self { wal_id, previous_sequence, last_sequence, .. } = *self;
        if scan.wal_id == wal_id
            && scan.segments[0].previous_sequence == previous_sequence
            && scan.position.sequence >= last_sequence
        {
            return Ok(());
        }
        let reason = format!("it lacks records from {} to {last_sequence}", previous_sequence + 1);
        Err(StorageError::corrupt(&path, reason))
    }
}

impl Wal {
    /// Returns the segments that [`Self::open`] would replay now.
    pub fn list_segments(&self) -> Vec<WalSegment> {
        let boundaries = self.segments.iter().skip(1).map(|next| next.previous_sequence);
        let segments = self.segments.iter().zip(boundaries.chain([self.position.sequence]));
        Vec::from_iter(segments.map(|(start, last_sequence)| WalSegment {
            number: start.number,
            directory: self.directory.clone(),
            wal_id: self.wal_id,
            previous_sequence: start.previous_sequence,
            last_sequence,
        }))
    }

    /// Treats segment `number` as full, so that a truncation after the next record can remove it.
    pub fn close_segment(&mut self, number: u64) {
        if self.segments.back().is_some_and(|current| current.number == number) {
            self.current.allocated_bytes = 0;
        }
    }
}
