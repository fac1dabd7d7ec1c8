//! What a restored backup has missed.
//!
//! A node is never asked for a list of results, from which it could omit one. The client proves the
//! header of every document, and reads every leaf after the cursor for groups and accounts.

use std::collections::HashSet;

use freshledger_client::{Client, Error, ProvenRead, SavedHeads};
use freshledger_protocol::limits::LEAF_READ_COUNT_MAX;
use freshledger_protocol::{
    DocumentChange, Identifier, LeafContent, ObjectKey, ObjectStatus, Outcome, Principal, Read,
    ShardId, WriteBody,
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
    pub changed: Vec<Identifier>,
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

/// Compares a backup with the ledger, with bulk priority. Its results reflect every write that was
/// acknowledged before [`Self::begin`] was called.
pub struct Reconciliation {
    client: Client,
    since: Option<SavedHeads>,
    feed: ChangeFeed,
    /// The newest leaf of each group whose writes after the cursor have all had no effect.
    ineffective_leaves: HashSet<(ShardId, u64)>,
}

impl Reconciliation {
    /// The number of documents that are read under one timeout. Fewer leave the nodes idle.
    pub const BATCH_DOCUMENT_COUNT: usize = 32_768;

    /// Fails if `since`, the backup's cursor, belongs to another cluster or is not a prefix of the
    /// ledger. Without it, only deleted and trashed documents are reported.
    pub async fn begin(client: &Client, since: Option<&SavedHeads>) -> Result<Self, Error> {
        Ok(Self {
            client: client.with_bulk_priority(),
            since: since.cloned(),
            feed: ChangeFeed::open(client, since, ChangeFilter::All).await?,
            ineffective_leaves: HashSet::new(),
        })
    }

    /// Returns the application's new cursor, which is valid once it has acted on every result.
    pub fn cursor(&self) -> &SavedHeads {
        self.feed.target()
    }

    /// Reconciles any number of the backup's documents. Call it again for further ones.
    pub async fn reconcile_documents(
        &mut self,
        documents: &[Identifier],
    ) -> Result<DocumentChanges, Error> {
        let mut changes = DocumentChanges::default();
        for batch in documents.chunks(Self::BATCH_DOCUMENT_COUNT) {
            let objects = batch.iter().map(ObjectKey::for_document);
            let reads = Vec::from_iter(objects.map(|object| Read::Header { object }));
            let mut comparisons = Vec::new();
            for (document, read) in batch.iter().zip(self.client.read_many(&reads).await) {
                let read = read?;
                changes.unknown_count += u64::from(read.header().is_none());
                let cursor_size =
                    self.since.as_ref().map(|since| get_cursor_size(since, read.shard()));
                let changed_after = cursor_size.filter(|size| read.version() >= Some(*size));
                match read.status() {
                    ObjectStatus::Deleted => {
                        changes.deleted.push(document.clone());
                        continue;
                    }
                    ObjectStatus::Trashed => changes.trashed.push(document.clone()),
                    ObjectStatus::Active => {}
                }
                if let Some(cursor_size) = changed_after {
                    comparisons.push(select_changed(&self.client, document, read, cursor_size));
                }
            }
            let mut selected = stream::iter(comparisons).buffered(CONCURRENT_HISTORIES_MAX);
            while let Some(document) = selected.try_next().await? {
                changes.changed.extend(document);
            }
        }
        Ok(changes)
    }

    /// Reads the next part of the log after the cursor, or returns `None` at its end.
    pub async fn read_principal_changes(&mut self) -> Result<Option<PrincipalChanges>, Error> {
        // Another pass would move the cursor past document changes that were never reported.
        let Some(since) = self.since.as_ref().filter(|_| !self.feed.is_caught_up()) else {
            return Ok(None);
        };
        let Some(page) = self.feed.read_changes().await? else { return Ok(None) };
        let mut changes = PrincipalChanges::default();
        for Change { shard, index, leaf } in page {
            let LeafContent::Write { write, outcome, previous_leaf_index, .. } = leaf.content
            else {
                continue;
            };
            match write.body {
                WriteBody::DeleteAccount(account) if outcome == Outcome::Changed => {
                    changes.deleted_accounts.push(account);
                }
                WriteBody::Group { group, .. } => {
                    // Following the group's chain of leaves saves a set of all reported groups.
                    let is_unreported = previous_leaf_index.is_none_or(|previous| {
                        previous < get_cursor_size(since, shard)
                            || self.ineffective_leaves.remove(&(shard, previous))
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
