//! A process's gateway: the production [`Gateway`], and the production engine that reaches the cells.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use freshledger_client::engine::Action;
use freshledger_client::{ClientOptions, ClientParts, RelayEvent, RelayedRequest, Route};
use freshledger_gateway::{Delivery, Gateway, IncomingCall, Output, RequestId, UpstreamRequest};
use freshledger_protocol::{ShardId, ShardMask, SignedCredential, SignedManifest, decode};
use freshledger_replica::RequestHandle;
use freshledger_verifier::{SavedHeads, TrustedManifest};
use freshledger_wire::schedule::Class;
use freshledger_wire::{ForwardedRequest, Request, Response};
use parking_lot::Mutex;
use rand::RngExt;

use super::machine::Machine;
use crate::application::Sockets;
use crate::config::PROGRESS_TIMEOUT;
use crate::environment::Environment;
use crate::event::{
    ClientAddress, ClientEvent, ClientMessage, ConnectionId, HostEvent, NodeMessage,
};
use crate::violation::{build_violation, check_property};
use crate::virtual_client::VirtualClient;
use crate::{Counter, Violation};

/// What waits for the events of a relayed request.
#[derive(Clone, Copy)]
enum Recipient {
    Round(RequestId),
    Query(ConnectionId, RequestHandle),
}

/// An input of a session.
#[expect(clippy::large_enum_variant, reason = "each is handled at once")]
pub(super) enum GatewayOutput {
    Delivered(Delivery),
    Answered(RequestHandle, Response),
}

pub(super) struct GatewayHost {
    gateway: Gateway,
    manifest: TrustedManifest,
    node_manifest: SignedManifest,
    upstream: VirtualClient<()>,
    pub(super) sockets: Sockets,
    events: Arc<Mutex<Vec<(Recipient, RelayEvent)>>>,
    connections: BTreeMap<freshledger_gateway::ConnectionId, ConnectionId>,
}

impl GatewayHost {
    pub(super) fn new(environment: &mut Environment, machine: &Machine) -> Self {
        let now = environment.origin + machine.clock.read_time(environment.now).monotonic;
        let (manifest, credential) = (machine.manifest.clone(), SignedCredential::placeholder());
        let parts = ClientParts {
            credential,
            heads: SavedHeads::new(manifest.clone(), []),
            seeds: Vec::new(),
        };
        let upstream =
            VirtualClient::new(parts, ClientOptions::default(), now, environment.random.random());
        let upstream = upstream.expect("the options name no coordinator");
        upstream.client.set_route(Route::Direct);
        Self {
            gateway: Gateway::new(now, manifest.clone()),
            node_manifest: manifest.signed().clone(),
            manifest,
            upstream,
            sockets: Sockets::new(
                ClientAddress::for_gateway(machine.node, machine.process_id),
                None,
            ),
            events: Arc::default(),
            connections: BTreeMap::new(),
        }
    }

    pub(super) fn get_manifest(&self) -> TrustedManifest {
        self.upstream.client.manifest()
    }

    /// Takes the manifest of the node's own cell.
    pub(super) fn update_manifest(&mut self, manifest: &SignedManifest) {
        if self.node_manifest != *manifest {
            self.node_manifest = manifest.clone();
            self.upstream
                .client
                .update_manifest(manifest.clone())
                .expect("the node has verified it");
        }
    }

    pub(super) fn handle_time(&mut self, now: Instant) {
        self.gateway.handle_time(now);
        self.upstream.handle_time(now);
    }

    pub(super) fn submit_call(&mut self, id: ConnectionId, call: IncomingCall) {
        self.connections.insert(call.connection, id);
        self.gateway.handle_call(call);
    }

    pub(super) fn close_connection(
        &mut self,
        (id, calls): (freshledger_gateway::ConnectionId, Vec<freshledger_gateway::CallId>),
    ) {
        self.connections.remove(&id);
        self.gateway.handle_disconnect(id, &calls);
    }

    pub(super) fn relay_proof(
        &self,
        now: Instant,
        (id, handle): (ConnectionId, RequestHandle),
        shard: ShardId,
        from: u64,
        to: u64,
    ) {
        let request = Request::GetConsistencyProof { shard, from, to };
        self.relay_request(
            Recipient::Query(id, handle),
            Class::Read,
            now + PROGRESS_TIMEOUT / 4,
            request,
        );
    }

    fn relay_request(
        &self,
        recipient: Recipient,
        class: Class,
        deadline: Instant,
        request: Request,
    ) {
        let events = Arc::clone(&self.events);
        let sink = Arc::new(move |event| events.lock().push((recipient, event)));
        self.upstream.client.relay_request(RelayedRequest { class, deadline, request, sink });
    }

