//! Which evidence of forks a client has reported, and what the cells decided.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use freshledger_protocol::ShardId;
use freshledger_verifier::{ForkEvidence, HeadTracker};
use parking_lot::Mutex;
use tokio::sync::Notify;

/// The result of [`crate::Client::report_fork`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ForkReport {
    /// Three members have durably fenced the shard, which leaves no quorum. It is their unproven claim.
    Fenced,
    /// The cell's log contains every certified head of the evidence.
    Consistent,
    /// The cell refuses a head of the evidence, because its signers are retired, as after a restore,
    /// or because a recovery has discarded its history.
    Retired,
    /// [`crate::Client::disable_fork_reports`] was called.
    Disabled,
}

/// The heads of a fork's evidence that a report contains. Each fences any disk that lacks it.
#[derive(Clone, Copy)]
pub(crate) enum ReportedHeads {
    /// For evidence that does not show which of its histories the cell serves.
    Both,
    /// Only [`ForkEvidence::get_missing_head`], which cannot fence disks that hold the lost writes.
    Missing,
}

#[derive(Default)]
struct ShardReport {
    /// Whether the tracker's evidence, with which all later calls fail, has been scheduled.
    is_stored_evidence_scheduled: bool,
    /// The last scheduled evidence.
    evidence: Option<Arc<ForkEvidence>>,
    /// The heads of the next attempt, until the cell has decided on `evidence`.
    pending_heads: Option<ReportedHeads>,
    is_retired: bool,
}

#[derive(Default)]
pub(crate) struct ForkReports {
    pub(crate) new_fork: Notify,
    pub(crate) is_disabled: AtomicBool,
    shards: Mutex<BTreeMap<ShardId, ShardReport>>,
}

impl ForkReports {
    /// Schedules a report of `evidence` if it is new. A second restore may have erased a fence, so
    /// each conflicting head that arrives causes a report, but the evidence in `tracker` only one.
    pub(crate) fn schedule_report(
        &self,
        tracker: &HeadTracker,
        evidence: &Arc<ForkEvidence>,
        heads: ReportedHeads,
    ) {
        let (shard, mut shards) = (evidence.heads().larger().shard, self.shards.lock());
        let report = shards.entry(shard).or_default();
        let is_stored = tracker.find_fork(shard).as_ref() == Some(evidence);
        if is_stored && std::mem::replace(&mut report.is_stored_evidence_scheduled, true) {
            return;
        }
        let is_repeated = report.evidence.as_ref().is_some_and(|last| {
            last == evidence
                || report.is_retired && last.get_missing_head() == evidence.get_missing_head()
        });
        if !is_repeated {
            (report.evidence, report.pending_heads) = (Some(Arc::clone(evidence)), Some(heads));
            report.is_retired = false;
            self.new_fork.notify_one();
        }
    }

    /// Returns the undecided report of `shard`. The operator may put the current disks back before
    /// the next attempt, so that one contains only the missing head.
    pub(crate) fn begin_attempt(
        &self,
        shard: ShardId,
    ) -> Option<(Arc<ForkEvidence>, ReportedHeads)> {
        let mut shards = self.shards.lock();
        let report = shards.get_mut(&shard)?;
        let heads = std::mem::replace(report.pending_heads.as_mut()?, ReportedHeads::Missing);
        Some((report.evidence.clone()?, heads))
    }

    pub(crate) fn record_decision(&self, evidence: &ForkEvidence, decision: ForkReport) {
        if let Some(report) = self.shards.lock().get_mut(&evidence.heads().larger().shard)
            && report.evidence.as_deref() == Some(evidence)
        {
            report.pending_heads = None;
            report.is_retired = decision == ForkReport::Retired;
        }
    }
}
