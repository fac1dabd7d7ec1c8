//! Bounds the work that a client has in progress, so that an overload delays whole calls.
//!
//! A call needs many shards and often two steps. If its jobs competed one by one, nearly every call
//! would lose a part. Instead, a new call waits here while a cell that it needs has more items in
//! progress than it answers in [`BACKLOG_DURATION`]. The later steps of a call never wait.
//! `journal/overload.md` has the measurements.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use freshledger_protocol::{ShardId, ShardMask};
use tokio::time::Instant;

use crate::Error;
use crate::job::Job;

/// The latency at which an overloaded cell settles. It is far above that of a healthy cell, which
/// therefore never limits a steady load.
const BACKLOG_DURATION: Duration = Duration::from_millis(250);
/// A shard that has not answered for this long is stalled. Its items then delay only its own jobs.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// For this long after a node's refusal, a cell gets only a share of its backlog, and its silent
/// shards count as overloaded instead of stalled.
const REFUSAL_DURATION: Duration = Duration::from_secs(1);
const REFUSED_BACKLOG_SHARE: f64 = 0.75;
/// A refusal resets the allowance to one item, and it then doubles at this interval. If it returned
/// at once, the allowances of many clients together would repeat the overload.
const ALLOWANCE_DOUBLING_INTERVAL: Duration = Duration::from_millis(500);
/// Beyond this many jobs in either queue, the oldest fail.
const QUEUED_JOBS_MAX: usize = 262_144;

/// The limits of one class of jobs. An item is one read, one write, or the head that a write needs.
pub(crate) struct Throttle {
    /// The items that a cell may have in progress beyond what it has recently answered.
    allowance: usize,
    cells: Vec<CellLoad>,
    /// Indexed by shard.
    shards: Vec<ShardLoad>,
    waiting_calls: VecDeque<WaitingCall>,
    waiting_job_count: usize,
    /// The shards with `held_jobs`.
    held_shards: ShardMask,
    held_job_count: usize,
    /// The jobs that have started and are not yet passed to their drivers.
    started_jobs: Vec<Arc<Job>>,
    /// Includes every job that is counted. Freed jobs are removed before it grows.
    counted_jobs: Vec<Weak<Job>>,
}

struct CellLoad {
    shards: ShardMask,
    item_count: usize,
    /// Answered items, each weighted by `exp(-age / BACKLOG_DURATION)` at `decayed_at`.
    answered_count: f64,
    decayed_at: Instant,
    /// When a node last refused a request as overloaded.
    refused_at: Option<Instant>,
}

struct ShardLoad {
    cell_index: usize,
    item_count: usize,
    /// Since when an answer is due. Only an answer resets it.
    awaited_since: Option<Instant>,
    /// Jobs of started calls, which wait until the shard answers again.
    held_jobs: VecDeque<Arc<Job>>,
}

struct WaitingCall {
    jobs: Vec<Arc<Job>>,
    shards: ShardMask,
    /// When half of the call's remaining time has passed.
    late_at: Instant,
}

impl Throttle {
    /// Creates the throttle for cells that host `cell_shards`.
    pub(crate) fn new(allowance: usize, cell_shards: &[ShardMask], now: Instant) -> Self {
        let build_cell = |&shards| CellLoad {
            shards,
            item_count: 0,
            answered_count: 0.0,
            decayed_at: now,
            refused_at: None,
        };
        let all_shards = cell_shards.iter().fold(ShardMask::EMPTY, |all, shards| all | *shards);
        let shards = all_shards.iter().map(|shard| {
            let cell_index = cell_shards.iter().position(|shards| shards.contains(shard));
            let cell_index = cell_index.expect("the shard is from `cell_shards`");
            ShardLoad { cell_index, item_count: 0, awaited_since: None, held_jobs: VecDeque::new() }
        });
        Self {
            allowance,
            cells: cell_shards.iter().map(build_cell).collect(),
            shards: shards.collect(),
            waiting_calls: VecDeque::new(),
            waiting_job_count: 0,
            held_shards: ShardMask::EMPTY,
            held_job_count: 0,
            started_jobs: Vec::new(),
            counted_jobs: Vec::new(),
        }
    }

    /// Returns whether any job waits. Time alone can then give [`Self::release_jobs`] a result.
    pub(crate) fn has_waiting_job(&self) -> bool {
        self.waiting_job_count + self.held_job_count > 0
    }

    /// Takes the first `jobs` of a call.
    pub(crate) fn admit_call(&mut self, jobs: Vec<Arc<Job>>, now: Instant) {
        let shards = jobs.iter().map(|job| job.shard).collect();
        if self.has_capacity(shards, now) {
            return self.start_call(jobs, now);
        }
        let late_at = now + (jobs[0].deadline - now) / 2;
        self.waiting_job_count += jobs.len();
        self.waiting_calls.push_back(WaitingCall { jobs, shards, late_at });
        while self.waiting_job_count > QUEUED_JOBS_MAX && self.waiting_calls.len() > 1 {
            self.remove_call(0).iter().for_each(|job| fail_job(job));
        }
    }

