//! The rows of a batch, and their division into writes.

use freshledger_protocol::Read;
use freshledger_protocol::limits::WRITE_CHANGES_MAX;

use crate::progress::RowOutcome;
use crate::record::{Record, Value};

/// A row of the current batch, with what the log says about its key.
pub(super) struct PendingRow {
    pub(super) row: Record,
    /// The row's index in `deferred_flags`.
    pub(super) flag_index: usize,
    /// The leaf index and the value of the latest change that an import may narrow.
    pub(super) imported_value: Option<(u64, Value)>,
    pub(super) is_history_read: bool,
    pub(super) is_superseded: bool,
    pub(super) is_object_emptied: bool,
    /// Whether the file deletes the row's document.
    pub(super) is_object_deleted: bool,
    /// Whether the row has a default value that the leaves before the preserved ones have left as it is.
    pub(super) is_unchanged: bool,
    /// Whether the row may have caused the rejection of a group, and so gets a write of its own.
    pub(super) is_isolated: bool,
    /// Whether a write of the row was rejected as `stale_base`.
    pub(super) is_contended: bool,
    pub(super) is_sent: bool,
    /// Whether a later pass writes the file's value. The summary does not count this write.
    pub(super) is_temporary: bool,
    /// Whether `row` has only the narrowing part of the file's value, whose widening is skipped.
    pub(super) is_partial: bool,
    /// Whether the row's document was restricted before the preserved leaves.
    pub(super) was_restricted: bool,
    pub(super) outcome: Option<RowOutcome>,
}

pub(super) fn split_writes(batch: &mut [PendingRow]) -> impl Iterator<Item = &mut [PendingRow]> {
    batch
        .chunk_by_mut(|left, right| {
            left.row.key.has_same_object(&right.row.key) && !left.is_isolated && !right.is_isolated
        })
        .flat_map(|rows| {
            let guard_count = usize::from(rows.iter().any(|pending| pending.is_contended));
            rows.chunks_mut(WRITE_CHANGES_MAX - guard_count)
        })
}

pub(super) fn build_header_read(pending: &PendingRow) -> Read {
    Read::Header { object: pending.row.key.decode_fields().0.compute_key() }
}
