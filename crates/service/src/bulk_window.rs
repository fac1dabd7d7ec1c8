//! Limits the bulk work in progress to what keeps the latency of other reads near its baseline.
//!
//! Bulk work alone would fill the [node's window](crate::window), whose queue delay a check pays on
//! each of its trips. See `journal/reconcile-cost.md`.

use std::time::Duration;

use crate::tuning::{
    BULK_BASELINE_TICK_COUNT, BULK_LATENCY_MARGIN, BULK_SAMPLE_COUNT_MIN, WINDOW_MAX_DEFAULT,
    WINDOW_MIN, WINDOW_STEP_DIVISOR,
};

pub(crate) struct BulkWindow {
    size: usize,
    /// The moving average of the reads' latency in the ticks that began with the smallest size.
    baseline: Option<Duration>,
    /// The times from admission to answer of the reads and restores since the last tick.
    latencies: Vec<Duration>,
}

impl BulkWindow {
    pub(crate) fn new() -> Self {
        Self { size: WINDOW_MIN, baseline: None, latencies: Vec::new() }
    }

    pub(crate) fn record_latency(&mut self, latency: Duration) {
        self.latencies.push(latency);
    }

    /// Adapts the size to the last tick, at whose end bulk requests waited if `is_full`. Returns
    /// it, or `None` if there were too few reads to need a limit.
    pub(crate) fn adapt_size(&mut self, is_full: bool) -> Option<usize> {
        let mut latencies = std::mem::take(&mut self.latencies);
        if latencies.len() < BULK_SAMPLE_COUNT_MIN {
            return None;
        }
        let index = latencies.len() * 9 / 10;
        let latency = *latencies.select_nth_unstable(index).1;
        let baseline = self.baseline.get_or_insert(latency);
        if self.size == WINDOW_MIN {
            *baseline =
                (*baseline * (BULK_BASELINE_TICK_COUNT - 1) + latency) / BULK_BASELINE_TICK_COUNT;
        }
        let step = self.size / WINDOW_STEP_DIVISOR;
        let size = match is_full && latency <= *baseline * 3 / 2 + BULK_LATENCY_MARGIN {
            true => self.size + step,
            false => self.size - 2 * step,
        };
        self.size = size.clamp(WINDOW_MIN, WINDOW_MAX_DEFAULT);
        Some(self.size)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each MiB of the window beyond the first 4 delays a read by 5 ms.
    fn run_ticks(window: &mut BulkWindow, unloaded_ms: u64, is_full: bool) -> Option<usize> {
        let run_tick = |_| {
            let queue_ms = (window.size.saturating_sub(4 << 20) as u64 * 5) >> 20;
            (0..100)
                .for_each(|_| window.record_latency(Duration::from_millis(unloaded_ms + queue_ms)));
            window.adapt_size(is_full)
        };
        Vec::from_iter((0..200).map(run_tick)).pop()?
    }

    #[test]
    fn size_settles_where_reads_take_half_as_long_again() {
        let mut window = BulkWindow::new();
        assert_eq!(run_ticks(&mut window, 20, false), Some(WINDOW_MIN));
        let size = run_ticks(&mut window, 20, true).unwrap();
        assert!((4 << 20..8 << 20).contains(&size), "{size}");
        // A lasting delay with another cause becomes the baseline.
        let size = run_ticks(&mut window, 60, true).unwrap();
        assert!((4 << 20..12 << 20).contains(&size), "{size}");
        assert_eq!(window.adapt_size(true), None);
    }
}
