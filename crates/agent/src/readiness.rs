//! Whether every shard has been certified since the start, none has forked, and the heads are stored.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use freshledger_client::{Client, ForkEvidence};
use freshledger_protocol::ShardId;
use futures_util::future::join_all;
use parking_lot::Mutex;
use serde::Serialize;

use crate::error::ApiError;

/// An unavailable shard fails only at the client's timeout, but a refused credential fails at once.
const RETRY_DELAY: Duration = Duration::from_millis(250);

/// Receives the evidence of each shard's first fork or rollback, to store it.
pub type ForkHandler = Box<dyn Fn(&ForkEvidence) + Send + Sync>;

pub(crate) struct Readiness {
    /// Each uncertified shard, with the error of its last attempt.
    uncertified_shards: Mutex<BTreeMap<ShardId, Option<String>>>,
    forked_shards: Mutex<BTreeSet<ShardId>>,
    fork_handler: ForkHandler,
    has_stored_heads: AtomicBool,
}

#[derive(Serialize)]
pub(crate) struct ReadinessReport {
    pub(crate) ready: bool,
    uncertified_shards: Vec<ShardId>,
    forked_shards: BTreeSet<ShardId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    message: Option<String>,
}

impl Readiness {
    pub(crate) fn new(client: &Client, fork_handler: ForkHandler) -> Self {
        let shards = client.manifest().shards().iter().map(|shard| (shard, None)).collect();
        Self {
            uncertified_shards: Mutex::new(shards),
            forked_shards: Mutex::default(),
            fork_handler,
            has_stored_heads: AtomicBool::new(false),
        }
    }

    /// Returns once every shard has had a fresh head that extends the stored one, and is stored.
    pub(crate) async fn certify_shards(&self, client: &Client) {
        let shards = client.manifest().shards();
        join_all(shards.iter().map(|shard| self.certify_shard(client, shard))).await;
        tracing::info!("every shard is certified");
        // The client logs the error, and `build_report` gets it from the client.
        while client.force_flush().await.is_err() {
            tokio::time::sleep(RETRY_DELAY).await;
        }
        self.has_stored_heads.store(true, Ordering::Relaxed);
    }

    async fn certify_shard(&self, client: &Client, shard: ShardId) {
        while let Err(error) = client.fetch_head(shard).await.map_err(ApiError::from) {
            self.record_error(&error);
            self.uncertified_shards.lock().insert(shard, Some(error.message));
            tokio::time::sleep(RETRY_DELAY).await;
        }
        self.uncertified_shards.lock().remove(&shard);
    }

    /// Makes the agent unready until it exits, if `error` proves a fork or rollback.
    pub(crate) fn record_error(&self, error: &ApiError) {
        let Some(evidence) = &error.fork else { return };
        // The lock is held so that nobody learns of the fork before its evidence is stored.
        let mut forked_shards = self.forked_shards.lock();
        if forked_shards.insert(evidence.heads().larger().shard) {
            (self.fork_handler)(evidence);
        }
    }

    pub(crate) fn build_report(&self, client: &Client) -> ReadinessReport {
        let errors =
            Vec::from_iter(client.list_background_errors().into_iter().map(ApiError::from));
        errors.iter().for_each(|error| self.record_error(error));
        let forked_shards = self.forked_shards.lock().clone();
        let uncertified_shards = self.uncertified_shards.lock();
        let messages = errors.iter().map(|error| &error.message);
        ReadinessReport {
            ready: self.has_stored_heads.load(Ordering::Relaxed)
                && errors.is_empty()
                && forked_shards.is_empty(),
            uncertified_shards: uncertified_shards.keys().copied().collect(),
            forked_shards,
            message: messages.chain(uncertified_shards.values().flatten()).next().cloned(),
        }
    }
}
