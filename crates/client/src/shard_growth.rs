//! Predicts for how long a shard's newest head stays within the window. No guarantee depends on it.

use std::time::{Duration, Instant};

/// A head of this age is always used as a base. On a shard that takes 10,000 writes/s it has then
/// used 8% of the default window, and the rest outlasts a failover.
pub(crate) const RECENT_BASE_AGE: Duration = Duration::from_secs(1);
/// Under 3% of the benchmark fleet's writes find an older head.
const BASE_AGE_MAX: Duration = Duration::from_secs(8);
/// The leaves per second of a burst that may have begun unobserved: 1 million on 64 shards.
const BURST_RATE: f64 = 16_384.0;
/// Shorter intervals would measure single batches.
const RATE_INTERVAL_MIN: Duration = Duration::from_secs(1);

/// When this process got one shard's heads, and how fast their size grew.
#[derive(Clone, Default)]
pub(crate) struct ShardGrowth {
    /// When the nonce of the newest head was sent.
    certified_at: Option<Instant>,
    /// The time and the size at the end of the interval that `leaves_per_second` covers.
    interval_end: Option<(Instant, u64)>,
    leaves_per_second: f64,
}

impl ShardGrowth {
    /// Records a head of `size` whose nonce was sent at `sent_at`.
    pub(crate) fn record_head(&mut self, sent_at: Instant, size: u64) {
        self.certified_at = self.certified_at.max(Some(sent_at));
        let (started_at, start_size) = *self.interval_end.get_or_insert((sent_at, size));
        let interval = sent_at.saturating_duration_since(started_at);
        if interval >= RATE_INTERVAL_MIN {
            let leaf_count = size.saturating_sub(start_size);
            self.leaves_per_second = leaf_count as f64 / interval.as_secs_f64();
            self.interval_end = Some((sent_at, size));
        }
    }

    /// Returns `None` if this process has got no head: a restored one can have any age.
    pub(crate) fn compute_head_age(&self, now: Instant) -> Option<Duration> {
        Some(now.saturating_duration_since(self.certified_at?))
    }

    /// Returns the age from which the newest head may be `window` leaves behind the log.
    pub(crate) fn compute_base_age_max(&self, window: u64) -> Duration {
        let leaves_per_second = BURST_RATE.max(2.0 * self.leaves_per_second);
        Duration::from_secs_f64(window as f64 / leaves_per_second)
            .clamp(RECENT_BASE_AGE, BASE_AGE_MAX)
    }
}

#[cfg(test)]
mod tests {
    use freshledger_protocol::limits::{WINDOW_DEFAULT, WINDOW_MAX};

    use super::*;

    #[test]
    fn base_age_max_falls_with_the_window_and_with_the_observed_rate() {
        for (window, sizes, expected_seconds) in [
            (WINDOW_DEFAULT, [0, 500, 1_000], 8),
            (WINDOW_MAX, [0, 500, 1_000], 8),
            (WINDOW_DEFAULT / 2, [0, 500, 1_000], 4),
            (8, [0, 0, 0], 1),
            (WINDOW_DEFAULT, [0, 0, 32_768], 2),
            (WINDOW_DEFAULT, [0, 32_768, 32_768], 8),
        ] {
            let (mut growth, start) = (ShardGrowth::default(), Instant::now());
            for (second, size) in (0..).zip(sizes) {
                growth.record_head(start + Duration::from_secs(second), size);
            }
            let expected = Duration::from_secs(expected_seconds);
            assert_eq!(growth.compute_base_age_max(window), expected, "{window}, {sizes:?}");
        }
    }
}
