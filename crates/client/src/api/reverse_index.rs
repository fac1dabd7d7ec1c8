//! Writes the reverse record of a membership or of a link to a parent before its addition, and prunes it
//! after its removal.
//!
//! A prune names a size of the record's shard, and removes a record that was written below it. That size
//! was seen before a removal or a confirmation of the edge was sent. Whoever wrote such a record had
//! chosen its base before, so its addition either precedes that leaf or is rejected (R7).

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::OnceLock;
use std::task::Poll;
use std::time::Duration;

use freshledger_protocol::limits::WRITE_CHANGES_MAX;
use freshledger_protocol::{
    Edge, EntryPosition, Identifier, IndexWrite, ObjectKey, Principal, Read, Rejection, ShardId,
};
use freshledger_verifier::PendingWrite;
use futures_util::future::{Either, join, join_all, select};
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::write_bodies::list_edges;
use super::write_pipeline::WritePipeline;
use crate::state::ClientState;
use crate::{Error, Unavailable};

/// The edges of one shard's chunk, and the channel for the result of their records.
type Submission = (Vec<Edge>, oneshot::Sender<Result<(), Error>>);

/// What the shards' queues of one batch share, so that its records take few leaves.
#[derive(Default)]
pub(super) struct SharedRecords {
    /// The submissions that the next write to each shard will hold.
    submissions: Mutex<BTreeMap<ShardId, Vec<Submission>>>,
    /// The shard of a removal that has made the client's removed edges due for a prune.
    pub(super) prune_shard: OnceLock<ShardId>,
}

/// The size of the client's head of each shard at one instant.
pub(super) struct KnownSizes {
    manifest_version: u64,
    sizes: Vec<Option<u64>>,
}

impl KnownSizes {
    pub(super) fn new(state: &ClientState) -> Self {
        let tracker = &state.trust.lock().tracker;
        let shards = tracker.manifest().shards().iter();
        let sizes = shards.map(|shard| tracker.get_head(shard).map(|head| head.size)).collect();
        Self { manifest_version: tracker.manifest().version, sizes }
    }

    /// Queues the members that `removal` has removed, and any `left_link` to a document's old parent. It
    /// was sent after these sizes were seen. Returns whether the queue is due.
    pub(super) fn queue_removal(
        &self,
        state: &ClientState,
        removal: &PendingWrite,
        left_link: Option<Edge>,
    ) -> bool {
        let mut queue = state.removed_edges.lock();
        if std::mem::replace(&mut queue.manifest_version, self.manifest_version)
            != self.manifest_version
        {
            queue.edges.iter_mut().for_each(|(_, size)| *size = None);
        }
        let mut has_subgroup = false;
        for edge in list_edges(removal.body(), false).into_iter().chain(left_link) {
            // A write whose identity the caller chose may have been applied by an earlier call.
            let size = self.sizes[usize::from(edge.compute_reverse_shard(state.shard_count).0)]
                .filter(|_| removal.needs_base());
            // Every denial of one of its members would follow the record of a group.
            has_subgroup |= matches!(edge, Edge::Member { member: Principal::Group(_), .. });
            queue.edges.push((edge, size));
        }
        has_subgroup || queue.is_full()
    }
}

/// Divides `items` into lists that each fit in one write to the shard of their edges' records.
pub(super) fn divide_by_shard<T>(
    items: impl IntoIterator<Item = T>,
    get_edge: impl Fn(&T) -> &Edge,
    shard_count: u8,
) -> Vec<(ShardId, Vec<T>)> {
    let mut lists = BTreeMap::<_, Vec<Vec<_>>>::new();
    for item in items {
        let lists = lists.entry(get_edge(&item).compute_reverse_shard(shard_count)).or_default();
        match lists.last_mut().filter(|list| list.len() < WRITE_CHANGES_MAX) {
            Some(list) => list.push(item),
            None => lists.push(vec![item]),
        }
    }
    let lists = lists.into_iter();
    lists.flat_map(|(shard, lists)| lists.into_iter().map(move |list| (shard, list))).collect()
}

