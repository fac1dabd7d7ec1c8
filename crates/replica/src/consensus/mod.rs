//! Raft for all of a node's shards, recovery, WAL records and peer frames.
//!
//! Inputs only change memory. [`Consensus::flush`] turns everything since the previous flush into
//! one WAL record and one frame for each peer. `docs/internals/replication.md` is an overview.

mod assessment;
mod clock;
mod clock_confirmation;
mod clock_requests;
mod configuration;
mod context;
mod delays;
mod divergence;
mod error;
mod failure_detector;
mod fences;
mod frame;
mod frame_access;
mod frame_pacing;
mod healing;
mod health_report;
mod incarnation;
mod learners;
mod lease;
mod log;
mod log_recovery;
mod member_report;
mod membership;
mod moves;
mod outbox;
mod pacing;
mod placement;
mod quorum_delay;
mod quorum_sizes;
mod raft_message;
mod recovery;
mod replica;
mod replica_set;
mod slow_members;
mod startup;
#[cfg(test)]
mod tests;
mod traffic;
mod transitions;
mod tuning;
mod upgrade;
mod wal_record;
mod wal_tracker;

use std::time::Duration;

use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{Cell, NodeId, ShardId, ShardMask};
use freshledger_wire::{NodeStatus, ReplicaState, StatusDetails};

use self::configuration::Configuration;
pub use self::context::ConsensusCounters;
use self::context::Context;
pub use self::delays::ServiceDelays;
pub use self::error::{FrameError, MembershipError};
pub use self::frame::PEER_FRAME_BYTES_MAX;
use self::frame::{Frame, ManifestStamp, PeerMessage};
pub use self::frame_access::{build_certification_frame, list_certification_messages};
use self::incarnation::Incarnation;
pub(crate) use self::learners::Follower;
pub use self::learners::{FollowerHost, HostAction, LearnerMetrics, ReadySpare, is_learner_frame};
use self::lease::Leases;
use self::quorum_sizes::SizeReports;
use self::recovery::RecoveryRound;
use self::replica_set::ReplicaSet;
pub use self::slow_members::MemberQueueWaits;
pub use self::startup::{Startup, StartupError};
pub use self::traffic::{TrafficCount, TrafficCounts, TrafficKind};
pub use self::tuning::Tuning;
use self::tuning::{ELECTION_TICKS, HEARTBEAT_TICKS, RETRY_TICKS};
use self::upgrade::PeerSupport;
use self::wal_record::{NodeState, WalRecord};
pub use self::wal_record::{WalError, WalReplay, format_record};
use self::wal_tracker::UnsyncedRecord;
use crate::certification::CertificationMessage;
use crate::{BrokenVariant, Mark, Output, RaftPosition, ShardVersion, Time};

/// The multi-group Raft driver of one node.
pub struct Consensus {
    context: Context,
    replicas: ReplicaSet,
    next_tick_time: Duration,
    node_state: NodeState,
    /// Whether the next flush must write `node_state`, and with it the mark.
    is_node_state_dirty: bool,
    /// The WAL record that holds the node's incarnation. No frame leaves before it is synced.
    incarnation_sequence: u64,
    /// The shards that the newest mark covers.
    recovered_shards: ShardMask,
    /// The shards that have never completed log recovery in this process.
    unproven_shards: ShardMask,
    /// Whether an operator has stated that this process found its disk current.
    is_vouched: bool,
    recovery: Option<RecoveryRound>,
    is_base_record_due: bool,
    manifest_stamp: ManifestStamp,
    transition_signatures: transitions::TransitionSignatures,
    healing: healing::Healing,
    peers: Vec<NodeId>,
    peer_support: PeerSupport,
    size_reports: SizeReports,
    leases: Leases,
    root_exchange: divergence::RootExchange,
    fences: fences::Fences,
    /// Whether the runtime has yet to be told of the manifest.
    is_manifest_dirty: bool,
}

