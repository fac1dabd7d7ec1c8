//! Reads a whole backup, and checks it against its certified heads.

use std::collections::BTreeMap;
use std::sync::Mutex;

use freshledger_client::SavedHeads;
use freshledger_proof::Hash;
use freshledger_proof::log::{EMPTY_ROOT, Frontier};
use freshledger_protocol::{
    CredentialId, FormatVersion, Head, IndexScope, IndexWrite, Leaf, PublicKey, ShardId, ShardMask,
    WriteBody, decode,
};

use super::cross_shard::CrossShardState;
use super::cut::{Cut, CutLeaves};
use super::head_fetcher::StaleShards;
use super::narrowings::{ConcurrentMove, find_applied_body, find_move};
use super::store::LogPrefix;
use super::unconfirmed_shards::{GenerationLeaf, find_generation_leaf};
use super::{BackupStore, map_in_parallel};
use crate::ClusterError;
use crate::error::WithPath;
use crate::losses::find_rolled_back_shards;

/// A backup that holds exactly the log of each certified head.
#[derive(Debug)]
pub struct VerifiedBackup<'a> {
    pub(super) store: &'a BackupStore,
    pub(super) heads: SavedHeads,
    /// Indexed by shard.
    pub(super) shards: Vec<VerifiedShard>,
    pub(super) cross_shard: CrossShardState,
    pub(super) concurrent_moves: Vec<ConcurrentMove>,
    pub(super) uncertain_parents: Vec<ConcurrentMove>,
    stale_shards: StaleShards,
    rolled_back_shards: ShardMask,
    pub(super) unconfirmed_shards: ShardMask,
    pub(super) complete_heads: Option<SavedHeads>,
    start_ms: Option<u64>,
    has_cut: bool,
}

#[derive(Debug, Default)]
pub(super) struct VerifiedShard {
    /// The end of each chunk, in ascending order.
    pub(super) chunk_ends: Vec<LogPrefix>,
    pub(super) last_timestamp_ms: Option<u64>,
    /// Whether a leaf precedes format version 5, and so has no index records until a backfill.
    pub(super) has_unindexed_leaf: bool,
    /// The start of the last restore or recovery in the log.
    pub(super) generation_leaf: Option<GenerationLeaf>,
    /// Whether the newest backfill is unfinished, if the log has any.
    pub(super) has_open_backfill: Option<bool>,
    /// The leaves that follow the head in the backup's cut.
    pub(super) cut: CutLeaves,
    /// The documents that those leaves take out of the trash, each with its parent at the head.
    pub(super) untrashed_documents: Vec<ConcurrentMove>,
}

