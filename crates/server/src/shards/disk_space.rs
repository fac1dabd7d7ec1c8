//! Keeps the data directory's file system from filling, because a failed write stops the node.
//!
//! As free space shrinks, the backfill stops first, then writes that can add records, and then
//! snapshots. The rest is for revocations. A ballast file lets a node start on a disk that is full.
//! Entries that no longer fit, as in a long catch-up, wait for space.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use freshledger_storage::wal::SEGMENT_BYTES;
use parking_lot::Mutex;
use rustix::fs::StatVfs;

const BALLAST_FILE: &str = "ballast";
/// Holds what a start writes, two WAL segments and small files, and thousands of revocations.
const BALLAST_BYTES: u64 = 32 << 20;
/// Exceeds what a transfer or a checkpoint writes between two checks, other than its dirty pages.
const STEP_BYTES: u64 = 12 << 20;
/// Holds the next spare segment of the WAL, and the leaves of the entries that are being applied.
const ENTRY_MARGIN_BYTES: u64 = 2 * SEGMENT_BYTES as u64;
/// Exceeds what the node writes between two samples of the free space.
const SAMPLE_ERROR_BYTES: u64 = 1 << 30;
/// The parts of a data directory that grow, each of which may be on a volume of its own.
const WATCHED_DIRECTORIES: [&str; 3] = ["", "wal", "shards"];
/// The parts whose free space can delay a write. `wal` is excluded, because its segments are only
/// recycled while checkpoints and the WAL's thread run.
const STATE_DIRECTORIES: [&str; 2] = ["", "shards"];
/// How long the node saves space after a transfer has run out of it, or has run alone for that reason.
const SHORTAGE_DURATION: Duration = Duration::from_secs(60);

#[derive(Debug, thiserror::Error)]
#[error("the disk has {free_bytes} free bytes; a transfer needs {required_bytes} to continue")]
pub(super) struct NoSpace {
    free_bytes: u64,
    required_bytes: u64,
}

pub(super) struct DiskSpace {
    directory: PathBuf,
    reserve_bytes: u64,
    is_nearly_full: AtomicBool,
    /// The free space at the last check.
    pub(super) sampled_free_bytes: AtomicU64,
    /// The snapshots that are writing.
    pub(super) snapshot_count: AtomicU64,
    /// The dirty bytes of the checkpoints that are writing.
    pub(super) checkpoint_bytes: AtomicU64,
    /// The WAL's closed segments that await a checkpoint.
    pub(super) retained_wal_bytes: AtomicU64,
    shortage_end: Mutex<Instant>,
}

impl DiskSpace {
    pub(super) fn new(directory: &Path, reserve_bytes: u64) -> Self {
        Self {
            directory: directory.to_owned(),
            reserve_bytes,
            is_nearly_full: (read_free_bytes(directory) < reserve_bytes
                || is_wal_volume_nearly_full(directory, reserve_bytes, 0))
            .into(),
            sampled_free_bytes: read_free_bytes(directory).into(),
            snapshot_count: AtomicU64::new(0),
            checkpoint_bytes: AtomicU64::new(0),
            retained_wal_bytes: AtomicU64::new(0),
            shortage_end: Mutex::new(Instant::now()),
        }
    }

    /// Returns whether the reserve is in use, or will be after the next checkpoints. Does not block.
    pub(super) fn is_nearly_full(&self) -> bool {
        self.is_nearly_full.load(Relaxed)
    }

    /// Returns whether data that can wait, or that the archive can hold, may take more space.
    pub(super) fn has_spare_space(&self) -> bool {
        read_free_bytes(&self.directory) >= 2 * self.reserve_bytes
            && !self.is_nearly_full()
            && !self.has_shortage()
    }

    /// Returns whether a transfer ran out of space recently.
    pub(super) fn has_shortage(&self) -> bool {
        Instant::now() < *self.shortage_end.lock()
    }

    pub(super) fn can_write(&self, byte_count: u64) -> bool {
        read_free_bytes(&self.directory) >= byte_count + STEP_BYTES
    }

    /// Returns whether `byte_count` bytes of entries fit beside the checkpoints in progress.
    pub(super) fn can_write_entries(&self, byte_count: u64) -> bool {
        let required_bytes = byte_count + self.checkpoint_bytes.load(Relaxed) + ENTRY_MARGIN_BYTES;
        self.sampled_free_bytes.load(Relaxed) >= required_bytes + SAMPLE_ERROR_BYTES
            || read_free_bytes(&self.directory) >= required_bytes
    }

    /// Fails unless every transfer can write its next chunk, and leave an eighth of the reserve.
    pub(super) fn check_transfer_space(&self) -> Result<(), NoSpace> {
        let free_bytes = read_free_bytes(&self.directory);
        let required_bytes =
            self.reserve_bytes / 8 + (self.snapshot_count.load(Relaxed) + 1) * STEP_BYTES;
        if free_bytes >= required_bytes {
            return Ok(());
        }
        self.extend_shortage();
        Err(NoSpace { free_bytes, required_bytes })
    }

