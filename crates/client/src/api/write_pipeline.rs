//! Sends a call's writes in chunks. The verifier's [`PendingWrite`] decides on each attempt.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use freshledger_protocol::account_filter::FilterChange;
use freshledger_protocol::limits::SHARD_WRITES_MAX;
use freshledger_protocol::schedule::Class;
use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{
    FormatVersion, Outcome, Principal, RequestId, ShardId, Write, WriteBody,
};
use freshledger_verifier::{
    AttemptBase, HistorySearch, PendingWrite, TimeSample, WriteDecision, WriteProof, WriteReceipt,
    WriteRequest,
};
use futures_util::future::{join, join_all};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::parents::find_move;
use super::stray_ids::{StrayId, list_stray_ids};
use super::write_conditions::ConditionResults;
use super::{Receipt, TargetStatus, unwrap_results, unwrap_single};
use crate::backoff::Backoff;
use crate::call::CallContext;
use crate::client::CallerCheck;
use crate::shard_growth::RECENT_BASE_AGE;
use crate::{Client, Error};

/// A first rejection usually means only that the cached base was old, so it causes no backoff.
const IMMEDIATE_REISSUE_COUNT: u32 = 1;
/// Bounds the backoff before jitter. `journal/write-contention.md` has the measurements.
const REISSUE_DELAY_MAX: Duration = Duration::from_secs(1);
/// A chunk ends with the write that reaches this size. Even the largest then fits in one request.
const CHUNK_BYTES: usize = 192 << 10;

type ProofResult = Result<WriteProof, Error>;
pub(super) type IndexedResult = (usize, Result<Receipt, Error>);

/// The writes of one call.
#[derive(Clone, Copy)]
pub(super) struct WritePipeline<'a> {
    pub(super) context: CallContext<'a>,
    pub(super) caller_check: Option<&'a Arc<CallerCheck>>,
    has_first_attempt_expiry: bool,
    has_exact_ids: bool,
    actor: Option<&'a Principal>,
}

impl<'a> WritePipeline<'a> {
    pub(super) fn new(client: &'a Client) -> Self {
        Self {
            context: client.begin_call(),
            caller_check: client.get_caller_check(),
            has_first_attempt_expiry: client.has_first_attempt_expiry(),
            has_exact_ids: client.has_exact_ids(),
            actor: client.get_actor(),
        }
    }

    /// Returns a pipeline for ids that come from the ledger, and so cannot be mistyped.
    pub(super) fn with_exact_ids(self) -> Self {
        Self { has_exact_ids: true, ..self }
    }

    pub(super) async fn write_one(self, mut request: WriteRequest) -> Result<Receipt, Error> {
        let shard = self.validate_write(&request)?;
        if let Some(stray_ids) = self.find_stray_ids(&request) {
            // Boxed, so that this rare path does not enlarge the future of every write.
            Box::pin(self.context.check_stray_ids(stray_ids)).await?;
        }
        if find_move(request.body()).is_some()
            && let Some((_, error)) =
                Box::pin(self.context.validate_moves(std::slice::from_mut(&mut request)))
                    .await
                    .pop()
        {
            return Err(error);
        }
        let write = self.begin_write(0, request);
        let results = match is_account_write(write.body()) {
            true => Box::pin(self.change_accounts(vec![(shard, write)])).await,
            false => self.write_to_shard(shard, [write].into()).await,
        };
        unwrap_single(results).1
    }

    pub(super) async fn write_many(
        self,
        mut requests: Vec<WriteRequest>,
    ) -> Vec<Result<Receipt, Error>> {
        let mut results = vec![None; requests.len()];
        let (mut account_writes, mut writes) = (Vec::new(), Vec::with_capacity(requests.len()));
        let checks = requests.iter().enumerate().filter_map(|(index, request)| {
            let check = self.context.check_stray_ids(self.find_stray_ids(request)?);
            Some(async move { Some((index, check.await.err()?)) })
        });
        let mut errors =
            BTreeMap::from_iter(join_all(Vec::from_iter(checks)).await.into_iter().flatten());
        // An unavailable parent must leave time for the writes that do not need it.
        let half_timeout = (self.context.deadline - self.context.runtime.get_time()) / 2;
        let context =
            CallContext { deadline: self.context.deadline - half_timeout, ..self.context };
        errors.extend(context.validate_moves(&mut requests).await);
        for (index, request) in requests.into_iter().enumerate() {
            match errors.remove(&index).map_or_else(|| self.validate_write(&request), Err) {
                Ok(shard) if is_account_write(request.body()) => {
                    account_writes.push((shard, self.begin_write(index, request)))
                }
                Ok(shard) => writes.push((shard, self.begin_write(index, request))),
                Err(error) => results[index] = Some(Err(error)),
            }
        }
        let (written, accounts) =
            join(self.write_to_shards(writes), self.change_accounts(account_writes)).await;
        for (index, result) in written.into_iter().chain(accounts) {
            results[index] = Some(result);
        }
        unwrap_results(results)
    }

