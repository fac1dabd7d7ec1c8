//! Finds a volume that the host is configured to mount, and has not mounted.
//!
//! An unmounted mount point is an ordinary directory, so only these tables can identify it.

use std::fs;
use std::io::ErrorKind::{NotFound, PermissionDenied};
use std::path::{Path, PathBuf};

use freshledger_storage::StorageError;

pub(super) struct MountTables {
    configured_mount_points: Vec<PathBuf>,
    current_mount_points: Vec<PathBuf>,
}

impl MountTables {
    /// Reads the host's tables. A host that lacks either one has no missing volume.
    pub(super) fn load() -> Result<Self, StorageError> {
        let tables = read_table("/etc/fstab")?.zip(read_table("/proc/self/mountinfo")?);
        let (configured, current) = tables.unwrap_or_default();
        Ok(Self::parse(&String::from_utf8_lossy(&configured), &String::from_utf8_lossy(&current)))
    }

    fn parse(configured_table: &str, current_table: &str) -> Self {
        Self {
            configured_mount_points: parse_mount_points(configured_table),
            current_mount_points: parse_volume_mount_points(current_table),
        }
    }

    /// Returns an unmounted mount point at or above `directory`, which need not exist.
    pub(super) fn find_missing_volume(&self, directory: &Path) -> Option<PathBuf> {
        let resolved_directory = resolve_links(directory);
        let ancestors = directory.ancestors().chain(resolved_directory.ancestors());
        ancestors
            // A process in a chroot has no entry for its root.
            .filter(|path| path.parent().is_some())
            .filter(|path| self.configured_mount_points.iter().any(|listed| listed == path))
            .map(resolve_links)
            .find(|path| !self.current_mount_points.contains(path))
    }
}

/// Returns `None` if the table does not exist, or a sandbox hides it.
fn read_table(path: &str) -> Result<Option<Vec<u8>>, StorageError> {
    match fs::read(path) {
        Err(error) if matches!(error.kind(), NotFound | PermissionDenied) => Ok(None),
        result => result.map(Some).map_err(|error| StorageError::Io { path: path.into(), error }),
    }
}

/// Returns the second field of each entry of `table`, which has the format of fstab(5).
fn parse_mount_points(table: &str) -> Vec<PathBuf> {
    let entries = table.lines().filter(|line| !line.trim_start().starts_with('#'));
    let fields = entries.filter_map(|line| line.split_ascii_whitespace().nth(1));
    fields.map(parse_path).collect()
}

/// Returns the mount points of `table`, which has the format of proc_pid_mountinfo(5). It omits each
/// directory that is bound onto itself, as systemd's `ReadWritePaths` does with an unmounted one.
fn parse_volume_mount_points(table: &str) -> Vec<PathBuf> {
    let mounts = Vec::from_iter(table.lines().filter_map(Mount::parse));
    let is_volume = |mount: &&Mount| {
        let parent = mounts.iter().find(|parent| parent.id == mount.parent_id);
        parent.is_none_or(|parent| !mount.is_self_bind(parent))
    };
    mounts.iter().filter(is_volume).map(|mount| mount.mount_point.clone()).collect()
}

struct Mount<'a> {
    id: &'a str,
    parent_id: &'a str,
    device: &'a str,
    /// The directory of `device` that appears at `mount_point`.
    root: PathBuf,
    mount_point: PathBuf,
}

impl<'a> Mount<'a> {
    fn parse(line: &'a str) -> Option<Self> {
        let [id, parent_id, device, root, mount_point] =
            *Vec::from_iter(line.split(' ')).first_chunk()?;
        Some(Self {
            id,
            parent_id,
            device,
            root: parse_path(root),
            mount_point: parse_path(mount_point),
        })
    }

    fn is_self_bind(&self, parent: &Self) -> bool {
        let relative_path = self.mount_point.strip_prefix(&parent.mount_point);
        self.device == parent.device
            && relative_path.is_ok_and(|path| parent.root.join(path) == self.root)
    }
}

fn parse_path(field: &str) -> PathBuf {
    field.replace(r"\040", " ").replace(r"\011", "\t").into()
}

/// Resolves the symbolic links in the longest existing prefix of `path`.
fn resolve_links(path: &Path) -> PathBuf {
    let resolve_prefix =
        |prefix: &Path| Some(prefix.canonicalize().ok()?.join(path.strip_prefix(prefix).ok()?));
    path.ancestors().find_map(resolve_prefix).unwrap_or_else(|| path.to_owned())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn listed_volume_is_missing_until_it_is_mounted() {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path().canonicalize().unwrap();
        let mount_point = root.join("archive volume");
        fs::create_dir_all(mount_point.join("existing")).unwrap();
        symlink(mount_point.join("existing"), root.join("link")).unwrap();
        let entry = format!("/dev/sdb {}/archive\\040volume/ ext4 nofail 0 2\n", root.display());
        let unmounted = MountTables::parse(&format!("/dev/sda / ext4\n\n{entry}"), "");
        let mount = format!("2 1 8:16 / {}/archive\\040volume rw\n", root.display());
        for name in ["archive volume", "archive volume/existing", "archive volume/a/b", "link/a"] {
            let path = root.join(name);
            assert_eq!(unmounted.find_missing_volume(&path), Some(mount_point.clone()), "{name}");
            assert_eq!(MountTables::parse(&entry, &mount).find_missing_volume(&path), None);
            let commented = MountTables::parse(&format!(" #{entry}"), "");
            assert_eq!(commented.find_missing_volume(&path), None);
        }
        assert_eq!(unmounted.find_missing_volume(&root.join("archive volume 2")), None);
    }

    #[test]
    fn directory_that_is_bound_onto_itself_is_no_volume() {
        let find_missing_volume = |mounts: &str| {
            let mounts = format!("1 0 8:0 /subvolume / ro\n{mounts}");
            MountTables::parse("/dev/sdb /volume ext4", &mounts)
                .find_missing_volume("/volume/a".as_ref())
        };
        assert_eq!(
            find_missing_volume("2 1 8:0 /subvolume/volume /volume rw"),
            Some("/volume".into())
        );
        assert_eq!(find_missing_volume("2 1 8:0 /other /volume rw"), None);
        assert_eq!(find_missing_volume("2 1 8:16 / /volume ro\n3 2 8:16 / /volume rw"), None);
    }
}
