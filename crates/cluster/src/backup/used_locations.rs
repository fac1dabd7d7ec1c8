//! Tells a new backup directory from one whose volume is not mounted.
//!
//! Either may be missing, empty or hold an older backup. So the cluster directory has a file for each
//! location, with the number of leaves of its last backup and its mount point. An older backup on a
//! volume of its own at that mount point is accepted, so that disks can alternate.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use freshledger_client::SavedHeads;
use freshledger_proof::log::hash_leaf;
use freshledger_transport::{FileAccess, read_text_file, write_file_atomically};
use rustix::fs::{Access, access};

use super::BackupStore;
use crate::error::WithPath;
use crate::files::is_present;
use crate::{ClusterDirectory, ClusterError};

/// Every completed backup leaves this file, which outlasts the deletion of its heads.
const LOCK_FILE: &str = "heads.json.lock";

fn count_leaves(heads: &SavedHeads) -> u64 {
    heads.heads().iter().map(|head| head.size).sum()
}

/// Returns the number of leaves and the mount point, or `None` if `path` is absent.
fn read_marker(path: &Path) -> Result<Option<(u64, String)>, ClusterError> {
    if !is_present(path)? {
        return Ok(None);
    }
    let marker = read_text_file(path)?;
    let (leaf_count, mount_point) = marker.split_once('\n').unwrap_or((&marker, ""));
    Ok(Some((leaf_count.parse().with_path(path)?, mount_point.to_owned())))
}

impl ClusterDirectory {
    /// Returns whether `store` has fewer leaves than the last backup that was made to its path.
    pub fn is_older_than_last_backup(&self, store: &BackupStore) -> Result<bool, ClusterError> {
        let Some(marker_path) = self.find_marker_path(store)? else { return Ok(false) };
        let Some((leaf_count, _)) = read_marker(&marker_path)? else { return Ok(false) };
        Ok(store.load_heads(&self.root_key)?.is_none_or(|it| count_leaves(&it.heads) < leaf_count))
    }

    /// Fails if `store`, whose heads are `stored`, lacks the last backup that was made to its path.
    pub(super) fn require_same_location(
        &self,
        store: &BackupStore,
        stored: Option<&SavedHeads>,
    ) -> Result<(), ClusterError> {
        let Some(marker_path) = self.find_marker_path(store)? else { return Ok(()) };
        let Some((leaf_count, mount_point)) = read_marker(&marker_path)? else { return Ok(()) };
        let is_same = match stored {
            Some(heads) => {
                count_leaves(heads) >= leaf_count
                    || self.find_own_mount_point(store)?.is_some_and(|it| it == mount_point)
            }
            None => is_present(&store.location().join(LOCK_FILE))?,
        };
        let reason = format!(
            "it lacks the last backup that was made there; mount its volume, or delete \
             {marker_path:?} to use it as it is"
        );
        is_same.then_some(()).ok_or(reason).with_path(store.location())
    }

    /// A backup needs no write access to the cluster directory, so it records nothing without that.
    pub(super) fn record_location(
        &self,
        store: &BackupStore,
        heads: &SavedHeads,
    ) -> Result<(), ClusterError> {
        let marker_path = self.find_marker_path(store)?;
        let Some(path) = marker_path.filter(|_| access(&self.path, Access::WRITE_OK).is_ok())
        else {
            return Ok(());
        };
        let mount_point = self.find_own_mount_point(store)?.unwrap_or_default();
        let text = format!("{}\n{mount_point}", count_leaves(heads));
        Ok(write_file_atomically(&path, text.as_bytes(), FileAccess::Private)?)
    }

    /// Returns the mount point of the directory `store`, unless its file system is this directory's.
    fn find_own_mount_point(&self, store: &BackupStore) -> Result<Option<String>, ClusterError> {
        let read_device = |path: &Path| path.metadata().map(|it| it.dev()).with_path(path);
        let mut path = store.location().canonicalize().with_path(store.location())?;
        let device = read_device(&path)?;
        while let Some(parent) = path.parent()
            && read_device(parent)? == device
        {
            path.pop();
        }
        Ok((device != read_device(&self.path)?).then(|| path.to_string_lossy().into_owned()))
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
