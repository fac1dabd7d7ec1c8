//! Builds a connection's answers only as fast as it sends them, and keeps each shard's heads in order.
//!
//! The answers under one certificate form a batch and leave in one response, since a response for
//! each would repeat the certificate. Those that need the disk finish in any order.
//!
//! A head waits for the earlier heads of its shard, but not for a stalled disk or archive. It then
//! **overtakes** the earlier answer, which is certified again once its read has filled the caches.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use freshledger_merkle::log::{LeafReader, ReadError, prove_prefix};
use freshledger_merkle::state::PageAccess;
use freshledger_protocol::call::ShardProof;
use freshledger_protocol::wire::{Refusal, ShardAnswer, ShardRequest};
use freshledger_protocol::{LogLink, ObjectKey, ShardId, ShardMask};
use freshledger_replica::prover::{
    HintOptions, ProveError, ProvenShard, build_response, prefetch_for_proofs,
    prove_dependent_reads, prove_with_hints,
};
use freshledger_replica::{CertifiedRound, RequestHandle, ShardVersion};
use freshledger_wire::{ProofParts, Response};

use crate::budget::Reservation;

/// How long an answer waits for the disk reads of the other shards of its batch.
const BATCH_TIMEOUT: Duration = Duration::from_millis(10);
/// How long a disk read delays later heads of its shard. It doubles whenever the request is certified
/// again, so that a read which is slow even from the caches cannot starve.
const OVERTAKE_TIMEOUT: Duration = Duration::from_millis(40);
/// No further answer is built while this many bytes wait to be sent.
const BUILT_BYTES_MAX: usize = 1 << 20;
/// The answers of one response, unless a single one is larger. It keeps a frame below its limit.
const JOINED_BYTES_MAX: usize = 16 << 20;
/// Leaf reads that may wait for the disk at once. Each can return 2 MiB.
const DISK_LEAF_READS_MAX: usize = 4;
/// The reads that are prefetched together. Their paths stay in the L1 cache until they are proven.
const PREFETCH_READ_COUNT: usize = 32;

/// Identifies a batch of answers on one connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct BatchId(u64);

/// Everything needed to prove one shard's answer at a certified head.
#[derive(Debug, Clone)]
pub struct AnswerJob {
    /// What the client asked of the shard.
    pub request: ShardRequest,
    /// The state at the certified head.
    pub version: Arc<ShardVersion>,
    /// The leaf index of each of the request's writes.
    pub write_leaf_indexes: Vec<Option<u64>>,
    /// Where the consistency proof starts.
    pub linked_size: u64,
    /// The sizes from which a gateway needs further consistency proofs.
    pub link_sizes: Vec<u64>,
    /// The hints that the connection can use.
    pub hint_options: HintOptions,
}

impl AnswerJob {
    /// Builds the answer from the shard's log in `reader`. It omits a link that the log cannot supply,
    /// which must not fail the other clients of a gateway.
    pub fn prove(
        &self,
        reader: &(impl LeafReader + ?Sized),
        access: PageAccess,
    ) -> Result<ShardAnswer, ProveError> {
        let Self { request, version, write_leaf_indexes, linked_size, link_sizes, .. } = self;
        let (shard, size, mut links) = (request.shard, version.head.size, Vec::new());
        for &from in link_sizes.iter().filter(|from| (1..size).contains(from)) {
            match prove_prefix(reader, from, size) {
                Ok(proof) => links.push(LogLink { shard, from, proof }),
                Err(error @ ReadError::NotCached) => return Err(error.into()),
                Err(_) => {}
            }
        }
        let mut answer = prove_with_hints(
            request,
            version,
            write_leaf_indexes,
            *linked_size,
            reader,
            access,
            self.hint_options,
        )?;
        answer.hints.links = links;
        Ok(answer)
    }
}

/// A response to some shards of a request, with what its answers send ahead of it.
pub(crate) struct BuiltResponse {
    pub(crate) shards: ShardMask,
    pub(crate) response: Response,
    pub(crate) ancestor_chains: Vec<Vec<ObjectKey>>,
    pub(crate) links: Vec<LogLink>,
    pub(crate) dependent_proofs: Vec<ShardProof>,
}

/// The result of an [`AnswerJob`].
pub type Answer = Result<ShardAnswer, Refusal>;

/// The certificate of a batch.
pub(crate) struct BatchRound {
    pub(crate) round: Arc<CertifiedRound>,
    pub(crate) nonce_index: u32,
    /// Whether the request gets a [`Response::DependentProofs`].
    pub(crate) follows_reads: bool,
}

