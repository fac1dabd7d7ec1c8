//! A session's or a handshake's entry to the [admission of restores](crate::call_admission).

use std::sync::Arc;
use std::time::{Duration, Instant};

use freshledger_replica::RequestHandle;
use freshledger_wire::schedule::{CallHeader, CallNotice};

use crate::Service;
use crate::call_admission::AdmittedCall;
use crate::call_queue::WaitingCall;

/// A restore that waits for its [`CallDecision`]. Dropping it removes the call from the queue.
pub struct QueuedCall<Address> {
    service: Arc<Service<Address>>,
    handle: RequestHandle,
}

impl<Address> QueuedCall<Address> {
    /// Returns the notice for a client that waits with its `ClientHello`, if any, and the time until the
    /// next one. The silence of a node without a quorum makes the client try another.
    pub fn build_notice(&self, now: Instant) -> (Option<CallNotice>, Duration) {
        let wait = self.service.calls.compute_notice_interval(now, self.handle);
        let notice = CallNotice::Queued { next_notice_ms: wait.as_millis() as u32 };
        (self.service.members.lock().has_quorum.then_some(notice), wait)
    }
}

impl<Address> Drop for QueuedCall<Address> {
    fn drop(&mut self) {
        self.service.calls.remove_call(self.handle);
    }
}

impl<Address: Clone> Service<Address> {
    /// Admits the call whose `header` came in a `ClientHello`, or queues it until `address` gets a
    /// [`Notification::CallDecided`](crate::Notification::CallDecided).
    pub fn admit_handshake(
        self: &Arc<Self>,
        now: Instant,
        header: CallHeader,
        address: Address,
    ) -> Result<AdmittedCall, QueuedCall<Address>> {
        let call = WaitingCall { header, is_handshake: true, address };
        self.admit_call(now, RequestHandle(self.generate_id()), call)
    }

    pub(crate) fn admit_call(
        self: &Arc<Self>,
        now: Instant,
        handle: RequestHandle,
        call: WaitingCall<Address>,
    ) -> Result<AdmittedCall, QueuedCall<Address>> {
        let admitted = self.calls.admit_or_queue_call(now, handle, call);
        admitted.ok_or_else(|| QueuedCall { service: Arc::clone(self), handle })
    }
}
