//! Repeats late requests on another node, without amplifying an overload.
//!
//! Three rules bound the extra load. The delay follows the measured latency. A client without a
//! measurement, as in a herd, waits a second unless its node is unreachable. Earlier hedges spend a
//! budget that answers refill.
//! `journal/hedging.md` has the measurements.

use std::time::Duration;

use freshledger_protocol::NodeId;
use tokio::time::Instant;

use super::{Attempt, Driver};
use crate::job::{Class, PerClass};
use crate::random::add_jitter;

const READ_DELAY_MIN: Duration = Duration::from_millis(8);
/// A slow fsync silences every node of the cell, and hedged writes then double its load.
const WRITE_DELAY_MIN: Duration = Duration::from_millis(200);
/// The delay that needs neither a measurement nor budget. Bulk requests always wait this long.
const SLOW_DELAY: Duration = Duration::from_secs(1);
/// Slow handshakes indicate a herd, whose restores then wait in the node for a multiple of that time.
const QUEUE_TIME_FACTOR: u32 = 8;
/// So does a recent refusal. A first read then waits this long, which outlasts its wait in a node.
const HERD_DELAY: Duration = Duration::from_secs(2);
/// The extra delay for each read or write, so that a large request is not late by its size alone.
const ITEM_DELAY: Duration = Duration::from_micros(5);
/// How often a late request looks again for a node to hedge to, unless a connection opens first.
const RECHECK_INTERVAL: Duration = Duration::from_millis(10);
/// A node answers or refuses every request much sooner, so the connection is presumed lost.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);

/// The budget is counted in answers: at most one request in 20 is hedged early.
const HEDGE_COST: u32 = 20;
const BUDGET_MAX: u32 = 10 * HEDGE_COST;
/// The initial budget. Only leaving a silent node may spend it.
const BUDGET_RESERVE: u32 = 2 * HEDGE_COST;

/// A smoothed latency and its mean deviation, as in RFC 6298.
#[derive(Clone, Copy)]
struct LatencyEstimate {
    mean: Duration,
    deviation: Duration,
}

impl LatencyEstimate {
    fn compute_upper_bound(self) -> Duration {
        self.mean + self.mean.max(4 * self.deviation)
    }
}

pub(super) struct HedgePolicy {
    estimates: PerClass<Option<LatencyEstimate>>,
    /// When a node last refused a request as overloaded.
    pub(super) refused_at: Option<Instant>,
    budget: u32,
}

impl Default for HedgePolicy {
    fn default() -> Self {
        Self { estimates: PerClass::default(), refused_at: None, budget: BUDGET_RESERVE }
    }
}

impl HedgePolicy {
    /// Returns the time after which a request with `item_count` reads or writes is late.
    pub(super) fn compute_delay(
        &self,
        class: Class,
        item_count: usize,
        connect_time: Duration,
    ) -> Duration {
        let minimum = match class {
            Class::Read => READ_DELAY_MIN,
            Class::Write => WRITE_DELAY_MIN,
            Class::BulkRead | Class::BulkWrite => SLOW_DELAY,
        };
        match self.estimates[class as usize] {
            Some(estimate) => {
                estimate.compute_upper_bound().max(minimum + ITEM_DELAY * item_count as u32)
            }
            None => add_jitter(SLOW_DELAY + SLOW_DELAY.min(QUEUE_TIME_FACTOR * connect_time)),
        }
    }

    /// Returns a later time to hedge a request that probably waits in a node's restore window.
    fn find_deferral(&self, class: Class, sent_at: Instant, now: Instant) -> Option<Instant> {
        let is_first_read = class == Class::Read && self.estimates[class as usize].is_none();
        let is_herd = self.refused_at.is_some_and(|refused_at| now < refused_at + HERD_DELAY);
        (is_first_read && is_herd && now < sent_at + HERD_DELAY)
            .then(|| sent_at + add_jitter(HERD_DELAY))
    }

    /// Returns the smoothed latency of `class`, or zero without a measurement.
    pub(super) fn get_mean_latency(&self, class: Class) -> Duration {
        self.estimates[class as usize].map_or(Duration::ZERO, |estimate| estimate.mean)
    }

