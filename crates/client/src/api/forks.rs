//! The calls that control the reports of forks.

use std::sync::atomic::Ordering;

use freshledger_protocol::InputError;
use freshledger_verifier::ForkEvidence;

use crate::tokio_runtime::report_fork;
use crate::{Client, Error, ForkReport};

impl Client {
    /// Gives `evidence` to all members of its shard's cell, which fence the shard if it is true.
    ///
    /// The client does this by itself for each fork in [`Self::list_background_errors`].
    pub async fn report_fork(&self, evidence: &ForkEvidence) -> Result<ForkReport, Error> {
        let state = self.begin_call().state;
        if *evidence.heads().larger().manifest().root_key() != state.root_key {
            return Err(InputError::new("evidence", "it belongs to another cluster").into());
        }
        report_fork(state, evidence, self.timeout()).await
    }

    /// Keeps this client and its clones from reporting forks, so that an operator can examine a
    /// rolled-back cell without fencing it. Other clients then stay exposed to the rollback, which
    /// is why reports are the default (`journal/fencing.md`).
    pub fn disable_fork_reports(&self) {
        self.begin_call().state.fork_reports.is_disabled.store(true, Ordering::Relaxed);
    }
}
