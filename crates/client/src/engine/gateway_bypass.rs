//! Reaches a cell directly while the client's gateways cannot, as behind a firewall between cells.
//!
//! Only that cell is bypassed. A whole fleet that went direct to all cells, because one has failed, would
//! overload the others. A gateway that cannot connect names the cell. Any other refusal does not, so a
//! check first takes its own steps, each of whose reads has one shard.

use std::sync::Arc;
use std::time::Instant;

use freshledger_protocol::{ObjectKey, ShardId, ShardMask};
use freshledger_wire::schedule::Class;

use super::context::Context;
use super::tuning::{BYPASS_PROBE_INTERVAL, GATEWAY_REFUSAL_COUNT_MAX, SILENCE_BACKOFF};
use crate::job::{CallItem, Job, Work};

#[derive(Default)]
pub(super) struct Bypass {
    /// Those of the bypassed cells.
    pub(super) shards: ShardMask,
    /// When the gateway is next asked for their heads.
    probe_at: Option<Instant>,
    /// Until when a single refusal suffices, because both gateways have just refused a check.
    suspected_until: Option<Instant>,
}

fn get_cell_shards(context: &Context, shard: ShardId) -> ShardMask {
    context.state.get_manifest().cells[context.state.get_cell_index(shard)].shards
}

impl Bypass {
    /// Returns whether `job` is known to need a bypassed cell.
    pub(super) fn includes_job(&self, context: &Context, job: &Job) -> bool {
        match &job.work {
            _ if self.shards.is_empty() => false,
            Work::Connect(_) => false,
            Work::Check(CallItem::Listing(_), _) => true,
            Work::Check(CallItem::Check(item), _) if item.principal.is_account() => {
                let account = ObjectKey::for_account(&item.principal);
                self.shards.contains(job.shard)
                    || self.shards.contains(account.compute_shard(context.state.shard_count))
            }
            _ => self.shards.contains(job.shard),
        }
    }

    /// Notes that a gateway has sent a head of `shard`.
    pub(super) fn record_head(&mut self, context: &Context, shard: ShardId) {
        if self.shards.contains(shard) {
            self.shards = self.shards - get_cell_shards(context, shard);
        }
    }

    /// Bypasses the cell of `shard`, which need not exist. Returns whether that is new.
    pub(super) fn add_cell(&mut self, context: &Context, shard: ShardId) -> bool {
        let is_new = shard.0 < context.state.shard_count && !self.shards.contains(shard);
        if is_new {
            self.shards = self.shards | get_cell_shards(context, shard);
            self.probe_at = Some(context.now + BYPASS_PROBE_INTERVAL);
        }
        is_new
    }

    /// Returns a job for a head of each bypassed cell, if that is due.
    pub(super) fn take_due_probes(&mut self, context: &Context) -> Vec<Job> {
        let (mut shards, now, mut jobs) = (self.shards, context.now, Vec::new());
        if shards.is_empty() || self.probe_at.is_some_and(|time| now < time) {
            return jobs;
        }
        self.probe_at = Some(now + BYPASS_PROBE_INTERVAL);
        while let Some(shard) = shards.iter().next() {
            shards = shards - get_cell_shards(context, shard) - shard.into();
            let work = Work::for_unawaited_head(shard);
            let mut job = Job::new(shard, Class::Read, now + SILENCE_BACKOFF.initial / 2, work)
                .with_route(false);
            // Its delay is no reason to leave the gateway.
            job.failure_count = GATEWAY_REFUSAL_COUNT_MAX;
            jobs.push(job);
        }
        jobs
    }

    /// Takes `jobs` that a gateway could not get certified for a long time. Removes those that have also
    /// failed before, or all while a cell is suspected.
    pub(super) fn take_refused_jobs(&mut self, context: &mut Context, jobs: &mut Vec<Job>) {
        let is_suspected = !self.shards.is_empty() || self.suspected_until > Some(context.now);
        for job in jobs.extract_if(.., |job| is_suspected || job.failure_count > 0) {
            if matches!(job.work, Work::Check(..)) {
                self.suspected_until = Some(context.now + 2 * SILENCE_BACKOFF.initial);
            } else {
                self.add_cell(context, job.shard);
            }
            leave_gateway(context, job);
        }
    }
}

/// Queues `job` for its cell. A check ends without reads, so that its caller takes its own steps.
pub(super) fn leave_gateway(context: &mut Context, job: Job) {
    match &job.work {
        Work::Check(_, reply) => context.wakers.extend(reply.send_result(Arc::default())),
        _ => context.moved_jobs.push(job.with_route(true)),
    }
}
