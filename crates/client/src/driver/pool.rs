//! A cell's connections, and the choice of a coordinator for each shard.
//!
//! All of a shard's requests go to one node at a time. Heads on one connection arrive in order and
//! linked, whereas replies that cross between connections cost a further round trip.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll};
use std::time::Duration;

use freshledger_protocol::{Member, NodeId, ShardId};
use freshledger_transport::TlsStream;
use freshledger_verifier::TrustedManifest;
use futures_util::future::BoxFuture;
use rand::seq::SliceRandom;
use tokio::time::Instant;

use super::Timer;
use super::reachability::wait_until_unreachable;
use crate::connection::{Connection, ReadResult};
use crate::connector::connect_to_any;
use crate::discovery::start_discovery;
use crate::job::{Class, PerClass};
use crate::random::{add_jitter, compute_backoff};
use crate::shared::Shared;

/// How long a shard's requests avoid a node that failed or was late for that shard.
const AVOID_DURATION: Duration = Duration::from_secs(1);
const AVOID_DURATION_MAX: Duration = Duration::from_secs(16);
/// How long jobs wait for a new connection before they go to a node that they would avoid.
const CONNECT_WAIT: Duration = Duration::from_millis(50);
/// A connector stops once no job has needed it for this long.
const CONNECTOR_IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// The interval between probes doubles from the first value to the second.
const PROBE_INTERVAL_MIN: Duration = Duration::from_millis(250);
const PROBE_INTERVAL_MAX: Duration = Duration::from_secs(8);
/// Times that jobs are sent between probes. A restoring client finishes before it probes at all.
const PROBE_DISPATCH_COUNT: usize = 32;
/// Consecutive probes that a node must win to become the preferred coordinator.
const PROBE_WIN_COUNT: u32 = 3;
/// A probe wins if the preferred node's takes a quarter longer, and longer by at least this much.
const PROBE_MARGIN_MIN: Duration = Duration::from_micros(500);

/// A connected node.
pub(super) struct Coordinator {
    pub(super) node: NodeId,
    pub(super) connection: Connection,
    /// The duration of the TCP and TLS handshakes, which grows with the load on the node.
    pub(super) connect_time: Duration,
    pub(super) received_at: Instant,
    /// Whether the node has sent nothing since a request to it became late.
    pub(super) is_silent: bool,
    pub(super) attempt_counts: PerClass<usize>,
    /// When the last request of each class was sent.
    pub(super) sent_at: PerClass<Instant>,
    /// When the newest of the answered requests was sent.
    pub(super) answered_sent_at: Instant,
    /// The end of the node's `retry_after`.
    pub(super) blocked_until: PerClass<Option<Instant>>,
    avoidances: Vec<Avoidance>,
    /// The latency of the last probe, once it is answered.
    pub(super) probe_latency: Option<Duration>,
    probe_win_count: u32,
    /// Only the cell's first connection has it, until its first response.
    reachability_check: Option<BoxFuture<'static, ()>>,
}

/// A shard whose requests prefer other nodes.
struct Avoidance {
    shard: ShardId,
    failed_at: Instant,
    duration: Duration,
}

impl Coordinator {
    /// Returns whether a request of `class` may be sent now, and schedules `timer` if only later.
    pub(super) fn has_capacity(&self, class: Class, now: Instant, timer: &mut Timer) -> bool {
        if let Some(until) = self.blocked_until[class as usize].filter(|until| now < *until) {
            timer.schedule(until);
            return false;
        }
        // Requests that wait for one stalled shard must not exhaust the limit for the others. Bulk
        // requests wait here and not in the write buffer, where interactive ones would be behind them.
        let (attempts_max, bytes_max) = if class.is_bulk() { (256, 1) } else { (16_384, 1 << 20) };
        self.attempt_counts[class as usize] < attempts_max
            && self.connection.queued_bytes() < bytes_max
    }

