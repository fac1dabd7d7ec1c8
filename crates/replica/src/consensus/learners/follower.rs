//! A learner's or a spare's counterpart of [`Consensus`](crate::consensus::Consensus): it follows committed logs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshledger_merkle::log::hash_leaf;
use freshledger_protocol::{
    Cell, Epoch, FENCE_WITNESS_COUNT, FormatVersion, NodeId, PublicKey, ShardId, ShardMask,
    SignedManifest, encode,
};
use freshledger_wire::{
    AvoidedShares, Greeting, NodeStatus, Roster, SignedLearnerList, StatusDetails,
};

use super::feed::Feed;
use super::followed_shard::FollowedShard;
use super::message::{
    GreetingSizes, LearnerMessage, LearnerOutbox, Ping, PingId, Subscription, VoterReport,
    decode_frame, is_learner_frame,
};
use super::roster::FollowerHosts;
use super::source::Sources;
use super::spare_state::Spare;
use super::voters::Voters;
use super::{FollowerHost, HostAction, LearnerMetrics};
use crate::certification::{DelegateAccess, DelegatedRound, DelegationReply, LogAccess};
use crate::consensus::membership::open_newer_manifest;
use crate::consensus::tuning::{ELECTION_TICKS, HEARTBEAT_TICKS, LEASE_TICKS};
use crate::consensus::wal_record::build_follower_record;
use crate::consensus::{FrameError, MembershipError, Startup, StartupError, Tuning};
use crate::{BrokenVariant, Mark, Output, RaftPosition, ShardVersion, Time};

/// A learner retains this fraction of `retained_bytes_max`, for those that it may come to relay to.
const RETENTION_DIVISOR: u64 = 16;

pub(crate) struct Follower {
    pub(super) node: NodeId,
    pub(super) root_key: PublicKey,
    pub(super) manifest: SignedManifest,
    /// `None` for an empty spare, whose `cell` has no member and no shard.
    pub(super) cell_index: Option<usize>,
    pub(super) cell: Cell,
    /// `None` for a learner.
    pub(super) spare: Option<Box<Spare>>,
    pub(super) host_action: Option<HostAction>,
    tuning: Tuning,
    pub(super) now: Duration,
    pub(super) tick: u64,
    next_tick_time: Duration,
    /// Random, so that no answer to a ping of an earlier process gives a lease.
    process_id: u64,
    /// Changes whenever the source must start again at this node's cursors.
    stream_id: u64,
    pub(super) shards: BTreeMap<ShardId, FollowedShard>,
    roster: FollowerHosts,
    voters: Voters,
    /// The shards that each voter has last reported as fenced, and the tick of that report.
    voter_fences: BTreeMap<NodeId, (ShardMask, u64)>,
    sources: Sources,
    feed: Feed,
    pub(super) outbox: LearnerOutbox,
    /// From the delegate.
    sizes: GreetingSizes,
    /// Whether the WAL lacks its owner or `format_version`, which keep other nodes and older programs out.
    pub(super) is_record_due: bool,
    pub(super) next_wal_sequence: u64,
    pub(super) format_version: FormatVersion,
    pub(super) is_manifest_dirty: bool,
    /// Whether every shard had a lease at the last heartbeat.
    is_serving: bool,
    has_new_shares: bool,
    pub(super) is_stopping: bool,
}