impl Consensus {
    /// Advances the clock. Call it before each batch of inputs and at [`Self::next_deadline`].
    pub fn handle_time(&mut self, now: Time) {
        let previous = std::mem::replace(&mut self.context.now, now).monotonic;
        self.context.update_clock();
        if now.monotonic < self.next_tick_time {
            return;
        }
        self.context
            .delays
            .record_tick(now.monotonic - self.next_tick_time, now.monotonic - previous);
        // Missed ticks are skipped: the node's own stall says nothing about its peers.
        self.next_tick_time = now.monotonic + self.context.tuning.tick_interval();
        self.context.tick += 1;
        self.context.pacer.handle_tick(&self.context.tuning);
        let tick = self.context.tick;
        for shard in self.replicas.shards().iter() {
            self.replicas.get_mut(shard).handle_tick(&mut self.context);
        }
        self.replicas.compact_logs(self.context.tuning.retained_bytes_max);
        self.update_learners();
        if tick.is_multiple_of(HEARTBEAT_TICKS) {
            self.broadcast(&PeerMessage::Ping { tick });
            self.context.detector.start_round_trip(tick, now.monotonic);
            self.record_lease_ping();
            self.compare_delays();
            self.request_reports();
            self.poll_sources();
            self.exchange_log_roots();
            self.sign_transition();
            self.advance_healing();
        }
        if tick.is_multiple_of(RETRY_TICKS) {
            self.request_recovery();
            self.request_retirement();
        }
        if tick.is_multiple_of(ELECTION_TICKS) {
            self.update_peers();
            self.offer_manifest();
            self.repeat_claims();
            self.offer_manifest_to_sources();
            self.announce_learner_list();
        }
    }

    /// Returns the monotonic time at which [`Self::handle_time`] and a flush are due.
    pub fn next_deadline(&self) -> Duration {
        let deadlines = [self.context.pacer.next_deadline(), self.context.outbox.next_deadline()];
        deadlines.into_iter().flatten().fold(self.next_tick_time, Duration::min)
    }

    /// Handles a frame from the authenticated peer `from`. Returns its certification messages,
    /// or none if the frame names an outdated incarnation.
    pub fn handle_peer_frame(
        &mut self,
        from: NodeId,
        frame: &[u8],
    ) -> Result<Vec<CertificationMessage>, FrameError> {
        let mut frame =
            Frame::decode(frame, self.replicas.shards() | self.context.moves.former_shards)?;
        if !self.exchange_manifests(from, &frame)? {
            return Ok(Vec::new());
        }
        // The manifest in this very frame may have ended a move.
        frame.remove_shards(self.context.moves.former_shards - self.replicas.shards());
        if !self.is_peer(from) {
            let retired = self.context.cell.find_member_of_any_epoch(from);
            return retired.map(|_| Vec::new()).ok_or(FrameError::UnknownPeer(from));
        }
        if !self.admit_version(from, frame.versions) {
            return Ok(Vec::new());
        }
        self.handle_peer_fences(from, frame.fenced_shards);
        if !self.admit_frame(from, &frame) {
            return Ok(Vec::new());
        }
        self.context.detector.record_frame(from, self.context.tick);
        let mut certification_messages = Vec::new();
        for message in frame.messages {
            let context = &mut self.context;
            match message {
                PeerMessage::Raft(shard, message) => {
                    self.replicas.get_mut(shard).handle_message(context, from, message);
                }
                PeerMessage::Commit(shard, position) => self.handle_commit_hint(shard, position),
                PeerMessage::Forward(shard, commands) => {
                    if self.replicas.get(shard).is_leader() {
                        commands.into_iter().for_each(|command| self.propose(shard, command));
                    }
                }
                PeerMessage::Certification(message) => certification_messages.push(message),
                PeerMessage::Ping { tick } => {
                    let eligible = self.replicas.iter().filter(|replica| replica.can_lead(context));
                    let eligible_shards = eligible.map(|replica| replica.shard()).collect();
                    context.outbox.send(from, PeerMessage::Pong { tick, eligible_shards });
                    self.record_peer_tick(from, tick);
                }
                PeerMessage::Pong { tick, eligible_shards } => {
                    self.handle_pong(from, tick, eligible_shards)
                }
                PeerMessage::ReportRequest(reading) => self.answer_report_request(from, reading),
                PeerMessage::Report(report) => self.handle_member_report(from, report),
                PeerMessage::RecoveryRequest(nonce) => self.answer_recovery_request(from, nonce),
                PeerMessage::RecoveryAnswer(nonce, reports) => {
                    self.handle_recovery_answer(from, nonce, reports);
                }
                // The sender answers again, and has then applied its resets.
                PeerMessage::RecoveryAnswerWithResets(nonce, mut reports, resets) => {
                    reports.retain(|report| resets.iter().all(|it| it.shard != report.shard));
                    self.handle_recovery_answer(from, nonce, reports);
                }
                PeerMessage::Manifest(_) => {}
                PeerMessage::Health(report) => self.handle_health_report(from, report),
                PeerMessage::TransitionSignature(epoch, signature) => {
                    self.handle_transition_signature(from, epoch, signature)
                }
                PeerMessage::SizeReport(report) => self.handle_size_report(from, *report),
                PeerMessage::EpochStatement(shard, signature) => {
                    self.replicas.get_mut(shard).handle_epoch_statement(context, from, signature);
                }
            }
        }
        Ok(certification_messages)
    }

