//! The thread that runs the production [`Node`], and its connections to peers.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use freshledger_protocol::{NodeId, ShardMask, Signed};
use freshledger_replica::consensus::{Startup, Tuning};
use freshledger_replica::{Node, Output, RequestHandle, Time};
use freshledger_service::Completion;
use rand::RngExt;

use super::events::{CoreInput, NodeMachine, Timer};
use super::storage::Storage;
use crate::deployment::{Deployment, ShardState, derive_key, get_machine_index};
use crate::machine::{ConnectionId, Message, SocketEvent, Wakeup, to_instant};
use crate::{Counter, costs};

/// These two are the server's.
const INPUT_BATCH_MAX: usize = 1_024;
const RECONNECT_DELAY: Duration = Duration::from_millis(50);
const START_UNIX_MS: u64 = 1_800_000_000_000;

fn read_clock(machine: &NodeMachine) -> Time {
    Time { monotonic: machine.now, unix_ms: START_UNIX_MS + machine.now.as_millis() as u64 }
}

#[derive(Default)]
struct PeerLink {
    connection: Option<ConnectionId>,
    reconnect_at: Duration,
}

pub(super) struct CoreThread {
    pub(super) node: Node,
    inputs: VecDeque<CoreInput>,
    links: BTreeMap<NodeId, PeerLink>,
    /// For each request, its unanswered shards and its connection.
    requests: BTreeMap<RequestHandle, (ShardMask, ConnectionId)>,
    /// The outputs for sessions, which the owner drains.
    pub(super) completions: Vec<(ConnectionId, Completion)>,
    silent_peers: Vec<NodeId>,
    wakeup: Wakeup,
    busy_until: Duration,
    batch_time: Duration,
}

impl CoreThread {
    pub(super) fn start(
        machine: &mut NodeMachine,
        deployment: &Deployment,
        id: NodeId,
        storage: &Storage,
    ) -> Self {
        let startup = Startup {
            node: id,
            signing_key: derive_key(id),
            root_key: *deployment.manifest.root_key(),
            manifest: deployment.manifest.signed().clone(),
            tuning: Tuning {
                host_node_count: machine.config.count_server_nodes(),
                ..Tuning::default()
            },
            seed: machine.rng.random(),
            now: read_clock(machine),
            wal: storage.replay_wal(),
            next_wal_sequence: storage.get_synced_sequence() + 1,
            checkpoints: storage.shards.values().map(ShardState::get_version).collect(),
            mark: storage.mark,
            cell_index: None,
            is_vouched: false,
        };
        let list = Signed::new(deployment.learners.clone(), &derive_key(NodeId(0)));
        let node = match deployment.learners.find_learner(id) {
            Some(learner) => {
                let startup = Startup { cell_index: Some(learner.cell), ..startup.with_key(()) };
                Node::new_learner(startup, learner.zone.clone(), Default::default())
            }
            None => Node::new(startup, Default::default()),
        };
        let mut node = node.expect("the storage belongs to this node");
        if !deployment.learners.learners.is_empty() {
            node.handle_learner_list(list).expect("the root key signed the list");
        }
        let mut thread = Self {
            node,
            inputs: VecDeque::new(),
            links: BTreeMap::new(),
            requests: BTreeMap::new(),
            completions: Vec::new(),
            silent_peers: Vec::new(),
            wakeup: Wakeup::default(),
            busy_until: machine.now,
            batch_time: machine.now,
        };
        thread.schedule_batch(machine, machine.now);
        thread
    }

    fn schedule_batch(&mut self, machine: &mut NodeMachine, time: Duration) {
        let time = time.max(self.busy_until).max(self.batch_time);
        machine.schedule_wakeup(&mut self.wakeup, time, Timer::RunCore);
    }

    pub(super) fn queue_input(&mut self, machine: &mut NodeMachine, input: CoreInput) {
        self.inputs.push_back(input);
        self.schedule_batch(machine, machine.now + costs::THREAD_WAKEUP);
    }

    pub(super) fn handle_socket_event(
        &mut self,
        machine: &mut NodeMachine,
        connection: ConnectionId,
        event: SocketEvent,
    ) {
        match event {
            SocketEvent::Received(Message::Frame { payload, .. }) => {
                self.queue_input(
                    machine,
                    CoreInput::PeerFrame(NodeId(connection.initiator + 1), payload),
                );
            }
            SocketEvent::Closed => {
                let mut links = self.links.iter_mut();
                if let Some((&peer, link)) =
                    links.find(|(_, link)| link.connection == Some(connection))
                {
                    *link =
                        PeerLink { connection: None, reconnect_at: machine.now + RECONNECT_DELAY };
                    self.queue_input(machine, CoreInput::PeerDisconnected(peer));
                }
            }
            SocketEvent::Received(_) | SocketEvent::Writable => {}
        }
    }

