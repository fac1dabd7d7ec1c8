//! The state that a client's calls and background tasks share.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Once, OnceLock};
use std::time::Duration;

use freshledger_protocol::{
    CredentialRole, NodeId, ShardId, ShardMask, SignedCredential, SignedManifest,
};
use freshledger_transport::ClientTls;
use freshledger_verifier::{
    Acceptance, ForkEvidence, HeadTracker, SignatureCache, TrustedManifest, VerifiedAnswer,
    VerifyError,
};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::driver::run_driver;
use crate::job::{Class, Job};
use crate::mailbox::Mailbox;
use crate::throttle::Throttle;
use crate::{ClientParts, Error, Statistics};

/// What an idle client may start at once on each cell. Either is about 15 ms of one node's core.
const READ_ALLOWANCE: usize = 4_096;
const WRITE_ALLOWANCE: usize = 512;
/// How often a throttle with waiting calls looks for stalled shards and scans its jobs.
const THROTTLE_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct Shared {
    pub(crate) shard_count: u8,
    pub(crate) window: u64,
    pub(crate) tls: ClientTls,
    pub(crate) credential: SignedCredential,
    pub(crate) seeds: Vec<String>,
    /// The only coordinator to use in its cell.
    pub(crate) fixed_coordinator: Option<NodeId>,
    pub(crate) cells: Vec<CellState>,
    read_throttle: Mutex<PolledThrottle>,
    write_throttle: Mutex<PolledThrottle>,
    pub(crate) trust: Mutex<Trust>,
    /// The version of the tracker's manifest, readable without the lock.
    pub(crate) manifest_version: AtomicU64,
    pub(crate) is_discovering: AtomicBool,
    pub(crate) statistics: Mutex<Statistics>,
    /// `None` if the root key did not sign the credential. Only writers pay for that check.
    role: OnceLock<Option<CredentialRole>>,
    /// `None` once the last clone of the client is dropped.
    tasks: Mutex<Option<JoinSet<()>>>,
}

pub(crate) struct CellState {
    pub(crate) shards: ShardMask,
    pub(crate) inbox: Mailbox<Arc<Job>>,
    pub(crate) signatures: SignatureCache,
    /// The last failure to connect, while the cell has no connection.
    pub(crate) connect_failure: Mutex<Option<String>>,
    driver_start: Once,
}

struct PolledThrottle {
    throttle: Throttle,
    is_poll_scheduled: bool,
}

/// What the client has verified.
pub(crate) struct Trust {
    pub(crate) tracker: HeadTracker,
    /// For each shard, when this process sent the nonce of the newest head.
    pub(crate) certified_at: Vec<Option<Instant>>,
    /// At most one for each shard.
    forks: Vec<Arc<ForkEvidence>>,
}

impl Trust {
    pub(crate) fn find_fork(&self, shard: ShardId) -> Option<Arc<ForkEvidence>> {
        self.forks.iter().find(|evidence| evidence.heads().smaller().shard == shard).cloned()
    }

    /// Passes `answer`, whose request left at `sent_at`, to the tracker unless its shard has forked.
    pub(crate) fn accept_answer(
        &mut self,
        answer: VerifiedAnswer,
        sent_at: Instant,
    ) -> Result<Acceptance, VerifyError> {
        let shard = answer.shard();
        if let Some(evidence) = self.find_fork(shard) {
            return Err(VerifyError::Fork(evidence));
        }
        let acceptance = self.tracker.accept_answer(answer)?;
        if matches!(acceptance, Acceptance::Delivered(_)) {
            let certified_at = &mut self.certified_at[shard.index()];
            *certified_at = Some(sent_at).max(*certified_at);
        }
        Ok(acceptance)
    }
}

impl Shared {
    pub(crate) fn new(parts: ClientParts, fixed_coordinator: Option<NodeId>) -> Self {
        let manifest = parts.heads.manifest();
        let cells = manifest.cells.iter().map(|cell| CellState {
            shards: cell.shards,
            inbox: Mailbox::new(),
            signatures: SignatureCache::default(),
            connect_failure: Mutex::new(None),
            driver_start: Once::new(),
        });
        let trust = Trust {
            tracker: HeadTracker::from_saved(&parts.heads),
            certified_at: vec![None; manifest.shard_count.into()],
            forks: Vec::new(),
        };
        let cell_shards: Vec<_> = manifest.cells.iter().map(|cell| cell.shards).collect();
        let build_throttle = |allowance| {
            let throttle = Throttle::new(allowance, &cell_shards, Instant::now());
            Mutex::new(PolledThrottle { throttle, is_poll_scheduled: false })
        };
        Self {
            shard_count: manifest.shard_count,
            window: manifest.window,
            tls: ClientTls::new(manifest.root_key()),
            credential: parts.credential,
            seeds: parts.seeds,
            fixed_coordinator,
            cells: cells.collect(),
            read_throttle: build_throttle(READ_ALLOWANCE),
            write_throttle: build_throttle(WRITE_ALLOWANCE),
            trust: Mutex::new(trust),
            manifest_version: AtomicU64::new(manifest.version),
            is_discovering: AtomicBool::new(false),
            statistics: Mutex::default(),
            role: OnceLock::new(),
            tasks: Mutex::new(Some(JoinSet::new())),
        }
    }

