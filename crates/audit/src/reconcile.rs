//! What a restored backup has missed.
//!
//! A node is never asked for a list of results, from which it could omit one. The client proves the
//! header of every document, and reads every leaf after the cursor for groups and accounts.
//!
//! The new cursor claims that the application has seen every change before it. A wrong list of
//! documents would make that false, so the cursor stays at its start unless the list is plausible.

use std::collections::HashSet;

use freshledger_client::{Client, Error, ProvenRead, SavedHeads};
use freshledger_protocol::limits::LEAF_READ_COUNT_MAX;
use freshledger_protocol::{
    DocumentChange, Identifier, InputError, LeafContent, ObjectKey, ObjectStatus, Outcome,
    Principal, Read, ShardId, WriteBody,
};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

use crate::history::read_history_page;
use crate::{Change, ChangeFeed, ChangeFilter, get_cursor_size};

const CONCURRENT_HISTORIES_MAX: usize = 256;

/// The documents on which a restored application must act, in the order of the input.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct DocumentChanges {
    /// Documents that are now deleted.
    pub deleted: Vec<Identifier>,
    /// Documents that are now in the trash.
    pub trashed: Vec<Identifier>,
    /// Active documents that changed in any way after the cursor, and trashed ones whose ACL did.
    /// It is `None` without a cursor.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub changed: Option<Vec<Identifier>>,
    /// The number of documents that the ledger has never seen. They count as active.
    pub unknown_count: u64,
}

/// Groups and accounts that changed after the cursor. Each appears once in a reconciliation.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct PrincipalChanges {
    /// Groups that gained or lost a member.
    pub changed_groups: Vec<Principal>,
    /// Accounts that were deleted.
    pub deleted_accounts: Vec<Principal>,
}

/// Why a reconciliation's cursor has not advanced.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum IncompleteReconciliation {
    /// There was no cursor to start from, a batch of documents failed, or part of the log is unread.
    #[error("not every change after the backup's cursor has been read")]
    UnreadChanges,
    /// The list was empty, as after a failed export.
    #[error("the list holds no document")]
    EmptyList,
    /// The list probably holds another column, or ids in another format.
    #[error("the ledger has no record of any of the {unknown_count} ids")]
    NoKnownDocument {
        /// The number of ids in the list.
        unknown_count: u64,
    },
    /// An unknown id may be a damaged form of an unlisted document, whose change would be skipped.
    #[error(
        "the ledger has no record of {unknown_count} of the ids, and the list lacks {:?}, \
         which was written both before and after the cursor",
        document.as_str()
    )]
    UnlistedDocument {
        /// The number of listed ids that the ledger has never seen.
        unknown_count: u64,
        /// The first such unlisted document.
        document: Identifier,
    },
}

/// Compares a backup with the ledger, with bulk priority. Its results reflect every write that was
/// acknowledged before [`Self::begin`] was called.
pub struct Reconciliation {
    client: Client,
    /// The backup's cursor, or else one that covers no leaf.
    start: SavedHeads,
    has_cursor: bool,
    feed: ChangeFeed,
    /// The newest leaf of each group whose writes after the cursor have all had no effect.
    ineffective_leaves: HashSet<(ShardId, u64)>,
    /// Calls of [`Self::reconcile_documents`] that failed or were cancelled.
    unfinished_call_count: u64,
    list: ListEvidence,
}

/// What the ledger shows about the correctness of the list of documents.
#[derive(Default)]
struct ListEvidence {
    is_assumed_complete: bool,
    document_count: u64,
    unknown_count: u64,
    /// The listed documents that have a leaf after the cursor.
    written_documents: HashSet<ObjectKey>,
    /// A document that has leaves on both sides of the cursor, and is not listed.
    unlisted_document: Option<Identifier>,
}

impl ListEvidence {
    fn record_write_to_existing(&mut self, document: Identifier) {
        if self.unlisted_document.is_none()
            && !self.written_documents.contains(&ObjectKey::for_document(&document))
        {
            self.unlisted_document = Some(document);
        }
    }

    fn check_completeness(&self) -> Result<(), IncompleteReconciliation> {
        let Self { document_count, unknown_count, .. } = *self;
        if self.is_assumed_complete {
            Ok(())
        } else if document_count == 0 {
            Err(IncompleteReconciliation::EmptyList)
        } else if unknown_count == document_count {
            Err(IncompleteReconciliation::NoKnownDocument { unknown_count })
        } else if let Some(document) = self.unlisted_document.clone().filter(|_| unknown_count > 0)
        {
            Err(IncompleteReconciliation::UnlistedDocument { unknown_count, document })
        } else {
            Ok(())
        }
    }
}

impl Reconciliation {
    /// The number of documents that are read under one timeout. Fewer leave the nodes idle.
    pub const BATCH_DOCUMENT_COUNT: usize = 32_768;

    /// Fails if `since`, the backup's cursor, belongs to another cluster or is not a prefix of the
    /// ledger. Without it, only deleted and trashed documents are reported.
    pub async fn begin(client: &Client, since: Option<&SavedHeads>) -> Result<Self, Error> {
        let feed = ChangeFeed::open(client, since, ChangeFilter::All).await?;
        Ok(Self {
            client: client.with_bulk_priority(),
            start: feed.cursor().clone(),
            has_cursor: since.is_some(),
            feed,
            ineffective_leaves: HashSet::new(),
            unfinished_call_count: 0,
            list: ListEvidence::default(),
        })
    }

    /// States that the list names every document of the backup, each by its id in the ledger. The
    /// cursor then also advances if the list is empty or holds unknown ids.
    pub fn assume_complete_list(&mut self) {
        self.list.is_assumed_complete = true;
    }

