//! Moves late requests to the other connection, and abandons their first copies.
//!
//! In an overload every request is late, and copies would add to it. So a request moves only if its
//! node is reported as slow, or within a budget that answers refill.

use std::time::{Duration, Instant};

use freshledger_protocol::NodeId;
use freshledger_wire::schedule::Class;

use super::cell::CellClient;
use super::connection::{Connection, DueFrame};
use super::context::Context;
use super::timers::Timer;
use super::tuning::{
    HEDGE_COST, HEDGE_DELAY_MIN, HEDGE_DELAY_PER_KIB, HEDGE_LATENCY_FACTOR, HEDGE_RESERVE,
    OVERTAKING_REQUEST_COUNT, WRITE_HEDGE_DELAY_MIN,
};
use crate::Unavailable;

impl CellClient {
    pub(super) fn move_late_requests(&mut self, context: &mut Context) {
        if let Some((node, cost)) = self.find_unresponsive_node(context) {
            self.hedges.budget -= cost;
            self.hedges.refundable_cost = self.hedges.refundable_cost.max(cost);
            self.pool.mark_unresponsive(context, node);
        }
        while let Some((node, id)) = self.find_avoided_request(context) {
            self.move_request(context, node, id);
        }
        while let Some((node, id)) = self.find_overtaken_read(context) {
            self.hedges.budget -= HEDGE_COST;
            let request = self.requests.find_request(node, id).expect("it was just found");
            self.pool.record_refusal(context, node, request.list_shards(), true);
            self.move_request(context, node, id);
        }
    }

    fn move_request(&mut self, context: &mut Context, node: NodeId, id: u64) {
        let request = self.requests.remove_request(node, id).expect("it was just found");
        let error = Unavailable::SilentNode(node).into();
        self.retry_jobs(context, request.jobs, error, Duration::ZERO);
    }

    /// Returns the time after which a request of `class` is late, unless that class may always wait.
    /// `new_cost` is about to be sent.
    pub(super) fn compute_hedge_delay(&self, class: Class, new_cost: usize) -> Option<Duration> {
        let delay_min = match class {
            Class::Read => HEDGE_DELAY_MIN,
            Class::Narrowing | Class::Write => WRITE_HEDGE_DELAY_MIN,
            Class::Restore | Class::Bulk => return None,
        };
        let cost = new_cost + self.requests.usage.0.iter().map(|usage| usage.cost).sum::<usize>();
        let delay = delay_min.max(HEDGE_LATENCY_FACTOR * self.hedges.peak_latencies[class]);
        Some(delay + HEDGE_DELAY_PER_KIB * (cost >> 10) as u32)
    }

    /// Returns when the silence of `connection` suggests that it was dropped, and the cost of leaving it.
    fn find_hedge_time(
        &self,
        connection: &Connection,
        other: &Connection,
    ) -> Option<(Instant, u32)> {
        let silence = connection.silence.filter(|_| connection.is_healthy())?;
        let (_, oldest) = self.requests.list_requests(connection.node).next()?;
        let acknowledged_by = silence.since + connection.acknowledgement_delay;
        let (time, reserve) = match silence.due_frame {
            // A NAT drops both connections at once, so this completes the hedge that left `other`.
            DueFrame::Acknowledgement | DueFrame::Pong if other.is_unresponsive() => {
                return Some((acknowledged_by, 0));
            }
            DueFrame::Acknowledgement => (acknowledged_by, 0),
            DueFrame::Response => {
                (silence.since + self.compute_hedge_delay(oldest.class, 0)?, HEDGE_RESERVE)
            }
            _ => return None,
        };
        (other.is_healthy()
            && oldest.is_first_attempt()
            && self.hedges.budget >= HEDGE_COST + reserve)
            .then_some((time, HEDGE_COST))
    }

    pub(super) fn find_unresponsive_node(&self, context: &mut Context) -> Option<(NodeId, u32)> {
        self.pool.list_pairs().find_map(|(connection, other)| {
            let (time, cost) = self.find_hedge_time(connection, other)?;
            context.has_reached(Timer::Hedge, time).then_some((connection.node, cost))
        })
    }

    fn list_with_alternative(&self) -> impl Iterator<Item = &Connection> {
        self.pool.list_pairs().filter(|(_, other)| other.is_healthy()).map(|(first, _)| first)
    }

    /// Finds a request on an unresponsive connection, or a late one whose node is reported as slow.
    /// A bulk request is never late, because it may wait for seconds on any node.
    fn find_avoided_request(&self, context: &mut Context) -> Option<(NodeId, u64)> {
        let connection =
            self.list_with_alternative().find(|it| it.is_unresponsive() || it.is_slow())?;
        let (id, request) =
            (self.requests.list_requests(connection.node)).find(|(_, request)| {
                connection.is_unresponsive()
                    || (request.is_first_attempt() && request.class != Class::Bulk)
            })?;
        let is_late = connection.is_unresponsive()
            || context.has_reached(Timer::Hedge, request.sent_at + connection.suspicion_delay);
        is_late.then_some((connection.node, id))
    }

    /// Finds a late read whose node has answered a much later request. A node that answers in order
    /// only has a queue. A write would wait for the same leader on any node, and a gateway's item for the same cell.
    fn find_overtaken_read(&self, context: &mut Context) -> Option<(NodeId, u64)> {
        let has_reserve = self.hedges.budget >= HEDGE_COST + HEDGE_RESERVE;
        let mut connections = self
            .list_with_alternative()
            .filter(|_| self.hedges.budget >= HEDGE_COST && !self.pool.is_gateway);
        connections.find_map(|connection| {
            let (overtaking_count, delay_min) = match has_reserve {
                true => (1, Duration::ZERO),
                false => (OVERTAKING_REQUEST_COUNT, connection.suspicion_delay),
            };
            let (id, request) = (self.requests.list_requests(connection.node))
                .take_while(|(id, _)| id + overtaking_count <= connection.answered_id)
                .find(|(_, it)| it.class == Class::Read && it.is_first_attempt())?;
            let delay = request.hedge_delay?.max(delay_min);
            let is_late = request.sent_at + delay / 2 <= connection.answered_sent_at
                && context.has_reached(Timer::Hedge, request.sent_at + delay);
            is_late.then_some((connection.node, id))
        })
    }
}
