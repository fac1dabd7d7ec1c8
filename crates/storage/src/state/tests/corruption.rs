//! Damaged files, and page repair.

use std::fs;

use freshledger_merkle::state::{PAGE_BYTES, PageError};

use super::*;
use crate::StorageError;
use crate::file::HEADER_BYTES;
use crate::state::store::{CHECKPOINT_FILE_NAME, PAGE_FILE_NAME};

fn assert_open_reports_corruption(directory: &Path) {
    let result = StateStore::open(directory, &PageCache::new(0));
    assert!(matches!(result, Err(StorageError::Corrupt { .. })));
}

fn flip_bit(path: &Path, offset: usize) {
    use std::os::unix::fs::FileExt;
    let file = fs::File::options().read(true).write(true).open(path).unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset as u64).unwrap();
    file.write_all_at(&[byte[0] ^ 1], offset as u64).unwrap();
}

#[test]
fn open_detects_flipped_truncated_and_missing_files() {
    let (directory, _cache, mut store, tree) = create_store(0);
    let tree = write_records(&tree, 0..100, 1);
    store.save_checkpoint(&tree, b"metadata").unwrap();
    // With this copy, `open` would repair the start of the index.
    fs::remove_file(directory.path().join("index.tail")).unwrap();
    let entries = fs::read_dir(directory.path()).unwrap();
    for path in Vec::from_iter(entries.map(|entry| entry.unwrap().path())) {
        let bytes = fs::read(&path).unwrap();
        for offset in 0..if path.ends_with(PAGE_FILE_NAME) { HEADER_BYTES } else { bytes.len() } {
            flip_bit(&path, offset);
            assert_open_reports_corruption(directory.path());
            flip_bit(&path, offset);
        }
        for length in [0, bytes.len() / 2, bytes.len() - 1] {
            fs::write(&path, &bytes[..length]).unwrap();
            assert_open_reports_corruption(directory.path());
        }
        fs::remove_file(&path).unwrap();
        assert_open_reports_corruption(directory.path());
        fs::write(&path, bytes).unwrap();
    }
    assert_recovers(directory.path(), &write_records(&StateTree::new(), 0..100, 1), b"metadata");
}

#[test]
fn open_compares_the_page_index_with_the_checkpoint_root() {
    let (directory, _cache, mut store, tree) = create_store(0);
    store.save_checkpoint(&write_records(&tree, 0..100, 1), b"").unwrap();
    let path = directory.path().join(CHECKPOINT_FILE_NAME);
    let mut bytes = fs::read(&path).unwrap();
    bytes[HEADER_BYTES] ^= 1;
    bytes.truncate(bytes.len() - crate::file::CHECKSUM_BYTES);
    crate::file::append_checksum(&mut bytes, HEADER_BYTES, 0);
    fs::write(&path, bytes).unwrap();
    let error = StateStore::open(directory.path(), &PageCache::new(0)).err().unwrap();
    assert!(error.to_string().contains("another root hash"), "{error}");
}

#[test]
fn corrupt_page_is_repaired_only_from_its_own_records() {
    let (directory, _cache, mut store, tree) = create_store(u64::MAX);
    let tree = write_records(&tree, 0..1000, 1);
    store.save_checkpoint(&tree, b"").unwrap();
    let page = &tree.list_pages(&make_key(5), 1)[0];
    let (slot, prefix) = (page.slot().unwrap(), page.summary().prefix);
    let offset = usize::from(page.location().unwrap().offset);
    let corrupt_page = || {
        flip_bit(&directory.path().join(PAGE_FILE_NAME), slot as usize * PAGE_BYTES + offset + 90);
        assert_eq!(page.verify_stored_copy(), Err(PageError::Corrupt { slot }));
    };
    let repair_from = |peer_tree: &StateTree| {
        let records = peer_tree.scan(prefix.first_key(), &prefix.last_key(), 1000).unwrap();
        store.repair_page(page, records.iter().map(|(key, value)| (key, &value[..]))).unwrap()
    };

    corrupt_page();
    assert!(!create_store(0).2.repair_page(page, []).unwrap());
    assert!(store.repair_page(page, []).unwrap(), "the resident copy is sufficient");
    assert_eq!(page.verify_stored_copy(), Ok(()));

    corrupt_page();
    page.evict().unwrap();
    let peer_tree = write_records(&StateTree::new(), 0..1000, 1);
    assert!(!repair_from(&StateTree::new()));
    assert!(!repair_from(&write_records(&peer_tree, 5..6, 2)));
    assert_eq!(tree.get(&make_key(5)), Err(PageError::Corrupt { slot }));
    assert_eq!(store.list_damaged_pages().len(), 1);
    assert!(repair_from(&peer_tree));
    assert!(store.list_damaged_pages().is_empty());
    assert_recovers(directory.path(), &peer_tree, b"");
}
