//! The node's one controller: it sizes the window, the cost that may be in progress at once.
//!
//! Its signal is the round trip to the fastest peer, which rises with a queue on the node's own link,
//! plus the wait of certified requests or of sockets for a CPU. The window moves those queues into the
//! node's own, where classes have their shares and peer traffic does not wait. A whole round's latency
//! would also rise with one slow peer or a slow disk, for which a smaller window does nothing.
//!
//! Only a standing queue shrinks it: one that lasts through several ticks. A host that withholds CPU
//! time causes bursts of delay at any size. See `journal/headline-after-the-redesign.md`.

use std::time::Duration;

use crate::tuning::{
    BASE_LATENCY_STEP, LOSS_SEGMENT_COUNT, QUEUE_DELAY_MAX, QUEUE_DELAY_WITH_LOSS_MAX,
    STANDING_QUEUE_TICK_COUNT, WINDOW_INITIAL, WINDOW_MIN, WINDOW_STEP_DIVISOR,
};

/// The TCP segments that the node's host has sent so far.
#[derive(Debug, Clone, Copy, Default)]
pub struct SegmentCounts {
    /// First transmissions.
    pub sent_count: u64,
    /// Retransmissions.
    pub retransmitted_count: u64,
}

impl SegmentCounts {
    pub(crate) fn subtract(self, earlier: Self) -> Self {
        Self {
            sent_count: self.sent_count.saturating_sub(earlier.sent_count),
            retransmitted_count: self
                .retransmitted_count
                .saturating_sub(earlier.retransmitted_count),
        }
    }
}

/// Empties `latencies`. Their median ignores one slow shard and a few large proofs.
pub(crate) fn take_median(latencies: &mut Vec<Duration>) -> Option<Duration> {
    latencies.sort_unstable();
    let median = latencies.get(latencies.len() / 2).copied();
    latencies.clear();
    median
}

pub(crate) struct Window {
    segments: SegmentCounts,
    size: usize,
    pub(crate) size_min: usize,
    size_max: usize,
    /// The latency without a queue.
    base_latency: Duration,
    /// The consecutive ticks whose delay exceeded its limit.
    delayed_tick_count: u32,
    /// The waits for proofs since the last tick.
    latencies: Vec<Duration>,
    /// The newest wait of a task that a socket or a timer has woken.
    pub(crate) wakeup_delay: Duration,
}

impl Window {
    pub(crate) fn new(size_max: usize) -> Self {
        let size = WINDOW_INITIAL.min(size_max);
        Self {
            segments: SegmentCounts::default(),
            size,
            size_min: WINDOW_MIN,
            size_max,
            base_latency: Duration::ZERO,
            delayed_tick_count: 0,
            latencies: Vec::new(),
            wakeup_delay: Duration::ZERO,
        }
    }

    pub(crate) fn size(&self) -> usize {
        self.size
    }

    pub(crate) fn record_latency(&mut self, latency: Duration) {
        self.latencies.push(latency);
    }

    /// Returns whether the link has lost packets since the previous call.
    pub(crate) fn detect_loss(&mut self, segments: SegmentCounts) -> bool {
        let recent = segments.subtract(std::mem::replace(&mut self.segments, segments));
        recent.retransmitted_count * LOSS_SEGMENT_COUNT > recent.sent_count
    }

