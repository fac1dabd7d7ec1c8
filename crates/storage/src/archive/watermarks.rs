//! The newest segment of each shard for which a node relies on its archive.
//!
//! An outdated copy of an archive has the same identity, and an unmount can expose one. It lacks the
//! segments that were archived after the copy was made, which tells it from the current archive.
//!
//! A backfill archives older segments after newer ones. So a shard can have a second entry after its
//! watermark, for the older segment that it archived last.

use std::ops::Range;
use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;

use super::Archive;
use crate::StorageError;
use crate::file::FileFormat;

const FORMAT: FileFormat = FileFormat { magic: *b"FLDGAWMK", version: 3 };

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Watermark {
    pub(super) shard: u8,
    pub(crate) segment: u64,
    /// The archive held every segment below this one.
    pub(crate) contiguous_count: u64,
}

#[derive(Debug)]
pub(super) struct Watermarks {
    path: PathBuf,
    /// The most recently raised one is last.
    entries: Mutex<Vec<Watermark>>,
    /// A copy of `entries` whose lock is never held during a write, so that a hung disk blocks no reader.
    reported_entries: Mutex<Vec<Watermark>>,
}

impl Watermarks {
    /// A missing or corrupt file gives no watermark. Verifying the archived segments restores them.
    pub(super) fn open(path: PathBuf) -> Result<Self, StorageError> {
        let entries = match FORMAT.read_record(&path) {
            Err(error @ StorageError::Corrupt { .. }) => {
                tracing::warn!(%error, "the node will take its watermarks from its archive");
                None
            }
            result => result?,
        };
        let entries: Vec<_> = entries.unwrap_or_default();
        Ok(Self { path, reported_entries: entries.clone().into(), entries: entries.into() })
    }

    fn store_entries(&self, entries: &[Watermark]) -> Result<(), StorageError> {
        *self.reported_entries.lock() = entries.to_vec();
        FORMAT.write_record(&self.path, &entries)
    }

    /// Lists segments that the node has verified in its archive, with their shard.
    pub(super) fn list_segments(&self) -> Vec<(u8, Range<u64>)> {
        let list_ranges = |&Watermark { shard, segment, contiguous_count }| {
            let newest = (segment >= contiguous_count).then_some(segment..segment + 1);
            let oldest = (contiguous_count > 0).then_some(0..contiguous_count.min(segment + 1));
            oldest.into_iter().chain(newest).map(move |range| (shard, range))
        };
        self.reported_entries.lock().iter().flat_map(list_ranges).collect()
    }

    pub(super) fn get_path(&self) -> PathBuf {
        self.path.clone()
    }

    pub(super) fn find_watermark(&self, shard: u8) -> Option<Watermark> {
        self.entries.lock().iter().find(|entry| entry.shard == shard).copied()
    }

    /// Returns the entries of `shard`, and the most recent one.
    pub(super) fn list_required(&self, shard: Option<u8>) -> Vec<Watermark> {
        let entries = self.entries.lock();
        let Some((latest, earlier)) = entries.split_last() else { return Vec::new() };
        earlier.iter().filter(|entry| Some(entry.shard) == shard).chain([latest]).copied().collect()
    }

    /// Durably makes `segment` the second entry of `shard`, if it is below that shard's watermark.
    fn record_backfill(&self, shard: u8, segment: u64) -> Result<(), StorageError> {
        let mut entries = self.entries.lock();
        let watermark = entries.iter().find(|entry| entry.shard == shard).copied();
        let Some(watermark) = watermark.filter(|it| segment < it.segment) else { return Ok(()) };
        entries.retain(|entry| entry.shard != shard || *entry == watermark);
        entries.push(Watermark { segment, ..watermark });
        self.store_entries(&entries)
    }

    pub(super) fn remove_watermark(&self, shard: u8) -> Result<(), StorageError> {
        let mut entries = self.entries.lock();
        if entries.extract_if(.., |entry| entry.shard == shard).count() == 0 {
            return Ok(());
        }
        self.store_entries(&entries)
    }

    /// Durably raises the watermark of `shard` to at least `segment`. Without a
    /// `contiguous_count`, the count grows if `segment` is the next one.
    pub(super) fn raise_segment(
        &self,
        shard: u8,
        segment: u64,
        contiguous_count: Option<u64>,
    ) -> Result<(), StorageError> {
        let mut entries = self.entries.lock();
        let index = entries.iter().position(|entry| entry.shard == shard);
        let count = index.map_or(0, |index| entries[index].contiguous_count);
        let contiguous_count = contiguous_count.unwrap_or(count + u64::from(segment == count));
        match index.filter(|&index| entries[index].segment >= segment) {
            Some(_) if contiguous_count == count => return Ok(()),
            Some(index) => entries[index].contiguous_count = contiguous_count,
            None => {
                entries.retain(|entry| entry.shard != shard);
                entries.push(Watermark { shard, segment, contiguous_count });
            }
        }
        self.store_entries(&entries)
    }
}

impl Archive {
    /// Returns whether this is a shard's part of a node's archive, on which the node does not rely.
    pub(crate) fn lacks_watermark(&self) -> bool {
        self.identity.is_some() && self.get_watermark().is_none()
    }

    /// Returns the segments of this shard whose absence marks the archive as outdated.
    pub(crate) fn list_watermark_segments(&self) -> Vec<u64> {
        let entries = self.identity.iter().flat_map(|it| it.watermarks.list_required(self.shard));
        entries.filter(|entry| Some(entry.shard) == self.shard).map(|entry| entry.segment).collect()
    }

    /// Records that the node has archived `segment` of this shard after any newer ones.
    pub(crate) fn record_backfill(&self, segment: u64) -> Result<(), StorageError> {
        let target = self.identity.as_ref().zip(self.shard);
        target
            .map_or(Ok(()), |(identity, shard)| identity.watermarks.record_backfill(shard, segment))
    }
}
