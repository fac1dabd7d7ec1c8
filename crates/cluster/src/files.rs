//! TOML files and private directories.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use freshledger_transport::{FileAccess, read_text_file, write_file_atomically};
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