    /// Makes `shard` prefer other nodes, for twice as long if the node fails again on its return.
    pub(super) fn avoid_shard(&mut self, shard: ShardId, now: Instant) {
        self.avoidances.retain(|avoidance| now < avoidance.failed_at + 2 * avoidance.duration);
        match self.avoidances.iter_mut().find(|avoidance| avoidance.shard == shard) {
            Some(avoidance) => {
                if now >= avoidance.failed_at + avoidance.duration {
                    avoidance.duration = AVOID_DURATION_MAX.min(2 * avoidance.duration);
                }
                avoidance.failed_at = now;
            }
            None => {
                self.avoidances.push(Avoidance { shard, failed_at: now, duration: AVOID_DURATION })
            }
        }
    }

    /// Returns the time of the node's last failure for `shard`, while that shard avoids it.
    fn find_failure_time(&self, shard: ShardId, now: Instant) -> Option<Instant> {
        let avoidance = self.avoidances.iter().find(|avoidance| avoidance.shard == shard)?;
        Some(avoidance.failed_at).filter(|failed_at| now < *failed_at + avoidance.duration)
    }

    pub(super) fn is_healthy(&self, shard: ShardId, now: Instant) -> bool {
        !self.is_silent && self.find_failure_time(shard, now).is_none()
    }
}

struct Connector {
    future: Pin<Box<dyn Future<Output = (NodeId, TlsStream)> + Send>>,
    started_at: Instant,
    needed_at: Instant,
}

pub(super) struct Pool {
    shared: Arc<Shared>,
    cell_index: usize,
    manifest: TrustedManifest,
    fixed_coordinator: Option<NodeId>,
    /// In order of preference.
    pub(super) coordinators: Vec<Coordinator>,
    /// The node that won the probes and when, until it becomes the preferred coordinator.
    pub(super) probe_winner: Option<(NodeId, Instant)>,
    connector: Option<Connector>,
    /// Nodes whose connection failed, the most recent last. New connections try them last.
    failed_nodes: Vec<NodeId>,
    probe_at: Instant,
    probe_count: u32,
    /// Times that jobs were sent since the last probe.
    dispatch_count: usize,
}

impl Pool {
    pub(super) fn new(shared: Arc<Shared>, cell_index: usize, now: Instant) -> Self {
        let manifest = shared.get_manifest();
        let is_member = |node: &NodeId| manifest.cells[cell_index].find_member(*node).is_some();
        Self {
            fixed_coordinator: shared.fixed_coordinator.filter(is_member),
            shared,
            cell_index,
            manifest,
            coordinators: Vec::new(),
            probe_winner: None,
            connector: None,
            failed_nodes: Vec::new(),
            probe_at: now + add_jitter(PROBE_INTERVAL_MIN),
            probe_count: 0,
            dispatch_count: 0,
        }
    }

    pub(super) fn find_coordinator(&mut self, node: NodeId) -> Option<&mut Coordinator> {
        self.coordinators.iter_mut().find(|coordinator| coordinator.node == node)
    }

    /// Returns the coordinator of an attempt.
    pub(super) fn get_coordinator(&mut self, node: NodeId) -> &mut Coordinator {
        self.find_coordinator(node).expect("an attempt ends with its connection")
    }

    /// Closes the connection to `node`.
    pub(super) fn remove_coordinator(&mut self, node: NodeId) {
        self.coordinators.retain(|coordinator| coordinator.node != node);
        self.failed_nodes.retain(|failed| *failed != node);
        self.failed_nodes.push(node);
        // A running connector does not have `node` among its candidates.
        self.connector = None;
    }

    /// Marks `node` as silent and makes it the least preferred, also after it answers again. Its zone
    /// may have failed as a whole, so the other zones come first.
    pub(super) fn demote_coordinator(&mut self, node: NodeId) {
        self.get_coordinator(node).is_silent = true;
        let cell = &self.manifest.cells[self.cell_index];
        let find_zone = |node| cell.find_member(node).map(|member| &member.zone);
        self.coordinators
            .sort_by_key(|it| (it.node == node, find_zone(it.node) == find_zone(node)));
    }

