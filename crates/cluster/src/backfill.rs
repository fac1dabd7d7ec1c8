//! Completes the index of reverse records, and resumes an interrupted attempt.

use freshledger_client::{BackfillPosition, Client};
use freshledger_transport::read_text_file;

use crate::files::write_toml;
use crate::wait::block_on;
use crate::{ClusterDirectory, ClusterError};

/// Holds the position of an unfinished backfill.
const POSITION_FILE: &str = "backfill.toml";

impl ClusterDirectory {
    /// Does nothing if every shard's index is complete. `client` needs an admin's credential.
    pub(crate) fn complete_index(&self, client: &Client) -> Result<(), ClusterError> {
        let path = self.path.join(POSITION_FILE);
        // Without a position, the backfill only takes longer.
        let text = read_text_file(&path).ok();
        let position = text.and_then(|text| toml::from_str::<BackfillPosition>(&text).ok());
        block_on(async || {
            if let Some(mut backfill) = client.begin_backfill(position).await? {
                while backfill.run_step().await? {
                    write_toml(&path, &backfill.position())?;
                }
            }
            Ok::<_, ClusterError>(())
        })?;
        // A position that remains is ignored by any later backfill.
        _ = std::fs::remove_file(path);
        Ok(())
    }
}
