//! One client in zone `a`, and its network. Nodes 1 to 5 have shards 0 and 1, and nodes 6 to 10 shard 2.
//!
//! The engine is flushed only after an input or at its own deadline, so a lost wake-up fails a test.
//! Every flush also checks the rules of [`Action`], and that no cell has more than two connections.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use freshledger_client::engine::{Action, Engine, Runtime};
use freshledger_client::{Client, ClientOptions, ClientParts, Error, SavedHeads, TrustedManifest};
use freshledger_protocol::wire::{Refusal, ShardRequest};
use freshledger_protocol::{
    Cell, Chain, Credential, CredentialId, CredentialRole, Epoch, Manifest, Member, NodeId,
    ShardId, ShardMask, Signed, decode, encode,
};
use freshledger_wire::schedule::{CallHeader, CallNotice, Schedule};
use freshledger_wire::{
    AvoidedShares, Endpoint, Greeting, Request, RequestFrame, Response, ResponseFrame,
};

use crate::ledger::{Ledger, derive_node_key};
use crate::runtime::{CallResult, Executor, VirtualRuntime};

pub(crate) const TIMEOUT_MS: u64 = 30_000;

pub(crate) fn get_zone(node: NodeId) -> &'static str {
    ["a", "a", "b", "b", "c"][(node.0 as usize - 1) % 5]
}

pub(crate) const ORDER_COUNT: usize = 120;

/// Returns the permutation of five `ids` with this `index`, which is below [`ORDER_COUNT`].
fn build_permutation(ids: impl Iterator<Item = u32>, mut index: usize) -> Vec<NodeId> {
    let mut nodes = Vec::new();
    for id in ids {
        let length = nodes.len() + 1;
        nodes.insert(length - 1 - index % length, NodeId(id));
        index /= length;
    }
    nodes
}

pub(crate) fn build_member(id: NodeId) -> Member {
    Member {
        id,
        public_key: derive_node_key(id).public_key(),
        zone: get_zone(id).to_owned(),
        address: format!("client-address-{id}"),
        peer_address: format!("peer-address-{id}"),
    }
}

fn build_client_parts(window: u64, order_index: usize) -> ClientParts {
    let cells = [(0b011, 1..=5), (0b100, 6..=10)].map(|(shards, ids)| Cell {
        epoch: Epoch(1),
        shards: ShardMask(shards),
        members: build_permutation(ids, order_index).into_iter().map(build_member).collect(),
        replacements: Vec::new(),
    });
    let root_key = derive_node_key(NodeId(0));
    let cluster_id = root_key.public_key().to_cluster_id();
    let manifest = Manifest::new(cluster_id, 3, window, cells.into());
    let manifest = TrustedManifest::open(&root_key.public_key(), Chain::new(manifest, &root_key));
    let credential = Credential { id: CredentialId(1), role: CredentialRole::Writer };
    ClientParts {
        credential: Signed::new(credential, &root_key),
        heads: SavedHeads::new(manifest.unwrap(), []),
        seeds: Vec::new(),
    }
}

/// How a node treats new connections.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) enum NodeState {
    Live,
    DropsPackets,
    RefusesConnections,
    FailsHandshakes,
    /// Completes TCP connects, but no handshake.
    Paused,
    /// Drops every SYN during the first 100 ms.
    BacklogFull,
    /// Takes 300 ms for a handshake.
    Overloaded,
    /// Takes 3 s for a connect, and as long for a handshake.
    HighLatency,
}

enum SocketEvent {
    Connected,
    Handshake,
    Failed(&'static str),
}

/// A request that a node has received.
#[derive(Debug, Clone)]
pub(crate) struct Received {
    pub(crate) node: NodeId,
    pub(crate) id: u64,
    pub(crate) request: Request,
    pub(crate) schedule: Schedule,
    /// The time from the creation of the client until this request.
    pub(crate) elapsed_time: Duration,
}

impl Received {
    pub(crate) fn list_shard_requests(&self) -> &[ShardRequest] {
        if let Request::Certified(request) = &self.request { &request.shards } else { &[] }
    }

