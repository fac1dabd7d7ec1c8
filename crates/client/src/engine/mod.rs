//! The client's connections, batching, credits, retries and failover, without I/O or a clock.
//!
//! Programs need this module only to run a client on something other than Tokio, as the simulator
//! does. `docs/internals/architecture.md` describes the design.

mod call_headers;
mod call_queue;
mod call_ranks;
mod cell;
mod connection;
mod connector;
mod context;
mod delivery;
mod gateway_bypass;
mod gateway_calls;
mod gateway_failover;
mod gateway_parts;
mod gateway_routes;
mod gateway_switches;
mod hedge_policy;
mod hedges;
mod node_choice;
mod part_delivery;
mod pings;
mod pool;
mod probe_results;
mod probes;
mod queue;
mod relay_queue;
mod relays;
mod requests;
mod restore;
mod roster;
mod serving_set;
mod timers;
mod tuning;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::Waker;
use std::time::Instant;

use freshledger_protocol::{NodeId, SignedManifest, UnixTime};
use freshledger_verifier::InvalidProof;
use freshledger_wire::schedule::{CallNotice, Class, PerClass};
use freshledger_wire::{Endpoint, Greeting, Response, ResponseFrame};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use self::call_queue::{CallQueue, start_jobs};
use self::call_ranks::CallRanks;
use self::cell::CellClient;
use self::connection::Health;
use self::connection::Ping;
pub use self::context::Action;
use self::context::Context;
use self::delivery::{Deliveries, UnverifiedBody, deliver_proof};
pub use self::delivery::{UnverifiedResponse, VerifiedResponse};
use self::gateway_routes::{open_connections, reserve_nodes, send_jobs};
use self::restore::{GreetingBarrier, deliver_hints, deliver_state_proofs};
pub use self::serving_set::split_serving_set;
pub use self::timers::Timer;
use self::timers::TimerTable;
use self::tuning::AVOIDANCE_DURATION;
use crate::credential::CurrentCredential;
pub use crate::job::Step;
use crate::job::Work;
pub use crate::runtime::Runtime;
use crate::state::ClientState;
use crate::{ConnectionFailure, Error, Statistics, Unavailable};

/// The deterministic core of a client.
///
/// The runtime calls [`Self::handle_time`], passes a batch of inputs, calls [`Self::flush`] and
/// carries out every [`Action`]. It does so again on the next input, or at [`Self::next_deadline`].
pub struct Engine {
    context: Context,
    manifest_revision: Option<u64>,
    /// The nodes that have sent links since the last flush. Their answers follow.
    link_senders: Vec<Endpoint>,
    /// No open connection has presented an older credential than this.
    credential: Arc<CurrentCredential>,
    /// In the manifest's order, and then the client of the gateways.
    cells: Vec<CellClient>,
    /// The dedicated gateways in that client's roster, or `None` if it must be built anew.
    gateways: Option<Arc<[Endpoint]>>,
    has_new_greeting: bool,
    steps: Vec<Step>,
    call_queues: PerClass<CallQueue>,
    greeting_barrier: GreetingBarrier,
    deliveries: Deliveries,
}

impl Engine {
    pub(crate) fn new(
        state: Arc<ClientState>,
        now: Instant,
        mut generate_seed: Box<dyn FnMut() -> [u8; 32] + Send>,
        get_unix_time: Box<dyn Fn() -> UnixTime + Send>,
    ) -> Self {
        let (seed, cell_count) = (generate_seed(), state.get_manifest().cells.len());
        Self {
            manifest_revision: None,
            link_senders: Vec::new(),
            credential: state.get_credential(),
            cells: (0..=cell_count)
                .map(|index| CellClient::new(now, index == cell_count))
                .collect(),
            gateways: None,
            has_new_greeting: false,
            steps: Vec::new(),
            call_queues: PerClass::default(),
            greeting_barrier: GreetingBarrier::default(),
            deliveries: Deliveries::default(),
            context: Context {
                state,
                now,
                rng: SmallRng::from_seed(seed),
                ranks: CallRanks::new(seed, now),
                generate_seed,
                get_unix_time,
                has_direct_work: false,
                reserved_nodes: Vec::new(),
                actions: VecDeque::new(),
                moved_jobs: Vec::new(),
                wakers: Vec::new(),
                statistics: Statistics::default(),
                timers: TimerTable::default(),
                last_request_id: ResponseFrame::CONNECTION_ID,
            },
        }
    }

