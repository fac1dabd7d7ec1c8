//! Marks an archive that a node has left, so that no restore begins a generation in it.
//!
//! A restore takes the archive from the cluster directory's copies of the configurations, and may
//! have no node to ask whether they are current. The old location is about to be deleted, and it is
//! the only storage that both the moved node and a restored one read.

use std::path::{Path, PathBuf};
use std::{fs, io};

use freshledger_protocol::ClusterId;
use freshledger_storage::StorageError;
use freshledger_storage::archive::Archive;
use freshledger_transport::{FileAccess, write_file_atomically};
use tokio::runtime::Handle;

use super::{ArchiveSettings, StorageSettings};
use crate::compute_archive_digest;

/// `cluster restore` appends a component with this prefix to the configured directory.
pub(super) const GENERATION_PREFIX: &str = "generation-";

/// Holds the digest of the location, so that a copy at the new location means nothing.
const MARKER_OBJECT: &str = "moved";
const MARKER_BYTES_MAX: u64 = 1 << 10;
/// Holds the directory or the URL of the node's last start. The S3 options may be secret.
const LOCATION_FILE: &str = "archive-location";

/// One cluster's part of an archive.
#[derive(Clone)]
pub(super) struct ArchiveLocation {
    pub(super) settings: ArchiveSettings,
    pub(super) cluster_id: ClusterId,
    pub(super) runtime: Handle,
}

impl ArchiveLocation {
    /// Returns an archive whose operations check no identity.
    pub(super) fn open_archive(&self) -> Result<Archive, StorageError> {
        let runtime = self.runtime.clone();
        let root = match &self.settings {
            ArchiveSettings::Directory(path) => Archive::open_directory(path, runtime)?,
            ArchiveSettings::S3 { url, options } => Archive::open_s3(url, options, runtime)?,
        };
        Ok(root.join_cluster(&self.cluster_id.0))
    }

    /// Makes this the node's location, and marks the previous one if it has the identity `archive_id`.
    /// It blocks for as long as either location hangs.
    pub(super) fn record_use(
        &self,
        data_directory: &Path,
        archive_id: Option<String>,
    ) -> Result<(), StorageError> {
        let path = data_directory.join(LOCATION_FILE);
        let stored = fs::read_to_string(&path).unwrap_or_default();
        let mut result = Ok(());
        if let Some((previous, archive_id)) = toml::from_str(&stored).ok().zip(archive_id) {
            // The node may have returned, or others may have left without it.
            result = std::iter::successors(Some(self.clone()), Self::find_parent)
                .try_for_each(|location| location.remove_marker());
            if let Some(previous) = self.locate_previous(previous)
                && previous.compute_digest() != self.compute_digest()
            {
                result = result.and(previous.write_marker(&archive_id));
            }
        }
        let save_settings = || {
            let mut settings = self.resolve_settings();
            if let ArchiveSettings::S3 { options, .. } = &mut settings {
                options.clear();
            }
            let text = toml::to_string(&settings).map_err(io::Error::other)?;
            if text != stored {
                write_file_atomically(&path, text.as_bytes(), FileAccess::Private)
                    .map_err(io::Error::other)?;
            }
            Ok(())
        };
        result.and(save_settings().map_err(|error| StorageError::Io { path, error }))
    }

    /// Completes the stored `settings`. An old URL is looked up only in the current store, so that no
    /// request goes to an endpoint for which the node has no credentials.
    fn locate_previous(&self, mut settings: ArchiveSettings) -> Option<Self> {
        if let ArchiveSettings::S3 { options, .. } = &mut settings {
            let ArchiveSettings::S3 { options: current, .. } = &self.settings else { return None };
            options.clone_from(current);
        }
        Some(Self { settings, ..self.clone() })
    }

    /// Returns the marker of an earlier generation of this location, if a node has left one.
    pub(super) fn find_earlier_marker(&self) -> Result<Option<PathBuf>, StorageError> {
        for location in std::iter::successors(self.find_parent(), Self::find_parent) {
            let archive = location.open_archive()?;
            if location.has_marker(&archive)? {
                return Ok(Some(archive.location().join(MARKER_OBJECT)));
            }
        }
        Ok(None)
    }

    /// Returns this location without its last component, if a restore has appended that.
    fn find_parent(&self) -> Option<Self> {
        let remove_generation = |location: &str| {
            let (parent, name) = location.trim_end_matches('/').rsplit_once('/')?;
            name.starts_with(GENERATION_PREFIX).then(|| parent.to_owned())
        };
        let mut parent = self.clone();
        match &mut parent.settings {
            ArchiveSettings::Directory(path) => {
                *path = remove_generation(path.to_str()?).filter(|it| !it.is_empty())?.into()
            }
            ArchiveSettings::S3 { url, .. } => {
                *url = remove_generation(url).filter(|it| it != "s3:/")?
            }
        }
        Some(parent)
    }

    fn has_marker(&self, archive: &Archive) -> Result<bool, StorageError> {
        let marker = archive.read_object(MARKER_OBJECT, MARKER_BYTES_MAX)?;
        Ok(marker.is_some_and(|marker| marker == self.compute_digest().as_bytes()))
    }

    fn write_marker(&self, archive_id: &str) -> Result<(), StorageError> {
        let archive = self.open_archive()?;
        if archive.read_id()?.as_deref() == Some(archive_id) {
            archive.replace_object(MARKER_OBJECT, self.compute_digest().as_bytes())?;
        }
        Ok(())
    }

    /// Empties the object, because a node has no permission to delete one.
    fn remove_marker(&self) -> Result<(), StorageError> {
        let archive = self.open_archive()?;
        if self.has_marker(&archive)? { archive.replace_object(MARKER_OBJECT, &[]) } else { Ok(()) }
    }

    fn compute_digest(&self) -> String {
        let archive = Some(self.resolve_settings());
        compute_archive_digest(&StorageSettings { archive, ..StorageSettings::default() })
    }

    /// Gives all paths of one directory the same settings, so that a new spelling is no move.
    fn resolve_settings(&self) -> ArchiveSettings {
        match &self.settings {
            ArchiveSettings::Directory(path) => {
                let resolved = path.canonicalize().or_else(|_| std::path::absolute(path));
                ArchiveSettings::Directory(resolved.unwrap_or_else(|_| path.clone()))
            }
            settings => settings.clone(),
        }
    }
}
