//! Marks accounts before their deletion or suspension, while a shard still has an
//! [account filter](freshledger_protocol::account_filter) for clients of release 0.3.0.

use std::collections::{BTreeMap, BTreeSet};

use freshledger_protocol::account_filter::{FilterStage, Fingerprint};
use freshledger_protocol::limits::WRITE_CHANGES_MAX;
use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{ObjectKey, Read, ShardId, ShardMask};
use freshledger_verifier::{PendingWrite, ProvenRead};
use freshledger_wire::filter_changes::{CHANGE_FINGERPRINTS_MAX, FilterChange};
use freshledger_wire::schedule::Class;
use futures_util::future::{BoxFuture, join_all, try_join_all};

use super::unwrap_single;
use super::write_pipeline::{IndexedResult, WritePipeline};
use crate::job::ShardResults;
use crate::{Error, Receipt};

/// Bounds the permits that a call obtains for a deletion that got no leaf.
const PERMIT_ATTEMPT_COUNT: u32 = 2;

impl<'a> WritePipeline<'a> {
    /// Performs `writes`, each of which changes an account, in groups that need the same cells: a
    /// deletion or a suspension needs the stage in its own, and all cells only if that requires permits.
    /// The writes of one account are in one group, which keeps their order.
    pub(super) async fn change_accounts(
        self,
        writes: Vec<(ShardId, PendingWrite)>,
    ) -> Vec<IndexedResult> {
        let disabled_accounts =
            BTreeSet::from_iter(list_disabled_accounts(writes.iter().map(|(_, write)| write)));
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (shard, write) in writes {
            let is_disabled = disabled_accounts.contains(&write.body().compute_object_key());
            let cell_index = is_disabled.then(|| self.context.state.get_cell_index(shard));
            groups.entry(cell_index).or_default().push((shard, write));
        }
        join_all(groups.into_values().map(|group| self.change_account_group(group))).await.concat()
    }

    /// If a mark or a permit fails, all `writes` fail without an effect. A resumption needs neither,
    /// and leaves the marks.
    async fn change_account_group(
        self,
        writes: Vec<(ShardId, PendingWrite)>,
    ) -> Vec<IndexedResult> {
        let accounts = list_disabled_accounts(writes.iter().map(|(_, write)| write));
        if !accounts.is_empty()
            && let Err(error) = self.obtain_required_permits(&accounts).await
        {
            return writes.iter().map(|(_, write)| (write.index(), Err(error.clone()))).collect();
        }
        self.write_to_shards(writes).await
    }

    async fn obtain_required_permits(self, accounts: &[ObjectKey]) -> Result<(), Error> {
        match self.read_highest_stage(accounts).await? {
            FilterStage::Absent | FilterStage::Marking => Ok(()),
            stage => self.obtain_permits(accounts, stage).await,
        }
    }

    /// A shard may have begun to require permits after [`Self::change_accounts`] read its stage, and one
    /// with a reset requires them at `Marking`. So if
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
        // At `Marking`, only a reset explains the missing leaf of a write with a usable base.
        let (size, window) = (results.head.size, self.context.state.window);
        let has_usable_base = request.writes.iter().zip(&results.writes).any(|(write, receipt)| {
            receipt.is_none() && size.checked_sub(write.base_size).is_some_and(|age| age < window)
        });
        let stage_min = if has_usable_base { FilterStage::Marking } else { FilterStage::Required };
        Some(Box::pin(async move {
            let retry = async {
                let mut last_results = None;
                for _ in 0..PERMIT_ATTEMPT_COUNT {
                    let stage = self.read_highest_stage(&accounts).await?;
                    if stage < stage_min {
                        break;
                    }
                    self.obtain_permits(&accounts, stage).await?;
                    let (requests, check) = ([request.clone()], self.build_send_check(None));
                    let results =
                        unwrap_single(self.context.certify_writes(requests, check).await)?;
                    // An activation voids the permits that a shard has stored at `Marking`.
                    let is_final = stage >= FilterStage::Required
                        || results.writes.iter().all(Option::is_some);
                    last_results = Some(results);
                    if is_final {
                        break;
                    }
                }
                Ok(last_results)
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
        // If a recovery loses another shard's mark, the next activation copies the own shard's.
        for is_own_shard in [true, false] {
            self.store_marks(|shard| {
                let is_selected = |account: &&ObjectKey| {
                    (account.compute_shard(state.shard_count) == shard) == is_own_shard
                };
                accounts.iter().filter(is_selected).map(Fingerprint::for_account).collect()
            })
            .await?;
        }
        try_join_all(permits.iter().map(|(shard, changes)| self.change_filter(*shard, changes)))
            .await?;
        // Another shard may have ignored the marks, and an activation by release 0.2.0 copies none. If it
        // ignores these too, the permits precede the activation, which voids them.
        if stage < FilterStage::Required {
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
        self.store_marks(|_| accounts.iter().map(Fingerprint::for_account).collect()).await
    }

    /// Gives each shard the marks that `list_marks` returns for it, if there are any.
    async fn store_marks(
        self,
        list_marks: impl Fn(ShardId) -> Vec<Fingerprint>,
    ) -> Result<(), Error> {
        let writes = self.list_shards().filter_map(|shard| {
            let mut marks = list_marks(shard);
            marks.sort_unstable();
            let chunks = marks.chunks(CHANGE_FINGERPRINTS_MAX);
            let changes = Vec::from_iter(chunks.map(|chunk| FilterChange::Mark(chunk.to_vec())));
            (!changes.is_empty())
                .then_some(async move { self.change_filter(shard, &changes).await })
        });
        try_join_all(writes).await.map(drop)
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
