//! The writes to the [account filter](freshledger_protocol::account_filter): the marks, permits and notices
//! that precede a deletion or a suspension, and the activation. Each step begins after the previous one
//! has succeeded on every shard.

use std::collections::BTreeMap;

use freshledger_protocol::account_filter::{
    CHANGE_FINGERPRINTS_MAX, FilterChange, FilterStage, Fingerprint, SuspensionNotice,
};
use freshledger_protocol::limits::{SHARD_LIST_ENTRIES_MAX, WRITE_CHANGES_MAX};
use freshledger_protocol::schedule::Class;
use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{
    CredentialRole, FormatVersion, ObjectKey, Read, ShardId, ShardMask, WriteBody,
};
use freshledger_verifier::{BrokenVariant, PendingWrite, ProvenRead};
use futures_util::future::{BoxFuture, join_all, try_join, try_join_all};
use serde::Serialize;

use super::unwrap_single;
use super::write_pipeline::{IndexedResult, WritePipeline};
use crate::job::ShardResults;
use crate::{Client, Error, Receipt, Unavailable};

/// The result of [`Client::activate_account_filter`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct FilterActivation {
    /// The accounts that the call has marked on every shard: those deleted or ever suspended.
    pub deleted_account_count: u64,
}

/// What the writes of an account need before they are sent.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Dependency {
    None,
    /// The stage in the cell with this index, and all cells only if that requires permits.
    FilterStage(usize),
    AllCells,
}

impl<'a> WritePipeline<'a> {
    /// Performs `writes`, each of which changes an account, in groups that need the same cells. The
    /// writes of one account are in one group, which keeps their order.
    pub(super) async fn change_accounts(
        self,
        writes: Vec<(ShardId, PendingWrite)>,
    ) -> Vec<IndexedResult> {
        let mut dependencies = BTreeMap::new();
        for (shard, write) in &writes {
            let dependency = match write.body() {
                WriteBody::SuspendAccount(_) => Dependency::AllCells,
                WriteBody::DeleteAccount(_) => {
                    Dependency::FilterStage(self.context.state.get_cell_index(*shard))
                }
                _ => Dependency::None,
            };
            let known = dependencies.entry(write.body().compute_object_key()).or_insert(dependency);
            *known = dependency.max(*known);
        }
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (shard, write) in writes {
            let dependency = dependencies[&write.body().compute_object_key()];
            groups.entry(dependency).or_default().push((shard, write));
        }
        join_all(groups.into_values().map(|group| self.change_account_group(group))).await.concat()
    }

    /// If a mark, a permit or a notice fails, all `writes` fail without an effect. A resumption needs
    /// neither, and leaves the marks.
    async fn change_account_group(
        self,
        writes: Vec<(ShardId, PendingWrite)>,
    ) -> Vec<IndexedResult> {
        let accounts = list_disabled_accounts(writes.iter().map(|(_, write)| write));
        let notices = writes.iter().filter_map(|(_, it)| SuspensionNotice::for_write(it.body()));
        let announcements = FilterChange::list_announcements(notices);
        if !accounts.is_empty()
            && let Err(error) = self.prepare_shards(&accounts, &announcements).await
        {
            return writes.iter().map(|(_, write)| (write.index(), Err(error.clone()))).collect();
        }
        self.write_to_shards(writes).await
    }

    /// Obtains any permits for `accounts`, and meanwhile stores `announcements` on every shard.
    async fn prepare_shards(
        self,
        accounts: &[ObjectKey],
        announcements: &[FilterChange],
    ) -> Result<(), Error> {
        let stage = self.read_highest_stage(accounts).await?;
        let obtain_permits = async {
            match stage >= FilterStage::Required {
                true => self.obtain_permits(accounts, stage).await,
                false => Ok(()),
            }
        };
        let (_, receipts) =
            try_join(obtain_permits, self.change_all_filters(announcements)).await?;
        // A shard below format version 3 ignores a notice. A complete filter proves that there is none,
        // but only for the notices that are sent after it was read. A reset also sets `Required`.
        if stage < FilterStage::Complete {
            try_join_all(receipts.into_iter().map(|receipt| self.require_version_3(receipt)))
                .await?;
        }
        Ok(())
    }

