//! Checks that a state proof answers exactly the requested reads.

use std::ops::Deref;
use std::sync::Arc;

use freshledger_proof::state;
use freshledger_protocol::limits::ACCESS_RECORD_LIMIT;
use freshledger_protocol::{Entry, Nonce, ObjectKey, Read, ShardId, UnixTime};

use crate::request_start::RequestStart;
use crate::{CertifiedHead, InvalidProof, ReadInstant, ReadResult};

/// The proven result of one [`Read`]. Its clones share the records.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ProvenRead(Arc<ReadResult<Certified>>);

/// The certified head against which a [`ProvenRead`] was verified.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Certified(Arc<AnswerFacts>);

/// What all results of one state proof have in common.
#[derive(Debug, PartialEq, Eq)]
struct AnswerFacts {
    shard: ShardId,
    size: u64,
    /// The earliest and the latest clock of the signers of a timed round.
    signer_times: Option<(UnixTime, UnixTime)>,
    start: Arc<RequestStart>,
}

impl ReadInstant for Certified {
    fn get_shard(&self) -> ShardId {
        self.0.shard
    }

    fn get_size(&self) -> u64 {
        self.0.size
    }

    fn follows_leaf(&self, shard: ShardId, leaf_index: u64) -> bool {
        self.0.start.follows_leaf(shard, leaf_index)
    }
}

impl Deref for ProvenRead {
    type Target = ReadResult<Certified>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl ProvenRead {
    /// Returns the [entries](ReadResult::entries), without copying them unless they are shared.
    pub fn into_entries(self) -> Vec<Entry> {
        Arc::unwrap_or_clone(self.0).entries
    }
}

impl ReadResult<Certified> {
    /// Returns the latest clock of the head's signers, if their round was timed.
    pub fn signers_time(&self) -> Option<UnixTime> {
        self.proof.0.signer_times.map(|(_, latest)| latest)
    }

    /// Returns the earliest clock of the head's signers, if their round was timed.
    pub fn get_earliest_signer_time(&self) -> Option<UnixTime> {
        self.proof.0.signer_times.map(|(earliest, _)| earliest)
    }

    /// Returns the object's shard.
    pub fn shard(&self) -> ShardId {
        self.proof.0.shard
    }

    /// Returns the size of the head at which the result holds.
    pub fn size(&self) -> u64 {
        self.proof.0.size
    }

    /// Returns the nonce for which that head was certified.
    pub fn nonce(&self) -> Nonce {
        self.get_request_start().nonce
    }

    /// Returns what the client knew before it sent this read's nonce.
    pub(crate) fn get_request_start(&self) -> &RequestStart {
        &self.proof.0.start
    }

    /// Returns whether the client had an answer from the shard of `object` before it sent this
    /// read's nonce. No safety rule depends on it.
    pub fn follows_answer_for(&self, object: &ObjectKey) -> bool {
        let start = self.get_request_start();
        start.answered_shards.contains(object.compute_shard(start.shard_count))
    }
}

/// Verifies `proof` against `head`, for the queries that the client derives from its own `reads`.
pub(crate) fn verify_reads(
    reads: &[Read],
    head: &CertifiedHead,
    proof: &[u8],
    start: &Arc<RequestStart>,
) -> Result<Vec<ProvenRead>, InvalidProof> {
    let (shard, size) = (head.shard, head.size);
    let certificate = &head.certification().certificate;
    let signer_times = certificate.find_earliest_time().zip(certificate.find_latest_time());
    if signer_times.is_none() && reads.iter().any(|read| matches!(read, Read::Time { .. })) {
        return Err(InvalidProof::MissingTime(shard));
    }
    let mut queries = Vec::with_capacity(2 * reads.len());
    reads.iter().for_each(|read| read.append_queries(&mut queries));
    let records = match (&queries[..], proof) {
        ([], []) if reads.is_empty() => return Ok(Vec::new()),
        ([], []) => None,
        ([], _) => return Err(InvalidProof::UnrequestedData(shard)),
        _ => Some(
            state::verify_proof(&head.state_root, &queries, proof)
                .map_err(|error| InvalidProof::State(shard, error))?,
        ),
    };
    let facts = AnswerFacts { shard, size, signer_times, start: Arc::clone(start) };
    let proof = Certified(Arc::new(facts));
    let mut query_results = records.iter().flat_map(|records| records.iter());
    let mut take_result = || query_results.next().expect("each query has a result");
    let mut proven_reads = Vec::with_capacity(reads.len());
    for &read in reads {
        let records = match read {
            Read::Time { .. } => [&[][..]; 2],
            Read::Header { .. } | Read::Accounts { .. } => [take_result(), &[]],
            _ => [take_result(), take_result()],
        };
        if matches!(read, Read::Access { .. }) && records[0].len() >= ACCESS_RECORD_LIMIT as usize {
            return Err(InvalidProof::IncompleteAccess(shard));
        }
        let result =
            ReadResult::decode_unproven(read, records, signer_times.is_some(), proof.clone())?;
        proven_reads.push(ProvenRead(Arc::new(result)));
    }
    Ok(proven_reads)
}
