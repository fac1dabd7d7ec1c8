//! What passes between the threads of a node.

use std::time::Instant;

use bytes::Bytes;
use freshledger_protocol::wire::{Refusal, Response};
use freshledger_protocol::{NodeId, ShardMask};
use freshledger_replica::{AppliedEntry, CertifiedShards, ClientRequest, RequestHandle};
use freshledger_service::Notification;

use crate::machine::{ConnectionId, Machine};

pub(super) type NodeMachine = Machine<Timer>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Timer {
    UpdateFaults,
    RunCore,
    RunSession,
    WakeSession(ConnectionId),
    TickService,
    FinishSync,
    ApplyEntries,
}

pub(super) enum CoreInput {
    PeerFrame(NodeId, Bytes),
    PeerDisconnected(NodeId),
    WalSynced(u64),
    Applied(AppliedEntry),
    Request(RequestHandle, ClientRequest, ConnectionId),
    Cancel(RequestHandle),
}

/// An input of a session that does not come from its socket.
pub(super) enum Completion {
    /// With the time at which the core produced it.
    Certified(CertifiedShards, Instant),
    Refused(RequestHandle, ShardMask, Refusal),
    Notified(Notification),
    Answered(RequestHandle, Response),
}
