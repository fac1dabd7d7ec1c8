//! Sends each write of a batch once its [plan](super::batch_plan) permits that.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::OnceLock;
use std::task::Poll;

use freshledger_protocol::{Identifier, InputError, Rejection, ShardId, WriteBody};
use freshledger_verifier::{PendingWrite, RetrySearch, WriteRequest};
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use parking_lot::Mutex;

use super::batch_plan::{BatchPlan, Failure, FailureKind};
use super::batch_planning::{MoveWrites, SubgroupWrites};
use super::chain_reads::KnownChains;
use super::object_order::is_deletion;
use super::pacer::Pacer;
use super::reverse_index::SharedRecords;
use super::role_barrier::find_blocked_document;
use super::write_bodies::{
    adds_subgroup, find_deleted_document, find_guarded_move, is_account_write,
};
use super::write_pipeline::{IndexedResult, WritePipeline};
use super::write_preparation::Preparations;
use super::{Receipt, unwrap_results};
use crate::{Error, Unavailable};

/// What a task of a batch ends with.
pub(super) enum Event {
    ChainsRead(MoveWrites, KnownChains),
    GraphsRead(Box<SubgroupWrites>),
    Prepared(usize, Result<WriteRequest, Error>),
    Ended(Vec<IndexedResult>),
    /// The final results of blocks whose writes have ended before.
    BarrierEnded(Vec<IndexedResult>),
}

/// What a batch's tasks borrow.
#[derive(Default)]
struct TaskState {
    records: SharedRecords,
    known_chains: OnceLock<KnownChains>,
    /// What the shards' queues have reported.
    results: Mutex<Vec<IndexedResult>>,
}

/// The blocks on one cell's documents. They share a barrier, which waits for no other write.
#[derive(Default)]
struct CellBlocks {
    blocks: Vec<(usize, Identifier)>,
    ended_count: usize,
}

/// One call's writes. Each list and map is by their indexes.
pub(super) struct Batch<'a> {
    pub(super) pipeline: WritePipeline<'a>,
    pub(super) pacer: Pacer<'a>,
    pub(super) plan: BatchPlan,
    /// Those that have not been ready yet.
    pub(super) requests: Vec<Option<WriteRequest>>,
    pub(super) shards: Vec<ShardId>,
    /// An invalid or withheld write has its result from the start, and still takes part in the plan.
    pub(super) results: Vec<Option<Result<Receipt, Error>>>,
    /// The errors that the plan has found, if the earlier writes succeed.
    pub(super) refusals: BTreeMap<usize, Error>,
    pub(super) tasks: FuturesUnordered<BoxFuture<'a, Event>>,
    state: &'a TaskState,
    identity_flags: Vec<bool>,
    searches: BTreeMap<usize, Box<RetrySearch>>,
    preparations: Preparations<'a>,
    prepared_writes: Vec<(usize, WriteRequest)>,
    /// Whether a move or a deletion has been sent, which outdates the chains that the plan has read.
    has_changed_chains: bool,
    block_cells: BTreeMap<usize, usize>,
    /// By the index of the cell.
    cell_blocks: BTreeMap<usize, CellBlocks>,
}

impl WritePipeline<'_> {
    /// Returns the result of each of `requests`. One with an entry in `errors` is not sent.
    pub(super) async fn send_batch(
        self,
        mut requests: Vec<WriteRequest>,
        mut errors: BTreeMap<usize, Error>,
    ) -> Vec<Result<Receipt, Error>> {
        let state = TaskState::default();
        let mut batch = Batch::new(self, &state, requests.len());
        for (index, request) in requests.iter_mut().enumerate() {
            self.apply_defaults(request);
            batch.add_write(index, request, errors.remove(&index));
            batch.pacer.count_item(8 + request.body().list_assignments().count()).await;
        }
        batch.begin_plan(requests).await;
        loop {
            batch.start_ready_writes().await;
            if batch.tasks.is_empty() {
                break;
            }
            for event in batch.wait_for_events().await {
                batch.handle_event(event).await;
            }
        }
        self.prune_if_due(&state.records).await;
        unwrap_results(batch.results)
    }
}

impl<'a> Batch<'a> {
    fn new(pipeline: WritePipeline<'a>, state: &'a TaskState, write_count: usize) -> Self {
        Self {
            pipeline,
            pacer: Pacer::new(pipeline.context),
            plan: BatchPlan::new(write_count),
            requests: Vec::new(),
            shards: Vec::with_capacity(write_count),
            results: Vec::with_capacity(write_count),
            refusals: BTreeMap::new(),
            tasks: FuturesUnordered::new(),
            state,
            identity_flags: Vec::with_capacity(write_count),
            searches: BTreeMap::new(),
            preparations: Preparations::default(),
            prepared_writes: Vec::new(),
            has_changed_chains: false,
            block_cells: BTreeMap::new(),
            cell_blocks: BTreeMap::new(),
        }
    }