    pub(super) fn run_batch(&mut self, machine: &mut NodeMachine, storage: &mut Storage) {
        if !self.wakeup.take_due(machine.now) {
            return;
        }
        self.busy_until = machine.now + machine.config.get_costs().wakeup_cpu_time;
        let (before, mut outputs) = (self.node.metrics(), Vec::new());
        self.node.handle_time(read_clock(machine));
        for _ in 0..INPUT_BATCH_MAX {
            let Some(input) = self.inputs.pop_front() else { break };
            self.handle_input(machine, input);
        }
        self.node.flush(&mut outputs);
        outputs.into_iter().for_each(|output| self.execute_output(machine, storage, output));

        let after = self.node.metrics();
        if machine.now >= machine.config.warmup {
            machine.recording.add_peer_traffic(&before.consensus.traffic, &after.consensus.traffic);
        }
        let (old, new) = (before.certification, after.certification);
        let statement_count = after.consensus.statement_count - before.consensus.statement_count;
        let signature_count = new.signature_count - old.signature_count + statement_count;
        self.busy_until += costs::SIGNING * signature_count as u32;
        machine.preempt_sessions(self.busy_until - machine.now);
        machine.add_count(Counter::CoreTime, (self.busy_until - machine.now).as_nanos() as u64);
        machine.add_count(Counter::Rounds, new.round_count - old.round_count);
        machine.add_count(
            Counter::Elections,
            after.consensus.election_count - before.consensus.election_count,
        );
        machine.add_count(
            Counter::Transfers,
            after.consensus.transfer_count - before.consensus.transfer_count,
        );
        if self.inputs.is_empty() {
            self.batch_time = self.node.get_batch_time();
        }
        let next_time =
            if self.inputs.is_empty() { self.node.next_deadline() } else { machine.now };
        self.schedule_batch(machine, next_time.max(machine.now + costs::THREAD_WAKEUP));
    }

    /// Returns the silent peers if they have changed. A queued input may be a frame from one.
    pub(super) fn poll_silent_peers(&mut self) -> Option<&[NodeId]> {
        if !self.inputs.is_empty()
            || self.node.list_silent_peers().eq(self.silent_peers.iter().copied())
        {
            return None;
        }
        self.silent_peers = self.node.list_silent_peers().collect();
        Some(&self.silent_peers)
    }

    fn handle_input(&mut self, machine: &NodeMachine, input: CoreInput) {
        match input {
            CoreInput::PeerFrame(peer, frame) => {
                self.busy_until += costs::FRAME;
                self.node.handle_peer_frame(peer, &frame).expect("a peer's frame is well formed");
            }
            CoreInput::PeerDisconnected(peer) => self.node.handle_peer_disconnected(peer),
            CoreInput::WalSynced(sequence) => self.node.handle_wal_synced(sequence),
            CoreInput::Applied(entry) => self.node.handle_applied(entry),
            CoreInput::Request(handle, request, connection) => {
                self.busy_until += costs::CORE_REQUEST * machine.config.scale;
                self.requests.insert(handle, (request.shards, connection));
                self.node.handle_request(handle, request);
            }
            CoreInput::Cancel(handle) => {
                self.requests.remove(&handle);
                self.node.cancel_request(handle);
            }
        }
    }

    fn execute_output(&mut self, machine: &mut NodeMachine, storage: &mut Storage, output: Output) {
        match output {
            Output::Send { to, frame } => self.send_frame(machine, to, frame),
            Output::Persist { record, mark, .. } => storage.append_record(machine, record, mark),
            Output::Apply { shard, entries } => storage.queue_entries(machine, shard, entries),
            Output::TruncateWal { .. } | Output::StoreManifest(_) | Output::StoreLearners(_) => {}
            Output::FetchSnapshot { shard, .. } => {
                panic!("shard {shard} needs a snapshot, which is not modeled; shorten the fault")
            }
            Output::Certified(certified) => {
                let shards = certified.versions.iter().map(|version| version.head.shard).collect();
                self.complete_shards(
                    certified.handle,
                    shards,
                    Completion::Certified(certified, to_instant(machine.now)),
                );
            }
            Output::Refused { handle, shards, refusal } => {
                self.complete_shards(handle, shards, Completion::Refused(handle, shards, refusal));
            }
        }
    }

    fn send_frame(&mut self, machine: &mut NodeMachine, peer: NodeId, frame: Vec<u8>) {
        let link = self.links.entry(peer).or_default();
        if machine.now >= link.reconnect_at {
            let open_connection = || machine.open_connection(get_machine_index(peer), None);
            let connection = *link.connection.get_or_insert_with(open_connection);
            machine.queue_message(connection, Message::from_payload(frame));
            machine.flush_socket(connection);
            self.busy_until += costs::FRAME;
        }
    }

    fn complete_shards(
        &mut self,
        handle: RequestHandle,
        shards: ShardMask,
        completion: Completion,
    ) {
        let Some((unanswered, connection)) = self.requests.get_mut(&handle) else { return };
        self.completions.push((*connection, completion));
        *unanswered = *unanswered - shards;
        if unanswered.is_empty() {
            self.requests.remove(&handle);
        }
    }
}
