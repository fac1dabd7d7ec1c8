//! Writes one shard's rows without undoing any logged change.
//!
//! Every write has `base_size = checked_size`, and the import has seen every leaf of its object
//! below that size. So a revocation below `checked_size` is in `changes`, and its row is skipped.
//! For a revocation at or above it, the state machine rejects the write, however late that arrives;
//! the import then reads the log further and finds the revocation. The same holds for a member's
//! removal, a shortened expiry, a move, a trash and a suspension. A deletion is never rejected as
//! late, so it carries the version of its object.
//!
//! `revoke-all` cannot revoke a row that is not written yet. So its fence below `checked_size` skips
//! every new entry and parent of its object, and a later fence rejects the write like any narrowing.
//! To succeed on an object that others keep narrowing, a rejected write is repeated with an expiry,
//! which exempts it from that rule. It then has a [guard](crate::fence_guard), so that it cannot survive an
//! unseen `revoke-all`. The expiry counts from the last checked leaf, which precedes any such fence.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use freshledger_client::{
    Client, DeletionPolicy, Error as ClientError, ProvenLeaf, ProvenRead, Receipt, Unavailable,
    WriteRequest,
};
use freshledger_protocol::limits::{
    CANCELED_WRITE_VALIDITY_MAX, LEAF_READ_COUNT_MAX, SHARD_WRITES_MAX, WRITE_CHANGES_MAX,
};
use freshledger_protocol::{
    Access, EntryPosition, LeafContent, LeafRead, ObjectKind, ObjectStatus, Outcome, Principal,
    Read, Rejection, RequestId, ShardId, Version, Write, WriteBody, compute_expiry, encode,
};
use parking_lot::Mutex;
use sha2::{Digest, Sha256};

use crate::fence_guard::{
    Guards, add_guard, build_guard_grant, build_guard_removal, split_guard_assignment,
};
use crate::folders::find_ledger_parent;
use crate::hierarchy::Hierarchy;
use crate::history::visit_histories;
use crate::progress::RowOutcome;
use crate::reads::ATTEMPT_COUNT_MAX;
use crate::record::{Object, Record, RecordKey, Value, intersect_entries, split_assignment};
use crate::spill_queue::{Run, SpillQueue};
use crate::write_body::build_body;
use crate::{ImportError, Progress, Summary};

/// The client sends a batch of this size as one request.
const BATCH_BYTES_MAX: usize = 160 << 10;
/// Marks the request ids of all imports. Their other 8 bytes are random.
const REQUEST_ID_PREFIX: &[u8] = b"import\0\x01";
/// Marks a temporary value instead. Imports ignore such a leaf, so that a repetition writes the file's.
const TEMPORARY_ID_PREFIX: &[u8] = b"import\0\x02";
/// A log with more leaves than this for each row is not scanned; the documents' histories are read.
const SCANNED_LEAVES_PER_ROW_MAX: u64 = 8;

/// The client of an import. Tests wrap a [`Client`] to force races.
pub trait ShardClient: Clone + Send + Sync + 'static {
    /// Returns the client that performs the reads.
    fn get_reader(&self) -> Client;

    /// Sends `writes` without changing their bases, and returns a result for each.
    fn submit_writes(
        &self,
        writes: Vec<Write>,
    ) -> impl Future<Output = Vec<Result<Receipt, ClientError>>> + Send;
}

impl ShardClient for Client {
    fn get_reader(&self) -> Client {
        self.with_bulk_priority()
    }

    async fn submit_writes(&self, writes: Vec<Write>) -> Vec<Result<Receipt, ClientError>> {
        // The import has read each base through this client.
        let (heads, shard_count) = (self.trusted_heads(), self.manifest().shard_count);
        let requests = writes.into_iter().map(|write| {
            let head = heads.get_head(write.body.compute_shard(shard_count));
            WriteRequest::from_write(write, **head.expect("the import has read the shard's log"))
        });
        // The parser has refused damaged ids, unless the caller allowed them.
        let client = self.with_bulk_priority().with_exact_ids();
        // A file may put a document below a folder that it deletes. The plan rejects other such moves.
        client
            .with_deletion_policy(DeletionPolicy::RefuseRevival)
            .write_many(requests.collect())
            .await
    }
}