    /// Advances the clock. `now` must not decrease.
    pub fn handle_time(&mut self, now: Instant) {
        self.context.now = now;
    }

    /// Takes an argument of [`Runtime::submit_step`].
    pub fn handle_step(&mut self, step: Step) {
        self.steps.push(step);
    }

    fn find_cell_index(&self, node: NodeId) -> Option<usize> {
        find_node_cell(&self.cells, node)
    }

    /// Completes an [`Action::Connect`].
    pub fn handle_connected(&mut self, node: NodeId) {
        let connectors = self.cells.iter_mut().filter_map(|cell| cell.pool.find_connector());
        connectors.for_each(|connector| connector.handle_connected(node, self.context.now));
    }

    /// Takes a `notice` that `node` has sent during an [`Action::Handshake`] with a header. Unless the
    /// call is only queued, an [`Action::Close`] follows.
    pub fn handle_call_notice(&mut self, node: NodeId, notice: CallNotice) {
        let Some(index) = self.find_cell_index(node) else { return };
        self.handle_slow_connect(node, "the node is overloaded, and has not admitted the restore");
        if let Some(connector) = self.cells[index].pool.find_connector() {
            connector.handle_notice(&mut self.context, node, notice);
        }
    }

    /// Takes the `greeting` that came with the handshake of the authenticated `node`. Call it before
    /// [`Self::handle_handshake`].
    pub fn handle_greeting(&mut self, node: NodeId, mut greeting: Greeting) {
        if self.record_gateways(node, greeting.gateways.take()) {
            return;
        }
        let voter_cell = self.context.state.get_manifest().find_node_cell(node);
        let Some(index) = voter_cell.or_else(|| self.find_cell_index(node)) else { return };
        let mut learners = greeting.learners.take().unwrap_or_default().to_vec();
        // A connection is named by its node, so no node may be in two cells.
        learners.retain(|it| self.find_cell_index(it.id).is_none_or(|other| other == index));
        let pool = &mut self.cells[index].pool;
        (pool.greeting_shares, pool.greeting_learners) = (greeting.shares.take(), learners);
        self.context.state.trust.lock().tracker.record_cell_greeting(index, node, greeting);
    }

    /// Completes an [`Action::Handshake`].
    pub fn handle_handshake(&mut self, node: NodeId) {
        let Some(index) = self.find_cell_index(node) else { return };
        let (context, cell) = (&mut self.context, &mut self.cells[index]);
        for replaced in cell.pool.add_connection(context, node) {
            cell.close_connection(context, replaced, Unavailable::ReplacedNode(replaced).into());
        }
        *context.state.get_credential().search_refusal.lock() = None;
        *self.get_connect_failure(index).lock() = None;
    }

    /// Completes an [`Action::DiscoverManifest`]: verifies `manifest`, and adopts it if it is newer.
    pub fn handle_manifest(&mut self, manifest: SignedManifest) -> Result<(), Error> {
        self.context.state.update_manifest(manifest).map(drop)
    }

    /// Notes what a call should report if it times out before `node` or another member is connected.
    pub fn handle_slow_connect(
        &mut self,
        node: NodeId,
        reason: impl ToString,
    ) -> Option<ConnectionFailure> {
        let index = self.find_cell_index(node)?;
        let pool = &self.cells[index].pool;
        let failure = ConnectionFailure::new(Some(node), &pool.find_member(node)?.address, reason);
        *self.get_connect_failure(index).lock() =
            Some(failure.clone()).filter(|_| !pool.is_connected());
        Some(failure)
    }

