//! Decides when proven pages form the complete listing of one version of an object.
//!
//! Pages are read once, in order, and the listing has the version of the last. If the object changed
//! meanwhile, its history since the first page gives the final entry of every principal that a write
//! named. All other principals had the same entry in every version, so their page is right.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::limits::{LEAF_READ_COUNT_MAX, SHARD_LIST_ENTRIES_MAX};
use freshledger_protocol::{
    Access, Assignment, Entry, EntryPosition, Header, Identifier, LeafContent, LeafRead, ObjectKey,
    ObjectStatus, Outcome, Principal, Read, Role, ShardId, UnixTime, Version, WriteBody,
};
use serde::Serialize;
use serde_json::json;

use crate::{InvalidProof, ProvenLeaf, ProvenRead};

/// Most listings are short, and a small limit lets many of them share one request.
const FIRST_PAGE_ENTRIES: u32 = 256;
const PAGE_ENTRIES: u32 = SHARD_LIST_ENTRIES_MAX as u32;

/// All entries of one version of a document or a group.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Listing {
    /// The object's own status, whatever those of its ancestors are.
    pub status: ObjectStatus,
    /// The object's version.
    pub version: Version,
    /// The document's parent. The grants that it passes on are not listed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub parent: Option<Identifier>,
    /// Whether the document inherits no grant from `parent` or above.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub no_inherit: bool,
    /// The accounts that the document itself blocks.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub blocked: BTreeSet<Principal>,
    /// The object's shard.
    pub shard: ShardId,
    /// The size of a fresh head at which the object had this version.
    pub size: u64,
    /// The grants or members, in ascending order of principal.
    pub entries: Vec<ListedEntry>,
}

impl Listing {
    /// Returns the JSON of this listing with a `target` field, up to and including the bracket that
    /// opens its entries. [`ListedEntry::format_json`] continues it, and `]}` ends it.
    pub fn format_json_prefix(&self, target: impl Serialize) -> String {
        let mut fields = json!(self);
        fields["target"] = json!(target);
        fields.as_object_mut().expect("a listing is an object").remove("entries");
        format!("{},\"entries\":[", fields.to_string().trim_end_matches('}'))
    }
}

/// One grant or membership. Entries are ordered by principal.
#[derive(
    Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, BorshSerialize, BorshDeserialize,
)]
pub struct ListedEntry {
    /// The grantee or member.
    pub principal: Principal,
    /// The granted role; `None` for a group's member.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub role: Option<Role>,
    /// Whether the principal is a deleted account, to which the entry gives no access.
    pub is_deleted: bool,
    /// Whether the principal is an account that was suspended when it was read, after the entries.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_suspended: bool,
    /// The time from which the entry gives no access. It stays listed afterward.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires_at: Option<UnixTime>,
}

impl ListedEntry {
    fn new(principal: Principal, Access { role, expires_at }: Access) -> Self {
        Self { principal, role, is_deleted: false, is_suspended: false, expires_at }
    }

    /// Returns one or more `entries` as a part of a JSON array, with a comma before it unless `is_first`.
    pub fn format_json(entries: &[Self], is_first: bool) -> String {
        let array = serde_json::to_string(entries).expect("entries have only string keys");
        format!("{}{}", if is_first { "" } else { "," }, &array[1..array.len() - 1])
    }
}

/// What a [`ListingScan`] needs next.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ListingStep {
    /// A read for [`ListingScan::handle_page`].
    Page(Read),
    /// A read of this shard's log for [`ListingScan::handle_history`].
    History(ShardId, LeafRead),
}

/// One listing in progress. Each step must be sent after the previous one's result. It keeps no entry of
/// a page, so its memory follows only the blocks, and the writes to the object during the listing.
#[derive(Debug, Clone)]
pub struct ListingScan {
    step: Option<ListingStep>,
    first_version: Version,
    /// The newest page's fields, without entries.
    summary: Option<Listing>,
    /// The final entry of each principal that a write after `first_version` named.
    changes: BTreeMap<Principal, Option<ListedEntry>>,
    /// The accounts whose block such a write named.
    written_blocks: BTreeSet<Principal>,
}

impl ListingScan {
    /// Starts a listing of a document's grants or of a group's members.
    pub fn new(object: ObjectKey) -> Self {
        let read = Read::List { object, start: EntryPosition::FIRST, limit: FIRST_PAGE_ENTRIES };
        let step = Some(ListingStep::Page(read));
        Self {
            step,
            first_version: None,
            summary: None,
            changes: BTreeMap::new(),
            written_blocks: BTreeSet::new(),
        }
    }

    /// Returns the next step, or `None` after the last.
    pub fn step(&self) -> Option<ListingStep> {
        self.step
    }