/// A row of the current batch, with what the log says about its key.
struct PendingRow {
    row: Record,
    /// The row's index in `deferred_flags`.
    flag_index: usize,
    /// The leaf index and the value of the latest change that an import may narrow.
    imported_value: Option<(u64, Value)>,
    is_history_read: bool,
    is_superseded: bool,
    is_object_emptied: bool,
    /// Whether the file deletes the row's document.
    is_object_deleted: bool,
    /// Whether the row has a default value that the leaves before the preserved ones have left as it is.
    is_unchanged: bool,
    /// Whether the row may have caused [`is_caused_by_group`], and so gets a write of its own.
    is_isolated: bool,
    /// Whether a write of the row was rejected as `stale_base`.
    is_contended: bool,
    is_sent: bool,
    /// Whether a later pass writes the file's value. The summary does not count this write.
    is_temporary: bool,
    /// Whether `row` has only the narrowing part of the file's value, whose widening is skipped.
    is_partial: bool,
    outcome: Option<RowOutcome>,
}

/// Which rows a [`ShardImport`] is given.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Pass {
    /// Statuses and parents. Those whose order matters are deferred instead of written.
    Headers,
    /// Some of the deferred rows.
    Deferred,
    /// Grants and memberships, or blocks. A deletion only marks the rows of its document.
    Entries,
    /// As `Entries`, but only those that narrow the ledger's value are written, and the others deferred.
    NarrowerEntries,
    /// Temporary parents, which are no rows of the file.
    Detachments,
}

impl Pass {
    fn is_deferring(self) -> bool {
        matches!(self, Self::Headers | Self::NarrowerEntries)
    }
}

/// What the imports of all shards share.
#[derive(Debug, Clone)]
pub(crate) struct ImportContext {
    pub(crate) window: u64,
    pub(crate) progress: Arc<Progress>,
    /// The source of the moves' hints.
    pub(crate) hierarchy: Arc<Hierarchy>,
    /// The keys of the skipped parent rows for which no other writer has set a parent. They are
    /// counted, and stay among the deferred rows only so that the plan protects their documents.
    pub(crate) skipped_moves: Arc<Mutex<BTreeSet<RecordKey>>>,
    pub(crate) actor: Option<Box<Principal>>,
    pub(crate) is_dry_run: bool,
}

pub(crate) struct ShardImport<C> {
    client: C,
    shard: ShardId,
    pass: Pass,
    /// Whether leaves precede the preserved ones, so that the log alone does not show a current value.
    has_earlier_leaves: bool,
    /// The leaves that are read for each document. The log is scanned from the end of this range.
    unscanned_range: Range<u64>,
    batch_writes_max: usize,
    checked_size: u64,
    /// The timestamp of the newest leaf that the scan has read, which is below `checked_size`.
    checked_timestamp_ms: Option<u64>,
    /// Whether the newest known head has `checked_size`.
    is_log_checked: bool,
    /// Logged changes whose keys no batch has reached yet.
    changes: SpillQueue,
    /// In ascending order of key.
    batch: Vec<PendingRow>,
    /// The latest row that deletes its object, whose other rows follow it.
    deletion_key: Option<RecordKey>,
    /// The highest key of a fence so far. Later batches may have further rows of its object.
    fence_key: Option<RecordKey>,
    /// The guards of the objects that have had rows in `batch`.
    guards: Guards,
    /// Whether each row so far is deferred. Only a deferring pass fills it.
    deferred_flags: Vec<bool>,
    summary: Summary,
    context: ImportContext,
}

impl<C: ShardClient> ShardImport<C> {
    pub(crate) fn new(
        client: C,
        shard: ShardId,
        leaf_range: Range<u64>,
        pass: Pass,
        context: ImportContext,
    ) -> Self {
        // The rest of the window is left for other writers.
        let window_share = (context.window / 4).clamp(1, SHARD_WRITES_MAX as u64);
        Self {
            client,
            shard,
            pass,
            has_earlier_leaves: leaf_range.start > 0,
            batch_writes_max: window_share as usize,
            checked_size: leaf_range.end,
            checked_timestamp_ms: None,
            unscanned_range: leaf_range,
            is_log_checked: false,
            changes: SpillQueue::default(),
            batch: Vec::new(),
            summary: Summary::default(),
            deletion_key: None,
            fence_key: None,
            guards: Guards::default(),
            deferred_flags: Vec::new(),
            context,
        }
    }

