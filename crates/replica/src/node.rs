//! One node, a voter, a learner or a spare, behind a single set of inputs and outputs.

use std::sync::Arc;
use std::time::Duration;

use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{
    Cell, FormatVersion, Identity, NodeId, ShardId, ShardMask, Signed, SignedManifest,
};
use freshledger_wire::{
    AvoidedShares, Greeting, HostState, HostStatus, MembershipChange, NodeStatus, Roster,
    SignedLearnerList,
};

use crate::certification::{CertificationMetrics, CertificationTuning, LearnerCoordinator};
use crate::consensus::{
    ConsensusCounters, Follower, FollowerHost, FrameError, HostAction, LearnerMetrics,
    MemberQueueWaits, MembershipError, ServiceDelays, Startup, StartupError,
};
use crate::output::replace_refusals;
use crate::voter::Voter;
use crate::{
    AppliedEntry, ClientRequest, HeadComparison, HeadConflict, Output, RaftPosition, RequestHandle,
    ShardVersion, Time, VerifiedHead,
};

/// The deterministic core of a node.
///
/// The runtime calls [`Self::handle_time`], passes a batch of inputs, calls [`Self::flush`] and
/// carries out the outputs. It does so again on the next input, or at [`Self::next_deadline`].
/// Results of storage work for a shard that has left the node are ignored.
pub struct Node {
    role: Role,
    tuning: CertificationTuning,
    now: Time,
}

#[expect(clippy::large_enum_variant, reason = "a process has one node")]
enum Role {
    Voter(Voter),
    /// A learner or a spare.
    Learner(Follower, LearnerCoordinator),
}

/// Evaluates `$body` with the part of either role that holds its logs, and the one that runs its rounds.
macro_rules! dispatch {
    ($role:expr, ($log:pat, $rounds:pat) => $body:expr) => {
        match $role {
            Role::Voter(Voter { consensus: $log, certification: $rounds, .. }) => $body,
            Role::Learner($log, $rounds) => $body,
        }
    };
}

/// A node's counters and gauges.
#[derive(Debug, Clone, Copy, Default)]
pub struct NodeMetrics {
    /// Elections, entries and snapshots.
    pub consensus: ConsensusCounters,
    /// Rounds, nonces and signatures.
    pub certification: CertificationMetrics,
    /// Learners and their entries.
    pub learners: LearnerMetrics,
    /// Rounds that learners have delegated to this node.
    pub delegated_round_count: u64,
    /// The format version that the node has activated.
    pub format_version: FormatVersion,
}

impl Node {
    /// Restores a voter. Call [`Self::flush`] next.
    pub fn new(startup: Startup, tuning: CertificationTuning) -> Result<Self, StartupError> {
        let now = startup.now;
        Ok(Self { role: Role::Voter(Voter::new(startup, tuning)?), tuning, now })
    }

    /// Restores a learner in `zone`. Call [`Self::flush`] next.
    pub fn new_learner(
        startup: Startup<()>,
        zone: String,
        tuning: CertificationTuning,
    ) -> Result<Self, StartupError> {
        Self::new_follower(startup, tuning, |startup| Follower::new(startup, zone))
    }

    /// Restores a host that has `identity`: a voter if its cell has admitted that, and otherwise a
    /// spare, which becomes one by itself. Call [`Self::flush`] next.
    pub fn new_spare(
        startup: Startup,
        identity: Signed<Identity>,
        tuning: CertificationTuning,
    ) -> Result<Self, StartupError> {
        match startup.is_admitted() {
            true => Self::new(startup, tuning),
            false => Self::new_follower(startup, tuning, |it| Follower::new_spare(it, identity)),
        }
    }

    fn new_follower<Key: Clone>(
        startup: Startup<Key>,
        tuning: CertificationTuning,
        create_follower: impl FnOnce(Startup<Key>) -> Result<Follower, StartupError>,
    ) -> Result<Self, StartupError> {
        let now = startup.now;
        let identity = startup.clone().with_key(()).build_identity()?;
        let coordinator =
            LearnerCoordinator::new(identity, tuning, startup.seed, now, &startup.checkpoints);
        let role = Role::Learner(create_follower(startup)?, coordinator);
        Ok(Self { role, tuning, now })
    }

