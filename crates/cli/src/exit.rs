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
    /// A verification failed, and a write may have applied.
    #[serde(rename = "outcome_unknown")]
    OutcomeUnverified,
}

impl From<ExitStatus> for ExitCode {
    fn from(status: ExitStatus) -> Self {
        Self::from(match status {
            ExitStatus::Success => 0,
            ExitStatus::NotAllowed | ExitStatus::Rejected | ExitStatus::InheritedAccess => 1,
            ExitStatus::BadInput | ExitStatus::Unauthorized => 2,
            ExitStatus::Unavailable | ExitStatus::OutcomeUnknown => 3,
            ExitStatus::VerificationFailed | ExitStatus::OutcomeUnverified => 4,
        })
    }
}

impl ExitStatus {
    /// Returns the status of the same failure after a write that may have applied.
    fn with_unknown_outcome(self) -> Self {
        match self {
            Self::VerificationFailed | Self::OutcomeUnverified => Self::OutcomeUnverified,
            _ => Self::OutcomeUnknown,
        }
    }
}

/// The context of an error that follows some or all of a command's work.
#[derive(Debug)]
pub(crate) struct LateFailure(pub(crate) &'static str);

impl std::fmt::Display for LateFailure {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(self.0)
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

/// `may_write` states whether the command can change the ledger or the cluster.
pub(crate) fn classify_error(error: &anyhow::Error, may_write: bool) -> ExitStatus {
    let status = classify_cause(error);
    if may_write && error.is::<LateFailure>() { status.with_unknown_outcome() } else { status }
}

fn classify_cause(error: &anyhow::Error) -> ExitStatus {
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
        ClientError::OutcomeUnknown(cause) => classify_client_error(cause).with_unknown_outcome(),
    }
}

#[cfg(test)]
mod tests {
    use freshledger_verifier::InvalidProof;

    use super::*;

    #[test]
    fn failed_verification_after_a_possible_write_has_code_4_and_an_unknown_outcome() {
        let build_cause = || ClientError::InvalidProof(InvalidProof::FieldMismatch("heads"));
        for (error, expected_name) in [
            (anyhow::anyhow!(build_cause()), "verification_failed"),
            (anyhow::anyhow!(ClientError::OutcomeUnknown(build_cause().into())), "outcome_unknown"),
            (anyhow::anyhow!(build_cause()).context(LateFailure("saved")), "outcome_unknown"),
        ] {
            let status = classify_error(&error, true);
            assert_eq!(serde_json::json!(status), expected_name);
            assert_eq!(ExitCode::from(status), ExitCode::from(4));
        }
    }
}
