//! The results that one evaluation looks up, and which of their records are old.

use std::cell::RefCell;

use freshledger_protocol::{Entry, EntryPosition, Read};
use freshledger_verifier::{BrokenVariant, ReadResult};

use crate::position::Start;

pub(crate) struct Records<'a, 'b, Proof> {
    pub(crate) start: &'b Start,
    find_result: &'b dyn Fn(&Read) -> Option<&'a ReadResult<Proof>>,
    missing_reads: RefCell<Vec<Read>>,
}

impl<'a, 'b, Proof> Records<'a, 'b, Proof> {
    pub(crate) fn new(
        start: &'b Start,
        find_result: &'b dyn Fn(&Read) -> Option<&'a ReadResult<Proof>>,
    ) -> Self {
        Self { start, find_result, missing_reads: RefCell::default() }
    }

    /// Returns the result of `read`, or else notes that it is missing. The rest of the evaluation is then
    /// a prediction, which only selects further reads.
    pub(crate) fn find_result(&self, read: Read) -> Option<&'a ReadResult<Proof>> {
        let result = (self.find_result)(&read);
        if result.is_none() {
            self.missing_reads.borrow_mut().push(read);
        }
        result
    }

    pub(crate) fn has_missing_read(&self) -> bool {
        !self.missing_reads.borrow().is_empty()
    }

    pub(crate) fn into_missing_reads(self) -> Vec<Read> {
        let mut reads = self.missing_reads.into_inner();
        reads.sort_unstable();
        reads.dedup();
        reads
    }

    /// Lists the pages of the range that `build_read` selects, from `start` on, as far as they were read.
    pub(crate) fn list_pages(
        &self,
        start: EntryPosition,
        build_read: impl Fn(EntryPosition) -> Read,
    ) -> impl Iterator<Item = &'a ReadResult<Proof>> {
        let first_page = self.find_result(build_read(start));
        std::iter::successors(first_page, move |it| {
            self.find_result(build_read(it.find_next_start()?))
        })
    }

    /// An entry of format version 1 has no index, and precedes every listing.
    pub(crate) fn is_old_entry(&self, record: &ReadResult<Proof>, entry: &Entry) -> bool {
        self.is_old_leaf(record, entry.added_index)
    }

    /// Returns whether `document` has had its parent or none, and its restriction, since the first page.
    /// A header without an extension precedes format version 5, and so every listing.
    pub(crate) fn has_old_link(&self, document: &ReadResult<Proof>) -> bool {
        self.is_old_leaf(document, document.header().and_then(|it| it.extension?.link_index))
    }

    /// Returns whether no write has changed `document` since the first page.
    pub(crate) fn has_old_version(&self, document: &ReadResult<Proof>) -> bool {
        self.is_old_leaf(document, document.version())
    }

    fn is_old_leaf(&self, record: &ReadResult<Proof>, leaf_index: Option<u64>) -> bool {
        let shard = record.read().object().compute_shard(self.start.sizes.len() as u8);
        leaf_index.is_none_or(|index| index < self.start.sizes[shard.index()])
            || BrokenVariant::NewRecordAsCandidate.is_enabled()
    }
}
