//! The head file, which several processes may share, and the manifest file.
//!
//! A [`HeadMerge`] decides what a process writes. The process fetches its proofs without a lock. It
//! then locks the file and reads it again, and replaces it only if that needs no further proof. It
//! takes no lock if the file already holds its heads or larger ones.

use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use freshledger_compact::Frontiers;
use freshledger_protocol::{PublicKey, SignedManifest};
use freshledger_transport::{FileError, TextFile, resolve_regular_file};
use freshledger_verifier::{SavedHeads, TrustedManifest};
use parking_lot::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::backoff::Backoff;
use crate::call::CallContext;
use crate::head_merge::HeadMerge;
use crate::runtime::Runtime;
use crate::state::ClientState;
use crate::{ClientConfig, Error, Unavailable, save_cursor, save_frontiers, save_route_hints};
use freshledger_wire::schedule::Class;

const FLUSH_INTERVAL: Backoff = Backoff::from_millis(1_000, 1_000);
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);
/// Each attempt reads the file, which a thousand processes must not do at the shortest delay.
const LOCK_BACKOFF: Backoff = Backoff::from_millis(2, 200);
/// A busy lock, a slow disk or a short outage delays a flush. After this long it is a failure.
const FLUSH_DELAY_MAX: Duration = Duration::from_secs(10);

pub(crate) struct HeadStore {
    root_key: PublicKey,
    head_file: PathBuf,
    manifest_file: PathBuf,
    flushed: tokio::sync::Mutex<Flushed>,
    /// `None` if the last flush succeeded.
    pending_flush: Mutex<Option<PendingFlush>>,
    /// The sum of the sizes in the head file when a flush last read it.
    stored_size_sum: AtomicU64,
}

struct Flushed {
    /// This client's heads when it last read or wrote the file. Its present heads extend them.
    heads: SavedHeads,
    /// Prefixes and extensions of `heads`, which the file held then.
    linked: SavedHeads,
    /// Whether a head that the file held then still lacks its proof.
    has_unlinked_head: bool,
    /// The newest manifest that this client has read from the manifest file, or tried to write to it.
    file_manifest: TrustedManifest,
}

/// The attempts to write the files since the last success.
struct PendingFlush {
    started_at: Instant,
    last_error: Option<Error>,
    /// Whether success has to prove that the files are writable.
    must_write: bool,
}

impl Default for PendingFlush {
    fn default() -> Self {
        Self { started_at: Instant::now(), last_error: None, must_write: false }
    }
}

impl HeadStore {
    /// Returns the store, and its heads with the newer of the two files' manifests.
    pub(crate) fn open(config: &ClientConfig) -> Result<(Self, SavedHeads), FileError> {
        let ClientConfig { root_key, head_file, manifest_file, .. } = config.clone();
        let manifest = read_manifest(&manifest_file, &root_key)?;
        let file_manifest = manifest.clone();
        let heads = match read_heads(&head_file, &root_key)? {
            Some(stored) if stored.manifest().conflicts_with(&manifest) => {
                return Err(describe_manifest_conflict(&head_file));
            }
            Some(stored) => stored.with_newer_manifest(&manifest),
            None => SavedHeads::new(manifest, []),
        };
        let (linked, has_unlinked_head) = (heads.clone(), false);
        let flushed =
            Flushed { heads: heads.clone(), linked, has_unlinked_head, file_manifest }.into();
        let (pending_flush, stored_size_sum) = (None.into(), sum_sizes(&heads).into());
        Ok((
            Self { root_key, head_file, manifest_file, flushed, pending_flush, stored_size_sum },
            heads,
        ))
    }

    /// Makes every flush write the files, even without a new head, until one succeeds.
    pub(crate) fn require_write(&self) {
        self.pending_flush.lock().get_or_insert_default().must_write = true;
    }

    /// Returns a number that changes when a flush sees that any process has written the head file.
    pub(crate) fn get_progress(&self) -> u64 {
        self.stored_size_sum.load(Ordering::Relaxed)
    }

    /// Returns why the files are not being written, unless a flush is only briefly delayed.
    pub(crate) fn get_failure(&self) -> Option<Error> {
        let pending = self.pending_flush.lock();
        let PendingFlush { started_at, last_error, .. } = pending.as_ref()?;
        match last_error {
            None | Some(Error::Unavailable(_)) if started_at.elapsed() < FLUSH_DELAY_MAX => None,
            None => Some(Unavailable::SlowHeadFile(self.head_file.clone(), FLUSH_DELAY_MAX).into()),
            Some(error) => Some(error.clone()),
        }
    }

