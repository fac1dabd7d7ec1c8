//! One client connection: the production [`Session`], its socket, and the checks of its responses.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use freshledger_protocol::call::{Call, CallKind, CallPart};
use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{Nonce, ShardId, ShardMask, encode};
use freshledger_service::{Action, Query, Service, Session};
use freshledger_wire::{
    Forwarded, ForwardedRequest, Request, RequestFrame, Response, ResponseFrame,
};
use rand::RngExt;

use super::backend::NodeBackend;
use super::gateway::GatewayHost;
use super::gateway_forgery::GatewayForger;
use super::node_requests::NodeRequests;
use crate::deployment::VERIFIED_CREDENTIAL;
use crate::environment::Environment;
use crate::event::{ConnectionId, ConnectionTask, NodeMessage, Task};
use crate::network::Stream;
use crate::violation::{build_violation, check_property};
use crate::{Counter, Violation};

/// The longest disk read, and the longest time that a socket is blocked. Sessions take it for a stall.
const STALL_DURATION_MAX: Duration = Duration::from_secs(1);

struct OpenCall {
    call: Call,
    open_indexes: BTreeSet<u32>,
}

pub(super) struct Connection {
    id: ConnectionId,
    pub(super) session: Session<ConnectionId>,
    stream: Stream,
    pub(super) unread_frames: VecDeque<RequestFrame>,
    /// The frame that the socket has not accepted. Nothing is read or proven meanwhile.
    blocked_frame: Option<ResponseFrame>,
    pub(super) has_input: bool,
    /// Whether it carries one replayed request, and closes after that.
    pub(super) is_replay: bool,
    /// By request id and shard.
    unanswered: BTreeMap<(u64, ShardId), (Nonce, ShardRequest)>,
    /// The shards that the session has passed to the node, by nonce.
    submitted_shards: BTreeMap<[u8; 32], ShardMask>,
    /// By request id.
    calls: BTreeMap<u64, OpenCall>,
    /// The size of each shard's last head.
    sent_sizes: BTreeMap<ShardId, u64>,
}

impl Connection {
    pub(super) fn new(now: Instant, service: Arc<Service<ConnectionId>>, id: ConnectionId) -> Self {
        Self {
            id,
            session: Session::new(
                now,
                service,
                id,
                id.client.find_gateway().is_none().then(|| VERIFIED_CREDENTIAL.clone()),
            ),
            stream: Stream::default(),
            unread_frames: VecDeque::new(),
            blocked_frame: None,
            has_input: false,
            is_replay: false,
            unanswered: BTreeMap::new(),
            submitted_shards: BTreeMap::new(),
            calls: BTreeMap::new(),
            sent_sizes: BTreeMap::new(),
        }
    }

    pub(super) fn is_due(&self, now: Instant) -> bool {
        self.has_input || self.session.next_deadline().is_some_and(|deadline| now >= deadline)
    }

    pub(super) fn send_message(&mut self, environment: &mut Environment, message: NodeMessage) {
        environment.send_in_order(&mut self.stream, self.id.build_client_event(message));
    }