impl WritePipeline<'_> {
    /// Writes the records of the edges that `chunk` adds, whose base must be chosen already. Returns
    /// the index and the error of each write that lacks one. A cell of `cell_errors` gets no write.
    pub(super) async fn add_reverse_records(
        self,
        chunk: Vec<&PendingWrite>,
        shared: &SharedRecords,
        cell_errors: &mut BTreeMap<usize, Error>,
    ) -> BTreeMap<usize, Error> {
        let state = self.context.state;
        let edges = chunk.iter().flat_map(|pending| {
            list_edges(pending.body(), true).into_iter().map(|edge| (pending.index(), edge))
        });
        let (mut errors, mut writes, mut dependents) = (BTreeMap::new(), Vec::new(), Vec::new());
        for (shard, items) in divide_by_shard(edges, |(_, edge)| edge, state.shard_count) {
            let (indexes, edges): (Vec<_>, Vec<_>) = items.into_iter().unzip();
            match cell_errors.get(&state.get_cell_index(shard)) {
                Some(error) => errors.extend(indexes.into_iter().map(|it| (it, error.clone()))),
                None => {
                    writes.push(self.submit_edges(shared, shard, edges));
                    dependents.push((shard, indexes));
                }
            }
        }
        for (result, (shard, indexes)) in join_all(writes).await.into_iter().zip(dependents) {
            let Err(error) = result else { continue };
            self.context.record_cell_error(cell_errors, shard, &error);
            errors.extend(indexes.into_iter().map(|index| (index, error.clone())));
        }
        errors
    }

    /// Gives the members that `pending` adds records that are never pruned.
    pub(super) async fn add_permanent_records(self, pending: &PendingWrite) -> Result<(), Error> {
        let edges = list_edges(pending.body(), true);
        let lists = divide_by_shard(edges, |edge| edge, self.context.state.shard_count).into_iter();
        let writes =
            lists.map(|(shard, edges)| IndexWrite::AddReverse { shard, edges, is_permanent: true });
        self.send_all_index_writes(writes.collect()).await
    }

    /// Writes the records of `edges` to `shard`. The first submission also sends those of the other
    /// queues that are ready.
    async fn submit_edges(
        self,
        shared: &SharedRecords,
        shard: ShardId,
        edges: Vec<Edge>,
    ) -> Result<(), Error> {
        let (sender, receiver) = oneshot::channel();
        let is_first = {
            let mut submissions = shared.submissions.lock();
            let submissions = submissions.entry(shard).or_default();
            submissions.push((edges, sender));
            submissions.len() == 1
        };
        if is_first {
            yield_once().await;
            let submissions = shared.submissions.lock().remove(&shard).unwrap_or_default();
            let (edges, senders): (Vec<_>, Vec<_>) = submissions.into_iter().unzip();
            let edges = Vec::from_iter(edges.into_iter().flatten());
            let writes = edges.chunks(WRITE_CHANGES_MAX).map(|it| IndexWrite::AddReverse {
                shard,
                edges: it.to_vec(),
                is_permanent: false,
            });
            let result = self.send_all_index_writes(writes.collect()).await;
            senders.into_iter().for_each(|sender| _ = sender.send(result.clone()));
        }
        match select(receiver, pin!(self.context.runtime.sleep_until(self.context.deadline))).await
        {
            Either::Left((Ok(result), _)) => result,
            _ => Err(Unavailable::Timeout(shard).into()),
        }
    }

    /// Prunes the records of the client's removed edges. A failure only leaves some of them behind.
    pub(super) async fn prune_removed_edges(self, shard: ShardId) {
        let (pruner, state) = (self.with_prune_timeout(), self.context.state);
        let queue = std::mem::take(&mut *state.removed_edges.lock());
        if !pruner.prove_index(shard).await.is_ok_and(|proof| proof.has_index) {
            return;
        }
        let is_current = queue.manifest_version == KnownSizes::new(state).manifest_version;
        let (mut bounded, unbounded): (Vec<_>, Vec<_>) =
            queue.edges.into_iter().partition_map(|(edge, size)| match size {
                Some(size) if is_current => itertools::Either::Left((edge, size)),
                _ => itertools::Either::Right(edge),
            });
        let (confirmed, deleted) = join(
            pruner.confirm_absences(unbounded),
            pruner.read_former_links(queue.deleted_documents),
        )
        .await;
        // A deletion is final, so no later move relies on its record.
        bounded
            .extend(confirmed.into_iter().chain(deleted.into_iter().map(|edge| (edge, u64::MAX))));
        let edges =
            bounded.into_iter().filter_map(|(edge, size)| Some((edge, size.checked_sub(1)?)));
        let lists = divide_by_shard(edges, |(edge, _)| edge, state.shard_count).into_iter();
        let writes = lists.map(|(shard, edges)| IndexWrite::PruneReverse { shard, edges });
        pruner.send_index_writes(writes).await;
    }

    /// Returns the link that each of the deleted `documents` had, unless its read fails.
    async fn read_former_links(self, documents: Vec<Identifier>) -> Vec<Edge> {
        let reads = Vec::from_iter(documents.iter().map(|document| Read::Entry {
            object: ObjectKey::for_document(document),
            position: EntryPosition::FORMER_PARENT,
        }));
        let results = documents.into_iter().zip(self.context.read_many(&reads).await);
        let links = results.filter_map(|(child, result)| {
            match result.ok()?.into_entries().pop()?.principal {
                Principal::Group(parent) => Some(Edge::Child { child, parent }),
                _ => None,
            }
        });
        links.collect()
    }

    /// Returns each of `edges` that is confirmed as absent, with a size of its record's shard from before.
    async fn confirm_absences(self, edges: Vec<Edge>) -> Vec<(Edge, u64)> {
        let lists = divide_by_shard(edges, |edge| edge, self.context.state.shard_count);
        let confirmations = lists.into_iter().map(|(shard, edges)| async move {
            let (size, _) = self.context.get_base_size(shard, Duration::ZERO).await.ok()?;
            let writes = Vec::from_iter(edges.iter().cloned().map(IndexWrite::ConfirmAbsent));
            let results = self.send_index_writes(writes).await.into_iter().zip(edges);
            let absent = results.filter(|(result, _)| {
                matches!(result, Ok(_) | Err(Error::Rejected(Rejection::DocumentDeleted)))
            });
            Some(Vec::from_iter(absent.map(|(_, edge)| (edge, size))))
        });
        join_all(confirmations).await.into_iter().flatten().flatten().collect()
    }
}

/// Lets the other ready futures of this task run.
async fn yield_once() {
    let mut has_yielded = false;
    poll_fn(|context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}