    pub(crate) async fn flush_periodically(
        self: Arc<Self>,
        state: Arc<ClientState>,
        runtime: Arc<dyn Runtime>,
    ) {
        loop {
            let delay = FLUSH_INTERVAL.compute_delay(0, &mut rand::rng());
            sleep(delay).await;
            let deadline = runtime.get_time() + FLUSH_TIMEOUT;
            let context = CallContext {
                state: &state,
                runtime: &*runtime,
                deadline,
                class: Class::Read,
                is_direct: state.routes.is_direct(),
                has_started: true,
                announced_cost: 0,
                trace: None,
            };
            if let Err(error) = self.flush(context, true).await {
                tracing::warn!(%error, "cannot store the trusted heads");
            }
        }
    }

    /// Stores every head whose link to the file's head is proven, and fails if one is not. With
    /// `is_periodic`, it does nothing unless there is a new head or an earlier flush has failed.
    pub(crate) async fn flush(
        self: &Arc<Self>,
        context: CallContext<'_>,
        is_periodic: bool,
    ) -> Result<(), Error> {
        let flushed = timeout_at(context.deadline.into(), self.flushed.lock()).await;
        let mut flushed = flushed.map_err(|_| self.describe_lock_timeout())?;
        let current = context.state.trust.lock().tracker.to_saved();
        let is_new_manifest = !flushed.file_manifest.includes(current.manifest());
        let is_flushed = !is_new_manifest
            && !flushed.has_unlinked_head
            && list_sizes(&current).eq(list_sizes(&flushed.heads))
            && self.pending_flush.lock().is_none();
        if is_flushed && (is_periodic || current.heads().is_empty()) {
            return Ok(());
        }
        let must_write =
            self.pending_flush.lock().get_or_insert_default().must_write || is_new_manifest;
        let mut merge = HeadMerge::new(context, &current, &flushed.heads, &flushed.linked);
        let result = match self.merge_into_files(&mut merge, &flushed, must_write).await {
            Ok(merged) => Ok(merge.link_larger_heads(&merged).await),
            Err(error) => Err(error),
        };
        let mut pending = self.pending_flush.lock();
        let error = match result {
            Ok((linked, link_error)) => {
                let (file_manifest, has_unlinked_head) =
                    (current.manifest().clone(), link_error.is_some());
                *flushed = Flushed { heads: current, linked, has_unlinked_head, file_manifest };
                match link_error {
                    // An outage of some shards is no failure of the file.
                    None | Some(Error::Unavailable(_)) => {
                        *pending = None;
                        return link_error.map_or(Ok(()), Err);
                    }
                    Some(error) => error,
                }
            }
            Err(error) => error,
        };
        if let Some(pending) = &mut *pending {
            pending.must_write |= !matches!(error, Error::Unavailable(_));
            pending.last_error = Some(error.clone());
        }
        Err(error)
    }

    /// Returns the heads that the file holds afterward.
    async fn merge_into_files(
        self: &Arc<Self>,
        merge: &mut HeadMerge<'_>,
        flushed: &Flushed,
        must_write: bool,
    ) -> Result<SavedHeads, Error> {
        let (context, current) = (merge.context, merge.own);
        let (deadline, frontiers) =
            (Instant::from(context.deadline), context.state.dictionary.clone_frontiers());
        let (mut lock, mut attempt_count) = (None, 0);
        loop {
            let stored =
                self.run_blocking(|store| read_heads(&store.head_file, &store.root_key)).await?;
            let mut merged = current.clone();
            if let Some(stored) = stored {
                self.stored_size_sum.store(sum_sizes(&stored), Ordering::Relaxed);
                if !current.manifest().includes(stored.manifest()) {
                    // Another process has learned of a retired node, which must get no credential.
                    drop(context.state.update_manifest(stored.manifest().signed().clone()));
                }
                if stored.manifest().conflicts_with(current.manifest())
                    && !context.state.trust.lock().abandoned_manifests.contains(stored.manifest())
                {
                    return Err(describe_manifest_conflict(&self.head_file).into());
                }
                // Other processes may keep replacing the file between a proof and the lock.
                if lock.take_if(|_| merge.needs_proof_to_replace(&stored)).is_some()
                    && Instant::now() >= deadline
                {
                    return Err(self.describe_lock_timeout());
                }
                merged = merge.replace_smaller_heads(&stored).await;
                if !must_write
                    && stored.manifest().includes(merged.manifest())
                    && list_sizes(&stored).eq(list_sizes(&merged))
                {
                    drop(lock);
                    if stored != flushed.linked {
                        self.run_blocking(Self::sync_directory).await?;
                    }
                    return Ok(merged);
                }
            }
            if let Some(lock) = lock {
                let is_new_manifest = !flushed.file_manifest.includes(current.manifest());
                // The lock moves into the task, which outlives this future if the caller cancels it.
                let hints = context.state.routes.find_hints();
                let write_files = move |store: &Self| {
                    if let Some(Err(error)) =
                        hints.map(|it| save_route_hints(&store.head_file, &it))
                    {
                        tracing::debug!(%error, "cannot replace the route file");
                    }
                    store.write_files(&merged, &frontiers, is_new_manifest, lock).map(|()| merged)
                };
                return Ok(self.run_blocking(write_files).await?);
            }
            lock = self.run_blocking(Self::try_lock).await?;
            if lock.is_none() {
                if Instant::now() >= deadline {
                    return Err(self.describe_lock_timeout());
                }
                let delay = LOCK_BACKOFF.compute_delay(attempt_count, &mut rand::rng());
                sleep_until(deadline.min(Instant::now() + delay)).await;
                attempt_count += 1;
            }
        }
    }