    /// Returns the summary of the finished rows, and in a deferring pass the deferred ones.
    pub(crate) async fn write_rows(
        mut self,
        mut rows: Run,
    ) -> Result<(Summary, Option<Run>), ImportError> {
        let all_rows = rows.clone();
        let Range { start, end } = self.unscanned_range;
        if end - start <= rows.remaining_count() * SCANNED_LEAVES_PER_ROW_MAX {
            (self.checked_size, self.unscanned_range) = (start, start..start);
        }
        let mut next_row = rows.read_record()?;
        let (mut attempt_count, mut stalled_at) = (1, None::<Instant>);
        let timeout = self.client.get_reader().timeout();
        loop {
            self.fill_batch(&mut next_row, &mut rows)?;
            if self.batch.is_empty() {
                let select_rows = || all_rows.select_records(self.deferred_flags.into_iter());
                return Ok((self.summary, self.pass.is_deferring().then(select_rows)));
            }
            let is_last_attempt = stalled_at.is_some_and(|it| it.elapsed() >= timeout);
            let row_count = self.batch.len();
            attempt_count = match self.attempt_batch().await {
                Err(error) if error.is_unavailable() && attempt_count < ATTEMPT_COUNT_MAX => {
                    attempt_count + 1
                }
                Err(error) => return Err(error),
                Ok(()) => 1,
            };
            if self.batch.len() < row_count {
                stalled_at = None;
            } else if is_last_attempt && attempt_count == 1 {
                return Err(ClientError::from(Unavailable::DeadlinePassed).into());
            } else {
                stalled_at.get_or_insert_with(Instant::now);
            }
        }
    }

    fn fill_batch(
        &mut self,
        next_row: &mut Option<Record>,
        rows: &mut Run,
    ) -> Result<(), ImportError> {
        let mut object_count = split_writes(&mut self.batch).count();
        let count_bytes = |row: &Record| estimate_bytes(row, &self.context.hierarchy);
        let mut batch_bytes: usize = self.batch.iter().map(|it| count_bytes(&it.row)).sum();
        while let Some(row) = next_row.take_if(|row| {
            let is_new =
                self.batch.last().is_none_or(|last| !last.row.key.has_same_object(&row.key));
            object_count += usize::from(is_new);
            batch_bytes += count_bytes(row);
            object_count <= self.batch_writes_max && batch_bytes <= BATCH_BYTES_MAX
        }) {
            *next_row = rows.read_record()?;
            let is_object_deleted =
                self.deletion_key.as_ref().is_some_and(|it| it.has_same_object(&row.key));
            let flag_index = self.deferred_flags.len();
            self.deferred_flags.extend(self.pass.is_deferring().then_some(false));
            if row.is_deletion() {
                self.deletion_key = Some(row.key.clone());
                if matches!(self.pass, Pass::Entries | Pass::NarrowerEntries) {
                    continue;
                }
            }
            self.batch.push(PendingRow {
                is_object_emptied: self
                    .fence_key
                    .as_ref()
                    .is_some_and(|it| it.has_same_object(&row.key)),
                is_unchanged: row.value.as_ref().is_some_and(Value::is_default)
                    && self.pass == Pass::Headers,
                row,
                flag_index,
                imported_value: None,
                is_history_read: false,
                is_object_deleted,
                is_isolated: false,
                is_contended: false,
                is_superseded: false,
                is_sent: false,
                is_temporary: self.pass == Pass::Detachments,
                is_partial: false,
                outcome: None,
            });
        }
        Ok(())
    }

    /// Removes from the batch every row whose outcome becomes known.
    async fn attempt_batch(&mut self) -> Result<(), ImportError> {
        let reader = self.client.get_reader();
        self.compare_default_values(&reader).await?;
        self.read_histories(&reader).await?;
        self.check_log(&reader).await?;
        if self.grant_guards(&reader).await? {
            self.check_log(&reader).await?;
        }
        match self.pass {
            Pass::Headers => self.defer_rows(),
            Pass::NarrowerEntries => self.defer_wider_entries(&reader).await?,
            _ => {}
        }
        let result = match self.context.is_dry_run {
            _ if self.batch.is_empty() => Ok(()),
            true => self.preview_batch(&reader).await,
            false => self.submit_batch(&reader).await,
        };
        self.remove_finished_rows();
        result?;
        self.remove_guards().await
    }