/// The unsent answers of one request under one certificate.
struct Batch {
    id: BatchId,
    handle: RequestHandle,
    /// `None` for a follow-up, which gets only state proofs.
    round: Option<BatchRound>,
    /// The jobs of `answers` by shard, if the round follows reads. Otherwise it is empty.
    answered_jobs: Vec<Option<AnswerJob>>,
    unsent_shards: ShardMask,
    unstarted: VecDeque<AnswerJob>,
    disk_jobs: Vec<AnswerJob>,
    /// Their answers will not be sent.
    overtaken_shards: ShardMask,
    /// Until when later heads wait for it.
    block_until: Option<Instant>,
    answers: Vec<ShardAnswer>,
    answer_bytes: usize,
    /// The memory of the `answers` from other threads, which arrive whether or not the client reads.
    reservations: Vec<(ShardId, Reservation)>,
    refusals: Vec<(ShardId, Refusal)>,
    /// Until when its answers wait for each other.
    hold_until: Option<Instant>,
}

impl Batch {
    /// Returns the answer's length.
    fn add_answer(&mut self, job: AnswerJob, answer: Answer) -> usize {
        let shard = job.request.shard;
        if let Some(slot) = self.answered_jobs.get_mut(shard.index()) {
            *slot = Some(job);
        }
        let answer_bytes = answer.as_ref().map_or(0, count_answer_bytes);
        match answer {
            Ok(answer) => self.answers.push(answer),
            Err(refusal) => self.refusals.push((shard, refusal)),
        }
        self.answer_bytes += answer_bytes;
        answer_bytes
    }

    /// Returns the shards whose later heads must wait for this batch.
    fn list_blocked_shards(&self) -> ShardMask {
        self.round.as_ref().map_or(ShardMask::EMPTY, |_| self.unsent_shards - self.overtaken_shards)
    }

    /// Overlaps the cache misses of several shards, each of which has only a few reads. Returns the
    /// number of those jobs.
    fn prefetch_next_jobs(&self) -> usize {
        let mut read_count = 0;
        let last_index = self.unstarted.iter().position(|job| {
            read_count += job.request.reads.len();
            read_count >= PREFETCH_READ_COUNT
        });
        let job_count = last_index.map_or(self.unstarted.len(), |index| index + 1);
        let jobs = self.unstarted.range(..job_count);
        prefetch_for_proofs(jobs.map(|job| (&job.request.reads[..], &*job.version)));
        job_count
    }

    fn build_response(&self, answers: Vec<ShardAnswer>) -> Response {
        let Some(BatchRound { round, nonce_index, .. }) = &self.round else {
            let (proofs, parts) = (answers.into_iter())
                .map(|it| ((it.head.shard, it.state_proof), it.hints.state_proof_parts))
                .unzip();
            return Response::StateProofs(proofs, ProofParts(parts));
        };
        Response::Certified(build_response(round, *nonce_index, answers))
    }

    fn prove_dependents(&self, answers: &[ShardAnswer]) -> Vec<ShardProof> {
        if self.answered_jobs.is_empty() {
            return Vec::new();
        }
        let mut shards = Vec::from_iter(self.answered_jobs.iter().map(|_| None));
        for ShardAnswer { head, hints, .. } in answers {
            let job = self.answered_jobs[head.shard.index()].as_ref();
            shards[head.shard.index()] = job.map(|job| ProvenShard {
                reads: &job.request.reads,
                linked_documents: &hints.linked_documents,
                version: &job.version,
            });
        }
        prove_dependent_reads(&shards)
    }

    fn take_response(&mut self, is_urgent: bool) -> Option<BuiltResponse> {
        let (mut ancestor_chains, mut links, mut dependent_proofs) = Default::default();
        let is_complete = self.answers.len() == self.unsent_shards.len();
        let (shards, response) = if let Some((shard, refusal)) = self.refusals.pop() {
            (shard.into(), Response::Refused(shard.into(), refusal))
        } else if !self.answers.is_empty()
            && (is_complete || is_urgent || self.hold_until.is_none())
        {
            let mut answers = self.take_answers();
            for ShardAnswer { hints, .. } in &mut answers {
                Vec::append(&mut ancestor_chains, &mut hints.ancestor_chains);
                Vec::append(&mut links, &mut hints.links);
            }
            dependent_proofs = self.prove_dependents(&answers);
            let shards = answers.iter().map(|answer| answer.head.shard).collect();
            (shards, self.build_response(answers))
        } else {
            return None;
        };
        self.unsent_shards = self.unsent_shards - shards;
        self.reservations.retain(|(shard, _)| !shards.contains(*shard));
        Some(BuiltResponse { shards, response, ancestor_chains, links, dependent_proofs })
    }

