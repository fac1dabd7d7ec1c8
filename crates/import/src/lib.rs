//! Loads a table of grants from CSV, `COPY` text or JSON Lines through the certified write path.
//!
//! [`prepare_import`] validates and sorts the whole file. [`PreparedImport::write_rows`] then writes
//! each row, unless the ledger's proven history shows a change that the row would undo. No local
//! state is involved, so neither the machine nor the file's name or other rows matter.
//! Memory is bounded: rows and log changes spill to temporary files under `TMPDIR`.

mod error;
mod history;
mod input;
mod progress;
mod record;
mod shard;
mod spill_queue;
mod validate;

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use freshledger_client::{Client, SavedHeads};
use freshledger_protocol::ShardId;
use tokio::task::{JoinSet, spawn_blocking};

pub use crate::error::ImportError;
pub use crate::input::{
    IdDamage, InputRules, LineReader, TableFormat, decode_copy_text, open_text,
};
pub use crate::progress::{Progress, Summary};
pub use crate::shard::ShardClient;
use crate::shard::ShardImport;
use crate::spill_queue::Run;
pub use crate::validate::ConflictPolicy;
use crate::validate::validate_file;

/// What to import.
#[derive(Debug, Clone)]
pub struct ImportOptions {
    /// The table or JSON Lines file, or `-` for standard input. It is read once, so it may be a pipe.
    pub path: PathBuf,
    /// Which ambiguous columns and ids are accepted.
    pub rules: InputRules,
    /// What to do with rows that give one principal different roles on one document.
    pub conflict_policy: ConflictPolicy,
    /// Heads that the file is known to reflect. Its rows overwrite the changes before them.
    pub since: Option<SavedHeads>,
}

/// A validated file. Nothing has been written to the ledger.
#[derive(Debug)]
pub struct PreparedImport {
    /// Each shard's rows, with the indexes of the existing leaves whose changes are preserved.
    shards: Vec<(Run, Range<u64>)>,
    window: u64,
    progress: Arc<Progress>,
}

/// Validates the file, and proves that the ledger extends `options.since`.
pub async fn prepare_import(
    client: &Client,
    options: &ImportOptions,
    progress: &Arc<Progress>,
) -> Result<PreparedImport, ImportError> {
    let manifest = client.manifest();
    let since = options.since.clone().unwrap_or_else(|| SavedHeads::new(manifest.clone(), []));
    let fetch_heads = async { Ok(client.fetch_heads_since(&since).await?) };
    let (heads, shard_rows) =
        tokio::try_join!(fetch_heads, spawn_validation(client, options, progress))?;
    let get_size = |heads: &SavedHeads, shard| heads.get_head(shard).map_or(0, |head| head.size);
    let leaf_ranges =
        manifest.shards().iter().map(|shard| get_size(&since, shard)..get_size(&heads, shard));
    Ok(PreparedImport {
        shards: shard_rows.into_iter().zip(leaf_ranges).collect(),
        window: manifest.window,
        progress: Arc::clone(progress),
    })
}

async fn spawn_validation(
    client: &Client,
    options: &ImportOptions,
    progress: &Arc<Progress>,
) -> Result<Vec<Run>, ImportError> {
    let options = options.clone();
    let (shard_count, progress) = (client.manifest().shard_count, Arc::clone(progress));
    let task = spawn_blocking(move || validate_file(&options, shard_count, &progress));
    task.await.expect("validation does not panic")
}

impl PreparedImport {
    /// Writes all shards concurrently. A shard that fails does not stop the others.
    pub async fn write_rows(self, client: &impl ShardClient) -> Result<Summary, ImportError> {
        let mut tasks = JoinSet::new();
        for (shard, (rows, leaf_range)) in (0..).map(ShardId).zip(self.shards) {
            let progress = Arc::clone(&self.progress);
            let import = ShardImport::new(client.clone(), shard, self.window, leaf_range, progress);
            tasks.spawn(import.write_rows(rows));
        }
        let mut results = tasks.join_all().await;
        // An outage on one shard must not hide a failed verification on another.
        results.sort_by_key(|result| {
            !result.as_ref().is_err_and(ImportError::is_verification_failure)
        });
        results.into_iter().try_fold(Summary::default(), |total, shard| Ok(total.merge(shard?)))
    }
}
