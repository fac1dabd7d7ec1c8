//! Live client requests: the Raft phase of their writes, and the queue for rounds.
//!
//! Each shard of a request is in exactly one stage: undecided (a write is not yet applied here),
//! decided, queued, waiting for an epoch, in a round, or finished.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshledger_protocol::limits::SHARD_COUNT_MAX;
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{Hash, NodeId, Nonce, RequestId, ShardId, ShardMask};

use super::access::LogAccess;
use super::context::Context;
use super::delegate::FIRST_DELEGATED_HANDLE;
use crate::{AppliedEntry, ClientRequest, RequestHandle, WriteResult};

/// A timer fires in the first flush after its deadline, and asks for a wake-up of its own only this
/// much later. A busy node therefore never needs one.
const TIMER_SLACK: Duration = Duration::from_millis(10);

/// The shards of one request that wait for a certificate.
pub(super) struct QueuedRequest {
    pub(super) handle: RequestHandle,
    pub(super) connection_id: u64,
    pub(super) nonce: Nonce,
    pub(super) is_timed: bool,
    pub(super) is_restore: bool,
    pub(super) shards: ShardMask,
    pub(super) admitted_at: Duration,
    pub(super) queued_at: Duration,
}

impl QueuedRequest {
    /// Returns the request's leaf hash in a nonce tree. A learner's nonce is the root of a subtree.
    pub(super) fn hash_nonce(&self) -> Hash {
        if self.handle >= FIRST_DELEGATED_HANDLE { self.nonce.0 } else { self.nonce.hash_leaf() }
    }
}

struct LiveRequest {
    /// Its `shards` are those not yet finished.
    request: ClientRequest,
    /// The result of each write, once it is decided.
    results: Vec<Option<WriteResult>>,
    /// The number of undecided writes of each shard that has any.
    undecided_counts: BTreeMap<ShardId, usize>,
    /// Shards that wait until `decided_deadline` for the undecided ones, to share their round.
    decided_shards: ShardMask,
    decided_deadline: Duration,
    retry_deadline: Duration,
    admitted_at: Duration,
    /// When shards of the request last joined the queue.
    queued_at: Duration,
    /// The request's key in `Requests::timers`.
    timer: Duration,
}

/// The undecided writes to one shard.
#[derive(Default)]
struct ShardWrites {
    /// The leader when they were last proposed.
    leader: Option<NodeId>,
    /// The id, the request and the index in that request of each.
    undecided: BTreeSet<(RequestId, RequestHandle, usize)>,
}

pub(super) struct Requests {
    live: BTreeMap<RequestHandle, Box<LiveRequest>>,
    /// The shards of each request that will join the next round.
    queue: BTreeMap<RequestHandle, ShardMask>,
    /// The shards of each request that join `queue` again once they have activated their epoch.
    epoch_queue: BTreeMap<RequestHandle, ShardMask>,
    /// Whether a request without writes has joined `queue` since it was last taken.
    has_queued_read: bool,
    /// The same for a restore.
    has_queued_restore: bool,
    /// One deadline for each live request.
    timers: BTreeSet<(Duration, RequestHandle)>,
    /// Indexed by shard.
    shard_writes: Vec<ShardWrites>,
}

impl Requests {
    pub(super) fn new() -> Self {
        Self {
            live: BTreeMap::new(),
            queue: BTreeMap::new(),
            epoch_queue: BTreeMap::new(),
            has_queued_read: false,
            has_queued_restore: false,
            timers: BTreeSet::new(),
            shard_writes: (0..SHARD_COUNT_MAX).map(|_| ShardWrites::default()).collect(),
        }
    }

    pub(super) fn len(&self) -> usize {
        self.live.len()
    }

    pub(super) fn contains(&self, handle: RequestHandle) -> bool {
        self.live.contains_key(&handle)
    }

    pub(super) fn has_queued_request(&self) -> bool {
        !self.queue.is_empty()
    }

    pub(super) fn has_queued_read(&self) -> bool {
        self.has_queued_read
    }

    pub(super) fn has_queued_restore(&self) -> bool {
        self.has_queued_restore
    }

    pub(super) fn next_deadline(&self) -> Option<Duration> {
        self.timers.first().map(|(deadline, _)| *deadline + TIMER_SLACK)
    }

