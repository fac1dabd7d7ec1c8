//! Connects a [`Gateway`] to the sessions of its clients, and to the cells.

mod backend;
mod dedicated;
mod metrics;

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use freshledger_client::{Client, ClientParts, RelayEvent, RelayedRequest};
use freshledger_gateway::{
    CallId, ConnectionId, Gateway, IncomingCall, Output, RequestId, Statistics, UpstreamRequest,
};
use freshledger_protocol::call::{Forwarded, ForwardedRequest};
use freshledger_protocol::schedule::Class;
use freshledger_protocol::wire::{CertifiedRequest, Refusal, Request, Response, ShardRequest};
use freshledger_protocol::{
    Endpoint, Greeting, HostRole, Nonce, Roster, ShardId, SignedCredential, SignedManifest,
};
use freshledger_service::Completion;
use freshledger_transport::{FileError, NodeTls};
use freshledger_verifier::{SavedHeads, TrustedManifest};
use parking_lot::Mutex;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::sleep_until;

pub(crate) use self::dedicated::run_gateway;
pub(crate) use self::metrics::register_statistics;
use crate::NodeConfig;
use crate::events::CompletionSender;

/// The inputs between two flushes.
const INPUT_COUNT_MAX: usize = 256;
/// How long a relayed query may take.
const QUERY_TIMEOUT: Duration = Duration::from_secs(5);

/// Admission bounds the calls in the queue, and the gateway its own requests.
enum Input {
    Call(Box<IncomingCall>, CompletionSender),
    Disconnect(ConnectionId, Vec<CallId>),
    Relayed(RequestId, Box<RelayEvent>),
}

/// The way to a node's gateway. It connects to a cell only when a call needs that cell.
pub(crate) struct GatewayHandle {
    inputs: UnboundedSender<Input>,
    /// Until [`Self::spawn_task`] takes it.
    receiver: Mutex<Option<UnboundedReceiver<Input>>>,
    /// Chooses the connections to the cells, and holds the newest manifest of all of them.
    pub(crate) upstream: Client,
    statistics: Arc<Mutex<Statistics>>,
    /// The cluster's dedicated gateways.
    endpoints: Mutex<Arc<[Endpoint]>>,
}

impl GatewayHandle {
    pub(crate) fn new(
        config: &NodeConfig,
        manifest: &SignedManifest,
        tls: &NodeTls,
    ) -> Result<Self, FileError> {
        let manifest = TrustedManifest::open(&config.root_public_key, manifest.clone())
            .map_err(|error| FileError::new(&config.manifest_file, error))?;
        let heads = SavedHeads::new(manifest, []);
        let parts =
            ClientParts { credential: SignedCredential::placeholder(), heads, seeds: Vec::new() };
        let (inputs, receiver) = unbounded_channel();
        Ok(Self {
            inputs,
            receiver: Mutex::new(Some(receiver)),
            upstream: Client::for_gateway(parts, tls.build_gateway_connector()),
            statistics: Arc::default(),
            endpoints: Mutex::default(),
        })
    }

    /// Runs the gateway on the current runtime.
    pub(crate) fn spawn_task(&self) {
        let manifest = self.upstream.manifest();
        let driver = Driver {
            gateway: Gateway::new(Instant::now(), manifest.clone()),
            manifest,
            upstream: self.upstream.clone(),
            inputs: self.inputs.clone(),
            connections: HashMap::new(),
            statistics: Arc::clone(&self.statistics),
        };
        tokio::spawn(driver.run(self.receiver.lock().take().expect("a gateway runs once")));
    }

    pub(crate) fn submit_call(&self, call: IncomingCall, completions: CompletionSender) {
        drop(self.inputs.send(Input::Call(Box::new(call), completions)));
    }

    pub(crate) fn close_connection(&self, (connection, calls): (ConnectionId, Vec<CallId>)) {
        drop(self.inputs.send(Input::Disconnect(connection, calls)));
    }

    /// Takes the manifest of the node's own cell, which may be newer than the gateway's.
    pub(crate) fn update_manifest(&self, manifest: SignedManifest) {
        if let Err(error) = self.upstream.update_manifest(manifest) {
            tracing::warn!(%error, "the gateway cannot adopt the node's manifest");
        }
    }

    /// Takes the dedicated gateways from a cell's `roster`.
    pub(crate) fn record_gateways(&self, roster: &Roster) {
        let hosts = roster.list_hosts().filter(|host| host.role == HostRole::Gateway);
        let endpoints = hosts.map(|it| Endpoint {
            id: it.host,
            zone: it.zone.clone(),
            address: it.address.clone(),
        });
        *self.endpoints.lock() = endpoints.collect();
    }

    /// Adds the offer to serve calls. Each trailer of a greeting needs the earlier ones.
    pub(crate) fn extend_greeting(&self, mut greeting: Greeting) -> Greeting {
        greeting.shares.get_or_insert_default();
        greeting.has_complete_filter.get_or_insert(false);
        greeting.learners.get_or_insert_default();
        Greeting { gateways: Some(Arc::clone(&self.endpoints.lock())), ..greeting }
    }

