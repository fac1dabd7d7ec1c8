//! Power loss and I/O errors at each step of a checkpoint.
//!
//! The model keeps each file's contents as of its last sync. A power loss keeps any subset of the
//! sectors written since then. The checkpoint record is replaced by a rename, so it is atomic.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::{fs, io};

use super::*;
use crate::state::store::CHECKPOINT_FILE_NAME;

const SECTOR_BYTES: usize = 512;

type DirectoryImage = BTreeMap<OsString, Vec<u8>>;

#[derive(Default)]
struct DiskModel {
    synced_files: DirectoryImage,
    /// What a power loss could have left, captured before each sync.
    crash_images: Vec<DirectoryImage>,
    syncs_until_failure: Option<usize>,
}

thread_local!(static MODEL: RefCell<Option<DiskModel>> = const { RefCell::new(None) });

fn with_model<T>(function: impl FnOnce(&mut DiskModel) -> T) -> T {
    MODEL.with_borrow_mut(|model| function(model.get_or_insert_default()))
}

pub(in crate::state) fn record_sync(path: &Path) -> io::Result<()> {
    MODEL.with_borrow_mut(|model| {
        let Some(model) = model else { return Ok(()) };
        if let Some(count) = model.syncs_until_failure.take() {
            model.syncs_until_failure =
                Some(count.checked_sub(1).ok_or(io::ErrorKind::StorageFull)?);
        }
        model.capture_crash_images(path.parent().unwrap());
        model.synced_files.insert(path.file_name().unwrap().to_owned(), fs::read(path)?);
        Ok(())
    })
}

impl DiskModel {
    fn capture_crash_images(&mut self, directory: &Path) {
        let sector_filters: [fn(usize) -> bool; 3] = [|_| false, |_| true, |index| index % 3 == 0];
        for is_sector_kept in sector_filters {
            let mut image = DirectoryImage::new();
            for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
                let written = fs::read(entry.path()).unwrap();
                let mut bytes =
                    self.synced_files.get(&entry.file_name()).cloned().unwrap_or_default();
                for (index, sector) in written.chunks(SECTOR_BYTES).enumerate() {
                    if is_sector_kept(index) || entry.file_name() == CHECKPOINT_FILE_NAME {
                        let end = index * SECTOR_BYTES + sector.len();
                        bytes.resize(bytes.len().max(end), 0);
                        bytes[index * SECTOR_BYTES..end].copy_from_slice(sector);
                    }
                }
                image.insert(entry.file_name(), bytes);
            }
            self.crash_images.push(image);
        }
    }
}

/// Runs `checkpoint` on `directory`, whose files are durable. Returns what a power loss at each step
/// could leave, and whether the checkpoint was committed by then.
pub(super) fn capture_crash_images(
    directory: &Path,
    checkpoint: impl FnOnce(),
) -> Vec<(DirectoryImage, bool)> {
    let entries = fs::read_dir(directory).unwrap().map(Result::unwrap);
    let synced_files = entries.map(|it| (it.file_name(), fs::read(it.path()).unwrap())).collect();
    MODEL.set(Some(DiskModel { synced_files, ..DiskModel::default() }));
    checkpoint();
    let mut model = MODEL.take().unwrap();
    let interrupted_count = model.crash_images.len();
    model.capture_crash_images(directory);
    model.crash_images.into_iter().zip((0..).map(|index| index >= interrupted_count)).collect()
}

pub(super) fn restore_image(image: DirectoryImage) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    for (name, bytes) in image {
        fs::write(directory.path().join(name), bytes).unwrap();
    }
    directory
}

fn edit_round(tree: &StateTree, round: u8) -> StateTree {
    let start = u32::from(round) * 150;
    write_records(tree, start..start + if round.is_multiple_of(3) { 600 } else { 8 }, round)
}

#[test]
fn power_loss_at_any_step_leaves_the_old_or_the_new_checkpoint() {
    assert_every_power_loss_recovers(|_| {});
}

#[test]
fn power_loss_with_deferred_page_syncs_leaves_the_old_or_the_new_checkpoint() {
    assert_every_power_loss_recovers(StateStore::defer_page_syncs);
}

