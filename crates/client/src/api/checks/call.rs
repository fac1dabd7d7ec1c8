//! The state of a call of checks, and its loop of rounds and results.

use std::collections::VecDeque;
use std::time::Instant;

use freshledger_planner::PlannedCheck;
use freshledger_protocol::Read;
use freshledger_verifier::{CheckResult, ProvenRead};

use super::running_check::{CheckState, ReadTag, RunningCheck};
use super::shared_results::SharedResults;
use crate::Error;
use crate::api::check_budget::{AvoidedCells, BudgetShare, CheckBudget};
use crate::api::deletion_filter::DeletionFilter;
use crate::api::read_call::ReadCall;
use crate::call::CallContext;

/// Checks whose steps run together. A stalled shard fails only the checks that need it, but delays
/// the others.
pub(crate) struct CheckCall<'a> {
    pub(crate) reads: ReadCall<'a, ReadTag>,
    pub(super) checks: Vec<CheckState>,
    pub(super) started_at: Instant,
    pub(super) deletion_filter: DeletionFilter<'a>,
    pub(super) share: BudgetShare<'a>,
    pub(super) shared: SharedResults,
    /// The checks whose first step waits for a round.
    pub(super) unstarted_indexes: VecDeque<usize>,
    /// The started checks whose next step waits for a round.
    pub(super) waiting_indexes: VecDeque<usize>,
    /// The first steps that have finished, and the reads of all later steps of their checks.
    pub(super) first_step_count: usize,
    pub(super) dependent_read_count: usize,
    pub(super) decided_count: usize,
    /// The records that were evaluated since the last yield.
    pub(super) evaluated_bytes: usize,
    /// Whether the deadline passed during an evaluation, so that no further step is evaluated.
    pub(super) is_expired: bool,
    /// Whether the checks have yet to go to a gateway. No step of their own has then started.
    pub(super) needs_gateway_step: bool,
}

impl<'a> CheckCall<'a> {
    pub(crate) fn new(
        context: CallContext<'a>,
        checks: impl IntoIterator<Item = PlannedCheck>,
    ) -> Self {
        Self::with_budget(context, None, None, checks)
    }

    pub(crate) fn with_budget(
        context: CallContext<'a>,
        budget: Option<&'a CheckBudget>,
        avoided_cells: Option<&'a AvoidedCells>,
        checks: impl IntoIterator<Item = PlannedCheck>,
    ) -> Self {
        let checks = checks.into_iter().map(|check| CheckState::Running(RunningCheck::new(check)));
        let checks = Vec::from_iter(checks);
        let mut share = match checks.len() {
            1 => BudgetShare::for_single_check(context, budget),
            _ => BudgetShare::new(context, budget),
        };
        share.avoided_cells = avoided_cells;
        let mut call = Self {
            reads: ReadCall::new(context),
            checks,
            started_at: context.runtime.get_time(),
            deletion_filter: DeletionFilter::new(context.state),
            share,
            shared: SharedResults::default(),
            unstarted_indexes: VecDeque::new(),
            waiting_indexes: VecDeque::new(),
            first_step_count: 0,
            dependent_read_count: 0,
            decided_count: 0,
            evaluated_bytes: 0,
            is_expired: false,
            // A gateway would not tell which cells a check needs.
            needs_gateway_step: !context.is_direct && avoided_cells.is_none(),
        };
        match call.needs_gateway_step {
            true => call.unstarted_indexes.extend(0..call.checks.len()),
            false => call.start_first_round(),
        }
        call
    }

    /// Returns the check at `check_index`, which must not have finished.
    pub(crate) fn get_check(&mut self, check_index: usize) -> &mut PlannedCheck {
        &mut self.checks[check_index].unwrap_running().check
    }

    /// See [`PlannedCheck::list_dependent_reads`].
    pub(crate) fn list_dependent_reads(
        &mut self,
        index: usize,
        results: &[ProvenRead],
    ) -> Vec<Read> {
        self.checks[index]
            .unwrap_running()
            .check
            .list_dependent_reads(results, &self.shared.results)
    }

    /// Lists the reads of the steps that are in progress.
    pub(crate) fn list_pending_reads(&self) -> impl Iterator<Item = &Read> {
        self.checks.iter().flat_map(|state| match state {
            CheckState::Running(running) if running.missing_count > 0 => running.check.reads(),
            _ => &[],
        })
    }

    pub(crate) async fn run_steps(mut self) -> Vec<Result<CheckResult, Error>> {
        let CallContext { runtime, deadline, .. } = self.reads.call.context;
        while self.decided_count < self.checks.len() {
            self.turn_to_gateway();
            if self.needs_gateway_step {
                self.run_gateway_step(Vec::new()).await;
            }
            while self.has_unsent_step() && !self.reads.wait_for_earlier_read().await {
                self.replan_waiting_checks().await;
                if runtime.get_time() >= deadline {
                    self.expire_unsent_steps();
                } else if self.has_unsent_step()
                    && !self.start_round()
                    && self.wait_for_budget().await
                {
                    break;
                }
            }
            let Some((tags, reads)) = self.reads.call.receive_result().await else { break };
            self.record_reads(tags, reads, |call, index, reads| call.finish_step(index, &reads))
                .await;
        }
        self.checks.into_iter().map(CheckState::unwrap_result).collect()
    }
}
