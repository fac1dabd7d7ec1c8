//! The calibrated model against the trace of real machines in `journal/restore-waits.md`.

use clap::Parser;
use freshledger_fleet_simulator::{
    CallSummary, Config, Scenario, Summary, TraceSummary, run_simulation,
};

const REFERENCE_ARGUMENTS: &str = "simulator --calibrated --trace --scale 8 --cells 3 \
    --working-set 256 --records 50000000 --warmup 4s --herd-duration 1s --cooldown 0s";

fn trace_herd(check_rate: u32, write_rate: u32) -> (CallSummary, TraceSummary) {
    let config = Config::parse_from(REFERENCE_ARGUMENTS.split_whitespace());
    let config = Config { check_rate, write_rate, ..config };
    let plan = Scenario::Headline.build_plan(config);
    let Summary { restores, trace, .. } = Summary::new(&plan, &run_simulation(&plan));
    assert!(restores.call_count > 0 && restores.failed_count == 0, "{restores:?}");
    (restores, trace.expect("is_traced is set"))
}

#[test]
fn fleet_makes_the_bare_round_trip_3_to_5_times_as_long() {
    let (idle_restores, idle) = trace_herd(0, 0);
    // The traced 250,000 checks/s took 1.05 requests each. These take 1.67, with their accounts.
    let (loaded_restores, loaded) = trace_herd(157_000, 30_000);
    assert!((1.3..1.7).contains(&idle.bare_round_trip.p50_ms), "{idle:?}");
    let factor = loaded.bare_round_trip.p50_ms / idle.bare_round_trip.p50_ms;
    assert!((3.0..5.0).contains(&factor), "{loaded:?} against {idle:?}");
    assert!(
        loaded_restores.p50_ms > 2.0 * idle_restores.p50_ms,
        "{loaded_restores:?} against {idle_restores:?}"
    );

    let stages @ [queue, _, _, _, first_trip, second_trip, _] = loaded.median_stages_ms.0;
    let total: f64 = stages.iter().sum();
    assert!(queue < 0.1 * total && first_trip + second_trip > 0.6 * total, "{stages:?}");
}
