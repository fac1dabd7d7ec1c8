//! Scaled runs in which goodput and latency must return to their levels once a disturbance ends.

use std::time::Duration;

use freshledger_fleet_simulator::{
    Config, Counter, Disturbance, DisturbanceKind, Fault, Plan, Scenario, Summary, Violation,
    run_simulation,
};

const SECOND: Duration = Duration::from_secs(1);

/// 188 clients, on machines with a 64th of the capacity.
fn build_config() -> Config {
    Config { scale: 64, warmup: 5 * SECOND, herd_duration: 2 * SECOND, ..Config::default() }
}

fn assert_recovery(scenario: Scenario, config: Config) -> Summary {
    let plan = scenario.build_plan(config);
    let summary = Summary::new(&plan, &run_simulation(&plan));
    assert_eq!(summary.check_recovery(), Ok(()), "{plan:?} gave {summary:#?}");
    assert!(summary.before.call_count > 200, "{summary:#?}");
    summary
}

fn assert_recovery_without_failed_call(scenario: Scenario) -> Summary {
    let summary = assert_recovery(scenario, build_config());
    let Summary { checks, grants, revocations, restores, .. } = summary;
    let failed_counts = [checks, grants, revocations, restores].map(|calls| calls.failed_count);
    assert_eq!(failed_counts, [0; 4], "{summary:#?}");
    summary
}

fn assert_fast_herd(scenario: Scenario) -> Summary {
    let summary @ Summary { restores, retry_percent, .. } =
        assert_recovery_without_failed_call(scenario);
    assert!(restores.call_count > 0 && restores.p99_ms < 500.0, "{restores:?}");
    assert!(retry_percent < 5.0, "retry_percent is {retry_percent}");
    summary
}

/// The herd and the fleet together exceed the capacity for about as long as their timeouts.
fn assert_recovery_from_instant_herd(scenario: Scenario, config: Config) -> Summary {
    let summary = assert_recovery(scenario, config);
    let Summary { restores, revocations, .. } = summary;
    assert!(
        restores.call_count == 188 && restores.failed_count < restores.call_count / 10,
        "{restores:?}"
    );
    assert!(revocations.call_count > 0 && revocations.failed_count == 0, "{revocations:?}");
    summary
}

fn assert_overload_goodput(scenario: Scenario, capacity_share_min: f64) {
    let config = Config { scale: 32, warmup: 4 * SECOND, timeout: 4 * SECOND, ..build_config() };
    let Summary { check_goodput, revocations, .. } = assert_recovery(scenario, config);
    let capacity = f64::from(Plan::compute_check_capacity(&config));
    assert!(
        check_goodput >= capacity_share_min * capacity,
        "{check_goodput} of {capacity} checks/s"
    );
    assert!(revocations.call_count > 0 && revocations.failed_count == 0, "{revocations:?}");
}

#[test]
fn herd_is_fast_while_a_zone_is_down() {
    let Summary { restores, retry_percent, .. } = assert_fast_herd(Scenario::Headline);
    assert!(
        restores.p99_ms <= 250.0 && retry_percent < 2.0,
        "{restores:?}, {retry_percent}% retries"
    );
}

#[test]
fn herd_is_fast_when_a_zone_fails_before_it_and_returns() {
    assert_fast_herd(Scenario::ZoneBeforeHerd);
}

#[test]
fn herd_is_fast_when_a_zone_fails_200_ms_ahead() {
    assert_fast_herd(Scenario::ZoneAheadOfHerd);
}

#[test]
fn herd_is_fast_when_a_zone_fails_during_it() {
    assert_fast_herd(Scenario::ZoneDuringHerd);
}

#[test]
fn clients_leave_a_paused_node() {
    let Summary { checks, .. } = assert_recovery_without_failed_call(Scenario::Pause);
    assert!(checks.p99_ms < 500.0, "{checks:?}");
}

#[test]
fn fleet_recovers_after_a_machine_runs_at_half_speed() {
    assert_recovery_without_failed_call(Scenario::CpuSteal);
}

#[test]
fn clients_leave_a_lagging_node() {
    let Summary { checks, .. } = assert_recovery_without_failed_call(Scenario::Lag);
    assert!(checks.p99_ms < 500.0, "{checks:?}");
}

#[test]
fn clients_leave_a_node_that_is_cut_from_its_peers() {
    let Summary { checks, .. } = assert_recovery_without_failed_call(Scenario::PeerPartition);
    assert!(checks.p99_ms < 500.0, "{checks:?}");
}

#[test]
fn fleet_reconnects_after_all_nodes_restart() {
    let Summary { handshake_count, .. } = assert_recovery_without_failed_call(Scenario::Restart);
    assert!(handshake_count > 100, "handshake_count is {handshake_count}");
}

#[test]
fn fleet_recovers_from_an_instant_herd() {
    assert_recovery_from_instant_herd(Scenario::InstantHerd, build_config());
}

#[test]
fn fleet_recovers_from_an_instant_herd_with_short_link_queues() {
    let summary = assert_recovery_from_instant_herd(Scenario::ShortQueues, build_config());
    assert!(summary.drop_count > 0);
}

#[test]
fn fleet_recovers_from_an_instant_herd_with_small_packets() {
    // At a third of the default rates, only 193 calls arrive in the period that must have over 200.
    let config = Config { check_rate: 100_000, write_rate: 12_000, ..build_config() };
    assert_recovery_from_instant_herd(Scenario::SmallPackets, config);
}

#[test]
fn overload_of_5x_keeps_80_percent_of_the_capacity_and_every_revocation() {
    assert_overload_goodput(Scenario::Overload5x, 0.8);
}

#[test]
fn overload_of_20x_keeps_60_percent_of_the_capacity_and_every_revocation() {
    assert_overload_goodput(Scenario::Overload20x, 0.6);
}

#[test]
fn fleet_recovers_from_random_disturbances() {
    for seed in 1..=4 {
        assert_recovery(Scenario::Random, Config { seed, ..build_config() });
    }
}

fn build_small_config() -> Config {
    Config { check_rate: 8_000, write_rate: 1_000, timeout: SECOND, ..build_config() }
}

#[test]
fn seed_determines_a_run_of_two_cells_on_any_number_of_threads() {
    let run_with = |seed, thread_count| {
        let config =
            Config { seed, thread_count, cell_count: 2, warmup: SECOND, ..build_small_config() };
        run_simulation(&Scenario::Restart.build_plan(config))
    };
    let expected = run_with(1, 1);
    assert!(expected.sum_counter(Counter::Rounds, &(Duration::ZERO..Duration::MAX)) > 100);
    assert!(run_with(1, 2) == expected && run_with(2, 1) != expected);
}

#[test]
fn lasting_outage_is_a_violation() {
    let config = build_small_config();
    let kind = DisturbanceKind::Fault(Fault::Restart);
    let disturbances = vec![Disturbance { kind, period: config.warmup..Duration::MAX }];
    let plan = Plan { config, disturbances };
    let summary = Summary::new(&plan, &run_simulation(&plan));
    assert_eq!(summary.check_recovery(), Err(Violation::FailedCalls(summary.after.call_count)));
}