    /// Removes the answers that fit in one response.
    fn take_answers(&mut self) -> Vec<ShardAnswer> {
        let (mut answer_count, mut taken_bytes) = (self.answers.len(), self.answer_bytes);
        while taken_bytes > JOINED_BYTES_MAX && answer_count > 1 {
            answer_count -= 1;
            taken_bytes -= count_answer_bytes(&self.answers[answer_count]);
        }
        self.answer_bytes -= taken_bytes;
        let remaining = self.answers.split_off(answer_count);
        std::mem::replace(&mut self.answers, remaining)
    }
}

fn count_answer_bytes(answer: &ShardAnswer) -> usize {
    count_bytes(answer) + answer.hints.links.iter().map(count_bytes).sum::<usize>()
}

pub(crate) fn count_bytes(value: &impl borsh::BorshSerialize) -> usize {
    borsh::object_length(value).expect("every length fits in a u32")
}

/// The unfinished batches of one connection. Admission bounds their number.
pub(crate) struct AnswerQueue {
    batches: VecDeque<Batch>,
    last_id: u64,
    /// For each shard, the size of the newest head that was sent or is in a batch.
    newest_sizes: Vec<u64>,
    /// The sum of the batches' `answer_bytes`.
    built_bytes: usize,
    disk_leaf_count: usize,
}

impl AnswerQueue {
    pub(crate) fn new(shard_count: u8) -> Self {
        Self {
            batches: VecDeque::new(),
            last_id: 0,
            newest_sizes: vec![0; shard_count.into()],
            built_bytes: 0,
            disk_leaf_count: 0,
        }
    }

    /// Makes `size` the connection's newest for the shard of `request`, and returns the size to link
    /// it to. Returns `None` if a later round has finished first with a larger one.
    pub(crate) fn advance_head(&mut self, request: &ShardRequest, size: u64) -> Option<u64> {
        let newest_size = &mut self.newest_sizes[request.shard.index()];
        (size >= *newest_size)
            .then(|| request.known_size.clamp(std::mem::replace(newest_size, size), size))
    }

    /// Adds `jobs`, each of which has just passed [`Self::advance_head`]. A follow-up has no `round`,
    /// and skips that: it sends no head. `repeat_count` is how often the jobs were certified before.
    pub(crate) fn push_batch(
        &mut self,
        now: Instant,
        handle: RequestHandle,
        round: Option<BatchRound>,
        jobs: Vec<AnswerJob>,
        repeat_count: u32,
    ) {
        self.last_id += 1;
        let follows_reads = round.as_ref().is_some_and(|round| round.follows_reads);
        let slot_count = if follows_reads { self.newest_sizes.len() } else { 0 };
        self.batches.extend((!jobs.is_empty()).then(|| Batch {
            id: BatchId(self.last_id),
            handle,
            round,
            answered_jobs: vec![None; slot_count],
            unsent_shards: jobs.iter().map(|job| job.request.shard).collect(),
            answers: Vec::with_capacity(jobs.len()),
            unstarted: jobs.into(),
            disk_jobs: Vec::new(),
            overtaken_shards: ShardMask::EMPTY,
            block_until: Some(now + OVERTAKE_TIMEOUT * 2u32.saturating_pow(repeat_count)),
            answer_bytes: 0,
            reservations: Vec::new(),
            refusals: Vec::new(),
            hold_until: Some(now + BATCH_TIMEOUT),
        }));
    }

    /// Returns the job with its request if it was overtaken, and must be certified again. Otherwise
    /// `reserve_memory` gets that request and the answer's length.
    pub(crate) fn add_disk_answer(
        &mut self,
        id: BatchId,
        shard: ShardId,
        answer: Answer,
        reserve_memory: impl FnOnce(RequestHandle, usize) -> Reservation,
    ) -> Option<(RequestHandle, AnswerJob)> {
        let index = self.batches.iter().position(|batch| batch.id == id);
        let index = index.expect("a batch stays until every shard is sent");
        let batch = &mut self.batches[index];
        let job = batch.disk_jobs.extract_if(.., |job| job.request.shard == shard).next()?;
        self.disk_leaf_count -= usize::from(job.request.leaf_read.is_some());
        if answer.is_err() || !batch.overtaken_shards.contains(shard) {
            let answer_bytes = batch.add_answer(job, answer);
            batch.reservations.push((shard, reserve_memory(batch.handle, answer_bytes)));
            self.built_bytes += answer_bytes;
            return None;
        }
        let handle = batch.handle;
        batch.unsent_shards.remove(shard);
        if batch.unsent_shards.is_empty() {
            self.batches.remove(index);
        }
        Some((handle, job))
    }

