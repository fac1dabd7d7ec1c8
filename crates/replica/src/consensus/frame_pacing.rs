//! Limits how often a node sends frames and takes inputs while its host or its network has a queue.
//!
//! A frame or a wake-up costs about the same whatever it carries, and a cell with a fraction of the load
//! has nearly as many as a full one. So the interval follows the queueing delay instead of the load. The
//! messages for all peers then leave together, and rounds and appends begin only at those instants.
//! `journal/frame-pacing.md` has the measurements.

use std::time::Duration;

/// The interval of a node that has its own host, as a fraction of the queueing delay. The latency is
/// lowest if that grows with the square root of the nodes that share the queue.
const DELAY_FRACTION: f64 = 0.5;
/// The runtime's timers cannot keep a shorter interval.
const INTERVAL_MIN: Duration = Duration::from_micros(500);
/// At this delay, a node's frames are a negligible part of the queue. A longer one counts as this.
const DELAY_MAX: Duration = Duration::from_millis(8);
/// A round then takes about 35 ms longer, which leaves it within every timeout.
const INTERVAL_MAX: Duration = Duration::from_millis(24);
/// After a pause, a node may send this many further times at once. That covers one call on an idle node.
const BURST_COUNT: u32 = 3;

#[derive(Debug, Default)]
pub(super) struct FramePacer {
    interval: Duration,
    send_time: Duration,
    average_cpu_wait: Duration,
}

impl FramePacer {
    /// Takes the wait for a busy CPU since the previous heartbeat.
    pub(super) fn record_cpu_wait(&mut self, cpu_wait: Duration) {
        // The limit keeps one pause of the process from counting for long.
        self.average_cpu_wait = (self.average_cpu_wait * 3 + cpu_wait.min(2 * DELAY_MAX)) / 4;
    }

    /// Takes the part of the recent round trips that no distance explains.
    pub(super) fn update_interval(&mut self, queueing_delay: Duration, host_node_count: u32) {
        // A ping and its pong each wait half of a batch interval, which must not lengthen the next.
        let delay =
            queueing_delay.saturating_sub(self.get_batch_interval()).max(self.average_cpu_wait);
        let interval =
            delay.min(DELAY_MAX).mul_f64(DELAY_FRACTION * f64::from(host_node_count).sqrt());
        self.interval =
            if interval < INTERVAL_MIN { Duration::ZERO } else { interval.min(INTERVAL_MAX) };
    }

    pub(super) fn get_interval(&self) -> Duration {
        self.interval
    }

    /// One batch of inputs between two frames starts the syncs and applies whose results the next carries.
    fn get_batch_interval(&self) -> Duration {
        self.interval / 2
    }

    /// Returns the time from which the next frames may leave.
    pub(super) fn get_send_time(&self) -> Duration {
        self.send_time
    }

    /// Returns until when inputs should accumulate. That is not after `now` unless frames would wait anyway.
    pub(super) fn get_batch_time(&self, now: Duration) -> Duration {
        let batch_time = now + self.get_batch_interval();
        // A batch just before `send_time` would only precede another.
        let is_early = batch_time + self.get_batch_interval() / 2 < self.send_time;
        if is_early { batch_time } else { self.send_time }
    }

    pub(super) fn record_frames(&mut self, now: Duration) {
        let earliest_time = now.saturating_sub(self.interval * BURST_COUNT);
        self.send_time = self.send_time.max(earliest_time) + self.interval;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_pacer(queueing_ms: u64, cpu_wait_ms: u64, host_node_count: u32) -> FramePacer {
        let [delay, cpu_wait] = [queueing_ms, cpu_wait_ms].map(Duration::from_millis);
        let mut pacer = FramePacer { average_cpu_wait: cpu_wait, ..FramePacer::default() };
        pacer.update_interval(delay, host_node_count);
        pacer
    }

    #[test]
    fn interval_follows_the_longer_queue_and_the_nodes_of_the_host() {
        let inputs = [(0, 0, 64), (4, 0, 1), (4, 6, 1), (4, 0, 16), (500, 0, 1), (500, 0, 64)];
        let intervals = inputs.map(|(delay, wait, count)| build_pacer(delay, wait, count).interval);
        assert_eq!(intervals, [0, 2, 3, 8, 4, 24].map(Duration::from_millis));
    }

    #[test]
    fn delay_that_the_batches_cause_does_not_sustain_the_interval() {
        let mut pacer = build_pacer(500, 0, 64);
        pacer.update_interval(pacer.get_batch_interval(), 64);
        assert_eq!(pacer.interval, Duration::ZERO);
    }

    #[test]
    fn only_a_lasting_demand_delays_frames_and_inputs() {
        let (mut pacer, start) = (build_pacer(8, 0, 1), Duration::from_secs(1));
        let mut times_ms = Vec::new();
        for now in (0..14).map(|ms| start + Duration::from_millis(ms)) {
            if pacer.get_send_time() <= now {
                assert!(pacer.get_batch_time(now) <= now);
                pacer.record_frames(now);
                times_ms.push((now - start).as_millis());
            }
        }
        assert_eq!(times_ms, [0, 1, 2, 3, 4, 8, 12]);
        let batch_times =
            [12, 14].map(|ms| pacer.get_batch_time(start + Duration::from_millis(ms)));
        assert_eq!(batch_times, [14, 16].map(|ms| start + Duration::from_millis(ms)));
    }
}
