//! Reconciles a backup with the ledger, reads the log, and checks saved heads.
//!
//! Every record and leaf comes from a [`Client`](freshledger_client::Client), which has verified
//! it. This crate decides what to read so that a result is complete. `docs/audit.md` is its manual.

mod change;
mod consistency;
mod feed;
mod history;
mod range_reader;
mod reconcile;

pub use change::Change;
pub use consistency::verify_saved_heads;
pub use feed::{ChangeFeed, ChangeFilter};
pub use history::{History, read_history};
pub use range_reader::RangeReader;
pub use reconcile::{DocumentChanges, IncompleteReconciliation, PrincipalChanges, Reconciliation};

use freshledger_client::SavedHeads;
use freshledger_protocol::ShardId;

/// Returns the index of the first leaf of `shard` after `cursor`. A missing head covers no leaf.
fn get_cursor_size(cursor: &SavedHeads, shard: ShardId) -> u64 {
    cursor.get_head(shard).map_or(0, |head| head.size)
}