    /// Adapts the size to the last tick, in which requests waited if `was_full`.
    pub(crate) fn adapt_size(&mut self, was_full: bool, has_loss: bool, round_trip: Duration) {
        let latency = take_median(&mut self.latencies);
        if was_full && latency.is_none() {
            return;
        }
        let latency = latency.unwrap_or_default().max(self.wakeup_delay) + round_trip;
        if !was_full || self.size <= self.size_min {
            self.base_latency += BASE_LATENCY_STEP;
        }
        self.base_latency = self.base_latency.min(latency);
        let delay_max = if has_loss { QUEUE_DELAY_WITH_LOSS_MAX } else { QUEUE_DELAY_MAX };
        let step = self.size / WINDOW_STEP_DIVISOR;
        let is_delayed = latency - self.base_latency > delay_max;
        self.delayed_tick_count =
            if is_delayed { self.delayed_tick_count.saturating_add(1) } else { 0 };
        let is_standing = self.delayed_tick_count >= STANDING_QUEUE_TICK_COUNT;
        let size = match (was_full, is_delayed) {
            (true, true) if is_standing => self.size - 2 * step,
            (_, true) => self.size,
            (true, false) => self.size + step,
            (false, false) => WINDOW_INITIAL.clamp(self.size - step, self.size + step),
        };
        self.size = size.max(self.size_min).min(self.size_max);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::WINDOW_MAX_DEFAULT;

    /// Keeps the window full for 30 s after its first reaction. `measure` maps its size in KiB to a latency in milliseconds
    /// and a loss. Returns the range of the sizes of the last 10 s, in KiB.
    fn run_overload(window: &mut Window, measure: fn(u64) -> (u64, bool)) -> (usize, usize) {
        let run_tick = |_| {
            let (latency_ms, has_loss) = measure(window.size as u64 >> 10);
            window.record_latency(Duration::ZERO);
            window.adapt_size(true, has_loss, Duration::from_millis(latency_ms));
            window.size >> 10
        };
        let delay_tick_count = STANDING_QUEUE_TICK_COUNT as usize - 1;
        let ticks = 0..delay_tick_count + 300;
        let sizes: Vec<_> = ticks.map(run_tick).skip(delay_tick_count).collect();
        (*sizes[200..].iter().min().unwrap(), *sizes[200..].iter().max().unwrap())
    }

    #[test]
    fn long_queue_is_limited_to_50_ms() {
        let (min, max) =
            run_overload(&mut Window::new(WINDOW_MAX_DEFAULT), |kib| (kib / 25, false));
        assert!(min > 900 && max < 1_450, "{min} to {max} KiB");
    }

    #[test]
    fn short_queue_is_limited_by_its_losses() {
        let measure = |kib: u64| (kib.min(750) / 25, kib > 750);
        let (min, max) = run_overload(&mut Window::new(WINDOW_MAX_DEFAULT), measure);
        assert!(min > 500 && max < 900, "{min} to {max} KiB");
    }

    #[test]
    fn loss_or_latency_that_the_window_does_not_cause_leaves_it_open() {
        for measure in [|_| (10, true), |_| (200, false)] {
            let (min, _) = run_overload(&mut Window::new(WINDOW_MAX_DEFAULT), measure);
            assert_eq!(min << 10, WINDOW_MAX_DEFAULT);
        }
    }

    #[test]
    fn size_recovers_from_a_rise_in_latency_or_loss_that_the_window_does_not_cause() {
        for measure in [|_| (30, true), |_| (300, false)] {
            let mut window = Window::new(WINDOW_MAX_DEFAULT);
            (0..100).for_each(|_| window.adapt_size(false, false, Duration::from_millis(10)));
            run_overload(&mut window, measure);
            assert_eq!(run_overload(&mut window, measure).0 << 10, WINDOW_MAX_DEFAULT);
        }
    }

    #[test]
    fn bursts_of_delay_that_the_window_does_not_cause_leave_it_open() {
        // Like the round trips of a node that has lost half of its cores.
        let round_trips_ms = [333, 246, 79, 82, 19, 37, 127, 105, 31, 14, 71, 120, 89, 23];
        let mut window = Window::new(WINDOW_MAX_DEFAULT);
        (0..100).for_each(|_| window.adapt_size(false, false, Duration::from_millis(10)));
        for (tick, round_trip_ms) in (0..1_000).zip(round_trips_ms.into_iter().cycle()) {
            window.record_latency(Duration::ZERO);
            window.adapt_size(true, false, Duration::from_millis(round_trip_ms));
            assert!(window.size >= WINDOW_INITIAL, "{} bytes in tick {tick}", window.size);
        }
    }

    #[test]
    fn loss_without_a_queue_never_shrinks_it() {
        let mut window = Window::new(WINDOW_MAX_DEFAULT);
        (0..100).for_each(|_| window.adapt_size(false, false, Duration::from_millis(10)));
        run_overload(&mut window, |_| (10, false));
        for tick in 0..5_000 {
            window.record_latency(Duration::ZERO);
            window.adapt_size(true, true, Duration::from_millis(30));
            assert_eq!(window.size, WINDOW_MAX_DEFAULT, "tick {tick}");
        }
    }

    #[test]
    fn overload_that_starts_with_timeouts_keeps_the_least_size() {
        let (_, max) = run_overload(&mut Window::new(WINDOW_MAX_DEFAULT), |_| (500, false));
        assert_eq!(max << 10, WINDOW_MIN);
    }

    #[test]
    fn requests_that_never_wait_do_not_grow_it() {
        let mut window = Window::new(WINDOW_MAX_DEFAULT);
        for _ in 0..1_000 {
            window.record_latency(Duration::ZERO);
            window.adapt_size(false, false, Duration::ZERO);
        }
        assert_eq!(window.size, WINDOW_INITIAL);
    }

    #[test]
    fn congestion_leaves_a_positive_size_within_every_configured_maximum() {
        for size_max in [1, 2, 15, 17, 100, 1_000].map(|kib| kib << 10) {
            let (min, max) = run_overload(&mut Window::new(size_max), |kib| (200 * kib, true));
            assert!(min > 0 && max << 10 <= size_max, "{min} to {max} KiB of {size_max} bytes");
        }
    }

    #[test]
    fn next_overload_starts_with_the_initial_size() {
        for measure in [|_| (1, false), |kib| (kib, false)] {
            let mut window = Window::new(WINDOW_MAX_DEFAULT);
            run_overload(&mut window, measure);
            (0..30).for_each(|_| window.adapt_size(false, false, Duration::ZERO));
            assert_eq!(window.size, WINDOW_INITIAL);
        }
    }

    #[test]
    fn few_slow_requests_and_a_stall_do_not_shrink_it() {
        let mut window = Window::new(WINDOW_INITIAL);
        [1, 1, 5_000].into_iter().for_each(|ms| window.record_latency(Duration::from_millis(ms)));
        window.adapt_size(true, false, Duration::ZERO);
        window.adapt_size(true, true, Duration::from_secs(1));
        assert_eq!(window.size, WINDOW_INITIAL);
    }
}
