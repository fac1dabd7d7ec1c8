//! Tests of the store on real files.

mod cache;
mod checkpoint;
mod corruption;
mod migration;
mod patches;
pub(super) mod power_loss;
mod relocation;

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use freshledger_merkle::state::{KEY_MAX, KEY_MIN, Key, StateTree};
use tempfile::TempDir;

use super::{PageCache, StateStore};

fn make_key(index: u32) -> Key {
    let mut key = [index as u8; 66];
    key[..4].copy_from_slice(&index.wrapping_mul(0x9e37_79b1).to_be_bytes());
    key
}

/// Returns `tree` with the value of each key in `indexes` filled with `fill_byte`.
fn write_records(tree: &StateTree, indexes: Range<u32>, fill_byte: u8) -> StateTree {
    let mut editor = tree.edit();
    indexes.for_each(|index| editor.insert(make_key(index), &[fill_byte; 46]).unwrap());
    editor.finish()
}

fn read_all_records(tree: &StateTree) -> Vec<(Key, Bytes)> {
    tree.scan(&KEY_MIN, &KEY_MAX, usize::MAX).unwrap()
}

fn count_encoded_bytes(tree: &StateTree) -> u64 {
    let pages = tree.list_pages(&KEY_MIN, usize::MAX);
    pages.iter().map(|page| u64::from(page.summary().encoded_bytes)).sum()
}

/// Returns the 512-byte blocks of `path` outside its holes. `st_blocks` also counts the file system's
/// index of the file, whose size depends on the fragmentation of the volume.
#[cfg(target_os = "linux")]
fn count_data_blocks(path: &Path) -> u64 {
    use rustix::fs::{SeekFrom, seek};
    let (file, mut end, mut data_bytes) = (std::fs::File::open(path).unwrap(), 0, 0);
    loop {
        let start = match seek(&file, SeekFrom::Data(end)) {
            Err(rustix::io::Errno::NXIO) => break,
            result => result.unwrap(),
        };
        end = seek(&file, SeekFrom::Hole(start)).unwrap();
        data_bytes += end - start;
    }
    // A range that is allocated but unwritten can look like a hole.
    let allocated_bytes = rustix::fs::fstat(&file).unwrap().st_blocks as u64 * 512;
    assert!(allocated_bytes <= data_bytes + (64 << 10), "{allocated_bytes} for {data_bytes}");
    data_bytes / 512
}

fn create_store(budget_bytes: u64) -> (TempDir, Arc<PageCache>, StateStore, StateTree) {
    let (directory, cache) = (tempfile::tempdir().unwrap(), PageCache::new(budget_bytes));
    let (store, tree) = StateStore::create(directory.path(), &cache, b"created").unwrap();
    (directory, cache, store, tree)
}

fn assert_recovers(directory: &Path, expected_tree: &StateTree, expected_metadata: &[u8]) {
    let (_, tree, metadata) = StateStore::open(directory, &PageCache::new(0)).unwrap();
    assert_eq!(metadata, expected_metadata);
    assert_eq!(tree.root(), expected_tree.root());
    assert_eq!(tree.record_count(), expected_tree.record_count());
    assert!(read_all_records(&tree) == read_all_records(expected_tree));
}
