//! A shard's durable state: shadow paging, committed by renaming the checkpoint record.
//!
//! A slot is freed when the last handle of a page in it is dropped. The store holds the tree of the durable
//! checkpoint as any reader holds a version, so no slot that recovery needs is ever overwritten.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_merkle::Hash;
use freshledger_merkle::state::{
    EMPTY_ROOT, KEY_MIN, Key, PageDiff, PageHandle, PageLocation, PageSummary, StateTree,
};

use super::page_file::{PageFile, list_slots};
use super::page_index::PageIndex;
use super::relocation::Relocation;
use super::slot_allocator::SlotAllocator;
use super::{CacheWarmup, PageCache};
use crate::StorageError;
use crate::error::WithPath;
use crate::file::{FileFormat, evict_cached_pages, remove_file_if_present, sync_parent_directory};
use crate::tail::load_with_tail_repair;

const FORMAT: FileFormat = FileFormat { magic: *b"FLSTCKPT", version: 3 };
/// The same record, written by a release that cannot read packed pages or their index.
const PLAIN_FORMAT: FileFormat = FileFormat { version: 1, ..FORMAT };
pub(super) const CHECKPOINT_FILE_NAME: &str = "checkpoint";
pub(super) const PAGE_FILE_NAME: &str = "pages";

#[derive(BorshSerialize, BorshDeserialize)]
struct CheckpointRecord {
    root: Hash,
    index: PageIndex,
    metadata: Vec<u8>,
}

/// The writer of one shard's state directory. At most one may be open for a directory.
///
/// Its methods take immutable versions, so they run beside the editors and readers of others.
pub struct StateStore {
    directory: PathBuf,
    page_file: Arc<PageFile>,
    /// The contents of the checkpoint file.
    record: CheckpointRecord,
    /// The format of that file, and thereby of the index.
    format: FileFormat,
    checkpoint_tree: StateTree,
    /// The last tree whose pages were all written; the next write skips what it shares with it.
    written_tree: StateTree,
    /// Set if a commit failed. Either checkpoint may then be durable, so no slot is safe to write.
    is_commit_uncertain: bool,
    /// Where the next checkpoint continues the search for pages to relocate.
    relocation_cursor: Key,
    is_sync_deferred: bool,
}

impl StateStore {
    /// Creates `directory` with a checkpoint of the empty tree, replacing any store in it.
    pub fn create(
        directory: &Path,
        cache: &Arc<PageCache>,
        metadata: &[u8],
    ) -> Result<(Self, StateTree), StorageError> {
        fs::create_dir_all(directory).with_path(directory)?;
        sync_parent_directory(directory)?;
        // A crash must not leave the old checkpoint beside the new page file.
        let checkpoint_path = directory.join(CHECKPOINT_FILE_NAME);
        remove_file_if_present(&checkpoint_path)?;
        sync_parent_directory(&checkpoint_path)?;

        PageFile::create(&directory.join(PAGE_FILE_NAME))?;
        let index = PageIndex::new(0).append_delta(directory, &PageDiff::default(), &[], cache)?;
        let record = CheckpointRecord { root: EMPTY_ROOT, index, metadata: metadata.to_vec() };
        FORMAT.write_record(&checkpoint_path, &record)?;
        Self::open(directory, cache).map(|(store, tree, _)| (store, tree))
    }

