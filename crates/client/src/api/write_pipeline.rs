//! Sends a call's writes in chunks. The verifier's [`PendingWrite`] decides on each attempt.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::{Duration, Instant, SystemTime};

use freshledger_protocol::limits::{CANCELED_WRITE_VALIDITY_MAX, SHARD_WRITES_MAX};
use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{CredentialRole, Outcome, RequestId, ShardId, Write, WriteBody};
use freshledger_verifier::{
    HistorySearch, PendingWrite, WriteDecision, WriteProof, WriteReceipt, WriteRequest,
};
use freshledger_wire::RequiredRole;
use freshledger_wire::filter_changes::FilterChange;
use freshledger_wire::schedule::Class;
use futures_util::FutureExt;
use futures_util::future::join_all;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::chain_reads::KnownChains;
use super::hierarchy_steps::{HierarchySteps, Preparation};
use super::move_guard::MoveGuard;
use super::parents::find_move;
use super::parents::needs_hierarchies;
use super::required_roles::CHUNK_CHECK_COUNT_MAX;
use super::reverse_index::SharedRecords;
use super::role_barrier::find_blocked_document;
use super::stray_ids::{StrayId, list_stray_ids};
use super::write_base::Base;
use super::write_conditions::ConditionResults;
use super::write_times::TimeSource;
use super::{Receipt, TargetStatus, unwrap_single};
use crate::backoff::Backoff;
use crate::call::CallContext;
use crate::clock_reading::ClockReading;
use crate::job::{ShardResults, WriteKind};
use crate::shard_growth::RECENT_BASE_AGE;
use crate::{Client, DeletionPolicy, Error};

/// A first rejection usually means only that the cached base was old, so it causes no backoff.
const IMMEDIATE_REISSUE_COUNT: u32 = 1;
/// Bounds the backoff before jitter. `journal/write-contention.md` has the measurements.
const REISSUE_DELAY_MAX: Duration = Duration::from_secs(1);
/// A chunk ends with the write that reaches this size. Even the largest then fits in one request.
const CHUNK_BYTES: usize = 192 << 10;

pub(super) type ProofResult = Result<WriteProof, Error>;
pub(super) type IndexedResult = (usize, Result<Receipt, Error>);

/// The writes of one call.
#[derive(Clone, Copy)]
pub(super) struct WritePipeline<'a> {
    pub(super) context: CallContext<'a>,
    pub(super) client: &'a Client,
    /// The deadline of `context` on the wall clock.
    pub(super) wall_deadline: Option<SystemTime>,
    has_exact_ids: bool,
    known_chains: Option<&'a KnownChains>,
}

impl<'a> WritePipeline<'a> {
    pub(super) fn new(client: &'a Client) -> Self {
        let context = client.begin_call();
        let timeout_at = ClockReading::new(context.runtime).to_wall_deadline(context.deadline);
        let wall_deadline = timeout_at.into_iter().chain(client.get_wall_deadline()).min();
        Self {
            context,
            client,
            wall_deadline,
            has_exact_ids: client.has_exact_ids(),
            known_chains: None,
        }
    }

    /// Returns a pipeline for ids that come from the ledger, and so cannot be mistyped.
    pub(super) fn with_exact_ids(self) -> Self {
        Self { has_exact_ids: true, ..self }
    }

    pub(super) fn with_known_chains(self, known_chains: Option<&'a KnownChains>) -> Self {
        Self { known_chains, ..self }
    }

    pub(super) fn with_context(self, context: CallContext<'a>) -> Self {
        Self { context, ..self }
    }

    pub(super) async fn write_one(self, mut request: WriteRequest) -> Result<Receipt, Error> {
        self.apply_defaults(&mut request);
        let (search, blocked) =
            (self.prepare_retry_search(&request), find_blocked_document(&request));
        let mut results = [self.resolve_refusal(search, self.send_one(request).await).await];
        if let Some(document) = blocked {
            Box::pin(self.finish_blocks(vec![(0, document)], &mut results)).await;
        }
        let [result] = results;
        result
    }

