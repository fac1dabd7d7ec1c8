//! Pages that share a slot, and pages that are stored as a patch.

use std::fs;

use freshledger_merkle::state::{PAGE_BYTES, PageHandle};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::power_loss::{capture_crash_images, restore_image};
use super::*;

const RECORD_COUNT: u32 = 3000;

fn is_patched(page: &PageHandle) -> bool {
    !page.location().unwrap().patch.is_empty()
}

/// Replaces, resizes, adds or removes each of 40 records.
fn edit_randomly(tree: &StateTree, seed: u64) -> StateTree {
    let (mut editor, mut random) = (tree.edit(), SmallRng::seed_from_u64(seed));
    for _ in 0..40 {
        let key = make_key(random.random_range(0..RECORD_COUNT + 300));
        let mut value = vec![1; [46, 46, 40, 50][random.random_range(0..4)]];
        value[0] = random.random();
        match random.random_ratio(1, 5) {
            true => drop(editor.remove(&key).unwrap()),
            false => editor.insert(key, &value).unwrap(),
        }
    }
    editor.finish()
}

/// Values of up to the maximum length make the sizes of pages uneven.
fn insert_long_values(tree: &StateTree, indexes: Range<u32>) -> StateTree {
    let mut editor = tree.edit();
    for index in indexes {
        editor.insert(make_key(index), &vec![1; (index as usize * 37) % 2048]).unwrap();
    }
    editor.finish()
}

#[test]
fn small_changes_write_at_most_ten_times_their_size() {
    let (directory, cache, mut store, tree) = create_store(u64::MAX);
    let mut tree = write_records(&tree, 0..20_000, 1);
    store.save_checkpoint(&tree, b"").unwrap();
    let (initial_bytes, mut changed_bytes) = (cache.get_statistics().written_bytes, 0);
    for round in 0..50 {
        let mut editor = tree.edit();
        for index in round * 100..(round + 1) * 100 {
            let mut value = [1; 46];
            value[0] = 2;
            editor.insert(make_key(index), &value).unwrap();
            changed_bytes += (size_of::<Key>() + value.len()) as u64;
        }
        tree = editor.finish();
        store.save_checkpoint(&tree, b"").unwrap();
    }
    let written_bytes = cache.get_statistics().written_bytes - initial_bytes;
    assert!(written_bytes <= 10 * changed_bytes, "{written_bytes} for {changed_bytes}");
    assert_recovers(directory.path(), &tree, b"");
}

#[test]
fn small_pages_share_slots() {
    let (directory, _cache, mut store, tree) = create_store(0);
    let tree = insert_long_values(&tree, 0..1000);
    store.save_checkpoint(&tree, b"").unwrap();
    let page_count = tree.list_pages(&KEY_MIN, usize::MAX).len();
    let file_bytes = directory.path().join("pages").metadata().unwrap().len() as usize;
    assert!(file_bytes < page_count * PAGE_BYTES * 9 / 10, "{file_bytes} for {page_count} pages");
    assert_recovers(directory.path(), &tree, b"");
}

#[test]
fn patches_of_patches_survive_restarts_and_a_power_loss_at_any_step() {
    let (directory, cache, mut store, tree) = create_store(u64::MAX);
    let mut expected = write_records(&StateTree::new(), 0..RECORD_COUNT, 1);
    let mut tree = write_records(&tree, 0..RECORD_COUNT, 1);
    store.save_checkpoint(&tree, b"").unwrap();
    for round in 0..12 {
        let old_expected = expected.clone();
        (tree, expected) = (edit_randomly(&tree, round), edit_randomly(&expected, round));
        let images = capture_crash_images(directory.path(), || {
            store.write_dirty_pages(&edit_randomly(&tree, !round)).unwrap();
            store.save_checkpoint(&tree, b"").unwrap();
        });
        assert!(tree.list_pages(&KEY_MIN, usize::MAX).iter().any(|page| is_patched(page)));
        for (image, is_committed) in images {
            let expected = if is_committed { &expected } else { &old_expected };
            assert_recovers(restore_image(image).path(), expected, b"");
        }
        if round % 5 == 4 {
            (store, tree, _) = StateStore::open(directory.path(), &cache).unwrap();
        }
    }
}

#[test]
fn every_page_of_a_zeroed_file_is_repaired_in_its_slot() {
    let (directory, _cache, mut store, tree) = create_store(u64::MAX);
    let mut tree = insert_long_values(&write_records(&tree, 0..RECORD_COUNT, 1), 0..60);
    for round in 0..6 {
        tree = edit_randomly(&tree, round);
        store.save_checkpoint(&tree, b"").unwrap();
    }
    let (records, pages) = (read_all_records(&tree), tree.list_pages(&KEY_MIN, usize::MAX));
    assert!(pages.iter().any(|page| is_patched(page)));
    assert!(pages.iter().any(|page| page.location().unwrap().offset > 0));
    let path = directory.path().join("pages");
    let mut bytes = fs::read(&path).unwrap();
    bytes[PAGE_BYTES..].fill(0);
    fs::write(path, bytes).unwrap();
    for page in &pages {
        page.evict().unwrap();
        assert!(page.verify_stored_copy().is_err());
    }
    assert_eq!(store.list_damaged_pages().len(), pages.len());
    for page in &pages {
        let own = records.iter().filter(|(key, _)| page.summary().prefix.locate_key(key).is_eq());
        assert!(store.repair_page(page, own.map(|(key, value)| (key, &value[..]))).unwrap());
    }
    assert_recovers(directory.path(), &tree, b"");
}