    /// Refuses the shards of `request` that cannot be served, proposes its writes and queues the rest.
    pub(super) fn admit_request(
        &mut self,
        context: &mut Context<impl Sized>,
        raft: &mut impl LogAccess,
        handle: RequestHandle,
        mut request: ClientRequest,
        lagging_shards: ShardMask,
    ) {
        let inactive_shards = raft.find_inactive_shards(request.shards);
        let inactive_shards = inactive_shards - raft.find_changing_shards(inactive_shards);
        context.emit_refusal(handle, inactive_shards, Refusal::NotActive);
        request.shards = request.shards - inactive_shards;
        // A write would otherwise wait here until this node has applied it.
        let written_shards: ShardMask = request.writes.iter().map(|write| write.shard).collect();
        context.emit_refusal(
            handle,
            request.shards & written_shards & lagging_shards,
            Refusal::Lagging,
        );
        request.shards = request.shards - (written_shards & lagging_shards);
        request.writes.retain(|write| request.shards.contains(write.shard));
        if request.shards.is_empty() {
            return;
        }
        let mut undecided_counts = BTreeMap::new();
        for (index, write) in request.writes.iter().enumerate() {
            *undecided_counts.entry(write.shard).or_default() += 1;
            let shard_writes = &mut self.shard_writes[write.shard.index()];
            if shard_writes.undecided.is_empty() {
                shard_writes.leader = raft.leader(write.shard);
            }
            shard_writes.undecided.insert((write.request_id, handle, index));
            raft.propose_write(write);
        }
        let read_shards = request.shards - undecided_counts.keys().copied().collect();
        let live = LiveRequest {
            results: vec![None; request.writes.len()],
            request,
            undecided_counts,
            decided_shards: ShardMask::EMPTY,
            decided_deadline: Duration::MAX,
            retry_deadline: context.now + context.tuning.write_retry_timeout,
            admitted_at: context.now,
            queued_at: context.now,
            timer: Duration::MAX,
        };
        assert!(self.live.insert(handle, Box::new(live)).is_none(), "{handle:?} is already live");
        self.reset_timer(context, handle);
        self.enqueue_shards(handle, read_shards);
    }

    /// Forgets a request, if it is live. None of its writes is proposed again.
    pub(super) fn remove_request(&mut self, handle: RequestHandle) {
        let Some(live) = self.live.remove(&handle) else { return };
        self.queue.remove(&handle);
        self.epoch_queue.remove(&handle);
        self.timers.remove(&(live.timer, handle));
        for (index, write) in live.request.writes.iter().enumerate() {
            if live.results[index].is_none() {
                let undecided = &mut self.shard_writes[write.shard.index()].undecided;
                undecided.remove(&(write.request_id, handle, index));
            }
        }
    }

    /// Refuses `shards`, which have left the cell, in every request. No round may hold them.
    pub(super) fn remove_shards(&mut self, context: &mut Context<impl Sized>, shards: ShardMask) {
        context.remove_histories(shards);
        shards.iter().for_each(|shard| self.shard_writes[shard.index()].undecided.clear());
        for queue in [&mut self.queue, &mut self.epoch_queue] {
            queue.retain(|_, queued_shards| {
                *queued_shards = *queued_shards - shards;
                !queued_shards.is_empty()
            });
        }
        for handle in Vec::from_iter(self.live.keys().copied()) {
            let live = self.live.get_mut(&handle).expect("the handle was just listed");
            context.emit_refusal(handle, live.request.shards & shards, Refusal::NotActive);
            live.request.shards = live.request.shards - shards;
            live.decided_shards = live.decided_shards - shards;
            live.undecided_counts.retain(|shard, _| !shards.contains(*shard));
            match live.request.shards.is_empty() {
                true => self.remove_request(handle),
                false => self.release_decided_shards(context, handle),
            }
        }
    }

    /// Records the version of `entry`, keeping older ones from `size_min` on, and its writes' results.
    pub(super) fn handle_applied(
        &mut self,
        context: &mut Context<impl Sized>,
        entry: AppliedEntry,
        size_min: Option<u64>,
    ) {
        let shard = entry.version.head.shard;
        context.push_version(entry.version, size_min);
        for result in entry.results {
            self.handle_write_result(context, shard, result);
        }
    }

