//! Why an import fails.

use freshledger_client::Error as ClientError;
use freshledger_protocol::Identifier;
use freshledger_transport::FileError;

use crate::IdDamage;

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
    /// A row has values that the import does not understand, and nothing was written.
    #[error(
        "line {line_number}: unknown columns or keys hold a value: {names:?}; a value may revoke, \
         expire or restrict its row, so remove such rows, then pass --ignore-column NAME for each, \
         or --map-column for one that the import has under another name"
    )]
    UnknownColumns {
        /// The line, from 1.
        line_number: u64,
        /// The columns or keys. The Nth column is `column-N` if its header is blank.
        names: Vec<String>,
    },
    /// An id looks damaged, and nothing was written.
    #[error(
        "line {line_number}: the {field} id {}{damage}; correct the file, or pass --verbatim-ids if \
         its ids are meant as they are",
        id.as_ref().map(|id| format!("\"{id}\" ")).unwrap_or_default()
    )]
    DamagedId {
        /// The line, from 1.
        line_number: u64,
        /// The column, such as `document`.
        field: &'static str,
        /// The id, unless it may be a link's token or the damage is that of the whole column.
        id: Option<Identifier>,
        /// What is wrong with it.
        damage: IdDamage,
    },
    /// The caller asked to ignore a column that every grant needs.
    #[error("--ignore-column cannot name the required column {name}")]
    RequiredColumnIgnored {
        /// The column.
        name: &'static str,
    },
    /// The caller has mapped one column twice, or has both mapped and ignored it.
    #[error("--map-column and --ignore-column name {name} or {column:?} more than once")]
    ConflictingMapping {
        /// The import's name of the column.
        name: &'static str,
        /// The file's name of the column.
        column: String,
    },
    /// The caller's column names lack or repeat a required one.
    #[error("--columns has {0}")]
    InvalidColumns(String),
    /// The input cannot be read.
    #[error(transparent)]
    File(#[from] FileError),
    /// A temporary file cannot be read or written.
    #[error("cannot use a temporary file under TMPDIR: {0}")]
    TemporaryFile(std::io::Error),
    /// Only the ledger can tell a line above the header from a row, and nothing was written.
    #[error(
        "line {line_number}: cannot read the document that this line names, to tell a title from a \
         row; remove the line if it is a title"
    )]
    UnavailableTitle {
        /// The line, from 1.
        line_number: u64,
        /// The error of the read.
        #[source]
        cause: ClientError,
    },
    /// A request failed.
    #[error(transparent)]
    Client(#[from] ClientError),
}

impl ImportError {
    pub(crate) fn at_line(line_number: u64, reason: impl ToString) -> Self {
        Self::InvalidLine { line_number, reason: reason.to_string() }
    }

    pub(crate) fn for_row_above_header(line_number: u64) -> Self {
        let reason = "a row precedes the header; move the header to the first line, or remove \
                      this line if it is a title";
        Self::at_line(line_number, reason)
    }

    pub(crate) fn get_line_number(&self) -> Option<u64> {
        match self {
            Self::InvalidLine { line_number, .. }
            | Self::UnknownColumns { line_number, .. }
            | Self::DamagedId { line_number, .. } => Some(*line_number),
            _ => None,
        }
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
