//! Bounds the memory of the items of all batches of checks, until their responses have been sent.
//! The client's `CheckBudget` bounds that of their reads.
//!
//! Batches that wait for a stalled cell keep their bytes. So a further pool is for the batches that need
//! no such cell. Only running one shows that, because its ancestors and groups are unknown.

use std::sync::Arc;
use std::time::Duration;

use freshledger_client::{BudgetedClient, CheckResult, Error};
use freshledger_protocol::{Identifier, Principal};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, timeout_at};

use crate::error::{ApiError, ErrorKind};
use crate::limits::{
    BYPASS_BATCHES_BYTES_MAX, LARGE_BATCHES_BYTES_MAX, SMALL_BATCH_CHECKS_MAX,
    SMALL_BATCHES_BYTES_MAX,
};

/// The state, the result and the JSON output of one check, without its own ids.
const CHECK_BYTES: usize = 1_536;
const STALL_POLL_INTERVAL: Duration = Duration::from_millis(200);
const BYPASS_RETRY_DELAY_MIN: Duration = Duration::from_millis(500);

/// One permit for each byte. A small batch never waits behind a large one.
pub(crate) struct CheckLimiter {
    small_batch_bytes: Arc<Semaphore>,
    large_batch_bytes: Arc<Semaphore>,
    bypass_bytes: Arc<Semaphore>,
}

impl Default for CheckLimiter {
    fn default() -> Self {
        Self {
            small_batch_bytes: Arc::new(Semaphore::new(SMALL_BATCHES_BYTES_MAX)),
            large_batch_bytes: Arc::new(Semaphore::new(LARGE_BATCHES_BYTES_MAX)),
            bypass_bytes: Arc::new(Semaphore::new(BYPASS_BATCHES_BYTES_MAX)),
        }
    }
}

impl CheckLimiter {
    /// Waits until `checks` may run, at most until `deadline`.
    pub(crate) async fn acquire_permit(
        &self,
        checks: &[(Identifier, Principal)],
        deadline: Instant,
    ) -> Result<OwnedSemaphorePermit, ApiError> {
        let (semaphore, limit) = match checks.len() {
            ..=SMALL_BATCH_CHECKS_MAX => (&self.small_batch_bytes, SMALL_BATCHES_BYTES_MAX),
            _ => (&self.large_batch_bytes, LARGE_BATCHES_BYTES_MAX),
        };
        let acquisition = Arc::clone(semaphore).acquire_many_owned(count_bytes(checks));
        let permit = timeout_at(deadline, acquisition).await.map_err(|_| {
            let message =
                format!("batches of checks in progress exceed the limit of {limit} bytes");
            ApiError::new(ErrorKind::Overloaded, message)
        })?;
        Ok(permit.expect("the semaphore is never closed"))
    }

    /// Returns the results of `checks` and their permit, if they succeed in avoiding the stalled cells
    /// for which other batches wait. Otherwise it never returns.
    pub(crate) async fn bypass_stalled_batches(
        &self,
        client: BudgetedClient<'_>,
        checks: &[(Identifier, Principal)],
    ) -> (Vec<Result<CheckResult, Error>>, OwnedSemaphorePermit) {
        let mut retry_delay = BYPASS_RETRY_DELAY_MIN;
        loop {
            while !client.has_stalled_cell() {
                sleep(STALL_POLL_INTERVAL).await;
            }
            let permit = Arc::clone(&self.bypass_bytes).acquire_many_owned(count_bytes(checks));
            let permit = permit.await.expect("the semaphore is never closed");
            if let Some(results) = client.try_check_many(checks).await {
                return (results, permit);
            }
            drop(permit);
            // A cell that was only slow may have answered by then.
            sleep(retry_delay).await;
            retry_delay *= 2;
        }
    }
}

fn count_bytes(checks: &[(Identifier, Principal)]) -> u32 {
    let check_bytes = checks.iter().map(|(document, principal)| {
        let id_bytes = match principal {
            Principal::User(id) | Principal::Service(id) | Principal::Group(id) => {
                id.as_str().len()
            }
            Principal::Anyone | Principal::Link(_) => 0,
        };
        CHECK_BYTES + 2 * (document.as_str().len() + id_bytes)
    });
    check_bytes.sum::<usize>() as u32
}