impl Follower {
    pub(crate) fn new(startup: Startup<()>, zone: String) -> Result<Self, StartupError> {
        let Startup { node, root_key, cell_index, .. } = startup;
        let manifest = startup.manifest.open(&root_key)?;
        startup.wal.check_owner(manifest.cluster_id, node)?;
        let cell = match cell_index {
            Some(index) => {
                manifest.cells.get(index).ok_or(StartupError::UnknownCell(index))?.clone()
            }
            None => {
                let (shards, members, replacements) = Default::default();
                Cell { epoch: Epoch(0), shards, members, replacements }
            }
        };
        let mut roster = FollowerHosts::new(root_key, cell_index.unwrap_or(usize::MAX));
        let ordering_shard = cell.shards.iter().next();
        if let Some(version) =
            startup.checkpoints.iter().find(|it| Some(it.head.shard) == ordering_shard)
        {
            roster.update_roster(&version.roster);
        }
        let digest = hash_leaf(&encode(&("process id", startup.seed)));
        let process_id = u64::from_le_bytes(*digest.first_chunk().expect("a digest has 32 bytes"));
        let cell_shards = cell.shards;
        let checkpoints =
            startup.checkpoints.iter().filter(|it| cell_shards.contains(it.head.shard));
        let shards = checkpoints.map(|it| (it.head.shard, FollowedShard::new(it)));
        Ok(Self {
            node,
            root_key,
            manifest: startup.manifest.clone(),
            cell_index,
            spare: None,
            host_action: None,
            tuning: startup.tuning,
            now: startup.now.monotonic,
            tick: 0,
            next_tick_time: startup.now.monotonic,
            process_id,
            stream_id: process_id,
            shards: shards.collect(),
            roster,
            voters: Voters::default(),
            voter_fences: BTreeMap::new(),
            sources: Sources::new(node, zone, cell.members.first().map_or(node, |it| it.id)),
            cell,
            feed: Feed::default(),
            outbox: LearnerOutbox::default(),
            sizes: GreetingSizes::default(),
            format_version: startup.wal.format_version.max(FormatVersion::OLDEST_ACTIVE),
            next_wal_sequence: startup.next_wal_sequence,
            is_record_due: startup.wal.node_state.is_none(),
            is_manifest_dirty: false,
            is_serving: false,
            has_new_shares: false,
            is_stopping: false,
        })
    }

    pub(crate) fn handle_time(&mut self, Time { monotonic: now, .. }: Time) {
        self.now = now;
        if now < self.next_tick_time {
            return;
        }
        self.next_tick_time = now + self.tuning.tick_interval();
        let tick = self.tick;
        if !self.is_following() {
            self.tick += 1;
            return;
        }
        let bytes_max =
            self.tuning.retained_bytes_max / RETENTION_DIVISOR / self.shards.len() as u64;
        self.shards.values_mut().for_each(|shard| shard.compact_log(bytes_max));
        self.feed.handle_tick(tick, |node| self.roster.is_learner(node));
        if tick.is_multiple_of(ELECTION_TICKS) {
            // A voter whose list lacks this node cannot answer it.
            for voter in Vec::from_iter(self.list_silent_voters()) {
                self.roster.send_list(&mut self.outbox, voter);
            }
        }
        if tick.is_multiple_of(HEARTBEAT_TICKS) {
            self.handle_heartbeat();
        }
        self.tick += 1;
    }

    pub(crate) fn next_deadline(&self) -> Duration {
        self.next_tick_time
    }

    /// An empty spare has no voters, and an admitted one waits for its promotion.
    fn is_following(&self) -> bool {
        !self.shards.is_empty() && !self.is_admitted()
    }

    pub(super) fn has_all_leases(&self) -> bool {
        self.shards.keys().all(|shard| self.now < self.get_lease_expiry(*shard))
    }

    fn handle_heartbeat(&mut self) {
        if !self.is_following() {
            return;
        }
        for (&id, shard) in &mut self.shards {
            shard
                .history
                .retain_voters(|voter| self.voters.find_report(voter, self.tick).is_some());
            if shard.detect_starvation(self.voters.find_commit_index(id, self.tick)) {
                self.sources.handle_starvation(self.tick);
            }
        }
        self.choose_sources();
        let report = self.voters.find_report(self.sources.delegate, self.tick);
        self.roster.update_serving(report.iter().flat_map(|it| &it.serving_learners).copied());
        let id =
            PingId { process_id: self.process_id, monotonic_micros: self.now.as_micros() as u64 };
        self.is_serving = !self.is_stopping && self.has_all_leases();
        let manifest_version = self.manifest.get_unverified().version;
        let ping = Ping { id, manifest_version, is_serving: self.is_serving };
        let spare_report = self.update_readiness();
        let mut nodes = Vec::from_iter(self.cell.members.iter().map(|member| member.id));
        for &voter in &nodes {
            self.outbox.send(voter, LearnerMessage::ListVersion(self.roster.get_version()));
            spare_report.iter().for_each(|report| self.outbox.send(voter, report.clone()));
            self.outbox.send(voter, LearnerMessage::Ping(ping));
        }
        nodes.extend(Some(self.sources.source).filter(|source| !nodes.contains(source)));
        self.send_subscriptions(&nodes);
        self.has_new_shares = true;
    }