    pub(crate) fn next_deadline(&self) -> Option<Instant> {
        self.batches.iter().filter_map(|batch| batch.hold_until.or(batch.block_until)).min()
    }

    pub(crate) fn handle_timeout(&mut self, now: Instant) {
        for batch in &mut self.batches {
            batch.hold_until.take_if(|until| now >= *until);
            batch.block_until.take_if(|until| now >= *until);
        }
    }

    /// Builds the next response. `start_job` returns an answer, or passes the job to a disk reader. It
    /// does the latter whenever its last argument is true.
    pub(crate) fn poll_response(
        &mut self,
        mut start_job: impl FnMut(RequestHandle, BatchId, &AnswerJob, bool) -> Option<Answer>,
    ) -> Option<(RequestHandle, BuiltResponse)> {
        let mut blocked_shards = ShardMask::EMPTY;
        for index in 0..self.batches.len() {
            self.start_jobs(index, blocked_shards, &mut start_job);
            let batch = &mut self.batches[index];
            let (handle, answer_bytes) = (batch.handle, batch.answer_bytes);
            if let Some(response) = batch.take_response(self.built_bytes >= BUILT_BYTES_MAX) {
                self.built_bytes -= answer_bytes - batch.answer_bytes;
                if batch.unsent_shards.is_empty() {
                    self.batches.remove(index);
                }
                return Some((handle, response));
            }
            if batch.block_until.is_none() {
                self.overtake_batch(index, blocked_shards);
            }
            blocked_shards = blocked_shards | self.batches[index].list_blocked_shards();
        }
        None
    }

    /// Lets each head that waits for a disk read of the batch at `index` take the place of its answer.
    fn overtake_batch(&mut self, index: usize, blocked_shards: ShardMask) {
        let (batches, later_batches) = self.batches.make_contiguous().split_at_mut(index + 1);
        let batch = &mut batches[index];
        let shards = batch.list_blocked_shards() - blocked_shards;
        let deferred_jobs = batch.unstarted.iter().filter(|job| job.request.leaf_read.is_some());
        for stalled in batch.disk_jobs.iter().chain(deferred_jobs) {
            let shard = stalled.request.shard;
            let next_job = (later_batches.iter_mut().filter(|later| later.round.is_some()))
                .flat_map(|later| &mut later.unstarted)
                .find(|job| job.request.shard == shard);
            if let Some(job) = next_job.filter(|_| shards.contains(shard)) {
                job.linked_size =
                    job.request.known_size.clamp(stalled.linked_size, job.linked_size);
                batch.overtaken_shards.insert(shard);
            }
        }
    }

    /// Starts the jobs of the batch at `index`, except those behind an unsent head of their shard.
    fn start_jobs(
        &mut self,
        index: usize,
        blocked_shards: ShardMask,
        start_job: &mut impl FnMut(RequestHandle, BatchId, &AnswerJob, bool) -> Option<Answer>,
    ) {
        let batch = &mut self.batches[index];
        let (mut deferred, mut prefetched_count) = (Vec::new(), 0);
        while self.built_bytes < BUILT_BYTES_MAX
            && let Some(AnswerJob { request, .. }) = batch.unstarted.front()
        {
            let (shard, is_leaf_read) = (request.shard, request.leaf_read.is_some());
            if blocked_shards.contains(shard)
                || (is_leaf_read && self.disk_leaf_count >= DISK_LEAF_READS_MAX)
            {
                deferred.extend(batch.unstarted.pop_front());
                continue;
            }
            if prefetched_count == 0 {
                prefetched_count = batch.prefetch_next_jobs();
            }
            prefetched_count -= 1;
            let job = batch.unstarted.pop_front().expect("it has a front");
            match start_job(batch.handle, batch.id, &job, batch.overtaken_shards.contains(shard)) {
                Some(answer) => self.built_bytes += batch.add_answer(job, answer),
                None => {
                    self.disk_leaf_count += usize::from(is_leaf_read);
                    batch.disk_jobs.push(job);
                }
            }
        }
        batch.unstarted.extend(deferred);
    }
}