    fn add_write(&mut self, index: usize, request: &WriteRequest, error: Option<Error>) {
        let (pipeline, state) = (self.pipeline, self.pipeline.context.state);
        let validation = error.map_or_else(|| pipeline.validate_write(request), Err);
        let compute_shard = || request.body().compute_object_key().compute_shard(state.shard_count);
        self.shards.push(validation.as_ref().map_or_else(|_| compute_shard(), |shard| *shard));
        self.results.push(validation.err().map(Err));
        self.identity_flags.push(request.has_identity());
        self.searches.extend(pipeline.prepare_retry_search(request).map(|it| (index, it)));
        if let Some(document) = find_blocked_document(request) {
            let cell_index = state.get_cell_index(self.shards[index]);
            self.block_cells.insert(index, cell_index);
            self.cell_blocks.entry(cell_index).or_default().blocks.push((index, document));
        }
    }

    /// Returns all events that are due, so that the writes which they release share their requests.
    async fn wait_for_events(&mut self) -> Vec<Event> {
        poll_fn(|context| {
            let mut events = Vec::new();
            while let Poll::Ready(Some(event)) = self.tasks.poll_next_unpin(context) {
                events.push(event);
            }
            let results = std::mem::take(&mut *self.state.results.lock());
            events.extend((!results.is_empty()).then_some(Event::Ended(results)));
            if events.is_empty() { Poll::Pending } else { Poll::Ready(events) }
        })
        .await
    }

    async fn handle_event(&mut self, event: Event) {
        match event {
            Event::ChainsRead(writes, chains) => {
                self.plan_moves(writes, self.state.known_chains.get_or_init(|| chains)).await;
            }
            Event::GraphsRead(writes) => self.plan_subgroups(&writes).await,
            Event::Prepared(index, Ok(request)) => self.prepared_writes.push((index, request)),
            Event::Prepared(index, Err(error)) => self.end_write(index, Err(error), None),
            Event::Ended(results) => {
                for (index, result) in results {
                    self.end_write(index, result, None);
                    self.pacer.count_item(0).await;
                }
            }
            Event::BarrierEnded(results) => {
                results.into_iter().for_each(|(index, result)| self.results[index] = Some(result));
            }
        }
    }

    /// Refuses, prepares or sends each write that is ready, and those that a refusal makes ready.
    async fn start_ready_writes(&mut self) {
        while let indexes = self.plan.take_ready_indexes()
            && !indexes.is_empty()
        {
            for index in indexes {
                let request = self.requests[index].take().expect("a write is ready once");
                self.pacer.count_item(4 + request.body().list_assignments().count()).await;
                if self.is_refusal_outdated(index, request.body()) {
                    let task = self.pipeline.write_alone(request);
                    self.tasks.push(task.map(move |it| Event::Ended(vec![(index, it)])).boxed());
                } else if let Some((error, cause)) = self.find_refusal(index, request.body()) {
                    self.end_write(index, Err(error), cause);
                } else if self.pipeline.needs_preparation(&request) {
                    let shard = self.shards[index];
                    let task = self.pipeline.prepare_write(&mut self.preparations, shard, request);
                    self.tasks.push(task.map(move |it| Event::Prepared(index, it)).boxed());
                } else {
                    self.prepared_writes.push((index, request));
                }
            }
        }
        self.send_prepared_writes();
    }

    /// Returns whether the plan may have refused a move only because it assumed a write that has failed.
    /// The move then does not depend on that write's success.
    fn is_refusal_outdated(&self, index: usize, body: &WriteBody) -> bool {
        matches!(self.refusals.get(&index), Some(Error::InvalidInput(_)))
            && find_guarded_move(body).is_some()
            && self.results[index].is_none()
            && self.plan.may_plan_again(index)
    }

    /// Returns the error of a write that must not be sent, and the failure for its successors if the
    /// error does not determine that.
    fn find_refusal(&mut self, index: usize, body: &WriteBody) -> Option<(Error, Option<Failure>)> {
        let planned = Failure { kind: FailureKind::Planned, index };
        let add_cause = |error| {
            let cause = matches!(error, Error::InvalidInput(_)).then_some(planned);
            Some((error, cause))
        };
        if let Some(Err(error)) = self.results[index].take() {
            return add_cause(error);
        }
        let is_harmless = || body.is_only_narrowing() && !is_deletion(body);
        let cause = self.plan.find_earlier_failure(index).filter(|_| !is_harmless());
        match (self.refusals.remove(&index), cause) {
            // After any other failure, the state differs from the one that has caused the refusal.
            (Some(error), None | Some(Failure { kind: FailureKind::Planned, .. })) => {
                add_cause(error)
            }
            (_, Some(cause)) => {
                // The plan has assumed this write, even if it has refused the cause.
                let kind = if cause.kind == FailureKind::Planned {
                    FailureKind::Final
                } else {
                    cause.kind
                };
                Some((build_withheld_error(body, cause), Some(Failure { kind, ..cause })))
            }
            (None, None) => Some((self.pacer.check_deadline().err()?, None)),
        }
    }

