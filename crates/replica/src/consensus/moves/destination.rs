//! How a member of a new cell follows its sources, and when it accepts the next phase of the move.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{Manifest, NodeId, PublicKey, ShardId, ShardMask, Signature};
use rand::RngExt;

use super::state::UnconfirmedStatement;
use crate::BrokenVariant;
use crate::consensus::configuration::Configuration;
use crate::consensus::learners::{LearnerMessage, RootPrefix, Subscription, truncate_root};
use crate::consensus::replica::Replica;
use crate::consensus::tuning::HEARTBEAT_TICKS;
use crate::consensus::{Consensus, FrameError, MembershipError};

/// A source member counts as silent after this many ticks without a report.
const SILENCE_TICKS: u64 = 3 * HEARTBEAT_TICKS;

impl Consensus {
    /// Runs once in each heartbeat interval.
    pub(in crate::consensus) fn poll_sources(&mut self) {
        for index in 0..self.context.moves.incoming.len() {
            self.assess_progress(index);
            self.ping_source(index);
            self.send_subscriptions(index);
        }
    }

    pub(in crate::consensus) fn ping_source(&mut self, index: usize) {
        let activated = Configuration::from_cell(&self.context.cell);
        let unactivated = self.replicas.iter().filter(|it| it.configuration() < activated);
        let unactivated_shards = unactivated.map(|replica| replica.shard()).collect();
        let requested_at = self.context.clock_requests.create_request(self.context.now);
        self.context.moves.witnesses.record_ping(requested_at);
        let outbox = &mut self.context.learners.outbox;
        for member in &self.context.moves.incoming[index].source.members {
            outbox.send(member.id, LearnerMessage::ManifestVersion(self.manifest_stamp.version));
            outbox.send(member.id, LearnerMessage::MovePing { requested_at, unactivated_shards });
        }
    }

    fn assess_progress(&mut self, index: usize) {
        let (incoming, tick) = (&mut self.context.moves.incoming[index], self.context.tick);
        let expiry = self.context.now.monotonic + self.context.tuning.election_timeout;
        incoming.reports.retain(|_, (_, report_tick)| tick < *report_tick + SILENCE_TICKS);
        let mut has_failed = !incoming.reports.contains_key(&incoming.get_sender());
        for (shard, progress) in &mut incoming.shards {
            let replica = self.replicas.get_mut(*shard);
            let (mut report_count, mut commit_index) = (0, 0);
            for (member, (report, _)) in &incoming.reports {
                let Some(&index) = report.commit_indexes.get(shard) else { continue };
                let has_equal_root = replica.has_equal_root(*member);
                if has_equal_root != Some(false) {
                    commit_index = commit_index.max(index);
                }
                report_count += usize::from(has_equal_root == Some(true));
            }
            replica.commit_copied_entries(commit_index);
            let cursor = replica.get_cursor();
            if report_count >= QUORUM {
                progress.recency.record_size(commit_index, expiry, cursor.applied_index);
            }
            let starved_index = cursor.find_starved_index(commit_index);
            let starved_index = starved_index.filter(|_| !replica.is_fetching());
            has_failed |= starved_index.is_some() && starved_index == progress.starved_index;
            progress.starved_index = starved_index;
        }
        if has_failed {
            incoming.replace_sender();
        }
    }

    /// Asks one source member to send entries, and all of them to retain those that this node lacks.
    fn send_subscriptions(&mut self, index: usize) {
        let incoming = &mut self.context.moves.incoming[index];
        let stream_id = *incoming.stream_id.get_or_insert_with(|| self.context.rng.random());
        let cursors = incoming.shards.keys().map(|&it| (it, self.replicas.get(it).get_cursor()));
        let cursors = Arc::new(BTreeMap::from_iter(cursors));
        for member in &incoming.source.members {
            let stream_id = (member.id == incoming.get_sender()).then_some(stream_id);
            let subscription = Subscription { stream_id, cursors: Arc::clone(&cursors) };
            self.context
                .learners
                .outbox
                .send(member.id, LearnerMessage::Subscription(subscription));
        }
    }