    /// Advances the clock. `now.monotonic` must not decrease.
    pub fn handle_time(&mut self, now: Time) {
        self.now = now;
        match &mut self.role {
            Role::Voter(Voter { consensus, certification, .. }) => {
                consensus.handle_time(now);
                certification.handle_time(now);
            }
            Role::Learner(follower, coordinator) => {
                follower.handle_time(now);
                coordinator.handle_time(now);
            }
        }
    }

    /// Returns the monotonic time at which [`Self::handle_time`] and a flush are due.
    pub fn next_deadline(&self) -> Duration {
        dispatch!(&self.role, (log, rounds) => {
            log.next_deadline().min(rounds.next_deadline().unwrap_or(Duration::MAX))
        })
    }

    /// Returns the monotonic time until which the runtime should let inputs accumulate after a flush.
    /// Waking a thread costs more than most inputs do, so a congested voter takes them in batches.
    pub fn get_batch_time(&self) -> Duration {
        match &self.role {
            Role::Voter(voter) => voter.consensus.get_batch_time(),
            Role::Learner(..) => Duration::ZERO,
        }
    }

    /// Starts a client's request. Unless it is canceled, each of its shards ends in exactly one
    /// [`Output::Certified`] or [`Output::Refused`] within about `request_timeout`.
    ///
    /// The runtime must bound the live requests, since only it knows their classes and connections.
    pub fn handle_request(&mut self, handle: RequestHandle, request: ClientRequest) {
        dispatch!(&mut self.role, (log, rounds) => rounds.handle_request(log, handle, request));
    }

    /// Forgets a request: no later output names it. Writes already proposed may still be applied.
    pub fn cancel_request(&mut self, handle: RequestHandle) {
        dispatch!(&mut self.role, (_, rounds) => rounds.cancel_request(handle));
    }

    /// Handles a frame from the authenticated peer `from`.
    pub fn handle_peer_frame(&mut self, from: NodeId, frame: &[u8]) -> Result<(), FrameError> {
        match &mut self.role {
            Role::Voter(voter) => voter.handle_frame(from, frame),
            Role::Learner(follower, coordinator) => {
                for reply in follower.handle_frame(from, frame)? {
                    coordinator.handle_reply(follower, from, reply);
                }
                Ok(())
            }
        }
    }

    /// Adopts an operator's manifest if it is newer, passes it to the peers, and starts the
    /// membership change that it describes. Repeating the call has no effect.
    pub fn handle_manifest(&mut self, manifest: SignedManifest) -> Result<(), MembershipError> {
        match &mut self.role {
            Role::Voter(voter) => voter.handle_manifest(manifest),
            Role::Learner(follower, _) => follower.handle_manifest(manifest),
        }
    }

    /// See [`Consensus::handle_membership_change`](crate::consensus::Consensus::handle_membership_change).
    pub fn handle_membership_change(&mut self, change: MembershipChange) -> Result<bool, Refusal> {
        match &mut self.role {
            Role::Voter(voter) => voter.consensus.handle_membership_change(change),
            _ => Err(Refusal::NotActive),
        }
    }

    /// Returns the hosts, decisions and hold that a voter, or a follower that has caught up, has applied.
    pub fn find_roster(&self) -> Option<Arc<Roster>> {
        match &self.role {
            Role::Voter(voter) => Some(Arc::clone(voter.consensus.get_roster())),
            Role::Learner(follower, _) => follower.find_roster().cloned(),
        }
    }

    /// Adopts the chain of any host of the cluster, if that shows a later epoch of the node's cell.
    pub fn handle_host_manifest(
        &mut self,
        manifest: SignedManifest,
    ) -> Result<(), MembershipError> {
        let (offered, own_cell) =
            (manifest.get_unverified(), dispatch!(&self.role, (log, _) => log.cell()));
        let is_later = |cell: &Cell| cell.epoch > own_cell.epoch && cell.extends(own_cell);
        if !offered.is_chained || !offered.cells.iter().any(is_later) {
            return Ok(());
        }
        match &mut self.role {
            Role::Voter(voter) => voter.consensus.adopt_newer_manifest(&manifest),
            Role::Learner(follower, _) => follower.handle_manifest(manifest),
        }
    }