impl VerifiedBackup<'_> {
    /// Returns the head of every shard.
    pub fn heads(&self) -> &SavedHeads {
        &self.heads
    }

    /// Returns a Unix time before which no acknowledged write is lost, or `None` if none is known.
    pub fn find_last_timestamp_ms(&self) -> Option<u64> {
        self.find_last_timestamp_max_ms().filter(|_| self.get_incomplete_shards().is_empty())
    }

    /// Like [`Self::find_last_timestamp_ms`], but ignores the writes that an earlier loss has left out.
    ///
    /// A head was fetched after its shard's last leaf, which is all that is known of a stale shard
    /// or a backup without a cut. No time is later than the latest leaf.
    pub fn find_last_timestamp_max_ms(&self) -> Option<u64> {
        let timestamps = self.shards.iter().map(|shard| shard.last_timestamp_ms);
        if self.start_ms.is_none() {
            return timestamps.min()?;
        }
        let stale_shards = self.list_shard_times(self.stale_shards.to_mask());
        stale_shards.map(|(_, time_ms)| time_ms).chain([self.find_start_ms()]).min()?
    }

    /// Like [`Self::find_last_timestamp_ms`], for the shards that are not stale in a backup with a cut.
    pub fn find_newer_timestamp_ms(&self) -> Option<u64> {
        let incomplete_shards = self.get_incomplete_shards() - self.stale_shards.to_mask();
        self.find_start_ms().filter(|_| incomplete_shards.is_empty())
    }

    fn find_start_ms(&self) -> Option<u64> {
        self.start_ms.min(self.shards.iter().map(|shard| shard.last_timestamp_ms).max()?)
    }

    /// Returns whether the backup has a cut, without which its shards may not agree with each other.
    /// A partial backup also needs that of the last complete one, for its stale shards.
    pub fn has_cut(&self) -> bool {
        self.has_cut
    }

    /// Returns the last move of each document that moved or left the trash while the backup fetched
    /// its heads. After [`Self::resolve_parents`], they can be repeated in this order.
    pub fn get_concurrent_moves(&self) -> &[ConcurrentMove] {
        &self.concurrent_moves
    }

    /// Returns each document of a partial backup that would inherit a deletion or a trash which it may
    /// never have had, and the concurrent moves below those. Each follows its ancestors.
    pub fn get_uncertain_parents(&self) -> &[ConcurrentMove] {
        &self.uncertain_parents
    }

    /// Returns the shards that the last backup could not update, and so are older than the others.
    pub fn get_stale_shards(&self) -> StaleShards {
        self.stale_shards
    }

    /// Returns the shards that may lack writes from before their last leaf, which therefore bounds no loss.
    pub fn get_incomplete_shards(&self) -> ShardMask {
        self.rolled_back_shards | self.unconfirmed_shards
    }

    /// Returns the shards that may lack the repeated writes of an earlier restore or recovery.
    pub fn get_unconfirmed_shards(&self) -> ShardMask {
        self.unconfirmed_shards
    }

    /// Returns the shards that have been in a cell which is known to be rolled back.
    pub fn get_rolled_back_shards(&self) -> ShardMask {
        self.rolled_back_shards
    }

    /// Adds the present and former cells of `fenced_shards` to [`Self::get_rolled_back_shards`].
    pub fn add_rolled_back_shards(&mut self, fenced_shards: ShardMask) {
        self.rolled_back_shards =
            self.rolled_back_shards | find_rolled_back_shards(self.heads.manifest(), fenced_shards);
    }

    /// Lists each of `shards` with the Unix time of its last leaf.
    pub fn list_shard_times(
        &self,
        shards: ShardMask,
    ) -> impl Iterator<Item = (ShardId, Option<u64>)> {
        let shards = (shards & self.heads.manifest().shards()).iter();
        shards.map(|shard| (shard, self.shards[shard.index()].last_timestamp_ms))
    }

    /// Returns whether the backup is partial, and its store also holds an earlier, complete one.
    pub fn has_earlier_complete_backup(&self) -> bool {
        self.complete_heads.is_some()
    }

    /// Makes a restore revoke `credentials` on every shard.
    pub fn add_revocations(&mut self, credentials: Vec<CredentialId>) {
        credentials.into_iter().for_each(|it| self.cross_shard.add_revocation(it));
    }

    /// Returns the root of the first `size` leaves of `shard`, or `None` if the backup has fewer.
    pub(super) fn compute_log_root(
        &self,
        shard: ShardId,
        size: u64,
    ) -> Result<Option<Hash>, ClusterError> {
        if size == 0 {
            return Ok(Some(EMPTY_ROOT));
        }
        let mut ends = self.shards.get(shard.index()).into_iter().flat_map(|it| &it.chunk_ends);
        let Some(end) = ends.find(|end| end.size >= size) else { return Ok(None) };
        let mut chunk = self.store.load_chunk(*end)?;
        chunk.leaves.truncate((size - chunk.start.size()) as usize);
        Ok(Some(chunk.compute_end().root()))
    }
}

