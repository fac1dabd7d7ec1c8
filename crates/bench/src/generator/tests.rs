//! The generator against an in-memory system with injected defects.

use std::collections::HashMap;

use clap::Parser;
use freshledger_protocol::{Role, ShardId};
use freshledger_verifier::Decision;

use super::*;
use crate::command::Command;
use crate::dataset::Dataset;
use crate::workload::CheckScope;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Defect {
    LosesGrants,
    LosesRevocations,
    AllowsEveryone,
    OmitsAnAnswer,
    FailsChecks,
    NeverAnswers,
}

#[derive(Clone)]
struct MockSystem {
    dataset: Dataset,
    defect: Option<Defect>,
    /// Roles of the users that were granted access during the run.
    roles: Arc<Mutex<HashMap<u64, Role>>>,
}

impl System for MockSystem {
    type Session = Self;
    const CHECK_SCOPE: CheckScope = CheckScope::Decision;

    fn get_shard_count(&self) -> u8 {
        1
    }

    fn create_session(&self, _client_index: u64) -> Self {
        self.clone()
    }
}

impl Session for MockSystem {
    async fn check_batch(&self, checks: &[Check], _: &CallTrace) -> Result<Answers, CallError> {
        if self.defect == Some(Defect::FailsChecks) {
            return Err(CallError::Failed("unavailable".to_owned()));
        }
        if self.defect == Some(Defect::NeverAnswers) {
            return std::future::pending().await;
        }
        let compute_decision = |check: &Check| match self.roles.lock().get(&check.user) {
            _ if self.defect == Some(Defect::AllowsEveryone) => Decision::Allowed(Role::Owner),
            Some(role) => Decision::Allowed(*role),
            None if check.user >= self.dataset.user_count => Decision::Denied,
            None => self
                .dataset
                .compute_decision(&self.dataset.get_document(check.document), check.user),
        };
        let omitted_count = usize::from(self.defect == Some(Defect::OmitsAnAnswer));
        let decisions =
            checks[..checks.len() - omitted_count].iter().map(compute_decision).collect();
        Ok(Answers { decisions, shards: ShardId(0).into() })
    }

    async fn write_change(
        &self,
        Change { grant, role }: &Change,
        _: &CallTrace,
    ) -> Result<ShardId, CallError> {
        match (role, self.defect) {
            (_, Some(Defect::LosesGrants)) | (None, Some(Defect::LosesRevocations)) => {}
            (Some(role), _) => assert_eq!(self.roles.lock().insert(grant.user, *role), None),
            (None, _) => assert!(self.roles.lock().remove(&grant.user).is_some()),
        }
        Ok(ShardId(0))
    }

    fn get_traffic(&self) -> Traffic {
        Traffic::default()
    }
}

/// Runs 1,000 batches of 4 checks beside 1,000 writes, on a schedule that began `delay` ago.
async fn run_checks(defect: Option<Defect>, delay: Duration, timeout: &str) -> Measurement {
    let arguments = format!(
        "bench checks --records 10000 --rate 40000 --batch 4 --write-rate 10000 --duration 100ms \
         --warmup 0s --probe-share 0.5 --timeout {timeout}"
    );
    let Command::Checks(options) = Command::parse_from(arguments.split_whitespace()) else {
        unreachable!()
    };
    let plan = options.to_plan(Benchmark::Checks);
    let system = MockSystem { dataset: plan.dataset.to_dataset(), defect, roles: Arc::default() };
    let fleet = start_fleet(&system, &plan, Part::WHOLE).await.unwrap();
    Generator::run_plan(system, fleet, plan, Part::WHOLE, Instant::now() - delay).await.unwrap()
}

#[tokio::test]
async fn correct_system_completes_exactly_the_offered_calls() {
    let Measurement { reads, writes, .. } = run_checks(None, Duration::ZERO, "1h").await;
    assert_eq!(reads.sum_latencies().count_completed(), 1_000);
    assert_eq!(writes.sum_latencies().count_completed(), 1_000);
    assert_eq!(reads.wrong_count, 0);
    assert!(reads.probe_count > 0);
}

#[tokio::test]
async fn stale_and_wrong_answers_are_counted() {
    for defect in [
        Defect::LosesGrants,
        Defect::LosesRevocations,
        Defect::AllowsEveryone,
        Defect::OmitsAnAnswer,
    ] {
        let reads = run_checks(Some(defect), Duration::ZERO, "1h").await.reads;
        assert!(reads.wrong_count > 0 && !reads.wrong_samples.is_empty(), "{defect:?}");
    }
}

#[tokio::test]
async fn failures_are_neither_wrong_answers_nor_goodput() {
    let reads = run_checks(Some(Defect::FailsChecks), Duration::ZERO, "1h").await.reads;
    assert_eq!(
        (reads.sum_latencies().failed_count, reads.wrong_count, reads.goodput_count),
        (1_000, 0, 0)
    );
}

#[tokio::test]
async fn run_ends_and_counts_every_call_although_none_returns() {
    let reads = run_checks(Some(Defect::NeverAnswers), Duration::ZERO, "100ms").await.reads;
    assert_eq!(reads.sum_latencies().failed_count, 1_000);
}

#[tokio::test]
async fn latency_and_timeout_count_from_the_scheduled_time() {
    let delay = Duration::from_millis(600);
    let latencies = run_checks(None, delay, "1h").await.reads.sum_latencies();
    assert!(latencies.compute_quantile_ms(0.0).unwrap() >= 500.0);
    assert_eq!(run_checks(None, delay, "400ms").await.reads.sum_latencies().failed_count, 1_000);
}