    /// Reads the log to its end, and removes the rows whose outcome it shows.
    async fn check_log(&mut self, reader: &Client) -> Result<(), ImportError> {
        while !self.is_log_checked {
            let read = LeafRead::Range { start: self.checked_size, count: LEAF_READ_COUNT_MAX };
            let page = reader.read_leaves(self.shard, read).await?;
            page.leaves.iter().try_for_each(|leaf| self.record_changes(leaf))?;
            self.checked_size += page.leaves.len() as u64;
            if let Some(leaf) = page.leaves.last() {
                let leaf = leaf.decode().map_err(ClientError::InvalidProof)?;
                self.checked_timestamp_ms = Some(leaf.timestamp_ms);
            }
            self.is_log_checked = self.checked_size >= page.head.size;
        }
        self.apply_changes()?;
        self.remove_finished_rows();
        Ok(())
    }

    /// Clears `is_unchanged` of each new row whose object has another value in the ledger.
    async fn compare_default_values(&mut self, reader: &Client) -> Result<(), ImportError> {
        let rows = self.batch.iter_mut().filter(|it| it.is_unchanged && !it.is_history_read);
        let mut rows = Vec::from_iter(rows.filter(|_| self.has_earlier_leaves));
        let mut reads = Vec::from_iter(rows.iter().map(|pending| build_header_read(pending)));
        reads.dedup();
        let mut headers = reader.read_many(&reads).await.into_iter();
        for rows in rows.chunk_by_mut(|left, right| left.row.key.has_same_object(&right.row.key)) {
            let header = headers.next().expect("each object has a read")?;
            for pending in rows {
                pending.is_unchanged = match pending.row.value {
                    Some(Value::Active) => header.status() == ObjectStatus::Active,
                    _ => find_ledger_parent(&header).is_none(),
                };
            }
        }
        Ok(())
    }

    async fn read_histories(&mut self, reader: &Client) -> Result<(), ImportError> {
        let has_histories = !self.unscanned_range.is_empty();
        let unread = self.batch.iter().filter(|pending| has_histories && !pending.is_history_read);
        let mut reads: Vec<_> = unread.map(build_header_read).collect();
        reads.dedup();
        // The reads may outlast the window of a busy shard, so the base is refreshed after them.
        self.is_log_checked &= reads.is_empty();
        let (shard, leaf_range) = (self.shard, self.unscanned_range.clone());
        visit_histories(reader, shard, &reads, leaf_range, |leaf| self.record_changes(leaf))
            .await?;
        self.batch.iter_mut().for_each(|pending| pending.is_history_read = true);
        Ok(())
    }

    fn record_changes(&mut self, leaf: &ProvenLeaf) -> Result<(), ImportError> {
        // An `Unchanged` revocation counts: it may have come before the import reached the row.
        let LeafContent::Write { write, outcome: Outcome::Changed | Outcome::Unchanged, .. } =
            leaf.decode().map_err(ClientError::InvalidProof)?.content
        else {
            return Ok(());
        };
        let Some(object) = Object::from_body(&write.body) else { return Ok(()) };
        let object_key = object.compute_key();
        for (attribute, value) in write.body.list_assignments().filter_map(split_guard_assignment) {
            let key = RecordKey::new(&object_key, &object, &attribute);
            self.changes.push(Record { key, position: leaf.index, value })?;
        }
        let is_import = has_id_prefix(&write, REQUEST_ID_PREFIX);
        if !is_import && has_id_prefix(&write, TEMPORARY_ID_PREFIX) {
            return Ok(());
        }
        for (attribute, value) in write.body.list_assignments().map(split_assignment) {
            // A deletion is final whoever wrote it, so no row can overwrite it.
            let value = value.filter(|it| is_import || *it == Value::Deleted);
            let key = RecordKey::new(&object_key, &object, &attribute);
            self.changes.push(Record { key, position: leaf.index, value })?;
        }
        Ok(())
    }

