//! What differs in a pool whose nodes are gateways.

use freshledger_protocol::NodeId;
use freshledger_wire::Endpoint;

use super::Pool;
use crate::engine::connection::Connection;
use crate::engine::context::Context;
use crate::engine::tuning::AVOIDANCE_DURATION;

impl Pool {
    /// Adopts the serving set and the other voters in `nodes`. A connection outside the set expires,
    /// and so does any if `must_spread`, so that new gateways get their share of the clients.
    pub(in crate::engine) fn replace_gateways(
        &mut self,
        context: &mut Context,
        nodes: (Vec<Endpoint>, Vec<Endpoint>),
        must_spread: bool,
    ) {
        let is_connected = |node| self.connections.iter().any(|it| it.node == node);
        self.roster.replace_gateways(nodes, is_connected, &mut context.rng);
        self.stop_connector(context);
        for connection in &mut self.connections {
            if must_spread || self.roster.fallback_nodes.contains(&connection.node) {
                connection.expires_at = context.now;
            }
        }
    }

    pub(super) fn is_nearest(&self, node: NodeId) -> bool {
        self.find_member(node).is_some_and(|it| Some(&it.zone) == self.nearest_zone.as_ref())
    }

    pub(in crate::engine) fn find_preferred_connection(&self) -> Option<&Connection> {
        self.connections.iter().find(|connection| connection.is_healthy())
    }

    /// Pings each silent gateway, and returns one that has not answered in time.
    pub(in crate::engine) fn ping_silent_gateways(
        &mut self,
        context: &mut Context,
    ) -> Option<NodeId> {
        self.connections.iter_mut().find_map(|it| it.is_ping_late(context).then_some(it.node))
    }

    /// Makes the other connection the preferred one and returns `true`, or else opens one. A client
    /// that so leaves its zone returns to it later.
    pub(in crate::engine) fn leave_gateway(&mut self, context: &mut Context, node: NodeId) -> bool {
        let Some(index) = self.connections.iter().position(|it| it.node != node && it.is_healthy())
        else {
            self.request_connection(context);
            return false;
        };
        self.connections.swap(0, index);
        if !self.is_nearest(self.connections[0].node) {
            let expires_at = &mut self.connections[0].expires_at;
            *expires_at = (*expires_at).min(context.now + AVOIDANCE_DURATION);
        }
        self.postpone_maintenance(context);
        true
    }
}
