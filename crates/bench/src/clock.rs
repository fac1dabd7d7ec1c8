//! The run's time axis, and a timer that is precise enough to schedule arrivals.

use std::io;
use std::time::{Duration, Instant, SystemTime};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::AsyncReadExt;
use tokio::net::unix::pipe::Receiver;

/// Bounds the timer's system calls at high rates. The resulting delay counts as latency.
const SLEEP_MIN: Duration = Duration::from_micros(100);

/// Converts a wall-clock time, which processes and machines share, to this process's monotonic clock.
pub(crate) fn convert_to_instant(time: SystemTime) -> Instant {
    let now = Instant::now();
    match time.duration_since(SystemTime::now()) {
        Ok(remaining) => now + remaining,
        Err(error) => now - error.duration(),
    }
}

/// A timerfd. Tokio's own timer rounds up to 1 ms, which would be added to every latency.
#[derive(Debug)]
pub(crate) struct PreciseTimer(Receiver);

impl PreciseTimer {
    pub(crate) fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let descriptor = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        // Tokio's pipe type reads any pollable descriptor, and unlike `AsyncFd` needs no `unsafe`.
        Receiver::from_owned_fd_unchecked(descriptor).map(Self)
    }

    pub(crate) async fn sleep_until(&mut self, deadline: Instant) -> io::Result<()> {
        let Some(remaining) = deadline.checked_duration_since(Instant::now()) else {
            // A generator that is behind its schedule must still let the operations run.
            tokio::task::consume_budget().await;
            return Ok(());
        };
        let it_value = remaining.max(SLEEP_MIN).try_into().map_err(io::Error::other)?;
        let expiry = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &expiry)?;
        self.0.read_u64().await.map(drop)
    }
}

/// Returns the CPU time of this process, and of the children that it has awaited.
pub(crate) fn read_cpu_seconds() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap_or_default();
    // `cutime` and `cstime` are fields 16 and 17, and the command's name is field 2.
    let fields = stat.rsplit(") ").next().unwrap_or_default().split(' ').skip(13).take(2);
    let child_ticks: f64 = fields.filter_map(|field| field.parse::<f64>().ok()).sum();
    let child_seconds = child_ticks / rustix::param::clock_ticks_per_second() as f64;
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9 + child_seconds
}
