//! Access checks. A [`CheckCall`] performs the reads that each [`PlannedCheck`] asks for.

mod call;
mod gateway_step;
mod hinted_reads;
mod restarts;
mod results;
mod rounds;
mod running_check;
mod shared_results;

use freshledger_planner::PlannedCheck;
use freshledger_protocol::{Identifier, Principal};
use freshledger_verifier::CheckResult;
use tokio::sync::Notify;

pub(super) use self::call::CheckCall;
use super::check_budget::{AvoidedCells, BudgetedClient};
use super::unwrap_single;
use crate::{Client, Error};

impl Client {
    /// Returns whether `principal` may access `document`, and with which role.
    pub async fn check(
        &self,
        document: &Identifier,
        principal: &Principal,
    ) -> Result<CheckResult, Error> {
        let check = PlannedCheck::new(document, principal.clone());
        unwrap_single(CheckCall::new(self.begin_call(), [check]).run_steps().await)
    }

    /// Performs any number of checks, and returns a result for each, in order. Each allow rests on an
    /// instant of its own, so the results are not a snapshot.
    ///
    /// If a shard is unavailable, the call ends at its timeout and only the checks that need that
    /// shard fail. To use each result as it arrives, run [`Self::check`] calls concurrently.
    pub async fn check_many(
        &self,
        checks: &[(Identifier, Principal)],
    ) -> Vec<Result<CheckResult, Error>> {
        self.with_check_budget(None).check_many(checks).await
    }
}

impl BudgetedClient<'_> {
    /// See [`Client::check_many`].
    pub async fn check_many(
        self,
        checks: &[(Identifier, Principal)],
    ) -> Vec<Result<CheckResult, Error>> {
        let checks = checks
            .iter()
            .map(|(document, principal)| PlannedCheck::new(document, principal.clone()));
        CheckCall::with_budget(self.client.begin_call(), self.budget, None, checks)
            .run_steps()
            .await
    }

    /// Like [`Self::check_many`], but returns `None` as soon as a check needs a cell that was
    /// [stalled](Self::has_stalled_cell) when the call began.
    pub async fn try_check_many(
        self,
        checks: &[(Identifier, Principal)],
    ) -> Option<Vec<Result<CheckResult, Error>>> {
        let context = self.client.begin_call();
        let cells = AvoidedCells { indexes: self.list_stalled_cells(), needed: Notify::new() };
        let start_checks = || {
            checks
                .iter()
                .map(|(document, principal)| PlannedCheck::new(document, principal.clone()))
        };
        if start_checks().any(|check| cells.contains_read(context, &check.reads()[0])) {
            return None;
        }
        let call = CheckCall::with_budget(context, self.budget, Some(&cells), start_checks());
        tokio::select! {
            biased;
            () = cells.needed.notified() => None,
            results = call.run_steps() => Some(results),
        }
    }
}
