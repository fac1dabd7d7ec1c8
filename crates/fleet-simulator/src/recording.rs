//! The calls, counters and gauges of a run, by time.

use std::ops::Range;
use std::time::Duration;

use freshledger_replica::consensus::TrafficCounts;
use freshledger_service::StageTimes;
use serde::Serialize;

/// The resolution of counters and gauges.
pub(crate) const INTERVAL: Duration = Duration::from_millis(100);

/// The type of a call.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CallKind {
    /// One or more checks of the fleet's steady load.
    Check,
    /// One or more checks of an overload.
    OverloadCheck,
    /// A new grant.
    Grant,
    /// The revocation of an acknowledged grant.
    Revocation,
    /// The restore of a herd's client.
    Restore,
    /// A datagram that a node's kernel echoes. A lost one has no record.
    Probe,
}

impl CallKind {
    pub(crate) const CHECKS: &[Self] = &[Self::Check, Self::OverloadCheck];
    pub(crate) const WRITES: &[Self] = &[Self::Grant, Self::Revocation];
    pub(crate) const STEADY: &[Self] = &[Self::Check, Self::Grant, Self::Revocation];
}

/// A sum over all machines.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Counter {
    /// Frames that clients sent.
    Requests,
    /// Those of them that went to [`SLOW_NODE`](crate::SLOW_NODE).
    SlowNodeRequests,
    /// Times that a client queued a request again.
    Retries,
    /// Those of the retries whose node was silent.
    Hedges,
    /// TLS handshakes that nodes answered.
    Handshakes,
    /// Refusals that nodes sent.
    Refusals,
    /// `Pending` notices that nodes sent.
    Notices,
    /// Reports to a client that a node is down or slow.
    DownReports,
    /// Bytes of responses, with their padding.
    ResponseBytes,
    /// Packets that any machine sent.
    Packets,
    /// Those of them that have data for another member of the sender's cell.
    PeerPackets,
    /// Those between such members that have no data.
    EmptyPeerPackets,
    /// Those that have data between a gateway and a cell.
    UpstreamPackets,
    /// Those between a gateway and a cell that have no data.
    EmptyUpstreamPackets,
    /// Packets that a full queue dropped.
    Drops,
    /// Segments that were sent again.
    Retransmissions,
    /// Nanoseconds for which packets occupied a link.
    LinkTime,
    /// Nanoseconds for which a node's core thread ran.
    CoreTime,
    /// Certification rounds.
    Rounds,
    /// Leadership transfers that a node started.
    Transfers,
    /// Elections that a node won, including leadership transfers.
    Elections,
}

/// A maximum over all nodes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Gauge {
    /// Microseconds that a packet waited for the link.
    LinkDelay,
    /// Open connections of clients.
    Connections,
    /// The size of the admission window.
    WindowBytes,
    /// Requests that wait for the window.
    WaitingRequests,
    /// The largest share of a member's clients that should avoid it.
    AvoidedPercent,
    /// Memory of unanswered requests and unsent responses.
    MemoryBytes,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct CallRecord {
    pub(crate) kind: CallKind,
    /// Its checks, or 1 for a write.
    pub(crate) item_count: u32,
    pub(crate) started_at: Duration,
    /// `None` if it failed.
    pub(crate) completed_at: Option<Duration>,
    /// Whether its client began at [`SLOW_NODE`](crate::SLOW_NODE): it last used that node before the
    /// warmup's end, or else started its first handshake there.
    pub(crate) began_at_slow_node: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
struct IntervalRecord {
    counters: [u64; Counter::Elections as usize + 1],
    gauges: [u64; Gauge::MemoryBytes as usize + 1],
}

/// The calls that started in one period. A failed call has infinite latency.
#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
pub struct CallSummary {
    /// All calls.
    pub call_count: usize,
    /// Those that failed.
    pub failed_count: usize,
    /// The median latency.
    pub p50_ms: f64,
    /// The 99th percentile.
    pub p99_ms: f64,
    /// The highest latency.
    pub max_ms: f64,
}

/// The percentage of a period for which a node's resources were busy.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct Utilization {
    /// Its network link.
    pub link_percent: u64,
    /// Its core thread.
    pub core_percent: u64,
}

impl Utilization {
    /// Takes the `recording` of one machine.
    pub(crate) fn new(recording: &Recording, period: &Range<Duration>) -> Self {
        let period_ns = (period.end - period.start).as_nanos().max(1) as u64;
        let [link_percent, core_percent] = [Counter::LinkTime, Counter::CoreTime]
            .map(|counter| 100 * recording.sum_counter(counter, period) / period_ns);
        Self { link_percent, core_percent }
    }

    pub(crate) fn find_maximum(all: &[Self]) -> Self {
        all.iter().fold(Self::default(), |maximum, it| Self {
            link_percent: maximum.link_percent.max(it.link_percent),
            core_percent: maximum.core_percent.max(it.core_percent),
        })
    }
}

/// The measurements of one machine, or of a whole run.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Recording {
    /// When the last fault, or the last call of a herd or an overload, ended.
    pub disturbance_end: Duration,
    pub(crate) calls: Vec<CallRecord>,
    /// The restores' certified requests, each with the time of its last response.
    pub(crate) restore_stages: Vec<(Duration, StageTimes)>,
    /// That of each node during the disturbances, voters first.
    pub(crate) utilizations: Vec<Utilization>,
    /// The frames and the bytes that voters have sent each other since the warmup, by kind.
    pub(crate) peer_traffic: TrafficCounts,
    intervals: Vec<IntervalRecord>,
}

