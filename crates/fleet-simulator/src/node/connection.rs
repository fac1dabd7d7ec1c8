//! One client's connection: the handshake, and the driver of its production [`Session`].

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use freshledger_protocol::call::CallPart;
use freshledger_protocol::{decode, encode};
use freshledger_service::{
    Action, AdmittedCall, AnswerJob, BatchId, Completion, Notification, Query, QueuedCall, Service,
    Session,
};
use freshledger_wire::schedule::CallNotice;
use freshledger_wire::{Request, Response};

use super::backend::MeteredBackend;
use super::core_thread::CoreThread;
use super::events::{CoreInput, NodeMachine, Timer};
use super::gateway::GatewayInput;
use crate::deployment::VERIFIED_CREDENTIAL;
use crate::machine::{ConnectionId, Message, Wakeup, to_instant, to_virtual_time};
use crate::{Counter, costs};

pub(super) struct Connection {
    id: ConnectionId,
    service: Arc<Service<ConnectionId>>,
    /// A restore that waits with its `ClientHello`, and when its next notice is due.
    queued_call: Option<(QueuedCall<ConnectionId>, Duration)>,
    session: Session<ConnectionId>,
    pub(super) messages: VecDeque<Message>,
    pub(super) completions: Vec<Completion>,
    /// The jobs that need the disk, which the owner drains.
    pub(super) disk_jobs: Vec<(BatchId, AnswerJob)>,
    /// Likewise those for the gateway.
    pub(super) gateway_inputs: Vec<GatewayInput>,
    pub(super) wakeup: Wakeup,
    pub(super) must_close: bool,
}

impl Connection {
    pub(super) fn new(
        machine: &NodeMachine,
        service: Arc<Service<ConnectionId>>,
        id: ConnectionId,
    ) -> Self {
        Self {
            id,
            service: Arc::clone(&service),
            queued_call: None,
            session: Session::new(
                to_instant(machine.now),
                service,
                id,
                (!id.is_upstream()).then(|| VERIFIED_CREDENTIAL.clone()),
            ),
            messages: VecDeque::new(),
            completions: Vec::new(),
            disk_jobs: Vec::new(),
            gateway_inputs: Vec::new(),
            wakeup: Wakeup::default(),
            must_close: false,
        }
    }

    /// Passes the queued inputs to the session, and carries out its outputs.
    pub(super) fn run_session(
        &mut self,
        machine: &mut NodeMachine,
        core: &mut CoreThread,
        backend: &MeteredBackend,
    ) {
        self.handle_completions(machine, core, backend);
        if !machine.is_blocked(self.id) {
            self.session.handle_flushed();
            self.read_messages(machine, core, backend);
        }
        self.send_due_notice(machine, backend);
        self.session.handle_timeout(to_instant(machine.now));
        self.write_responses(machine, backend);
        while let Some(action) = self.session.poll_action() {
            match action {
                Action::Certify(handle, request) => {
                    core.queue_input(machine, CoreInput::Request(handle, request, self.id));
                }
                Action::Query(handle, Query::RelayedConsistencyProof { shard, from, to }) => {
                    let request = Request::GetConsistencyProof { shard, from, to };
                    self.gateway_inputs.push(GatewayInput::Query(handle, request));
                }
                Action::Query(handle, query) => {
                    self.completions
                        .push(Completion::Answered(handle, backend.answer_query(query)));
                }
                Action::ReadDisk(batch, job, ..) | Action::ProveBulk(batch, job, _) => {
                    self.disk_jobs.push((batch, job))
                }
                Action::Call(call) => self.gateway_inputs.push(GatewayInput::Call(Box::new(call))),
                Action::Close => self.must_close = true,
            }
        }
        if let Some(deadline) = self.session.next_deadline() {
            machine.schedule_wakeup(
                &mut self.wakeup,
                to_virtual_time(deadline),
                Timer::WakeSession(self.id),
            );
        }
    }

    fn handle_completions(
        &mut self,
        machine: &mut NodeMachine,
        core: &CoreThread,
        backend: &MeteredBackend,
    ) {
        for completion in std::mem::take(&mut self.completions) {
            match (completion, self.queued_call.take()) {
                (Completion::Notified(Notification::CallDecided(decision)), Some(_)) => {
                    match decision.result {
                        Ok(call) => self.finish_handshake(machine, core, backend, Some(call)),
                        Err(notice) => {
                            machine.add_count(Counter::Refusals, 1);
                            self.send_notice(machine, backend, notice);
                        }
                    }
                }
                (completion, _) => {
                    self.session.handle_completion(to_instant(machine.now), backend, completion)
                }
            }
        }
    }

