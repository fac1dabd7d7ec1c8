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

pub(crate) struct FenceFile {
    path: PathBuf,
    host_directory: Option<PathBuf>,
    owner: (ClusterId, NodeId),
}

impl FenceFile {
    pub(crate) fn new(config: &NodeConfig) -> Self {
        let path = config.manifest_file.with_file_name(format!("node-{}.fences", config.id));
        let host_directory = std::env::var_os(HOST_DIRECTORY_VARIABLE).map(PathBuf::from);
        Self { path, host_directory, owner: (config.root_public_key.to_cluster_id(), config.id) }
    }

    fn list_paths(&self) -> Vec<PathBuf> {
        let name = self.path.file_name().expect("`new` sets the file name");
        let copy = self.host_directory.as_ref().map(|directory| directory.join(name));
        copy.into_iter().chain([self.path.clone()]).collect()
    }

    /// Returns the entries of all copies, and saves them again if a copy lacks any.
    pub(crate) fn load_record(&self) -> Result<FenceRecord, FileError> {
        if let Some(directory) = self.host_directory.as_ref().filter(|it| !it.is_dir()) {
            let reason = format!("{HOST_DIRECTORY_VARIABLE} must name an existing directory");
            return Err(FileError::new(directory, reason));
        }
        let copies = self.list_paths().into_iter().map(|path| self.load_copy(&path));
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
        Vec::from_iter(self.list_paths().iter().map(save_copy)).into_iter().collect()
    }
}
