//! What learners gain, and what they cost the voters.

use clap::Parser;
use freshledger_fleet_simulator::{Config, Scenario, Summary, run_simulation};

const ARGUMENTS: &str =
    "simulator --scale 64 --warmup 2s --cooldown 0s --load-hosts 32 --check-rate 0";

fn run_instant_herd(learner_count: u32) -> Summary {
    let config = Config { learner_count, ..Config::parse_from(ARGUMENTS.split_whitespace()) };
    let plan = Scenario::InstantHerd.build_plan(config);
    let summary = Summary::new(&plan, &run_simulation(&plan));
    assert_eq!((summary.restores.failed_count, summary.unexplained_election_count), (0, 0));
    summary
}

#[test]
fn twice_as_many_learners_as_voters_halve_an_instant_herd() {
    let [alone, helped] = [0, 10].map(|count| run_instant_herd(count).restores);
    assert!(helped.max_ms <= alone.max_ms / 2.0, "{helped:?} against {alone:?}");
}
