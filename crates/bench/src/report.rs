//! Turns raw results into the figures that `--json` prints. An infinite latency is `null`.
//!
//! - `operations_per_second`, `writes_per_second`: checks or writes that succeeded within the
//!   measured time.
//! - `p50_ms`, `p90_ms`, `p99_ms`, `max_ms`: latency of the calls scheduled in the measured time, rounded up
//!   by at most 0.8%.
//! - `completed_count`, `failed_count`, `completed_p99_ms`: those calls by outcome, and the p99
//!   without the failed ones.
//! - `wrong_count`: unexpected answers, invalid proofs and forks, the warm-up and background writes
//!   included.
//! - `probe_count`: freshness probes.
//! - `client_count`, `last_ready_ms`: clients, and the time from the start of a herd until all are
//!   ready.
//! - `longest_gap_ms`, `longest_shard_gap_ms`: the longest time without a success, overall and on
//!   any one shard. At a low rate, this is only the spacing of the calls.
//! - `timeline`: counts and latencies for every 500 ms of scheduled time.
//! - `median_second_p99_ms`, `worst_second_p99_ms`: the p99 of the median and of the worst second
//!   of scheduled time.
//! - `background_writes`, `background_checks`, `background_listings`: the same figures for the fleet.
//! - `revocations`: counts and latencies of the write calls that only revoke.
//! - `fleet_traffic`: the fleet's requests, retries, hedges, connections and bytes.
//! - `client_cpu_seconds`: the load generator, with its background writes and its agents.
//! - `request_count`, `retry_count`, `hedge_count`, `connection_count`, `response_bytes`: totals of
//!   the measured clients. A hedge is a retry after a node fell silent; bytes exclude framing and
//!   TLS.
//! - `follow_up_count`, `client_signature_count`: their requests for group reads under an earlier
//!   nonce, which `request_count` excludes, and the signatures that they verified.
//! - `server_cpu_seconds`, `round_count`, `signature_count`, `election_count`, `refusal_count`:
//!   increase of the nodes' metrics, so background writes are included.
//! - `node_memory_bytes_max`, `scraped_node_count`: the largest resident memory of one node, and
//!   the nodes that served metrics.
//! - `node_probe_count`: the measured clients' requests for a node's state, which belong to no
//!   call.
//! - `overhead`: `hedge_share`, `probe_share`, `retry_share` (without hedges) and `total_share`, of
//!   all requests of all clients.
//! - `call_types`: the figures of [`crate::breakdown`] for `restore`, `check`, `check_batch` and
//!   `write`, the fleet's calls included.
//! - `nodes`: for each node id, its `cpu_seconds` and the increase of its `histograms`, such as
//!   `stage_seconds/restore/queue`: `count`, `mean_ms`, and `p50_ms` and `p99_ms` interpolated
//!   within a bucket.
//! - `restores`: the figures of [`crate::restore_profile`].
//! - `node_hosts`, `part_hosts`: those of [`crate::host_figures`] for the host of each node and each
//!   load machine, until 90% of the restores had ended.
//! - `floor`: the latencies of the [`crate::floor`], its `last_ready_ms`, `response_bytes_per_call`
//!   and `failed_fleet_call_count`.
//! - `missing_parts`: the parts and processes without a result. No figure includes their calls.

use std::collections::{BTreeMap, BTreeSet};

use freshledger_protocol::ShardMask;
use serde::{Serialize, Serializer};

use crate::breakdown::{ByNode, CallFigures};
use crate::call_outcome::CallType;
use crate::fault::Fault;
use crate::host_figures::HostFigures;
use crate::host_sampler::{HostSample, SAMPLE_INTERVAL};
use crate::latencies::{Latencies, LatencyFigures};
use crate::measurement::{
    Measurement, NodeFigures, ServerUsage, StreamMeasurement, TIMELINE_INTERVAL,
};
use crate::plan::{Benchmark, Pacing, Plan};
use crate::recording::Recording;
use crate::restore_profile::RestoreProfile;
use crate::system::Traffic;

