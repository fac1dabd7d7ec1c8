//! Builds a session's proofs with the production prover, and counts their cost.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::time::Duration;

use freshledger_merkle::log::{hash_leaf, prove_prefix};
use freshledger_merkle::state::PageAccess;
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{CredentialRole, ShardId, ShardMask, SignedCredential, encode};
use freshledger_replica::{ShardVersion, VerifiedCredential};
use freshledger_service::{Answer, AnswerJob, Backend, Query, StageTimes};
use freshledger_wire::Response;
use freshledger_wire::schedule::Class;

use super::storage::Storage;
use crate::costs;
use crate::deployment::VERIFIED_CREDENTIAL;

/// The node as one run of one session sees it.
pub(super) struct MeteredBackend<'a> {
    storage: &'a Storage,
    leased_shards: ShardMask,
    pub(super) path_padding_bytes: usize,
    /// Whether some answers need a disk read.
    pub(super) has_cold_pages: bool,
    pub(super) is_gateway: bool,
    pub(super) cpu_time: Cell<Duration>,
    /// The padding of the proofs that are not yet in a frame.
    pub(super) padding_bytes: Cell<usize>,
    pub(super) restore_stages: RefCell<Vec<StageTimes>>,
}

impl<'a> MeteredBackend<'a> {
    pub(super) fn new(
        storage: &'a Storage,
        leased_shards: ShardMask,
        path_padding_bytes: usize,
    ) -> Self {
        Self {
            storage,
            leased_shards,
            path_padding_bytes,
            has_cold_pages: false,
            is_gateway: false,
            cpu_time: Cell::default(),
            padding_bytes: Cell::new(0),
            restore_stages: RefCell::default(),
        }
    }

    pub(super) fn add_cpu_time(&self, cpu_time: Duration) {
        self.cpu_time.update(|total| total + cpu_time);
    }

    pub(super) fn answer_query(&self, query: Query) -> Response {
        let Query::ConsistencyProof { shard, from, to } = query else {
            unreachable!("an engine does not send {query:?}")
        };
        self.add_cpu_time(costs::THREAD_WAKEUP + costs::PROOF);
        let proof = prove_prefix(&self.storage.shards[&shard].log, from, to);
        Response::ConsistencyProof(proof.expect("the session has validated both sizes"))
    }
}

impl Backend for MeteredBackend<'_> {
    fn is_gateway(&self) -> bool {
        self.is_gateway
    }

    fn authenticate(&self, _credential: SignedCredential) -> Option<VerifiedCredential> {
        Some(VERIFIED_CREDENTIAL.clone())
    }

    /// A run has one manifest.
    fn check_manifest_version(&self, _version: u64) -> Result<(), Refusal> {
        Ok(())
    }

    /// A run has one credential, which permits all of its calls.
    fn authorize(&self, _role: CredentialRole) -> Result<(), Refusal> {
        Ok(())
    }

    /// The hints of one shard's few documents count as one proof.
    fn find_applied_version(&self, shard: ShardId) -> Option<Arc<ShardVersion>> {
        self.add_cpu_time(costs::PROOF);
        self.leased_shards.contains(shard).then(|| self.storage.shards[&shard].get_version())
    }

    fn prove_cached(&self, job: &AnswerJob) -> Option<Answer> {
        let is_cold = self.has_cold_pages
            && job.request.reads.first().is_some_and(|read| {
                u64::from(hash_leaf(&encode(read))[0]).is_multiple_of(costs::COLD_ANSWER_INTERVAL)
            });
        (!is_cold).then(|| self.prove_job(job))
    }

    fn record_latency(&self, class: Class, _latency: Duration, stages: Option<StageTimes>) {
        self.restore_stages.borrow_mut().extend(stages.filter(|_| class == Class::Restore));
    }
}

impl MeteredBackend<'_> {
    pub(super) fn prove_job(&self, job: &AnswerJob) -> Answer {
        let request = &job.request;
        let state_path_count = request.reads.len();
        let log_path_count = 1 + request.writes.len();
        self.add_cpu_time(costs::PROOF * (state_path_count + log_path_count) as u32);
        // A path at the end of a log has a hash on every second level.
        let padding_bytes = self.path_padding_bytes * (2 * state_path_count + log_path_count) / 2;
        self.padding_bytes.update(|total| total + padding_bytes);
        let log = &self.storage.shards[&request.shard].log;
        let answer = job.prove(log, PageAccess::CachedOnly);
        Ok(answer.expect("the state and the log are in memory"))
    }
}
