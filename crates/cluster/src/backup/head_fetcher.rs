//! Fetches the heads of a backup. A shard that certifies none keeps that of the previous backup.

use freshledger_client::{Client, Error, SavedHeads, Unavailable};
use freshledger_protocol::{Manifest, ShardMask};
use futures_util::future::join_all;

/// The shards that have the head of an earlier backup. A backup with any is *partial*.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct StaleShards {
    /// The shards of each cell that has a fence, or whose rollback the run has proven.
    pub fenced: ShardMask,
    /// The shards that did not return a head, or their new leaves, before the timeout.
    pub unavailable: ShardMask,
}

impl StaleShards {
    pub(super) const NONE: Self = Self { fenced: ShardMask::EMPTY, unavailable: ShardMask::EMPTY };

    /// Returns the shards of both kinds.
    pub fn to_mask(self) -> ShardMask {
        self.fenced | self.unavailable
    }

    /// All shards of a cell share its disks, but a node of release 0.2.0 fences only the reported one.
    pub(super) fn extend_fences_to_cells(&mut self, manifest: &Manifest) {
        for cell in &manifest.cells {
            if cell.shards & self.fenced != ShardMask::EMPTY {
                self.fenced = self.fenced | cell.shards;
            }
        }
        self.unavailable = self.unavailable - self.fenced;
    }
}

pub(super) struct HeadFetcher<'a> {
    /// It trusts `previous`, so each head that it returns is proven to extend those.
    client: &'a Client,
    previous: Option<&'a SavedHeads>,
    /// These are not asked again, so a run waits for them only once.
    pub(super) stale_shards: StaleShards,
}

impl<'a> HeadFetcher<'a> {
    pub(super) fn new(
        client: &'a Client,
        previous: Option<&'a SavedHeads>,
        skipped_shards: StaleShards,
    ) -> Self {
        let mut stale_shards = StaleShards::NONE;
        if previous.is_some() {
            stale_shards = skipped_shards;
            stale_shards.extend_fences_to_cells(&client.manifest());
        }
        Self { client, previous, stale_shards }
    }

    /// Returns a head of every shard, which is fresh unless the shard is in `stale_shards`. Fails if
    /// all of them are unavailable.
    pub(super) async fn fetch_heads(&mut self) -> Result<SavedHeads, Error> {
        let Some(previous) = self.previous else { return self.client.fetch_heads().await };
        let (all_shards, stale_mask) = (previous.manifest().shards(), self.stale_shards.to_mask());
        let shards = Vec::from_iter(all_shards.iter().filter(|it| !stale_mask.contains(*it)));
        let results = join_all(shards.iter().map(|shard| self.client.fetch_head(*shard))).await;
        let (mut heads, mut failure) = (previous.heads().to_vec(), None);
        for (shard, result) in shards.into_iter().zip(results) {
            match result {
                Ok(head) => heads[shard.index()] = head,
                Err(Error::Unavailable(cause)) => {
                    match cause {
                        Unavailable::Fenced(_) => self.stale_shards.fenced.insert(shard),
                        _ => self.stale_shards.unavailable.insert(shard),
                    }
                    if self.stale_shards.unavailable == all_shards {
                        return Err(cause.into());
                    }
                }
                Err(error @ Error::Fork(_)) => return Err(error),
                Err(error) => failure = Some(error),
            }
        }
        self.stale_shards.extend_fences_to_cells(&self.client.manifest());
        for shard in self.stale_shards.fenced.iter() {
            heads[shard.index()] = previous.heads()[shard.index()].clone();
        }
        failure.map_or_else(|| Ok(SavedHeads::new(self.client.manifest(), heads)), Err)
    }
}
