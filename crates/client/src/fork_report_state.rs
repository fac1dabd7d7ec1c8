//! Which evidence of forks a client has reported, and what the cells decided.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;

use freshledger_protocol::ShardId;
use freshledger_verifier::ForkEvidence;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// The result of [`crate::Client::report_fork`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ForkReport {
    /// Enough members have durably fenced the shard that the others follow. It is their unproven claim.
    Fenced,
    /// The cell's log contains every certified head of the evidence.
    Consistent,
    /// The cell refuses a head of the evidence, because its signers are retired, as after a restore.
    Retired,
    /// [`crate::Client::disable_fork_reports`] was called.
    Disabled,
}

#[derive(Default)]
pub(crate) struct ForkReports {
    pub(crate) new_fork: Notify,
    pub(crate) is_disabled: AtomicBool,
    /// For each shard, the last evidence on which its cell has decided, and the decision.
    pub(crate) decided: Mutex<BTreeMap<ShardId, (ForkEvidence, ForkReport)>>,
}

impl ForkReports {
    /// Notes that a certified head of `shard` has just conflicted with a trusted one. If the shard
    /// was fenced, a second restore may have erased the fence, so the evidence is reported again.
    pub(crate) fn schedule_report(&self, shard: ShardId) {
        self.decided
            .lock()
            .retain(|key, (_, report)| *key != shard || *report != ForkReport::Fenced);
        self.new_fork.notify_one();
    }

    pub(crate) fn is_decided(&self, evidence: &ForkEvidence) -> bool {
        let shard = evidence.heads().larger().shard;
        self.decided.lock().get(&shard).is_some_and(|(decided, _)| decided == evidence)
    }
}
