//! The objects of a backup: certified heads, and for each shard a chain of chunks of leaves.
//!
//! A chunk is named by the log's size and root after it, and holds the frontier before it. So a head
//! names and authenticates the last chunk, and each chunk the previous one. No interrupted backup and
//! no other history can give a name another meaning.

use std::path::Path;

use freshledger_client::SavedHeads;
use freshledger_proof::Hash;
use freshledger_proof::log::{Frontier, hash_leaf};
use freshledger_protocol::{Head, InputError, Leaf, PublicKey, ShardId, decode, encode};
use freshledger_storage::archive::Archive;
use tokio::runtime::{Builder, Runtime};

use crate::ClusterError;
use crate::error::WithPath;

const HEADS_OBJECT: &str = "heads.json";
/// An operator can put it in place of the heads of a damaged partial backup.
pub(super) const COMPLETE_HEADS_OBJECT: &str = "complete-heads.json";
/// The last byte is the version of the format.
const CHUNK_MAGIC: [u8; 8] = *b"FLDGBAK1";
/// A chunk ends with the leaf that reaches this length.
pub(super) const CHUNK_BYTES_TARGET: usize = 4 << 20;
pub(super) const OBJECT_BYTES_MAX: u64 = 64 << 20;

/// The magic, the size and hashes of the frontier, and the leaves.
type StoredChunk = ([u8; 8], u64, Vec<Hash>, Vec<Vec<u8>>);

/// A prefix of a shard's log.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct LogPrefix {
    pub(super) shard: ShardId,
    pub(super) size: u64,
    pub(super) root: Hash,
}

impl LogPrefix {
    pub(super) fn from_head(head: &Head) -> Self {
        Self { shard: head.shard, size: head.size, root: head.log_root }
    }

    pub(super) fn from_frontier(shard: ShardId, frontier: &Frontier) -> Self {
        Self { shard, size: frontier.size(), root: frontier.root() }
    }

    fn to_object_name(self) -> String {
        format!("{:020}-{}.chunk", self.size, hex::encode(self.root))
    }
}

/// Consecutive leaves, and the log's frontier before them.
#[derive(Default)]
pub(super) struct Chunk {
    pub(super) start: Frontier,
    pub(super) leaves: Vec<Vec<u8>>,
}

impl Chunk {
    pub(super) fn compute_end(&self) -> Frontier {
        let mut frontier = self.start.clone();
        self.leaves.iter().for_each(|leaf| frontier.append(hash_leaf(leaf)));
        frontier
    }

    /// Returns `None` unless `bytes` hold one or more leaves, which are the last ones of `end`.
    fn decode_verified(bytes: &[u8], end: LogPrefix) -> Option<Self> {
        let (magic, start_size, hashes, leaves): StoredChunk = decode(bytes).ok()?;
        let has_size = end.size.checked_sub(start_size) == Some(leaves.len() as u64);
        let chunk = Self { start: Frontier::from_hashes(start_size, hashes).ok()?, leaves };
        let is_well_formed = magic == CHUNK_MAGIC && has_size && !chunk.leaves.is_empty();
        (is_well_formed && chunk.compute_end().root() == end.root).then_some(chunk)
    }
}

/// The heads of a complete backup.
pub(super) struct StoredHeads {
    pub(super) heads: SavedHeads,
    bytes: Vec<u8>,
}

/// The location of a backup. It must be used and dropped outside any async task.
#[derive(Debug)]
pub struct BackupStore {
    pub(super) archive: Archive,
    pub(super) runtime: Runtime,
}

impl BackupStore {
    /// Opens `s3://BUCKET/PREFIX`, or a directory whose parent exists, without accessing it.
    pub fn open(location: &str) -> Result<Self, ClusterError> {
        let path = Path::new(location);
        let mut builder = Builder::new_multi_thread();
        let runtime = builder.worker_threads(2).enable_all().build().with_path(path)?;
        let handle = runtime.handle().clone();
        let archive = match location.starts_with("s3://") {
            true => Archive::open_s3_backup(location, handle),
            false => Archive::open_directory(validate_directory(location)?, handle),
        };
        Ok(Self { archive: archive.with_path(path)?, runtime })
    }

    pub(super) fn location(&self) -> &Path {
        self.archive.location()
    }

    /// Returns the verified head of every shard, or `None` if no backup here has completed.
    pub(super) fn load_heads(
        &self,
        root_key: &PublicKey,
    ) -> Result<Option<StoredHeads>, ClusterError> {
        let Some(bytes) = self.archive.read_object(HEADS_OBJECT, OBJECT_BYTES_MAX)? else {
            return Ok(None);
        };
        let reason = match SavedHeads::from_json(&String::from_utf8_lossy(&bytes), root_key) {
            Ok(saved) if saved.heads().len() == usize::from(saved.manifest().shard_count) => {
                return Ok(Some(StoredHeads { heads: saved, bytes }));
            }
            Ok(_) => "it lacks the head of a shard".to_owned(),
            Err(error) => error.to_string(),
        };
        Err(ClusterError::InvalidBackup { path: self.location().join(HEADS_OBJECT), reason })
    }

