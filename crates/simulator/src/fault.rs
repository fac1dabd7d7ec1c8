//! The faults that can be injected into a world. Nodes are named by their numeric ids.

use std::time::Duration;

use freshledger_protocol::{ShardId, ShardMask};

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

/// What one direction of a peer link does with the frames sent on it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum LinkState {
    /// Delivers them.
    #[default]
    Open,
    /// Drops them.
    Cut,
    /// Queues them until the link is opened.
    Held,
}

/// How a coordinator deviates from the protocol. Its proposals hold true heads that may be stale.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CoordinatorFault {
    /// It proposes old heads, and names itself and two reachable peers as a closed quorum.
    RolledBack {
        /// The largest size that it proposes.
        size: u64,
    },
    /// It proposes several times in a round, with random shards, sizes and closed quorums. It also
    /// forges its greetings, hints and follow-up proofs.
    Lying,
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
    /// The process hands over its leaderships, and announces that it will stop.
    BeginShutdown(u32),
    /// Suspends a process while its clock runs on.
    Pause(u32),
    /// Suspends a process and stops both of its clocks, like a virtual machine. They then stay behind.
    PauseWithClocks(u32),
    /// Resumes a paused process.
    Resume(u32),
    /// Suspends a running node's host and starts the node on an empty second host, with the same
    /// key, unless two other disks are bad. A repeat suspends that host and resumes the other.
    SwitchHost(u32),
    /// Makes a running process coordinate an additional, faulty round for each request.
    SetCoordinatorFault(u32, Option<CoordinatorFault>),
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
    /// Closes all of a running node's client connections.
    ResetClientConnections(u32),
    /// Sets the additional duration of a node's WAL syncs.
    DelaySyncs(u32, Duration),
    /// Sets the additional delay of a node's applies.
    DelayApplies(u32, Duration),
    /// Advances a node's monotonic clock, and sets its wall clock to this Unix time in milliseconds.
    JumpClock(u32, Duration, u64),
    /// Steps a node's wall clock to this many milliseconds after the true time, and not below zero.
    SetClockOffset(u32, i64),
    /// Makes a node's monotonic clock run this many times faster than true time.
    SetClockRate(u32, u32),
    /// Delays the parts for these shards of the requests of the client with this index, as if they
    /// were in a slow cell. An empty mask releases them.
    HoldRequests(usize, ShardMask),
    /// Holds the requests of this node's gateway for these shards, and releases those for all others.
    HoldGatewayRequests(u32, ShardMask),
    /// Copies the heads of the client with this index.
    BackUpClient(usize),
    /// Restarts that client from its backup, abandoning its calls.
    RestoreClient(usize),
}

/// One way in which a gateway lies.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum GatewayForgery {
    /// It answers with the round, the heads and the proofs of an earlier part.
    ReplayedPart,
    /// It proves the call's nonce, and sends the heads and the proofs of an earlier part.
    CachedHeads,
    /// It sends the proofs of an earlier part with the heads of this one.
    MixedRounds,
    /// It omits one shard's reads, and still calls the items decided.
    OmittedReads,
    /// It does not repeat an early read, and calls the item decided.
    HiddenRace,
    /// It does that too, and presents the round's own certificates as anchors.
    LateAnchors,
}
