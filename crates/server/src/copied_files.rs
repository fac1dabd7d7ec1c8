//! Makes the files that an operator has copied to the host durable, before the node relies on them.
//!
//! `cp` and `scp` sync nothing. After a power loss such a file can be empty, although the node has
//! acknowledged writes that depend on it. See `journal/unsynced-copies.md`.

use std::collections::BTreeSet;
use std::fs::{self, File, Metadata};
use std::io::ErrorKind::{InvalidInput, ReadOnlyFilesystem, Unsupported};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::encode;
use freshledger_transport::{ENROLLMENT_FILE, FileError, IDENTITIES_DIRECTORY, LEARNERS_FILE};
use walkdir::WalkDir;

use crate::NodeConfig;
use crate::marker_file::GENERATION_FILE;
use crate::shards::{contains_archive, request_full_archive_sync};

/// The file system commits concurrent syncs together.
const THREAD_COUNT: usize = 32;
/// Identifies the volumes of the data directory when it was last synced.
const RECORD_FILE: &str = "synced";
/// That of `shards/NN/log`, the deepest directory that can be on a volume of its own.
const VOLUME_DEPTH_MAX: usize = 3;

/// Tells a directory from every copy of it, without a clock.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct DirectoryId {
    device: u64,
    inode: u64,
    /// A file system reuses inodes. Not every one records this time.
    birth_unix_nanoseconds: Option<u128>,
}

impl From<&Metadata> for DirectoryId {
    fn from(metadata: &Metadata) -> Self {
        let birth_time = metadata.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        let birth_unix_nanoseconds = birth_time.map(|it| it.as_nanos());
        Self { device: metadata.dev(), inode: metadata.ino(), birth_unix_nanoseconds }
    }
}

/// Syncs the configuration, the keys and the signed files of the node.
pub(crate) fn sync_configuration(config: &NodeConfig) -> Result<(), FileError> {
    let neighbors = [ENROLLMENT_FILE, IDENTITIES_DIRECTORY, LEARNERS_FILE, GENERATION_FILE]
        .map(|name| config.manifest_file.with_file_name(name));
    let paths = neighbors.iter().chain([&config.manifest_file, &config.tls_identity_file]);
    sync_trees(paths.chain(&config.source_file).chain(&config.signing_key_file))
}

/// Syncs the data directory if it, or a part on another volume, is not the one that a node last synced.
/// Files that were copied over that one's are not noticed, so `may_be_overwritten` also causes a sync.
pub(crate) fn sync_data_directory(
    config: &NodeConfig,
    may_be_overwritten: bool,
) -> Result<(), FileError> {
    let (data_directory, parts) = (&config.data_directory, list_parts(config)?);
    let record = encode(&list_volumes(data_directory, &parts));
    let path = data_directory.join(RECORD_FILE);
    if may_be_overwritten || fs::read(&path).ok().as_ref() != Some(&record) {
        request_full_archive_sync(data_directory);
        sync_trees(parts)?;
        // The loss of the record only repeats the sync, and a node must start on a full disk.
        _ = fs::write(path, record);
    }
    Ok(())
}

/// Lists the entries of the data directory, except for those that hold an archive. A start must not
/// even `stat` those, because their volume may hang. A background thread syncs the archive.
fn list_parts(config: &NodeConfig) -> Result<Vec<PathBuf>, FileError> {
    let directory = &config.data_directory;
    let entries = fs::read_dir(directory).and_then(Iterator::collect::<std::io::Result<Vec<_>>>);
    let entries = entries.map_err(|error| FileError::new(directory, error))?;
    let paths = entries.iter().map(|entry| entry.path());
    Ok(paths.filter(|path| !contains_archive(config, path)).collect())
}

/// Lists `data_directory`, and each directory in `parts` that is a link or on another device.
fn list_volumes(data_directory: &Path, parts: &[PathBuf]) -> Vec<DirectoryId> {
    let root_id = data_directory.metadata().ok().map(|it| DirectoryId::from(&it));
    let entries = (parts.iter())
        .flat_map(|part| WalkDir::new(part).follow_links(true).max_depth(VOLUME_DEPTH_MAX - 1));
    let mut ids = Vec::from_iter(entries.flatten().filter_map(|entry| {
        let metadata = entry.file_type().is_dir().then(|| entry.metadata().ok())??;
        (entry.path_is_symlink() || Some(metadata.dev()) != root_id.map(|id| id.device))
            .then(|| DirectoryId::from(&metadata))
    }));
    ids.extend(root_id);
    ids.sort_by_key(|id| (id.device, id.inode));
    ids
}

