//! The ancestors, memberships and reverse records that some checks of a call have read, for its other checks.
//!
//! Their nonces were created after the call began, and the verifier applies the interval rule to them
//! as to a check's own results. Documents and accounts are not kept: a later round's grants are often
//! newer than those reads, which would cost a step.

use std::collections::HashSet;
use std::sync::{Arc, Weak};

use freshledger_protocol::{EntryPosition, ObjectKey, Read};
use freshledger_verifier::{ProvenRead, ResultSet};
use itertools::Itertools;

use super::running_check::CheckState;
use crate::api::check_budget::BudgetShare;
use crate::dependent_proofs::DependentProofs;
use crate::record_size::estimate_record_bytes;

/// Exceeds the records of the largest check. All results are dropped when they reach it.
const SHARED_BYTES_MAX: usize = 8 << 20;

#[derive(Default)]
pub(super) struct SharedResults {
    pub(super) results: Arc<ResultSet>,
    /// The last ones whose results were added.
    dependents: Weak<DependentProofs>,
    /// Their part of the call's held records.
    held_bytes: usize,
    /// The size of the largest, which any evaluation may visit.
    pub(super) largest_bytes: usize,
    /// The principals of several checks. No result of another one can answer a second check's read.
    repeated_positions: Option<HashSet<EntryPosition>>,
}

impl SharedResults {
    /// Keeps `result` if another of `checks` may need it.
    pub(super) fn offer_result(
        &mut self,
        result: &ProvenRead,
        checks: &[CheckState],
        share: &mut BudgetShare<'_>,
    ) {
        if checks.len() < 2 || !self.is_needed_again(result.read(), checks) {
            return;
        }
        result.cache_group_keys();
        if self.held_bytes >= SHARED_BYTES_MAX {
            self.clear_results(share);
        }
        let (result_bytes, replaced) = (
            estimate_shared_bytes(result),
            Arc::make_mut(&mut self.results).insert_result(result.clone()),
        );
        let byte_count = (self.held_bytes + result_bytes)
            .saturating_sub(replaced.as_ref().map_or(0, estimate_shared_bytes));
        share.set_held_bytes(&mut self.held_bytes, byte_count);
        self.largest_bytes = self.largest_bytes.max(result_bytes);
    }

    /// Adds the results of `dependents`, which have come with one job of a call of `check_count` checks.
    pub(super) fn add_dependents(
        &mut self,
        dependents: &Arc<DependentProofs>,
        check_count: usize,
        share: &mut BudgetShare<'_>,
    ) {
        let verified = dependents.verify_proofs();
        if self.dependents.as_ptr() != Arc::as_ptr(dependents) {
            // Hundreds of single checks can share one response, so none of them copies its results.
            if check_count < 2 || self.held_bytes == 0 || self.held_bytes >= SHARED_BYTES_MAX {
                self.clear_results(share);
                self.results = Arc::clone(&verified.results);
            } else {
                let results = Arc::make_mut(&mut self.results);
                verified
                    .results
                    .list_results()
                    .for_each(|it| _ = results.insert_result(it.clone()));
            }
            self.dependents = Arc::downgrade(dependents);
            self.largest_bytes = self.largest_bytes.max(verified.largest_bytes);
        }
        let byte_count = self.held_bytes + verified.bytes_per_job;
        share.set_held_bytes(&mut self.held_bytes, byte_count);
    }

    fn is_needed_again(&mut self, read: &Read, checks: &[CheckState]) -> bool {
        let position = match read {
            // The edges between groups serve the checks of any account.
            Read::Reverse { .. } | Read::Subgroups { .. } => return true,
            Read::Entry { position, .. } if position.section == EntryPosition::FIRST.section => {
                return true;
            }
            Read::Access { position, .. } | Read::Entry { position, .. } => position,
            _ => return false,
        };
        let repeated_positions = self.repeated_positions.get_or_insert_with(|| {
            let positions = checks.iter().filter_map(|state| match state {
                CheckState::Running(running) => Some(running.check.get_query().get_position()),
                CheckState::Finished(_) => None,
            });
            positions.duplicates().collect()
        });
        repeated_positions.contains(position)
    }

    pub(super) fn clear_results(&mut self, share: &mut BudgetShare<'_>) {
        share.set_held_bytes(&mut self.held_bytes, 0);
        (self.results, self.largest_bytes) = Default::default();
    }
}

fn estimate_shared_bytes(result: &ProvenRead) -> usize {
    estimate_record_bytes(result) + result.entries().len() * size_of::<ObjectKey>()
}
