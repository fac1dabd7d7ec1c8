//! Spaces the switches between a client's two gateways at growing intervals.

use std::time::Instant;

use super::context::Context;
use super::timers::Timer;
use super::tuning::{AVOIDANCE_DURATION, GATEWAY_SWITCH_BACKOFF};

#[derive(Default)]
pub(super) struct Switches {
    /// The number of recent switches.
    count: u32,
    /// The earliest time of the next one.
    next_at: Option<Instant>,
}

impl Switches {
    /// Returns whether a switch may happen now. If not, it sets the timer.
    pub(super) fn is_due(&self, context: &mut Context) -> bool {
        self.next_at.is_none_or(|time| context.has_reached(Timer::Hedge, time))
    }

    pub(super) fn record_switch(&mut self, context: &mut Context) {
        if self.next_at.is_some_and(|time| context.now >= time + AVOIDANCE_DURATION) {
            self.count = 0;
        }
        let delay = GATEWAY_SWITCH_BACKOFF.compute_delay(self.count, &mut context.rng);
        (self.count, self.next_at) = (self.count + 1, Some(context.now + delay));
    }
}
