//! A client's [`Call`]s, which the node's gateway answers.
//!
//! They are admitted like other requests, but to a window of their own. A call holds its part while the
//! gateway's requests wait for the windows of other nodes, so in one window they could deadlock.

use std::time::Instant;

use freshledger_gateway::{CallId, ConnectionId, Delivery, IncomingCall};
use freshledger_protocol::ShardId;
use freshledger_protocol::call::Call;
use freshledger_protocol::wire::Refusal;
use freshledger_replica::RequestHandle;
use freshledger_wire::{Response, ResponseFrame};

use super::{Backend, LiveRequest, Session};
use crate::admission::Admission;
use crate::request::{Query, Work};
use crate::tuning::{CALL_DELAY_FACTOR, CALL_TIMEOUT_MAX};

impl<Address: Clone> Session<Address> {
    /// Validates `call`, and completes its `known_sizes`. Those of a refused call count too.
    pub(super) fn accept_call(
        &mut self,
        backend: &impl Backend,
        mut call: Call,
    ) -> Result<Work, Refusal> {
        let shard_count = self.service.config.shard_count;
        self.known_sizes.resize(shard_count.into(), 0);
        for (shard, size) in call.known_sizes.iter().filter(|(shard, _)| shard.0 < shard_count) {
            self.known_sizes[shard.index()] = *size;
        }
        call.validate(shard_count).map_err(|error| Refusal::Invalid(error.to_string()))?;
        if !backend.is_gateway() {
            return Err(Refusal::NotActive);
        }
        call.known_sizes = (0..).map(ShardId).zip(self.known_sizes.iter().copied()).collect();
        Ok(Work::Call { item_count: call.kind.count_items(), call: Some(Box::new(call)) })
    }

    /// The heads that a gateway has sent come from other nodes, so only they can link them.
    pub(super) fn build_proof_query(
        &self,
        backend: &impl Backend,
        shard: ShardId,
        from: u64,
        to: u64,
    ) -> Query {
        let config = &self.service.config;
        let is_relayed = (self.has_calls() || !config.hosted_shards.contains(shard))
            && shard.0 < config.shard_count
            && backend.is_gateway()
            && self.credential.is_some();
        match is_relayed {
            true => Query::RelayedConsistencyProof { shard, from, to },
            false => Query::ConsistencyProof { shard, from, to },
        }
    }

    fn has_calls(&self) -> bool {
        !self.known_sizes.is_empty()
    }

    /// Returns the admission whose credits the connection gets.
    pub(super) fn get_credit_source(&self) -> &Admission<Address> {
        self.service.get_admission(self.has_calls())
    }

    pub(super) fn take_incoming_call(&mut self, handle: RequestHandle) -> IncomingCall {
        let request = self.requests.get_mut(&handle).expect("a request stays until it is answered");
        let Work::Call { call, .. } = &mut request.work else {
            unreachable!("the request is a call")
        };
        let deadline_max = request.received_at + CALL_TIMEOUT_MAX;
        IncomingCall {
            id: CallId(handle.0),
            connection: ConnectionId(self.connection_id),
            credential: self
                .credential
                .as_ref()
                .expect("a call has a credential")
                .get_signed()
                .clone(),
            class: request.class,
            deadline: request.deadline.map_or(deadline_max, |deadline| deadline.min(deadline_max)),
            call: *call.take().expect("a call is submitted once"),
        }
    }

    /// Takes a part that the gateway has built for an [`Action::Call`](super::Action::Call).
    pub fn handle_delivery(&mut self, now: Instant, backend: &impl Backend, delivery: Delivery) {
        let Delivery { call, part, open_item_count, unsent_bytes, .. } = delivery;
        let handle = RequestHandle(call.0);
        let request = self.requests.get_mut(&handle).expect("a request stays until it is answered");
        let LiveRequest { id, class, cost, received_at, admitted_at, deadline, .. } = *request;
        let Work::Call { item_count, .. } = &mut request.work else { return };
        let previous_count = std::mem::replace(item_count, open_item_count);
        if !part.decided.is_empty() && !std::mem::replace(&mut request.has_answer, true) {
            self.service.call_window.record_latency((now - admitted_at) / CALL_DELAY_FACTOR);
        }
        let memory =
            self.service.admission.response_bytes.reserve(class, unsent_bytes.get_byte_count());
        self.unsent_parts.push_back((class, unsent_bytes, memory));
        let remaining_cost = cost * open_item_count / previous_count;
        if self.release_cost(handle, (open_item_count > 0).then_some(remaining_cost)) {
            backend.record_latency(class, now - received_at, None);
        }
        self.update_claim(now);
        let credit = deadline.map(|_| self.grant_credit(now, class));
        self.responses.push_back(ResponseFrame { id, response: Response::CallPart(part), credit });
    }

    /// Notes that the oldest queued part is being sent.
    pub(super) fn record_sent_part(&mut self) {
        let (class, bytes, memory) =
            self.unsent_parts.pop_front().expect("each part has its memory");
        let window = self.service.call_window.in_progress.reserve(class, bytes.get_byte_count());
        self.unflushed.push((window, memory));
    }

    /// Returns what the gateway must be told when the connection closes, if it has made a call.
    pub fn list_open_calls(&self) -> Option<(ConnectionId, Vec<CallId>)> {
        let calls = self.requests.keys().map(|handle| CallId(handle.0));
        self.has_calls().then(|| (ConnectionId(self.connection_id), calls.collect()))
    }
}