    /// Adopts `list` if it is newer, and returns the version that the node then holds. The nodes of
    /// its cell obtain the list from it.
    pub fn handle_learner_list(&mut self, list: SignedLearnerList) -> Result<u64, MembershipError> {
        dispatch!(&mut self.role, (log, _) => log.handle_learner_list(list))
    }

    /// Takes whether nearly full disks make this voter refuse writes that add records. Returns
    /// whether this node is a learner whose voter does so.
    pub fn exchange_growth_stop(&mut self, is_stopped: bool) -> bool {
        match &mut self.role {
            Role::Voter(voter) => {
                voter.consensus.set_growth_stopped(is_stopped);
                false
            }
            Role::Learner(follower, _) => follower.is_growth_stopped(),
        }
    }

    /// Begins a ReadIndex for a client's `head`. Unless this fails, [`Self::poll_head_comparison`]
    /// returns one result for `handle` within 20 election timeouts.
    pub fn handle_evidence(
        &mut self,
        handle: RequestHandle,
        head: VerifiedHead,
    ) -> Result<(), Refusal> {
        match &mut self.role {
            Role::Voter(voter) => voter.consensus.handle_evidence(handle, head),
            Role::Learner(..) => Err(Refusal::Invalid("only a voter takes evidence".to_owned())),
        }
    }

    /// Returns the next result of [`Self::handle_evidence`]. Call it after each flush.
    pub fn poll_head_comparison(
        &mut self,
    ) -> Option<(RequestHandle, Result<HeadComparison, Refusal>)> {
        let Role::Voter(voter) = &mut self.role else { return None };
        voter.consensus.poll_head_comparison()
    }

    /// Fences the shard of `conflict` and all others on its disk: the node never signs for them again.
    pub fn handle_head_conflict(&mut self, conflict: HeadConflict) {
        if let Role::Voter(voter) = &mut self.role {
            voter.consensus.handle_head_conflict(conflict);
        }
    }

    /// Returns whether the node is a voter that has stopped signing for good.
    pub fn is_fenced(&self) -> bool {
        matches!(&self.role, Role::Voter(voter) if !voter.consensus.get_fenced_shards().is_empty())
    }

    /// Returns whether the synced WAL holds all of the node's fences.
    pub fn are_fences_durable(&self) -> bool {
        let Role::Voter(voter) = &self.role else { return true };
        voter.consensus.are_fences_durable()
    }

    /// Returns the newest manifest that the node holds.
    pub fn manifest(&self) -> &SignedManifest {
        dispatch!(&self.role, (log, _) => log.manifest())
    }

    /// Notes that the connection to `peer` closed.
    pub fn handle_peer_disconnected(&mut self, peer: NodeId) {
        dispatch!(&mut self.role, (log, _) => log.handle_peer_disconnected(peer));
    }

    /// Notes that all WAL records up to `sequence` are durable and their mark is stored.
    pub fn handle_wal_synced(&mut self, sequence: u64) {
        dispatch!(&mut self.role, (log, _) => log.handle_wal_synced(sequence));
    }

    /// Takes the result of one entry of an [`Output::Apply`].
    pub fn handle_applied(&mut self, entry: AppliedEntry) {
        dispatch!(&mut self.role, (log, rounds) => {
            // A checkpoint may outlive all WALs of its cell.
            log.activate_version(entry.format_version);
            let shard = entry.version.head.shard;
            if log.get_hosted_shards().contains(shard) {
                log.handle_applied(&entry.version);
            }
            if log.cell().shards.contains(shard) {
                rounds.handle_applied(entry);
            }
        });
    }

    /// Answers from `version` instead of an equal one, whose pages can then be freed.
    pub fn handle_pages_packed(&mut self, version: Arc<ShardVersion>) {
        dispatch!(&mut self.role, (log, rounds) => {
            if log.cell().shards.contains(version.head.shard) {
                rounds.handle_pages_packed(version);
            }
        });
    }

    /// Notes that a checkpoint of `shard` at `position` is durable.
    pub fn handle_checkpoint_saved(&mut self, shard: ShardId, position: RaftPosition) {
        if self.is_hosted(shard) {
            dispatch!(&mut self.role, (log, _) => log.handle_checkpoint_saved(shard, position));
        }
    }

