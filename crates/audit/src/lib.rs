//! Reconciles a backup with the ledger, reads the log, and checks saved heads.
//!
//! Every record and leaf comes from a [`Client`](freshledger_client::Client), which has verified
//! it. This crate decides what to read so that a result is complete. `docs/guide/audit.md` is its
//! manual.

mod ancestors;
mod change;
mod consistency;
mod feed;
mod history;
mod list_evidence;
mod principals;
mod range_reader;
mod reconcile;
mod resumption;

pub use change::{Change, get_operation_name};
pub use consistency::verify_saved_heads;
pub use feed::{ChangeFeed, ChangeFilter};
pub use history::{History, HistoryReader, read_history};
pub use list_evidence::IncompleteReconciliation;
pub use principals::PrincipalChanges;
pub use range_reader::{RangeReader, Reservation};
pub use reconcile::{DocumentChanges, Reconciliation};

use std::ops::Range;

use freshledger_client::SavedHeads;
use freshledger_protocol::ShardId;

/// Returns the index of the first leaf of `shard` after `cursor`. A missing head covers no leaf.
fn get_cursor_size(cursor: &SavedHeads, shard: ShardId) -> u64 {
    cursor.get_head(shard).map_or(0, |head| head.size)
}

/// Lists the leaves from `cursor` to `target` of each shard that has any.
fn list_leaf_ranges(
    cursor: &SavedHeads,
    target: &SavedHeads,
) -> impl Iterator<Item = (ShardId, Range<u64>)> {
    let ranges =
        target.heads().iter().map(|it| (it.shard, get_cursor_size(cursor, it.shard)..it.size));
    ranges.filter(|(_, range)| !range.is_empty())
}

/// Like [`list_leaf_ranges`], with the leaves that `cursor` covers only for some objects.
fn list_uncovered_ranges(
    cursor: &SavedHeads,
    target: &SavedHeads,
) -> impl Iterator<Item = (ShardId, Range<u64>)> {
    let ranges =
        target.heads().iter().map(|it| (it.shard, cursor.get_covered_size(it.shard)..it.size));
    ranges.filter(|(_, range)| !range.is_empty())
}
