//! The newest segment of each shard for which a node relies on its archive.
//!
//! An outdated copy of an archive has the same identity, and an unmount can expose one. It lacks the
//! segments that were archived after the copy was made, which tells it from the current archive.

use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;

use crate::StorageError;
use crate::file::FileFormat;

const FORMAT: FileFormat = FileFormat { magic: *b"FLDGAWMK", version: 3 };

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Watermark {
    pub(super) shard: u8,
    pub(crate) segment: u64,
    /// The archive held every segment below this one, which spares a start the listing.
    pub(crate) contiguous_count: u64,
}

#[derive(Debug)]
pub(super) struct Watermarks {
    path: PathBuf,
    /// The most recently raised one is last.
    entries: Mutex<Vec<Watermark>>,
}

impl Watermarks {
    /// A missing or corrupt file gives no watermark. A listing of the archive restores them.
    pub(super) fn open(path: PathBuf) -> Result<Self, StorageError> {
        let entries = match FORMAT.read_record(&path) {
            Err(error @ StorageError::Corrupt { .. }) => {
                tracing::warn!(%error, "the node will take its watermarks from its archive");
                None
            }
            result => result?,
        };
        Ok(Self { path, entries: Mutex::new(entries.unwrap_or_default()) })
    }

    pub(super) fn get_path(&self) -> PathBuf {
        self.path.clone()
    }

    pub(super) fn find_watermark(&self, shard: u8) -> Option<Watermark> {
        self.entries.lock().iter().find(|entry| entry.shard == shard).copied()
    }

    /// Returns the most recently raised watermark.
    pub(super) fn get_latest(&self) -> Option<Watermark> {
        self.entries.lock().last().copied()
    }

    pub(super) fn remove_watermark(&self, shard: u8) -> Result<(), StorageError> {
        let mut entries = self.entries.lock();
        if entries.extract_if(.., |entry| entry.shard == shard).count() == 0 {
            return Ok(());
        }
        FORMAT.write_record(&self.path, &*entries)
    }

    /// Durably raises the watermark of `shard` to at least `segment`. `contiguous_count` is from a
    /// listing; without one, the count grows if `segment` is the next one.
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
        FORMAT.write_record(&self.path, &*entries)
    }
}
