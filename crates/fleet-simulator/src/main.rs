//! Runs one scenario, and prints its summary as JSON. See `docs/internals/testing.md`.

use std::process::ExitCode;
use std::time::Duration;

use clap::{Parser, ValueEnum};
use freshledger_fleet_simulator::{Config, Scenario, Summary, format_timeline, run_simulation};

#[global_allocator]
static ALLOCATOR: freshledger_allocator::Allocator = freshledger_allocator::Allocator;

#[derive(Clone, Copy, ValueEnum)]
enum TimelineInterval {
    #[value(name = "100ms")]
    Decisecond = 100,
    #[value(name = "1s")]
    Second = 1_000,
}

#[derive(Parser)]
#[command(about, long_about = None)]
struct Arguments {
    /// The disturbances
    scenario: Scenario,
    /// Also prints a row for each interval of this length, to standard error
    #[arg(long)]
    timeline: Option<TimelineInterval>,
    #[command(flatten)]
    config: Config,
}

fn main() -> ExitCode {
    let Arguments { scenario, timeline, config } = Arguments::parse();
    let plan = scenario.build_plan(config);
    let recording = run_simulation(&plan);
    if let Some(interval) = timeline {
        plan.disturbances.iter().for_each(|disturbance| eprintln!("{disturbance:?}"));
        eprint!("{}", format_timeline(&recording, Duration::from_millis(interval as u64)));
    }
    let summary = Summary::new(&plan, &recording);
    println!("{}", serde_json::to_string_pretty(&summary).expect("a summary holds only numbers"));
    if config.cooldown.is_zero() {
        return ExitCode::SUCCESS;
    }
    match summary.check_recovery() {
        Ok(()) => ExitCode::SUCCESS,
        Err(violation) => {
            eprintln!("error: {violation}");
            ExitCode::FAILURE
        }
    }
}
