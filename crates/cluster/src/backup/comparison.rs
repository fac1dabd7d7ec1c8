//! Finds the writes that a restore discards, although a cell still holds them.
//!
//! The nodes are stopped during a restore. So its preview saves their heads in the cluster directory,
//! and the restore compares those with the backup.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use freshledger_client::{CertifiedHead, Client, Error, Unavailable};
use freshledger_proof::Hash;
use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{Cell, CredentialId, Member, ShardId, ShardMask, encode};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};

use super::VerifiedBackup;
use crate::error::WithPath;
use crate::files::{is_present, read_toml, write_toml};
use crate::revocations::read_revocations;
use crate::stopped_nodes::list_refusing_nodes;
use crate::wait::block_on;
use crate::{ClusterDirectory, ClusterError};

pub(super) const OBSERVED_HEADS_FILE: &str = "restore-preview.toml";
/// Holds the heads of the last restored backup that had rolled-back shards, and those shards.
const RESTORED_FENCES_FILE: &str = "restored-fences.toml";

#[derive(Serialize, Deserialize)]
struct RestoredFences {
    log_roots: Vec<Hash>,
    shards: Vec<u8>,
}

/// The last head of each shard that a preview has fetched.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ObservedHeads {
    /// The shards that a preview found fenced, and that have certified no head to a later one.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    fenced_shards: BTreeSet<u8>,
    heads: Vec<ObservedHead>,
}

impl ObservedHeads {
    /// Returns the shards that a preview found fenced.
    pub fn get_fenced_shards(&self) -> ShardMask {
        let is_fenced = |shard: &ShardId| self.fenced_shards.contains(&shard.0);
        ShardMask(u64::MAX).iter().filter(is_fenced).collect()
    }
}

#[derive(Debug, Serialize, Deserialize)]
struct ObservedHead {
    shard: u8,
    time_ms: u64,
    size: u64,
    log_root: Hash,
}

/// How the log of a shard in the cluster relates to a backup.
#[derive(Debug, Clone, Copy)]
pub struct ShardComparison {
    /// The shard.
    pub shard: ShardId,
    /// The Unix time before its head was fetched.
    pub time_ms: u64,
    /// The number of its leaves at that time.
    pub size: u64,
    /// Whether the backup holds all of them. Otherwise the shard has later writes or another history.
    pub is_in_backup: bool,
}

impl ClusterDirectory {
    /// Reads what [`Self::save_observed_heads`] has saved since the last restore.
    pub fn load_observed_heads(&self) -> Result<ObservedHeads, ClusterError> {
        let path = self.path.join(OBSERVED_HEADS_FILE);
        if is_present(&path)? { read_toml(&path) } else { Ok(ObservedHeads::default()) }
    }

    /// Saves `observed` for the restore.
    pub fn save_observed_heads(&self, observed: &ObservedHeads) -> Result<(), ClusterError> {
        write_toml(&self.path.join(OBSERVED_HEADS_FILE), observed)
    }

    /// Records the rolled-back shards of `backup`, since the findings of a preview end with its restore.
    pub(super) fn save_restored_fences(&self, backup: &VerifiedBackup) -> Result<(), ClusterError> {
        let shards = Vec::from_iter(backup.get_rolled_back_shards().iter().map(|shard| shard.0));
        if shards.is_empty() {
            return Ok(());
        }
        let fences = RestoredFences { log_roots: backup.list_log_roots(), shards };
        write_toml(&self.path.join(RESTORED_FENCES_FILE), &fences)
    }

    /// Returns the shards that an earlier restore of `backup` has reported as rolled back.
    pub fn load_restored_fences(&self, backup: &VerifiedBackup) -> Result<ShardMask, ClusterError> {
        let path = self.path.join(RESTORED_FENCES_FILE);
        let fences: Option<RestoredFences> =
            is_present(&path)?.then(|| read_toml(&path)).transpose()?;
        let shards = fences
            .filter(|it| it.log_roots == backup.list_log_roots())
            .map(|it| it.shards)
            .unwrap_or_default();
        Ok(backup
            .heads
            .manifest()
            .shards()
            .iter()
            .filter(|shard| shards.contains(&shard.0))
            .collect())
    }

    /// Returns the shards whose fence or rollback this directory knows from a recovery since `backup`, or
    /// from the marker of a member of its manifest or that of `backup`. This needs no running node.
    pub fn load_node_fences(&self, backup: &VerifiedBackup) -> Result<ShardMask, ClusterError> {
        let (manifest, losses) = (self.load_manifest()?, self.load_losses()?);
        let heads = backup.heads.heads().iter().filter(|head| losses.may_be_rolled_back(head));
        let cells = manifest.cells.iter().chain(&backup.heads.manifest().cells);
        Ok(self.load_fence_markers(cells)? | ShardMask::from_iter(heads.map(|head| head.shard)))
    }

