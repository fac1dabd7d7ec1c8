//! The inputs and outputs of a [`Gateway`](crate::Gateway).

use std::iter::Sum;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use freshledger_protocol::call::{Call, CallPart};
use freshledger_protocol::{NodeId, SignedCredential};
use freshledger_wire::Forwarded;
use freshledger_wire::schedule::Class;

/// Identifies a client's connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// Identifies a call among those of all connections.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId(pub u64);

/// Identifies an [`UpstreamRequest`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct RequestId {
    pub(crate) round: u64,
    pub(crate) index: u32,
}

/// A call that has passed [`Call::validate`], and whose credential is signed and has the role.
#[derive(Debug, Clone)]
pub struct IncomingCall {
    /// The call's id.
    pub id: CallId,
    /// Its connection.
    pub connection: ConnectionId,
    /// That connection's credential.
    pub credential: SignedCredential,
    /// The class of its requests to the cells.
    pub class: Class,
    /// When its client stops waiting.
    pub deadline: Instant,
    /// The call. Its `known_sizes` must list every shard whose size is not 0.
    pub call: Call,
}

/// An effect that a gateway asks its runtime to carry out.
#[derive(Debug)]
pub enum Output {
    /// Send a part to a client, in the order of the outputs.
    Deliver(Delivery),
    /// Send a request to a node of its cell, once.
    Request(UpstreamRequest),
    /// Close the connection to this node, which has sent an invalid answer.
    AvoidNode(NodeId),
}

/// A response to a call.
#[derive(Debug)]
pub struct Delivery {
    /// The call's connection.
    pub connection: ConnectionId,
    /// The call.
    pub call: CallId,
    /// The response.
    pub part: Box<CallPart>,
    /// The call's items that later parts will end.
    pub open_item_count: usize,
    /// Must be kept until the part has been sent.
    pub unsent_bytes: UnsentBytes,
}

/// Counts a part against its connection's limit until it is dropped.
#[derive(Debug)]
pub struct UnsentBytes {
    total: Arc<AtomicUsize>,
    byte_count: usize,
}

impl UnsentBytes {
    pub(crate) fn new(total: &Arc<AtomicUsize>, byte_count: usize) -> Self {
        total.fetch_add(byte_count, Ordering::Relaxed);
        Self { total: Arc::clone(total), byte_count }
    }

    /// Returns the size of the part.
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }
}

impl Drop for UnsentBytes {
    fn drop(&mut self) {
        self.total.fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}

/// A request for shards of one cell. Its frames go to [`Gateway::handle_response`](crate::Gateway::handle_response).
#[derive(Debug)]
pub struct UpstreamRequest {
    /// The request's id.
    pub id: RequestId,
    /// Its class.
    pub class: Class,
    /// When its last call ends.
    pub deadline: Instant,
    /// The request.
    pub forwarded: Forwarded,
}

/// A gateway's counts since its start, and its gauges.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Statistics {
    /// Calls that have arrived.
    pub call_count: u64,
    /// Their items.
    pub item_count: u64,
    /// Items that were refused.
    pub refused_item_count: u64,
    /// Items that have joined a further round.
    pub repeated_item_count: u64,
    /// Rounds that have begun.
    pub round_count: u64,
    /// Requests to the cells.
    pub request_count: u64,
    /// The reads in those requests.
    pub read_count: u64,
    /// Responses of the cells that were invalid.
    pub invalid_response_count: u64,
    /// The calls that are open.
    pub open_call_count: usize,
    /// Their items that have not ended.
    pub open_item_count: usize,
    /// The bytes that the rounds of checks hold or have reserved.
    pub round_bytes: usize,
    /// The cells whose last requests have failed for their silence.
    pub silent_cell_count: usize,
}

impl Sum for Statistics {
    /// Adds up the gateways of one process, which all call the same cells.
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |total, part| Self {
            call_count: total.call_count + part.call_count,
            item_count: total.item_count + part.item_count,
            refused_item_count: total.refused_item_count + part.refused_item_count,
            repeated_item_count: total.repeated_item_count + part.repeated_item_count,
            round_count: total.round_count + part.round_count,
            request_count: total.request_count + part.request_count,
            read_count: total.read_count + part.read_count,
            invalid_response_count: total.invalid_response_count + part.invalid_response_count,
            open_call_count: total.open_call_count + part.open_call_count,
            open_item_count: total.open_item_count + part.open_item_count,
            round_bytes: total.round_bytes + part.round_bytes,
            silent_cell_count: total.silent_cell_count.max(part.silent_cell_count),
        })
    }
}