    fn record_answer(&mut self, class: Class, latency: Duration) {
        self.budget = BUDGET_MAX.min(self.budget + 1);
        let initial = LatencyEstimate { mean: latency, deviation: latency / 2 };
        let estimate = self.estimates[class as usize].get_or_insert(initial);
        estimate.deviation = (3 * estimate.deviation + estimate.mean.abs_diff(latency)) / 4;
        estimate.mean = (7 * estimate.mean + latency) / 8;
    }

    /// Deducts one hedge from the budget if that leaves at least `reserve`.
    fn spend_budget(&mut self, reserve: u32) -> bool {
        let is_affordable = self.budget >= reserve + HEDGE_COST;
        self.budget -= if is_affordable { HEDGE_COST } else { 0 };
        is_affordable
    }
}

impl Driver {
    pub(super) fn record_latency(&mut self, answered: &Attempt) {
        let latency = self.now - answered.sent_at;
        let coordinator = self.pool.get_coordinator(answered.node);
        coordinator.answered_sent_at = coordinator.answered_sent_at.max(answered.sent_at);
        if answered.is_probe {
            coordinator.probe_latency = Some(latency);
        } else if answered.parts[0].jobs[0].is_awaited(self.now) {
            // The slower attempt of a hedge says nothing about the node that is now in use.
            self.hedging.record_answer(answered.class, latency);
        }
    }

    pub(super) fn hedge_late_attempts(&mut self) {
        while let Some((_, oldest)) = self.attempts.first_key_value()
            && self.now >= oldest.sent_at + RESPONSE_TIMEOUT
        {
            self.close_connection(oldest.node, format!("no response in {RESPONSE_TIMEOUT:?}"));
        }
        let mut attempts = std::mem::take(&mut self.attempts);
        for attempt in attempts.values_mut() {
            if self.now >= attempt.hedge_at {
                let deferral = self.hedging.find_deferral(attempt.class, attempt.sent_at, self.now);
                if let Some(hedge_at) = deferral {
                    attempt.hedge_at = hedge_at;
                } else if self.hedge_attempt(attempt) {
                    attempt.hedge_at = attempt.sent_at + RESPONSE_TIMEOUT;
                } else {
                    self.timer.schedule(self.now + RECHECK_INTERVAL);
                    continue;
                }
            }
            self.timer.schedule(attempt.hedge_at);
        }
        self.attempts = attempts;
    }

    /// Makes the requests to `node` late now, instead of after the slow delay.
    pub(super) fn hedge_unreachable_node(&mut self, node: NodeId) {
        for attempt in self.attempts.values_mut().filter(|attempt| attempt.node == node) {
            attempt.hedge_at = attempt.hedge_at.min(self.now);
        }
        self.hedge_late_attempts();
    }

    /// Queues the jobs of a late `attempt` for other nodes. Returns whether none is left to hedge.
    fn hedge_attempt(&mut self, attempt: &mut Attempt) -> bool {
        let Attempt { node, class, sent_at, hedge_at, .. } = *attempt;
        let now = self.now;
        // An overloaded node keeps answering, and a paused one does not.
        let coordinator = self.pool.get_coordinator(node);
        let received_at = coordinator.received_at;
        let half_delay = (hedge_at - sent_at) / 2;
        let is_silent = coordinator.is_silent || now - received_at >= half_delay;
        // A node that answers in order only has a queue. Hedges would scatter the shards over the
        // nodes, and so multiply the requests. A stalled shard's request is overtaken instead.
        if !is_silent && coordinator.answered_sent_at < sent_at + half_delay {
            return false;
        }
        let (mut is_permitted, mut is_complete) = (None, true);
        for part in attempt.parts.iter_mut().filter(|it| !it.is_hedged && it.is_awaited(now)) {
            // Even a node that recently failed for the shard is better than a silent one.
            let has_alternative = self.pool.coordinators.iter().any(|other| {
                other.node != node
                    && !other.is_silent
                    && (is_silent || other.is_healthy(part.shard, now))
            });
            if !has_alternative {
                self.pool.request_connection(now, &mut self.timer);
            } else if *is_permitted
                .get_or_insert_with(|| self.permit_hedge(node, class, now - sent_at, is_silent))
            {
                if !is_silent {
                    self.pool.get_coordinator(node).avoid_shard(part.shard, now);
                }
                part.jobs.iter().for_each(|job| self.queue.push(job.clone()));
                part.is_hedged = true;
            }
            is_complete &= part.is_hedged;
        }
        if is_permitted == Some(true) {
            self.shared.statistics.lock().hedge_count += 1;
        } else if is_complete && received_at <= sent_at {
            // The callers' timeouts were shorter than the delay. Later calls must still move away.
            self.pool.demote_coordinator(node);
        }
        is_complete
    }

