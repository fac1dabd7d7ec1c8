//! Records a check's responses in a file, and verifies that file offline.
//!
//! All requests of one step share a nonce. Each later nonce is a hash of the step before, so the
//! file itself proves the order of steps on which an allow through a group rests. Verification
//! repeats the recording, and accepts only a file that it reproduces field for field.

use std::collections::BTreeMap;

use freshledger_protocol::wire::{CertifiedResponse, ShardRequest};
use freshledger_protocol::{
    Identifier, InputError, Nonce, Principal, PublicKey, ShardId, SignedManifest, encode,
};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::{Encoded, FileError, format_file};
use crate::{
    Check, CheckResult, HeadTracker, InvalidProof, ProvenRead, SignatureCache, TrustedManifest,
    VerifyError,
};

pub(super) const FORMAT: &str = "freshledger-check";
const NONCE_DOMAIN: &[u8] = b"freshledger/v1/check-step\0";

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct CheckFile {
    document: String,
    principal: String,
    decision: String,
    role: Option<String>,
    manifest: Encoded<SignedManifest>,
    steps: Vec<Step>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Step {
    /// The first step's nonce, or the random input of a later step's nonce.
    seed: Encoded<[u8; 32]>,
    responses: Vec<Encoded<CertifiedResponse>>,
}

/// A finished check with the responses that prove it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SavedCheck {
    /// The checked document.
    pub document: Identifier,
    /// The checked principal.
    pub principal: Principal,
    /// The result, computed from the responses.
    pub result: CheckResult,
    file: CheckFile,
}

impl SavedCheck {
    /// Returns the text of a file that [`verify_file`](crate::verify_file) accepts for `result.nonce`.
    pub fn to_json(&self) -> String {
        format_file(FORMAT, &self.file)
    }
}

/// Runs a [`Check`] that uses only what its own responses prove.
///
/// For each step, draw a random seed and send [`Self::build_requests`] under
/// [`Self::derive_nonce`]. Begin the requests to all cells before sending any. Once the client's
/// tracker has delivered every answer, pass copies of the responses to [`Self::handle_responses`].
/// To retry a step, draw a new seed. If the manifest changes, start a new recorder.
#[derive(Debug)]
pub struct CheckRecorder {
    document: Identifier,
    principal: Principal,
    check: Check,
    /// The heads of `steps` alone.
    tracker: HeadTracker,
    steps: Vec<Step>,
}

impl CheckRecorder {
    /// Starts a check of `principal`'s access to `document`.
    pub fn new(manifest: TrustedManifest, document: Identifier, principal: Principal) -> Self {
        let check = Check::new(&document, principal.clone());
        Self { document, principal, check, tracker: HeadTracker::new(manifest), steps: Vec::new() }
    }

    /// Returns the next step's reads, grouped by shard in ascending order. They may span cells.
    pub fn build_requests(&self) -> Vec<ShardRequest> {
        let mut requests = BTreeMap::new();
        for read in self.check.reads() {
            let shard = read.object().compute_shard(self.tracker.manifest().shard_count);
            requests.entry(shard).or_insert_with(|| ShardRequest::new(shard, 0)).reads.push(*read);
        }
        requests.into_values().collect()
    }

    /// Returns the next step's nonce for a random `seed`. The first step's nonce is `seed` itself.
    pub fn derive_nonce(&self, seed: [u8; 32]) -> Nonce {
        let Some(step) = self.steps.last() else { return Nonce(seed) };
        let hasher = Sha256::new_with_prefix(NONCE_DOMAIN).chain_update(seed);
        Nonce(hasher.chain_update(encode(&step.responses)).finalize().into())
    }

    /// Takes `responses` that answer each shard of the step exactly once. Returns `None` if another
    /// step is needed. An error leaves the recorder unchanged.
    pub fn handle_responses(
        &mut self,
        seed: [u8; 32],
        mut responses: Vec<CertifiedResponse>,
    ) -> Result<Option<SavedCheck>, VerifyError> {
        let reads = self.verify_step(self.derive_nonce(seed), &mut responses)?;
        let responses = responses.into_iter().map(Encoded).collect();
        self.steps.push(Step { seed: Encoded(seed), responses });
        let Some(result) = self.check.handle_reads(&reads) else { return Ok(None) };
        let (document, principal) = (self.document.clone(), self.principal.clone());
        let file = CheckFile {
            document: document.to_string(),
            principal: principal.to_string(),
            decision: result.decision.as_str().to_owned(),
            role: result.decision.role().map(|role| role.to_string()),
            manifest: Encoded(self.tracker.manifest().signed().clone()),
            steps: self.steps.clone(),
        };
        Ok(Some(SavedCheck { document, principal, result, file }))
    }

    /// Returns the results of the check's reads. It removes from `responses` what an offline
    /// verifier would not check: links to the client's earlier heads, and surplus signatures.
    fn verify_step(
        &mut self,
        nonce: Nonce,
        responses: &mut [CertifiedResponse],
    ) -> Result<Vec<ProvenRead>, VerifyError> {
        let pending = self.tracker.begin_request(nonce, false, self.build_requests());
        let (cache, mut tracker) = (SignatureCache::default(), self.tracker.clone());
        let mut shard_reads: BTreeMap<ShardId, std::vec::IntoIter<ProvenRead>> = BTreeMap::new();
        for response in responses {
            for answer in &mut response.answers {
                (answer.linked_size, answer.consistency_proof) = (0, Vec::new());
            }
            for answer in pending.verify_response(response.clone(), &cache)? {
                let (head, reads) = (answer.unlinked.head, answer.unlinked.results.reads);
                if shard_reads.insert(head.shard, reads.into_iter()).is_some() {
                    return Err(InvalidProof::UnexpectedShard(head.shard).into());
                }
                response.certificate.clone_from(&head.certification().certificate);
                tracker.set_head(head);
            }
        }
        let shard_count = tracker.manifest().shard_count;
        let shards = self.check.reads().iter().map(|read| read.object().compute_shard(shard_count));
        let reads = shards.map(|shard| shard_reads.get_mut(&shard)?.next()).collect::<Option<_>>();
        let reads = reads.ok_or(InvalidProof::FieldMismatch("responses"))?;
        self.tracker = tracker;
        Ok(reads)
    }
}

/// Recomputes the check in `file` for `nonce`.
pub(super) fn verify_check(
    file: &CheckFile,
    root_key: &PublicKey,
    nonce: Nonce,
) -> Result<SavedCheck, FileError> {
    let describe_error = |error: InputError| FileError::Malformed(error.to_string());
    let mut recorder = CheckRecorder::new(
        TrustedManifest::open(root_key, file.manifest.0.clone()).map_err(InvalidProof::from)?,
        Identifier::parse("document", &file.document).map_err(describe_error)?,
        Principal::parse_listed(&file.principal).map_err(describe_error)?,
    );
    for (step_index, step) in file.steps.iter().enumerate() {
        let seed = if step_index == 0 { nonce.0 } else { step.seed.0 };
        let responses = step.responses.iter().map(|response| response.0.clone()).collect();
        let Some(saved) = recorder.handle_responses(seed, responses)? else { continue };
        let expected = &saved.file;
        let comparisons = [
            ("principal", expected.principal == file.principal),
            ("decision", expected.decision == file.decision),
            ("role", expected.role == file.role),
            ("steps", expected.steps == file.steps),
        ];
        return match comparisons.into_iter().find(|(_, is_equal)| !is_equal) {
            Some((field, _)) => Err(InvalidProof::FieldMismatch(field).into()),
            None => Ok(saved),
        };
    }
    Err(InvalidProof::FieldMismatch("steps").into())
}