/// Returns false only if the host's boot follows every change of `wal_directory` and its files. Nothing
/// has then overwritten the data directory, and a start need not visit each of its segments.
pub(crate) fn has_changed_since_boot(wal_directory: &Path) -> bool {
    let boot_unix_seconds = sysinfo::System::boot_time().unwrap_or(0).cast_signed();
    WalkDir::new(wal_directory).follow_links(true).into_iter().any(|entry| {
        entry.and_then(|it| it.metadata()).map_or(true, |it| it.ctime() >= boot_unix_seconds)
    })
}

/// Syncs each of `roots`, all that it contains, and the directories that lead to it.
pub(crate) fn sync_trees(roots: impl IntoIterator<Item: AsRef<Path>>) -> Result<(), FileError> {
    sync_paths(&Vec::from_iter(list_paths(roots)))
}

/// Omits what is absent or unreadable.
pub(crate) fn sync_paths(paths: &[PathBuf]) -> Result<(), FileError> {
    let sync_chunk = |chunk: &[PathBuf]| chunk.iter().try_for_each(|path| sync_path(path));
    std::thread::scope(|scope| {
        let chunks = paths.chunks(paths.len().div_ceil(THREAD_COUNT).max(1));
        let threads = Vec::from_iter(chunks.map(|chunk| scope.spawn(move || sync_chunk(chunk))));
        threads.into_iter().try_for_each(|thread| thread.join().expect("a sync does not panic"))
    })
}

/// Omits what is absent or unreadable, which the code that needs it reports.
fn list_paths(roots: impl IntoIterator<Item: AsRef<Path>>) -> BTreeSet<PathBuf> {
    let mut paths = BTreeSet::new();
    for root in roots.into_iter().filter_map(|root| std::path::absolute(root).ok()) {
        for entry in WalkDir::new(root).follow_links(true).into_iter().flatten() {
            if entry.depth() == 0 || entry.path_is_symlink() {
                let target = entry.path().canonicalize().unwrap_or_default();
                let ancestors = [entry.path(), &target].map(|path| path.ancestors().skip(1));
                paths.extend(ancestors.into_iter().flatten().map(PathBuf::from));
            }
            // Opening a pipe would block.
            if entry.file_type().is_file() || entry.file_type().is_dir() {
                paths.insert(entry.into_path());
            }
        }
    }
    paths
}

pub(crate) fn sync_path(path: &Path) -> Result<(), FileError> {
    match File::open(path).map(|file| file.sync_all()) {
        // A read-only image has no unsynced data, and may not implement the call.
        Ok(Err(error))
            if !matches!(error.kind(), InvalidInput | ReadOnlyFilesystem | Unsupported) =>
        {
            Err(FileError::new(path, format!("cannot sync it: {error}")))
        }
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn paths_include_the_targets_of_links_and_all_ancestors_but_no_absent_file() {
        let directory = tempfile::tempdir().unwrap();
        let base = directory.path().canonicalize().unwrap();
        ["node/data", "volume/log"]
            .iter()
            .for_each(|it| fs::create_dir_all(base.join(it)).unwrap());
        fs::write(base.join("volume/log/leaves"), "").unwrap();
        for (target, link) in [("volume/log", "log"), ("absent", "dangling"), ("node/data", "loop")]
        {
            std::os::unix::fs::symlink(base.join(target), base.join("node/data").join(link))
                .unwrap();
        }
        let expected = ["node", "node/data", "node/data/log", "node/data/log/leaves", "volume"];
        let expected =
            expected.map(|it| base.join(it)).into_iter().chain(base.ancestors().map(PathBuf::from));
        let roots = ["node/data", "node/absent"].map(|it| base.join(it));
        assert_eq!(list_paths(&roots), expected.collect());
        sync_trees(&roots).unwrap();
    }

    #[test]
    fn new_and_absent_directories_count_as_changed() {
        let directory = tempfile::tempdir().unwrap();
        assert!(has_changed_since_boot(directory.path()));
        assert!(has_changed_since_boot(&directory.path().join("absent")));
    }
}
