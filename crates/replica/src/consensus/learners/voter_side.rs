//! What a voter does for its cell's learners and spares: reports, entries and forwarded writes.

use std::time::Duration;

use freshledger_protocol::{Cell, FormatVersion, NodeId, ShardId, SignedCredential};
use freshledger_wire::{AvoidedShares, Greeting, SignedLearnerList};

use super::learner_peers::LearnerPeers;
use super::message::{
    ActiveReplica, GreetingSizes, LearnerMessage, Ping, VoterReport, decode_frame,
};
use super::roster::FollowerHosts;
use super::{FollowerHost, LearnerMetrics};
use crate::Output;
use crate::certification::{DelegatedRound, DelegationReply};
use crate::consensus::context::Context;
use crate::consensus::tuning::HEARTBEAT_TICKS;
use crate::consensus::{Consensus, FrameError, MembershipError};

/// A learner counts as serving for this many ticks after a ping that says so.
const SERVING_TICKS: u64 = 4 * HEARTBEAT_TICKS;
/// The least time between two updates of a busy learner's greeting.
const SIZES_INTERVAL: Duration = Duration::from_millis(4);

impl Consensus {
    /// Adopts `list` if it is newer, and returns the version that the node then holds.
    pub(crate) fn handle_learner_list(
        &mut self,
        list: SignedLearnerList,
    ) -> Result<u64, MembershipError> {
        let version = self.context.learners.roster.adopt_list(list)?;
        self.update_learners();
        Ok(version)
    }

    pub(crate) fn poll_hosts(&mut self) -> Option<Vec<FollowerHost>> {
        self.context.learners.roster.poll_hosts()
    }

    pub(crate) fn get_cell_index(&self) -> usize {
        self.context.cell_index
    }

    pub(super) fn may_follow(&self, node: NodeId) -> bool {
        may_follow(&self.context.learners.roster, &self.context.cell, node)
    }

    pub(in crate::consensus) fn update_learners(&mut self) {
        let Context { learners, cell, moves, tick, roster: applied_roster, .. } = &mut self.context;
        let (LearnerPeers { roster, spares, feed, learners, .. }, tick) = (learners, *tick);
        roster.update_roster(applied_roster);
        learners.retain(|node, _| may_follow(roster, cell, *node));
        spares.retain_spares(tick, |node| may_follow(roster, cell, node));
        feed.handle_tick(tick, |node| may_follow(roster, cell, node) || moves.is_partner(node));
        let serving = learners.iter().filter(|(_, it)| tick < it.serving_until_tick);
        roster.update_serving(serving.map(|(node, _)| *node));
    }

    /// A cell that has never had a learner sends nothing.
    pub(in crate::consensus) fn announce_learner_list(&mut self) {
        let LearnerPeers { roster, outbox, .. } = &mut self.context.learners;
        for &peer in self.peers.iter().filter(|_| roster.get_version() > 0) {
            outbox.send(peer, LearnerMessage::ListVersion(roster.get_version()));
        }
    }

    /// Handles a frame for which [`is_learner_frame`](super::is_learner_frame) holds, and returns
    /// the rounds that it delegates.
    pub(crate) fn handle_learner_frame(
        &mut self,
        from: NodeId,
        frame: &[u8],
    ) -> Result<Vec<DelegatedRound>, FrameError> {
        let (mut rounds, mut sender_version) = (Vec::new(), None);
        let (version, messages) = decode_frame(frame)?;
        if self.context.moves.is_source_member(from) {
            self.activate_version(version);
        }
        for message in messages {
            if self.context.moves.is_partner(from) {
                self.handle_move_message(from, message, &mut sender_version)?;
                continue;
            }
            let LearnerPeers { roster, spares, outbox, .. } = &mut self.context.learners;
            match message {
                LearnerMessage::ListVersion(version) => {
                    roster.handle_version(outbox, from, version)
                }
                LearnerMessage::List(list) => drop(self.handle_learner_list(*list)?),
                LearnerMessage::Manifest(manifest) => self.adopt_newer_manifest(&manifest)?,
                // The sender has missed the end of a move, and waits for this cell's reports.
                LearnerMessage::ManifestVersion(version)
                    if version < self.manifest_stamp.version =>
                {
                    self.context.learners.send_manifest(from, &self.context.manifest);
                }
                LearnerMessage::MovePing { .. } | LearnerMessage::AcceptedSeals(_) => {}
                // A host that is a member anywhere is no empty spare.
                LearnerMessage::Claim(..) => outbox.send(from, LearnerMessage::ClaimRefusal),
                LearnerMessage::ClaimRefusal => spares.finish_claim(from),
                LearnerMessage::RetirementRequest(epoch) => {
                    self.answer_retirement_request(from, epoch);
                }
                LearnerMessage::RetirementConfirmation => self.handle_retirement_confirmation(from),
                // The sender has missed the link that admitted it.
                LearnerMessage::Ping(_)
                    if self.context.cell.find_member_of_any_epoch(from).is_some() =>
                {
                    self.context.learners.send_manifest(from, &self.context.manifest);
                }
                message if self.may_follow(from) => {
                    self.handle_follower_message(from, message, &mut rounds)?;
                }
                _ => {}
            }
        }
        Ok(rounds)
    }

