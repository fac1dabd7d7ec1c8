//! The inputs of a gateway, and the order of its work.

use std::time::Instant;

use freshledger_protocol::call::CallKind;
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{NodeId, ShardId, ShardMask};
use freshledger_verifier::TrustedManifest;
use freshledger_wire::Response;

use crate::checks::Checks;
use crate::context::Context;
use crate::shard_lanes::ShardLanes;
use crate::tuning::TICK_INTERVAL;
use crate::{CallId, ConnectionId, IncomingCall, Output, RequestId, Statistics};

/// The deterministic core of a gateway.
///
/// The runtime calls [`Self::handle_time`], passes a batch of inputs, calls [`Self::flush`] and carries
/// out every [`Output`]. It does so again on the next input, or at [`Self::next_deadline`].
pub struct Gateway {
    context: Context,
    checks: Checks,
    shard_lanes: ShardLanes,
    tick_at: Instant,
}

impl Gateway {
    /// Creates a gateway without calls.
    pub fn new(now: Instant, manifest: TrustedManifest) -> Self {
        let context = Context::new(now, manifest);
        Self {
            context,
            checks: Checks::default(),
            shard_lanes: ShardLanes::default(),
            tick_at: now,
        }
    }

    /// Advances the clock. `now` must not decrease.
    pub fn handle_time(&mut self, now: Instant) {
        self.context.now = now;
    }

    /// Adopts the manifest by which the runtime routes requests.
    pub fn handle_manifest(&mut self, manifest: TrustedManifest) {
        self.context.upstream.replace_manifest(manifest);
        self.shard_lanes.assign_items(&self.context);
    }

    /// Takes a call. Its last [`Delivery`](crate::Delivery) follows by its deadline.
    pub fn handle_call(&mut self, incoming: IncomingCall) {
        let context = &mut self.context;
        context.downstream.add_call(&incoming);
        let IncomingCall { id, class, call, .. } = incoming;
        context.statistics.call_count += 1;
        context.statistics.item_count += call.kind.count_items() as u64;
        let manifest = &context.upstream.manifest;
        if call.manifest_version < manifest.version {
            let refusal = Refusal::ManifestOutdated(Box::new(manifest.signed().clone()));
            return context.downstream.refuse_call(id, refusal);
        }
        match call.kind {
            CallKind::Checks(checks, head_shards) => {
                self.checks.queue_call(context, (id, class), checks, head_shards)
            }
            CallKind::Listing(page) => self.checks.queue_listing(context, (id, class), &page),
            CallKind::Shards(shards) => self.shard_lanes.queue_call(context, id, class, shards),
        }
    }

    /// Forgets `connection`, and drops its open `calls`.
    pub fn handle_disconnect(&mut self, connection: ConnectionId, calls: &[CallId]) {
        self.context.downstream.remove_connection(connection, calls);
    }

    /// Takes a frame that `node` has sent for request `id`, other than a refusal.
    pub fn handle_response(&mut self, id: RequestId, node: NodeId, response: Response) {
        let Self { context, checks, shard_lanes, .. } = self;
        match shard_lanes.has_round(id) {
            true => shard_lanes.handle_response(context, checks, id, node, response),
            false => checks.handle_response(context, id, node, response),
        }
    }

    /// Notes that `shards` of request `id` will get no answer.
    pub fn handle_failure(&mut self, id: RequestId, shards: ShardMask, refusal: Refusal) {
        let Self { context, checks, shard_lanes, .. } = self;
        if let Refusal::Unreachable(cell_shards) = refusal {
            let indexes = context.upstream.cell_indexes.iter().zip(0..);
            for (&index, _) in indexes.filter(|(_, shard)| cell_shards.contains(ShardId(*shard))) {
                context.upstream.cells[index].is_silent = true;
            }
        }
        // The calls of refused credentials have ended before, so the cell refuses the gateway itself.
        let refusal =
            &if let Refusal::Unauthorized(_) = refusal { Refusal::NotActive } else { refusal };
        match shard_lanes.has_round(id) {
            true => shard_lanes.handle_failure(context, id, shards, refusal),
            false => checks.handle_failure(context, id, shards, refusal),
        }
    }

    /// Acts on the inputs since the previous call.
    pub fn flush(&mut self) {
        let Self { context, checks, shard_lanes, tick_at } = self;
        context.wake_at = None;
        if context.now >= *tick_at {
            *tick_at = context.now + TICK_INTERVAL;
            context.downstream.expire_calls(context.now);
            checks.handle_tick(context);
            shard_lanes.handle_tick(context);
        }
        shard_lanes.start_rounds(context);
        checks.advance_rounds(context);
        context.downstream.deliver_refusals();
        if context.downstream.count_calls() > 0 || !checks.is_idle() || !shard_lanes.is_idle() {
            context.has_reached(*tick_at);
        }
    }

    /// Returns the next effect.
    pub fn poll_output(&mut self) -> Option<Output> {
        let Context { outputs, downstream, .. } = &mut self.context;
        outputs.pop_front().or_else(|| downstream.deliveries.pop_front().map(Output::Deliver))
    }

    /// Returns when the next flush is due without any input.
    pub fn next_deadline(&self) -> Option<Instant> {
        self.context.wake_at
    }

    /// Returns the counts and the gauges.
    pub fn get_statistics(&self) -> Statistics {
        let Context { upstream, downstream, statistics, .. } = &self.context;
        Statistics {
            refused_item_count: downstream.refused_item_count,
            open_call_count: downstream.count_calls(),
            open_item_count: downstream.open_item_count,
            silent_cell_count: upstream.cells.iter().filter(|cell| cell.is_silent).count(),
            ..*statistics
        }
    }
}
