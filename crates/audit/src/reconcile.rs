//! What a restored backup has missed.
//!
//! A node is never asked for a list of results, from which it could omit one. The client proves the
//! header of every document and of its ancestors, and a range of the principal index for groups and
//! accounts. A move changes a version, so a chain without a newer version is the cursor's chain.
//!
//! A list may be truncated, or be one part of several. So the returned cursor has a
//! [`PreviousCursor`]: its heads count only for the listed objects, and every other object keeps the
//! position of the last complete list, however many reconciliations lack it.

use std::collections::HashSet;

use freshledger_client::{Client, Error, ProvenRead, SavedHeads};
use freshledger_protocol::limits::LEAF_READ_COUNT_MAX;
use freshledger_protocol::{
    Assignment, Identifier, InputError, LeafRead, ObjectKey, ObjectStatus, Principal, ShardId,
    WriteBody,
};
use freshledger_verifier::Ancestry;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

use crate::ancestors::{read_ancestry, resolve_statuses};
use crate::list_evidence::{IncompleteReconciliation, ListEvidence};
use crate::principals::{PrincipalChanges, PrincipalReader};
use crate::resumption::{
    BATCH_OBJECT_COUNT, build_bulk_client, fetch_heads_with_resumption, read_headers,
};
use crate::{Change, get_cursor_size, list_uncovered_ranges};

const CONCURRENT_HISTORIES_MAX: usize = 256;

/// The documents on which a restored application must act, in the order of the input.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct DocumentChanges {
    /// Documents that are now deleted, or have a deleted ancestor.
    pub deleted: Vec<Identifier>,
    /// Documents that are now in the trash, or have an ancestor there.
    pub trashed: Vec<Identifier>,
    /// Active documents that changed in any way after the cursor, and trashed ones whose ACL did.
    /// A move counts as a change of the ACL, and an ancestor's change counts for its descendants.
    /// It includes the changes that earlier reconciliations did not report, because their lists lacked them.
    /// It is `None` without a cursor.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub changed: Option<Vec<Identifier>>,
    /// The number of documents that the ledger has never seen. They count as active.
    pub unknown_count: u64,
}

/// Compares a backup with the ledger, with bulk priority. Its results reflect every write that was
/// acknowledged before [`Self::begin`] was called.
///
/// It outlasts an overload of 60 times the client's timeout, and once it has begun, an outage too. If
/// a method fails or is canceled all the same, call it again: finished calls need no repetition.
pub struct Reconciliation {
    client: Client,
    /// The backup's cursor, or else one that covers no leaf.
    start: SavedHeads,
    has_cursor: bool,
    /// Fresh heads that extend `start`, with the objects that have been reported.
    target: SavedHeads,
    principals: PrincipalReader,
    has_read_principals: bool,
    /// The documents of calls that failed or were canceled, until another call reports them.
    unreported_documents: HashSet<ObjectKey>,
    list: ListEvidence,
}

impl Reconciliation {
    /// The number of documents that are read together. Fewer share less of their proofs.
    pub const BATCH_DOCUMENT_COUNT: usize = BATCH_OBJECT_COUNT;

    /// Fails if `since`, the backup's cursor, belongs to another cluster or is not a prefix of the
    /// ledger. Without it, only deleted and trashed documents are reported.
    pub async fn begin(client: &Client, since: Option<&SavedHeads>) -> Result<Self, Error> {
        let start = since.cloned().unwrap_or_else(|| SavedHeads::new(client.manifest(), []));
        // Not with bulk priority: other reconciliations must not make the ledger seem unavailable.
        let target = fetch_heads_with_resumption(client, &start).await?;
        let has_leaves = list_uncovered_ranges(&start, &target).next().is_some();
        let target =
            target.with_previous(since.filter(|_| has_leaves).map(SavedHeads::to_previous_cursor));
        let client = build_bulk_client(client);
        Ok(Self {
            principals: PrincipalReader::for_all(&client, &start, &target),
            client,
            start,
            has_cursor: since.is_some(),
            target,
            has_read_principals: false,
            unreported_documents: HashSet::new(),
            list: ListEvidence::default(),
        })
    }

    /// States that the lists name every document of the backup, each by its id in the ledger. The
    /// cursor then also advances if a list is empty or holds unknown ids, and no longer retains the
    /// changes that precede the backup's cursor for unlisted objects. Before
    /// [`Self::read_principal_changes`], it also saves the search of the log that unknown ids cause.
    pub fn assume_complete_list(&mut self) {
        self.list.is_assumed_complete = true;
        // Not the new heads: another part of the list may have been read before them.
        if let Some(previous) = self.target.get_previous_mut() {
            self.start.heads().iter().for_each(|head| previous.cover_head(head));
        }
    }