    /// Returns the shards of each of `cells` that has a member whose `node-ID.fenced` is in its directory here.
    pub(crate) fn load_fence_markers<'a>(
        &self,
        cells: impl Iterator<Item = &'a Cell>,
    ) -> Result<ShardMask, ClusterError> {
        let mut shards = ShardMask::EMPTY;
        for cell in cells {
            for Member { id, public_key, .. } in &cell.members {
                let path = self.node_directory(id.to_host()).join(format!("node-{id}.fenced"));
                if is_present(&path)? && fs::read(&path).with_path(&path)? == encode(public_key) {
                    shards = shards | cell.shards;
                }
            }
        }
        Ok(shards)
    }

    /// Replaces the head in `observed` of each shard that certifies one within `timeout`. Of the
    /// other shards, only heads that `backup` lacks stay, since the rest may hide later writes.
    /// It adds the credentials that those later writes revoke to `revocations`, also before an error.
    ///
    /// The client trusts no head of `backup`, so it finds no fork, and fences nothing.
    pub fn update_observed_heads(
        &self,
        observed: &mut ObservedHeads,
        revocations: &mut BTreeSet<CredentialId>,
        backup: &VerifiedBackup,
        timeout: Duration,
    ) -> Result<(), ClusterError> {
        let mut comparisons = backup.compare_heads(observed)?.into_iter();
        observed.heads.retain(|_| comparisons.next().is_some_and(|it| !it.is_in_backup));
        let manifest = self.select_newest_manifest(Some(backup.heads.manifest()))?;
        let refusing_nodes = list_refusing_nodes(&self.list_nodes(&manifest)?);
        let may_answer = |cell: &&Cell| {
            cell.members.iter().filter(|it| !refusing_nodes.contains(&it.id)).count() >= QUORUM
        };
        let cells = manifest.cells.iter().filter(may_answer);
        let shards = Vec::from_iter(cells.flat_map(|cell| cell.shards.iter()));
        let client = self.create_admin_client(&manifest, timeout)?;
        client.disable_fork_reports();
        let time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        // The client's connections end with their runtime.
        let (results, read_result) = block_on(async || {
            let results = join_all(shards.iter().map(|it| client.fetch_head(*it))).await;
            let heads = Vec::from_iter(results.iter().flatten().cloned());
            (results, backup.read_later_revocations(&client, &heads, revocations).await)
        });
        for (shard, result) in shards.iter().zip(&results) {
            match result {
                Ok(_) => _ = observed.fenced_shards.remove(&shard.0),
                Err(Error::Unavailable(Unavailable::Fenced(_))) => {
                    observed.fenced_shards.insert(shard.0);
                }
                Err(_) => {}
            }
        }
        let fresh = results.into_iter().flatten().map(|head| ObservedHead {
            shard: head.shard.0,
            time_ms: time.as_millis() as u64,
            size: head.size,
            log_root: head.log_root,
        });
        let heads = observed.heads.drain(..).chain(fresh).map(|head| (head.shard, head));
        observed.heads = BTreeMap::from_iter(heads).into_values().collect();
        read_result
    }
}

impl VerifiedBackup<'_> {
    /// Adds the credentials that `heads` revoke beyond this backup to `revocations`.
    async fn read_later_revocations(
        &self,
        client: &Client,
        heads: &[CertifiedHead],
        revocations: &mut BTreeSet<CredentialId>,
    ) -> Result<(), ClusterError> {
        let mut first_error = Ok(());
        for head in heads {
            let result = async {
                let stored = self.heads.get_head(head.shard).filter(|it| it.size <= head.size);
                let mut start_index = 0;
                if let Some(stored) = stored.filter(|it| it.size > 0)
                    && client.fetch_log_root(head, stored.size).await? == stored.log_root
                {
                    start_index = stored.size;
                }
                read_revocations(client, head.shard, start_index..head.size, revocations).await
            };
            first_error = first_error.and(result.await);
        }
        Ok(first_error?)
    }

    fn list_log_roots(&self) -> Vec<Hash> {
        self.heads.heads().iter().map(|head| head.log_root).collect()
    }

    /// Compares each of the `observed` heads with the backup.
    pub fn compare_heads(
        &self,
        observed: &ObservedHeads,
    ) -> Result<Vec<ShardComparison>, ClusterError> {
        let compare_head = |&ObservedHead { shard, time_ms, size, log_root }: &ObservedHead| {
            let shard = ShardId(shard);
            let is_in_backup = self.compute_log_root(shard, size)? == Some(log_root);
            Ok(ShardComparison { shard, time_ms, size, is_in_backup })
        };
        observed.heads.iter().map(compare_head).collect()
    }
}
