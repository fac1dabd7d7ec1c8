//! The messages to the core's thread, and those to a client's connection.

use std::sync::Arc;
use std::time::Instant;

use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{NodeId, SignedManifest};
use freshledger_replica::{
    ClientRequest, HeadComparison, HeadConflict, NodeMetrics, RequestHandle, VerifiedHead,
};
use freshledger_service::Completion;
use freshledger_wire::{MembershipChange, NodeStatus, Roster, SignedLearnerList};
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};

use crate::NodeError;
use crate::shards::ShardEvent;

/// Admission bounds this queue.
pub(crate) type CompletionSender = mpsc::UnboundedSender<Completion>;

pub(crate) type ComparisonSender = oneshot::Sender<Result<HeadComparison, Refusal>>;

pub(crate) enum EvidenceEvent {
    Head(VerifiedHead, ComparisonSender),
    /// The reply follows the fence's WAL sync, and its marker file.
    Conflict(HeadConflict, oneshot::Sender<()>),
}

pub(crate) enum Event {
    PeerFrame(NodeId, Vec<u8>, OwnedSemaphorePermit),
    PeerDisconnected(NodeId),
    WalSynced(u64),
    WalLarge,
    Shard(ShardEvent),
    /// With the instant from which it must not start.
    Request(RequestHandle, ClientRequest, Option<Instant>, CompletionSender),
    Cancel(RequestHandle),
    GetStatus(oneshot::Sender<CoreStatus>),
    /// The reply is the node's newest manifest, once that is durable.
    InstallManifest(Box<SignedManifest>, oneshot::Sender<Result<SignedManifest, Refusal>>),
    /// The reply is the version of the node's list, once that is durable.
    InstallLearners(Box<SignedLearnerList>, oneshot::Sender<Result<u64, Refusal>>),
    GetRoster(oneshot::Sender<Option<Arc<Roster>>>),
    /// The reply is whether the applied state has the change.
    ChangeMembership(Box<MembershipChange>, oneshot::Sender<Result<bool, Refusal>>),
    /// The unverified chain of another host.
    HostManifest(Box<SignedManifest>),
    Evidence(Box<EvidenceEvent>),
    Stop,
    Failed(NodeError),
}

pub(crate) struct CoreStatus {
    pub(crate) status: NodeStatus,
    pub(crate) metrics: NodeMetrics,
    pub(crate) is_stopping: bool,
}

/// The sending side of the core's queue. Each producer bounds its own events: clients by
/// admission, peers by a byte budget, and the WAL and the apply pool by the core's own limits.
#[derive(Clone)]
pub(crate) struct CoreHandle(mpsc::UnboundedSender<Event>);

impl CoreHandle {
    pub(crate) fn new() -> (Self, mpsc::UnboundedReceiver<Event>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (Self(sender), receiver)
    }

    /// Queues `event`, or drops it if the core has stopped.
    pub(crate) fn send(&self, event: Event) {
        drop(self.0.send(event));
    }

    /// Returns `None` if the core has stopped.
    pub(crate) async fn get_status(&self) -> Option<CoreStatus> {
        let (sender, receiver) = oneshot::channel();
        self.send(Event::GetStatus(sender));
        receiver.await.ok()
    }
}
