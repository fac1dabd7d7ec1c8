//! Chooses the connection for a shard, the one to replace, and the candidates for a new one.
//!
//! All of a shard's requests go to one node at a time. Heads on one connection arrive in order and
//! linked, whereas answers that cross between connections cost a further round trip.

use std::ops::Range;
use std::time::{Duration, Instant};

use freshledger_protocol::{Member, NodeId, ShardId, ShardMask};

use super::Pool;
use crate::engine::connection::{Connection, Health};
use crate::engine::connector::Connector;
use crate::engine::context::Context;
use crate::engine::tuning::{CONNECTION_COUNT_MAX, SILENCE_BACKOFF, SUSPICION_DELAY};

impl Pool {
    /// Returns the node for the requests of `shard`, or `None` to wait for a new connection.
    pub(in crate::engine) fn route_shard(
        &mut self,
        context: &mut Context,
        shard: ShardId,
    ) -> Option<NodeId> {
        let rank_connection = |connection: &Connection| {
            (
                connection.is_down(),
                connection.refused_at.filter(|_| connection.refused_shards.contains(shard)),
                connection.is_slow(),
            )
        };
        let ranked = self
            .connections
            .iter()
            .map(|connection| (rank_connection(connection), connection.node));
        let best = ranked.min_by_key(|(rank, _)| *rank);
        if let Some(((false, None, _), node)) = best {
            return Some(node);
        }
        if self
            .find_retry_time(SILENCE_BACKOFF.initial)
            .is_some_and(|time| !context.has_reached(time))
        {
            return None;
        }
        self.request_connection(context);
        let may_connect_soon = self
            .find_connector()
            .is_some_and(|connector| !context.has_reached(connector.started_at + SUSPICION_DELAY));
        best.filter(|_| !may_connect_soon).map(|(_, node)| node)
    }

    /// Lists the connections whose late requests can move, because the other one has no defect.
    pub(in crate::engine) fn list_with_alternative(&self) -> impl Iterator<Item = &Connection> {
        self.connections.iter().filter(|connection| {
            let mut others = self.connections.iter().filter(|other| other.node != connection.node);
            others.any(|other| other.health == Health::Up && other.refused_at.is_none())
        })
    }

    /// Returns when to try a cell again that only refuses. The delay doubles up to `delay_max`, or the
    /// fleet's attempts would fill the links that the cell needs to regain its quorum. It does not begin
    /// anew when an unreachable cell returns, because its nodes then have to elect their leaders.
    pub(super) fn find_retry_time(&self, delay_max: Duration) -> Option<Instant> {
        let Range { start, end } = self.refusal_period.clone()?;
        Some(end + delay_max.min(end - start + self.outage_duration))
    }

    /// Returns the node whose connection stays when another one opens: the newest of the best.
    /// Of two expired connections, the one with an unanswered request stays.
    pub(super) fn find_best_node(&self, now: Instant) -> Option<NodeId> {
        let connections = self.connections.iter().rev().filter(|connection| !connection.is_down());
        connections
            .min_by_key(|it| {
                (it.rank_defects(now), it.is_slow(), it.has_expired(now) && !it.is_awaiting_frame())
            })
            .map(|connection| connection.node)
    }

    /// Opens a missing spare or replaces a defective connection, once that is due. Only a client in use calls it.
    pub(in crate::engine) fn maintain_connections(&mut self, context: &mut Context) {
        if context.now < self.maintain_at || self.connector.is_some() {
            return;
        }
        // During elections every node but the most advanced one refuses some shards. If that moved
        // clients for good, the whole fleet would end up on that node.
        for connection in self.connections.iter_mut().filter(|it| !it.is_unreliable) {
            if self.refusal_period.is_none() && connection.refused_at.take().is_some() {
                (connection.refused_shards, connection.is_unreliable) = (ShardMask::EMPTY, true);
            }
        }
        let has_defect =
            |connection: &Connection| connection.rank_defects(context.now) != Default::default();
        // An expired or late connection becomes the spare, so that its requests end before it closes.
        if let [first, spare] = &self.connections[..]
            && (first.has_expired(context.now) || (first.is_late() && !spare.is_late()))
            && !has_defect(spare)
        {
            self.connections.swap(0, 1);
            return self.postpone_maintenance(context);
        }
        if self.connections.len() < CONNECTION_COUNT_MAX
            || self.connections.iter().any(has_defect)
            || self.connections.iter().all(Connection::is_slow)
        {
            self.request_connection(context);
        }
    }

    pub(super) fn request_connection(&mut self, context: &mut Context) {
        if let Some((_, needed_at)) = &mut self.connector {
            return *needed_at = context.now;
        }
        if self.connections.len() == self.members.len() || !context.has_reached(self.connect_at) {
            return;
        }
        let is_connected = |member: &Member| {
            self.connections.iter().any(|connection| connection.node == member.id)
        };
        let mut candidates: Vec<_> =
            self.members.iter().filter(|member| !is_connected(member)).cloned().collect();
        let kept_zone = self
            .find_best_node(context.now)
            // Otherwise the only node that answers could be in the kept zone, and never be tried.
            .filter(|_| {
                self.connections.iter().filter(|it| it.refused_at.is_some()).count()
                    < CONNECTION_COUNT_MAX
                    && !self.is_degraded
            })
            .and_then(|node| self.find_member(node))
            .map(|member| &member.zone);
        candidates.sort_by_key(|member| Some(&member.zone) == kept_zone);
        let postponed_node = self.silent_node.filter(|_| candidates.len() > 1);
        self.connector =
            Some((Connector::new(candidates, postponed_node, context.now), context.now));
    }
}
