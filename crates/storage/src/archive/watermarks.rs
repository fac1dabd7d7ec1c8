//! The newest segment of each shard for which a node relies on its archive.
//!
//! An outdated copy of an archive has the same identity, and an unmount can expose one. It lacks the
//! segments that were archived after the copy was made, which tells it from the current archive.

use std::path::PathBuf;

use parking_lot::Mutex;

use crate::StorageError;
use crate::file::FileFormat;

const FORMAT: FileFormat = FileFormat { magic: *b"FLDGAWMK", version: 3 };

#[derive(Debug)]
pub(super) struct Watermarks {
    path: PathBuf,
    /// Pairs of shard and segment, with the most recently raised one last.
    entries: Mutex<Vec<(u8, u64)>>,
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

    pub(super) fn get_segment(&self, shard: u8) -> Option<u64> {
        self.entries.lock().iter().find(|entry| entry.0 == shard).map(|entry| entry.1)
    }

    /// Returns the shard and segment of the most recently raised watermark.
    pub(super) fn get_latest(&self) -> Option<(u8, u64)> {
        self.entries.lock().last().copied()
    }

    /// Durably raises the watermark of `shard` to `segment`, unless it is at least that high.
    pub(super) fn raise_segment(&self, shard: u8, segment: u64) -> Result<(), StorageError> {
        let mut entries = self.entries.lock();
        if entries.iter().any(|entry| entry.0 == shard && entry.1 >= segment) {
            return Ok(());
        }
        entries.retain(|entry| entry.0 != shard);
        entries.push((shard, segment));
        FORMAT.write_record(&self.path, &*entries)
    }
}
