//! TOML files, private directories, and durable renames and removals.

use std::fs::{self, DirBuilder, File};
use std::io::ErrorKind;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use freshledger_transport::{FileAccess, FileError, read_text_file, write_file_atomically};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::ClusterError;
use crate::error::WithPath;

pub(crate) fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, ClusterError> {
    toml::from_str(&read_text_file(path)?).with_path(path)
}

pub(crate) fn write_toml(path: &Path, value: &impl Serialize) -> Result<(), ClusterError> {
    let text = toml::to_string(value).with_path(path)?;
    Ok(write_file_atomically(path, text.as_bytes(), FileAccess::Private)?)
}

/// Creates `path` and its missing ancestors with mode 0700.
pub(crate) fn create_private_directory(path: &Path) -> Result<(), ClusterError> {
    DirBuilder::new().recursive(true).mode(0o700).create(path).with_path(path)
}

/// Like [`Path::exists`], but only `NotFound` counts as absent.
pub(crate) fn is_present(path: &Path) -> Result<bool, ClusterError> {
    path.try_exists().with_path(path)
}

/// Makes the entries of the directory `path` durable, if it exists.
pub(crate) fn sync_directory(path: &Path) -> Result<(), ClusterError> {
    match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.and_then(|directory| directory.sync_all()).with_path(path),
    }
}

pub(crate) fn sync_parent_directory(path: &Path) -> Result<(), ClusterError> {
    path.parent().map_or(Ok(()), sync_directory)
}

pub(crate) fn rename_durably(source: &Path, destination: &Path) -> Result<(), ClusterError> {
    fs::rename(source, destination).with_path(source)?;
    [destination, source].into_iter().try_for_each(sync_parent_directory)
}

/// Also succeeds if `path` is absent, and then syncs what an interrupted call has removed.
pub(crate) fn remove_file_durably(path: &Path) -> Result<(), ClusterError> {
    if is_present(path)? {
        fs::remove_file(path).with_path(path)?;
    }
    sync_parent_directory(path)
}

pub(crate) fn require_empty_directory(path: &Path) -> Result<(), ClusterError> {
    if !is_present(path)? {
        return Ok(());
    }
    for entry in fs::read_dir(path).with_path(path)? {
        if entry.with_path(path)?.file_name() != "lost+found" {
            let reason =
                "the data directory is not empty; it may hold newer writes, so move it away";
            return Err(FileError::new(path, reason).into());
        }
    }
    Ok(())
}
