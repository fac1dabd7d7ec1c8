//! Unchanged pages that move out of sparse extents.

use std::collections::HashSet;

use freshledger_merkle::state::PageLocation;

use super::power_loss::{capture_crash_images, restore_image};
use super::*;
use crate::state::slot_allocator::{EXTENT_BYTES, EXTENT_SLOT_COUNT};

const RECORD_COUNT: u32 = 6000;

/// Each change is too long for a patch, and the sizes of the pages are uneven.
fn write_long_values(tree: &StateTree, indexes: Range<u32>, fill_byte: u8) -> StateTree {
    let mut editor = tree.edit();
    for index in indexes {
        editor.insert(make_key(index), &vec![fill_byte; 260 + index as usize % 100]).unwrap();
    }
    editor.finish()
}

fn edit_round(tree: &StateTree, round: u32) -> StateTree {
    write_long_values(tree, round * 40..(round + 1) * 40, 2)
}

fn list_locations(tree: &StateTree) -> Vec<Option<PageLocation>> {
    tree.list_pages(&KEY_MIN, usize::MAX).iter().map(|page| page.location()).collect()
}

#[test]
fn file_stays_near_the_size_of_its_pages() {
    for budget_bytes in [0, u64::MAX] {
        let (directory, _cache, mut store, tree) = create_store(budget_bytes);
        let mut tree = write_long_values(&tree, 0..RECORD_COUNT, 1);
        for round in 0..30 {
            tree = edit_round(&tree, round);
            store.save_checkpoint(&tree, b"").unwrap();
        }
        let file_bytes = directory.path().join("pages").metadata().unwrap().len();
        let page_bytes = count_encoded_bytes(&tree);
        let slots = list_locations(&tree).into_iter().flatten().map(|location| location.slot);
        let extents = HashSet::<u32>::from_iter(slots.map(|slot| slot / EXTENT_SLOT_COUNT));
        let used_bytes = (extents.len() * EXTENT_BYTES) as u64;
        assert!(used_bytes < page_bytes * 5 / 4, "{used_bytes} bytes hold {page_bytes}");
        // The file also has the extents that the last checkpoint freed.
        assert!(file_bytes < page_bytes * 3 / 2, "{file_bytes} bytes hold {page_bytes}");
        assert_recovers(directory.path(), &tree, b"");
    }
}

#[test]
fn relocation_survives_a_power_loss_at_any_step() {
    let (directory, _cache, mut store, tree) = create_store(0);
    let mut expected = write_long_values(&StateTree::new(), 0..1500, 1);
    let mut tree = write_long_values(&tree, 0..1500, 1);
    store.save_checkpoint(&tree, b"").unwrap();
    for round in 0..4 {
        let old_expected = expected.clone();
        (tree, expected) = (edit_round(&tree, round), edit_round(&expected, round));
        let old_locations = list_locations(&tree);
        let images =
            capture_crash_images(directory.path(), || store.save_checkpoint(&tree, b"").unwrap());
        let mut locations = old_locations.into_iter().zip(list_locations(&tree));
        assert!(locations.any(|(old, new)| old.is_some() && old != new), "no page was relocated");
        for (image, is_committed) in images {
            let expected = if is_committed { &expected } else { &old_expected };
            assert_recovers(restore_image(image).path(), expected, b"");
        }
    }
}

#[test]
fn checkpoint_succeeds_after_a_relocation_whose_index_was_not_written() {
    let (directory, _cache, mut store, tree) = create_store(0);
    let old_tree = write_long_values(&tree, 0..1500, 1);
    store.save_checkpoint(&old_tree, b"old").unwrap();
    let (tree, index_path) =
        (edit_round(&old_tree, 0), directory.path().join("000000000000.index"));
    let moved_path = directory.path().join("moved");
    std::fs::rename(&index_path, &moved_path).unwrap();
    std::fs::create_dir(&index_path).unwrap();
    assert!(store.save_checkpoint(&tree, b"failed").is_err());
    std::fs::remove_dir(&index_path).unwrap();
    std::fs::rename(&moved_path, &index_path).unwrap();
    let tree = edit_round(&tree, 1);
    store.write_dirty_pages(&tree).unwrap();
    assert_recovers(directory.path(), &old_tree, b"old");
    store.save_checkpoint(&tree, b"new").unwrap();
    assert_recovers(directory.path(), &tree, b"new");
}

#[test]
fn failed_commit_keeps_the_copies_that_its_index_lists() {
    let (directory, _cache, mut store, tree) = create_store(0);
    let tree = write_long_values(&tree, 0..1500, 1);
    store.save_checkpoint(&tree, b"").unwrap();
    std::fs::create_dir(directory.path().join("checkpoint.tmp")).unwrap();
    assert!(store.save_checkpoint(&edit_round(&tree, 0), b"").is_err());
    let expected = std::fs::read(directory.path().join("pages")).unwrap();
    (0..2).for_each(|_| store.release_free_space());
    assert!(std::fs::read(directory.path().join("pages")).unwrap() == expected);
}
