//! What a voter does for its cell's learners and spares: reports, entries and forwarded writes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use freshledger_protocol::{
    Cell, Command, FormatVersion, NodeId, PublicKey, ShardId, SignedCredential, SignedManifest,
    Write, decode,
};
use freshledger_wire::{
    AvoidedShares, Endpoint, Greeting, RecoveryReset, RequiredRole, SignedLearnerList,
};

use super::feed::Feed;
use super::message::{
    ActiveReplica, GreetingSizes, LearnerMessage, LearnerOutbox, Ping, VoterReport, decode_frame,
};
use super::roster::FollowerHosts;
use super::spare_pool::SparePool;
use super::{FollowerHost, LearnerMetrics};
use crate::certification::{DelegatedRound, DelegationReply};
use crate::consensus::context::Context;
use crate::consensus::tuning::HEARTBEAT_TICKS;
use crate::consensus::{Consensus, FrameError, MembershipError};
use crate::{CredentialVerifier, Output};

/// A learner counts as serving for this many ticks after a ping that says so.
const SERVING_TICKS: u64 = 4 * HEARTBEAT_TICKS;
/// The least time between two updates of a busy learner's greeting.
const SIZES_INTERVAL: Duration = Duration::from_millis(4);

pub(in crate::consensus) struct LearnerPeers {
    pub(super) roster: FollowerHosts,
    pub(super) spares: SparePool,
    /// The members that have confirmed this node's retirement.
    pub(super) retirement_witnesses: BTreeSet<NodeId>,
    pub(in crate::consensus) feed: Feed,
    pub(in crate::consensus) outbox: LearnerOutbox,
    learners: BTreeMap<NodeId, LearnerState>,
    is_growth_stopped: bool,
    shard_count: u8,
    credentials: CredentialVerifier,
}

#[derive(Default)]
struct LearnerState {
    serving_until_tick: u64,
    sizes_sent_at: Duration,
}

impl LearnerPeers {
    pub(in crate::consensus) fn new(
        root_key: PublicKey,
        cell_index: usize,
        shard_count: u8,
    ) -> Self {
        let (spares, retirement_witnesses, feed, outbox, learners) = Default::default();
        let roster = FollowerHosts::new(root_key, cell_index);
        let credentials = CredentialVerifier::new(root_key);
        Self {
            roster,
            spares,
            retirement_witnesses,
            feed,
            outbox,
            learners,
            is_growth_stopped: false,
            shard_count,
            credentials,
        }
    }

    /// A learner may forward only what the client with `signed` could have written, and no command of
    /// the protocol.
    fn is_client_write(
        &self,
        command: &[u8],
        shard: ShardId,
        signed: Option<SignedCredential>,
    ) -> bool {
        let Ok(Command::Write(id, Write { body, .. })) = decode(command) else { return false };
        let is_authorized = |signed| {
            let credential = self.credentials.verify(signed).map(|it| it.get_credential());
            credential.is_ok_and(|it| it.id == id && it.role >= body.get_required_role())
        };
        RecoveryReset::list_resets(id, &body).next().is_none()
            && body.validate().is_ok()
            && body.compute_shard(self.shard_count) == shard
            && signed.is_none_or(is_authorized)
    }

    /// Returns the index up to which no learner needs the entries of `shard`.
    pub(in crate::consensus) fn find_received_index(&self, shard: ShardId) -> u64 {
        self.feed.find_received_index(shard)
    }

    pub(in crate::consensus) fn find_advertised(&self) -> Option<Arc<[Endpoint]>> {
        self.roster.find_advertised()
    }

    pub(in crate::consensus) fn send_manifest(&mut self, to: NodeId, manifest: &SignedManifest) {
        self.outbox.send(to, LearnerMessage::Manifest(Box::new(manifest.clone())));
    }

    pub(in crate::consensus) fn broadcast_manifest(&mut self, manifest: &SignedManifest) {
        for learner in Vec::from_iter(self.learners.keys().copied()) {
            self.send_manifest(learner, manifest);
        }
    }

    /// A learner that has missed five replacements knows no member, so it sends no ping.
    pub(in crate::consensus) fn offer_manifest(&mut self, manifest: &SignedManifest) {
        let learners = self.roster.list_learners().map(|learner| learner.id);
        for learner in Vec::from_iter(learners.filter(|id| !self.learners.contains_key(id))) {
            self.send_manifest(learner, manifest);
        }
    }

    pub(in crate::consensus) fn handle_disconnected(&mut self, node: NodeId) {
        self.learners.remove(&node);
    }
}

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

#[cfg(test)]
mod tests {
    use freshledger_protocol::{
        Credential, CredentialId, CredentialRole, RequestId, Signed, SigningKey, WriteBody, encode,
    };

    use super::*;

    #[test]
    fn forwarded_write_needs_the_signed_credential_that_it_names() {
        let [root_key, other_key] = [0, 1].map(|seed| SigningKey::from_seed(&[seed; 32]));
        let learners = LearnerPeers::new(root_key.public_key(), 0, 1);
        let body = WriteBody::SuspendAccount("user:ann".parse().unwrap());
        let request_id = RequestId([0; 16]);
        let write = Write { request_id, base_size: 0, if_version: None, actor: None, body };
        let command = encode(&Command::Write(CredentialId(1), write));
        for (id, role, key, expected) in [
            (1, CredentialRole::Writer, &root_key, true),
            (2, CredentialRole::Admin, &root_key, false),
            (1, CredentialRole::Reader, &root_key, false),
            (1, CredentialRole::Writer, &other_key, false),
        ] {
            let signed = Signed::new(Credential { id: CredentialId(id), role }, key);
            let actual = learners.is_client_write(&command, ShardId(0), Some(signed));
            assert_eq!(actual, expected, "credential {id} with role {role}");
        }
    }
}
