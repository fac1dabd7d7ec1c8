//! Why a call returns no answer.

use std::sync::Arc;

use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{InputError, Rejection};
use freshledger_transport::FileError;
use freshledger_verifier::{ForkEvidence, InvalidProof, VerifyError};

/// The error of a call. For a write, every variant except [`Self::OutcomeUnknown`] guarantees that
/// the write had no effect and never will.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// An argument breaks a rule or a limit.
    #[error(transparent)]
    InvalidInput(#[from] InputError),
    /// A configuration, credential, manifest, head or cursor file cannot be read or written.
    #[error(transparent)]
    File(#[from] FileError),
    /// The credential is invalid or revoked, or its role is too low.
    #[error("credential refused: {0}")]
    Unauthorized(String),
    /// No verified answer arrived before the timeout. The call may be repeated.
    #[error("unavailable: {0}")]
    Unavailable(String),
    /// The write was sent, and may have been applied or may be applied later. It holds the cause.
    #[error("the write's outcome is unknown: {0}")]
    OutcomeUnknown(Box<Error>),
    /// The ledger proved that it rejected the write.
    #[error("the write was rejected: {0}")]
    Rejected(Rejection),
    /// A node sent an invalid proof, and no node sent a valid one before the timeout.
    #[error("invalid proof: {0}")]
    InvalidProof(InvalidProof),
    /// Quorums signed two conflicting heads. Every later call on that shard fails the same way.
    #[error(transparent)]
    Fork(Arc<ForkEvidence>),
}

impl Error {
    /// Orders the errors of one call, so that an outage never hides a failed verification.
    pub(crate) fn get_severity(&self) -> u8 {
        match self {
            Self::Unavailable(_) => 0,
            Self::InvalidProof(_) => 2,
            Self::Fork(_) => 3,
            _ => 1,
        }
    }

    pub(crate) fn keep_more_severe(self, other: Option<Self>) -> Self {
        other.filter(|other| other.get_severity() >= self.get_severity()).unwrap_or(self)
    }

    /// Converts a refusal by the node that `source` names.
    pub(crate) fn from_refusal(source: impl std::fmt::Display, refusal: &Refusal) -> Self {
        let remove_controls = |reason: &str| reason.replace(char::is_control, " ");
        match refusal {
            Refusal::Unauthorized(reason) => Self::Unauthorized(remove_controls(reason)),
            Refusal::Invalid(reason) => InputError::new("request", remove_controls(reason)).into(),
            _ => Self::Unavailable(format!("{source}: {refusal}")),
        }
    }
}

impl From<VerifyError> for Error {
    fn from(error: VerifyError) -> Self {
        match error {
            VerifyError::InvalidProof(reason) => Self::InvalidProof(reason),
            VerifyError::Fork(evidence) => Self::Fork(evidence),
            VerifyError::EpochMismatch { .. } => Self::Unavailable(error.to_string()),
        }
    }
}
