//! Jobs that wait to be sent, and their packing into requests within the protocol's limits.

use std::collections::VecDeque;
use std::sync::Arc;

use freshledger_protocol::ShardMask;
use freshledger_protocol::limits::{
    REQUEST_BYTES_MAX, SHARD_LIST_ENTRIES_MAX, SHARD_READS_MAX, SHARD_WRITES_MAX,
};
use freshledger_protocol::wire::ShardRequest;
use tokio::time::Instant;

use super::Part;
use crate::job::{Class, Job, PerClass, Work, count_bytes, count_list_entries};

/// Reserves space for the fixed fields of the request and of its shards, and for its reads.
const BATCH_WRITE_BYTES_MAX: usize = REQUEST_BYTES_MAX / 2;
/// A request's reads and writes. More go into further requests, so the node proves one while the
/// client verifies others on several cores. A restore with 512 checks still fits in one.
const BATCH_ITEMS_MAX: usize = 1_024;

#[derive(Default)]
pub(super) struct JobQueue {
    /// Indexed by shard.
    jobs: PerClass<Vec<VecDeque<Arc<Job>>>>,
    waiting_shards: PerClass<ShardMask>,
    job_count: usize,
}

/// The jobs of one request.
#[derive(Default)]
pub(super) struct Batch {
    pub(super) parts: Vec<Part>,
    pub(super) shards: Vec<ShardRequest>,
    pub(super) item_count: usize,
    job_count: usize,
    write_bytes: usize,
    /// The limit for one shard is applied to the whole request, which also bounds its response.
    list_entry_count: usize,
    /// Whether it holds a job that needs a request of its own.
    is_exclusive: bool,
}

impl JobQueue {
    pub(super) fn len(&self) -> usize {
        self.job_count
    }

    pub(super) fn is_empty(&self) -> bool {
        self.job_count == 0
    }

    pub(super) fn get_waiting_shards(&self, class: Class) -> ShardMask {
        self.waiting_shards[class as usize]
    }

    pub(super) fn push(&mut self, job: Arc<Job>) {
        let queues = &mut self.jobs[job.class as usize];
        if queues.len() <= job.shard.index() {
            queues.resize_with(job.shard.index() + 1, VecDeque::new);
        }
        self.waiting_shards[job.class as usize].insert(job.shard);
        self.job_count += 1;
        queues[job.shard.index()].push_back(job);
    }

    /// Drops the jobs that were canceled, have expired or were answered through another request.
    pub(super) fn remove_finished(&mut self, now: Instant) {
        for (queues, waiting_shards) in self.jobs.iter_mut().zip(&mut self.waiting_shards) {
            for shard in waiting_shards.iter() {
                let queue = &mut queues[shard.index()];
                self.job_count -= queue.len();
                queue.retain(|job| job.is_awaited(now));
                self.job_count += queue.len();
                if queue.is_empty() {
                    waiting_shards.remove(shard);
                }
            }
        }
    }

    /// Removes as many jobs of `class` on `shards` as fit in one request, and marks them as sent.
    pub(super) fn take_batch(
        &mut self,
        class: Class,
        shards: ShardMask,
        now: Instant,
    ) -> Option<Batch> {
        let mut batch = Batch::default();
        for shard in (shards & self.get_waiting_shards(class)).iter() {
            let queue = &mut self.jobs[class as usize][shard.index()];
            let (mut request, mut jobs) = (ShardRequest::new(shard, 0), Vec::new());
            while let Some(job) = queue.pop_front_if(|job| batch.has_capacity(&request, &job.work))
            {
                self.job_count -= 1;
                if job.begin_send(now) {
                    batch.add_work(&mut request, &job.work);
                    jobs.push(job);
                }
            }
            if queue.is_empty() {
                self.waiting_shards[class as usize].remove(shard);
            }
            if !jobs.is_empty() {
                batch.shards.push(request);
                batch.parts.push(Part { shard, jobs, is_hedged: false });
            }
        }
        (!batch.parts.is_empty()).then_some(batch)
    }
}

impl Batch {
    fn has_capacity(&self, request: &ShardRequest, work: &Work) -> bool {
        let has_item_capacity = |count| self.item_count + count <= BATCH_ITEMS_MAX;
        match work {
            _ if self.is_exclusive => false,
            Work::Head => true,
            Work::Reads(reads) => {
                has_item_capacity(reads.len())
                    && request.reads.len() + reads.len() <= SHARD_READS_MAX
                    && self.list_entry_count + count_list_entries(reads) <= SHARD_LIST_ENTRIES_MAX
            }
            Work::Writes(writes) => {
                has_item_capacity(writes.len())
                    && request.writes.len() + writes.len() <= SHARD_WRITES_MAX
                    && self.write_bytes + count_bytes(writes) <= BATCH_WRITE_BYTES_MAX
            }
            Work::Leaves(_) | Work::Recorded(_) | Work::Link(_) | Work::LogRoot(..) => {
                self.job_count == 0
            }
        }
    }

    fn add_work(&mut self, request: &mut ShardRequest, work: &Work) {
        self.job_count += 1;
        match work {
            Work::Head => {}
            Work::Reads(reads) => {
                self.item_count += reads.len();
                self.list_entry_count += count_list_entries(reads);
                request.reads.extend_from_slice(reads);
            }
            Work::Writes(writes) => {
                self.item_count += writes.len();
                self.write_bytes += count_bytes(writes);
                request.writes.extend_from_slice(writes);
            }
            // The leaves of several shards together could exceed the limit on a response.
            Work::Leaves(read) => (request.leaf_read, self.is_exclusive) = (Some(*read), true),
            Work::Recorded(_) | Work::Link(_) | Work::LogRoot(..) => self.is_exclusive = true,
        }
    }
}