    /// Notes that the connection to `node` has failed, in any state.
    pub fn handle_failure(&mut self, node: NodeId, reason: impl ToString) {
        let Some((failure, index)) =
            self.handle_slow_connect(node, reason).zip(self.find_cell_index(node))
        else {
            return;
        };
        reserve_nodes(&mut self.context, &self.cells, index + 1 == self.cells.len());
        let (context, cell) = (&mut self.context, &mut self.cells[index]);
        if let Some(connector) = cell.pool.find_connector() {
            connector.handle_failure(context, node);
        }
        cell.close_connection(context, node, Unavailable::LostConnection(failure).into());
    }

    /// Takes the `payload` of a frame from `node`. The runtime verifies any result, and passes the
    /// results to [`Self::handle_verified`] in the order of their frames.
    #[must_use]
    pub fn handle_frame(&mut self, node: NodeId, payload: &[u8]) -> Option<UnverifiedResponse> {
        let index = self.find_cell_index(node)?;
        let (context, cell) = (&mut self.context, &mut self.cells[index]);
        context.statistics.response_bytes += payload.len() as u64;
        let find_request = |id| cell.requests.find_certified(node, id);
        let find_checks = |id| cell.requests.find_checks(node, id);
        let decoder = &mut cell.pool.find_connection(node)?.decoder;
        let frame = (decoder.decode_frame_with_checks(payload, find_request, find_checks))
            .map_err(|error| {
                cell.handle_verify_error(
                    context,
                    node,
                    Vec::new(),
                    InvalidProof::from(error).into(),
                )
            })
            .ok()?;
        if let Some(request) = cell.requests.find_request(node, frame.id) {
            request.traces.record_frame(node, payload.len(), context.now);
        }
        cell.pool.record_frame(context);
        if let Response::ChainLinks(links) = &frame.response {
            context.state.append_links(links);
            self.link_senders.extend(cell.pool.find_member(node).cloned());
            return None;
        }
        let is_notice = matches!(frame.response, Response::Pending);
        // Hints need no quorum and end no wait, so an earlier notice stays in force.
        let is_hint = matches!(
            frame.response,
            Response::GroupHints(_) | Response::AncestorHints(_) | Response::DependentProofs(_)
        );
        let is_pong = matches!(frame.response, Response::MemberState { is_down: false });
        let unverified = handle_response(context, cell, node, frame);
        if let Some(connection) = cell.pool.find_connection(node).filter(|_| !is_hint) {
            let has_request = cell.requests.has_request(node);
            match is_pong {
                true => connection.record_pong(context.now, has_request),
                false => connection.record_response(context.now, is_notice, has_request),
            }
        }
        unverified
    }

    /// Completes an [`Action::CheckDelivery`].
    pub fn handle_delivered(&mut self, node: NodeId) {
        let connections = self.cells.iter_mut().filter_map(|cell| cell.pool.find_connection(node));
        connections.for_each(|connection| connection.set_ping(Ping::Answered));
    }

    /// Notes that further bytes of an incomplete frame have arrived, so `node` is not silent.
    pub fn handle_partial_frame(&mut self, node: NodeId) {
        let connection = self.cells.iter_mut().rev().find_map(|it| it.pool.find_connection(node));
        connection.into_iter().for_each(|it| it.record_partial_frame(self.context.now));
    }

    /// Takes the next verified result of [`Self::handle_frame`].
    pub fn handle_verified(&mut self, response: VerifiedResponse) {
        self.deliveries.handle_verified(&mut self.context, &mut self.cells, response);
    }