    fn handle_pong(&mut self, from: NodeId, tick: u64, eligible_shards: ShardMask) {
        let context = &mut self.context;
        let is_congested = !context.delays.find_answered_congestion().is_zero();
        context.detector.record_pong(from, tick, eligible_shards, context.tick, is_congested);
        context.detector.finish_round_trip(tick, context.now.monotonic);
        context.delays.record_pong(from, tick, context.tick, context.now.monotonic);
        self.record_lease_pong(from, tick, eligible_shards);
    }

    /// Notes that the connection to `peer` closed, so its shards need not wait for a timeout.
    pub fn handle_peer_disconnected(&mut self, peer: NodeId) {
        self.context.learners.handle_disconnected(peer);
        self.context.detector.record_failure(peer);
        for shard in self.replicas.shards().iter() {
            self.replicas.get_mut(shard).handle_peer_disconnected(peer);
        }
    }

    /// Notes that all WAL records up to `sequence` are durable and their mark is stored.
    pub fn handle_wal_synced(&mut self, sequence: u64) {
        while let Some(record) = self.context.wal.pop_synced(sequence) {
            for (shard, position) in record.positions {
                if self.replicas.shards().contains(shard) {
                    self.replicas.get_mut(shard).handle_persisted(position);
                }
            }
        }
        self.context.outbox.release_synced(self.context.wal.synced_sequence());
    }

    /// Notes that a shard's state machine has reached `version`.
    pub fn handle_applied(&mut self, version: &ShardVersion) {
        self.replicas.get_mut(version.head.shard).handle_applied(&self.context, version);
        self.confirm_seal_statements(version.head.shard);
        self.update_roster();
    }

    /// Notes that a checkpoint of `shard` at `position` is durable.
    pub fn handle_checkpoint_saved(&mut self, shard: ShardId, position: RaftPosition) {
        self.replicas.get_mut(shard).handle_checkpoint_saved(position.index.0);
        self.is_base_record_due = true;
    }

    /// Completes an [`Output::FetchSnapshot`]: `version` is the state and a durable checkpoint.
    pub fn handle_snapshot_installed(&mut self, version: &ShardVersion) {
        self.context.counters.snapshot_count += 1;
        self.replicas.get_mut(version.head.shard).handle_snapshot_installed(&self.context, version);
        self.handle_checkpoint_saved(version.head.shard, version.position);
        self.update_roster();
    }

    /// Completes an [`Output::FetchSnapshot`] that left the shard's state unchanged.
    pub fn handle_snapshot_failed(&mut self, shard: ShardId) {
        self.replicas.get_mut(shard).handle_snapshot_failed(self.context.tick);
    }

    /// Notes that the state of `shard` is unreadable: nothing is applied until a snapshot is.
    pub fn handle_snapshot_required(&mut self, shard: ShardId) {
        self.replicas.get_mut(shard).handle_snapshot_required();
    }

    /// Hands over every leadership, stops campaigning, and announces the shutdown to the peers.
    pub fn begin_shutdown(&mut self) {
        self.context.is_stopping = true;
        self.report_health();
    }

    /// Queues an encoded command for the leader of `shard`. It is dropped if there is no leader,
    /// if the leader changes, or if the queue is full.
    pub fn propose(&mut self, shard: ShardId, command: Vec<u8>) {
        self.activate_requested_version(&command);
        self.replicas.get_mut(shard).queue_command(&mut self.context, command);
    }

    /// Commits up to `position`, which must be committed, if the replica holds that entry.
    pub fn handle_commit_hint(&mut self, shard: ShardId, position: RaftPosition) {
        if self
            .replicas
            .find(shard)
            .is_some_and(|replica| position.index.0 > replica.commit_index())
        {
            self.replicas.get_mut(shard).handle_commit_hint(position);
        }
    }

    /// Queues a certification message for the next frame. An absent peer gets a proposal only if no
    /// quorum answers without it.
    pub fn send(&mut self, to: NodeId, message: CertificationMessage) {
        let is_needless = matches!(message, CertificationMessage::Proposal(_))
            && self.context.detector.is_absent(to, self.context.tick)
            && self.list_answering_peers().count() + 1 >= QUORUM;
        if !is_needless {
            self.context.outbox.send(to, PeerMessage::Certification(message));
        }
    }

