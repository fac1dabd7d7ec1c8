//! A learner's coordinator: it batches nonces and [delegates](super::delegation) each batch.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshledger_protocol::{NodeId, ShardId, ShardMask};

use super::access::{DelegateAccess, LogAccess};
use super::context::{Context, Identity};
use super::delegation::DelegationReply;
use super::learner_round::LearnerRound;
use super::requests::Requests;
use super::{CertificationMetrics, CertificationTuning};
use crate::{AppliedEntry, ClientRequest, Output, RequestHandle, ShardVersion, Time};

/// Its context has no key, so it cannot sign.
pub(crate) struct LearnerCoordinator {
    context: Context<()>,
    requests: Requests,
    /// The secret from which the padding of nonce trees derives.
    seed: [u8; 32],
    /// The unfinished rounds, oldest first.
    rounds: Vec<LearnerRound>,
    /// When the last round started.
    started_at: Duration,
    /// Certified sizes that were not reached within `lag_timeout`. Their shards are refused until they are.
    overdue_sizes: BTreeMap<ShardId, u64>,
}

impl LearnerCoordinator {
    pub(crate) fn new(
        identity: Identity<()>,
        tuning: CertificationTuning,
        seed: [u8; 32],
        now: Time,
        versions: &[Arc<ShardVersion>],
    ) -> Self {
        let (context, requests) = (Context::new(identity, tuning, now, versions), Requests::new());
        let (rounds, started_at, overdue_sizes) = Default::default();
        Self { context, requests, seed, rounds, started_at, overdue_sizes }
    }

    pub(crate) fn handle_time(&mut self, now: Time) {
        self.context.now = now.monotonic;
    }

    pub(crate) fn handle_request(
        &mut self,
        log: &mut impl LogAccess,
        handle: RequestHandle,
        request: ClientRequest,
    ) {
        let lagging_shards = self.list_lagging_shards();
        self.requests.admit_request(&mut self.context, log, handle, request, lagging_shards);
    }

    pub(crate) fn cancel_request(&mut self, handle: RequestHandle) {
        self.requests.remove_request(handle);
        self.context.discard_refusals(handle);
    }

    pub(crate) fn handle_reply(
        &mut self,
        voters: &mut impl DelegateAccess,
        from: NodeId,
        reply: DelegationReply,
    ) {
        if let Some(round) =
            self.rounds.iter_mut().rfind(|round| round.has_root(&reply.subtree_root))
        {
            round.handle_reply(&mut self.context, voters, from, reply);
        }
    }

    /// Refuses and forgets the shards that are no longer among the cell's `shards`.
    pub(crate) fn retain_shards(&mut self, shards: ShardMask) {
        let moved_shards = self.context.shards - shards;
        if !moved_shards.is_empty() {
            self.rounds.drain(..).for_each(|round| round.requeue_waiters(&mut self.requests));
            self.overdue_sizes.retain(|shard, _| shards.contains(*shard));
            self.requests.remove_shards(&mut self.context, moved_shards);
        }
    }

    /// Lists the newest version of each shard.
    pub(crate) fn list_versions(&self) -> Vec<Arc<ShardVersion>> {
        let histories = self.context.shards.iter().map(|shard| self.context.history(shard));
        histories.filter_map(|it| it.find_version(it.newest().head.size).cloned()).collect()
    }

    pub(crate) fn handle_applied(&mut self, entry: AppliedEntry) {
        let shard = entry.version.head.shard;
        let size_min = self.rounds.iter().find_map(|round| round.find_size_min(shard));
        self.requests.handle_applied(&mut self.context, entry, size_min);
    }

    pub(crate) fn handle_snapshot_installed(&mut self, version: Arc<ShardVersion>) {
        self.context.push_version(version, None);
    }

    pub(crate) fn handle_pages_packed(&mut self, version: Arc<ShardVersion>) {
        self.context.get_history_mut(version.head.shard).replace_version(version);
    }

    pub(crate) fn flush(&mut self, voters: &mut impl DelegateAccess, outputs: &mut Vec<Output>) {
        let Self { context, requests, overdue_sizes, .. } = self;
        overdue_sizes.retain(|shard, size| context.history(*shard).newest().head.size < *size);
        requests.advance_requests(context, voters, overdue_sizes.keys().copied().collect());
        let mut is_held = false;
        for round in &mut self.rounds {
            round.advance(context, voters, requests, overdue_sizes, &mut is_held);
        }
        for round in self.rounds.extract_if(.., |round| round.is_finished(context)) {
            round.requeue_waiters(requests);
        }
        if self.find_start_time().is_some_and(|time| time <= self.context.now) {
            self.start_round(voters);
        }
        self.context.finish_flush(outputs);
    }

    pub(crate) fn next_deadline(&self) -> Option<Duration> {
        let deadlines = self.rounds.iter().map(|round| round.next_deadline(&self.context));
        deadlines.chain(self.requests.next_deadline()).chain(self.find_start_time()).min()
    }

    pub(crate) fn metrics(&self) -> CertificationMetrics {
        let (live_request_count, live_round_count) =
            (self.requests.len() as u64, self.rounds.len() as u64);
        CertificationMetrics { live_request_count, live_round_count, ..self.context.metrics }
    }

    fn list_lagging_shards(&self) -> ShardMask {
        self.overdue_sizes.keys().copied().collect()
    }

    /// An idle learner starts a round at once. Otherwise the spacing doubles with each unanswered
    /// round beyond `pipeline_depth`, so a slow voter gets fewer and larger rounds.
    fn find_start_time(&self) -> Option<Duration> {
        let tuning = &self.context.tuning;
        if !self.requests.has_queued_request() || self.rounds.len() >= tuning.round_count_max {
            return None;
        }
        let unanswered_count = self.rounds.iter().filter(|round| round.is_awaiting_reply()).count();
        let even_spacing = self.context.reply_delay() / tuning.pipeline_depth as u32;
        let doubling_count = unanswered_count.saturating_sub(tuning.pipeline_depth).min(8);
        let spacing = match unanswered_count {
            0 => Duration::ZERO,
            _ => tuning.pipeline_spacing.max(even_spacing) * (1 << doubling_count),
        };
        Some(self.started_at + spacing.min(tuning.proposal_timeout_min))
    }

    fn start_round(&mut self, voters: &mut impl DelegateAccess) {
        let lagging_shards = self.list_lagging_shards();
        let Self { context, requests, .. } = self;
        let mut batch = requests.take_batch(context, voters, lagging_shards);
        if batch.is_empty() {
            return;
        }
        self.started_at = context.now;

        context.metrics.nonce_count += batch.len() as u64;
        let timed_batch = batch.extract_if(.., |request| request.is_timed).collect();
        for batch in [batch, timed_batch].into_iter().filter(|batch| !batch.is_empty()) {
            let salt = context.derive_round_salt(&self.seed);
            self.rounds.push(LearnerRound::start(context, voters, batch, salt));
        }
    }
}