    /// Returns the part of the request that is for `shard`.
    pub(crate) fn select_shard(&self, shard: u8) -> Self {
        let mut part = self.clone();
        if let Request::Certified(request) = &mut part.request {
            request.shards.retain(|request| request.shard == ShardId(shard));
        }
        part
    }
}

pub(crate) struct Connection {
    pub(crate) sent_sizes: [u64; 64],
    /// The id of the last `WatchMember` request, and its member.
    pub(crate) watch: Option<(u64, NodeId)>,
}

pub(crate) struct Harness {
    pub(crate) client: Client,
    pub(crate) ledger: Ledger,
    /// In order of node id, with those of a cell that a test adds. Any other drops packets.
    pub(crate) states: [NodeState; 15],
    pub(crate) zone_round_trip: Duration,
    /// What each greeting says. `None` gives the nodes of the previous release.
    pub(crate) shares: Option<AvoidedShares>,
    /// The dedicated gateways in each greeting. With `None`, no node serves calls.
    pub(crate) gateways: Option<Arc<[Endpoint]>>,
    /// A client that uses a gateway and a cell at once has two connections for each.
    pub(crate) has_connection_limit: bool,
    pub(crate) is_tcp_acknowledged: bool,
    pub(crate) connections: BTreeMap<NodeId, Connection>,
    pub(crate) requests: VecDeque<Received>,
    /// The header of each handshake, and those that have preceded requests.
    pub(crate) handshake_headers: Vec<(NodeId, Option<CallHeader>)>,
    pub(crate) call_headers: Vec<(NodeId, CallHeader)>,
    pub(crate) connect_count: usize,
    pub(crate) handshake_count: usize,
    pub(crate) discovery_count: usize,
    pub(crate) engine: Engine,
    pub(crate) runtime: Arc<VirtualRuntime>,
    executor: Executor,
    /// Every socket, with its next event.
    sockets: BTreeMap<NodeId, Option<(Instant, SocketEvent)>>,
    has_input: bool,
    started_at: Instant,
}

impl Harness {
    pub(crate) fn new(seed: u64) -> Self {
        Self::with_window(seed, 1_000)
    }

    pub(crate) fn with_window(seed: u64, window: u64) -> Self {
        Self::from_parts(seed, build_client_parts(window, 0))
    }

    /// One seed shuffles all manifests alike, so each `order_index` gives another order of connects.
    pub(crate) fn with_member_order(seed: u64, order_index: usize) -> Self {
        Self::from_parts(seed, build_client_parts(1_000, order_index))
    }

    pub(crate) fn with_admin_credential(seed: u64) -> Self {
        let credential = Credential { id: CredentialId(1), role: CredentialRole::Admin };
        let credential = Signed::new(credential, &derive_node_key(NodeId(0)));
        Self::from_parts(seed, ClientParts { credential, ..build_client_parts(1_000, 0) })
    }

    fn from_parts(seed: u64, parts: ClientParts) -> Self {
        let runtime = Arc::new(VirtualRuntime::new(seed));
        let options =
            ClientOptions { timeout: Duration::from_millis(TIMEOUT_MS), coordinator: None };
        let (client, engine) = Client::with_runtime(parts, options, runtime.clone()).unwrap();
        let clock = Arc::clone(&runtime);
        Self {
            ledger: Ledger::new(client.manifest(), Arc::new(move || clock.get_time())),
            client,
            states: [NodeState::Live; _],
            zone_round_trip: Duration::ZERO,
            shares: None,
            gateways: None,
            has_connection_limit: true,
            is_tcp_acknowledged: false,
            connections: BTreeMap::new(),
            requests: VecDeque::new(),
            handshake_headers: Vec::new(),
            call_headers: Vec::new(),
            connect_count: 0,
            handshake_count: 0,
            discovery_count: 0,
            engine,
            started_at: runtime.get_time(),
            runtime,
            executor: Executor::default(),
            sockets: BTreeMap::new(),
            has_input: false,
        }
    }

    /// Returns a client with the node that it uses for the first cell, and the node of its spare.
    pub(crate) fn with_spare(seed: u64) -> (Self, NodeId, NodeId) {
        let mut harness = Self::new(seed);
        let node = harness.run_head_call();
        harness.advance_ms(5_000);
        assert_eq!(harness.run_head_call(), node);
        let spare = *harness.connections.keys().find(|other| **other != node).expect("no spare");
        (harness, node, spare)
    }

    pub(crate) fn start_call<T: 'static>(
        &mut self,
        call: impl AsyncFnOnce(Client) -> T + 'static,
    ) -> CallResult<T> {
        let client = self.client.clone();
        let result = self.executor.spawn_call(async move { call(client).await });
        self.advance_ms(0);
        result
    }

    /// Starts a call that returns the size of a fresh head of `shard`.
    pub(crate) fn start_head_call(&mut self, shard: u8) -> CallResult<Result<u64, Error>> {
        self.start_call(async move |client| Ok(client.fetch_head(ShardId(shard)).await?.size))
    }