    fn send_notice(&self, machine: &mut NodeMachine, backend: &MeteredBackend, notice: CallNotice) {
        backend.add_cpu_time(costs::FRAME);
        machine.queue_message(self.id, Message::Notice(notice));
    }

    fn send_due_notice(&mut self, machine: &mut NodeMachine, backend: &MeteredBackend) {
        let Some((call, notice_at)) = &mut self.queued_call else { return };
        let (notice, interval) = if machine.now >= *notice_at {
            call.build_notice(to_instant(machine.now))
        } else {
            Default::default()
        };
        *notice_at = (*notice_at).max(machine.now + interval);
        machine.schedule_wakeup(&mut self.wakeup, *notice_at, Timer::WakeSession(self.id));
        if let Some(notice) = notice {
            machine.add_count(Counter::Notices, 1);
            self.send_notice(machine, backend, notice);
        }
    }

    fn finish_handshake(
        &mut self,
        machine: &mut NodeMachine,
        core: &CoreThread,
        backend: &MeteredBackend,
        call: Option<AdmittedCall>,
    ) {
        call.into_iter().for_each(|call| self.session.adopt_call(to_instant(machine.now), call));
        backend.add_cpu_time(costs::TLS_HANDSHAKE);
        machine.add_count(Counter::Handshakes, 1);
        let mut greeting = core.node.build_greeting();
        if backend.is_gateway {
            // Each trailer of a greeting needs the earlier ones.
            greeting.shares.get_or_insert_default();
            greeting.has_complete_filter.get_or_insert(false);
            greeting.learners.get_or_insert_default();
            greeting.gateways = Some(Arc::default());
        }
        let greeting = encode(&greeting).into();
        machine.queue_message(self.id, Message::ServerHello(greeting));
    }

    fn read_messages(
        &mut self,
        machine: &mut NodeMachine,
        core: &CoreThread,
        backend: &MeteredBackend,
    ) {
        for message in std::mem::take(&mut self.messages) {
            match message {
                Message::ClientHello(header) => {
                    let now = to_instant(machine.now);
                    match header
                        .map(|it| self.service.admit_handshake(now, it, self.id))
                        .transpose()
                    {
                        Ok(call) => self.finish_handshake(machine, core, backend, call),
                        Err(call) => {
                            backend.add_cpu_time(costs::QUEUED_HANDSHAKE);
                            self.queued_call = Some((call, machine.now));
                        }
                    }
                }
                Message::Frame { payload, .. } => {
                    backend.add_cpu_time(self.id.scale_frame_time(&machine.config));
                    let frame = decode(&payload).expect("a client's frame is well formed");
                    self.session.handle_request(
                        to_instant(machine.now),
                        backend,
                        frame,
                        payload.len(),
                    );
                }
                _ => {}
            }
        }
    }

    fn write_responses(&mut self, machine: &mut NodeMachine, backend: &MeteredBackend) {
        while !machine.is_blocked(self.id) {
            let Some(frame) = self.session.poll_response(to_instant(machine.now), backend) else {
                self.session.handle_flushed();
                break;
            };
            match frame.response {
                Response::Refused(..) => machine.add_count(Counter::Refusals, 1),
                Response::Pending => machine.add_count(Counter::Notices, 1),
                Response::MemberState { is_down: true } | Response::MemberSlow => {
                    machine.add_count(Counter::DownReports, 1)
                }
                _ => {}
            }
            backend.add_cpu_time(self.id.scale_frame_time(&machine.config));
            let mut padding_bytes = backend.padding_bytes.take();
            if let Response::CallPart(part) = &frame.response {
                padding_bytes += count_paths(part) * backend.path_padding_bytes / 2;
            }
            let message = Message::Frame { payload: encode(&frame).into(), padding_bytes };
            machine.add_count(Counter::ResponseBytes, message.count_bytes() as u64);
            machine.queue_message(self.id, message);
        }
        machine.flush_socket(self.id);
    }

    /// Returns what the gateway must drop.
    pub(super) fn cancel_requests(
        self,
        machine: &mut NodeMachine,
        core: &mut CoreThread,
    ) -> Option<GatewayInput> {
        self.session
            .list_handles()
            .for_each(|handle| core.queue_input(machine, CoreInput::Cancel(handle)));
        self.session.list_open_calls().map(|(id, calls)| GatewayInput::Disconnect(id, calls))
    }
}

/// Counts two for each path of a state tree in `part`, and one for each of a log, as the backend does.
fn count_paths(part: &CallPart) -> usize {
    let answers = part.heads.iter().flat_map(|response| &response.answers);
    let answer_counts = answers.map(|answer| {
        1 + answer.write_leaf_indexes.len() + 2 * usize::from(!answer.state_proof.is_empty())
    });
    answer_counts.chain(part.proofs.iter().map(|proof| 2 * proof.reads.len())).sum()
}
