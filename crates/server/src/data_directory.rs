//! Formats, locks, opens and measures a node's data directory.

use std::fs::{DirBuilder, File, TryLockError};
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use freshledger_protocol::FormatVersion;
use freshledger_protocol::ShardMask;
use freshledger_replica::consensus::{StartupError, WalReplay, format_record};
use freshledger_replica::{Mark, ShardVersion};
use freshledger_storage::StorageError;
use freshledger_storage::file::sync_parent_directory;
use freshledger_storage::mark::{DiskEvidence, MarkFile};
use freshledger_storage::wal::{self, Wal};
use freshledger_transport::FileError;

use crate::context::NodeContext;
use crate::copied_files::{has_changed_since_boot, sync_data_directory};
use crate::marker_file::{MarkerFile, list_copies};
use crate::predecessors::HostHistory;
use crate::{NodeConfig, NodeError};

/// How long a start waits for a lock. A killed process holds its locks until its memory is freed.
pub const LOCK_TIMEOUT: Duration = Duration::from_secs(5);
pub(crate) const FORMAT_RECORD_SEQUENCE: u64 = 1;
const DISK_SPACE_POLL_INTERVAL: Duration = Duration::from_secs(5);

/// A WAL with what was recovered from it and from the runtime mark.
pub(crate) struct RecoveredWal {
    pub(crate) wal: Wal,
    pub(crate) replay: WalReplay,
    pub(crate) mark_file: MarkFile,
    pub(crate) mark: Option<Mark>,
}

/// Formats the data directory of a founding member of a cell, which starts at `version`.
///
/// Never format any other node. The format asserts that the node has acknowledged nothing, while
/// an empty directory makes it recover from its peers.
pub fn format_node(config: &NodeConfig, version: FormatVersion) -> Result<(), NodeError> {
    let _lock = lock_data_directory(config)?;
    format_wal(config, version)
}

pub(crate) fn format_wal(config: &NodeConfig, version: FormatVersion) -> Result<(), NodeError> {
    let directory = get_wal_directory(config);
    Wal::create(&directory)?;
    let (mut wal, _) = Wal::open(&directory)?;
    wal.append(&format_record(config.root_public_key.to_cluster_id(), config.id, version));
    wal.sync()?;
    Ok(())
}

/// Creates the data directory if it is missing, and excludes other processes from it until the
/// returned file is closed.
pub(crate) fn lock_data_directory(config: &NodeConfig) -> Result<File, NodeError> {
    let path = &config.data_directory;
    let open = || {
        DirBuilder::new().recursive(true).mode(0o700).create(path).and_then(|()| File::open(path))
    };
    let directory = open().map_err(|error| build_directory_error(config, error))?;
    sync_parent_directory(path)?;
    let deadline = Instant::now() + LOCK_TIMEOUT;
    let mut result = directory.try_lock();
    while matches!(result, Err(TryLockError::WouldBlock)) && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(10));
        result = directory.try_lock();
    }
    match result {
        Ok(()) => Ok(directory),
        Err(TryLockError::WouldBlock) => {
            Err(build_directory_error(config, "another process uses it"))
        }
        Err(error) => Err(build_directory_error(config, error)),
    }
}

/// Only a founding member has a `start_file`.
pub(crate) fn recover_wal(
    config: &NodeConfig,
    start_file: Option<&MarkerFile>,
    history: &HostHistory,
) -> Result<RecoveredWal, NodeError> {
    let may_be_unsynced = has_changed_since_boot(&get_wal_directory(config));
    let (wal, contents, mut replay) = replay_wal(config)?;
    let cluster_id = config.root_public_key.to_cluster_id();
    // A host uses a later identity only after it has deleted the earlier one's key.
    if let Err(StartupError::WrongNode(owner)) = replay.check_owner(cluster_id, config.id)
        && (crate::promotion::find_unverified_origin(config) == Some(owner)
            || (owner.to_host() == config.id.to_host() && owner < config.id))
    {
        drop(wal);
        wal::discard_segments(&get_wal_directory(config), None)?;
        return recover_wal(config, start_file, history);
    }
    // Opening the mark and the shards changes them, so a wrong directory is refused first.
    replay
        .check_owner(cluster_id, config.id)
        .map_err(|error| build_directory_error(config, error))?;
    if let Some(start_file) = start_file
        && wal.position().sequence == FORMAT_RECORD_SEQUENCE
        && start_file.is_present()?
    {
        tracing::error!(
            "this node has run before, but data_directory is unused; it counts as damaged"
        );
        replay.record_rollback();
    }
    if !replay.is_fenced() && history.is_fenced {
        let reason =
            "this node was fenced on another disk, and a fence is final; run `cluster recover`";
        return Err(build_directory_error(config, reason));
    }
    let (mut mark_file, evidence) =
        MarkFile::open(&config.runtime_directory, &cluster_id.0, config.id.0.into(), |position| {
            contents.contains(position)
        })?;
    mark_file.record_node()?;
    let mark = match evidence {
        _ if history.is_retired => {
            tracing::error!(
                "this node's successor has run here, so data_directory is old; it counts as damaged"
            );
            replay.record_rollback();
            None
        }
        DiskEvidence::Unknown => None,
        DiskEvidence::Current(mark) => Some(Mark {
            incarnation: mark.incarnation,
            recovered_shards: ShardMask(mark.recovered_shard_mask),
        }),
        DiskEvidence::RolledBack => {
            tracing::error!(
                "the runtime mark proves that data_directory is old; it counts as damaged"
            );
            replay.record_rollback();
            None
        }
    };
    // The process that wrote a current mark has changed the WAL itself. A first start relies on no clock.
    let is_unused = wal.position().sequence <= FORMAT_RECORD_SEQUENCE;
    sync_data_directory(config, mark.is_none() && (may_be_unsynced || is_unused))?;
    Ok(RecoveredWal { wal, replay, mark_file, mark })
}

