//! What the coordinator and the signer of one node share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshledger_merkle::log::hash_leaf;
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{
    ClusterId, Hash, NodeId, RoundStatement, ShardId, ShardMask, SigningKey, UnixTime, encode,
};

use super::CertificationTuning;
use super::access::RaftAccess;
use super::fast_peers::FastPeers;
use super::heads_tree_cache::HeadsTreeCache;
use super::history::History;
use super::message::{CommittedHead, Proposal, ProposalKind, ProposalSignature};
use crate::{BrokenVariant, Output, RequestHandle, ShardVersion, Time};

/// The node and its cluster. The `Key` of a learner is `()`.
pub(crate) struct Identity<Key = SigningKey> {
    pub(crate) node: NodeId,
    pub(crate) signing_key: Key,
    pub(crate) cluster_id: ClusterId,
    pub(crate) shard_count: u8,
}

/// Counters since the node started, and two gauges.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct CertificationMetrics {
    /// Rounds that this node coordinated.
    pub round_count: u64,
    /// Client nonces in those rounds.
    pub nonce_count: u64,
    /// Proposals in those rounds after the first.
    pub reproposal_count: u64,
    /// Those rounds in which two signers were asked to exchange their floors.
    pub exchange_count: u64,
    /// Times that one of those rounds reached its proposal timeout.
    pub proposal_timeout_count: u64,
    /// Signatures made, as a coordinator or for one.
    pub signature_count: u64,
    /// Writes proposed again after a leader change or a timeout.
    pub write_retry_count: u64,
    /// Proposed heads that differed from this node's head of the same size. Above zero, one of the
    /// two nodes has corrupt state.
    pub divergence_count: u64,
    /// Requests that are not yet fully answered.
    pub live_request_count: u64,
    /// Rounds that are not yet finished.
    pub live_round_count: u64,
}

pub(super) struct Context<Key = SigningKey> {
    pub(super) identity: Identity<Key>,
    pub(super) tuning: CertificationTuning,
    pub(super) now: Duration,
    /// The node's own clock, read after the inputs of this batch arrived.
    pub(super) unix_time: UnixTime,
    pub(super) metrics: CertificationMetrics,
    /// The shards that applied an entry since the last flush.
    pub(super) advanced_shards: ShardMask,
    pub(super) outputs: Vec<Output>,
    pub(super) fast_peers: FastPeers,
    pub(super) heads_tree_cache: HeadsTreeCache,
    /// Indexed by shard; `None` for the shards of other cells.
    histories: Vec<Option<History>>,
    /// The shards that have a history.
    pub(super) shards: ShardMask,
    /// Empty, except in [`BrokenVariant::SignedFloors`].
    pub(super) signed_floors: BTreeMap<ShardId, CommittedHead>,
    /// A moving average of the time from the start of a round until a quorum has replied.
    reply_delay: Duration,
}

impl<Key> Context<Key> {
    pub(super) fn new(
        identity: Identity<Key>,
        tuning: CertificationTuning,
        now: Time,
        versions: &[Arc<ShardVersion>],
    ) -> Self {
        let mut histories: Vec<_> = (0..identity.shard_count).map(|_| None).collect();
        for version in versions {
            histories[version.head.shard.index()] = Some(History::new(Arc::clone(version)));
        }
        Self {
            signed_floors: BTreeMap::new(),
            reply_delay: Duration::ZERO,
            fast_peers: FastPeers::default(),
            heads_tree_cache: HeadsTreeCache::new(identity.shard_count),
            identity,
            tuning,
            now: now.monotonic,
            unix_time: UnixTime(now.unix_ms),
            metrics: CertificationMetrics::default(),
            advanced_shards: ShardMask::EMPTY,
            outputs: Vec::new(),
            histories,
            shards: versions.iter().map(|version| version.head.shard).collect(),
        }
    }

    pub(super) fn remove_histories(&mut self, shards: ShardMask) {
        self.shards = self.shards - shards;
        shards.iter().for_each(|shard| self.histories[shard.index()] = None);
    }

    pub(super) fn history(&self, shard: ShardId) -> &History {
        self.histories[shard.index()].as_ref().expect("the shard is in this node's cell")
    }