    /// See [`Node::get_batch_time`](crate::Node::get_batch_time).
    pub fn get_batch_time(&self) -> Duration {
        let Context { outbox, now, .. } = &self.context;
        outbox.pacer.get_batch_time(now.monotonic).min(self.next_tick_time)
    }

    /// Returns the time before which only heartbeats and elections cause a frame.
    pub(crate) fn get_send_time(&self) -> Duration {
        self.context.outbox.pacer.get_send_time()
    }

    /// Emits the effects of all inputs since the previous call.
    pub fn flush(&mut self, outputs: &mut Vec<Output>) {
        // Until then the previous process's mark is in place, and must not come to cover a base
        // record that hides the loss of data.
        let is_incarnation_durable =
            self.incarnation_sequence <= self.context.wal.synced_sequence();
        let is_base = is_incarnation_durable && std::mem::take(&mut self.is_base_record_due);
        let has_links = !self.context.manifest.get_links().is_empty();
        let has_manifest = is_base && (self.manifest_stamp.version > 1 || has_links);
        let manifest = has_manifest.then(|| self.context.manifest.clone());
        let mut record = WalRecord { is_base, manifest, ..WalRecord::default() };
        if std::mem::take(&mut self.is_manifest_dirty) {
            outputs.push(Output::StoreManifest(Box::new(self.context.manifest.clone())));
        }
        let now = self.context.now.monotonic;
        self.replicas.mark_dirty(self.context.pacer.take_due_shards(now));
        self.replicas.mark_dirty(self.context.clock_requests.take_due_shards());
        let mut recovered_shards = self.recovered_shards;
        for replica in self.replicas.take_dirty(is_base) {
            record.updates.extend(replica.flush(&mut self.context, is_base, outputs));
            match replica.has_recovered_log() {
                true => recovered_shards.insert(replica.shard()),
                false => recovered_shards.remove(replica.shard()),
            }
        }
        self.request_clock_confirmation();
        if recovered_shards != self.recovered_shards {
            self.recovered_shards = recovered_shards;
            self.unproven_shards = self.unproven_shards - recovered_shards;
            self.node_state.damaged_shards = self.node_state.damaged_shards - recovered_shards;
            self.is_node_state_dirty = true;
        }
        if std::mem::take(&mut self.is_node_state_dirty) || is_base {
            record.node_state = Some(self.node_state.clone());
            record.fenced_shards = self.fences.to_trailer();
        }
        if record.node_state.is_some() || !record.updates.is_empty() {
            self.emit_record(&record, outputs);
        }
        if let Some(sequence) = self.context.wal.take_truncation() {
            outputs.push(Output::TruncateWal { sequence });
        }
        self.context.outbox.finish_flush(self.context.wal.next_sequence() - 1);
        self.context.outbox.schedule_frames(now, self.context.pacer.spacing());
        self.context.pacer.set_send_time(self.get_send_time());
        if is_incarnation_durable {
            self.attach_size_reports();
            self.context.outbox.emit_frames(
                self.manifest_stamp,
                self.context.format_version,
                &self.node_state.incarnations,
                self.fences.to_trailer(),
                outputs,
            );
        }
        self.announce_seals();
        self.send_log_roots();
        self.flush_learners(outputs);
    }

    /// Returns whether the replica of `shard` may sign: it has completed log recovery and ReadIndex
    /// catch-up, and has applied the activation of the manifest's epoch, of which this node is a
    /// member.
    pub fn is_active(&self, shard: ShardId) -> bool {
        let configuration = Configuration::from_cell(&self.context.cell);
        !self.context.is_retired
            && self.context.cell.shards.contains(shard)
            && self.replicas.find(shard).is_some_and(|replica| {
                replica.state() == ReplicaState::Active
                    && !replica.has_diverged()
                    && (replica.configuration() == configuration
                        || BrokenVariant::ServeBeforeActivation.is_enabled()
                            && replica.configuration().epoch == configuration.epoch)
            })
    }

    /// Returns the leader of `shard`, as far as this node knows.
    pub fn leader(&self, shard: ShardId) -> Option<NodeId> {
        self.replicas.find(shard)?.leader()
    }

    /// Returns the present round trip to the fastest peer.
    pub fn get_peer_round_trip(&self) -> Duration {
        self.context.detector.get_round_trip(self.context.now.monotonic)
    }

