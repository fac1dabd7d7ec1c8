//! The cell under test. Nodes are numbered 1 to 5, which is also the succession of shard 0.

use std::time::Duration;

use freshledger_protocol::{
    Cell, Epoch, FormatVersion, Manifest, Member, NodeId, ShardId, SignedManifest, SigningKey,
    decode, encode,
};
use freshledger_wire::ReplicaState;

use super::host::{Disk, Host};
use crate::consensus::frame::{Frame, PeerMessage};
use crate::consensus::{Consensus, Startup, Tuning, format_record, is_learner_frame};
use crate::{RaftIndex, Time};

pub(super) const NODES: [u32; 5] = [1, 2, 3, 4, 5];
pub(super) const SHARD: ShardId = ShardId(0);
/// The one-way latency, and the resolution of the clock.
const STEP_MS: u64 = 5;
const START_UNIX_MS: u64 = 1_800_000_000_000;

/// What the network does with a message.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Route {
    Deliver,
    Drop,
    /// Keep it, under its original incarnation vector, until [`Cluster::release_delayed`].
    Delay,
}

type Router = Box<dyn Fn(u32, u32, &PeerMessage) -> Route>;

pub(super) struct Cluster {
    hosts: Vec<Host>,
    manifest: SignedManifest,
    tuning: Tuning,
    pub(super) now_ms: u64,
    /// The error of each node's wall clock.
    pub(super) clock_offsets_ms: [i64; 5],
    /// The time that both clocks of each node have lost.
    pub(super) clock_lags_ms: [u64; 5],
    start_count: u8,
    router: Router,
    in_flight: Vec<(u32, u32, Frame)>,
    delayed: Vec<(u32, u32, Frame)>,
    /// If set, each frame in `delayed` is released after this time.
    pub(super) delay_ms: Option<u64>,
    /// The release times of the first frames in `delayed`.
    release_times_ms: Vec<u64>,
    /// Nodes that act as an older program, whose frames announce `old_support`.
    pub(super) old_nodes: Vec<u32>,
    pub(super) old_support: FormatVersion,
    /// Every frame that was sent.
    pub(super) trace: Vec<Vec<u8>>,
}

pub(super) fn derive_key(node: u32) -> SigningKey {
    SigningKey::from_seed(&[node as u8; 32])
}

pub(super) fn build_member(node: u32) -> Member {
    Member {
        id: NodeId(node),
        public_key: derive_key(node).public_key(),
        zone: node.to_string(),
        address: format!("node{node}:1"),
        peer_address: format!("node{node}:2"),
    }
}

pub(super) fn build_manifest(shard_count: u8) -> Manifest {
    let shards = (0..shard_count).map(ShardId).collect();
    let cell = Cell {
        epoch: Epoch(1),
        shards,
        members: NODES.map(build_member).into(),
        replacements: Vec::new(),
    };
    let cluster_id = derive_key(0).public_key().to_cluster_id();
    Manifest::new(cluster_id, shard_count, 64, vec![cell])
}

impl Cluster {
    /// Returns formatted nodes that are not running.
    pub(super) fn format(shard_count: u8, tuning: Tuning) -> Self {
        let manifest = build_manifest(shard_count);
        let format_host = |node| {
            let mut disk = Disk::new(shard_count);
            let record = format_record(manifest.cluster_id, NodeId(node), FormatVersion::NEWEST);
            disk.records.push_back((1, record));
            Host::new(disk, None)
        };
        Self {
            hosts: NODES.map(format_host).into(),
            manifest: SignedManifest::new(manifest, &derive_key(0)),
            tuning,
            now_ms: 0,
            clock_offsets_ms: [0; 5],
            clock_lags_ms: [0; 5],
            start_count: 0,
            router: Box::new(|_, _, _| Route::Deliver),
            in_flight: Vec::new(),
            delayed: Vec::new(),
            delay_ms: None,
            release_times_ms: Vec::new(),
            old_nodes: Vec::new(),
            old_support: FormatVersion::V4,
            trace: Vec::new(),
        }
    }

    /// Returns a cell in which every replica is active.
    pub(super) fn start_with(shard_count: u8, tuning: Tuning) -> Self {
        let mut cluster = Self::format(shard_count, tuning);
        cluster.start_nodes(&NODES);
        cluster.wait_until_active(&NODES);
        cluster
    }

    /// Returns an active cell of one shard, which node 1 leads.
    pub(super) fn start() -> Self {
        let mut cluster = Self::start_with(1, Tuning::default());
        cluster.wait_until(|cluster| cluster.is_leader(1));
        cluster
    }

    pub(super) fn host(&self, node: u32) -> &Host {
        &self.hosts[node as usize - 1]
    }

    pub(super) fn host_mut(&mut self, node: u32) -> &mut Host {
        &mut self.hosts[node as usize - 1]
    }

    pub(super) fn driver(&self, node: u32) -> &Consensus {
        self.host(node).driver.as_ref().expect("the node is running")
    }

