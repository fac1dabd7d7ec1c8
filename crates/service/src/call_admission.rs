//! Admits restores whole, because only a complete one is useful.
//!
//! A restore begins once the [`Claims`] of those in progress leave room, and its further requests then
//! wait only for each other. Until then it waits in the [`CallQueue`]: with its first request, or on
//! a new connection with its `ClientHello`, so that an excess costs no TLS handshake.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use freshledger_protocol::NodeId;
use freshledger_replica::RequestHandle;
use freshledger_wire::schedule::{CallHeader, CallNotice};
use parking_lot::Mutex;

use crate::call_queue::{CallQueue, WaitingCall};
use crate::claims::{Claim, Claims};
use crate::tuning::{
    IMBALANCE_COUNT_MIN, REDIRECT_DIVISOR, REDIRECT_PEER_WAIT_MAX, REDIRECT_WAIT_MARGIN,
};

/// A restore that may begin. Dropping it frees its capacity.
pub struct AdmittedCall {
    pub(crate) header: CallHeader,
    pub(crate) claim: Claim,
}

/// The end of a call's wait.
pub struct CallDecision {
    pub(crate) handle: RequestHandle,
    /// The call, or the last notice for its client.
    pub result: Result<AdmittedCall, CallNotice>,
}

struct State<Address> {
    queue: CallQueue<Address>,
    /// Whether a call has waited since the last tick.
    was_full: bool,
    /// The calls that have begun after a wait, since [`CallAdmission::take_queue_counts`].
    dequeued_count: u32,
    /// The consecutive heartbeats at which a peer had a far shorter queue.
    imbalance_count: u32,
}

pub(crate) struct CallAdmission<Address> {
    pub(crate) claims: Claims,
    state: Mutex<State<Address>>,
    /// A copy of [`CallQueue::has_output`], which changes only under that lock.
    has_output: AtomicBool,
}

impl<Address> CallAdmission<Address> {
    pub(crate) fn new(window_size: usize, waiting_count_max: usize) -> Self {
        let queue = CallQueue::new(waiting_count_max);
        Self {
            claims: Claims::new(window_size),
            state: Mutex::new(State {
                queue,
                was_full: false,
                dequeued_count: 0,
                imbalance_count: 0,
            }),
            has_output: AtomicBool::new(false),
        }
    }

    fn update_state<T>(&self, update: impl FnOnce(&mut State<Address>) -> T) -> T {
        let mut state = self.state.lock();
        let result = update(&mut state);
        self.has_output.store(state.queue.has_output(), Ordering::SeqCst);
        result
    }

    fn begin_call(&self, now: Instant, call: &WaitingCall<Address>) -> AdmittedCall {
        let claim = self.claims.add_claim(now, call.header.cost as usize, call.is_handshake);
        AdmittedCall { header: call.header, claim }
    }

    /// Returns a call that must leave, or else the next one that may begin.
    pub(crate) fn poll_decision(&self, now: Instant) -> Option<(Address, CallDecision)> {
        if !self.has_output.load(Ordering::SeqCst) {
            return None;
        }
        self.update_state(|state| {
            if let Some((address, handle, notice)) = state.queue.pop_rejection(now) {
                return Some((address, CallDecision { handle, result: Err(notice) }));
            }
            if !self.claims.has_capacity() {
                return None;
            }
            let (handle, call) = state.queue.pop_next(now)?;
            state.dequeued_count = state.dequeued_count.saturating_add(1);
            let result = Ok(self.begin_call(now, &call));
            Some((call.address, CallDecision { handle, result }))
        })
    }

    /// Returns whether a call has waited since the previous call.
    pub(crate) fn take_was_full(&self) -> bool {
        self.update_state(|state| std::mem::replace(&mut state.was_full, state.queue.len() > 0))
    }

    pub(crate) fn handle_tick(&self, now: Instant, window_size: usize) {
        self.update_state(|state| state.queue.handle_tick());
        self.claims.handle_tick(now, window_size);
    }

    pub(crate) fn count_waiting(&self) -> usize {
        self.state.lock().queue.len()
    }

    /// Returns the calls that wait, and those that have begun after a wait since the last call.
    pub(crate) fn take_queue_counts(&self) -> (u32, u32) {
        let state = &mut *self.state.lock();
        (state.queue.len() as u32, std::mem::take(&mut state.dequeued_count))
    }

    /// Moves some waiting calls to each of the `peers` whose queue takes far less than `own_wait`.
    pub(crate) fn balance_queue(&self, own_wait: Duration, peers: &[(NodeId, Duration)]) {
        let is_shorter = |wait: Duration| {
            wait < REDIRECT_PEER_WAIT_MAX && wait * 3 / 2 + REDIRECT_WAIT_MARGIN < own_wait
        };
        let targets = Vec::from_iter(peers.iter().filter(|(_, wait)| is_shorter(*wait)));
        self.update_state(|State { queue, imbalance_count, .. }| {
            *imbalance_count =
                if targets.is_empty() { 0 } else { imbalance_count.saturating_add(1) };
            for &&(peer, wait) in targets.iter().filter(|_| *imbalance_count >= IMBALANCE_COUNT_MIN)
            {
                let excess_count = queue.len() as f64 * (1.0 - wait.div_duration_f64(own_wait));
                let count = (excess_count as usize).div_ceil(REDIRECT_DIVISOR * peers.len());
                queue.redirect_calls(count, peer);
            }
        });
    }

    /// Returns `None` if it has queued `call` under `handle`.
    pub(crate) fn admit_or_queue_call(
        &self,
        now: Instant,
        handle: RequestHandle,
        call: WaitingCall<Address>,
    ) -> Option<AdmittedCall> {
        self.update_state(|state| {
            if state.queue.len() == 0 && self.claims.has_capacity() {
                return Some(self.begin_call(now, &call));
            }
            state.was_full = true;
            state.queue.push_call(now, handle, call);
            None
        })
    }

    pub(crate) fn compute_notice_interval(&self, now: Instant, handle: RequestHandle) -> Duration {
        self.state.lock().queue.compute_notice_interval(now, handle)
    }

    pub(crate) fn remove_call(&self, handle: RequestHandle) {
        self.update_state(|state| state.queue.remove_call(handle));
    }
}
