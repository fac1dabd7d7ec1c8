//! Decides when proven pages form the complete listing of one version of an object.

use std::collections::BTreeMap;
use std::{iter, mem};

use freshledger_protocol::limits::SHARD_LIST_ENTRIES_MAX;
use freshledger_protocol::{
    Entry, EntryPosition, ObjectKey, ObjectStatus, Principal, Read, Role, ShardId, Version,
};
use serde::Serialize;

use crate::ProvenRead;

/// Most listings are short, and a small limit lets many of them share one request.
const FIRST_PAGE_ENTRIES: u32 = 256;
const PAGE_ENTRIES: u32 = SHARD_LIST_ENTRIES_MAX as u32;
/// Pages that are read together overlap, so that new entries leave no gap between them.
const PAGE_STRIDE: usize = SHARD_LIST_ENTRIES_MAX * 9 / 10;

/// All entries of one version of a document or a group.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Listing {
    /// The object's status.
    pub status: ObjectStatus,
    /// The object's version.
    pub version: Version,
    /// The object's shard.
    pub shard: ShardId,
    /// The size of a fresh head at which the object had this version.
    pub size: u64,
    /// The grants or members, in ascending order of principal.
    pub entries: Vec<ListedEntry>,
}

/// One grant or membership.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct ListedEntry {
    /// The grantee or member.
    pub principal: Principal,
    /// The granted role; `None` for a group's member.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub role: Option<Role>,
    /// Whether the principal is a deleted account, to which the entry gives no access.
    pub is_deleted: bool,
}

/// One listing in progress. Perform its steps like those of a [`Check`](crate::Check).
#[derive(Debug, Clone)]
pub struct ListingScan {
    object: ObjectKey,
    reads: Vec<Read>,
    /// Pages that cover the first positions without a gap.
    contiguous_pages: Vec<ProvenRead>,
    /// Pages that follow a gap, in descending order of position.
    later_pages: Vec<ProvenRead>,
    /// The complete listing, while its accounts are read.
    listing: Option<Listing>,
}

impl ListingScan {
    /// Starts a listing of a document's grants or of a group's members.
    pub fn new(object: ObjectKey) -> Self {
        let reads =
            vec![Read::List { object, start: EntryPosition::FIRST, limit: FIRST_PAGE_ENTRIES }];
        Self { object, reads, contiguous_pages: Vec::new(), later_pages: Vec::new(), listing: None }
    }

    /// Returns the reads of the next step.
    pub fn reads(&self) -> &[Read] {
        &self.reads
    }

    /// Takes one step's results. Returns `None` if another step is needed.
    ///
    /// # Panics
    /// If `results` do not answer [`Self::reads`] in order.
    pub fn handle_reads(&mut self, results: Vec<ProvenRead>) -> Option<Listing> {
        assert!(results.iter().map(ProvenRead::read).eq(&self.reads), "results must match reads");
        if let Some(mut listing) = self.listing.take() {
            let accounts = listing.entries.iter_mut().filter(|entry| entry.principal.is_account());
            for (entry, header) in accounts.zip(results) {
                entry.is_deleted = header.status() == ObjectStatus::Deleted;
            }
            return Some(listing);
        }
        self.later_pages.extend(results.into_iter().rev());
        self.reads = match self.find_gap() {
            Some(start) => vec![self.build_page_read(start)],
            None => self.merge_pages(),
        };
        self.listing.take_if(|_| self.reads.is_empty())
    }

    fn build_page_read(&self, start: EntryPosition) -> Read {
        Read::List { object: self.object, start, limit: PAGE_ENTRIES }
    }

    /// Extends `contiguous_pages`, and returns the first position that no page covers.
    fn find_gap(&mut self) -> Option<EntryPosition> {
        while let Some(page) = self.later_pages.pop() {
            let page_end = page.find_next_start();
            self.contiguous_pages.push(page);
            let next_read = self.later_pages.last().map(ProvenRead::read);
            if let Some(page_end) = page_end
                && !matches!(next_read, Some(Read::List { start, .. }) if *start <= page_end)
            {
                return Some(page_end);
            }
        }
        None
    }

    /// Sets `listing` if all pages have one version. Returns the reads of the next step.
    fn merge_pages(&mut self) -> Vec<Read> {
        let pages = mem::take(&mut self.contiguous_pages);
        let first = &pages[0];
        let (status, version) = (first.status(), first.version());
        let (shard, size) = (first.shard(), first.size());
        let is_one_version = pages.iter().all(|page| page.version() == version);
        let entries = pages.into_iter().flat_map(ProvenRead::into_entries);
        let entries: BTreeMap<_, _> =
            entries.map(|entry| (EntryPosition::for_principal(&entry.principal), entry)).collect();
        if !is_one_version {
            // Reading page after page would never finish on an object that changes all the time.
            // Pages that are sent together normally share a round, and so a head.
            let later_starts = entries.into_keys().step_by(PAGE_STRIDE).skip(1);
            let starts = iter::once(EntryPosition::FIRST).chain(later_starts);
            return starts.map(|start| self.build_page_read(start)).collect();
        }
        let convert_entry =
            |Entry { principal, role, .. }| ListedEntry { principal, role, is_deleted: false };
        let mut entries: Vec<_> = entries.into_values().map(convert_entry).collect();
        entries.sort_unstable_by(|left, right| left.principal.cmp(&right.principal));
        let listing = self.listing.insert(Listing { status, version, shard, size, entries });
        // The accounts are read after the entries. A deletion is final, so every account that is
        // still active was also active at the instant at which the entries held.
        let accounts = listing.entries.iter().filter(|entry| entry.principal.is_account());
        accounts
            .map(|entry| Read::Header { object: ObjectKey::for_account(&entry.principal) })
            .collect()
    }
}
