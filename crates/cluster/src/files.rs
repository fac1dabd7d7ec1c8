//! TOML files and private directories.

use std::fs::DirBuilder;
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

pub(crate) fn require_empty_directory(path: &Path) -> Result<(), ClusterError> {
    if !path.try_exists().with_path(path)? {
        return Ok(());
    }
    for entry in std::fs::read_dir(path).with_path(path)? {
        if entry.with_path(path)?.file_name() != "lost+found" {
            let reason =
                "the data directory is not empty; it may hold newer writes, so move it away";
            return Err(FileError::new(path, reason).into());
        }
    }
    Ok(())
}
