//! `freshledger-bench agent`: the same closed-loop calls through the library, the agent and the
//! command line, alternately.

mod agent;
mod command_line;
mod library;
mod output;
mod workload;

use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::{Args, value_parser};
use freshledger_client::{Client, ClientConfig, ClientOptions};
use freshledger_cluster::{InitOptions, TemporaryCluster};
use futures_util::future::try_join_all;
use serde::Serialize;

use self::agent::AgentProcess;
use self::command_line::CommandLine;
use self::workload::{Call, SCENARIOS, Scenario, TIMEOUT, Workload};
use crate::agent_process::find_program;
use crate::dataset::DatasetKind;
use crate::latencies::Latencies;

#[derive(Debug, Args)]
pub(crate) struct InterfaceOptions {
    /// The freshledger program [default: beside this one]
    #[arg(long)]
    program: Option<PathBuf>,
    /// Run only the features whose name contains this text
    #[arg(long, default_value = "")]
    feature: String,
    /// The data that the checks read; a hierarchy has a million records
    #[arg(long, value_name = "SHAPE", value_enum, default_value_t)]
    dataset: DatasetKind,
    /// The length of one run; a run makes at least one call
    #[arg(long, default_value = "500ms", value_parser = freshledger_client::parse_duration)]
    duration: Duration,
    /// Runs of each scenario through each interface
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u8).range(1..))]
    repeats: u8,
    /// Print JSON with every run
    #[arg(long)]
    pub(crate) json: bool,
}

/// One caller of an interface.
trait Caller: Send + 'static {
    /// Performs `call`, parses its result, and returns the count that [`Workload::build_call`] predicts.
    fn send_call(&mut self, call: &Call) -> impl Future<Output = Result<usize>> + Send;
}

#[derive(Serialize)]
struct Run {
    p50_ms: f64,
    p99_ms: f64,
    items_per_second: f64,
}

#[derive(Serialize)]
struct Row {
    #[serde(flatten)]
    scenario: Scenario,
    library: Vec<Run>,
    agent: Vec<Run>,
    command_line: Vec<Run>,
}

#[derive(Serialize)]
pub(crate) struct Comparison(Vec<Row>);

#[tokio::main]
pub(crate) async fn compare_interfaces(options: &InterfaceOptions) -> Result<Comparison> {
    let program = find_program(options.program.as_deref())?;
    let cluster = TemporaryCluster::start(&program, InitOptions::default())?;
    let config_path = cluster.client_config_path();
    let client_options = ClientOptions { timeout: TIMEOUT, ..ClientOptions::default() };
    let client = Client::open(&ClientConfig::load(&config_path)?, client_options).await?;
    let workload = Arc::new(Workload::load(&client, &config_path, options.dataset).await?);
    let agent = AgentProcess::start(&program, &config_path)?;
    let command_line = CommandLine { program, config_path };

    let mut rows = Vec::new();
    for scenario in SCENARIOS.into_iter().filter(|it| it.get_name().contains(&options.feature)) {
        eprintln!("  {} of {}", scenario.get_name(), scenario.item_count);
        let mut row = Row { scenario, library: vec![], agent: vec![], command_line: vec![] };
        let runner =
            Runner { workload: Arc::clone(&workload), scenario, duration: options.duration };
        for _ in 0..options.repeats {
            row.library
                .push(runner.measure_run(vec![client.clone(); scenario.caller_count]).await?);
            let connections = try_join_all((0..scenario.caller_count).map(|_| agent.connect()));
            row.agent.push(runner.measure_run(connections.await?).await?);
            if CommandLine::is_supported(scenario) {
                row.command_line.push(runner.measure_run(vec![command_line.clone()]).await?);
            }
        }
        rows.push(row);
    }
    Ok(Comparison(rows))
}

#[derive(Clone)]
struct Runner {
    workload: Arc<Workload>,
    scenario: Scenario,
    duration: Duration,
}

impl Runner {
    async fn measure_run(&self, callers: Vec<impl Caller>) -> Result<Run> {
        let start = Instant::now();
        let spawn_caller = |caller| tokio::spawn(self.clone().repeat_calls(caller, start));
        let mut latencies = Latencies::default();
        for result in try_join_all(callers.into_iter().map(spawn_caller)).await? {
            latencies.merge(&result?);
        }
        let item_count = latencies.count_completed() * self.scenario.item_count as u64;
        Ok(Run {
            p50_ms: latencies.compute_quantile_ms(0.5).context("no call completed")?,
            p99_ms: latencies.compute_quantile_ms(0.99).context("no call completed")?,
            items_per_second: item_count as f64 / start.elapsed().as_secs_f64(),
        })
    }

    async fn repeat_calls(self, mut caller: impl Caller, start: Instant) -> Result<Latencies> {
        let mut latencies = Latencies::default();
        loop {
            let (call, expected) = self.workload.build_call(self.scenario);
            let call_start = Instant::now();
            let count = caller.send_call(&call).await?;
            latencies.record_call(Some(call_start.elapsed()));
            ensure!(count == expected, "{:?} returned {count}, expected {expected}", self.scenario);
            if start.elapsed() >= self.duration {
                return Ok(latencies);
            }
        }
    }
}

fn compute_median(runs: &[Run], get_value: fn(&Run) -> f64) -> Option<f64> {
    let mut values = Vec::from_iter(runs.iter().map(get_value));
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied()
}

/// Formats the median latency of the median run and, in parentheses, of the worst run.
fn format_latency(runs: &[Run]) -> String {
    let worst = runs.iter().map(|run| run.p50_ms).fold(0.0, f64::max);
    let median = compute_median(runs, |run| run.p50_ms);
    median.map(|median| format!("{median:.2} ({worst:.2})")).unwrap_or_default()
}

impl fmt::Display for Comparison {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "| feature | items | callers | library p50 ms | agent p50 ms | CLI p50 ms \
             | agent items/s | share of library |\n|{}",
            " --- |".repeat(8)
        )?;
        for Row { scenario, library, agent, command_line } in &self.0 {
            let get_rate = |runs| compute_median(runs, |run| run.items_per_second).unwrap_or(0.0);
            writeln!(
                formatter,
                "| {} | {} | {} | {} | {:.0} | {:.2} |",
                scenario.get_name(),
                scenario.item_count,
                scenario.caller_count,
                [library, agent, command_line].map(|runs| format_latency(runs)).join(" | "),
                get_rate(agent),
                get_rate(agent) / get_rate(library),
            )?;
        }
        Ok(())
    }
}
