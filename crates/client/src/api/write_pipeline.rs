//! Gives writes their `request_id` and `base_size`, and reissues them only with proof.
//!
//! The engine retries a write byte for byte. A write gets a new identity in just two cases, and in
//! both no copy of the old one was or can be applied:
//!
//! - Its leaf records a stale base, which every duplicate gets too.
//! - A certified head is beyond its window, and the object's history since its base lacks it.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::time::{Duration, Instant};

use freshledger_protocol::limits::SHARD_WRITES_MAX;
use freshledger_protocol::schedule::Class;
use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{
    DocumentChange, GroupChange, Identifier, LeafContent, LeafRead, Principal, Read, RequestId,
    ShardId, Write, WriteBody,
};
use freshledger_verifier::WriteReceipt;
use futures_util::future::join_all;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::pending_write::{Decided, PendingWrite};
use super::{Receipt, WriteRequest, unwrap_results, unwrap_single};
use crate::backoff::Backoff;
use crate::call::CallContext;
use crate::client::CallerCheck;
use crate::{Client, Error, Unavailable};

/// A base is refreshed unless it was certified this recently. On a shard that takes 10,000 writes/s
/// it has then used 8% of the default window, and the rest outlasts a failover.
const BASE_AGE_MAX: Duration = Duration::from_secs(1);
/// A first rejection usually means only that the cached base was old, so it causes no backoff.
const IMMEDIATE_REISSUE_COUNT: u32 = 1;
/// Bounds the backoff before jitter. `journal/write-contention.md` has the measurements.
const REISSUE_DELAY_MAX: Duration = Duration::from_secs(1);
/// A chunk ends with the write that reaches this size. Even the largest then fits in one request.
const CHUNK_BYTES: usize = 192 << 10;

type IndexedResult = (usize, Result<Receipt, Error>);

/// The writes of one call.
#[derive(Clone, Copy)]
pub(super) struct WritePipeline<'a> {
    context: CallContext<'a>,
    caller_check: Option<&'a CallerCheck>,
}

impl<'a> WritePipeline<'a> {
    pub(super) fn new(client: &'a Client) -> Self {
        Self { context: client.begin_call(), caller_check: client.get_caller_check() }
    }

    pub(super) async fn write_one(self, request: WriteRequest) -> Result<Receipt, Error> {
        let shard = self.validate_write(&request)?;
        if let Some(error) =
            self.context.find_link_errors(std::slice::from_ref(&request)).await.remove(&0)
        {
            return Err(error);
        }
        unwrap_single(self.write_to_shard(shard, [PendingWrite::new(0, request)].into()).await).1
    }

    pub(super) async fn write_many(
        self,
        requests: Vec<WriteRequest>,
    ) -> Vec<Result<Receipt, Error>> {
        let mut results = vec![None; requests.len()];
        let mut queues: BTreeMap<ShardId, VecDeque<PendingWrite>> = BTreeMap::new();
        let mut link_errors = self.context.find_link_errors(&requests).await;
        for (index, request) in requests.into_iter().enumerate() {
            match link_errors.remove(&index).map_or_else(|| self.validate_write(&request), Err) {
                Ok(shard) => {
                    queues.entry(shard).or_default().push_back(PendingWrite::new(index, request))
                }
                Err(error) => results[index] = Some(Err(error)),
            }
        }
        let shards = queues.into_iter().map(|(shard, queue)| self.write_to_shard(shard, queue));
        for (index, result) in join_all(shards).await.into_iter().flatten() {
            results[index] = Some(result);
        }
        unwrap_results(results)
    }

    fn validate_write(self, WriteRequest { body, .. }: &WriteRequest) -> Result<ShardId, Error> {
        body.validate()?;
        self.context.state.check_role(body.required_role())?;
        Ok(self.context.validate_shard(body.compute_shard(self.context.state.shard_count))?)
    }

