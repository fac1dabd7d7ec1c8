//! The budget and the eviction policy.

use freshledger_merkle::state::PageAccess;

use super::*;

#[test]
fn hot_page_survives_a_scan_within_the_budget() {
    let budget_bytes = 128 << 10;
    let (_directory, cache, mut store, tree) = create_store(budget_bytes);
    let tree = write_records(&tree, 0..20_000, 1);
    store.save_checkpoint(&tree, b"").unwrap();
    tree.get(&make_key(0)).unwrap();
    for index in 1..2000 {
        assert!(tree.get_with_access(&make_key(0), PageAccess::CachedOnly).unwrap().is_some());
        assert!(tree.get(&make_key(index)).unwrap().is_some());
        assert!(cache.get_statistics().resident_bytes <= budget_bytes);
    }
    let statistics = cache.get_statistics();
    assert!(statistics.miss_count > 1500 && statistics.resident_bytes > budget_bytes / 2);
    assert_eq!(statistics.hit_count + statistics.miss_count, 3999);
}

#[test]
fn lowered_budget_evicts_the_excess_and_cannot_be_raised() {
    let (directory, _cache, mut store, tree) = create_store(0);
    store.save_checkpoint(&write_records(&tree, 0..20_000, 1), b"").unwrap();
    drop(store);
    let cache = PageCache::new(u64::MAX);
    let (_store, tree, _) = StateStore::open(directory.path(), &cache).unwrap();
    (0..100).for_each(|index| _ = tree.get(&make_key(index)).unwrap());
    let budget_bytes = cache.get_statistics().resident_bytes / 2;
    [budget_bytes, u64::MAX].into_iter().for_each(|it| cache.lower_budget(it));
    (100..2_000).for_each(|index| _ = tree.get(&make_key(index)).unwrap());
    assert!((budget_bytes / 2..=budget_bytes).contains(&cache.get_statistics().resident_bytes));
}

#[test]
fn cached_only_access_does_not_try_the_file_while_a_read_is_queued() {
    let (_directory, _cache, mut store, tree) = create_store(u64::MAX);
    let tree = write_records(&tree, 0..10, 1);
    store.save_checkpoint(&tree, b"").unwrap();
    let read_and_evict = || {
        let is_read = tree.get_with_access(&make_key(0), PageAccess::CachedOnly).is_ok();
        tree.list_pages(&KEY_MIN, usize::MAX).iter().for_each(|page| _ = page.evict());
        is_read
    };
    assert!(read_and_evict());
    // Some file systems have no nonblocking reads.
    let (is_file_readable, mut reads) = (read_and_evict(), Vec::new());
    tree.queue_reads([make_key(0)], &mut reads);
    assert!(!read_and_evict());
    reads.pop().unwrap().start_read();
    assert_eq!(read_and_evict(), is_file_readable);
    tree.queue_reads([make_key(0)], &mut reads);
    freshledger_merkle::state::QueuedRead::load_pages(reads);
    assert!(tree.list_pages(&KEY_MIN, usize::MAX).iter().any(|page| page.evict().is_some()));
}

/// Saves 5,000 records with keys of documents, and 20,000 with keys of the grant index.
fn create_indexed_store() -> (TempDir, [Vec<Key>; 2]) {
    let (directory, _cache, mut store, tree) = create_store(0);
    let keys = [([0, 0], 5_000), ([7, 0x81], 20_000)].map(|(prefix, count)| {
        let build_key = |index| {
            let mut key = make_key(index);
            key[..2].copy_from_slice(&prefix);
            key
        };
        Vec::from_iter((0..count).map(build_key))
    });
    let mut editor = tree.edit();
    keys.iter().flatten().for_each(|key| editor.insert(*key, &[1; 40]).unwrap());
    store.save_checkpoint(&editor.finish(), b"").unwrap();
    (directory, keys)
}

#[test]
fn scan_of_the_grant_index_evicts_no_other_page() {
    let (directory, [documents, entries]) = create_indexed_store();
    let (budget_bytes, cache) = (1 << 20, PageCache::new(1 << 20));
    let (_store, tree, _) = StateStore::open(directory.path(), &cache).unwrap();
    let count_misses = |keys: &[Key]| {
        let start_count = cache.get_statistics().miss_count;
        keys.iter().for_each(|key| assert!(tree.get(key).unwrap().is_some()));
        cache.get_statistics().miss_count - start_count
    };
    assert!(count_misses(&documents) > 0 && count_misses(&entries) > 10_000);
    assert_eq!(count_misses(&documents), 0);
    assert!(cache.get_statistics().resident_bytes <= budget_bytes);
}