    pub(super) fn handle_source_message(
        &mut self,
        from: NodeId,
        message: LearnerMessage,
    ) -> Result<(), FrameError> {
        let (index, public_key) = (self.context.moves.incoming.iter().enumerate())
            .find_map(|(index, it)| Some((index, it.source.find_member(from)?.public_key)))
            .ok_or(FrameError::UnknownPeer(from))?;
        let context = &mut self.context;
        let incoming = &mut context.moves.incoming[index];
        let shards: ShardMask = incoming.shards.keys().copied().collect();
        match message {
            LearnerMessage::SourceReport(report) => {
                incoming.clock.record_sample(
                    from,
                    report.requested_at,
                    report.unix_ms,
                    context.now,
                );
                incoming.reports.insert(from, (report, context.tick));
                context.update_clock();
            }
            LearnerMessage::Entries { stream_id, shard, previous_index, entries }
                if shards.contains(shard) =>
            {
                let has_gap =
                    !self.replicas.get_mut(shard).append_committed(previous_index, entries);
                if has_gap && incoming.stream_id.take_if(|own_id| *own_id == stream_id).is_some() {
                    self.send_subscriptions(index);
                }
            }
            LearnerMessage::Compacted { shard, base_index, .. } if shards.contains(shard) => {
                self.replicas.get_mut(shard).handle_compacted_source(base_index);
            }
            LearnerMessage::LogRoots(roots) => {
                for (shard, (root_index, root)) in roots {
                    if shards.contains(shard)
                        && self.replicas.get(shard).is_arriving(&self.context.cell)
                    {
                        self.compare_source_root((index, from), shard, root_index, root);
                    }
                }
            }
            LearnerMessage::SealStatement(..) => {}
            LearnerMessage::SealStatementWithRoot(shard, signature, seal)
                if shards.contains(shard) =>
            {
                let statement = UnconfirmedStatement { public_key, signature, seal };
                self.handle_seal_statement((index, from), shard, statement);
            }
            _ => return Err(FrameError::UnexpectedMessage(from)),
        }
        Ok(())
    }

    /// Takes the `statement` of the member `from` of the source with `index`.
    fn handle_seal_statement(
        &mut self,
        (index, from): (usize, NodeId),
        shard: ShardId,
        statement: UnconfirmedStatement,
    ) {
        let (replica, cell, seal) = (self.replicas.get(shard), &self.context.cell, &statement.seal);
        if replica.configuration() >= Configuration::from_cell(cell) || !seal.resets.is_empty() {
            return;
        }
        self.compare_source_root((index, from), shard, seal.index, seal.log_root);
        self.context.moves.unconfirmed.entry(shard).or_default().insert(from, statement);
        self.confirm_seal_statements(shard);
    }

    /// Takes the `root` after `root_index` of the member `from` of the source with `index`.
    fn compare_source_root(
        &mut self,
        (index, from): (usize, NodeId),
        shard: ShardId,
        root_index: u64,
        root: RootPrefix,
    ) {
        let (replica, context) = (self.replicas.get_mut(shard), &self.context);
        replica.compare_log_root(&context.moves.incoming[index].source, from, root_index, root);
    }

    /// Records the statements of `shard` that name the log root which its replica has applied.
    pub(in crate::consensus) fn confirm_seal_statements(&mut self, shard: ShardId) {
        let Some(statements) = self.context.moves.unconfirmed.remove(&shard) else { return };
        let replica = self.replicas.get(shard);
        let (applied_index, log_root) = replica.get_applied_root();
        for (signer, statement) in statements {
            let UnconfirmedStatement { public_key, signature, seal } = &statement;
            // No leaf lies between the seal and the activation.
            if truncate_root(&log_root) == seal.log_root {
                self.record_seal_statement((signer, *public_key), shard, *signature);
            } else if applied_index < seal.index {
                self.context.moves.unconfirmed.entry(shard).or_default().insert(signer, statement);
            }
        }
    }

    fn record_seal_statement(
        &mut self,
        (signer, public_key): (NodeId, PublicKey),
        shard: ShardId,
        signature: Signature,
    ) {
        let context = &mut self.context;
        let statement = context.build_epoch_statement(shard, context.cell.first_epoch());
        let statements = context.moves.statements.entry(shard).or_default();
        if statements.len() < QUORUM
            && !statements.contains_key(&signer)
            && public_key.verify(&statement, &signature).is_ok()
        {
            statements.insert(signer, signature);
            self.replicas.mark_dirty(shard.into());
        }
    }

    /// Refuses an operator's `manifest` if its phase would pause the shards for long, lose their
    /// data, or step their time.
    pub(in crate::consensus) fn check_move_readiness(
        &self,
        manifest: &Manifest,
    ) -> Result<(), MembershipError> {
        let (context, moves) = (&self.context, &self.context.moves);
        let is_behind = |replica: &Replica| {
            !replica.has_recovered_log()
                || replica.may_hold_lost_entries(&context.cell)
                || moves.is_copying(replica.shard(), context.now)
        };
        let is_handover = moves.is_destination_in(manifest);
        let reason = if moves.incoming.is_empty() || BrokenVariant::UncheckedMovePhase.is_enabled()
        {
            return Ok(());
        } else if moves.incoming.iter().any(|it| it.reports.len() < QUORUM) {
            "fewer than three members of a source cell answer"
        } else if is_handover && self.replicas.iter().any(is_behind) {
            "this node has not caught up with the source cells"
        } else if !is_handover && !context.cell.shards.iter().all(|shard| self.is_active(shard)) {
            "this node has not activated every shard"
        } else if !is_handover && self.count_active_members(&context.cell) < QUORUM {
            "fewer than three members of the new cell are active"
        } else if self.list_answering_peers().count() + 1 < QUORUM {
            "fewer than three members of the new cell answer"
        } else if !moves.incoming.iter().all(|it| it.clock.may_agree_with(&context.clock)) {
            "the clocks of the new cell differ from those of a source cell by more than 125 ms"
        } else {
            return Ok(());
        };
        Err(MembershipError::MoveNotReady(reason))
    }
}
