//! The result of a run, and the conditions of a recovery.

use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use crate::costs::STALL_DURATION_MAX;
use crate::recording::INTERVAL;
use crate::timeline::split_period;
use crate::{
    CallKind, CallSummary, Counter, Gauge, Plan, Recording, TraceSummary, TrafficSummary,
    Utilization,
};

/// The length of the periods that are compared: the end of the warmup, and the end of the cooldown.
const COMPARISON_DURATION: Duration = Duration::from_secs(2);
/// The calls that start this shortly before a disturbance may still meet it.
const BASELINE_MARGIN: Duration = Duration::from_millis(200);
/// Leaderships may move for this long after the cluster's start, and after a fault begins or ends.
const ELECTION_PERIOD: Duration = Duration::from_secs(4);
const LATENCY_FACTOR_MAX: f64 = 1.5;
/// The arrivals are random, so the two periods differ by several percent in a scaled run.
const GOODPUT_FACTOR_MIN: f64 = 0.8;

/// Why a run does not count as recovered.
#[derive(Debug, Clone, Copy, PartialEq, thiserror::Error)]
pub enum Violation {
    /// This many calls failed before or after the disturbances.
    #[error("{0} calls failed outside the disturbances")]
    FailedCalls(usize),
    /// The completed calls before and after the disturbances.
    #[error("the completed calls fell from {0} to {1}")]
    Goodput(usize, usize),
    /// The median before and after the disturbances.
    #[error("the median latency rose from {0} to {1} ms")]
    MedianLatency(f64, f64),
    /// The 99th percentile before and after the disturbances.
    #[error("the p99 latency rose from {0} to {1} ms")]
    TailLatency(f64, f64),
    /// This many elections had no fault as their cause.
    #[error("{0} elections occurred without a fault")]
    Elections(u64),
}

/// The calls of a period that begins a second after a node became slow.
#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
pub struct SettledSummary {
    /// The fleet's steady checks.
    pub checks: CallSummary,
    /// The fleet's grants and revocations.
    pub writes: CallSummary,
    /// The checks of the clients that began at the slow node, and those of the others.
    pub checks_by_first_node: [CallSummary; 2],
    /// The same for restores.
    pub restores_by_first_node: [CallSummary; 2],
}

impl SettledSummary {
    fn new(plan: &Plan, recording: &Recording) -> Self {
        let period = &(plan.config.warmup + Duration::from_secs(1)..plan.find_scheduled_end());
        Self {
            checks: recording.summarize_calls(&[CallKind::Check], period),
            writes: recording.summarize_calls(CallKind::WRITES, period),
            checks_by_first_node: recording.summarize_by_first_node(&[CallKind::Check], period),
            restores_by_first_node: recording.summarize_by_first_node(&[CallKind::Restore], period),
        }
    }
}

/// The figures of a run. Those without a stated period cover the time from the warmup's end to the
/// end of the disturbances.
#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
pub struct Summary {
    /// The fleet's calls in 2 s at the end of the warmup.
    pub before: CallSummary,
    /// The fleet's calls from 5 to 7 s after the disturbances.
    pub after: CallSummary,
    /// The fleet's steady checks.
    pub checks: CallSummary,
    /// The fleet's grants.
    pub grants: CallSummary,
    /// The fleet's revocations.
    pub revocations: CallSummary,
    /// The herd's time-to-ready.
    pub restores: CallSummary,
    /// The same from 1 s after the warmup's end, by when work must have left a slow node.
    pub settled: SettledSummary,
    /// The checks completed per second until the last disturbance's scheduled end, times the scale.
    pub check_goodput: f64,
    /// The retries as a percentage of the requests.
    pub retry_percent: f64,
    /// TLS handshakes.
    pub handshake_count: u64,
    /// The largest share of its clients that avoided any node, in percent.
    pub avoided_percent_max: u64,
    /// Leadership transfers.
    pub transfer_count: u64,
    /// Packets that a full queue dropped.
    pub drop_count: u64,
    /// The most memory that one node held for requests and responses.
    pub memory_bytes_max: u64,
    /// That of the busiest voter.
    pub voter_utilization: Utilization,
    /// That of the busiest learner.
    pub learner_utilization: Utilization,
    /// The elections of the whole run that no fault explains.
    pub unexplained_election_count: u64,
    /// The packets and frames of all machines.
    pub traffic: TrafficSummary,
    /// Present if [`Config::is_traced`](crate::Config::is_traced).
    #[serde(skip_serializing_if = "Option::is_none")]
    pub trace: Option<TraceSummary>,
}

