//! Raw results, which merge across processes and machines.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use freshledger_protocol::{ShardId, ShardMask};
use serde::{Deserialize, Serialize};

use crate::breakdown::Breakdown;
use crate::call_outcome::CallOutcome;
use crate::host_sampler::HostSample;
use crate::latencies::Latencies;
use crate::node_histograms::HistogramFigures;
use crate::restore_profile::RestoreSample;
use crate::system::{CallError, Traffic};

/// Width of one point of the timeline.
pub(crate) const TIMELINE_INTERVAL: Duration = Duration::from_millis(500);
const ERROR_SAMPLES_MAX: usize = 5;

/// The results of one stream of calls.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct StreamMeasurement {
    /// Latencies, by the [`TIMELINE_INTERVAL`] in which the call was scheduled.
    pub(crate) timeline: Vec<Latencies>,
    /// For each millisecond, the bits of the shards that answered in it.
    answering_shards: Vec<u64>,
    /// Operations that completed within the measured duration, whenever they were scheduled.
    pub(crate) goodput_count: u64,
    pub(crate) probe_count: u64,
    /// Wrong answers, during the warm-up too.
    pub(crate) wrong_count: u64,
    pub(crate) wrong_samples: BTreeSet<String>,
    pub(crate) failure_samples: BTreeSet<String>,
}

impl StreamMeasurement {
    /// Records a call that ran during `call`, in a run that is measured during `run`.
    pub(crate) fn record_call(
        &mut self,
        run: &std::ops::Range<Instant>,
        call: std::ops::Range<Instant>,
        outcome: CallOutcome,
    ) {
        let is_success = outcome.errors.is_empty();
        self.probe_count += outcome.probe_count;
        self.record_latency(run, &call, is_success);
        if is_success && let Some(offset) = call.end.checked_duration_since(run.start) {
            *get_or_extend(&mut self.answering_shards, offset.as_millis() as usize) |=
                outcome.shards.0;
            self.goodput_count += if call.end < run.end { outcome.operation_count } else { 0 };
        }
        for error in outcome.errors {
            match error {
                CallError::Failed(_) if call.start < run.start => {}
                CallError::Failed(reason) => add_samples(&mut self.failure_samples, [reason]),
                CallError::Wrong(reason) => {
                    self.wrong_count += 1;
                    add_samples(&mut self.wrong_samples, [reason]);
                }
            }
        }
    }

    /// The part of [`Self::record_call`] that updates `timeline`.
    pub(crate) fn record_latency(
        &mut self,
        run: &std::ops::Range<Instant>,
        call: &std::ops::Range<Instant>,
        is_success: bool,
    ) {
        if let Some(offset) = call.start.checked_duration_since(run.start) {
            let index = (offset.as_millis() / TIMELINE_INTERVAL.as_millis()) as usize;
            let latency = is_success.then(|| call.end - call.start);
            get_or_extend(&mut self.timeline, index).record_call(latency);
        }
    }

    fn merge(&mut self, other: Self) {
        for (index, latencies) in other.timeline.iter().enumerate() {
            get_or_extend(&mut self.timeline, index).merge(latencies);
        }
        for (index, shards) in other.answering_shards.iter().enumerate() {
            *get_or_extend(&mut self.answering_shards, index) |= shards;
        }
        self.goodput_count += other.goodput_count;
        self.probe_count += other.probe_count;
        self.wrong_count += other.wrong_count;
        add_samples(&mut self.wrong_samples, other.wrong_samples);
        add_samples(&mut self.failure_samples, other.failure_samples);
    }

    pub(crate) fn sum_latencies(&self) -> Latencies {
        merge_latencies(&self.timeline)
    }

    /// Returns the p99 of each second of `duration` in which calls began, in ascending order.
    pub(crate) fn list_p99s_by_second_ms(&self, duration: Duration) -> Vec<f64> {
        let seconds = self.timeline.chunks((1_000 / TIMELINE_INTERVAL.as_millis()) as usize);
        let mut p99s: Vec<_> = (seconds.take(duration.as_secs_f64().ceil() as usize))
            .map(merge_latencies)
            .filter(|latencies| *latencies != Latencies::default())
            .map(|latencies| latencies.compute_quantile_ms(0.99).unwrap_or(f64::INFINITY))
            .collect();
        p99s.sort_by(f64::total_cmp);
        p99s
    }

    /// Returns when the last successful call completed, rounded up.
    pub(crate) fn get_last_completion_ms(&self) -> usize {
        self.answering_shards.len()
    }

    /// Returns the longest time within `duration` in which none of `shards` answered.
    pub(crate) fn find_longest_gap_ms(&self, shards: ShardMask, duration: Duration) -> usize {
        let padded = self.answering_shards.iter().chain(std::iter::repeat(&0));
        let gaps = padded.take(duration.as_millis() as usize).scan(0, |gap_ms, answering| {
            *gap_ms = if answering & shards.0 == 0 { *gap_ms + 1 } else { 0 };
            Some(*gap_ms)
        });
        gaps.max().unwrap_or(0)
    }

    /// Returns the longest gap of any single shard.
    pub(crate) fn find_longest_shard_gap_ms(&self, shard_count: u8, duration: Duration) -> usize {
        let find_gap = |shard| self.find_longest_gap_ms(ShardId(shard).into(), duration);
        (0..shard_count).map(find_gap).max().unwrap_or(0)
    }
}

fn merge_latencies(intervals: &[Latencies]) -> Latencies {
    let mut total = Latencies::default();
    intervals.iter().for_each(|latencies| total.merge(latencies));
    total
}

