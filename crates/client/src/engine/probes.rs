//! Compares a busy client's two nodes, because their peers cannot see a slow path to this client.
//!
//! Both nodes get a request for a head at the same instant. The next pair evaluates the result, so
//! probes need no timer.

use freshledger_protocol::ShardId;
use freshledger_wire::schedule::Class;

use super::cell::CellClient;
use super::context::Context;
use super::probe_results::{Probe, Probes};
use super::queue::Batch;
use super::tuning::{PROBE_INTERVAL, PROBE_INTERVAL_MAX, PROBE_REQUEST_COUNT, PROBE_WIN_COUNT};
use crate::job::{Job, Work};

impl CellClient {
    /// Sends a pair of probes for `shard` if one is due, or prefers a spare that has won enough pairs.
    pub(super) fn probe_nodes(&mut self, context: &mut Context, shard: ShardId) {
        let (probes, now) = (&mut self.probes, context.now);
        if now >= *probes.counted_since.get_or_insert(now) + PROBE_INTERVAL_MAX {
            *probes = Probes::default();
        }
        let Some((first, spare)) = self.pool.list_pairs().next() else { return };
        if probes.request_count < PROBE_REQUEST_COUNT
            || probes.last_pair.is_some_and(|(sent_at, _)| now < sent_at + PROBE_INTERVAL)
            || [first, spare].iter().any(|it| !it.is_healthy() || it.has_expired(now))
        {
            return;
        }
        let nodes = [first.node, spare.node];
        (probes.request_count, probes.counted_since) = (0, None);
        probes.win_count = if probes.has_spare_won(nodes) { probes.win_count + 1 } else { 0 };
        if probes.win_count == PROBE_WIN_COUNT {
            *probes = Probes::default();
            return self.pool.prefer_spare(context);
        }
        let pair = nodes.map(|node| {
            let work = Work::for_unawaited_head(shard);
            let mut job = Job::new(shard, Class::Read, now + PROBE_INTERVAL, work)
                .with_route(!self.pool.is_gateway);
            // Only a first attempt is hedged.
            job.failure_count = 1;
            let mut batch = Batch::default();
            batch.add_job(job);
            self.send_batch(context, node, Class::Read, batch);
            context.statistics.probe_count += 1;
            Probe { node, id: context.last_request_id, latency: None }
        });
        self.probes.last_pair = Some((now, pair));
    }
}
