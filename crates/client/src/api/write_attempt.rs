//! Sends one attempt of a chunk of writes, and proves the outcome of each.

use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{RequestId, ShardId, Write};
use freshledger_verifier::{HistorySearch, PendingWrite, WriteProof};
use freshledger_wire::schedule::Class;
use futures_util::future::join_all;
use rand::RngExt;

use super::base_heads::add_generation_check;
use super::write_base::Base;
use super::write_pipeline::{ProofResult, WritePipeline};
use super::write_times::TimeSource;
use crate::Error;
use crate::call::CallContext;
use crate::clock_reading::ClockReading;
use crate::job::{ShardResults, WriteKind};
use crate::shard_growth::RECENT_BASE_AGE;

impl WritePipeline<'_> {
    /// Performs one attempt of each write of `chunk`. Returns their proofs, and whether the base
    /// was recent. No write of `chunk` was rejected after `rejected_by`. It may reorder `chunk`.
    pub(super) async fn send_chunk(
        self,
        shard: ShardId,
        chunk: &mut [PendingWrite],
        base: Base,
        rejected_by: ClockReading,
    ) -> Result<(Vec<ProofResult>, bool), Error> {
        let errors = self.enforce_deadline(shard, chunk, base.size).await;
        let (mut proofs, is_recent) = match chunk.len() - errors.len() {
            0 => (Vec::new(), false),
            count => self.send_attempts(shard, &mut chunk[..count], base, rejected_by).await?,
        };
        proofs.extend(errors.into_iter().map(Err));
        Ok((proofs, is_recent))
    }

    async fn send_attempts(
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
        let send_check =
            add_generation_check(self.build_send_check(time_source), self.client, chunk);
        let results = context.certify_writes(requests, send_check).await;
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
