//! Runs scenarios on a temporary local cluster under load, and checks the recorded history.

mod altered_frames;
mod catalog;
mod check_races;
mod clocks;
mod disk;
mod duplicate;
mod folders;
mod freshness;
mod gateways;
mod growth;
mod harness;
mod healing;
mod hierarchies;
mod late_writes;
mod learners;
mod load;
mod membership;
mod mixed;
mod network;
mod probes;
mod process;
mod proxy;
mod rare_outcomes;
mod slow_nodes;
mod stalled_reads;
mod write_races;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::ValueEnum;
use freshledger_protocol::limits::WINDOW_DEFAULT;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;

pub use self::catalog::Scenario;
use self::harness::{HISTORY_FILE, Harness};
use crate::checker::Report;
use crate::final_log::check_against_cluster;
use crate::history::{Event, Fault, History};
use crate::workload::{Rates, Workload};

/// Healthy load before each fault and after the last, so that no gap spans two faults.
const HEALTHY_INTERVAL: Duration = Duration::from_millis(500);
/// A temporary cluster reserves ports for a limited number of successors.
const REPLACEMENT_COUNT_MAX: usize = 20;

/// The parameters of a run.
#[derive(Debug, Clone, clap::Args)]
pub struct RunOptions {
    /// Receives the history, the log of injected actions and the nodes' logs
    #[arg(long, value_name = "DIRECTORY")]
    pub output_directory: PathBuf,
    /// The scenarios, separated by commas [default: all]
    #[arg(long, value_delimiter = ',')]
    pub scenarios: Vec<Scenario>,
    /// Repeat the scenarios in random order for this long [default: run each once]
    #[arg(long, value_parser = freshledger_client::parse_duration)]
    pub duration: Option<Duration>,
    /// The seed of the workload and the faults
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The background load
    #[command(flatten)]
    pub rates: Rates,
    /// The number of shards
    #[arg(long, default_value_t = 64)]
    pub shards: u8,
    /// The number of clients in a herd
    #[arg(long, default_value_t = 1_000)]
    pub herd_size: usize,
    /// The duplicate window, in leaves
    #[arg(long, default_value_t = WINDOW_DEFAULT)]
    pub window: u64,
    /// The nodes' storage settings, separated by commas
    #[arg(long, value_delimiter = ',', default_value = "checkpoint_interval_seconds=5")]
    pub storage: Vec<String>,
    // Off by default, because a busy machine misses these limits with no defect in the system.
    // See journal/fault-test.md.
    /// Also fail if a herd takes over 30 s, load causes an election, or a node that lacks CPU time is not named; needs an idle machine
    #[arg(long)]
    pub check_timing: bool,
}

/// The result of a run whose history could be checked.
#[derive(Debug)]
pub struct RunResult {
    /// The checker's report.
    pub report: Report,
    /// The failed expectation that ended the run early, if any.
    pub scenario_result: Result<()>,
}

/// Runs the scenarios of `options` on nodes that are started as `program node --config FILE`.
pub fn run_scenarios(program: &Path, options: RunOptions) -> Result<RunResult> {
    // Each client of a herd opens up to three sockets.
    freshledger_transport::raise_file_limit()?;
    let mut harness = Harness::new(program, options)?;
    let result = record_and_check(&mut harness);
    harness.save_node_logs()?;
    result
}

fn record_and_check(harness: &mut Harness) -> Result<RunResult> {
    harness.heal_cluster()?;
    let RunOptions { rates, seed, .. } = harness.options;
    let workload = Workload::start(&harness.runtime, Arc::clone(&harness.pool), rates, seed);
    let scenario_result = inject_faults(harness);
    let scenario_result = harness.require_no_panic().and(scenario_result);
    let mut restart_result = Ok(());
    if scenario_result.is_err() {
        // The history may explain the failure, and checking it needs a cluster that answers.
        harness.log_action(&format!("failed with {:#?}", harness.cluster.get_status()))?;
        harness.kill_nodes(&harness.list_members())?;
        restart_result = harness.end_faults();
    }
    workload.stop(&harness.runtime)?;
    harness.recorder.close_file()?;
    let history = History::load(&harness.options.output_directory.join(HISTORY_FILE))?;
    let parts = harness.parts.clone();
    match restart_result.and_then(|()| check_against_cluster(&harness.runtime, parts, &history)) {
        Ok(report) => Ok(RunResult { report, scenario_result }),
        Err(error) => scenario_result.and(Err(error)),
    }
}

fn inject_faults(harness: &mut Harness) -> Result<()> {
    let RunOptions { mut scenarios, duration, seed, .. } = harness.options.clone();
    if scenarios.is_empty() {
        scenarios = Scenario::value_variants().to_vec();
    }
    // The other scenarios need one cell, whose members have their hosts' ids. A cell has few tokens.
    let final_scenarios = [
        Scenario::Gateways,
        Scenario::HealZones,
        Scenario::HealDisturbances,
        Scenario::HealWithEmptySpare,
        Scenario::AddCell,
    ];
    let final_scenarios =
        Vec::from_iter(final_scenarios.into_iter().filter(|it| scenarios.contains(it)));
    scenarios.retain(|scenario| !final_scenarios.contains(scenario));
    let schedule_rng = &mut SmallRng::seed_from_u64(seed);
    let start = Instant::now();
    let is_expired = || duration.is_some_and(|duration| start.elapsed() >= duration);
    loop {
        scenarios.shuffle(schedule_rng);
        for scenario in scenarios.iter().take_while(|_| !is_expired()) {
            sleep(HEALTHY_INTERVAL);
            // A scenario's number of draws depends on timing, which must not affect the next one.
            harness.rng = SmallRng::from_rng(schedule_rng);
            run_scenario(harness, *scenario)?;
        }
        if duration.is_none() || is_expired() || scenarios.is_empty() {
            for scenario in final_scenarios {
                sleep(HEALTHY_INTERVAL);
                run_scenario(harness, scenario)?;
            }
            sleep(HEALTHY_INTERVAL);
            return harness.expect_service(&harness.list_members());
        }
    }
}

fn run_scenario(harness: &mut Harness, scenario: Scenario) -> Result<()> {
    let name = scenario.get_name();
    let replacement_count = harness.parts.heads.manifest().cells[0].replacements.len();
    if name.starts_with("replace") && replacement_count == REPLACEMENT_COUNT_MAX {
        return harness.log_action(&format!("skip {name} after {replacement_count} replacements"));
    }
    harness.log_action(&format!("scenario {name}"))?;
    let start_ns = harness.recorder.read_clock_ns();
    let result = scenario.inject_fault(harness).and_then(|()| harness.heal_cluster());
    let result = result.with_context(|| format!("scenario {name} failed"));
    let end_ns = harness.recorder.read_clock_ns();
    harness.recorder.record_event(Event::Fault(Fault { name, start_ns, end_ns }));
    result
}