pub(crate) fn replay_wal(
    config: &NodeConfig,
) -> Result<(Wal, wal::WalReplay, WalReplay), NodeError> {
    crate::shards::release_ballast_if_full(&config.data_directory);
    let ((wal, contents), mut replay) = (open_or_reset_wal(config)?, WalReplay::default());
    for record in &contents.records {
        replay
            .push(record.sequence, &record.payload)
            .map_err(|error| build_directory_error(config, error))?;
    }
    Ok((wal, contents, replay))
}

/// Fails if release 0.3.0 fenced this node on another disk, and has not yet resumed on this one.
pub(crate) fn require_no_old_fence_record(
    config: &NodeConfig,
    replay: &WalReplay,
    checkpoints: &[Arc<ShardVersion>],
) -> Result<(), FileError> {
    let lacks_reset =
        replay.precedes_any_reset() && checkpoints.iter().all(|it| it.resets.ids.is_empty());
    match list_copies(config, "fences")?.iter().find(|path| lacks_reset && path.exists()) {
        Some(path) => Err(FileError::new(path, StartupError::PendingReset)),
        None => Ok(()),
    }
}

/// A missing or corrupt WAL is replaced by an empty, unformatted one, which recovery treats as a
/// lost disk. If they fit, the damaged files are kept for an operator until the next such event.
fn open_or_reset_wal(config: &NodeConfig) -> Result<(Wal, wal::WalReplay), NodeError> {
    let directory = get_wal_directory(config);
    match Wal::open(&directory) {
        Err(error @ StorageError::Corrupt { .. }) => {
            tracing::warn!(%error, "the WAL is unusable; the node will recover from its peers")
        }
        result => return Ok(result?),
    }
    let damaged_directory = get_damaged_wal_directory(config);
    let reserve_bytes = u64::from(config.storage.disk_reserve_mib) << 20;
    let is_kept = crate::shards::can_keep_wal(&config.data_directory, reserve_bytes);
    wal::discard_segments(&directory, is_kept.then_some(&damaged_directory))?;
    Wal::create(&directory)?;
    Ok(Wal::open(&directory)?)
}

/// Updates the metrics of the data directory's fullest volume. It has a thread of its own, because
/// a stalled disk must not block a scrape.
pub(crate) fn watch_disk_space(config: &NodeConfig, context: &NodeContext) {
    loop {
        if let Some(space) = crate::shards::read_fullest_volume(&config.data_directory) {
            context.metrics.disk_free_bytes.set((space.f_bavail * space.f_frsize) as i64);
            context.metrics.disk_size_bytes.set((space.f_blocks * space.f_frsize) as i64);
        }
        std::thread::sleep(DISK_SPACE_POLL_INTERVAL);
    }
}

/// Returns the directory that [`format_node`] creates.
pub fn get_wal_directory(config: &NodeConfig) -> PathBuf {
    config.data_directory.join("wal")
}

pub(crate) fn get_damaged_wal_directory(config: &NodeConfig) -> PathBuf {
    get_wal_directory(config).with_extension("damaged")
}

pub(crate) fn build_directory_error(config: &NodeConfig, reason: impl ToString) -> NodeError {
    NodeError::DataDirectory { path: config.data_directory.clone(), reason: reason.to_string() }
}