    /// Passes the unread frames to the session, and carries out its outputs. Returns whether the
    /// connection stays open.
    pub(super) fn poll_session(
        &mut self,
        backend: &mut NodeBackend,
        requests: &mut NodeRequests,
        (mut gateway, gateway_forger): (Option<&mut GatewayHost>, &mut GatewayForger),
    ) -> Result<bool, Violation> {
        let now = backend.now;
        self.has_input = false;
        while let Some(frame) = self.unread_frames.pop_front_if(|_| self.blocked_frame.is_none()) {
            self.record_request(&frame);
            let frame_bytes = encode(&frame).len();
            self.session.handle_request(now, backend, frame, frame_bytes);
        }
        self.session.handle_timeout(now);
        self.write_responses(backend, gateway_forger)?;
        while let Some(action) = self.session.poll_action() {
            match action {
                Action::Certify(handle, request) => {
                    let shards =
                        self.submitted_shards.entry(request.nonce.0).or_insert(ShardMask::EMPTY);
                    if !(*shards & request.shards).is_empty() {
                        backend.environment.increment_counter(Counter::RepeatedCertification);
                    }
                    *shards = *shards | request.shards;
                    requests.submit_request(backend, self.id, handle, request);
                }
                Action::ReadDisk(batch, job, deadline, _)
                | Action::ProveBulk(batch, job, deadline) => {
                    backend.environment.increment_counter(Counter::DiskAnswer);
                    self.schedule_task(backend, ConnectionTask::ReadDisk(batch, job, deadline));
                }
                Action::Query(handle, Query::RelayedConsistencyProof { shard, from, to }) => {
                    let gateway = gateway.as_ref().expect("only a gateway relays");
                    gateway.relay_proof(now, (self.id, handle), shard, from, to);
                }
                Action::Query(handle, query) => {
                    self.schedule_task(backend, ConnectionTask::Query(handle, query));
                }
                Action::Call(mut incoming) => {
                    if GatewayForger::forge_call(backend.environment, &mut incoming.call) {
                        backend.environment.forged_connections.insert(self.id);
                    }
                    gateway
                        .as_mut()
                        .expect("only a gateway takes calls")
                        .submit_call(self.id, incoming);
                }
                Action::Close => return Ok(false),
            }
        }
        let is_idle = self.session.next_deadline().is_none();
        check_property!(
            Progress,
            !is_idle || (self.unanswered.is_empty() && self.calls.is_empty()),
            "the idle session of {:?} has not answered {:?}",
            self.id,
            self.unanswered.keys()
        );
        Ok(!(is_idle && self.is_replay))
    }

    fn record_request(&mut self, RequestFrame { id, request, .. }: &RequestFrame) {
        match request {
            Request::Certified(request)
            | Request::Forwarded(Forwarded {
                request: ForwardedRequest::Certified(request), ..
            }) => {
                let parts = request.shards.iter();
                self.unanswered
                    .extend(parts.map(|it| ((*id, it.shard), (request.nonce, it.clone()))));
            }
            Request::FollowUp(request)
            | Request::Forwarded(Forwarded {
                request: ForwardedRequest::FollowUp(request), ..
            }) => {
                for &(shard, _) in &request.reads {
                    self.unanswered
                        .insert((*id, shard), (request.nonce, ShardRequest::new(shard, 0)));
                }
            }
            Request::Call(call) => {
                let open_indexes = (0..call.kind.count_items() as u32).collect();
                self.calls.insert(*id, OpenCall { call: call.clone(), open_indexes });
            }
            _ => {}
        }
    }

    /// Checks that an honest gateway's heads are fresh for the call's own nonce and in order, and that it
    /// ends each item once.
    fn check_part(
        &mut self,
        environment: &mut Environment,
        id: u64,
        part: &CallPart,
    ) -> Result<(), Violation> {
        let open = self
            .calls
            .get_mut(&id)
            .ok_or_else(|| build_violation!(ValidResponse, "call {id} has ended"))?;
        for response in &part.heads {
            for answer in &response.answers {
                let (head, requests) = (
                    &answer.head,
                    if let CallKind::Shards(it) = &open.call.kind { &it[..] } else { &[] },
                );
                let request = requests.iter().find(|request| request.shard == head.shard).cloned();
                let request = request.unwrap_or(ShardRequest::new(head.shard, 0));
                environment.observer.check_answer(
                    open.call.nonce,
                    &request,
                    &response.certificate,
                    answer,
                )?;
                let previous_size = self.sent_sizes.insert(head.shard, head.size);
                check_property!(
                    Consistency,
                    previous_size <= Some(head.size)
                        || environment.forged_connections.contains(&self.id),
                    "a gateway sent {head:?} after size {previous_size:?} on {:?}",
                    self.id
                );
            }
        }
        for index in part.decided.iter().chain(part.refused.iter().flat_map(|(indexes, _)| indexes))
        {
            check_property!(
                ValidResponse,
                open.open_indexes.remove(index),
                "item {index} of call {id} ended twice"
            );
        }
        if open.open_indexes.is_empty() {
            self.calls.remove(&id);
        }
        let statistics = &mut environment.observer.statistics;
        statistics.add_count(Counter::DecidingPart, (!part.decided.is_empty()).into());
        statistics.add_count(
            Counter::LowerHeads,
            (part.decided.is_empty() && !part.heads.is_empty()).into(),
        );
        statistics.add_count(
            Counter::AnchoredPart,
            part.round.iter().any(|it| !it.anchors.is_empty()).into(),
        );
        Ok(())
    }

