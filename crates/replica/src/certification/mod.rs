//! Certification: the one mechanism that answers reads and acknowledges writes.
//!
//! A coordinator batches nonces into a round and proposes a head for each requested shard. A
//! replica signs a head only if it has applied it, and the head is not below its floor: its own
//! commit position, while active, at an instant when it had already seen the round's `nonce_root`.
//! That root commits to the nonces, so the instant is after their creation, whatever the
//! coordinator sends.
//!
//! If three replicas had applied a write before a nonce existed, one of them is among the nonce's
//! three signers. Its floor includes the write, because a commit position falls only in a restart,
//! and ReadIndex catch-up restores it before the replica is active. `docs/internals/protocol.md`
//! has the steps of a round.

mod access;
mod attempt;
mod context;
mod coordinator;
mod delegate;
mod delegation;
mod exchange;
mod fast_peers;
mod floors;
mod heads_tree_cache;
mod history;
mod learner_coordinator;
mod learner_round;
mod message;
mod requests;
mod round;
mod signer;
#[cfg(test)]
mod tests;
mod tuning;

use std::sync::Arc;
use std::time::Duration;

pub(crate) use access::{DelegateAccess, LogAccess, RaftAccess};
pub use context::CertificationMetrics;
pub(crate) use context::Identity;
pub(crate) use delegate::Delegate;
pub(crate) use delegation::{DelegatedRound, DelegationReply};
pub use exchange::raise_heads;
use freshledger_protocol::{NodeId, ShardMask, UnixTime};
pub(crate) use learner_coordinator::LearnerCoordinator;
pub use message::{
    CertificationMessage, CommittedHead, Proposal, ProposalKind, ProposalSignature, Reply,
};
pub use tuning::CertificationTuning;

use self::context::Context;
use self::coordinator::Coordinator;
use self::requests::Requests;
use self::signer::Signer;
use crate::{AppliedEntry, ClientRequest, Output, RequestHandle, ShardVersion, Time};

/// A voter's part in certification, as a coordinator and as a signer.
pub(crate) struct Certification {
    context: Context,
    requests: Requests,
    coordinator: Coordinator,
    signer: Signer,
}

impl Certification {
    /// Starts from `versions`, which holds the applied state of each of the node's shards.
    pub(crate) fn new(
        identity: Identity,
        tuning: CertificationTuning,
        seed: [u8; 32],
        now: Time,
        versions: &[Arc<ShardVersion>],
    ) -> Self {
        Self {
            context: Context::new(identity, tuning, now, versions),
            requests: Requests::new(),
            coordinator: Coordinator::new(seed),
            signer: Signer::default(),
        }
    }

    pub(crate) fn handle_time(&mut self, now: Time) {
        (self.context.now, self.context.unix_time) = (now.monotonic, UnixTime(now.unix_ms));
    }

    pub(crate) fn handle_request(
        &mut self,
        raft: &mut impl RaftAccess,
        handle: RequestHandle,
        request: ClientRequest,
    ) {
        self.requests.admit_request(
            &mut self.context,
            raft,
            handle,
            request,
            self.coordinator.list_lagging_shards(),
        );
    }

    pub(crate) fn cancel_request(&mut self, handle: RequestHandle) {
        self.requests.remove_request(handle);
        self.context.discard_refusals(handle);
    }

    pub(crate) fn handle_message(
        &mut self,
        raft: &mut impl RaftAccess,
        from: NodeId,
        message: CertificationMessage,
    ) {
        if !message.is_well_formed(raft.cell().shards) {
            tracing::warn!(peer = %from, "dropped a certification message with invalid shards");
            return;
        }
        match message {
            CertificationMessage::Proposal(proposal) => {
                self.signer.handle_proposal(&mut self.context, raft, from, proposal);
            }
            CertificationMessage::PairedProposal(proposal, partner) => {
                self.signer.handle_paired_proposal(
                    &mut self.context,
                    raft,
                    from,
                    proposal,
                    partner,
                );
            }
            CertificationMessage::Floors(nonce_root, floors) => {
                self.signer.handle_partner_floors(
                    &mut self.context,
                    raft,
                    from,
                    nonce_root,
                    floors,
                );
            }
            CertificationMessage::Reply(reply) => {
                self.coordinator.handle_reply(&mut self.context, raft, from, reply);
            }
        }
    }

    /// Forgets every floor, proposal and collected signature, after a newer epoch or incarnation.
    ///
    /// Nothing may be signed for the previous epoch. And the process of an older incarnation may
    /// only have been paused, so its floors omit what the newer one has applied.
    pub(crate) fn handle_signer_change(&mut self) {
        self.signer = Signer::default();
        self.context.signed_floors.clear();
        self.coordinator.abandon_rounds(&mut self.requests);
    }

    /// Refuses and forgets the shards that are no longer among the cell's `shards`.
    pub(crate) fn retain_shards(&mut self, shards: ShardMask) {
        let moved_shards = self.context.shards - shards;
        if !moved_shards.is_empty() {
            self.handle_signer_change();
            self.coordinator.retain_floors(shards);
            self.requests.remove_shards(&mut self.context, moved_shards);
        }
    }

    pub(crate) fn handle_applied(&mut self, entry: AppliedEntry) {
        let shard = entry.version.head.shard;
        let size_min = self.coordinator.find_lowest_floor(shard);
        self.requests.handle_applied(&mut self.context, entry, size_min);
    }

    pub(crate) fn handle_pages_packed(&mut self, version: Arc<ShardVersion>) {
        self.context.get_history_mut(version.head.shard).replace_version(version);
    }

    pub(crate) fn handle_snapshot_installed(&mut self, version: Arc<ShardVersion>) {
        self.context.push_version(version, None);
    }

    /// Acts on the inputs since the last call. Messages and proposals go to `raft`.
    pub(crate) fn flush(&mut self, raft: &mut impl RaftAccess, outputs: &mut Vec<Output>) {
        self.signer.advance_proposals(&mut self.context, raft);
        self.requests.advance_requests(
            &mut self.context,
            raft,
            self.coordinator.list_lagging_shards(),
        );
        self.coordinator.advance_rounds(&mut self.context, raft, &mut self.requests);
        self.context.finish_flush(outputs);
    }

    pub(crate) fn next_deadline(&self) -> Option<Duration> {
        let coordinator_deadline = self.coordinator.next_deadline(&self.context, &self.requests);
        [self.signer.next_deadline(), self.requests.next_deadline(), coordinator_deadline]
            .into_iter()
            .flatten()
            .min()
    }

    pub(crate) fn metrics(&self) -> CertificationMetrics {
        CertificationMetrics {
            live_request_count: self.requests.len() as u64,
            live_round_count: self.coordinator.round_count() as u64,
            ..self.context.metrics
        }
    }
}