    /// Lists the members of the cell that have stopped answering this node.
    pub fn list_silent_peers(&self) -> impl Iterator<Item = NodeId> {
        self.list_other_members().filter(|&peer| self.is_silent(peer))
    }

    /// Lists the other members that are not silent.
    pub(crate) fn list_answering_peers(&self) -> impl Iterator<Item = NodeId> {
        self.list_other_members().filter(|&peer| !self.is_silent(peer))
    }

    fn list_other_members(&self) -> impl Iterator<Item = NodeId> {
        let members = self.context.cell.members.iter().map(|member| member.id);
        members.filter(|&member| member != self.context.node)
    }

    fn is_silent(&self, peer: NodeId) -> bool {
        self.context.detector.is_silent(peer, self.context.tick)
    }

    /// Returns the number of shards that this node leads.
    #[cfg(test)]
    fn count_led_shards(&self) -> usize {
        self.replicas.iter().filter(|replica| replica.is_leader()).count()
    }

    /// Returns the node's cell in its newest manifest.
    pub fn cell(&self) -> &Cell {
        &self.context.cell
    }

    /// Returns the cell's shards, and those that it is handing over.
    pub fn get_hosted_shards(&self) -> ShardMask {
        self.replicas.shards()
    }

    /// Returns the node's report to operators.
    pub fn status(&self) -> NodeStatus {
        NodeStatus {
            node: self.context.node,
            incarnation: self.get_incarnation().counter().into(),
            manifest_version: self.manifest_stamp.version,
            waiting_for: self.list_awaited_peers(),
            // The runtime stores the segments, and fills this in.
            missing_segment_count: 0,
            replicas: (self.context.cell.shards.iter())
                .map(|it| self.replicas.get(it).build_status(self.compute_state_max(it)))
                .collect(),
            details: StatusDetails {
                clock: Some(self.context.get_clock_status()),
                slow_members: self.context.slow_members.list_slow_members(),
                healing: self.healing.status.clone(),
                disk_wait_ms: self.context.delays.get_disk_wait_ms(),
                fenced_shards: self.get_fenced_shards().iter().collect(),
                ..StatusDetails::new(self.format_version())
            },
        }
    }

    fn compute_state_max(&self, shard: ShardId) -> ReplicaState {
        let Context { cell, moves, now, .. } = &self.context;
        // The status omits departing shards, but the disk counts as bad until they have recovered.
        let mut departing = (self.replicas.shards() - cell.shards).iter();
        let is_arriving = self.replicas.get(shard).is_arriving(cell);
        let lacks_copy =
            moves.is_copying(shard, *now) || self.replicas.get(shard).may_hold_lost_entries(cell);
        match self.is_active(shard) {
            true if departing.all(|it| self.replicas.get(it).has_recovered_log()) => {
                ReplicaState::Active
            }
            true => ReplicaState::Backfilling,
            false if is_arriving && lacks_copy => ReplicaState::Recovering,
            false => ReplicaState::CatchingUp,
        }
    }

    /// Returns the totals since the process started.
    pub fn counters(&self) -> ConsensusCounters {
        let Context { outbox, counters, .. } = &self.context;
        let frame_interval = outbox.pacer.get_interval();
        ConsensusCounters { traffic: outbox.traffic, frame_interval, ..*counters }
    }

    fn emit_record(&mut self, record: &WalRecord, outputs: &mut Vec<Output>) {
        let sequence = self.context.wal.next_sequence();
        let bytes = record.encode(self.format_version());
        let shards = record.updates.iter().map(|update| update.shard);
        self.context.wal.push(UnsyncedRecord {
            byte_count: bytes.len() as u64,
            tick: self.context.tick,
            positions: shards
                .map(|shard| (shard, self.replicas.get(shard).last_position()))
                .collect(),
            truncation_sequence: record
                .is_base
                .then(|| self.replicas.find_first_needed_record().unwrap_or(sequence)),
        });
        let mark =
            Mark { incarnation: self.get_incarnation().0, recovered_shards: self.recovered_shards };
        outputs.push(Output::Persist { sequence, record: bytes, mark });
    }

    fn get_incarnation(&self) -> Incarnation {
        self.node_state.incarnations.get(self.context.node)
    }

    fn is_peer(&self, node: NodeId) -> bool {
        self.peers.contains(&node)
    }

    fn broadcast(&mut self, message: &PeerMessage) {
        for &peer in &self.peers {
            self.context.outbox.send_after_sync(self.incarnation_sequence, peer, message.clone());
        }
    }
}
