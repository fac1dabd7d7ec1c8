//! Requests, bytes, trips and waits, for each type of call and each node.
//!
//! Each call type has its figures for `all` calls, and by node id. `by_serving_node` holds the
//! calls that sent the node a request, with their traffic to it. `by_initial_node` holds the calls
//! that needed its cell, of the clients whose first request to that cell went to it. A call that
//! needs several cells counts for a node of each. A restore through an agent has only its latency
//! here.
//!
//! - `completed_count`, `failed_count`, `p50_ms`, `p99_ms`, `max_ms`, `operation_count`: as in the
//!   report, and the checks or writes in those calls.
//! - `requests_per_call`, `retries_per_call`, `response_bytes_per_call`: means, follow-ups
//!   included. Calls that share a request count equal parts of it.
//! - `trip_counts`: calls by their sequential round trips with nodes. A new connection adds two for
//!   TCP and TLS, and a round adds those between nodes.
//! - `unsent_wait`: percentiles of the time from the schedule to the first request: the generator's
//!   delay, connecting, batching and credit.
//! - `response_wait`, `finish_wait`: of the time from there to the last frame, and from there to
//!   the end, which is mostly verification.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Instant;

use freshledger_client::{NodeTraffic, TraceRecord};
use serde::{Deserialize, Serialize};

use crate::call_outcome::{CallOutcome, CallType};
use crate::latencies::{Latencies, LatencyFigures};

/// Totals or figures `T` of the calls of one type: of all of them, and of those of each node.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct ByNode<T> {
    pub(crate) all: T,
    /// The calls that sent the node a request, with their traffic to that node.
    pub(crate) by_serving_node: BTreeMap<u32, T>,
    /// The calls that needed the node's cell, of the clients that began at the node, with their
    /// traffic to that cell.
    pub(crate) by_initial_node: BTreeMap<u32, T>,
}

/// The raw results of some calls.
#[derive(Debug, Default, Serialize, Deserialize)]
struct CallTotals {
    latencies: Latencies,
    operation_count: u64,
    request_count: f64,
    retry_count: f64,
    response_bytes: f64,
    /// The calls that received a frame, by their number of sequential trips.
    trip_counts: BTreeMap<u32, u64>,
    /// Their time until the first request, from there to the last frame, and from there to the end.
    waits: [Latencies; 3],
}

impl CallTotals {
    fn record_call<'a>(
        &mut self,
        call: &Range<Instant>,
        outcome: &CallOutcome,
        record: &TraceRecord,
        traffic: impl Iterator<Item = &'a NodeTraffic>,
    ) {
        self.latencies.record_call(outcome.errors.is_empty().then(|| call.end - call.start));
        self.operation_count += outcome.operation_count;
        for node_traffic in traffic {
            self.request_count += node_traffic.request_count;
            self.retry_count += node_traffic.retry_count;
            self.response_bytes += node_traffic.response_bytes;
        }
        if let Some((sent_at, received_at)) = record.first_sent_at.zip(record.last_received_at) {
            *self.trip_counts.entry(record.trip_count).or_default() += 1;
            let waits = [sent_at - call.start, received_at - sent_at, call.end - received_at];
            self.waits.iter_mut().zip(waits).for_each(|(all, wait)| all.record_call(Some(wait)));
        }
    }

    fn merge(&mut self, other: Self) {
        self.latencies.merge(&other.latencies);
        self.operation_count += other.operation_count;
        self.request_count += other.request_count;
        self.retry_count += other.retry_count;
        self.response_bytes += other.response_bytes;
        for (trip_count, call_count) in other.trip_counts {
            *self.trip_counts.entry(trip_count).or_default() += call_count;
        }
        self.waits.iter_mut().zip(&other.waits).for_each(|(total, waits)| total.merge(waits));
    }

    fn compute_p99_trip_count(&self) -> u32 {
        let mut excluded_count = self.trip_counts.values().sum::<u64>() / 100;
        for (trip_count, call_count) in self.trip_counts.iter().rev() {
            let Some(remaining) = excluded_count.checked_sub(*call_count) else {
                return *trip_count;
            };
            excluded_count = remaining;
        }
        0
    }

    fn to_figures(&self) -> CallFigures {
        let call_count = (self.latencies.count_completed() + self.latencies.failed_count) as f64;
        let [unsent_wait, response_wait, finish_wait] =
            self.waits.each_ref().map(LatencyFigures::from);
        CallFigures {
            latency: (&self.latencies).into(),
            operation_count: self.operation_count,
            requests_per_call: self.request_count / call_count,
            retries_per_call: self.retry_count / call_count,
            response_bytes_per_call: self.response_bytes / call_count,
            trip_counts: self.trip_counts.clone(),
            p99_trip_count: self.compute_p99_trip_count(),
            unsent_wait,
            response_wait,
            finish_wait,
        }
    }
}