    /// Adopts the client's newest manifest, and returns the connected nodes that left the cell.
    pub(super) fn refresh_members(&mut self) -> Vec<NodeId> {
        if self.shared.manifest_version.load(Ordering::Relaxed) <= self.manifest.version {
            return Vec::new();
        }
        (self.manifest, self.connector) = (self.shared.get_manifest(), None);
        let cell = &self.manifest.cells[self.cell_index];
        let nodes = self.coordinators.iter().map(|coordinator| coordinator.node);
        nodes.filter(|node| cell.find_member(*node).is_none()).collect()
    }

    /// Returns the index of the coordinator for `shard`, or `None` to wait for a new connection.
    pub(super) fn route_shard(
        &mut self,
        shard: ShardId,
        now: Instant,
        timer: &mut Timer,
    ) -> Option<usize> {
        let healthy = self.coordinators.iter().position(|it| it.is_healthy(shard, now));
        if healthy.is_some() {
            return healthy;
        }
        self.request_connection(now, timer);
        let wait_end = self.connector.as_ref().map(|connector| connector.started_at + CONNECT_WAIT);
        if let Some(wait_end) = wait_end.filter(|wait_end| now < *wait_end) {
            timer.schedule(wait_end);
            return None;
        }
        (0..self.coordinators.len()).min_by_key(|&index| {
            let coordinator = &self.coordinators[index];
            (coordinator.is_silent, coordinator.find_failure_time(shard, now))
        })
    }

    /// Starts connecting to one more member, unless that is under way or none is left.
    pub(super) fn request_connection(&mut self, now: Instant, timer: &mut Timer) {
        if let Some(connector) = &mut self.connector {
            connector.needed_at = now;
            return;
        }
        let is_candidate = |member: &&Member| {
            self.fixed_coordinator.is_none_or(|node| node == member.id)
                && self.coordinators.iter().all(|coordinator| coordinator.node != member.id)
        };
        let members = self.manifest.cells[self.cell_index].members.iter();
        let mut members: Vec<Member> = members.filter(is_candidate).cloned().collect();
        if members.is_empty() {
            return;
        }
        members.shuffle(&mut rand::rng());
        members.sort_by_key(|member| self.failed_nodes.iter().position(|node| *node == member.id));
        let (shared, cell_index) = (Arc::clone(&self.shared), self.cell_index);
        let is_first = self.coordinators.is_empty();
        let future = Box::pin(async move {
            let report_failure = |member: &Member, error| {
                let failure = format!("node {} at {}: {error}", member.id, member.address);
                *shared.cells[cell_index].connect_failure.lock() = is_first.then_some(failure);
            };
            // A connected member would point to a newer manifest itself.
            let report_unreachable = || {
                if is_first {
                    start_discovery(&shared);
                }
            };
            connect_to_any(&shared.tls, &members, report_failure, report_unreachable).await
        });
        self.connector = Some(Connector { future, started_at: now, needed_at: now });
        timer.schedule(now + CONNECTOR_IDLE_TIMEOUT);
    }

    pub(super) fn expire_connector(&mut self, now: Instant, timer: &mut Timer) {
        self.connector.take_if(|connector| now >= connector.needed_at + CONNECTOR_IDLE_TIMEOUT);
        if let Some(connector) = &self.connector {
            timer.schedule(connector.needed_at + CONNECTOR_IDLE_TIMEOUT);
        }
    }

