//! Lowers a budget to the work that the node really finishes in a bounded time.
//!
//! A fixed budget is seconds of work for a node with a cold cache or few cores, and its clients then
//! time out on everything that it answers. `journal/overload.md` has the measurements.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The latency to which admission is limited. Clients aim at half of it by themselves.
const LATENCY_MAX: Duration = Duration::from_millis(500);
/// The limit applies for [`ACTIVE_DURATION`] after a request took this long. A node that answers
/// nothing is waiting for a quorum, and refusals would only delay its recovery.
const SLOW_LATENCY: Duration = Duration::from_millis(100);
const ACTIVE_DURATION: Duration = Duration::from_secs(1);
/// The least limit, in units of cost.
const COST_MIN: usize = 2_048;
/// The weight of a new sample is one in this many.
const SMOOTHING_DIVISOR: u32 = 8;
const RETRY_AFTER_MIN: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct QueueLimit(Mutex<Estimate>);

#[derive(Default)]
struct Estimate {
    /// The smoothed cost in progress when a request was admitted, and that request's latency.
    queued_cost: f64,
    latency: Duration,
    active_until: Option<Instant>,
}

impl QueueLimit {
    /// Records that a request got its first answer after `latency`, and was admitted with
    /// `queued_cost` in progress. A stalled shard delays only the later answers.
    pub(super) fn record_answer(&self, queued_cost: usize, latency: Duration, now: Instant) {
        let mut estimate = self.0.lock();
        estimate.queued_cost +=
            (queued_cost as f64 - estimate.queued_cost) / f64::from(SMOOTHING_DIVISOR);
        estimate.latency =
            (estimate.latency * (SMOOTHING_DIVISOR - 1) + latency) / SMOOTHING_DIVISOR;
        if estimate.latency >= SLOW_LATENCY {
            estimate.active_until = Some(now + ACTIVE_DURATION);
        }
    }

    /// Returns the cost in progress at which requests are refused.
    pub(super) fn compute_limit(&self, now: Instant) -> usize {
        let estimate = self.0.lock();
        if estimate.active_until.is_none_or(|until| now >= until) {
            return usize::MAX;
        }
        let limit = estimate.queued_cost * LATENCY_MAX.div_duration_f64(estimate.latency);
        COST_MIN.max(limit as usize)
    }

    /// Returns the delay of a retry. The queue outlasts it, so it costs no throughput.
    pub(super) fn compute_retry_after(&self) -> Duration {
        (self.0.lock().latency.min(LATENCY_MAX) / 2).max(RETRY_AFTER_MIN)
    }
}
