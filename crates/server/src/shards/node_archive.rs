//! A node's archive, and the rules for giving a location its first identity.
//!
//! A node compares the archive's `identity` with its own copy before and after each upload and
//! listing, before each removal of a local file, and every 5 seconds. While the identity is missing
//! or different, the node writes nothing there, removes nothing, and reports each shard with
//! archived segments as `backfilling`. It resumes by itself when the archive is back. A start waits
//! at most 2 seconds for the first check, so an archive that hangs does not keep the node from
//! serving.
//!
//! A node without a copy, such as a new member or one with an empty disk, adopts the identity that
//! it finds. If there is none, it creates one, except in three cases:
//!
//! - The location is a directory that nobody has [initialized](super::archive_directory).
//! - The node lacks old segments, and the configured location holds none of those shards. This
//!   protects an archive from before identities existed. Mount it; if it is gone, empty the node's
//!   data directory.
//! - The location is a restore's generation in an archive that has moved; see [`super::archive_moves`].

use std::path::PathBuf;
use std::sync::Arc;

use freshledger_protocol::ShardId;
use freshledger_storage::StorageError;
use freshledger_storage::archive::{Archive, ArchiveIdentity};
use freshledger_storage::log::list_archived_segments;
use parking_lot::Mutex;
use tokio::runtime::Handle;

use super::archive_directory::{create_default_archive, is_initialized, resolve_archive};
use super::archive_moves::ArchiveLocation;
use super::archive_sync::ArchiveSync;
use super::shard::Shard;
use super::{ArchiveSettings, ShardsConfig};

pub(super) const IDENTITY_FILE: &str = "archive-identity";
const WATERMARKS_FILE: &str = "archive-watermarks";

/// What the archive's location held at the last check that it answered.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ArchiveState {
    Current,
    /// It has the expected identity, but lacks the segment that the node archived last.
    Outdated,
    /// It lacks the expected identity.
    Replaced,
}

#[derive(Debug, thiserror::Error)]
enum CheckError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(
        "the archive {directory:?} is not initialized; mount its volume and, if the archive is \
         new, run `freshledger init-archive --config node.toml`"
    )]
    Uninitialized { directory: PathBuf },
    #[error(
        "the archive moved away from this location before the restore; name the new location in \
         [storage.archive] and keep its generation, or delete {marker:?} to use this one"
    )]
    Moved { marker: PathBuf },
}

pub(super) struct NodeArchive {
    pub(super) identity: Arc<ArchiveIdentity>,
    /// The cluster's prefix.
    pub(super) objects: Archive,
    /// The same prefix, for a listing before it has an identity.
    unchecked_objects: Archive,
    location: ArchiveLocation,
    data_directory: PathBuf,
    /// The shards that may have archived segments before archives had identities.
    archived_shards: Vec<ShardId>,
    state: Mutex<ArchiveState>,
}

impl NodeArchive {
    pub(super) fn open(config: &ShardsConfig, runtime: Handle) -> Result<Self, StorageError> {
        let settings = resolve_archive(config.settings, config.data_directory);
        let location =
            ArchiveLocation { settings, cluster_id: config.manifest.cluster_id, runtime };
        let unchecked_objects = location.open_archive()?;
        let identity = ArchiveIdentity::open(
            unchecked_objects.clone(),
            config.data_directory.join(IDENTITY_FILE),
            config.data_directory.join(WATERMARKS_FILE),
        )?;
        let objects = identity.get_archive();
        Ok(Self {
            identity,
            objects,
            unchecked_objects,
            location,
            data_directory: config.data_directory.to_owned(),
            archived_shards: Vec::new(),
            state: Mutex::new(ArchiveState::Current),
        })
    }

    /// Completes the start, before any snapshot makes `shards` skip segments.
    pub(super) fn attach_shards(
        &mut self,
        config: &ShardsConfig,
        shards: &[Shard],
    ) -> Result<(), StorageError> {
        // The default archive is present whenever the shards are.
        if config.settings.archive.is_some() && !self.identity.is_known() {
            for shard in shards {
                if !shard.log.are_all_segments_local()? {
                    self.archived_shards.push(shard.id);
                }
            }
        }
        Ok(())
    }

    /// Records the configured location, and marks the previous one. It blocks while either hangs.
    pub(super) fn record_location(&self) {
        if let Err(error) = self.location.record_use(&self.data_directory, self.identity.get_id()) {
            tracing::warn!(%error, "cannot record which archive this node uses");
        }
    }

    /// Returns `None` for an object store, which has no unsynced object.
    pub(super) fn open_sync(&self) -> Option<ArchiveSync> {
        matches!(self.location.settings, ArchiveSettings::Directory(_))
            .then(|| ArchiveSync::open(self.objects.location(), &self.data_directory))
    }

    pub(super) fn get_state(&self) -> ArchiveState {
        *self.state.lock()
    }

    pub(super) fn is_replaced(&self) -> bool {
        self.get_state() == ArchiveState::Replaced
    }

    /// Checks the archive, or creates its first identity. A failure is logged and counted, and is
    /// returned only if the store has no conditional writes.
    pub(super) fn check_archive(&self) -> Result<(), StorageError> {
        let Err(error) = self.verify_archive() else {
            *self.state.lock() = ArchiveState::Current;
            return Ok(());
        };
        tracing::error!(%error, "cannot use the archive, so no segment leaves the local disk");
        self.objects.record_error();
        *self.state.lock() = match error {
            CheckError::Storage(error @ StorageError::UnconditionalArchive { .. }) => {
                return Err(error);
            }
            CheckError::Storage(StorageError::Io { .. }) => return Ok(()),
            CheckError::Storage(StorageError::OutdatedArchive { .. }) => ArchiveState::Outdated,
            _ => ArchiveState::Replaced,
        };
        Ok(())
    }

    fn verify_archive(&self) -> Result<(), CheckError> {
        match self.identity.check_archive() {
            Err(error @ StorageError::MissingArchiveIdentity { .. })
                if !self.identity.is_known() =>
            {
                self.initialize_archive(error)?
            }
            Err(StorageError::WrongArchiveIdentity { .. }) => {
                self.identity.repair_archived_copy()?;
                self.identity.check_archive()?
            }
            result => result?,
        }
        self.identity.check_conditional_writes()?;
        Ok(self.identity.check_watermarks(None)?)
    }

    /// Fails with `refusal` if the location lacks what this node has archived.
    fn initialize_archive(&self, refusal: StorageError) -> Result<(), CheckError> {
        if !self.archived_shards.is_empty() && !self.has_archived_segments()? {
            return Err(refusal.into());
        }
        if let Some(marker) = self.location.find_earlier_marker()? {
            return Err(CheckError::Moved { marker });
        }
        if let ArchiveSettings::Directory(directory) = &self.location.settings {
            let cluster_id = &self.location.cluster_id;
            let result = create_default_archive(directory, &self.data_directory, cluster_id)
                .and_then(|()| is_initialized(directory, cluster_id));
            if !result.map_err(|error| StorageError::Io { path: directory.clone(), error })? {
                return Err(CheckError::Uninitialized { directory: directory.clone() });
            }
        }
        Ok(self.identity.initialize_archive()?)
    }

    fn has_archived_segments(&self) -> Result<bool, StorageError> {
        for shard in &self.archived_shards {
            if !list_archived_segments(&self.unchecked_objects.join_shard(shard.0))?.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