    /// Records `result` in every request that waits for that write.
    fn handle_write_result(
        &mut self,
        context: &Context<impl Sized>,
        shard: ShardId,
        result: WriteResult,
    ) {
        let first_key = (result.request_id, RequestHandle(0), 0);
        loop {
            let undecided = &mut self.shard_writes[shard.index()].undecided;
            let next_key = undecided.range(first_key..).next();
            let Some(&key) = next_key.filter(|(id, ..)| *id == result.request_id) else { return };
            undecided.remove(&key);
            let (_, handle, index) = key;
            let live = self.live.get_mut(&handle).expect("an undecided write has a live request");
            live.results[index] = Some(result);
            let count = live.undecided_counts.get_mut(&shard).expect("the write was counted");
            *count -= 1;
            if *count == 0 {
                live.undecided_counts.remove(&shard);
                live.decided_shards.insert(shard);
                let (age, tuning) = (context.now - live.admitted_at, &context.tuning);
                let deadline = context.now
                    + (age * 4)
                        .clamp(tuning.write_batch_timeout_min, tuning.write_batch_timeout_max);
                live.decided_deadline = live.decided_deadline.min(deadline);
                self.release_decided_shards(context, handle);
            }
        }
    }

    /// Queues the request's decided shards if they have nothing left to wait for.
    fn release_decided_shards(&mut self, context: &Context<impl Sized>, handle: RequestHandle) {
        let live = self.live.get_mut(&handle).expect("the request is live");
        if live.undecided_counts.is_empty() || live.decided_deadline <= context.now {
            live.decided_deadline = Duration::MAX;
            live.queued_at = context.now;
            let shards = std::mem::take(&mut live.decided_shards);
            self.enqueue_shards(handle, shards);
        }
        self.reset_timer(context, handle);
    }

    fn reset_timer(&mut self, context: &Context<impl Sized>, handle: RequestHandle) {
        let live = self.live.get_mut(&handle).expect("the request is live");
        let mut timer = live.admitted_at + context.tuning.request_timeout;
        if !live.undecided_counts.is_empty() {
            timer = timer.min(live.retry_deadline).min(live.decided_deadline);
        }
        if timer != live.timer {
            self.timers.remove(&(live.timer, handle));
            self.timers.insert((timer, handle));
            live.timer = timer;
        }
    }

    /// Handles expired timers, and proposes undecided writes to new leaders.
    pub(super) fn advance_requests(
        &mut self,
        context: &mut Context<impl Sized>,
        raft: &mut impl LogAccess,
        lagging_shards: ShardMask,
    ) {
        while let Some(&(_, handle)) = self.timers.first().filter(|(time, _)| *time <= context.now)
        {
            self.handle_timer(context, raft, handle, lagging_shards);
        }
        self.requeue_activated_shards(raft);
        for (shard, writes) in (0..SHARD_COUNT_MAX).map(ShardId).zip(&mut self.shard_writes) {
            if writes.undecided.is_empty() || writes.leader == raft.leader(shard) {
                continue;
            }
            writes.leader = raft.leader(shard);
            if writes.leader.is_some() {
                context.metrics.write_retry_count += writes.undecided.len() as u64;
                for (_, handle, index) in &writes.undecided {
                    raft.propose_write(&self.live[handle].request.writes[*index]);
                }
            }
        }
    }

    fn requeue_activated_shards(&mut self, raft: &impl LogAccess) {
        let shards = self.epoch_queue.values().fold(ShardMask::EMPTY, |mask, it| mask | *it);
        let changing_shards = raft.find_changing_shards(shards);
        if changing_shards == shards {
            return;
        }
        for (handle, shards) in std::mem::take(&mut self.epoch_queue) {
            self.enqueue_shards(handle, shards - changing_shards);
            self.wait_for_epoch(handle, shards & changing_shards);
        }
    }

    fn wait_for_epoch(&mut self, handle: RequestHandle, shards: ShardMask) {
        if !shards.is_empty() {
            let waiting_shards = self.epoch_queue.entry(handle).or_default();
            *waiting_shards = *waiting_shards | shards;
        }
    }