    /// See [`History::push_version`].
    pub(super) fn push_version(&mut self, version: Arc<ShardVersion>, size_min: Option<u64>) {
        let shard = version.head.shard;
        self.advanced_shards.insert(shard);
        self.get_history_mut(shard).push_version(version, size_min);
    }

    pub(super) fn get_history_mut(&mut self, shard: ShardId) -> &mut History {
        self.histories[shard.index()].as_mut().expect("the shard is in this node's cell")
    }

    /// Returns whether the commit position is at least `committed`'s size.
    pub(super) fn has_reached(&self, committed: &CommittedHead) -> bool {
        committed.head.size <= self.history(committed.head.shard).newest().head.size
    }

    /// Passes on the commit hints of those `heads` that are above the commit position.
    pub(super) fn forward_commit_hints(&self, raft: &mut impl RaftAccess, heads: &[CommittedHead]) {
        for committed in heads.iter().filter(|committed| !self.has_reached(committed)) {
            raft.handle_commit_hint(committed.head.shard, committed.position);
        }
    }

    /// Counts a new round, and returns its secret salt.
    pub(super) fn derive_round_salt(&mut self, seed: &[u8; 32]) -> Hash {
        self.metrics.round_count += 1;
        hash_leaf(&encode(&("round salt", seed, self.metrics.round_count)))
    }

    pub(super) fn reply_delay(&self) -> Duration {
        self.reply_delay
    }

    pub(super) fn record_reply_delay(&mut self, delay: Duration) {
        self.reply_delay = (self.reply_delay * 7 + delay) / 8;
    }

    /// Returns how long a round of this `age` waits before it proposes again. Frames are lost only
    /// with their connection, so a late reply usually means a slow peer, which more proposals harm.
    pub(super) fn compute_proposal_timeout(&self, age: Duration) -> Duration {
        let CertificationTuning { proposal_timeout_min, proposal_timeout_max, .. } = self.tuning;
        (self.reply_delay * 4).max(age).clamp(proposal_timeout_min, proposal_timeout_max)
    }

    pub(super) fn emit_refusal(
        &mut self,
        handle: RequestHandle,
        shards: ShardMask,
        refusal: Refusal,
    ) {
        if !shards.is_empty() {
            self.outputs.push(Output::Refused { handle, shards, refusal });
        }
    }

    pub(super) fn finish_flush(&mut self, outputs: &mut Vec<Output>) {
        self.advanced_shards = ShardMask::EMPTY;
        outputs.append(&mut self.outputs);
    }

    /// A refusal at admission is the only output that can be waiting for a flush.
    pub(super) fn discard_refusals(&mut self, handle: RequestHandle) {
        self.outputs.retain(|output| !matches!(output, Output::Refused { handle: refused, .. } if *refused == handle));
    }

    /// Counts a head from `peer` that differs from this node's head of the same size.
    pub(super) fn record_divergence(&mut self, peer: NodeId, shard: ShardId, size: u64) {
        self.metrics.divergence_count += 1;
        // Every later round diverges too, which would flood the log.
        if self.metrics.divergence_count.is_power_of_two() {
            tracing::error!(coordinator = %peer, %shard, size, "a proposed head differs from this replica's");
        }
    }
}

impl Context {
    /// Signs the proposed heads of `shard_mask`, whose replicas must be active.
    pub(super) fn sign_proposal(
        &mut self,
        proposal: &Proposal,
        heads_root: Hash,
        shard_mask: ShardMask,
    ) -> ProposalSignature {
        let Proposal { nonce_root, ref heads, .. } = *proposal;
        if BrokenVariant::SignedFloors.is_enabled() {
            for signed in heads.iter().filter(|proposed| shard_mask.contains(proposed.head.shard)) {
                let floor = self.signed_floors.entry(signed.head.shard).or_insert(*signed);
                *floor = std::cmp::max_by_key(*floor, *signed, |committed| committed.head.size);
            }
        }
        self.metrics.signature_count += 1;
        let cluster_id = self.identity.cluster_id;
        let time = (proposal.kind == ProposalKind::Timed).then_some(self.unix_time);
        let statement = RoundStatement { cluster_id, nonce_root, heads_root, shard_mask, time };
        let signature = self.identity.signing_key.sign(&statement);
        ProposalSignature { heads_root, shard_mask, signature, time }
    }
}
