//! Lowers a budget to the work that the node really finishes in a bounded time.
//!
//! A fixed budget is seconds of work for a node with a cold cache or few cores, and its clients then
//! time out on everything that it answers. `journal/overload.md` has the measurements.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The latency to which admission is limited. Clients aim at a little less by themselves.
const LATENCY_MAX: Duration = Duration::from_millis(300);
/// The limit applies for [`ACTIVE_DURATION`] after a request took this long. A node that answers
/// nothing is waiting for a quorum, and refusals would only delay its recovery.
const SLOW_LATENCY: Duration = Duration::from_millis(100);
const ACTIVE_DURATION: Duration = Duration::from_secs(1);
/// The least limit, in units of cost. It carries the usual rate of writes through a second of latency.
const COST_MIN_PER_THREAD: usize = 2_048;
/// The weight of a new sample is one in this many.
const SMOOTHING_DIVISOR: u32 = 8;
const RETRY_AFTER_MIN: Duration = Duration::from_millis(20);

pub(super) struct QueueLimit {
    cost_min: usize,
    estimate: Mutex<Estimate>,
}

#[derive(Default)]
struct Estimate {
    /// The smoothed cost in progress when a request was admitted, and that request's latency.
    queued_cost: f64,
    latency: Duration,
    active_until: Option<Instant>,
}

impl QueueLimit {
    /// Creates the limit of a node with `thread_count` client threads.
    pub(super) fn new(thread_count: usize) -> Self {
        Self { cost_min: thread_count * COST_MIN_PER_THREAD, estimate: Mutex::default() }
    }

    /// Records that a request got its first answer after `latency`, and was admitted with
    /// `queued_cost` in progress. A stalled shard delays only the later answers.
    pub(super) fn record_answer(&self, queued_cost: usize, latency: Duration, now: Instant) {
        let mut estimate = self.estimate.lock();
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
        let estimate = self.estimate.lock();
        if estimate.active_until.is_none_or(|until| now >= until) {
            return usize::MAX;
        }
        let limit = estimate.queued_cost * LATENCY_MAX.div_duration_f64(estimate.latency);
        self.cost_min.max(limit as usize)
    }

    /// Returns the delay of a retry: about the time in which the present queue is served.
    pub(super) fn compute_retry_after(&self) -> Duration {
        self.estimate.lock().latency.clamp(RETRY_AFTER_MIN, LATENCY_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_answers(limit: &QueueLimit, queued_cost: usize, latency_ms: u64, now: Instant) {
        let latency = Duration::from_millis(latency_ms);
        (0..200).for_each(|_| limit.record_answer(queued_cost, latency, now));
    }

    #[test]
    fn slow_node_admits_a_bounded_time_of_work_until_it_is_fast_again() {
        let (limit, now) = (QueueLimit::new(1), Instant::now());
        record_answers(&limit, 100, 5, now);
        assert_eq!(limit.compute_limit(now), usize::MAX);
        assert_eq!(limit.compute_retry_after(), RETRY_AFTER_MIN);
        record_answers(&limit, 40_000, 2_000, now);
        assert!(limit.compute_limit(now).abs_diff(6_000) < 10);
        assert_eq!(limit.compute_retry_after(), LATENCY_MAX);
        assert_eq!(limit.compute_limit(now + ACTIVE_DURATION), usize::MAX);
    }

    #[test]
    fn slow_answers_without_a_queue_leave_the_least_limit() {
        let (limit, now) = (QueueLimit::new(1), Instant::now());
        record_answers(&limit, 10, 2_000, now);
        assert_eq!(limit.compute_limit(now), COST_MIN_PER_THREAD);
    }
}