    /// Runs `task` until it ends or [`Self::abort_tasks`] is called.
    pub(crate) fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        if let Some(tasks) = &mut *self.tasks.lock() {
            while tasks.try_join_next().is_some() {}
            tasks.spawn(task);
        }
    }

    pub(crate) fn abort_tasks(&self) {
        self.tasks.lock().take();
    }

    fn find_cell_index(&self, shard: ShardId) -> usize {
        let index = self.cells.iter().position(|cell| cell.shards.contains(shard));
        index.expect("a valid manifest assigns every shard")
    }

    /// Passes `jobs` to their cells' drivers, each of which starts with its first job. A driver gets
    /// its jobs at once, or it could send the first in a request of their own.
    pub(crate) fn submit_jobs<'a>(
        self: &Arc<Self>,
        jobs: impl Iterator<Item = &'a Arc<Job>> + Clone,
    ) {
        for (cell_index, cell) in self.cells.iter().enumerate() {
            let mut cell_jobs =
                jobs.clone().filter(|job| cell.shards.contains(job.shard)).peekable();
            if cell_jobs.peek().is_none() {
                continue;
            }
            if let Some(waker) = cell.inbox.extend(cell_jobs.cloned()) {
                waker.wake();
            }
            cell.driver_start
                .call_once(|| self.spawn_task(run_driver(Arc::clone(self), cell_index)));
        }
    }

    fn get_throttle(&self, class: Class) -> &Mutex<PolledThrottle> {
        if class == Class::Write { &self.write_throttle } else { &self.read_throttle }
    }

    /// Applies `update` to the throttle of the interactive `class`, and submits the jobs that start.
    pub(crate) fn update_throttle(
        self: &Arc<Self>,
        class: Class,
        update: impl FnOnce(&mut Throttle, Instant),
    ) {
        let now = Instant::now();
        let mut polled = self.get_throttle(class).lock();
        update(&mut polled.throttle, now);
        let started_jobs = polled.throttle.release_jobs(now);
        let needs_poll = polled.throttle.has_waiting_job()
            && !std::mem::replace(&mut polled.is_poll_scheduled, true);
        drop(polled);
        self.submit_jobs(started_jobs.iter());
        if needs_poll {
            self.schedule_throttle_poll(class);
        }
    }

    fn schedule_throttle_poll(self: &Arc<Self>, class: Class) {
        let shared = Arc::clone(self);
        self.spawn_task(async move {
            tokio::time::sleep(THROTTLE_POLL_INTERVAL).await;
            shared.get_throttle(class).lock().is_poll_scheduled = false;
            shared.update_throttle(class, Throttle::scan_jobs);
        });
    }

    pub(crate) fn describe_timeout(&self, shard: ShardId) -> Error {
        Error::Unavailable(match &*self.cells[self.find_cell_index(shard)].connect_failure.lock() {
            Some(failure) => format!("cannot connect to a node of shard {shard}: {failure}"),
            None => format!("no certified answer for shard {shard} before the timeout"),
        })
    }

    /// Makes every later answer for the shard fail, if `error` is a fork.
    pub(crate) fn record_fork(&self, error: &Error) {
        let Error::Fork(evidence) = error else { return };
        let mut trust = self.trust.lock();
        if trust.find_fork(evidence.heads().smaller().shard).is_none() {
            tracing::error!(%evidence, "certified heads conflict");
            trust.forks.push(Arc::clone(evidence));
        }
    }

    pub(crate) fn get_manifest(&self) -> TrustedManifest {
        self.trust.lock().tracker.manifest().clone()
    }

    /// Verifies a manifest from a node, and adopts it if it is newer.
    pub(crate) fn update_manifest(&self, signed: SignedManifest) -> Result<TrustedManifest, Error> {
        let current = self.get_manifest();
        if *current.signed() == signed {
            return Ok(current);
        }
        let manifest = TrustedManifest::open(current.root_key(), signed)
            .map_err(|error| Error::InvalidProof(error.into()))?;
        let assignment = manifest.cells.iter().map(|cell| cell.shards);
        if !assignment.eq(self.cells.iter().map(|cell| cell.shards)) {
            let reason = format!("manifest {} moves shards between cells", manifest.version);
            return Err(Error::Unavailable(reason));
        }
        if self.trust.lock().tracker.update_manifest(manifest.clone()) {
            self.manifest_version.fetch_max(manifest.version, Ordering::Relaxed);
        }
        Ok(manifest)
    }

    /// Checks the credential locally. A node's refusal would leave a write's outcome unknown.
    pub(crate) fn check_role(&self, required: CredentialRole) -> Result<(), Error> {
        let role = self.role.get_or_init(|| {
            let credential = self.credential.verify(self.get_manifest().root_key());
            credential.ok().map(|credential| credential.role)
        });
        Err(Error::Unauthorized(match *role {
            Some(role) if role >= required => return Ok(()),
            Some(role) => format!("its role is {role}; this call needs {required}"),
            None => "the cluster's root key did not sign it".to_owned(),
        }))
    }
}
