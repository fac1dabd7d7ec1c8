//! Measures the delays of client work, which the core compares with those of the other members.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use freshledger_replica::consensus::ServiceDelays;

use crate::SegmentCounts;
use crate::tuning::{LOSS_SEGMENT_COUNT, RETRANSMISSION_TIMEOUT};

#[derive(Default)]
pub(crate) struct DelayProbe {
    thread_wait_sum: Duration,
    thread_wait_count: u32,
    /// The start of each unfinished read of state pages, by an id that grows.
    pub(crate) disk_reads: BTreeMap<u64, Instant>,
    segments: Option<SegmentCounts>,
    /// In the last tick.
    loss_rate: f64,
}

impl DelayProbe {
    pub(crate) fn record_thread_wait(&mut self, wait: Duration) {
        self.thread_wait_sum += wait;
        self.thread_wait_count = self.thread_wait_count.saturating_add(1);
    }

    pub(crate) fn record_segments(&mut self, segments: SegmentCounts) {
        let recent = segments.subtract(self.segments.replace(segments).unwrap_or(segments));
        // On a host with little traffic, one retransmission is no high rate.
        let loss_count = recent.retransmitted_count.saturating_sub(1);
        self.loss_rate = loss_count as f64 / recent.sent_count.max(LOSS_SEGMENT_COUNT) as f64;
    }

    pub(crate) fn take_delays(&mut self, now: Instant) -> ServiceDelays {
        ServiceDelays {
            request_count: self.thread_wait_count,
            thread_wait: std::mem::take(&mut self.thread_wait_sum)
                / std::mem::take(&mut self.thread_wait_count).max(1),
            disk_read_age: self.disk_reads.values().next().map_or(Duration::ZERO, |at| now - *at),
            retransmission_delay: RETRANSMISSION_TIMEOUT.mul_f64(self.loss_rate.min(1.0)),
            ..ServiceDelays::default()
        }
    }
}
