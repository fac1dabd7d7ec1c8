//! Draws random faults, each with the fault that ends it.

use std::time::Duration;

use freshledger_protocol::ShardId;
use freshledger_wire::ReplicaState;
use rand::RngExt;
use rand::seq::SliceRandom;

use crate::event::Event;
use crate::random::Random;
use crate::{CrashKind, DiskFault, Fault, LinkState, StorageStep, World};

/// About five election timeouts.
const FAULT_DURATION_MAX: Duration = Duration::from_millis(1_600);

type Generator = fn(&mut World, u32);

/// Each schedules one kind of fault around the given node.
const GENERATORS: [Generator; 12] = [
    World::schedule_crash,
    World::schedule_crash_at_step,
    World::schedule_group_crash,
    World::schedule_disk_fault,
    World::schedule_disk_fault,
    World::schedule_partition,
    World::schedule_link_faults,
    World::schedule_pause,
    World::schedule_slowdown,
    World::schedule_clock_fault,
    World::schedule_clock_skew,
    World::schedule_minor_fault,
];

/// The kinds of fault in one run. Each run omits some kinds and repeats others, because a defect
/// that needs several faults of one kind is rarely reached when all kinds compete.
pub(crate) struct FaultGenerator(Vec<Generator>);

impl FaultGenerator {
    pub(crate) fn new(random: &mut Random) -> Self {
        Self((0..random.random_range(2..=10)).map(|_| random.choose_from(&GENERATORS)).collect())
    }

    pub(crate) fn schedule_fault(&self, world: &mut World) {
        let node = world.choose_node();
        world.environment.random.choose_from(&self.0)(world, node);
    }
}

impl World {
    fn random(&mut self) -> &mut Random {
        &mut self.environment.random
    }

    /// Prefers leaders and recovering nodes, whose failure is the hardest to handle.
    fn choose_node(&mut self) -> u32 {
        let (nodes, preference) = (self.shuffle_nodes(), self.random().random_range(0..4));
        let is_preferred = |node: &&u32| {
            self.get_status(**node).is_some_and(|status| {
                status.replicas.iter().any(|replica| match preference {
                    0 => replica.leader == Some(status.node),
                    1 => replica.state != ReplicaState::Active,
                    _ => false,
                })
            })
        };
        *nodes.iter().find(is_preferred).unwrap_or(&nodes[0])
    }

    pub(crate) fn shuffle_nodes(&mut self) -> Vec<u32> {
        let mut nodes = self.list_nodes();
        nodes.shuffle(&mut **self.random());
        nodes
    }

    /// Splits the nodes into `count` that include `node`, and the rest.
    fn split_nodes(&mut self, node: u32, count: usize) -> (Vec<u32>, Vec<u32>) {
        let mut group = self.shuffle_nodes();
        group.sort_by_key(|member| *member != node);
        let others = group.split_off(count);
        (group, others)
    }

    fn choose_shard(&mut self) -> ShardId {
        let shard_count = self.environment.config.shard_count;
        ShardId(self.random().random_range(0..shard_count))
    }

    fn choose_crash_kind(&mut self) -> CrashKind {
        self.random().choose_from(&[CrashKind::Kill, CrashKind::PowerLoss])
    }

    /// Half of all faults last long enough for an election; the others last any time.
    fn draw_fault_duration(&mut self) -> Duration {
        if self.random().random() {
            self.random().add_jitter(FAULT_DURATION_MAX / 3)
        } else {
            self.random().draw_duration(FAULT_DURATION_MAX)
        }
    }

    fn schedule_start(&mut self, fault: Fault) {
        self.environment.schedule_event(Duration::ZERO, Event::Fault(fault));
    }

    fn schedule_interval(&mut self, start: Fault, end: Fault) {
        self.schedule_start(start);
        let duration = self.draw_fault_duration();
        self.environment.schedule_event(duration, Event::Fault(end));
    }

    fn schedule_crash(&mut self, node: u32) {
        let kind = self.choose_crash_kind();
        self.schedule_interval(Fault::Crash(node, kind), Fault::Start(node));
    }

    fn schedule_crash_at_step(&mut self, node: u32) {
        let (kind, step) = (self.choose_crash_kind(), self.random().choose_from(&StorageStep::ALL));
        self.schedule_start(Fault::CrashAtStep(node, kind, step));
    }

    fn schedule_group_crash(&mut self, node: u32) {
        let (kind, count) = (self.choose_crash_kind(), self.random().choose_from(&[2, 3, 5, 5]));
        for member in self.split_nodes(node, count).0 {
            self.schedule_interval(Fault::Crash(member, kind), Fault::Start(member));
        }
    }