fn get_or_extend<T: Default>(items: &mut Vec<T>, index: usize) -> &mut T {
    if index >= items.len() {
        items.resize_with(index + 1, T::default);
    }
    &mut items[index]
}

fn add_samples(samples: &mut BTreeSet<String>, reasons: impl IntoIterator<Item = String>) {
    samples.extend(reasons.into_iter().take(ERROR_SAMPLES_MAX.saturating_sub(samples.len())));
}

/// What the nodes' metrics say about the run, summed over the nodes.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct ServerUsage {
    /// Nodes that answered at least two scrapes.
    pub(crate) scraped_node_count: u64,
    pub(crate) server_cpu_seconds: f64,
    pub(crate) round_count: u64,
    pub(crate) signature_count: u64,
    pub(crate) election_count: u64,
    pub(crate) refusal_count: u64,
    /// The highest resident memory of any one node.
    pub(crate) node_memory_bytes_max: u64,
}

/// What one node's metrics say about the run.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct NodeFigures {
    pub(crate) cpu_seconds: f64,
    /// By the series' name, without the prefix `freshledger_`.
    pub(crate) histograms: BTreeMap<String, HistogramFigures>,
}

/// The results of one process, one machine or a whole run.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Measurement {
    /// Restores or checks.
    pub(crate) reads: StreamMeasurement,
    pub(crate) writes: StreamMeasurement,
    /// The calls among `writes` that only revoke.
    #[serde(default)]
    pub(crate) revocations: StreamMeasurement,
    #[serde(default)]
    pub(crate) background_checks: StreamMeasurement,
    #[serde(default)]
    pub(crate) background_listings: StreamMeasurement,
    /// Traffic of the benchmark's own clients, without the fleet.
    pub(crate) traffic: Traffic,
    #[serde(default)]
    pub(crate) fleet_traffic: Traffic,
    pub(crate) client_cpu_seconds: f64,
    pub(crate) shard_count: u8,
    /// Only the first part of a run scrapes the nodes.
    pub(crate) server: Option<ServerUsage>,
    #[serde(default)]
    pub(crate) nodes: BTreeMap<u32, NodeFigures>,
    #[serde(default)]
    pub(crate) breakdown: Breakdown,
    #[serde(default)]
    pub(crate) restores: Vec<RestoreSample>,
    /// By node id. Only the first part of a run receives them.
    #[serde(default)]
    pub(crate) node_hosts: BTreeMap<u64, Vec<HostSample>>,
    /// By the index of the load machine's part.
    #[serde(default)]
    pub(crate) part_hosts: BTreeMap<u64, Vec<HostSample>>,
    #[serde(default)]
    pub(crate) floor: Option<Box<Self>>,
    /// The parts and processes without a result, whose calls no figure includes.
    #[serde(default)]
    pub(crate) missing_parts: Vec<String>,
}

impl Measurement {
    pub(crate) fn merge(&mut self, other: Self) {
        self.reads.merge(other.reads);
        self.writes.merge(other.writes);
        self.revocations.merge(other.revocations);
        self.background_checks.merge(other.background_checks);
        self.background_listings.merge(other.background_listings);
        self.fleet_traffic =
            self.fleet_traffic.combine_with(other.fleet_traffic, u64::saturating_add);
        self.traffic = self.traffic.combine_with(other.traffic, u64::saturating_add);
        self.client_cpu_seconds += other.client_cpu_seconds;
        self.shard_count = self.shard_count.max(other.shard_count);
        self.server = self.server.or(other.server);
        self.nodes.extend(other.nodes);
        self.breakdown.merge(other.breakdown);
        self.restores.extend(other.restores);
        self.node_hosts.extend(other.node_hosts);
        self.part_hosts.extend(other.part_hosts);
        self.missing_parts.extend(other.missing_parts);
        if let Some(floor) = other.floor {
            self.floor.get_or_insert_default().merge(*floor);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records calls `(start_ms, end_ms, shard)` in a run that is measured from 100 to 200 ms.
    fn record_calls(calls: &[(u64, u64, u8)]) -> StreamMeasurement {
        let origin = Instant::now();
        let get_instant = |ms| origin + Duration::from_millis(ms);
        let mut stream = StreamMeasurement::default();
        for &(start_ms, end_ms, shard) in calls {
            let shards = ShardId(shard).into();
            let outcome = CallOutcome { operation_count: 1, shards, ..CallOutcome::default() };
            let call = get_instant(start_ms)..get_instant(end_ms);
            stream.record_call(&(get_instant(100)..get_instant(200)), call, outcome);
        }
        stream
    }

    #[test]
    fn latency_follows_the_scheduled_time_and_goodput_the_completion_time() {
        let stream = record_calls(&[(10, 20, 0), (90, 110, 0), (150, 900, 0), (160, 900, 0)]);
        assert_eq!(stream.goodput_count, 1);
        assert_eq!(stream.sum_latencies().count_completed(), 2);
    }

    #[test]
    fn gaps_merge_across_processes_and_reveal_a_stalled_shard() {
        let mut stream = record_calls(&[(100, 110, 1), (100, 130, 0), (100, 190, 0)]);
        stream.merge(record_calls(&[(100, 160, 0)]));
        let duration = Duration::from_millis(100);
        assert_eq!(stream.find_longest_gap_ms(ShardMask(0b11), duration), 29);
        assert_eq!(stream.find_longest_shard_gap_ms(2, duration), 89);
    }
}