    fn apply_changes(&mut self) -> Result<(), ImportError> {
        let last_key = self.batch.last().expect("the batch has a row").row.key.clone();
        while let Some(change) = self.changes.pop_if(|change| change.key <= last_key)? {
            if change.key.is_fence() {
                self.apply_fence(change.key);
            } else if change.key.is_guard() {
                if change.value.is_none() || self.list_object_rows(&change.key).next().is_some() {
                    self.guards.record_change(change);
                }
            } else if let Ok(index) = self.batch.binary_search_by(|it| it.row.key.cmp(&change.key))
            {
                let pending = &mut self.batch[index];
                pending.is_superseded |= change.value.is_none();
                let value = change.value.map(|value| (change.position, value));
                pending.imported_value = pending.imported_value.take().max(value);
            }
        }
        for pending in self.batch.iter_mut().filter(|pending| pending.outcome.is_none()) {
            let imported = pending.imported_value.as_ref().map(|(_, value)| value);
            let values = pending.row.value.as_ref().zip(imported);
            if let Some(part) = values.and_then(|(new, old)| new.find_narrowing_part(old)) {
                (pending.row.value, pending.is_partial) = (Some(part), true);
            }
            let value = pending.row.value.as_ref();
            // Nothing tells which of two files is the newer, so an import only narrows a value.
            let is_widening = value.zip(imported).is_some_and(|(new, old)| new.may_widen(old));
            let is_skipped = pending.is_superseded || is_widening;
            // The deletion may have been skipped or rejected, so a narrowing is still written.
            let is_narrowing = !is_skipped && imported.is_some() && imported != value;
            let may_narrow =
                self.pass == Pass::NarrowerEntries && !is_skipped && imported.is_none();
            if pending.is_object_deleted && !pending.is_sent && !is_narrowing && !may_narrow {
                pending.outcome = Some(RowOutcome::DocumentDeleted);
            } else if is_skipped {
                pending.outcome = Some(RowOutcome::Superseded);
            } else if pending.is_unchanged && imported.is_none() {
                pending.outcome = Some(RowOutcome::Unchanged);
            } else if pending.is_object_emptied
                && imported.is_none()
                && !may_narrow
                && !matches!(value, Some(Value::Disabled | Value::Deleted | Value::Blocked))
            {
                pending.outcome = Some(RowOutcome::ObjectEmptied);
            } else if imported == value {
                pending.outcome = Some(if pending.is_sent {
                    RowOutcome::Imported
                } else {
                    RowOutcome::AlreadyImported
                });
            }
            if matches!(pending.outcome, Some(RowOutcome::Superseded | RowOutcome::ObjectEmptied))
                && matches!(value, Some(Value::Parent(..)))
                && !pending.is_superseded
                && !pending.is_temporary
            {
                self.context.skipped_moves.lock().insert(pending.row.key.clone());
                if self.pass.is_deferring() {
                    self.deferred_flags[pending.flag_index] = true;
                }
            }
        }
        Ok(())
    }

    /// Lists the rows of the object of `guard_key`.
    fn list_object_rows(&self, guard_key: &RecordKey) -> impl Iterator<Item = &PendingRow> {
        let start = self.batch.partition_point(|pending| pending.row.key < *guard_key);
        self.batch[start..].iter().take_while(|it| guard_key.has_same_object(&it.row.key))
    }

    fn apply_fence(&mut self, key: RecordKey) {
        let start = self.batch.partition_point(|pending| pending.row.key < key);
        let rows = self.batch[start..].iter_mut().take_while(|it| key.has_same_object(&it.row.key));
        rows.for_each(|pending| pending.is_object_emptied = true);
        self.fence_key = self.fence_key.take().max(Some(key));
    }

    /// Removes the rows whose order matters from the batch, and marks them in `deferred_flags`.
    fn defer_rows(&mut self) {
        let is_deferred = |pending: &mut PendingRow| match pending.row.value {
            Some(Value::Disabled) => false,
            Some(Value::Deleted) => pending.row.key.find_document().is_some(),
            _ => true,
        };
        self.batch
            .extract_if(.., is_deferred)
            .for_each(|it| self.deferred_flags[it.flag_index] = true);
    }