    fn send_subscriptions(&mut self, nodes: &[NodeId]) {
        let cursors = self.shards.iter().map(|(id, shard)| (*id, shard.get_cursor()));
        let cursors = Arc::new(BTreeMap::from_iter(cursors));
        for &node in nodes {
            let stream_id = (node == self.sources.source).then_some(self.stream_id);
            let subscription = Subscription { stream_id, cursors: Arc::clone(&cursors) };
            self.outbox.send(node, LearnerMessage::Subscription(subscription));
        }
    }

    fn restart_stream(&mut self) {
        self.stream_id = self.stream_id.wrapping_add(1);
        self.send_subscriptions(&[self.sources.source]);
    }

    fn choose_sources(&mut self) {
        if !self.is_following() {
            return;
        }
        let Self { sources, cell, voters, roster, tick, .. } = self;
        if let Some(previous) = sources.choose_nodes(cell, voters, roster, *tick) {
            self.send_subscriptions(&[previous]);
            self.restart_stream();
        }
    }

    /// Handles a frame from the authenticated node `from`, and returns its replies to rounds.
    pub(crate) fn handle_frame(
        &mut self,
        from: NodeId,
        frame: &[u8],
    ) -> Result<Vec<DelegationReply>, FrameError> {
        let mut replies = Vec::new();
        // The voters take a spare for a member before it is one.
        if self.spare.is_some() && !is_learner_frame(frame) {
            return Ok(replies);
        }
        let (version, messages) = decode_frame(frame)?;
        if self.cell.find_member(from).is_some() || from == self.sources.source {
            self.activate_version(version);
        }
        for message in messages {
            let is_voter = self.cell.find_member(from).is_some();
            match message {
                LearnerMessage::ListVersion(version) => {
                    self.roster.handle_version(&mut self.outbox, from, version);
                }
                LearnerMessage::List(list) => drop(self.handle_learner_list(*list)?),
                LearnerMessage::Manifest(manifest) => self.handle_manifest(*manifest)?,
                LearnerMessage::Claim(cell_index, manifest) => {
                    self.handle_claim(from, cell_index as usize, &manifest)?;
                }
                _ if !self.is_following() => {}
                LearnerMessage::Subscription(subscription) if self.roster.is_learner(from) => {
                    self.feed.handle_subscription(from, &subscription, self.cell.shards, self.tick);
                }
                _ if !is_voter && from != self.sources.source => {}
                LearnerMessage::Entries { stream_id, shard, previous_index, entries } => {
                    let Some(shard) = self.shards.get_mut(&shard) else { continue };
                    if shard.has_conflict(previous_index, &entries) {
                        match is_voter {
                            true => shard.record_divergence(),
                            false => self.report_failure(from),
                        }
                    } else if !shard.append_entries(previous_index, entries)
                        && stream_id == self.stream_id
                    {
                        self.restart_stream();
                    }
                }
                LearnerMessage::Compacted { stream_id, .. } if stream_id != self.stream_id => {}
                LearnerMessage::Compacted { shard, base_index, .. } => {
                    let Some(shard) = self.shards.get_mut(&shard) else { continue };
                    match shard.get_cursor().last_index < base_index {
                        true if is_voter => shard.request_snapshot(base_index),
                        // The snapshot may yet reach the relay's entries.
                        true if !shard.is_fetching() => self.report_failure(from),
                        _ => {}
                    }
                }
                _ if !is_voter => {}
                LearnerMessage::Report(report) => self.handle_report(from, *report),
                LearnerMessage::LogRoots(roots) => {
                    for (shard, (index, log_root)) in roots {
                        let Some(shard) = self.shards.get_mut(&shard) else { continue };
                        shard.history.record_voter_root(from, index, log_root);
                    }
                }
                LearnerMessage::FencedShards(shards) => {
                    self.voter_fences.insert(from, (shards, self.tick));
                }
                LearnerMessage::Sizes(sizes) => self.sizes = sizes.remove_own_statement(from),
                LearnerMessage::RoundReply(reply) => replies.push(*reply),
                _ => return Err(FrameError::UnexpectedMessage(from)),
            }
        }
        Ok(replies)
    }

