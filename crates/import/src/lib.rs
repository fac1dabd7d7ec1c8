//! Loads a table of grants from CSV or JSON Lines through the certified write path.
//!
//! [`prepare_import`] validates and sorts the whole file, and records where each shard's log stood
//! when the import first began. [`PreparedImport::write_rows`] then writes each row, unless someone
//! else has granted or revoked the same principal on the same document since that start.
//! Memory is bounded: rows and log changes spill to temporary files under `TMPDIR`.

mod error;
mod input;
mod progress;
mod record;
mod shard;
mod spill_queue;
mod start;
mod validate;

use std::path::PathBuf;
use std::sync::Arc;

use freshledger_client::{Client, SavedHeads};
use freshledger_protocol::ShardId;
use tokio::task::{JoinSet, spawn_blocking};

pub use crate::error::ImportError;
pub use crate::input::{LineReader, decode_text};
pub use crate::progress::{Progress, Summary};
pub use crate::shard::ShardClient;
use crate::shard::ShardImport;
use crate::spill_queue::Run;
use crate::start::Start;
pub use crate::start::StartStore;
pub use crate::validate::ConflictPolicy;
use crate::validate::{ValidatedFile, validate_file};

/// What to import.
#[derive(Debug, Clone)]
pub struct ImportOptions {
    /// The CSV or JSON Lines file. It is read once, so it may be a pipe.
    pub path: PathBuf,
    /// What to do with rows that give one principal different roles on one document.
    pub conflict_policy: ConflictPolicy,
    /// Heads from before the file was exported. Changes after them are preserved too.
    pub since: Option<SavedHeads>,
}

/// A validated file whose start is durably recorded. Nothing has been written to the ledger.
#[derive(Debug)]
pub struct PreparedImport {
    shard_rows: Vec<Run>,
    start: Start,
    progress: Arc<Progress>,
}

/// Validates the file, and records the import's start in `store` unless it has an earlier one.
pub async fn prepare_import(
    client: &Client,
    store: &StartStore,
    options: &ImportOptions,
    progress: &Arc<Progress>,
) -> Result<PreparedImport, ImportError> {
    // Validation can take minutes or be interrupted, and a revocation during it counts.
    let record_path = async {
        let heads = match &options.since {
            Some(cursor) => client.fetch_heads_since(cursor).await.map(|_| cursor.clone())?,
            None => client.fetch_heads().await?,
        };
        store.record_path(&options.path, heads)
    };
    let (heads, file) = tokio::try_join!(record_path, spawn_validation(client, options, progress))?;
    let start = store.record_content(&options.path, &file.digest, heads)?;
    client.fetch_heads_since(&start.heads).await?;
    Ok(PreparedImport { shard_rows: file.shard_rows, start, progress: Arc::clone(progress) })
}

/// Removes the file's start from `store`, so that its next import overwrites every later change.
pub async fn forget_import(
    client: &Client,
    store: &StartStore,
    options: &ImportOptions,
    progress: &Arc<Progress>,
) -> Result<(), ImportError> {
    let file = spawn_validation(client, options, progress).await?;
    store.remove_records(&options.path, &file.digest)
}

async fn spawn_validation(
    client: &Client,
    options: &ImportOptions,
    progress: &Arc<Progress>,
) -> Result<ValidatedFile, ImportError> {
    let (path, policy) = (options.path.clone(), options.conflict_policy);
    let (shard_count, progress) = (client.manifest().shard_count, Arc::clone(progress));
    let task = spawn_blocking(move || validate_file(&path, shard_count, policy, &progress));
    task.await.expect("validation does not panic")
}

impl PreparedImport {
    /// Writes all shards concurrently. A shard that fails does not stop the others.
    pub async fn write_rows(self, client: &impl ShardClient) -> Result<Summary, ImportError> {
        let mut tasks = JoinSet::new();
        for (shard, rows) in (0..).map(ShardId).zip(self.shard_rows) {
            let progress = Arc::clone(&self.progress);
            tasks.spawn(
                ShardImport::new(client.clone(), shard, &self.start, progress).write_rows(rows),
            );
        }
        let mut results = tasks.join_all().await;
        // An outage on one shard must not hide a failed verification on another.
        results.sort_by_key(|result| {
            !result.as_ref().is_err_and(ImportError::is_verification_failure)
        });
        results.into_iter().try_fold(Summary::default(), |total, shard| Ok(total.merge(shard?)))
    }
}
