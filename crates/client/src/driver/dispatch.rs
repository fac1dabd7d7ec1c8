//! Sends the queued jobs.

use std::sync::Arc;
use std::time::Duration;

use freshledger_protocol::limits::CELL_SIZE;
use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{NodeId, Nonce, ShardId, ShardMask};
use rand::seq::IteratorRandom;

use super::queue::Batch;
use super::{Attempt, Driver, Part, Payload};
use crate::Error;
use crate::job::{Class, Job, Work};
use crate::random::generate_seed;

const QUEUED_JOBS_MAX: usize = 262_144;
/// How often jobs that cannot be sent are checked for cancellation.
const QUEUE_SCAN_INTERVAL: Duration = Duration::from_millis(500);
/// A request costs as much CPU as about 30 checks or writes. While this many are unanswered, a
/// further one waits for an answer, or until a spacing has passed since the last.
const UNSPACED_ATTEMPTS_MAX: usize = 2;
/// The spacing is the latency divided by this, within the two bounds.
const SPACING_LATENCY_DIVISOR: u32 = 8;
const SPACING_MIN: Duration = Duration::from_millis(1);
const SPACING_MAX: Duration = Duration::from_millis(4);

impl Driver {
    pub(super) fn admit_job(&mut self, job: Arc<Job>) {
        if self.queue.len() + self.delayed.len() < QUEUED_JOBS_MAX {
            return self.queue.push(job);
        }
        let reason = format!("the client's queue is at its limit of {QUEUED_JOBS_MAX} jobs");
        self.finish_job(&job, Err(Error::Unavailable(reason)));
    }

    pub(super) fn send_batches(&mut self) {
        if self.queue.is_empty() || self.defer_for_handover() {
            return;
        }
        let previous_request_id = self.last_request_id;
        for class in Class::ALL {
            let mut routed_shards = [ShardMask::EMPTY; CELL_SIZE];
            for shard in self.queue.get_waiting_shards(class).iter() {
                if let Some(index) = self.pool.route_shard(shard, self.now, &mut self.timer) {
                    routed_shards[index].insert(shard);
                }
            }
            for (index, shards) in routed_shards.into_iter().enumerate() {
                if shards.is_empty() || self.defer_request(index, class) {
                    continue;
                }
                while self.pool.coordinators[index].has_capacity(class, self.now, &mut self.timer)
                    && !self.defer_bulk_read(index, class)
                    && let Some(batch) = self.queue.take_batch(class, shards, self.now)
                {
                    self.send_batch(self.pool.coordinators[index].node, class, batch);
                }
            }
        }
        if !self.queue.is_empty() {
            self.timer.schedule(self.now + QUEUE_SCAN_INTERVAL);
        }
        if self.last_request_id != previous_request_id {
            self.send_due_probes();
        }
    }

    /// Returns whether all jobs wait, because a faster coordinator takes over once the requests in
    /// progress end. Its first answers would otherwise supersede theirs, and all would be repeated.
    fn defer_for_handover(&mut self) -> bool {
        let Some((node, won_at)) = self.pool.probe_winner else { return false };
        let deadline = won_at + self.hedging.compute_delay(Class::Read, 0, Duration::ZERO);
        let is_busy = self.deliveries.is_verifying()
            || self.attempts.values().any(|attempt| !attempt.is_probe);
        if is_busy && self.now < deadline {
            self.timer.schedule(deadline);
            return true;
        }
        self.pool.probe_winner = None;
        self.pool.prefer_coordinator(node);
        false
    }

    /// Returns whether the jobs of `class` for the coordinator at `index` wait for more to join them.
    fn defer_request(&mut self, index: usize, class: Class) -> bool {
        let coordinator = &self.pool.coordinators[index];
        let spacing = self.hedging.get_mean_latency(class) / SPACING_LATENCY_DIVISOR;
        let send_at = coordinator.sent_at[class as usize] + spacing.clamp(SPACING_MIN, SPACING_MAX);
        let is_deferred = !class.is_bulk()
            && coordinator.attempt_counts[class as usize] >= UNSPACED_ATTEMPTS_MAX
            && self.now < send_at;
        if is_deferred {
            self.timer.schedule(send_at);
        }
        is_deferred
    }

    fn defer_bulk_read(&mut self, index: usize, class: Class) -> bool {
        let attempt_count = self.pool.coordinators[index].attempt_counts[class as usize];
        let send_at = self.bulk_pacer.find_deferral(class, attempt_count, self.now);
        send_at.inspect(|&send_at| self.timer.schedule(send_at)).is_some()
    }

    fn send_due_probes(&mut self) {
        let probed_nodes = self.pool.start_probes(self.now, &mut self.timer);
        if !probed_nodes.is_empty() {
            let shards = self.shared.cells[self.cell_index].shards.iter();
            let shard = shards.choose(&mut rand::rng()).expect("a cell has a shard");
            probed_nodes.into_iter().for_each(|node| self.send_probe(node, shard));
        }
    }

    /// Asks `node` for a certified head of `shard` that no job waits for.
    pub(super) fn send_probe(&mut self, node: NodeId, shard: ShardId) {
        let mut batch = Batch::default();
        batch.shards.push(ShardRequest::new(shard, 0));
        batch.parts.push(Part { shard, jobs: Vec::new(), is_hedged: false });
        self.send_batch(node, Class::Read, batch);
    }

    fn send_batch(&mut self, node: NodeId, class: Class, batch: Batch) {
        let Batch { parts, shards, item_count, .. } = batch;
        let first_work = parts[0].jobs.first().map(|job| &job.work);
        let payload = match first_work {
            Some(Work::Link(heads)) => Payload::Link(heads.clone()),
            Some(Work::LogRoot(head, size)) => Payload::LogRoot(head.clone(), *size),
            Some(Work::Recorded(request)) => Payload::Certified(Arc::clone(request)),
            _ => {
                // The batch is closed, so the nonce is created after all of its calls began.
                let nonce = Nonce(generate_seed());
                let tracker = &self.shared.trust.lock().tracker;
                Payload::Certified(Arc::new(tracker.begin_request(nonce, class.is_bulk(), shards)))
            }
        };
        self.last_request_id += 1;
        let id = self.last_request_id;
        let coordinator = self.pool.get_coordinator(node);
        match &payload {
            Payload::Certified(pending) => {
                coordinator.connection.queue_certified(id, pending.request());
                self.shared.statistics.lock().request_count += 1;
            }
            Payload::Link(heads) => coordinator.connection.queue_request(id, heads.to_request()),
            Payload::LogRoot(head, size) => {
                coordinator.connection.queue_request(id, head.to_prefix_request(*size))
            }
        }
        coordinator.attempt_counts[class as usize] += 1;
        coordinator.sent_at[class as usize] = self.now;
        self.bulk_pacer.record_request(class, item_count, self.now);
        let (sent_at, is_probe) = (self.now, first_work.is_none());
        let delay = self.hedging.compute_delay(class, item_count, coordinator.connect_time);
        let hedge_at = sent_at + delay;
        self.timer.schedule(hedge_at);
        self.attempts
            .insert(id, Attempt { node, class, payload, parts, is_probe, sent_at, hedge_at });
    }
}
