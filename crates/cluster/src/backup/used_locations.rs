//! Tells a new backup directory from one whose volume is not mounted.
//!
//! Both are missing or empty. So the cluster directory has a file for each location that has held a
//! backup.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::PathBuf;

use freshledger_proof::log::hash_leaf;

use super::BackupStore;
use crate::error::WithPath;
use crate::files::{is_present, sync_directory};
use crate::{ClusterDirectory, ClusterError};

impl ClusterDirectory {
    /// Fails if `store` has held a backup, and is now missing or empty.
    pub(super) fn require_same_location(&self, store: &BackupStore) -> Result<(), ClusterError> {
        let Some(marker_path) = self.find_marker_path(store)? else { return Ok(()) };
        let location = store.location();
        if !is_present(&marker_path)?
            || (is_present(location)? && fs::read_dir(location).with_path(location)?.count() > 0)
        {
            return Ok(());
        }
        let reason = format!(
            "it held a backup, and is now missing or empty; mount its volume, or delete \
             {marker_path:?} to start a new backup there"
        );
        Err(reason).with_path(location)
    }

    /// A backup needs no write access to the cluster directory, so it records nothing without that.
    pub(super) fn record_location(&self, store: &BackupStore) -> Result<(), ClusterError> {
        let Some(marker_path) = self.find_marker_path(store)? else { return Ok(()) };
        match File::create(&marker_path).as_ref().map_err(std::io::Error::kind) {
            Ok(_) => sync_directory(&self.path),
            Err(ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem) => Ok(()),
            Err(kind) => Err(kind).with_path(&marker_path),
        }
    }

    /// Returns `None` for S3.
    fn find_marker_path(&self, store: &BackupStore) -> Result<Option<PathBuf>, ClusterError> {
        if store.location().starts_with("s3:") {
            return Ok(None);
        }
        let path = std::path::absolute(store.location()).with_path(store.location())?;
        let digest =
            hash_leaf(PathBuf::from_iter(path.components()).as_os_str().as_encoded_bytes());
        Ok(Some(self.path.join(format!("backup-location-{}", hex::encode(&digest[..8])))))
    }
}
