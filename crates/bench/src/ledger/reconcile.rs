//! Restored servers that reconcile their documents with one old cursor.

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use clap::{Args, value_parser};
use freshledger_audit::{DocumentChanges, PrincipalChanges, Reconciliation};
use freshledger_client::{
    Client, ClientOptions, ClientParts, Error, SavedHeads, Statistics, load_cursor,
};
use freshledger_protocol::{Identifier, Principal};
use serde::Serialize;
use tokio::runtime::Runtime;
use tokio::task::JoinSet;

use super::load::{CLIENT_COUNT, create_client, write_all};
use super::missed_writes::{MissedWriteOptions, MissedWrites};
use super::preparation::{FINISHED, STARTED, ensure_finished, record_stage};
use super::{LedgerCluster, ensure_dataset, find_endpoints, load_client_parts};
use crate::clock::convert_to_instant;
use crate::dataset::DatasetOptions;
use crate::deployment::LocalCluster;
use crate::latencies::Latencies;
use crate::measurement::ServerUsage;
use crate::metrics::Scraper;
use crate::options::LocalClusterOptions;
use crate::parsers::{parse_duration, parse_positive_duration, parse_unix_time};
use crate::plan::Part;
use crate::worker::Target;

const PRINTED_FAILURES_MAX: u64 = 10;

#[derive(Debug, Args)]
pub(crate) struct ReconcileOptions {
    /// Restored servers, each with its own client
    #[arg(long, default_value_t = 12_000, value_parser = value_parser!(u64).range(1..=1_000_000))]
    servers: u64,
    /// Documents of each server
    #[arg(long, default_value_t = 20_000, value_parser = value_parser!(u64).range(1..=10_000_000))]
    documents: u64,
    /// Limit each result to this many groups and as many accounts
    #[arg(long, value_parser = value_parser!(u64).range(1..=10_000_000))]
    principals: Option<u64>,
    /// The servers start at equal intervals within this window
    #[arg(long, default_value = "30s", value_parser = parse_duration)]
    arrival_window: Duration,
    /// The clients' timeout
    #[arg(long, default_value = "5s", value_parser = parse_positive_duration)]
    timeout: Duration,
    /// The client.toml of a running cluster for tests only, which holds the data set
    #[arg(long, requires = "cursor", conflicts_with = "LocalClusterOptions")]
    config: Option<PathBuf>,
    /// The servers' cursor, from `freshledger heads --save` after the data set was loaded
    #[arg(long, requires = "config")]
    cursor: Option<PathBuf>,
    /// Send the writes after the cursor, and exit. A later run needs the same numbers of them
    #[arg(long, requires = "config", conflicts_with = "start_at")]
    prepare: bool,
    /// Accept further active documents as changed, because another load has written since the cursor
    #[arg(long, requires = "config")]
    other_writes: bool,
    /// Run only part I of N of the servers or writes, counted from 0
    #[arg(long, value_name = "I/N", requires = "config")]
    part: Option<Part>,
    /// When the first server starts, in seconds since the Unix epoch
    #[arg(long, value_name = "SECONDS", requires = "config", value_parser = parse_unix_time)]
    start_at: Option<SystemTime>,
    /// Print JSON
    #[arg(long)]
    pub(crate) json: bool,
    #[command(flatten)]
    missed_writes: MissedWriteOptions,
    #[command(flatten)]
    dataset: DatasetOptions,
    #[command(flatten)]
    cluster: LocalClusterOptions,
}

/// The totals of one part's servers.
#[derive(Debug, Default, Serialize)]
pub(crate) struct ReconcileReport {
    server_count: u64,
    failed_count: u64,
    pub(crate) wrong_count: u64,
    /// Ids in all answers.
    result_count: u64,
    /// From the start of the arrival window until the last server has finished.
    seconds: f64,
    /// Percentiles of a server's time from its start; `None` is infinite.
    p50_ms: Option<f64>,
    p99_ms: Option<f64>,
    clients: Statistics,
    nodes: Option<ServerUsage>,
}

