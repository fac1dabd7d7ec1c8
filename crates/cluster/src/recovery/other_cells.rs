//! A recovery's requests to the cells that it does not recover.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshledger_client::{Client, Error};
use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{
    CredentialId, Head, IndexWrite, ObjectStatus, ShardId, ShardMask, WriteBody,
};
use futures_util::future::{join_all, try_join_all};

use super::RecoveryPlan;
use crate::revocations::read_revocations;
use crate::survey::Survey;
use crate::wait::block_on;
use crate::{ClusterDirectory, ClusterError};

/// The time in which a cell that has a quorum must answer each request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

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
        let issued = Vec::from_iter(self.list_credentials()?.iter().map(|it| it.id));
        let read_cell = async |index: usize| {
            let mut cell = OtherCells::default();
            let is_read = match running.manifest.cells.get(index) {
                Some(it) if running.is_serving(index) => {
                    cell.read_shards(&client, it.shards, &issued).await?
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
    /// Reads the `shards` of one cell, and returns whether one of their logs was readable. An unfinished
    /// revocation may be on any shard, so this also reads the status of each `issued` credential on all.
    async fn read_shards(
        &mut self,
        client: &Client,
        shards: ShardMask,
        issued: &[CredentialId],
    ) -> Result<bool, Error> {
        let statuses = issued.iter().map(|it| client.get_credential_statuses_on(*it, shards));
        for (credential, statuses) in issued.iter().zip(join_all(statuses).await) {
            let statuses = statuses.into_iter().collect::<Result<Vec<_>, _>>()?;
            self.revocations
                .extend(statuses.contains(&ObjectStatus::Deleted).then_some(*credential));
        }
        let mut heads = try_join_all(shards.iter().map(|it| client.fetch_head(it))).await?;
        self.heads.extend(heads.iter().map(|head| (head.shard, **head)));
        heads.sort_by_key(|head| head.size);
        for head in heads {
            match read_revocations(client, head.shard, 0..head.size, &mut self.revocations).await {
                // The archive may have lost a segment of this shard.
                Err(Error::Unavailable(_)) => {}
                result => return result.map(|()| true),
            }
        }
        Ok(false)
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
