//! The reads that precede a batch's writes, and the items that must wait for others.

use std::collections::{BTreeMap, BTreeSet};

use freshledger_protocol::{ObjectKey, ShardId};
use freshledger_verifier::{PendingWrite, WriteRequest};
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, join_all, join3};

use super::write_bodies::is_account_write;
use super::write_pipeline::{IndexedResult, WritePipeline};
use super::{Receipt, unwrap_results};
use crate::Error;
use crate::call::CallContext;

/// A bit for each cell index. A cluster has no more cells than shards.
type CellMask = u64;
/// The writes that deferred requests wait for, by their cell.
type AwaitedWrites = BTreeMap<CellMask, Vec<(ShardId, PendingWrite)>>;
/// Requests with their indexes in the batch.
pub(super) type IndexedRequests = Vec<(usize, WriteRequest)>;
/// By the cells of their objects and of their possible ancestors.
type DeferredRequests = BTreeMap<CellMask, IndexedRequests>;

impl<'a> WritePipeline<'a> {
    pub(super) async fn send_many(
        self,
        mut requests: Vec<WriteRequest>,
    ) -> Vec<Result<Receipt, Error>> {
        let mut results = vec![None; requests.len()];
        let (mut errors, mut deferred_indexes) = self.prepare_requests(&mut requests).await;
        let mut moves =
            self.with_context(self.halve_timeout()).validate_hierarchy(&mut requests).await;
        errors.extend(moves.errors.drain(..));
        deferred_indexes.append(&mut moves.deferred_indexes);
        // A deferred item waits only for writes to its own object, and to possible ancestors.
        let (mut awaited_objects, mut needed_cells) = (BTreeSet::new(), BTreeMap::new());
        for request in deferred_indexes.iter().map(|&index| &requests[index]) {
            let key = compute_key(request);
            for object in moves.list_possible_ancestors(request.body()).into_iter().chain([key]) {
                *needed_cells.entry(key).or_default() |= self.compute_cell_mask(object);
                awaited_objects.insert(object);
            }
        }
        let (mut account_writes, mut writes) = (Vec::new(), Vec::with_capacity(requests.len()));
        let (mut awaited_writes, mut deferred) = (AwaitedWrites::new(), DeferredRequests::new());
        for (index, request) in requests.into_iter().enumerate() {
            match errors.remove(&index).map_or_else(|| self.validate_write(&request), Err) {
                Ok(_) if deferred_indexes.contains(&index) => {
                    let cells = needed_cells[&compute_key(&request)];
                    deferred.entry(cells).or_default().push((index, request));
                }
                Ok(shard) => {
                    let awaited_key = (!awaited_objects.is_empty())
                        .then(|| compute_key(&request))
                        .filter(|key| awaited_objects.contains(key));
                    let group = match awaited_key {
                        _ if is_account_write(request.body()) => &mut account_writes,
                        Some(key) => awaited_writes.entry(self.compute_cell_mask(key)).or_default(),
                        None => &mut writes,
                    };
                    group.push((shard, PendingWrite::new(index, request)));
                }
                Err(error) => results[index] = Some(Err(error)),
            }
        }
        let (written, accounts, ordered) = join3(
            self.with_known_chains(moves.known_chains.as_ref()).write_to_shards(writes),
            self.change_accounts(account_writes),
            self.send_deferred(awaited_writes, deferred),
        )
        .await;
        for (index, result) in written.into_iter().chain(accounts).chain(ordered) {
            results[index] = Some(result);
        }
        unwrap_results(results)
    }

    pub(super) async fn send_indexed(self, requests: IndexedRequests) -> Vec<IndexedResult> {
        let (indexes, requests): (Vec<_>, Vec<_>) = requests.into_iter().unzip();
        indexes.into_iter().zip(self.send_many(requests).await).collect()
    }

