//! What the load generators need from a system under test.

use std::time::Duration;

use freshledger_client::{CallTrace, Statistics};
use freshledger_protocol::{ShardId, ShardMask};
use freshledger_verifier::Decision;
use serde::{Deserialize, Serialize};

use crate::workload::{Change, Check, CheckScope};

/// Timeout of each unmeasured step: starting servers, one write of the load, one batch of proofs.
pub(crate) const PREPARATION_TIMEOUT: Duration = Duration::from_secs(60);

/// Why a call has no right answer.
#[derive(Debug)]
pub(crate) enum CallError {
    /// No answer: a timeout, a refusal or a broken connection.
    Failed(String),
    /// An answer that differs from the expected one or fails verification.
    Wrong(String),
}

/// Counters of one or more sessions.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Traffic {
    pub(crate) request_count: u64,
    /// Payloads, without framing and TLS.
    pub(crate) response_bytes: u64,
    pub(crate) retry_count: u64,
    pub(crate) hedge_count: u64,
    #[serde(default)]
    pub(crate) connection_count: u64,
    /// Requests for group reads under an earlier nonce, which `request_count` excludes.
    #[serde(default)]
    pub(crate) follow_up_count: u64,
    /// Signatures of certificates and of greetings that the clients verified. In a report,
    /// `signature_count` is the number that the nodes made.
    #[serde(default, rename = "client_signature_count")]
    pub(crate) signature_count: u64,
    /// Requests for a node's state. In a report, `probe_count` is the number of freshness probes.
    #[serde(default)]
    pub(crate) node_probe_count: u64,
}

impl From<Statistics> for Traffic {
    fn from(statistics: Statistics) -> Self {
        Self {
            request_count: statistics.request_count,
            response_bytes: statistics.response_bytes,
            retry_count: statistics.retry_count,
            hedge_count: statistics.hedge_count,
            connection_count: statistics.connection_count,
            follow_up_count: statistics.follow_up_count,
            signature_count: statistics.signature_count,
            node_probe_count: statistics.probe_count,
        }
    }
}

impl std::iter::Sum for Traffic {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |total, part| total.combine_with(part, u64::saturating_add))
    }
}

impl Traffic {
    pub(crate) fn combine_with(self, other: Self, combine: fn(u64, u64) -> u64) -> Self {
        Self {
            request_count: combine(self.request_count, other.request_count),
            response_bytes: combine(self.response_bytes, other.response_bytes),
            retry_count: combine(self.retry_count, other.retry_count),
            hedge_count: combine(self.hedge_count, other.hedge_count),
            connection_count: combine(self.connection_count, other.connection_count),
            follow_up_count: combine(self.follow_up_count, other.follow_up_count),
            signature_count: combine(self.signature_count, other.signature_count),
            node_probe_count: combine(self.node_probe_count, other.node_probe_count),
        }
    }
}

/// The answers to a batch of checks.
#[derive(Debug)]
pub(crate) struct Answers {
    /// One for each check, in order.
    pub(crate) decisions: Vec<Decision>,
    pub(crate) shards: ShardMask,
}

/// What the first page of a user's documents says about one document.
#[derive(Debug)]
pub(crate) struct ListingAnswer {
    pub(crate) item_count: u64,
    /// An allow if the page has the document, and a denial if a complete listing lacks it.
    pub(crate) decision: Option<Decision>,
}

/// Creates sessions.
pub(crate) trait System: Send + Sync + 'static {
    type Session: Session;
    const CHECK_SCOPE: CheckScope;

    fn get_shard_count(&self) -> u8;

    /// Creates a session without connecting. `client_index` is unique within the whole run.
    fn create_session(&self, client_index: u64) -> Self::Session;

    /// Creates a herd client with the state that its backup held, does everything that it needs
    /// before it serves `checks`, and answers them. It returns the session if that is in this process.
    fn restore_client(
        &self,
        client_index: u64,
        checks: &[Check],
        trace: &CallTrace,
    ) -> impl Future<Output = (Result<Answers, CallError>, Option<Self::Session>)> + Send {
        let session = self.create_session(client_index);
        async move { (session.check_batch(checks, trace).await, Some(session)) }
    }

    /// Waits for the exit of the herd clients that are other processes, and returns their traffic.
    fn stop_clients(&self) -> impl Future<Output = Traffic> + Send {
        async { Traffic::default() }
    }
}

/// One client. It shares no connection, nonce or verification result with another.
pub(crate) trait Session: Send + Sync + 'static {
    /// Brings a new session to the state of one that has been running for a long time.
    fn warm_up(&self) -> impl Future<Output = anyhow::Result<()>> + Send {
        async { Ok(()) }
    }

    fn check_batch(
        &self,
        checks: &[Check],
        trace: &CallTrace,
    ) -> impl Future<Output = Result<Answers, CallError>> + Send;

    /// Reads the first page of the documents of the user of `check`.
    fn list_documents(
        &self,
        _check: &Check,
        _trace: &CallTrace,
    ) -> impl Future<Output = Result<ListingAnswer, CallError>> + Send {
        async { Err(CallError::Failed("the system has no listings".to_owned())) }
    }

    /// Returns the shard that acknowledged `change`.
    fn write_change(
        &self,
        change: &Change,
        trace: &CallTrace,
    ) -> impl Future<Output = Result<ShardId, CallError>> + Send;

    fn get_traffic(&self) -> Traffic;
}