    /// Removes the rows that may widen the ledger's value from the batch, and marks them in `deferred_flags`.
    async fn defer_wider_entries(&mut self, reader: &Client) -> Result<(), ImportError> {
        // A row that remains beside an imported value narrows it.
        let is_undecided =
            |pending: &PendingRow| pending.imported_value.is_none() && !pending.is_sent;
        let rows = self.batch.iter().filter(|it| self.has_earlier_leaves && is_undecided(it));
        let reads = Vec::from_iter(rows.map(|PendingRow { row, .. }| Read::Entry {
            object: row.key.decode_fields().0.compute_key(),
            position: EntryPosition::for_principal(&row.decode_principal()),
        }));
        let results = reader.read_many(&reads).await.into_iter().collect::<Result<Vec<_>, _>>()?;
        let mut results = results.iter();
        self.batch.retain_mut(|pending| {
            let Some(Value::Entry(role, expires_at)) =
                pending.row.value.clone().filter(|_| is_undecided(pending))
            else {
                return true;
            };
            let (new, entry) =
                (Access { role, expires_at }, results.next().and_then(|it| it.entries().first()));
            let earlier = entry.map(|it| Access { role: it.role, expires_at: it.expires_at });
            let is_wider = earlier.is_none_or(|it| new.exceeds(it));
            let is_deferred = is_wider && !pending.is_object_deleted && !pending.is_object_emptied;
            self.deferred_flags[pending.flag_index] |= is_deferred;
            match earlier.filter(|it| it.exceeds(new)) {
                // The row also widens, as a lower role with a later expiry does, so only its narrowing is due.
                Some(earlier) if is_wider => {
                    pending.row.value = Some(intersect_entries(earlier, new));
                    (pending.is_temporary, pending.is_isolated) = (is_deferred, true);
                    pending.is_partial = pending.is_object_emptied;
                }
                Some(_) => {}
                None if is_deferred => return false,
                None if pending.is_object_deleted => {
                    pending.outcome = Some(RowOutcome::DocumentDeleted)
                }
                None if pending.is_object_emptied => {
                    pending.outcome = Some(RowOutcome::ObjectEmptied)
                }
                None => {}
            }
            true
        });
        self.remove_finished_rows();
        Ok(())
    }

    /// Gives each row the outcome that its write would have, unless that exceeds a limit.
    async fn preview_batch(&mut self, reader: &Client) -> Result<(), ImportError> {
        let reads =
            Vec::from_iter(split_writes(&mut self.batch).map(|it| build_header_read(&it[0])));
        let headers = reader.read_many(&reads).await;
        for (rows, header) in split_writes(&mut self.batch).zip(headers) {
            let header = header?;
            let outcome = match (header.read().object().kind, header.status()) {
                (ObjectKind::Document, ObjectStatus::Deleted) => RowOutcome::DocumentDeleted,
                (_, ObjectStatus::Deleted) if !rows[0].row.is_deletion() => RowOutcome::Superseded,
                _ => RowOutcome::Imported,
            };
            rows.iter_mut().for_each(|pending| pending.outcome = Some(outcome));
        }
        Ok(())
    }

    /// Returns the condition of each deletion among the first `row_count` rows: a version that the import has checked.
    async fn read_deletion_versions(&self, reader: &Client) -> Result<Vec<Version>, ImportError> {
        let deletions = self.batch.iter().filter(|pending| pending.row.is_deletion());
        let headers = reader.read_many(&Vec::from_iter(deletions.map(build_header_read))).await;
        // A newer version becomes `None`, which the ledger rejects.
        let get_version =
            |header: ProvenRead| header.version().filter(|it| *it < self.checked_size);
        headers.into_iter().map(|header| Ok(get_version(header?))).collect()
    }

    async fn submit_batch(&mut self, reader: &Client) -> Result<(), ImportError> {
        let mut versions = self.read_deletion_versions(reader).await?.into_iter();
        let expiry_ms = self.compute_expiry_ms(reader);
        let writes = split_writes(&mut self.batch).map(|rows| Write {
            if_version: rows[0].row.is_deletion().then(|| versions.next()).flatten(),
            ..build_write(rows, self.checked_size, expiry_ms, &self.guards, &self.context)
        });
        let writes = Vec::from_iter(writes);
        let results = self.submit_writes(writes).await;

        // If the log grew by exactly these writes, their receipts have shown every new leaf.
        let expected_size = self.checked_size + results.len() as u64;
        self.is_log_checked =
            results.iter().all(|it| it.as_ref().is_ok_and(|receipt| receipt.size <= expected_size));
        if self.is_log_checked {
            self.checked_size = expected_size;
        }
        let mut batch_result = Ok(());
        for (rows, result) in split_writes(&mut self.batch).zip(results) {
            let outcome = match result {
                Ok(_) => Some(RowOutcome::Imported),
                Err(ClientError::Rejected(Rejection::DocumentDeleted)) => {
                    Some(RowOutcome::DocumentDeleted)
                }
                Err(error) if is_caused_by_group(&error) && rows.len() > 1 => {
                    for pending in rows.iter_mut() {
                        pending.is_isolated =
                            matches!(pending.row.decode_principal(), Principal::Group(_));
                    }
                    None
                }
                Err(error) if is_caused_by_group(&error) => Some(RowOutcome::Rejected),
                Err(ClientError::InvalidInput(error)) if error.field == "parent" => {
                    Some(RowOutcome::Rejected)
                }
                Err(ClientError::InvalidInput(error)) if error.field == "document" => {
                    Some(RowOutcome::DocumentDeleted)
                }
                Err(ClientError::Rejected(Rejection::AccountDeleted)) => {
                    Some(RowOutcome::Superseded)
                }
                Err(ClientError::Rejected(Rejection::StaleBase)) => {
                    rows.iter_mut().for_each(|pending| pending.is_contended = true);
                    None
                }
                Err(ClientError::Rejected(
                    Rejection::VersionMismatch | Rejection::HasDepartures,
                )) => None,
                Err(error) => {
                    batch_result = batch_result.and(Err(error.into()));
                    None
                }
            };
            for pending in rows {
                (pending.outcome, pending.is_sent) = (outcome, true);
            }
        }
        batch_result
    }

