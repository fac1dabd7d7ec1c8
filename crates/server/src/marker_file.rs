//! The files that record a fact about a key, whichever data directory the node later starts on.
//!
//! They are beside the manifest. That is on the data volume by default, so a copy is in the directory
//! that [`HOST_DIRECTORY_VARIABLE`] names, which the systemd unit sets.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use freshledger_protocol::{NodeId, PublicKey, encode};
use freshledger_transport::{FileAccess, FileError, write_file_atomically};

use crate::NodeConfig;

/// The name of a host's [`GenerationStart`](crate::GenerationStart), beside its manifest.
pub const GENERATION_FILE: &str = "generation";

/// It is not in `node.toml`, because that file returns with the volume.
const HOST_DIRECTORY_VARIABLE: &str = "FRESHLEDGER_HOST_DIRECTORY";

/// The member has taken part in its cell. A formatted data directory asserts that it has not, but can
/// be copied to the host again.
pub(crate) const STARTED_EXTENSION: &str = "started";
/// The member was fenced. It starts on no other disk, which the fenced peers could change.
pub(crate) const FENCED_EXTENSION: &str = "fenced";
/// The member's successor has run on this host, so a disk that still has the member's key is old.
pub(crate) const RETIRED_EXTENSION: &str = "retired";

/// Lists the copies of `node-ID.EXTENSION`: in any host directory, and beside the manifest.
pub(crate) fn list_copies(config: &NodeConfig, extension: &str) -> Result<Vec<PathBuf>, FileError> {
    let directory = std::env::var_os(HOST_DIRECTORY_VARIABLE).map(PathBuf::from);
    if let Some(directory) = directory.as_ref().filter(|it| !it.is_dir()) {
        let reason = format!("{HOST_DIRECTORY_VARIABLE} must name an existing directory");
        return Err(FileError::new(directory, reason));
    }
    let name = format!("node-{}.{extension}", config.id);
    let copy = directory.map(|directory| directory.join(&name));
    Ok(copy.into_iter().chain([config.manifest_file.with_file_name(name)]).collect())
}

pub(crate) struct MarkerFile {
    paths: Vec<PathBuf>,
    /// The member's public key. Another cluster or another restore on this host may reuse its id.
    contents: Vec<u8>,
}

impl MarkerFile {
    pub(crate) fn new(
        config: &NodeConfig,
        extension: &str,
        public_key: &PublicKey,
    ) -> Result<Self, FileError> {
        Ok(Self { paths: list_copies(config, extension)?, contents: encode(public_key) })
    }

    /// Like [`Self::new`], for another `node` that runs or ran on the host of `config`.
    pub(crate) fn for_node(
        config: &NodeConfig,
        node: NodeId,
        extension: &str,
        public_key: &PublicKey,
    ) -> Result<Self, FileError> {
        Self::new(&NodeConfig { id: node, ..config.clone() }, extension, public_key)
    }

    pub(crate) fn is_present(&self) -> Result<bool, FileError> {
        self.paths.iter().try_fold(false, |has_copy, path| Ok(has_copy || self.has_copy(path)?))
    }

    fn has_copy(&self, path: &Path) -> Result<bool, FileError> {
        match std::fs::read(path) {
            Ok(contents) => Ok(contents == self.contents),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
            Err(error) => Err(FileError::new(path, error)),
        }
    }

    /// A failure does not stop the node, which can run without write access to those directories.
    pub(crate) fn write_copies(&self) {
        for path in self.paths.iter().filter(|path| !self.has_copy(path).unwrap_or(false)) {
            if let Err(error) =
                write_file_atomically(path, &self.contents, FileAccess::WorldReadable)
            {
                tracing::warn!(%error, "a later change of data_directory may go unnoticed");
            }
        }
    }
}