    pub(super) fn begin_write(self, index: usize, mut request: WriteRequest) -> PendingWrite {
        self.actor.inspect(|actor| request.set_default_actor(actor));
        PendingWrite::new(index, request)
    }

    pub(super) async fn write_to_shards(
        self,
        writes: impl IntoIterator<Item = (ShardId, PendingWrite)>,
    ) -> Vec<IndexedResult> {
        let mut queues: BTreeMap<ShardId, VecDeque<PendingWrite>> = BTreeMap::new();
        writes
            .into_iter()
            .for_each(|(shard, write)| queues.entry(shard).or_default().push_back(write));
        let shards = queues.into_iter().map(|(shard, queue)| self.write_to_shard(shard, queue));
        join_all(shards).await.into_iter().flatten().collect()
    }

    pub(super) fn find_stray_ids(self, request: &WriteRequest) -> Option<Vec<StrayId>> {
        (!self.has_exact_ids).then(|| list_stray_ids(request.body())).filter(|ids| !ids.is_empty())
    }

    fn validate_write(self, request: &WriteRequest) -> Result<ShardId, Error> {
        let body = request.body();
        body.validate()?;
        FilterChange::validate_absence(body)?;
        self.context.state.check_role(body.required_role())?;
        Ok(self.context.validate_shard(body.compute_shard(self.context.state.shard_count))?)
    }

