//! Limits the checks of required roles that all calls of a client have in progress for one cell's writes.
//!
//! A check expires 400 ms after its start, so an overload fails all of them. A check that waits here has not started.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::runtime::Runtime;

const LIMIT_MIN: f64 = 8.0;
const LIMIT_INITIAL: f64 = 128.0;
const LIMIT_MAX: f64 = 2048.0;
/// The limit doubles while an attempt would then stay below this. Above it, the limit still grows slowly.
pub(crate) const ATTEMPT_LATENCY_TARGET: Duration = Duration::from_millis(250);
const SLOW_GROWTH_DIVISOR: f64 = 16.0;
/// Checks that wait for a stopped cell are no load, so the window admits all for this long after one has.
const OUTAGE_BYPASS_DURATION: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct CheckWindow {
    /// Held by the first waiter, so that the others follow in their order of arrival.
    queue: tokio::sync::Mutex<()>,
    release: Notify,
    counts: Mutex<Counts>,
}

struct Counts {
    limit: f64,
    active_count: usize,
    decrease_count: u64,
    bypass_until: Option<Instant>,
}

impl Default for Counts {
    fn default() -> Self {
        Self { limit: LIMIT_INITIAL, active_count: 0, decrease_count: 0, bypass_until: None }
    }
}

/// The state of the window when it admitted the checks of one attempt.
#[derive(Clone, Copy)]
pub(crate) struct Admission {
    check_count: usize,
    decrease_count: u64,
    /// Whether enough of the window was in use that the attempt's success says anything about its limit.
    is_saturated: bool,
}

/// Counts checks as in progress until it is dropped.
pub(crate) struct CheckPermit<'a> {
    window: &'a CheckWindow,
    pub(crate) admission: Admission,
}

impl CheckWindow {
    /// Waits until `check_count` more checks fit, or until none is in progress.
    pub(crate) async fn acquire_permit(
        &self,
        runtime: &dyn Runtime,
        check_count: usize,
    ) -> CheckPermit<'_> {
        let _first_waiter = self.queue.lock().await;
        loop {
            if let Some(admission) = self.try_admit(check_count, runtime.get_time()) {
                return CheckPermit { window: self, admission };
            }
            self.release.notified().await;
        }
    }

    fn try_admit(&self, check_count: usize, now: Instant) -> Option<Admission> {
        let counts = &mut *self.counts.lock();
        let is_bypassed = counts.bypass_until.is_some_and(|it| now < it);
        if !is_bypassed
            && counts.active_count > 0
            && counts.active_count + check_count > counts.limit as usize
        {
            return None;
        }
        counts.active_count += check_count;
        let is_saturated = !is_bypassed && 2 * counts.active_count > counts.limit as usize;
        Some(Admission { check_count, decrease_count: counts.decrease_count, is_saturated })
    }

    /// Adapts the limit to an attempt that took `latency`, unless the limit has decreased since `admission`.
    pub(crate) fn record_attempt(&self, admission: Admission, latency: Duration, is_expired: bool) {
        let counts = &mut *self.counts.lock();
        if !admission.is_saturated || admission.decrease_count != counts.decrease_count {
            return;
        }
        let limit = if is_expired {
            counts.decrease_count += 1;
            let factor = ATTEMPT_LATENCY_TARGET.div_duration_f64(latency).min(0.5);
            counts.limit * factor
        } else if 2 * latency < ATTEMPT_LATENCY_TARGET {
            counts.limit + admission.check_count as f64
        } else {
            counts.limit + admission.check_count as f64 / SLOW_GROWTH_DIVISOR
        };
        counts.limit = limit.clamp(LIMIT_MIN, LIMIT_MAX);
        self.release.notify_one();
    }
}

impl CheckPermit<'_> {
    /// Releases the permit of checks that wait for a stopped cell.
    pub(crate) fn record_outage(self, now: Instant) {
        self.window.counts.lock().bypass_until = Some(now + OUTAGE_BYPASS_DURATION);
    }
}

impl Drop for CheckPermit<'_> {
    fn drop(&mut self) {
        self.window.counts.lock().active_count -= self.admission.check_count;
        self.window.release.notify_one();
    }
}
