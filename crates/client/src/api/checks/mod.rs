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
use freshledger_protocol::{Identifier, Principal, Role};
use freshledger_verifier::{CheckResult, Goals};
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

    /// Returns whether `principal` has at least `role` on `document`. An allow proves one sufficient
    /// path, so its role need not be the highest, and it may lack its version. A lower role is denied.
    pub async fn decide(
        &self,
        document: &Identifier,
        principal: &Principal,
        role: Role,
    ) -> Result<CheckResult, Error> {
        let check =
            PlannedCheck::with_goals(document, principal.clone(), Goals::for_decision(role));
        unwrap_single(CheckCall::new(self.begin_call(), [check]).run_steps().await)
    }

    /// Performs any number of [decisions](Self::decide), like [`Self::check_many`].
    pub async fn decide_many(
        &self,
        decisions: &[(Identifier, Principal, Role)],
    ) -> Vec<Result<CheckResult, Error>> {
        let checks = decisions.iter().map(|(document, principal, role)| {
            PlannedCheck::with_goals(document, principal.clone(), Goals::for_decision(*role))
        });
        CheckCall::new(self.begin_call(), checks).run_steps().await
    }
}

impl<'a> BudgetedClient<'a> {
    /// Makes each check of a batch a [decision](Client::decide) for the role at its index, if there is one.
    #[must_use]
    pub fn with_sufficient_roles(self, sufficient_roles: &'a [Role]) -> Self {
        Self { sufficient_roles, ..self }
    }

    /// Starts each of `checks` with its sufficient role, or else with `goals`.
    pub(super) fn start_checks(
        self,
        checks: &[(Identifier, Principal)],
        goals: Goals,
    ) -> impl Iterator<Item = PlannedCheck> {
        checks.iter().enumerate().map(move |(index, (document, principal))| {
            let goals =
                self.sufficient_roles.get(index).copied().map_or(goals, Goals::for_decision);
            PlannedCheck::with_goals(document, principal.clone(), goals)
        })
    }

    /// See [`Client::check_many`].
    pub async fn check_many(
        self,
        checks: &[(Identifier, Principal)],
    ) -> Vec<Result<CheckResult, Error>> {
        let checks = self.start_checks(checks, Goals::ALL);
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
        let start_checks = || self.start_checks(checks, Goals::ALL);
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
