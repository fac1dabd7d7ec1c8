//! Writes one shard's rows without undoing any logged change.
//!
//! Every write has `base_size = checked_size`, and the import has seen every leaf of its document
//! below that size. So a revocation below `checked_size` is in `changes`, and its row is skipped.
//! For a revocation at or above it, the state machine rejects the write, however late that arrives;
//! the import then reads the log further and finds the revocation.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use freshledger_client::{Client, Error as ClientError, ProvenLeaf, Receipt, WriteRequest};
use freshledger_protocol::limits::{LEAF_READ_COUNT_MAX, SHARD_WRITES_MAX, WRITE_CHANGES_MAX};
use freshledger_protocol::{
    DocumentChange, LeafContent, LeafRead, ObjectKey, Outcome, Principal, Read, Rejection,
    RequestId, Role, ShardId, Write, WriteBody, encode,
};
use sha2::{Digest, Sha256};

use crate::history::visit_histories;
use crate::progress::RowOutcome;
use crate::record::{GrantKey, Record};
use crate::spill_queue::{Run, SpillQueue};
use crate::{ImportError, Progress, Summary};

/// The client sends a batch of this size as one request.
const BATCH_BYTES_MAX: usize = 160 << 10;
/// A shard fails when this many consecutive attempts have timed out.
const ATTEMPT_COUNT_MAX: usize = 3;
/// Marks the request ids of all imports. Their other 8 bytes are random.
const REQUEST_ID_PREFIX: &[u8] = b"import\0\x01";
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
        let requests = writes.into_iter().map(|write| {
            let reissue_id = compute_reissue_id(&write);
            WriteRequest::from(write).with_reissue_id(reissue_id)
        });
        // The parser has refused damaged ids, unless the caller allowed them.
        self.with_bulk_priority().with_exact_ids().write_many(requests.collect()).await
    }
}

/// A row of the current batch, with what the log says about its key.
struct PendingRow {
    row: Record,
    /// The leaf index and the role of the latest grant by any import.
    imported_grant: Option<(u64, Role)>,
    is_history_read: bool,
    is_superseded: bool,
    is_sent: bool,
    outcome: Option<RowOutcome>,
}

pub(crate) struct ShardImport<C> {
    client: C,
    shard: ShardId,
    /// The leaves that are read for each document. The log is scanned from the end of this range.
    unscanned_range: Range<u64>,
    batch_writes_max: usize,
    checked_size: u64,
    /// Whether the newest known head has `checked_size`.
    is_log_checked: bool,
    /// Logged changes whose keys no batch has reached yet.
    changes: SpillQueue,
    /// In ascending order of key.
    batch: Vec<PendingRow>,
    summary: Summary,
    progress: Arc<Progress>,
}

impl<C: ShardClient> ShardImport<C> {
    pub(crate) fn new(
        client: C,
        shard: ShardId,
        window: u64,
        leaf_range: Range<u64>,
        progress: Arc<Progress>,
    ) -> Self {
        // The rest of the window is left for other writers.
        let window_share = (window / 4).clamp(1, SHARD_WRITES_MAX as u64);
        Self {
            client,
            shard,
            batch_writes_max: window_share as usize,
            checked_size: leaf_range.end,
            unscanned_range: leaf_range,
            is_log_checked: false,
            changes: SpillQueue::default(),
            batch: Vec::new(),
            summary: Summary::default(),
            progress,
        }
    }

    pub(crate) async fn write_rows(mut self, mut rows: Run) -> Result<Summary, ImportError> {
        let Range { start, end } = self.unscanned_range;
        if end - start <= rows.remaining_count() * SCANNED_LEAVES_PER_ROW_MAX {
            (self.checked_size, self.unscanned_range) = (start, start..start);
        }
        let mut next_row = rows.read_record()?;
        let mut attempt_count = 1;
        loop {
            self.fill_batch(&mut next_row, &mut rows)?;
            if self.batch.is_empty() {
                return Ok(self.summary);
            }
            attempt_count = match self.attempt_batch().await {
                Err(error) if error.is_unavailable() && attempt_count < ATTEMPT_COUNT_MAX => {
                    attempt_count + 1
                }
                result => result.map(|()| 1)?,
            };
        }
    }

    fn fill_batch(
        &mut self,
        next_row: &mut Option<Record>,
        rows: &mut Run,
    ) -> Result<(), ImportError> {
        let mut document_count = split_writes(&mut self.batch).count();
        let mut batch_bytes: usize = self.batch.iter().map(|it| it.row.key.as_bytes().len()).sum();
        while let Some(row) = next_row.take_if(|row| {
            let is_new =
                self.batch.last().is_none_or(|last| !last.row.key.has_same_document(&row.key));
            document_count += usize::from(is_new);
            batch_bytes += row.key.as_bytes().len();
            document_count <= self.batch_writes_max && batch_bytes <= BATCH_BYTES_MAX
        }) {
            self.batch.push(PendingRow {
                row,
                imported_grant: None,
                is_history_read: self.unscanned_range.is_empty(),
                is_superseded: false,
                is_sent: false,
                outcome: None,
            });
            *next_row = rows.read_record()?;
        }
        Ok(())
    }

