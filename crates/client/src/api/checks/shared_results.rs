//! The ancestors and memberships that some checks of a call have read, for its other checks.
//!
//! Their nonces were created after the call began, and the verifier applies the interval rule to them
//! as to a check's own results. Documents and accounts are not kept: a later round's grants are often
//! newer than those reads, which would cost a step.

use freshledger_protocol::Read;
use freshledger_verifier::{ProvenRead, ResultSet};

use crate::api::check_budget::{BudgetShare, estimate_record_bytes};

/// Exceeds the records of the largest check. All results are dropped when they reach it.
const SHARED_BYTES_MAX: usize = 8 << 20;

#[derive(Default)]
pub(super) struct SharedResults {
    pub(super) results: ResultSet,
    /// Their part of the call's held records.
    held_bytes: usize,
    /// The size of the largest, which any evaluation may visit.
    pub(super) largest_bytes: usize,
}

impl SharedResults {
    pub(super) fn insert_result(&mut self, result: &ProvenRead, share: &mut BudgetShare<'_>) {
        if !matches!(result.read(), Read::Access { .. } | Read::Entry { .. }) {
            return;
        }
        if self.held_bytes >= SHARED_BYTES_MAX {
            self.clear_results(share);
        }
        let (result_bytes, replaced) =
            (estimate_record_bytes(result), self.results.insert_result(result.clone()));
        let byte_count =
            self.held_bytes + result_bytes - replaced.as_ref().map_or(0, estimate_record_bytes);
        share.set_held_bytes(&mut self.held_bytes, byte_count);
        self.largest_bytes = self.largest_bytes.max(result_bytes);
    }

    pub(super) fn clear_results(&mut self, share: &mut BudgetShare<'_>) {
        share.set_held_bytes(&mut self.held_bytes, 0);
        *self = Self::default();
    }
}
