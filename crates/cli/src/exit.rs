//! Exit codes, and the code of each error.

use std::process::ExitCode;

use freshledger_client::Error as ClientError;
use freshledger_cluster::ClusterError;
use freshledger_protocol::Rejection;
use freshledger_verifier::FileError;
use serde::Serialize;

pub(crate) const EXIT_CODES_HELP: &str = "Exit codes:
  0  verified: allowed, saved or valid
  1  verified: not allowed, or the write was rejected
  2  bad usage, input, configuration or credential
  3  unavailable, or the write's outcome is unknown
  4  verification failed: invalid proof, fork or rollback";

/// How a command ended. Its name is the `error` field of a failed command's JSON.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum ExitStatus {
    Success,
    NotAllowed,
    Rejected,
    InheritedAccess,
    BadInput,
    Unauthorized,
    Unavailable,
    OutcomeUnknown,
    VerificationFailed,
}

impl From<ExitStatus> for ExitCode {
    fn from(status: ExitStatus) -> Self {
        Self::from(match status {
            ExitStatus::Success => 0,
            ExitStatus::NotAllowed | ExitStatus::Rejected | ExitStatus::InheritedAccess => 1,
            ExitStatus::BadInput | ExitStatus::Unauthorized => 2,
            ExitStatus::Unavailable | ExitStatus::OutcomeUnknown => 3,
            ExitStatus::VerificationFailed => 4,
        })
    }
}

/// The context of an outage of the cluster or the archive during an audit.
#[derive(Debug)]
pub(crate) struct IncompleteAudit;

impl std::fmt::Display for IncompleteAudit {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("the audit is incomplete; repeat the command to resume it")
    }
}

pub(crate) fn classify_error(error: &anyhow::Error) -> ExitStatus {
    if error.is::<IncompleteAudit>() {
        return ExitStatus::Unavailable;
    }
    if let Some(error) = error.downcast_ref() {
        return classify_client_error(error);
    }
    // A tampered proof may no longer parse, so a malformed one counts as invalid.
    if let Some(FileError::Malformed(_) | FileError::Verify(_)) = error.downcast_ref() {
        return ExitStatus::VerificationFailed;
    }
    match error.downcast_ref() {
        Some(ClusterError::Client(error)) => classify_client_error(error),
        Some(ClusterError::InvalidBackup { .. }) => ExitStatus::VerificationFailed,
        Some(error) if error.is_unavailable() => ExitStatus::Unavailable,
        _ => ExitStatus::BadInput,
    }
}

fn classify_client_error(error: &ClientError) -> ExitStatus {
    match error {
        ClientError::InvalidInput(_) | ClientError::File(_) => ExitStatus::BadInput,
        ClientError::Unauthorized(_) | ClientError::Rejected(Rejection::CredentialRevoked) => {
            ExitStatus::Unauthorized
        }
        ClientError::Rejected(_) => ExitStatus::Rejected,
        ClientError::InheritedAccess(_) => ExitStatus::InheritedAccess,
        ClientError::Unavailable(_) => ExitStatus::Unavailable,
        ClientError::InvalidProof(_) | ClientError::Fork(_) => ExitStatus::VerificationFailed,
        ClientError::OutcomeUnknown(cause) => match classify_client_error(cause) {
            ExitStatus::VerificationFailed => ExitStatus::VerificationFailed,
            _ => ExitStatus::OutcomeUnknown,
        },
    }
}
