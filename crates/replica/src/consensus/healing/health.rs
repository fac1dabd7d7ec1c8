//! What a member has observed of each member, and the suspicions that it derives from that.

use std::time::Duration;

use freshledger_protocol::TransitionReason;

use super::policy::Timeouts;
use crate::consensus::health_report::HealthReport;
use crate::consensus::tuning::ELECTION_TICKS;

/// A member's answer and its report count for this long after their arrival.
pub(super) const REPORT_TIMEOUT_TICKS: u64 = 2 * ELECTION_TICKS;

/// This many crashes in quick succession are a loop.
const CRASH_LOOP_COUNT: u32 = 5;

/// Its durations advance only while the observer runs and reaches a majority.
#[derive(Debug, Default)]
pub(super) struct MemberHealth {
    /// The member's last report, and the tick of its arrival.
    pub(super) report: Option<(u64, HealthReport)>,
    /// The last heartbeat at which the member was not silent.
    pub(super) answer_tick: u64,
    pub(super) has_been_active: bool,
    pub(super) silent_for: Duration,
    pub(super) slow_for: Duration,
    /// For how long the roster has had the removal of its host.
    pub(super) removed_for: Duration,
    pub(super) unrecovered_for: Option<Duration>,
    /// The restarts without a shutdown, since the member last ran for the stability timeout.
    pub(super) crash_count: u32,
    /// The time since the last of those.
    pub(super) stable_for: Duration,
}

impl MemberHealth {
    pub(super) fn record_report(&mut self, report: HealthReport, tick: u64) {
        if self.has_reported(|last| last.process_id != report.process_id && !last.is_stopping) {
            (self.crash_count, self.stable_for) = (self.crash_count + 1, Duration::ZERO);
        }
        self.has_been_active |= report.active_epoch.is_some();
        self.report = Some((tick, report));
    }

    pub(super) fn extend_stability(&mut self, interval: Duration, timeouts: &Timeouts) {
        self.stable_for += interval;
        if self.stable_for >= timeouts.stability {
            self.crash_count = 0;
        }
    }

    /// A slow member is silent at many heartbeats, and a quorum still works with it.
    pub(super) fn has_answered(&self, tick: u64) -> bool {
        tick < self.answer_tick + REPORT_TIMEOUT_TICKS
    }

    pub(super) fn has_reported(&self, condition: impl Fn(&HealthReport) -> bool) -> bool {
        self.report.as_ref().is_some_and(|(_, report)| condition(report))
    }

    /// `is_other_down` is whether another member has been silent for the failure timeout.
    pub(super) fn find_suspicion(
        &self,
        timeouts: &Timeouts,
        is_other_down: bool,
    ) -> Option<TransitionReason> {
        let is_restarting = self.has_reported(|report| report.is_stopping) && !is_other_down;
        if self.silent_for >= if is_restarting { timeouts.shutdown } else { timeouts.failure } {
            Some(TransitionReason::Silent)
        } else if self.has_reported(|report| report.is_disk_hung) {
            Some(TransitionReason::HungDisk)
        } else if self.crash_count >= CRASH_LOOP_COUNT {
            Some(TransitionReason::CrashLoop)
        } else {
            (self.slow_for >= timeouts.slowness).then_some(TransitionReason::Slow)
        }
    }
}
