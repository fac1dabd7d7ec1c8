//! Records a check's responses in a file, and verifies that file offline.
//!
//! An allow rests on the order of steps, which the transcript proves. Verification
//! repeats the recording, and accepts only a file that it reproduces field for field.

use std::collections::BTreeMap;

use freshledger_protocol::wire::{CertifiedResponse, ShardRequest};
use freshledger_protocol::{
    Identifier, Nonce, ObjectKey, Principal, PublicKey, Read, Role, SignedManifest, encode,
};
use serde::{Deserialize, Serialize};

use super::check_steps::CheckSteps;
use super::transcript::{RecordedStep, Recorder, Transcript, replay_steps};
use super::{Encoded, FileError, format_versioned_file};
use crate::{CheckResult, Goals, InvalidProof, Query, TrustedManifest, VerifyError};

pub(super) const FORMAT: &str = "freshledger-check";
/// Version 3 has the rules of version 2. It marks a file with a record or a certificate that an older
/// program cannot decode. Version 4 has records of format 5 or a sufficient role, and lists its reads.
/// Version 5 is for a group, which has the access of the groups above it.
pub(super) const FORMAT_VERSIONS: &[u32] = &[1, 2, 3, 4, 5];

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct CheckFile {
    document: String,
    principal: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    sufficient_role: Option<String>,
    decision: String,
    role: Option<String>,
    manifest: Encoded<SignedManifest>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    reads: Vec<Encoded<Vec<Read>>>,
    steps: Vec<RecordedStep>,
}

/// A finished check with the responses that prove it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SavedCheck {
    /// The checked document.
    pub document: Identifier,
    /// The checked principal.
    pub principal: Principal,
    /// If set, the file proves only whether the principal has at least this role.
    pub sufficient_role: Option<Role>,
    /// The result, computed from the responses.
    pub result: CheckResult,
    /// The file's `format_version`.
    pub format_version: u32,
    /// Whether the file is an allow that does not prove that the account was still active when the
    /// grant and any membership held. Only a file of format version 1 can lack that proof.
    pub is_account_unvalidated: bool,
    file: CheckFile,
}

impl SavedCheck {
    /// Returns whether the file is for a group, and proves only what the grants to that group itself and
    /// to `anyone` give. Only a file below format version 5 does.
    pub fn ignores_supergroups(&self) -> bool {
        self.format_version < 5 && matches!(self.principal, Principal::Group(_))
    }

    /// Returns the text of a file that [`verify_file`](crate::verify_file) accepts for `result.nonce`.
    pub fn to_json(&self) -> String {
        format_versioned_file(FORMAT, self.format_version, &self.file)
    }
}

/// Records a check.
#[derive(Debug)]
pub struct CheckRecorder {
    document: Identifier,
    principal: Principal,
    sufficient_role: Option<Role>,
    check: CheckSteps,
    /// The reads of each finished step.
    step_reads: Vec<Encoded<Vec<Read>>>,
    transcript: Transcript,
}

impl CheckRecorder {
    /// Starts a check of `principal`'s access to `document`.
    pub fn new(manifest: TrustedManifest, document: Identifier, principal: Principal) -> Self {
        Self::with_sufficient_role(manifest, document, principal, None)
    }

    /// Like [`Self::new`]. With a `sufficient_role`, it proves only the decision for that role.
    pub fn with_sufficient_role(
        manifest: TrustedManifest,
        document: Identifier,
        principal: Principal,
        sufficient_role: Option<Role>,
    ) -> Self {
        let goals = sufficient_role.map_or(Goals::SAVED, Goals::for_decision);
        let query =
            Query::for_document(ObjectKey::for_document(&document), principal.clone(), goals);
        let (check, transcript) = (CheckSteps::new(query), Transcript::new(manifest));
        Self { document, principal, sufficient_role, check, step_reads: Vec::new(), transcript }
    }
}

impl Recorder for CheckRecorder {
    type Saved = SavedCheck;

