//! One node: consensus and certification behind a single set of inputs and outputs.

use std::sync::Arc;
use std::time::Duration;

use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{
    AvoidedShares, Cell, FormatVersion, Greeting, NodeId, NodeStatus, ShardId, SignedManifest,
};

use crate::certification::{
    Certification, CertificationMessage, CertificationMetrics, CertificationTuning, Identity,
    RaftAccess,
};
use crate::consensus::{
    Consensus, ConsensusCounters, FrameError, MembershipError, ServiceDelays, Startup, StartupError,
};
use crate::{
    AppliedEntry, BrokenVariant, ClientRequest, Output, RaftPosition, RequestHandle, ShardVersion,
    Time,
};

/// The deterministic core of a node.
///
/// The runtime calls [`Self::handle_time`], passes a batch of inputs, calls [`Self::flush`] and
/// carries out the outputs. It does so again on the next input, or at [`Self::next_deadline`].
pub struct Node {
    consensus: Consensus,
    certification: Certification,
    /// Whether any applied state has had a complete account filter.
    has_complete_filter: bool,
}

/// A node's counters and gauges.
#[derive(Debug, Clone, Copy, Default)]
pub struct NodeMetrics {
    /// Elections, entries and snapshots.
    pub consensus: ConsensusCounters,
    /// Rounds, nonces and signatures.
    pub certification: CertificationMetrics,
    /// The format version that the node has activated.
    pub format_version: FormatVersion,
}

impl Node {
    /// Restores a node. Call [`Self::flush`] next.
    pub fn new(startup: Startup, tuning: CertificationTuning) -> Result<Self, StartupError> {
        let manifest = startup.manifest.open(&startup.root_key)?;
        let identity = Identity {
            node: startup.node,
            signing_key: startup.signing_key.clone(),
            cluster_id: manifest.cluster_id,
            shard_count: manifest.shard_count,
        };
        let certification =
            Certification::new(identity, tuning, startup.seed, startup.now, &startup.checkpoints);
        let has_complete_filter =
            startup.checkpoints.iter().any(|version| is_filter_complete(version));
        Ok(Self { consensus: Consensus::new(startup)?, certification, has_complete_filter })
    }

    /// Advances the clock. `now.monotonic` must not decrease.
    pub fn handle_time(&mut self, now: Time) {
        self.consensus.handle_time(now);
        self.certification.handle_time(now);
    }

    /// Returns the monotonic time at which [`Self::handle_time`] and a flush are due.
    pub fn next_deadline(&self) -> Duration {
        let deadline = self.certification.next_deadline().unwrap_or(Duration::MAX);
        deadline.min(self.consensus.next_deadline())
    }

    /// Starts a client's request. Unless it is canceled, each of its shards ends in exactly one
    /// [`Output::Certified`] or [`Output::Refused`] within about `request_timeout`.
    ///
    /// The runtime must bound the live requests, since only it knows their classes and connections.
    pub fn handle_request(&mut self, handle: RequestHandle, request: ClientRequest) {
        self.certification.handle_request(&mut self.consensus, handle, request);
    }

    /// Forgets a request: no later output names it. Writes already proposed may still be applied.
    pub fn cancel_request(&mut self, handle: RequestHandle) {
        self.certification.cancel_request(handle);
    }

    /// Handles a frame from the authenticated peer `from`.
    pub fn handle_peer_frame(&mut self, from: NodeId, frame: &[u8]) -> Result<(), FrameError> {
        for message in self.track_signers(|consensus| consensus.handle_peer_frame(from, frame))? {
            self.certification.handle_message(&mut self.consensus, from, message);
        }
        Ok(())
    }

    /// Adopts an operator's manifest if it is newer, passes it to the peers, and starts the
    /// membership change that it describes. Repeating the call has no effect.
    pub fn handle_manifest(&mut self, manifest: SignedManifest) -> Result<(), MembershipError> {
        self.track_signers(|consensus| consensus.handle_manifest(manifest))
    }

    /// Returns the newest manifest that the node holds.
    pub fn manifest(&self) -> &SignedManifest {
        self.consensus.manifest()
    }

    /// Notes that the connection to `peer` closed.
    pub fn handle_peer_disconnected(&mut self, peer: NodeId) {
        self.consensus.handle_peer_disconnected(peer);
    }

    /// Notes that all WAL records up to `sequence` are durable and their mark is stored.
    pub fn handle_wal_synced(&mut self, sequence: u64) {
        self.consensus.handle_wal_synced(sequence);
    }

    /// Takes the result of one entry of an [`Output::Apply`].
    pub fn handle_applied(&mut self, entry: AppliedEntry) {
        self.has_complete_filter = self.has_complete_filter || is_filter_complete(&entry.version);
        self.consensus.handle_applied(&entry.version);
        self.certification.handle_applied(entry);
    }

    /// Answers from `version` instead of an equal one, whose pages can then be freed.
    pub fn handle_pages_packed(&mut self, version: Arc<ShardVersion>) {
        self.certification.handle_pages_packed(version);
    }

    /// Notes that a checkpoint of `shard` at `position` is durable.
    pub fn handle_checkpoint_saved(&mut self, shard: ShardId, position: RaftPosition) {
        self.consensus.handle_checkpoint_saved(shard, position);
    }

    /// Completes an [`Output::FetchSnapshot`]: `version` is the state and a durable checkpoint.
    pub fn handle_snapshot_installed(&mut self, version: Arc<ShardVersion>) {
        self.consensus.handle_snapshot_installed(&version);
        self.certification.handle_snapshot_installed(version);
    }

