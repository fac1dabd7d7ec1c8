//! Replaces the read of an account whose shard is stalled by that of its mark beside the document.

use freshledger_protocol::Read;

use super::CheckCall;
use super::running_check::{CheckState, ReadTag, RunningCheck};
use crate::call::CallContext;

impl CheckCall<'_> {
    /// Repeats each first step that lacks only a read of its account on another shard, with the
    /// filter of the document's shard instead. That may have become complete since the last read.
    pub(super) fn avoid_stalled_accounts(&mut self) {
        let context = self.reads.call.context;
        for check_index in 0..self.checks.len() {
            let CheckState::Running(RunningCheck { step_index: 0, results, check, .. }) =
                &self.checks[check_index]
            else {
                continue;
            };
            if let Some(is_complete) =
                results.iter().flatten().find_map(|it| it.is_filter_complete())
            {
                context.state.record_filter_state(is_complete);
            }
            if matches!(results[..], [Some(_), None, ..])
                && context.may_avoid_read(&check.reads()[1])
            {
                self.repeat_with_document_filter(check_index);
            }
        }
    }

    /// Does the same if `tag` is that of such a read, which has failed. Returns whether it was.
    pub(super) fn avoid_failed_account(&mut self, tag: ReadTag) -> bool {
        let context = self.reads.call.context;
        if let CheckState::Running(running) = &self.checks[tag.check_index]
            && (tag.step_index, tag.read_index) == (0, 1)
            // Without a read of the account, that index is a hinted read's.
            && let [document, account @ (Read::Header { .. } | Read::Mark { .. }), ..] =
                running.check.reads()
            && context.compute_shard(document) != context.compute_shard(account)
            && context.runtime.get_time() < context.deadline
        {
            self.repeat_with_document_filter(tag.check_index);
            return true;
        }
        false
    }

    fn repeat_with_document_filter(&mut self, check_index: usize) {
        let running = self.checks[check_index].unwrap_running();
        running.check.use_only_document_filter();
        // The results of the abandoned step then belong to an earlier one.
        running.step_index += 1;
        self.waiting_indexes.push_back(check_index);
    }
}

impl CallContext<'_> {
    /// Returns whether a filter should replace a stalled `read` of an account. An incomplete one
    /// leads to that read again, which would only delay a slow cell's answer.
    pub(super) fn may_avoid_read(self, read: &Read) -> bool {
        self.state.is_filter_complete() != Some(false)
            || self.state.is_unreachable(self.compute_shard(read))
    }
}