    /// Starts a queue for each shard. No prepared write depends on another.
    fn send_prepared_writes(&mut self) {
        let TaskState { records, known_chains, results } = self.state;
        let known_chains = known_chains.get().filter(|_| !self.has_changed_chains);
        let mut sender = self.pipeline.with_known_chains(known_chains);
        let (mut queues, mut account_writes) = (BTreeMap::new(), BTreeMap::new());
        self.prepared_writes.sort_by_key(|(index, _)| *index);
        for (index, request) in std::mem::take(&mut self.prepared_writes) {
            let (shard, write) = (self.shards[index], PendingWrite::new(index, request));
            self.has_changed_chains |= find_guarded_move(write.body()).is_some()
                || find_deleted_document(write.body()).is_some();
            if is_account_write(write.body()) {
                let cell_index = sender.context.state.get_cell_index(shard);
                account_writes.entry(cell_index).or_insert_with(Vec::new).push((shard, write));
            } else {
                queues.entry(shard).or_insert_with(Vec::new).push(write);
            }
        }
        for (shard, queue) in queues {
            sender.has_successors = queue.iter().any(|it| self.plan.has_successors(it.index()));
            let report = |ended: &mut Vec<_>| results.lock().append(ended);
            let task = sender.write_queue(shard, queue.into(), records, report);
            self.tasks.push(self.pacer.pace_task(task.map(Event::Ended).boxed()));
        }
        for writes in account_writes.into_values() {
            self.tasks.push(sender.change_accounts(writes).map(Event::Ended).boxed());
        }
    }

    /// Takes the `result` of the write at `index`. `cause` replaces the failure that follows from it.
    fn end_write(&mut self, index: usize, result: Result<Receipt, Error>, cause: Option<Failure>) {
        if let Some(search) = self.searches.remove(&index)
            && matches!(result, Err(Error::InvalidInput(_)))
        {
            let task = self.pipeline.resolve_refusal(Some(search), result);
            return self.tasks.push(task.map(move |it| Event::Ended(vec![(index, it)])).boxed());
        }
        let kind =
            result.as_ref().err().and_then(|it| classify_failure(it, self.identity_flags[index]));
        self.plan.finish_write(index, cause.or(kind.map(|kind| Failure { kind, index })));
        self.results[index] = Some(result);
        if let Some(cell_index) = self.block_cells.remove(&index) {
            self.end_block(cell_index);
        }
    }

    fn end_block(&mut self, cell_index: usize) {
        let cell = self.cell_blocks.get_mut(&cell_index).expect("each block has a cell");
        cell.ended_count += 1;
        if cell.ended_count < cell.blocks.len() {
            return;
        }
        let (indexes, documents): (Vec<_>, Vec<_>) = cell.blocks.drain(..).unzip();
        let mut results =
            unwrap_results(indexes.iter().map(|index| self.results[*index].clone()).collect());
        let pipeline = self.pipeline;
        self.tasks.push(Box::pin(async move {
            pipeline.finish_blocks(documents.into_iter().enumerate().collect(), &mut results).await;
            Event::BarrierEnded(indexes.into_iter().zip(results).collect())
        }));
    }
}

/// Returns `None` if a write's `error` leaves nothing that a later write could harm or expose.
fn classify_failure(error: &Error, has_identity: bool) -> Option<FailureKind> {
    match error {
        Error::Rejected(Rejection::DocumentDeleted | Rejection::AccountDeleted) => None,
        // Its caller can repeat it on another base.
        Error::Rejected(_) if has_identity => Some(FailureKind::Transient),
        Error::Rejected(_) | Error::InvalidInput(_) | Error::Unauthorized(_) => {
            Some(FailureKind::Final)
        }
        _ => Some(FailureKind::Transient),
    }
}

fn build_withheld_error(body: &WriteBody, Failure { kind, index }: Failure) -> Error {
    let field = match kind {
        FailureKind::Transient if find_deleted_document(body).is_some() => {
            return Unavailable::EarlierMoveFailed(index).into();
        }
        FailureKind::Transient => return Unavailable::EarlierWriteFailed(index).into(),
        _ if find_guarded_move(body).is_some() => "parent",
        _ if adds_subgroup(body) => "principal",
        _ => "writes",
    };
    let reason = format!(
        "nothing was written: this write depends on the batch's write at index {index}, which has failed"
    );
    InputError::new(field, reason).into()
}
