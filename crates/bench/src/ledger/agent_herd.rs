//! A herd whose clients are agent processes. The fleet beside it uses the library.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use freshledger_client::{
    CallTrace, ClientConfig, Decision, SavedHeads, Statistics, save_frontiers, save_route_hints,
};
use freshledger_cluster::Watchdog;
use freshledger_protocol::ShardMask;
use http_body_util::BodyExt;
use hyper::StatusCode;
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio::sync::Semaphore;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{sleep, timeout};

use super::LedgerSystem;
use super::old_heads::Backup;
use super::session::{LedgerSession, format_checks};
use crate::agent_process::{
    build_agent_command, connect_agent, format_batch, format_check, post_json,
};
use crate::plan::{Benchmark, Plan};
use crate::system::{Answers, CallError, PREPARATION_TIMEOUT, System, Traffic};
use crate::workload::{Check, CheckScope};

/// Live agents of one load generator process. A later client waits, and its latency includes that.
const LIVE_AGENTS_MAX: usize = 512;
/// An agent runs this long after its answer, unless over half of [`LIVE_AGENTS_MAX`] are live.
const IDLE_DURATION: Duration = Duration::from_secs(1);
/// The agent's limit on the checks of one request.
const BATCH_CHECKS_MAX: usize = 10_000;

pub(crate) struct AgentSystem {
    ledger: LedgerSystem,
    program: PathBuf,
    directory: PathBuf,
    timeout: Duration,
    omits_versions: bool,
    free_processes: Arc<Semaphore>,
    stops: Mutex<JoinSet<Traffic>>,
    /// Removes `directory`, and kills the agents if this process is killed.
    watchdog: Watchdog,
}

impl AgentSystem {
    /// Writes a configuration and an old head file for each herd client of `ledger`.
    pub(crate) fn prepare(
        ledger: LedgerSystem,
        program: PathBuf,
        config_path: &Path,
        plan: &Plan,
    ) -> Result<Self> {
        let directory = tempfile::Builder::new().prefix("agents-").tempdir()?.keep();
        let watchdog = Watchdog::spawn(&directory, &directory)?;
        let config = ClientConfig { head_file: "heads".into(), ..ClientConfig::load(config_path)? };
        let config_text = toml::to_string(&config)?;
        for (client_index, Backup { heads, frontiers }) in &ledger.old_heads {
            let client_directory = directory.join(client_index.to_string());
            fs::create_dir(&client_directory)?;
            fs::write(client_directory.join("client.toml"), &config_text)?;
            let heads_text = SavedHeads::format_pinned_heads(ledger.parts.heads.manifest(), heads);
            let head_file = client_directory.join(&config.head_file);
            save_frontiers(&head_file, frontiers.iter().map(|(shard, it)| (*shard, it)))?;
            ledger.route_hints.iter().try_for_each(|hints| save_route_hints(&head_file, hints))?;
            fs::write(head_file, heads_text)?;
        }
        let free_processes = Arc::new(Semaphore::new(LIVE_AGENTS_MAX));
        let (timeout, stops) = (plan.timeout, Mutex::default());
        let omits_versions = matches!(plan.benchmark, Benchmark::Herd(herd) if herd.omits_versions);
        Ok(Self {
            ledger,
            program,
            directory,
            timeout,
            omits_versions,
            free_processes,
            stops,
            watchdog,
        })
    }

    async fn spawn_agent(&self, socket_path: &Path) -> Result<Child> {
        let config_path = socket_path.with_file_name("client.toml");
        let mut command =
            build_agent_command(&self.program, &config_path, socket_path, self.timeout);
        self.watchdog.attach_command(command.stderr(Stdio::piped()))?;
        // A spawn blocks until the child has executed, which must not delay the fleet's calls.
        Ok(spawn_blocking(|| Command::from(command).kill_on_drop(true).spawn()).await??)
    }

    async fn restore_agent(&self, client_index: u64, checks: &[Check]) -> Result<Vec<Output>> {
        let permit = Arc::clone(&self.free_processes).acquire_owned().await?;
        let socket_path = self.directory.join(format!("{client_index}/agent.sock"));
        let mut agent = self.spawn_agent(&socket_path).await?;
        let checks = format_checks(&self.ledger.dataset, checks);
        let bodies = checks.chunks(BATCH_CHECKS_MAX).map(|checks| {
            let mut body = format_batch("checks", checks, format_check);
            if self.omits_versions {
                body.insert_str(1, r#""omit_versions":true,"#);
            }
            body
        });
        let requests = send_requests(&mut agent, &socket_path, bodies.collect());
        // The agent's own timeout ends first, and its error has the cause.
        let outputs = timeout(2 * self.timeout, requests).await;
        let has_capacity = self.free_processes.available_permits() > LIVE_AGENTS_MAX / 2;
        self.stops.lock().spawn(async move {
            sleep(if has_capacity { IDLE_DURATION } else { Duration::ZERO }).await;
            let statistics = timeout(PREPARATION_TIMEOUT, stop_agent(agent)).await;
            drop(permit);
            statistics.ok().flatten().map(Traffic::from).unwrap_or_default()
        });
        outputs.context("the agent did not answer")?
    }
}

impl System for AgentSystem {
    type Session = LedgerSession;
    const CHECK_SCOPE: CheckScope = CheckScope::Decision;

