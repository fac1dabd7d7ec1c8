//! The error of every cluster operation.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use freshledger_protocol::{InputError, NodeId};
use freshledger_server::{ConfigError, NodeError};
use freshledger_transport::FileError;

/// Why a cluster operation failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum ClusterError {
    #[error(transparent)]
    Input(#[from] InputError),
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Client(#[from] freshledger_client::Error),
    #[error(transparent)]
    NodeConfig(#[from] ConfigError),
    #[error(transparent)]
    Node(#[from] NodeError),
    #[error(transparent)]
    Storage(#[from] freshledger_storage::StorageError),
    #[error("the backup is invalid: {path:?}: {reason}")]
    InvalidBackup { path: PathBuf, reason: String },
    #[error("{path:?} already exists; refusing to overwrite it")]
    AlreadyExists { path: PathBuf },
    #[error("{path:?} holds no cluster; create one with `freshledger cluster init`")]
    NotInitialized { path: PathBuf },
    #[error("another command is changing the cluster in {path:?}")]
    Locked { path: PathBuf },
    #[error(transparent)]
    CopiedDirectory(#[from] freshledger_client::cluster_copy::CopiedDirectory),
    #[error(
        "the directory was moved while node {node} ran from {old_path:?}; move it back, or run \
         `cluster down` first"
    )]
    MovedDirectory { node: NodeId, old_path: PathBuf },
    #[error("node {node} is already running from another directory, of which this one is a copy")]
    RunsElsewhere { node: NodeId },
    #[error("node {node} is at {address}, not on loopback; start and stop it on its own host")]
    RemoteNode { node: NodeId, address: String },
    #[error("node {node} is already running with pid {pid}")]
    AlreadyRunning { node: NodeId, pid: u32 },
    #[error("node {node} is not running on this machine")]
    NotRunning { node: NodeId },
    #[error("node {node} exited; the last line of {log_path:?} is: {last_line}")]
    NodeExited { node: NodeId, log_path: PathBuf, last_line: String },
    #[error("node {node} exited before it could use the voucher; see its log")]
    VoucherDiscarded { node: NodeId },
    #[error("cannot signal node {node}: {cause}")]
    Signal { node: NodeId, cause: io::Error },
    #[error("no {port_count} consecutive loopback ports are free")]
    NoFreePorts { port_count: usize },
    #[error("cell {cell} refuses the change: {reason}")]
    ChangeRefused { cell: usize, reason: String },
    #[error("{reason}")]
    Unavailable { reason: String },
    #[error("timed out after {timeout:?}: {reason}")]
    Timeout { timeout: Duration, reason: String },
}

impl ClusterError {
    /// Returns whether the cause is the cluster's state, and not the caller's input or files.
    pub fn is_unavailable(&self) -> bool {
        match self {
            Self::Node(error) => !error.is_configuration_error(),
            Self::Locked { .. }
            | Self::Storage(_)
            | Self::NodeExited { .. }
            | Self::VoucherDiscarded { .. }
            | Self::NoFreePorts { .. }
            | Self::ChangeRefused { .. }
            | Self::Unavailable { .. }
            | Self::Timeout { .. } => true,
            _ => false,
        }
    }
}

/// Adds the path to the error of a file operation.
pub(crate) trait WithPath<T> {
    fn with_path(self, path: &Path) -> Result<T, ClusterError>;
}

impl<T, E: ToString> WithPath<T> for Result<T, E> {
    fn with_path(self, path: &Path) -> Result<T, ClusterError> {
        self.map_err(|error| FileError::new(path, error).into())
    }
}