#[derive(Debug, Clone, Serialize)]
struct TimelinePoint {
    start_seconds: f64,
    #[serde(flatten)]
    latency: LatencyFigures,
}

#[derive(Debug, Clone, Serialize)]
pub(crate) struct StreamFigures {
    pub(crate) operations_per_second: f64,
    #[serde(flatten)]
    pub(crate) latency: LatencyFigures,
    completed_p99_ms: Option<f64>,
    pub(crate) median_second_p99_ms: Option<f64>,
    pub(crate) worst_second_p99_ms: Option<f64>,
    pub(crate) wrong_count: u64,
    pub(crate) probe_count: u64,
    pub(crate) longest_gap_ms: usize,
    pub(crate) longest_shard_gap_ms: usize,
    pub(crate) wrong_samples: BTreeSet<String>,
    pub(crate) failure_samples: BTreeSet<String>,
    timeline: Vec<TimelinePoint>,
}

impl StreamFigures {
    fn new(plan: &Plan, stream: &StreamMeasurement, shard_count: u8) -> Self {
        let latencies = stream.sum_latencies();
        let build_point = |(latencies, index): (&Latencies, u32)| TimelinePoint {
            start_seconds: (TIMELINE_INTERVAL * index).as_secs_f64(),
            latency: latencies.into(),
        };
        let p99s_ms = stream.list_p99s_by_second_ms(plan.duration);
        let get_finite = |p99_ms: Option<&f64>| p99_ms.copied().filter(|ms| ms.is_finite());
        Self {
            median_second_p99_ms: get_finite(p99s_ms.get(p99s_ms.len() / 2)),
            worst_second_p99_ms: get_finite(p99s_ms.last()),
            operations_per_second: stream.goodput_count as f64 / plan.duration.as_secs_f64(),
            latency: (&latencies).into(),
            completed_p99_ms: latencies.compute_completed_quantile_ms(0.99),
            wrong_count: stream.wrong_count,
            probe_count: stream.probe_count,
            longest_gap_ms: stream.find_longest_gap_ms(ShardMask(u64::MAX), plan.duration),
            longest_shard_gap_ms: stream.find_longest_shard_gap_ms(shard_count, plan.duration),
            wrong_samples: stream.wrong_samples.clone(),
            failure_samples: stream.failure_samples.clone(),
            timeline: stream.timeline.iter().zip(0..).map(build_point).collect(),
        }
    }
}

#[derive(Debug, Clone, Serialize)]
pub(crate) struct RunFigures {
    /// The benchmark's own calls. Its `wrong_count` includes the fleet's.
    #[serde(flatten)]
    pub(crate) calls: StreamFigures,
    pub(crate) client_count: u64,
    /// From the start of a herd until its last client is ready; `None` unless all are.
    pub(crate) last_ready_ms: Option<f64>,
    writes_per_second: f64,
    pub(crate) client_cpu_seconds: f64,
    #[serde(flatten)]
    pub(crate) traffic: Traffic,
    #[serde(flatten, serialize_with = "serialize_server_usage")]
    pub(crate) server: Option<ServerUsage>,
    pub(crate) background_writes: Option<StreamFigures>,
    pub(crate) background_checks: Option<StreamFigures>,
    pub(crate) background_listings: Option<StreamFigures>,
    pub(crate) revocations: LatencyFigures,
    pub(crate) fleet_traffic: Option<Traffic>,
    pub(crate) overhead: Overhead,
    pub(crate) call_types: BTreeMap<CallType, ByNode<CallFigures>>,
    pub(crate) nodes: BTreeMap<u32, NodeFigures>,
    pub(crate) restores: Option<RestoreProfile>,
    pub(crate) node_hosts: BTreeMap<u64, HostFigures>,
    pub(crate) part_hosts: BTreeMap<u64, HostFigures>,
    pub(crate) floor: Option<FloorFigures>,
    pub(crate) missing_parts: Vec<String>,
}

