//! A restore: a head of every shard and a working set of checks, under one certificate for each cell.
//!
//! Its reads of ancestors and groups are [follow-ups](super::follow_ups) of its requests for the heads, and count as a
//! part of each check's first step. All those nonces are created after the call began, so that step
//! equals one that asked for the groups at once. A check that it does not decide continues like any
//! other, under a new nonce.

use std::time::Instant;

use freshledger_planner::PlannedCheck;
use freshledger_protocol::{Identifier, Principal, Read, ShardId};
use freshledger_verifier::{CertifiedHead, CheckResult, Goals, ProvenRead, SavedHeads};
use freshledger_wire::schedule::{Class, HEAD_COST, ITEM_COST};

use super::check_budget::{BudgetedClient, CheckBudget};
use super::checks::CheckCall;
use super::follow_ups::FollowUps;
use crate::call::{Call, CallContext};
use crate::job::{ShardResults, Work};
use crate::record_size::estimate_record_bytes;
use crate::{Client, Error, Unavailable};

/// The result of [`Client::restore`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Restored {
    /// A fresh head for every shard, or the error of a shard that has none. The checks may rest on
    /// earlier or later heads.
    pub heads: Result<SavedHeads, Error>,
    /// A result for each check, in order. An allow through a group may lack its
    /// [`version`](CheckResult::version) if the document was written during the call.
    pub checks: Vec<Result<CheckResult, Error>>,
}

/// A check whose first step lacks only the reads that depend on its results.
struct IncompleteCheck {
    check_index: usize,
    results: Vec<ProvenRead>,
    dependent_reads: Vec<Read>,
}

struct Restore<'a> {
    checks: CheckCall<'a>,
    head_call: Call<'a, (), ShardResults>,
    heads: Vec<Result<CertifiedHead, Error>>,
}

impl<'a> Restore<'a> {
    /// Returns the restore after its first step.
    async fn start(
        context: CallContext<'a>,
        budget: Option<&'a CheckBudget>,
        checks: Vec<PlannedCheck>,
        hold_deadline: Instant,
    ) -> Self {
        let checks = CheckCall::with_budget(context, budget, None, checks);
        let mut restore = Self { checks, head_call: context.build_head_call(), heads: Vec::new() };
        match context.is_direct {
            true => restore.run_first_step(budget, hold_deadline).await,
            false => restore.run_gateway_step(hold_deadline).await,
        }
        restore
    }

    /// Sends the heads and the checks as one call, and waits for the heads at most until `hold_deadline`.
    async fn run_gateway_step(&mut self, hold_deadline: Instant) {
        self.checks.run_gateway_step(self.head_call.take_step().jobs).await;
        self.checks.reads.call.submit_jobs();
        while let Some(((), result)) = self.head_call.receive_result_until(hold_deadline).await {
            self.heads.push(result.map(|results| results.head));
        }
    }

    /// Runs the first step of the checks with its follow-ups, at most until `hold_deadline`.
    async fn run_first_step(&mut self, budget: Option<&CheckBudget>, hold_deadline: Instant) {
        // One step, so that the heads and the checks share a request.
        let mut step = self.checks.reads.call.take_step();
        step.jobs.append(&mut self.head_call.take_step().jobs);
        let mut follow_ups = FollowUps::new(self.head_call.context, budget, hold_deadline);
        follow_ups.submit_with_hints(step, &mut self.checks).await;

        let mut incomplete_checks = self.receive_first_reads(hold_deadline).await;
        while let Some(((), result)) = self.head_call.receive_result_until(hold_deadline).await {
            self.heads.push(result.map(|ShardResults { head, state, .. }| {
                follow_ups.record_state(head.shard, state);
                head
            }));
        }
        while !incomplete_checks.is_empty() {
            let reads = incomplete_checks.iter().flat_map(|check| &check.dependent_reads);
            follow_ups.fetch_reads(reads.copied().collect()).await;
            for mut check in std::mem::take(&mut incomplete_checks) {
                if self.checks.yield_if_due().await {
                    let error = Unavailable::Timeout(check.results[0].shard());
                    self.checks.fail_check(check.check_index, error.into());
                } else if self.extend_first_step(&mut check, &follow_ups) {
                    incomplete_checks.push(check);
                }
            }
        }
        drop(follow_ups);
        self.checks.start_round();
    }

    /// Adds the results of `follow_ups` that `incomplete` depends on. Returns whether they lead to
    /// further reads within the budget, and otherwise finishes its first step.
    fn extend_first_step(
        &mut self,
        incomplete: &mut IncompleteCheck,
        follow_ups: &FollowUps<'_>,
    ) -> bool {
        let IncompleteCheck { check_index, results, dependent_reads } = incomplete;
        let first_count = results.len();
        let mut may_need_reads = true;
        while std::mem::take(&mut may_need_reads) {
            for result in dependent_reads.iter().filter_map(|read| follow_ups.find_result(read)) {
                // Only the membership of a group without subgroups leads to no further read.
                may_need_reads |= !matches!(result.read(), Read::Entry { .. })
                    || result.header().is_some_and(|it| it.has_subgroups());
                self.checks.get_check(*check_index).add_dependent_read(*result.read());
                results.push(result.clone());
            }
            dependent_reads.retain(|read| follow_ups.find_result(read).is_none());
            if may_need_reads {
                *dependent_reads = self.checks.list_dependent_reads(*check_index, results);
            }
        }
        let record_bytes: usize = results[first_count..].iter().map(estimate_record_bytes).sum();
        let byte_count = record_bytes + size_of_val(&dependent_reads[..]);
        let is_incomplete = self.checks.add_held_bytes(*check_index, byte_count)
            && results.len() > first_count
            && !dependent_reads.is_empty();
        if !is_incomplete {
            self.checks.finish_step(*check_index, results);
        }
        is_incomplete
    }

