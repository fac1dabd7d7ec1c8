//! The clock, the randomness and the outputs that all parts of the engine share.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Waker;
use std::time::Instant;

use freshledger_protocol::{NodeId, UnixTime};
use freshledger_wire::schedule::CallHeader;
use rand::rngs::SmallRng;

use super::call_ranks::CallRanks;
use super::timers::{Timer, TimerTable};
use crate::job::Job;
use crate::state::ClientState;
use crate::{Error, Statistics};

/// An effect that an engine asks its runtime to carry out. A client has at most one connection to a node.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Action {
    /// Open a TCP connection to the node at this address.
    Connect(NodeId, String),
    /// Run the TLS handshake on that connection, and queue the hello. A header goes into the `ClientHello`,
    /// and the node's notices to [`Engine::handle_call_notice`](super::Engine::handle_call_notice).
    Handshake(NodeId, Option<CallHeader>),
    /// Send a frame with this payload.
    Send(NodeId, Vec<u8>),
    /// Call [`Engine::handle_delivered`](super::Engine::handle_delivered) at once if TCP has
    /// acknowledged all sent bytes. A runtime that cannot tell does nothing, which costs two pings.
    CheckDelivery(NodeId),
    /// Close the connection in any state, and report nothing more about it.
    Close(NodeId),
    /// Ask other nodes and the seeds for a newer manifest.
    DiscoverManifest,
}

pub(super) struct Context {
    pub(super) state: Arc<ClientState>,
    pub(super) now: Instant,
    pub(super) generate_seed: Box<dyn FnMut() -> [u8; 32] + Send>,
    pub(super) get_unix_time: Box<dyn Fn() -> UnixTime + Send>,
    /// For delays and the choice of nodes, never for nonces.
    pub(super) rng: SmallRng,
    pub(super) ranks: CallRanks,
    pub(super) actions: VecDeque<Action>,
    /// Jobs that a cell has returned, because their shards have moved to another.
    pub(super) moved_jobs: Vec<Job>,
    /// Whether any cell has a job or a socket. A client of a gateway otherwise visits no cell in a flush.
    pub(super) has_direct_work: bool,
    /// The nodes to which the pool in turn must not connect. A socket is named by its node, which may
    /// serve as a gateway and as a member of its cell.
    pub(super) reserved_nodes: Vec<NodeId>,
    /// Callers are woken together, so a call whose jobs finish together is woken once.
    pub(super) wakers: Vec<Waker>,
    /// The counts since the last flush.
    pub(super) statistics: Statistics,
    pub(super) timers: TimerTable,
    pub(super) last_request_id: u64,
}

impl Context {
    /// Returns whether `time` has come. If not, it sets `timer`, so the engine is flushed again by then.
    pub(super) fn has_reached(&mut self, timer: Timer, time: Instant) -> bool {
        if self.now < time {
            self.timers.set_timer(timer, time);
        }
        self.now >= time
    }

    pub(super) fn generate_request_id(&mut self) -> u64 {
        self.last_request_id += 1;
        self.last_request_id
    }

    pub(super) fn fail_job(&mut self, job: &Job, error: impl Into<Error>) {
        self.wakers.extend(job.caller().send_error(error.into()));
    }
}
