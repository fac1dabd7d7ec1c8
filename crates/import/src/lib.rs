//! Loads grants, memberships, blocks, parents and statuses from CSV, `COPY` text or JSON Lines through the
//! certified write path.
//!
//! [`prepare_import`] validates and sorts the whole file. [`PreparedImport::write_rows`] then writes
//! each row, unless the ledger's proven history shows a change that the row would undo. No local
//! state is involved, so neither the machine nor the file's name or other rows matter.
//! Memory holds only the parents, and a few bytes for each status and parent: rows and log changes spill to temporary files under `TMPDIR`.

mod error;
mod exposure;
mod fence_guard;
mod folders;
mod format;
mod hierarchy;
mod history;
mod input;
mod leaf_ranges;
mod ledger_facts;
mod move_order;
mod move_plan;
mod passes;
mod progress;
mod reads;
mod record;
mod scope;
mod shard;
mod spill_queue;
mod transitions;
mod validate;
mod write_body;

use std::path::PathBuf;
use std::sync::Arc;

use freshledger_client::{Client, Error as ClientError, SavedHeads};
use freshledger_protocol::{ObjectKey, ObjectStatus, Principal, Read};
use tokio::task::spawn_blocking;

pub use crate::error::ImportError;
use crate::input::AmbiguousTitle;
pub use crate::input::{
    ColumnMapping, IdDamage, InputRules, LineReader, TableFormat, decode_copy_text, open_text,
};
use crate::leaf_ranges::{LeafRange, fetch_leaf_ranges};
use crate::passes::Passes;
pub use crate::progress::{Progress, Summary};
use crate::reads::read_all;
use crate::shard::ImportContext;
pub use crate::shard::ShardClient;
pub use crate::validate::ConflictPolicy;
use crate::validate::{ValidatedFile, validate_file};

/// What to import.
#[derive(Debug, Clone)]
pub struct ImportOptions {
    /// The table or JSON Lines file, or `-` for standard input. It is read once, so it may be a pipe.
    pub path: PathBuf,
    /// Which ambiguous columns and ids are accepted.
    pub rules: InputRules,
    /// What to do with rows that give one grant, membership, parent or status different values.
    pub conflict_policy: ConflictPolicy,
    /// Heads that the file is known to reflect. Its rows overwrite the changes before them.
    pub since: Option<SavedHeads>,
}

/// A validated file. Nothing has been written to the ledger.
#[derive(Debug)]
pub struct PreparedImport {
    file: ValidatedFile,
    leaf_ranges: Vec<LeafRange>,
    context: ImportContext,
}

/// Validates the file, and proves that each available shard extends `options.since`.
pub async fn prepare_import(
    client: &Client,
    options: &ImportOptions,
    progress: &Arc<Progress>,
) -> Result<PreparedImport, ImportError> {
    let manifest = client.manifest();
    let since = options.since.clone().unwrap_or_else(|| SavedHeads::new(manifest.clone(), []));
    let (leaf_ranges, file) = tokio::try_join!(
        fetch_leaf_ranges(client, &since),
        spawn_validation(client, options, progress)
    )?;
    require_titles_without_effect(client, &file.ambiguous_titles).await?;
    Ok(PreparedImport {
        file,
        leaf_ranges,
        context: ImportContext {
            window: manifest.window,
            progress: Arc::clone(progress),
            hierarchy: Arc::default(),
            skipped_changes: Arc::default(),
            unapplied_keys: Arc::default(),
            kept_restrictions: Arc::default(),
            restriction_needs_parent: false,
            actor: None,
            is_dry_run: false,
        },
    })
}

/// Fails if one of `titles`, read as a row, would clear a document's parent or untrash it.
async fn require_titles_without_effect(
    client: &Client,
    titles: &[AmbiguousTitle],
) -> Result<(), ImportError> {
    for &AmbiguousTitle { line_number, ref document, clears_parent, untrashes } in titles {
        let read = Read::Header { object: ObjectKey::for_document(document) };
        let headers = read_all(client, &[read]).await.map_err(|error| match error {
            ImportError::Client(cause @ ClientError::Unavailable(_)) => {
                ImportError::UnavailableTitle { line_number, cause }
            }
            error => error,
        })?;
        if headers.iter().any(|header| {
            clears_parent && header.parent().is_some()
                || untrashes && header.status() == ObjectStatus::Trashed
        }) {
            return Err(ImportError::for_row_above_header(line_number));
        }
    }
    Ok(())
}

async fn spawn_validation(
    client: &Client,
    options: &ImportOptions,
    progress: &Arc<Progress>,
) -> Result<ValidatedFile, ImportError> {
    let options = options.clone();
    let (shard_count, progress) = (client.manifest().shard_count, Arc::clone(progress));
    let task = spawn_blocking(move || validate_file(&options, shard_count, &progress));
    task.await.expect("validation does not panic")
}

impl PreparedImport {
    /// Records in each leaf on whose behalf it is written.
    #[must_use]
    pub fn with_actor(mut self, actor: Option<Principal>) -> Self {
        self.context.actor = actor.map(Box::new);
        self
    }

    /// Writes nothing, and returns the summary of [`Self::write_rows`] if the ledger rejected no write.
    pub async fn preview_rows(mut self, client: &Client) -> Result<Summary, ImportError> {
        self.context.is_dry_run = true;
        self.write_rows(client).await
    }

    /// Writes the narrowings, then moves and deletions, and then the widenings. It deletes a folder only
    /// after the moves out of it. A shard that fails stops the others at the end of their current pass.
    pub async fn write_rows(self, client: &impl ShardClient) -> Result<Summary, ImportError> {
        let title_lines = self.file.title_lines.clone();
        let passes = Passes::new(client, self.leaf_ranges, self.context);
        Ok(Summary { title_lines, ..passes.write_file(self.file).await? })
    }
}
