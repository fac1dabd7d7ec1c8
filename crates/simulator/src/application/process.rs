//! One run of a client's process: the production client, and the runtime that feeds its engine.

use std::collections::BTreeMap;
use std::time::Duration;

use freshledger_client::engine::Action;
use freshledger_client::{ClientOptions, ClientParts, Route, Statistics};
use freshledger_protocol::call::{self, CallKind};
use freshledger_protocol::wire::{CertifiedRequest, CertifiedResponse, Refusal, ShardRequest};
use freshledger_protocol::{NodeId, Nonce, ShardId, decode};
use freshledger_verifier::SavedHeads;
use freshledger_wire::filter_changes::FilterChange;
use freshledger_wire::{Request, RequestFrame, Response, ResponseFrame};
use futures_util::future::{AbortHandle, Abortable, Aborted};
use rand::RngExt;

use super::call::{Call, CallOutput, CallResult, LiveCall};
use super::sockets::Sockets;
use crate::environment::Environment;
use crate::event::{
    CallId, ClientAddress, ClientEvent, ClientMessage, ConnectionId, Event, NodeMessage,
};
use crate::observer::{find_listed_link, remove_hints};
use crate::violation::{build_violation, check_property};
use crate::virtual_client::VirtualClient;
use crate::{CANCELLATION_DELAY_MAX, Counter, Violation};

pub(super) struct ClientProcess {
    pub(super) address: ClientAddress,
    pub(super) sockets: Sockets,
    /// The client's trusted heads after its last frame.
    pub(super) heads: SavedHeads,
    runtime: VirtualClient<(CallId, Result<CallOutput, Aborted>)>,
    calls: BTreeMap<CallId, LiveCall>,
    /// The time of the earliest [`ClientEvent::Wake`]. Any other is ignored.
    wake_time: Duration,
    /// The coordinator of the last certified request.
    last_coordinator: Option<NodeId>,
    /// What a node replays in answer to the next request, with the id of the original one.
    replay: Option<(u64, CertifiedResponse)>,
}

fn get_size(heads: &SavedHeads, shard: ShardId) -> u64 {
    heads.get_head(shard).map_or(0, |head| head.size)
}

impl ClientProcess {
    pub(super) fn start(
        environment: &mut Environment,
        address: ClientAddress,
        coordinators: Option<Vec<NodeId>>,
        heads: SavedHeads,
    ) -> Self {
        let is_voter = |node: &NodeId| heads.manifest().cells[0].find_member(*node).is_some();
        let has_voter = coordinators.as_ref().is_none_or(|nodes| nodes.iter().any(is_voter));
        let coordinator = match coordinators.as_deref() {
            Some(&[node]) if is_voter(&node) && !environment.config.has_gateways => Some(node),
            _ => None,
        };
        let credential = environment.credential.clone();
        let runtime = VirtualClient::new(
            ClientParts { credential, heads: heads.clone(), seeds: Vec::new() },
            ClientOptions { coordinator, ..ClientOptions::default() },
            environment.origin + environment.now,
            environment.random.random(),
        );
        let runtime = runtime.expect("the coordinator is a member");
        let has_gateway = environment.config.has_gateways && has_voter;
        runtime.client.set_route(if has_gateway { Route::Gateway } else { Route::Direct });
        // Any other process hears of the learners from a voter.
        let learners = environment
            .learners
            .learners
            .iter()
            .filter(|it| coordinators.iter().flatten().any(|node| *node == it.id));
        runtime.client.add_learners(&Vec::from_iter(learners.cloned()));
        Self {
            address,
            sockets: Sockets::new(address, coordinators),
            heads,
            runtime,
            calls: BTreeMap::new(),
            wake_time: Duration::MAX,
            last_coordinator: None,
            replay: None,
        }
    }

    pub(super) fn get_statistics(&self) -> Statistics {
        self.runtime.client.statistics()
    }

    /// Closes the connections, and returns the abandoned calls.
    pub(super) fn kill(self, environment: &mut Environment) -> Vec<CallId> {
        self.sockets.close_all(environment);
        for (id, call) in &self.calls {
            call.record_end(environment, *id, CANCELLATION_DELAY_MAX);
        }
        self.calls.into_keys().collect()
    }

    /// Drops the future of the call `id` at once, if it is in progress in this process.
    pub(super) fn cancel_call(
        &mut self,
        environment: &mut Environment,
        id: CallId,
        results: &mut BTreeMap<CallId, CallResult>,
    ) -> Result<(), Violation> {
        let Some(call) = self.calls.remove(&id) else { return Ok(()) };
        environment.trace_line(format_args!("{id:?} is canceled"));
        environment.increment_counter(Counter::CanceledCall);
        call.abort_handle.abort();
        call.record_end(environment, id, CANCELLATION_DELAY_MAX);
        results.insert(id, CallResult::Unknown);
        self.wake_time = environment.now;
        self.handle_event(environment, ClientEvent::Wake, results)
    }

