//! Randomized delays, which keep the clients of a fleet from acting at the same instant.

use std::time::Duration;

use rand::{Rng, RngExt};

/// A delay that doubles from `initial` to `maximum`.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Backoff {
    pub(crate) initial: Duration,
    pub(crate) maximum: Duration,
}

impl Backoff {
    pub(crate) const fn from_millis(initial: u64, maximum: u64) -> Self {
        Self { initial: Duration::from_millis(initial), maximum: Duration::from_millis(maximum) }
    }

    /// Returns the delay after `doubling_count` doublings, plus up to half as much.
    pub(crate) fn compute_delay(self, doubling_count: u32, rng: &mut impl Rng) -> Duration {
        let delay = self.initial.saturating_mul(2u32.saturating_pow(doubling_count));
        delay.min(self.maximum).mul_f64(rng.random_range(1.0..1.5))
    }
}