    /// Sends `queue` one chunk at a time, so that each chunk gets a recent base.
    async fn write_to_shard(
        mut self,
        shard: ShardId,
        mut queue: VecDeque<PendingWrite>,
    ) -> Vec<IndexedResult> {
        let count_max = (self.context.state.window / 2).clamp(1, SHARD_WRITES_MAX as u64) as usize;
        let mut results = Vec::with_capacity(queue.len());
        // Consecutive chunks of which every write must be reissued.
        let mut rejection_count = 0;
        let mut expired_at = None;
        while !queue.is_empty() {
            let mut chunk: Vec<_> = queue.drain(..count_chunk_writes(&queue, count_max)).collect();
            let (started_at, result_count) = (self.context.runtime.get_time(), results.len());
            // A head from before the backoff would be rejected for any write during it.
            let has_backed_off = rejection_count > IMMEDIATE_REISSUE_COUNT;
            let base_age_max = if has_backed_off { Duration::ZERO } else { BASE_AGE_MAX };
            let decisions =
                self.with_class_of(&chunk).decide_chunk(shard, &mut chunk, base_age_max).await;
            let attempt = started_at..self.context.runtime.get_time();
            for (mut pending, decision) in chunk.into_iter().zip(decisions).rev() {
                if matches!(decision, Err(Error::OutcomeUnknown(_))) {
                    expired_at = expired_at.max(pending.expired_at);
                }
                match pending.handle_decision(shard, decision, &attempt) {
                    Some(result) => results.push((pending.index, result)),
                    None => queue.push_front(pending),
                }
            }
            rejection_count = if results.len() == result_count { rejection_count + 1 } else { 0 };
            self.context.has_started = rejection_count > 0;
            if rejection_count > IMMEDIATE_REISSUE_COUNT {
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
        let is_narrowing = chunk.iter().all(|pending| pending.request.body.is_only_narrowing());
        let class = if is_narrowing { Class::Narrowing } else { Class::Write };
        Self { context: self.context.with_class(class), ..self }
    }

    /// Sends `chunk`. A decision of `None` is proof that the write was not and cannot be applied.
    async fn decide_chunk(
        self,
        shard: ShardId,
        chunk: &mut [PendingWrite],
        base_age_max: Duration,
    ) -> Vec<Result<Option<Decided>, Error>> {
        let write_count = chunk.len();
        let fail_all = |error: Error| vec![Err(error); write_count];
        let needs_base = chunk.iter().any(|pending| pending.request.identity.is_none());
        let base = match needs_base {
            true => self.get_base_size(shard, base_age_max).await,
            false => Ok((0, false)),
        };
        let (base_size, is_fetched) = match base.and_then(|base| self.check_caller().map(|()| base))
        {
            Ok(base) => base,
            Err(error) => return fail_all(error),
        };
        let (mut generator, now) = (self.create_generator(), self.context.runtime.get_time());
        let begin_attempt = |pending: &mut PendingWrite| {
            pending.begin_attempt(
                RequestId(generator.random()),
                base_size,
                now,
                self.context.deadline,
            )
        };
        let identities: Vec<_> = chunk.iter_mut().map(begin_attempt).collect();
        let build_writes = || {
            Vec::from_iter(
                chunk
                    .iter()
                    .zip(&identities)
                    .map(|(pending, identity)| pending.build_write(*identity)),
            )
        };
        let request = ShardRequest { writes: build_writes(), ..ShardRequest::new(shard, 0) };
        let context =
            CallContext { has_started: self.context.has_started || is_fetched, ..self.context };
        let (size, receipts) = match context.certify_request(request).await {
            Ok(results) => (results.head.size, results.writes),
            Err(error) => return fail_all(error),
        };
        let decisions =
            receipts.iter().map(|receipt| {
                receipt.map(
                    |WriteReceipt { leaf_index, outcome, timestamp_ms, is_first_write, .. }| {
                        Decided { leaf_index, outcome, timestamp_ms, size, is_first_write }
                    },
                )
            });
        if receipts.iter().all(Option::is_some) {
            return decisions.map(Ok).collect();
        }
        let mut searches = Vec::new();
        for (decision, write) in decisions.zip(build_writes()) {
            searches.push(async move {
                let None = decision else { return Ok(decision) };
                let found = self.search_history(shard, &write).await;
                found.map_err(|cause| Error::OutcomeUnknown(Box::new(cause)))
            });
        }
        join_all(searches).await
    }

    /// Fails unless the caller still waits. It must run after the base is chosen: the process can
    /// pause between the two, and a later base could include a revocation that the write must not undo.
    fn check_caller(self) -> Result<(), Error> {
        let cause = if self.caller_check.is_some_and(|is_caller_waiting| !is_caller_waiting()) {
            Unavailable::CallerLeft
        } else if self.context.runtime.get_time() >= self.context.deadline {
            Unavailable::DeadlinePassed
        } else {
            return Ok(());
        };
        Err(cause.into())
    }

    /// Returns a recent size of `shard`, and whether it took a request.
    async fn get_base_size(self, shard: ShardId, age_max: Duration) -> Result<(u64, bool), Error> {
        {
            let trust = self.context.state.trust.lock();
            if let Some(evidence) = trust.tracker.find_fork(shard) {
                return Err(Error::Fork(evidence));
            }
            if let Some(head) = trust.tracker.get_head(shard)
                && trust.certified_at[shard.index()]
                    .is_some_and(|at| self.context.runtime.get_time() - at < age_max)
            {
                return Ok((head.size, false));
            }
        }
        Ok((self.context.certify_request(ShardRequest::new(shard, 0)).await?.head.size, true))
    }

    /// Checks a node's unproven claim that `write` was outside its window, and returns the write's
    /// leaf if an earlier copy was applied.
    async fn search_history(self, shard: ShardId, write: &Write) -> Result<Option<Decided>, Error> {
        const PAGE_LEAVES: u32 = 64;
        let read = Read::Header { object: write.body.compute_object_key() };
        let context = CallContext { has_started: true, ..self.context.with_class(Class::Read) };
        let reads = context
            .certify_request(ShardRequest { reads: vec![read], ..ShardRequest::new(shard, 0) })
            .await?
            .reads;
        let (base_size, size) = (write.base_size, reads[0].size());
        if size < base_size.saturating_add(self.context.state.window) {
            return Err(Unavailable::UnusableBase { base_size, size }.into());
        }
        let mut next_index = reads[0].header().map(|header| header.last_leaf_index);
        while let Some(start) = next_index.filter(|index| *index >= base_size) {
            let read = LeafRead::History { start, count: PAGE_LEAVES };
            for leaf in context.read_leaves(shard, read).await?.leaves {
                let decoded = leaf.decode().map_err(Error::InvalidProof)?;
                next_index = decoded.previous_leaf_index();
                if let LeafContent::Write { write: logged, outcome, .. } = decoded.content
                    && logged == *write
                {
                    return Ok(Some(Decided {
                        leaf_index: leaf.index,
                        timestamp_ms: decoded.timestamp_ms,
                        outcome,
                        size,
                        is_first_write: next_index.is_none(),
                    }));
                }
            }
        }
        Ok(None)
    }
}

/// Returns the length of the next chunk, which ends before a second write to any key. A chunk is
/// applied and reissued in any order, so a grant in it could undo a revocation that follows it.
fn count_chunk_writes(queue: &VecDeque<PendingWrite>, count_max: usize) -> usize {
    let (mut chunk_bytes, mut written_keys) = (0, HashSet::new());
    let requests = queue.iter().take(count_max).map(|pending| &pending.request);
    let fitting = requests.clone().zip(requests.skip(1)).take_while(|(previous, next)| {
        chunk_bytes += borsh::object_length(&previous.body).expect("every length fits in a u32");
        // A caller that chooses the base decides the order itself, and gets no reissue.
        if previous.identity.is_none() {
            written_keys.extend(list_written_keys(&previous.body));
        }
        chunk_bytes < CHUNK_BYTES
            && !list_written_keys(&next.body).any(|key| written_keys.contains(&key))
    });
    1 + fitting.count()
}

/// Lists the object's id with the principal of each change, or with `None` for a change of status.
/// Accounts and credentials have only one possible change, so their order does not matter.
fn list_written_keys(body: &WriteBody) -> impl Iterator<Item = (&Identifier, Option<&Principal>)> {
    (0..).map_while(move |index: usize| match body {
        WriteBody::Document { document, changes } => Some(match changes.get(index)? {
            DocumentChange::Grant(principal, _) | DocumentChange::Revoke(principal) => {
                (document, Some(principal))
            }
            DocumentChange::Trash | DocumentChange::Untrash | DocumentChange::Delete => {
                (document, None)
            }
        }),
        WriteBody::Group { group, changes } => {
            let (GroupChange::Add(member) | GroupChange::Remove(member)) = changes.get(index)?;
            Some((group, Some(member)))
        }
        WriteBody::DeleteAccount(_) | WriteBody::RevokeCredential { .. } => None,
    })
}