fn compute_interval_index(time: Duration) -> usize {
    (time.as_millis() / INTERVAL.as_millis()).try_into().unwrap_or(usize::MAX)
}

impl Recording {
    pub(crate) fn new(disturbance_end: Duration) -> Self {
        Self { disturbance_end, ..Self::default() }
    }

    fn get_interval(&mut self, index: usize) -> &mut IntervalRecord {
        if index >= self.intervals.len() {
            self.intervals.resize(index + 1, IntervalRecord::default());
        }
        &mut self.intervals[index]
    }

    pub(crate) fn add_count(&mut self, now: Duration, counter: Counter, count: u64) {
        self.get_interval(compute_interval_index(now)).counters[counter as usize] += count;
    }

    pub(crate) fn raise_gauge(&mut self, now: Duration, gauge: Gauge, value: u64) {
        let maximum = &mut self.get_interval(compute_interval_index(now)).gauges[gauge as usize];
        *maximum = value.max(*maximum);
    }

    /// Adds the increase from `before` to `after`.
    pub(crate) fn add_peer_traffic(&mut self, before: &TrafficCounts, after: &TrafficCounts) {
        for ((sum, before), after) in self.peer_traffic.iter_mut().zip(before).zip(after) {
            sum.frame_count += after.frame_count - before.frame_count;
            sum.byte_count += after.byte_count - before.byte_count;
        }
    }

    pub(crate) fn merge(&mut self, other: Self) {
        self.add_peer_traffic(&TrafficCounts::default(), &other.peer_traffic);
        self.calls.extend(other.calls);
        self.restore_stages.extend(other.restore_stages);
        for (index, other) in other.intervals.into_iter().enumerate() {
            let IntervalRecord { counters, gauges } = self.get_interval(index);
            counters.iter_mut().zip(other.counters).for_each(|(sum, count)| *sum += count);
            gauges.iter_mut().zip(other.gauges).for_each(|(max, value)| *max = value.max(*max));
        }
    }

    /// Returns the length of the run.
    pub fn get_duration(&self) -> Duration {
        INTERVAL * self.intervals.len() as u32
    }

    fn list_intervals(&self, period: &Range<Duration>) -> impl Iterator<Item = &IntervalRecord> {
        let [start, end] = [period.start, period.end].map(compute_interval_index);
        self.intervals.iter().take(end).skip(start)
    }

    /// Returns the increase of `counter` in `period`.
    pub fn sum_counter(&self, counter: Counter, period: &Range<Duration>) -> u64 {
        self.list_intervals(period).map(|interval| interval.counters[counter as usize]).sum()
    }

    /// Returns the highest value of `gauge` in `period`.
    pub fn find_maximum(&self, gauge: Gauge, period: &Range<Duration>) -> u64 {
        self.list_intervals(period)
            .map(|interval| interval.gauges[gauge as usize])
            .fold(0, u64::max)
    }

    /// Returns the checks or writes per second of the calls of `kinds` that completed in `period`.
    pub fn compute_goodput(&self, kinds: &[CallKind], period: &Range<Duration>) -> f64 {
        let completed = self.calls.iter().filter(|call| {
            kinds.contains(&call.kind) && call.completed_at.is_some_and(|at| period.contains(&at))
        });
        let item_count: u64 = completed.map(|call| u64::from(call.item_count)).sum();
        item_count as f64 / (period.end - period.start).as_secs_f64()
    }

    /// Summarizes the calls of `kinds` that started in `period`.
    pub fn summarize_calls(&self, kinds: &[CallKind], period: &Range<Duration>) -> CallSummary {
        self.summarize_selected(|call| {
            kinds.contains(&call.kind) && period.contains(&call.started_at)
        })
    }

    /// Summarizes those of them whose clients began at the slow node, and the others.
    pub fn summarize_by_first_node(
        &self,
        kinds: &[CallKind],
        period: &Range<Duration>,
    ) -> [CallSummary; 2] {
        [true, false].map(|began_at_slow_node| {
            self.summarize_selected(|call| {
                call.began_at_slow_node == began_at_slow_node
                    && kinds.contains(&call.kind)
                    && period.contains(&call.started_at)
            })
        })
    }

    fn summarize_selected(&self, is_selected: impl Fn(&&CallRecord) -> bool) -> CallSummary {
        let compute_latency_ms = |call: &CallRecord| {
            let latency = call.completed_at.map(|at| at - call.started_at);
            latency.map_or(f64::INFINITY, |latency| latency.as_micros() as f64 / 1e3)
        };
        let mut latencies: Vec<_> =
            self.calls.iter().filter(is_selected).map(compute_latency_ms).collect();
        latencies.sort_unstable_by(f64::total_cmp);
        let [p50_ms, p99_ms, max_ms] = [50, 99, 100].map(|percent| {
            let rank = (percent * latencies.len()).div_ceil(100);
            rank.checked_sub(1).map_or(0.0, |index| latencies[index])
        });
        let failed_count = latencies.iter().filter(|latency| latency.is_infinite()).count();
        CallSummary { call_count: latencies.len(), failed_count, p50_ms, p99_ms, max_ms }
    }
}
