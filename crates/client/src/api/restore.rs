//! A restore: a head of every shard and a working set of checks, under one certificate for each cell.
//!
//! Its group reads are [follow-ups](super::follow_ups) of its requests for the heads, and count as a
//! part of each check's first step. All those nonces are created after the call began, so that step
//! equals one that asked for the groups at once. A check that it does not decide continues like any
//! other, under a new nonce.

use std::time::Instant;

use freshledger_protocol::schedule::Class;
use freshledger_protocol::{Identifier, Principal, Read};
use freshledger_verifier::{CertifiedHead, Check, CheckResult, ProvenRead, SavedHeads};

use super::checks::CheckCall;
use super::follow_ups::FollowUps;
use crate::call::{Call, CallContext};
use crate::job::ShardResults;
use crate::{Client, Error};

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

/// A check whose first step lacks only its group reads.
struct GroupCheck {
    check_index: usize,
    results: Vec<ProvenRead>,
    group_reads: Vec<Read>,
}

struct Restore<'a> {
    checks: CheckCall<'a>,
    head_call: Call<'a, (), ShardResults>,
    heads: Vec<Result<CertifiedHead, Error>>,
}

impl<'a> Restore<'a> {
    /// Returns the restore after its first step.
    async fn start(context: CallContext<'a>, checks: CheckCall<'a>) -> Self {
        let mut restore = Self { checks, head_call: context.build_head_call(), heads: Vec::new() };
        restore.run_first_step(context.compute_hold_deadline()).await;
        restore
    }

    /// Runs the first step of the checks with its follow-ups, at most until `hold_deadline`.
    async fn run_first_step(&mut self, hold_deadline: Instant) {
        // One step, so that the heads and the checks share a request.
        let mut step = self.checks.reads.call.take_step();
        step.jobs.append(&mut self.head_call.take_step().jobs);
        let mut follow_ups = FollowUps::new(self.head_call.context, hold_deadline);
        follow_ups.submit_with_hints(step).await;

        let group_checks = self.receive_first_reads(hold_deadline).await;
        while let Some(((), result)) = self.head_call.receive_result_until(hold_deadline).await {
            self.heads.push(result.map(|ShardResults { head, state, .. }| {
                follow_ups.record_state(head.shard, state);
                head
            }));
        }
        let group_reads =
            group_checks.iter().flat_map(|check| &check.group_reads).copied().collect();
        follow_ups.fetch_reads(group_reads).await;
        for GroupCheck { check_index, mut results, group_reads } in group_checks {
            for result in group_reads.iter().filter_map(|read| follow_ups.find_result(read)) {
                self.checks.get_check(check_index).add_group_read(*result.read());
                results.push(result.clone());
            }
            self.checks.finish_step(check_index, &results);
        }
        self.checks.start_round();
    }

    /// Finishes the first step of the checks without groups, and returns the others.
    async fn receive_first_reads(&mut self, hold_deadline: Instant) -> Vec<GroupCheck> {
        let (checks, mut group_checks) = (&mut self.checks, Vec::new());
        while let Some((tags, result)) = checks.reads.call.receive_result_until(hold_deadline).await
        {
            let reads = result.map(|results| results.reads);
            checks.record_reads(tags, reads, |call, check_index, results| {
                let group_reads = call.get_check(check_index).list_group_reads(&results);
                match group_reads.is_empty() {
                    true => call.finish_step(check_index, &results),
                    false => group_checks.push(GroupCheck { check_index, results, group_reads }),
                }
            });
        }
        group_checks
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

impl Client {
    /// Certifies a fresh head for every shard and checks `working_set`, in the same requests.
    pub async fn restore(&self, working_set: &[(Identifier, Principal)]) -> Restored {
        let context = self.begin_call().with_class(Class::Restore);
        let checks = working_set
            .iter()
            .map(|(document, principal)| Check::for_restore(document, principal.clone()));
        Restore::start(context, CheckCall::new(context, checks))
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
        let context = self.begin_call().with_class(Class::Restore);
        let checks =
            working_set.iter().map(|(document, principal)| Check::new(document, principal.clone()));
        Restore::start(context, CheckCall::new(context, checks)).await.checks.run_steps().await
    }
}