    fn write_responses(
        &mut self,
        backend: &mut NodeBackend,
        gateway_forger: &mut GatewayForger,
    ) -> Result<(), Violation> {
        backend.evict_pages();
        while self.blocked_frame.is_none()
            && let Some(mut frame) = self.session.poll_response(backend.now, backend)
        {
            let environment = &mut *backend.environment;
            self.check_response(environment, &frame)?;
            if let Some(forger) = &mut backend.forger {
                environment.forging_nodes.insert(self.id.node);
                forger.forge_response(environment, &mut frame.response);
            }
            if let Response::CallPart(part) = &mut frame.response
                && gateway_forger.forge_part(environment, part)
            {
                environment.forged_connections.insert(self.id);
            }
            if environment.random.random_bool(environment.config.blocked_socket_probability) {
                environment.increment_counter(Counter::BlockedSocket);
                self.blocked_frame = Some(frame);
                self.schedule_task(backend, ConnectionTask::Unblock);
            } else {
                self.write_frame(environment, frame);
            }
        }
        Ok(())
    }

    fn write_frame(&mut self, environment: &mut Environment, frame: ResponseFrame) {
        self.send_message(environment, NodeMessage::Response(Box::new(frame)));
        self.session.handle_flushed();
    }

    fn schedule_task(&self, backend: &mut NodeBackend, task: ConnectionTask) {
        let delay = backend.environment.random.draw_duration(STALL_DURATION_MAX);
        let task = Task::Connection(self.id, Box::new(task));
        backend.machine.schedule_task(backend.environment, delay, task);
    }

    pub(super) fn finish_task(&mut self, backend: &mut NodeBackend, task: ConnectionTask) {
        match task {
            ConnectionTask::ReadDisk(batch, job, deadline) => {
                let answer = backend.prove_from_disk(&job, deadline);
                self.session.handle_disk_answer(batch, job.request.shard, answer);
            }
            ConnectionTask::Query(handle, query) => {
                let response = backend.answer_query(query);
                self.session.handle_query_response(backend.now, backend, handle, response);
            }
            ConnectionTask::Unblock => {
                let frame = self.blocked_frame.take().expect("the socket is blocked");
                self.write_frame(backend.environment, frame);
            }
        }
    }

    /// Checks `frame` as it leaves the node, so that neither a lost connection nor the client's own
    /// newer head masks a stale certificate.
    fn check_response(
        &mut self,
        environment: &mut Environment,
        ResponseFrame { id, response, .. }: &ResponseFrame,
    ) -> Result<(), Violation> {
        let ConnectionId { node, client, .. } = self.id;
        match response {
            Response::CallPart(part) => return self.check_part(environment, *id, part),
            Response::Refused(..) => _ = self.calls.remove(id),
            _ => {}
        }
        let mut take_request = |shard| {
            self.unanswered.remove(&(*id, shard)).ok_or_else(|| {
                build_violation!(
                    ValidResponse,
                    "node {node} answered shard {shard} of request {id} twice"
                )
            })
        };
        match response {
            Response::Certified(response) => {
                for answer in &response.answers {
                    let (observer, head) = (&mut environment.observer, &answer.head);
                    let (nonce, request) = take_request(head.shard)?;
                    observer.check_answer(nonce, &request, &response.certificate, answer)?;
                    let previous_size = self.sent_sizes.insert(head.shard, head.size);
                    check_property!(
                        Consistency,
                        previous_size <= Some(head.size),
                        "node {node} sent {head:?} after size {previous_size:?} on one connection"
                    );
                }
            }
            Response::StateProofs(proofs, _) => {
                proofs.iter().try_for_each(|(shard, _)| take_request(*shard).map(drop))?;
            }
            Response::Refused(shards, refusal) => {
                environment.increment_counter(Counter::Refusal);
                environment.trace_line(format_args!(
                    "node {node} refuses request {id} of process {}: {refusal}",
                    client.process_id
                ));
                shards.iter().try_for_each(|shard| take_request(shard).map(drop))?;
            }
            _ => {}
        }
        Ok(())
    }
}
