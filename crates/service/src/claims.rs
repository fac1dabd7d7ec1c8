//! Counts the work that admitted restores have yet to get from this node.
//!
//! A restore's first request says little about its size, and follows its handshake only once all its
//! cells have admitted it. So the node also counts the cost that the call has announced.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::tuning::{
    ANNOUNCEMENT_TIMEOUT, CALL_COUNT_MIN, CLAIM_WINDOW_COUNT, HANDSHAKE_CLAIM_MAX,
    IDLE_WAKEUP_DELAY_MAX, SHORT_QUEUE_TICK_COUNT,
};

#[derive(Clone, Copy, Default)]
struct Costs {
    /// The announced cost for which no request has arrived.
    announced: usize,
    /// The cost of the requests that wait for the window or are in progress.
    unanswered: usize,
    /// Whether the client has yet to present a credential.
    is_anonymous: bool,
}

impl Costs {
    /// Returns all that the call still needs, or 0 while it has no request in the node.
    fn get_active_cost(self) -> usize {
        if self.unanswered > 0 { self.announced + self.unanswered } else { 0 }
    }
}

#[derive(Default)]
struct State {
    /// Each claim with the time of its last change.
    entries: BTreeMap<u64, (Costs, Instant)>,
    last_id: u64,
    /// The sums of the entries' announced and active costs.
    announced_total: usize,
    active_total: usize,
    /// The sum of [`Self::compute_limited_cost`] over the entries.
    limited_total: usize,
    /// The cost that was answered in each recent tick, the present one first.
    answered_costs: [usize; SHORT_QUEUE_TICK_COUNT],
    window_size: usize,
    /// Whether sockets wait for a thread. Requests that the node has not read may then be in them.
    has_run_queue: bool,
}

impl State {
    fn get_cost_max(&self) -> usize {
        (CLAIM_WINDOW_COUNT * self.window_size).div_ceil(CALL_COUNT_MIN)
    }

    fn compute_limited_cost(&self, costs: Costs) -> usize {
        let cost = self.get_cost_max().min(costs.announced + costs.unanswered);
        if costs.is_anonymous { cost.min(HANDSHAKE_CLAIM_MAX) } else { cost }
    }

    fn insert_entry(&mut self, id: u64, costs: Costs, now: Instant) {
        self.limited_total += self.compute_limited_cost(costs);
        self.announced_total += costs.announced;
        self.active_total += costs.get_active_cost();
        self.entries.insert(id, (costs, now));
    }

    fn remove_entry(&mut self, id: u64) -> Costs {
        let costs = self.entries.remove(&id).map(|(costs, _)| costs).unwrap_or_default();
        self.limited_total -= self.compute_limited_cost(costs);
        self.announced_total -= costs.announced;
        self.active_total -= costs.get_active_cost();
        costs
    }
}

/// The live [`Claim`]s of a node. Clones share them.
#[derive(Clone)]
pub(crate) struct Claims(Arc<Mutex<State>>);

impl Claims {
    pub(crate) fn new(window_size: usize) -> Self {
        Self(Arc::new(State { window_size, ..State::default() }.into()))
    }

    pub(crate) fn add_claim(&self, now: Instant, announced: usize, is_anonymous: bool) -> Claim {
        let state = &mut *self.0.lock();
        state.last_id += 1;
        state.insert_entry(state.last_id, Costs { announced, unanswered: 0, is_anonymous }, now);
        Claim { claims: self.clone(), id: state.last_id }
    }

    /// Returns whether a further restore may begin.
    pub(crate) fn has_capacity(&self) -> bool {
        let state = &*self.0.lock();
        // The announced calls may all wait for other cells. If they came at once, they would form only
        // a short queue. A large call sends its requests in turn, so one that has begun counts whole.
        let is_underused = !state.has_run_queue
            && state.active_total < state.window_size
            && state.announced_total < state.answered_costs.iter().sum();
        is_underused || state.limited_total < CALL_COUNT_MIN * state.get_cost_max()
    }

    /// Takes the newest wait of a socket's task for a thread.
    pub(crate) fn set_wakeup_delay(&self, delay: Duration) {
        self.0.lock().has_run_queue = delay > IDLE_WAKEUP_DELAY_MAX;
    }

    /// Adopts `window_size`, and drops the announcements of idle clients.
    pub(crate) fn handle_tick(&self, now: Instant, window_size: usize) {
        let state = &mut *self.0.lock();
        (state.announced_total, state.active_total, state.limited_total) = (0, 0, 0);
        state.window_size = window_size;
        for (id, (costs, updated_at)) in std::mem::take(&mut state.entries) {
            if costs.unanswered > 0 || now < updated_at + ANNOUNCEMENT_TIMEOUT {
                state.insert_entry(id, costs, updated_at);
            }
        }
        state.answered_costs.rotate_right(1);
        state.answered_costs[0] = 0;
    }
}

/// One connection's part of [`Claims`], until it is dropped.
pub(crate) struct Claim {
    claims: Claims,
    id: u64,
}

impl Claim {
    pub(crate) fn set_costs(&self, now: Instant, announced: usize, unanswered: usize) {
        let state = &mut *self.claims.0.lock();
        state.remove_entry(self.id);
        state.insert_entry(self.id, Costs { announced, unanswered, is_anonymous: false }, now);
    }

    /// Sets the `unanswered` cost. A rise counts against the announced cost, and a fall as answered.
    pub(crate) fn update_unanswered(&self, now: Instant, unanswered: usize) {
        let state = &mut *self.claims.0.lock();
        let previous = state.remove_entry(self.id);
        let arrived_cost = unanswered.saturating_sub(previous.unanswered);
        state.answered_costs[0] += previous.unanswered.saturating_sub(unanswered);
        let announced = previous.announced.saturating_sub(arrived_cost);
        state.insert_entry(self.id, Costs { announced, unanswered, is_anonymous: false }, now);
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.claims.0.lock().remove_entry(self.id);
    }
}