    /// Makes [`Self::read_principal_changes`] begin anew, and report only these groups and accounts.
    /// The cursor retains the changes of all others. Fails for any other kind of principal.
    pub fn limit_principals(&mut self, principals: Vec<Principal>) -> Result<(), Error> {
        let is_empty = principals.is_empty();
        self.principals = PrincipalReader::for_list(&self.client, &self.start, principals)?;
        (self.list.has_empty_principal_list, self.has_read_principals) = (is_empty, false);
        if let Some(previous) = self.target.get_previous_mut() {
            previous.has_principal_list = true;
        }
        Ok(())
    }

    /// Returns the cursor that the application adopts once it has acted on every result. It is the
    /// one that the reconciliation began with, unless [`Self::check_completeness`] succeeds.
    pub fn cursor(&self) -> &SavedHeads {
        if self.check_completeness().is_ok() { &self.target } else { &self.start }
    }

    /// Like [`Client::flush`], with this reconciliation's timeout. A flush needs the cluster if another
    /// process shares the head file.
    pub async fn flush_heads(&self) -> Result<(), Error> {
        self.client.flush().await
    }

    /// Fails if a newer cursor could skip a change that has not been reported.
    pub fn check_completeness(&self) -> Result<(), IncompleteReconciliation> {
        if !self.has_read_principals || !self.unreported_documents.is_empty() {
            return Err(IncompleteReconciliation::UnreadChanges);
        }
        self.list.check_completeness()
    }

    /// For documents that are a later part of a list whose first part has yielded the cursor. The inner
    /// result fails if an unknown id among them may stand for a changed document.
    pub async fn check_unknown_ids(
        &mut self,
    ) -> Result<Result<(), IncompleteReconciliation>, Error> {
        self.list.check_unknown_ids(&self.client, &self.start, &self.target).await
    }

    /// Reads the header of each of `objects` with this reconciliation's priority and retries.
    pub fn read_headers<'a>(
        &'a self,
        objects: &'a [ObjectKey],
    ) -> impl Future<Output = Result<Vec<ProvenRead>, Error>> + 'a {
        read_headers(&self.client, objects)
    }

    /// Reconciles any number of the backup's documents. Call it again for further ones.
    pub async fn reconcile_documents(
        &mut self,
        documents: &[Identifier],
    ) -> Result<DocumentChanges, Error> {
        let (mut changes, mut changed) = (DocumentChanges::default(), Vec::new());
        let objects = Vec::from_iter(documents.iter().map(ObjectKey::for_document));
        self.unreported_documents.extend(&objects);
        let batches = documents.chunks(Self::BATCH_DOCUMENT_COUNT);
        for (batch, objects) in batches.zip(objects.chunks(Self::BATCH_DOCUMENT_COUNT)) {
            changed.extend(self.reconcile_batch(batch, objects, &mut changes).await?);
        }
        objects.iter().for_each(|object| _ = self.unreported_documents.remove(object));
        self.list.document_count += documents.len() as u64;
        self.list.unknown_count += changes.unknown_count;
        Ok(DocumentChanges { changed: self.has_cursor.then_some(changed), ..changes })
    }

    /// Adds the deleted, trashed and unknown `documents` to `changes`, and returns the changed ones.
    async fn reconcile_batch(
        &mut self,
        documents: &[Identifier],
        objects: &[ObjectKey],
        changes: &mut DocumentChanges,
    ) -> Result<Vec<Identifier>, Error> {
        let ancestry = read_ancestry(&self.client, objects).await?;
        let statuses = resolve_statuses(&self.client, &ancestry, objects, &self.target).await?;
        let newer_reads = Vec::from_iter(ancestry.list_documents().filter(|read| {
            read.status() != ObjectStatus::Deleted && self.is_after_cursor(read, read.version())
        }));
        let get_size = |shard| get_cursor_size(&self.start, shard);
        let changed_objects = select_changed_objects(&self.client, get_size, newer_reads).await?;
        let skipped_documents =
            select_skipped_documents(&self.client, &self.start, objects, &ancestry).await?;
        let with_change =
            ancestry.find_nearest_matches(|it| changed_objects.contains(it.read().object()));
        let with_write = ancestry.find_nearest_matches(|it| self.is_after_cursor(it, it.version()));
        let with_status = ancestry.find_nearest_matches(|it| it.status() != ObjectStatus::Active);
        let uncovered = ancestry.find_nearest_matches(|it| self.is_uncovered(it));
        let mut changed = Vec::new();
        for ((document, object), status) in documents.iter().zip(objects).zip(statuses) {
            let header = ancestry.find_document(object).and_then(|read| read.header());
            changes.unknown_count += u64::from(header.is_none());
            // If a read has shown a trash or a deletion that no longer applies, `changed_objects` has
            // wrongly ignored that ancestor's status.
            let is_uncertain = status == ObjectStatus::Active && with_status.contains_key(object);
            if is_uncertain || with_write.contains_key(object) {
                self.list.changed_documents.insert(*object);
            }
            if uncovered.contains_key(object) {
                self.record_reported(object);
            }
            match status {
                ObjectStatus::Deleted => changes.deleted.push(document.clone()),
                ObjectStatus::Trashed => changes.trashed.push(document.clone()),
                ObjectStatus::Active | ObjectStatus::Suspended => {}
            }
            if status != ObjectStatus::Deleted
                && (is_uncertain
                    || skipped_documents.contains(object)
                    || with_change.contains_key(object))
            {
                changed.push(document.clone());
            }
        }
        Ok(changed)
    }

    /// Returns whether the new cursor reports `header` again, for each object that it does not record.
    fn is_uncovered(&self, header: &ProvenRead) -> bool {
        let previous = self.target.get_previous();
        previous.is_some_and(|it| header.version() >= Some(it.get_size(header.shard())))
    }

    /// Makes the cursor cover `object` up to its heads.
    fn record_reported(&mut self, object: &ObjectKey) {
        if let Some(previous) = self.target.get_previous_mut() {
            previous.record_reported(object);
        }
    }

    fn is_after_cursor(&self, read: &ProvenRead, leaf_index: Option<u64>) -> bool {
        self.has_cursor && leaf_index >= Some(get_cursor_size(&self.start, read.shard()))
    }

    /// Returns further groups and accounts, or `None` after the last. Call it after the last
    /// document. It fails if the reconciliation began without a cursor.
    pub async fn read_principal_changes(&mut self) -> Result<Option<PrincipalChanges>, Error> {
        if !self.has_cursor {
            return Err(InputError::new("since", "groups and accounts need a cursor").into());
        }
        let changes = self.principals.read_changes().await?;
        let headers = self.principals.take_listed_headers();
        if self.target.get_previous().is_some_and(|previous| previous.has_principal_list) {
            for header in &headers {
                if self.is_uncovered(header) {
                    self.record_reported(header.read().object());
                }
            }
        }
        if changes.is_none() {
            self.list.search_unlisted_document(&self.client, &self.start, &self.target).await?;
            self.has_read_principals = true;
        }
        Ok(changes)
    }
}

