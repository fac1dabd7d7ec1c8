//! The file that holds a node's [`FenceRecord`]. It is beside the manifest, so that it outlasts a
//! change of the data directory.

use std::io::ErrorKind;
use std::path::PathBuf;

use freshledger_merkle::log::hash_leaf;
use freshledger_protocol::{ClusterId, Hash, NodeId, decode, encode};
use freshledger_replica::consensus::FenceRecord;
use freshledger_transport::{FileAccess, FileError, write_file_atomically};

use crate::NodeConfig;

pub(crate) struct FenceFile {
    path: PathBuf,
    owner: (ClusterId, NodeId),
}

impl FenceFile {
    pub(crate) fn new(config: &NodeConfig) -> Self {
        let path = config.manifest_file.with_file_name(format!("node-{}.fences", config.id));
        Self { path, owner: (config.root_public_key.to_cluster_id(), config.id) }
    }

    /// Returns the empty record if there is no file, or if a node of another cluster wrote it.
    pub(crate) fn load_record(&self) -> Result<FenceRecord, FileError> {
        let bytes = match std::fs::read(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(FenceRecord::default()),
            result => result.map_err(|error| FileError::new(&self.path, error))?,
        };
        let contents = decode::<(Vec<u8>, Hash)>(&bytes).ok();
        let (owner, record): ((ClusterId, NodeId), FenceRecord) = contents
            .filter(|(payload, checksum)| hash_leaf(payload) == *checksum)
            .and_then(|(payload, _)| decode(&payload).ok())
            .ok_or_else(|| FileError::new(&self.path, "the fence record is corrupt"))?;
        Ok(if owner == self.owner { record } else { FenceRecord::default() })
    }

    pub(crate) fn save_record(&self, record: &FenceRecord) -> Result<(), FileError> {
        let payload = encode(&(self.owner, record));
        let contents = encode(&(&payload, hash_leaf(&payload)));
        write_file_atomically(&self.path, &contents, FileAccess::WorldReadable)
    }
}
