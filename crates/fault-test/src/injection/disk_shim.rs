//! Controls `disk_shim.c` in one node's process.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::UNIX_EPOCH;

use borsh::BorshDeserialize;
use freshledger_protocol::ShardId;
use rand::RngExt;
use rand::rngs::SmallRng;
use rustix::fs::{Advice, fadvise};

use super::disk_damage::list_files;

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/disk_shim.so"));
const LIBRARY_FILE: &str = "disk_shim.so";
/// The offset of the [`DelayedCounts`] in the control file.
const COUNTS_OFFSET: usize = 4;

/// How a node's disk behaves.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum DiskMode {
    Healthy,
    /// Every write fails with `ENOSPC`.
    Full,
    /// Every sync fails with `EIO`.
    FailingSync,
    /// Every sync blocks until the mode changes.
    StalledSync,
    /// Every sync takes this many milliseconds longer.
    SlowSync(u8),
    /// The process is killed after this many steps. Each sync outside the WAL is two: before, after.
    CrashAtStep(u8),
    /// Every read, write and sync takes this many milliseconds longer.
    Slow(u8),
    /// Every read and sync blocks until the mode changes.
    Hung,
    /// Every read of a log segment's leaves, local or archived, blocks until the mode changes.
    StalledLeaves,
}

/// The operations that a [`DiskMode`] has delayed or blocked, in all of a node's processes.
#[derive(Debug, Clone, Copy, BorshDeserialize)]
pub(crate) struct DelayedCounts {
    pub(crate) read_count: u32,
    pub(crate) write_count: u32,
    pub(crate) sync_count: u32,
}

/// The state of a file before one write.
#[derive(BorshDeserialize)]
struct UndoRecord {
    file_size: u64,
    offset: u64,
    old_bytes: Vec<u8>,
}

#[derive(Debug)]
pub(crate) struct DiskShim {
    directory: PathBuf,
    data_directory: PathBuf,
    control: File,
}

impl DiskShim {
    /// Creates the shim's files in `directory`, and its library beside `data_directory`.
    pub(crate) fn create(directory: PathBuf, data_directory: &Path) -> io::Result<Self> {
        fs::create_dir_all(directory.join("undo"))?;
        fs::create_dir_all(data_directory)?;
        fs::write(data_directory.with_file_name(LIBRARY_FILE), LIBRARY)?;
        let control = File::create(directory.join("control"))?;
        control.set_len((COUNTS_OFFSET + size_of::<DelayedCounts>()) as u64)?;
        let shim = Self { directory, data_directory: data_directory.canonicalize()?, control };
        shim.set_mode(DiskMode::Healthy)?;
        Ok(shim)
    }

    pub(crate) fn configure_command(&self, command: &mut Command) {
        command.env("LD_PRELOAD", self.data_directory.with_file_name(LIBRARY_FILE));
        command.env("FAULT_TEST_SHIM_DIRECTORY", &self.directory);
        command.env("FAULT_TEST_DATA_DIRECTORY", &self.data_directory);
    }

    pub(crate) fn set_mode(&self, mode: DiskMode) -> io::Result<()> {
        let (code, argument) = match mode {
            DiskMode::Healthy => (0, 0),
            DiskMode::Full => (1, 0),
            DiskMode::FailingSync => (2, 0),
            DiskMode::StalledSync => (3, 0),
            DiskMode::SlowSync(delay_ms) => (4, delay_ms),
            DiskMode::CrashAtStep(step_count) => (5, step_count),
            DiskMode::Slow(delay_ms) => (6, delay_ms),
            DiskMode::Hung => (7, 0),
            DiskMode::StalledLeaves => (8, 0),
        };
        self.control.write_all_at(&[argument, code], 0)
    }

    pub(crate) fn read_delayed_counts(&self) -> io::Result<DelayedCounts> {
        borsh::from_slice(&fs::read(self.directory.join("control"))?[COUNTS_OFFSET..])
    }

    /// Evicts the leaves of `shard` from the page cache. The shim does not see the node's
    /// nonblocking reads, which that cache serves.
    pub(crate) fn evict_leaves(&self, shard: ShardId) -> io::Result<()> {
        let log_directory = self.data_directory.join(format!("shards/{:02}/log", shard.0));
        for path in list_files(&log_directory)? {
            if path.extension().is_some_and(|extension| extension == "leaves") {
                let file = File::open(path)?;
                // Dirty pages are not evicted.
                file.sync_data()?;
                fadvise(&file, 0, None, Advice::DontNeed)?;
            }
        }
        Ok(())
    }

    /// Undoes unsynced writes of a stopped node: in each file all of them, or a random suffix.
    pub(crate) fn drop_unsynced_writes(&self, rng: &mut SmallRng) -> io::Result<()> {
        let undo_directory = self.directory.join("undo");
        for path in list_files(&self.data_directory)? {
            let metadata = path.metadata()?;
            let created = metadata.created().unwrap_or(UNIX_EPOCH);
            let created_ns = created.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos();
            let undo_path = undo_directory.join(format!("{}-{created_ns}", metadata.ino()));
            if undo_path.exists() {
                undo_writes(&path, &fs::read(undo_path)?, rng)?;
            }
        }
        self.keep_unsynced_writes()
    }

    /// Treats all writes of a stopped node as durable.
    pub(crate) fn keep_unsynced_writes(&self) -> io::Result<()> {
        let undo_directory = self.directory.join("undo");
        fs::remove_dir_all(&undo_directory)?;
        fs::create_dir(undo_directory)
    }
}

fn undo_writes(path: &Path, mut undo_log: &[u8], rng: &mut SmallRng) -> io::Result<()> {
    // A last record that is incomplete belongs to a write that never began.
    let records: Vec<_> =
        std::iter::from_fn(|| UndoRecord::deserialize(&mut undo_log).ok()).collect();
    let kept_count = if rng.random_bool(0.75) { 0 } else { rng.random_range(0..=records.len()) };
    let file = File::options().write(true).open(path)?;
    for record in records[kept_count..].iter().rev() {
        file.write_all_at(&record.old_bytes, record.offset)?;
        file.set_len(record.file_size)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::SeedableRng;

    use super::*;

    #[test]
    fn power_loss_drops_only_a_suffix_of_the_unsynced_writes() {
        let directory = tempfile::tempdir().unwrap();
        let data_directory = directory.path().join("data");
        let shim = DiskShim::create(directory.path().join("shim"), &data_directory).unwrap();
        let script = "rm -f file; printf synced | dd of=file conv=fsync; \
            printf XY | dd of=file conv=notrunc; printf Z | dd of=file conv=notrunc oflag=append";
        let run_script = |seed| {
            let mut command = Command::new("/bin/sh");
            shim.configure_command(command.args(["-c", script]).current_dir(&data_directory));
            assert!(command.output().unwrap().status.success());
            shim.drop_unsynced_writes(&mut SmallRng::seed_from_u64(seed)).unwrap();
            fs::read_to_string(data_directory.join("file")).unwrap()
        };
        let contents: BTreeSet<_> = (0..40).map(run_script).collect();
        assert_eq!(contents, ["synced", "XYnced", "XYncedZ"].map(String::from).into());
    }
}
