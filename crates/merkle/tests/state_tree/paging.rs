//! Loading, eviction, slot release and corruption, over an in-memory page source.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use freshledger_merkle::state::{
    KEY_MIN, PAGE_BYTES, PageAccess, PageError, PageHandle, PageLocation, PageSource, QueuedRead,
    StateTree,
};

use crate::reference::*;

pub(crate) struct MemorySource {
    /// `None` once released. Slots are not reused, so a read after a release fails.
    slots: Mutex<Vec<Option<Vec<u8>>>>,
    read_count: AtomicUsize,
    /// The slots that were read ahead before the first read, and have not been read.
    read_ahead_slots: Mutex<BTreeSet<u32>>,
}

impl MemorySource {
    pub(crate) fn new() -> Arc<Self> {
        Arc::new(Self {
            slots: Mutex::default(),
            read_count: AtomicUsize::new(0),
            read_ahead_slots: Mutex::default(),
        })
    }

    pub(crate) fn store_and_evict_pages(self: &Arc<Self>, tree: &StateTree) {
        for page in list_all_pages(tree) {
            if page.slot().is_none() {
                let mut encoded = Vec::new();
                assert!(page.encode_resident(&mut encoded));
                let mut slots = self.slots.lock().unwrap();
                slots.push(Some(encoded));
                let slot = slots.len() as u32 - 1;
                page.mark_stored(self.clone(), PageLocation { slot, ..PageLocation::default() });
            }
            page.evict();
        }
    }

    pub(crate) fn edit_slot(&self, slot: usize, edit: impl FnOnce(&mut [u8])) {
        edit(self.slots.lock().unwrap()[slot].as_mut().unwrap());
    }

    fn count_used_slots(&self) -> usize {
        self.slots.lock().unwrap().iter().flatten().count()
    }

    fn take_read_count(&self) -> usize {
        self.read_count.swap(0, Relaxed)
    }
}

impl PageSource for MemorySource {
    fn read_page(
        &self,
        location: &PageLocation,
        buffer: &mut [u8; PAGE_BYTES],
    ) -> std::io::Result<()> {
        let slot = location.slot;
        self.read_count.fetch_add(1, Relaxed);
        self.read_ahead_slots.lock().unwrap().remove(&slot);
        let slots = self.slots.lock().unwrap();
        buffer.copy_from_slice(slots[slot as usize].as_ref().ok_or(std::io::ErrorKind::NotFound)?);
        Ok(())
    }

    fn read_ahead(&self, location: &PageLocation) {
        if self.read_count.load(Relaxed) == 0 {
            self.read_ahead_slots.lock().unwrap().insert(location.slot);
        }
    }

    fn admit_page(&self, _page: &Arc<PageHandle>, _resident_bytes: usize) {}

    fn report_damage(&self, _page: &Arc<PageHandle>) {}

    fn record_hit(&self) {}

    fn release_slot(&self, slot: u32, _resident_bytes: usize) {
        self.slots.lock().unwrap()[slot as usize] = None;
    }
}

fn list_all_pages(tree: &StateTree) -> Vec<Arc<PageHandle>> {
    tree.list_pages(&KEY_MIN, usize::MAX)
}

fn build_evicted_tree(model: &Model) -> (StateTree, Arc<MemorySource>) {
    let (tree, source) = (build_tree(model), MemorySource::new());
    source.store_and_evict_pages(&tree);
    (tree, source)
}

#[test]
fn cached_only_access_never_reads() {
    let (tree, source) = build_evicted_tree(&make_documents(500, 4));
    let queries = make_check_queries(7, 1);
    let value = tree.get_with_access(&queries[1].first, PageAccess::CachedOnly);
    assert_eq!(value, Err(PageError::NotCached));
    assert_eq!(tree.prove(&queries, PageAccess::CachedOnly), Err(PageError::NotCached));
    assert_eq!(source.take_read_count(), 0);
    let proof = tree.prove(&queries, PageAccess::Load).unwrap();
    assert_eq!(tree.prove(&queries, PageAccess::CachedOnly), Ok(proof));
}

#[test]
fn cold_check_reads_one_page() {
    let model = make_documents(500, 4);
    let (tree, source) = build_evicted_tree(&model);
    for document in 400..600 {
        assert_proven(&tree, &model, &make_check_queries(document, document % 6));
        assert!(source.take_read_count() <= 1);
        source.store_and_evict_pages(&tree);
    }
}