    /// Acts on the inputs since the previous call, and wakes the calls that have results.
    pub fn flush(&mut self) {
        self.context.timers = TimerTable::default();
        self.adopt_manifest();
        self.adopt_credential();
        if self.steps.iter().any(|step| step.jobs.is_empty()) {
            let nodes = std::mem::take(&mut *self.context.state.avoided_nodes.lock());
            nodes
                .into_iter()
                .for_each(|node| self.close_connection(node, "it sent an invalid proof"));
        }
        self.adopt_gateways();
        let Self { context, cells, call_queues, .. } = self;
        self.deliveries.advance_links(context, cells);
        let is_direct = context.has_direct_work || context.state.routes.is_direct();
        let first_index = if is_direct { 0 } else { cells.len() - 1 };
        cells[first_index..].iter_mut().for_each(|cell| cell.handle_timers(context));
        queue_moved_jobs(context, cells);
        call_queues.0.iter_mut().for_each(|queue| _ = queue.release_calls(context, cells));
        for step in self.steps.drain(..) {
            match step.jobs.first() {
                // Its jobs would open connections that no call needs.
                Some(job) if context.now >= job.deadline => {}
                Some(job) => call_queues[job.class].admit_step(context, cells, step),
                None => open_connections(context, cells),
            }
        }
        let cell_count = if context.has_direct_work { cells.len() - 1 } else { 0 };
        let is_held = self.greeting_barrier.is_closed(context, &cells[..cell_count]);
        let held_class = is_held.then_some(Class::Restore);
        send_jobs(context, cells, held_class);
        // Sending drops canceled jobs, which frees credit without a further input.
        while queue_moved_jobs(context, cells)
            || call_queues.0.iter_mut().any(|queue| queue.release_calls(context, cells))
        {
            send_jobs(context, cells, held_class);
        }
        *context.state.statistics.lock() += std::mem::take(&mut context.statistics);
        context.wakers.drain(..).for_each(Waker::wake);
    }

    fn adopt_manifest(&mut self) {
        let context = &mut self.context;
        let revision = context.state.manifest_revision.load(Ordering::Relaxed);
        let link_senders = std::mem::take(&mut self.link_senders);
        if self.manifest_revision.replace(revision) == Some(revision) {
            return;
        }
        let manifest = context.state.get_manifest();
        while self.cells.len() <= manifest.cells.len() {
            self.cells.insert(self.cells.len() - 1, CellClient::new(context.now, false));
        }
        context.state.routes.update_inputs(|inputs| inputs.cell_count = manifest.cells.len());
        self.gateways = None;
        context.state.assign_shards(&manifest);
        for (index, (client, cell)) in self.cells.iter_mut().zip(&manifest.cells).enumerate() {
            client.replace_shards(context, cell.shards);
            let learners =
                context.state.learners.get().into_iter().flatten().filter(|it| it.cell == index);
            let learners = Vec::from_iter(learners.map(Endpoint::from));
            for node in client.pool.replace_members(context, &manifest, &cell.members, &learners) {
                // Its host serves under a later identity, so closing would cost the answer a trip.
                if let Some(sender) = link_senders.iter().find(|sender| sender.id == node) {
                    client.pool.keep_node(sender.clone());
                    continue;
                }
                client.close_connection(context, node, Unavailable::ReplacedNode(node).into());
            }
        }
    }

    /// A connection presents its credential only once, so a new one needs new connections.
    fn adopt_credential(&mut self) {
        let previous = std::mem::replace(&mut self.credential, self.context.state.get_credential());
        if Arc::ptr_eq(&previous, &self.credential) {
            return;
        }
        let nodes = self.cells.iter().flat_map(|cell| cell.pool.list_connected_nodes());
        for node in Vec::from_iter(nodes) {
            self.close_connection(node, "the client has a new credential");
        }
    }

    fn close_connection(&mut self, node: NodeId, reason: &str) {
        if self.cells.iter_mut().any(|cell| cell.pool.find_connection(node).is_some()) {
            self.handle_failure(node, reason);
        }
    }

    /// Returns the next effect of the last flush.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.context.actions.pop_front()
    }

    /// Returns when the next flush is due without any input.
    pub fn next_deadline(&self) -> Option<Instant> {
        self.list_timers().map(|(_, time)| time).min()
    }

    /// Lists the timers that the last flush has set, each with its expiration.
    pub fn list_timers(&self) -> impl Iterator<Item = (Timer, Instant)> {
        self.context.timers.list_timers()
    }
}

fn find_node_cell(cells: &[CellClient], node: NodeId) -> Option<usize> {
    let (gateway, cells) = cells.split_last()?;
    match gateway.pool.list_open_nodes().any(|other| other == node) {
        true => Some(cells.len()),
        false => cells.iter().position(|cell| cell.pool.find_member(node).is_some()),
    }
}

/// Returns whether there was any job.
fn queue_moved_jobs(context: &mut Context, cells: &mut [CellClient]) -> bool {
    let jobs = std::mem::take(&mut context.moved_jobs);
    let has_jobs = !jobs.is_empty();
    start_jobs(context, cells, jobs);
    has_jobs
}