    fn apply_defaults(self, request: &mut WriteRequest) {
        self.client.get_actor().inspect(|actor| request.set_default_actor(actor));
        self.client.get_required_role().inspect(|role| request.raise_required_role(*role));
    }

    pub(super) async fn write_many(
        self,
        mut requests: Vec<WriteRequest>,
    ) -> Vec<Result<Receipt, Error>> {
        requests.iter_mut().for_each(|request| self.apply_defaults(request));
        let blocks = requests
            .iter()
            .enumerate()
            .filter_map(|(index, it)| Some((index, find_blocked_document(it)?)));
        let blocks = Vec::from_iter(blocks);
        let searches = requests.iter().map(|request| self.prepare_retry_search(request));
        let searches = Vec::from_iter(searches.enumerate().filter(|(_, search)| search.is_some()));
        let mut results = self.send_in_deletion_order(requests).await;
        let resolutions = searches.into_iter().map(|(index, search)| {
            self.resolve_refusal(search, results[index].clone()).map(move |result| (index, result))
        });
        for (index, result) in join_all(Vec::from_iter(resolutions)).await {
            results[index] = result;
        }
        if !blocks.is_empty() {
            Box::pin(self.finish_blocks(blocks, &mut results)).await;
        }
        results
    }

    async fn send_one(self, mut request: WriteRequest) -> Result<Receipt, Error> {
        let shard = self.validate_write(&request)?;
        if request.has_relative_expiry() {
            let object = request.body().compute_object_key();
            request.limit_relative_expiries(Box::pin(self.read_start_time(object)).await?);
        }
        if let Some(stray_ids) = self.find_stray_ids(&request) {
            // Boxed, so that this rare path does not enlarge the future of every write.
            Box::pin(self.context.check_stray_ids(stray_ids)).await?;
        }
        let mut known_chains = None;
        if find_move(request.body()).is_some() || needs_hierarchies(request.body()) {
            let requests = std::slice::from_mut(&mut request);
            let mut validation = Box::pin(self.validate_hierarchy(requests)).await;
            validation.errors.pop().map_or(Ok(()), |(_, error)| Err(error))?;
            known_chains = validation.known_chains;
        }
        let sender = self.with_known_chains(known_chains.as_ref());
        let write = PendingWrite::new(0, request);
        let results = match is_account_write(write.body()) {
            true => Box::pin(self.change_accounts(vec![(shard, write)])).await,
            false => sender.write_to_shard(shard, [write].into()).await,
        };
        unwrap_single(results).1
    }

    pub(super) async fn write_to_shards(
        self,
        writes: impl IntoIterator<Item = (ShardId, PendingWrite)>,
    ) -> Vec<IndexedResult> {
        let mut queues: BTreeMap<ShardId, VecDeque<PendingWrite>> = BTreeMap::new();
        writes
            .into_iter()
            .for_each(|(shard, write)| queues.entry(shard).or_default().push_back(write));
        let shared = SharedRecords::default();
        let shards =
            queues.into_iter().map(|(shard, queue)| self.write_queue(shard, queue, &shared));
        let results = join_all(shards).await.into_iter().flatten().collect();
        self.prune_if_due(&shared).await;
        results
    }

    pub(super) async fn write_to_shard(
        self,
        shard: ShardId,
        queue: VecDeque<PendingWrite>,
    ) -> Vec<IndexedResult> {
        let shared = SharedRecords::default();
        let results = self.write_queue(shard, queue, &shared).await;
        self.prune_if_due(&shared).await;
        results
    }

    async fn prune_if_due(self, shared: &SharedRecords) {
        if let Some(&shard) = shared.prune_shard.get() {
            Box::pin(self.prune_removed_edges(shard)).await;
        }
    }