    /// Completes a call on shard 0 without advancing the clock, and returns the node that it used.
    #[track_caller]
    pub(crate) fn run_head_call(&mut self) -> NodeId {
        let (result, request) = (self.start_head_call(0), self.take_request());
        self.send_answer(&request);
        result.take().unwrap().unwrap();
        request.node
    }

    pub(crate) fn run_head_calls(&mut self, call_count: usize) {
        for _ in 0..call_count {
            let result = self.start_head_call(0);
            self.answer_requests();
            result.take().unwrap().unwrap();
        }
    }

    /// Returns the only request that has arrived.
    #[track_caller]
    pub(crate) fn take_request(&mut self) -> Received {
        assert_eq!(self.requests.len(), 1, "expected exactly 1 request");
        self.requests.pop_front().unwrap()
    }

    pub(crate) fn send_payload(&mut self, node: NodeId, payload: &[u8]) {
        assert!(self.connections.contains_key(&node), "node {node} has no connection");
        if let Some(response) = self.engine.handle_frame(node, payload) {
            self.engine.handle_verified(response.verify());
        }
        self.has_input = true;
        self.advance_ms(0);
    }

    pub(crate) fn send_response(
        &mut self,
        request: &Received,
        response: Response,
        credit: Option<u32>,
    ) {
        self.send_payload(
            request.node,
            &encode(&ResponseFrame { id: request.id, response, credit }),
        );
    }

    /// Applies the writes of `request`, and returns a correct node's response.
    pub(crate) fn build_response(&mut self, request: &Received) -> Response {
        let connection = self.connections.get_mut(&request.node).unwrap();
        self.ledger.handle_request(&request.request, &mut connection.sent_sizes)
    }

    pub(crate) fn send_answer(&mut self, request: &Received) {
        let response = self.build_response(request);
        self.send_response(request, response, None);
    }

    /// Answers requests until none is left, and returns them.
    pub(crate) fn answer_requests(&mut self) -> Vec<Received> {
        let answer_next = || self.requests.pop_front().inspect(|request| self.send_answer(request));
        std::iter::from_fn(answer_next).collect()
    }

    pub(crate) fn send_refusal(&mut self, request: &Received, refusal: Refusal) {
        let shards = request.list_shard_requests().iter().map(|request| request.shard).collect();
        self.send_response(request, Response::Refused(shards, refusal), None);
    }

    /// Answers the watch on the connection to `spare`.
    pub(crate) fn send_watch_response(&mut self, spare: NodeId, response: Response) {
        let (id, _) = self.connections[&spare].watch.unwrap();
        self.send_payload(spare, &encode(&ResponseFrame::new(id, response)));
    }

    pub(crate) fn send_call_notice(&mut self, node: NodeId, notice: CallNotice) {
        self.engine.handle_call_notice(node, notice);
        self.has_input = true;
        self.advance_ms(0);
    }

    /// Completes the handshake of a node that is [`NodeState::Paused`].
    pub(crate) fn finish_handshake(&mut self, node: NodeId) {
        assert!(self.sockets.contains_key(&node), "node {node} has no socket");
        self.handle_socket_event(node, SocketEvent::Handshake);
        self.advance_ms(0);
    }

    pub(crate) fn list_sockets(&self) -> Vec<NodeId> {
        self.sockets.keys().copied().collect()
    }

    pub(crate) fn reset_connection(&mut self, node: NodeId) {
        self.handle_socket_event(node, SocketEvent::Failed("connection reset"));
        self.advance_ms(0);
    }

    pub(crate) fn advance_ms(&mut self, duration_ms: u64) {
        let end = self.runtime.get_time() + Duration::from_millis(duration_ms);
        loop {
            while self.handle_due_inputs() {}
            if self.runtime.get_time() == end {
                return;
            }
            let event_times = self.sockets.values().flatten().map(|(time, _)| *time);
            let times = event_times.chain(self.engine.next_deadline());
            self.runtime
                .set_time(times.chain(self.runtime.find_next_timer()).fold(end, Instant::min));
        }
    }

    /// Advances the clock until a request arrives, and returns the milliseconds that this took.
    #[track_caller]
    pub(crate) fn wait_for_request(&mut self) -> u64 {
        let has_request = |elapsed_ms: &u64| {
            self.advance_ms(1.min(*elapsed_ms));
            !self.requests.is_empty()
        };
        (0..TIMEOUT_MS).find(has_request).expect("no request before the timeout")
    }

    fn get_elapsed_time(&self) -> Duration {
        self.runtime.get_time() - self.started_at
    }