    pub(crate) fn format_version(&self) -> FormatVersion {
        self.format_version
    }

    pub(crate) fn activate_version(&mut self, version: FormatVersion) {
        if version > self.format_version {
            (self.format_version, self.is_record_due) = (version, true);
        }
    }

    fn handle_report(&mut self, from: NodeId, report: VoterReport) {
        if report.epoch > self.cell.epoch && self.manifest.get_unverified().is_chained {
            self.outbox.send(from, LearnerMessage::ManifestRequest);
        }
        if (report.ping_id.process_id, report.epoch) != (self.process_id, self.cell.epoch) {
            return;
        }
        if from == self.sources.delegate {
            self.sizes = report.sizes.clone().remove_own_statement(from);
        }
        let duration = self.tuning.tick_interval() * LEASE_TICKS as u32;
        let get_size = |shard| self.shards.get(&shard).map_or(0, |shard| shard.head.size);
        self.voters.record_report(from, report, (self.now, self.tick), duration, get_size);
        let deadline = self.now + self.tuning.election_timeout;
        for (&id, shard) in &mut self.shards {
            let last_index = shard.get_cursor().last_index;
            shard.history.compare_indexes(
                self.voters.list_commits(id, self.tick),
                last_index,
                deadline,
            );
            if shard.history.has_diverged() {
                shard.record_divergence();
            }
            shard.has_caught_up = match shard.has_caught_up {
                true => !shard.history.is_ahead(),
                false => {
                    !shard.is_fetching()
                        && shard.history.is_verified()
                        && self.now < self.voters.get_lease_expiry(id)
                }
            };
        }
    }

    /// Adopts `manifest` if it is newer. A learner passes it to no voter, so it starts no epoch.
    pub(crate) fn handle_manifest(
        &mut self,
        manifest: SignedManifest,
    ) -> Result<(), MembershipError> {
        if self.shards.is_empty() {
            return self.merge_manifest(&manifest);
        }
        // A replacement whose epoch no shard has reached may have been abandoned.
        let may_be_abandoned = !self.manifest.get_unverified().is_chained
            && self.shards.values().all(|shard| shard.head.epoch < self.cell.epoch);
        let base_cell = self.cell.undo_replacement().filter(|_| may_be_abandoned);
        let own_cell = base_cell.as_ref().unwrap_or(&self.cell);
        if let Some((manifest, cell)) =
            open_newer_manifest(&manifest, &self.root_key, &self.manifest, own_cell)?
        {
            let has_other_voters = cell.epoch != self.cell.epoch || !cell.extends(&self.cell);
            if has_other_voters || cell.shards != self.cell.shards {
                self.sizes = GreetingSizes::default();
            }
            if has_other_voters {
                self.voters = Voters::default();
            }
            self.shards.retain(|shard, _| cell.shards.contains(*shard));
            self.feed.retain_shards(cell.shards);
            self.cell = cell;
            self.manifest = manifest;
            self.is_manifest_dirty = true;
            self.handle_heartbeat();
        }
        Ok(())
    }

    pub(crate) fn handle_learner_list(
        &mut self,
        list: SignedLearnerList,
    ) -> Result<u64, MembershipError> {
        self.roster.adopt_list(list)
    }

    pub(crate) fn manifest(&self) -> &SignedManifest {
        &self.manifest
    }

    pub(crate) fn cell(&self) -> &Cell {
        &self.cell
    }

    pub(crate) fn get_hosted_shards(&self) -> ShardMask {
        self.cell.shards
    }

    pub(crate) fn handle_peer_disconnected(&mut self, peer: NodeId) {
        self.voters.record_disconnection(peer);
        self.report_failure(peer);
    }

    fn get_shard_mut(&mut self, shard: ShardId) -> &mut FollowedShard {
        self.shards.get_mut(&shard).expect("the node follows the shard")
    }

    pub(crate) fn handle_applied(&mut self, version: &ShardVersion) {
        self.get_shard_mut(version.head.shard).handle_applied(version);
        self.update_roster(version);
    }

