//! Limits the cost in progress of one class while it asks more of the disk than its share.
//!
//! The window cannot do that. It is common to all classes, so the misses of one would stop the others.

use std::time::Duration;

use crate::tuning::{DISK_QUEUE_DELAY_MAX, WINDOW_STEP_DIVISOR};
use crate::window::take_median;

#[derive(Default)]
pub(crate) struct DiskLimit {
    /// `None` while only the window limits the class.
    size: Option<usize>,
    /// The waits of the class for proofs since the last tick.
    latencies: Vec<Duration>,
    /// How long its oldest task has waited in a [`DiskQueue`](crate::DiskQueue).
    pub(crate) queue_delay: Duration,
}

impl DiskLimit {
    pub(crate) fn record_latency(&mut self, latency: Duration) {
        self.latencies.push(latency);
    }

    /// Returns the limit after a tick at whose end the class has a cost of `usage` in progress. It
    /// is at least `size_min`, and ends when it reaches `window_size`.
    pub(crate) fn adapt_size(
        &mut self,
        usage: usize,
        size_min: usize,
        window_size: usize,
    ) -> Option<usize> {
        // Fewer requests do not shorten a slow read without a queue. A queue that delays few
        // responses, as that of a hung disk does, must not stop those that are cached.
        let delay = take_median(&mut self.latencies).unwrap_or_default().min(self.queue_delay);
        self.size = if delay > DISK_QUEUE_DELAY_MAX {
            let size = self.size.unwrap_or(usage).min(usage);
            Some(size_min.max(size - 2 * (size / WINDOW_STEP_DIVISOR)))
        } else {
            let size = self.size.map(|size| size + size.div_ceil(WINDOW_STEP_DIVISOR));
            size.filter(|size| *size < window_size)
        };
        self.size
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_queue_that_delays_most_responses_limits_the_class_and_the_limit_ends() {
        for (queue_delay_ms, latencies_ms, expected) in [
            (100, [1, 100, 100], Some(6_000)),
            (0, [100, 100, 100], None),
            (5_000, [1, 1, 5_000], None),
        ] {
            let queue_delay = Duration::from_millis(queue_delay_ms);
            let mut limit = DiskLimit { queue_delay, ..DiskLimit::default() };
            limit.latencies.extend(latencies_ms.map(Duration::from_millis));
            assert_eq!(limit.adapt_size(8_000, 1_000, 10_000), expected);
            assert!((0..5).any(|_| limit.adapt_size(8_000, 1_000, 10_000).is_none()));
        }
    }
}