    async fn require_version_3(self, receipt: Receipt) -> Result<(), Error> {
        match self.context.with_class(Class::Read).read_format_version(receipt).await? {
            Some(version) if version >= FormatVersion::V3 => Ok(()),
            _ => Err(Unavailable::OutdatedCell(receipt.shard).into()),
        }
    }

    /// A shard may have begun to require permits after [`Self::change_accounts`] read its stage. So if
    /// `results` lack the leaf of a deletion in `chunk`, this returns a task that obtains any permits
    /// and then sends the same request again.
    pub(super) fn retry_unlogged_deletions(
        self,
        chunk: &[PendingWrite],
        results: &ShardResults,
        build_request: impl FnOnce() -> ShardRequest,
    ) -> Option<BoxFuture<'a, Result<Option<ShardResults>, Error>>> {
        let unlogged = chunk.iter().zip(&results.writes).filter(|(_, receipt)| receipt.is_none());
        let accounts = list_disabled_accounts(unlogged.map(|(write, _)| write));
        let request = (!accounts.is_empty()).then(build_request)?;
        Some(Box::pin(async move {
            let retry = async {
                let stage = self.read_highest_stage(&accounts).await?;
                if stage < FilterStage::Required {
                    return Ok(None);
                }
                self.obtain_permits(&accounts, stage).await?;
                let results = self.context.certify_writes([request], self.build_send_check(None));
                unwrap_single(results.await).map(Some)
            };
            retry.await.map_err(|error| Error::OutcomeUnknown(Box::new(extract_cause(error))))
        }))
    }

    /// Returns the highest stage of a shard of `accounts`.
    async fn read_highest_stage(self, accounts: &[ObjectKey]) -> Result<FilterStage, Error> {
        let shard_count = self.context.state.shard_count;
        let shards = ShardMask::from_iter(accounts.iter().map(|it| it.compute_shard(shard_count)));
        let stages = self.read_stages(shards.iter()).await?;
        Ok(stages.into_iter().max().unwrap_or_default())
    }

    /// Obtains the permits to delete or suspend `accounts`, once one of their shards requires them.
    async fn obtain_permits(self, accounts: &[ObjectKey], stage: FilterStage) -> Result<(), Error> {
        let (state, mut permits) = (self.context.state, BTreeMap::<_, Vec<_>>::new());
        for account in accounts {
            let shard = account.compute_shard(state.shard_count);
            permits.entry(shard).or_default().push(FilterChange::Permit(account.digest));
        }
        if !BrokenVariant::PermitWithoutMarks.is_enabled() {
            self.mark_accounts(accounts).await?;
        }
        try_join_all(permits.iter().map(|(shard, changes)| self.change_filter(*shard, changes)))
            .await?;
        // After a reset, a shard may have ignored the marks. If it ignores these too, the permits
        // precede the activation, which voids them.
        if stage < FilterStage::Complete && !BrokenVariant::PermitWithoutMarks.is_enabled() {
            self.mark_accounts(accounts).await?;
        }
        Ok(())
    }

    fn list_shards(self) -> impl Iterator<Item = ShardId> {
        (0..self.context.state.shard_count).map(ShardId)
    }

    async fn read_stages(
        self,
        shards: impl Iterator<Item = ShardId>,
    ) -> Result<Vec<FilterStage>, Error> {
        let reads = Vec::from_iter(shards.map(|shard| {
            let object = ObjectKey::for_first_account(shard);
            Read::Mark { object, fingerprint: Fingerprint::for_account(&object) }
        }));
        let results = self.context.with_class(Class::Read).read_many(&reads).await;
        let get_stage = |read: ProvenRead| read.filter_stage().unwrap_or_default();
        results.into_iter().map(|result| result.map(get_stage)).collect()
    }

    async fn mark_accounts(self, accounts: &[ObjectKey]) -> Result<(), Error> {
        let mut marks = Vec::from_iter(accounts.iter().map(Fingerprint::for_account));
        marks.sort_unstable();
        let chunks = marks.chunks(CHANGE_FINGERPRINTS_MAX);
        self.change_all_filters(&Vec::from_iter(
            chunks.map(|chunk| FilterChange::Mark(chunk.to_vec())),
        ))
        .await
        .map(drop)
    }

    async fn change_all_filters(self, changes: &[FilterChange]) -> Result<Vec<Receipt>, Error> {
        if changes.is_empty() {
            return Ok(Vec::new());
        }
        let writes = self.list_shards().map(|shard| self.change_filter(shard, changes));
        Ok(try_join_all(writes).await?.concat())
    }

    /// No change to a filter alters an answer, so an unknown outcome is reported as its cause.
    async fn change_filter(
        self,
        shard: ShardId,
        changes: &[FilterChange],
    ) -> Result<Vec<Receipt>, Error> {
        let writes = changes.chunks(WRITE_CHANGES_MAX).map(|chunk| {
            let body = FilterChange::build_write(shard, self.context.state.shard_count, chunk);
            PendingWrite::new(0, body.into())
        });
        let results = self.write_to_shard(shard, writes.collect()).await;
        results.into_iter().map(|(_, result)| result.map_err(extract_cause)).collect()
    }

    async fn raise_stage(self, stage: FilterStage) -> Result<(), Error> {
        self.change_all_filters(&[FilterChange::Raise(stage)]).await?;
        let stages = self.read_stages(self.list_shards()).await?;
        match self.list_shards().zip(stages).find(|(_, actual)| *actual < stage) {
            Some((shard, _)) => Err(Unavailable::OutdatedCell(shard).into()),
            None => Ok(()),
        }
    }
}

