//! A gateway's requests to the cells. The engine only chooses their connections: it neither merges,
//! repeats nor verifies them, and they change no trusted head.

use std::sync::Arc;
use std::task::Waker;
use std::time::Instant;

use freshledger_protocol::wire::{CertifiedRequest, Refusal, ShardRequest};
use freshledger_protocol::{NodeId, ShardMask};
use freshledger_wire::schedule::{Class, EstimateCost, HEAD_COST, ITEM_COST};
use freshledger_wire::{FollowUpRequest, Forwarded, ForwardedRequest, Request, Response};

use crate::Error;
use crate::inbox::Caller;

/// The argument of [`Client::relay_request`](crate::Client::relay_request).
pub struct RelayedRequest {
    /// The class in which the node queues the request.
    pub class: Class,
    /// The request is not sent after this time, and fails within a second of it.
    pub deadline: Instant,
    /// A `Certified`, `FollowUp`, `Forwarded` or `GetConsistencyProof` for shards of one cell. A
    /// follow-up goes to the node that got its nonce.
    pub request: Request,
    /// Takes the events in order, on the engine's task. It must not block.
    pub sink: Arc<dyn Fn(RelayEvent) + Send + Sync>,
}

/// What happens to a [`RelayedRequest`]. Each of its shards gets exactly one answer or one failure.
#[derive(Debug, Clone, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "nearly every event is a response")]
pub enum RelayEvent {
    /// An unverified response, other than a refusal.
    Response(NodeId, Response),
    /// These shards get no answer. A lost connection and a timeout are a [`Refusal::NotActive`].
    Failed(ShardMask, Refusal),
}

/// A relayed request in the engine. Dropping it fails its unanswered shards.
pub(crate) struct Relay {
    pub(crate) request: Request,
    pub(crate) unanswered_shards: ShardMask,
    pub(crate) sink: Arc<dyn Fn(RelayEvent) + Send + Sync>,
}

impl Relay {
    pub(crate) fn new(request: Request, sink: Arc<dyn Fn(RelayEvent) + Send + Sync>) -> Self {
        let mut relay = Self { request, unanswered_shards: ShardMask::EMPTY, sink };
        relay.unanswered_shards = match (relay.find_certified(), relay.find_follow_up()) {
            (Some(request), _) => request.shards.iter().map(|it| it.shard).collect(),
            (_, Some(request)) => request.reads.iter().map(|(shard, _)| *shard).collect(),
            _ => match relay.request {
                Request::GetConsistencyProof { shard, .. } => shard.into(),
                _ => ShardMask::EMPTY,
            },
        };
        relay
    }

    pub(crate) fn find_certified(&self) -> Option<&CertifiedRequest> {
        match (&self.request, self.find_forwarded()) {
            (Request::Certified(request), _) | (_, Some(ForwardedRequest::Certified(request))) => {
                Some(request)
            }
            _ => None,
        }
    }

    pub(crate) fn find_follow_up(&self) -> Option<&FollowUpRequest> {
        match (&self.request, self.find_forwarded()) {
            (Request::FollowUp(request), _) | (_, Some(ForwardedRequest::FollowUp(request))) => {
                Some(request)
            }
            _ => None,
        }
    }

    fn find_forwarded(&self) -> Option<&ForwardedRequest> {
        let Request::Forwarded(forwarded) = &self.request else { return None };
        let forwarded: &Forwarded = forwarded;
        Some(&forwarded.request)
    }

    pub(crate) fn estimate_cost(&self) -> usize {
        match (self.find_certified(), self.find_follow_up()) {
            (Some(request), _) => request.shards.iter().map(ShardRequest::estimate_cost).sum(),
            (_, Some(request)) => request.reads.iter().map(|(_, it)| it.len() * ITEM_COST).sum(),
            _ => HEAD_COST,
        }
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        if !self.unanswered_shards.is_empty() {
            (self.sink)(RelayEvent::Failed(self.unanswered_shards, Refusal::NotActive));
        }
    }
}

/// The engine drops a relayed job at its first failure, so there is nothing to record.
impl Caller for Relay {
    fn is_waiting(&self) -> bool {
        true
    }

    fn record_send(&self, _: bool) -> bool {
        true
    }

    fn record_failure(&self, _: &Arc<Error>) {}

    fn send_error(&self, _: Error) -> Option<Waker> {
        None
    }
}
