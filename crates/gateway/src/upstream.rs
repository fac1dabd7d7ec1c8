//! What the cells have sent: certificates, the nodes of their logs, and signs of life.

use std::sync::Arc;
use std::time::{Duration, Instant};

use freshledger_merkle::LogNodes;
use freshledger_proof::{Hash, log};
use freshledger_protocol::call::{Anchor, hash_anchor_leaf};
use freshledger_protocol::wire::{CertifiedResponse, ShardAnswer, ShardRequest};
use freshledger_protocol::{Head, NodeId, Nonce, ShardId, ShardMask};
use freshledger_verifier::{HeadTracker, SignatureCache, TrustedManifest, VerifyError};

use crate::tuning::{
    LATENCY_FACTOR, LATENCY_SAMPLE_COUNT, LATENESS_MARGIN, LOG_NODE_BYTES_MAX,
    MINIMUM_SAMPLE_COUNT, QUEUEING_MARGIN, SILENCE_TIMEOUT, SPACING_FACTOR, SPACING_MAX,
    STEP_LATENCY_PERCENT, STEP_MARGIN, VERIFICATION_INTERVAL,
};

/// A cell's certificate with the heads that came with it. It proves any subset of them.
pub(crate) struct Certification {
    /// Without answers and their `heads_proof`.
    response: CertifiedResponse,
    heads: Vec<Head>,
    heads_tree: LogNodes,
    shard_count: u8,
    /// The certificate's leaf in the tree of a later round.
    pub(crate) anchor_leaf: Hash,
}

impl Certification {
    fn prove_heads(&self, shards: impl Iterator<Item = ShardId>) -> Vec<Hash> {
        let indexes = Vec::from_iter(shards.map(|shard| shard.0.into()));
        let proof = self.heads_tree.prove_leaves(&indexes, self.shard_count.into());
        proof.expect("the tree has the path of each of its heads")
    }

    /// Returns the response with `answers`, which must be for its heads in ascending order.
    pub(crate) fn build_response(&self, answers: Vec<ShardAnswer>) -> CertifiedResponse {
        let heads_proof = self.prove_heads(answers.iter().map(|answer| answer.head.shard));
        CertifiedResponse { heads_proof, answers, ..self.response.clone() }
    }

    pub(crate) fn build_anchor(&self, leaf_index: u32, shards: ShardMask) -> Anchor {
        Anchor {
            leaf_index,
            certificate: self.response.certificate.clone(),
            heads: self.heads.iter().filter(|head| shards.contains(head.shard)).copied().collect(),
            heads_proof: self.prove_heads(shards.iter()),
        }
    }
}

pub(crate) struct ShardState {
    pub(crate) log_nodes: LogNodes,
    /// The largest head, and when it arrived.
    newest: Option<(Head, Instant)>,
    /// The largest head from a round of checks. Those have all shards of a cell in one certificate.
    pub(crate) anchor: Option<(Head, Arc<Certification>)>,
}

impl ShardState {
    fn new() -> Self {
        Self { log_nodes: LogNodes::new(LOG_NODE_BYTES_MAX), newest: None, anchor: None }
    }

    pub(crate) fn get_newest_size(&self) -> u64 {
        self.newest.map_or(0, |(head, _)| head.size)
    }

    /// Adds the head of `answer`, whose request was sent at `sent_at`. Fails for an invalid link.
    fn add_head(&mut self, answer: &ShardAnswer, sent_at: Instant, now: Instant) -> Option<()> {
        let ShardAnswer { head, linked_size, consistency_proof: proof, .. } = answer;
        let newest = self.newest.map(|(newest, _)| newest);
        if newest == Some(*head) && *linked_size == head.size {
            return Some(());
        }
        let (old_root, _) =
            log::verify_prefix(*linked_size, head.size, &head.log_root, proof).ok()?;
        // After a recovery or a rollback, the cached nodes belong to another log.
        if self.newest.is_some_and(|(newest, received_at)| {
            (head.size < newest.size && received_at < sent_at)
                || (*linked_size == newest.size && newest.size > 0 && old_root != newest.log_root)
        }) {
            *self = Self::new();
        }
        self.log_nodes.insert_prefix_proof(*linked_size, head.size, &head.log_root, proof).ok()?;
        if head.size >= self.get_newest_size() {
            self.newest = Some((*head, now));
        }
        Some(())
    }
}

pub(crate) struct CellState {
    /// When the last frame arrived.
    frame_at: Instant,
    pub(crate) is_silent: bool,
    /// What the rounds of checks hold of this cell.
    pub(crate) round_bytes: usize,
    /// The node of the last certificate whose signatures were verified, and the certificates since.
    verified: Option<(NodeId, u64)>,
    signatures: SignatureCache,
}

/// A request that has unanswered shards.
pub(crate) struct SentRequest {
    pub(crate) index: u32,
    pub(crate) cell_index: usize,
    pub(crate) nonce: Nonce,
    pub(crate) unanswered_shards: ShardMask,
    pub(crate) sent_at: Instant,
    /// From then on nothing else waits for it.
    pub(crate) late_at: Instant,
}

/// The latency of a lane's requests.
#[derive(Default, Clone, Copy)]
pub(crate) struct LatencyEstimate {
    mean: Duration,
    /// The lowest recent latency of a certified request.
    minimum: Option<Duration>,
}

impl LatencyEstimate {
    pub(crate) fn compute_timeout(self) -> Duration {
        LATENESS_MARGIN + LATENCY_FACTOR * self.mean
    }

    /// Returns how long a step waits for a slow cell. It is below [`Self::compute_timeout`].
    pub(crate) fn compute_step_timeout(self) -> Duration {
        STEP_MARGIN + self.mean * STEP_LATENCY_PERCENT / 100
    }