/// The reported form of [`CallTotals`].
#[derive(Debug, Clone, Default, Serialize)]
pub(crate) struct CallFigures {
    #[serde(flatten)]
    pub(crate) latency: LatencyFigures,
    operation_count: u64,
    pub(crate) requests_per_call: f64,
    retries_per_call: f64,
    pub(crate) response_bytes_per_call: f64,
    pub(crate) trip_counts: BTreeMap<u32, u64>,
    pub(crate) p99_trip_count: u32,
    pub(crate) unsent_wait: LatencyFigures,
    pub(crate) response_wait: LatencyFigures,
    pub(crate) finish_wait: LatencyFigures,
}

/// The raw results of all measured calls, the fleet's included.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Breakdown(BTreeMap<CallType, ByNode<CallTotals>>);

impl Breakdown {
    pub(crate) fn record_call(&mut self, call: &Range<Instant>, outcome: &CallOutcome) {
        let Some((call_type, record)) = &outcome.trace else { return };
        let totals = self.0.entry(*call_type).or_default();
        totals.all.record_call(call, outcome, record, record.nodes.iter());
        for (index, traffic) in record.nodes.iter().enumerate() {
            let serving = totals.by_serving_node.entry(traffic.node.0).or_default();
            serving.record_call(call, outcome, record, std::iter::once(traffic));
            let is_same_cell = |other: &&NodeTraffic| other.initial_node == traffic.initial_node;
            if record.nodes[..index].iter().find(is_same_cell).is_none() {
                let initial = totals.by_initial_node.entry(traffic.initial_node.0).or_default();
                initial.record_call(
                    call,
                    outcome,
                    record,
                    record.nodes.iter().filter(is_same_cell),
                );
            }
        }
    }

    pub(crate) fn merge(&mut self, other: Self) {
        for (call_type, ByNode { all, by_serving_node, by_initial_node }) in other.0 {
            let totals = self.0.entry(call_type).or_default();
            totals.all.merge(all);
            for (nodes, others) in [
                (&mut totals.by_serving_node, by_serving_node),
                (&mut totals.by_initial_node, by_initial_node),
            ] {
                others.into_iter().for_each(|(node, it)| nodes.entry(node).or_default().merge(it));
            }
        }
    }

    pub(crate) fn to_figures(&self) -> BTreeMap<CallType, ByNode<CallFigures>> {
        let convert_nodes = |nodes: &BTreeMap<u32, CallTotals>| {
            nodes.iter().map(|(node, totals)| (*node, totals.to_figures())).collect()
        };
        let convert_totals = |totals: &ByNode<CallTotals>| ByNode {
            all: totals.all.to_figures(),
            by_serving_node: convert_nodes(&totals.by_serving_node),
            by_initial_node: convert_nodes(&totals.by_initial_node),
        };
        self.0.iter().map(|(call_type, totals)| (*call_type, convert_totals(totals))).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use freshledger_protocol::NodeId;

    use super::*;

    #[test]
    fn call_that_moved_counts_for_both_serving_nodes_and_once_for_its_initial_node() {
        let origin = Instant::now();
        let get_instant = |ms| origin + Duration::from_millis(ms);
        let build_traffic = |(node, initial_node)| NodeTraffic {
            node: NodeId(node),
            initial_node: NodeId(initial_node),
            request_count: 1.0,
            retry_count: 0.0,
            response_bytes: 10.0,
        };
        let record = TraceRecord {
            nodes: [(1, 1), (7, 6), (2, 1)].map(build_traffic).into(),
            trip_count: 2,
            first_sent_at: Some(get_instant(1)),
            last_received_at: Some(get_instant(5)),
        };
        let outcome = CallOutcome { trace: Some((CallType::Check, record)), ..Default::default() };
        let [mut total, mut other] = [(); 2].map(|()| Breakdown::default());
        total.record_call(&(origin..get_instant(7)), &outcome);
        other.record_call(&(origin..get_instant(7)), &outcome);
        total.merge(other);
        let ByNode { all, by_serving_node, by_initial_node } =
            &total.to_figures()[&CallType::Check];
        let list_counts = |nodes: &BTreeMap<u32, CallFigures>| {
            let get_counts = |it: &CallFigures| (it.latency.completed_count, it.requests_per_call);
            Vec::from_iter(nodes.iter().map(|(node, figures)| (*node, get_counts(figures))))
        };
        assert_eq!(list_counts(by_serving_node), [(1, (2, 1.0)), (2, (2, 1.0)), (7, (2, 1.0))]);
        assert_eq!(list_counts(by_initial_node), [(1, (2, 2.0)), (6, (2, 1.0))]);
        assert_eq!((all.response_bytes_per_call, all.trip_counts[&2]), (30.0, 2));
        let waits = [&all.unsent_wait, &all.response_wait, &all.finish_wait];
        assert_eq!(waits.map(|wait| wait.p50_ms), [Some(1.0), Some(4.0), Some(2.0)]);
    }
}