    fn handle_timer(
        &mut self,
        context: &mut Context<impl Sized>,
        raft: &mut impl LogAccess,
        handle: RequestHandle,
        lagging_shards: ShardMask,
    ) {
        let live = self.live.get_mut(&handle).expect("a timer has a live request");
        let age = context.now - live.admitted_at;
        let is_lagging = live.undecided_counts.keys().any(|shard| lagging_shards.contains(*shard));
        if is_lagging || age >= context.tuning.request_timeout {
            let refusal = if is_lagging { Refusal::Lagging } else { Refusal::NoQuorum };
            context.emit_refusal(handle, live.request.shards, refusal);
            return self.remove_request(handle);
        }
        if live.retry_deadline <= context.now {
            live.retry_deadline = context.now + age + context.tuning.write_retry_timeout;
            for (write, result) in live.request.writes.iter().zip(&live.results) {
                if result.is_none() && live.request.shards.contains(write.shard) {
                    context.metrics.write_retry_count += 1;
                    raft.propose_write(write);
                }
            }
        }
        self.release_decided_shards(context, handle);
    }

    /// Adds `shards` to the next round, if the request is live.
    pub(super) fn enqueue_shards(&mut self, handle: RequestHandle, shards: ShardMask) {
        if !shards.is_empty()
            && let Some(live) = self.live.get(&handle)
        {
            self.has_queued_read |= live.request.writes.is_empty();
            self.has_queued_restore |= live.request.is_restore;
            let queued_shards = self.queue.entry(handle).or_default();
            *queued_shards = *queued_shards | shards;
        }
    }

    /// Takes the queue for a new round, and refuses the shards that cannot be served.
    pub(super) fn take_batch(
        &mut self,
        context: &mut Context<impl Sized>,
        raft: &impl LogAccess,
        lagging_shards: ShardMask,
    ) -> Vec<QueuedRequest> {
        let mut batch = self.take_queue();
        let shards = batch.iter().fold(ShardMask::EMPTY, |mask, request| mask | request.shards);
        let inactive_shards = raft.find_inactive_shards(shards);
        let changing_shards = raft.find_changing_shards(inactive_shards);
        batch.retain_mut(|request| {
            self.wait_for_epoch(request.handle, request.shards & changing_shards);
            request.shards = request.shards - changing_shards;
            self.refuse_shards(context, request, inactive_shards, &Refusal::NotActive);
            self.refuse_shards(context, request, lagging_shards, &Refusal::Lagging);
            !request.shards.is_empty()
        });
        batch
    }

    fn take_queue(&mut self) -> Vec<QueuedRequest> {
        (self.has_queued_read, self.has_queued_restore) = (false, false);
        let queued = std::mem::take(&mut self.queue).into_iter().map(|(handle, shards)| {
            let LiveRequest { ref request, admitted_at, queued_at, .. } = *self.live[&handle];
            let ClientRequest { connection_id, nonce, is_timed, is_restore, .. } = *request;
            QueuedRequest {
                handle,
                connection_id,
                nonce,
                is_timed,
                is_restore,
                shards,
                admitted_at,
                queued_at,
            }
        });
        queued.collect()
    }

    /// Marks the decided `shards` as finished, and returns the leaf indexes of their writes.
    /// Returns `None` if the request was canceled or has timed out.
    pub(super) fn finish_shards(
        &mut self,
        handle: RequestHandle,
        shards: ShardMask,
    ) -> Option<Vec<Option<u64>>> {
        let live = self.live.get_mut(&handle)?;
        assert!((shards - live.request.shards).is_empty(), "{handle:?} finished {shards:?} twice");
        let leaf_indexes = (live.request.writes.iter().zip(&live.results))
            .filter(|(write, _)| shards.contains(write.shard))
            .map(|(_, result)| result.expect("only decided shards join a round").leaf_index)
            .collect();
        live.request.shards = live.request.shards - shards;
        if live.request.shards.is_empty() {
            self.remove_request(handle);
        }
        Some(leaf_indexes)
    }

    /// Refuses those of `shards` that `request` waits for, and removes them from it.
    pub(super) fn refuse_shards(
        &mut self,
        context: &mut Context<impl Sized>,
        request: &mut QueuedRequest,
        shards: ShardMask,
        refusal: &Refusal,
    ) {
        let shards = request.shards & shards;
        request.shards = request.shards - shards;
        if !shards.is_empty() && self.finish_shards(request.handle, shards).is_some() {
            context.emit_refusal(request.handle, shards, refusal.clone());
        }
    }
}
