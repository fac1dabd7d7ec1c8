//! Extends a backup to fresh certified heads.

use std::time::Duration;

use freshledger_audit::RangeReader;
use freshledger_client::{CertifiedHead, Client, Error, ForkEvidence, ForkReport, SavedHeads};
use freshledger_protocol::{Head, ShardMask};

use super::cut::{Cut, get_cut_name};
use super::head_fetcher::StaleShards;
use super::store::{CHUNK_BYTES_TARGET, Chunk, LogPrefix};
use super::{BackupStore, map_in_parallel};
use crate::wait::block_on;
use crate::{ClusterDirectory, ClusterError};

/// The result of [`ClusterDirectory::update_backup`].
#[derive(Debug)]
pub struct BackupSummary {
    /// The heads that the backup now holds.
    pub heads: SavedHeads,
    /// The leaves that the previous backup lacked.
    pub added_leaf_count: u64,
    /// The shards that stay at the previous backup's heads.
    pub stale_shards: StaleShards,
}

impl ClusterDirectory {
    /// Makes `store` hold every write that was acknowledged before the call, except on a shard that
    /// is unavailable, or whose cell has a fence or one of `forked_shards`.
    /// `timeout` limits each request. After an error, `store` still holds its previous backup.
    pub fn update_backup(
        &self,
        store: &BackupStore,
        forked_shards: ShardMask,
        timeout: Duration,
    ) -> Result<BackupSummary, ClusterError> {
        let _lock = self.lock_subdirectory(".")?;
        let previous = store.load_heads(&self.root_key)?;
        self.require_same_location(store, previous.as_ref().map(|it| &it.heads))?;
        store.require_conditional_writes()?;
        let (manifest, previous_heads) =
            (self.load_manifest()?, previous.as_ref().map(|it| &it.heads));
        let trusted = previous_heads.map_or(&[][..], SavedHeads::heads).iter().cloned();
        let client = self.create_client_with_heads(SavedHeads::new(manifest, trusted), timeout)?;
        let mut skipped_shards = StaleShards { fenced: forked_shards, ..StaleShards::NONE };
        // Each repetition skips more shards.
        let (cut, added_leaf_count) = loop {
            let (mut cut, earlier_heads) =
                store.runtime.block_on(Cut::fetch_cut(&client, previous_heads, skipped_shards))?;
            let stale_shards = cut.stale_shards;
            store.record_fenced_shards(stale_shards.fenced)?;
            if let Some(heads) =
                previous_heads.filter(|_| stale_shards.to_mask() != ShardMask::EMPTY)
            {
                // The previous cut has the same name, and may be that of a complete backup.
                if get_cut_name(heads) == get_cut_name(&cut.heads) {
                    return Ok(BackupSummary {
                        heads: cut.heads,
                        added_leaf_count: 0,
                        stale_shards,
                    });
                }
                self.require_current_history(&cut.heads, stale_shards.to_mask())?;
                cut.inherit_stale_shards(store.load_cut(heads.clone(), &self.root_key)?);
            }
            let leaf_counts = map_in_parallel(cut.heads.heads(), |head| {
                let stored = previous_heads.and_then(|it| it.get_head(head.shard));
                match download_shard(&client, store, stored.map(|it| it.head()), head) {
                    Err(ClusterError::Client(Error::Unavailable(_))) if stored.is_some() => {
                        Ok(None)
                    }
                    result => result.map(Some),
                }
            })?;
            if let Some(leaf_count) = leaf_counts.iter().copied().sum() {
                store.bound_start_time(&mut cut, &earlier_heads)?;
                break (cut, leaf_count);
            }
            skipped_shards = stale_shards;
            for (head, _) in
                cut.heads.heads().iter().zip(leaf_counts).filter(|(_, it)| it.is_none())
            {
                skipped_shards.unavailable.insert(head.shard);
            }
        };
        cut.complete_heads.iter().try_for_each(|heads| store.save_complete_heads(heads))?;
        store.save_cut(&cut)?;
        store.save_heads(previous.as_ref(), &cut.heads)?;
        self.record_location(store, &cut.heads)?;
        if cut.stale_shards == StaleShards::NONE {
            store.clear_fenced_shards()?;
        }
        Ok(BackupSummary { heads: cut.heads, added_leaf_count, stale_shards: cut.stale_shards })
    }

    /// Gives the `evidence` of a failed [`Self::update_backup`] to its cell, and waits for the decision.
    pub fn report_fork(
        &self,
        evidence: &ForkEvidence,
        timeout: Duration,
    ) -> Result<ForkReport, ClusterError> {
        let heads = SavedHeads::new(self.load_manifest()?, [])
            .with_newer_manifest(evidence.heads().smaller().manifest())
            .with_newer_manifest(evidence.heads().larger().manifest());
        let client = self.create_client_with_heads(heads, timeout)?;
        Ok(block_on(async || client.report_fork(evidence).await)?)
    }
}

/// Stores the leaves from `stored` to `target`, and returns their number.
fn download_shard(
    client: &Client,
    store: &BackupStore,
    stored: Option<&Head>,
    target: &CertifiedHead,
) -> Result<u64, ClusterError> {
    let (mut chunk, mut chunk_bytes) = (Chunk::default(), 0);
    if let Some(stored) = stored.filter(|head| head.size > 0) {
        chunk.start = store.load_chunk(LogPrefix::from_head(stored))?.compute_end();
    }
    let start_size = chunk.start.size();
    if let Some(end) = find_resumable_end(client, store, start_size, target)? {
        chunk.start = store.load_chunk(end)?.compute_end();
    }
    let mut reader = RangeReader::new(client);
    reader.add_range(target.shard, chunk.start.size()..target.size);
    while let Some((shard, leaves)) = store.runtime.block_on(reader.read_page())? {
        for leaf in leaves {
            chunk_bytes += leaf.bytes.len();
            chunk.leaves.push(leaf.bytes);
            if chunk_bytes >= CHUNK_BYTES_TARGET || leaf.index + 1 == target.size {
                chunk = Chunk { start: store.save_chunk(shard, &chunk)?, leaves: Vec::new() };
                if chunk_bytes >= CHUNK_BYTES_TARGET {
                    store.save_progress(LogPrefix::from_frontier(shard, &chunk.start))?;
                }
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

/// Returns the end of an interrupted run's chunks, if they lead from `start_size` to a prefix of `target`.
fn find_resumable_end(
    client: &Client,
    store: &BackupStore,
    start_size: u64,
    target: &CertifiedHead,
) -> Result<Option<LogPrefix>, ClusterError> {
    if start_size == target.size {
        return Ok(None);
    }
    let progress = store.load_progress(target.shard)?;
    let Some(end) = progress.filter(|end| (start_size + 1..=target.size).contains(&end.size))
    else {
        return Ok(None);
    };
    if store.runtime.block_on(client.fetch_log_root(target, end.size))? != end.root {
        return Ok(None);
    }
    let mut start = end;
    while start.size > start_size {
        match store.load_chunk(start) {
            Err(ClusterError::InvalidBackup { .. }) => return Ok(None),
            chunk => start = LogPrefix::from_frontier(target.shard, &chunk?.start),
        }
    }
    Ok((start.size == start_size).then_some(end))
}