    /// Corrects relative expiries and tests stray ids. Returns the errors by index, and the indexes
    /// of the requests whose reads are to be repeated in the rest of the timeout.
    async fn prepare_requests(
        self,
        requests: &mut [WriteRequest],
    ) -> (BTreeMap<usize, Error>, BTreeSet<usize>) {
        let context = self.halve_timeout();
        let mut start_times = BTreeMap::new();
        let compute_shard = |it: &WriteRequest| it.body().compute_shard(context.state.shard_count);
        for request in requests.iter().filter(|request| request.has_relative_expiry()) {
            start_times.entry(compute_shard(request)).or_insert_with(|| {
                self.with_context(context).read_start_time(compute_key(request)).boxed().shared()
            });
        }
        let start_times = &start_times;
        let reading_requests = requests.iter_mut().enumerate().filter(|(_, request)| {
            request.has_relative_expiry() || self.find_stray_ids(request).is_some()
        });
        let preparations = reading_requests.map(|(index, request)| async move {
            let preparation = async {
                if request.has_relative_expiry() {
                    let start_time = start_times[&compute_shard(request)].clone().await?;
                    request.limit_relative_expiries(start_time);
                }
                context.check_stray_ids(self.find_stray_ids(request).unwrap_or_default()).await
            };
            Some((index, preparation.await.err()?))
        });
        let mut errors =
            BTreeMap::from_iter(join_all(Vec::from_iter(preparations)).await.into_iter().flatten());
        let (mut late_indexes, mut written_objects) = (BTreeSet::new(), BTreeSet::new());
        if (context.deadline..self.context.deadline).contains(&context.runtime.get_time()) {
            for (index, request) in requests.iter().enumerate().rev() {
                match errors.get(&index) {
                    None => _ = written_objects.insert(compute_key(request)),
                    // It must not follow a later write to its object.
                    Some(Error::Unavailable(_))
                        if !written_objects.contains(&compute_key(request)) =>
                    {
                        errors.remove(&index);
                        late_indexes.insert(index);
                    }
                    Some(_) => {}
                }
            }
        }
        (errors, late_indexes)
    }

    /// Sends `awaited_writes`, and each group of `deferred` as a new batch once the writes that need
    /// no other cells than it have ended. Those include every write that it depends on.
    ///
    /// The future's type is named, because the recursion could otherwise not be proven to be `Send`.
    fn send_deferred(
        self,
        awaited_writes: AwaitedWrites,
        deferred: DeferredRequests,
    ) -> BoxFuture<'a, Vec<IndexedResult>> {
        let awaited = awaited_writes.into_iter();
        let mut groups = Vec::from_iter(
            awaited.map(|(cells, writes)| (cells, self.write_to_shards(writes).boxed().shared())),
        );
        // In ascending order, each mask follows its subsets.
        for (cells, requests) in deferred {
            let subsets = groups.iter().filter(|(other, _)| other & !cells == 0);
            let earlier_groups = join_all(Vec::from_iter(subsets.map(|(_, group)| group.clone())));
            let group = earlier_groups.then(move |_| self.send_indexed(requests));
            groups.push((cells, group.boxed().shared()));
        }
        join_all(groups.into_iter().map(|(_, group)| group)).map(|results| results.concat()).boxed()
    }

    fn compute_cell_mask(self, object: ObjectKey) -> CellMask {
        let state = self.context.state;
        1 << state.get_cell_index(object.compute_shard(state.shard_count))
    }

    /// Returns the context for reads that precede a batch's writes. An unavailable shard must leave
    /// time for the writes that do not need it.
    pub(super) fn halve_timeout(self) -> CallContext<'a> {
        let half_timeout = (self.context.deadline - self.context.runtime.get_time()) / 2;
        CallContext { deadline: self.context.deadline - half_timeout, ..self.context }
    }
}

fn compute_key(request: &WriteRequest) -> ObjectKey {
    request.body().compute_object_key()
}