    /// Returns the store with the tree and the metadata of its last checkpoint. Reads no page:
    /// each is verified when it is first loaded.
    pub fn open(
        directory: &Path,
        cache: &Arc<PageCache>,
    ) -> Result<(Self, StateTree, Vec<u8>), StorageError> {
        let checkpoint_path = directory.join(CHECKPOINT_FILE_NAME);
        let (format, record) = match PLAIN_FORMAT.read_record(&checkpoint_path) {
            Err(StorageError::UnsupportedVersion { .. }) => {
                (FORMAT, FORMAT.read_record(&checkpoint_path)?)
            }
            result => (PLAIN_FORMAT, result?),
        };
        let CheckpointRecord { root, index, metadata } =
            record.ok_or_else(|| StorageError::corrupt(&checkpoint_path, "it does not exist"))?;
        let mut pages =
            load_with_tail_repair(&index.get_path(directory), || index.read_pages(directory))?;
        let allocator = SlotAllocator::new(pages.iter().map(|(_, location)| location));
        let page_file =
            PageFile::open(directory.join(PAGE_FILE_NAME), cache, allocator, count_slots(&pages))?;

        pages.sort_unstable_by_key(|(summary, _)| summary.prefix);
        let pages = Vec::from_iter(pages.into_iter().map(|(summary, location)| {
            Arc::new(PageHandle::new_stored(summary, page_file.clone(), location))
        }));
        let tree =
            StateTree::from_pages(&pages).filter(|tree| tree.root() == root).ok_or_else(|| {
                StorageError::corrupt(&checkpoint_path, "the page index has another root hash")
            })?;

        cache.register_dirty_gauge(tree.dirty_bytes());
        let store = Self {
            directory: directory.to_owned(),
            page_file,
            record: CheckpointRecord { root, index, metadata: metadata.clone() },
            format,
            checkpoint_tree: tree.clone(),
            written_tree: tree.clone(),
            is_commit_uncertain: false,
            relocation_cursor: KEY_MIN,
            is_sync_deferred: false,
        };
        // A crashed process may have renamed this checkpoint without syncing the directory. The
        // previous checkpoint's slots are free from here on, so it must not come back.
        sync_parent_directory(&checkpoint_path)?;
        Ok((store, tree, metadata))
    }

    /// Returns the task of loading the pages of the last checkpoint into the cache, apart from the grant index.
    pub fn start_warmup(&self) -> CacheWarmup {
        CacheWarmup::new(self.page_file.clone(), &self.checkpoint_tree, false)
    }

    /// Like [`Self::start_warmup`], for the grant index. It should follow that of every shard.
    pub fn start_index_warmup(&self) -> CacheWarmup {
        CacheWarmup::new(self.page_file.clone(), &self.checkpoint_tree, true)
    }

    /// Syncs pages only at a checkpoint, so that a slot which is rewritten often reaches the disk
    /// once. This speeds up an audit whose state exceeds its cache (`journal/audit.md`). A node
    /// must not use it: a WAL fsync could queue behind any number of unsynced pages.
    pub fn defer_page_syncs(&mut self) {
        self.is_sync_deferred = true;
    }

    /// Writes the dirty pages of `tree`, so that the cache can evict them. The checkpoint does not
    /// change. The store retains `tree` until the next write or checkpoint.
    ///
    /// # Panics
    /// If `tree` is not [packed](StateTree::pack), or has a page that another store wrote.
    pub fn write_dirty_pages(&mut self, tree: &StateTree) -> Result<(), StorageError> {
        self.write_added_pages(tree, &tree.diff_pages(&self.written_tree))
    }

    fn check_last_commit(&self) -> Result<(), StorageError> {
        if self.is_commit_uncertain {
            let error =
                io::Error::other("an earlier checkpoint failed to commit; reopen the store");
            return Err(error).with_path(&self.directory);
        }
        Ok(())
    }

    fn write_added_pages(&mut self, tree: &StateTree, diff: &PageDiff) -> Result<(), StorageError> {
        self.check_last_commit()?;
        self.page_file.cache.register_dirty_gauge(tree.dirty_bytes());
        let pages = Vec::from_iter(diff.added.iter().filter(|page| !self.holds_page(page)));
        assert!(pages.iter().all(|page| page.slot().is_none()), "tree belongs to another store");
        self.page_file.write_pages(&pages, &diff.removed, self.is_sync_deferred)?;
        self.written_tree = tree.clone();
        Ok(())
    }

    /// Frees the disk space of unused slots, such as those of a tree that a snapshot replaced. It
    /// keeps as many as were written since the previous call, for the next checkpoint.
    pub fn release_free_space(&mut self) {
        if !self.is_commit_uncertain {
            self.page_file.release_free_space();
        }
    }

    fn holds_page(&self, page: &PageHandle) -> bool {
        page.is_stored_in(&*self.page_file)
    }

