//! Reads do not update access times, which would make them wait for the file system's journal.
#![cfg(target_os = "linux")]

use std::fs::{self, File, FileTimes};
use std::path::Path;
use std::time::UNIX_EPOCH;

use freshledger_merkle::log::{EMPTY_ROOT, LeafReader, hash_leaf};
use freshledger_storage::archive::Archive;
use freshledger_storage::log::Log;
use freshledger_storage::state::{PageCache, StateStore};
use freshledger_storage::wal::Wal;

/// Runs `read` after setting an access time that a `relatime` mount would update.
#[track_caller]
fn assert_access_time_unchanged(path: &Path, read: impl FnOnce()) {
    File::open(path).unwrap().set_times(FileTimes::new().set_accessed(UNIX_EPOCH)).unwrap();
    read();
    assert_eq!(fs::metadata(path).unwrap().accessed().unwrap(), UNIX_EPOCH);
}

#[test]
fn a_page_read_keeps_the_access_time() {
    let (directory, cache) = (tempfile::tempdir().unwrap(), PageCache::new(0));
    let (mut store, tree) = StateStore::create(directory.path(), &cache, b"").unwrap();
    let mut editor = tree.edit();
    editor.insert([1; 66], b"value").unwrap();
    store.save_checkpoint(&editor.finish(), b"").unwrap();
    drop(store);
    let (_store, tree, _) = StateStore::open(directory.path(), &cache).unwrap();
    assert_access_time_unchanged(&directory.path().join("pages"), || {
        assert!(tree.get(&[1; 66]).unwrap().is_some());
    });
}

#[test]
fn a_leaf_read_keeps_the_access_time() {
    let (directory, runtime) =
        (tempfile::tempdir().unwrap(), tokio::runtime::Runtime::new().unwrap());
    let archive_directory = directory.path().join("archive");
    let archive = Archive::open_directory(&archive_directory, runtime.handle().clone()).unwrap();
    let log = Log::open(directory.path(), 0, &EMPTY_ROOT, archive).unwrap();
    (0..10_000).for_each(|_| log.append("leaf".into(), hash_leaf(b"leaf")).unwrap());
    log.sync().unwrap();
    assert_access_time_unchanged(&directory.path().join("000000000000.leaves"), || {
        assert_eq!(log.blocking_reader().read_leaves(0, 1, usize::MAX).unwrap(), ["leaf"]);
    });
}

#[test]
fn a_wal_sync_keeps_the_access_time() {
    let directory = tempfile::tempdir().unwrap();
    Wal::create(directory.path()).unwrap();
    // This creates a spare segment, so that the first record starts segment 1.
    drop(Wal::open(directory.path()).unwrap());
    let (mut wal, _) = Wal::open(directory.path()).unwrap();
    assert_access_time_unchanged(&directory.path().join("000000000001.wal"), || {
        wal.append(b"record");
        wal.sync().unwrap();
    });
}