#[test]
fn cold_check_of_a_large_acl_reads_two_pages() {
    let model = make_documents(1, 50_000);
    let (tree, source) = build_evicted_tree(&model);
    assert_proven(&tree, &model, &make_check_queries(0, 7));
    assert_eq!(source.take_read_count(), 2);
}

#[test]
fn cold_check_of_a_large_acl_starts_both_reads_before_it_waits() {
    let (tree, source) = build_evicted_tree(&make_documents(1, 50_000));
    let queries = make_check_queries(0, 7);
    let get_slot = |key| tree.list_pages(key, 1)[0].slot().unwrap();
    source.slots.lock().unwrap()[get_slot(&queries[0].first) as usize] = None;
    assert!(tree.prove(&queries, PageAccess::Load).is_err());
    let expected = BTreeSet::from([get_slot(&queries[1].first)]);
    assert_eq!(*source.read_ahead_slots.lock().unwrap(), expected);
}

#[test]
fn only_pages_that_are_not_resident_are_read_ahead() {
    let (tree, source) = build_evicted_tree(&make_documents(500, 4));
    let key = make_check_queries(7, 1)[0].first;
    for is_resident in [false, true] {
        assert_eq!(tree.edit().prefetch_keys([key]), is_resident);
        tree.read_ahead_pages([key]);
        assert_eq!(source.read_ahead_slots.lock().unwrap().is_empty(), is_resident);
        tree.get(&key).unwrap();
        assert_eq!(source.take_read_count(), usize::from(!is_resident));
    }
}

#[test]
fn missing_page_is_queued_once_and_read_only_when_the_read_is_started() {
    let (tree, source) = build_evicted_tree(&make_documents(500, 4));
    let (key, mut reads) = (make_check_queries(7, 1)[0].first, Vec::new());
    tree.queue_reads([key, key], &mut reads);
    assert_eq!((reads.len(), source.read_ahead_slots.lock().unwrap().len()), (1, 0));
    reads.pop().unwrap().start_read();
    assert_eq!(source.read_ahead_slots.lock().unwrap().len(), 1);
    tree.get(&key).unwrap();
    tree.queue_reads([key], &mut reads);
    assert!(reads.is_empty());
}

#[test]
fn queued_read_is_skipped_once_a_proof_has_read_its_page() {
    let (tree, source) = build_evicted_tree(&make_documents(500, 4));
    let (queries, mut reads) = (make_check_queries(7, 1), Vec::new());
    tree.queue_reads([queries[0].first], &mut reads);
    tree.prove(&queries, PageAccess::Load).unwrap();
    source.store_and_evict_pages(&tree);
    assert_eq!((reads.len(), source.take_read_count()), (1, 1));
    QueuedRead::load_pages(reads);
    assert_eq!(source.take_read_count(), 0);
}

#[test]
fn removing_a_large_acl_reads_only_boundary_pages() {
    let (tree, source) = build_evicted_tree(&make_documents(3, 5000));
    let query = make_document_query(1, 2);
    let mut editor = tree.edit();
    assert_eq!(editor.remove_range(&query.first, &query.last), Ok(5001));
    assert!(source.take_read_count() <= 2);
}

#[test]
fn removals_merge_underfull_pages() {
    let model = make_documents(2000, 4);
    let (tree, _source) = build_evicted_tree(&model);
    let mut editor = tree.edit();
    for key in model.keys().filter(|key| key[33] == 2) {
        editor.remove(key).unwrap();
    }
    assert!(list_all_pages(&editor.finish()).len() * 4 < list_all_pages(&tree).len());
}

#[test]
fn unpacked_changes_are_read_and_packed_after_their_page_is_evicted() {
    let mut model = make_documents(500, 4);
    let (old_tree, source) = build_evicted_tree(&model);
    let (mut editor, key) = (old_tree.edit(), make_key(DOCUMENT_KIND, 7, 0, 0));
    editor.insert(key, b"new").unwrap();
    model.insert(key, b"new".to_vec());
    let tree = editor.finish_unpacked();
    source.store_and_evict_pages(&old_tree);
    assert_eq!(source.take_read_count(), 1);
    assert_eq!(list_all_pages(&tree).len(), list_all_pages(&old_tree).len() - 1);
    assert_proven(&tree, &model, &make_check_queries(7, 1));
    let diff = tree.pack().diff_pages(&old_tree);
    assert_eq!((diff.added.len(), diff.removed.len(), source.take_read_count()), (1, 1, 0));
}

