//! A request in flight, and the verification of its responses.

use std::sync::Arc;

use freshledger_merkle::log;
use freshledger_protocol::limits::SHARD_COUNT_MAX;
use freshledger_protocol::wire::{CertifiedRequest, CertifiedResponse, ShardAnswer};
use freshledger_protocol::{Nonce, ShardId};

use crate::answer::Link;
use crate::certified_head::Certification;
use crate::leaves::verify_leaves;
use crate::reads::verify_reads;
use crate::{
    CertifiedAnswer, CertifiedHead, HeadPair, InvalidProof, ProvenResults, SignatureCache,
    TrustedManifest, VerifiedAnswer, VerifyError,
};

/// The size of the newest accepted head of every shard, indexed by shard.
pub(crate) type KnownSizes = [u64; SHARD_COUNT_MAX as usize];

/// A nonce, and what the client knew of all shards before it sent that nonce.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct RequestStart {
    pub(crate) nonce: Nonce,
    pub(crate) known_sizes: KnownSizes,
}

/// A request with the manifest and the heads that its responses are checked against.
#[derive(Debug, Clone)]
pub struct PendingRequest {
    pub(crate) request: CertifiedRequest,
    pub(crate) manifest: TrustedManifest,
    /// One element for each of `request.shards`.
    pub(crate) known_heads: Vec<Option<CertifiedHead>>,
    pub(crate) start: Arc<RequestStart>,
}

/// Evidence that a certificate covers the request's nonce.
struct NonceIncluded;

impl PendingRequest {
    /// Returns the request to send. It may be sent to several nodes.
    pub fn request(&self) -> &CertifiedRequest {
        &self.request
    }

    /// Checks all signatures and proofs of `response`, which may answer any of the request's
    /// shards. This is the expensive step, and needs no access to the tracker.
    pub fn verify_response(
        &self,
        response: CertifiedResponse,
        cache: &SignatureCache,
    ) -> Result<Vec<VerifiedAnswer>, VerifyError> {
        let nonce_included = self.verify_nonce(&response)?;
        let CertifiedResponse { certificate, heads_proof, answers, .. } = response;
        let heads = answers.iter().map(|answer| answer.head).collect();
        let certification = Certification { certificate, heads, heads_proof };
        let heads = certification.verify_heads(&self.manifest, cache)?;
        let mut verified_answers = Vec::with_capacity(answers.len());
        for (head, answer) in heads.into_iter().zip(answers) {
            verified_answers.push(self.verify_answer(&nonce_included, head, answer)?);
        }
        Ok(verified_answers)
    }

    fn verify_nonce(&self, response: &CertifiedResponse) -> Result<NonceIncluded, InvalidProof> {
        log::verify_inclusion(
            &self.request.nonce.hash_leaf(),
            response.nonce_index.into(),
            response.nonce_count.into(),
            &response.nonce_proof,
            &response.certificate.nonce_root,
        )
        .map(|()| NonceIncluded)
        .map_err(InvalidProof::Nonce)
    }

    fn find_shard_index(&self, shard: ShardId) -> Result<usize, InvalidProof> {
        let index = self.request.shards.binary_search_by_key(&shard, |request| request.shard);
        index.map_err(|_| InvalidProof::UnexpectedShard(shard))
    }

    fn verify_answer(
        &self,
        _: &NonceIncluded,
        head: CertifiedHead,
        mut answer: ShardAnswer,
    ) -> Result<VerifiedAnswer, VerifyError> {
        let index = self.find_shard_index(head.shard)?;
        let (request, known_head) = (&self.request.shards[index], self.known_heads[index].as_ref());
        let heads = known_head.map(|known| HeadPair::from_sequence(known.clone(), head.clone()));
        let consistency_proof = std::mem::take(&mut answer.consistency_proof);
        let link =
            Link::verify_proof(heads.transpose()?, &head, answer.linked_size, consistency_proof)?;
        let reads = verify_reads(&request.reads, &head, &answer.state_proof, &self.start)?;
        let (writes, leaves) = verify_leaves(request, &head, answer)?;
        let results = ProvenResults { reads, writes, leaves };
        let unlinked = CertifiedAnswer { head, nonce: self.request.nonce, results };
        Ok(VerifiedAnswer { unlinked, link })
    }
}