    pub(super) fn find_stray_ids(self, request: &WriteRequest) -> Option<Vec<StrayId>> {
        (!self.has_exact_ids).then(|| list_stray_ids(request.body())).filter(|ids| !ids.is_empty())
    }

    pub(super) fn validate_write(self, request: &WriteRequest) -> Result<ShardId, Error> {
        let body = request.body();
        body.validate()?;
        request.validate_required_role()?;
        FilterChange::validate_absence(body)?;
        self.context.state.check_role(body.get_required_role())?;
        if self.client.get_deletion_policy() == DeletionPolicy::Override {
            self.context.state.check_role(CredentialRole::Admin)?;
        }
        Ok(self.context.validate_shard(body.compute_shard(self.context.state.shard_count))?)
    }

    /// Sends `queue` one chunk at a time, so that each chunk gets a recent base.
    async fn write_queue(
        mut self,
        shard: ShardId,
        mut queue: VecDeque<PendingWrite>,
        shared: &SharedRecords,
    ) -> Vec<IndexedResult> {
        let count_max = (self.context.state.window / 2).clamp(1, SHARD_WRITES_MAX as u64) as usize;
        order_chunks(&mut queue, count_max);
        let mut results = Vec::with_capacity(queue.len());
        // Consecutive chunks with a recent base of which every write must be reissued.
        let mut rejection_count = 0;
        let mut expired_at = None;
        let mut base_age_max = self.context.compute_first_base_age_max(shard, queue.len());
        let ledger_deadline_ms = self.find_ledger_deadline(shard);
        let [first_reading, mut received_at] = [self.read_clocks(); 2];
        let move_guard = MoveGuard::new(self.client.get_deletion_policy(), self.known_chains);
        let mut steps = HierarchySteps::new(shard, move_guard, shared);
        while !queue.is_empty() {
            let mut chunk: Vec<_> = queue.drain(..count_chunk_writes(&queue, count_max)).collect();
            let (sender, result_count) = (self.with_class_of(&chunk), results.len());
            let (started_at, cell_index) =
                (self.read_clocks(), self.context.state.get_cell_index(shard));
            if chunk.iter().any(PendingWrite::is_fixed_reissue) {
                results.extend(Box::pin(sender.remove_repeated_reissues(&mut chunk)).await);
            }
            let (base, errors) =
                sender.prepare_chunk(shard, &mut chunk, &mut queue, &mut steps, base_age_max).await;
            results.extend(errors.into_iter().map(|(index, error)| (index, Err(error))));
            let Some(base) = base else { continue };
            let sent = sender.send_chunk(shard, &mut chunk, base, received_at).await;
            let (proofs, is_base_recent) =
                sent.unwrap_or_else(|error| (vec![Err(error); chunk.len()], false));
            received_at = self.read_clocks();
            let attempt = started_at.instant..received_at.instant;
            self.record_receipt_time(shard, cell_index, &proofs, started_at..received_at);
            // Without an expiry, only attempts in quick succession get past an object's narrowings.
            let counts_rejection = match rejection_count < IMMEDIATE_REISSUE_COUNT {
                true => is_base_recent,
                false => has_unexpired_attempt(&chunk, &proofs),
            };
            for (mut pending, proof) in chunk.into_iter().zip(proofs).rev() {
                if matches!(proof, Err(Error::OutcomeUnknown(_))) {
                    expired_at = expired_at.max(pending.expired_at());
                }
                steps.record_proof(sender, &pending, &proof);
                let receipt = find_receipt(&proof);
                match decide_write(shard, &mut pending, proof, attempt.clone()) {
                    Some(result) => results.push((pending.index(), result)),
                    None => {
                        self.limit_deadline(ledger_deadline_ms, receipt, attempt.end);
                        queue.push_front(pending);
                    }
                }
            }
            let is_rejected = results.len() == result_count;
            if steps.needs_finish() {
                results.extend(Box::pin(steps.finish_attempt(sender, &mut queue)).await);
            }
            rejection_count =
                if is_rejected { rejection_count + u32::from(counts_rejection) } else { 0 };
            self.context.has_started = is_rejected;
            // However slow a rejection was, a fetch would take as long to return a newer head.
            let rejection_latency = is_rejected.then(|| attempt.end - attempt.start);
            base_age_max = RECENT_BASE_AGE + rejection_latency.unwrap_or_default();
            if rejection_count > IMMEDIATE_REISSUE_COUNT {
                // A head from before the backoff would be rejected for any write during it.
                base_age_max = Duration::ZERO;
                self.context
                    .runtime
                    .sleep_until(self.compute_reissue_time(attempt.start, rejection_count))
                    .await;
            }
        }
        // No write of this call may follow a narrowing that begins after the call has returned.
        if let Some(expired_at) = expired_at {
            let runtime = self.context.runtime;
            first_reading.sleep_until(runtime, expired_at, CANCELED_WRITE_VALIDITY_MAX).await;
        }
        results
    }

