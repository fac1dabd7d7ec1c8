//! Counts the work that admitted restores have yet to get from this node.
//!
//! A restore's first request says little about its size, and follows its handshake only once all its
//! cells have admitted it. So the node also counts the cost that the call has announced.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;

use crate::tuning::ANNOUNCEMENT_TIMEOUT;

struct Entry {
    /// The announced cost for which no request has arrived.
    announced_cost: usize,
    /// The cost of the requests that wait for the window or are in progress.
    unanswered_cost: usize,
    updated_at: Instant,
}

struct State {
    entries: BTreeMap<u64, Entry>,
    last_id: u64,
    /// The sum of the entries' costs, each limited to `cost_max`.
    total_cost: usize,
    cost_max: usize,
}

impl Entry {
    fn get_cost(&self, cost_max: usize) -> usize {
        cost_max.min(self.announced_cost + self.unanswered_cost)
    }
}

/// The live [`Claim`]s of a node. Clones share them.
#[derive(Clone)]
pub(crate) struct Claims(Arc<Mutex<State>>);

impl Claims {
    pub(crate) fn new(cost_max: usize) -> Self {
        Self(Arc::new(
            State { entries: BTreeMap::new(), last_id: 0, total_cost: 0, cost_max }.into(),
        ))
    }

    pub(crate) fn add_claim(&self, now: Instant, announced_cost: usize) -> Claim {
        let state = &mut *self.0.lock();
        let entry = Entry { announced_cost, unanswered_cost: 0, updated_at: now };
        state.total_cost += entry.get_cost(state.cost_max);
        state.last_id += 1;
        state.entries.insert(state.last_id, entry);
        Claim { claims: self.clone(), id: state.last_id }
    }

    pub(crate) fn get_total_cost(&self) -> usize {
        self.0.lock().total_cost
    }

    /// Limits each claim to `cost_max`, and drops the announcements of idle clients.
    pub(crate) fn handle_tick(&self, now: Instant, cost_max: usize) {
        let state = &mut *self.0.lock();
        state.entries.retain(|_, entry| {
            entry.unanswered_cost > 0 || now < entry.updated_at + ANNOUNCEMENT_TIMEOUT
        });
        state.cost_max = cost_max;
        state.total_cost = state.entries.values().map(|entry| entry.get_cost(cost_max)).sum();
    }
}

/// One connection's part of [`Claims`], until it is dropped.
pub(crate) struct Claim {
    claims: Claims,
    id: u64,
}

impl Claim {
    /// Replaces the announced cost by the result of `update_announced`, and the unanswered one.
    pub(crate) fn update_costs(
        &self,
        now: Instant,
        update_announced: impl FnOnce(usize) -> usize,
        unanswered_cost: usize,
    ) {
        let state = &mut *self.claims.0.lock();
        let previous = state.remove_entry(self.id);
        let announced_cost = update_announced(previous.map_or(0, |entry| entry.announced_cost));
        let entry = Entry { announced_cost, unanswered_cost, updated_at: now };
        state.total_cost += entry.get_cost(state.cost_max);
        state.entries.insert(self.id, entry);
    }
}

impl State {
    fn remove_entry(&mut self, id: u64) -> Option<Entry> {
        let entry = self.entries.remove(&id)?;
        self.total_cost -= entry.get_cost(self.cost_max);
        Some(entry)
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.claims.0.lock().remove_entry(self.id);
    }
}
