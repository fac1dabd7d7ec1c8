//! The fleet and a herd through the voters' gateways. Virtual time makes the limits exact.

use std::time::Duration;

use clap::Parser;
use freshledger_fleet_simulator::{Config, Counter, Recording, Scenario, Summary, run_simulation};

const OPTIONS: &str = "simulator --calibrated --scale 32 --working-set 256 --records 50000000 \
    --warmup 5s --herd-duration 3s --cooldown 0s";

/// Fails if any call does.
fn run_scenario(scenario: Scenario, options: &str) -> (Summary, Recording) {
    let config = Config::parse_from(OPTIONS.split_whitespace().chain(options.split_whitespace()));
    let plan = scenario.build_plan(config);
    let recording = run_simulation(&plan);
    let summary @ Summary { checks, grants, revocations, restores, .. } =
        Summary::new(&plan, &recording);
    let failed_counts = [checks, grants, revocations, restores].map(|calls| calls.failed_count);
    assert_eq!((failed_counts, summary.unexplained_election_count), ([0; 4], 0), "{summary:#?}");
    assert!(checks.call_count > 0, "{summary:#?}");
    (summary, recording)
}

/// A call then takes over 100 ms at any size of a gateway's window, which must not shrink for that.
#[test]
fn headline_has_no_queue_at_a_round_trip_of_10_ms() {
    let options =
        "--cells 3 --route gateway --check-rate 250000 --write-rate 30000 --host-delay 800us";
    let (summary, _) = run_scenario(Scenario::Headline, options);
    assert!(summary.checks.p99_ms < 500.0 && summary.restores.p99_ms < 500.0, "{summary:#?}");
    assert!(summary.retry_percent < 1.0, "{summary:#?}");
}

#[test]
fn restore_of_six_cells_connects_to_no_cell() {
    let options = "--cells 6 --route automatic --check-rate 80000 --write-rate 10000";
    let (Summary { restores, .. }, recording) = run_scenario(Scenario::Headline, options);
    let period = Duration::from_secs(5)..Duration::MAX;
    let handshake_count = recording.sum_counter(Counter::Handshakes, &period) as usize;
    // The others are the spares of the fleet and of the gateways. Direct restores would take six.
    assert!(handshake_count < 3 * restores.call_count, "{handshake_count} for {restores:?}");
}

#[test]
fn clients_leave_a_failed_gateway_within_a_second() {
    for scenario in [Scenario::Pause, Scenario::PeerPartition, Scenario::ZoneDuringHerd] {
        let options = "--cells 3 --route gateway --check-rate 80000 --write-rate 10000";
        let (summary, _) = run_scenario(scenario, options);
        assert!(summary.checks.p99_ms < 1_000.0, "{scenario:?}: {summary:#?}");
    }
}
