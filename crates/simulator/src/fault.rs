//! The faults that can be injected into a world. Nodes are named by their numeric ids.

use std::time::Duration;

use freshledger_protocol::{NodeId, ShardId};

use crate::host::{HostEvent, Hosts};
use crate::{Counter, LinkState, Violation, World};

/// The fault model tolerates this many bad disks at a time.
pub(crate) const BAD_DISK_COUNT_MAX: usize = 2;

/// How a process ends. Either way, any suffix of its unsynced WAL records is lost.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CrashKind {
    /// `kill -9`: the runtime mark survives, and peers see their connections close.
    Kill,
    /// The runtime mark is lost, and peers notice nothing.
    PowerLoss,
}

/// A point between two storage operations, or between one and its report to the node.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StorageStep {
    /// WAL records are written and not synced.
    WalWritten,
    /// They are synced, and the runtime mark does not cover them yet.
    WalSynced,
    /// The runtime mark covers them.
    MarkStored,
    /// Old WAL records are removed.
    WalTruncated,
    /// An entry is applied.
    EntryApplied,
    /// A checkpoint is durable.
    CheckpointSaved,
    /// A peer's snapshot is durable.
    SnapshotSaved,
    /// One frame of a flush is sent, and the others are not.
    FrameSent,
}

impl StorageStep {
    /// Every step.
    pub const ALL: [Self; 8] = [
        Self::WalWritten,
        Self::WalSynced,
        Self::MarkStored,
        Self::WalTruncated,
        Self::EntryApplied,
        Self::CheckpointSaved,
        Self::SnapshotSaved,
        Self::FrameSent,
    ];
}

/// Damage to a disk. The disk counts as bad until all of the node's replicas are active again.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DiskFault {
    /// The disk is empty.
    Wipe,
    /// The disk is replaced by its last backup, or by its freshly formatted state.
    RollBack,
    /// Only the WAL is replaced by the backup's.
    RollBackWal,
    /// Only one shard's checkpoint is replaced by the backup's.
    RollBackCheckpoint(ShardId),
    /// The WAL loses this many synced records from its end.
    TruncateWal(usize),
    /// The WAL fails its checksums and is discarded.
    CorruptWal,
    /// One shard's checkpoint fails its checksums and is discarded.
    CorruptCheckpoint(ShardId),
}

/// A fault, or the end of one. It has no effect where it does not apply, such as on a stopped node.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Fault {
    /// Ends a node's process now.
    Crash(u32, CrashKind),
    /// Ends a node's process at its next such step, even after a restart. It restarts soon after.
    CrashAtStep(u32, CrashKind, StorageStep),
    /// Starts a stopped node.
    Start(u32),
    /// Suspends a process while its clock runs on.
    Pause(u32),
    /// Resumes a paused process.
    Resume(u32),
    /// Suspends an idle node's host and starts the node on an empty second host, with the same key.
    /// A repeat suspends the second host and resumes the first one's process.
    SwitchHost(u32),
    /// Copies a node's disk for a later rollback.
    BackUpDisk(u32),
    /// Kills a node and damages its disk, unless two other disks are bad.
    DamageDisk(u32, DiskFault),
    /// Makes a shard's state unreadable in a running process, so that it needs a snapshot. The disk
    /// counts as bad until then.
    FailStateReads(u32, ShardId),
    /// Flips a bit in every log root that the running process computes from now on.
    CorruptLogRoots(u32),
    /// Sets the links from each of the first nodes to each of the second.
    SetLinks(Vec<u32>, Vec<u32>, LinkState),
    /// Tells the first node that its connection to the second has closed.
    ResetConnection(u32, u32),
    /// Sets the additional duration of a node's WAL syncs.
    DelaySyncs(u32, Duration),
    /// Sets the additional delay of a node's applies.
    DelayApplies(u32, Duration),
    /// Advances a node's monotonic clock, and sets its wall clock to this Unix time in milliseconds.
    JumpClock(u32, Duration, u64),
    /// Makes a node's monotonic clock run this many times faster than true time.
    SetClockRate(u32, u32),
    /// Copies the heads of the client with this index.
    BackUpClient(usize),
    /// Restarts that client from its backup, abandoning its calls.
    RestoreClient(usize),
}