#[test]
fn slot_is_released_with_the_last_version_that_holds_it() {
    let (old_tree, source) = build_evicted_tree(&make_documents(500, 4));
    let slot_count = source.count_used_slots();
    let mut editor = old_tree.edit();
    editor.insert(make_key(DOCUMENT_KIND, 1, 0, 0), b"new").unwrap();
    let _new_tree = editor.finish();
    assert_eq!(source.count_used_slots(), slot_count);
    drop(old_tree);
    assert_eq!(source.count_used_slots(), slot_count - 1);
}

#[test]
fn dirty_gauge_counts_only_the_newest_version() {
    let (tree, source) = build_evicted_tree(&make_documents(500, 4));
    let gauge = tree.dirty_bytes().clone();
    assert_eq!(gauge.get(), 0);
    let mut versions = vec![tree];
    for index in 0..100 {
        let mut editor = versions[index].edit();
        editor.insert(make_key(DOCUMENT_KIND, 1, 0, 0), &[index as u8]).unwrap();
        assert_eq!(editor.remove(&make_key(DOCUMENT_KIND, index as u32, 2, 99)), Ok(false));
        versions.push(editor.finish());
    }
    assert!((1..3 * PAGE_BYTES as u64).contains(&gauge.get()));
    let diff = versions[100].diff_pages(&versions[0]);
    assert_eq!(diff.added[0].evict(), None);
    source.store_and_evict_pages(&versions[100]);
    assert_eq!(gauge.get(), 0);
}

#[test]
fn every_corrupt_page_byte_is_detected() {
    let (tree, source) = build_evicted_tree(&make_documents(8, 4));
    let [page] = &list_all_pages(&tree)[..] else { panic!("expected one page") };
    let flip_bit = |index: usize| {
        source.slots.lock().unwrap()[0].as_mut().unwrap()[index] ^= 1 << (index % 8);
    };
    for index in 0..usize::from(page.summary().encoded_bytes) {
        flip_bit(index);
        let result = tree.get(&make_key(DOCUMENT_KIND, 1, 0, 0));
        assert_eq!(result, Err(PageError::Corrupt { slot: 0 }));
        flip_bit(index);
    }
    assert_eq!(page.verify_stored_copy(), Ok(()));
    source.release_slot(0, 0);
    assert!(matches!(page.verify_stored_copy(), Err(PageError::Io { slot: 0, .. })));
}

#[test]
fn page_diff_is_the_set_difference() {
    let (old_tree, source) = build_evicted_tree(&make_documents(2000, 4));
    let mut editor = old_tree.edit();
    for document in 1900..2100 {
        editor.insert(make_key(document as u8 % 4, document, 2, 9), &[1; 300]).unwrap();
    }
    editor.remove_range(&[1; 66], &make_key(DOCUMENT_KIND, 2, 0, 0)).unwrap();
    let get_slots = |pages: Vec<Arc<PageHandle>>| {
        BTreeSet::from_iter(pages.iter().map(|page| page.slot().unwrap()))
    };
    let old_slots = get_slots(list_all_pages(&old_tree));
    for new_tree in [editor.finish(), build_tree(&make_documents(900, 2)), StateTree::new()] {
        source.store_and_evict_pages(&new_tree);
        let new_slots = get_slots(list_all_pages(&new_tree));
        let diff = new_tree.diff_pages(&old_tree);
        assert_eq!(get_slots(diff.added), &new_slots - &old_slots);
        assert_eq!(get_slots(diff.removed), &old_slots - &new_slots);
    }
}

#[test]
fn tree_is_rebuilt_from_ordered_pages_without_reads() {
    let (tree, source) = build_evicted_tree(&make_documents(2000, 4));
    let mut pages = list_all_pages(&tree);
    let rebuilt = StateTree::from_pages(&pages).unwrap();
    assert_eq!((rebuilt.root(), rebuilt.record_count()), (tree.root(), 10_000));
    assert_eq!(source.take_read_count(), 0);
    pages[1] = pages[0].clone();
    assert!(StateTree::from_pages(&pages).is_none());
}