    /// Completes an [`Output::FetchSnapshot`] that left the shard's state unchanged.
    pub fn handle_snapshot_failed(&mut self, shard: ShardId) {
        self.consensus.handle_snapshot_failed(shard);
    }

    /// Notes that the state of `shard` is unreadable: nothing is applied until a snapshot is.
    pub fn handle_snapshot_required(&mut self, shard: ShardId) {
        self.consensus.handle_snapshot_required(shard);
    }

    /// Hands over every leadership and stops campaigning. The node still signs and answers.
    pub fn begin_shutdown(&mut self) {
        self.consensus.begin_shutdown();
    }

    /// Appends the effects of all inputs since the previous call to `outputs`.
    pub fn flush(&mut self, outputs: &mut Vec<Output>) {
        let first_index = outputs.len();
        self.certification.flush(&mut self.consensus, outputs);
        if self.consensus.is_retired() {
            for output in &mut outputs[first_index..] {
                if let Output::Refused { refusal, .. } = output {
                    *refusal = Refusal::ManifestOutdated(Box::new(self.manifest().clone()));
                }
            }
        }
        self.consensus.flush(outputs);
    }

    /// Returns the present round trip to the fastest peer.
    pub fn get_peer_round_trip(&self) -> Duration {
        self.consensus.get_peer_round_trip()
    }

    /// See [`Consensus::get_quorum_delay`].
    pub fn get_quorum_delay(&self) -> Duration {
        self.consensus.get_quorum_delay()
    }

    /// Returns the shares of clients that should avoid slow members, once after each heartbeat.
    pub fn poll_avoided_shares(&mut self) -> Option<AvoidedShares> {
        self.consensus.poll_avoided_shares()
    }

    /// Takes what the runtime has measured since the previous result of [`Self::poll_avoided_shares`].
    pub fn handle_service_delays(&mut self, delays: ServiceDelays) {
        self.consensus.handle_service_delays(delays);
    }

    /// Lists the members of the cell that have stopped answering this node.
    pub fn list_silent_peers(&self) -> impl Iterator<Item = NodeId> {
        self.consensus.list_silent_peers()
    }

    /// Returns the monotonic time until which the runtime may disclose data from the applied state
    /// of `shard` without a certificate. That state then lacks no revocation older than the lease.
    pub fn get_lease_expiry(&self, shard: ShardId) -> Duration {
        self.consensus.get_lease_expiry(shard)
    }

    /// Builds the frame that the runtime sends with a client's TLS handshake.
    pub fn build_greeting(&self) -> Greeting {
        Greeting {
            has_complete_filter: Some(self.has_complete_filter),
            ..self.consensus.build_greeting()
        }
    }

    /// Returns the node's report to operators.
    pub fn status(&self) -> NodeStatus {
        self.consensus.status()
    }

    /// Returns the active format version.
    pub fn get_format_version(&self) -> FormatVersion {
        self.consensus.format_version()
    }

    /// Returns the node's counters and gauges.
    pub fn metrics(&self) -> NodeMetrics {
        NodeMetrics {
            consensus: self.consensus.counters(),
            certification: self.certification.metrics(),
            format_version: self.consensus.format_version(),
        }
    }

    /// Runs an input that may reveal a newer epoch, or a newer incarnation of any member.
    fn track_signers<T>(&mut self, handle_input: impl FnOnce(&mut Consensus) -> T) -> T {
        let tracks_incarnations = !BrokenVariant::KeepRoundsAcrossIncarnations.is_enabled();
        let identify_signers = |consensus: &Consensus| {
            (consensus.cell().epoch, tracks_incarnations.then(|| consensus.sum_incarnations()))
        };
        let previous_signers = identify_signers(&self.consensus);
        let result = handle_input(&mut self.consensus);
        if identify_signers(&self.consensus) != previous_signers {
            self.certification.handle_signer_change();
        }
        result
    }
}

impl RaftAccess for Consensus {
    fn cell(&self) -> &Cell {
        Consensus::cell(self)
    }

    fn is_active(&self, shard: ShardId) -> bool {
        Consensus::is_active(self, shard)
    }

    fn leader(&self, shard: ShardId) -> Option<NodeId> {
        Consensus::leader(self, shard)
    }

    fn propose(&mut self, shard: ShardId, command: Vec<u8>) {
        Consensus::propose(self, shard, command);
    }

    fn handle_commit_hint(&mut self, shard: ShardId, position: RaftPosition) {
        Consensus::handle_commit_hint(self, shard, position);
    }

    fn send(&mut self, to: NodeId, message: CertificationMessage) {
        Consensus::send(self, to, message);
    }

    fn find_sole_pair(&self) -> Option<[NodeId; 2]> {
        Vec::from_iter(self.list_answering_peers()).try_into().ok()
    }

    fn find_dispensable_slow_peer(&self) -> Option<NodeId> {
        let last_peer = self.list_answering_peers().max_by_key(|peer| self.rank_peer(*peer))?;
        let (_, is_slow, _) = self.rank_peer(last_peer);
        (is_slow && self.list_answering_peers().count() >= QUORUM).then_some(last_peer)
    }

    fn get_quorum_delay(&self) -> Duration {
        Consensus::get_quorum_delay(self)
    }

    fn can_exchange_floors(&self) -> bool {
        self.format_version() >= FormatVersion::V3
    }
}

fn is_filter_complete(version: &ShardVersion) -> bool {
    crate::prover::has_complete_filter(&version.state).unwrap_or(false)
}