    /// Keeps the writes of `chunk` that may be attempted now, and returns their base unless none is left.
    /// Each other write gets an error, or returns to `queue`.
    async fn prepare_chunk(
        self,
        shard: ShardId,
        chunk: &mut Vec<PendingWrite>,
        queue: &mut VecDeque<PendingWrite>,
        steps: &mut HierarchySteps<'_>,
        base_age_max: Duration,
    ) -> (Option<Base>, Vec<(usize, Error)>) {
        let ConditionResults { mut errors, fresh_size } =
            self.context.prove_conditions(chunk).await;
        if chunk.iter().any(|pending| pending.get_required_role().is_some()) {
            let is_only_work =
                queue.is_empty() && chunk.iter().all(|it| it.get_required_role().is_some());
            let checker = if is_only_work { self } else { self.with_context(self.halve_timeout()) };
            errors.extend(Box::pin(checker.prove_roles(shard, chunk)).await);
        }
        let base = if steps.is_needed(chunk) {
            let is_only_write = chunk.len() + queue.len() == 1;
            let build_sender =
                || if is_only_write { self } else { self.with_context(self.halve_timeout()) };
            let preparation = steps.prepare_attempt(build_sender, chunk, fresh_size, base_age_max);
            let Preparation { base, refusals, deferred_writes } = Box::pin(preparation).await;
            errors.extend(refusals);
            deferred_writes.into_iter().rev().for_each(|pending| queue.push_front(pending));
            base
        } else {
            self.context.choose_base(shard, chunk, fresh_size, base_age_max).await
        };
        if let Err(error) = &base {
            errors.extend(chunk.drain(..).map(|pending| (pending.index(), error.clone())));
        }
        steps.record_attempt(self, chunk);
        (base.ok().filter(|_| !chunk.is_empty()), errors)
    }

    /// The delay starts at the latency of the attempt since `started_at`, because conflicts grow with
    /// it. It takes at most half of the remaining time, so that the write can still succeed.
    fn compute_reissue_time(self, started_at: Instant, rejection_count: u32) -> Instant {
        let now = self.context.runtime.get_time();
        let backoff = Backoff { initial: now - started_at, maximum: REISSUE_DELAY_MAX };
        let delay = backoff.compute_delay(
            rejection_count - IMMEDIATE_REISSUE_COUNT - 1,
            &mut self.create_generator(),
        );
        now + delay.min((self.context.deadline - now) / 2)
    }

    pub(super) fn create_generator(self) -> StdRng {
        StdRng::from_seed(self.context.runtime.generate_seed())
    }

    fn with_class_of(self, chunk: &[PendingWrite]) -> Self {
        let is_narrowing = chunk.iter().all(|pending| pending.body().is_only_narrowing());
        let class = if is_narrowing { Class::Narrowing } else { Class::Write };
        self.with_context(self.context.with_class(class))
    }

