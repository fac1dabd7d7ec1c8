//! The servers that a run measures.

use std::fs::{self, File};
use std::path::Path;

use anyhow::Result;
use rustix::fs::{Advice, fadvise};

use crate::fault::{Fault, FaultKind};
use crate::probe::LocalProbes;
use crate::worker::Target;

/// How to reach running servers that hold the data set.
#[derive(Debug)]
pub(crate) struct Endpoints {
    pub(crate) target: Target,
    /// Sockets to budget for each client.
    pub(crate) sockets_per_client: u64,
    /// By node id.
    pub(crate) metrics_addresses: Vec<(u32, String)>,
    /// `None` for a system without a floor.
    pub(crate) layout: Option<Layout>,
}

/// The cells of a ledger.
#[derive(Debug)]
pub(crate) struct Layout {
    /// The node ids of each cell's members.
    pub(crate) cells: Vec<Vec<u32>>,
    pub(crate) shard_count: u8,
}

/// Servers that this process started. They and their files end with it.
pub(crate) trait LocalCluster: Sync {
    fn get_endpoints(&self) -> Result<Endpoints>;

    /// Leaves every server freshly restarted from files that were evicted from the page cache.
    fn ensure_cold_caches(&self) -> Result<()>;

    /// Starts a probe for each server that `faults` leave alive at the start of the run.
    fn start_probes(&self, _faults: &[Fault]) -> Result<LocalProbes> {
        Ok(LocalProbes::default())
    }

    fn inject_fault(&self, kind: FaultKind) -> Result<()>;
}

/// Evicts every file under `path` from the kernel's page cache.
pub(crate) fn evict_files(path: &Path) -> Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| evict_files(&entry?.path()));
    }
    let file = File::open(path)?;
    // Dirty pages are not evicted.
    file.sync_all()?;
    Ok(fadvise(&file, 0, None, Advice::DontNeed)?)
}
