//! The calls that control the reports of forks.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use freshledger_protocol::InputError;
use freshledger_verifier::{ForkEvidence, VerifyError};

use crate::fork_report_state::ReportedHeads;
use crate::tokio_runtime::report_fork;
use crate::{Client, Error, ForkReport};

impl Client {
    /// Gives `evidence` to all members of its shard's cell, which fence the shard if it is true.
    ///
    /// The client does this by itself for each fork in [`Self::list_background_errors`]. This call
    /// sends both heads, so it also fences a cell that has since returned to the other history.
    pub async fn report_fork(&self, evidence: &ForkEvidence) -> Result<ForkReport, Error> {
        self.validate_evidence(evidence)?;
        report_fork(self.begin_call().state, evidence, ReportedHeads::Both, self.timeout()).await
    }

    /// Treats `evidence` like a fork that this client has detected: its calls for that shard fail
    /// from now on, and it reports the fork.
    pub fn record_fork(&self, evidence: Arc<ForkEvidence>) -> Result<(), Error> {
        self.validate_evidence(&evidence)?;
        let (state, error) = (self.begin_call().state, VerifyError::Fork(Arc::clone(&evidence)));
        _ = state.trust.lock().tracker.record_fork::<()>(Err(error));
        state.schedule_fork_report(&evidence, ReportedHeads::Both);
        Ok(())
    }

    fn validate_evidence(&self, evidence: &ForkEvidence) -> Result<(), Error> {
        if *evidence.heads().larger().manifest().root_key() != self.begin_call().state.root_key {
            return Err(InputError::new("evidence", "it belongs to another cluster").into());
        }
        Ok(())
    }

    /// Keeps this client and its clones from reporting forks, so that an operator can examine a
    /// rolled-back cell without fencing it. Other clients then stay exposed to the rollback, which
    /// is why reports are the default (`journal/fencing.md`).
    pub fn disable_fork_reports(&self) {
        self.begin_call().state.fork_reports.is_disabled.store(true, Ordering::Relaxed);
    }
}
