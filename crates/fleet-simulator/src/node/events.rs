//! What passes between the threads of a node.

use bytes::Bytes;
use freshledger_protocol::NodeId;
use freshledger_replica::{AppliedEntry, ClientRequest, RequestHandle};

use crate::machine::{ConnectionId, Machine};

pub(super) type NodeMachine = Machine<Timer>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Timer {
    UpdateFaults,
    RunCore,
    RunSession,
    WakeSession(ConnectionId),
    WakeGateway,
    TickService,
    FinishSync,
    FinishDiskRead,
    /// The end of one stop of [`Slowdown::Stops`](crate::Slowdown::Stops).
    Resume,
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
