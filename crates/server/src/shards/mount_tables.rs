//! Finds a volume that the host is configured to mount, and has not mounted.
//!
//! An unmounted mount point is an ordinary directory, so only these tables can identify it.

use std::fs;
use std::io::ErrorKind::{NotFound, PermissionDenied};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use freshledger_storage::StorageError;

pub(super) struct MountTables {
    configured_mount_points: Vec<PathBuf>,
    current_mount_points: Vec<PathBuf>,
}

impl MountTables {
    /// Reads the host's tables. A host that lacks either one has no missing volume.
    pub(super) fn load() -> Result<Self, StorageError> {
        let current = read_table("/proc/self/mountinfo")?.unwrap_or_default();
        let configured = read_table("/etc/fstab")?.filter(|_| !current.is_empty());
        let configured = configured.unwrap_or_default();
        Ok(Self::parse(&String::from_utf8_lossy(&configured), &String::from_utf8_lossy(&current)))
    }

    fn parse(configured_table: &str, current_table: &str) -> Self {
        let entries = Vec::from_iter(configured_table.lines().filter_map(Entry::parse));
        Self {
            current_mount_points: parse_volume_mount_points(current_table, &entries),
            configured_mount_points: entries.into_iter().map(|it| it.mount_point).collect(),
        }
    }

    /// Returns whether a volume other than the root file system is mounted on `directory`.
    pub(super) fn is_mount_point(&self, directory: &Path) -> bool {
        let directory = resolve_links(directory);
        directory.parent().is_some() && self.current_mount_points.contains(&directory)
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

/// A line of fstab(5).
struct Entry<'a> {
    source: PathBuf,
    mount_point: PathBuf,
    options: &'a str,
}

impl<'a> Entry<'a> {
    fn parse(line: &'a str) -> Option<Self> {
        let mut fields = line.split_ascii_whitespace();
        let source = parse_path(fields.next().filter(|field| !field.starts_with('#'))?);
        let mount_point = parse_path(fields.next()?);
        Some(Self { source, mount_point, options: fields.nth(1).unwrap_or_default() })
    }

    /// Returns whether `mount` shows the directory or the btrfs subvolume that this entry selects.
    /// `mount -a` compares them too.
    fn selects_root(&self, mount: &Mount) -> bool {
        let read_inode = |path: &Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
        let is_selected = |option: &str| match option.split_once('=').unwrap_or((option, "")) {
            ("bind" | "rbind", _) => read_inode(&self.source)
                .is_some_and(|inode| read_inode(&mount.mount_point) == Some(inode)),
            ("subvol", name) => Path::new("/").join(parse_path(name)) == mount.root,
            ("subvolid", _) => mount.super_options.split(',').any(|it| it == option),
            _ => false,
        };
        self.options.split(',').any(is_selected)
            && resolve_links(&self.mount_point) == mount.mount_point
    }
}

/// Returns the mount points of `table`. It omits a directory that is bound onto itself, as systemd's
/// `ReadWritePaths` does with an unmounted one, unless one of `entries` asks for just that.
fn parse_volume_mount_points(table: &str, entries: &[Entry]) -> Vec<PathBuf> {
    let mounts = Vec::from_iter(table.lines().filter_map(Mount::parse));
    let is_volume = |mount: &&Mount| {
        let parent = mounts.iter().find(|parent| parent.id == mount.parent_id);
        parent.is_none_or(|parent| !mount.is_self_bind(parent))
            || entries.iter().any(|entry| entry.selects_root(mount))
    };
    mounts.iter().filter(is_volume).map(|mount| mount.mount_point.clone()).collect()
}

/// A line of proc_pid_mountinfo(5).
struct Mount<'a> {
    id: &'a str,
    parent_id: &'a str,
    device: &'a str,
    /// The directory of `device` that appears at `mount_point`.
    root: PathBuf,
    mount_point: PathBuf,
    super_options: &'a str,
}

impl<'a> Mount<'a> {
    fn parse(line: &'a str) -> Option<Self> {
        let fields = Vec::from_iter(line.split(' '));
        let [id, parent_id, device, root, mount_point, .., super_options] = *fields else {
            return None;
        };
        let (root, mount_point) = (parse_path(root), parse_path(mount_point));
        Some(Self { id, parent_id, device, root, mount_point, super_options })
    }

    fn is_self_bind(&self, parent: &Self) -> bool {
        let relative_path = self.mount_point.strip_prefix(&parent.mount_point);
        self.device == parent.device
            && relative_path.is_ok_and(|path| parent.root.join(path) == self.root)
    }
}

fn parse_path(field: &str) -> PathBuf {
    // The backslash is last, so that it starts no further escape.
    let escapes =
        [(r"\040", " "), (r"\011", "\t"), (r"\012", "\n"), (r"\043", "#"), (r"\134", r"\")];
    escapes.iter().fold(field.to_owned(), |text, (escape, it)| text.replace(escape, it)).into()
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

    #[test]
    fn nested_subvolume_is_mounted_if_its_entry_selects_it() {
        let mounts = "1 0 0:30 /@ / rw - btrfs /dev/sda rw,subvolid=256,subvol=/@\n\
                      2 1 0:30 /@/volume /volume rw - btrfs /dev/sda rw,subvolid=257,subvol=/@/volume";
        for (options, expected) in [
            ("subvol=/@/volume", true),
            ("noatime,subvol=@/volume", true),
            ("subvolid=257", true),
            ("subvol=/@archive", false),
            ("subvolid=258", false),
            ("defaults", false),
        ] {
            let tables =
                MountTables::parse(&format!("/dev/sda /volume btrfs {options} 0 0"), mounts);
            assert_eq!(tables.find_missing_volume("/volume/a".as_ref()).is_none(), expected);
            assert_eq!(tables.is_mount_point("/volume".as_ref()), expected, "{options}");
        }
    }

    #[test]
    fn bind_mount_of_the_same_device_is_mounted_if_it_shows_its_source() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().canonicalize().unwrap();
        let text = path.display();
        let parse_tables = |entry: String, root: String| {
            MountTables::parse(&entry, &format!("1 0 8:0 / / rw\n2 1 8:0 {root} {text} rw"))
        };
        let own_path = parse_tables(format!("{text} {text} none bind"), text.to_string());
        assert!(own_path.is_mount_point(&path) && own_path.find_missing_volume(&path).is_none());
        let other_source = parse_tables(format!("/ {text} none bind"), text.to_string());
        assert_eq!(other_source.find_missing_volume(&path), Some(path.clone()));
        let unlisted = parse_tables(String::new(), "/other".to_owned());
        assert!(unlisted.is_mount_point(&path) && !unlisted.is_mount_point("/".as_ref()));
    }
}
