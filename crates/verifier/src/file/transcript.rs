//! The sequence of certified responses that a saved check or history holds.
//!
//! All requests of one step share a nonce. Each later nonce is a hash of the step before, so the
//! file itself proves the order of its steps.

use std::collections::BTreeMap;

use freshledger_protocol::wire::{CertifiedResponse, ShardRequest};
use freshledger_protocol::{Nonce, ShardId, encode};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::Encoded;
use crate::{
    HeadTracker, InvalidProof, ProvenResults, SignatureCache, TrustedManifest, VerifyError,
};

const NONCE_DOMAIN: &[u8] = b"freshledger/v1/check-step\0";

/// Performs an operation that uses only what its own responses prove, and keeps those responses.
///
/// For each step, draw a random seed and send [`Self::build_requests`] under
/// [`Self::derive_nonce`]. Begin the requests to all cells before sending any. Once the client's
/// tracker has delivered every answer, pass copies of the responses to [`Self::handle_responses`].
/// To retry a step, draw a new seed. If the manifest changes, start a new recorder.
pub trait Recorder {
    /// The finished operation with its proof.
    type Saved;

    /// Returns the next step's requests in ascending order of shard. They may span cells.
    fn build_requests(&self) -> Vec<ShardRequest>;

    /// Returns the next step's nonce for a random `seed`. The first step's nonce is `seed` itself.
    fn derive_nonce(&self, seed: [u8; 32]) -> Nonce;

    /// Takes `responses` that answer each shard of the step exactly once. Returns `None` if another
    /// step is needed. An error leaves the recorder unchanged.
    fn handle_responses(
        &mut self,
        seed: [u8; 32],
        responses: Vec<CertifiedResponse>,
    ) -> Result<Option<Self::Saved>, VerifyError>;
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct RecordedStep {
    /// The first step's nonce, or the random input of a later step's nonce.
    seed: Encoded<[u8; 32]>,
    responses: Vec<Encoded<CertifiedResponse>>,
}

/// The verified steps of one [`Recorder`].
#[derive(Debug)]
pub(super) struct Transcript {
    /// The heads of `steps` alone.
    tracker: HeadTracker,
    steps: Vec<RecordedStep>,
    /// Further bytes to which the next nonce commits.
    pub(super) nonce_suffix: Vec<u8>,
}

impl Transcript {
    pub(super) fn new(manifest: TrustedManifest) -> Self {
        Self { tracker: HeadTracker::new(manifest), steps: Vec::new(), nonce_suffix: Vec::new() }
    }

    pub(super) fn manifest(&self) -> &TrustedManifest {
        self.tracker.manifest()
    }

    pub(super) fn steps(&self) -> &[RecordedStep] {
        &self.steps
    }

    pub(super) fn derive_nonce(&self, seed: [u8; 32]) -> Nonce {
        let Some(step) = self.steps.last() else { return Nonce(seed) };
        let hasher = Sha256::new_with_prefix(NONCE_DOMAIN).chain_update(seed);
        Nonce(
            hasher
                .chain_update(encode(&step.responses))
                .chain_update(&self.nonce_suffix)
                .finalize()
                .into(),
        )
    }

    /// Verifies a step, and appends it if `decode_results` accepts the results of all `requests`.
    /// The step omits what an offline verifier would not check: links to the client's earlier
    /// heads, and surplus signatures.
    pub(super) fn append_step<T>(
        &mut self,
        requests: Vec<ShardRequest>,
        seed: [u8; 32],
        mut responses: Vec<CertifiedResponse>,
        decode_results: impl FnOnce(BTreeMap<ShardId, ProvenResults>) -> Result<T, InvalidProof>,
    ) -> Result<T, VerifyError> {
        let pending = self.tracker.begin_request(self.derive_nonce(seed), false, requests);
        let (cache, mut tracker) = (SignatureCache::default(), self.tracker.clone());
        let mut results = BTreeMap::new();
        for response in &mut responses {
            for answer in &mut response.answers {
                (answer.linked_size, answer.consistency_proof) = (0, Vec::new());
            }
            for answer in pending.verify_response(response.clone(), &cache)? {
                let head = answer.unlinked.head;
                if results.insert(head.shard, answer.unlinked.results).is_some() {
                    return Err(InvalidProof::UnexpectedShard(head.shard).into());
                }
                response.certificate.clone_from(&head.certification().certificate);
                tracker.set_head(head);
            }
        }
        if results.len() != pending.request().shards.len() {
            return Err(InvalidProof::FieldMismatch("responses").into());
        }
        let decoded = decode_results(results)?;
        self.tracker = tracker;
        let responses = responses.into_iter().map(Encoded).collect();
        self.steps.push(RecordedStep { seed: Encoded(seed), responses });
        Ok(decoded)
    }
}

/// Passes a file's `steps` to `recorder` until it finishes, with `nonce` as the first seed.
/// The caller must compare the result's steps with `steps`.
pub(super) fn replay_steps<R: Recorder>(
    mut recorder: R,
    steps: &[RecordedStep],
    nonce: Nonce,
) -> Result<R::Saved, VerifyError> {
    for (step_index, step) in steps.iter().enumerate() {
        let seed = if step_index == 0 { nonce.0 } else { step.seed.0 };
        let responses = step.responses.iter().map(|response| response.0.clone()).collect();
        if let Some(saved) = recorder.handle_responses(seed, responses)? {
            return Ok(saved);
        }
    }
    Err(InvalidProof::FieldMismatch("steps").into())
}