    /// Returns the cursor that the application adopts once it has acted on every result. It is the
    /// one that the reconciliation began with, unless [`Self::check_completeness`] succeeds.
    pub fn cursor(&self) -> &SavedHeads {
        if self.check_completeness().is_ok() { self.feed.target() } else { &self.start }
    }

    /// Fails if a newer cursor could skip a change that has not been reported.
    pub fn check_completeness(&self) -> Result<(), IncompleteReconciliation> {
        if !self.feed.is_caught_up() || self.unfinished_call_count > 0 {
            return Err(IncompleteReconciliation::UnreadChanges);
        }
        self.list.check_completeness()
    }

    /// Reconciles any number of the backup's documents. Call it again for further ones.
    pub async fn reconcile_documents(
        &mut self,
        documents: &[Identifier],
    ) -> Result<DocumentChanges, Error> {
        let (mut changes, mut changed) = (DocumentChanges::default(), Vec::new());
        self.unfinished_call_count += 1;
        for batch in documents.chunks(Self::BATCH_DOCUMENT_COUNT) {
            let objects = batch.iter().map(ObjectKey::for_document);
            let reads = Vec::from_iter(objects.map(|object| Read::Header { object }));
            let mut comparisons = Vec::new();
            for (document, read) in batch.iter().zip(self.client.read_many(&reads).await) {
                let read = read?;
                changes.unknown_count += u64::from(read.header().is_none());
                let cursor_size = get_cursor_size(&self.start, read.shard());
                let is_after_cursor = |index| self.has_cursor && index >= cursor_size;
                if read.header().is_some_and(|header| is_after_cursor(header.last_leaf_index)) {
                    self.list.written_documents.insert(ObjectKey::for_document(document));
                }
                match read.status() {
                    ObjectStatus::Deleted => {
                        changes.deleted.push(document.clone());
                        continue;
                    }
                    ObjectStatus::Trashed => changes.trashed.push(document.clone()),
                    ObjectStatus::Active => {}
                }
                if read.version().is_some_and(is_after_cursor) {
                    comparisons.push(select_changed(&self.client, document, read, cursor_size));
                }
            }
            let mut selected = stream::iter(comparisons).buffered(CONCURRENT_HISTORIES_MAX);
            while let Some(document) = selected.try_next().await? {
                changed.extend(document);
            }
        }
        self.unfinished_call_count -= 1;
        self.list.document_count += documents.len() as u64;
        self.list.unknown_count += changes.unknown_count;
        Ok(DocumentChanges { changed: self.has_cursor.then_some(changed), ..changes })
    }

    /// Reads the next part of the log after the cursor, or returns `None` at its end. Call it after
    /// the last document. It fails if the reconciliation began without a cursor.
    pub async fn read_principal_changes(&mut self) -> Result<Option<PrincipalChanges>, Error> {
        if !self.has_cursor {
            return Err(InputError::new("since", "groups and accounts need a cursor").into());
        }
        // Another pass would move the cursor past document changes that were never reported.
        if self.feed.is_caught_up() {
            return Ok(None);
        }
        let Some(page) = self.feed.read_changes().await? else { return Ok(None) };
        let mut changes = PrincipalChanges::default();
        for Change { shard, index, leaf } in page {
            let LeafContent::Write { write, outcome, previous_leaf_index, .. } = leaf.content
            else {
                continue;
            };
            let cursor_size = get_cursor_size(&self.start, shard);
            match write.body {
                WriteBody::Document { document, .. }
                    if previous_leaf_index.is_some_and(|previous| previous < cursor_size) =>
                {
                    self.list.record_write_to_existing(document);
                }
                WriteBody::DeleteAccount(account) if outcome == Outcome::Changed => {
                    changes.deleted_accounts.push(account);
                }
                WriteBody::Group { group, .. } => {
                    // Following the group's chain of leaves saves a set of all reported groups.
                    let is_unreported = previous_leaf_index.is_none_or(|previous| {
                        previous < cursor_size || self.ineffective_leaves.remove(&(shard, previous))
                    });
                    if is_unreported && outcome == Outcome::Changed {
                        changes.changed_groups.push(Principal::Group(group));
                    } else if is_unreported {
                        self.ineffective_leaves.insert((shard, index));
                    }
                }
                _ => {}
            }
        }
        Ok(Some(changes))
    }
}

/// Returns `document`, whose version is at least `cursor_size`, unless it only moved to the trash.
async fn select_changed(
    client: &Client,
    document: &Identifier,
    read: ProvenRead,
    cursor_size: u64,
) -> Result<Option<Identifier>, Error> {
    if read.status() == ObjectStatus::Active {
        return Ok(Some(document.clone()));
    }
    // Pages start at one leaf, because leaves before the cursor may be in the archive.
    let (mut next_index, mut count) = (read.version(), 1);
    while let Some(start) = next_index.filter(|index| *index >= cursor_size) {
        let page = read_history_page(client, read.shard(), start, count).await?;
        if page.iter().any(|change| change.index >= cursor_size && is_acl_change(change)) {
            return Ok(Some(document.clone()));
        }
        next_index = page.last().and_then(|oldest| oldest.leaf.previous_leaf_index());
        count = LEAF_READ_COUNT_MAX.min(2 * count);
    }
    Ok(None)
}

fn is_acl_change(change: &Change) -> bool {
    let Some(WriteBody::Document { changes, .. }) = change.get_effective_write() else {
        return false;
    };
    changes.iter().any(|it| matches!(it, DocumentChange::Grant(..) | DocumentChange::Revoke(_)))
}