/// Returns those of `documents` that the reconciliation which returned `cursor` did not report, and
/// that changed after the position which it covers for every object.
async fn select_skipped_documents(
    client: &Client,
    cursor: &SavedHeads,
    documents: &[ObjectKey],
    ancestry: &Ancestry,
) -> Result<HashSet<ObjectKey>, Error> {
    let Some(previous) = cursor.get_previous() else { return Ok(HashSet::new()) };
    let list_unreported = || documents.iter().filter(|it| !previous.is_reported(it));
    let mut newer_reads = ancestry.list_with_ancestors(list_unreported());
    newer_reads.retain(|read| {
        read.status() != ObjectStatus::Deleted
            && read.version() >= Some(previous.get_size(read.shard()))
    });
    let get_size = |shard| previous.get_size(shard);
    let changed_objects = select_changed_objects(client, get_size, newer_reads).await?;
    let with_change =
        ancestry.find_nearest_matches(|it| changed_objects.contains(it.read().object()));
    Ok(list_unreported().filter(|it| with_change.contains_key(*it)).copied().collect())
}

/// Applies [`select_changed`] to all `reads`.
async fn select_changed_objects(
    client: &Client,
    get_size: impl Fn(ShardId) -> u64,
    reads: Vec<&ProvenRead>,
) -> Result<HashSet<ObjectKey>, Error> {
    let futures = Vec::from_iter(
        reads.into_iter().map(|it| select_changed(client, it, get_size(it.shard()))),
    );
    // In order, the many active documents would keep the few trashed ones' requests sequential.
    let selected: Vec<_> =
        stream::iter(futures).buffer_unordered(CONCURRENT_HISTORIES_MAX).try_collect().await?;
    Ok(selected.into_iter().flatten().collect())
}

/// Returns the object of `read`, whose version is at least `cursor_size`, unless the log shows that
/// it was only trashed.
async fn select_changed(
    client: &Client,
    read: &ProvenRead,
    cursor_size: u64,
) -> Result<Option<ObjectKey>, Error> {
    let object = *read.read().object();
    if read.status() == ObjectStatus::Active || !client.may_read_log() {
        return Ok(Some(object));
    }
    // Pages start at one leaf, because leaves before the cursor may be in the archive.
    let (mut next_index, mut count) = (read.version(), 1);
    while let Some(start) = next_index.filter(|index| *index >= cursor_size) {
        let (shard, leaf_read) = (read.shard(), LeafRead::History { start, count });
        let page = client.read_leaves(shard, leaf_read).await?;
        let page = Change::decode_all(shard, &page.leaves)?;
        if page.iter().any(|change| change.index >= cursor_size && is_acl_change(change)) {
            return Ok(Some(object));
        }
        next_index = page.last().and_then(|oldest| oldest.leaf.previous_leaf_index());
        count = LEAF_READ_COUNT_MAX.min(2 * count);
    }
    Ok(None)
}

fn is_acl_change(change: &Change) -> bool {
    let mut assignments =
        change.get_effective_write().into_iter().flat_map(WriteBody::list_assignments);
    assignments.any(|it| !matches!(it, Assignment::Status(_)))
}
