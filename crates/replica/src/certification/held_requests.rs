//! Requests that wait for the end of a handover. A refusal would make their clients back off and
//! try the other members, which are no further.

use std::collections::VecDeque;
use std::time::Duration;

use freshledger_protocol::ShardMask;

use crate::{ClientRequest, RequestHandle};

/// Each request with the time at which it stops waiting, oldest first.
#[derive(Default)]
pub(super) struct HeldRequests(VecDeque<(RequestHandle, ClientRequest, Duration)>);

impl HeldRequests {
    pub(super) fn push(
        &mut self,
        handle: RequestHandle,
        request: ClientRequest,
        deadline: Duration,
    ) {
        self.0.push_back((handle, request, deadline));
    }

    pub(super) fn remove(&mut self, handle: RequestHandle) {
        self.0.retain(|(held, ..)| *held != handle);
    }

    /// Returns the oldest request, if it needs none of `arriving_shards` or has reached its deadline.
    /// Raft's ticks cause the necessary calls.
    pub(super) fn pop_ready(
        &mut self,
        arriving_shards: ShardMask,
        now: Duration,
    ) -> Option<(RequestHandle, ClientRequest)> {
        let ready = self.0.pop_front_if(|(_, request, deadline)| {
            (request.shards & arriving_shards).is_empty() || *deadline <= now
        });
        ready.map(|(handle, request, _)| (handle, request))
    }
}
