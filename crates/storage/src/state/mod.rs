//! Paged storage and incremental checkpoints for the state tree.
//!
//! `docs/reference/storage-formats.md` defines the files.
//!
//! A checkpoint runs beside writes and reads, and costs only the pages that changed:
//!
//! 1. Write dirty pages to free *extents* of 8 KiB, which they share, and sync. A page that differs
//!    from its stored bytes by at most 255 bytes, or about four writes, is not written. That
//!    *patch* stays in memory. Up to as many unchanged pages move out of extents that are partly
//!    obsolete.
//! 2. Append a delta with the locations and patches to the index, and sync. Once half of the index
//!    is obsolete, write a new one.
//! 3. Replace `checkpoint` by a rename, and sync the directory.
//!
//! A power loss before step 3 leaves the previous checkpoint intact, because an extent is free only
//! when neither the durable checkpoint nor any version in memory refers to it.
//!
//! A restart reads the index, rebuilds the branches and compares their root with the checkpoint's.
//! The node then serves, while four threads read the page files in order until the cache is full.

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