    /// Completes an [`Output::FetchSnapshot`]: `version` is the state and a durable checkpoint.
    pub fn handle_snapshot_installed(&mut self, version: Arc<ShardVersion>) {
        dispatch!(&mut self.role, (log, rounds) => {
            if log.get_hosted_shards().contains(version.head.shard) {
                log.handle_snapshot_installed(&version);
            }
            if log.cell().shards.contains(version.head.shard) {
                rounds.handle_snapshot_installed(version);
            }
        });
    }

    /// Completes an [`Output::FetchSnapshot`] that left the shard's state unchanged.
    pub fn handle_snapshot_failed(&mut self, shard: ShardId) {
        if self.is_hosted(shard) {
            dispatch!(&mut self.role, (log, _) => log.handle_snapshot_failed(shard));
        }
    }

    /// Notes that the state of `shard` is unreadable: nothing is applied until a snapshot is.
    pub fn handle_snapshot_required(&mut self, shard: ShardId) {
        if self.is_hosted(shard) {
            dispatch!(&mut self.role, (log, _) => log.handle_snapshot_required(shard));
        }
    }

    fn is_hosted(&self, shard: ShardId) -> bool {
        dispatch!(&self.role, (log, _) => log.get_hosted_shards().contains(shard))
    }

    /// Hands over every leadership and stops campaigning. The node still signs and answers.
    pub fn begin_shutdown(&mut self) {
        dispatch!(&mut self.role, (log, _) => log.begin_shutdown());
    }

    /// Returns whether the node may exit after [`Self::begin_shutdown`] without counting as failed.
    pub fn is_shutdown_acknowledged(&self) -> bool {
        match &self.role {
            Role::Voter(voter) => voter.consensus.is_shutdown_acknowledged(),
            Role::Learner(..) => true,
        }
    }

    /// Appends the effects of all inputs since the previous call to `outputs`.
    pub fn flush(&mut self, outputs: &mut Vec<Output>) {
        let first_index = outputs.len();
        let shards = dispatch!(&self.role, (log, _) => log.cell().shards);
        dispatch!(&mut self.role, (_, rounds) => rounds.retain_shards(shards));
        match &mut self.role {
            Role::Voter(voter) => voter.flush(outputs),
            Role::Learner(follower, coordinator) => {
                coordinator.flush(follower, outputs);
                follower.flush(outputs);
            }
        }
        replace_refusals(outputs, first_index, ShardMask(u64::MAX) - shards, || {
            Refusal::ManifestOutdated(Box::new(self.manifest().clone()))
        });
        self.promote_spare(outputs);
    }

    /// Replaces an admitted spare by a voter with the same shards, once their checkpoints are durable.
    fn promote_spare(&mut self, outputs: &mut Vec<Output>) {
        let Role::Learner(follower, coordinator) = &mut self.role else { return };
        if !follower.advance_promotion() {
            return;
        }
        let startup = follower.build_voter_startup(coordinator.list_versions(), self.now);
        tracing::info!(node = %startup.node, epoch = follower.cell().epoch.0, "promoted to a voter");
        coordinator.retain_shards(ShardMask::EMPTY);
        coordinator.flush(follower, outputs);
        let voter = Voter::new(startup, self.tuning);
        self.role = Role::Voter(voter.expect("the cell has admitted this key"));
        self.flush(outputs);
    }

    /// Returns what the runtime must do for a change of role. Call it after the outputs of each flush.
    pub fn poll_host_action(&mut self) -> Option<HostAction> {
        dispatch!(&mut self.role, (log, _) => log.poll_host_action())
    }

    /// Returns the hosts that may follow the cell, if they have changed. Call it after each flush.
    pub fn poll_hosts(&mut self) -> Option<Vec<FollowerHost>> {
        dispatch!(&mut self.role, (log, _) => log.poll_hosts())
    }

    /// Returns the present round trip to the fastest peer.
    pub fn get_peer_round_trip(&self) -> Duration {
        dispatch!(&self.role, (log, _) => log.get_peer_round_trip())
    }

    /// See [`Consensus::get_queue_waits`]. A learner knows none.
    pub fn get_queue_waits(&self) -> MemberQueueWaits {
        match &self.role {
            Role::Voter(voter) => voter.consensus.get_queue_waits(),
            Role::Learner(..) => MemberQueueWaits::default(),
        }
    }

