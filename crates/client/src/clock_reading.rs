//! Both of the host's clocks. The monotonic one stops in a suspend and can jump in a virtual
//! machine, so a rule against late writes takes whichever clock errs on its safe side.

use std::time::{Duration, Instant, SystemTime};

use crate::runtime::Runtime;

#[derive(Debug, Clone, Copy)]
pub(crate) struct ClockReading {
    pub(crate) instant: Instant,
    /// See [`Runtime::get_wall_time`].
    pub(crate) wall_time: Option<SystemTime>,
}

impl ClockReading {
    pub(crate) fn new(runtime: &dyn Runtime) -> Self {
        Self { instant: runtime.get_time(), wall_time: runtime.get_wall_time() }
    }

    /// Returns the time since `earlier` that has passed on both clocks.
    pub(crate) fn compute_elapsed_min(self, earlier: Self) -> Duration {
        let elapsed = self.instant - earlier.instant;
        self.wall_time.zip(earlier.wall_time).map_or(elapsed, |(now, earlier)| {
            elapsed.min(now.duration_since(earlier).unwrap_or_default())
        })
    }

    /// Returns what the wall clock will show at `deadline`, if neither clock stops or jumps.
    pub(crate) fn to_wall_deadline(self, deadline: Instant) -> Option<SystemTime> {
        self.wall_time?.checked_add(deadline - self.instant)
    }

    /// Returns the earlier of `deadline` and `wall_deadline`.
    pub(crate) fn limit_deadline(
        self,
        deadline: Instant,
        wall_deadline: Option<SystemTime>,
    ) -> Instant {
        let remaining = wall_deadline
            .zip(self.wall_time)
            .map(|(wall_deadline, now)| wall_deadline.duration_since(now).unwrap_or_default());
        remaining
            .and_then(|it| self.instant.checked_add(it))
            .map_or(deadline, |it| it.min(deadline))
    }

    /// Sleeps until `end`, and then for as long as the wall clock has advanced less since this
    /// reading. That clock may have been set back, so the second sleep is at most `extension_max`.
    pub(crate) async fn sleep_until(
        self,
        runtime: &dyn Runtime,
        end: Instant,
        extension_max: Duration,
    ) {
        runtime.sleep_until(end).await;
        let now = Self::new(runtime);
        let remaining = (end - self.instant).saturating_sub(now.compute_elapsed_min(self));
        if !remaining.is_zero() {
            runtime.sleep_until(now.instant + remaining.min(extension_max)).await;
        }
    }
}