impl fmt::Display for ReconcileReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { server_count, failed_count, wrong_count, seconds, clients, .. } = self;
        let [p50, p99] = [self.p50_ms, self.p99_ms].map(|it| it.unwrap_or(f64::INFINITY));
        let [results, requests, bytes] =
            [self.result_count, clients.request_count, clients.response_bytes]
                .map(|total| total / server_count.max(&1));
        writeln!(
            formatter,
            "{server_count} servers in {seconds:.1} s, {failed_count} failed, {wrong_count} wrong\n\
             each: p50 {p50:.0} ms, p99 {p99:.0} ms, {results} results, {requests} certified \
             requests, {bytes} response bytes"
        )?;
        let cpu_seconds = self.nodes.as_ref().map(|nodes| nodes.server_cpu_seconds);
        cpu_seconds.map_or(Ok(()), |it| writeln!(formatter, "nodes: {it:.2} CPU seconds"))
    }
}

impl ReconcileReport {
    fn record_result(&mut self, server: u64, result: Result<Comparison, Error>, latency: Duration) {
        let (count, message) = match result {
            Ok(Comparison::Equal { result_count }) => return self.result_count += result_count,
            Ok(Comparison::Different(lines)) => (&mut self.wrong_count, lines.join("\n    ")),
            Err(error @ (Error::InvalidProof(_) | Error::Fork(_))) => {
                (&mut self.wrong_count, error.to_string())
            }
            Err(error) => (&mut self.failed_count, error.to_string()),
        };
        *count += 1;
        if *count <= PRINTED_FAILURES_MAX {
            eprintln!("  server {server} after {latency:.1?}: {message}");
        }
    }
}

/// One server's results against the expected ones.
enum Comparison {
    Equal { result_count: u64 },
    Different(Vec<String>),
}

/// What all servers of a run share.
struct Scenario {
    parts: ClientParts,
    cursor: SavedHeads,
    missed_writes: MissedWrites,
    document_count: u64,
    principal_count: Option<u64>,
    has_other_writes: bool,
}

/// Runs the scenario. The report of `--prepare` is empty.
pub(crate) fn run_reconcile(options: &ReconcileOptions) -> Result<ReconcileReport> {
    let LocalClusterOptions { faults, cold_cache, server_cpus, .. } = &options.cluster;
    ensure!(
        faults.is_empty() && server_cpus.is_none(),
        "reconcile has no --fault or --server-cpus"
    );
    freshledger_transport::raise_file_limit()?;
    let (runtime, part) = (Runtime::new()?, options.part.unwrap_or(Part::WHOLE));
    if let (Some(config_path), Some(cursor_path)) = (&options.config, &options.cursor) {
        // Any part but the whole, so that a missing data set is not loaded after the cursor.
        ensure_dataset(config_path, options.dataset, Part { index: 0, count: 2 })?;
        let parts = load_client_parts(config_path)?;
        let cursor = load_cursor(cursor_path, parts.heads.manifest().root_key())?;
        let scenario = Scenario::new(options, parts, cursor);
        if options.prepare {
            return runtime.block_on(scenario.send_writes(part)).map(|()| Default::default());
        }
        return runtime.block_on(scenario.run_servers(options, config_path, part));
    }
    let cluster = LedgerCluster::start(&options.cluster)?;
    cluster.load_dataset(options.dataset, &[])?;
    let Target::Ledger { config_path } = cluster.get_endpoints()?.target else {
        unreachable!("the cluster is a ledger")
    };
    let parts = load_client_parts(&config_path)?;
    let cursor = runtime.block_on(async { create_client(parts.clone())?.fetch_heads().await })?;
    let scenario = Scenario::new(options, parts, cursor);
    runtime.block_on(scenario.send_writes(part))?;
    if *cold_cache {
        cluster.ensure_cold_caches()?;
    }
    runtime.block_on(scenario.run_servers(options, &config_path, part))
}

impl Scenario {
    fn new(options: &ReconcileOptions, parts: ClientParts, cursor: SavedHeads) -> Arc<Self> {
        let dataset = options.dataset.to_dataset();
        Arc::new(Self {
            missed_writes: MissedWrites::new(options.missed_writes, dataset, &cursor),
            parts,
            cursor,
            document_count: options.documents,
            principal_count: options.principals,
            has_other_writes: options.other_writes,
        })
    }