    /// Fails if the store would let a delayed or concurrent run replace a later backup.
    pub(super) fn require_conditional_writes(&self) -> Result<(), ClusterError> {
        let reason = "the store does not enforce If-Match and If-None-Match, so a delayed request \
                      could replace a later backup; use a store that does, or a directory";
        self.archive.probe_swaps()?.then_some(()).ok_or(reason).with_path(self.location())
    }

    /// Completes a backup, unless the stored heads are no longer `previous`. The store must hold
    /// every chunk of `heads`, which extend `previous`.
    pub(super) fn save_heads(
        &self,
        previous: Option<&StoredHeads>,
        heads: &SavedHeads,
    ) -> Result<(), ClusterError> {
        let expected = previous.map(|previous| &previous.bytes[..]);
        if self.archive.swap_object(HEADS_OBJECT, expected, heads.to_json().as_bytes())? {
            return Ok(());
        }
        let path = self.location().join(HEADS_OBJECT);
        let reason = format!("another run has changed {path:?} meanwhile; repeat the command");
        Err(ClusterError::Unavailable { reason })
    }

    /// Keeps the `heads` of a complete backup that a partial one is about to follow.
    pub(super) fn save_complete_heads(&self, heads: &SavedHeads) -> Result<(), ClusterError> {
        Ok(self.archive.replace_object(COMPLETE_HEADS_OBJECT, heads.to_json().as_bytes())?)
    }

    /// Returns the verified last chunk of `end`.
    pub(super) fn load_chunk(&self, end: LogPrefix) -> Result<Chunk, ClusterError> {
        let archive = self.archive.join_shard(end.shard.0);
        let bytes = archive.read_object(&end.to_object_name(), OBJECT_BYTES_MAX)?;
        let bytes = bytes.ok_or_else(|| self.build_chunk_error(end, "the chunk is missing"))?;
        Chunk::decode_verified(&bytes, end)
            .ok_or_else(|| self.build_chunk_error(end, "the chunk is truncated or altered"))
    }

    /// Returns the verified leaf `index` of the log `end`, whose size must exceed `index`.
    pub(super) fn load_leaf(&self, mut end: LogPrefix, index: u64) -> Result<Leaf, ClusterError> {
        loop {
            let chunk = self.load_chunk(end)?;
            if let Some(offset) = index.checked_sub(chunk.start.size()) {
                let leaf = decode(&chunk.leaves[offset as usize]);
                return leaf.map_err(|error| self.build_chunk_error(end, error));
            }
            end = LogPrefix::from_frontier(end.shard, &chunk.start);
        }
    }

    /// Stores `chunk`, verifies the stored copy, and returns the frontier after it.
    pub(super) fn save_chunk(
        &self,
        shard: ShardId,
        chunk: &Chunk,
    ) -> Result<Frontier, ClusterError> {
        let frontier = chunk.compute_end();
        let end = LogPrefix::from_frontier(shard, &frontier);
        let bytes = encode(&(CHUNK_MAGIC, chunk.start.size(), chunk.start.hashes(), &chunk.leaves));
        self.archive.join_shard(shard.0).replace_object(&end.to_object_name(), &bytes)?;
        self.load_chunk(end).map(|_| frontier)
    }

    /// Records that the store holds the chunks up to `end`, for a run that follows an interrupted one.
    pub(super) fn save_progress(&self, end: LogPrefix) -> Result<(), ClusterError> {
        Ok(self
            .archive
            .replace_object(&get_progress_name(end.shard), &encode(&(end.size, end.root)))?)
    }

    /// Returns the unverified argument of a call of [`Self::save_progress`].
    pub(super) fn load_progress(&self, shard: ShardId) -> Result<Option<LogPrefix>, ClusterError> {
        let bytes = self.archive.read_object(&get_progress_name(shard), OBJECT_BYTES_MAX)?;
        Ok(bytes.and_then(|it| decode(&it).ok()).map(|(size, root)| LogPrefix {
            shard,
            size,
            root,
        }))
    }

    pub(super) fn build_chunk_error(&self, end: LogPrefix, reason: impl ToString) -> ClusterError {
        let path = self.archive.join_shard(end.shard.0).location().join(end.to_object_name());
        ClusterError::InvalidBackup { path, reason: reason.to_string() }
    }
}

fn get_progress_name(shard: ShardId) -> String {
    format!("{:02}.progress", shard.0)
}

/// Refuses a `location` that is more likely a mistyped URL, or on a missing volume, than intended.
fn validate_directory(location: &str) -> Result<&Path, ClusterError> {
    let path = Path::new(location);
    let has_scheme = location.split('/').next().is_some_and(|first| first.contains(':'));
    let parent = path.parent().filter(|parent| !parent.as_os_str().is_empty());
    let reason = match parent {
        _ if has_scheme || location.contains("://") => format!(
            "{location:?} is not a directory or s3://BUCKET/PREFIX; start a relative path that \
             has a colon with ./"
        ),
        Some(parent) if !parent.try_exists().with_path(parent)? => {
            format!("{location:?} is not s3://BUCKET/PREFIX, and its parent does not exist")
        }
        _ => return Ok(path),
    };
    Err(InputError::new("location", reason).into())
}
