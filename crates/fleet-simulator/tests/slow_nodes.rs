//! Scaled runs with a slow node, each compared with the same run without it.

use std::sync::LazyLock;
use std::time::Duration;

use clap::ValueEnum;
use freshledger_fleet_simulator::{
    CallSummary, Config, Counter, Recording, Scenario, Slowdown, Summary, run_simulation,
};

const SECOND: Duration = Duration::from_secs(1);
const WARMUP: Duration = Duration::from_secs(6);

static BASELINE: LazyLock<Summary> = LazyLock::new(|| run_scenario(Scenario::SlowNode, None));

fn record_scenario(scenario: Scenario, slowdown: Option<Slowdown>) -> (Summary, Recording) {
    let plan =
        scenario.build_plan(Config { scale: 32, warmup: WARMUP, slowdown, ..Config::default() });
    let recording = run_simulation(&plan);
    (Summary::new(&plan, &recording), recording)
}

/// Requires that no call fails, and that less than 5% of the requests are retries, or 2% without a slow node.
fn run_scenario(scenario: Scenario, slowdown: Option<Slowdown>) -> Summary {
    let (summary, _) = record_scenario(scenario, slowdown);
    let Summary { checks, grants, revocations, restores, retry_percent, .. } = summary;
    let failed_counts = [checks, grants, revocations, restores].map(|calls| calls.failed_count);
    assert_eq!(failed_counts, [0; 4], "{slowdown:?}: {summary:#?}");
    assert!(retry_percent < slowdown.map_or(2.0, |_| 5.0), "{slowdown:?}: {summary:#?}");
    summary
}

#[track_caller]
fn assert_within_2x(slowdown: Slowdown, [calls, reference]: [CallSummary; 2]) {
    assert!(
        calls.call_count > 0 && calls.p99_ms <= 2.0 * reference.p99_ms,
        "{slowdown:?}: {calls:?} against {reference:?}"
    );
}

#[test]
fn healthy_cell_avoids_no_node() {
    assert_eq!((BASELINE.avoided_percent_max, BASELINE.transfer_count), (0, 0));
}

#[test]
fn slow_node_at_most_doubles_the_p99_while_all_zones_are_up() {
    for &slowdown in Slowdown::value_variants() {
        let Summary { settled, restores, .. } = run_scenario(Scenario::SlowNode, Some(slowdown));
        assert_within_2x(slowdown, [settled.checks, BASELINE.settled.checks]);
        assert_within_2x(slowdown, [settled.writes, BASELINE.settled.writes]);
        assert_within_2x(slowdown, [restores, BASELINE.restores]);
    }
}

/// A hung disk causes timeouts there, because every write needs its sync.
#[test]
fn clients_of_a_slow_node_wait_at_most_twice_as_long_as_others_while_a_zone_is_down() {
    for slowdown in [Slowdown::OneCore, Slowdown::Stops, Slowdown::SlowDisk, Slowdown::Loss] {
        let summary = run_scenario(Scenario::SlowNodeZoneDown, Some(slowdown));
        assert_within_2x(slowdown, summary.settled.checks_by_first_node);
        if slowdown == Slowdown::OneCore {
            let baseline = run_scenario(Scenario::SlowNodeZoneDown, None);
            assert_within_2x(slowdown, [summary.settled.checks, baseline.settled.checks]);
            assert_within_2x(slowdown, [summary.restores, baseline.restores]);
        }
    }
}

#[test]
fn every_call_completes_with_a_delayed_node_while_a_zone_is_down() {
    let summary = run_scenario(Scenario::SlowNodeZoneDown, Some(Slowdown::Delay));
    assert_within_2x(Slowdown::Delay, summary.settled.checks_by_first_node);
}

#[test]
fn nothing_moves_while_all_nodes_are_slow() {
    for slowdown in [Slowdown::Stops, Slowdown::SlowDisk] {
        let summary = run_scenario(Scenario::SlowCell, Some(slowdown));
        // The stops make the round trips vary, so one may pass its threshold for an instant.
        assert!(summary.avoided_percent_max <= 10 && summary.transfer_count == 0, "{summary:#?}");
        assert_within_2x(slowdown, summary.settled.checks_by_first_node);
    }
}

#[test]
fn flapping_node_loses_its_clients_and_its_shards_once() {
    let (summary, recording) = record_scenario(Scenario::FlappingNode, Some(Slowdown::Stops));
    assert_within_2x(Slowdown::Stops, [summary.settled.checks, BASELINE.settled.checks]);
    // The node leads 5 shards.
    assert!(summary.retry_percent < 5.0 && summary.transfer_count == 5, "{summary:#?}");
    let [slow_node_count, total_count] = [Counter::SlowNodeRequests, Counter::Requests]
        .map(|counter| recording.sum_counter(counter, &(WARMUP + SECOND..WARMUP + 5 * SECOND)));
    assert!(slow_node_count * 50 < total_count, "{slow_node_count} of {total_count} requests");
}