    pub(super) fn driver_mut(&mut self, node: u32) -> &mut Consensus {
        self.host_mut(node).driver.as_mut().expect("the node is running")
    }

    pub(super) fn build_startup(&self, node: u32) -> Startup {
        let Host { disk, mark, is_vouched, is_rolled_back, .. } = self.host(node);
        let mut wal = disk.replay_wal();
        if *is_rolled_back {
            wal.record_rollback();
        }
        let checkpoints = disk.checkpoints.iter().zip(0..);
        Startup {
            node: NodeId(node),
            signing_key: derive_key(node),
            root_key: derive_key(0).public_key(),
            manifest: self.manifest.clone(),
            tuning: self.tuning,
            seed: [self.start_count; 32],
            now: self.get_time(node),
            wal,
            next_wal_sequence: disk.records.back().map_or(1, |record| record.0 + 1),
            checkpoints: checkpoints
                .map(|(state, shard)| state.to_version(ShardId(shard)))
                .collect(),
            mark: *mark,
            cell_index: None,
            is_vouched: *is_vouched,
        }
    }

    pub(super) fn start_nodes(&mut self, nodes: &[u32]) {
        for &node in nodes {
            self.start_count += 1;
            let driver = Consensus::new(self.build_startup(node)).unwrap();
            let host = self.host_mut(node);
            (host.driver, host.machines) = (Some(driver), host.disk.checkpoints.clone());
        }
    }

    /// Ends the processes. Their disks and marks stay.
    pub(super) fn kill_nodes(&mut self, nodes: &[u32]) {
        for &node in nodes {
            let host = self.host_mut(node);
            *host = Host {
                is_rolled_back: host.is_rolled_back,
                ..Host::new(host.disk.clone(), host.mark)
            };
        }
    }

    /// Restarts `nodes` with vouchers.
    pub(super) fn vouch_for_nodes(&mut self, nodes: &[u32]) {
        self.kill_nodes(nodes);
        nodes.iter().for_each(|&node| self.host_mut(node).is_vouched = true);
        self.start_nodes(nodes);
    }

    /// Ends the processes and loses their marks.
    pub(super) fn cut_power(&mut self, nodes: &[u32]) {
        self.kill_nodes(nodes);
        nodes.iter().for_each(|&node| self.host_mut(node).mark = None);
    }

    pub(super) fn restart_with_disk(&mut self, node: u32, disk: Disk) {
        *self.host_mut(node) = Host::new(disk, None);
        self.start_nodes(&[node]);
    }

    pub(super) fn restart_wiped(&mut self, node: u32) {
        self.restart_with_disk(node, Disk::new(self.host(node).machines.len() as u8));
    }

    pub(super) fn set_router(
        &mut self,
        router: impl Fn(u32, u32, &PeerMessage) -> Route + 'static,
    ) {
        self.router = Box::new(router);
    }

    /// Delivers only the messages that `filter` accepts.
    pub(super) fn set_filter(&mut self, filter: impl Fn(u32, u32, &PeerMessage) -> bool + 'static) {
        self.set_router(move |from, to, message| match filter(from, to, message) {
            true => Route::Deliver,
            false => Route::Drop,
        });
    }

    /// Separates `nodes` from the others.
    pub(super) fn partition_network(&mut self, nodes: &'static [u32]) {
        self.set_filter(|from, to, _| nodes.contains(&from) == nodes.contains(&to));
    }

    pub(super) fn heal_network(&mut self) {
        self.partition_network(&[]);
    }

    pub(super) fn release_delayed(&mut self) {
        self.in_flight.append(&mut self.delayed);
    }

    pub(super) fn propose_command(&mut self, node: u32, command: &str) {
        self.driver_mut(node).propose(SHARD, command.into());
    }

    /// Proposes `command` through `node` until that node has applied it.
    pub(super) fn commit_command(&mut self, node: u32, command: &str) {
        for _ in 0..200 {
            self.propose_command(node, command);
            self.run_for_ms(6 * STEP_MS);
            if self.has_applied(node, command) {
                return;
            }
        }
        panic!("node {node} did not apply {command:?}");
    }

    pub(super) fn has_applied(&self, node: u32, command: &str) -> bool {
        self.host(node).machines[0].commands.contains(&command.into())
    }

    pub(super) fn is_leader(&self, node: u32) -> bool {
        self.driver(node).leader(SHARD) == Some(NodeId(node))
    }

    /// Returns the state of the node's least advanced replica.
    pub(super) fn get_state(&self, node: u32) -> ReplicaState {
        self.driver(node).status().replicas.iter().map(|replica| replica.state).min().unwrap()
    }

    pub(super) fn get_term(&self, node: u32) -> u64 {
        self.driver(node).status().replicas[0].term
    }

