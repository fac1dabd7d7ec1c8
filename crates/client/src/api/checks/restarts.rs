//! What a call does while its [`CheckBudget`](crate::CheckBudget) is used up.
//!
//! A step waits until its cells admit reads. A call whose records exceed its share restarts checks
//! instead of waiting with them, so calls cannot deadlock.

use std::time::Duration;

use super::CheckCall;
use super::running_check::{CheckState, RunningCheck};
use crate::call::CallContext;

/// A call that waits for its budget retries after the time that it has waited, within these bounds.
const BUDGET_RETRY_DELAY_MIN: Duration = Duration::from_millis(1);
const BUDGET_RETRY_DELAY_MAX: Duration = Duration::from_millis(50);

impl CheckCall<'_> {
    /// Restarts the least advanced checks until the call's records fit into its share. It first drops
    /// the shared results if memory is short, since they alone could keep all its checks from starting.
    pub(super) fn evict_waiting_checks(&mut self) {
        if !self.share.admits_check() {
            self.shared.clear_results(&mut self.share);
        }
        while self.share.is_exceeded()
            && let Some(check_index) = self.waiting_indexes.pop_back()
        {
            self.restart_check(check_index);
        }
    }

    /// Drops the records of a started check that is in no queue, and lets it start last.
    pub(super) fn restart_check(&mut self, check_index: usize) {
        let running = self.checks[check_index].unwrap_running();
        running.check.restart();
        (running.results, running.missing_count, running.hinted_reads) = Default::default();
        // The results of an abandoned step then belong to an earlier one.
        running.step_index += 1;
        self.share.set_held_bytes(&mut running.held_bytes, 0);
        self.unstarted_indexes.push_back(check_index);
    }

    /// Starts a round as soon as the budget admits a step. Returns `true` if a result arrives first,
    /// and `false` after the start or at the deadline.
    pub(super) async fn wait_for_budget(&mut self) -> bool {
        let context @ CallContext { runtime, deadline, .. } = self.reads.call.context;
        let (blocked_at, mut stalled_at) = (runtime.get_time(), context.compute_hold_deadline());
        loop {
            let now = runtime.get_time();
            let delay = (now - blocked_at).clamp(BUDGET_RETRY_DELAY_MIN, BUDGET_RETRY_DELAY_MAX);
            let retry_at = deadline.min(now + delay);
            if self.reads.call.wait_for_result(retry_at).await {
                return true;
            }
            // Without a pending job, that wait has ended at once.
            runtime.sleep_until(retry_at).await;
            if retry_at == deadline {
                return false;
            }
            if retry_at >= stalled_at {
                stalled_at = context.compute_hold_deadline();
                self.restart_stalled_checks();
            }
            if self.start_round() {
                return false;
            }
        }
    }

    /// Restarts the started checks, none of which has advanced for a while, if their records keep
    /// others from starting. Those may need no stalled shard.
    fn restart_stalled_checks(&mut self) {
        if self.unstarted_indexes.is_empty() || self.share.admits_check() {
            return;
        }
        self.waiting_indexes.clear();
        for check_index in 0..self.checks.len() {
            if let CheckState::Running(RunningCheck { held_bytes: 1.., .. }) =
                self.checks[check_index]
            {
                self.restart_check(check_index);
            }
        }
    }
}
