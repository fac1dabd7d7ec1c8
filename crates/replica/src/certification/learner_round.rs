//! One round at a learner: a closed batch of nonces, and the certificates that voters return for it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshledger_merkle::log::MemoryTree;
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{ABSENT_HEAD_HASH, Hash, NodeId, ShardId, ShardMask};

use super::access::DelegateAccess;
use super::context::Context;
use super::delegation::{DelegatedCertificate, DelegatedRound, DelegationReply};
use super::requests::{QueuedRequest, Requests};
use crate::{CertifiedRound, CertifiedShards, CoreTimes, Output, ShardVersion};

/// A round's shards are refused once this many voters in sequence have refused them.
const REFUSAL_COUNT_MAX: u32 = 2;

pub(super) struct LearnerRound {
    nonce_tree: Arc<MemoryTree>,
    /// Its `sizes_min` holds the shards that any waiter still needs.
    request: DelegatedRound,
    /// By nonce index. An answered one has no shards left.
    waiters: Vec<QueuedRequest>,
    certificates: Vec<ReceivedCertificate>,
    refusals: Vec<(ShardMask, Refusal)>,
    refusal_count: u32,
    /// The voter that was asked last.
    voter: NodeId,
    started_at: Duration,
    has_reply: bool,
    retry_deadline: Duration,
}

struct ReceivedCertificate {
    round: Arc<CertifiedRound>,
    /// The certified sizes that have not been answered.
    sizes: BTreeMap<ShardId, u64>,
    received_at: Duration,
}

impl LearnerRound {
    /// Closes `batch`. A write joins a batch only after this node applied it, so `sizes_min`
    /// includes every write that the round acknowledges.
    pub(super) fn start(
        context: &Context<()>,
        voters: &mut impl DelegateAccess,
        batch: Vec<QueuedRequest>,
        salt: Hash,
    ) -> Self {
        let mut leaf_hashes = Vec::from_iter(batch.iter().map(QueuedRequest::hash_nonce));
        leaf_hashes.resize((batch.len() + 1).next_power_of_two(), salt);
        let nonce_tree = Arc::new(MemoryTree::from_leaf_hashes(leaf_hashes));
        let shards = batch.iter().fold(ShardMask::EMPTY, |mask, request| mask | request.shards);
        let sizes = shards.iter().map(|shard| (shard, context.history(shard).newest().head.size));
        let request = DelegatedRound {
            subtree_root: nonce_tree.root(),
            is_timed: batch[0].is_timed,
            has_restore: batch.iter().any(|request| request.is_restore),
            sizes_min: sizes.collect(),
        };
        Self {
            nonce_tree,
            voter: voters.send_round(request.clone()),
            request,
            waiters: batch,
            certificates: Vec::new(),
            refusals: Vec::new(),
            refusal_count: 0,
            started_at: context.now,
            has_reply: false,
            retry_deadline: context.now + context.compute_proposal_timeout(Duration::ZERO),
        }
    }

    pub(super) fn has_root(&self, root: &Hash) -> bool {
        self.request.subtree_root == *root
    }

    /// Returns the lowest size at which the round may still answer `shard`.
    pub(super) fn find_size_min(&self, shard: ShardId) -> Option<u64> {
        self.request.sizes_min.get(&shard).copied()
    }

    pub(super) fn is_awaiting_reply(&self) -> bool {
        !self.has_reply
    }

    pub(super) fn is_finished(&self, context: &Context<()>) -> bool {
        self.request.sizes_min.is_empty()
            || self.started_at + context.tuning.round_timeout <= context.now
    }

    pub(super) fn next_deadline(&self, context: &Context<()>) -> Duration {
        let timeouts = [context.tuning.apply_timeout, context.tuning.lag_timeout];
        let deadlines = self
            .certificates
            .iter()
            .flat_map(|it| timeouts.map(|timeout| it.received_at + timeout));
        deadlines
            .filter(|deadline| *deadline > context.now)
            .fold(self.retry_deadline, Duration::min)
    }

    /// Ends the round, and queues its unanswered shards for a new one.
    pub(super) fn requeue_waiters(mut self, requests: &mut Requests) {
        self.requeue_shards(requests, ShardMask(u64::MAX));
    }

    pub(super) fn handle_reply(
        &mut self,
        context: &mut Context<()>,
        voters: &mut impl DelegateAccess,
        from: NodeId,
        reply: DelegationReply,
    ) {
        match reply.result {
            Ok(certificate) => self.add_certificate(context, certificate),
            Err(_) if from != self.voter => {}
            Err(refusal) if self.refusal_count + 1 >= REFUSAL_COUNT_MAX => {
                self.refusals.push(refusal)
            }
            Err(_) => {
                self.refusal_count += 1;
                self.ask_another_voter(context, voters);
            }
        }
    }

    fn add_certificate(&mut self, context: &mut Context<()>, received: DelegatedCertificate) {
        let DelegatedCertificate { certificate, subtree_path, head_hashes, mut sizes } = received;
        let uncertified = self.list_uncertified_sizes();
        sizes.retain(|shard, size| {
            uncertified.get(shard).is_some_and(|size_min| *size >= *size_min)
        });
        let nonce_count = u64::from(subtree_path.count) * self.nonce_tree.size();
        if sizes.is_empty()
            || head_hashes.len() != usize::from(context.identity.shard_count)
            || subtree_path.index >= subtree_path.count
            || u32::try_from(nonce_count).is_err()
        {
            return;
        }
        if !std::mem::replace(&mut self.has_reply, true) {
            context.record_reply_delay(context.now - self.started_at);
        }
        let head_hashes = head_hashes.into_iter().map(|hash| hash.unwrap_or(ABSENT_HEAD_HASH));
        let round = Arc::new(CertifiedRound {
            certificate,
            nonce_tree: Arc::clone(&self.nonce_tree),
            heads_tree: Arc::new(MemoryTree::from_leaf_hashes(head_hashes.collect())),
            subtree_path: Some(subtree_path),
        });
        self.certificates.push(ReceivedCertificate { round, sizes, received_at: context.now });
    }

