//! The shards that this node no longer certifies, and how that spreads through the cell.
//!
//! The shards of a cell share their disks, so a proven rollback of one fences them all.
//!
//! A fence is not in the Raft log, which is the thing that has proven unreliable. It is in each
//! member's WAL and in every frame that the member sends. A new or wiped node needs frames from
//! three peers to complete log recovery, so it has adopted the cell's fences before it can sign.
//!
//! A fence is final. Only a new [generation](crate::generation) serves the shards again.

use std::collections::BTreeMap;

use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{FENCE_WITNESS_COUNT, NodeId, ShardMask};

use super::Consensus;
use crate::{BrokenVariant, HeadComparison, HeadConflict, RequestHandle, VerifiedHead};

#[derive(Default)]
pub(super) struct Fences {
    shards: ShardMask,
    /// The WAL record that holds `shards`.
    sequence: u64,
    /// The fenced shards in each peer's last frame, if it had any.
    peer_shards: BTreeMap<NodeId, ShardMask>,
}

impl Fences {
    pub(super) fn restore(shards: ShardMask) -> Self {
        if shards.is_empty() || BrokenVariant::VolatileFence.is_enabled() {
            return Self::default();
        }
        tracing::error!(shards = ?Vec::from_iter(shards.iter()), "the WAL has fenced shards");
        Self { shards, ..Self::default() }
    }

    /// Returns the trailer of frames and WAL records, which only a cell with a fence pays for.
    pub(super) fn to_trailer(&self) -> Option<ShardMask> {
        Some(self.shards).filter(|shards| !shards.is_empty())
    }
}

impl Consensus {
    /// See [`Node::handle_evidence`](crate::Node::handle_evidence).
    pub(crate) fn handle_evidence(
        &mut self,
        handle: RequestHandle,
        head: VerifiedHead,
    ) -> Result<(), Refusal> {
        let shard = head.shard();
        if self.context.moves.former_shards.contains(shard) {
            return Err(Refusal::ManifestOutdated(Box::new(self.manifest().clone())));
        }
        if !self.context.cell.shards.contains(shard) {
            return Err(Refusal::Invalid(format!("shard {shard} is not in this node's cell")));
        }
        self.replicas.get_mut(shard).queue_evidence(handle, head)
    }

    pub(crate) fn poll_head_comparison(
        &mut self,
    ) -> Option<(RequestHandle, Result<HeadComparison, Refusal>)> {
        self.context.head_comparisons.pop()
    }

    pub(crate) fn handle_head_conflict(&mut self, conflict: HeadConflict) {
        let HeadConflict { reported, applied } = conflict;
        if self.fence_shards(self.replicas.shards()) {
            let shard = applied.shard;
            tracing::error!(%shard, ?reported, ?applied, "fenced: the log lacks a certified head");
        }
    }

    /// Takes the trailer of a frame from the peer `from`. A fence holds whatever its incarnation.
    pub(super) fn handle_peer_fences(&mut self, from: NodeId, shards: Option<ShardMask>) {
        let Some(shards) = shards.filter(|_| !BrokenVariant::UnsharedFence.is_enabled()) else {
            self.fences.peer_shards.remove(&from);
            return;
        };
        self.fences.peer_shards.insert(from, shards);
        self.fences.peer_shards.retain(|peer, _| self.peers.contains(peer));
        for shard in (shards - self.fences.shards).iter() {
            let witnesses = self.fences.peer_shards.values().filter(|it| it.contains(shard));
            if witnesses.count() >= FENCE_WITNESS_COUNT
                || BrokenVariant::FenceFromOneWitness.is_enabled()
            {
                self.fence_shards(self.replicas.shards() | shard.into());
                tracing::error!(%shard, "fenced: {FENCE_WITNESS_COUNT} peers have fenced the shard");
            }
        }
    }

    /// Returns the shards for which this node signs nothing.
    pub(crate) fn get_fenced_shards(&self) -> ShardMask {
        self.fences.shards & self.replicas.shards()
    }

    pub(crate) fn are_fences_durable(&self) -> bool {
        self.fences.sequence <= self.context.wal.synced_sequence()
    }

    /// Returns whether any of `shards` was not fenced before.
    fn fence_shards(&mut self, shards: ShardMask) -> bool {
        let is_new = !(shards - self.fences.shards).is_empty();
        if is_new {
            self.fences.shards = self.fences.shards | shards;
            self.fences.sequence = self.context.wal.next_sequence();
            self.is_node_state_dirty = true;
        }
        is_new
    }
}