    /// Returns whether the connector has finished.
    pub(super) fn poll_connector(&mut self, context: &mut Context<'_>) -> bool {
        let Some(connector) = &mut self.connector else { return false };
        let Poll::Ready((node, stream)) = connector.future.as_mut().poll(context) else {
            return false;
        };
        let manifest = self.shared.get_manifest();
        let Ok(connection) = Connection::new(stream, &self.shared.credential, &manifest) else {
            self.connector = None;
            return true;
        };
        let connect_time = connector.started_at.elapsed();
        let member = self.manifest.cells[self.cell_index].find_member(node);
        let reachability_check = (member.filter(|_| self.coordinators.is_empty()))
            .and_then(|member| wait_until_unreachable(member.address.clone(), connect_time));
        self.coordinators.push(Coordinator {
            node,
            connection,
            connect_time,
            received_at: Instant::now(),
            is_silent: false,
            attempt_counts: PerClass::default(),
            sent_at: [connector.started_at; _],
            answered_sent_at: connector.started_at,
            blocked_until: PerClass::default(),
            avoidances: Vec::new(),
            probe_latency: None,
            probe_win_count: 0,
            reachability_check,
        });
        self.connector = None;
        *self.shared.cells[self.cell_index].connect_failure.lock() = None;
        self.shared.statistics.lock().connection_count += 1;
        true
    }

    /// Returns a node that has not answered yet and has just failed its reachability check.
    pub(super) fn poll_unreachable_node(&mut self, context: &mut Context<'_>) -> Option<NodeId> {
        self.coordinators.iter_mut().find_map(|coordinator| {
            let check = &mut coordinator.reachability_check;
            check.take_if(|check| check.as_mut().poll(context).is_ready()).map(|_| coordinator.node)
        })
    }

    /// Returns the next response, with its length, on any connection.
    pub(super) fn poll_response(
        &mut self,
        context: &mut Context<'_>,
        now: Instant,
    ) -> Poll<(NodeId, ReadResult)> {
        for coordinator in &mut self.coordinators {
            if let Poll::Ready(result) = coordinator.connection.poll_response(context) {
                (coordinator.received_at, coordinator.is_silent) = (now, false);
                coordinator.reachability_check = None;
                return Poll::Ready((coordinator.node, result));
            }
        }
        Poll::Pending
    }

    /// Returns the nodes to probe now, after it has ranked them by their previous probes.
    ///
    /// Each round of probes also adds a connection, so that a hedge finds one ready.
    pub(super) fn start_probes(&mut self, now: Instant, timer: &mut Timer) -> Vec<NodeId> {
        self.dispatch_count += 1;
        if now < self.probe_at || self.dispatch_count < PROBE_DISPATCH_COUNT {
            return Vec::new();
        }
        // The interval doubles after every few probes, so all members are compared early.
        let doubling_count = self.probe_count / (2 * PROBE_WIN_COUNT);
        self.probe_at =
            now + compute_backoff(PROBE_INTERVAL_MIN, doubling_count, PROBE_INTERVAL_MAX);
        (self.probe_count, self.dispatch_count) = (self.probe_count + 1, 0);
        self.compare_probes(now);
        self.request_connection(now, timer);
        let has_choice = self.coordinators.len() > 1;
        let probed = self.coordinators.iter().filter(|it| has_choice && !it.is_silent);
        probed.map(|coordinator| coordinator.node).collect()
    }

    fn compare_probes(&mut self, now: Instant) {
        let Some(preferred_latency) = self.coordinators.first().map(|it| it.probe_latency) else {
            return;
        };
        for coordinator in &mut self.coordinators {
            let has_won = coordinator.probe_latency.take().is_some_and(|latency| {
                let threshold = latency + PROBE_MARGIN_MIN.max(latency / 4);
                preferred_latency.is_none_or(|preferred| preferred > threshold)
            });
            coordinator.probe_win_count = if has_won { coordinator.probe_win_count + 1 } else { 0 };
        }
        let winner = self.coordinators.iter().find(|it| it.probe_win_count >= PROBE_WIN_COUNT);
        self.probe_winner = winner.map(|winner| (winner.node, now));
    }

    /// Makes `node` the preferred coordinator, if it is still connected.
    pub(super) fn prefer_coordinator(&mut self, node: NodeId) {
        self.coordinators.sort_by_key(|coordinator| coordinator.node != node);
        self.coordinators.iter_mut().for_each(|coordinator| coordinator.probe_win_count = 0);
    }
}
