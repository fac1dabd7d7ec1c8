//! The settings of caches, checkpoints, transfers and the archive, with their defaults.

use std::collections::BTreeMap;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::retention_clock::read_system_seconds;

const APPLY_THREAD_COUNT_DEFAULT_MAX: usize = 8;
const SECONDS_PER_DAY: u32 = 24 * 60 * 60;
/// The first pass starts early, so that a node that restarts daily is scrubbed too.
const FIRST_SCRUB_DELAY_MAX: Duration = Duration::from_secs(600);

/// The `[storage]` table of a node's configuration.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StorageSettings {
    /// Memory for state pages. The default is two thirds of the node's memory above 2 GiB.
    pub cache_mib: Option<NonZeroU32>,
    /// Threads that apply entries. The default is one for each available core, at most 8.
    pub apply_thread_count: Option<NonZeroUsize>,
    /// The longest time between two checkpoints of a changing shard.
    pub checkpoint_interval_seconds: NonZeroU32,
    /// Disk space for leaves, divided equally among the node's shards. Older ones are archived.
    pub local_leaves_mib: u32,
    /// With less free disk space, the node refuses writes that can add records.
    pub disk_reserve_mib: u32,
    /// The age up to which a consistency proof from a head needs no archive read.
    pub backup_horizon_days: u32,
    /// The limit on data that a rebuild, backfill or repair receives from peers.
    pub transfer_mib_per_second: NonZeroU32,
    /// The limit on data that the background scrub reads.
    pub scrub_mib_per_second: NonZeroU32,
    /// The limit on archived segments that one pass of the scrub reads.
    pub scrub_archive_mib: NonZeroU32,
    /// The pause between two passes of the scrub.
    pub scrub_interval_seconds: NonZeroU32,
    /// Where old segments go. The default is `archive` in the data directory.
    pub archive: Option<ArchiveSettings>,
}

/// The `[storage.archive]` table of a node's configuration.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "lowercase", deny_unknown_fields)]
pub enum ArchiveSettings {
    /// A local directory.
    Directory(PathBuf),
    /// An S3-compatible store. Credentials come from the `AWS_*` environment variables.
    S3 {
        /// `s3://BUCKET/PREFIX`.
        url: String,
        /// Settings of the `object_store` crate, such as `endpoint` and `region`.
        #[serde(default)]
        options: BTreeMap<String, String>,
    },
}

impl Default for StorageSettings {
    fn default() -> Self {
        let to_nonzero = |value| NonZeroU32::new(value).expect("the default is not zero");
        Self {
            cache_mib: None,
            apply_thread_count: None,
            checkpoint_interval_seconds: to_nonzero(30),
            local_leaves_mib: 16 << 10,
            disk_reserve_mib: 256,
            backup_horizon_days: 35,
            transfer_mib_per_second: to_nonzero(128),
            scrub_mib_per_second: to_nonzero(16),
            scrub_archive_mib: to_nonzero(16 << 10),
            scrub_interval_seconds: to_nonzero(SECONDS_PER_DAY),
            archive: None,
        }
    }
}

impl StorageSettings {
    /// Resolves a relative archive directory against `base_directory`.
    pub(crate) fn resolve_paths(&mut self, base_directory: &Path) {
        if let Some(ArchiveSettings::Directory(directory)) = &mut self.archive {
            *directory = base_directory.join(&*directory);
        }
    }

    pub(super) fn get_scrub_interval(&self) -> Duration {
        Duration::from_secs(self.scrub_interval_seconds.get().into())
    }

    pub(super) fn get_first_scrub_delay(&self) -> Duration {
        self.get_scrub_interval().min(FIRST_SCRUB_DELAY_MAX)
    }

    pub(super) fn get_apply_thread_count(&self, core_count: usize) -> usize {
        self.apply_thread_count
            .map_or(core_count.min(APPLY_THREAD_COUNT_DEFAULT_MAX), NonZeroUsize::get)
    }

    pub(super) fn get_horizon_seconds(&self) -> u64 {
        u64::from(self.backup_horizon_days) * u64::from(SECONDS_PER_DAY)
    }

    /// Returns the Unix time at which the backup horizon begins by the system clock. It decides
    /// which hashes are fetched, never which are removed.
    pub(super) fn compute_horizon_unix_seconds(&self) -> u64 {
        read_system_seconds().saturating_sub(self.get_horizon_seconds())
    }
}

pub(super) fn convert_mib_to_bytes(mib: impl Into<u32>) -> u64 {
    u64::from(mib.into()) << 20
}