    pub(super) fn start_call(
        &mut self,
        environment: &mut Environment,
        id: CallId,
        call: Call,
        timeout: Duration,
    ) {
        let (now, process_id) = (environment.now, self.address.process_id);
        environment.trace_line(format_args!("{id:?} starts in process {process_id}: {call:?}"));
        let started_at = environment.observer.take_timestamp();
        let (abort_handle, registration) = AbortHandle::new_pair();
        let interval = now..now + timeout;
        let call = LiveCall { call, interval, started_at, process_id, abort_handle };
        let task = call.build_task(environment, &self.runtime.client);
        self.runtime.spawn_task(async move { (id, Abortable::new(task, registration).await) });
        self.calls.insert(id, call);
        self.schedule_wake(environment, now);
    }

    fn schedule_wake(&mut self, environment: &mut Environment, time: Duration) {
        if time < self.wake_time {
            self.wake_time = time;
            let event = Event::Client(self.address, ClientEvent::Wake);
            environment.schedule_event(time - environment.now, event);
        }
    }

    /// Handles `event`, and adds the calls that end to `results`.
    pub(super) fn handle_event(
        &mut self,
        environment: &mut Environment,
        event: ClientEvent,
        results: &mut BTreeMap<CallId, CallResult>,
    ) -> Result<(), Violation> {
        self.runtime.handle_time(environment.origin + environment.now);
        self.runtime.set_unix_time(environment.config.read_client_clock(environment.now));
        let engine = &mut self.runtime.engine;
        match event {
            ClientEvent::Wake if environment.now < self.wake_time => return Ok(()),
            ClientEvent::Wake => self.wake_time = Duration::MAX,
            ClientEvent::Manifest(manifest) => {
                engine.handle_manifest(*manifest).expect("the root key signed the manifest");
            }
            ClientEvent::Message(id, _) if !self.sockets.is_open(id) => return Ok(()),
            ClientEvent::Message(id, NodeMessage::Connected) => engine.handle_connected(id.node),
            ClientEvent::Message(id, NodeMessage::Handshake(greeting)) => {
                engine.handle_greeting(id.node, *greeting);
                engine.handle_handshake(id.node);
            }
            ClientEvent::Message(id, NodeMessage::Reset) => {
                self.sockets.close_connection(environment, id.node);
                engine.handle_failure(id.node, "connection reset");
            }
            ClientEvent::Message(id, NodeMessage::Response(frame)) => {
                self.handle_response(environment, id, *frame)?;
            }
        }
        self.runtime.flush();
        while let Some(action) = self.runtime.engine.poll_action() {
            self.execute_action(environment, action)?;
        }
        self.record_heads(environment)?;
        while let Some((id, output)) = self.runtime.poll_output() {
            let Ok(output) = output else { continue };
            let call = self.calls.remove(&id).expect("a call ends once");
            call.record_end(environment, id, Duration::ZERO);
            let result = call.check_output(environment, output)?;
            environment.trace_line(format_args!("{id:?} ends: {result:?}"));
            results.insert(id, result);
        }
        if let Some(deadline) = self.runtime.next_deadline() {
            self.schedule_wake(environment, deadline - environment.origin);
        }
        Ok(())
    }

    /// Passes `frame`, or a replay with its id, to the engine. The engine must reject every replay
    /// and no other proof, which shows in its closing of the connection before the next flush.
    fn handle_response(
        &mut self,
        environment: &mut Environment,
        id: ConnectionId,
        mut frame: ResponseFrame,
    ) -> Result<(), Violation> {
        let node = id.node;
        let is_replayed = self.replay_response(environment, &mut frame);
        let engine = &mut self.runtime.engine;
        let unverified = engine.handle_frame(node, &self.sockets.encode_response(node, &frame));
        let is_awaited =
            unverified.map(|response| engine.handle_verified(response.verify())).is_some();
        let mut is_rejected = false;
        while let Some(action) = self.runtime.engine.poll_action() {
            is_rejected |= action == Action::Close(node);
            self.execute_action(environment, action)?;
        }
        match &frame.response {
            Response::Certified(_) if !is_awaited => {}
            Response::Certified(_) if is_replayed => {
                check_property!(
                    Majority,
                    is_rejected,
                    "the client accepted the replayed {frame:?}"
                );
                environment.increment_counter(Counter::RejectedReplay);
            }
            _ if environment.forged_connections.contains(&id) => {}
            Response::Certified(_)
            | Response::ConsistencyProof(_)
            | Response::StateProofs(..)
            | Response::CallPart(_)
                if is_rejected =>
            {
                return Err(build_violation!(ValidResponse, "the client rejected {frame:?}"));
            }
            Response::Certified(response) => {
                for answer in &response.answers {
                    environment.increment_counter(Counter::Answer);
                    if answer.linked_size < get_size(&self.heads, answer.head.shard) {
                        environment.increment_counter(Counter::CrossedReply);
                    }
                }
            }
            Response::ConsistencyProof(_) => environment.increment_counter(Counter::Link),
            Response::StateProofs(..) => environment.increment_counter(Counter::FollowUpAnswer),
            Response::Refused(_, Refusal::NotRetained) => {
                environment.increment_counter(Counter::RefusedFollowUp);
            }
            Response::Pending => environment.increment_counter(Counter::PendingNotice),
            Response::MemberState { is_down: true } => {
                environment.increment_counter(Counter::MemberDownReport);
            }
            _ => {}
        }
        Ok(())
    }

