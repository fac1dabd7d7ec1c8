//! A node's production [`Gateway`], and the production engine with which it reaches the cells.
//!
//! It runs as one more task beside the sessions, so the limit of its single thread is not modeled. Nor is
//! the loopback: it uses another member of its own cell.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use freshledger_client::{RelayEvent, RelayedRequest, Route};
use freshledger_gateway::{Gateway, IncomingCall, Output, RequestId, UpstreamRequest};
use freshledger_protocol::{NodeId, ShardMask};
use freshledger_replica::RequestHandle;
use freshledger_service::Completion;
use freshledger_wire::schedule::Class;
use freshledger_wire::{Request, Response};
use rand::RngExt;

use super::events::{NodeMachine, Timer};
use crate::client_driver::ClientDriver;
use crate::costs;
use crate::deployment::Deployment;
use crate::machine::{ConnectionId, GATEWAY_INDEX, Wakeup, to_instant, to_virtual_time};

const QUERY_TIMEOUT: Duration = Duration::from_secs(5);

/// What a session asks of the gateway.
pub(super) enum GatewayInput {
    Call(Box<IncomingCall>),
    Query(RequestHandle, Request),
    Disconnect(freshledger_gateway::ConnectionId, Vec<freshledger_gateway::CallId>),
}

/// What waits for the events of a relayed request.
#[derive(Clone, Copy)]
enum Recipient {
    Round(RequestId),
    Query(ConnectionId, RequestHandle),
}

pub(super) struct GatewayTask {
    gateway: Gateway,
    pub(super) upstream: ClientDriver<()>,
    pub(super) inputs: Vec<(ConnectionId, GatewayInput)>,
    /// The inputs for sessions, which the owner drains.
    pub(super) completions: Vec<(ConnectionId, Completion)>,
    pub(super) wakeup: Wakeup,
    connections: BTreeMap<freshledger_gateway::ConnectionId, ConnectionId>,
    sender: Sender<(Recipient, RelayEvent)>,
    events: Receiver<(Recipient, RelayEvent)>,
}

impl GatewayTask {
    pub(super) fn new(machine: &mut NodeMachine, deployment: &Deployment, id: NodeId) -> Self {
        let (seed, (sender, events)) = (machine.rng.random(), channel());
        let mut upstream = ClientDriver::new(machine, deployment, GATEWAY_INDEX, seed);
        upstream.executor.client.set_route(Route::Direct);
        upstream.own_node = Some(id);
        let gateway = Gateway::new(to_instant(machine.now), deployment.manifest.clone());
        let (inputs, completions, wakeup, connections) = Default::default();
        Self { gateway, upstream, inputs, completions, wakeup, connections, sender, events }
    }

    /// Runs until the gateway and its engine both wait. Returns the CPU time.
    pub(super) fn run_until_idle(&mut self, machine: &mut NodeMachine) -> Duration {
        let (now, before) = (to_instant(machine.now), self.gateway.get_statistics());
        self.gateway.handle_time(now);
        let mut cpu_time = self.upstream.run_until_idle(machine);
        std::mem::take(&mut self.inputs)
            .into_iter()
            .for_each(|(id, it)| self.handle_input(now, id, it));
        let mut events = Vec::from_iter(self.events.try_iter());
        loop {
            events.into_iter().for_each(|(recipient, event)| self.handle_event(recipient, event));
            self.gateway.flush();
            while let Some(output) = self.gateway.poll_output() {
                self.handle_output(output);
            }
            cpu_time += self.upstream.run_until_idle(machine);
            events = self.events.try_iter().collect();
            if events.is_empty() {
                break;
            }
        }
        let deadlines = [self.gateway.next_deadline(), self.upstream.executor.next_deadline()];
        if let Some(deadline) = deadlines.into_iter().flatten().min() {
            machine.schedule_wakeup(
                &mut self.wakeup,
                to_virtual_time(deadline),
                Timer::WakeGateway,
            );
        }
        cpu_time
            + costs::GATEWAY_READ
                * (self.gateway.get_statistics().read_count - before.read_count) as u32
    }

    fn handle_input(&mut self, now: Instant, id: ConnectionId, input: GatewayInput) {
        match input {
            GatewayInput::Call(call) => {
                self.connections.insert(call.connection, id);
                self.gateway.handle_call(*call);
            }
            GatewayInput::Query(handle, request) => self.relay_request(
                Recipient::Query(id, handle),
                Class::Read,
                now + QUERY_TIMEOUT,
                request,
            ),
            GatewayInput::Disconnect(connection, calls) => {
                self.connections.remove(&connection);
                self.gateway.handle_disconnect(connection, &calls);
            }
        }
    }

    fn relay_request(
        &self,
        recipient: Recipient,
        class: Class,
        deadline: Instant,
        request: Request,
    ) {
        let sender = self.sender.clone();
        let sink = Arc::new(move |event| drop(sender.send((recipient, event))));
        self.upstream.executor.client.relay_request(RelayedRequest {
            class,
            deadline,
            request,
            sink,
        });
    }

    fn handle_event(&mut self, recipient: Recipient, event: RelayEvent) {
        match (recipient, event) {
            (Recipient::Round(id), RelayEvent::Response(node, response)) => {
                self.gateway.handle_response(id, node, response)
            }
            (Recipient::Round(id), RelayEvent::Failed(shards, refusal)) => {
                self.gateway.handle_failure(id, shards, refusal)
            }
            (_, RelayEvent::Response(_, Response::Pending)) => {}
            (Recipient::Query(id, handle), event) => {
                let response = match event {
                    RelayEvent::Response(_, response) => response,
                    RelayEvent::Failed(_, refusal) => Response::Refused(ShardMask::EMPTY, refusal),
                };
                self.completions.push((id, Completion::Answered(handle, response)));
            }
        }
    }

    fn handle_output(&mut self, output: Output) {
        match output {
            Output::Deliver(delivery) => {
                let id = self.connections.get(&delivery.connection);
                self.completions.extend(id.map(|id| (*id, Completion::Delivered(delivery))));
            }
            Output::Request(UpstreamRequest { id, class, deadline, forwarded }) => self
                .relay_request(
                    Recipient::Round(id),
                    class,
                    deadline,
                    Request::Forwarded(forwarded),
                ),
            Output::AvoidNode(node) => {
                panic!("a gateway rejected a response of the honest node {node}")
            }
        }
    }
}
