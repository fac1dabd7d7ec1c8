//! A shard's store that a new generation does not continue from.
//!
//! It may be the only copy if the generation's source fails, so it stays beside the shard's directory until
//! that holds a checkpoint of the generation. A shard has at most one. Each step can be repeated after a crash.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use freshledger_protocol::Epoch;
use freshledger_storage::StorageError;
use freshledger_storage::file::sync_parent_directory;
use freshledger_storage::log::take_previous_segments;

use super::checkpoint_store::{LOG_DIRECTORY, STATE_DIRECTORY};

const EXTENSION_PREFIX: &str = "before-epoch-";

pub(super) struct DiscardedStore {
    pub(super) directory: PathBuf,
    /// The first epoch of the generation, which every successor of this store has reached.
    epoch: Epoch,
    shard_directory: PathBuf,
}

impl DiscardedStore {
    /// Renames the closed store in `shard_directory`, which the generation from `epoch` on discards.
    pub(super) fn create(shard_directory: &Path, epoch: Epoch) -> Result<(), StorageError> {
        let extension = format!("{EXTENSION_PREFIX}{}", epoch.0);
        rename_durably(shard_directory, &shard_directory.with_extension(extension))
    }

    pub(super) fn find(shard_directory: &Path) -> Result<Option<Self>, StorageError> {
        let parent = shard_directory.parent().expect("a shard's directory has a parent");
        let entries = match fs::read_dir(parent).and_then(Iterator::collect::<Result<Vec<_>, _>>) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => {
                result.map_err(|error| StorageError::Io { path: parent.to_owned(), error })?
            }
        };
        let mut directories = entries.into_iter().map(|entry| entry.path());
        Ok(directories.find_map(|directory| {
            let extension = directory.extension()?.to_str()?;
            let epoch = Epoch(extension.strip_prefix(EXTENSION_PREFIX)?.parse().ok()?);
            let shard_directory = shard_directory.to_owned();
            (directory.file_stem() == shard_directory.file_name()).then_some(Self {
                directory,
                epoch,
                shard_directory,
            })
        }))
    }

    /// Returns whether a checkpoint in `epoch` makes this store unnecessary.
    pub(super) fn is_superseded(&self, epoch: Epoch) -> bool {
        epoch >= self.epoch
    }

    /// Deletes this store, except for its leaves, which the shard's log takes over.
    pub(super) fn delete(self) -> Result<(), StorageError> {
        // The process that saved the successor's checkpoint may have been killed before this sync.
        sync_parent_directory(&self.shard_directory.join(STATE_DIRECTORY).join("checkpoint"))?;
        merge_stores(&self.directory, &self.shard_directory)
    }

    /// Puts this closed store in place of the shard's closed one, whose leaves it takes over.
    pub(super) fn reinstate(self) -> Result<(), StorageError> {
        merge_stores(&self.shard_directory, &self.directory)?;
        rename_durably(&self.directory, &self.shard_directory)
    }
}

/// Deletes the store in `source`, after its leaves have become previous segments of that in `target`.
fn merge_stores(source: &Path, target: &Path) -> Result<(), StorageError> {
    take_previous_segments(&source.join(LOG_DIRECTORY), &target.join(LOG_DIRECTORY))?;
    fs::remove_dir_all(source).map_err(|error| StorageError::Io { path: source.into(), error })?;
    sync_parent_directory(source)
}

fn rename_durably(source: &Path, target: &Path) -> Result<(), StorageError> {
    fs::rename(source, target).map_err(|error| StorageError::Io { path: source.into(), error })?;
    sync_parent_directory(target)
}