impl BackupStore {
    /// Verifies the heads under `root_key`, and every leaf against them. It needs no node.
    pub fn verify_backup(&self, root_key: &PublicKey) -> Result<VerifiedBackup<'_>, ClusterError> {
        self.verify_heads(self.require_heads(root_key)?, root_key, CrossShardState::default())
    }

    /// Like [`Self::verify_backup`], for the last complete backup. That gets the credential revocations,
    /// marks and notices of a newer, partial one. Also returns the damage that may hide some of those.
    pub fn verify_last_complete(
        &self,
        root_key: &PublicKey,
    ) -> Result<(VerifiedBackup<'_>, Vec<ClusterError>), ClusterError> {
        let cut = self.load_cut(self.require_heads(root_key)?, root_key)?;
        let Some(heads) = cut.complete_heads.clone() else {
            return Ok((
                self.verify_heads(cut.heads, root_key, CrossShardState::default())?,
                Vec::new(),
            ));
        };
        let cross_shard = Mutex::default();
        let results = map_in_parallel(cut.heads.heads(), |head| {
            match self.verify_shard(head, &cut, &cross_shard) {
                Err(damage @ ClusterError::InvalidBackup { .. }) => Ok(Err(damage)),
                result => result.map(Ok),
            }
        })?;
        let mut cross_shard = cross_shard.into_inner().expect("no thread panicked");
        results
            .iter()
            .flatten()
            .flat_map(|it| &it.cut.leaves)
            .for_each(|it| cross_shard.record_leaf(it));
        let heads = heads.with_newer_manifest(cut.heads.manifest());
        let damage = results.into_iter().filter_map(Result::err).collect();
        let mut backup = self.verify_heads(heads, root_key, cross_shard)?;
        backup.add_rolled_back_shards(cut.stale_shards.fenced);
        Ok((backup, damage))
    }

    fn require_heads(&self, root_key: &PublicKey) -> Result<SavedHeads, ClusterError> {
        let heads = self.load_heads(root_key)?.map(|stored| stored.heads);
        heads.ok_or("it holds no complete backup").with_path(self.location())
    }

    /// Verifies the backup of `heads`, whose leaves add to `cross_shard`.
    fn verify_heads(
        &self,
        heads: SavedHeads,
        root_key: &PublicKey,
        mut cross_shard: CrossShardState,
    ) -> Result<VerifiedBackup<'_>, ClusterError> {
        cross_shard.forget_revoking_shards();
        let (cut, cross_shard) = (self.load_cut(heads, root_key)?, Mutex::new(cross_shard));
        let shards =
            map_in_parallel(cut.heads.heads(), |head| self.verify_shard(head, &cut, &cross_shard))?;
        let mut cross_shard = cross_shard.into_inner().expect("no thread panicked");
        shards.iter().flat_map(|it| &it.cut.leaves).for_each(|leaf| cross_shard.record_leaf(leaf));
        cross_shard.record_manifest(cut.heads.manifest());
        let concurrent_moves = list_concurrent_moves(&shards);
        let Cut { heads, stale_shards, complete_heads, start_ms, .. } = cut;
        let has_cut = start_ms.is_some() && complete_heads.iter().all(|it| self.has_cut(it));
        let mut backup = VerifiedBackup {
            store: self,
            heads,
            shards,
            cross_shard,
            concurrent_moves,
            uncertain_parents: Vec::new(),
            stale_shards,
            rolled_back_shards: ShardMask::EMPTY,
            unconfirmed_shards: ShardMask::EMPTY,
            complete_heads,
            start_ms,
            has_cut,
        };
        backup.add_rolled_back_shards(stale_shards.fenced | self.load_fenced_shards()?);
        Ok(backup)
    }

    fn verify_shard(
        &self,
        head: &Head,
        cut: &Cut,
        cross_shard: &Mutex<CrossShardState>,
    ) -> Result<VerifiedShard, ClusterError> {
        let (mut shard, mut end) = (VerifiedShard::default(), LogPrefix::from_head(head));
        let mut frontier: Option<Frontier> = None;
        while end.size > 0 {
            let chunk = self.load_chunk(end)?;
            frontier.get_or_insert_with(|| chunk.compute_end());
            let leaves: Result<Vec<Leaf>, _> = chunk.leaves.iter().map(|it| decode(it)).collect();
            let leaves = leaves.map_err(|error| self.build_chunk_error(end, error))?;
            let mut cross_shard = cross_shard.lock().expect("no thread panicked");
            leaves.iter().for_each(|leaf| cross_shard.record_leaf(leaf));
            let timestamp_ms = leaves.last().map(|leaf| leaf.timestamp_ms);
            shard.last_timestamp_ms = shard.last_timestamp_ms.or(timestamp_ms);
            shard.has_unindexed_leaf |=
                leaves.iter().any(|leaf| leaf.format_version < FormatVersion::V5);
            shard.generation_leaf =
                shard.generation_leaf.or_else(|| find_generation_leaf(&leaves, chunk.start.size()));
            shard.has_open_backfill = shard.has_open_backfill.or(has_open_backfill(&leaves));
            shard.chunk_ends.push(end);
            end = LogPrefix::from_frontier(head.shard, &chunk.start);
        }
        shard.chunk_ends.reverse();
        shard.cut = self.verify_cut_leaves(cut, head.shard, frontier.unwrap_or_default())?;
        shard.untrashed_documents = self.list_untrashed_documents(&shard)?;
        Ok(shard)
    }
}

/// Lists the last move of each document.
fn list_concurrent_moves(shards: &[VerifiedShard]) -> Vec<ConcurrentMove> {
    let leaves = shards.iter().flat_map(|it| it.cut.leaves.iter().chain(&it.cut.further_leaves));
    let untrashed = shards.iter().flat_map(|it| &it.untrashed_documents).cloned();
    let moves = untrashed.chain(leaves.filter_map(find_move));
    BTreeMap::from_iter(moves.map(|it| (it.document.clone(), it))).into_values().collect()
}

/// Returns whether a backfill is unfinished after `leaves`, or `None` if none of them begins or ends one.
fn has_open_backfill(leaves: &[Leaf]) -> Option<bool> {
    leaves.iter().rev().filter_map(find_applied_body).find_map(|body| match body {
        WriteBody::Index(write) => match **write {
            IndexWrite::Begin { .. } => Some(true),
            IndexWrite::Complete { scope: IndexScope::All, .. } => Some(false),
            _ => None,
        },
        _ => None,
    })
}
