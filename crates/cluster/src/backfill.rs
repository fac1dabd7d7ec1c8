//! Completes the indexes, and resumes an interrupted attempt.

use std::time::Duration;

use freshledger_client::BackfillPosition;
use freshledger_transport::read_text_file;

use crate::files::{remove_file_durably, write_toml};
use crate::wait::block_on;
use crate::{ClusterDirectory, ClusterError};

/// Holds the position of an unfinished backfill.
const POSITION_FILE: &str = "backfill.toml";
/// Holds the record of a recovery whose cells serve, until a backfill has finished.
pub(crate) const UNINDEXED_RECOVERY_FILE: &str = "recovery.unindexed";

impl ClusterDirectory {
    /// Completes the indexes, or with `is_rebuild` begins them again. After each step, `report_progress`
    /// gets [`Backfill::count_leaves`](freshledger_client::Backfill::count_leaves).
    pub fn backfill_indexes(
        &self,
        is_rebuild: bool,
        timeout: Duration,
        mut report_progress: impl FnMut((u64, u64)) + Send,
    ) -> Result<(), ClusterError> {
        let client = self.create_admin_client(&self.survey_cluster()?.manifest, timeout)?;
        let path = self.path.join(POSITION_FILE);
        // Without a position, the backfill only takes longer.
        let text = read_text_file(&path).ok();
        let position = text.and_then(|text| toml::from_str::<BackfillPosition>(&text).ok());
        block_on(async || {
            let backfill = match is_rebuild {
                true => Some(client.begin_reindex().await?),
                false => client.begin_backfill(position).await?,
            };
            let Some(mut backfill) = backfill else { return Ok(()) };
            loop {
                write_toml(&path, &backfill.position())?;
                report_progress(backfill.count_leaves());
                if !backfill.run_step().await? {
                    return Ok::<_, ClusterError>(());
                }
            }
        })?;
        // A position that remains is ignored by any later backfill.
        _ = std::fs::remove_file(path);
        remove_file_durably(&self.path.join(UNINDEXED_RECOVERY_FILE))
    }
}