    fn compute_expiry_ms(&self, reader: &Client) -> Option<u64> {
        let validity = reader.timeout().min(CANCELED_WRITE_VALIDITY_MAX);
        compute_expiry(self.checked_timestamp_ms?, validity)
    }

    async fn submit_writes(&self, writes: Vec<Write>) -> Vec<Result<Receipt, ClientError>> {
        let results = self.client.submit_writes(writes).await;
        if results.iter().any(|it| matches!(it, Ok(_) | Err(ClientError::OutcomeUnknown(_)))) {
            self.context.progress.may_have_written.store(true, Ordering::Relaxed);
        }
        results
    }

    /// Sends a guard to each object that has a contended row and lacks one. Returns whether there is any.
    async fn grant_guards(&mut self, reader: &Client) -> Result<bool, ImportError> {
        let rows = self.batch.iter().filter(|pending| pending.is_contended);
        let mut keys = Vec::from_iter(rows.map(|pending| &pending.row.key));
        keys.dedup_by(|left, right| left.has_same_object(right));
        keys.retain(|key| self.guards.find_key(key).is_none());
        let bodies = Vec::from_iter(keys.into_iter().filter_map(build_guard_grant));
        let has_bodies = !bodies.is_empty();
        self.write_guard_changes(bodies, self.compute_expiry_ms(reader)).await?;
        Ok(has_bodies)
    }

    /// Removes each guard that no row needs, also one that an interrupted import has left.
    async fn remove_guards(&mut self) -> Result<(), ImportError> {
        let is_unused = |key: &&RecordKey| {
            !self.context.is_dry_run && !self.list_object_rows(key).any(|it| it.is_contended)
        };
        let keys = Vec::from_iter(self.guards.list_keys().filter(is_unused).cloned());
        self.write_guard_changes(keys.iter().map(build_guard_removal).collect(), None).await?;
        keys.into_iter().for_each(|key| self.guards.record_removal(key));
        Ok(())
    }

    /// Only the log shows which of `bodies` have applied.
    async fn write_guard_changes(
        &mut self,
        bodies: Vec<WriteBody>,
        expiry_ms: Option<u64>,
    ) -> Result<(), ImportError> {
        if bodies.is_empty() {
            return Ok(());
        }
        self.is_log_checked = false;
        let writes = bodies.into_iter().map(|body| {
            let write = Write {
                request_id: generate_request_id(TEMPORARY_ID_PREFIX),
                base_size: self.checked_size,
                if_version: None,
                body,
                actor: self.context.actor.as_deref().cloned().map(Into::into),
            };
            let add_expiry = |it| compute_reissue_id(&write, TEMPORARY_ID_PREFIX).with_expiry(it);
            Write { request_id: expiry_ms.map_or(write.request_id, add_expiry), ..write }
        });
        let mut results = self.submit_writes(writes.collect()).await.into_iter();
        results.try_for_each(|result| match result {
            Ok(_) | Err(ClientError::Rejected(_)) => Ok(()),
            Err(error) => Err(error.into()),
        })
    }