fn assert_every_power_loss_recovers(configure_store: fn(&mut StateStore)) {
    with_model(|_| ());
    let (directory, _cache, mut store, mut tree) = create_store(0);
    configure_store(&mut store);
    store.save_checkpoint(&tree, &[0]).unwrap();
    with_model(|model| model.crash_images.clear());
    // These trees share no page with the store's, so they keep none of its slots from reuse.
    let mut expected_trees = vec![StateTree::new()];
    for round in 1..=8 {
        expected_trees.push(edit_round(expected_trees.last().unwrap(), round));
        // A discarded version frees slots, and leaves only the store holding the old checkpoint.
        tree = edit_round(&tree, round);
        store.write_dirty_pages(&edit_round(&tree, round + 1)).unwrap();
        store.save_checkpoint(&tree, &[round]).unwrap();
        let (interrupted_count, images) = with_model(|model| {
            let interrupted_count = model.crash_images.len();
            model.capture_crash_images(directory.path());
            (interrupted_count, std::mem::take(&mut model.crash_images))
        });
        let model = MODEL.take();
        for (index, image) in images.into_iter().enumerate() {
            let expected_round = round - u8::from(index < interrupted_count);
            assert_image_recovers(
                image,
                &expected_trees[usize::from(expected_round)],
                expected_round,
            );
        }
        MODEL.set(model);
    }
}

/// Also checkpoints again, over whatever the interrupted checkpoint left behind.
fn assert_image_recovers(image: DirectoryImage, expected_tree: &StateTree, expected_round: u8) {
    let directory = restore_image(image);
    assert_recovers(directory.path(), expected_tree, &[expected_round]);
    let (mut store, tree, _) = StateStore::open(directory.path(), &PageCache::new(0)).unwrap();
    store.save_checkpoint(&write_records(&tree, 0..30, 99), b"next").unwrap();
    assert_recovers(directory.path(), &write_records(expected_tree, 0..30, 99), b"next");
}

#[test]
fn failed_sync_keeps_the_old_checkpoint_and_every_record() {
    for sync_count in 0..2 {
        let (directory, _cache, mut store, empty_tree) = create_store(0);
        let tree = write_records(&empty_tree, 0..500, 1);
        with_model(|model| model.syncs_until_failure = Some(sync_count));
        assert!(store.save_checkpoint(&tree, b"failed").is_err());
        assert_eq!(tree.dirty_bytes().get() > 0, sync_count == 0);
        assert_recovers(directory.path(), &empty_tree, b"created");
        store.save_checkpoint(&tree, b"retried").unwrap();
        assert_recovers(directory.path(), &tree, b"retried");
    }
}

#[test]
fn failed_commit_refuses_later_writes() {
    let (directory, _cache, mut store, tree) = create_store(0);
    let temporary_path = directory.path().join(CHECKPOINT_FILE_NAME).with_extension("tmp");
    fs::create_dir(&temporary_path).unwrap();
    assert!(store.save_checkpoint(&write_records(&tree, 0..10, 1), b"").is_err());
    fs::remove_dir(&temporary_path).unwrap();
    let error = store.write_dirty_pages(&write_records(&tree, 0..10, 2)).unwrap_err();
    assert!(error.to_string().contains("failed to commit"), "{error}");
}

#[test]
fn torn_append_to_the_index_keeps_the_previous_checkpoint() {
    let (directory, _cache, mut store, tree) = create_store(0);
    let tree = write_records(&tree, 0..10_000, 1);
    store.save_checkpoint(&tree, b"previous").unwrap();
    let checkpoint_path = directory.path().join(CHECKPOINT_FILE_NAME);
    let index_path = directory.path().join("000000000000.index");
    let checkpoint = fs::read(&checkpoint_path).unwrap();
    let block_offset = fs::read(&index_path).unwrap().len() / 4096 * 4096;

    store.save_checkpoint(&write_records(&tree, 0..1, 2), b"interrupted").unwrap();
    let mut index = fs::read(&index_path).unwrap();
    index[block_offset..].fill(0xa5);
    fs::write(&index_path, index).unwrap();
    fs::write(&checkpoint_path, checkpoint).unwrap();
    assert_recovers(directory.path(), &tree, b"previous");
}