    /// Decides whether a late request of `class` to `node`, which is `age` old, may be hedged.
    fn permit_hedge(&mut self, node: NodeId, class: Class, age: Duration, is_silent: bool) -> bool {
        if !is_silent {
            // A late write on a responsive node waits for the leader, as it would on any other.
            return class == Class::Read && self.hedging.spend_budget(BUDGET_RESERVE);
        }
        // Moving all requests off a silent node counts as one hedge.
        if !self.pool.get_coordinator(node).is_silent {
            if age < SLOW_DELAY && !self.hedging.spend_budget(0) {
                return false;
            }
            self.pool.demote_coordinator(node);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_follows_the_measured_latency() {
        let mut policy = HedgePolicy::default();
        assert!(policy.compute_delay(Class::Read, 0, Duration::ZERO) >= SLOW_DELAY);
        for (latency_ms, expected_ms) in [(1, 8..9), (200, 399..401), (5, 10..11)] {
            (0..200)
                .for_each(|_| policy.record_answer(Class::Read, Duration::from_millis(latency_ms)));
            let delay = policy.compute_delay(Class::Read, 0, Duration::ZERO);
            assert!(expected_ms.contains(&delay.as_millis()), "{delay:?}");
        }
    }

    #[test]
    fn first_delay_grows_with_eight_times_the_connect_time_up_to_two_seconds() {
        let policy = HedgePolicy::default();
        // The jitter adds up to 50%.
        for (connect_ms, expected_ms) in [(100, 1_800..=2_700), (10_000, 2_000..=3_000)] {
            let delay = policy.compute_delay(Class::Read, 0, Duration::from_millis(connect_ms));
            assert!(expected_ms.contains(&delay.as_millis()), "{connect_ms} ms: {delay:?}");
        }
    }

    #[test]
    fn recent_refusal_defers_only_a_first_read_and_only_once() {
        let (mut policy, start) = (HedgePolicy::default(), Instant::now());
        let is_deferred = |policy: &HedgePolicy, class, times_seconds: [u64; 2]| {
            let [sent_at, now] = times_seconds.map(|it| start + Duration::from_secs(it));
            policy.find_deferral(class, sent_at, now).is_some()
        };
        assert!(!is_deferred(&policy, Class::Read, [0, 1]));
        policy.refused_at = Some(start + Duration::from_secs(1));
        assert!(is_deferred(&policy, Class::Read, [0, 1]));
        assert!(!is_deferred(&policy, Class::Write, [0, 1]));
        assert!(!is_deferred(&policy, Class::Read, [0, 2]));
        assert!(!is_deferred(&policy, Class::Read, [2, 3]));
        policy.record_answer(Class::Read, Duration::ZERO);
        assert!(!is_deferred(&policy, Class::Read, [0, 1]));
    }

    #[test]
    fn budget_limits_hedges_to_one_in_twenty_and_keeps_the_reserve() {
        let mut policy = HedgePolicy::default();
        let hedges = (0..1_000).filter(|_| {
            policy.record_answer(Class::Read, Duration::ZERO);
            policy.spend_budget(BUDGET_RESERVE)
        });
        assert_eq!(hedges.count(), 50);
        assert_eq!([(); 3].map(|()| policy.spend_budget(0)), [true, true, false]);
    }
}