    /// Counts `job` as in progress until [`Self::finish_job`], whatever the limits.
    pub(crate) fn start_job(&mut self, job: Arc<Job>, now: Instant) {
        if job.mark_started() {
            let shard = &mut self.shards[job.shard.index()];
            shard.awaited_since.get_or_insert(now);
            shard.item_count += job.work.count_items();
            self.cells[shard.cell_index].item_count += job.work.count_items();
            if self.counted_jobs.len() == self.counted_jobs.capacity() {
                self.counted_jobs.retain(|job| job.strong_count() > 0);
                // Half stays free, so the removal costs a constant time for each job.
                let capacity = 2 * self.counted_jobs.len() + 16;
                self.counted_jobs.reserve(capacity - self.counted_jobs.len());
                self.counted_jobs.shrink_to(4 * capacity);
            }
            self.counted_jobs.push(Arc::downgrade(&job));
            self.started_jobs.push(job);
        }
    }

    /// Stops counting `job`, which has finished or was canceled. A repeated call has no effect.
    pub(crate) fn finish_job(&mut self, job: &Job, is_answered: bool, now: Instant) {
        if !job.mark_uncounted() {
            return;
        }
        let shard = &mut self.shards[job.shard.index()];
        let cell = &mut self.cells[shard.cell_index];
        shard.item_count -= job.work.count_items();
        cell.item_count -= job.work.count_items();
        if is_answered {
            shard.awaited_since = (shard.item_count > 0).then_some(now);
            cell.decay_answers(now);
            cell.answered_count += job.work.count_items() as f64;
        }
    }

    /// Does the periodic work whose cost is proportional to the number of jobs.
    pub(crate) fn scan_jobs(&mut self, now: Instant) {
        self.finish_uncollected_jobs(now);
        self.start_unblocked_calls(now);
    }

    /// Stops counting the finished and expired jobs. Their calls do that too, but only when they
    /// are polled, and the task that polls one may be awaiting a call that waits here.
    fn finish_uncollected_jobs(&mut self, now: Instant) {
        for job in std::mem::take(&mut self.counted_jobs).iter().filter_map(Weak::upgrade) {
            match job.is_awaited(now) {
                true => self.counted_jobs.push(Arc::downgrade(&job)),
                false => self.finish_job(&job, job.is_answered(), now),
            }
        }
    }

    /// Starts the calls that have capacity but are queued behind a call for a full cell, where
    /// [`Self::release_jobs`] stops.
    fn start_unblocked_calls(&mut self, now: Instant) {
        let mut full_shards = self.find_full_shards(now);
        for index in self.order_waiting_calls(now) {
            let call = &mut self.waiting_calls[index];
            if (call.shards & full_shards).is_empty() {
                let jobs = std::mem::take(&mut call.jobs);
                self.waiting_job_count -= jobs.len();
                if jobs[0].is_awaited(now) {
                    self.start_call(jobs, now);
                    full_shards = self.find_full_shards(now);
                }
            }
        }
        self.waiting_calls.retain(|call| !call.jobs.is_empty());
    }

    /// Returns the indexes of `waiting_calls` in the order in which the calls start.
    ///
    /// A burst is served in order. Once the oldest call is late the overload is lasting, and the
    /// newest go first, because the capacity would be wasted on calls that are about to time out.
    fn order_waiting_calls(&self, now: Instant) -> impl Iterator<Item = usize> + use<> {
        let call_count = self.waiting_calls.len();
        let is_late = self.waiting_calls.front().is_some_and(|oldest| now >= oldest.late_at);
        (0..call_count).map(move |step| if is_late { call_count - 1 - step } else { step })
    }

    /// Returns the shards of the cells that have no capacity.
    fn find_full_shards(&mut self, now: Instant) -> ShardMask {
        (0..self.cells.len()).fold(ShardMask::EMPTY, |full_shards, index| {
            let shards = self.cells[index].shards;
            if self.has_capacity(shards, now) { full_shards } else { full_shards | shards }
        })
    }

    /// Records that a node of the cell at `cell_index` has refused a request as overloaded.
    pub(crate) fn record_refusal(&mut self, cell_index: usize, now: Instant) {
        self.cells[cell_index].refused_at = Some(now);
    }

