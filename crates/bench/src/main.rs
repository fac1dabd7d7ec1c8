//! `freshledger-bench`: a load generator that verifies every answer. See
//! `docs/reference/benchmark-tool.md`.

mod affinity;
mod agent_process;
mod breakdown;
mod call_outcome;
mod clock;
mod command;
mod dataset;
mod deployment;
mod distributions;
mod etcd;
mod fault;
mod floor;
mod folders;
mod generator;
mod host_figures;
mod host_recorder;
mod host_sampler;
mod interfaces;
mod latencies;
mod ledger;
mod measurement;
mod metrics;
mod nested_groups;
mod node_histograms;
mod options;
mod parent_process;
mod parsers;
mod plan;
mod probe;
mod recording;
mod report;
mod restore_profile;
mod runner;
mod summary;
mod system;
mod time_table;
mod user_range;
mod worker;
mod workload;

use std::fmt::Display;
use std::fs::File;
use std::io::Write;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use serde::Serialize;

use crate::agent_process::find_program;
use crate::command::Command;
use crate::fault::{Fault, FaultKind};
use crate::options::RunOptions;
use crate::plan::{Benchmark, Interface, Plan};
use crate::recording::Recording;
use crate::report::Report;

const EXIT_ERROR: u8 = 2;
const EXIT_WRONG_ANSWER: u8 = 4;

#[global_allocator]
static ALLOCATOR: freshledger_allocator::Allocator = freshledger_allocator::Allocator;

fn main() -> ExitCode {
    run_command(Command::parse()).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        EXIT_ERROR.into()
    })
}

fn run_command(command: Command) -> Result<ExitCode> {
    match command {
        Command::Herd(mut options) => {
            let faults = &mut options.run.cluster.faults;
            if faults.is_empty() && !options.no_fault && options.run.generator.config.is_none() {
                faults.push(Fault { kind: FaultKind::ZoneDown, offset: None });
            }
            options.run.has_floor = !options.no_floor;
            if options.interface == Interface::Agent {
                ensure!(options.run.peer.is_none(), "--peer has no agent; omit --interface");
                options.run.agent_program = Some(find_program(options.program.as_deref())?);
            }
            return run_benchmark(options.to_plan(), &options.run);
        }
        Command::Checks(options) => {
            return run_benchmark(options.to_plan(Benchmark::Checks), &options.run);
        }
        Command::Writes(options) => {
            return run_benchmark(options.to_plan(Benchmark::Writes), &options.run);
        }
        Command::Merge { files, json } => {
            return print_report(Recording::merge_files(&files)?, json);
        }
        Command::Load(options) => {
            print_output(
                &ledger::load_part(&options.config, options.dataset, options.part)?,
                options.json,
            )?;
        }
        Command::Build(options) => print_output(&ledger::build_node(&options)?, options.json)?,
        Command::Agent(options) => {
            print_output(&interfaces::compare_interfaces(&options)?, options.json)?
        }
        Command::Reconcile(options) => {
            let report = ledger::run_reconcile(&options)?;
            print_output(&report, options.json)?;
            if report.wrong_count > 0 {
                return Ok(EXIT_WRONG_ANSWER.into());
            }
        }
        Command::Probe(options) => probe::run_probe(options)?,
        Command::Node { config } => freshledger_cluster::run_node_process(&config)?,
        Command::Worker => worker::run_worker()?,
    }
    Ok(ExitCode::SUCCESS)
}

fn run_benchmark(plan: Plan, options: &RunOptions) -> Result<ExitCode> {
    // Created first, so that a bad path does not cost a finished run.
    let create_file =
        |path| File::create(path).with_context(|| format!("cannot create --output {path:?}"));
    let output = options.output.as_ref().map(create_file).transpose()?;
    let recording = runner::run_repeats(plan, options)?;
    output.map(|file| recording.save(file)).transpose()?;
    print_report(recording, options.json)
}

fn print_report(recording: Recording, is_json: bool) -> Result<ExitCode> {
    let runs = recording.runs.iter().chain(&recording.peer_runs);
    // A missing floor removes no call from the results.
    let is_complete =
        runs.flat_map(|run| &run.missing_parts).all(|part| part.starts_with(runner::FLOOR_PREFIX));
    let report = Report::from(recording);
    print_output(&report, is_json)?;
    if report.list_systems().any(|system| system.median.calls.wrong_count > 0) {
        return Ok(EXIT_WRONG_ANSWER.into());
    }
    ensure!(is_complete, "the report is incomplete: `missing_parts` is not empty");
    Ok(ExitCode::SUCCESS)
}

fn print_output(output: &(impl Display + Serialize), is_json: bool) -> Result<()> {
    let text = if is_json { serde_json::to_string(output)? + "\n" } else { output.to_string() };
    Ok(std::io::stdout().write_all(text.as_bytes())?)
}