    fn handle_follower_message(
        &mut self,
        from: NodeId,
        message: LearnerMessage,
        rounds: &mut Vec<DelegatedRound>,
    ) -> Result<(), FrameError> {
        let (shards, tick) = (self.replicas.shards(), self.context.tick);
        match message {
            LearnerMessage::ManifestRequest => {
                self.context.learners.send_manifest(from, &self.context.manifest);
            }
            LearnerMessage::Spare { identity, ready_ms, delay_micros } => {
                self.handle_spare_report(from, *identity, ready_ms, delay_micros)?;
            }
            LearnerMessage::Ping(ping) => self.answer_ping(from, ping),
            LearnerMessage::Subscription(subscription) => {
                self.context.learners.feed.handle_subscription(from, &subscription, shards, tick);
            }
            // The learner proposes it again once it has learned the version.
            LearnerMessage::Forward(..) if self.context.format_version >= FormatVersion::V4 => {}
            LearnerMessage::Forward(shard, command) => {
                self.propose_forwarded(from, shard, command, None)?
            }
            LearnerMessage::SignedForward(shard, command, credential) => {
                self.propose_forwarded(from, shard, command, Some(credential))?
            }
            LearnerMessage::Round(round) if round.is_well_formed(shards) => rounds.push(round),
            // The learner still has a manifest from before a move.
            LearnerMessage::Round(round)
                if round.is_well_formed(shards | self.context.moves.former_shards) => {}
            _ => return Err(FrameError::UnexpectedMessage(from)),
        }
        Ok(())
    }

    fn propose_forwarded(
        &mut self,
        from: NodeId,
        shard: ShardId,
        command: Vec<u8>,
        credential: Option<SignedCredential>,
    ) -> Result<(), FrameError> {
        let learners = &self.context.learners;
        if self.replicas.shards().contains(shard)
            && learners.is_client_write(&command, shard, credential)
        {
            self.propose(shard, command);
        // After a move, the learner may still have the previous manifest.
        } else if !self.context.moves.former_shards.contains(shard) {
            return Err(FrameError::UnexpectedMessage(from));
        }
        Ok(())
    }

    fn answer_ping(&mut self, from: NodeId, ping: Ping) {
        let serving_ticks = if ping.is_serving { SERVING_TICKS } else { 0 };
        let context = &mut self.context;
        context.learners.learners.entry(from).or_default().serving_until_tick =
            context.tick + serving_ticks;
        if ping.manifest_version < self.manifest_stamp.version {
            context.learners.send_manifest(from, &context.manifest);
        }
        let replicas = self.replicas.iter().filter(|replica| self.is_active(replica.shard()));
        let replicas = replicas.map(|replica| {
            let (applied_size, commit_index) = (replica.applied_size(), replica.commit_index());
            let is_leader = replica.is_leader();
            (replica.shard(), ActiveReplica { applied_size, commit_index, is_leader })
        });
        let learners = &self.context.learners;
        let report = VoterReport {
            ping_id: ping.id,
            epoch: self.context.cell.epoch,
            incarnations: self.node_state.incarnations.clone(),
            replicas: replicas.collect(),
            sizes: self.build_greeting_sizes(),
            shares: self.context.slow_members.list_shares(),
            serving_learners: learners.roster.list_serving().iter().map(|it| it.id).collect(),
            is_growth_stopped: learners.is_growth_stopped,
        };
        self.context.learners.outbox.send(from, LearnerMessage::Report(Box::new(report)));
        if let Some(shards) = self.fences.to_trailer() {
            self.context.learners.outbox.send(from, LearnerMessage::FencedShards(shards));
        }
    }

    fn build_greeting_sizes(&self) -> GreetingSizes {
        let Greeting { sizes, statement, .. } = self.build_greeting();
        GreetingSizes { sizes, statement }
    }

    pub(crate) fn send_delegation_reply(&mut self, to: NodeId, reply: DelegationReply) {
        let now = self.context.now.monotonic;
        let learner = self.context.learners.learners.entry(to).or_default();
        if now >= learner.sizes_sent_at + SIZES_INTERVAL {
            learner.sizes_sent_at = now;
            let sizes = self.build_greeting_sizes();
            self.context.learners.outbox.send(to, LearnerMessage::Sizes(sizes));
        }
        self.context.learners.outbox.send(to, LearnerMessage::RoundReply(Box::new(reply)));
    }

    /// Must follow the flush of the replicas, so that learners' frames leave after Raft's.
    pub(in crate::consensus) fn flush_learners(&mut self, outputs: &mut Vec<Output>) {
        let LearnerPeers { roster, feed, outbox, .. } = &mut self.context.learners;
        outputs.extend(roster.poll_output());
        feed.send_entries(outbox, |shard| {
            let replica = self.replicas.get(shard);
            replica.can_serve_log().then(|| replica.get_committed_log(&self.context.cell))
        });
        outbox.emit_frames(self.context.format_version, outputs);
    }

    pub(crate) fn add_avoided_learners(&self, shares: AvoidedShares) -> AvoidedShares {
        let LearnerPeers { roster, spares, .. } = &self.context.learners;
        roster.add_avoided_learners(shares, spares.list_spares())
    }

    pub(crate) fn set_growth_stopped(&mut self, is_stopped: bool) {
        self.context.learners.is_growth_stopped = is_stopped;
    }

    pub(crate) fn get_learner_metrics(&self) -> LearnerMetrics {
        let LearnerPeers { roster, feed, .. } = &self.context.learners;
        LearnerMetrics {
            spare_count: self.context.learners.spares.list_spares().count() as u64,
            ready_spare_count: self.list_ready_spares().len() as u64,
            ..LearnerMetrics::collect(roster, feed)
        }
    }
}

/// A retired member's key may be stolen, so its host follows only under its next identity.
fn may_follow(roster: &FollowerHosts, cell: &Cell, node: NodeId) -> bool {
    let host = roster.find_host(node);
    host.is_some_and(|host| !host.is_spare || cell.find_member_of_any_epoch(node).is_none())
}