#[derive(Debug, Clone, Serialize)]
pub(crate) struct FloorFigures {
    #[serde(flatten)]
    pub(crate) latency: LatencyFigures,
    last_ready_ms: Option<usize>,
    pub(crate) response_bytes_per_call: f64,
    pub(crate) failed_fleet_call_count: u64,
}

impl From<&Measurement> for FloorFigures {
    fn from(Measurement { reads, writes, background_checks, traffic, .. }: &Measurement) -> Self {
        let latency = LatencyFigures::from(&reads.sum_latencies());
        let call_count = (latency.completed_count + latency.failed_count).max(1);
        Self {
            last_ready_ms: (latency.failed_count == 0).then(|| reads.get_last_completion_ms()),
            latency,
            response_bytes_per_call: traffic.response_bytes as f64 / call_count as f64,
            failed_fleet_call_count: writes.sum_latencies().failed_count
                + background_checks.sum_latencies().failed_count,
        }
    }
}

/// Shares of all requests of all clients, follow-ups and probes included.
#[derive(Debug, Clone, Serialize)]
pub(crate) struct Overhead {
    pub(crate) hedge_share: f64,
    pub(crate) probe_share: f64,
    /// Without the hedges.
    pub(crate) retry_share: f64,
    total_share: f64,
}

impl From<Traffic> for Overhead {
    fn from(traffic: Traffic) -> Self {
        let Traffic { hedge_count, node_probe_count, retry_count, .. } = traffic;
        let total_count = traffic.request_count + traffic.follow_up_count + node_probe_count;
        let compute_share = |count: u64| count as f64 / total_count.max(1) as f64;
        Self {
            hedge_share: compute_share(hedge_count),
            probe_share: compute_share(node_probe_count),
            retry_share: compute_share(retry_count.saturating_sub(hedge_count)),
            total_share: compute_share(retry_count + node_probe_count),
        }
    }
}

/// Without metrics the fields are `null`, so that the report always has the same keys.
fn serialize_server_usage<S: Serializer>(
    usage: &Option<ServerUsage>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let fields = serde_json::json!(usage.unwrap_or_default());
    let fields = fields.as_object().expect("a struct is a JSON object");
    serializer.collect_map(fields.iter().map(|(name, value)| (name, usage.and(Some(value)))))
}

impl RunFigures {
    fn new(plan: &Plan, measurement: &Measurement) -> Self {
        let Measurement { reads, writes, traffic, client_cpu_seconds, shard_count, server, .. } =
            measurement;
        let writes = StreamFigures::new(plan, writes, *shard_count);
        let checks = StreamFigures::new(plan, &measurement.background_checks, *shard_count);
        let listings = StreamFigures::new(plan, &measurement.background_listings, *shard_count);
        let mut calls = match plan.benchmark {
            Benchmark::Writes(_) => writes.clone(),
            _ => StreamFigures::new(plan, reads, *shard_count),
        };
        calls.wrong_count =
            reads.wrong_count + writes.wrong_count + checks.wrong_count + listings.wrong_count;
        let mut last_ready_ms = None;
        if let Benchmark::Herd(herd) = plan.benchmark {
            let elapsed_ms = reads.get_last_completion_ms().max(1) as f64;
            let sizes = (0..herd.client_count).map(|index| herd.get_working_set_size(index));
            let check_count =
                calls.latency.completed_count * sizes.sum::<u64>() / herd.client_count;
            let seconds = herd.arrival_window.as_secs_f64().max(elapsed_ms / 1e3);
            calls.operations_per_second = check_count as f64 / seconds;
            last_ready_ms =
                (calls.latency.completed_count == herd.client_count).then_some(elapsed_ms);
        }
        let restores = RestoreProfile::new(&measurement.restores);
        let period_seconds =
            restores.as_ref().map_or(plan.duration.as_secs_f64(), |it| it.mostly_ready_seconds);
        let summarize_hosts = |hosts: &BTreeMap<u64, Vec<HostSample>>| {
            let period_seconds = period_seconds.max(2.0 * SAMPLE_INTERVAL.as_secs_f64());
            hosts
                .iter()
                .map(|(id, samples)| (*id, HostFigures::new(samples, period_seconds)))
                .collect()
        };
        Self {
            calls,
            client_count: plan.benchmark.get_client_count(),
            last_ready_ms,
            writes_per_second: writes.operations_per_second,
            client_cpu_seconds: *client_cpu_seconds,
            traffic: *traffic,
            server: *server,
            background_writes: plan.background_writes.map(|_| writes),
            background_checks: plan.background_checks.map(|_| checks),
            background_listings: plan.background_listings.map(|_| listings),
            revocations: (&measurement.revocations.sum_latencies()).into(),
            fleet_traffic: (plan.count_fleet_clients() > 0).then_some(measurement.fleet_traffic),
            overhead: traffic.combine_with(measurement.fleet_traffic, u64::saturating_add).into(),
            call_types: measurement.breakdown.to_figures(),
            nodes: measurement.nodes.clone(),
            restores,
            node_hosts: summarize_hosts(&measurement.node_hosts),
            part_hosts: summarize_hosts(&measurement.part_hosts),
            floor: measurement.floor.as_deref().map(FloorFigures::from),
            missing_parts: measurement.missing_parts.clone(),
        }
    }