    pub(super) fn handle_event(&mut self, environment: &mut Environment, event: HostEvent) {
        let event = match event {
            HostEvent::Upstream(_, event) => event,
            HostEvent::GatewayHeld(shards) => {
                return self.sockets.hold_requests(environment, shards);
            }
            _ => unreachable!("the event is not for a gateway"),
        };
        let engine = &mut self.upstream.engine;
        match event {
            ClientEvent::Wake => {}
            ClientEvent::Manifest(manifest) => {
                engine.handle_manifest(*manifest).expect("the root key signed it")
            }
            ClientEvent::Message(id, _) if !self.sockets.is_open(id) => {}
            ClientEvent::Message(id, NodeMessage::Connected) => engine.handle_connected(id.node),
            ClientEvent::Message(id, NodeMessage::Handshake(greeting)) => {
                engine.handle_greeting(id.node, *greeting);
                engine.handle_handshake(id.node);
            }
            ClientEvent::Message(id, NodeMessage::Reset) => {
                self.sockets.close_connection(environment, id.node);
                engine.handle_failure(id.node, "connection reset");
            }
            ClientEvent::Message(id, NodeMessage::Response(frame)) => {
                let unverified =
                    engine.handle_frame(id.node, &self.sockets.encode_response(id.node, &frame));
                assert!(unverified.is_none(), "a gateway's engine only relays");
            }
        }
    }

    /// Flushes the gateway and its engine until both wait, and returns the inputs of the sessions.
    pub(super) fn flush(
        &mut self,
        environment: &mut Environment,
    ) -> Result<Vec<(ConnectionId, GatewayOutput)>, Violation> {
        let mut outputs = Vec::new();
        loop {
            if self.manifest != self.get_manifest() {
                self.manifest = self.get_manifest();
                self.gateway.handle_manifest(self.manifest.clone());
            }
            let events = std::mem::take(&mut *self.events.lock());
            outputs.extend(
                events
                    .into_iter()
                    .filter_map(|(recipient, event)| self.handle_relayed(recipient, event)),
            );
            let previous = self.gateway.get_statistics();
            self.gateway.flush();
            while let Some(output) = self.gateway.poll_output() {
                outputs.extend(self.handle_output(environment, output)?);
            }
            let statistics = self.gateway.get_statistics();
            let repeated_count = statistics.repeated_item_count - previous.repeated_item_count;
            environment.observer.statistics.add_count(Counter::RepeatedItem, repeated_count);
            check_property!(
                Progress,
                self.gateway.next_deadline().is_some()
                    || (statistics.round_bytes, statistics.open_call_count) == (0, 0),
                "an idle gateway has {statistics:?}"
            );
            self.upstream.flush();
            while let Some(action) = self.upstream.engine.poll_action() {
                self.execute_action(environment, action);
            }
            if self.events.lock().is_empty() {
                return Ok(outputs);
            }
        }
    }

    fn handle_relayed(
        &mut self,
        recipient: Recipient,
        event: RelayEvent,
    ) -> Option<(ConnectionId, GatewayOutput)> {
        let (id, handle, response) = match (recipient, event) {
            (Recipient::Round(id), RelayEvent::Response(node, response)) => {
                self.gateway.handle_response(id, node, response);
                return None;
            }
            (Recipient::Round(id), RelayEvent::Failed(shards, refusal)) => {
                self.gateway.handle_failure(id, shards, refusal);
                return None;
            }
            (_, RelayEvent::Response(_, Response::Pending)) => return None,
            (Recipient::Query(id, handle), RelayEvent::Response(_, response)) => {
                (id, handle, response)
            }
            (Recipient::Query(id, handle), RelayEvent::Failed(_, refusal)) => {
                (id, handle, Response::Refused(ShardMask::EMPTY, refusal))
            }
        };
        Some((id, GatewayOutput::Answered(handle, response)))
    }

    fn handle_output(
        &mut self,
        environment: &mut Environment,
        output: Output,
    ) -> Result<Option<(ConnectionId, GatewayOutput)>, Violation> {
        match output {
            Output::Deliver(delivery) => {
                let id = self.connections.get(&delivery.connection);
                return Ok(id.map(|id| (*id, GatewayOutput::Delivered(delivery))));
            }
            Output::Request(UpstreamRequest { id, class, deadline, forwarded }) => {
                if let ForwardedRequest::Certified(request) = &forwarded.request {
                    environment.observer.record_round_nonce(request.nonce);
                }
                environment.increment_counter(Counter::ForwardedRequest);
                self.relay_request(
                    Recipient::Round(id),
                    class,
                    deadline,
                    Request::Forwarded(forwarded),
                );
            }
            Output::AvoidNode(node) if environment.forging_nodes.contains(&node) => {
                self.upstream.client.avoid_node(node)
            }
            Output::AvoidNode(node) => {
                return Err(build_violation!(
                    ValidResponse,
                    "a gateway rejected a response of node {node}"
                ));
            }
        }
        Ok(None)
    }

    fn execute_action(&mut self, environment: &mut Environment, action: Action) {
        match action {
            Action::Connect(node, _) => self.sockets.open_connection(environment, node),
            Action::Handshake(node, _) => {
                self.sockets.send_message(environment, node, ClientMessage::Handshake)
            }
            Action::Send(node, payload) => {
                let frame = decode(&payload).expect("the engine encoded the frame");
                self.sockets.send_request(environment, node, frame);
            }
            Action::Close(node) => self.sockets.close_connection(environment, node),
            Action::CheckDelivery(_) => {}
            Action::DiscoverManifest => self.sockets.request_manifests(environment),
        }
    }

    pub(super) fn next_deadline(&self) -> Option<Instant> {
        self.gateway.next_deadline().into_iter().chain(self.upstream.next_deadline()).min()
    }
}
