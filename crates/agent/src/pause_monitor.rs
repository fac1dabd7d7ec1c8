//! Counts the pauses of the whole process, as under `SIGSTOP` or in a frozen cgroup.
//!
//! A proxy keeps its connection open after its own caller has given up. A grant that has waited in
//! that connection through a pause looks new, and a new base would let it undo a later revocation.
//! So each socket remembers the count at which it was last found empty. Its further input has
//! arrived after those pauses.

use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use rustix::event::PollFlags;
use tokio::sync::watch;

use crate::socket_events::has_event;

const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// A longer time between two ticks is a pause. A busy host can cause a shorter one.
const PAUSE_MIN: Duration = Duration::from_secs(1);

/// The number of pauses that had ended before some input arrived.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct PauseCount(u64);

pub(crate) struct PauseMonitor {
    /// On both clocks, because only the wall clock advances while the machine is suspended.
    last_tick: Mutex<(Instant, SystemTime)>,
    count: watch::Sender<PauseCount>,
}

impl PauseMonitor {
    /// Ticks on a thread of its own, so that a busy runtime is no pause. It ends with the monitor.
    pub(crate) fn start() -> Arc<Self> {
        let last_tick = Mutex::new((Instant::now(), SystemTime::now()));
        let monitor = Arc::new(Self { last_tick, count: watch::Sender::default() });
        let weak_monitor = Arc::downgrade(&monitor);
        std::thread::spawn(move || {
            while weak_monitor.upgrade().map(|monitor| monitor.record_tick()).is_some() {
                std::thread::sleep(TICK_INTERVAL);
            }
        });
        monitor
    }

    /// Returns a receiver that changes after each pause, when each idle socket is to be examined.
    pub(crate) fn subscribe(&self) -> watch::Receiver<PauseCount> {
        self.count.subscribe()
    }

    /// Raises `count` to the present one if `socket` has no input or connection waiting.
    pub(crate) fn update_count(&self, count: &mut PauseCount, socket: &impl AsFd) {
        let present_count = *self.count.borrow();
        if *count != present_count && has_event(socket, PollFlags::IN) == Ok(false) {
            *count = present_count;
        }
    }

    /// Returns whether input with this `count` may have waited through a pause, even after its read.
    pub(crate) fn has_paused_since(&self, count: PauseCount) -> bool {
        // After a pause, this thread may run before the one that ticks.
        self.record_tick();
        count != *self.count.borrow()
    }

    fn record_tick(&self) {
        self.record_tick_by(|| (Instant::now(), SystemTime::now()));
    }

    /// Calls `read_clocks` under the lock, so that the ticks are in order.
    fn record_tick_by(&self, read_clocks: impl FnOnce() -> (Instant, SystemTime)) {
        let mut last_tick = self.last_tick.lock();
        let (now, wall_time) = read_clocks();
        let (last, last_wall_time) = std::mem::replace(&mut *last_tick, (now, wall_time));
        let wall_interval = wall_time.duration_since(last_wall_time).unwrap_or_default();
        if wall_interval.max(now - last) >= PAUSE_MIN {
            self.count.send_modify(|count| count.0 += 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_second_without_a_tick_on_either_clock_is_a_pause() {
        let mut times = (Instant::now(), SystemTime::now());
        let monitor =
            PauseMonitor { last_tick: Mutex::new(times), count: watch::Sender::default() };
        let tick_ms = TICK_INTERVAL.as_millis() as u64;
        let idle_ticks = std::iter::repeat_n((tick_ms, tick_ms, 0), 1_000);
        let gaps = [(999, 999, 0), (1_000, 0, 1), (0, 1_000, 2), (9 * tick_ms, 9 * tick_ms, 2)];
        for (monotonic_ms, wall_ms, expected_count) in idle_ticks.chain(gaps) {
            times.0 += Duration::from_millis(monotonic_ms);
            times.1 += Duration::from_millis(wall_ms);
            monitor.record_tick_by(|| times);
            assert_eq!(monitor.count.borrow().0, expected_count, "{monotonic_ms} and {wall_ms} ms");
        }
    }

    #[test]
    fn monitor_keeps_ticking_without_any_request() {
        let (monitor, deadline) = (PauseMonitor::start(), Instant::now() + Duration::from_secs(50));
        for _ in 0..2 * PAUSE_MIN.div_duration_f32(TICK_INTERVAL) as u32 {
            let last_tick = *monitor.last_tick.lock();
            while *monitor.last_tick.lock() == last_tick {
                assert!(Instant::now() < deadline, "the monitor has stopped ticking");
                std::thread::sleep(TICK_INTERVAL / 10);
            }
        }
    }
}