    /// Returns a key that sorts the best run first: by throughput in a closed loop, else by p99.
    fn compute_rank(&self, plan: &Plan) -> (u64, i64) {
        let is_closed_loop = matches!(
            plan.benchmark,
            Benchmark::Checks(stream) | Benchmark::Writes(stream) if matches!(stream.pacing, Pacing::ClosedLoop { .. })
        );
        let p99_micros = self.calls.latency.p99_ms.map_or(u64::MAX, |ms| (ms * 1e3) as u64);
        (if is_closed_loop { 0 } else { p99_micros }, -self.calls.operations_per_second as i64)
    }
}

/// All runs of one system.
#[derive(Debug, Serialize)]
pub(crate) struct SystemReport {
    pub(crate) system: String,
    /// The median run, except that `failed_count` and `wrong_count` are totals of all runs.
    #[serde(flatten)]
    pub(crate) median: RunFigures,
    /// Only with more than one run, as is `runs`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) worst: Option<RunFigures>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(crate) runs: Vec<RunFigures>,
}

impl SystemReport {
    fn new(system: String, plan: &Plan, measurements: &[Measurement]) -> Self {
        let runs: Vec<_> = measurements.iter().map(|run| RunFigures::new(plan, run)).collect();
        let mut ranked = runs.clone();
        ranked.sort_by_key(|run| run.compute_rank(plan));
        let mut median = ranked[ranked.len() / 2].clone();
        median.calls.wrong_count = runs.iter().map(|run| run.calls.wrong_count).sum();
        median.calls.latency.failed_count =
            runs.iter().map(|run| run.calls.latency.failed_count).sum();
        if runs.len() == 1 {
            return Self { system, median, worst: None, runs: Vec::new() };
        }
        Self { system, median, worst: ranked.pop(), runs }
    }
}

/// The result of a benchmark.
#[derive(Debug, Serialize)]
pub(crate) struct Report {
    #[serde(flatten)]
    pub(crate) ledger: SystemReport,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) peer: Option<SystemReport>,
    pub(crate) plan: Plan,
    faults: Vec<Fault>,
}

impl From<Recording> for Report {
    fn from(Recording { plan, faults, runs, peer_name, peer_runs, .. }: Recording) -> Self {
        let name = format!("freshledger {}", env!("CARGO_PKG_VERSION"));
        let ledger = SystemReport::new(name, &plan, &runs);
        let peer = peer_name.map(|name| SystemReport::new(name, &plan, &peer_runs));
        Self { ledger, peer, plan, faults }
    }
}

impl Report {
    pub(crate) fn list_systems(&self) -> impl Iterator<Item = &SystemReport> {
        std::iter::once(&self.ledger).chain(&self.peer)
    }
}