    /// Returns the entries of `page`. Those for which [`Self::is_final`] holds after the last step
    /// are in the listing.
    ///
    /// # Panics
    /// If `page` does not answer [`Self::step`].
    pub fn handle_page(&mut self, page: ProvenRead) -> impl Iterator<Item = ListedEntry> + use<> {
        assert_eq!(self.step, Some(ListingStep::Page(*page.read())), "page must match step");
        let (status, version) = (page.status(), page.version());
        let (shard, size) = (page.shard(), page.size());
        let parent = page.parent().map(|parent| parent.document.clone());
        let no_inherit = page.header().is_some_and(Header::is_restricted);
        if self.summary.is_none() {
            self.first_version = version;
        }
        let previous = self.summary.take().filter(|_| status != ObjectStatus::Deleted);
        let mut blocked = previous.map(|summary| summary.blocked).unwrap_or_default();
        blocked
            .extend(page.blocks().iter().filter(|it| it.is_blocked).map(|it| it.principal.clone()));
        let entries = Vec::new();
        self.summary =
            Some(Listing { status, version, parent, no_inherit, blocked, shard, size, entries });
        let (object, limit) = (*page.read().object(), PAGE_ENTRIES);
        let next_read = match (page.read(), page.find_next_start()) {
            (Read::List { .. }, Some(start)) => Some(Read::List { object, start, limit }),
            (Read::List { .. }, None) if page.header().is_some_and(Header::has_blocks) => {
                Some(Read::Blocks {
                    object,
                    start: EntryPosition::FIRST_BLOCK,
                    limit: FIRST_PAGE_ENTRIES,
                })
            }
            (_, start) => start.map(|start| Read::Blocks { object, start, limit }),
        };
        // Pages start at one leaf, because leaves before `first_version` may be in the archive.
        self.step = next_read.map(ListingStep::Page).or(self.build_history_step(shard, version, 1));
        let entries = page.into_entries().into_iter();
        entries.map(|Entry { principal, role, expires_at, .. }| {
            ListedEntry::new(principal, Access { role, expires_at })
        })
    }

    fn build_history_step(
        &self,
        shard: ShardId,
        start: Version,
        count: u32,
    ) -> Option<ListingStep> {
        let start = start.filter(|_| start > self.first_version && !self.is_deleted())?;
        Some(ListingStep::History(shard, LeafRead::History { start, count }))
    }

    fn is_deleted(&self) -> bool {
        self.summary.as_ref().is_some_and(|summary| summary.status == ObjectStatus::Deleted)
    }

    /// Takes the object's `leaves`, newest first.
    ///
    /// # Panics
    /// If `leaves` do not answer [`Self::step`].
    pub fn handle_history(&mut self, leaves: &[ProvenLeaf]) -> Result<(), InvalidProof> {
        let Some(ListingStep::History(shard, LeafRead::History { start, count })) = self.step
        else {
            panic!("the step is {:?}, not a history", self.step);
        };
        let mut next_index = Some(start);
        for proven in leaves {
            assert_eq!(Some(proven.index), next_index, "leaves must match step");
            let leaf = proven.decode()?;
            next_index = leaf.previous_leaf_index();
            if let LeafContent::Write { write, outcome: Outcome::Changed, .. } = leaf.content
                && Some(proven.index) > self.first_version
            {
                self.record_earlier_write(write.body);
            }
        }
        self.step = self.build_history_step(shard, next_index, LEAF_READ_COUNT_MAX.min(2 * count));
        Ok(())
    }

    /// Records the changes of `body` that no later change has replaced.
    fn record_earlier_write(&mut self, body: WriteBody) {
        for assignment in body.list_assignments().rev() {
            if let Assignment::Entry(principal, access) = assignment {
                let entry = access.map(|access| ListedEntry::new(principal.clone(), access));
                self.changes.entry(principal.clone()).or_insert(entry);
            } else if let Assignment::Block(account, is_blocked) = assignment
                && self.written_blocks.insert(account.clone())
                && let Some(Listing { blocked, .. }) = &mut self.summary
            {
                _ = if is_blocked {
                    blocked.insert(account.clone())
                } else {
                    blocked.remove(account)
                };
            }
        }
    }

    /// Returns whether no write has replaced `entry`, which came from a page.
    pub fn is_final(&self, entry: &ListedEntry) -> bool {
        assert_eq!(self.step, None, "the scan must have ended");
        !self.is_deleted() && !self.changes.contains_key(&entry.principal)
    }

    /// Returns the listing with only the entries that were written during the scan.
    ///
    /// # Panics
    /// If a step is left.
    pub fn list_written_entries(&self) -> Listing {
        let summary = self.summary.clone().filter(|_| self.step.is_none());
        let entries = self.changes.values().flatten().cloned().collect();
        Listing { entries, ..summary.expect("the scan must have ended") }
    }

    /// Returns the reads for [`Self::mark_deleted_accounts`].
    ///
    /// The accounts are read after the last page. A deletion is final, so every account that is
    /// not deleted was not deleted at the instant at which the entries held.
    pub fn list_account_reads(&self, entries: &[ListedEntry]) -> Vec<Read> {
        assert_eq!(self.step, None, "the scan must have ended");
        let accounts = entries.iter().filter(|entry| entry.principal.is_account());
        accounts.map(|it| Read::Header { object: ObjectKey::for_account(&it.principal) }).collect()
    }

    /// Sets `is_deleted` and `is_suspended` in `entries`.
    ///
    /// # Panics
    /// If `results` do not answer [`Self::list_account_reads`] in order.
    pub fn mark_deleted_accounts(&self, entries: &mut [ListedEntry], results: &[ProvenRead]) {
        let reads = self.list_account_reads(entries);
        assert!(results.iter().map(|it| it.read()).eq(&reads), "results must match reads");
        let accounts = entries.iter_mut().filter(|entry| entry.principal.is_account());
        for (entry, header) in accounts.zip(results) {
            entry.is_deleted = header.status() == ObjectStatus::Deleted;
            entry.is_suspended = header.status() == ObjectStatus::Suspended;
        }
    }
}