    /// Removes from the batch every row whose outcome becomes known.
    async fn attempt_batch(&mut self) -> Result<(), ImportError> {
        let reader = self.client.get_reader();
        self.read_histories(&reader).await?;
        while !self.is_log_checked {
            let read = LeafRead::Range { start: self.checked_size, count: LEAF_READ_COUNT_MAX };
            let page = reader.read_leaves(self.shard, read).await?;
            page.leaves.iter().try_for_each(|leaf| self.record_changes(leaf))?;
            self.checked_size += page.leaves.len() as u64;
            self.is_log_checked = self.checked_size >= page.head.size;
        }
        self.apply_changes()?;
        self.remove_finished_rows();
        let result = self.submit_batch().await;
        self.remove_finished_rows();
        result
    }

    async fn read_histories(&mut self, reader: &Client) -> Result<(), ImportError> {
        let unread = self.batch.iter().filter(|pending| !pending.is_history_read);
        let objects = unread.map(|it| ObjectKey::for_document(&it.row.key.decode_fields().0));
        let mut reads: Vec<_> = objects.map(|object| Read::Header { object }).collect();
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
        let id_prefix = &write.request_id.0[..REQUEST_ID_PREFIX.len()];
        let is_import =
            id_prefix == REQUEST_ID_PREFIX || compute_reissue_id(&write).0.starts_with(id_prefix);
        let WriteBody::Document { document, changes } = write.body else { return Ok(()) };
        let object = ObjectKey::for_document(&document);
        for change in changes {
            let (principal, role) = match change {
                DocumentChange::Grant(principal, role) => (principal, is_import.then_some(role)),
                DocumentChange::Revoke(principal) | DocumentChange::GrantUntil(principal, ..) => {
                    (principal, None)
                }
                DocumentChange::Trash
                | DocumentChange::Untrash
                | DocumentChange::Delete
                | DocumentChange::SetParent(_)
                | DocumentChange::ClearParent => {
                    continue;
                }
            };
            let key = GrantKey::new(&object, &document, &principal);
            self.changes.push(Record { key, position: leaf.index, role })?;
        }
        Ok(())
    }

    fn apply_changes(&mut self) -> Result<(), ImportError> {
        let last_key = self.batch.last().expect("the batch has a row").row.key.clone();
        while let Some(change) = self.changes.pop_if(|change| change.key <= last_key)? {
            if let Ok(index) = self.batch.binary_search_by(|it| it.row.key.cmp(&change.key)) {
                let pending = &mut self.batch[index];
                let grant = change.role.map(|role| (change.position, role));
                pending.imported_grant = pending.imported_grant.max(grant);
                pending.is_superseded |= grant.is_none();
            }
        }
        for pending in &mut self.batch {
            let imported_role = pending.imported_grant.map(|(_, role)| role);
            // Nothing tells which of two files is the newer, so an import only lowers a role.
            let is_widening = imported_role.is_some() && imported_role < pending.row.role;
            if pending.is_superseded || is_widening {
                pending.outcome = Some(RowOutcome::Superseded);
            } else if imported_role == pending.row.role {
                pending.outcome = Some(if pending.is_sent {
                    RowOutcome::Imported
                } else {
                    RowOutcome::AlreadyImported
                });
            }
        }
        Ok(())
    }

    async fn submit_batch(&mut self) -> Result<(), ImportError> {
        let writes = split_writes(&mut self.batch).map(|rows| build_write(rows, self.checked_size));
        let results = self.client.submit_writes(writes.collect()).await;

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
                Err(ClientError::Rejected(Rejection::TooManyGroups)) => Some(RowOutcome::Rejected),
                Err(ClientError::Rejected(Rejection::StaleBase)) => None,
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

    fn remove_finished_rows(&mut self) {
        let row_count = self.batch.len();
        self.batch.retain(|PendingRow { row, outcome, .. }| {
            outcome.inspect(|outcome| self.summary.count_row(*outcome, row.position)).is_none()
        });
        let finished_count = (row_count - self.batch.len()) as u64;
        self.progress.finished_row_count.fetch_add(finished_count, Ordering::Relaxed);
    }
}

fn split_writes(batch: &mut [PendingRow]) -> impl Iterator<Item = &mut [PendingRow]> {
    batch
        .chunk_by_mut(|left, right| left.row.key.has_same_document(&right.row.key))
        .flat_map(|rows| rows.chunks_mut(WRITE_CHANGES_MAX))
}

fn build_write(rows: &[PendingRow], base_size: u64) -> Write {
    let build_grant = |PendingRow { row, .. }: &PendingRow| {
        let grantee = match row.key.decode_fields().1 {
            Principal::Link(link) => Principal::Link(link.assume_validated()),
            grantee => grantee,
        };
        DocumentChange::Grant(grantee, row.role.expect("a row has a role"))
    };
    let document = rows[0].row.key.decode_fields().0;
    let body = WriteBody::Document { document, changes: rows.iter().map(build_grant).collect() };
    let mut request_id = RequestId(rand::random());
    request_id.0[..REQUEST_ID_PREFIX.len()].copy_from_slice(REQUEST_ID_PREFIX);
    Write { request_id, base_size, if_version: None, body, actor: None }
}

/// Returns the id of the reissue of `write`. An expiry replaces its last 8 bytes, so the first 8
/// must both be unique and mark the write as an import's.
fn compute_reissue_id(write: &Write) -> RequestId {
    let digest = Sha256::digest(encode(&(REQUEST_ID_PREFIX, write.base_size, &write.body)));
    RequestId(*digest.first_chunk().expect("a digest has 32 bytes"))
}