    /// Performs one attempt of each write of `chunk`. Returns their proofs, and whether the base
    /// was recent. No write of `chunk` was rejected after `rejected_by`.
    pub(super) async fn send_chunk(
        self,
        shard: ShardId,
        chunk: &mut [PendingWrite],
        Base { size, cached_age }: Base,
        rejected_by: ClockReading,
    ) -> Result<(Vec<ProofResult>, bool), Error> {
        let is_fetched = cached_age.is_none();
        let is_recent = cached_age.is_none_or(|age| age < RECENT_BASE_AGE);
        let mut generator = self.create_generator();
        let cell_index = self.context.state.get_cell_index(shard);
        let (base, now) = self.build_attempt_base(cell_index, size, is_recent);
        let age_max = now.compute_elapsed_min(rejected_by);
        if age_max < now.instant - rejected_by.instant {
            chunk.iter_mut().for_each(|pending| pending.limit_rejection_age(now.instant, age_max));
        }
        PendingWrite::begin_attempts(
            chunk,
            &base,
            now.instant,
            now.limit_deadline(self.context.deadline, self.wall_deadline),
            || self.client.get_caller_check().is_none_or(|is_caller_waiting| is_caller_waiting()),
            move || RequestId(generator.random()),
        )?;
        let expired_at = chunk.iter().filter_map(PendingWrite::expired_at).max();
        let time_source = expired_at.map(|until| TimeSource { shard, cell_index, until });
        let context =
            CallContext { has_started: self.context.has_started || is_fetched, ..self.context };
        let requests = split_by_kind(shard, chunk);
        let mut remaining = &*chunk;
        let parts = Vec::from_iter(requests.iter().map(|request| {
            remaining.split_off(..request.writes.len()).expect("each write is in one request")
        }));
        let results = context.certify_writes(requests, self.build_send_check(time_source)).await;
        let proofs = parts.into_iter().zip(results).map(|(part, result)| async move {
            let proofs = async { self.prove_outcomes(shard, part, result?).await };
            proofs.await.unwrap_or_else(|error| vec![Err(error); part.len()])
        });
        Ok((join_all(proofs).await.concat(), is_recent))
    }

    /// Returns a proof for each write of `part`, whose request has got `results`.
    async fn prove_outcomes(
        self,
        shard: ShardId,
        part: &[PendingWrite],
        mut results: ShardResults,
    ) -> Result<Vec<ProofResult>, Error> {
        let build_request = || ShardRequest {
            writes: part.iter().map(PendingWrite::build_write).collect(),
            ..ShardRequest::new(shard, 0)
        };
        if let Some(retry) = self.retry_unlogged_deletions(part, &results, build_request) {
            results = retry.await?.unwrap_or(results);
        }
        let size = results.head.size;
        let proofs = results
            .writes
            .iter()
            .map(|receipt| receipt.map(|receipt| Ok(WriteProof::Logged { receipt, size })));
        let proofs: Vec<_> = proofs.collect();
        if proofs.iter().all(Option::is_some) {
            return Ok(proofs.into_iter().flatten().collect());
        }
        let mut searches = Vec::new();
        for (proof, pending) in proofs.into_iter().zip(part) {
            searches.push(async move {
                if let Some(proof) = proof {
                    return proof;
                }
                let found = self.search_history(pending.build_write()).await;
                found.map_err(|cause| Error::OutcomeUnknown(Box::new(cause)))
            });
        }
        Ok(join_all(searches).await)
    }

    async fn search_history(self, write: Write) -> ProofResult {
        let context = CallContext { has_started: true, ..self.context.with_class(Class::Read) };
        let mut search = HistorySearch::new(&context.state.get_manifest(), write);
        loop {
            let results = context.certify_request(search.build_request()).await?;
            if let Some(proof) = search.handle_results(&results.reads, &results.leaves)? {
                return Ok(proof);
            }
        }
    }
}

