//! A recovery's requests to the cells that it does not recover.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshledger_client::{Client, Error};
use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{
    CredentialId, Head, IndexWrite, ObjectStatus, ShardId, ShardMask, WriteBody,
};
use futures_util::future::{join_all, try_join_all};
use futures_util::stream::{FuturesUnordered, StreamExt};

use super::RecoveryPlan;
use crate::revocations::{read_revocations, repeat_revocations};
use crate::survey::Survey;
use crate::wait::block_on;
use crate::{ClusterDirectory, ClusterError};

/// The time in which a cell that has a quorum must answer each request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// The timeout of each request for a cell's shortest log, after which all of its logs are read at once.
const SHORTEST_LOG_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct OtherCells {
    pub(super) heads: BTreeMap<ShardId, Head>,
    /// Includes those of the directory.
    pub(super) revocations: BTreeSet<CredentialId>,
    /// The cells that may have further revocations.
    pub(super) silent_cells: Vec<usize>,
}

impl ClusterDirectory {
    pub(super) fn read_other_cells(
        &self,
        running: &Survey,
        cell_indexes: impl Iterator<Item = usize>,
    ) -> Result<OtherCells, ClusterError> {
        let client = self.create_admin_client(&running.manifest, REQUEST_TIMEOUT)?;
        let first_client = self.create_admin_client(&running.manifest, SHORTEST_LOG_TIMEOUT)?;
        let issued = Vec::from_iter(self.list_credentials()?.iter().map(|it| it.id));
        let read_cell = async |index: usize| {
            let mut cell = OtherCells::default();
            let is_read = match running.manifest.cells.get(index) {
                Some(it) if running.is_serving(index) => {
                    cell.read_shards(&client, it.shards, &issued).await?;
                    cell.read_shortest_log(&first_client).await?
                        || cell.read_any_log(&client).await?
                }
                _ => false,
            };
            cell.silent_cells.extend((!is_read).then_some(index));
            Ok::<_, Error>(cell)
        };
        let cell_indexes = Vec::from_iter(cell_indexes);
        let cells = block_on(async || try_join_all(cell_indexes.into_iter().map(read_cell)).await)?;
        let revocations = BTreeSet::from_iter(self.list_revocations()?);
        let mut all = OtherCells { revocations, ..OtherCells::default() };
        for cell in cells {
            all.heads.extend(cell.heads);
            all.revocations.extend(cell.revocations);
            all.silent_cells.extend(cell.silent_cells);
        }
        Ok(all)
    }

    /// Revokes the credentials of `plan` on the serving cells, whose moved shards may share a rollback.
    pub(super) fn revoke_on_other_cells(&self, plan: &RecoveryPlan) -> Result<(), ClusterError> {
        let client = self.create_admin_client(&plan.disks.manifest, REQUEST_TIMEOUT)?;
        let credentials = plan.revocations.iter().copied();
        Ok(block_on(async || repeat_revocations(&client, plan.serving_shards, credentials).await)?)
    }

    /// Makes the indexes of the serving cells incomplete, before any recovered shard serves. They may have
    /// pruned the record of an edge whose removal is lost, and a denial would rest on its absence.
    pub(super) fn invalidate_other_indexes(&self, plan: &RecoveryPlan) -> Result<(), ClusterError> {
        if !plan.manifest.is_chained {
            return Ok(());
        }
        let (client, id) =
            (self.create_admin_client(&plan.disks.manifest, REQUEST_TIMEOUT)?, rand::random());
        let writes = plan.serving_shards.iter().map(|shard| IndexWrite::Begin { shard, id });
        let writes = writes.map(|write| client.write(WriteBody::from(write)));
        Ok(block_on(async || try_join_all(writes).await).map(drop)?)
    }
}

impl OtherCells {
    /// Reads the heads of the `shards` of one cell. An unfinished revocation may be on any shard, so this
    /// also reads the status of each `issued` credential on all.
    async fn read_shards(
        &mut self,
        client: &Client,
        shards: ShardMask,
        issued: &[CredentialId],
    ) -> Result<(), Error> {
        let statuses = issued.iter().map(|it| client.get_credential_statuses_on(*it, shards));
        for (credential, statuses) in issued.iter().zip(join_all(statuses).await) {
            let statuses = statuses.into_iter().collect::<Result<Vec<_>, _>>()?;
            self.revocations
                .extend(statuses.contains(&ObjectStatus::Deleted).then_some(*credential));
        }
        let heads = try_join_all(shards.iter().map(|it| client.fetch_head(it))).await?;
        self.heads.extend(heads.iter().map(|head| (head.shard, **head)));
        Ok(())
    }

    /// Reads the revocations in the shortest log, and returns whether it was readable.
    async fn read_shortest_log(&mut self, client: &Client) -> Result<bool, Error> {
        let Some(head) = self.heads.values().min_by_key(|it| it.size) else { return Ok(false) };
        read_log(client, head.shard, &mut self.revocations).await
    }

    /// Reads all logs at once until one is complete, so that the timeouts of unreadable ones overlap.
    /// Returns whether one was readable.
    async fn read_any_log(&mut self, client: &Client) -> Result<bool, Error> {
        let mut reads = FuturesUnordered::from_iter(self.heads.keys().map(async |shard| {
            let mut revocations = BTreeSet::new();
            (read_log(client, *shard, &mut revocations).await, revocations)
        }));
        while let Some((result, revocations)) = reads.next().await {
            self.revocations.extend(revocations);
            if result? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Adds the credentials that the log of `shard` revokes to `revocations`, and returns whether it was readable.
async fn read_log(
    client: &Client,
    shard: ShardId,
    revocations: &mut BTreeSet<CredentialId>,
) -> Result<bool, Error> {
    let result = async {
        let size = client.fetch_head(shard).await?.size;
        read_revocations(client, shard, 0..size, revocations).await
    };
    match result.await {
        // The archive may have lost a segment of this shard.
        Err(Error::Unavailable(_)) => Ok(false),
        result => result.map(|()| true),
    }
}

impl Survey {
    /// Lists the cells that have no quorum, or are fenced.
    pub(super) fn list_silent_cells(&self) -> BTreeSet<usize> {
        (0..self.manifest.cells.len()).filter(|it| !self.is_serving(*it)).collect()
    }

    /// Returns whether three members of the cell at `cell_index` sign, and have no fence.
    fn is_serving(&self, cell_index: usize) -> bool {
        let voters = self.list_voters(cell_index);
        voters.filter(|it| it.is_signing() && it.details.fenced_shards.is_empty()).count() >= QUORUM
    }
}
