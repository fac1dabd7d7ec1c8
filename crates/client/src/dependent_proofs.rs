//! The proofs of ancestors and memberships that a node has added to one response.
//!
//! Each counts only against a head of that response which the tracker has accepted. The nonce of that
//! head was created after the calls of all the request's jobs began, so any of them may use the results.

use std::sync::{Arc, OnceLock};

use freshledger_protocol::Read;
use freshledger_protocol::call::ShardProof;
use freshledger_verifier::{CertifiedAnswer, CertifiedState, ResultSet};
use freshledger_wire::DEPENDENT_READS_MAX;
use parking_lot::Mutex;

use crate::record_size::estimate_record_bytes;

pub(crate) struct DependentProofs {
    /// In ascending order of shard, each with the accepted state of that shard. Verification empties it.
    proofs: Mutex<Vec<(ShardProof, Option<CertifiedState>)>>,
    /// The request's jobs that have reads.
    job_count: usize,
    results: OnceLock<DependentResults>,
}

pub(crate) struct DependentResults {
    pub(crate) results: Arc<ResultSet>,
    /// The part of their memory that each job with reads accounts for.
    pub(crate) bytes_per_job: usize,
    pub(crate) largest_bytes: usize,
}

impl DependentProofs {
    /// Returns `None` if there are no `proofs`, or if they exceed what a node may send.
    pub(crate) fn new(proofs: Vec<ShardProof>, job_count: usize) -> Option<Arc<Self>> {
        let mut reads = proofs.iter().flat_map(|proof| &proof.reads);
        let is_valid = (1..=DEPENDENT_READS_MAX).contains(&reads.clone().count())
            && reads.all(|read| matches!(read, Read::Access { .. } | Read::Entry { .. }));
        is_valid.then(|| {
            let proofs = Mutex::new(proofs.into_iter().map(|proof| (proof, None)).collect());
            Arc::new(Self { proofs, job_count: job_count.max(1), results: OnceLock::new() })
        })
    }

    pub(crate) fn record_answer(&self, answer: &CertifiedAnswer) {
        let mut proofs = self.proofs.lock();
        if let Ok(index) = proofs.binary_search_by_key(&answer.head().shard, |(it, _)| it.shard) {
            proofs[index].1 = Some(answer.to_state());
        }
    }

    /// The first call verifies the proofs, so that work stays off the engine's task. The reads of a proof
    /// that is invalid, or whose head is not accepted by then, have no result.
    pub(crate) fn verify_proofs(&self) -> &DependentResults {
        self.results.get_or_init(|| {
            let proofs = std::mem::take(&mut *self.proofs.lock());
            let (mut results, mut byte_count, mut largest_bytes) = (ResultSet::default(), 0, 0);
            let reads = proofs.into_iter().filter_map(|(proof, state)| {
                (state?.verify_reads(&proof.reads, &proof.state_proof))
                    .inspect_err(|reason| tracing::warn!(%reason, "a node sent an invalid proof"))
                    .ok()
            });
            for result in reads.flatten() {
                let result_bytes = estimate_record_bytes(&result);
                (byte_count, largest_bytes) =
                    (byte_count + result_bytes, largest_bytes.max(result_bytes));
                results.insert_result(result);
            }
            let bytes_per_job = byte_count.div_ceil(self.job_count);
            DependentResults { results: Arc::new(results), bytes_per_job, largest_bytes }
        })
    }
}