    /// Asks the cell of `shard` for a consistency proof.
    pub(crate) async fn relay_proof(
        &self,
        shard: ShardId,
        from: u64,
        to: u64,
    ) -> Result<Response, Refusal> {
        self.relay_query(shard, Request::GetConsistencyProof { shard, from, to }, QUERY_TIMEOUT)
            .await
    }

    /// Has the cell of `shard` look up the revocation of `credential`, for a process without a state.
    async fn authorize_credential(
        &self,
        shard: ShardId,
        credential: &SignedCredential,
    ) -> Result<(), Refusal> {
        let request = ForwardedRequest::Certified(CertifiedRequest {
            nonce: Nonce(rand::random()),
            manifest_version: self.upstream.manifest().version,
            is_bulk: false,
            shards: vec![ShardRequest::new(shard, 0)],
        });
        let (credentials, write_credentials, links) =
            (vec![credential.clone()], Vec::new(), Vec::new());
        let request =
            Request::Forwarded(Forwarded { credentials, write_credentials, links, request });
        match self.relay_query(shard, request, QUERY_TIMEOUT).await? {
            Response::Certified(_) => Ok(()),
            _ => Err(Refusal::Unauthorized("the credential is revoked".to_owned())),
        }
    }

    /// Sends `request` to the cell of `shard`, and returns the first response.
    async fn relay_query(
        &self,
        shard: ShardId,
        request: Request,
        timeout: Duration,
    ) -> Result<Response, Refusal> {
        let (sender, mut events) = unbounded_channel();
        let (class, deadline) = (Class::Read, Instant::now() + timeout);
        let sink = Arc::new(move |event| drop(sender.send(event)));
        self.upstream.relay_query(shard, RelayedRequest { class, deadline, request, sink });
        loop {
            match events.recv().await.ok_or(Refusal::NotActive)? {
                RelayEvent::Response(_, Response::Pending) => {}
                RelayEvent::Response(_, response) => return Ok(response),
                RelayEvent::Failed(_, refusal) => return Err(refusal),
            }
        }
    }

    pub(crate) fn get_statistics(&self) -> Statistics {
        *self.statistics.lock()
    }
}

struct Driver {
    gateway: Gateway,
    manifest: TrustedManifest,
    upstream: Client,
    inputs: UnboundedSender<Input>,
    connections: HashMap<ConnectionId, CompletionSender>,
    statistics: Arc<Mutex<Statistics>>,
}

impl Driver {
    async fn run(mut self, mut receiver: UnboundedReceiver<Input>) {
        let (mut timer, mut inputs) = (pin!(sleep_until(Instant::now().into())), Vec::new());
        loop {
            let deadline = self.gateway.next_deadline().map(Into::into);
            // A timer that fires early costs less than one that is moved for each input.
            if let Some(deadline) =
                deadline.filter(|it| timer.is_elapsed() || *it < timer.deadline())
            {
                timer.as_mut().reset(deadline);
            }
            tokio::select! {
                biased;
                _ = receiver.recv_many(&mut inputs, INPUT_COUNT_MAX) => {}
                () = &mut timer, if deadline.is_some() => {}
            }
            self.gateway.handle_time(Instant::now());
            let manifest = self.upstream.manifest();
            if manifest != self.manifest {
                self.manifest = manifest.clone();
                self.gateway.handle_manifest(manifest);
            }
            inputs.drain(..).for_each(|input| self.handle_input(input));
            self.gateway.flush();
            while let Some(output) = self.gateway.poll_output() {
                self.handle_output(output);
            }
            *self.statistics.lock() = self.gateway.get_statistics();
            // A flush can take milliseconds, which Tokio's budget counts as one step.
            tokio::task::yield_now().await;
        }
    }

    fn handle_input(&mut self, input: Input) {
        match input {
            Input::Call(call, completions) => {
                self.connections.entry(call.connection).or_insert(completions);
                self.gateway.handle_call(*call);
            }
            Input::Disconnect(connection, calls) => {
                self.connections.remove(&connection);
                self.gateway.handle_disconnect(connection, &calls);
            }
            Input::Relayed(id, event) => match *event {
                RelayEvent::Response(node, response) => {
                    self.gateway.handle_response(id, node, response)
                }
                RelayEvent::Failed(shards, refusal) => {
                    self.gateway.handle_failure(id, shards, refusal)
                }
            },
        }
    }

    fn handle_output(&self, output: Output) {
        match output {
            Output::Deliver(delivery) => {
                if let Some(completions) = self.connections.get(&delivery.connection) {
                    drop(completions.send(Completion::Delivered(delivery)));
                }
            }
            Output::Request(UpstreamRequest { id, class, deadline, forwarded }) => {
                let inputs = self.inputs.clone();
                let sink =
                    Arc::new(move |event| drop(inputs.send(Input::Relayed(id, Box::new(event)))));
                let request = Request::Forwarded(forwarded);
                self.upstream.relay_request(RelayedRequest { class, deadline, request, sink });
            }
            Output::AvoidNode(node) => {
                tracing::warn!(%node, "a node sent the gateway an invalid response");
                self.upstream.avoid_node(node);
            }
        }
    }
}
