//! Why a node does not start, or stops.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use freshledger_storage::StorageError;
use freshledger_transport::FileError;

use crate::shards::ShardError;

/// A failure that ends the node's process.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    /// A file that the configuration names is unreadable or does not fit this node.
    #[error(transparent)]
    File(#[from] FileError),
    /// A configured address cannot be used.
    #[error("cannot listen on {field} {address}: {error}")]
    Listen {
        /// The configuration field.
        field: &'static str,
        /// Its value.
        address: SocketAddr,
        /// The operating system's error.
        error: io::Error,
    },
    /// The data directory cannot be used by this process.
    #[error("cannot use data_directory {path:?}: {reason}")]
    DataDirectory {
        /// The directory.
        path: PathBuf,
        /// The cause.
        reason: String,
    },
    /// The process may open too few files.
    #[error(
        "the hard limit on open files is {limit}, but this node needs {required}; raise `ulimit -n` or LimitNOFILE"
    )]
    FileLimit {
        /// The limit of the process.
        limit: u64,
        /// The least limit for the node's shards.
        required: u64,
    },
    /// The WAL or the runtime mark failed.
    #[error(transparent)]
    Storage(#[from] StorageError),
    /// A shard's state or log failed.
    #[error(transparent)]
    Shard(#[from] ShardError),
    /// The operating system refused a thread, a signal handler or a similar resource.
    #[error("cannot acquire a process resource: {0}")]
    Resource(#[from] io::Error),
}

impl NodeError {
    /// Returns whether a restart with the same configuration would fail in the same way.
    pub fn is_configuration_error(&self) -> bool {
        matches!(
            self,
            Self::File(_)
                | Self::Listen { .. }
                | Self::DataDirectory { .. }
                | Self::FileLimit { .. }
        )
    }
}
