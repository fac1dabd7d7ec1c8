//! A connection's part in the [admission of restores](crate::call_admission).

use std::collections::BTreeMap;
use std::time::Instant;

use freshledger_protocol::wire::Refusal;
use freshledger_replica::RequestHandle;
use freshledger_wire::schedule::{CallHeader, CallNotice, Class};

use super::{Backend, Session};
use crate::call_admission::{AdmittedCall, CallDecision};
use crate::call_queue::WaitingCall;
use crate::claims::Claim;
use crate::queued_call::QueuedCall;

pub(super) struct SessionCalls<Address> {
    /// By the handle of their first request.
    queued: BTreeMap<RequestHandle, QueuedCall<Address>>,
    /// The header of the call that the next request begins.
    pub(super) next_header: Option<CallHeader>,
    /// That of the last admitted call. Its first step may have several requests.
    admitted_rank: Option<u32>,
    /// `None` until a call is admitted. Requests without one must not keep others from their admission.
    claim: Option<Claim>,
    /// The unanswered cost that `claim` holds.
    claimed_cost: usize,
}

impl<Address> Default for SessionCalls<Address> {
    fn default() -> Self {
        let queued = BTreeMap::new();
        Self { queued, next_header: None, admitted_rank: None, claim: None, claimed_cost: 0 }
    }
}

impl<Address: Clone> Session<Address> {
    /// Takes over `call`, which was admitted before the handshake or with a request.
    pub fn adopt_call(&mut self, now: Instant, AdmittedCall { header, claim }: AdmittedCall) {
        self.calls.admitted_rank = Some(header.rank);
        claim.set_costs(now, header.cost as usize, self.calls.claimed_cost);
        self.calls.claim = Some(claim);
    }

    /// Returns whether the call of `header` may begin now. If not, its request waits for a decision.
    pub(super) fn admit_call(
        &mut self,
        now: Instant,
        handle: RequestHandle,
        header: CallHeader,
    ) -> bool {
        if Some(header.rank) == self.calls.admitted_rank {
            return true;
        }
        let call = WaitingCall { header, is_handshake: false, address: self.address.clone() };
        let result = self.service.admit_call(now, handle, call);
        let result = result.map_err(|call| self.calls.queued.insert(handle, call));
        result.map(|call| self.adopt_call(now, call)).is_ok()
    }

    pub(super) fn handle_call_decision(
        &mut self,
        now: Instant,
        backend: &impl Backend,
        CallDecision { handle, result }: CallDecision,
    ) {
        self.calls.queued.remove(&handle);
        match result {
            Ok(call) => {
                self.adopt_call(now, call);
                if let Some(window) = self.reserve_window(now, handle) {
                    self.start_request(now, backend, handle, window);
                }
            }
            Err(notice) => {
                let retry_after_ms = match notice {
                    CallNotice::Refused { retry_after_ms } => retry_after_ms,
                    CallNotice::Queued { .. } | CallNotice::Redirected(_) => 0,
                };
                let (shards, refusal) = (
                    self.requests[&handle].unanswered_shards,
                    Refusal::Overloaded { retry_after_ms },
                );
                self.handle_refused(now, backend, handle, shards, refusal);
            }
        }
    }

    /// Publishes the restores' unanswered cost. A stalled request uses no capacity, and does not count.
    pub(super) fn update_claim(&mut self, now: Instant) {
        let (state, calls) = (&self.classes[Class::Restore], &mut self.calls);
        let cost = state.unanswered_cost - state.stalled_cost;
        let previous_cost = std::mem::replace(&mut calls.claimed_cost, cost);
        if let Some(claim) = calls.claim.as_ref().filter(|_| cost != previous_cost) {
            claim.update_unanswered(now, cost);
        }
    }
}
