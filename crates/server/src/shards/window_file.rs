//! A shard's stored duplicate window, which bounds a start after large writes.

use std::path::{Path, PathBuf};

use freshledger_replica::state_machine::WindowSnapshot;
use freshledger_storage::StorageError;
use freshledger_storage::file::{FileFormat, sync_parent_directory};
use parking_lot::Mutex;

const FORMAT: FileFormat = FileFormat { magic: *b"FLDGWNDW", version: 3 };
const FILE_NAME: &str = "window";

/// The log can replace the file, so no failure of it stops the node.
pub(super) struct WindowFile {
    path: PathBuf,
    /// The snapshot that the next checkpoint stores.
    pub(super) pending: Mutex<Option<WindowSnapshot>>,
}

impl WindowFile {
    pub(super) fn new(shard_directory: &Path) -> Self {
        Self { path: shard_directory.join(FILE_NAME), pending: Mutex::default() }
    }

    /// No root covers the file, so that of another node cannot be verified.
    pub(super) fn remove_file(&self) -> Result<(), StorageError> {
        match std::fs::remove_file(&self.path) {
            Err(error) if error.kind() != std::io::ErrorKind::NotFound => {
                Err(StorageError::Io { path: self.path.clone(), error })
            }
            _ => sync_parent_directory(&self.path),
        }
    }

    pub(super) fn load_snapshot(&self) -> Option<WindowSnapshot> {
        let result = FORMAT.read_record(&self.path);
        result.inspect_err(|error| tracing::warn!(%error, "ignoring a stored window")).ok()?
    }

    pub(super) fn save_snapshot(&self, snapshot: &WindowSnapshot) {
        if let Err(error) = FORMAT.write_record(&self.path, snapshot) {
            tracing::warn!(%error, "cannot store the duplicate window");
        }
    }
}
