//! The agent's limits. `docs/agent.md` lists them.

use std::time::Duration;

/// Bytes in a request body: about 400,000 UUIDs for `/v1/reconcile`.
pub(crate) const BODY_BYTES_MAX: usize = 16 << 20;
/// Bytes in the bodies of all requests in progress, beyond each one's [`UNMETERED_BODY_BYTES`].
pub(crate) const PENDING_BODY_BYTES_MAX: usize = 4 * BODY_BYTES_MAX;
/// Any single check or revocation fits in this, so bulk requests cannot cause its refusal.
pub(crate) const UNMETERED_BODY_BYTES: usize = 4 << 10;
/// Bytes in a connection's read buffer, which must hold a request's line and headers.
pub(crate) const CONNECTION_BUFFER_BYTES_MAX: usize = 64 << 10;
/// Checks, evaluations or writes in one request. They share one timeout.
pub(crate) const BATCH_ITEMS_MAX: usize = 10_000;
/// Open connections of each listener. A connection has at most one request in progress.
pub(crate) const CONNECTIONS_MAX: usize = 4_096;

/// Time until a connection's next complete header. It exceeds the 90 s after which common HTTP
/// clients close an idle connection, so that they never send on one that the agent is closing.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// Time to receive a request body.
pub(crate) const BODY_TIMEOUT: Duration = Duration::from_secs(30);

/// Checks of one process in the restore class: any one batch.
pub(crate) const RESTORE_CHECKS_MAX: usize = BATCH_ITEMS_MAX;
/// Time from a process's first check until its checks leave the restore class.
pub(crate) const RESTORE_DURATION: Duration = Duration::from_secs(10);
