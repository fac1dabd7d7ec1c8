//! What a member has observed of each member, and the suspicions that it derives from that.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::{Epoch, NodeId, TransitionReason};

use super::policy::Timeouts;
use crate::consensus::tuning::ELECTION_TICKS;

/// A member's answer and its report count for this long after their arrival.
pub(super) const REPORT_TIMEOUT_TICKS: u64 = 2 * ELECTION_TICKS;

/// Sent to each peer with each heartbeat, if the manifest is chained.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(in crate::consensus) struct HealthReport {
    /// The epoch in which the sender signs for every shard.
    pub(super) active_epoch: Option<Epoch>,
    /// Whether it has lost data, and not yet completed log recovery.
    pub(super) is_damaged: bool,
    pub(super) is_disk_hung: bool,
    pub(super) is_stopping: bool,
    pub(super) suspicions: Vec<(NodeId, TransitionReason)>,
}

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
    pub(super) unrecovered_for: Option<Duration>,
}

impl MemberHealth {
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
        } else {
            (self.slow_for >= timeouts.slowness).then_some(TransitionReason::Slow)
        }
    }
}