    /// Starts the waiting jobs that have capacity now. Returns all that have started since the
    /// previous call.
    pub(crate) fn release_jobs(&mut self, now: Instant) -> Vec<Arc<Job>> {
        self.held_shards.iter().for_each(|shard| self.release_held_jobs(shard, now));
        while let Some(index) = self.order_waiting_calls(now).next() {
            if !self.waiting_calls[0].jobs[0].is_awaited(now) {
                self.remove_call(0);
                continue;
            }
            if !self.has_capacity(self.waiting_calls[index].shards, now) {
                break;
            }
            let jobs = self.remove_call(index);
            self.start_call(jobs, now);
        }
        std::mem::take(&mut self.started_jobs)
    }

    fn release_held_jobs(&mut self, shard: ShardId, now: Instant) {
        while let Some(oldest) = self.shards[shard.index()].held_jobs.front() {
            let is_awaited = oldest.is_awaited(now);
            if is_awaited && (self.must_hold(shard, now) || !self.has_capacity(shard.into(), now)) {
                return;
            }
            let job = self.shards[shard.index()].held_jobs.pop_front().expect("it has a front");
            self.held_job_count -= 1;
            if is_awaited {
                self.start_job(job, now);
            }
        }
        self.held_shards.remove(shard);
    }

    fn start_call(&mut self, mut jobs: Vec<Arc<Job>>, now: Instant) {
        let held_jobs: Vec<_> = jobs.extract_if(.., |job| self.must_hold(job.shard, now)).collect();
        jobs.into_iter().for_each(|job| self.start_job(job, now));
        for job in held_jobs {
            self.held_shards.insert(job.shard);
            let queue = &mut self.shards[job.shard.index()].held_jobs;
            queue.push_back(job);
            if self.held_job_count < QUEUED_JOBS_MAX {
                self.held_job_count += 1;
            } else {
                fail_job(&queue.pop_front().expect("a job was just added"));
            }
        }
    }

    fn remove_call(&mut self, index: usize) -> Vec<Arc<Job>> {
        let call = self.waiting_calls.remove(index).expect("the index is in range");
        self.waiting_job_count -= call.jobs.len();
        call.jobs
    }

    /// Returns whether every cell of `shards` is below its limit, apart from its stalled shards.
    fn has_capacity(&mut self, shards: ShardMask, now: Instant) -> bool {
        self.cells.iter_mut().filter(|cell| !(cell.shards & shards).is_empty()).all(|cell| {
            let limit = cell.compute_limit(self.allowance, now);
            let loads = cell.shards.iter().map(|shard| &self.shards[shard.index()]);
            let active_counts = loads.filter(|load| !load.is_stalled(now)).map(|it| it.item_count);
            cell.item_count < limit
                || (!cell.is_overloaded(now) && active_counts.sum::<usize>() < limit)
        })
    }

    /// Returns whether a further job would only add to the backlog of a stalled `shard`.
    fn must_hold(&mut self, shard: ShardId, now: Instant) -> bool {
        let load = &self.shards[shard.index()];
        let cell = &mut self.cells[load.cell_index];
        load.is_stalled(now)
            && load.item_count > 0
            && cell.item_count >= cell.compute_limit(self.allowance, now)
    }
}

impl CellLoad {
    fn decay_answers(&mut self, now: Instant) {
        if now > self.decayed_at {
            let elapsed = now - std::mem::replace(&mut self.decayed_at, now);
            self.answered_count *= (-elapsed.div_duration_f64(BACKLOG_DURATION)).exp();
        }
    }

    /// Returns the number of items in progress at which new calls wait. It is at least 1.
    fn compute_limit(&mut self, allowance: usize, now: Instant) -> usize {
        self.decay_answers(now);
        let regained_allowance = self.refused_at.map_or(usize::MAX, |refused_at| {
            (now - refused_at).div_duration_f64(ALLOWANCE_DOUBLING_INTERVAL).exp2() as usize
        });
        let share = if self.is_overloaded(now) { REFUSED_BACKLOG_SHARE } else { 1.0 };
        allowance.min(regained_allowance) + (share * self.answered_count) as usize
    }

    fn is_overloaded(&self, now: Instant) -> bool {
        self.refused_at.is_some_and(|refused_at| now < refused_at + REFUSAL_DURATION)
    }
}

impl ShardLoad {
    fn is_stalled(&self, now: Instant) -> bool {
        self.awaited_since.is_some_and(|since| now >= since + STALL_TIMEOUT)
    }
}

fn fail_job(job: &Job) {
    if let Some(waker) = job.finish(Err(describe_backlog(job.shard))) {
        waker.wake();
    }
}

/// Returns the error of a job for `shard` that never left its throttle.
pub(crate) fn describe_backlog(shard: ShardId) -> Error {
    Error::Unavailable(format!("not sent to shard {shard}: earlier calls are still unanswered"))
}

#[cfg(test)]
mod tests;