    fn remove_finished_rows(&mut self) {
        let mut finished_count = 0;
        for pending in self.batch.extract_if(.., |pending| pending.outcome.is_some()) {
            finished_count += u64::from(!pending.is_temporary);
            // A pass of detachments has a summary of its own.
            let is_counted = !pending.is_temporary || self.pass == Pass::Detachments;
            if let Some(outcome) = pending.outcome.filter(|_| is_counted) {
                let outcome = match outcome {
                    RowOutcome::Imported | RowOutcome::AlreadyImported if pending.is_partial => {
                        RowOutcome::Superseded
                    }
                    outcome => outcome,
                };
                self.summary.count_row(outcome, pending.row.position);
            }
        }
        self.context.progress.finished_row_count.fetch_add(finished_count, Ordering::Relaxed);
    }
}

fn split_writes(batch: &mut [PendingRow]) -> impl Iterator<Item = &mut [PendingRow]> {
    batch
        .chunk_by_mut(|left, right| {
            left.row.key.has_same_object(&right.row.key) && !left.is_isolated && !right.is_isolated
        })
        .flat_map(|rows| {
            let guard_count = usize::from(rows.iter().any(|pending| pending.is_contended));
            rows.chunks_mut(WRITE_CHANGES_MAX - guard_count)
        })
}

/// Returns whether `error` is that of one group grant too many, or of a subgroup that would form a cycle
/// or too many levels.
fn is_caused_by_group(error: &ClientError) -> bool {
    match error {
        ClientError::InvalidInput(error) => error.field == "principal",
        _ => matches!(error, ClientError::Rejected(Rejection::TooManyGroups)),
    }
}

fn build_header_read(pending: &PendingRow) -> Read {
    Read::Header { object: pending.row.key.decode_fields().0.compute_key() }
}

fn estimate_bytes(row: &Record, hierarchy: &Hierarchy) -> usize {
    let value_bytes = match &row.value {
        Some(Value::Entry(_, Some(expires_at))) => size_of_val(expires_at),
        Some(Value::Parent(Some(parent), _)) => {
            parent.as_str().len() + Sha256::output_size() * hierarchy.list_chain(parent).count()
        }
        _ => 0,
    };
    row.key.as_bytes().len() + value_bytes
}

/// The write has `expiry_ms` only if one of `rows` is contended, and their object has a guard or is an account.
fn build_write(
    rows: &[PendingRow],
    base_size: u64,
    expiry_ms: Option<u64>,
    guards: &Guards,
    context: &ImportContext,
) -> Write {
    let body = build_body(rows.iter().map(|pending| &pending.row), &context.hierarchy);
    let id_prefix = if rows[0].is_temporary { TEMPORARY_ID_PREFIX } else { REQUEST_ID_PREFIX };
    let request_id = generate_request_id(id_prefix);
    let mut write = Write {
        request_id,
        base_size,
        if_version: None,
        body,
        actor: context.actor.as_deref().cloned().map(Into::into),
    };
    if let Some(expiry_ms) = expiry_ms.filter(|_| rows.iter().any(|pending| pending.is_contended)) {
        match (guards.find_key(&rows[0].row.key), &write.body) {
            (Some(guard_key), _) => add_guard(&mut write.body, guard_key),
            (None, WriteBody::Document { .. } | WriteBody::Group { .. }) => return write,
            (None, _) => {}
        }
        write.request_id = compute_reissue_id(&write, id_prefix).with_expiry(expiry_ms);
    }
    write
}

fn generate_request_id(id_prefix: &[u8]) -> RequestId {
    let mut request_id = RequestId(rand::random());
    request_id.0[..id_prefix.len()].copy_from_slice(id_prefix);
    request_id
}

/// Returns whether [`build_write`] has built `write` with `id_prefix`.
fn has_id_prefix(write: &Write, id_prefix: &[u8]) -> bool {
    let start = &write.request_id.0[..id_prefix.len()];
    start == id_prefix || compute_reissue_id(write, id_prefix).0.starts_with(start)
}

/// Returns the id of the reissue of `write`. An expiry replaces its last 8 bytes, so the first 8
/// must both be unique and mark the write as an import's.
fn compute_reissue_id(write: &Write, id_prefix: &[u8]) -> RequestId {
    let digest = Sha256::digest(encode(&(id_prefix, write.base_size, &write.body)));
    RequestId(*digest.first_chunk().expect("a digest has 32 bytes"))
}
