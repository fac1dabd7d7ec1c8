//! Predicts for how long a shard's newest head stays within the window. No guarantee depends on it.

use std::time::{Duration, Instant};

use freshledger_protocol::ShardId;

/// A head of this age is always used as a base. On a shard that takes 10,000 writes/s it has then
/// used 8% of the default window, and the rest outlasts a failover.
pub(crate) const RECENT_BASE_AGE: Duration = Duration::from_secs(1);
/// How long a client predicts growth after its last head of any shard.
const UNOBSERVED_TIME_MAX: Duration = Duration::from_secs(8);
/// Bounds the history that a wrong prediction makes a write search. A client that writes 2.5 times
/// a second to 64 shards finds an older head for under 0.1% of its writes.
const BASE_AGE_MAX: Duration = Duration::from_secs(180);
/// The leaves per second of a burst that may have begun unobserved: 1 million on 64 shards.
const BURST_RATE: f64 = 16_384.0;
/// Shorter intervals would measure single batches.
const RATE_INTERVAL_MIN: Duration = Duration::from_secs(1);

/// When this process got one shard's heads, and how fast their size grew.
#[derive(Clone, Default)]
struct ShardGrowth {
    /// When the nonce of the newest head was sent.
    certified_at: Option<Instant>,
    /// The time and the size at the end of the interval that `leaves_per_second` covers.
    interval_end: Option<(Instant, u64)>,
    leaves_per_second: f64,
}

/// The growth of all shards. Objects are spread by hash, so a burst on one shard usually shows on all.
pub(crate) struct LogGrowth {
    /// By shard index.
    shards: Vec<ShardGrowth>,
    /// The end of the newest interval of any shard, and the leaves per second in it.
    last_rate: Option<(Instant, f64)>,
}

impl LogGrowth {
    pub(crate) fn new(shard_count: u8) -> Self {
        Self { shards: vec![ShardGrowth::default(); shard_count.into()], last_rate: None }
    }

    /// Records a head of `shard` with `size`, whose nonce was sent at `sent_at`.
    pub(crate) fn record_head(&mut self, shard: ShardId, sent_at: Instant, size: u64) {
        let growth = &mut self.shards[shard.index()];
        growth.certified_at = growth.certified_at.max(Some(sent_at));
        let (started_at, start_size) = *growth.interval_end.get_or_insert((sent_at, size));
        let interval = sent_at.saturating_duration_since(started_at);
        if interval >= RATE_INTERVAL_MIN {
            let leaf_count = size.saturating_sub(start_size);
            growth.leaves_per_second = leaf_count as f64 / interval.as_secs_f64();
            growth.interval_end = Some((sent_at, size));
            self.last_rate = Some((sent_at, growth.leaves_per_second));
        }
    }

    /// Returns `None` if this process has got no head of `shard`: a restored one can have any age.
    pub(crate) fn compute_head_age(&self, shard: ShardId, now: Instant) -> Option<Duration> {
        Some(now.saturating_duration_since(self.shards.get(shard.index())?.certified_at?))
    }

    /// Returns the age from which the newest head of `shard` may be `window` leaves behind its log.
    pub(crate) fn compute_base_age_max(
        &self,
        shard: ShardId,
        window: u64,
        now: Instant,
    ) -> Duration {
        let compute_age = |leaf_count: f64, leaves_per_second: f64, age_max: Duration| {
            let seconds = (leaf_count / leaves_per_second).max(RECENT_BASE_AGE.as_secs_f64());
            Duration::from_secs_f64(seconds.min(age_max.as_secs_f64()))
        };
        let (window, own_rate) = (window as f64, self.shards[shard.index()].leaves_per_second);
        let burst_age = compute_age(window, BURST_RATE.max(2.0 * own_rate), UNOBSERVED_TIME_MAX);
        let Some((observed_at, rate)) = self.last_rate else { return burst_age };
        let unobserved_time = now.saturating_duration_since(observed_at);
        if unobserved_time >= burst_age {
            return burst_age;
        }
        // Only the time since the last observation can hide a burst.
        let leaf_count = window - BURST_RATE * unobserved_time.as_secs_f64();
        burst_age.max(compute_age(leaf_count, 2.0 * own_rate.max(rate), BASE_AGE_MAX))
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
            let (mut growth, start) = (LogGrowth::new(1), Instant::now());
            for (second, size) in (0..).zip(sizes) {
                growth.record_head(ShardId(0), start + Duration::from_secs(second), size);
            }
            let expected = Duration::from_secs(expected_seconds);
            let actual = growth.compute_base_age_max(
                ShardId(0),
                window,
                start + 2 * expected + RATE_INTERVAL_MIN,
            );
            assert_eq!(actual, expected, "{window}, {sizes:?}");
        }
    }

    #[test]
    fn recent_rate_of_another_shard_extends_the_base_age_max() {
        for (leaves_per_second, unobserved_seconds, expected_seconds) in
            [(512, 0, 128), (512, 4, 64), (512, 8, 8), (0, 0, 180), (0, 8, 8), (32_768, 0, 8)]
        {
            let (mut growth, start) = (LogGrowth::new(2), Instant::now());
            growth.record_head(ShardId(1), start, 0);
            growth.record_head(ShardId(1), start + RATE_INTERVAL_MIN, leaves_per_second);
            let now = start + RATE_INTERVAL_MIN + Duration::from_secs(unobserved_seconds);
            let actual = growth.compute_base_age_max(ShardId(0), WINDOW_DEFAULT, now);
            assert_eq!(actual.as_secs(), expected_seconds, "{leaves_per_second} leaves/s");
        }
    }
}