    fn build_requests(&self) -> Vec<ShardRequest> {
        let mut requests = BTreeMap::new();
        for read in &self.check.reads {
            let shard = read.object().compute_shard(self.transcript.manifest().shard_count);
            requests.entry(shard).or_insert_with(|| ShardRequest::new(shard, 0)).reads.push(*read);
        }
        requests.into_values().collect()
    }

    fn derive_nonce(&self, seed: [u8; 32]) -> Nonce {
        self.transcript.derive_nonce(seed)
    }

    fn handle_responses(
        &mut self,
        seed: [u8; 32],
        responses: Vec<CertifiedResponse>,
    ) -> Result<Option<SavedCheck>, VerifyError> {
        let (requests, shard_count) =
            (self.build_requests(), self.transcript.manifest().shard_count);
        let reads = self.transcript.append_step(requests, seed, responses, |results| {
            let mut shard_reads = BTreeMap::from_iter(
                results.into_iter().map(|(shard, results)| (shard, results.reads.into_iter())),
            );
            let shards =
                self.check.reads.iter().map(|read| read.object().compute_shard(shard_count));
            let reads = shards.map(|shard| shard_reads.get_mut(&shard)?.next());
            reads.collect::<Option<Vec<_>>>().ok_or(InvalidProof::FieldMismatch("responses"))
        })?;
        self.step_reads.push(Encoded(self.check.reads.clone()));
        let Some((result, is_account_unvalidated)) = self.check.handle_reads(&reads)? else {
            // One proof of absence answers many reads, so the file could otherwise name another.
            if self.check.format_version >= 4 {
                self.transcript.nonce_suffix = encode(&self.check.reads);
            }
            return Ok(None);
        };
        let (document, principal) = (self.document.clone(), self.principal.clone());
        let (format_version, sufficient_role) = (self.check.format_version, self.sufficient_role);
        let file = CheckFile {
            document: document.to_string(),
            principal: principal.to_string(),
            sufficient_role: sufficient_role.map(|role| role.to_string()),
            reads: if format_version >= 4 { self.step_reads.clone() } else { Vec::new() },
            decision: result.decision.as_str().to_owned(),
            role: result.decision.role().map(|role| role.to_string()),
            manifest: Encoded(self.transcript.manifest().signed().clone()),
            steps: self.transcript.steps().to_vec(),
        };
        Ok(Some(SavedCheck {
            document,
            principal,
            sufficient_role,
            result,
            format_version,
            is_account_unvalidated,
            file,
        }))
    }
}

/// Recomputes the check in `file` for `nonce`, by the step rules of `format_version`.
pub(super) fn verify_check(
    file: &CheckFile,
    format_version: u32,
    root_key: &PublicKey,
    nonce: Nonce,
) -> Result<SavedCheck, FileError> {
    let mut recorder = CheckRecorder::with_sufficient_role(
        TrustedManifest::open(root_key, file.manifest.0.clone()).map_err(InvalidProof::from)?,
        Identifier::parse("document", &file.document)?,
        Principal::parse_listed(&file.principal)?,
        file.sufficient_role.as_deref().map(str::parse).transpose()?,
    );
    let check = &mut recorder.check;
    if format_version < 5 {
        check.ignore_supergroups();
    }
    if format_version >= 4 {
        check.listed_reads = Some(file.reads.iter().skip(1).rev().map(|it| it.0.clone()).collect());
    } else if format_version == 1 && file.sufficient_role.is_none() {
        check.format_version = 1;
    }
    let saved = replay_steps(recorder, &file.steps, nonce)?;
    let expected = &saved.file;
    let comparisons = [
        ("format_version", saved.format_version == format_version),
        ("principal", expected.principal == file.principal),
        ("decision", expected.decision == file.decision),
        ("role", expected.role == file.role),
        ("sufficient_role", expected.sufficient_role == file.sufficient_role),
        ("reads", expected.reads == file.reads),
        ("steps", expected.steps == file.steps),
    ];
    match comparisons.into_iter().find(|(_, is_equal)| !is_equal) {
        Some((field, _)) => Err(InvalidProof::FieldMismatch(field).into()),
        None => Ok(saved),
    }
}
