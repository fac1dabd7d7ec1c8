//! A request in flight, and the verification of its responses.

use std::iter::zip;
use std::sync::Arc;

use freshledger_proof::log;
use freshledger_protocol::ShardId;
use freshledger_protocol::wire::{CertifiedRequest, CertifiedResponse, ShardAnswer};

use crate::answer::Link;
use crate::certified_head::Certification;
use crate::leaves::verify_leaves;
use crate::reads::verify_reads;
use crate::request_start::RequestStart;
use crate::{
    BrokenVariant, CertifiedAnswer, CertifiedHead, HeadPair, InvalidProof, ProvenResults,
    SignatureCache, TrustedHead, TrustedManifest, VerifiedAnswer, VerifyError,
};

/// A request with the manifest and the heads that its responses are checked against.
#[derive(Debug, Clone)]
pub struct PendingRequest {
    pub(crate) request: CertifiedRequest,
    pub(crate) manifest: TrustedManifest,
    /// One element for each of `request.shards`.
    pub(crate) known_heads: Vec<Option<TrustedHead>>,
    pub(crate) start: Arc<RequestStart>,
}

/// Evidence that a certificate covers the request's nonce.
struct NonceIncluded;

impl PendingRequest {
    /// Returns the request to send. It may be sent to several nodes.
    pub fn request(&self) -> &CertifiedRequest {
        &self.request
    }

    /// Returns the manifest that its responses are checked against.
    pub fn manifest(&self) -> &TrustedManifest {
        &self.manifest
    }

    /// Returns this request under `newest`, if `response` is from a later epoch than its own manifest
    /// has. A certificate covers the nonce, so it is fresh under whichever epoch signed it.
    pub fn follow_chain(
        &self,
        response: &CertifiedResponse,
        newest: impl FnOnce() -> TrustedManifest,
    ) -> Option<Self> {
        let head = &response.answers.first()?.head;
        let manifest = (Some(head.epoch) > self.manifest.get_epoch(head.shard)).then(newest)?;
        (manifest.get_rank() == self.manifest.get_rank() && manifest.includes(&self.manifest))
            .then(|| Self { manifest, ..self.clone() })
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
        self.verify_answers(&nonce_included, heads, answers)
    }

    fn verify_nonce(&self, response: &CertifiedResponse) -> Result<NonceIncluded, InvalidProof> {
        if BrokenVariant::UnboundRoundNonce.is_enabled() {
            return Ok(NonceIncluded);
        }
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

    fn verify_answers(
        &self,
        _: &NonceIncluded,
        heads: Vec<CertifiedHead>,
        answers: Vec<ShardAnswer>,
    ) -> Result<Vec<VerifiedAnswer>, VerifyError> {
        let mut verified_answers = Vec::with_capacity(answers.len());
        // All links come first, so that an invalid proof of one shard hides no fork of another.
        let mut links = Vec::with_capacity(answers.len());
        for (head, answer) in zip(&heads, &answers) {
            let index = self.find_shard_index(head.shard)?;
            let known_head = self.known_heads[index].clone();
            let pair = known_head.map(|known| HeadPair::from_sequence(known, head.clone()));
            let proof = &answer.consistency_proof;
            let link = Link::verify_proof(pair.transpose()?, head, answer.linked_size, proof)?;
            links.push((&self.request.shards[index], link));
        }
        for ((head, answer), (request, link)) in zip(zip(heads, answers), links) {
            let reads = verify_reads(&request.reads, &head, &answer.state_proof, &self.start)?;
            let (writes, leaves) = verify_leaves(request, &head, answer)?;
            let results = ProvenResults { reads, writes, leaves };
            let unlinked = CertifiedAnswer { head, start: Arc::clone(&self.start), results };
            verified_answers.push(VerifiedAnswer { unlinked, link });
        }
        Ok(verified_answers)
    }
}
