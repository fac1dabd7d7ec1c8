//! Stores of format versions 1 and 2, whose pages are plain.

use std::fs;

use freshledger_merkle::state::{PAGE_BYTES, PageFormat, Prefix, increment_key};

use super::power_loss::{capture_crash_images, restore_image};
use super::*;
use crate::StorageError;
use crate::file::FileFormat;

const PLAIN_CHECKPOINT: FileFormat = FileFormat { magic: *b"FLSTCKPT", version: 1 };

/// Writes the files of the released format, independently of the store. The records of `tree` with
/// the same first byte form a page.
fn write_plain_store(directory: &Path, tree: &StateTree) {
    let mut file = FileFormat { magic: *b"FLSTPAGE", version: 1 }.encode_header();
    let mut index = FileFormat { magic: *b"FLSTINDX", version: 1 }.encode_header();
    let records = read_all_records(tree);
    let pages = Vec::from_iter(records.chunk_by(|left, right| left.0[0] == right.0[0]));
    index.extend(borsh::to_vec(&(0_u32, pages.len() as u32)).unwrap());
    for (page, slot) in pages.iter().zip(1_u32..) {
        let (mut bytes, mut editor) = (vec![page.len() as u8], StateTree::new().edit());
        for (position, (key, value)) in page.iter().enumerate() {
            let shares_byte =
                |&index: &usize| position > 0 && page[position - 1].0[index] == key[index];
            let shared_length = (0..66).take_while(shares_byte).count();
            let end = key.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1);
            let suffix = &key[shared_length..end.max(shared_length)];
            bytes.extend([shared_length as u8, suffix.len() as u8]);
            bytes.extend([&(value.len() as u16).to_le_bytes()[..], suffix, value].concat());
            editor.insert(*key, value).unwrap();
        }
        assert!(bytes.len() <= PAGE_BYTES);
        let prefix = Prefix::from_common_bits(&page[0].0, &page[page.len() - 1].0);
        let sizes = [page.len() as u16, bytes.len() as u16, prefix.bit_count()];
        index.extend(borsh::to_vec(&(slot, editor.finish().root(), sizes)).unwrap());
        index.extend(prefix.as_bytes());
        file.resize(slot as usize * PAGE_BYTES, 0);
        file.extend(bytes);
    }
    file.resize(file.len().next_multiple_of(PAGE_BYTES), 0);
    fs::write(directory.join("pages"), file).unwrap();
    fs::write(directory.join("000000000000.index"), &index).unwrap();
    let committed = (0_u64, index.len() as u64, crc32fast::hash(&index), pages.len() as u64, 0_u64);
    let record = (tree.root(), committed, b"plain".to_vec());
    PLAIN_CHECKPOINT.write_record(&directory.join("checkpoint"), &record).unwrap();
}

fn create_plain_store(record_count: u32) -> (TempDir, StateTree) {
    let directory = tempfile::tempdir().unwrap();
    let expected = write_records(&StateTree::new(), 0..record_count, 1);
    write_plain_store(directory.path(), &expected);
    (directory, expected)
}

fn count_plain_pages(tree: &StateTree) -> usize {
    let pages = tree.list_pages(&KEY_MIN, usize::MAX);
    pages.iter().filter(|page| page.summary().format == PageFormat::Plain).count()
}

fn pack_range(tree: &StateTree, first: &Key, last: &Key) -> StateTree {
    let mut editor = tree.edit();
    editor.pack_plain_pages(first, last).unwrap();
    editor.finish()
}

