//! A cell's connections: one in use, and a spare in another zone. Each one's node watches the other.

mod gateways;

use std::ops::Range;
use std::time::{Duration, Instant};

use freshledger_protocol::limits::{CELL_SIZE, QUORUM};
use freshledger_protocol::{Manifest, Member, NodeId, ShardId, ShardMask};
use freshledger_wire::schedule::CallHeader;
use freshledger_wire::{AvoidedShares, Endpoint};
use rand::RngExt;

use super::connection::{Connection, Health, Ping, Silence};
use super::connector::Connector;
use super::context::{Action, Context};
use super::node_choice::{
    choose_kept_node, choose_node, list_candidates, must_prefer_spare, needs_new_connection,
};
use super::roster::Roster;
use super::timers::Timer;
use super::tuning::{
    AVOIDANCE_DURATION, BACKGROUND_TIMEOUT, CONNECT_BACKOFF, CONNECTION_COUNT_MAX,
    CONNECTION_LIFETIME, MAINTENANCE_DELAY_MAX, MAINTENANCE_DELAY_MIN, SILENCE_BACKOFF,
    SUSPICION_DELAY, UNREACHABLE_DELAY,
};

pub(super) struct Pool {
    /// Whether its nodes are gateways. All shards then take one route, under the name of shard 0.
    pub(super) is_gateway: bool,
    /// The zone of the gateway that has last won a race to be the nearest.
    nearest_zone: Option<String>,
    roster: Roster,
    /// In order of preference.
    connections: Vec<Connection>,
    /// With the last time at which it was needed.
    connector: Option<(Connector, Instant)>,
    /// The earliest start of a connector, which grows with the connections since the last quiet period.
    connect_at: Instant,
    recent_connection_count: u32,
    maintain_at: Instant,
    /// Connections that were closed for their silence since the last answer.
    silent_connection_count: u32,
    /// The node of the last of them.
    silent_node: Option<NodeId>,
    /// From the first to the last refusal since the last answer.
    refusal_period: Option<Range<Instant>>,
    /// How long the cell was unreachable before the last connection, until a node answers.
    outage_duration: Duration,
    /// Whether two members seem to be down. The cell then survives no further failure, so the zone
    /// of a spare does not matter, and spares spread evenly over the three that are left.
    is_degraded: bool,
    /// Whether the newest connection had to wait for a restore's admission.
    pub(super) was_queued: bool,
    /// From the greeting of the connection that is about to be added.
    pub(super) greeting_shares: Option<AvoidedShares>,
    pub(super) greeting_learners: Vec<Endpoint>,
}

impl Pool {
    pub(super) fn new(now: Instant, is_gateway: bool) -> Self {
        Self {
            is_gateway,
            nearest_zone: None,
            roster: Roster::default(),
            connections: Vec::new(),
            connector: None,
            connect_at: now,
            recent_connection_count: 0,
            maintain_at: now,
            silent_connection_count: 0,
            silent_node: None,
            refusal_period: None,
            outage_duration: Duration::ZERO,
            is_degraded: false,
            was_queued: false,
            greeting_shares: None,
            greeting_learners: Vec::new(),
        }
    }

    /// Adopts the cell's `members`, and returns the connected nodes that are not among them.
    pub(super) fn replace_members(
        &mut self,
        context: &mut Context,
        manifest: &Manifest,
        members: &[Member],
        learners: &[Endpoint],
    ) -> Vec<NodeId> {
        // Another cell's change must not interrupt a connection attempt.
        if members.iter().all(|member| self.find_member(member.id) == Some(&member.into()))
            && self.roster.has_voters(members)
        {
            return Vec::new();
        }
        self.roster.replace_voters(
            manifest,
            members,
            learners,
            context.state.fixed_coordinator,
            &mut context.rng,
        );
        self.stop_connector(context);
        self.list_connected_nodes().filter(|node| self.find_member(*node).is_none()).collect()
    }

    /// Lets the connected `node`, which is no longer a member, stay like a learner.
    pub(super) fn keep_node(&mut self, node: Endpoint) {
        self.roster.nodes.push(node);
    }

    pub(super) fn find_member(&self, node: NodeId) -> Option<&Endpoint> {
        self.roster.nodes.iter().find(|member| member.id == node)
    }

    pub(super) fn find_connection(&mut self, node: NodeId) -> Option<&mut Connection> {
        self.connections.iter_mut().find(|connection| connection.node == node)
    }

