//! Leaves a gateway that is silent, answers no call, or cannot reach a cell.
//!
//! No peer watches a gateway for its clients, so a silent one gets a ping. A stalled cell looks like a
//! faulty gateway, but on every one. So its items only switch between the client's two connections, at
//! growing intervals, and never make the other items wait.

use std::sync::Arc;
use std::time::Duration;

use freshledger_protocol::NodeId;
use freshledger_protocol::wire::Refusal;
use freshledger_wire::schedule::Class;

use super::cell::CellClient;
use super::context::Context;
use super::gateway_bypass::leave_gateway;
use super::queue::JobQueue;
use super::requests::SentRequest;
use super::timers::Timer;
use super::tuning::{
    GATEWAY_OVERLOAD_BACKOFF, GATEWAY_REFUSAL_COUNT_MAX, GATEWAY_RETRY_BACKOFF, HEDGE_COST,
    SAME_NODE_RETRIES_MAX, SILENCE_BACKOFF,
};
use crate::{Error, Unavailable};

impl CellClient {
    pub(super) fn watch_gateways(&mut self, context: &mut Context) {
        while let Some(node) = self.pool.ping_silent_gateways(context) {
            self.pool.mark_unresponsive(context, node);
        }
        if let Some(node) = self.find_hung_gateway(context)
            && self.switch_gateway(context, node)
            && self.hedges.budget >= HEDGE_COST
        {
            self.hedges.budget -= HEDGE_COST;
            self.retry_requests(context, node, &Unavailable::SilentNode(node).into());
        }
    }

    /// Sets the timers of [`Self::watch_gateways`] for the calls that were just sent.
    pub(super) fn set_gateway_timers(&mut self, context: &mut Context) {
        self.pool.ping_silent_gateways(context);
        self.find_hung_gateway(context);
    }

    /// Returns the preferred gateway if it has decided nothing of a late call, or of any later one.
    fn find_hung_gateway(&self, context: &mut Context) -> Option<NodeId> {
        let connection = self.pool.find_preferred_connection()?;
        let request = self.requests.find_request_after(connection.node, connection.answered_id)?;
        let half_timeout = (request.jobs[0].deadline - request.sent_at) / 2;
        let delay = match request.class {
            // The gateway refuses the items of a bypassed cell only after its own timeout.
            _ if !self.bypass.shards.is_empty() => half_timeout * 7 / 4,
            // In an overload every gateway is late, and copies would add to it. So only later calls move.
            _ if self.hedges.budget < HEDGE_COST => half_timeout * 7 / 4,
            // These may wait for their admission on any node.
            Class::Restore | Class::Bulk => half_timeout.max(SILENCE_BACKOFF.initial),
            _ => half_timeout.clamp(
                connection.suspicion_delay,
                SILENCE_BACKOFF.initial.max(connection.suspicion_delay),
            ),
        };
        (request.jobs[0].failure_count < GATEWAY_REFUSAL_COUNT_MAX
            && context.has_reached(Timer::Hedge, request.sent_at + delay))
        .then_some(connection.node)
    }

    pub(super) fn handle_item_refusal(
        &mut self,
        context: &mut Context,
        mut request: SentRequest,
        refusal: Refusal,
    ) {
        // The gateway has admitted their restore.
        request.jobs.iter_mut().for_each(|job| job.announced_cost = None);
        if let Refusal::Unreachable(shards) = refusal {
            if shards.iter().next().is_some_and(|shard| self.bypass.add_cell(context, shard)) {
                self.switch_gateway(context, request.node);
            }
            return request.jobs.into_iter().for_each(|job| leave_gateway(context, job));
        }
        let is_slow = context.now >= request.sent_at + SILENCE_BACKOFF.initial / 2;
        let is_lasting = is_slow
            || request.jobs.iter().any(|job| job.failure_count >= GATEWAY_REFUSAL_COUNT_MAX);
        if is_lasting && matches!(refusal, Refusal::NoQuorum | Refusal::NotActive) {
            // A quick refusal first gets the time to pass, as in an election.
            let is_repeated =
                request.jobs.iter().any(|job| job.failure_count >= SAME_NODE_RETRIES_MAX);
            if is_slow || is_repeated {
                let error = Arc::new(Error::from_refusal(request.node, &refusal));
                request.jobs.iter().for_each(|job| job.caller().record_failure(&error));
                self.bypass.take_refused_jobs(context, &mut request.jobs);
            }
        }
        let node = request.node;
        if !request.jobs.is_empty()
            && self.retry_refused_jobs(context, request, refusal)
            && is_lasting
        {
            self.switch_gateway(context, node);
        }
    }

    /// Returns the least delay of the jobs of `request` after `refusal`, if that is a call.
    pub(super) fn compute_gateway_backoff(
        &self,
        context: &mut Context,
        request: &SentRequest,
        refusal: &Refusal,
    ) -> Duration {
        let failure_count = request.jobs.iter().map(|job| job.failure_count).min().unwrap_or(0);
        match refusal {
            _ if request.call.is_none() => Duration::ZERO,
            Refusal::Overloaded { .. } => {
                GATEWAY_OVERLOAD_BACKOFF.compute_delay(failure_count, &mut context.rng)
            }
            Refusal::NoQuorum => {
                GATEWAY_RETRY_BACKOFF.compute_delay(failure_count, &mut context.rng)
            }
            _ => Duration::ZERO,
        }
    }

    /// Ends the bypass of this cell if `gateway` is connected to the only member that the client can reach.
    /// A node has one connection, so the cell's own pool would never get any.
    pub(super) fn return_jobs_to_gateway(&mut self, context: &mut Context, gateway: &mut Self) {
        let is_member = |node| self.pool.find_member(node).is_some();
        if !gateway.pool.list_connected_nodes().any(is_member) || !self.pool.is_unreachable(context)
        {
            return;
        }
        self.pool.stop_connector(context);
        gateway.bypass.shards = gateway.bypass.shards - self.shards;
        for job in Vec::from_iter(self.queues.0.iter_mut().flat_map(JobQueue::take_jobs)) {
            context.moved_jobs.push(job.with_route(false));
        }
    }

    /// Asks the gateway for a head of each bypassed cell, if that is due. It sets no timer, so only a
    /// client in use does so.
    pub(super) fn probe_bypassed_cells(&mut self, context: &mut Context) {
        for job in self.bypass.take_due_probes(context) {
            self.queues[Class::Read].push(job);
        }
    }

    /// Prefers the spare to `node`, or opens one. Returns whether it has switched.
    fn switch_gateway(&mut self, context: &mut Context, node: NodeId) -> bool {
        let has_switched = self.switches.is_due(context) && self.pool.leave_gateway(context, node);
        if has_switched {
            self.switches.record_switch(context);
        }
        has_switched
    }
}