/// Returns the writes of `chunk` in order, with a request for each run of one [`WriteKind`]. The
/// engine joins those unless a node refuses them together.
fn split_by_kind(shard: ShardId, chunk: &[PendingWrite]) -> Vec<ShardRequest> {
    // A caller that chooses the base relies on the order of one request.
    let is_divisible = chunk.iter().all(PendingWrite::needs_base);
    let (mut requests, mut last_kind) = (Vec::new(), None);
    for write in chunk.iter().map(PendingWrite::build_write) {
        let kind = Some(is_divisible.then(|| WriteKind::for_writes(std::slice::from_ref(&write))));
        if std::mem::replace(&mut last_kind, kind) != kind {
            requests.push(ShardRequest::new(shard, 0));
        }
        requests.last_mut().expect("the first write begins a request").writes.push(write);
    }
    requests
}

/// Returns the result of `pending`, or `None` if it is to be reissued.
fn decide_write(
    shard: ShardId,
    pending: &mut PendingWrite,
    proof: ProofResult,
    attempt: Range<Instant>,
) -> Option<Result<Receipt, Error>> {
    match proof.map(|proof| pending.handle_proof(proof, attempt)) {
        Ok(WriteDecision::Applied { receipt, size }) => {
            Some(Ok(build_receipt(shard, size, receipt, pending.body())))
        }
        Ok(WriteDecision::Rejected(cause)) => Some(Err(Error::Rejected(cause))),
        Ok(WriteDecision::Reissue) => None,
        Err(error) => Some(Err(error)),
    }
}

pub(super) fn find_receipt(proof: &ProofResult) -> Option<WriteReceipt> {
    if let Ok(WriteProof::Logged { receipt, .. }) = proof { Some(*receipt) } else { None }
}

fn has_unexpired_attempt(chunk: &[PendingWrite], proofs: &[ProofResult]) -> bool {
    chunk.iter().any(PendingWrite::has_expiry) && !proofs.iter().all(has_expired)
}

/// Returns whether the write of `proof` was ordered without an expiry that counted.
fn has_expired(proof: &ProofResult) -> bool {
    matches!(proof, Ok(WriteProof::Logged { receipt, .. })
        if !receipt.is_unexpired())
}

pub(super) fn is_account_write(body: &WriteBody) -> bool {
    matches!(body, WriteBody::ResumeAccount(_)) || body.find_disabled_account().is_some()
}

pub(super) fn build_receipt(
    shard: ShardId,
    size: u64,
    receipt: WriteReceipt,
    body: &WriteBody,
) -> Receipt {
    let WriteReceipt { leaf_index, outcome, is_first_write, .. } = receipt;
    let target = TargetStatus::new(body, outcome, is_first_write);
    Receipt { shard, leaf_index, size, is_changed: outcome == Outcome::Changed, target }
}

/// Keeps a refused grant from delaying the narrowings of later chunks. A caller that chooses every
/// base decides the order itself.
fn order_chunks(queue: &mut VecDeque<PendingWrite>, count_max: usize) {
    if queue.len() > 1
        && queue.iter().any(PendingWrite::needs_base)
        && count_chunk_writes(queue, count_max) < queue.len()
    {
        PendingWrite::order_narrowings_first(queue);
    }
}

/// Returns the length of the next chunk.
fn count_chunk_writes(queue: &VecDeque<PendingWrite>, count_max: usize) -> usize {
    let (mut chunk_bytes, mut check_count) = (0, 0);
    PendingWrite::count_independent(queue.iter().take(count_max).take_while(|pending| {
        let has_capacity = chunk_bytes < CHUNK_BYTES && check_count < CHUNK_CHECK_COUNT_MAX;
        check_count += usize::from(pending.get_required_role().is_some());
        chunk_bytes += borsh::object_length(pending.body()).expect("every length fits in a u32");
        has_capacity
    }))
}
