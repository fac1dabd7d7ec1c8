//! What the load generators need from a system under test.

use std::time::Duration;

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

/// Creates sessions.
pub(crate) trait System: Send + Sync + 'static {
    type Session: Session;
    const CHECK_SCOPE: CheckScope;

    fn get_shard_count(&self) -> u8;

    /// Creates a session without connecting. `client_index` is unique within the whole run.
    fn create_session(&self, client_index: u64) -> Self::Session;

    /// Creates the session of a herd client, with the state that its backup held.
    fn restore_session(&self, client_index: u64) -> Self::Session {
        self.create_session(client_index)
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
    ) -> impl Future<Output = Result<Answers, CallError>> + Send;

    /// Does everything that a restored client needs before it serves `checks`, and answers them.
    fn restore_working_set(
        &self,
        checks: &[Check],
    ) -> impl Future<Output = Result<Answers, CallError>> + Send {
        self.check_batch(checks)
    }

    /// Returns the shard that acknowledged `change`.
    fn write_change(
        &self,
        change: &Change,
    ) -> impl Future<Output = Result<ShardId, CallError>> + Send;

    fn get_traffic(&self) -> Traffic;
}