    /// Finishes the first step of the checks that need no further read, and returns the others.
    async fn receive_first_reads(&mut self, hold_deadline: Instant) -> Vec<IncompleteCheck> {
        let (checks, mut incomplete_checks) = (&mut self.checks, Vec::new());
        while let Some((tags, result)) = checks.reads.call.receive_result_until(hold_deadline).await
        {
            checks
                .record_reads(tags, result, |call, check_index, results| {
                    let dependent_reads = call.list_dependent_reads(check_index, &results);
                    match dependent_reads.is_empty() {
                        true => call.finish_step(check_index, &results),
                        false => incomplete_checks.push(IncompleteCheck {
                            check_index,
                            results,
                            dependent_reads,
                        }),
                    }
                })
                .await;
        }
        incomplete_checks
    }

    async fn collect_results(self, context: CallContext<'_>) -> Restored {
        let Self { checks, head_call, heads } = self;
        let collect_heads = async {
            let errors = heads.iter().filter_map(|head| head.as_ref().err()).cloned();
            if let Some(error) = errors.reduce(|first, other| first.keep_more_severe(Some(other))) {
                return Err(error);
            }
            let late_heads = head_call.collect_results().await?.into_iter().map(|late| late.head);
            let heads = heads.into_iter().flatten().chain(late_heads);
            Ok(SavedHeads::new(context.state.get_manifest(), heads))
        };
        let (checks, heads) = tokio::join!(biased; checks.run_steps(), collect_heads);
        Restored { heads, checks }
    }
}

/// Begins a restore of `check_count` checks. It returns once a gateway or the cells are connected, and so have
/// admitted the call and greeted the client, or once they no longer wait for an unreachable one.
async fn begin_restore(client: &Client, check_count: usize) -> CallContext<'_> {
    let mut context = client.begin_call().with_class(Class::Restore);
    // Each check reads a document and an account.
    context.announced_cost =
        2 * check_count * ITEM_COST + usize::from(context.state.shard_count) * HEAD_COST;
    if context.class == Class::Restore && !context.is_direct {
        drop(context.run_job(ShardId(0), Work::Connect).await);
        // The greeting may have shown that no node serves as a gateway.
        context.is_direct = context.state.routes.is_unsupported();
    }
    if context.class == Class::Restore && context.is_direct {
        let mut call = Call::new(context);
        let manifest = context.state.get_manifest();
        for shard in manifest.cells.iter().filter_map(|cell| cell.shards.iter().next()) {
            call.add_job(shard, (), Work::Connect);
        }
        call.wait_for_result(context.deadline).await;
    }
    context
}

impl Client {
    /// Certifies a fresh head for every shard and checks `working_set`, in the same requests.
    pub async fn restore(&self, working_set: &[(Identifier, Principal)]) -> Restored {
        let context = begin_restore(self, working_set.len()).await;
        let checks = working_set
            .iter()
            .map(|(document, principal)| PlannedCheck::for_restore(document, principal.clone()));
        // The call ends with its slowest shard, so follow-ups need not give way early to new nonces.
        let hold_deadline = context.deadline - (context.deadline - context.runtime.get_time()) / 4;
        Restore::start(context, None, checks.collect(), hold_deadline)
            .await
            .collect_results(context)
            .await
    }

    /// Like [`Self::restore`], with the results of [`Self::check_many`]: each has its version, at the
    /// cost of a further step for an allow through a group on a document that was just written. The
    /// client trusts the heads that arrive, and waits for none that no check needs beyond its first step.
    pub async fn restore_checks(
        &self,
        working_set: &[(Identifier, Principal)],
    ) -> Vec<Result<CheckResult, Error>> {
        self.with_check_budget(None).restore_checks(working_set).await
    }

    /// Like [`Self::restore_checks`] without that further step, so such an allow may lack its version.
    pub async fn restore_decisions(
        &self,
        working_set: &[(Identifier, Principal)],
    ) -> Vec<Result<CheckResult, Error>> {
        self.with_check_budget(None).restore_decisions(working_set).await
    }
}

impl BudgetedClient<'_> {
    /// See [`Client::restore_checks`].
    pub async fn restore_checks(
        self,
        working_set: &[(Identifier, Principal)],
    ) -> Vec<Result<CheckResult, Error>> {
        self.run_restore_checks(working_set, Goals::ALL).await
    }

    /// See [`Client::restore_decisions`].
    pub async fn restore_decisions(
        self,
        working_set: &[(Identifier, Principal)],
    ) -> Vec<Result<CheckResult, Error>> {
        self.run_restore_checks(working_set, Goals::RESTORE).await
    }

    async fn run_restore_checks(
        self,
        working_set: &[(Identifier, Principal)],
        goals: Goals,
    ) -> Vec<Result<CheckResult, Error>> {
        let context = begin_restore(self.client, working_set.len()).await;
        let checks = self.start_checks(working_set, goals);
        Restore::start(context, self.budget, checks.collect(), context.compute_hold_deadline())
            .await
            .checks
            .run_steps()
            .await
    }
}