#[test]
fn migration_beside_writes_resumes_after_a_power_loss_at_any_step() {
    let (directory, mut expected) = create_plain_store(1500);
    let (mut store, mut tree, _) = StateStore::open(directory.path(), &PageCache::new(0)).unwrap();
    assert_eq!(count_plain_pages(&tree), 256);
    let mut next_key = Some(KEY_MIN);
    for round in 0..4 {
        let (first, mut last) = (next_key.unwrap(), KEY_MAX);
        last[0] = round * 64 + 63;
        next_key = increment_key(&last);
        let (old_expected, old_count) = (expected.clone(), count_plain_pages(&tree));
        let indexes = 1498 + u32::from(round)..1503;
        expected = write_records(&expected, indexes.clone(), round);
        tree = write_records(&pack_range(&tree, &first, &last), indexes, round);
        let images = capture_crash_images(directory.path(), || {
            store.save_checkpoint(&tree, b"plain").unwrap();
        });
        for (image, is_committed) in images {
            let (expected, plain_count) = match is_committed {
                true => (&expected, count_plain_pages(&tree)),
                false => (&old_expected, old_count),
            };
            let copy = restore_image(image);
            assert_recovers(copy.path(), expected, b"plain");
            let (mut store, tree, _) = StateStore::open(copy.path(), &PageCache::new(0)).unwrap();
            assert_eq!(count_plain_pages(&tree), plain_count);
            store.save_checkpoint(&pack_range(&tree, &KEY_MIN, &KEY_MAX), b"packed").unwrap();
            assert_recovers(copy.path(), expected, b"packed");
        }
    }
    assert_eq!(count_plain_pages(&tree), 0);
    let [actual_count, expected_count] =
        [&tree, &expected].map(|tree| tree.list_pages(&KEY_MIN, usize::MAX).len());
    assert!(actual_count <= expected_count * 11 / 10, "{actual_count} pages were not merged");
}

#[cfg(target_os = "linux")]
#[test]
fn space_of_plain_pages_is_released_even_in_short_runs() {
    let (directory, expected) = create_plain_store(1500);
    let count_blocks = || count_data_blocks(&directory.path().join("pages"));
    let plain_block_count = count_blocks();
    let (mut store, tree, _) = StateStore::open(directory.path(), &PageCache::new(0)).unwrap();
    // These pages stand for the new ones that a long migration scatters over the file.
    let _retained = Vec::from_iter(tree.list_pages(&KEY_MIN, usize::MAX).into_iter().step_by(12));
    store.save_checkpoint(&pack_range(&tree, &KEY_MIN, &KEY_MAX), b"").unwrap();
    drop(tree);
    (0..2).for_each(|_| store.release_free_space());
    assert!(count_blocks() < plain_block_count / 2, "{} of {plain_block_count}", count_blocks());
    assert_recovers(directory.path(), &expected, b"");
}

#[test]
fn released_reader_accepts_the_store_until_its_first_checkpoint_and_then_refuses_it() {
    let (directory, _) = create_plain_store(100);
    let path = directory.path().join("checkpoint");
    let plain_checkpoint = fs::read(&path).unwrap();
    let (mut store, tree, _) = StateStore::open(directory.path(), &PageCache::new(0)).unwrap();
    assert_eq!(store.scrub_startup_files().unwrap(), 0);
    assert_eq!(fs::read(&path).unwrap(), plain_checkpoint);
    store.save_checkpoint(&tree, b"").unwrap();
    assert_eq!(store.scrub_startup_files().unwrap(), 0);
    let result = PLAIN_CHECKPOINT.read_record::<()>(&path);
    assert!(matches!(result, Err(StorageError::UnsupportedVersion { version: 3, .. })));
}

#[test]
fn plain_pages_that_grow_when_packed_are_repaired_and_split() {
    let (directory, expected) = create_plain_store(8600);
    let path = directory.path().join("pages");
    let intact = fs::read(&path).unwrap();
    let (mut store, tree, _) = StateStore::open(directory.path(), &PageCache::new(0)).unwrap();
    let mut damaged = intact.clone();
    damaged[PAGE_BYTES..].chunks_mut(PAGE_BYTES).for_each(|slot| slot[100] ^= 1);
    fs::write(&path, damaged).unwrap();
    for page in tree.list_pages(&KEY_MIN, usize::MAX) {
        assert!(page.verify_stored_copy().is_err());
        let prefix = page.summary().prefix;
        let records = expected.scan(prefix.first_key(), &prefix.last_key(), usize::MAX).unwrap();
        let records = records.iter().map(|(key, value)| (key, &value[..]));
        assert!(store.repair_page(&page, records).unwrap());
    }
    assert!(fs::read(&path).unwrap() == intact);
    let packed = pack_range(&tree, &KEY_MIN, &KEY_MAX);
    assert!(packed.list_pages(&KEY_MIN, usize::MAX).len() > 256);
    store.save_checkpoint(&packed, b"").unwrap();
    assert_recovers(directory.path(), &expected, b"");
}
