//! Jobs of one class that wait to be sent, and their packing into requests within the protocol's limits.

use std::collections::{BTreeMap, VecDeque};
use std::task::Waker;
use std::time::Instant;

use freshledger_protocol::call::CheckItem;
use freshledger_protocol::limits::{SHARD_LIST_ENTRIES_MAX, SHARD_READS_MAX, SHARD_WRITES_MAX};
use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{ShardId, ShardMask};
use freshledger_wire::schedule::LIST_ENTRY_COST;

use super::tuning::BATCH_COST_MAX;
use crate::job::{CallItem, Job, Work};

const _: () = assert!(BATCH_COST_MAX <= SHARD_LIST_ENTRIES_MAX * LIST_ENTRY_COST);

#[derive(Default)]
pub(super) struct JobQueue {
    /// Oldest first, so that a call's jobs leave together.
    jobs: VecDeque<Job>,
    /// Includes every shard with a job.
    shards: ShardMask,
    cost: usize,
}

/// The jobs of one request.
#[derive(Default)]
pub(super) struct Batch {
    /// Sorted by shard, and within one in the order of their reads and writes.
    pub(super) jobs: Vec<Job>,
    pub(super) shards: BTreeMap<ShardId, ShardRequest>,
    /// Beside these, `shards` ask only for heads.
    pub(super) checks: Vec<CheckItem>,
    has_shard_work: bool,
    pub(super) cost: usize,
}

impl JobQueue {
    pub(super) fn len(&self) -> usize {
        self.jobs.len()
    }

    pub(super) fn shards(&self) -> ShardMask {
        self.shards
    }

    pub(super) fn cost(&self) -> usize {
        self.cost
    }

    pub(super) fn find_last_deadline(&self) -> Option<Instant> {
        self.jobs.back().map(|job| job.deadline)
    }

    /// Returns whether each job belongs to the first step of a restore, which announces a cost.
    pub(super) fn has_only_new_restores(&self) -> bool {
        self.jobs.iter().all(|job| job.announced_cost > Some(0))
    }

    pub(super) fn find_oldest_awaited(&self, now: Instant) -> Option<&Job> {
        self.jobs.iter().find(|job| job.is_awaited(now))
    }

    /// Returns whether the oldest job is a follow-up, which no other call's job could join.
    pub(super) fn is_follow_up_next(&self) -> bool {
        self.jobs.front().is_some_and(|job| matches!(job.work, Work::FollowUp(..)))
    }

    pub(super) fn push(&mut self, job: Job) {
        self.shards.insert(job.shard);
        self.cost += job.cost;
        self.jobs.push_back(job);
    }

    /// Drops the jobs that were canceled or have expired.
    pub(super) fn remove_finished(&mut self, now: Instant) {
        let jobs = self.take_jobs().into_iter();
        jobs.filter(|job| job.is_awaited(now)).for_each(|job| self.push(job));
    }

    pub(super) fn take_jobs(&mut self) -> VecDeque<Job> {
        std::mem::take(self).jobs
    }

    /// Finishes and removes each [`Work::Connect`], and returns the wakers to call.
    pub(super) fn finish_connects(&mut self) -> Vec<Waker> {
        let mut wakers = Vec::new();
        self.jobs.retain(|job| {
            let Work::Connect(reply) = &job.work else { return true };
            wakers.extend(reply.send_result(()));
            false
        });
        if self.jobs.is_empty() {
            self.shards = ShardMask::EMPTY;
        }
        wakers
    }

    /// Removes as many jobs on `shards` as fit in one request, and marks them as sent. Only a
    /// single job may exceed `cost_max`.
    pub(super) fn take_batch(
        &mut self,
        shards: ShardMask,
        cost_max: usize,
        now: Instant,
    ) -> Option<Batch> {
        let (mut batch, mut skipped) = (Batch::default(), Vec::new());
        let cost_max = cost_max.min(BATCH_COST_MAX);
        while let Some(job) = self
            .jobs
            .pop_front_if(|job| !shards.contains(job.shard) || batch.has_capacity(job, cost_max))
        {
            if !shards.contains(job.shard) {
                skipped.push(job);
                continue;
            }
            self.cost -= job.cost;
            if job.begin_send(now) {
                batch.add_job(job);
            }
        }
        if self.jobs.is_empty() {
            self.shards = skipped.iter().map(|job| job.shard).collect();
        }
        skipped.into_iter().rev().for_each(|job| self.jobs.push_front(job));
        batch.jobs.sort_by_key(|job| job.shard);
        (!batch.jobs.is_empty()).then_some(batch)
    }
}

/// Returns the request of `job` if it can share one with other jobs. The leaves of several shards
/// together could exceed the limit on a response.
fn find_shareable_request(job: &Job) -> Option<&ShardRequest> {
    match &job.work {
        Work::Certify(request, _) if request.leaf_read.is_none() => Some(request),
        _ => None,
    }
}

/// Returns whether `job` can be an item of a call of checks.
fn is_check_or_head(job: &Job) -> bool {
    match &job.work {
        Work::Certify(it, _) => {
            it.reads.is_empty() && it.writes.is_empty() && it.leaf_read.is_none()
        }
        work => matches!(work, Work::Check(CallItem::Check(_), _)),
    }
}

impl Batch {
    fn has_capacity(&self, job: &Job, cost_max: usize) -> bool {
        let Some(first) = self.jobs.first() else { return true };
        if let (Work::FollowUp(nonce, ..), Work::FollowUp(other, ..)) = (&first.work, &job.work) {
            return nonce == other
                && self.cost + job.cost <= cost_max
                && !self.shards.contains_key(&job.shard);
        }
        if !self.checks.is_empty() || matches!(job.work, Work::Check(..)) {
            return !self.has_shard_work
                && is_check_or_head(job)
                && self.cost + job.cost <= cost_max;
        }
        let Some(request) = find_shareable_request(first).and(find_shareable_request(job)) else {
            return false;
        };
        self.cost + job.cost <= cost_max
            && first.is_isolated == job.is_isolated
            && (!job.is_isolated || first.compute_write_kind() == job.compute_write_kind())
            && self.shards.get(&job.shard).is_none_or(|merged| {
                merged.reads.len() + request.reads.len() <= SHARD_READS_MAX
                    && merged.writes.len() + request.writes.len() <= SHARD_WRITES_MAX
            })
    }

    pub(super) fn add_job(&mut self, mut job: Job) {
        self.has_shard_work |= !is_check_or_head(&job);
        if let Work::Check(CallItem::Check(item), _) = &job.work {
            job.item_index = self.checks.len() as u32;
            self.checks.push(item.clone());
        }
        if let Work::Certify(request, _) | Work::FollowUp(_, request, _) = &job.work {
            let merged =
                self.shards.entry(job.shard).or_insert_with(|| ShardRequest::new(job.shard, 0));
            merged.reads.extend_from_slice(&request.reads);
            merged.writes.extend_from_slice(&request.writes);
            merged.leaf_read = request.leaf_read;
        }
        self.cost += job.cost;
        self.jobs.push(job);
    }
}
