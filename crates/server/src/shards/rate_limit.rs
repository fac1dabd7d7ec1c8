//! A limit on bytes per second that several threads share.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Unused capacity is kept for this long, so the time spent on a chunk counts toward its delay.
const BURST_DURATION: Duration = Duration::from_millis(100);

pub(super) struct RateLimit {
    bytes_per_second: u64,
    /// The time at which the limit covers all bytes recorded so far.
    available_at: Mutex<Instant>,
}

impl RateLimit {
    pub(super) fn new(bytes_per_second: u64) -> Self {
        Self { bytes_per_second, available_at: Mutex::new(Instant::now()) }
    }

    /// Records `byte_count` bytes, and returns how long the caller must wait.
    pub(super) fn record_bytes(&self, byte_count: u64, now: Instant) -> Duration {
        let mut available_at = self.available_at.lock();
        let idle_duration = now.saturating_duration_since(*available_at);
        *available_at += idle_duration.saturating_sub(BURST_DURATION);
        *available_at += Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second as f64);
        available_at.saturating_duration_since(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delays_accumulate_and_idle_time_allows_only_one_burst() {
        let limit = RateLimit::new(1000);
        let now = Instant::now() + Duration::from_secs(60);
        assert_eq!(limit.record_bytes(100, now), Duration::ZERO);
        assert_eq!(limit.record_bytes(500, now), Duration::from_millis(500));
        assert_eq!(limit.record_bytes(500, now), Duration::from_secs(1));
    }
}
