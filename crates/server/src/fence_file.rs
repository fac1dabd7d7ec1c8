//! The file that holds a node's [`FenceRecord`]. It is beside the manifest, so that it outlasts a
//! change of the data directory. The manifest is on the data volume by default, so a copy is in the
//! directory that [`HOST_DIRECTORY_VARIABLE`] names, which the systemd unit sets.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use freshledger_merkle::log::hash_leaf;
use freshledger_protocol::{ClusterId, Hash, NodeId, decode, encode};
use freshledger_replica::consensus::FenceRecord;
use freshledger_transport::{FileAccess, FileError, write_file_atomically};

use crate::NodeConfig;

/// It is not in `node.toml`, because that file returns with the volume.
const HOST_DIRECTORY_VARIABLE: &str = "FRESHLEDGER_HOST_DIRECTORY";

fn find_host_directory() -> Option<PathBuf> {
    std::env::var_os(HOST_DIRECTORY_VARIABLE).map(PathBuf::from)
}

/// Lists the copies of `node-ID.EXTENSION`: in any host directory, and beside the manifest.
pub(crate) fn list_record_paths(config: &NodeConfig, extension: &str) -> Vec<PathBuf> {
    let name = format!("node-{}.{extension}", config.id);
    let copy = find_host_directory().map(|directory| directory.join(&name));
    copy.into_iter().chain([config.manifest_file.with_file_name(name)]).collect()
}

pub(crate) struct FenceFile {
    paths: Vec<PathBuf>,
    owner: (ClusterId, NodeId),
}

impl FenceFile {
    pub(crate) fn new(config: &NodeConfig) -> Self {
        let paths = list_record_paths(config, "fences");
        Self { paths, owner: (config.root_public_key.to_cluster_id(), config.id) }
    }

    /// Returns the entries of all copies, and saves them again if a copy lacks any.
    pub(crate) fn load_record(&self) -> Result<FenceRecord, FileError> {
        if let Some(directory) = find_host_directory().filter(|it| !it.is_dir()) {
            let reason = format!("{HOST_DIRECTORY_VARIABLE} must name an existing directory");
            return Err(FileError::new(&directory, reason));
        }
        let copies = self.paths.iter().map(|path| self.load_copy(path));
        let (copies, mut record) = (copies.collect::<Result<Vec<_>, _>>()?, FenceRecord::default());
        copies.iter().for_each(|copy| record.merge_copy(copy));
        if copies.iter().any(|copy| *copy != record)
            && let Err(error) = self.save_record(&record)
        {
            tracing::error!(%error, "cannot complete a copy of the fence record");
        }
        Ok(record)
    }

    /// Returns the empty record if there is no file, or if a node of another cluster wrote it.
    fn load_copy(&self, path: &Path) -> Result<FenceRecord, FileError> {
        let bytes = match std::fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(FenceRecord::default()),
            result => result.map_err(|error| FileError::new(path, error))?,
        };
        let contents = decode::<(Vec<u8>, Hash)>(&bytes).ok();
        let (owner, record): ((ClusterId, NodeId), FenceRecord) = contents
            .filter(|(payload, checksum)| hash_leaf(payload) == *checksum)
            .and_then(|(payload, _)| decode(&payload).ok())
            .ok_or_else(|| FileError::new(path, "the fence record is corrupt"))?;
        Ok(if owner == self.owner { record } else { FenceRecord::default() })
    }

    /// Writes every copy, even if another one fails.
    pub(crate) fn save_record(&self, record: &FenceRecord) -> Result<(), FileError> {
        let payload = encode(&(self.owner, record));
        let contents = encode(&(&payload, hash_leaf(&payload)));
        let save_copy =
            |path: &PathBuf| write_file_atomically(path, &contents, FileAccess::WorldReadable);
        Vec::from_iter(self.paths.iter().map(save_copy)).into_iter().collect()
    }
}