fn may_damage_disk(hosts: &Hosts, node: u32) -> bool {
    let others = hosts.iter().filter(|host| host.machine.node != NodeId(node));
    others.filter(|host| host.machine.is_disk_bad).count() < BAD_DISK_COUNT_MAX
}

impl World {
    /// Injects `fault` now.
    pub fn inject_fault(&mut self, fault: Fault) -> Result<(), Violation> {
        let Self { environment, hosts, clients } = self;
        environment.trace_line(format_args!("{fault:?}"));
        environment.increment_counter(Counter::Fault);
        match fault {
            Fault::Crash(node, kind) => hosts[node].crash_process(environment, kind),
            Fault::CrashAtStep(node, kind, step) => {
                hosts[node].machine.crash_trigger = Some((step, kind));
            }
            Fault::Start(node) => hosts[node].start_process(environment)?,
            Fault::Pause(node) => hosts[node].pause_process(),
            Fault::Resume(node) => hosts[node].resume_process(environment),
            Fault::SwitchHost(node) => hosts[node].switch_host(environment)?,
            Fault::BackUpDisk(node) => hosts[node].back_up_disk(),
            Fault::DamageDisk(node, fault) => {
                if may_damage_disk(hosts, node) {
                    hosts[node].damage_disk(environment, fault);
                    if hosts.iter().filter(|host| host.machine.is_disk_bad).count() > 1 {
                        environment.increment_counter(Counter::SecondBadDisk);
                    }
                }
            }
            Fault::FailStateReads(node, shard) => {
                if may_damage_disk(hosts, node) && hosts[node].is_running() {
                    hosts[node].machine.is_disk_bad = true;
                    hosts[node].handle_event(environment, HostEvent::StateUnreadable(shard))?;
                }
            }
            Fault::CorruptLogRoots(node) => {
                hosts[node].handle_event(environment, HostEvent::LogRootsCorrupted)?;
            }
            Fault::SetLinks(senders, receivers, state) => {
                for from in senders {
                    for to in &receivers {
                        environment.set_link_state(NodeId(from), NodeId(*to), state);
                    }
                }
            }
            Fault::ResetConnection(node, peer) => {
                hosts[node].handle_event(environment, HostEvent::PeerDisconnected(NodeId(peer)))?;
            }
            Fault::DelaySyncs(node, delay) => hosts[node].machine.extra_sync_delay = delay,
            Fault::DelayApplies(node, delay) => hosts[node].machine.extra_apply_delay = delay,
            Fault::JumpClock(node, jump, unix_ms) => {
                hosts[node].machine.clock.jump_forward(environment.now, jump, unix_ms);
            }
            Fault::SetClockRate(node, rate) => {
                hosts[node].machine.clock.set_rate(environment.now, rate);
            }
            Fault::BackUpClient(client) => clients[client].back_up_heads(),
            Fault::RestoreClient(client) => clients[client].restore_backup(environment),
        }
        Ok(())
    }

    /// Opens the links inside each of `groups`, and cuts all others.
    pub fn partition_network(&mut self, groups: &[&[u32]]) -> Result<(), Violation> {
        self.inject_fault(Fault::SetLinks(self.list_nodes(), self.list_nodes(), LinkState::Cut))?;
        groups.iter().try_for_each(|group| {
            self.inject_fault(Fault::SetLinks(group.to_vec(), group.to_vec(), LinkState::Open))
        })
    }

    /// Ends every fault, scheduled and background ones included, and starts every stopped node.
    pub fn heal_faults(&mut self) -> Result<(), Violation> {
        self.environment.cancel_scheduled_faults();
        self.environment.config.disable_faults();
        self.environment.end_frame_delays();
        self.inject_fault(Fault::SetLinks(self.list_nodes(), self.list_nodes(), LinkState::Open))?;
        for node in self.list_nodes() {
            let host = &mut self.hosts[node];
            host.machine.clear_faults(self.environment.now);
            host.resume_process(&mut self.environment);
            host.start_process(&mut self.environment)?;
        }
        Ok(())
    }
}
