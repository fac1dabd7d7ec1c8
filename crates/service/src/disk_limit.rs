//! Limits the cost in progress of one class while it asks more of the disk than its share.
//!
//! The window cannot do that. It is common to all classes, so the misses of one would stop the others.

use std::time::Duration;

use freshledger_wire::schedule::Class;

use crate::tuning::{
    DEFERRABLE_QUEUE_DELAY_MAX, DISK_QUEUE_DELAY_MAX, RESPONSES_PER_MISS_MAX, STALL_TIMEOUT,
    WINDOW_STEP_DIVISOR,
};
use crate::window::take_median;

#[derive(Default)]
pub(crate) struct DiskLimit {
    /// `None` while only the window limits the class.
    size: Option<usize>,
    /// The waits of the class for proofs since the last tick.
    latencies: Vec<Duration>,
    /// The same waits, each with the duration of its round.
    service_times: Vec<Duration>,
    /// The waits for a client thread, since the last tick, of its requests that needed a disk reader.
    thread_waits: Vec<Duration>,
    /// How long its oldest task has waited in a [`DiskQueue`](crate::DiskQueue).
    pub(crate) queue_delay: Duration,
}

impl DiskLimit {
    pub(crate) fn record_latency(&mut self, latency: Duration, service_time: Duration) {
        self.latencies.push(latency);
        self.service_times.push(service_time);
    }

    pub(crate) fn record_miss(&mut self, thread_wait: Duration) {
        self.thread_waits.push(thread_wait);
    }

    /// Returns the limit after a tick at whose end `class` has a cost of `usage` in progress. It
    /// is at least `size_min`, and ends when it reaches `window_size`.
    pub(crate) fn adapt_size(
        &mut self,
        class: Class,
        usage: usize,
        size_min: usize,
        window_size: usize,
    ) -> Option<usize> {
        self.size = if self.detect_overload(class) {
            let size = self.size.unwrap_or(usage).min(usage);
            Some(size_min.max(size - 2 * (size / WINDOW_STEP_DIVISOR)))
        } else {
            let size = self.size.map(|size| size + size.div_ceil(WINDOW_STEP_DIVISOR));
            size.filter(|size| *size < window_size)
        };
        self.size
    }

    /// Fewer requests do not shorten a slow read without a queue. A queue that delays few responses,
    /// as that of a hung disk does, must not stop those that are cached.
    fn detect_overload(&mut self, class: Class) -> bool {
        let has_misses = self.thread_waits.len() * RESPONSES_PER_MISS_MAX >= self.latencies.len();
        let thread_wait = take_median(&mut self.thread_waits).filter(|_| has_misses);
        let latency = take_median(&mut self.latencies);
        // A round waits for the apply threads, whose reads share the device. It can absorb the whole
        // wait for the pages that are read ahead, and leave none for the proof.
        let service_time =
            take_median(&mut self.service_times).filter(|_| self.queue_delay < STALL_TIMEOUT);
        match class {
            Class::Read | Class::Bulk => {
                latency.max(service_time) > Some(DISK_QUEUE_DELAY_MAX)
                    && self.queue_delay + thread_wait.unwrap_or_default()
                        > DEFERRABLE_QUEUE_DELAY_MAX
            }
            _ => latency > Some(DISK_QUEUE_DELAY_MAX) && self.queue_delay > DISK_QUEUE_DELAY_MAX,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frequent_misses_that_wait_for_a_cpu_limit_reads_but_no_restores() {
        for (class, miss_count, expected) in
            [(Class::Read, 50, Some(6_000)), (Class::Read, 1, None), (Class::Restore, 50, None)]
        {
            let mut limit = DiskLimit::default();
            let latency = Duration::from_millis(40);
            (0..100).for_each(|_| limit.record_latency(latency, latency));
            (0..miss_count).for_each(|_| limit.record_miss(Duration::from_millis(10)));
            assert_eq!(limit.adapt_size(class, 8_000, 1_000, 10_000), expected);
        }
    }

    #[test]
    fn slow_rounds_limit_reads_only_while_a_responsive_disk_has_a_queue() {
        for (class, service_time_ms, queue_delay_ms, expected) in [
            (Class::Read, 150, 50, Some(6_000)),
            (Class::Read, 150, 0, None),
            (Class::Read, 150, 5_000, None),
            (Class::Read, 10, 50, None),
            (Class::Restore, 150, 50, None),
        ] {
            let queue_delay = Duration::from_millis(queue_delay_ms);
            let mut limit = DiskLimit { queue_delay, ..DiskLimit::default() };
            limit.record_latency(Duration::from_millis(1), Duration::from_millis(service_time_ms));
            assert_eq!(limit.adapt_size(class, 8_000, 1_000, 10_000), expected);
        }
    }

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
            assert_eq!(limit.adapt_size(Class::Read, 8_000, 1_000, 10_000), expected);
            assert!((0..5).any(|_| limit.adapt_size(Class::Read, 8_000, 1_000, 10_000).is_none()));
        }
    }
}
