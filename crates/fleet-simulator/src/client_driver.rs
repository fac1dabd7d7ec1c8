//! Connects one production client to a machine's sockets.

use std::time::Duration;

use freshledger_client::engine::Action;
use freshledger_client::{ClientOptions, ClientParts, Route, RouteHints, SavedHeads};
use freshledger_protocol::{NodeId, decode};
use freshledger_simulator::virtual_client::VirtualClient;

use crate::deployment::{Deployment, get_machine_index};
use crate::machine::{ConnectionId, Machine, Message, SocketEvent, Wakeup, to_instant};
use crate::{ClientRoute, Counter, SLOW_NODE, costs};

pub(crate) struct ClientDriver<Outcome> {
    index: u32,
    pub(crate) executor: VirtualClient<Outcome>,
    connections: Vec<(NodeId, ConnectionId)>,
    pub(crate) socket_events: Vec<(ConnectionId, SocketEvent)>,
    pub(crate) wakeup: Wakeup,
    /// The node of the last certified response before the warmup's end, or else of the first handshake.
    pub(crate) first_node: Option<NodeId>,
    /// The node whose gateway it serves.
    pub(crate) own_node: Option<NodeId>,
    has_refused_connect: bool,
    /// The cost of the present run.
    cpu_time: Duration,
}

impl<Outcome> ClientDriver<Outcome> {
    pub(crate) fn new<Timer>(
        machine: &Machine<Timer>,
        deployment: &Deployment,
        index: u32,
        seed: u64,
    ) -> Self {
        let heads = SavedHeads::new(deployment.manifest.clone(), []);
        let parts =
            ClientParts { credential: deployment.credential.clone(), heads, seeds: Vec::new() };
        let options = ClientOptions { timeout: machine.config.timeout, ..ClientOptions::default() };
        let executor = VirtualClient::new(parts, options, to_instant(machine.now), seed)
            .expect("the options name no coordinator");
        if !machine.config.discovers_learners {
            executor.client.add_learners(&deployment.learners.learners);
        }
        if machine.config.route != ClientRoute::WithoutGateways {
            executor.client.add_route_hints(&RouteHints::default());
        }
        if machine.config.route == ClientRoute::Gateway {
            executor.client.set_route(Route::Gateway);
        }
        Self {
            index,
            executor,
            connections: Vec::new(),
            socket_events: Vec::new(),
            wakeup: Wakeup::default(),
            first_node: None,
            own_node: None,
            has_refused_connect: false,
            cpu_time: Duration::ZERO,
        }
    }

    /// Runs until the calls and the engine all wait. Returns the CPU time.
    pub(crate) fn run_until_idle<Timer>(&mut self, machine: &mut Machine<Timer>) -> Duration {
        let before = self.executor.client.statistics();
        self.executor.handle_time(to_instant(machine.now));
        for (connection, event) in std::mem::take(&mut self.socket_events) {
            self.handle_socket_event(machine, connection, event);
        }
        self.executor.flush();
        while let Some(action) = self.executor.engine.poll_action() {
            self.execute_action(machine, action);
        }
        if std::mem::take(&mut self.has_refused_connect) {
            self.cpu_time = self.run_until_idle(machine);
        }
        self.connections.iter().for_each(|(_, connection)| machine.flush_socket(*connection));

        let after = self.executor.client.statistics();
        machine.add_count(Counter::Retries, after.retry_count - before.retry_count);
        machine.add_count(Counter::Hedges, after.hedge_count - before.hedge_count);
        self.cpu_time +=
            costs::SIGNATURE_VERIFICATION * (after.signature_count - before.signature_count) as u32;
        std::mem::take(&mut self.cpu_time)
    }

    fn handle_socket_event<Timer>(
        &mut self,
        machine: &mut Machine<Timer>,
        connection: ConnectionId,
        event: SocketEvent,
    ) {
        let Some(index) = self.connections.iter().position(|(_, other)| *other == connection)
        else {
            return;
        };
        let node = self.connections[index].0;
        match event {
            SocketEvent::Received(Message::SynAck) => self.executor.engine.handle_connected(node),
            SocketEvent::Received(Message::Notice(notice)) => {
                self.cpu_time += costs::FRAME;
                self.executor.engine.handle_call_notice(node, notice);
            }
            SocketEvent::Received(Message::ServerHello(greeting)) => {
                self.cpu_time += costs::TLS_HANDSHAKE;
                machine.queue_message(connection, Message::Finished);
                let greeting = decode(&greeting).expect("a node's greeting is well formed");
                self.executor.engine.handle_greeting(node, greeting);
                self.executor.engine.handle_handshake(node);
            }
            SocketEvent::Received(Message::Frame { payload, padding_bytes }) => {
                let kib_count = (payload.len() + padding_bytes) as u32 / 1_024;
                self.cpu_time += connection.scale_frame_time(&machine.config)
                    + costs::PROOF_VERIFICATION_PER_KIB * kib_count;
                if let Some(response) = self.executor.engine.handle_frame(node, &payload) {
                    self.executor.engine.handle_verified(response.verify());
                    if machine.now < machine.config.warmup {
                        self.first_node = Some(node);
                    }
                }
            }
            SocketEvent::Closed => {
                self.connections.remove(index);
                self.executor.engine.handle_failure(node, "the connection was reset");
            }
            SocketEvent::Received(_) | SocketEvent::Writable => {}
        }
    }

    fn execute_action<Timer>(&mut self, machine: &mut Machine<Timer>, action: Action) {
        match action {
            Action::Connect(node, _) if Some(node) == self.own_node => {
                self.executor.engine.handle_failure(node, "a machine has no loopback");
                self.has_refused_connect = true;
            }
            Action::Connect(node, _) => {
                let connection = machine.open_connection(get_machine_index(node), Some(self.index));
                self.connections.push((node, connection));
            }
            Action::Handshake(node, header) => {
                self.first_node.get_or_insert(node);
                self.queue_message(machine, node, Message::ClientHello(header));
            }
            Action::Send(node, payload) => {
                machine.add_count(Counter::Requests, 1);
                machine.add_count(Counter::SlowNodeRequests, (node == SLOW_NODE).into());
                self.queue_message(machine, node, Message::from_payload(payload));
            }
            Action::CheckDelivery(node) => {
                if self
                    .connections
                    .iter()
                    .any(|&(other, id)| other == node && machine.is_delivered(id))
                {
                    self.executor.engine.handle_delivered(node);
                }
            }
            Action::Close(node) => {
                let closed = self.connections.extract_if(.., |(other, _)| *other == node);
                closed.for_each(|(_, connection)| machine.close_connection(connection));
            }
            // A run has one manifest.
            Action::DiscoverManifest => {}
        }
    }

    fn queue_message<Timer>(
        &mut self,
        machine: &mut Machine<Timer>,
        node: NodeId,
        message: Message,
    ) {
        if let Some((_, connection)) = self.connections.iter().find(|(other, _)| *other == node) {
            self.cpu_time += connection.scale_frame_time(&machine.config);
            machine.queue_message(*connection, message);
        }
    }
}