    fn list_uncertified_sizes(&self) -> BTreeMap<ShardId, u64> {
        let mut sizes = self.request.sizes_min.clone();
        sizes.retain(|shard, _| !self.certificates.iter().any(|it| it.sizes.contains_key(shard)));
        sizes
    }

    /// The earlier voters' certificates still count.
    fn ask_another_voter(&mut self, context: &mut Context<()>, voters: &mut impl DelegateAccess) {
        self.retry_deadline =
            context.now + context.compute_proposal_timeout(context.now - self.started_at);
        let sizes_min = self.list_uncertified_sizes();
        if !sizes_min.is_empty() {
            context.metrics.reproposal_count += 1;
            voters.report_failure(self.voter);
            self.voter = voters.send_round(DelegatedRound { sizes_min, ..self.request });
        }
    }

    /// Answers what is certified and applied. For up to `apply_timeout`, a certificate waits until
    /// all its heads are applied, and while an earlier one `is_held`: a response then has one
    /// certificate, and a connection's heads stay in order.
    pub(super) fn advance(
        &mut self,
        context: &mut Context<()>,
        voters: &mut impl DelegateAccess,
        requests: &mut Requests,
        overdue_sizes: &mut BTreeMap<ShardId, u64>,
        is_held: &mut bool,
    ) {
        for (shards, refusal) in std::mem::take(&mut self.refusals) {
            self.refuse_shards(context, requests, shards, &refusal);
        }
        for mut certificate in std::mem::take(&mut self.certificates) {
            let age = context.now - certificate.received_at;
            let is_reached =
                |shard: &ShardId, size: u64| size <= context.history(*shard).newest().head.size;
            let is_complete =
                certificate.sizes.iter().all(|(shard, size)| is_reached(shard, *size));
            if age < context.tuning.apply_timeout && (*is_held || !is_complete) {
                *is_held = true;
            } else {
                let sizes = certificate
                    .sizes
                    .extract_if(.., |shard, size| is_reached(shard, *size))
                    .collect();
                self.answer_shards(context, voters, requests, &certificate, sizes);
            }
            if age >= context.tuning.lag_timeout {
                let shards = certificate.sizes.keys().copied().collect();
                self.refuse_shards(context, requests, shards, &Refusal::Lagging);
                overdue_sizes.extend(certificate.sizes);
            } else if !certificate.sizes.is_empty() {
                self.certificates.push(certificate);
            }
        }
        if self.retry_deadline <= context.now {
            context.metrics.proposal_timeout_count += 1;
            self.ask_another_voter(context, voters);
        }
    }

    /// Answers the shards of `sizes`, which this node has reached.
    fn answer_shards(
        &mut self,
        context: &mut Context<()>,
        voters: &mut impl DelegateAccess,
        requests: &mut Requests,
        certificate: &ReceivedCertificate,
        sizes: Vec<(ShardId, u64)>,
    ) {
        let mut versions = Vec::<Arc<ShardVersion>>::with_capacity(sizes.len());
        for (shard, size) in sizes {
            let expected = certificate.round.heads_tree.list_leaf_hashes()[shard.index()];
            match context.history(shard).find_version(size).filter(|it| it.head.size == size) {
                Some(version) if version.head.hash_leaf() == expected => {
                    versions.push(Arc::clone(version))
                }
                Some(_) => {
                    context.record_divergence(self.voter, shard, size);
                    voters.report_divergence(shard);
                    self.refuse_shards(context, requests, shard.into(), &Refusal::NotActive);
                }
                None => self.requeue_shards(requests, shard.into()),
            }
        }
        let ready_shards: ShardMask = versions.iter().map(|version| version.head.shard).collect();
        self.request.sizes_min.retain(|shard, _| !ready_shards.contains(*shard));
        for (waiter, nonce_index) in self.waiters.iter_mut().zip(0..) {
            let shards = waiter.shards & ready_shards;
            waiter.shards = waiter.shards - shards;
            if !shards.is_empty()
                && let Some(write_leaf_indexes) = requests.finish_shards(waiter.handle, shards)
            {
                let versions =
                    versions.iter().filter(|version| shards.contains(version.head.shard));
                context.outputs.push(Output::Certified(CertifiedShards {
                    handle: waiter.handle,
                    round: Arc::clone(&certificate.round),
                    nonce_index,
                    versions: versions.cloned().collect(),
                    write_leaf_indexes,
                    times: CoreTimes {
                        commit: waiter.queued_at - waiter.admitted_at,
                        batch: self.started_at - waiter.queued_at,
                        first_trip: certificate.received_at - self.started_at,
                        second_trip: context.now - certificate.received_at,
                    },
                }));
            }
        }
    }

    fn refuse_shards(
        &mut self,
        context: &mut Context<()>,
        requests: &mut Requests,
        shards: ShardMask,
        refusal: &Refusal,
    ) {
        self.request.sizes_min.retain(|shard, _| !shards.contains(*shard));
        for waiter in &mut self.waiters {
            requests.refuse_shards(context, waiter, shards, refusal);
        }
    }

    fn requeue_shards(&mut self, requests: &mut Requests, shards: ShardMask) {
        self.request.sizes_min.retain(|shard, _| !shards.contains(*shard));
        for waiter in &mut self.waiters {
            requests.enqueue_shards(waiter.handle, waiter.shards & shards);
            waiter.shards = waiter.shards - shards;
        }
    }
}
