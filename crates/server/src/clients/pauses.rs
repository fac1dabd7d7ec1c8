//! Detects pauses of the process, during which requests wait unobserved in their sockets.

use std::time::{Duration, Instant};

use freshledger_service::SERVICE_TICK_INTERVAL;

/// The time after a pause in which the sessions read what their sockets have buffered.
const DRAIN_TIME: Duration = Duration::from_secs(1);

/// A pause is the time between two ticks of the service, if a whole tick was missed.
#[derive(Default)]
pub(crate) struct PauseDetector {
    ticked_at: Option<Instant>,
    /// The duration and the end of the longest recent pause.
    ended_pause: Option<(Duration, Instant)>,
}

impl PauseDetector {
    pub(crate) fn handle_tick(&mut self, now: Instant) {
        let pause = self.find_current_pause(now);
        if pause > self.find_ended_pause(now) {
            self.ended_pause = pause.map(|duration| (duration, now));
        }
        self.ticked_at = Some(now);
    }

    /// Returns the longest pause in which a request that is read at `now` may have arrived.
    pub(crate) fn find_pause(&self, now: Instant) -> Option<Duration> {
        self.find_current_pause(now).max(self.find_ended_pause(now))
    }

    /// After a pause, a session may run before the next tick.
    fn find_current_pause(&self, now: Instant) -> Option<Duration> {
        Some(now - self.ticked_at?).filter(|elapsed| *elapsed > 2 * SERVICE_TICK_INTERVAL)
    }

    fn find_ended_pause(&self, now: Instant) -> Option<Duration> {
        let (duration, ended_at) = self.ended_pause?;
        (now < ended_at + DRAIN_TIME).then_some(duration)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pause_counts_before_the_next_tick_and_for_the_drain_time_after_it() {
        let (mut detector, start, pause) =
            (PauseDetector::default(), Instant::now(), Duration::from_secs(5));
        detector.handle_tick(start);
        assert_eq!(detector.find_pause(start + 2 * SERVICE_TICK_INTERVAL), None);
        let mut now = start + pause;
        while now < start + pause + DRAIN_TIME {
            assert_eq!(detector.find_pause(now), Some(pause));
            detector.handle_tick(now);
            now += SERVICE_TICK_INTERVAL;
        }
        assert_eq!(detector.find_pause(now), None);
    }
}