/// Acts on a `response` that concerns the whole connection or its watch.
fn handle_connection_response(
    context: &mut Context,
    cell: &mut CellClient,
    node: NodeId,
    id: u64,
    response: &Response,
) {
    let watched_member = cell.pool.find_watched_member(node, id);
    match (response, watched_member) {
        // A client that may not have a spare keeps the connection whose node answers.
        (Response::Refused(..), Some(member)) if cell.pool.is_suspected(member, context.now) => {
            cell.close_connection(context, member, Unavailable::SilentNode(member).into());
        }
        (Response::Refused(_, refusal), _)
            if id == ResponseFrame::CONNECTION_ID || watched_member.is_some() =>
        {
            cell.close_connection(context, node, Error::from_connection_refusal(node, refusal));
            if watched_member.is_some() {
                cell.pool.record_refused_spare(context.now);
            }
        }
        (&Response::MemberState { is_down }, Some(member)) => {
            let health = if is_down { Health::Down } else { Health::Up };
            cell.pool.record_health(context, member, health);
            if is_down {
                cell.retry_requests(context, member, &Unavailable::SilentNode(member).into());
            }
        }
        (Response::MemberSlow, Some(member)) => {
            let duration = AVOIDANCE_DURATION.mul_f64(context.rng.random_range(0.5..1.5));
            cell.pool.record_health(context, member, Health::Slow(context.now + duration));
        }
        _ => {}
    }
}

fn handle_response(
    context: &mut Context,
    cell: &mut CellClient,
    node: NodeId,
    frame: ResponseFrame,
) -> Option<UnverifiedResponse> {
    let ResponseFrame { id, response, credit } = frame;
    handle_connection_response(context, cell, node, id, &response);
    let class = cell.requests.find_class(node, id)?;
    cell.credits[class] = credit.map_or(cell.credits[class], |credit| credit.max(1) as usize);
    cell.requests.usage[class].count_since_credit = 0;
    cell.waiting_since = Some(context.now);
    if matches!(cell.requests.find_request(node, id)?.jobs[0].work, Work::Relay(_)) {
        cell.handle_relayed_response(context, node, id, response);
        return None;
    }
    let mut request = match response {
        Response::Pending => return None,
        Response::GroupHints(reads) => {
            deliver_hints(cell.requests.find_request(node, id)?, reads);
            return None;
        }
        Response::AncestorHints(chains) => {
            context.state.parent_hints.record_chains(&chains);
            return None;
        }
        Response::DependentProofs(proofs) => {
            cell.requests.find_request(node, id)?.dependent_proofs = proofs;
            return None;
        }
        Response::CallPart(mut part) if cell.requests.find_request(node, id)?.call.is_some() => {
            context.statistics.certificate_count += part.heads.len() as u64;
            let request = cell.take_decided_jobs(context, node, id, &mut part)?;
            let body = UnverifiedBody::Part(Arc::clone(request.call.as_ref()?), part);
            return Some(UnverifiedResponse { state: Arc::clone(&context.state), request, body });
        }
        _ => cell.requests.take_answered(node, id, &response)?,
    };
    cell.record_latency(context.now, id, &request, matches!(response, Response::Refused(..)));
    let result = match response {
        Response::Refused(_, refusal) => {
            cell.handle_refusal(context, request, refusal);
            return None;
        }
        Response::Certified(response) if let Some(pending) = request.pending.take() => {
            context.statistics.certificate_count += 1;
            let body = UnverifiedBody::Certified(pending, Box::new(response));
            return Some(UnverifiedResponse { state: Arc::clone(&context.state), request, body });
        }
        Response::StateProofs(proofs, _) => deliver_state_proofs(context, &request.jobs, proofs),
        Response::ConsistencyProof(proof) => deliver_proof(context, &request.jobs[0], proof),
        _ => Err(InvalidProof::UnrequestedData(request.jobs[0].shard).into()),
    };
    result.unwrap_or_else(|error| cell.handle_verify_error(context, node, request.jobs, error));
    None
}