    fn schedule_disk_fault(&mut self, node: u32) {
        let count = self.random().choose_from(&[1, 1, 2]);
        let (group, others) = self.split_nodes(node, count);
        for member in group {
            let (shard, record_count) = (self.choose_shard(), self.random().random_range(1..6));
            let fault = self.random().choose_from(&[
                DiskFault::Wipe,
                DiskFault::Wipe,
                DiskFault::RollBack,
                DiskFault::RollBack,
                DiskFault::RollBack,
                DiskFault::RollBackWal,
                DiskFault::RollBackCheckpoint(shard),
                DiskFault::TruncateWal(record_count),
                DiskFault::CorruptWal,
                DiskFault::CorruptCheckpoint(shard),
            ]);
            let kind = self.choose_crash_kind();
            self.schedule_start(Fault::Crash(member, kind));
            self.schedule_interval(Fault::DamageDisk(member, fault), Fault::Start(member));
        }
        self.schedule_start(Fault::BackUpDisk(others[0]));
    }

    /// Separates a minority from the rest, in one direction or in both.
    fn schedule_partition(&mut self, node: u32) {
        let count = self.random().choose_from(&[1, 2, 2]);
        let (group, others) = self.split_nodes(node, count);
        let state = self.random().choose_from(&[LinkState::Cut, LinkState::Cut, LinkState::Held]);
        let (duration, open_direction) =
            (self.draw_fault_duration(), self.random().random_range(0..5));
        for (direction, (from, to)) in
            [(&group, &others), (&others, &group)].into_iter().enumerate()
        {
            if direction != open_direction {
                self.schedule_start(Fault::SetLinks(from.clone(), to.clone(), state));
                let end = Fault::SetLinks(from.clone(), to.clone(), LinkState::Open);
                self.environment.schedule_event(duration * 2, Event::Fault(end));
            }
        }
    }

    /// Cuts or holds single directions of links, so that reachability is not transitive.
    fn schedule_link_faults(&mut self, _: u32) {
        for _ in 0..self.random().random_range(1..12) {
            let nodes = self.shuffle_nodes();
            let build_fault = |state| Fault::SetLinks(vec![nodes[0]], vec![nodes[1]], state);
            let state = self.random().choose_from(&[LinkState::Cut, LinkState::Held]);
            self.schedule_interval(build_fault(state), build_fault(LinkState::Open));
        }
    }

    fn schedule_pause(&mut self, node: u32) {
        self.schedule_interval(Fault::Pause(node), Fault::Resume(node));
    }

    fn schedule_slowdown(&mut self, node: u32) {
        let build_fault =
            if self.random().random() { Fault::DelaySyncs } else { Fault::DelayApplies };
        let delay = self.draw_fault_duration();
        self.schedule_interval(build_fault(node, delay), build_fault(node, Duration::ZERO));
    }

    fn schedule_clock_fault(&mut self, node: u32) {
        let jump = self.random().draw_duration(Duration::from_secs(86_400));
        let (unix_ms, rate) =
            (self.random().random_range(0..1 << 42), self.random().random_range(1..8));
        self.schedule_start(Fault::JumpClock(node, jump, unix_ms));
        self.schedule_interval(Fault::SetClockRate(node, rate), Fault::SetClockRate(node, 1));
    }

    /// Offsets one clock or two, within the bound or beyond it.
    fn schedule_clock_skew(&mut self, node: u32) {
        let count = self.random().choose_from(&[1, 1, 2]);
        for member in self.split_nodes(node, count).0 {
            let offset_ms_max = self.random().choose_from(&[125, 250, 1_000, 5_000]);
            let offset_ms = self.random().random_range(-offset_ms_max..=offset_ms_max);
            let [start, end] = [offset_ms, 0].map(|it| Fault::SetClockOffset(member, it));
            self.schedule_interval(start, end);
        }
    }

    fn schedule_minor_fault(&mut self, node: u32) {
        let client = self.environment.random.random_range(0..self.clients.len());
        let (peer, shard) = (self.split_nodes(node, 1).1[0], self.choose_shard());
        match self.random().random_range(0..4) {
            0 => self.schedule_start(Fault::ResetConnection(peer, node)),
            1 => self.schedule_interval(Fault::BackUpClient(client), Fault::RestoreClient(client)),
            2 => self.schedule_start(Fault::ResetClientConnections(node)),
            _ => self.schedule_start(Fault::FailStateReads(node, shard)),
        }
    }
}