    /// Locks a file beside the head file, which itself is replaced and so cannot hold the lock.
    /// It follows symbolic links, so that all names of one head file have one lock.
    fn try_lock(&self) -> Result<Option<File>, FileError> {
        let head_file = resolve_regular_file(&self.head_file)
            .map_err(|error| FileError::new(&self.head_file, error))?;
        let path = head_file.with_added_extension("lock");
        let file = File::create(&path).map_err(|error| FileError::new(&path, error))?;
        match file.try_lock() {
            Ok(()) => Ok(Some(file)),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(FileError::new(&path, error)),
        }
    }

    /// Makes another process's head file durable. That process synced its contents before the rename.
    fn sync_directory(&self) -> Result<(), FileError> {
        let sync_parent = |path: PathBuf| File::open(path.parent().unwrap_or(&path))?.sync_all();
        let result = self.head_file.canonicalize().and_then(sync_parent);
        result.map_err(|error| FileError::new(&self.head_file, error))
    }

    fn describe_lock_timeout(&self) -> Error {
        Unavailable::LockedHeadFile(self.head_file.clone()).into()
    }

    fn write_files(
        &self,
        heads: &SavedHeads,
        frontiers: &Frontiers,
        is_new_manifest: bool,
        _lock: File,
    ) -> Result<(), FileError> {
        save_cursor(&self.head_file, heads)?;
        if !frontiers.is_empty()
            && let Err(error) =
                save_frontiers(&self.head_file, frontiers.iter().map(|(shard, it)| (*shard, &**it)))
        {
            tracing::debug!(%error, "cannot replace the frontier file");
        }
        if is_new_manifest
            && let Ok(stored) = read_manifest(&self.manifest_file, &self.root_key)
            && let merged =
                SavedHeads::new(stored.clone(), []).with_newer_manifest(heads.manifest())
            && *merged.manifest() != stored
            && let Err(error) = merged.manifest().signed().save(&self.manifest_file)
        {
            // The head file holds the manifest too, so a read-only configuration loses nothing.
            tracing::warn!(%error, "cannot replace the manifest file");
        }
        Ok(())
    }

    async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        function: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let store = Arc::clone(self);
        match spawn_blocking(move || function(&store)).await {
            Ok(result) => result,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is shutting down, and drops this future next.
            Err(_) => std::future::pending().await,
        }
    }
}

fn describe_manifest_conflict(head_file: &Path) -> FileError {
    let reason = "its manifest and this client's have different histories of members; \
                  rename the file only after a restore from a backup or an abandoned replacement";
    FileError::new(head_file, reason)
}

fn list_sizes(heads: &SavedHeads) -> impl Iterator<Item = u64> {
    heads.heads().iter().map(|head| head.size)
}

fn sum_sizes(heads: &SavedHeads) -> u64 {
    list_sizes(heads).fold(0, u64::wrapping_add)
}

fn read_manifest(path: &Path, root_key: &PublicKey) -> Result<TrustedManifest, FileError> {
    TrustedManifest::open(root_key, SignedManifest::load(path)?)
        .map_err(|error| FileError::new(path, error))
}

/// Returns `None` only for a missing file. To reset a corrupt one would permit a rollback.
fn read_heads(path: &Path, root_key: &PublicKey) -> Result<Option<SavedHeads>, FileError> {
    let text = match std::fs::read_to_string(path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(None),
        result => result.map_err(|error| FileError::new(path, error))?,
    };
    let heads = SavedHeads::from_trusted_json(&text, root_key);
    heads.map(Some).map_err(|error| FileError::new(path, error))
}
