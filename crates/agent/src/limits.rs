//! The agent's limits. `docs/reference/limits.md` lists them.

use std::time::Duration;

use rustix::process::{Resource, getrlimit};

/// Bytes in a request body: about 400,000 UUIDs for `/v1/reconcile`.
pub(crate) const BODY_BYTES_MAX: usize = 16 << 20;
/// Bytes in the bodies of all requests in progress, beyond each one's [`UNMETERED_BODY_BYTES`].
pub(crate) const PENDING_BODY_BYTES_MAX: usize = 4 * BODY_BYTES_MAX;
/// Any single check or revocation fits in this, so bulk requests cannot cause its refusal.
pub(crate) const UNMETERED_BODY_BYTES: usize = 4 << 10;
/// Commas and opening brackets in a body. Each may begin a value, which is up to 100 times larger
/// in memory. A full body of ids with six characters has fewer.
pub(crate) const BODY_SEPARATORS_MAX: usize = 2_000_000;
/// The same for a cursor, which has under 1,000.
pub(crate) const CURSOR_SEPARATORS_MAX: usize = 10_000;
/// Reported objects in the cursor of `/v1/reconcile`. Their 1 MiB leaves room for the next list.
pub(crate) const CURSOR_OBJECTS_MAX: usize = 65_536;
/// Larger bodies are parsed one at a time.
pub(crate) const PARALLEL_BODY_BYTES_MAX: usize = 64 << 10;
/// Bytes of a message that may quote the body.
pub(crate) const MESSAGE_BYTES_MAX: usize = 2 << 10;
/// Checks in a small batch.
pub(crate) const SMALL_BATCH_CHECKS_MAX: usize = 256;
/// Bytes for the items of all small batches of checks in progress: about 40,000 checks.
pub(crate) const SMALL_BATCHES_BYTES_MAX: usize = 64 << 20;
/// The same for the other batches: about 160,000 checks.
pub(crate) const LARGE_BATCHES_BYTES_MAX: usize = 256 << 20;
/// The same for batches that bypass those limits during a stall. Any one batch fits.
pub(crate) const BYPASS_BATCHES_BYTES_MAX: usize = 32 << 20;
/// Bytes for all listings, histories, proofs and change streams, beyond each one's [`UNMETERED_READ_BYTES`].
pub(crate) const READ_BYTES_MAX: usize = 1 << 30;
/// A short listing or history fits in this, so long ones cannot cause its refusal.
pub(crate) const UNMETERED_READ_BYTES: usize = 128 << 10;
/// Items of a page of a listing whose request has no limit.
pub(crate) const DEFAULT_PAGE_ITEM_COUNT: u32 = 1_000;
/// Pages of change streams that are read at one time beside that memory, and then wait in files.
pub(crate) const UNMETERED_PAGES_MAX: usize = 8;
/// Bytes in a connection's read buffer, which must hold a request's line and headers.
pub(crate) const CONNECTION_BUFFER_BYTES_MAX: usize = 64 << 10;
/// Checks, evaluations or writes in one request. They share one timeout.
pub(crate) const BATCH_ITEMS_MAX: usize = 10_000;
/// Open connections of each listener. A connection has at most one request in progress.
pub(crate) const CONNECTIONS_MAX: usize = 4_096;

/// Time until a connection's next complete header. It exceeds the 90 s after which common HTTP
/// clients close an idle connection, so that they never send on one that the agent is closing.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// Time for which a caller may accept no byte of a response.
pub(crate) const SEND_TIMEOUT: Duration = IDLE_TIMEOUT;
/// Time to receive a request body.
pub(crate) const BODY_TIMEOUT: Duration = Duration::from_secs(30);
/// Time for which a closing connection waits for more of a refused request.
pub(crate) const LINGER_IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// Connections of each listener that exceed its limit, and wait for the rest of their request.
pub(crate) const REFUSED_CONNECTIONS_MAX: usize = 8;

/// Checks of one process in the restore class: any one batch.
pub(crate) const RESTORE_CHECKS_MAX: usize = BATCH_ITEMS_MAX;
/// Time from a process's first check until its checks leave the restore class.
pub(crate) const RESTORE_DURATION: Duration = Duration::from_secs(10);

/// Descriptors for the runtime, the listeners, the client's files, and the refused connections.
const RESERVED_DESCRIPTOR_COUNT: usize = 64;

/// Returns the open connections of each listener that leave the client a descriptor for its files,
/// and two for each of `node_count` nodes.
pub(crate) fn compute_connection_limit(listener_count: usize, node_count: usize) -> usize {
    let file_limit = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize);
    let free_count = file_limit.saturating_sub(RESERVED_DESCRIPTOR_COUNT + 2 * node_count);
    (free_count / listener_count).clamp(1, CONNECTIONS_MAX)
}