    /// Returns the least time between two rounds that have several calls each.
    pub(crate) fn compute_spacing(self) -> Duration {
        // A request waits for its cell's running round, and then for its own.
        let unloaded = 2 * self.minimum.unwrap_or(self.mean) + QUEUEING_MARGIN;
        (SPACING_FACTOR * self.mean.saturating_sub(unloaded)).min(SPACING_MAX)
    }

    /// A late request counts like one that was just in time, so that a stall changes little.
    pub(crate) fn record_latency(&mut self, latency: Duration) {
        let latency = latency.min(self.compute_timeout());
        self.mean = (self.mean * (LATENCY_SAMPLE_COUNT - 1) + latency) / LATENCY_SAMPLE_COUNT;
    }

    pub(crate) fn record_certification(&mut self, latency: Duration) {
        let aged = self.minimum.map(|minimum| minimum + minimum / MINIMUM_SAMPLE_COUNT);
        self.minimum = Some(aged.map_or(latency, |aged| aged.min(latency)));
    }
}

pub(crate) struct Upstream {
    pub(crate) manifest: TrustedManifest,
    /// The cell of each shard.
    pub(crate) cell_indexes: Vec<usize>,
    pub(crate) shards: Vec<ShardState>,
    /// One for each cell that the cluster can grow to.
    pub(crate) cells: Vec<CellState>,
}

impl Upstream {
    pub(crate) fn new(now: Instant, manifest: TrustedManifest) -> Self {
        let build_cell = |_| CellState {
            frame_at: now,
            is_silent: false,
            round_bytes: 0,
            verified: None,
            signatures: SignatureCache::default(),
        };
        Self {
            cell_indexes: list_cell_indexes(&manifest),
            shards: manifest.shards().iter().map(|_| ShardState::new()).collect(),
            cells: manifest.shards().iter().map(build_cell).collect(),
            manifest,
        }
    }

    pub(crate) fn replace_manifest(&mut self, manifest: TrustedManifest) {
        self.cell_indexes = list_cell_indexes(&manifest);
        self.manifest = manifest;
    }

    pub(crate) fn record_frame(&mut self, now: Instant, cell_index: usize) {
        (self.cells[cell_index].frame_at, self.cells[cell_index].is_silent) = (now, false);
    }

    /// Returns whether `request` must fail, because its cell has sent nothing for long.
    pub(crate) fn check_silence(&mut self, now: Instant, request: &SentRequest) -> bool {
        let cell = &mut self.cells[request.cell_index];
        let is_silent = now >= cell.frame_at.max(request.sent_at) + SILENCE_TIMEOUT;
        cell.is_silent |= is_silent;
        is_silent
    }

    /// Checks the heads and the links of a `response` from `node`, and records them. Returns its
    /// certification and its answers, or `None` if it is invalid.
    pub(crate) fn accept_response(
        &mut self,
        now: Instant,
        node: NodeId,
        request: &SentRequest,
        mut response: CertifiedResponse,
    ) -> Option<(Arc<Certification>, Vec<ShardAnswer>)> {
        let answers = std::mem::take(&mut response.answers);
        let heads = Vec::from_iter(answers.iter().map(|answer| answer.head));
        if heads.is_empty() || !heads.iter().all(|it| request.unanswered_shards.contains(it.shard))
        {
            return None;
        }
        let (shard_count, mut heads_tree) = (self.manifest.shard_count, LogNodes::new(usize::MAX));
        let leaves = Vec::from_iter(heads.iter().map(|it| (it.shard.0.into(), it.hash_leaf())));
        let (root, proof) = (response.certificate.heads_root, &response.heads_proof);
        heads_tree.insert_leaves_proof(&leaves, shard_count.into(), &root, proof).ok()?;
        if !self.sample_signatures(node, request, &response, &heads) {
            // Its earlier heads may have been forged too.
            heads.iter().for_each(|head| self.shards[head.shard.index()] = ShardState::new());
            return None;
        }
        for answer in &answers {
            self.shards[answer.head.shard.index()].add_head(answer, request.sent_at, now)?;
        }
        response.heads_proof = Vec::new();
        let anchor_leaf = hash_anchor_leaf(&response.certificate);
        let certification = Certification { response, heads, heads_tree, shard_count, anchor_leaf };
        Some((Arc::new(certification), answers))
    }

    /// Returns `false` if the certificate is due for a verification, and fails it. Clients verify every
    /// one, so this only finds a faulty node.
    fn sample_signatures(
        &mut self,
        node: NodeId,
        request: &SentRequest,
        response: &CertifiedResponse,
        heads: &[Head],
    ) -> bool {
        let cell = &mut self.cells[request.cell_index];
        if let Some((verified_node, count)) = &mut cell.verified
            && *verified_node == node
            && *count + 1 < VERIFICATION_INTERVAL
        {
            *count += 1;
            return true;
        }
        let shards = heads.iter().map(|head| ShardRequest::new(head.shard, 0)).collect();
        let answers = heads.iter().map(|head| ShardAnswer::new(*head, 0, Vec::new())).collect();
        let tracker = HeadTracker::new(self.manifest.clone());
        let result = (tracker.begin_request(request.nonce, false, shards))
            .verify_response(CertifiedResponse { answers, ..response.clone() }, &cell.signatures);
        cell.verified = result.is_ok().then_some((node, 0));
        // A client may hold the members of another epoch.
        matches!(result, Ok(_) | Err(VerifyError::EpochMismatch { .. }))
    }
}

fn list_cell_indexes(manifest: &TrustedManifest) -> Vec<usize> {
    let find_cell =
        |shard| manifest.find_shard_cell(shard).expect("a manifest assigns every shard");
    manifest.shards().iter().map(find_cell).collect()
}
