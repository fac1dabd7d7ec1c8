//! The requests, bytes, trips and waits of single calls, for benchmarks and diagnosis.

use std::sync::Arc;
use std::time::Instant;

use freshledger_protocol::NodeId;
use parking_lot::Mutex;
use smallvec::SmallVec;

/// Collects what the calls of a [`Client::with_trace`](crate::Client::with_trace) clone send and receive.
#[derive(Debug, Clone, Default)]
pub struct CallTrace(Arc<Mutex<TraceRecord>>);

/// The contents of a [`CallTrace`].
#[derive(Debug, Clone, Default, PartialEq)]
pub struct TraceRecord {
    /// The nodes that got a request, in the order of their first ones.
    pub nodes: Vec<NodeTraffic>,
    /// The longest chain of requests in which each was sent after a frame of the previous one. It
    /// excludes handshakes, and the trips between nodes.
    pub trip_count: u32,
    /// When the first request was sent.
    pub first_sent_at: Option<Instant>,
    /// When the last frame arrived.
    pub last_received_at: Option<Instant>,
}

/// A call's traffic with one node. Calls that share a request count equal parts of it.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct NodeTraffic {
    /// The coordinator.
    pub node: NodeId,
    /// The node of the same cell to which the client sent its first request ever.
    pub initial_node: NodeId,
    /// Requests of any kind.
    pub request_count: f64,
    /// Those of the requests that repeat a failed one.
    pub retry_count: f64,
    /// Bytes of response payloads.
    pub response_bytes: f64,
}

impl CallTrace {
    /// Returns what has been collected, and begins anew.
    pub fn take_record(&self) -> TraceRecord {
        std::mem::take(&mut self.0.lock())
    }
}

/// The traced calls of one request, each with the position of the request in its chain of trips.
#[derive(Clone, Default)]
pub(crate) struct RequestTraces(SmallVec<[(CallTrace, u32); 1]>);

impl RequestTraces {
    /// `traces` has the trace of each job in the request, and whether that job is a retry.
    pub(crate) fn record_request<'a>(
        traces: impl Iterator<Item = (&'a CallTrace, bool)>,
        node: NodeId,
        initial_node: NodeId,
        now: Instant,
    ) -> Self {
        let mut calls = SmallVec::<[_; 8]>::from_iter(traces);
        calls.sort_unstable_by_key(|(trace, is_retry)| (Arc::as_ptr(&trace.0), !is_retry));
        calls.dedup_by_key(|(trace, _)| Arc::as_ptr(&trace.0));
        let share = 1.0 / calls.len() as f64;
        let record_call = |(trace, is_retry): (&CallTrace, bool)| {
            let mut record = trace.0.lock();
            record.first_sent_at.get_or_insert(now);
            if record.find_node(node).is_none() {
                let [request_count, retry_count, response_bytes] = [0.0; 3];
                record.nodes.push(NodeTraffic {
                    node,
                    initial_node,
                    request_count,
                    retry_count,
                    response_bytes,
                });
            }
            let traffic = record.find_node(node).expect("the node has been added");
            traffic.request_count += share;
            traffic.retry_count += if is_retry { share } else { 0.0 };
            (trace.clone(), record.trip_count + 1)
        };
        Self(calls.into_iter().map(record_call).collect())
    }

    pub(crate) fn record_frame(&self, node: NodeId, byte_count: usize, now: Instant) {
        for (trace, trip_number) in &self.0 {
            let mut record = trace.0.lock();
            record.trip_count = record.trip_count.max(*trip_number);
            record.last_received_at = Some(now);
            if let Some(traffic) = record.find_node(node) {
                traffic.response_bytes += byte_count as f64 / self.0.len() as f64;
            }
        }
    }
}

impl TraceRecord {
    fn find_node(&mut self, node: NodeId) -> Option<&mut NodeTraffic> {
        self.nodes.iter_mut().find(|traffic| traffic.node == node)
    }
}
