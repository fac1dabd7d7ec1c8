//! Checkpoints, slot reuse and concurrent use.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use parking_lot::Mutex;

use super::*;

fn measure_directory_bytes(directory: &Path) -> u64 {
    fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().metadata().unwrap().len()).sum()
}

#[test]
fn checkpoint_writes_only_changed_pages() {
    let (directory, cache, mut store, tree) = create_store(0);
    assert_recovers(directory.path(), &tree, b"created");
    let tree = write_records(&tree, 0..10_000, 1);
    store.save_checkpoint(&tree, b"first").unwrap();
    let written_bytes = cache.get_statistics().written_bytes;
    let tree = write_records(&tree, 7..8, 2);
    store.save_checkpoint(&tree, b"second").unwrap();
    assert!(cache.get_statistics().written_bytes - written_bytes < 4096 + 200);
    assert_recovers(directory.path(), &tree, b"second");
}

#[test]
fn disk_use_is_bounded_across_checkpoints_and_restarts() {
    let (directory, cache, mut store, mut tree) = create_store(0);
    let mut sizes = Vec::new();
    for round in 0..24 {
        tree = write_records(&tree, 0..2000, round);
        store.save_checkpoint(&tree, &[round]).unwrap();
        sizes.push(measure_directory_bytes(directory.path()));
        if round % 5 == 0 {
            (store, tree, _) = StateStore::open(directory.path(), &cache).unwrap();
        }
    }
    assert_eq!(sizes[..4].iter().max(), sizes.iter().max());
    assert_recovers(directory.path(), &tree, &[23]);
}

#[test]
fn old_version_keeps_its_slots() {
    let (_directory, _cache, mut store, tree) = create_store(0);
    let old_tree = write_records(&tree, 0..2000, 0);
    let expected = read_all_records(&old_tree);
    store.save_checkpoint(&old_tree, b"").unwrap();
    for round in 1..5 {
        store.save_checkpoint(&write_records(&old_tree, 0..2000, round), b"").unwrap();
    }
    assert!(read_all_records(&old_tree) == expected);
}

#[test]
fn unrelated_tree_is_built_in_bounded_memory_and_installed() {
    let budget_bytes = 256 << 10;
    let (directory, cache, mut store, tree) = create_store(budget_bytes);
    store.save_checkpoint(&write_records(&tree, 0..2000, 1), b"old").unwrap();
    let source_tree = write_records(&StateTree::new(), 1000..21_000, 2);
    let mut snapshot = StateTree::new();
    for chunk in read_all_records(&source_tree).chunks(1000) {
        let mut editor = snapshot.edit();
        chunk.iter().for_each(|(key, value)| editor.insert(*key, value).unwrap());
        snapshot = editor.finish();
        store.write_dirty_pages(&snapshot).unwrap();
        let statistics = cache.get_statistics();
        assert!(statistics.resident_bytes <= budget_bytes && statistics.dirty_bytes == 0);
    }
    assert_recovers(directory.path(), &write_records(&tree, 0..2000, 1), b"old");
    store.save_checkpoint(&snapshot, b"new").unwrap();
    assert_recovers(directory.path(), &source_tree, b"new");
}

#[test]
fn create_replaces_a_store_whose_versions_are_still_read() {
    let (directory, cache, mut store, tree) = create_store(0);
    let old_tree = write_records(&tree, 0..2000, 1);
    store.save_checkpoint(&old_tree, b"old").unwrap();
    let (mut store, tree) = StateStore::create(directory.path(), &cache, b"empty").unwrap();
    assert_recovers(directory.path(), &tree, b"empty");
    store.save_checkpoint(&write_records(&tree, 0..2000, 2), b"new").unwrap();
    assert_eq!(read_all_records(&old_tree).len(), 2000);
}

#[test]
#[should_panic(expected = "tree belongs to another store")]
fn tree_of_another_store_is_refused() {
    let (_directory, _cache, mut store, tree) = create_store(0);
    let tree = write_records(&tree, 0..10, 1);
    store.write_dirty_pages(&tree).unwrap();
    create_store(0).2.save_checkpoint(&tree, b"").unwrap();
}

#[test]
fn readers_and_checkpoints_run_beside_the_editor() {
    let (directory, cache, mut store, tree) = create_store(64 << 10);
    let newest = Mutex::new(write_records(&tree, 0..3000, 0));
    let get_newest = || newest.lock().clone();
    let is_finished = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            for round in (0_u32..).take_while(|_| !is_finished.load(Relaxed)) {
                let start = round % 599 * 5;
                let tree = write_records(&get_newest(), start..start + 5, round as u8);
                *newest.lock() = tree;
            }
        });
        for _ in 0..2 {
            scope.spawn(|| {
                while !is_finished.load(Relaxed) {
                    assert_eq!(read_all_records(&get_newest()).len(), 3000);
                }
            });
        }
        let result = (0..30).try_for_each(|_| store.save_checkpoint(&get_newest(), b""));
        is_finished.store(true, Relaxed);
        result.unwrap();
    });
    store.save_checkpoint(&get_newest(), b"last").unwrap();
    assert_recovers(directory.path(), &get_newest(), b"last");
    drop((store, newest));
    let statistics = cache.get_statistics();
    assert_eq!((statistics.resident_bytes, statistics.dirty_bytes), (0, 0));
}

#[cfg(target_os = "linux")]
#[test]
fn space_of_a_replaced_tree_is_released_once_no_version_uses_it() {
    let (directory, _, mut store, empty) = create_store(0);
    let count_blocks = || count_data_blocks(&directory.path().join("pages"));
    let old = write_records(&empty, 0..20_000, 1);
    store.save_checkpoint(&old, b"old").unwrap();
    let tree_block_count = count_blocks();
    let mut tree = write_records(&StateTree::new(), 0..20_000, 2);
    store.save_checkpoint(&tree, b"new").unwrap();
    (0..2).for_each(|_| store.release_free_space());
    assert_eq!(read_all_records(&old).len(), 20_000);
    drop(old);

    for start in (0..1000).step_by(50) {
        store.release_free_space();
        tree = write_records(&tree, start..start + 50, 3);
        store.save_checkpoint(&tree, b"changed").unwrap();
        assert!(count_blocks() < tree_block_count * 5 / 4);
    }
    assert_recovers(directory.path(), &tree, b"changed");
}
