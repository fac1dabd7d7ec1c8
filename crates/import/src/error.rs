//! Why an import fails.

use freshledger_client::Error as ClientError;
use freshledger_transport::FileError;

/// Why an import failed. Repeating it is always safe.
#[derive(Debug, thiserror::Error)]
pub enum ImportError {
    /// The input is invalid, and nothing was written.
    #[error("line {line_number}: {reason}")]
    InvalidLine {
        /// The line, from 1.
        line_number: u64,
        /// What is wrong with it.
        reason: String,
    },
    /// The input cannot be read.
    #[error(transparent)]
    File(#[from] FileError),
    /// A temporary file cannot be read or written.
    #[error("cannot use a temporary file under TMPDIR: {0}")]
    TemporaryFile(std::io::Error),
    /// A request failed.
    #[error(transparent)]
    Client(#[from] ClientError),
}

impl ImportError {
    pub(crate) fn at_line(line_number: u64, reason: impl ToString) -> Self {
        Self::InvalidLine { line_number, reason: reason.to_string() }
    }

    pub(crate) fn is_verification_failure(&self) -> bool {
        matches!(
            self.find_client_cause(),
            Some(ClientError::InvalidProof(_) | ClientError::Fork(_))
        )
    }

    pub(crate) fn is_unavailable(&self) -> bool {
        matches!(self.find_client_cause(), Some(ClientError::Unavailable(_)))
    }

    fn find_client_cause(&self) -> Option<&ClientError> {
        match self {
            Self::Client(ClientError::OutcomeUnknown(cause)) => Some(cause),
            Self::Client(error) => Some(error),
            _ => None,
        }
    }
}
