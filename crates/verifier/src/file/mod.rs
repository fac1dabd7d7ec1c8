//! Versioned JSON files: saved heads, saved checks, saved histories and fork evidence.
//!
//! Signed and hashed structures appear as the hex of their canonical encoding.

mod check;
mod check_steps;
mod evidence;
mod heads;
mod history;
mod previous_cursor;
mod transcript;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
pub use check::{CheckRecorder, SavedCheck};
use freshledger_protocol::{InputError, Nonce, PublicKey, decode, encode};
pub use heads::SavedHeads;
pub use history::{HistoryRecorder, SavedHistory};
pub use previous_cursor::PreviousCursor;
use serde::de::{DeserializeOwned, Error as _};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
pub use transcript::Recorder;

use crate::{ForkEvidence, ForkKind, InvalidProof, VerifyError};

/// The version of every format except those of saved checks and heads.
const FORMAT_VERSION: u32 = 1;

/// Why a file is not accepted.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum FileError {
    /// The text is not a file of the expected format and version.
    #[error("malformed file: {}", .0.escape_debug())]
    Malformed(String),
    /// The file is a saved check or history, which means nothing without the verifier's own nonce.
    #[error("a saved proof can only be verified for a nonce")]
    MissingNonce,
    /// The file is well formed, but its proofs fail.
    #[error(transparent)]
    Verify(#[from] VerifyError),
}

impl From<InvalidProof> for FileError {
    fn from(error: InvalidProof) -> Self {
        Self::Verify(error.into())
    }
}

impl From<InputError> for FileError {
    fn from(error: InputError) -> Self {
        Self::Malformed(error.to_string())
    }
}

impl From<serde_json::Error> for FileError {
    fn from(error: serde_json::Error) -> Self {
        Self::Malformed(error.to_string())
    }
}

/// What a file proves.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum VerifiedFile {
    /// A decision that is fresh for the given nonce.
    Check(Box<SavedCheck>),
    /// A history that is complete as of the given nonce.
    History(Box<SavedHistory>),
    /// Quorums signed two heads that cannot belong to one log.
    Fork(Arc<ForkEvidence>),
    /// Quorums signed both heads. That the smaller came later is only the claim of the file's author.
    ReportedRollback(Arc<ForkEvidence>),
}

/// Verifies a saved check or history for `nonce`, or fork evidence, offline. It trusts only `root_key`.
pub fn verify_file(
    text: &str,
    root_key: &PublicKey,
    nonce: Option<Nonce>,
) -> Result<VerifiedFile, FileError> {
    let envelope = Envelope::parse(text)?;
    if envelope.format == evidence::FORMAT {
        let evidence =
            evidence::verify_evidence(envelope.into_body(text, evidence::FORMAT)?, root_key)?;
        return Ok(match evidence.kind() {
            ForkKind::Rollback => VerifiedFile::ReportedRollback(evidence),
            _ => VerifiedFile::Fork(evidence),
        });
    }
    if envelope.format == history::FORMAT {
        let file = envelope.into_body(text, history::FORMAT)?;
        let saved =
            history::verify_history(&file, root_key, nonce.ok_or(FileError::MissingNonce)?)?;
        return Ok(VerifiedFile::History(Box::new(saved)));
    }
    let format_version = envelope.format_version;
    let file = envelope.into_versioned_body(text, check::FORMAT, check::FORMAT_VERSIONS)?;
    let nonce = nonce.ok_or(FileError::MissingNonce)?;
    let saved = check::verify_check(&file, format_version, root_key, nonce)?;
    Ok(VerifiedFile::Check(Box::new(saved)))
}

/// The fields that every file starts with, and the rest.
#[derive(Serialize, Deserialize)]
struct Envelope<T> {
    format: String,
    format_version: u32,
    #[serde(flatten)]
    body: T,
}

impl Envelope<serde_json::Value> {
    fn parse(text: &str) -> Result<Self, FileError> {
        Ok(serde_json::from_str(text)?)
    }

    fn into_body<T: DeserializeOwned>(
        self,
        text: &str,
        expected_format: &str,
    ) -> Result<T, FileError> {
        self.into_versioned_body(text, expected_format, &[FORMAT_VERSION])
    }

    /// Returns the body of this envelope, which was parsed from `text`.
    fn into_versioned_body<T: DeserializeOwned>(
        self,
        text: &str,
        expected_format: &str,
        expected_versions: &[u32],
    ) -> Result<T, FileError> {
        let Self { format, format_version, body } = self;
        if format != expected_format || !expected_versions.contains(&format_version) {
            let versions =
                Vec::from_iter(expected_versions.iter().map(u32::to_string)).join(" or ");
            return Err(FileError::Malformed(format!(
                "the format is {format} version {format_version}; \
                 expected {expected_format} version {versions}"
            )));
        }
        // A `Value` hides a duplicate field, and a flattened struct an unknown one.
        serde_json::from_value::<T>(body)?;
        Ok(serde_json::from_str::<Envelope<T>>(text)?.body)
    }
}

fn format_file(format: &str, body: &impl Serialize) -> String {
    format_versioned_file(format, FORMAT_VERSION, body)
}

fn format_versioned_file(format: &str, format_version: u32, body: &impl Serialize) -> String {
    let envelope = Envelope { format: format.to_owned(), format_version, body };
    serde_json::to_string_pretty(&envelope).expect("every key is a string") + "\n"
}

/// A value that JSON holds as the hex of its canonical encoding.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize)]
struct Encoded<T>(T);

impl<T: BorshSerialize> Serialize for Encoded<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        hex::serialize(encode(&self.0), serializer)
    }
}

impl<'de, T: BorshDeserialize> Deserialize<'de> for Encoded<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes: Vec<u8> = hex::deserialize(deserializer)?;
        decode(&bytes).map(Self).map_err(D::Error::custom)
    }
}
