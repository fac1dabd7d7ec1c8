//! Builds one shard's answer, from memory if possible and otherwise from disk.

use std::sync::Arc;

use freshledger_merkle::log::prove_prefix;
use freshledger_merkle::state::{Key, PageAccess, prefetch_paths};
use freshledger_protocol::wire::{Refusal, Response, ShardAnswer, ShardRequest};
use freshledger_protocol::{Credential, ShardId, ShardMask};
use freshledger_replica::ShardVersion;
use freshledger_replica::prover::{ProveError, prove_shard};

use super::ClientService;

/// A response ends with the answer that reaches this size. The limits on a request bound only one
/// shard's answer, so the answers of many shards could exceed the limit on a frame.
const RESPONSE_SPLIT_BYTES: usize = 1 << 20;
/// The reads that are prefetched together. Their paths stay in the L1 cache until they are proven.
const PREFETCH_READ_COUNT: usize = 32;

/// Everything needed to prove one shard's answer at a certified head.
pub(super) struct AnswerJob {
    pub(super) credential: Credential,
    pub(super) credential_key: Key,
    pub(super) request: ShardRequest,
    pub(super) version: Arc<ShardVersion>,
    pub(super) write_leaf_indexes: Vec<Option<u64>>,
    pub(super) linked_size: u64,
}

pub(crate) type Answer = Result<ShardAnswer, Refusal>;

impl AnswerJob {
    /// Returns `None` if the answer needs a disk read.
    fn prove_cached(&self, service: &ClientService) -> Option<Answer> {
        match self.prove(service, PageAccess::CachedOnly, &|| false) {
            Err(error) if error.is_not_cached() => None,
            result => {
                Some(result.unwrap_or_else(|error| Err(report_failure(self.request.shard, &error))))
            }
        }
    }

    /// Its archive reads end once `is_cancelled` returns true.
    pub(super) fn prove_blocking(
        &self,
        service: &ClientService,
        is_cancelled: &dyn Fn() -> bool,
    ) -> Answer {
        self.prove(service, PageAccess::Load, is_cancelled)
            .map_err(|error| report_failure(self.request.shard, &error))?
    }

    fn prove(
        &self,
        service: &ClientService,
        access: PageAccess,
        is_cancelled: &dyn Fn() -> bool,
    ) -> Result<Answer, ProveError> {
        let Self { credential, credential_key, request, version, write_leaf_indexes, linked_size } =
            self;
        if let Err(refusal) = service.credentials.authorize_in_state(
            *credential,
            credential_key,
            &version.state,
            access,
        )? {
            return Ok(Err(refusal));
        }
        let log = service.context.shards.get_log(request.shard);
        let reader = match access {
            PageAccess::CachedOnly => log.cached_reader(),
            PageAccess::Load => log.blocking_reader().with_cancellation(is_cancelled),
        };
        prove_shard(request, version, write_leaf_indexes, *linked_size, &reader, access).map(Ok)
    }
}

/// Returns the answers of `jobs` that need no disk read, and the other jobs.
pub(super) fn prove_cached_jobs(
    service: &ClientService,
    jobs: Vec<AnswerJob>,
) -> (Vec<(ShardId, Answer)>, Vec<AnswerJob>) {
    let (mut answers, mut disk_jobs) = (Vec::with_capacity(jobs.len()), Vec::new());
    let mut jobs = jobs.into_iter();
    while jobs.len() > 0 {
        let job_count = prefetch_first_jobs(jobs.as_slice());
        for job in jobs.by_ref().take(job_count) {
            match job.prove_cached(service) {
                Some(answer) => answers.push((job.request.shard, answer)),
                None => disk_jobs.push(job),
            }
        }
    }
    (answers, disk_jobs)
}

/// Overlaps the cache misses of several shards, each of which has only a few reads. Returns the
/// number of those `jobs`.
fn prefetch_first_jobs(jobs: &[AnswerJob]) -> usize {
    let mut read_count = 0;
    let last_index = jobs.iter().position(|job| {
        read_count += job.request.reads.len();
        read_count >= PREFETCH_READ_COUNT
    });
    let jobs = last_index.map_or(jobs, |index| &jobs[..=index]);
    prefetch_paths(jobs.iter().flat_map(|AnswerJob { request, version, .. }| {
        request.reads.iter().map(|read| (&version.state, read.to_start_key()))
    }));
    jobs.len()
}

/// Yields the answers of each response.
pub(super) fn split_answers(
    mut answers: Vec<ShardAnswer>,
) -> impl Iterator<Item = Vec<ShardAnswer>> {
    std::iter::from_fn(move || {
        let mut response_bytes = 0;
        let last_index = answers.iter().position(|answer| {
            response_bytes += borsh::object_length(answer).expect("every length fits in a u32");
            response_bytes >= RESPONSE_SPLIT_BYTES
        });
        let remaining = last_index.map_or_else(Vec::new, |index| answers.split_off(index + 1));
        Some(std::mem::replace(&mut answers, remaining)).filter(|answers| !answers.is_empty())
    })
}

/// Answers a request for a consistency proof between two certified sizes. It may block.
pub(super) fn build_consistency_response(
    service: &ClientService,
    shard: ShardId,
    from: u64,
    to: u64,
    is_cancelled: &dyn Fn() -> bool,
) -> Response {
    let reader = service.context.shards.get_log(shard).blocking_reader();
    match prove_prefix(&reader.with_cancellation(is_cancelled), from, to) {
        Ok(proof) => Response::ConsistencyProof(proof),
        Err(error) => Response::Refused(ShardMask::EMPTY, report_failure(shard, &error)),
    }
}

/// The cause names paths and buckets, so only the log gets it.
fn report_failure(shard: ShardId, error: &dyn std::error::Error) -> Refusal {
    tracing::warn!(%shard, %error, "cannot build a proof");
    Refusal::Storage(format!("data of shard {shard} is unavailable"))
}
