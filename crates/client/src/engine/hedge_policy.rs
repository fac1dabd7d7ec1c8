//! The budget and the latencies that a cell's hedges depend on.

use std::time::{Duration, Instant};

use freshledger_wire::schedule::{Class, PerClass};

use super::tuning::{HEDGE_BUDGET_MAX, HEDGE_COST, HEDGE_DECAY_INTERVAL};

/// When a cell's requests are late, and how many may move.
pub(super) struct HedgePolicy {
    /// Counted in answers.
    pub(super) budget: u32,
    /// Until when the budget has decayed.
    decayed_at: Instant,
    /// What leaving the last unresponsive connection has cost.
    pub(super) refundable_cost: u32,
    /// The longest recent latency, which each answer reduces by a sixteenth.
    pub(super) peak_latencies: PerClass<Duration>,
}

impl HedgePolicy {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            budget: HEDGE_COST,
            decayed_at: now,
            refundable_cost: 0,
            peak_latencies: PerClass::default(),
        }
    }

    pub(super) fn record_answer(&mut self, now: Instant, class: Class, latency: Duration) {
        let decay = (now - self.decayed_at).div_duration_f64(HEDGE_DECAY_INTERVAL) as u32;
        self.decayed_at += HEDGE_DECAY_INTERVAL * decay;
        self.budget -= decay.min(self.budget.saturating_sub(HEDGE_COST));
        self.add_budget(1);
        let peak = &mut self.peak_latencies[class];
        *peak = latency.max(*peak - *peak / 16);
    }

    /// The unresponsive connection has closed, so its requests would have been retried anyway.
    pub(super) fn refund_hedge(&mut self) {
        let cost = std::mem::take(&mut self.refundable_cost);
        self.add_budget(cost);
    }

    fn add_budget(&mut self, answer_count: u32) {
        self.budget = HEDGE_BUDGET_MAX.min(self.budget + answer_count);
    }
}
