//! The node's side of log recovery: the incarnation rules for frames, and recovery requests.

use std::collections::BTreeSet;

use freshledger_protocol::{NodeId, ShardId, ShardMask};
use freshledger_wire::ReplicaState;
use rand::RngExt;

use super::Consensus;
use super::frame::{Frame, PeerMessage};
use super::incarnation::Incarnation;
use super::recovery::{DiskState, RecoveryNonce, RecoveryRound, ReplicaReport};
use crate::BrokenVariant;

impl Consensus {
    /// Takes an incarnation above `known` and sends every replica through log recovery.
    ///
    /// No replica may skip it: the answers also prove that three peers have stored the
    /// incarnation, which is what forces the next one to be higher.
    pub(super) fn start_incarnation(&mut self, known: Incarnation) {
        let incarnation = known.compute_successor(self.context.rng.random());
        tracing::info!(incarnation = incarnation.counter(), "recovering from peers");
        self.node_state.incarnations.set(self.context.node, incarnation);
        self.is_node_state_dirty = true;
        self.incarnation_sequence = self.context.wal.next_sequence();
        self.context.outbox.purge_all();
        self.context.moves.witnesses = Default::default();
        for shard in self.replicas.shards().iter() {
            self.replicas.get_mut(shard).restart_log_recovery();
        }
        self.recovery = None;
        self.request_recovery();
    }

    /// Returns a value that changes whenever the node learns or takes a newer incarnation.
    pub(crate) fn sum_incarnations(&self) -> u128 {
        self.node_state.incarnations.iter().map(|(_, incarnation)| u128::from(incarnation.0)).sum()
    }

    /// Merges the frame's vector, and returns whether its messages may be handled.
    pub(super) fn admit_frame(&mut self, from: NodeId, frame: &Frame) -> bool {
        let own_id = self.context.node;
        for (node, incarnation) in frame.incarnations.iter() {
            if incarnation <= self.node_state.incarnations.get(node) {
                continue;
            }
            if self.is_peer(node) {
                self.handle_newer_incarnation(node, incarnation);
            } else if node == own_id && !BrokenVariant::IgnoreHigherOwnIncarnation.is_enabled() {
                // An incarnation is durable before any frame names it, so a disk has lost this one.
                // That loss is already repaired for a shard that has completed log recovery.
                self.record_rollback(self.unproven_shards, "a peer knows a newer incarnation");
                self.start_incarnation(incarnation);
            }
        }
        let is_current =
            |node| frame.incarnations.get(node) >= self.node_state.incarnations.get(node);
        let is_admitted = is_current(from)
            && (is_current(own_id) || BrokenVariant::AcceptFrameForOlderIncarnation.is_enabled());
        if !is_admitted && !frame.messages.is_empty() {
            self.context.outbox.send_vector(from);
        }
        if is_admitted && self.proves_lost_entries(frame) {
            self.record_rollback(self.replicas.shards(), "the log lacks an acknowledged entry");
            self.start_incarnation(self.get_incarnation());
            return false;
        }
        is_admitted || BrokenVariant::NoIncarnationVector.is_enabled()
    }

    /// Returns whether a leader holds this incarnation's acknowledgement of an entry that the node
    /// lacks. That takes a restore of the runtime mark or of memory together with the disk.
    fn proves_lost_entries(&self, frame: &Frame) -> bool {
        !BrokenVariant::IgnoreRollbackEvidence.is_enabled()
            && frame.messages.iter().any(|message| {
                matches!(message, PeerMessage::Raft(shard, message)
                    if self.replicas.get(*shard).lacks_acknowledged_entry(message))
            })
    }

    /// Counts `shards` as damaged until they complete log recovery.
    fn record_rollback(&mut self, shards: ShardMask, evidence: &str) {
        let new_shards = shards - self.node_state.damaged_shards;
        if !new_shards.is_empty() && !BrokenVariant::IgnoreRollbackEvidence.is_enabled() {
            tracing::error!(evidence, "the data directory is old; it counts as damaged");
            self.node_state.damaged_shards = self.node_state.damaged_shards | new_shards;
            self.is_node_state_dirty = true;
        }
    }

    fn handle_newer_incarnation(&mut self, peer: NodeId, incarnation: Incarnation) {
        self.node_state.incarnations.set(peer, incarnation);
        self.is_node_state_dirty = true;
        if BrokenVariant::NoIncarnationVector.is_enabled() {
            return;
        }
        self.context.outbox.purge_peer(peer);
        for shard in self.replicas.shards().iter() {
            self.replicas.get_mut(shard).forget_peer(peer);
        }
        if !BrokenVariant::KeepAnswersAcrossIncarnations.is_enabled() {
            self.recovery = None;
        }
        self.request_recovery();
    }

    /// Asks every peer for its reports if a replica needs a target. Peers that have answered are
    /// asked again, because they may have completed log recovery since.
    pub(super) fn request_recovery(&mut self) {
        if !self.replicas.iter().any(|replica| replica.needs_target()) {
            self.recovery = None;
            return;
        }
        let rng = &mut self.context.rng;
        let mut round = self.recovery.take().unwrap_or_else(|| RecoveryRound::new(rng.random()));
        for replica in self.replicas.iter().filter(|replica| replica.needs_target()) {
            round.record_report(self.context.node, self.build_replica_report(replica.shard()));
        }
        let nonce = self.recovery.insert(round).nonce;
        self.broadcast(&PeerMessage::RecoveryRequest(nonce));
    }

    fn build_replica_report(&self, shard: ShardId) -> ReplicaReport {
        let disk = if self.node_state.damaged_shards.contains(shard) {
            DiskState::Damaged
        } else {
            DiskState::Undamaged
        };
        self.replicas.get(shard).build_report(disk)
    }

    pub(super) fn answer_recovery_request(&mut self, from: NodeId, nonce: RecoveryNonce) {
        let reports = self.replicas.iter().map(|it| self.build_replica_report(it.shard()));
        let answer = PeerMessage::RecoveryAnswer(nonce, reports.collect());
        // The asker's incarnation and everything reported must be durable first.
        self.context.outbox.send_after_flush(from, answer);
    }

    pub(super) fn handle_recovery_answer(
        &mut self,
        from: NodeId,
        nonce: RecoveryNonce,
        reports: Vec<ReplicaReport>,
    ) {
        let Some(mut round) = self.recovery.take_if(|round| round.nonce == nonce) else {
            return;
        };
        let own_id = self.context.node;
        for report in reports {
            if !self.replicas.get(report.shard).needs_target() {
                continue;
            }
            round.record_report(from, report);
            round.record_report(own_id, self.build_replica_report(report.shard));
            // A voucher shortens only the first recovery of the process.
            let is_vouched = self.is_vouched && self.unproven_shards.contains(report.shard);
            if let Some(target) =
                round.find_target(own_id, report.shard, &self.context.cell, is_vouched)
            {
                self.replicas.get_mut(report.shard).adopt_target(target);
                round.discard_reports(report.shard);
            }
        }
        self.recovery = Some(round);
    }

    /// Returns the peers that keep a replica from obtaining its recovery target.
    pub(super) fn list_awaited_peers(&self) -> Vec<NodeId> {
        let Some(round) = &self.recovery else { return Vec::new() };

        let waiting =
            self.replicas.iter().filter(|replica| replica.state() == ReplicaState::Waiting);
        let awaited: BTreeSet<NodeId> = waiting
            .flat_map(|replica| round.list_blocking(replica.shard(), &self.context.cell))
            .collect();
        awaited.into_iter().filter(|&node| node != self.context.node).collect()
    }
}
