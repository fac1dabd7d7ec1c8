//! Syncs the files that an operator copies into an archive directory, which can happen at any time.
//!
//! An archive can hold 500,000 files, so a pass visits only the directories that have changed. It
//! compares the file system's change times only with each other, and never with the host's clock.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::{decode, encode};
use freshledger_transport::FileError;

use super::Cancelled;
use super::context::StorageContext;
use crate::copied_files::{DirectoryId, sync_paths};

const RECORD_FILE: &str = "archive-synced";
const PASS_INTERVAL: Duration = Duration::from_secs(5);

/// Unix seconds and nanoseconds.
type ChangeTime = (i64, i64);

/// What a pass has found in one directory.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Listing {
    id: DirectoryId,
    change_time: ChangeTime,
    /// The latest change time of a file, and that file's length.
    newest_file: Option<(ChangeTime, u64)>,
    subdirectories: Vec<String>,
}

/// The synced directories, each with whether two passes in a row have agreed. Until then, a copy may
/// still append to a file, which does not change its directory.
type Record = BTreeMap<String, (Listing, bool)>;

pub(super) struct ArchiveSync {
    root: PathBuf,
    record_path: PathBuf,
    record: Record,
}

/// It has a thread of its own, because the first pass over a large archive is slow.
pub(super) fn run_archive_sync(context: &StorageContext) -> Result<(), Cancelled> {
    let Some(mut sync) = context.archive.open_sync() else { return Ok(()) };
    loop {
        // The archive check reports a missing archive.
        if sync.root.is_dir()
            && let Err(error) = sync.sync_changes()
        {
            tracing::warn!(%error, "cannot sync the archive");
        }
        context.sleep(PASS_INTERVAL)?;
    }
}

/// Makes the first pass of this process sync the whole archive.
pub(crate) fn request_full_archive_sync(data_directory: &Path) {
    _ = fs::remove_file(data_directory.join(RECORD_FILE));
}

impl ArchiveSync {
    /// Without an intact record in `data_directory`, the first pass syncs all of `root`.
    pub(super) fn open(root: &Path, data_directory: &Path) -> Self {
        let record_path = data_directory.join(RECORD_FILE);
        let record = fs::read(&record_path).ok().and_then(|bytes| decode(&bytes).ok());
        Self { root: root.to_owned(), record_path, record: record.unwrap_or_default() }
    }

    /// Syncs what may have changed since the last pass, and returns those paths.
    fn sync_changes(&mut self) -> Result<Vec<PathBuf>, FileError> {
        let (mut record, mut paths) = (Record::new(), Vec::new());
        let mut pending_names = vec![String::new()];
        while let Some(name) = pending_names.pop() {
            let directory = self.root.join(&name);
            let entry = list_changes(&directory, self.record.get(&name), &mut paths);
            let entry = entry.map_err(|error| FileError::new(&directory, error))?;
            pending_names.extend(entry.0.subdirectories.iter().map(|it| format!("{name}{it}/")));
            record.insert(name, entry);
        }
        if self.record.get("").is_none_or(|it| it.0.id != record[""].0.id) {
            let root = self.root.canonicalize().unwrap_or_default();
            paths.extend(root.ancestors().skip(1).map(PathBuf::from));
        }
        sync_paths(&paths)?;
        if record != self.record {
            // The loss of the record only repeats the syncs.
            _ = fs::write(&self.record_path, encode(&record));
            self.record = record;
        }
        Ok(paths)
    }
}

