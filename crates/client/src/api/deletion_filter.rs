//! Withholds inherited deletions while a recovery is unconfirmed.
//!
//! A recovered shard may lack the move of a document out of a folder that another shard has deleted
//! since, and an application purges what is reported as deleted. Only a manifest that states the recovery,
//! or follows its confirmation, has the keys that certify that shard. So no node can hide this condition.

use freshledger_verifier::{CheckResult, Decision, DenialReason};

use crate::state::ClientState;

/// Decides for the results of one call.
#[derive(Clone, Copy)]
pub(super) struct DeletionFilter<'a> {
    state: &'a ClientState,
    /// A read of this call may precede the repetition of a move, although the confirmation precedes its end.
    was_unconfirmed: bool,
}

impl<'a> DeletionFilter<'a> {
    /// Must precede the call's first read.
    pub(super) fn new(state: &'a ClientState) -> Self {
        Self { state, was_unconfirmed: state.has_unconfirmed_recovery() }
    }

    /// Returns whether the reads so far may have followed a link that a lost move had removed.
    pub(super) fn is_active(self) -> bool {
        self.was_unconfirmed || self.state.has_unconfirmed_recovery()
    }

    /// Returns whether `result` reports a deletion that its document may never have inherited.
    pub(super) fn is_unconfirmed(self, result: &CheckResult) -> bool {
        result.decision == Decision::Deleted && result.ancestor.is_some() && self.is_active()
    }

    /// Turns such a deletion into a denial.
    pub(super) fn filter_result(self, mut result: CheckResult) -> CheckResult {
        if self.is_unconfirmed(&result) {
            (result.decision, result.ancestor) = (Decision::Denied, None);
            result.reason = Some(DenialReason::UnconfirmedDeletion);
        }
        result
    }
}