    /// See [`Consensus::get_quorum_delay`].
    pub fn get_quorum_delay(&self) -> Duration {
        match &self.role {
            Role::Voter(voter) => voter.consensus.get_quorum_delay(),
            Role::Learner(..) => Duration::ZERO,
        }
    }

    /// Returns the shares of clients that should avoid slow members, once after each heartbeat.
    pub fn poll_avoided_shares(&mut self) -> Option<AvoidedShares> {
        match &mut self.role {
            Role::Voter(Voter { consensus, .. }) => {
                consensus.poll_avoided_shares().map(|shares| consensus.add_avoided_learners(shares))
            }
            Role::Learner(follower, _) => follower.poll_avoided_shares(),
        }
    }

    /// Takes what the runtime has measured since the previous result of [`Self::poll_avoided_shares`].
    pub fn handle_service_delays(&mut self, delays: ServiceDelays) {
        match &mut self.role {
            Role::Voter(voter) => voter.consensus.handle_service_delays(delays),
            Role::Learner(follower, _) => follower.record_cpu_wait(delays.thread_wait),
        }
    }

    /// Lists the members of the cell that have stopped answering this node.
    pub fn list_silent_peers(&self) -> impl Iterator<Item = NodeId> {
        let (peers, voters) = match &self.role {
            Role::Voter(voter) => (Some(voter.consensus.list_silent_peers()), None),
            Role::Learner(follower, _) => (None, Some(follower.list_silent_voters())),
        };
        peers.into_iter().flatten().chain(voters.into_iter().flatten())
    }

    /// Returns the monotonic time until which the runtime may disclose data from the applied state
    /// of `shard` without a certificate. That state then lacks no revocation older than the lease.
    pub fn get_lease_expiry(&self, shard: ShardId) -> Duration {
        dispatch!(&self.role, (log, _) => log.get_lease_expiry(shard))
    }

    /// Builds the frame that the runtime sends with a client's TLS handshake.
    pub fn build_greeting(&self) -> Greeting {
        let greeting = dispatch!(&self.role, (log, _) => log.build_greeting());
        Greeting { has_complete_filter: Some(false), ..greeting }
    }

    /// Returns the state of the node's host, unless it is a learner.
    pub fn find_host_state(&self) -> Option<HostState> {
        match &self.role {
            Role::Voter(voter) if voter.consensus.is_retired() => Some(HostState::Retired),
            Role::Voter(_) => Some(HostState::Voter),
            Role::Learner(follower, _) => follower.find_host_state(),
        }
    }

    /// Returns the node's report to operators. The runtime fills in the host's `identity_count`.
    pub fn status(&self) -> NodeStatus {
        let state = self.find_host_state();
        let cell = match &self.role {
            Role::Voter(voter) => Some(voter.consensus.get_cell_index()),
            Role::Learner(follower, _) => follower.get_cell_index(),
        };
        let mut status = dispatch!(&self.role, (log, _) => log.status());
        status.details.host = state.map(|state| HostStatus { state, cell, identity_count: 0 });
        status
    }

    /// Returns the active format version. No leaf that the node has applied has a higher one.
    pub fn get_format_version(&self) -> FormatVersion {
        dispatch!(&self.role, (log, _) => log.format_version())
    }

    /// Returns the shards that no peer may copy: those of a voter whose logs three members contradict,
    /// and all of a node that is no voter.
    pub fn get_uncopyable_shards(&self) -> ShardMask {
        match &self.role {
            Role::Voter(voter) => voter.consensus.get_diverged_shards(),
            Role::Learner(follower, _) => follower.get_hosted_shards(),
        }
    }

    /// Returns the node's counters and gauges.
    pub fn metrics(&self) -> NodeMetrics {
        let (consensus, delegated_round_count) = match &self.role {
            Role::Voter(voter) => (voter.consensus.counters(), voter.delegate.round_count),
            Role::Learner(..) => Default::default(),
        };
        let (learners, mut certification) =
            dispatch!(&self.role, (log, rounds) => (log.get_learner_metrics(), rounds.metrics()));
        certification.divergence_count =
            certification.divergence_count.max(learners.diverged_shard_count);
        let format_version = self.get_format_version();
        NodeMetrics { consensus, certification, learners, delegated_round_count, format_version }
    }
}
