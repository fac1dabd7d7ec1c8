//! A host's clocks, which can jump, run fast and stop.

use std::time::Duration;

use freshledger_replica::Time;

pub(crate) struct Clock {
    /// The true time of the last adjustment, and the reading right after it.
    adjusted_at: Duration,
    reading: Time,
    rate: u32,
    is_stopped: bool,
}

impl Clock {
    pub(super) fn new() -> Self {
        Self { adjusted_at: Duration::ZERO, reading: Time::default(), rate: 1, is_stopped: false }
    }

    pub(super) fn read_time(&self, now: Duration) -> Time {
        let elapsed = (now - self.adjusted_at) * if self.is_stopped { 0 } else { self.rate };
        Time {
            monotonic: self.reading.monotonic + elapsed,
            unix_ms: self.reading.unix_ms + elapsed.as_millis() as u64,
        }
    }

    /// Returns the true time that passes until the monotonic clock has reached `deadline`.
    pub(super) fn compute_delay(&self, now: Duration, deadline: Duration) -> Duration {
        deadline.saturating_sub(self.read_time(now).monotonic) / self.rate
            + Duration::from_micros(1)
    }

    pub(crate) fn jump_forward(&mut self, now: Duration, jump: Duration, unix_ms: u64) {
        self.reading = Time { monotonic: self.read_time(now).monotonic + jump, unix_ms };
        self.adjusted_at = now;
    }

    /// Returns how far the wall clock is ahead of the true time `now`, unless it runs fast or is stopped.
    pub(crate) fn compute_error_ms(&self, now: Duration) -> Option<i64> {
        (self.rate == 1 && !self.is_stopped)
            .then(|| self.read_time(now).unix_ms.cast_signed() - now.as_millis() as i64)
    }

    pub(crate) fn set_rate(&mut self, now: Duration, rate: u32) {
        *self = Self { adjusted_at: now, reading: self.read_time(now), rate, ..*self };
    }

    pub(crate) fn is_stopped(&self) -> bool {
        self.is_stopped
    }

    pub(super) fn set_stopped(&mut self, now: Duration, is_stopped: bool) {
        if is_stopped != self.is_stopped {
            *self = Self { adjusted_at: now, reading: self.read_time(now), is_stopped, ..*self };
        }
    }
}