    async fn send_writes(&self, part: Part) -> Result<()> {
        let (mut writers, missed_writes) = (JoinSet::new(), self.missed_writes);
        let client = create_client(self.parts.clone())?;
        record_stage(&client, &missed_writes, part, STARTED).await?;
        for part in part.split_into(CLIENT_COUNT) {
            let indexes = part.list_indexes(missed_writes.count_writes());
            let bodies = indexes.map(move |index| missed_writes.build_write(index));
            writers.spawn(write_all(create_client(self.parts.clone())?, bodies));
        }
        let results = writers.join_all().await.into_iter().try_for_each(|result| result.map(drop));
        results.context("cannot send the writes after the cursor")?;
        record_stage(&client, &missed_writes, part, FINISHED).await
    }

    async fn run_servers(
        self: Arc<Self>,
        options: &ReconcileOptions,
        config_path: &Path,
        part: Part,
    ) -> Result<ReconcileReport> {
        ensure_finished(&create_client(self.parts.clone())?, &self.missed_writes).await?;
        let metrics_addresses = find_endpoints(config_path)?.metrics_addresses;
        let default_start = || Instant::now() + Duration::from_millis(100);
        let start = options.start_at.map_or_else(default_start, convert_to_instant);
        let (scraper, mut servers) = (Scraper::spawn(metrics_addresses, start), JoinSet::new());
        for server in part.list_indexes(options.servers) {
            let client = Client::from_parts(self.parts.clone(), ClientOptions::default())?
                .with_timeout(options.timeout);
            let share = server as f64 / options.servers as f64;
            let (scenario, arrival) = (self.clone(), start + options.arrival_window.mul_f64(share));
            servers.spawn(async move {
                tokio::time::sleep_until(arrival.into()).await;
                let result = scenario.run_server(&client, server).await;
                (server, result, arrival.elapsed(), client.statistics())
            });
        }
        let (mut report, mut latencies) = (ReconcileReport::default(), Latencies::default());
        for (server, result, latency, statistics) in servers.join_all().await {
            report.server_count += 1;
            report.clients += statistics;
            latencies.record_call(result.is_ok().then_some(latency));
            report.record_result(server, result, latency);
        }
        report.seconds = start.elapsed().as_secs_f64();
        [report.p50_ms, report.p99_ms] = [0.5, 0.99].map(|it| latencies.compute_quantile_ms(it));
        Ok(ReconcileReport { nodes: scraper.collect_usage().0, ..report })
    }

    async fn run_server(&self, client: &Client, server: u64) -> Result<Comparison, Error> {
        let missed_writes = &self.missed_writes;
        let indexes = server * self.document_count..(server + 1) * self.document_count;
        let mut reconciliation = Reconciliation::begin(client, Some(&self.cursor)).await?;
        let listed = self.principal_count.map(|count| missed_writes.list_principals(server, count));
        listed.clone().map(|listed| reconciliation.limit_principals(listed)).transpose()?;
        let documents: Vec<Identifier> = missed_writes.list_documents(indexes.clone());
        let actual: DocumentChanges = reconciliation.reconcile_documents(&documents).await?;
        let mut principals: Vec<Principal> = Vec::new();
        let mut is_partitioned = true;
        while let Some(page) = reconciliation.read_principal_changes().await? {
            let PrincipalChanges {
                changed_groups,
                deleted_accounts,
                suspended_accounts,
                resumed_accounts,
            } = page;
            is_partitioned &= suspended_accounts.is_empty() && resumed_accounts.is_empty();
            is_partitioned &= deleted_accounts.iter().all(Principal::is_account)
                && !changed_groups.iter().any(Principal::is_account);
            principals.extend(changed_groups.into_iter().chain(deleted_accounts));
        }
        let changed_count = actual.changed.as_ref().map_or(0, Vec::len);
        let result_count =
            actual.deleted.len() + actual.trashed.len() + changed_count + principals.len();
        let mut lines = missed_writes.compare_documents(indexes, &actual, self.has_other_writes);
        lines.extend(missed_writes.compare_principals(listed, principals));
        lines.extend(reconciliation.check_completeness().err().map(|error| error.to_string()));
        lines.extend((!is_partitioned).then(|| "a principal is in the wrong list".to_owned()));
        Ok(match lines.is_empty() {
            true => Comparison::Equal { result_count: result_count as u64 },
            false => Comparison::Different(lines),
        })
    }
}
