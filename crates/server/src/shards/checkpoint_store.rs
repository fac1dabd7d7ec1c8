//! One shard's checkpoint: its state pages, and the record that ties them to its log.

use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_merkle::Hash;
use freshledger_merkle::log::EMPTY_ROOT;
use freshledger_merkle::state::PageError;
use freshledger_protocol::{ClusterId, Head, decode, encode};
use freshledger_replica::{RaftPosition, ShardVersion};
use freshledger_storage::StorageError;
use freshledger_storage::archive::Archive;
use freshledger_storage::file::sync_parent_directory;
use freshledger_storage::log::{
    Log, SEGMENT_LEAF_COUNT, keep_sealed_segments, move_to_previous_segments,
};
use freshledger_storage::state::{PageCache, StateStore};

use super::ShardError;

pub(super) const LOG_DIRECTORY: &str = "log";
pub(super) const STATE_DIRECTORY: &str = "state";

/// Stored in the state store's checkpoint file. The variant index is the format version.
#[derive(BorshSerialize, BorshDeserialize)]
enum Metadata {
    V1 {
        cluster_id: ClusterId,
        position: RaftPosition,
        head: Head,
        /// `head.size`, except that an earlier release may have stored a longer log.
        log_size: u64,
        log_root: Hash,
    },
}

/// Where a shard is stored.
pub(super) struct ShardLocation<'a> {
    pub(super) cluster_id: ClusterId,
    pub(super) directory: &'a Path,
    pub(super) archive: Archive,
    pub(super) cache: &'a Arc<PageCache>,
    /// The free disk space beyond the reserve.
    pub(super) spare_bytes: u64,
}

pub(super) struct CheckpointStore {
    pub(super) state: StateStore,
    pub(super) log: Log,
    pub(super) saved_position: RaftPosition,
    pub(super) saved_size: u64,
    cluster_id: ClusterId,
    has_failed: bool,
}

impl CheckpointStore {
    /// Returns the store and its checkpoint. A missing or corrupt store is replaced by one that
    /// holds `empty`, the shard's version before any entry.
    pub(super) fn open_or_create(
        location: &ShardLocation,
        empty: &ShardVersion,
    ) -> Result<(Self, ShardVersion), ShardError> {
        match Self::open(location, empty) {
            Err(ShardError::Storage(error @ StorageError::Corrupt { .. })) => {
                if location.directory.exists() {
                    tracing::warn!(shard = empty.head.shard.0, %error, "resetting a corrupt shard");
                }
                Self::create(location, empty)
            }
            result => result,
        }
    }

    fn open(
        location: &ShardLocation,
        empty: &ShardVersion,
    ) -> Result<(Self, ShardVersion), ShardError> {
        let (mut state, tree, metadata) =
            StateStore::open(&location.directory.join(STATE_DIRECTORY), location.cache)?;
        let make_error =
            || ShardError::ForeignCheckpoint { directory: location.directory.to_owned() };
        let Metadata::V1 { cluster_id, position, head, log_size, .. } =
            decode(&metadata).map_err(|_| make_error())?;
        if cluster_id != location.cluster_id || head.shard != empty.head.shard {
            return Err(make_error());
        }
        let log_directory = location.directory.join(LOG_DIRECTORY);
        // They may be the last copies, and a voter that is retired discards the WAL that has their entries.
        if let Err(error) = keep_sealed_segments(&log_directory, head.size, location.spare_bytes) {
            tracing::warn!(shard = head.shard.0, %error, "cannot keep the segments beyond the checkpoint");
        }
        if log_size > head.size.next_multiple_of(SEGMENT_LEAF_COUNT) {
            move_to_previous_segments(&log_directory, head.size.div_ceil(SEGMENT_LEAF_COUNT))?;
        }
        if log_size != head.size {
            // The earlier release would reset a shard whose log is shorter than its checkpoint says.
            state.save_checkpoint(&tree, &encode_metadata(cluster_id, position, head))?;
        }
        let log = Log::open(&log_directory, head.size, &head.log_root, location.archive.clone())?;
        let store = Self {
            state,
            log,
            saved_position: position,
            saved_size: head.size,
            cluster_id,
            has_failed: false,
        };
        let version = ShardVersion::load(position, head, tree).map_err(|error| {
            let path = location.directory.join(STATE_DIRECTORY);
            match error {
                PageError::Corrupt { .. } => {
                    StorageError::Corrupt { path, reason: error.to_string() }
                }
                _ => StorageError::Io { path, error: std::io::Error::other(error) },
            }
        })?;
        Ok((store, version))
    }

    /// Replaces any store at `location`, which must be closed, by one that holds `empty`. The leaves
    /// of the previous log stay on the disk.
    pub(super) fn create(
        location: &ShardLocation,
        empty: &ShardVersion,
    ) -> Result<(Self, ShardVersion), ShardError> {
        let (cluster_id, position, head) = (location.cluster_id, empty.position, empty.head);
        // The log comes first, because creating the state store syncs their common directory.
        let log_directory = location.directory.join(LOG_DIRECTORY);
        move_to_previous_segments(&log_directory, 0)?;
        let log = Log::open(&log_directory, 0, &EMPTY_ROOT, location.archive.clone())?;
        let (state, tree) = StateStore::create(
            &location.directory.join(STATE_DIRECTORY),
            location.cache,
            &encode_metadata(cluster_id, position, head),
        )?;
        sync_parent_directory(location.directory)?;
        let store = Self {
            state,
            log,
            saved_position: position,
            saved_size: 0,
            cluster_id,
            has_failed: false,
        };
        Ok((store, ShardVersion { frontier: None, state: tree, ..empty.clone() }))
    }

    /// Makes `version` the durable checkpoint. The log must already hold its leaves.
    pub(super) fn save_version(&mut self, version: &ShardVersion) -> Result<(), ShardError> {
        // After a failed fsync, another one can succeed although the data is lost.
        if std::mem::replace(&mut self.has_failed, true) {
            return Err(ShardError::EarlierCheckpointFailed);
        }
        let (cluster_id, position, head) = (self.cluster_id, version.position, version.head);
        assert!(self.log.size() >= head.size, "log size {} is below {head:?}", self.log.size());
        self.log.sync()?;
        self.state
            .save_checkpoint(&version.state.pack(), &encode_metadata(cluster_id, position, head))?;
        (self.saved_position, self.saved_size, self.has_failed) = (position, head.size, false);
        Ok(())
    }
}

/// Names the log at `head`, and not at its own size: a snapshot extends the log, across a gap,
/// before it replaces the state.
fn encode_metadata(cluster_id: ClusterId, position: RaftPosition, head: Head) -> Vec<u8> {
    let (log_size, log_root) = (head.size, head.log_root);
    encode(&Metadata::V1 { cluster_id, position, head, log_size, log_root })
}
