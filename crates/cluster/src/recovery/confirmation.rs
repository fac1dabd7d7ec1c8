//! Ends the interval in which clients withhold inherited deletions, by a manifest that no longer states
//! an unconfirmed recovery.

use std::time::Duration;

use freshledger_protocol::{InputError, Manifest};

use crate::directory::NODES_DIRECTORY;
use crate::{ClusterDirectory, ClusterError};

impl ClusterDirectory {
    /// Returns `false` if no recovery was unconfirmed. Repeating the call resumes it.
    ///
    /// **The caller asserts that it has repeated every move that the recoveries have lost.**
    pub fn confirm_recovery(&self, timeout: Duration) -> Result<bool, ClusterError> {
        if self.resume_recovery()?.is_some() {
            let reason = "a recovery is unfinished; resume it with --cell and --yes first";
            return Err(InputError::new("cluster state", reason).into());
        }
        let _lock = self.lock_subdirectory(NODES_DIRECTORY)?;
        let survey = self.resume_held_manifest()?;
        let current = &survey.manifest;
        if !current.has_unconfirmed_recovery {
            return Ok(false);
        }
        current.check_move_complete()?;
        // Otherwise the other cells would stay held, and could not heal.
        if let Some(cell) = (0..current.cells.len()).find(|index| !survey.has_quorum(*index)) {
            return Err(ClusterError::Unavailable { reason: format!("cell {cell} has no quorum") });
        }
        let next = Manifest { has_unconfirmed_recovery: false, ..Manifest::clone(current) };
        let next = self.sign_next_manifest(current, next, timeout, || Ok(()))?;
        self.commit_next_manifest(&next, timeout).map(|()| true)
    }
}
