//! What a member of a source cell does for the destination: reports, entries and statements.

use freshledger_protocol::{NodeId, ShardId, ShardMask};

use crate::BrokenVariant;
use crate::consensus::clock::ClockReading;
use crate::consensus::learners::{LearnerMessage, Seal, SourceReport, truncate_root};
use crate::consensus::{Consensus, FrameError};

impl Consensus {
    /// Handles a message from a member of the cell to which `shards` are moving.
    pub(super) fn handle_destination_message(
        &mut self,
        from: NodeId,
        shards: ShardMask,
        message: LearnerMessage,
    ) -> Result<(), FrameError> {
        match message {
            LearnerMessage::Subscription(subscription) => {
                let tick = self.context.tick;
                self.context.learners.feed.handle_subscription(from, &subscription, shards, tick);
            }
            LearnerMessage::MovePing { requested_at, unactivated_shards } => {
                self.send_source_report(from, shards, requested_at);
                for shard in (shards & unactivated_shards).iter() {
                    self.send_statement(shard, &[from]);
                }
            }
            _ => return Err(FrameError::UnexpectedMessage(from)),
        }
        Ok(())
    }

    fn send_source_report(&mut self, to: NodeId, shards: ShardMask, requested_at: ClockReading) {
        // Before log recovery, the node may have lost the manifest of the handover.
        let is_reported = |shard: &ShardId| self.replicas.get(*shard).can_serve_log();
        let shards: ShardMask = shards.iter().filter(is_reported).collect();
        let roots = self.build_shard_roots(shards);
        let (context, shards) = (&mut self.context, shards.iter());
        let get_index = |shard| self.replicas.get(shard).get_committed_log(&context.cell).1;
        let commit_indexes = shards.map(|shard| (shard, get_index(shard))).collect();
        let report = SourceReport { requested_at, unix_ms: context.now.unix_ms, commit_indexes };
        let outbox = &mut context.learners.outbox;
        outbox.send(to, roots);
        outbox.send(to, LearnerMessage::ManifestVersion(self.manifest_stamp.version));
        outbox.send(to, LearnerMessage::SourceReport(report));
    }

    /// Sends the statement of each newly sealed shard without waiting for a ping.
    pub(in crate::consensus) fn announce_seals(&mut self) {
        for shard in (self.replicas.shards() - self.context.cell.shards).iter() {
            if !self.context.moves.statements.contains_key(&shard) {
                self.send_statement(shard, &self.context.moves.partners.clone());
            }
        }
    }

    /// States that this node has applied the seal of `shard`, if it has.
    ///
    /// Before log recovery, an earlier process of the node may still sign. A fenced shard must not resume
    /// in another cell.
    fn send_statement(&mut self, shard: ShardId, receivers: &[NodeId]) {
        let is_fenced = self.get_fenced_shards().contains(shard)
            && !BrokenVariant::StatementDespiteFence.is_enabled();
        let (replica, context) = (self.replicas.get(shard), &mut self.context);
        let has_recovered =
            replica.can_serve_log() || BrokenVariant::StatementBeforeRecovery.is_enabled();
        if !replica.is_sealed(&context.cell) || !has_recovered || is_fenced {
            return;
        }
        let statement = context.build_epoch_statement(shard, replica.configuration().epoch);
        let own_entry = context.moves.statements.entry(shard).or_default().entry(context.node);
        let signature = *own_entry.or_insert_with(|| context.signing_key.sign(&statement));
        let (index, log_root) = replica.get_applied_root();
        let seal = Seal { index, log_root: truncate_root(&log_root), resets: Vec::new() };
        let outbox = &mut context.learners.outbox;
        for &receiver in receivers {
            outbox.send(
                receiver,
                LearnerMessage::SealStatementWithRoot(shard, signature, seal.clone()),
            );
        }
    }
}
