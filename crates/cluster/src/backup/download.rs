//! Extends a backup to fresh certified heads.

use std::time::Duration;

use freshledger_audit::RangeReader;
use freshledger_client::{Client, SavedHeads};
use freshledger_protocol::{Head, ShardMask};

use super::cut::Cut;
use super::store::{CHUNK_BYTES_TARGET, Chunk, LogPrefix};
use super::{BackupStore, map_in_parallel};
use crate::{ClusterDirectory, ClusterError};

/// The result of [`ClusterDirectory::update_backup`].
#[derive(Debug)]
pub struct BackupSummary {
    /// The heads that the backup now holds.
    pub heads: SavedHeads,
    /// The leaves that the previous backup lacked.
    pub added_leaf_count: u64,
    /// The shards that stay at the previous backup's heads, because they are fenced.
    pub fenced_shards: ShardMask,
}

impl ClusterDirectory {
    /// Makes `store` hold every write that was acknowledged before the call, except on a fenced shard.
    /// `timeout` limits each request. After an error, `store` still holds its previous backup.
    pub fn update_backup(
        &self,
        store: &BackupStore,
        timeout: Duration,
    ) -> Result<BackupSummary, ClusterError> {
        let _lock = self.lock_subdirectory(".")?;
        let previous = store.load_heads(&self.root_key)?;
        self.require_same_location(store, previous.as_ref().map(|it| &it.heads))?;
        store.require_conditional_writes()?;
        let client = self.create_admin_client(&self.load_manifest()?, timeout)?;
        let cut = store.runtime.block_on(async {
            let earlier = match &previous {
                Some(previous) => client.fetch_unfenced_heads_since(&previous.heads).await?.0,
                None => client.fetch_heads().await?,
            };
            Cut::fetch_cut(&client, &earlier).await
        })?;
        let leaf_counts = map_in_parallel(cut.heads.heads(), |head| {
            let stored = previous.as_ref().and_then(|it| it.heads.get_head(head.shard));
            download_shard(&client, store, stored.map(|it| it.head()), head)
        })?;
        store.save_cut(&cut)?;
        store.save_heads(previous.as_ref(), &cut.heads)?;
        self.record_location(store, &cut.heads)?;
        let Cut { heads, fenced_shards, .. } = cut;
        Ok(BackupSummary { heads, added_leaf_count: leaf_counts.iter().sum(), fenced_shards })
    }
}

/// Stores the leaves from `stored` to `target`, and returns their number.
fn download_shard(
    client: &Client,
    store: &BackupStore,
    stored: Option<&Head>,
    target: &Head,
) -> Result<u64, ClusterError> {
    let (mut chunk, mut chunk_bytes) = (Chunk::default(), 0);
    if let Some(stored) = stored.filter(|head| head.size > 0) {
        chunk.start = store.load_chunk(LogPrefix::from_head(stored))?.compute_end();
    }
    let start_size = chunk.start.size();
    let mut reader = RangeReader::new(client);
    reader.add_range(target.shard, start_size..target.size);
    while let Some((shard, leaves)) = store.runtime.block_on(reader.read_page())? {
        for leaf in leaves {
            chunk_bytes += leaf.bytes.len();
            chunk.leaves.push(leaf.bytes);
            if chunk_bytes >= CHUNK_BYTES_TARGET || leaf.index + 1 == target.size {
                chunk = Chunk { start: store.save_chunk(shard, &chunk)?, leaves: Vec::new() };
                chunk_bytes = 0;
            }
        }
    }
    let expected = LogPrefix::from_head(target);
    if LogPrefix::from_frontier(target.shard, &chunk.start) != expected {
        return Err(store.build_chunk_error(expected, "the leaves do not give the certified root"));
    }
    Ok(target.size - start_size)
}
