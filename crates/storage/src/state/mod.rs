//! Paged storage and incremental checkpoints for the state tree.
//!
//! `docs/state-storage.md` describes the files and the order in which they are written.

mod cache;
mod page_file;
mod page_index;
mod page_writer;
mod patch;
mod relocation;
mod slot_allocator;
mod store;
#[cfg(test)]
mod tests;
mod warmup;

use std::fs::File;
use std::path::Path;

pub use cache::{CacheStatistics, PageCache};
pub use store::StateStore;
pub use warmup::CacheWarmup;

use crate::StorageError;
use crate::error::WithPath;

/// Every sync of the page file and the page index passes through here, so that the power-loss
/// tests know which writes are durable.
fn sync_file(file: &File, path: &Path) -> Result<(), StorageError> {
    #[cfg(test)]
    tests::power_loss::record_sync(path).with_path(path)?;
    file.sync_data().with_path(path)
}
