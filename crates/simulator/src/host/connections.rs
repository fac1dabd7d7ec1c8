//! A process's client connections: the production [`Service`], and the requests that its sessions
//! have passed to the node.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{NodeId, ShardMask};
use freshledger_replica::{CertifiedShards, RequestHandle};
use freshledger_service::{
    Notification, SERVICE_TICK_INTERVAL, SegmentCounts, Service, ServiceConfig,
};
use freshledger_wire::RequestFrame;

use super::backend::NodeBackend;
use super::connection::Connection;
use super::gateway::{GatewayHost, GatewayOutput};
use super::gateway_forgery::GatewayForger;
use super::machine::Machine;
use super::node_requests::NodeRequests;
use crate::environment::Environment;
use crate::event::{ClientMessage, ConnectionId, ConnectionTask, NodeMessage};
use crate::violation::check_property;
use crate::{Counter, Violation};

pub(super) struct Connections {
    service: Arc<Service<ConnectionId>>,
    connections: BTreeMap<ConnectionId, Box<Connection>>,
    pub(super) requests: NodeRequests,
    pub(super) gateway: Option<GatewayHost>,
    gateway_forger: GatewayForger,
    /// As last reported to the service.
    silent_peers: Vec<NodeId>,
    tick_at: Instant,
}

impl Connections {
    pub(super) fn new(environment: &mut Environment, machine: &Machine) -> Self {
        let config = ServiceConfig {
            shard_count: environment.config.shard_count,
            hosted_shards: environment.manifest.shards(),
            window_bytes_max: environment.config.admission_bytes_max,
            spare_count_max: environment.config.spare_count_max,
            waiting_call_count_max: usize::MAX,
        };
        Self {
            service: Arc::new(Service::new(config)),
            connections: BTreeMap::new(),
            requests: NodeRequests::default(),
            gateway: environment
                .config
                .has_gateways
                .then(|| GatewayHost::new(environment, machine)),
            gateway_forger: GatewayForger::default(),
            silent_peers: Vec::new(),
            tick_at: environment.origin,
        }
    }

    pub(super) fn handle_message(
        &mut self,
        backend: &mut NodeBackend,
        id: ConnectionId,
        message: ClientMessage,
    ) -> Result<(), Violation> {
        match (message, self.connections.get_mut(&id)) {
            (ClientMessage::Connect, _) => unreachable!("the host accepts connections"),
            (ClientMessage::Handshake, _) => {
                let connection = self.open_connection(backend, id);
                let greeting = Box::new(backend.build_greeting()?);
                connection.send_message(backend.environment, NodeMessage::Handshake(greeting));
            }
            (ClientMessage::Request(frame), Some(connection)) => {
                connection.unread_frames.push_back(frame);
                connection.has_input = true;
            }
            (ClientMessage::Request(_), None) => backend.environment.send_reset(id),
            (ClientMessage::Close, _) => self.close_connection(backend, id),
        }
        Ok(())
    }

    /// Takes `frame` on a connection of its own, whose responses reach no client.
    pub(super) fn handle_replayed_request(
        &mut self,
        backend: &NodeBackend,
        id: ConnectionId,
        frame: RequestFrame,
    ) {
        let connection = self.open_connection(backend, id);
        connection.unread_frames.push_back(frame);
        (connection.has_input, connection.is_replay) = (true, true);
    }

    fn open_connection(&mut self, backend: &NodeBackend, id: ConnectionId) -> &mut Connection {
        let connection = Connection::new(backend.now, Arc::clone(&self.service), id);
        self.connections.entry(id).or_insert(Box::new(connection))
    }

    fn close_connection(&mut self, backend: &mut NodeBackend, id: ConnectionId) {
        let Some(mut connection) = self.connections.remove(&id) else { return };
        connection.send_message(backend.environment, NodeMessage::Reset);
        for handle in connection.session.list_handles() {
            self.requests.cancel_request(backend, handle);
        }
        if let Some((gateway, calls)) =
            self.gateway.as_mut().zip(connection.session.list_open_calls())
        {
            gateway.close_connection(calls);
        }
    }

    pub(super) fn close_all(&mut self, backend: &mut NodeBackend) {
        while let Some(&id) = self.connections.keys().next() {
            self.close_connection(backend, id);
        }
    }

    /// Resets every connection, as the kernel does for a killed process.
    pub(super) fn send_resets(mut self, environment: &mut Environment) {
        for connection in self.connections.values_mut() {
            connection.send_message(environment, NodeMessage::Reset);
        }
        self.gateway.into_iter().for_each(|gateway| gateway.sockets.close_all(environment));
    }

    /// Returns an open connection, which the next [`Self::poll_sessions`] then polls.
    fn wake_connection(&mut self, id: ConnectionId) -> Option<&mut Connection> {
        let connection = self.connections.get_mut(&id)?;
        connection.has_input = true;
        Some(connection)
    }