    #[track_caller]
    pub(super) fn wait_until_active(&mut self, nodes: &[u32]) {
        self.wait_until(|cluster| {
            nodes.iter().all(|&node| cluster.get_state(node) == ReplicaState::Active)
        });
    }

    /// Runs until `condition` holds, and returns the elapsed virtual milliseconds.
    #[track_caller]
    pub(super) fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) -> u64 {
        let start_ms = self.now_ms;
        while !condition(self) {
            assert!(self.now_ms < start_ms + 10_000, "the condition did not hold within 10 s");
            self.run_for_ms(STEP_MS);
        }
        self.now_ms - start_ms
    }

    pub(super) fn run_for_ms(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms.div_ceil(STEP_MS) {
            if let Some(delay_ms) = self.delay_ms {
                self.release_times_ms.resize(self.delayed.len(), self.now_ms + delay_ms);
                let count = self.release_times_ms.extract_if(.., |ms| *ms <= self.now_ms).count();
                self.in_flight.extend(self.delayed.drain(..count));
            }
            self.now_ms += STEP_MS;
            let mut arrivals = std::mem::take(&mut self.in_flight);
            for node in NODES {
                if !self.host(node).is_paused {
                    self.step_node(
                        node,
                        arrivals.extract_if(.., |frame| frame.1 == node).collect(),
                    );
                }
            }
            self.in_flight.splice(0..0, arrivals);
        }
    }

    fn step_node(&mut self, node: u32, arrivals: Vec<(u32, u32, Frame)>) {
        let now = self.get_time(node);
        self.host_mut(node).wal_bandwidth.add_credit(STEP_MS);
        self.host_mut(node).apply_bandwidth.add_credit(STEP_MS);
        let Some(driver) = &mut self.host_mut(node).driver else { return };
        driver.handle_time(now);
        for (from, _, frame) in arrivals {
            driver.handle_peer_frame(NodeId(from), &encode(&frame)).unwrap();
        }
        for (shard, from, index_min) in std::mem::take(&mut self.host_mut(node).fetches) {
            let machine = self.host(from.0).machines[shard.index()].clone();
            if machine.position.index < RaftIndex(index_min) {
                self.driver_mut(node).handle_snapshot_failed(shard);
                continue;
            }
            self.driver_mut(node).handle_snapshot_installed(&machine.to_version(shard));
            self.host_mut(node).disk.checkpoints[shard.index()] = machine.clone();
            self.host_mut(node).machines[shard.index()] = machine;
        }
        for (to, bytes) in self.host_mut(node).run_until_idle() {
            if is_learner_frame(&bytes) {
                self.deliver_root_frame(node, to.0, &bytes);
                continue;
            }
            self.route_frame(node, to.0, decode(&bytes).unwrap());
            self.trace.push(bytes);
        }
    }

    /// An exchange of log roots has no latency, and is routed like a ping.
    fn deliver_root_frame(&mut self, from: u32, to: u32, bytes: &[u8]) {
        let route = (self.router)(from, to, &PeerMessage::Ping { tick: 0 });
        let is_delivered = route == Route::Deliver && !self.host(to).is_paused;
        if let Some(driver) = self.host_mut(to).driver.as_mut().filter(|_| is_delivered) {
            driver.handle_root_frame(NodeId(from), bytes).unwrap();
        }
    }

    fn route_frame(&mut self, from: u32, to: u32, mut frame: Frame) {
        if let Some(stamp) = &mut frame.versions
            && [from, to].iter().any(|node| self.old_nodes.contains(node))
        {
            // Release 0.3.0 announces version 4, but accepts only version 3.
            let accepted = Some(self.old_support).filter(|it| *it > FormatVersion::V4);
            if stamp.active > accepted.unwrap_or(FormatVersion::V3) {
                return;
            }
            if self.old_nodes.contains(&from) {
                stamp.supported = self.old_support;
            }
        }
        let queues = [(Route::Deliver, &mut self.in_flight), (Route::Delay, &mut self.delayed)];
        for (route, queue) in queues {
            let is_routed = |message: &PeerMessage| (self.router)(from, to, message) == route;
            let mut part = frame.clone();
            part.messages.retain(is_routed);
            // A frame with only a vector replies to a recovery request, and is routed like one.
            let is_vector =
                frame.messages.is_empty() && is_routed(&PeerMessage::RecoveryRequest([0; 16]));
            if is_vector || !part.messages.is_empty() {
                queue.push((from, to, part));
            }
        }
    }

    pub(super) fn get_true_unix_ms(&self) -> u64 {
        START_UNIX_MS + self.now_ms
    }

    pub(super) fn get_time(&self, node: u32) -> Time {
        let offset_ms = self.clock_offsets_ms[node as usize - 1];
        let lag_ms = self.clock_lags_ms[node as usize - 1];
        let unix_ms = self.get_true_unix_ms().saturating_add_signed(offset_ms) - lag_ms;
        Time { monotonic: Duration::from_millis(self.now_ms - lag_ms), unix_ms }
    }
}
