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
        let mut last_tick = self.last_tick.lock();
        let (now, wall_time) = (Instant::now(), SystemTime::now());
        let (last, last_wall_time) = std::mem::replace(&mut *last_tick, (now, wall_time));
        let wall_interval = wall_time.duration_since(last_wall_time).unwrap_or_default();
        if wall_interval.max(now - last) >= PAUSE_MIN {
            self.count.send_modify(|count| count.0 += 1);
        }
    }
}