    pub(super) fn finish_task(
        &mut self,
        backend: &mut NodeBackend,
        id: ConnectionId,
        task: ConnectionTask,
    ) {
        if let Some(connection) = self.wake_connection(id) {
            connection.finish_task(backend, task);
        }
    }

    pub(super) fn handle_certified(
        &mut self,
        backend: &NodeBackend,
        certified: CertifiedShards,
    ) -> Result<(), Violation> {
        self.requests.check_majority(certified.handle, backend)?;
        let shards = certified.versions.iter().map(|version| version.head.shard).collect();
        let id = self.requests.complete_shards(certified.handle, shards);
        let connection = self.wake_connection(id).expect("closing cancels the requests");
        connection.session.handle_certified(backend.now, backend, certified, backend.now);
        Ok(())
    }

    pub(super) fn handle_refused(
        &mut self,
        backend: &NodeBackend,
        handle: RequestHandle,
        shards: ShardMask,
        refusal: Refusal,
    ) {
        let id = self.requests.complete_shards(handle, shards);
        let connection = self.wake_connection(id).expect("closing cancels the requests");
        connection.session.handle_refused(backend.now, backend, handle, shards, refusal);
    }

    pub(super) fn report_peers(&mut self, backend: &mut NodeBackend) {
        if let Some(shares) = backend.node.poll_avoided_shares() {
            self.service.handle_quorum_delay(backend.node.get_quorum_delay());
            backend.node.handle_service_delays(self.service.exchange_delays(backend.now, shares));
        }
        self.service.handle_peer_round_trip(backend.node.get_peer_round_trip());
        if !backend.node.list_silent_peers().eq(self.silent_peers.iter().copied()) {
            self.silent_peers = backend.node.list_silent_peers().collect();
            self.service.handle_silent_peers(backend.now, &self.silent_peers);
        }
    }

    /// Handles the timers that are due, and carries out all outputs of the service and its sessions.
    pub(super) fn poll_sessions(&mut self, backend: &mut NodeBackend) -> Result<(), Violation> {
        let now = backend.now;
        let is_tick = now >= self.tick_at;
        if is_tick {
            self.tick_at = now + SERVICE_TICK_INTERVAL;
            self.service.handle_tick(now, SegmentCounts::default());
        }
        loop {
            self.flush_gateway(backend)?;
            if let Some((id, notification)) = self.service.poll_notification(now) {
                if matches!(notification, Notification::Decided(_)) {
                    backend.environment.increment_counter(Counter::QueuedRequest);
                }
                if let Some(connection) = self.wake_connection(id) {
                    connection.session.handle_notification(now, backend, notification);
                }
                continue;
            }
            let mut connections = self.connections.iter_mut();
            let Some((&id, connection)) =
                connections.find(|(_, connection)| connection.is_due(now))
            else {
                return if is_tick { self.check_idle_memory() } else { Ok(()) };
            };
            if !connection.poll_session(
                backend,
                &mut self.requests,
                (self.gateway.as_mut(), &mut self.gateway_forger),
            )? {
                self.close_connection(backend, id);
            }
        }
    }

    fn flush_gateway(&mut self, backend: &mut NodeBackend) -> Result<(), Violation> {
        let Some(gateway) = &mut self.gateway else { return Ok(()) };
        gateway.update_manifest(backend.node.manifest());
        for (id, output) in gateway.flush(backend.environment)? {
            let Some(Connection { session, .. }) = self.wake_connection(id) else { continue };
            match output {
                GatewayOutput::Delivered(delivery) => {
                    session.handle_delivery(backend.now, backend, delivery)
                }
                GatewayOutput::Answered(handle, response) => {
                    session.handle_query_response(backend.now, backend, handle, response)
                }
            }
        }
        Ok(())
    }

    /// Checks that no reservation has outlived its request. No connection may be due, because a queued
    /// response gives its session no deadline until it is polled.
    fn check_idle_memory(&self) -> Result<(), Violation> {
        let load = self.service.get_load();
        check_property!(
            Progress,
            load.request_bytes + load.response_bytes == 0 || self.iter_deadlines().next().is_some(),
            "a node whose sessions are idle has {load:?}"
        );
        Ok(())
    }

    fn iter_deadlines(&self) -> impl Iterator<Item = Instant> {
        self.connections.values().filter_map(|connection| connection.session.next_deadline())
    }

    /// Returns when [`Self::poll_sessions`] is due without any input.
    pub(super) fn next_deadline(&self) -> Instant {
        let gateway_deadline = self.gateway.as_ref().and_then(GatewayHost::next_deadline);
        self.iter_deadlines().chain(gateway_deadline).fold(self.tick_at, Instant::min)
    }
}
