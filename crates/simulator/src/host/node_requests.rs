//! The requests inside a node, and the checks of when it answers them.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{NodeId, ShardMask};
use freshledger_replica::{ClientRequest, RequestHandle};

use super::backend::NodeBackend;
use crate::Violation;
use crate::event::ConnectionId;
use crate::violation::check_property;

struct NodeRequest {
    connection: ConnectionId,
    unanswered_shards: ShardMask,
    /// When the node received it, in true time and on the node's clock.
    true_time: Duration,
    node_time: Instant,
}

#[derive(Default)]
pub(super) struct NodeRequests {
    requests: BTreeMap<RequestHandle, NodeRequest>,
    /// The true time at which each peer sent the newest of its frames that has arrived.
    peer_send_times: BTreeMap<NodeId, Duration>,
    /// Whether the node has received a request since its last flush.
    pub(super) needs_flush: bool,
}

impl NodeRequests {
    pub(super) fn record_peer_frame(&mut self, from: NodeId, sent_at: Duration) {
        let newest = self.peer_send_times.entry(from).or_default();
        *newest = sent_at.max(*newest);
    }

    pub(super) fn submit_request(
        &mut self,
        backend: &mut NodeBackend,
        connection: ConnectionId,
        handle: RequestHandle,
        request: ClientRequest,
    ) {
        let (true_time, node_time) = (backend.environment.now, backend.now);
        let unanswered_shards = request.shards;
        self.requests
            .insert(handle, NodeRequest { connection, unanswered_shards, true_time, node_time });
        self.needs_flush = true;
        backend.node.handle_request(handle, request);
    }

    pub(super) fn cancel_request(&mut self, backend: &mut NodeBackend, handle: RequestHandle) {
        self.requests.remove(&handle);
        backend.node.cancel_request(handle);
    }

    /// Notes the node's output for `shards` of a request, and returns the request's connection.
    pub(super) fn complete_shards(
        &mut self,
        handle: RequestHandle,
        shards: ShardMask,
    ) -> ConnectionId {
        let request = self.requests.get_mut(&handle).expect("only live requests are answered");
        assert_eq!(request.unanswered_shards & shards, shards, "each shard is answered once");
        request.unanswered_shards = request.unanswered_shards - shards;
        let connection = request.connection;
        if request.unanswered_shards.is_empty() {
            self.requests.remove(&handle);
        }
        connection
    }

    /// Checks P5 from the network's record, independently of the signatures.
    pub(super) fn check_majority(
        &self,
        handle: RequestHandle,
        backend: &NodeBackend,
    ) -> Result<(), Violation> {
        let request = self.requests.get(&handle).expect("only live requests are answered");
        let is_recent = |time: &&Duration| **time >= request.true_time;
        let mut peer_count = self.peer_send_times.values().filter(is_recent).count();
        if backend.machine.is_learner() {
            // A voter that it has heard from is the coordinator, and its peers count.
            let delegates = self.peer_send_times.iter().filter(|(_, time)| is_recent(time));
            let times =
                delegates.filter_map(|(node, _)| backend.environment.voter_send_times.get(node));
            peer_count =
                times.map(|times| times.values().filter(is_recent).count()).max().unwrap_or(0);
        }
        check_property!(
            Majority,
            peer_count + 1 >= QUORUM,
            "node {} answered {handle:?} after hearing from {peer_count} peers",
            request.connection.node
        );
        Ok(())
    }

    /// Checks after a flush that no request has outlived `request_timeout`.
    pub(super) fn check_request_ages(&self, backend: &NodeBackend) -> Result<(), Violation> {
        for (handle, request) in &self.requests {
            let age = backend.now - request.node_time;
            check_property!(
                Progress,
                age <= backend.environment.config.certification.request_timeout,
                "node {} has held {handle:?} for {age:?}",
                request.connection.node
            );
        }
        Ok(())
    }
}
