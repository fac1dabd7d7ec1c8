//! The result of a write that has succeeded.

use freshledger_protocol::{Outcome, ShardId, WriteBody};
use freshledger_verifier::WriteReceipt;
use serde::Serialize;

use super::TargetStatus;

/// The proven acknowledgement of a write.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct Receipt {
    /// The object's shard.
    pub shard: ShardId,
    /// The index of the write's leaf. It is the object's new version if `is_changed`.
    pub leaf_index: u64,
    /// The size of the certified head that includes the leaf.
    pub size: u64,
    /// `false` if the object already was as the write demands.
    pub is_changed: bool,
    /// Whether the ledger knew what the write names.
    pub target: TargetStatus,
}

pub(super) fn build_receipt(
    shard: ShardId,
    size: u64,
    receipt: WriteReceipt,
    body: &WriteBody,
) -> Receipt {
    let WriteReceipt { leaf_index, outcome, is_first_write, .. } = receipt;
    let target = TargetStatus::new(body, outcome, is_first_write);
    Receipt { shard, leaf_index, size, is_changed: outcome == Outcome::Changed, target }
}