    fn get_shard_count(&self) -> u8 {
        self.ledger.get_shard_count()
    }

    fn create_session(&self, client_index: u64) -> LedgerSession {
        self.ledger.create_session(client_index)
    }

    async fn restore_client(
        &self,
        client_index: u64,
        checks: &[Check],
        _trace: &CallTrace,
    ) -> (Result<Answers, CallError>, Option<LedgerSession>) {
        let outputs = self.restore_agent(client_index, checks).await;
        let outputs = outputs.map_err(|error| CallError::Failed(format!("{error:#}")));
        let shards = self.ledger.parts.heads.manifest().shards();
        (outputs.and_then(|outputs| collect_answers(&outputs, shards)), None)
    }

    async fn stop_clients(&self) -> Traffic {
        let stops = std::mem::take(&mut *self.stops.lock());
        stops.join_all().await.into_iter().sum()
    }
}

/// The response to `/v1/checks`, or one of its items.
#[derive(Debug, Deserialize)]
struct Output {
    #[serde(default)]
    results: Vec<Output>,
    decision: Option<String>,
    role: Option<String>,
    error: Option<String>,
    message: Option<String>,
}

/// Waits until `agent` listens, and returns the items of its responses to `bodies`.
async fn send_requests(
    agent: &mut Child,
    socket_path: &Path,
    bodies: Vec<String>,
) -> Result<Vec<Output>> {
    let mut lines = BufReader::new(agent.stdout.as_mut().expect("stdout is piped")).lines();
    if lines.next_line().await?.is_none() {
        let mut errors = BufReader::new(agent.stderr.as_mut().expect("stderr is piped")).lines();
        bail!("the agent exited: {}", errors.next_line().await?.unwrap_or_default());
    }
    let (mut sender, mut items) = (connect_agent(socket_path).await?, Vec::new());
    for body in bodies {
        let (head, body) = post_json(&mut sender, "/v1/checks", body).await?.into_parts();
        let output: Output = serde_json::from_slice(&body.collect().await?.to_bytes())?;
        let has_failed_item = output.results.iter().any(|item| item.error.is_some());
        ensure!(head.status == StatusCode::OK || has_failed_item, "{}: {output:?}", head.status);
        items.extend(output.results);
    }
    Ok(items)
}

/// Fails if any item is an error. A failed verification takes precedence over an outage.
fn collect_answers(items: &[Output], shards: ShardMask) -> Result<Answers, CallError> {
    let (mut decisions, mut failure) = (Vec::with_capacity(items.len()), None);
    for item in items {
        let role = item.role.as_deref().map(str::parse);
        match (item.decision.as_deref(), role, item.error.as_deref()) {
            (Some("allowed"), Some(Ok(role)), None) => decisions.push(Decision::Allowed(role)),
            (Some("denied"), None, None) => decisions.push(Decision::Denied),
            (Some("trashed"), None, None) => decisions.push(Decision::Trashed),
            (Some("deleted"), None, None) => decisions.push(Decision::Deleted),
            (None, None, Some(error)) if error != "verification_failed" => {
                failure = Some(item.message.clone().unwrap_or_else(|| error.to_owned()));
            }
            _ => return Err(CallError::Wrong(format!("the agent answered {item:?}"))),
        }
    }
    failure.map_or(Ok(Answers { decisions, shards }), |reason| Err(CallError::Failed(reason)))
}

/// Stops `agent`, and returns the counters of its last log line, which older releases lack.
async fn stop_agent(agent: Child) -> Option<Statistics> {
    // The id stays reserved for the child until it has been awaited.
    kill_process(Pid::from_raw(agent.id()?.cast_signed())?, Signal::TERM).ok()?;
    let log = String::from_utf8(agent.wait_with_output().await.ok()?.stderr).ok()?;
    log.lines().rev().find_map(|line| {
        let event: serde_json::Value = serde_json::from_str(line).ok()?;
        serde_json::from_str(event["statistics"].as_str()?).ok()
    })
}

#[cfg(test)]
mod tests {
    use freshledger_protocol::Role;

    use super::*;

    fn classify_items(items: &str) -> Result<Vec<Decision>, CallError> {
        let items: Vec<Output> = serde_json::from_str(&format!("[{items}]")).unwrap();
        collect_answers(&items, ShardMask::EMPTY).map(|answers| answers.decisions)
    }

    #[test]
    fn only_a_decision_is_an_answer_and_only_an_outage_is_a_failure() {
        let decisions = classify_items(r#"{"decision":"allowed","role":"editor"}"#).unwrap();
        assert_eq!(decisions, [Decision::Allowed(Role::Editor)]);
        let outage = r#"{"error":"unavailable"}"#;
        assert!(matches!(classify_items(outage), Err(CallError::Failed(_))));
        for item in [r#"{"error":"verification_failed"}"#, r#"{"decision":"allowed"}"#, "{}"] {
            let result = classify_items(&format!("{outage},{item}"));
            assert!(matches!(result, Err(CallError::Wrong(_))), "{item}");
        }
    }
}
