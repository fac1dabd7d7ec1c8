//! The counters of a running import, and the summary of a finished one.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64};

use serde::Serialize;

const LISTED_LINES_MAX: usize = 20;

/// Counters that another thread may read while an import runs.
#[derive(Debug, Default)]
pub struct Progress {
    /// Rows that validation has read.
    pub read_row_count: AtomicU64,
    /// The number of distinct rows, set when validation has finished.
    pub total_row_count: OnceLock<u64>,
    /// Rows that are written or skipped.
    pub finished_row_count: AtomicU64,
    /// Whether a write has applied, or has an unknown outcome.
    pub may_have_written: AtomicBool,
}

/// What happened to the distinct rows of a file. A row with a parent and a status counts twice.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct Summary {
    /// Rows that this run wrote.
    pub imported_count: u64,
    /// Rows that an earlier import wrote.
    pub already_imported_count: u64,
    /// Rows with no parent or the status `active`, which the ledger already has.
    pub unchanged_count: u64,
    /// Rows skipped because their value was removed or set by another writer, or may widen an imported one.
    pub superseded_count: u64,
    /// New entries and parents skipped because `revoke-all` or `remove-all` has emptied their object.
    pub emptied_object_count: u64,
    /// Rows skipped because their document is deleted.
    pub deleted_document_count: u64,
    /// Rows whose write would give a document too many group grants or ancestors, form a cycle, or
    /// delete a document that the file keeps, and the withheld rows.
    pub rejected_count: u64,
    /// Valid rows that are not written, because after a rejected or skipped row they could give access that
    /// neither the earlier state nor the file gives. `rejected_lines` omits them.
    #[serde(skip_serializing_if = "is_zero")]
    pub withheld_count: u64,
    /// The line numbers of the first superseded rows.
    pub superseded_lines: Vec<u64>,
    /// The line numbers of the first rows of emptied objects.
    pub emptied_object_lines: Vec<u64>,
    /// The line numbers of the first rejected rows.
    pub rejected_lines: Vec<u64>,
    /// The line numbers of all titles, which were skipped above the header.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub title_lines: Vec<u64>,
}

/// What happened to one row.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum RowOutcome {
    Imported,
    AlreadyImported,
    Unchanged,
    Superseded,
    ObjectEmptied,
    DocumentDeleted,
    Rejected,
    Withheld,
}

impl Summary {
    pub(crate) fn count_row(&mut self, outcome: RowOutcome, line_number: u64) {
        match outcome {
            RowOutcome::Imported => self.imported_count += 1,
            RowOutcome::AlreadyImported => self.already_imported_count += 1,
            RowOutcome::Unchanged => self.unchanged_count += 1,
            RowOutcome::DocumentDeleted => self.deleted_document_count += 1,
            RowOutcome::Superseded => {
                self.superseded_count += 1;
                keep_first_lines(&mut self.superseded_lines, [line_number]);
            }
            RowOutcome::ObjectEmptied => {
                self.emptied_object_count += 1;
                keep_first_lines(&mut self.emptied_object_lines, [line_number]);
            }
            RowOutcome::Rejected => {
                self.rejected_count += 1;
                keep_first_lines(&mut self.rejected_lines, [line_number]);
            }
            RowOutcome::Withheld => {
                self.rejected_count += 1;
                self.withheld_count += 1;
            }
        }
    }

    pub(crate) fn count_skipped_rows(&self) -> u64 {
        self.superseded_count + self.emptied_object_count + self.deleted_document_count
    }

    pub(crate) fn merge(mut self, other: Self) -> Self {
        self.imported_count += other.imported_count;
        self.already_imported_count += other.already_imported_count;
        self.unchanged_count += other.unchanged_count;
        self.superseded_count += other.superseded_count;
        self.deleted_document_count += other.deleted_document_count;
        self.rejected_count += other.rejected_count;
        self.withheld_count += other.withheld_count;
        self.emptied_object_count += other.emptied_object_count;
        keep_first_lines(&mut self.emptied_object_lines, other.emptied_object_lines);
        keep_first_lines(&mut self.superseded_lines, other.superseded_lines);
        keep_first_lines(&mut self.rejected_lines, other.rejected_lines);
        self
    }
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

fn keep_first_lines(lines: &mut Vec<u64>, more_lines: impl IntoIterator<Item = u64>) {
    lines.extend(more_lines);
    lines.sort_unstable();
    lines.dedup();
    lines.truncate(LISTED_LINES_MAX);
}
