//! The events that the environment schedules for hosts and clients, and their payloads.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use freshledger_protocol::{
    ChainPosition, HeadEvidence, NodeId, ShardId, ShardMask, SignedManifest,
};
use freshledger_replica::{RaftIndex, RequestHandle, ShardVersion};
use freshledger_service::{AnswerJob, BatchId, Query};
use freshledger_verifier::TrustedManifest;
use freshledger_wire::{Greeting, RequestFrame, ResponseFrame, SignedLearnerList};

use crate::Fault;

#[expect(clippy::large_enum_variant, reason = "most events are messages")]
pub(crate) enum Event {
    Host(NodeId, HostEvent),
    Client(ClientAddress, ClientEvent),
    Fault(Fault),
}

/// What a process under a chained manifest knows of the membership.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct MembershipView {
    pub(crate) position: ChainPosition,
    /// `None` for an empty spare.
    pub(crate) cell_index: Option<usize>,
}

pub(crate) enum HostEvent {
    Frame {
        from: NodeId,
        frame: Vec<u8>,
        sent_at: Duration,
        sender_view: Option<MembershipView>,
    },
    PeerDisconnected(NodeId),
    Message(ConnectionId, ClientMessage),
    /// A late copy of a client's request, on a new connection.
    ReplayedRequest(ConnectionId, RequestFrame),
    ClientConnectionsReset,
    /// An event of the upstream connections of the gateway in the process with this id.
    Upstream(u64, ClientEvent),
    /// The gateway holds its requests for these shards.
    GatewayHeld(ShardMask),
    /// A client searches for a newer manifest.
    ManifestRequested(ClientAddress),
    StateUnreadable(ShardId),
    LogRootsCorrupted,
    /// A client reports a certified head.
    Evidence(Box<HeadEvidence>),
    /// The operator installs a manifest.
    Manifest(TrustedManifest),
    /// The process lacks a quorum, and asks the other hosts for their chains.
    LinksRequested,
    /// One of their answers.
    HostManifest(Box<SignedManifest>),
    /// The operator's list of learners.
    Learners(Box<SignedLearnerList>),
    /// The process `process_id` asks its peers for a snapshot, `from` first.
    SnapshotRequested {
        process_id: u64,
        shard: ShardId,
        from: NodeId,
        index_min: RaftIndex,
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
    Apply { shard: ShardId, index_max: RaftIndex },
    FinishCheckpoint(Checkpoint),
    FinishSnapshot(ShardId, Option<Checkpoint>),
    Connection(ConnectionId, Box<ConnectionTask>),
}

/// Background work of one client connection.
pub(crate) enum ConnectionTask {
    ReadDisk(BatchId, AnswerJob, Option<Instant>),
    Query(RequestHandle, Query),
    /// The socket accepts data again.
    Unblock,
}

/// A shard's state and log, on disk or in transfer.
#[derive(Clone)]
pub(crate) struct Checkpoint {
    pub(crate) version: Arc<ShardVersion>,
    pub(crate) leaves: Arc<[Bytes]>,
}

pub(crate) enum ClientEvent {
    Wake,
    Message(ConnectionId, NodeMessage),
    Manifest(Box<SignedManifest>),
}

/// What a client sends on a connection.
#[expect(clippy::large_enum_variant, reason = "most messages are requests")]
pub(crate) enum ClientMessage {
    Connect,
    Handshake,
    Request(RequestFrame),
    Close,
}

/// What a node's host sends on a connection.
pub(crate) enum NodeMessage {
    Connected,
    Handshake(Box<Greeting>),
    Response(Box<ResponseFrame>),
    Reset,
}

/// Names one client process of the application with this `index`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ClientAddress {
    pub(crate) index: usize,
    pub(crate) process_id: u64,
}

impl ClientAddress {
    /// No application has this index or a higher one.
    const FIRST_GATEWAY_INDEX: usize = 1 << 20;

    pub(crate) fn for_gateway(node: NodeId, process_id: u64) -> Self {
        Self { index: Self::FIRST_GATEWAY_INDEX + node.0 as usize, process_id }
    }

    /// Returns the node whose gateway this is.
    pub(crate) fn find_gateway(self) -> Option<NodeId> {
        self.index.checked_sub(Self::FIRST_GATEWAY_INDEX).map(|id| NodeId(id as u32))
    }
}

/// Names a connection between a client and a node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ConnectionId {
    pub(crate) number: u64,
    pub(crate) client: ClientAddress,
    pub(crate) node: NodeId,
}

impl ConnectionId {
    pub(crate) fn build_host_event(self, message: ClientMessage) -> Event {
        Event::Host(self.node, HostEvent::Message(self, message))
    }

    pub(crate) fn build_client_event(self, message: NodeMessage) -> Event {
        Event::Client(self.client, ClientEvent::Message(self, message))
    }
}

/// Names a call.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct CallId {
    pub(crate) client: usize,
    pub(crate) number: u64,
}
