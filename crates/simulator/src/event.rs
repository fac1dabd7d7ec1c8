//! The events that the environment schedules for hosts and clients, and their payloads.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshledger_protocol::wire::{RequestFrame, ResponseFrame};
use freshledger_protocol::{NodeId, ShardId};
use freshledger_replica::ShardVersion;
use freshledger_verifier::TrustedManifest;

use crate::Fault;

pub(crate) enum Event {
    Host(NodeId, HostEvent),
    Client(usize, ClientEvent),
    Fault(Fault),
}

pub(crate) enum HostEvent {
    Frame {
        from: NodeId,
        frame: Vec<u8>,
        sent_at: Duration,
    },
    PeerDisconnected(NodeId),
    Request {
        client: usize,
        frame: RequestFrame,
    },
    ClientDisconnected(usize),
    StateUnreadable(ShardId),
    LogRootsCorrupted,
    /// The operator installs a manifest.
    Manifest(TrustedManifest),
    /// The process `process_id` asks its peers for a snapshot, `from` first.
    SnapshotRequested {
        process_id: u64,
        shard: ShardId,
        from: NodeId,
        index_min: u64,
    },
    /// Background work of the process `process_id`. It ends with that process.
    Task {
        process_id: u64,
        task: Task,
    },
}

/// Background work that is due.
pub(crate) enum Task {
    Wake,
    FinishSync { record_count: usize },
    Apply { shard: ShardId, index_max: u64 },
    FinishCheckpoint(Checkpoint),
    FinishSnapshot(ShardId, Option<Checkpoint>),
}

/// A shard's state and log, on disk or in transfer.
#[derive(Clone)]
pub(crate) struct Checkpoint {
    pub(crate) version: Arc<ShardVersion>,
    pub(crate) leaves: Arc<[Bytes]>,
}

pub(crate) enum ClientEvent {
    Response(NodeId, Box<ResponseFrame>),
    Retry(CallId),
}

/// Names a call.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct CallId {
    pub(crate) client: usize,
    pub(crate) number: u64,
}
