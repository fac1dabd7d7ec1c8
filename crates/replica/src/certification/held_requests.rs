//! Requests that wait for the end of a handover. A refusal would make their clients back off and
//! try the other members, which are no further.

use std::collections::VecDeque;
use std::time::Duration;

use freshledger_protocol::ShardMask;

use crate::{ClientRequest, RequestHandle};

/// Each request with the time of its arrival, oldest first.
#[derive(Default)]
pub(super) struct HeldRequests(VecDeque<(RequestHandle, ClientRequest, Duration)>);

impl HeldRequests {
    pub(super) fn push(
        &mut self,
        handle: RequestHandle,
        request: ClientRequest,
        received_at: Duration,
    ) {
        self.0.push_back((handle, request, received_at));
    }

    pub(super) fn remove(&mut self, handle: RequestHandle) {
        self.0.retain(|(held, ..)| *held != handle);
    }

    /// Returns the oldest request, if it needs none of `arriving_shards` or has waited for `timeout`.
    /// Raft's ticks cause the necessary calls.
    pub(super) fn pop_ready(
        &mut self,
        arriving_shards: ShardMask,
        now: Duration,
        timeout: Duration,
    ) -> Option<(RequestHandle, ClientRequest, Duration)> {
        self.0.pop_front_if(|(_, request, received_at)| {
            (request.shards & arriving_shards).is_empty() || *received_at + timeout <= now
        })
    }
}
