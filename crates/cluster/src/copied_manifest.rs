//! Tells the directory that made the last change from a copy, which may lack later changes.
//!
//! A replacement needs only its own cell. So two of them, each during an outage of the other's cell,
//! have no node in common, and only the directory keeps them from taking one id and manifest version.
//! The same holds for two removals of learners, and the version of the list.
//!
//! A stamp holds the inode number and the change time of `manifest`, which no program can set. They
//! differ in any copy of the file, even one that is written back to the same path.

use std::fs;
use std::os::unix::fs::MetadataExt;

use freshledger_client::TrustedManifest;
use freshledger_transport::{FileAccess, write_file_atomically};

use crate::directory::MANIFEST_FILE;
use crate::error::WithPath;
use crate::files::{is_present, remove_file_durably};
use crate::replace::PEER_TIMEOUT;
use crate::{ClusterDirectory, ClusterError};

pub(crate) const STAMP_FILE: &str = "manifest.stamp";

impl ClusterDirectory {
    /// Fails if `manifest` is from a copy, unless three members of every cell confirm it.
    pub(crate) fn confirm_copied_manifest(
        &self,
        manifest: &TrustedManifest,
    ) -> Result<(), ClusterError> {
        if manifest.cells.len() == 1 || !self.is_manifest_copied()? {
            return Ok(());
        }
        match self.confirm_directory(manifest, &manifest.cells, PEER_TIMEOUT) {
            Err(error @ ClusterError::Timeout { .. }) => Err(ClusterError::Unavailable {
                reason: format!(
                    "this directory's manifest is a copy, so it may lack a change that only a \
                     stopped cell knows; start every cell, or delete {:?} if no change was made \
                     since the copy: {error}",
                    self.path.join(STAMP_FILE)
                ),
            }),
            result => result.and_then(|()| self.stamp_manifest()),
        }
    }

    /// Calls `write_manifest`, which replaces the file `manifest`. The successor of a copy is a copy.
    pub(crate) fn replace_manifest_file(
        &self,
        write_manifest: impl FnOnce() -> Result<(), ClusterError>,
    ) -> Result<(), ClusterError> {
        if self.is_manifest_copied()? {
            return write_manifest();
        }
        // After a kill between the two writes, the old stamp would make this directory a copy.
        remove_file_durably(&self.path.join(STAMP_FILE))?;
        write_manifest().and_then(|()| self.stamp_manifest())
    }

    /// Gives a directory of an earlier release its first stamp, so that later copies are recognized.
    pub fn create_missing_stamp(&self) -> Result<(), ClusterError> {
        if is_present(&self.path.join(STAMP_FILE))? { Ok(()) } else { self.stamp_manifest() }
    }

    /// Records that the file `manifest` has every change.
    pub(crate) fn stamp_manifest(&self) -> Result<(), ClusterError> {
        let (path, stamp) = (self.path.join(STAMP_FILE), self.compute_stamp()?);
        Ok(write_file_atomically(&path, stamp.as_bytes(), FileAccess::Private)?)
    }

    /// An unreadable stamp counts as a copy's. A directory of an earlier release has none.
    fn is_manifest_copied(&self) -> Result<bool, ClusterError> {
        let (path, stamp) = (self.path.join(STAMP_FILE), self.compute_stamp()?);
        Ok(is_present(&path)? && !fs::read(&path).is_ok_and(|stored| stored == stamp.as_bytes()))
    }

    fn compute_stamp(&self) -> Result<String, ClusterError> {
        let path = self.path.join(MANIFEST_FILE);
        let metadata = path.metadata().with_path(&path)?;
        Ok(format!("{} {}.{:09}\n", metadata.ino(), metadata.ctime(), metadata.ctime_nsec()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::InitOptions;

    #[test]
    fn interruption_after_the_manifest_is_written_leaves_no_copy() {
        let directory = tempfile::tempdir().unwrap();
        let cluster = ClusterDirectory::init(directory.path(), InitOptions::default()).unwrap();
        let path = directory.path().join(MANIFEST_FILE);
        let result = cluster.replace_manifest_file(|| {
            write_file_atomically(&path, &fs::read(&path).unwrap(), FileAccess::Private)?;
            Err(ClusterError::Unavailable { reason: "interrupted".to_owned() })
        });
        assert!(result.is_err() && !cluster.is_manifest_copied().unwrap());
    }
}