    /// Lists the connected nodes, which may be learners.
    pub(super) fn list_connected_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.connections.iter().map(|connection| connection.node)
    }

    /// Lists the nodes with a socket in any state.
    pub(super) fn list_open_nodes(&self) -> impl Iterator<Item = NodeId> {
        let attempts = self.connector.iter().flat_map(|(it, _)| it.list_open_candidates());
        self.list_connected_nodes().chain(attempts.map(|member| member.id))
    }

    pub(super) fn is_closed(&self) -> bool {
        self.connections.is_empty() && self.connector.is_none()
    }

    pub(super) fn find_connector(&mut self) -> Option<&mut Connector> {
        self.connector.as_mut().map(|(connector, _)| connector)
    }

    pub(super) fn is_connected(&self) -> bool {
        self.connections.iter().any(|connection| !connection.is_down())
    }

    /// Returns whether no node has accepted a TCP connect for [`UNREACHABLE_DELAY`]. A slow, paused or
    /// isolated node still does.
    pub(super) fn is_unreachable(&self, context: &mut Context) -> bool {
        self.connections.is_empty()
            && self.connector.as_ref().is_some_and(|(it, _)| {
                !it.has_connected
                    && context.has_reached(Timer::Wait, it.started_at + UNREACHABLE_DELAY)
            })
    }

    /// Lists each of two connections with the other one, the preferred one first.
    pub(super) fn list_pairs(&self) -> impl Iterator<Item = (&Connection, &Connection)> {
        let pairs = self.connections.iter().zip(self.connections.iter().rev());
        pairs.filter(|(connection, other)| connection.node != other.node)
    }

    /// Returns the node for the requests of `shard`, or `None` to wait for a new connection.
    pub(super) fn route_shard(&mut self, context: &mut Context, shard: ShardId) -> Option<NodeId> {
        let best = choose_node(&self.connections, shard.into());
        if let Some((node, false)) = best {
            return Some(node);
        }
        if self
            .find_retry_time(SILENCE_BACKOFF.initial)
            .is_some_and(|time| !context.has_reached(Timer::Backoff, time))
        {
            return None;
        }
        self.request_connection(context);
        let may_connect_soon = self.may_connect_soon(context);
        best.filter(|_| !may_connect_soon).map(|(node, _)| node)
    }

    fn may_connect_soon(&self, context: &mut Context) -> bool {
        self.connector.as_ref().is_some_and(|(connector, _)| {
            !context.has_reached(Timer::Wait, connector.started_at + SUSPICION_DELAY)
        })
    }

    /// Returns whether requests go to a node that this client avoids, because no other has connected.
    /// A manifest from before a healing may list no other live member.
    pub(super) fn uses_avoided_node(&self, context: &mut Context) -> bool {
        !self.connections.is_empty() && !self.is_connected() && !self.may_connect_soon(context)
    }

    /// Like [`Self::route_shard`], for one request on all `shards`. It takes a node that has refused
    /// some of them instead of waiting, so that a stalled shard does not delay the others.
    pub(super) fn route_without_delay(
        &mut self,
        context: &mut Context,
        shards: ShardMask,
    ) -> Option<NodeId> {
        let best = choose_node(&self.connections, shards).filter(|_| self.is_connected());
        if best.is_none_or(|(_, has_defect)| has_defect) {
            self.request_connection(context);
        }
        let may_connect_soon = best.is_none() && self.may_connect_soon(context);
        choose_node(&self.connections, shards).filter(|_| !may_connect_soon).map(|(node, _)| node)
    }

    /// Returns when to try a cell again that only refuses. The delay doubles up to `delay_max`, or the
    /// fleet's attempts would fill the links that the cell needs to regain its quorum. It does not begin
    /// anew when an unreachable cell returns, because its nodes then have to elect their leaders.
    fn find_retry_time(&self, delay_max: Duration) -> Option<Instant> {
        let Range { start, end } = self.refusal_period.clone()?;
        Some(end + delay_max.min(end - start + self.outage_duration))
    }

    /// Opens a missing spare or replaces a defective connection, once that is due. Only a client in use calls it.
    pub(super) fn maintain_connections(&mut self, context: &mut Context) {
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
        if must_prefer_spare(&self.connections, context.now) {
            self.prefer_spare(context);
        } else if needs_new_connection(&self.connections, context.now) {
            self.request_connection(context);
        }
    }

    pub(super) fn prefer_spare(&mut self, context: &mut Context) {
        self.connections.reverse();
        self.postpone_maintenance(context);
    }

    fn request_connection(&mut self, context: &mut Context) {
        if let Some((_, needed_at)) = &mut self.connector {
            return *needed_at = context.now;
        }
        if self.connections.len() == self.roster.nodes.len()
            || !context.has_reached(Timer::Backoff, self.connect_at)
        {
            return;
        }
        let kept_node = choose_kept_node(&self.connections, context.now);
        let kept_member =
            kept_node.filter(|_| !self.is_degraded).and_then(|it| self.find_member(it));
        let mut candidates = list_candidates(&self.roster.nodes, &self.connections, kept_member);
        let prefers_nearest = self.is_gateway && !kept_node.is_some_and(|it| self.is_nearest(it));
        if !self.is_gateway {
            self.roster.order_candidates(&mut candidates, self.prefers_voters(context.now));
        }
        let mut postponed_nodes = self.roster.fallback_nodes.clone();
        postponed_nodes.extend(self.silent_node.filter(|_| candidates.len() > 1));
        let mut connector = Connector::new(candidates, &postponed_nodes, context.now);
        connector.prefers_nearest = prefers_nearest;
        connector.fallback_nodes = self.roster.fallback_nodes.clone();
        self.connector = Some((connector, context.now));
    }

    /// Avoids `node` until its next frame. If that leaves no connection, it opens one.
    pub(super) fn mark_unresponsive(&mut self, context: &mut Context, node: NodeId) {
        if let Some(silence) = self.find_connection(node).and_then(|it| it.silence.as_mut()) {
            silence.is_unresponsive = true;
        }
        match self.connections.iter_mut().find(|other| !other.is_unresponsive()) {
            Some(other) => other.request_acknowledgement(context, node),
            None => self.request_connection(context),
        }
    }

    /// Cancels the connection that [`Self::mark_unresponsive`] has begun. In a congested network, a
    /// late frame precedes the end of that TCP connect, so no node gets a handshake.
    pub(super) fn record_frame(&mut self, context: &mut Context) {
        if self.connections.iter().all(Connection::is_unresponsive) {
            self.stop_connector(context);
            // No hedge has paid for moving the requests.
            if self.list_silences().any(|silence| silence.ping == Ping::Sent) {
                self.list_silences().for_each(|silence| silence.is_unresponsive = false);
            }
        }
    }

    fn list_silences(&mut self) -> impl Iterator<Item = &mut Silence> {
        self.connections.iter_mut().filter_map(|connection| connection.silence.as_mut())
    }

    /// Replaces both connections, unless a frame arrives on either one first.
    pub(super) fn mark_all_unresponsive(&mut self, context: &mut Context) {
        self.list_silences().for_each(|silence| silence.is_unresponsive = true);
        self.request_connection(context);
    }

    pub(super) fn send_pings(&mut self, context: &mut Context) {
        for connection in &mut self.connections {
            connection.send_ping(context);
        }
    }

    /// Adds the connection whose handshake has finished, and returns the nodes whose connections it replaces.
    pub(super) fn add_connection(&mut self, context: &mut Context, node: NodeId) -> Vec<NodeId> {
        let (now, shares) = (context.now, self.greeting_shares.take());
        let Some((connector, _)) = &mut self.connector else { return Vec::new() };
        self.was_queued = connector.admission_time.is_some();
        let is_nearest = connector.prefers_nearest;
        let Some(connect_time) = connector.take_connection(node, now) else { return Vec::new() };
        if self.connections.is_empty() {
            self.outage_duration = now - connector.started_at;
        }
        let has_shares = shares.is_some() || self.is_gateway;
        let mut connection = Connection::new(context, node, connect_time, has_shares);
        connection.stated_sizes = self.is_gateway.then(Box::default);
        self.is_degraded = shares.as_ref().is_some_and(|it| it.count_down() >= CELL_SIZE - QUORUM);
        let may_move = self.connections.is_empty();
        let is_redirected =
            shares.is_some_and(|shares| connector.follow_redirect(context, node, &shares));
        let kept_node = choose_kept_node(&self.connections, now);
        let get_zone = |node| self.find_member(node).map(|member| &member.zone);
        if (!self.is_degraded && kept_node.and_then(get_zone) == get_zone(node))
            || self.roster.fallback_nodes.contains(&node)
        {
            connection.expires_at = now + AVOIDANCE_DURATION;
        }
        let replaced = self
            .connections
            .iter()
            .map(|connection| connection.node)
            .filter(|node| Some(*node) != kept_node)
            .collect();
        // A watch begins with a member that is up.
        for other in &mut self.connections {
            other.watch = None;
            other.health = if other.is_slow() { Health::Up } else { other.health };
        }
        if !is_redirected {
            self.stop_connector(context);
        }
        if is_redirected || !self.is_gateway && self.adopt_learners(context, node, may_move) {
            // It is used only if no other node answers, and the next connection replaces it.
            connection.record_health(Health::Down);
        } else {
            self.schedule_next_connection(context, kept_node.is_some());
        }
        if is_nearest {
            self.nearest_zone = self.find_member(node).map(|member| member.zone.clone());
        }
        let is_preferred = is_nearest && !kept_node.is_some_and(|it| self.is_nearest(it));
        self.connections.insert(if is_preferred { 0 } else { self.connections.len() }, connection);
        self.roster.nodes.sort_by_key(|member| member.id == node);
        context.statistics.connection_count += 1;
        replaced
    }

    /// Takes the learners in the greeting of `node`. If the client `may_move`, it turns to a new one
    /// with the probability that it would have chosen one, and returns `true`.
    fn adopt_learners(&mut self, context: &mut Context, node: NodeId, may_move: bool) -> bool {
        let is_connected = |id| id == node || self.connections.iter().any(|it| it.node == id);
        let advertised = std::mem::take(&mut self.greeting_learners);
        let added = self.roster.replace_learners(&advertised, is_connected, &mut context.rng);
        let down_count = if self.is_degraded { CELL_SIZE - QUORUM } else { 0 };
        if added.is_empty()
            || !may_move
            || self.prefers_voters(context.now)
            || (!self.roster.spares_voters()
                && context.rng.random_range(0..self.roster.nodes.len() - down_count) >= added.len())
        {
            return false;
        }
        let mut candidates = self.roster.nodes.clone();
        candidates.retain(|candidate| candidate.id != node);
        candidates.sort_by_key(|candidate| !added.contains(&candidate.id));
        self.roster.order_candidates(&mut candidates, false);
        self.connector = Some((Connector::new(candidates, &[], context.now), context.now));
        true
    }

    /// Holds once several connections in sequence were short-lived.
    fn prefers_voters(&self, now: Instant) -> bool {
        self.recent_connection_count > CONNECTION_COUNT_MAX as u32 + 1
            && now < self.connect_at + MAINTENANCE_DELAY_MAX
    }

    fn schedule_next_connection(&mut self, context: &mut Context, has_spare: bool) {
        let now = context.now;
        if now >= self.connect_at + MAINTENANCE_DELAY_MAX {
            self.recent_connection_count = 0;
        }
        // The first connection, its spare and one replacement need no delay.
        let doubling_count = self.recent_connection_count.checked_sub(CONNECTION_COUNT_MAX as u32);
        self.connect_at = now
            + doubling_count.map_or(Duration::ZERO, |count| {
                CONNECT_BACKOFF.compute_delay(count, &mut context.rng)
            });
        self.connect_at =
            self.connect_at.max(self.find_retry_time(MAINTENANCE_DELAY_MAX).unwrap_or(now));
        self.recent_connection_count += 1;
        self.postpone_maintenance(context);
        if !has_spare && self.outage_duration < SUSPICION_DELAY {
            // Without a spare, a request goes to a node whose failure its peers have long reported.
            // A slow connect indicates a herd, whose further handshakes must be spread out.
            self.maintain_at = now + MAINTENANCE_DELAY_MIN;
        }
    }

    /// Returns whether `node` had a connection.
    pub(super) fn close_connection(&mut self, context: &mut Context, node: NodeId) -> bool {
        let was_connected =
            self.connections.extract_if(.., |connection| connection.node == node).count() > 0;
        if was_connected {
            context.actions.push_back(Action::Close(node));
            // A running connector does not have `node` among its candidates.
            self.stop_connector(context);
            self.postpone_maintenance(context);
        }
        was_connected
    }

    /// A fault reaches all clients at once, and their handshakes must not.
    fn postpone_maintenance(&mut self, context: &mut Context) {
        self.maintain_at =
            context.now + context.rng.random_range(MAINTENANCE_DELAY_MIN..MAINTENANCE_DELAY_MAX);
    }

    /// The cell is short of connections, so the client does without a spare for a long time.
    pub(super) fn record_refused_spare(&mut self, now: Instant) {
        self.maintain_at = now + CONNECTION_LIFETIME;
    }

    /// Returns the member that request `id` to `node` watches.
    pub(super) fn find_watched_member(&mut self, node: NodeId, id: u64) -> Option<NodeId> {
        self.find_connection(node)?
            .watch
            .filter(|(watch_id, _)| *watch_id == id)
            .map(|(_, member)| member)
    }

    pub(super) fn record_health(&mut self, context: &mut Context, node: NodeId, health: Health) {
        let Some(connection) = self.find_connection(node) else { return };
        connection.record_health(health);
        // The next greeting tells whether the rest of its zone has failed too.
        self.is_degraded |= connection.reports_speed && health == Health::Down;
        self.postpone_maintenance(context);
    }

    /// Makes the other connection the preferred one for `shards`.
    pub(super) fn record_refusal(
        &mut self,
        context: &mut Context,
        node: NodeId,
        shards: ShardMask,
        is_lagging: bool,
    ) {
        let shards = if self.is_gateway { ShardId(0).into() } else { shards };
        let Some(connection) = self.find_connection(node) else { return };
        connection.is_unreliable |= !is_lagging;
        connection.refused_shards = connection.refused_shards | shards;
        if connection.refused_at.replace(context.now).is_none() {
            self.postpone_maintenance(context);
        }
        self.refusal_period.get_or_insert(context.now..context.now).end = context.now;
    }

    pub(super) fn record_answer(&mut self, node: NodeId, shard: ShardId) {
        (self.silent_connection_count, self.silent_node, self.refusal_period) = (0, None, None);
        self.outage_duration = Duration::ZERO;
        let shard = if self.is_gateway { ShardId(0) } else { shard };
        if let Some(connection) = self.find_connection(node) {
            connection.refused_shards.remove(shard);
            connection.refused_at.take_if(|_| connection.refused_shards.is_empty());
        }
    }

    /// See [`Connector::admission_time`].
    pub(super) fn find_admission_time(&self) -> Option<Instant> {
        self.connector.as_ref()?.0.admission_time
    }

    pub(super) fn is_restore_refused(&self) -> bool {
        self.connector.as_ref().is_some_and(|(connector, _)| connector.is_refused)
    }

    pub(super) fn stop_connector(&mut self, context: &mut Context) {
        if let Some((connector, _)) = self.connector.take() {
            connector.close_attempts(context);
        }
    }

    pub(super) fn is_suspected(&mut self, node: NodeId, now: Instant) -> bool {
        let time =
            self.find_connection(node).and_then(|connection| connection.find_suspicion_time());
        time.is_some_and(|time| now >= time)
    }

    /// Returns a node that has been silent for so long that its connection must be closed.
    pub(super) fn find_silent_node(&mut self, context: &mut Context) -> Option<NodeId> {
        for index in 0..self.connections.len() {
            let connection = &self.connections[index];
            let (node, suspicion_time) = (connection.node, connection.find_suspicion_time());
            let alternative =
                self.connections.iter().find(|other| other.node != node && !other.is_down());
            let has_alternative = alternative.is_some();
            let other_delay = alternative.map_or(Duration::ZERO, |other| other.suspicion_delay);
            let doubling_count =
                if has_alternative { self.silent_connection_count } else { u32::MAX };
            let closing_time = connection.find_closing_time(doubling_count, other_delay);
            if !has_alternative
                && !self.is_gateway
                && suspicion_time.is_some_and(|time| context.has_reached(Timer::Silence, time))
            {
                self.request_connection(context);
            }
            if closing_time.is_some_and(|time| context.has_reached(Timer::Silence, time)) {
                self.silent_connection_count += 1;
                self.silent_node = Some(node);
                return Some(node);
            }
        }
        None
    }

    /// A handshake that begins now gets `header`.
    pub(super) fn advance_connections(
        &mut self,
        context: &mut Context,
        header: Option<CallHeader>,
    ) {
        if let Some((connector, needed_at)) = &mut self.connector {
            connector.advance_attempts(context, header);
            // A connected member would point to a newer manifest itself. One that only refuses may
            // have missed its own retirement, and then only the seeds can.
            let may_be_retired =
                |it: &Connection| it.refused_at.is_some() && !context.state.seeds.is_empty();
            if std::mem::take(&mut connector.has_exhausted_candidates)
                && self.connections.iter().all(may_be_retired)
            {
                context.actions.push_back(Action::DiscoverManifest);
            }
            if context.now >= *needed_at + BACKGROUND_TIMEOUT {
                self.stop_connector(context);
                self.postpone_maintenance(context);
            }
        }
        self.connections.sort_by_key(|it| it.is_unreliable && it.refused_at.is_some());
        if let ([first, spare], false) = (&mut self.connections[..], self.is_gateway) {
            spare.watch_member(context, first.node);
            first.watch_member(context, spare.node);
        }
    }
}