/// Adds to `paths` what may have changed in `directory` since `previous`, and returns its new entry.
fn list_changes(
    directory: &Path,
    previous: Option<&(Listing, bool)>,
    paths: &mut Vec<PathBuf>,
) -> std::io::Result<(Listing, bool)> {
    let metadata = directory.metadata()?;
    let (id, change_time) = (DirectoryId::from(&metadata), get_change_time(&metadata));
    // If the file system's clock has been set back, the times prove nothing.
    let previous = previous.filter(|(it, _)| it.id == id && it.change_time <= change_time);
    if let Some((listing, true)) = previous.filter(|(it, _)| it.change_time == change_time) {
        return Ok((listing.clone(), true));
    }
    let synced_time = previous.and_then(|(it, _)| it.newest_file).map(|it| it.0);
    let mut listing = Listing { id, change_time, newest_file: None, subdirectories: Vec::new() };
    for entry in directory.read_dir()? {
        let entry = entry?;
        // An upload renames its temporary file.
        let Ok(metadata) = entry.metadata() else { continue };
        if metadata.is_dir() {
            listing.subdirectories.extend(entry.file_name().into_string());
        } else if metadata.is_file() {
            let time = get_change_time(&metadata);
            listing.newest_file = listing.newest_file.max(Some((time, metadata.len())));
            paths.extend((Some(time) >= synced_time).then(|| entry.path()));
        }
    }
    paths.push(directory.to_owned());
    let is_stable = previous.is_some_and(|(it, _)| *it == listing);
    Ok((listing, is_stable))
}

fn get_change_time(metadata: &fs::Metadata) -> ChangeTime {
    (metadata.ctime(), metadata.ctime_nsec())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Writes `path` until its change time and its directory's exceed that of `earlier_path`.
    fn create_later_file(path: &Path, earlier_path: &Path) {
        let read_time = |path: &Path| get_change_time(&path.metadata().unwrap());
        let earlier_time = read_time(earlier_path).max(read_time(path.parent().unwrap()));
        loop {
            fs::write(path, "leaves").unwrap();
            if read_time(path.parent().unwrap()) > earlier_time {
                return;
            }
            fs::remove_file(path).unwrap();
        }
    }

    /// A known failure: see `journal/overwritten-archive-objects.md`.
    #[test]
    #[should_panic(expected = "known issue")]
    fn pass_syncs_a_file_that_is_overwritten_in_place() {
        let directory = tempfile::tempdir().unwrap();
        let (root, path) = (directory.path().join("archive"), directory.path().join("archive/1"));
        fs::create_dir(&root).unwrap();
        fs::write(&path, "").unwrap();
        let mut sync = ArchiveSync::open(&root, directory.path());
        while !sync.sync_changes().unwrap().is_empty() {}
        fs::write(&path, "leaves").unwrap();
        assert!(sync.sync_changes().unwrap().contains(&path), "known issue: it is not synced");
    }

    #[test]
    fn pass_syncs_new_growing_and_copied_files_and_skips_an_unchanged_archive() {
        let directory = tempfile::tempdir().unwrap();
        let (data_directory, root) = (directory.path(), directory.path().join("archive"));
        let [first, second, third] = ["1", "2", "3"].map(|name| root.join("00/index").join(name));
        let create_archive = || {
            fs::create_dir_all(root.join("00/index")).unwrap();
            fs::write(&first, "leaves").unwrap();
            create_later_file(&second, &first);
        };
        // Each pass is that of a new process.
        let sync_changes = || ArchiveSync::open(&root, data_directory).sync_changes().unwrap();
        let expect_full_pass = || {
            let paths = sync_changes();
            let parent = data_directory.canonicalize().unwrap();
            assert!(
                [&first, &second, &root.join("00"), &parent].iter().all(|it| paths.contains(it))
            );
            sync_changes();
            assert_eq!(sync_changes(), [] as [PathBuf; 0]);
        };
        create_archive();
        expect_full_pass();

        create_later_file(&third, &second);
        let paths = sync_changes();
        assert!(paths.contains(&third) && !paths.contains(&first), "{paths:?}");
        for contents in ["more leaves", "even more leaves"] {
            fs::write(&third, contents).unwrap();
            assert!(sync_changes().contains(&third));
        }

        fs::rename(&root, data_directory.join("old")).unwrap();
        create_archive();
        expect_full_pass();
    }
}