    /// Atomically and durably replaces the checkpoint with `tree` and `metadata`. The work is
    /// proportional to the pages that differ. `tree` need not descend from the last checkpoint.
    ///
    /// # Panics
    /// If `tree` is not [packed](StateTree::pack), or has a page that another store wrote.
    pub fn save_checkpoint(
        &mut self,
        tree: &StateTree,
        metadata: &[u8],
    ) -> Result<(), StorageError> {
        let diff = tree.diff_pages(&self.checkpoint_tree);
        self.write_added_pages(tree, &diff)?;
        let cursor = &mut self.relocation_cursor;
        let relocation = Relocation::copy_pages(&self.page_file, tree, cursor, diff.removed.len())?;
        let compacted_index = match self.format.version == FORMAT.version {
            true => self.record.index.plan_compaction(&diff),
            false => Some(self.record.index.start_next_generation()),
        };
        let (base_index, delta) = match compacted_index {
            Some(empty_index) => (empty_index, tree.diff_pages(&StateTree::new())),
            None => (self.record.index, diff),
        };
        let index = base_index.append_delta(
            &self.directory,
            &delta,
            &relocation.copies,
            &self.page_file.cache,
        )?;
        self.commit_checkpoint(tree.clone(), index, metadata.to_vec(), Some(relocation))
    }

    fn commit_checkpoint(
        &mut self,
        tree: StateTree,
        index: PageIndex,
        metadata: Vec<u8>,
        relocation: Option<Relocation>,
    ) -> Result<(), StorageError> {
        let record = CheckpointRecord { root: tree.root(), index, metadata };
        self.is_commit_uncertain = true;
        if self.is_sync_deferred {
            self.page_file.sync_pages()?;
        }
        FORMAT.write_record(&self.directory.join(CHECKPOINT_FILE_NAME), &record)?;
        self.is_commit_uncertain = false;

        if let Some(relocation) = relocation {
            relocation.commit();
        }
        (self.record, self.format) = (record, FORMAT);
        self.checkpoint_tree = tree;
        index.remove_other_generations(&self.directory)
    }

    /// Verifies what [`Self::open`] reads, and repairs it from memory. Returns the number of
    /// repaired files.
    pub fn scrub_startup_files(&mut self) -> Result<u64, StorageError> {
        self.check_last_commit()?;
        let mut repaired_count = 0;
        evict_cached_pages(&self.record.index.get_path(&self.directory));
        let pages = self.record.index.read_pages(&self.directory).or_else(|_| {
            repaired_count += 1;
            self.rewrite_index()?;
            self.record.index.read_pages(&self.directory)
        })?;
        repaired_count += u64::from(self.page_file.scrub_file(count_slots(&pages))?);
        let checkpoint_path = self.directory.join(CHECKPOINT_FILE_NAME);
        Ok(repaired_count + u64::from(self.format.scrub_record(&checkpoint_path, &self.record)?))
    }

    fn rewrite_index(&mut self) -> Result<(), StorageError> {
        let delta = self.checkpoint_tree.diff_pages(&StateTree::new());
        let empty_index = self.record.index.start_next_generation();
        let index =
            empty_index.append_delta(&self.directory, &delta, &[], &self.page_file.cache)?;
        self.commit_checkpoint(
            self.checkpoint_tree.clone(),
            index,
            self.record.metadata.clone(),
            None,
        )
    }

    /// Makes the next read of each stored page come from the disk.
    pub fn evict_stored_pages(&self) {
        evict_cached_pages(&self.directory.join(PAGE_FILE_NAME));
    }

    /// Returns the pages that failed a read or a verification, and await [`Self::repair_page`].
    pub fn list_damaged_pages(&self) -> Vec<Arc<PageHandle>> {
        self.page_file.damaged_pages.lock().iter().filter_map(Weak::upgrade).collect()
    }

    /// Rewrites the stored copy of `page` from its resident copy, or else from `records`, which
    /// need not be trusted. Returns false, and writes nothing, if `page` is not in this store, or
    /// is not resident and `records` are not exactly its records.
    pub fn repair_page<'a>(
        &self,
        page: &PageHandle,
        records: impl IntoIterator<Item = (&'a Key, &'a [u8])>,
    ) -> Result<bool, StorageError> {
        let mut encoded = Vec::new();
        let is_known = self.holds_page(page)
            && (page.encode_resident(&mut encoded) || page.encode_records(records, &mut encoded));
        if is_known {
            self.page_file.repair_page(page, &encoded)?;
        }
        Ok(is_known)
    }
}

/// Returns the number of slots that a file with `pages` has at least.
fn count_slots(pages: &[(PageSummary, PageLocation)]) -> u32 {
    pages.iter().map(|(_, location)| list_slots(location).end).max().unwrap_or(0)
}
