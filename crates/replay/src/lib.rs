//! The audit: replays each shard's log on the nodes' own state machine, and compares the resulting
//! head with a certified one.

mod archive;
mod checkpoint;
mod index_summary;
mod listing_indexes;
mod node_reports;
mod report;
mod reverse_index;
mod shard;
mod window;

use std::fs::{self, File, TryLockError};
use std::io::ErrorKind;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use freshledger_client::{Client, SavedHeads, load_cursor, save_cursor};
use freshledger_protocol::{PublicKey, ShardId};
use freshledger_storage::StorageError;
use freshledger_storage::archive::Archive;
use freshledger_storage::state::PageCache;
use tokio::runtime::Handle;
use tokio::task::JoinSet;

use self::node_reports::NodeReports;
use self::report::ShardError;
pub use self::report::{AuditError, AuditReport, Finding, FindingKind, VerifiedShard};

/// The parameters of [`audit_ledger`].
#[derive(Debug, Clone)]
pub struct AuditOptions {
    /// Holds the recomputed state. An audit continues from what an earlier one left there.
    pub state_directory: PathBuf,
    /// The root of a node's archive. Its segments are checked and replayed; nodes supply the rest.
    pub archive: Option<Archive>,
    /// Whether archived segments that a checkpoint records as verified are not read again.
    pub skips_verified_segments: bool,
    /// The number of shards that are replayed at a time.
    pub thread_count: NonZeroUsize,
    /// Memory for state pages, of all threads together.
    pub cache_bytes: u64,
    /// In a rehearsal of a restore, the root key of the original cluster. It may sign a leaf's command too.
    pub original_root_key: Option<PublicKey>,
}

/// Counters that a running audit updates.
#[derive(Debug, Default)]
pub struct AuditProgress {
    /// The leaves under the certified heads.
    pub total_leaf_count: AtomicU64,
    /// The leaves that this audit has replayed, or found in its checkpoints.
    pub finished_leaf_count: AtomicU64,
}

/// What the shards of one audit share.
struct Context {
    client: Client,
    runtime: Handle,
    options: AuditOptions,
    node_reports: NodeReports,
    cache: Arc<PageCache>,
    progress: Arc<AuditProgress>,
    _lock: File,
}

/// Audits every shard up to a fresh head. It needs a multi-threaded runtime.
///
/// After an error, another call continues from each shard's checkpoint. If the future is dropped,
/// the shards in progress finish in the background.
pub async fn audit_ledger(
    client: &Client,
    options: AuditOptions,
    progress: &Arc<AuditProgress>,
) -> Result<AuditReport, AuditError> {
    let lock = lock_directory(&options.state_directory)?;
    let heads = fetch_target(client, &options.state_directory).await?;
    let total_leaf_count = heads.heads().iter().map(|head| head.size).sum();
    progress.total_leaf_count.store(total_leaf_count, Ordering::Relaxed);
    let node_reports = NodeReports::fetch_reports(client, options.archive.as_ref(), &heads).await?;
    let context = Arc::new(Context {
        node_reports,
        client: client.with_bulk_priority(),
        runtime: Handle::current(),
        cache: PageCache::new(options.cache_bytes),
        options,
        progress: Arc::clone(progress),
        _lock: lock,
    });
    // The largest shard starts first, so that it does not run alone at the end.
    let mut waiting = heads.heads().to_vec();
    waiting.sort_by_key(|head| head.size);
    let (mut tasks, mut report, mut failure) = (JoinSet::new(), AuditReport::default(), None);
    let mut summaries = Vec::new();
    loop {
        while failure.is_none()
            && tasks.len() < context.options.thread_count.get()
            && let Some(head) = waiting.pop()
        {
            let context = Arc::clone(&context);
            tasks.spawn_blocking(move || shard::audit_shard(&context, &head));
        }
        let Some(joined) = tasks.join_next().await else { break };
        match joined.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic())) {
            Ok((shard, summary)) => {
                summaries.push((shard.head, summary));
                report.shards.push(shard);
            }
            Err(ShardError::Finding(finding)) => report.findings.push(finding),
            Err(ShardError::Failure(error)) => {
                failure = failure.filter(|_| !error.is_verification_failure()).or(Some(error));
            }
        }
    }
    // A shard with a finding may be unable to prove its state.
    if failure.is_none() && report.findings.is_empty() {
        let results = [
            listing_indexes::find_unindexed_documents(&context.client, summaries).await,
            reverse_index::find_unindexed_members(&context.client).await,
        ];
        for result in results {
            match result {
                Ok(findings) => report.findings.extend(findings),
                Err(error) => failure = Some(error.into()),
            }
        }
    }
    report.shards.sort_by_key(|shard| shard.head.shard);
    report.findings.sort_by_key(|finding| finding.shard);
    // An outage must not hide a finding, nor a finding the evidence of a fork.
    let failure = failure.filter(|it| report.findings.is_empty() || it.is_verification_failure());
    failure.map_or(Ok(report), Err)
}

fn lock_directory(directory: &Path) -> Result<File, AuditError> {
    let describe_error = |error| StorageError::Io { path: directory.to_owned(), error };
    fs::create_dir_all(directory).map_err(describe_error)?;
    let lock = File::open(directory).map_err(describe_error)?;
    match lock.try_lock() {
        Ok(()) => Ok(lock),
        Err(TryLockError::WouldBlock) => Err(AuditError::Locked(directory.to_owned())),
        Err(TryLockError::Error(error)) => Err(describe_error(error).into()),
    }
}

/// Returns fresh heads that extend every checkpoint in `directory`, and stores them there.
async fn fetch_target(client: &Client, directory: &Path) -> Result<SavedHeads, AuditError> {
    let (path, manifest) = (directory.join("audit-heads.json"), client.manifest());
    let heads = if path.exists() {
        client.fetch_heads_since(&load_cursor(&path, manifest.root_key())?).await?
    } else {
        // Without that file, nothing shows which ledger a checkpoint came from.
        manifest.shards().iter().try_for_each(|shard| remove_checkpoint(directory, shard))?;
        client.fetch_heads().await?
    };
    save_cursor(&path, &heads).map_err(freshledger_client::Error::from)?;
    Ok(heads)
}

fn get_shard_directory(state_directory: &Path, shard: ShardId) -> PathBuf {
    state_directory.join(format!("audit-shard-{:02}", shard.0))
}

fn remove_checkpoint(state_directory: &Path, shard: ShardId) -> Result<(), StorageError> {
    let path = get_shard_directory(state_directory, shard);
    match fs::remove_dir_all(&path) {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(StorageError::Io { path, error }),
        _ => Ok(()),
    }
}
