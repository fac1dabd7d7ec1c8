//! The `freshledger-fault-test` command.

use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use clap::{Args, Parser};
use freshledger_client::ClientConfig;
use freshledger_cluster::run_node_process;
use freshledger_fault_test::checker::Report;
use freshledger_fault_test::corruption::check_corruptions;
use freshledger_fault_test::final_log::{check_against_cluster, create_log_reader};
use freshledger_fault_test::history::History;
use freshledger_fault_test::scenarios::{RunOptions, RunResult, run_scenarios};
use freshledger_fault_test::workload::{ClientPool, Rates, Recorder, Workload, load_client_parts};
use tokio::runtime::Runtime;
use tokio::signal::ctrl_c;
use tokio::time::timeout;

/// Records what clients see while nodes fail, and checks it against the ledger's promises.
///
/// Exits with 0 if every promise held, 1 on a violation, and 2 on any other error.
#[derive(Debug, Parser)]
#[command(version)]
enum Command {
    /// Inject faults into a temporary local cluster under load, and check the history
    Run(RunOptions),
    /// Record a workload on a running cluster, without injecting faults
    Record(RecordArguments),
    /// Check a recording against the final log of the healed cluster
    Check(CheckArguments),
    /// Run one node of the temporary cluster
    #[command(hide = true)]
    Node {
        #[arg(long)]
        config: PathBuf,
    },
}

#[derive(Debug, Args)]
struct RecordArguments {
    /// A writer's client.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// How long to offer load, such as 5m. SIGINT ends the recording earlier
    #[arg(long, value_parser = freshledger_client::parse_duration)]
    duration: Duration,
    /// The history file to create
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// The seed of the workload
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    rates: Rates,
}

#[derive(Debug, Args)]
struct CheckArguments {
    /// A client.toml of the recorded cluster
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The file that `record` wrote
    #[arg(long, value_name = "FILE")]
    history: PathBuf,
    /// Lines of `NAME START END [no-majority | isolated NODE... shards SHARD...]`, with times in Unix seconds
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
    /// If the history passes, corrupt copies of it, and require that each is rejected
    #[arg(long)]
    self_test: bool,
}

fn run_local_test(options: RunOptions) -> anyhow::Result<ExitCode> {
    let RunResult { report, scenario_result } = run_scenarios(&std::env::current_exe()?, options)?;
    let exit_code = print_report(&report);
    let Err(error) = scenario_result else { return exit_code };
    println!("FAILED: {error:#}");
    Ok(ExitCode::FAILURE)
}

fn record_history(arguments: &RecordArguments) -> anyhow::Result<ExitCode> {
    let runtime = Runtime::new()?;
    let parts = load_client_parts(&arguments.config)?;
    let recorder = Arc::new(Recorder::create(&arguments.output, parts.heads.manifest())?);
    let learners = ClientConfig::load(&arguments.config)?.load_learners();
    let pool = ClientPool::new(Arc::clone(&recorder), parts, learners);
    let workload = Workload::start(&runtime, pool, arguments.rates, arguments.seed);
    runtime.block_on(async { timeout(arguments.duration, ctrl_c()).await.unwrap_or(Ok(())) })?;
    workload.stop(&runtime)?;
    recorder.close_file()?;
    Ok(ExitCode::SUCCESS)
}

fn check_recording(arguments: &CheckArguments) -> anyhow::Result<ExitCode> {
    let parts = load_client_parts(&arguments.config)?;
    let mut history = History::load(&arguments.history)?;
    if let Some(path) = &arguments.faults {
        let text = fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))?;
        history.add_external_faults(&text).with_context(|| format!("invalid {path:?}"))?;
    }
    let runtime = Runtime::new()?;
    let report = check_against_cluster(&runtime, parts.clone(), &history)?;
    let exit_code = print_report(&report)?;
    if arguments.self_test && report.violations.is_empty() {
        let count = check_corruptions(&history, create_log_reader(&runtime, parts)?)?;
        println!("all {count} corrupted histories were rejected");
    }
    Ok(exit_code)
}

fn print_report(report: &Report) -> anyhow::Result<ExitCode> {
    println!("{report}");
    if !report.violations.is_empty() {
        return Ok(ExitCode::FAILURE);
    }
    let has_answers = report.read_count > 0 && report.acknowledged_count > 0;
    anyhow::ensure!(has_answers, "the history has no answered read or no acknowledged write");
    Ok(ExitCode::SUCCESS)
}

fn main() -> ExitCode {
    let result = match Command::parse() {
        Command::Run(options) => run_local_test(options),
        Command::Node { config } => {
            run_node_process(&config).map(|()| ExitCode::SUCCESS).map_err(Into::into)
        }
        Command::Record(arguments) => record_history(&arguments),
        Command::Check(arguments) => check_recording(&arguments),
    };
    result.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}