    fn update_roster(&mut self, version: &ShardVersion) {
        if version.head.shard == self.cell.get_ordering_shard() {
            self.roster.update_roster(&version.roster);
        }
    }

    pub(crate) fn find_roster(&self) -> Option<&Arc<Roster>> {
        let ordering_shard = self.cell.shards.iter().next()?;
        self.is_active(ordering_shard).then(|| self.roster.get_roster())
    }

    pub(crate) fn poll_hosts(&mut self) -> Option<Vec<FollowerHost>> {
        self.roster.poll_hosts()
    }

    pub(crate) fn poll_host_action(&mut self) -> Option<HostAction> {
        self.host_action.take()
    }

    pub(crate) fn get_cell_index(&self) -> Option<usize> {
        self.cell_index
    }

    pub(crate) fn handle_checkpoint_saved(&mut self, shard: ShardId, position: RaftPosition) {
        self.get_shard_mut(shard).handle_checkpoint_saved(position.index.0);
    }

    pub(crate) fn handle_snapshot_installed(&mut self, version: &ShardVersion) {
        self.get_shard_mut(version.head.shard).handle_snapshot_installed(version);
        self.update_roster(version);
        self.send_subscriptions(&[self.sources.source]);
    }

    pub(crate) fn handle_snapshot_failed(&mut self, shard: ShardId) {
        let tick = self.tick;
        self.get_shard_mut(shard).handle_snapshot_failed(tick);
    }

    pub(crate) fn handle_snapshot_required(&mut self, shard: ShardId) {
        self.get_shard_mut(shard).request_snapshot(0);
    }

    pub(crate) fn begin_shutdown(&mut self) {
        self.is_stopping = true;
        self.handle_heartbeat();
    }

    pub(crate) fn flush(&mut self, outputs: &mut Vec<Output>) {
        if std::mem::take(&mut self.is_record_due) {
            let record = build_follower_record(
                self.root_key.to_cluster_id(),
                self.node,
                self.format_version,
            );
            let sequence = self.next_wal_sequence;
            self.next_wal_sequence += 1;
            outputs.push(Output::Persist { sequence, record, mark: Mark::default() });
        }
        outputs.extend(self.spare.as_mut().and_then(|spare| spare.poll_truncation()));
        outputs.extend(self.roster.poll_output());
        if std::mem::take(&mut self.is_manifest_dirty) {
            outputs.push(Output::StoreManifest(Box::new(self.manifest.clone())));
        }
        let is_following = self.is_following();
        let Self { feed, outbox, shards, sources, voters, spare, tick, .. } = self;
        feed.send_entries(outbox, |id| {
            let shard = &shards[&id];
            (!shard.has_diverged).then(|| (&shard.log, shard.get_cursor().last_index))
        });
        outbox.emit_frames(self.format_version, outputs);
        for (&id, shard) in shards.iter_mut().filter(|_| is_following) {
            // A learner can wait, so it copies within its zone.
            let choose_voter = || {
                let source = spare.as_ref().and_then(|_| voters.choose_snapshot_source(id, *tick));
                source.unwrap_or(sources.delegate)
            };
            outputs.extend(shard.poll_output(choose_voter, *tick));
        }
    }

    pub(crate) fn get_lease_expiry(&self, shard: ShardId) -> Duration {
        if self.is_active(shard) { self.voters.get_lease_expiry(shard) } else { Duration::ZERO }
    }

    pub(crate) fn get_peer_round_trip(&self) -> Duration {
        self.voters.find_shortest_round_trip(self.tick).unwrap_or(self.tuning.election_timeout)
    }

    pub(crate) fn list_silent_voters(&self) -> impl Iterator<Item = NodeId> {
        let voters = self.cell.members.iter().map(|member| member.id);
        voters.filter(|voter| self.voters.find_report(*voter, self.tick).is_none())
    }

    fn find_delegate_report(&self) -> Option<&VoterReport> {
        self.voters.find_report(self.sources.delegate, self.tick)
    }

    fn list_voter_shares(&self) -> AvoidedShares {
        self.find_delegate_report().map(|report| report.shares.clone()).unwrap_or_default()
    }

