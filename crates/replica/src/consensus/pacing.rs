//! Spacing of appends and deferrable frames under load.
//!
//! A frame, a WAL sync and a hand-off to the state machine each cost far more than a command does.
//! The spacing grows with the command rate, so an idle node delays nothing. See
//! `journal/write-path.md`.

use std::time::Duration;

use freshledger_protocol::{ShardId, ShardMask};

use super::Tuning;

/// A node that appends more commands in a tick is in a burst. By default that is 10,000 a second, or
/// 50,000 in a cell. Applying them is then most of the work, and the commands of one entry share
/// their copies and hashes of the state. See `journal/throughput.md`.
const BURST_COMMAND_COUNT: f64 = 250.0;
/// A burst multiplies the spacing of appends by the square of its relative rate, up to this factor.
const BURST_FACTOR_MAX: f64 = 6.0;
/// On a node that lacks CPU time, writes wait longer in queues than for an append. There the factor
/// is squared again, up to this one. See `journal/burst.md`.
const SATURATED_FACTOR_MAX: f64 = 12.0;
/// A node lacks CPU time if its threads wait this long between two heartbeats, on average.
const SATURATED_THREAD_WAIT: Duration = Duration::from_millis(3);
/// The time constant of the rate. It spans several of the longest spacings.
const AVERAGE_TICKS: f64 = 8.0;

#[derive(Debug, Default)]
pub(super) struct Pacer {
    /// Commands queued since the last tick.
    command_count: u32,
    spacing: Duration,
    /// Commands that the node has appended as a leader since the last tick, and their moving average.
    appended_count: usize,
    average_appended_count: f64,
    average_thread_wait: Duration,
    /// At least `spacing`.
    append_spacing: Duration,
    /// When the node last appended. All shards append at that instant, and share its frames.
    appended_at: Duration,
    send_time: Duration,
    /// The shards whose commands wait for the next append.
    held_shards: ShardMask,
}

impl Pacer {
    pub(super) fn spacing(&self) -> Duration {
        self.spacing
    }

    pub(super) fn count_command(&mut self) {
        self.command_count = self.command_count.saturating_add(1);
    }

    pub(super) fn record_append(&mut self, command_count: usize) {
        self.appended_count += command_count;
    }

    pub(super) fn record_thread_wait(&mut self, thread_wait: Duration) {
        // The limit keeps one pause of the process from counting for long.
        let thread_wait = thread_wait.min(SATURATED_THREAD_WAIT * 4);
        self.average_thread_wait = (self.average_thread_wait * 3 + thread_wait) / 4;
    }

    /// Returns whether the node is in a burst and lacks CPU time.
    pub(super) fn is_saturated(&self) -> bool {
        self.average_appended_count > BURST_COMMAND_COUNT
            && self.average_thread_wait > SATURATED_THREAD_WAIT
    }

    pub(super) fn handle_tick(&mut self, tuning: &Tuning) {
        let excess_count =
            std::mem::take(&mut self.command_count).saturating_sub(tuning.unpaced_command_count);
        let spacing = tuning.batch_spacing_unit * excess_count.isqrt();
        self.spacing = spacing.min(tuning.batch_spacing_max);
        let appended_count = std::mem::take(&mut self.appended_count) as f64;
        self.average_appended_count +=
            (appended_count - self.average_appended_count) / AVERAGE_TICKS;
        let relative_rate = self.average_appended_count / BURST_COMMAND_COUNT;
        let square = relative_rate * relative_rate;
        let factor = match self.is_saturated() {
            true => (square * square).min(SATURATED_FACTOR_MAX),
            false => square.clamp(1.0, BURST_FACTOR_MAX),
        };
        self.append_spacing = self.spacing.mul_f64(factor);
    }

    /// Takes the time before which no frame leaves, so that an earlier append would gain nothing.
    pub(super) fn set_send_time(&mut self, send_time: Duration) {
        self.send_time = send_time;
    }

    fn get_append_time(&self) -> Duration {
        self.send_time.max(self.appended_at + self.append_spacing)
    }

    /// Returns whether `shard` may append now. Otherwise [`Self::take_due_shards`] returns it later.
    pub(super) fn admit_append(&mut self, shard: ShardId, now: Duration) -> bool {
        let is_admitted = now == self.appended_at || now >= self.get_append_time();
        if is_admitted {
            self.appended_at = now;
        } else {
            self.held_shards.insert(shard);
        }
        is_admitted
    }

    pub(super) fn take_due_shards(&mut self, now: Duration) -> ShardMask {
        match self.next_deadline().is_some_and(|deadline| deadline <= now) {
            true => std::mem::take(&mut self.held_shards),
            false => ShardMask::EMPTY,
        }
    }

    pub(super) fn next_deadline(&self) -> Option<Duration> {
        (!self.held_shards.is_empty()).then(|| self.get_append_time())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_burst_of_appended_commands_widens_the_spacing_of_appends() {
        let (tuning, mut pacer) = (Tuning::default(), Pacer::default());
        for (appended_count, expected_factor) in [(240, 1.0), (500, 4.0), (5_000, 6.0), (0, 1.0)] {
            for _ in 0..80 {
                (0..5_000).for_each(|_| pacer.count_command());
                pacer.record_append(appended_count);
                pacer.handle_tick(&tuning);
            }
            assert!(!pacer.admit_append(ShardId(0), Duration::from_micros(1)));
            let factor = pacer.next_deadline().unwrap().div_duration_f64(tuning.batch_spacing_max);
            assert!((factor - expected_factor).abs() < 0.01, "{appended_count} commands: {factor}");
            assert_eq!(pacer.spacing(), tuning.batch_spacing_max);
        }
    }

    #[test]
    fn waiting_threads_widen_the_spacing_only_in_a_burst() {
        let (tuning, mut pacer) = (Tuning::default(), Pacer::default());
        for (appended_count, wait_ms, expected_ms) in [(240, 20, 4), (600, 20, 48), (600, 1, 23)] {
            for _ in 0..80 {
                pacer.command_count = 5_000;
                pacer.record_append(appended_count);
                pacer.record_thread_wait(Duration::from_millis(wait_ms));
                pacer.handle_tick(&tuning);
            }
            assert_eq!(pacer.append_spacing.as_millis(), expected_ms);
            assert_eq!(pacer.is_saturated(), expected_ms == 48);
        }
    }
}