fn count_unexplained_elections(plan: &Plan, recording: &Recording) -> u64 {
    let is_unexplained = |interval: &Range<Duration>| {
        let mut causes = plan.list_fault_changes().chain([Duration::ZERO]);
        !causes.any(|time| time < interval.end && interval.start < time + ELECTION_PERIOD)
    };
    let intervals = split_period(recording.get_duration(), INTERVAL).filter(is_unexplained);
    intervals.map(|interval| recording.sum_counter(Counter::Elections, &interval)).sum()
}

impl Summary {
    /// Summarizes the `recording` of `plan`.
    pub fn new(plan: &Plan, recording: &Recording) -> Self {
        let (start, end) = (plan.config.warmup, recording.disturbance_end);
        let summarize_until = |end: Duration| {
            recording
                .summarize_calls(CallKind::STEADY, &(end.saturating_sub(COMPARISON_DURATION)..end))
        };
        let extend_period = |end: Duration| start..end.max(start + COMPARISON_DURATION);
        let period = &extend_period(end);
        let sum_counter = |counter| recording.sum_counter(counter, period);
        let goodput =
            recording.compute_goodput(CallKind::CHECKS, &extend_period(plan.find_scheduled_end()));
        let (voters, learners) =
            recording.utilizations.split_at(plan.config.count_voters() as usize);
        Self {
            voter_utilization: Utilization::find_maximum(voters),
            learner_utilization: Utilization::find_maximum(learners),
            before: summarize_until(start.saturating_sub(BASELINE_MARGIN)),
            after: summarize_until(end + plan.config.cooldown),
            checks: recording.summarize_calls(&[CallKind::Check], period),
            grants: recording.summarize_calls(&[CallKind::Grant], period),
            revocations: recording.summarize_calls(&[CallKind::Revocation], period),
            restores: recording.summarize_calls(&[CallKind::Restore], period),
            settled: SettledSummary::new(plan, recording),
            check_goodput: (goodput * f64::from(plan.config.scale)).round(),
            retry_percent: 100.0 * sum_counter(Counter::Retries) as f64
                / sum_counter(Counter::Requests).max(1) as f64,
            handshake_count: sum_counter(Counter::Handshakes),
            avoided_percent_max: recording.find_maximum(Gauge::AvoidedPercent, period),
            transfer_count: sum_counter(Counter::Transfers),
            drop_count: sum_counter(Counter::Drops),
            memory_bytes_max: recording.find_maximum(Gauge::MemoryBytes, period),
            unexplained_election_count: count_unexplained_elections(plan, recording),
            traffic: TrafficSummary::new(plan, recording, period),
            trace: plan.config.is_traced.then(|| TraceSummary::new(recording, period)),
        }
    }

    /// Checks that goodput and latency have returned to their levels, and that load caused no election.
    pub fn check_recovery(&self) -> Result<(), Violation> {
        let Self { before, after, unexplained_election_count, .. } = *self;
        // One stall of a machine sets the p99 of a period, and may occur in only one of the two.
        let p99_ms_max = LATENCY_FACTOR_MAX * before.p99_ms + STALL_DURATION_MAX.as_millis() as f64;
        if before.failed_count + after.failed_count > 0 {
            Err(Violation::FailedCalls(before.failed_count + after.failed_count))
        } else if (after.call_count as f64) < GOODPUT_FACTOR_MIN * before.call_count as f64 {
            Err(Violation::Goodput(before.call_count, after.call_count))
        } else if after.p50_ms > LATENCY_FACTOR_MAX * before.p50_ms {
            Err(Violation::MedianLatency(before.p50_ms, after.p50_ms))
        } else if after.p99_ms > p99_ms_max {
            Err(Violation::TailLatency(before.p99_ms, after.p99_ms))
        } else if unexplained_election_count > 0 {
            Err(Violation::Elections(unexplained_election_count))
        } else {
            Ok(())
        }
    }
}