    /// Returns whether it has flushed the engine.
    fn handle_due_inputs(&mut self) -> bool {
        let now = self.runtime.get_time();
        self.engine.handle_time(now);
        self.executor.poll_calls();
        for step in std::mem::take(&mut *self.runtime.steps.lock()) {
            self.engine.handle_step(step);
            self.has_input = true;
        }
        let events = self.sockets.iter_mut().filter_map(|(node, event)| {
            event.take_if(|(time, _)| *time <= now).map(|(_, event)| (*node, event))
        });
        for (node, event) in Vec::from_iter(events) {
            self.handle_socket_event(node, event);
        }
        let is_due = |engine: &Engine| engine.next_deadline().is_some_and(|time| time <= now);
        if !std::mem::take(&mut self.has_input) && !is_due(&self.engine) {
            return false;
        }
        self.engine.flush();
        assert!(!is_due(&self.engine), "a deadline that has passed causes a busy loop");
        while let Some(action) = self.engine.poll_action() {
            self.execute_action(action);
        }
        let first_cell_count = self.connections.range(..=NodeId(5)).count();
        let count_max = if self.has_connection_limit { 2 } else { 4 };
        assert!(
            first_cell_count <= count_max && self.connections.len() - first_cell_count <= count_max
        );
        true
    }

    fn handle_socket_event(&mut self, node: NodeId, event: SocketEvent) {
        self.has_input = true;
        match event {
            SocketEvent::Connected => self.engine.handle_connected(node),
            SocketEvent::Handshake => {
                self.connections.insert(node, Connection { sent_sizes: [0; _], watch: None });
                let (shares, gateways) = (self.shares.clone(), self.gateways.clone());
                self.engine
                    .handle_greeting(node, Greeting { shares, gateways, ..Greeting::default() });
                self.engine.handle_handshake(node);
            }
            SocketEvent::Failed(reason) => {
                self.execute_action(Action::Close(node));
                self.engine.handle_failure(node, reason);
            }
        }
    }

    /// Returns the end of the step that `success` completes.
    fn schedule_event(&self, node: NodeId, success: SocketEvent) -> Option<(Instant, SocketEvent)> {
        use NodeState::*;
        use SocketEvent::*;
        let round_trip = if get_zone(node) == "a" { Duration::ZERO } else { self.zone_round_trip };
        let state = self.states.get(node.0 as usize - 1).copied().unwrap_or(DropsPackets);
        let (delay, event) = match (state, success) {
            (DropsPackets, _) | (Paused, Handshake) => return None,
            (BacklogFull, _) if self.get_elapsed_time().as_millis() < 100 => return None,
            (RefusesConnections, _) => (round_trip, Failed("connection refused")),
            (FailsHandshakes, Handshake) => (round_trip, Failed("invalid certificate")),
            (Overloaded, Handshake) => (Duration::from_millis(300), Handshake),
            (HighLatency, event) => (Duration::from_secs(3), event),
            (_, event) => (round_trip, event),
        };
        Some((self.runtime.get_time() + delay, event))
    }

    fn execute_action(&mut self, action: Action) {
        match action {
            Action::Connect(node, _) => {
                self.connect_count += 1;
                let event = self.schedule_event(node, SocketEvent::Connected);
                assert!(self.sockets.insert(node, event).is_none(), "node {node} has two sockets");
            }
            Action::Handshake(node, header) => {
                self.handshake_headers.push((node, header));
                self.handshake_count += 1;
                let event = self.schedule_event(node, SocketEvent::Handshake);
                assert!(self.sockets.insert(node, event).is_some(), "node {node} has no socket");
            }
            Action::Send(node, payload) => {
                let connection =
                    self.connections.get_mut(&node).expect("a send needs a connection");
                let RequestFrame { id, request, schedule, .. } = decode(&payload).unwrap();
                if let Request::BeginCall(header) = request {
                    return self.call_headers.push((node, header));
                }
                if let Request::WatchMember(member) | Request::WatchMemberSpeed(member) = request {
                    return connection.watch = Some((id, member));
                }
                self.requests.push_back(Received {
                    node,
                    id,
                    request,
                    schedule: schedule.unwrap(),
                    elapsed_time: self.get_elapsed_time(),
                });
            }
            Action::Close(node) => {
                self.sockets.remove(&node);
                self.connections.remove(&node);
                self.requests.retain(|request| request.node != node);
            }
            Action::CheckDelivery(node) if self.is_tcp_acknowledged => {
                self.engine.handle_delivered(node)
            }
            Action::CheckDelivery(_) => {}
            Action::DiscoverManifest => self.discovery_count += 1,
        }
    }
}
