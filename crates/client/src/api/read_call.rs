//! Groups a call's reads into jobs, and decides when further reads are sent.

use std::time::Instant;

use freshledger_protocol::limits::{SHARD_LIST_ENTRIES_MAX, SHARD_READS_MAX};
use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{Read, ShardId, ShardMask};
use freshledger_verifier::ProvenRead;

use crate::Error;
use crate::call::{Call, CallContext};
use crate::job::{ShardResults, Work};

/// Reads wait for a call's earlier reads for at most its remaining time divided by this.
const HOLD_TIME_DIVISOR: u32 = 4;

/// Each tag of a job, with the index of its result. Tags of equal reads are adjacent. The job of a single
/// check has one tag, which this holds without an allocation.
pub(super) type JobTags<Tag> = smallvec::SmallVec<[(usize, Tag); 1]>;

/// Reads in progress. Each has a `Tag` that comes back with its result. Equal reads that are submitted
/// together are sent once.
pub(super) struct ReadCall<'a, Tag> {
    pub(super) call: Call<'a, JobTags<Tag>, ShardResults>,
    unsent: Vec<(ShardId, Read, Tag)>,
    /// The latest time at which further reads are submitted.
    submit_at: Option<Instant>,
    /// The indexes of the jobs for which further reads wait, and of those that have outlasted a wait.
    awaited_jobs: Vec<usize>,
    stalled_jobs: Vec<usize>,
}

impl<'a, Tag: Copy> ReadCall<'a, Tag> {
    pub(super) fn new(context: CallContext<'a>) -> Self {
        let (unsent, submit_at, awaited_jobs, stalled_jobs) = Default::default();
        Self { call: Call::new(context), unsent, submit_at, awaited_jobs, stalled_jobs }
    }

    pub(super) fn reserve_reads(&mut self, read_count: usize) {
        self.unsent.reserve(read_count);
    }

    pub(super) fn add_read(&mut self, shard: ShardId, read: Read, tag: Tag) {
        self.unsent.push((shard, read, tag));
    }

    pub(super) fn list_unsent_shards(&self) -> ShardMask {
        self.unsent.iter().map(|(shard, ..)| *shard).collect()
    }

    /// Returns the tags and results of some submitted reads of one shard, or `None` if none is left.
    pub(super) async fn receive_reads(
        &mut self,
    ) -> Option<(JobTags<Tag>, Result<Vec<ProvenRead>, Error>)> {
        let (tags, results) = self.call.receive_result().await?;
        Some((tags, results.map(|results| results.reads)))
    }

    /// Holds back further reads while earlier ones are in progress, so that they share one request
    /// for each cell, and are sent when the heads of all cells are known. The call waits for its
    /// slowest read anyway. A stalled shard holds them for only a part of the remaining time, and
    /// only once if other shards set the pace.
    /// Returns `false` once they are due.
    pub(super) async fn wait_for_earlier_read(&mut self) -> bool {
        let submit_at =
            *self.submit_at.get_or_insert_with(|| self.call.context.compute_hold_deadline());
        while self.awaited_jobs.pop_if(|it| self.call.find_pending_shard(*it).is_none()).is_some() {
        }
        let has_result =
            !self.awaited_jobs.is_empty() && self.call.wait_for_result(submit_at).await;
        if !has_result {
            self.stalled_jobs.append(&mut self.awaited_jobs);
        }
        has_result
    }

    /// Lets further reads wait for the jobs from `first_index` on, except on stalled shards. If they
    /// are all on those, the wait is the only bound on the rate of rounds.
    fn await_jobs(&mut self, first_index: usize) {
        let call = &self.call;
        self.stalled_jobs.retain(|index| call.find_pending_shard(*index).is_some());
        let stalled_shards: ShardMask =
            self.stalled_jobs.iter().filter_map(|index| call.find_pending_shard(*index)).collect();
        let is_stalled =
            |index| call.find_pending_shard(index).is_some_and(|it| stalled_shards.contains(it));
        let indexes = first_index..call.get_job_count();
        let are_all_stalled = indexes.clone().all(is_stalled);
        self.awaited_jobs.extend(indexes.filter(|index| are_all_stalled || !is_stalled(*index)));
    }

    /// Turns the unsent reads into jobs of `call`.
    pub(super) fn submit_reads(&mut self) {
        self.submit_at = None;
        self.unsent.sort_unstable_by(|left, right| (left.0, &left.1).cmp(&(right.0, &right.1)));
        let first_index = self.call.get_job_count();
        for mut remaining in self.unsent.chunk_by(|left, right| left.0 == right.0) {
            while let Some(&(shard, ..)) = remaining.first() {
                let mut reads = Vec::with_capacity(remaining.len().min(SHARD_READS_MAX));
                let (mut tags, mut entry_count) = (JobTags::with_capacity(reads.capacity()), 0);
                for equal_reads in remaining.chunk_by(|left, right| left.1 == right.1) {
                    let (_, read, _) = equal_reads[0];
                    entry_count += read.count_listed_entries();
                    if reads.len() == SHARD_READS_MAX || entry_count > SHARD_LIST_ENTRIES_MAX {
                        break;
                    }
                    tags.extend(equal_reads.iter().map(|&(.., tag)| (reads.len(), tag)));
                    reads.push(read);
                }
                remaining = &remaining[tags.len()..];
                let request = ShardRequest { reads, ..ShardRequest::new(shard, 0) };
                self.call.add_job(shard, tags, |reply| Work::Certify(request, reply));
            }
        }
        self.unsent.clear();
        self.await_jobs(first_index);
    }
}

impl CallContext<'_> {
    /// Returns until when a stalled shard may delay the further reads of other shards.
    pub(super) fn compute_hold_deadline(self) -> Instant {
        let now = self.runtime.get_time();
        now + (self.deadline - now) / HOLD_TIME_DIVISOR
    }
}