fn list_disabled_accounts<'a>(writes: impl Iterator<Item = &'a PendingWrite>) -> Vec<ObjectKey> {
    writes
        .filter_map(|write| write.body().find_disabled_account())
        .map(ObjectKey::for_account)
        .collect()
}

fn extract_cause(error: Error) -> Error {
    if let Error::OutcomeUnknown(cause) = error { *cause } else { error }
}

impl Client {
    /// Lets checks prove at a document's own head that an account is not deleted. Needs an admin.
    ///
    /// From then on a deletion needs every cell, and those of older clients are refused. It cannot be
    /// undone. Other calls may run meanwhile. Each of its steps has the client's timeout. After an
    /// error, call it again.
    pub async fn activate_account_filter(&self) -> Result<FilterActivation, Error> {
        let begin_step = || WritePipeline::new(self);
        begin_step().context.state.check_role(CredentialRole::Admin)?;
        begin_step().raise_stage(FilterStage::Marking).await?;
        let is_copy_early = BrokenVariant::CopyBeforeRequired.is_enabled();
        if !is_copy_early {
            begin_step().raise_stage(FilterStage::Required).await?;
        }
        let deleted_account_count = self.mark_deleted_accounts().await?;
        if is_copy_early {
            begin_step().raise_stage(FilterStage::Required).await?;
        }
        begin_step().raise_stage(FilterStage::Complete).await?;
        Ok(FilterActivation { deleted_account_count })
    }

    /// Marks every account that was ever deleted or suspended on every shard, and returns their number.
    async fn mark_deleted_accounts(&self) -> Result<u64, Error> {
        let (limit, mut total_count) = (SHARD_LIST_ENTRIES_MAX as u32, 0);
        let mut accounts = Vec::new();
        for shard in self.manifest().shards().iter() {
            let mut start = Some(ObjectKey::for_first_account(shard));
            while let Some(object) = start {
                let page = self.read(Read::Accounts { object, limit }).await?;
                start = page.find_next_account();
                accounts
                    .extend(page.list_changed_accounts().filter(|account| Some(*account) != start));
                let is_last = start.is_none() && shard.0 + 1 == self.manifest().shard_count;
                if accounts.len() >= SHARD_LIST_ENTRIES_MAX || is_last {
                    WritePipeline::new(self).mark_accounts(&accounts).await?;
                    total_count += std::mem::take(&mut accounts).len() as u64;
                }
            }
        }
        Ok(total_count)
    }
}
