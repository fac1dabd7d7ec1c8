//! More restores than the machines can carry. Each test compares the completed ones with the capacity
//! that the same machines have for a herd which fits into its timeout.

use std::time::Duration;

use clap::Parser;
use freshledger_fleet_simulator::{
    CallKind, Config, Counter, Disturbance, DisturbanceKind, Fault, Plan, Recording, Scenario,
    Summary, run_simulation,
};
use freshledger_protocol::NodeId;

const SECOND: Duration = Duration::from_secs(1);
const RESTORE_TIMEOUT: Duration = Duration::from_secs(10);
/// A small fleet, whose revocations must not fail, and machines with a zone down.
const OPTIONS: &str = "simulator --calibrated --clients 1200 --check-rate 1000 --write-rate 1000 \
    --warmup 3s --cooldown 0s --load-hosts 64";

fn parse_config(options: &str) -> Config {
    Config::parse_from(OPTIONS.split_whitespace().chain(options.split_whitespace()))
}

fn run_plan(plan: &Plan) -> (Summary, Recording) {
    let recording = run_simulation(plan);
    let summary = Summary::new(plan, &recording);
    let Summary { revocations, unexplained_election_count, .. } = summary;
    assert_eq!((revocations.failed_count, unexplained_election_count), (0, 0), "{summary:#?}");
    (summary, recording)
}

/// Returns the restores/s of an instant herd of `client_count`, before scaling.
fn measure_capacity(config: Config, client_count: u32) -> f64 {
    let plan =
        Scenario::InstantHerd.build_plan(Config { instant_herd_size: client_count, ..config });
    let (Summary { restores, .. }, _) = run_plan(&plan);
    assert_eq!(restores.failed_count, 0, "{restores:?}");
    f64::from(client_count) / (restores.max_ms / 1e3)
}

/// Offers `factor` times the capacity, and counts the restores that complete once the queue has built up.
fn assert_sustained_goodput(config: Config, herd_size: u32, factor: f64, share_min: f64) {
    let capacity = measure_capacity(config, herd_size);
    let (herd_rate, herd_duration) = ((factor * capacity) as u32, RESTORE_TIMEOUT + 6 * SECOND);
    let (summary, recording) =
        run_plan(&Scenario::Headline.build_plan(Config { herd_rate, herd_duration, ..config }));
    let period = config.warmup + RESTORE_TIMEOUT..config.warmup + herd_duration;
    let check_rate = recording.compute_goodput(&[CallKind::Restore], &period);
    let goodput = check_rate * f64::from(config.scale) / config.working_set_size as f64;
    assert!(goodput >= share_min * capacity, "{goodput} of {capacity} restores/s: {summary:#?}");
    // A restore that never begins costs no handshake.
    let restores = summary.restores;
    let completed_count = (restores.call_count - restores.failed_count) as u64;
    let handshake_count =
        recording.sum_counter(Counter::Handshakes, &(config.warmup..Duration::MAX));
    assert!(handshake_count < 2 * u64::from(config.cell_count) * completed_count, "{summary:#?}");
}

#[test]
fn twice_the_capacity_keeps_80_percent_of_it() {
    assert_sustained_goodput(parse_config("--scale 64 --working-set 256"), 4_000, 2.0, 0.8);
}

#[test]
fn five_times_the_capacity_keeps_80_percent_of_it() {
    assert_sustained_goodput(parse_config("--scale 32 --working-set 256"), 4_000, 5.0, 0.8);
}

#[test]
fn three_cells_admit_the_same_restores() {
    let config = parse_config("--scale 64 --cells 3 --working-set 256");
    assert_sustained_goodput(config, 8_000, 2.0, 0.8);
}

#[test]
fn herd_of_large_restores_keeps_80_percent_of_the_capacity() {
    let config = parse_config("--scale 16 --working-set 5000");
    let capacity = measure_capacity(config, 400);
    let client_count = (3.0 * capacity * RESTORE_TIMEOUT.as_secs_f64()) as u32;
    let plan =
        Scenario::InstantHerd.build_plan(Config { instant_herd_size: client_count, ..config });
    let (Summary { restores, .. }, _) = run_plan(&plan);
    let completed_count = (restores.call_count - restores.failed_count) as u32 * config.scale;
    let goodput = f64::from(completed_count) / RESTORE_TIMEOUT.as_secs_f64();
    assert!(goodput >= 0.8 * capacity, "{goodput} of {capacity} restores/s");
}

/// The slow machine alone would need longer than the timeout for its third of the herd.
#[test]
fn no_restore_fails_beside_a_survivor_at_half_speed() {
    let config = parse_config("--scale 64 --working-set 256");
    let instant_herd_size = (measure_capacity(config, 4_000) * 6.0) as u32;
    let mut plan = Scenario::InstantHerd.build_plan(Config { instant_herd_size, ..config });
    let kind = DisturbanceKind::Fault(Fault::CpuSteal(NodeId(2)));
    plan.disturbances.push(Disturbance { kind, period: config.warmup..Duration::MAX });
    let (Summary { restores, .. }, _) = run_plan(&plan);
    assert_eq!(restores.failed_count, 0, "{restores:?}");
}