#[test]
fn grant_index_has_a_warmup_of_its_own() {
    let (directory, keys) = create_indexed_store();
    let cache = PageCache::new(64 << 20);
    let (store, tree, _) = StateStore::open(directory.path(), &cache).unwrap();
    for (mut warmup, keys) in
        [store.start_warmup(), store.start_index_warmup()].into_iter().zip(keys)
    {
        let start_count = cache.get_statistics().miss_count;
        while warmup.load_batch() {}
        let end_count = cache.get_statistics().miss_count;
        keys.iter().for_each(|key| assert!(tree.get(key).unwrap().is_some()));
        assert!(start_count < end_count && end_count == cache.get_statistics().miss_count);
    }
}

#[test]
fn dirty_pages_count_against_the_budget() {
    let budget_bytes = 1 << 20;
    let (_directory, cache, mut store, tree) = create_store(budget_bytes);
    let tree = write_records(&tree, 0..20_000, 1);
    store.save_checkpoint(&tree, b"").unwrap();
    let tree = write_records(&tree, 0..150, 2);
    read_all_records(&tree);
    let statistics = cache.get_statistics();
    assert!(statistics.dirty_bytes > budget_bytes / 4);
    assert!(statistics.resident_bytes + statistics.dirty_bytes <= budget_bytes);
}

#[test]
fn cache_that_never_fills_forgets_dropped_pages() {
    let (_directory, cache, mut store, mut tree) = create_store(u64::MAX);
    for round in 0..20 {
        tree = write_records(&tree, 0..2000, round);
        store.write_dirty_pages(&tree).unwrap();
    }
    assert!(cache.count_queue_entries() < 3 * tree.list_pages(&KEY_MIN, usize::MAX).len());
    assert_eq!(cache.get_statistics().miss_count, 0);
}

#[test]
fn warmup_loads_every_page_that_fits_and_evicts_none() {
    let (directory, _cache, mut store, tree) = create_store(0);
    store.save_checkpoint(&write_records(&tree, 0..50_000, 1), b"").unwrap();
    for (budget_bytes, is_complete) in [(64 << 20, true), (6 << 20, false)] {
        let cache = PageCache::new(budget_bytes);
        let (store, tree, _) = StateStore::open(directory.path(), &cache).unwrap();
        for mut warmup in [store.start_warmup(), store.start_index_warmup()] {
            while warmup.load_batch() {}
        }
        let pages = tree.list_pages(&KEY_MIN, usize::MAX);
        let resident_count = pages.iter().filter_map(|page| page.evict()).count();
        assert_eq!(resident_count as u64, cache.get_statistics().miss_count);
        assert_eq!(resident_count == pages.len(), is_complete);
        assert!(resident_count > pages.len() / 4);
    }
}

#[test]
#[cfg(target_os = "linux")]
fn warmup_leaves_no_second_copy_in_the_kernel_cache() {
    let (directory, _cache, mut store, tree) = create_store(0);
    store.save_checkpoint(&write_records(&tree, 0..50_000, 1), b"").unwrap();
    let file = std::fs::File::open(directory.path().join("pages")).unwrap();
    let read_device_bytes = || {
        let text = std::fs::read_to_string("/proc/thread-self/io").unwrap();
        text.lines()
            .find_map(|line| line.strip_prefix("read_bytes: ")?.parse::<u64>().ok())
            .unwrap()
    };
    // On tmpfs, no read reaches a device.
    let count_uncached_bytes = || {
        let start_bytes = read_device_bytes();
        std::fs::read(directory.path().join("pages")).unwrap();
        read_device_bytes() - start_bytes
    };
    let evict_file = || rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    evict_file();
    let file_bytes = count_uncached_bytes();
    evict_file();
    let (store, _tree, _) = StateStore::open(directory.path(), &PageCache::new(64 << 20)).unwrap();
    let mut warmup = store.start_warmup();
    while warmup.load_batch() {}
    let uncached_bytes = count_uncached_bytes();
    assert!(uncached_bytes >= file_bytes * 3 / 4, "{uncached_bytes} of {file_bytes}");
}