    /// Sends `queue` one chunk at a time, so that each chunk gets a recent base.
    pub(super) async fn write_to_shard(
        mut self,
        shard: ShardId,
        mut queue: VecDeque<PendingWrite>,
    ) -> Vec<IndexedResult> {
        let count_max = (self.context.state.window / 2).clamp(1, SHARD_WRITES_MAX as u64) as usize;
        let mut results = Vec::with_capacity(queue.len());
        // Consecutive chunks with a recent base of which every write must be reissued.
        let mut rejection_count = 0;
        let mut expired_at = None;
        let mut base_age_max = self.context.compute_first_base_age_max(shard, queue.len());
        while !queue.is_empty() {
            let mut chunk: Vec<_> = queue.drain(..count_chunk_writes(&queue, count_max)).collect();
            let (sender, result_count) = (self.with_class_of(&chunk), results.len());
            let started_at = self.context.runtime.get_time();
            let ConditionResults { errors, fresh_size } =
                sender.context.prove_conditions(&mut chunk).await;
            results.extend(errors.into_iter().map(|(index, error)| (index, Err(error))));
            if chunk.is_empty() {
                continue;
            }
            let sent = sender.send_chunk(shard, &mut chunk, fresh_size, base_age_max).await;
            let (proofs, is_base_recent) =
                sent.unwrap_or_else(|error| (vec![Err(error); chunk.len()], false));
            let attempt = started_at..self.context.runtime.get_time();
            self.record_time_sample(shard, &proofs, attempt.clone());
            // Without an expiry, only attempts in quick succession get past an object's narrowings.
            let counts_rejection = match rejection_count < IMMEDIATE_REISSUE_COUNT {
                true => is_base_recent,
                false => {
                    chunk.iter().any(PendingWrite::has_expiry) && !proofs.iter().all(has_expired)
                }
            };
            for (mut pending, proof) in chunk.into_iter().zip(proofs).rev() {
                if matches!(proof, Err(Error::OutcomeUnknown(_))) {
                    expired_at = expired_at.max(pending.expired_at());
                }
                let index = pending.index();
                match proof.map(|proof| pending.handle_proof(proof, attempt.clone())) {
                    Ok(WriteDecision::Applied { receipt, size }) => {
                        results
                            .push((index, Ok(build_receipt(shard, size, receipt, pending.body()))));
                    }
                    Ok(WriteDecision::Rejected(cause)) => {
                        results.push((index, Err(Error::Rejected(cause))))
                    }
                    Ok(WriteDecision::Reissue) => queue.push_front(pending),
                    Err(error) => results.push((index, Err(error))),
                }
            }
            let is_rejected = results.len() == result_count;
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
                    .sleep_until(self.compute_reissue_time(started_at, rejection_count))
                    .await;
            }
        }
        // No write of this call may follow a narrowing that begins after the call has returned.
        if let Some(expired_at) = expired_at {
            self.context.runtime.sleep_until(expired_at).await;
        }
        results
    }

    fn record_time_sample(self, shard: ShardId, proofs: &[ProofResult], attempt: Range<Instant>) {
        let Some(Ok(WriteProof::Logged { receipt, .. })) = proofs.last() else { return };
        let sample = Some(TimeSample::new(receipt.timestamp_ms, attempt));
        let mut trust = self.context.state.trust.lock();
        if receipt.format_version >= FormatVersion::V3 {
            trust.cell_samples[self.context.state.get_cell_index(shard)].clone_from(&sample);
        }
        trust.time_sample = sample;
    }

    fn build_attempt_base(self, shard: ShardId, size: u64, is_recent: bool) -> AttemptBase {
        let trust = self.context.state.trust.lock();
        AttemptBase {
            size,
            is_recent,
            time_sample: trust.time_sample.clone().filter(|_| self.has_first_attempt_expiry),
            cell_sample: trust.cell_samples[self.context.state.get_cell_index(shard)].clone(),
        }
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

    fn create_generator(self) -> StdRng {
        StdRng::from_seed(self.context.runtime.generate_seed())
    }

    fn with_class_of(self, chunk: &[PendingWrite]) -> Self {
        let is_narrowing = chunk.iter().all(|pending| pending.body().is_only_narrowing());
        let class = if is_narrowing { Class::Narrowing } else { Class::Write };
        Self { context: self.context.with_class(class), ..self }
    }

    /// Performs one attempt of each write of `chunk`. Returns their proofs, and whether the base
    /// was recent. `fresh_size` is from a head that was certified for this attempt.
    async fn send_chunk(
        self,
        shard: ShardId,
        chunk: &mut [PendingWrite],
        fresh_size: Option<u64>,
        base_age_max: Duration,
    ) -> Result<(Vec<ProofResult>, bool), Error> {
        let (size, cached_age) = match fresh_size {
            Some(size) => (size, None),
            None if chunk.iter().any(PendingWrite::needs_base) => {
                self.context.get_base_size(shard, base_age_max).await?
            }
            None => (0, Some(Duration::ZERO)),
        };
        let is_fetched = cached_age.is_none();
        let is_recent = cached_age.is_none_or(|age| age < RECENT_BASE_AGE);
        let mut generator = self.create_generator();
        PendingWrite::begin_attempts(
            chunk,
            &self.build_attempt_base(shard, size, is_recent),
            self.context.runtime.get_time(),
            self.context.deadline,
            || self.caller_check.is_none_or(|is_caller_waiting| is_caller_waiting()),
            move || RequestId(generator.random()),
        )?;
        let build_request = || ShardRequest {
            writes: chunk.iter().map(PendingWrite::build_write).collect(),
            ..ShardRequest::new(shard, 0)
        };
        let context =
            CallContext { has_started: self.context.has_started || is_fetched, ..self.context };
        let mut results = context.certify_for_caller(build_request(), self.caller_check).await?;
        if let Some(retry) = self.retry_unlogged_deletions(chunk, &results, build_request) {
            results = retry.await?.unwrap_or(results);
        }
        let size = results.head.size;
        let proofs = results
            .writes
            .iter()
            .map(|receipt| receipt.map(|receipt| Ok(WriteProof::Logged { receipt, size })));
        let proofs: Vec<_> = proofs.collect();
        if proofs.iter().all(Option::is_some) {
            return Ok((proofs.into_iter().flatten().collect(), is_recent));
        }
        let mut searches = Vec::new();
        for (proof, pending) in proofs.into_iter().zip(&*chunk) {
            searches.push(async move {
                if let Some(proof) = proof {
                    return proof;
                }
                let found = self.search_history(pending.build_write()).await;
                found.map_err(|cause| Error::OutcomeUnknown(Box::new(cause)))
            });
        }
        Ok((join_all(searches).await, is_recent))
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

/// Returns whether the write of `proof` was ordered without an expiry that counted.
fn has_expired(proof: &ProofResult) -> bool {
    matches!(proof, Ok(WriteProof::Logged { receipt, .. })
        if !receipt.is_unexpired())
}

fn is_account_write(body: &WriteBody) -> bool {
    matches!(body, WriteBody::ResumeAccount(_)) || body.find_disabled_account().is_some()
}

fn build_receipt(shard: ShardId, size: u64, receipt: WriteReceipt, body: &WriteBody) -> Receipt {
    let WriteReceipt { leaf_index, outcome, is_first_write, .. } = receipt;
    let target = TargetStatus::new(body, outcome, is_first_write);
    Receipt { shard, leaf_index, size, is_changed: outcome == Outcome::Changed, target }
}

/// Returns the length of the next chunk.
fn count_chunk_writes(queue: &VecDeque<PendingWrite>, count_max: usize) -> usize {
    let mut chunk_bytes = 0;
    PendingWrite::count_independent(queue.iter().take(count_max).take_while(|pending| {
        let has_capacity = chunk_bytes < CHUNK_BYTES;
        chunk_bytes += borsh::object_length(pending.body()).expect("every length fits in a u32");
        has_capacity
    }))
}
