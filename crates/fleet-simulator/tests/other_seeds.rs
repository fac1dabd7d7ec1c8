//! The limits of `slow_nodes.rs` on the calibrated model and on other seeds. Some seeds miss them: see
//! `journal/fleet-test-seeds.md`. Each test ends at the first such seed, and any failed call fails it.

use clap::Parser;
use freshledger_fleet_simulator::{Config, Scenario, Summary, run_simulation};

const DELAYED_NODE_OPTIONS: &str = "--calibrated --slowdown delay";

/// Lazily runs `scenario` for 24 seeds from `first_seed`, which has missed the limit before.
fn run_seeds(scenario: Scenario, options: &str, first_seed: u64) -> impl Iterator<Item = Summary> {
    let arguments = format!("simulator --scale 32 --warmup 6s {options}");
    let config = Config::parse_from(arguments.split_whitespace());
    (first_seed..first_seed + 24).map(move |seed| {
        let plan = scenario.build_plan(Config { seed, ..config });
        let summary = Summary::new(&plan, &run_simulation(&plan));
        let Summary { checks, grants, revocations, restores, retry_percent, .. } = summary;
        let failed_counts = [checks, grants, revocations, restores].map(|calls| calls.failed_count);
        assert_eq!(failed_counts, [0; 4], "seed {seed}: {summary:#?}");
        assert!(retry_percent < config.slowdown.map_or(2.0, |_| 5.0), "seed {seed}: {summary:#?}");
        summary
    })
}

#[test]
#[should_panic(expected = "known issue")]
fn clients_of_a_delayed_node_wait_at_most_twice_as_long_as_others_on_every_seed() {
    for summary in run_seeds(Scenario::SlowNodeZoneDown, DELAYED_NODE_OPTIONS, 45) {
        let [calls, reference] = summary.settled.checks_by_first_node;
        assert!(calls.call_count > 0, "{summary:#?}");
        assert!(calls.p99_ms <= 2.0 * reference.p99_ms, "known issue: {calls:?}, {reference:?}");
    }
}

#[test]
fn no_call_fails_beside_a_delayed_node_on_a_seed_that_has_lost_a_grant() {
    let summary = run_seeds(Scenario::SlowNodeZoneDown, DELAYED_NODE_OPTIONS, 16).next().unwrap();
    assert!(summary.grants.call_count > 0, "{summary:#?}");
}

#[test]
#[should_panic(expected = "known issue")]
fn healthy_cell_avoids_no_node_on_every_seed() {
    for summary in run_seeds(Scenario::SlowNode, "", 4) {
        assert_eq!((summary.avoided_percent_max, summary.transfer_count), (0, 0), "known issue");
    }
}
