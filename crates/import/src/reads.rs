//! Reads that are repeated after a timeout.

use freshledger_client::{Client, Error as ClientError, ProvenRead};
use freshledger_protocol::Read;

use crate::ImportError;

/// A step fails when this many consecutive attempts have timed out.
pub(crate) const ATTEMPT_COUNT_MAX: usize = 3;

/// Calls `attempt` until the ledger is available, at most [`ATTEMPT_COUNT_MAX`] times.
pub(crate) async fn retry_unavailable<T, Attempt: Future<Output = Result<T, ClientError>>>(
    attempt: impl Fn() -> Attempt,
) -> Result<T, ImportError> {
    for _ in 1..ATTEMPT_COUNT_MAX {
        match attempt().await {
            Err(ClientError::Unavailable(_)) => {}
            result => return Ok(result?),
        }
    }
    Ok(attempt().await?)
}

/// Returns the result of each of `reads`, or the first error.
pub(crate) async fn read_all(
    client: &Client,
    reads: &[Read],
) -> Result<Vec<ProvenRead>, ImportError> {
    retry_unavailable(|| async { client.read_many(reads).await.into_iter().collect() }).await
}
