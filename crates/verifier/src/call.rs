//! A call to a gateway, and the verification of its parts.
//!
//! The gateway chooses the reads of a check, so they may be any reads but long ranges. Each is proven at a
//! fresh head of its own shard, and a [`CheckDriver`](crate::CheckDriver) decides nothing without those
//! that it needs.

use std::sync::Arc;

use freshledger_protocol::call::{CallPart, ShardProof};
use freshledger_protocol::limits::{CHECK_PAGE_MAX, PART_READS_MAX};
use freshledger_protocol::wire::{CertifiedRequest, CertifiedResponse, ShardRequest};
use freshledger_protocol::{Read, ShardId};

use crate::anchor::VerifiedRound;
use crate::request_start::RequestStart;
use crate::signature_caches::SignatureCaches;
use crate::{
    CertifiedState, InvalidProof, PendingRequest, ProvenRead, TrustedHead, TrustedManifest,
    VerifiedAnswer, VerifyError,
};

/// A call with the manifest and the heads that its parts are checked against.
#[derive(Debug, Clone)]
pub struct PendingCall {
    pub(crate) manifest: TrustedManifest,
    /// Indexed by shard.
    pub(crate) known_heads: Vec<Option<TrustedHead>>,
    pub(crate) start: RequestStart,
    /// Empty for a call of checks.
    pub(crate) shards: Vec<ShardRequest>,
}

/// The result of [`PendingCall::verify_part`].
#[derive(Debug)]
pub struct VerifiedPart {
    /// One answer for each head, in the order in which the tracker must get them. For a call of checks,
    /// its results are the reads that the gateway has chosen.
    pub answers: Vec<VerifiedAnswer>,
    /// The proofs whose heads an earlier part has carried.
    pub remaining_proofs: Option<RemainingProofs>,
}

/// Unverified proofs at the heads of one round.
#[derive(Debug)]
pub struct RemainingProofs {
    round: VerifiedRound,
    proofs: Vec<ShardProof>,
}

impl PendingCall {
    /// Returns the manifest that the call states.
    pub fn manifest(&self) -> &TrustedManifest {
        &self.manifest
    }

    /// Returns the size of each shard's head when the call began.
    pub fn get_known_sizes(&self) -> &[u64] {
        &self.start.known_sizes[..self.known_heads.len()]
    }

    /// Returns the work on shards, in the order of its items.
    pub fn get_shard_requests(&self) -> &[ShardRequest] {
        &self.shards
    }

    /// Checks the round, the signatures and the proofs of `part`. This is the expensive step, and needs
    /// no access to the tracker. For `newest_manifest`, see [`PendingRequest::follow_chain`].
    pub fn verify_part(
        &self,
        part: CallPart,
        caches: &dyn SignatureCaches,
        newest_manifest: impl Fn() -> TrustedManifest,
    ) -> Result<VerifiedPart, VerifyError> {
        let CallPart { round, heads, mut proofs, decided, .. } = part;
        let Some(round) = round else {
            let heads = heads.iter().flat_map(|it| &it.answers).map(|answer| answer.head.shard);
            return match heads.chain(proofs.iter().map(|proof| proof.shard)).next() {
                Some(shard) => Err(InvalidProof::UnrequestedData(shard).into()),
                None => Ok(VerifiedPart { answers: Vec::new(), remaining_proofs: None }),
            };
        };
        limit_chosen_reads(&mut proofs)?;
        let round = VerifiedRound::new(round, &self.start, &self.manifest, caches)?;
        let mut answers = Vec::new();
        for mut response in heads {
            let first_head = response.answers.first().map(|answer| &answer.head);
            let cache = caches.select_cache(&self.manifest, first_head)?;
            let request = self.build_request(&round, &mut response, &mut proofs, &decided)?;
            let request = request.follow_chain(&response, &newest_manifest).unwrap_or(request);
            answers.append(&mut request.verify_response(response, cache)?);
        }
        answers.iter().try_for_each(|answer| round.check_head(&answer.unlinked.head))?;
        let remaining_proofs = (!proofs.is_empty()).then_some(RemainingProofs { round, proofs });
        Ok(VerifiedPart { answers, remaining_proofs })
    }

    /// Returns the request that `response` must answer, and moves its shards' `proofs` into it.
    fn build_request(
        &self,
        round: &VerifiedRound,
        response: &mut CertifiedResponse,
        proofs: &mut Vec<ShardProof>,
        decided: &[u32],
    ) -> Result<PendingRequest, InvalidProof> {
        let (mut shards, mut known_heads) = (Vec::new(), Vec::new());
        for answer in &mut response.answers {
            let shard = answer.head.shard;
            let known_head = self.known_heads.get(shard.index());
            known_heads.push(known_head.ok_or(InvalidProof::UnexpectedShard(shard))?.clone());
            let mut request = ShardRequest::new(shard, 0);
            if let Ok(index) = self.shards.binary_search_by_key(&shard, |request| request.shard)
                && decided.contains(&(index as u32))
            {
                request = self.shards[index].clone();
            } else if let Some(index) = proofs.iter().position(|proof| proof.shard == shard) {
                let ShardProof { reads, state_proof, .. } = proofs.swap_remove(index);
                // On any other shard, every record is absent.
                if !reads.iter().all(|read| self.manifest.is_on_shard(read.object(), shard)) {
                    return Err(InvalidProof::UnexpectedShard(shard));
                }
                (request.reads, answer.state_proof) = (reads, state_proof);
            }
            shards.push(request);
        }
        let (nonce, manifest_version) = (round.get_round_nonce(), self.manifest.version);
        Ok(PendingRequest {
            request: CertifiedRequest { nonce, manifest_version, is_bulk: false, shards },
            manifest: self.manifest.clone(),
            known_heads,
            start: Arc::clone(&round.start),
        })
    }
}

/// Bounds the records that `proofs` decode to, since any number of reads can share those of one proof.
/// A check that lacks a dropped proof takes its own steps.
fn limit_chosen_reads(proofs: &mut Vec<ShardProof>) -> Result<(), InvalidProof> {
    let is_long = |read: &Read| read.get_limit() > Some(CHECK_PAGE_MAX);
    if let Some(proof) = proofs.iter().find(|proof| proof.reads.iter().any(is_long)) {
        return Err(InvalidProof::UnrequestedData(proof.shard));
    }
    let mut read_count = 0;
    proofs.retain(|proof| {
        read_count += proof.reads.len();
        read_count <= PART_READS_MAX
    });
    Ok(())
}

impl RemainingProofs {
    /// Verifies each proof against the one of `states` that has its round and its shard. A proof without
    /// one is dropped, because the tracker may have found its head superseded.
    pub fn verify_proofs(self, states: &[CertifiedState]) -> Result<Vec<ProvenRead>, VerifyError> {
        let find_head = |shard: ShardId| {
            let mut states = states.iter().rev();
            states
                .find(|it| {
                    (it.head.shard, it.start.round_nonce) == (shard, self.round.get_round_nonce())
                })
                .map(|state| state.head.clone())
        };
        let mut results = Vec::new();
        for ShardProof { shard, reads, state_proof, .. } in &self.proofs {
            let Some(head) = find_head(*shard) else { continue };
            self.round.check_head(&head)?;
            let state = CertifiedState { head, start: Arc::clone(&self.round.start) };
            results.append(&mut state.verify_reads(reads, state_proof)?);
        }
        Ok(results)
    }
}
