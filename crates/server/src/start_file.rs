//! The file that shows that a member has taken part in its cell.
//!
//! A formatted data directory asserts that its node has acknowledged nothing, but it can be copied to
//! the host again. This file is where the fence record is, so that it outlasts such a copy.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use freshledger_protocol::{PublicKey, encode};
use freshledger_transport::{FileAccess, FileError, write_file_atomically};

use crate::NodeConfig;
use crate::fence_file::list_record_paths;

pub(crate) struct StartFile {
    paths: Vec<PathBuf>,
    /// The member's public key. Another cluster or another restore on this host may reuse its id.
    contents: Vec<u8>,
}

impl StartFile {
    pub(crate) fn new(config: &NodeConfig, public_key: &PublicKey) -> Self {
        Self { paths: list_record_paths(config, "started"), contents: encode(public_key) }
    }

    pub(crate) fn has_started(&self) -> Result<bool, FileError> {
        self.paths.iter().try_fold(false, |has_copy, path| Ok(has_copy || self.has_copy(path)?))
    }

    fn has_copy(&self, path: &Path) -> Result<bool, FileError> {
        match std::fs::read(path) {
            Ok(contents) => Ok(contents == self.contents),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
            Err(error) => Err(FileError::new(path, error)),
        }
    }

    /// Call it once the WAL durably holds more than its format record. A failure does not stop the
    /// node, which can run without write access to those directories.
    pub(crate) fn record_start(&self) {
        for path in self.paths.iter().filter(|path| !self.has_copy(path).unwrap_or(false)) {
            if let Err(error) =
                write_file_atomically(path, &self.contents, FileAccess::WorldReadable)
            {
                tracing::warn!(%error, "a second copy of the formatted data_directory may go unnoticed");
            }
        }
    }
}