    /// Replaces a certified response with that of another request at random. Returns whether it did.
    fn replay_response(
        &mut self,
        environment: &mut Environment,
        frame: &mut ResponseFrame,
    ) -> bool {
        let Response::Certified(response) = &mut frame.response else { return false };
        if let Some((_, replayed)) = self.replay.take_if(|(id, _)| *id != frame.id) {
            *response = replayed;
            return true;
        }
        if environment.random.random_bool(environment.config.response_replay_probability) {
            self.replay = Some((frame.id, response.clone()));
        }
        false
    }

    fn execute_action(
        &mut self,
        environment: &mut Environment,
        action: Action,
    ) -> Result<(), Violation> {
        if !matches!(action, Action::Send(..)) {
            environment.trace_line(format_args!("process {}: {action:?}", self.address.process_id));
        }
        match action {
            Action::Connect(node, _) => self.sockets.open_connection(environment, node),
            Action::Handshake(node, _) => {
                self.sockets.send_message(environment, node, ClientMessage::Handshake);
            }
            Action::Send(node, payload) => {
                let frame: RequestFrame = decode(&payload).expect("the engine encoded the frame");
                match &frame.request {
                    Request::Certified(CertifiedRequest { nonce, shards, .. })
                    | Request::Call(call::Call { nonce, kind: CallKind::Shards(shards), .. }) => {
                        self.record_request(environment, node, *nonce, shards)?
                    }
                    Request::Call(call) => {
                        self.record_request(environment, node, call.nonce, &[])?
                    }
                    Request::WatchMember(_) | Request::WatchMemberSpeed(_) => {
                        environment.increment_counter(Counter::SpareWatch)
                    }
                    _ => {}
                }
                self.sockets.send_request(environment, node, frame);
            }
            Action::Close(node) => self.sockets.close_connection(environment, node),
            Action::CheckDelivery(_) => {}
            Action::DiscoverManifest => self.sockets.request_manifests(environment),
        }
        Ok(())
    }

    /// Tells the observer of the nonce and the writes that the client has chosen.
    fn record_request(
        &mut self,
        environment: &mut Environment,
        node: NodeId,
        nonce: Nonce,
        shards: &[ShardRequest],
    ) -> Result<(), Violation> {
        if self.last_coordinator.replace(node).is_some_and(|previous| previous != node) {
            environment.increment_counter(Counter::Failover);
        }
        let observer = &mut environment.observer;
        observer.record_nonce(self.address.process_id, nonce)?;
        let actor = environment.config.build_actor(self.address.process_id);
        for write in shards.iter().flat_map(|request| &request.writes) {
            check_property!(
                Actor,
                write.actor == actor.clone().map(Into::into)
                    || self.calls.values().any(|live| live.call.is_guard_of(write))
                    || super::call::is_index_write(&write.body)
                    || FilterChange::list_changes(&write.body).next().is_some(),
                "expected the actor {actor:?} in {write:?}"
            );
            observer.statistics.add_count(Counter::WriteWithActor, write.actor.is_some().into());
            let stated_body = remove_hints(&write.body);
            // A frame does not tell concurrent calls with equal bodies apart, so the widest interval counts.
            let calls = self.calls.iter().filter(|(_, live)| live.call.may_send(&stated_body));
            let interval = (calls.clone().map(|(_, live)| live.interval.clone()))
                .reduce(|left, right| left.start.min(right.start)..left.end.max(right.end))
                .ok_or_else(|| {
                    build_violation!(LateWrite, "{write:?} was sent outside its call")
                })?;
            let bodies = calls.clone().flat_map(|(_, live)| live.call.list_bodies());
            let mut bodies = bodies.filter(|body| **body == stated_body).peekable();
            if bodies.peek().is_none() && !observer.is_attempt_known(write) {
                // The client chooses the bodies of a `RevokeAll`, and of changes to the filter.
                observer.record_write_call(self.address.process_id, &write.body);
            }
            let is_role_change =
                bodies.peek().is_some() && bodies.all(|body| find_listed_link(body).is_some());
            observer.record_senders(write, calls.map(|(id, _)| *id).collect(), is_role_change);
            observer.record_write(self.address.process_id, write, interval, true);
        }
        Ok(())
    }

    /// Checks that the trusted heads only advance, and tells the observer what they include.
    fn record_heads(&mut self, environment: &mut Environment) -> Result<(), Violation> {
        let client = &self.runtime.client;
        let errors = client.list_background_errors();
        check_property!(Consistency, errors.is_empty(), "{}", errors[0]);
        let previous = std::mem::replace(&mut self.heads, client.trusted_heads());
        for shard in environment.manifest.shards().iter() {
            let (previous_size, size) = (get_size(&previous, shard), get_size(&self.heads, shard));
            check_property!(
                Consistency,
                size >= previous_size,
                "size {size} of shard {shard} follows size {previous_size}"
            );
            if size > previous_size {
                environment.observer.record_acceptance(shard, size);
            }
        }
        Ok(())
    }
}
