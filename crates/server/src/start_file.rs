//! The file that shows that a member has taken part in its cell.
//!
//! A formatted data directory asserts that its node has acknowledged nothing, but it can be copied to
//! the host again. This file is beside the manifest, so that it outlasts such a copy.

use std::io::ErrorKind;
use std::path::PathBuf;

use freshledger_protocol::{PublicKey, encode};
use freshledger_transport::{FileAccess, FileError, write_file_atomically};

use crate::NodeConfig;

pub(crate) struct StartFile {
    path: PathBuf,
    /// The member's public key. Another cluster or another restore on this host may reuse its id.
    contents: Vec<u8>,
}

impl StartFile {
    pub(crate) fn new(config: &NodeConfig, public_key: &PublicKey) -> Self {
        let path = config.manifest_file.with_file_name(format!("node-{}.started", config.id));
        Self { path, contents: encode(public_key) }
    }

    pub(crate) fn has_started(&self) -> Result<bool, FileError> {
        match std::fs::read(&self.path) {
            Ok(contents) => Ok(contents == self.contents),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
            Err(error) => Err(FileError::new(&self.path, error)),
        }
    }

    /// Call it once the WAL durably holds more than its format record. A failure does not stop the
    /// node, which needs no write access to that directory otherwise.
    pub(crate) fn record_start(&self) {
        if !self.has_started().unwrap_or(false)
            && let Err(error) =
                write_file_atomically(&self.path, &self.contents, FileAccess::WorldReadable)
        {
            tracing::warn!(%error, "a second copy of the formatted data_directory would go unnoticed");
        }
    }
}
