//! Ends the interval in which the writes that a restore or a recovery has [lost](crate::losses) are not
//! yet repeated. If clients withhold inherited deletions meanwhile, a new manifest ends that.

use std::time::Duration;

use freshledger_protocol::{InputError, Manifest};

use crate::directory::NODES_DIRECTORY;
use crate::revocations::repeat_revocations;
use crate::survey::Survey;
use crate::wait::block_on;
use crate::{ClusterDirectory, ClusterError};

impl ClusterDirectory {
    /// Returns `false` if no restore or recovery was unconfirmed. Repeating the call resumes it.
    ///
    /// **The caller asserts that it has repeated every narrowing and move that they have lost.**
    pub fn confirm_recovery(&self, timeout: Duration) -> Result<bool, ClusterError> {
        if self.resume_recovery()?.is_some() {
            let reason = "a recovery is unfinished; resume it with --cell and --yes first";
            return Err(InputError::new("cluster state", reason).into());
        }
        let _lock = self.lock_subdirectory(NODES_DIRECTORY)?;
        let survey = self.resume_held_manifest()?;
        let is_stated = survey.manifest.has_unconfirmed_recovery;
        let is_unconfirmed = is_stated || self.load_losses()?.has_unconfirmed_loss();
        if is_stated {
            self.publish_confirmation(&survey, timeout)?;
        }
        // Another directory or an earlier release may have started a generation without a record.
        if survey.manifest.cells.iter().any(|cell| !cell.replacements.is_empty()) {
            let client = self.create_admin_client(&self.load_manifest()?, timeout)?;
            let credentials = self.list_revocations()?;
            let heads = block_on(async || {
                // A cell that was silent during the recovery may share its rollback.
                repeat_revocations(&client, survey.manifest.shards(), credentials).await?;
                client.fetch_heads().await
            })?;
            self.update_losses(|it| it.confirm_losses(heads.heads().iter().map(|head| **head)))?;
        }
        Ok(is_unconfirmed)
    }

    fn publish_confirmation(&self, survey: &Survey, timeout: Duration) -> Result<(), ClusterError> {
        let current = &survey.manifest;
        current.check_move_complete()?;
        // Otherwise the other cells would stay held, and could not heal.
        if let Some(cell) = (0..current.cells.len()).find(|index| !survey.has_quorum(*index)) {
            return Err(ClusterError::Unavailable { reason: format!("cell {cell} has no quorum") });
        }
        let next = Manifest { has_unconfirmed_recovery: false, ..Manifest::clone(current) };
        let next = self.sign_next_manifest(current, next, timeout, || Ok(()))?;
        self.commit_next_manifest(&next, timeout)
    }
}
