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

mod client;
mod deferral;
mod guard_writes;
mod log_check;
mod pending_row;
mod request_ids;
mod restrictions;
mod submission;
mod unapplied_rows;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use freshledger_client::{Error as ClientError, Unavailable};
use freshledger_protocol::limits::SHARD_WRITES_MAX;
use freshledger_protocol::{Principal, ShardId};
use parking_lot::Mutex;
use sha2::{Digest, Sha256};

pub use self::client::ShardClient;
use self::pending_row::{PendingRow, split_writes};
use crate::fence_guard::Guards;
use crate::hierarchy::Hierarchy;
use crate::progress::RowOutcome;
use crate::reads::ATTEMPT_COUNT_MAX;
use crate::record::{Record, RecordKey, Value};
use crate::spill_queue::{Run, SpillQueue};
use crate::{ImportError, Progress, Summary};

/// The client sends a batch of this size as one request.
const BATCH_BYTES_MAX: usize = 160 << 10;
/// A log with more leaves than this for each row is not scanned; the documents' histories are read.
const SCANNED_LEAVES_PER_ROW_MAX: u64 = 8;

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
    TemporaryMoves,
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
    /// The keys of the skipped moves and deletions of documents. They are counted, and stay among the
    /// deferred rows only so that the plan protects their documents.
    pub(crate) skipped_changes: Arc<Mutex<BTreeSet<RecordKey>>>,
    /// The keys of the other [unapplied narrowings](crate::exposure).
    pub(crate) unapplied_keys: Arc<Mutex<BTreeSet<RecordKey>>>,
    /// The keys of the parent rows that state no restriction, and whose documents have one.
    pub(crate) kept_restrictions: Arc<Mutex<BTreeSet<RecordKey>>>,
    /// Whether the format is below version 6, so that a document without a parent cannot be restricted.
    pub(crate) restriction_needs_parent: bool,
    pub(crate) actor: Option<Box<Principal>>,
    pub(crate) is_dry_run: bool,
}

impl ImportContext {
    /// Returns whether `row` is a trash that only a dry run has not written.
    pub(crate) fn is_assumed_trash(&self, row: &Record) -> bool {
        self.is_dry_run
            && row.value == Some(Value::Disabled)
            && !self.unapplied_keys.lock().contains(&row.key)
    }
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
    /// The keys of the parents that have had a temporary value in the preserved leaves.
    temporary_parents: BTreeSet<RecordKey>,
    /// The skipped and rejected rows that are not yet compared with the ledger.
    unapplied_rows: Vec<Record>,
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
            temporary_parents: BTreeSet::new(),
            unapplied_rows: Vec::new(),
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
            self.record_unapplied_narrowings().await?;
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
        while let Some(mut row) = next_row.take_if(|row| {
            let is_new =
                self.batch.last().is_none_or(|last| !last.row.key.has_same_object(&row.key));
            object_count += usize::from(is_new);
            batch_bytes += count_bytes(row);
            object_count <= self.batch_writes_max && batch_bytes <= BATCH_BYTES_MAX
        }) {
            *next_row = rows.read_record()?;
            let is_object_deleted =
                self.deletion_key.as_ref().is_some_and(|it| it.has_same_object(&row.key));
            if self.context.restriction_needs_parent {
                row.remove_top_level_restriction();
            }
            if row.lacks_restriction() && self.pass != Pass::Headers {
                row.set_default_restriction(
                    self.context.kept_restrictions.lock().contains(&row.key),
                );
            }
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
                is_temporary: self.pass == Pass::TemporaryMoves,
                is_partial: false,
                was_restricted: false,
                outcome: None,
            });
        }
        Ok(())
    }

    /// Removes from the batch every row whose outcome becomes known.
    async fn attempt_batch(&mut self) -> Result<(), ImportError> {
        let reader = self.client.get_reader();
        self.read_earlier_headers(&reader).await?;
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

    /// Lists the rows of the object of `guard_key`.
    fn list_object_rows(&self, guard_key: &RecordKey) -> impl Iterator<Item = &PendingRow> {
        let start = self.batch.partition_point(|pending| pending.row.key < *guard_key);
        self.batch[start..].iter().take_while(|it| guard_key.has_same_object(&it.row.key))
    }

    fn remove_finished_rows(&mut self) {
        let mut finished_count = 0;
        for pending in self.batch.extract_if(.., |pending| pending.outcome.is_some()) {
            finished_count += u64::from(!pending.is_temporary);
            // A pass of temporary moves has a summary of its own.
            let is_counted = !pending.is_temporary || self.pass == Pass::TemporaryMoves;
            if let Some(outcome) = pending.outcome.filter(|_| is_counted) {
                let outcome = match outcome {
                    RowOutcome::Imported | RowOutcome::AlreadyImported if pending.is_partial => {
                        RowOutcome::Superseded
                    }
                    outcome => outcome,
                };
                self.summary.count_row(outcome, pending.row.position);
            }
            // The other passes write no narrowing that a widening depends on.
            if matches!(pending.outcome, Some(RowOutcome::Superseded | RowOutcome::Rejected))
                && (self.pass.is_deferring() || pending.row.value == Some(Value::Blocked))
                && !pending.row.changes_hierarchy()
            {
                self.unapplied_rows.push(pending.row);
            }
        }
        self.context.progress.finished_row_count.fetch_add(finished_count, Ordering::Relaxed);
    }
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
