//! Initializes a directory as a cluster's archive.
//!
//! No node can tell an unmounted mount point from a new, empty directory. So a directory counts as
//! an archive only once it has the subdirectory `CLUSTER_ID`, which the operator creates on the
//! intended volume with `freshledger init-archive`.

use std::fs::{self, DirBuilder, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, chown};
use std::path::{Path, PathBuf};

use freshledger_protocol::ClusterId;
use freshledger_transport::FileError;

use super::archive_moves::GENERATION_PREFIX;
use super::node_archive::IDENTITY_FILE;
use super::{ArchiveSettings, StorageSettings};
use crate::NodeConfig;
use crate::copied_files::sync_path;

const DEFAULT_DIRECTORY: &str = "archive";
/// The log is confidential, so only the owner and, if the umask or the parent allows it, the group
/// have access.
const DIRECTORY_MODE: u32 = 0o770;
const GROUP_MODE: u32 = 0o070;

/// Makes the archive directory of `config` an archive of its cluster, and returns the directory. It
/// must exist on the intended volume. The node may be running.
pub fn initialize_archive(config: &NodeConfig) -> Result<PathBuf, FileError> {
    let cluster_id = config.root_public_key.to_cluster_id();
    let directory = match resolve_archive(&config.storage, &config.data_directory) {
        ArchiveSettings::Directory(directory) => directory,
        ArchiveSettings::S3 { url, .. } => {
            return Err(FileError::new(url.as_ref(), "only a directory needs an initialization"));
        }
    };
    let base = list_generations(&directory).last().unwrap_or(&directory);
    let convert_error = |error: io::Error| FileError::new(base, error);
    if is_initialized(&directory, &cluster_id).map_err(convert_error)? {
        return Ok(base.to_owned());
    }
    if config.data_directory.join(IDENTITY_FILE).exists() {
        let reason = "this node already has an archive, which is not here; mount its volume, or \
                      move it as docs/guide/runbook.md describes";
        return Err(FileError::new(base, reason));
    }
    if !base.is_dir() {
        let reason = "it is no directory; mount the volume, and create it for the node's user";
        return Err(FileError::new(base, reason));
    }
    create_cluster_directory(base, &cluster_id).map_err(convert_error)?;
    base.ancestors().try_for_each(sync_path).map(|()| base.to_owned())
}

/// Returns the configured archive, or the default one.
pub(super) fn resolve_archive(
    settings: &StorageSettings,
    data_directory: &Path,
) -> ArchiveSettings {
    let default = || ArchiveSettings::Directory(data_directory.join(DEFAULT_DIRECTORY));
    settings.archive.clone().unwrap_or_else(default)
}

/// Returns whether `path` is the default archive, or leads to the configured one. It accesses no file.
pub(crate) fn contains_archive(config: &NodeConfig, path: &Path) -> bool {
    path == config.data_directory.join(DEFAULT_DIRECTORY)
        || matches!(&config.storage.archive, Some(ArchiveSettings::Directory(it)) if it.starts_with(path))
}

/// Returns whether `directory`, or one of which a restore has made it a generation, is initialized.
pub(super) fn is_initialized(directory: &Path, cluster_id: &ClusterId) -> io::Result<bool> {
    for generation in list_generations(directory) {
        if get_cluster_directory(generation, cluster_id).try_exists()? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Initializes `directory` if it is the default archive and absent, so that it is no mount point.
pub(super) fn create_default_archive(
    directory: &Path,
    data_directory: &Path,
    cluster_id: &ClusterId,
) -> io::Result<()> {
    if directory != data_directory.join(DEFAULT_DIRECTORY) || directory.symlink_metadata().is_ok() {
        return Ok(());
    }
    // A crash must not leave an empty directory, which would need the operator's step.
    let new_directory = directory.with_extension("new");
    create_cluster_directory(&new_directory, cluster_id)?;
    fs::File::open(&new_directory)?.sync_all()?;
    fs::rename(&new_directory, directory)?;
    fs::File::open(data_directory)?.sync_all()
}

fn create_cluster_directory(directory: &Path, cluster_id: &ClusterId) -> io::Result<()> {
    let path = get_cluster_directory(directory, cluster_id);
    DirBuilder::new().recursive(true).mode(DIRECTORY_MODE).create(&path)?;
    // The node's user could not write to a directory of root.
    let (parent, created) = (directory.metadata()?, path.metadata()?);
    if created.uid() == 0 && (parent.uid(), parent.gid()) != (0, created.gid()) {
        chown(&path, Some(parent.uid()), Some(parent.gid()))?;
    }
    // The node's user may write to `directory` only through its group, whatever the umask is.
    if parent.mode() & GROUP_MODE == GROUP_MODE
        && created.mode() & GROUP_MODE != GROUP_MODE
        && path.metadata()?.gid() == parent.gid()
    {
        fs::set_permissions(path, Permissions::from_mode(created.mode() | GROUP_MODE))?;
    }
    Ok(())
}

fn get_cluster_directory(directory: &Path, cluster_id: &ClusterId) -> PathBuf {
    directory.join(String::from_iter(cluster_id.0.map(|byte| format!("{byte:02x}"))))
}

/// Iterates over `directory`, and over what it was before each restore.
fn list_generations(directory: &Path) -> impl Iterator<Item = &Path> {
    std::iter::successors(Some(directory), |path| {
        let name = path.file_name()?.to_str()?;
        path.parent().filter(|_| name.starts_with(GENERATION_PREFIX))
    })
}
