//! Whether every shard has been certified since the start, none has forked, the heads are stored, and
//! the nodes accept the credential.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshledger_client::{CheckResult, Client, Error, ForkEvidence};
use freshledger_protocol::ShardId;
use futures_util::future::join_all;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use crate::error::{ApiError, ErrorKind};
use crate::restore::Restore;

/// An unavailable shard fails only at the client's timeout, but a refused credential fails at once.
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// Without a poll, the first heads are left to a call that arrives within this time after the start.
const FIRST_CALL_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a poll waits. It is well below the 1 s after which common probes give up.
const POLL_TIMEOUT: Duration = Duration::from_millis(250);
/// An answer of at most this age shows that the credential is accepted, so a busy agent sends no probe.
const ANSWER_AGE_MAX: Duration = Duration::from_secs(1);

/// Receives the evidence of each shard's first fork or rollback, to store it.
pub type ForkHandler = Box<dyn Fn(&ForkEvidence) + Send + Sync>;

pub(crate) struct Readiness {
    /// The error of the last attempt for each uncertified shard.
    shard_errors: Mutex<BTreeMap<ShardId, String>>,
    forked_shards: Mutex<BTreeSet<ShardId>>,
    fork_handler: ForkHandler,
    polled: Notify,
    progress: watch::Sender<Progress>,
}

/// Each change ends the wait of the polls in progress.
#[derive(Default, Clone)]
struct Progress {
    has_stored_heads: bool,
    /// Why the nodes refused the credential, until they accept it.
    credential_error: Option<String>,
}

#[derive(Serialize)]
pub(crate) struct ReadinessReport {
    pub(crate) ready: bool,
    pub(crate) uncertified_shards: Vec<ShardId>,
    pub(crate) forked_shards: BTreeSet<ShardId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    message: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) clock_offset_ms: Option<i64>,
}

impl Readiness {
    pub(crate) fn new(fork_handler: ForkHandler) -> Self {
        Self {
            shard_errors: Mutex::default(),
            forked_shards: Mutex::default(),
            fork_handler,
            polled: Notify::new(),
            progress: watch::Sender::default(),
        }
    }

    /// Does the work that readiness needs, and never returns.
    pub(crate) async fn maintain_readiness(&self, client: &Client, restore: &Restore) {
        self.certify_shards(client, restore).await;
        // The shards take turns, so that an unreachable cell does not hide a revocation.
        for shard in (0..client.manifest().shard_count).map(ShardId).cycle() {
            self.polled.notified().await;
            if self.needs_update(client) {
                let result = client.fetch_head(shard).await;
                self.progress.send_modify(|progress| match result {
                    Ok(_) => progress.credential_error = None,
                    Err(error @ Error::Unauthorized(_)) => {
                        progress.credential_error = Some(error.to_string());
                    }
                    Err(_) => {}
                });
                sleep(RETRY_DELAY).await;
            }
        }
    }

    fn needs_update(&self, client: &Client) -> bool {
        let Progress { has_stored_heads, credential_error } = self.progress.borrow().clone();
        let is_recent = |shard| client.get_head_age(shard).is_some_and(|age| age < ANSWER_AGE_MAX);
        !has_stored_heads
            || credential_error.is_some()
            || !client.manifest().shards().iter().any(is_recent)
    }

    /// Returns once every shard has had a fresh head that extends the stored one, and is stored.
    async fn certify_shards(&self, client: &Client, restore: &Restore) {
        _ = timeout(FIRST_CALL_TIMEOUT, self.polled.notified()).await;
        restore.wait_for_head_fetches().await;
        let shards = client.manifest().shards();
        join_all(shards.iter().map(|shard| self.certify_shard(client, shard))).await;
        tracing::info!("every shard is certified");
        // The client logs the error, and `build_report` gets it from the client.
        while client.force_flush().await.is_err() {
            sleep(RETRY_DELAY).await;
        }
        self.progress.send_modify(|progress| progress.has_stored_heads = true);
    }

    async fn certify_shard(&self, client: &Client, shard: ShardId) {
        // Retries in the restore class would delay the first checks of the reachable cells.
        let mut attempt_client = &client.with_restore_priority();
        while client.get_head_age(shard).is_none()
            && let Err(error) = attempt_client.fetch_head(shard).await.map_err(ApiError::from)
        {
            self.record_error(&error);
            self.shard_errors.lock().insert(shard, error.message);
            attempt_client = client;
            sleep(RETRY_DELAY).await;
        }
        self.shard_errors.lock().remove(&shard);
    }

    /// Starts the work that readiness still needs, and waits briefly for it. A 503 that came a few
    /// milliseconds too early would cost the caller its whole polling interval.
    pub(crate) async fn wait_for_update(&self, client: &Client) {
        let mut progress = self.progress.subscribe();
        if self.needs_update(client) {
            self.polled.notify_one();
            _ = timeout(POLL_TIMEOUT, progress.changed()).await;
        }
    }

    /// Makes the agent unready until it exits, if `error` proves a fork or rollback.
    /// A refusal starts a probe, which tells a refused credential from a role that is too low.
    pub(crate) fn record_error(&self, error: &ApiError) {
        if error.kind == ErrorKind::Unauthorized {
            self.polled.notify_one();
        }
        let Some(evidence) = &error.fork else { return };
        // The lock is held so that nobody learns of the fork before its evidence is stored.
        let mut forked_shards = self.forked_shards.lock();
        if forked_shards.insert(evidence.heads().larger().shard) {
            (self.fork_handler)(evidence);
        }
    }

    /// Every role may check, so a refused check needs no probe.
    pub(crate) fn record_checks(&self, results: &[Result<CheckResult, Error>]) {
        let mut errors = results.iter().filter_map(|result| result.as_ref().err());
        if let Some(error) = errors.find(|error| matches!(error, Error::Unauthorized(_))) {
            self.progress.send_modify(|it| it.credential_error = Some(error.to_string()));
        }
    }

    pub(crate) fn build_report(&self, client: &Client) -> ReadinessReport {
        let errors =
            Vec::from_iter(client.list_background_errors().into_iter().map(ApiError::from));
        errors.iter().for_each(|error| self.record_error(error));
        let forked_shards = self.forked_shards.lock().clone();
        let (shards, shard_errors) = (client.manifest().shards(), self.shard_errors.lock());
        let is_uncertified = |shard: &ShardId| client.get_head_age(*shard).is_none();
        let Progress { has_stored_heads, credential_error } = self.progress.borrow().clone();
        let messages = errors.iter().map(|error| &error.message).chain(&credential_error);
        ReadinessReport {
            ready: has_stored_heads
                && credential_error.is_none()
                && errors.is_empty()
                && forked_shards.is_empty(),
            uncertified_shards: shards.iter().filter(is_uncertified).collect(),
            forked_shards,
            message: messages.chain(shard_errors.values()).next().cloned(),
            clock_offset_ms: client.find_clock_offset_ms(),
        }
    }
}
