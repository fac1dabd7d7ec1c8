//! Reads a whole backup, and checks it against its certified heads.

use std::sync::Mutex;

use freshledger_client::SavedHeads;
use freshledger_protocol::{Head, Leaf, PublicKey, ShardId, ShardMask, decode};

use super::cross_shard::CrossShardState;
use super::store::LogPrefix;
use super::{BackupStore, map_in_parallel};
use crate::ClusterError;
use crate::error::WithPath;

/// A backup that holds exactly the log of each certified head.
#[derive(Debug)]
pub struct VerifiedBackup<'a> {
    pub(super) store: &'a BackupStore,
    pub(super) heads: SavedHeads,
    /// Indexed by shard.
    pub(super) shards: Vec<VerifiedShard>,
    pub(super) cross_shard: CrossShardState,
    fenced_shards: ShardMask,
}

#[derive(Debug, Default)]
pub(super) struct VerifiedShard {
    /// The end of each chunk, in ascending order.
    pub(super) chunk_ends: Vec<LogPrefix>,
    pub(super) last_timestamp_ms: Option<u64>,
}

impl VerifiedBackup<'_> {
    /// Returns the head of every shard.
    pub fn heads(&self) -> &SavedHeads {
        &self.heads
    }

    /// Returns the latest Unix time of a shard's last leaf, or `None` if every log is empty.
    pub fn find_last_timestamp_ms(&self) -> Option<u64> {
        self.shards.iter().filter_map(|shard| shard.last_timestamp_ms).max()
    }

    /// Lists the shards that were fenced during the last backup, and so are older than the others.
    /// Each has the Unix time of its last leaf.
    pub fn list_fenced_shards(&self) -> impl Iterator<Item = (ShardId, Option<u64>)> {
        let shards = (self.fenced_shards & self.heads.manifest().shards()).iter();
        shards.map(|shard| (shard, self.shards[shard.index()].last_timestamp_ms))
    }
}

impl BackupStore {
    /// Verifies the heads under `root_key`, and every leaf against them. It needs no node.
    pub fn verify_backup(&self, root_key: &PublicKey) -> Result<VerifiedBackup<'_>, ClusterError> {
        let heads = self.load_heads(root_key)?;
        let heads = heads.ok_or("it holds no complete backup").with_path(self.location())?;
        let cross_shard = Mutex::default();
        let shards = map_in_parallel(heads.heads(), |head| self.verify_shard(head, &cross_shard))?;
        let cross_shard = cross_shard.into_inner().expect("no thread panicked");
        let fenced_shards = self.load_fenced_shards()?;
        Ok(VerifiedBackup { store: self, heads, shards, cross_shard, fenced_shards })
    }

    fn verify_shard(
        &self,
        head: &Head,
        cross_shard: &Mutex<CrossShardState>,
    ) -> Result<VerifiedShard, ClusterError> {
        let (mut shard, mut end) = (VerifiedShard::default(), LogPrefix::from_head(head));
        while end.size > 0 {
            let chunk = self.load_chunk(end)?;
            let leaves: Result<Vec<Leaf>, _> = chunk.leaves.iter().map(|it| decode(it)).collect();
            let leaves = leaves.map_err(|error| self.build_chunk_error(end, error))?;
            let mut cross_shard = cross_shard.lock().expect("no thread panicked");
            leaves.iter().for_each(|leaf| cross_shard.record_leaf(leaf));
            let timestamp_ms = leaves.last().map(|leaf| leaf.timestamp_ms);
            shard.last_timestamp_ms = shard.last_timestamp_ms.or(timestamp_ms);
            shard.chunk_ends.push(end);
            end = LogPrefix::from_frontier(head.shard, &chunk.start);
        }
        shard.chunk_ends.reverse();
        Ok(shard)
    }
}
