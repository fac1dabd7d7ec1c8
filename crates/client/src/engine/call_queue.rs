//! Holds new calls until each cell that they need has credit, so that an overload delays whole calls.
//!
//! A call needs several cells and often two steps. If its jobs competed one by one, nearly every call
//! would lose a part. `journal/overload.md` has the measurements.

use std::collections::VecDeque;
use std::time::Instant;

use super::cell::CellClient;
use super::context::Context;
use super::tuning::QUEUED_JOBS_MAX;
use crate::Unavailable;
use crate::job::{Job, Step};
use freshledger_protocol::ShardMask;

struct WaitingCall {
    jobs: Vec<Job>,
    shards: ShardMask,
    /// When half of the call's remaining time has passed.
    late_at: Instant,
}

impl WaitingCall {
    /// Returns the shards of the cells that the call needs and that have no credit.
    fn find_blocking_shards(&self, context: &mut Context, cells: &[CellClient]) -> ShardMask {
        let (gateway, cells) = cells.split_last().expect("the gateways' client is last");
        let cells = if self.jobs[0].is_direct { cells } else { std::slice::from_ref(gateway) };
        cells.iter().fold(ShardMask::EMPTY, |blocking_shards, cell| {
            let shards = cell.shards;
            let may_start =
                (shards & self.shards).is_empty() || cell.has_credit(context, self.jobs[0].class);
            if may_start { blocking_shards } else { blocking_shards | shards }
        })
    }
}

/// The waiting calls of one class.
#[derive(Default)]
pub(super) struct CallQueue {
    calls: VecDeque<WaitingCall>,
    job_count: usize,
    /// The cells that have blocked a call since the last one started. New calls leave their credit to
    /// the waiting ones, or a call that needs several cells would never find them free together.
    contended_shards: ShardMask,
}

impl CallQueue {
    pub(super) fn admit_step(
        &mut self,
        context: &mut Context,
        cells: &mut [CellClient],
        step: Step,
    ) {
        let Step { jobs, is_first } = step;
        let late_at = context.now + (jobs[0].deadline - context.now) / 2;
        let call =
            WaitingCall { shards: jobs.iter().map(|job| job.shard).collect(), jobs, late_at };
        if !is_first
            || ((call.shards & self.contended_shards) | call.find_blocking_shards(context, cells))
                .is_empty()
        {
            return start_jobs(context, cells, call.jobs);
        }
        self.job_count += call.jobs.len();
        self.calls.push_back(call);
        while self.job_count > QUEUED_JOBS_MAX && self.calls.len() > 1 {
            self.remove_call(0)
                .iter()
                .for_each(|job| context.fail_job(job, Unavailable::NotSent(job.shard)));
        }
    }

    /// Starts waiting calls in order. Once the oldest is late the overload is lasting, and the newest
    /// go first, because the capacity would be wasted on calls that are about to time out.
    /// Returns whether any call has left.
    pub(super) fn release_calls(
        &mut self,
        context: &mut Context,
        cells: &mut [CellClient],
    ) -> bool {
        let call_count = self.calls.len();
        while let Some(oldest) = self.calls.front() {
            if !oldest.jobs[0].is_awaited(context.now) {
                self.remove_call(0);
                continue;
            }
            let index = if context.now >= oldest.late_at { self.calls.len() - 1 } else { 0 };
            let blocking_shards = self.calls[index].find_blocking_shards(context, cells);
            if !blocking_shards.is_empty() {
                self.contended_shards = self.contended_shards | blocking_shards;
                return self.calls.len() < call_count;
            }
            self.contended_shards = ShardMask::EMPTY;
            start_jobs(context, cells, self.remove_call(index));
        }
        self.contended_shards = ShardMask::EMPTY;
        call_count > 0
    }

    fn remove_call(&mut self, index: usize) -> Vec<Job> {
        let call = self.calls.remove(index).expect("the index is in range");
        self.job_count -= call.jobs.len();
        call.jobs
    }
}

pub(super) fn start_jobs(context: &mut Context, cells: &mut [CellClient], jobs: Vec<Job>) {
    for job in jobs {
        let index =
            if job.is_direct { context.state.get_cell_index(job.shard) } else { cells.len() - 1 };
        cells[index].queue_job(context, job);
    }
}