    /// Samples the free space, of which checkpoints will take `dirty_bytes`, and adjusts the ballast.
    pub(super) fn check_space(&self, dirty_bytes: u64) {
        let Self { directory, reserve_bytes, is_nearly_full, .. } = self;
        let ballast_path = directory.join(BALLAST_FILE);
        release_ballast_if_full(directory);
        let free_bytes = read_free_bytes(directory);
        self.sampled_free_bytes.store(free_bytes, Relaxed);
        let is_full = free_bytes < reserve_bytes + dirty_bytes
            || is_wal_volume_nearly_full(
                directory,
                *reserve_bytes,
                self.retained_wal_bytes.load(Relaxed),
            );
        if is_nearly_full.swap(is_full, Relaxed) != is_full {
            tracing::warn!(free_bytes, is_nearly_full = is_full, "the state of the disk changed");
        }
        if free_bytes >= 2 * (reserve_bytes + BALLAST_BYTES) && !ballast_path.exists() {
            // A file system that cannot preallocate keeps an empty file, and gets no second attempt.
            let result = File::create(&ballast_path).and_then(|file| allocate_ballast(&file));
            if let Err(error) = result {
                tracing::debug!(%error, "cannot allocate the ballast file");
            }
        }
    }

    pub(super) fn extend_shortage(&self) {
        *self.shortage_end.lock() = Instant::now() + SHORTAGE_DURATION;
    }
}

/// Removes the ballast file of `data_directory` if hardly any other space is left.
pub(crate) fn release_ballast_if_full(data_directory: &Path) {
    if get_free_bytes(read_volume(data_directory)) < BALLAST_BYTES
        && fs::remove_file(data_directory.join(BALLAST_FILE)).is_ok()
    {
        tracing::warn!("the disk is full, so the ballast file was removed");
    }
}

fn allocate_ballast(file: &File) -> std::io::Result<()> {
    Ok(rustix::fs::fallocate(file, rustix::fs::FallocateFlags::empty(), 0, BALLAST_BYTES)?)
}

/// Returns the volume with the least free space among those that hold a part of `data_directory`.
pub(crate) fn read_fullest_volume(data_directory: &Path) -> Option<StatVfs> {
    let volumes = WATCHED_DIRECTORIES.iter().filter_map(|it| read_volume(&data_directory.join(it)));
    volumes.min_by_key(|volume| volume.f_bavail.saturating_mul(volume.f_frsize))
}

fn read_free_bytes(data_directory: &Path) -> u64 {
    let volumes = STATE_DIRECTORIES.iter().map(|it| read_volume(&data_directory.join(it)));
    volumes.map(get_free_bytes).fold(u64::MAX, u64::min)
}

/// Returns whether the WAL can use less than `reserve_bytes`. It recycles its segments, except for
/// `retained_bytes` of them.
fn is_wal_volume_nearly_full(
    data_directory: &Path,
    reserve_bytes: u64,
    retained_bytes: u64,
) -> bool {
    let directory = data_directory.join("wal");
    let free_bytes = get_free_bytes(read_volume(&directory));
    if free_bytes >= reserve_bytes {
        return false;
    }
    free_bytes + sum_segment_bytes(&directory).saturating_sub(retained_bytes) < reserve_bytes
}

/// Returns whether the WAL's segments can move to `data_directory` without using its reserve.
pub(crate) fn can_keep_wal(data_directory: &Path, reserve_bytes: u64) -> bool {
    let directory = data_directory.join("wal");
    let get_device = |path: &Path| fs::metadata(path).ok().map(|metadata| metadata.dev());
    get_device(&directory) == get_device(data_directory)
        || get_free_bytes(read_volume(data_directory))
            >= sum_segment_bytes(&directory) + 2 * reserve_bytes
}

fn sum_segment_bytes(wal_directory: &Path) -> u64 {
    let entries = fs::read_dir(wal_directory).into_iter().flatten().flatten();
    let segments = entries.filter(|entry| entry.path().extension().is_some_and(|it| it == "wal"));
    segments.filter_map(|it| Some(it.metadata().ok()?.len())).sum()
}

fn read_volume(directory: &Path) -> Option<StatVfs> {
    rustix::fs::statvfs(directory).ok().filter(|volume| volume.f_blocks > 0)
}

/// A file system that does not report its space imposes no limit.
fn get_free_bytes(volume: Option<StatVfs>) -> u64 {
    volume.map_or(u64::MAX, |volume| volume.f_bavail.saturating_mul(volume.f_frsize))
}

/// Returns the bytes that one of `shard_count` shards may keep at a start. They open concurrently, and
/// the replay and the next checkpoint need space beside the reserve.
pub(super) fn compute_shard_spare_bytes(
    free_bytes: u64,
    reserve_bytes: u64,
    shard_count: usize,
) -> u64 {
    free_bytes.saturating_sub(2 * reserve_bytes) / shard_count.max(1) as u64
}

#[cfg(test)]
mod tests {
    use super::compute_shard_spare_bytes;

    #[test]
    fn all_shards_together_leave_twice_the_reserve() {
        for (free_mib, expected_mib) in [(400, 0), (512, 0), (1_152, 40)] {
            let spare_bytes = compute_shard_spare_bytes(free_mib << 20, 256 << 20, 16);
            assert_eq!(spare_bytes, expected_mib << 20, "{free_mib} MiB free");
        }
    }
}
