//! Load generator processes. A worker talks only to its parent, in JSON lines over its pipes.
//!
//! The parent sends an [`Assignment`], the worker reports that it is prepared, the parent sends the
//! start time, and the worker returns its [`Measurement`]. It exits when its input closes.

use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdin, ChildStdout, Command, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use rustix::process::{Resource, getrlimit};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::runtime::{Builder, Runtime};

use crate::clock::convert_to_instant;
use crate::etcd::EtcdSystem;
use crate::floor::{FloorSystem, FloorTarget};
use crate::generator::{Generator, start_fleet};
use crate::ledger::{AgentSystem, LedgerSystem};
use crate::measurement::Measurement;
use crate::parent_process::exit_when_input_closes;
use crate::plan::{Benchmark, Part, Plan};
use crate::system::System;

/// Open files that a worker needs besides the sockets of its clients.
const RESERVED_FILE_COUNT: u64 = 256;
/// Time for a worker to catch up and to send its result, after the timeout of its last call.
const REPORT_TIMEOUT: Duration = Duration::from_secs(30);

/// How a worker reaches the system under test.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Target {
    Ledger { config_path: PathBuf },
    Etcd { addresses: Vec<String> },
    Floor(FloorTarget),
}

#[derive(Debug, Serialize, Deserialize)]
struct Assignment {
    target: Target,
    agent_program: Option<PathBuf>,
    plan: Plan,
    part: Part,
    thread_count: usize,
}

fn send_message(mut output: impl Write, message: &impl Serialize) -> Result<()> {
    Ok(writeln!(output, "{}", serde_json::to_string(message)?)?)
}

fn receive_message<T: DeserializeOwned>(input: impl BufRead) -> Result<T> {
    let line = input.lines().next().context("a load generator process exited early")??;
    Ok(serde_json::from_str(&line)?)
}

/// The body of the `worker` subcommand.
pub(crate) fn run_worker() -> Result<()> {
    let assignment: Assignment = receive_message(io::stdin().lock())?;
    freshledger_transport::raise_file_limit()?;
    let runtime = match assignment.thread_count {
        1 => Builder::new_current_thread().enable_all().build()?,
        count => Builder::new_multi_thread().worker_threads(count).enable_all().build()?,
    };
    let Assignment { target, agent_program, plan, part, .. } = assignment;
    match target {
        Target::Ledger { config_path } => {
            let system = runtime.block_on(LedgerSystem::prepare(&config_path, &plan, part))?;
            match agent_program {
                Some(program) => {
                    let system = AgentSystem::prepare(system, program, &config_path, &plan)?;
                    generate_load(&runtime, system, plan, part)
                }
                None => generate_load(&runtime, system, plan, part),
            }
        }
        Target::Etcd { addresses } => {
            generate_load(&runtime, EtcdSystem::new(addresses, &plan), plan, part)
        }
        Target::Floor(target) => {
            generate_load(&runtime, FloorSystem::new(target, &plan), plan, part)
        }
    }
}

fn generate_load(runtime: &Runtime, system: impl System, plan: Plan, part: Part) -> Result<()> {
    let fleet = runtime.block_on(start_fleet(&system, &plan, part))?;
    send_message(io::stdout(), &())?;
    let start = convert_to_instant(receive_message(io::stdin().lock())?);
    exit_when_input_closes();
    let measurement = runtime.block_on(Generator::run_plan(system, fleet, plan, part, start))?;
    send_message(io::stdout(), &measurement)
}

#[derive(Debug)]
struct Worker {
    process: Child,
    input: ChildStdin,
    /// Taken by the thread that waits for the result.
    output: Option<BufReader<ChildStdout>>,
    part: Part,
}

impl Drop for Worker {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

/// The workers of one machine. They are killed when this is dropped.
#[derive(Debug)]
pub(crate) struct Workers(Vec<Worker>);

impl Workers {
    /// Starts workers for `part` of `plan`, and waits until all are prepared.
    pub(crate) fn spawn(
        target: &Target,
        agent_program: Option<&Path>,
        plan: &Plan,
        part: Part,
        process_count: Option<u64>,
        sockets_per_client: u64,
    ) -> Result<Self> {
        let cpu_count = std::thread::available_parallelism()?.get() as u64;
        let client_count = part.count_indexes(plan.benchmark.get_client_count());
        ensure!(client_count > 0, "--clients is below the number of parts, {}", part.count);
        let is_herd = matches!(plan.benchmark, Benchmark::Herd(_));
        let process_count = process_count.unwrap_or_else(|| {
            let file_limit = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX);
            let clients_max = file_limit.saturating_sub(RESERVED_FILE_COUNT) / sockets_per_client;
            // A steady client is cheapest on one thread. Restores are bursts, which need work stealing.
            let total_count = client_count + part.count_indexes(plan.count_fleet_clients());
            total_count.div_ceil(clients_max.max(1)).max(if is_herd { 1 } else { cpu_count })
        });
        let process_count = process_count.min(client_count);
        let thread_count = if is_herd {
            cpu_count.div_ceil(process_count)
        } else {
            (cpu_count / process_count).max(1)
        };
        let mut workers = Vec::new();
        for part in part.split_into(process_count) {
            let mut command = Command::new(std::env::current_exe()?);
            let mut process =
                command.arg("worker").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
            let input = process.stdin.take().expect("stdin is piped");
            let output = process.stdout.take().map(BufReader::new);
            let worker = Worker { process, input, output, part };
            let assignment = Assignment {
                target: target.clone(),
                agent_program: agent_program.map(Path::to_owned),
                plan: *plan,
                part,
                thread_count: thread_count as usize,
            };
            send_message(&worker.input, &assignment)?;
            workers.push(worker);
        }
        workers
            .iter_mut()
            .flat_map(|worker| &mut worker.output)
            .try_for_each(receive_message::<()>)?;
        Ok(Self(workers))
    }

    /// Starts the plan, whose measured time begins at `start`. A worker that has exited is
    /// reported by [`Self::collect_results`].
    pub(crate) fn send_start(&self, start: SystemTime) {
        self.0.iter().for_each(|worker| _ = send_message(&worker.input, &start));
    }

    /// Merges the results, and names the workers that exit or stay silent instead.
    pub(crate) fn collect_results(mut self, plan: &Plan, start: Instant) -> Result<Measurement> {
        // The fleet's last call begins when the last restore times out.
        let deadline = start + plan.duration + 2 * plan.timeout + REPORT_TIMEOUT;
        let spawn_reader = |worker: &mut Worker| {
            let (sender, receiver) = mpsc::channel();
            let output = worker.output.take().expect("the results are collected once");
            std::thread::spawn(move || _ = sender.send(receive_message::<Measurement>(output)));
            (worker.part, receiver)
        };
        let mut total = Measurement::default();
        for (part, receiver) in Vec::from_iter(self.0.iter_mut().map(spawn_reader)) {
            let result = receiver.recv_timeout(deadline.saturating_duration_since(Instant::now()));
            match result.context("it did not report in time").flatten() {
                Ok(measurement) => total.merge(measurement),
                Err(error) => total.missing_parts.push(format!("process {part}: {error}")),
            }
        }
        ensure!(
            total.missing_parts.len() < self.0.len(),
            "no load generator reported: {}",
            total.missing_parts.join("; ")
        );
        Ok(total)
    }
}
