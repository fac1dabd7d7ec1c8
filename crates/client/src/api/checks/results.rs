//! Passes the results of a call's reads to its checks, and evaluates those whose step has ended.

use freshledger_planner::PlannedCheck;
use freshledger_protocol::{Read, UnixTime};
use freshledger_verifier::{CheckResult, ProvenRead};

use super::CheckCall;
use super::running_check::{CheckState, ReadTag};
use crate::api::check_budget::estimate_check_bytes;
use crate::api::read_call::JobTags;
use crate::call::CallContext;
use crate::job::ShardResults;
use crate::record_size::estimate_record_bytes;
use crate::route::is_in_hierarchy;
use crate::{Error, Unavailable};

/// A call yields, and looks at its deadline, after it has evaluated records of this size.
const YIELD_INTERVAL_BYTES: usize = 1 << 20;

impl CheckCall<'_> {
    /// Counts `byte_count` further bytes that are held for a running check. Returns whether the call
    /// is still within its share.
    pub(crate) fn add_held_bytes(&mut self, check_index: usize, byte_count: usize) -> bool {
        let held_bytes = &mut self.checks[check_index].unwrap_running().held_bytes;
        self.share.set_held_bytes(held_bytes, *held_bytes + byte_count);
        self.evaluated_bytes += *held_bytes;
        !self.share.is_exceeded()
    }

    /// Lets other tasks run, and the caller cancel the call, during a long evaluation. Returns
    /// whether the deadline has passed during one.
    pub(crate) async fn yield_if_due(&mut self) -> bool {
        if self.evaluated_bytes >= YIELD_INTERVAL_BYTES {
            self.evaluated_bytes = 0;
            self.share.publish_usage();
            // In a simulator, an evaluation takes no time.
            if tokio::runtime::Handle::try_current().is_ok() {
                tokio::task::yield_now().await;
            }
            let CallContext { runtime, deadline, .. } = self.reads.call.context;
            self.is_expired = runtime.get_time() >= deadline;
        }
        self.is_expired
    }

    /// Records one job's `results`, and calls `handle_step` for each check whose step they complete.
    pub(crate) async fn record_reads(
        &mut self,
        tags: JobTags<ReadTag>,
        results: Result<ShardResults, Error>,
        mut handle_step: impl FnMut(&mut Self, usize, Vec<ProvenRead>),
    ) {
        if let Ok(ShardResults { dependents: Some(dependents), .. }) = &results {
            self.shared.add_dependents(dependents, self.checks.len(), &mut self.share);
        }
        let (results, mut shared_index) = (results.map(|results| results.reads), None);
        for (result_index, tag) in tags {
            let mut result =
                results.as_ref().map(|it| it[result_index].clone()).map_err(Error::clone);
            if self.yield_if_due().await {
                result = result.and_then(|it| Err(Unavailable::Timeout(it.shard()).into()));
            }
            self.share.remove_read(tag.charge);
            if let Ok(result) = &result
                && (tag.step_index, tag.read_index) != (0, 0)
                && shared_index.replace(result_index) != Some(result_index)
            {
                self.share.record_ancestor_size(result);
                self.shared.offer_result(result, &self.checks, &mut self.share);
            }
            let step = match &mut self.checks[tag.check_index] {
                CheckState::Running(running) => {
                    if let (Ok(result), true) = (&result, tag.step_index == running.step_index) {
                        let byte_count = running.held_bytes + estimate_record_bytes(result);
                        self.share.set_held_bytes(&mut running.held_bytes, byte_count);
                    }
                    running.record_result(tag, result, &self.shared.results)
                }
                CheckState::Finished(Ok(_)) => None,
                CheckState::Finished(Err(_)) => result.err().map(Err),
            };
            match step {
                Some(Ok(results)) => handle_step(self, tag.check_index, results),
                Some(Err(error)) => self.fail_check(tag.check_index, error),
                None => {}
            }
        }
        self.share.publish_usage();
    }

    pub(crate) fn fail_check(&mut self, check_index: usize, error: Error) {
        let earlier = match &mut self.checks[check_index] {
            CheckState::Finished(result) => result.as_ref().err().cloned(),
            CheckState::Running(running) => {
                self.share.set_held_bytes(&mut running.held_bytes, 0);
                None
            }
        };
        self.checks[check_index] = CheckState::Finished(Err(error.keep_more_severe(earlier)));
    }

    /// Passes a step's `reads` to its check, which then finishes or waits for a round.
    pub(crate) fn finish_step(&mut self, check_index: usize, reads: &[ProvenRead]) {
        let running = self.checks[check_index].unwrap_running();
        let is_first_step = running.step_index == 0;
        running.step_index += 1;
        self.first_step_count += usize::from(is_first_step);
        let state = self.reads.call.context.state;
        state.parent_hints.record_results(reads);
        if reads.iter().any(is_in_hierarchy) {
            state.routes.record_answer(true);
        }
        running.check.record_results(reads);
        if !self.evaluate_check(check_index) {
            // After its second step a check holds a result for each group, so it goes first.
            match is_first_step {
                true => self.waiting_indexes.push_back(check_index),
                false => self.waiting_indexes.push_front(check_index),
            }
            self.evict_waiting_checks();
        }
    }

    /// Evaluates each waiting check again for which another check has read a record meanwhile.
    pub(super) async fn replan_waiting_checks(&mut self) {
        for check_index in std::mem::take(&mut self.waiting_indexes) {
            let check = &self.checks[check_index].unwrap_running().check;
            let (is_outdated, read_count) =
                (check.is_plan_outdated(&self.shared.results), weigh_next_step(check));
            if is_outdated && !self.yield_if_due().await {
                self.dependent_read_count -= read_count;
                if self.evaluate_check(check_index) {
                    continue;
                }
            }
            self.waiting_indexes.push_back(check_index);
        }
    }

    /// Finishes the check at `check_index`, or else plans its next step. Returns whether it has finished.
    fn evaluate_check(&mut self, check_index: usize) -> bool {
        let runtime = self.reads.call.context.runtime;
        let (running, now) = (self.checks[check_index].unwrap_running(), runtime.get_unix_time());
        running.check.set_client_time(now);
        self.evaluated_bytes += running.held_bytes + self.shared.largest_bytes;
        let Some(result) = running.check.plan_step(&self.shared.results) else {
            self.dependent_read_count += weigh_next_step(&running.check);
            let byte_count = estimate_check_bytes(&running.check);
            self.share.set_held_bytes(&mut running.held_bytes, byte_count);
            return false;
        };
        self.finish_check(check_index, result.map_err(Error::from), now);
        true
    }

    /// Takes the `result` that a running check has by the client's clock `now`.
    pub(super) fn finish_check(
        &mut self,
        check_index: usize,
        result: Result<CheckResult, Error>,
        now: UnixTime,
    ) {
        let CallContext { runtime, state, .. } = self.reads.call.context;
        let running = self.checks[check_index].unwrap_running();
        if let Ok(CheckResult { signers_time: Some(signers_time), .. }) = result {
            state.clock_alert.compare_clocks(
                signers_time,
                now,
                runtime.get_time() - self.started_at,
            );
        }
        self.share.set_held_bytes(&mut running.held_bytes, 0);
        let result = result.map(|result| self.deletion_filter.filter_result(result));
        self.checks[check_index] = CheckState::Finished(result);
        self.decided_count += 1;
    }
}

/// Returns the reads of the next step of `check`. An upward search counts as the reads of the grants that
/// it holds meanwhile, so that a round starts no more such checks than it has memory for.
fn weigh_next_step(check: &PlannedCheck) -> usize {
    let is_upward = check.reads().iter().any(|read| matches!(read, Read::Reverse { .. }));
    let results = check.list_results().filter(|_| is_upward);
    check.reads().len().max(results.map(|result| result.entries().len()).sum())
}