    pub(crate) fn poll_avoided_shares(&mut self) -> Option<AvoidedShares> {
        let own_spare = self.spare.iter().map(|_| self.node);
        std::mem::take(&mut self.has_new_shares)
            .then(|| self.roster.add_avoided_learners(self.list_voter_shares(), own_spare))
    }

    pub(crate) fn is_growth_stopped(&self) -> bool {
        self.find_delegate_report().is_some_and(|report| report.is_growth_stopped)
    }

    /// Repeats the delegate's greeting. The learner's own sizes may exceed what a quorum has applied.
    pub(crate) fn build_greeting(&self) -> Greeting {
        let GreetingSizes { mut sizes, statement } = self.sizes.clone();
        if BrokenVariant::LearnerSizesAsQuorumSizes.is_enabled() {
            sizes = self.shards.values().map(|shard| shard.head.size).collect();
        }
        let mut shares = self.list_voter_shares();
        shares.0.extend(self.list_silent_voters().map(|voter| (voter, AvoidedShares::DOWN)));
        if !self.is_serving {
            shares.0.push((self.node, AvoidedShares::PERCENT_MAX));
        }
        let learners = self.roster.find_advertised();
        Greeting { sizes, statement, shares: Some(shares), learners, ..Greeting::default() }
    }

    pub(crate) fn status(&self) -> NodeStatus {
        let replicas = self
            .shards
            .iter()
            .map(|(&id, it)| it.build_status(self.is_active(id), self.leader(id)));
        let needs_voters = self.shards.values().any(|shard| !shard.has_caught_up);
        NodeStatus {
            node: self.node,
            incarnation: 0,
            manifest_version: self.manifest.get_unverified().version,
            waiting_for: self.list_silent_voters().filter(|_| needs_voters).collect(),
            missing_segment_count: 0,
            replicas: replicas.collect(),
            details: StatusDetails {
                fenced_shards: self
                    .shards
                    .keys()
                    .copied()
                    .filter(|it| self.is_fenced(*it))
                    .collect(),
                ..StatusDetails::new(self.format_version)
            },
        }
    }

    /// Returns whether enough voters have recently reported a fence for the others to adopt it.
    fn is_fenced(&self, shard: ShardId) -> bool {
        let fences = self.voter_fences.values();
        let witnesses = fences
            .filter(|(shards, tick)| shards.contains(shard) && self.tick <= tick + LEASE_TICKS);
        witnesses.count() >= FENCE_WITNESS_COUNT
    }

    pub(crate) fn get_learner_metrics(&self) -> LearnerMetrics {
        let metrics = LearnerMetrics::collect(&self.roster, &self.feed);
        let diverged_shard_count = self.shards.values().filter(|it| it.has_diverged).count() as u64;
        LearnerMetrics {
            source_change_count: self.sources.change_count,
            diverged_shard_count,
            ..metrics
        }
    }
}

impl LogAccess for Follower {
    fn is_active(&self, shard: ShardId) -> bool {
        self.shards.get(&shard).is_some_and(|shard| shard.has_caught_up && !shard.has_diverged)
            && !self.is_admitted()
            && !self.roster.is_removed(self.node)
    }

    fn leader(&self, shard: ShardId) -> Option<NodeId> {
        self.voters.find_leader(shard, self.tick)
    }

    /// A voter that is not the leader passes the command on.
    fn propose_write(&mut self, write: &crate::EncodedWrite) {
        let (shard, command) = (write.shard, write.command.clone());
        let message = match self.format_version >= FormatVersion::V4 {
            true => {
                let credential = write.credential.get_signed().clone();
                LearnerMessage::SignedForward(shard, command, credential)
            }
            false => LearnerMessage::Forward(shard, command),
        };
        self.outbox.send(self.leader(shard).unwrap_or(self.sources.delegate), message);
    }
}

impl DelegateAccess for Follower {
    fn send_round(&mut self, round: DelegatedRound) -> NodeId {
        self.outbox.send(self.sources.delegate, LearnerMessage::Round(round));
        self.sources.delegate
    }

    fn report_divergence(&mut self, shard: ShardId) {
        self.get_shard_mut(shard).record_divergence();
    }

    fn report_failure(&mut self, node: NodeId) {
        self.sources.penalize_node(node, self.tick);
        self.choose_sources();
    }
}
