//! Herds and overloads that other systems have reported. Virtual time makes their limits exact.

use std::ops::Range;
use std::time::Duration;

use freshledger_fleet_simulator::{
    CallKind, Config, Counter, Disturbance, DisturbanceKind, Fault, Gauge, Plan, Scenario, Summary,
    run_simulation,
};

const SECOND: Duration = Duration::from_secs(1);
const INTERVAL: Duration = Duration::from_millis(100);
/// Of the one cell of a default [`Config`].
const SHARD_COUNT: u64 = 22;

fn split_period(period: Range<Duration>, step: Duration) -> impl Iterator<Item = Range<Duration>> {
    let starts = (0..).map(move |index| period.start + step * index);
    starts.take_while(move |start| *start < period.end).map(move |start| start..start + step)
}

/// Consul: a fixed retry delay put all clients in step after an election.
#[test]
fn clients_that_disconnect_together_retry_apart_and_cause_no_second_election() {
    // 12,000 clients and the machines' capacity are both divided by `scale`.
    let config =
        Config { scale: 32, warmup: 5 * SECOND, timeout: 30 * SECOND, ..Config::default() };
    let outage = config.warmup..config.warmup + 2 * SECOND;
    let kind = DisturbanceKind::Fault(Fault::Restart);
    let plan = Plan { config, disturbances: vec![Disturbance { kind, period: outage.clone() }] };
    let recording = run_simulation(&plan);
    let period = outage.start..recording.get_duration();

    let kinds = [CallKind::Check, CallKind::Grant, CallKind::Revocation];
    let calls = recording.summarize_calls(&kinds, &period);
    assert!(calls.failed_count == 0 && calls.max_ms < 30_000.0, "{calls:?}");

    let client_count = u64::from(config.client_count / config.scale);
    let handshake_counts: Vec<_> = split_period(period.clone(), INTERVAL)
        .map(|interval| recording.sum_counter(Counter::Handshakes, &interval))
        .collect();
    assert!(handshake_counts.iter().sum::<u64>() >= client_count, "{handshake_counts:?}");
    assert!(handshake_counts.iter().all(|count| *count < client_count / 2), "{handshake_counts:?}");

    let [election_count, transfer_count] =
        [Counter::Elections, Counter::Transfers].map(|it| recording.sum_counter(it, &period));
    assert_eq!(election_count - transfer_count, SHARD_COUNT, "{transfer_count} transfers");
}

/// TrustAsia CT logs: a surge saturated the database that signing needed too.
#[test]
fn overload_keeps_queues_bounded_and_never_stops_commits_or_signing() {
    let config = Config { scale: 32, warmup: 4 * SECOND, timeout: 4 * SECOND, ..Config::default() };
    let plan = Scenario::Overload5x.build_plan(config);
    let recording = run_simulation(&plan);
    let overload = plan.disturbances[0].period.clone();
    let summary = Summary::new(&plan, &recording);
    assert_eq!(summary.check_recovery(), Ok(()));

    // Four fifths of the offered work is excess, so an unbounded queue would double.
    let middle = (overload.start + overload.end) / 2;
    for gauge in [Gauge::WaitingRequests, Gauge::MemoryBytes] {
        let [first, second] = [overload.start..middle, middle..overload.end]
            .map(|half| recording.find_maximum(gauge, &half));
        assert!(first > 0 && second < first * 3 / 2, "{gauge:?} rose from {first} to {second}");
    }

    // The excess fails before a node has sent a proof for it.
    let checks = recording.summarize_calls(&[CallKind::OverloadCheck], &overload);
    assert!(checks.failed_count > checks.call_count / 2, "{checks:?}");
    let compute_bytes_per_check = |period: Range<Duration>| {
        let goodput =
            recording.compute_goodput(&[CallKind::Check, CallKind::OverloadCheck], &period);
        let byte_count = recording.sum_counter(Counter::ResponseBytes, &period) as f64;
        byte_count / (period.end - period.start).as_secs_f64() / goodput
    };
    let [before, during] =
        [2 * SECOND..overload.start, overload.clone()].map(compute_bytes_per_check);
    // Proofs for all of the excess would raise it fivefold.
    assert!(
        during < 1.25 * before,
        "the bytes for each completed check rose from {before} to {during}"
    );

    for period in split_period(overload, SECOND / 2) {
        assert!(recording.sum_counter(Counter::Rounds, &period) > 0, "no round in {period:?}");
        let revocation_rate = recording.compute_goodput(&[CallKind::Revocation], &period);
        assert!(revocation_rate > 0.0, "no revocation completed in {period:?}");
    }
    assert_eq!(summary.revocations.failed_count, 0);
}
