//! Bounds the memory of the items of all batches of checks, until their responses have been sent.
//! The client's `CheckBudget` bounds that of their reads.

use std::sync::Arc;

use freshledger_protocol::{Identifier, Principal};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

use crate::error::{ApiError, ErrorKind};
use crate::limits::{LARGE_BATCHES_BYTES_MAX, SMALL_BATCH_CHECKS_MAX, SMALL_BATCHES_BYTES_MAX};

/// The state, the result and the JSON output of one check, without its own ids.
const CHECK_BYTES: usize = 1_536;

/// One permit for each byte. A small batch never waits behind a large one.
pub(crate) struct CheckLimiter {
    small_batch_bytes: Arc<Semaphore>,
    large_batch_bytes: Arc<Semaphore>,
}

impl Default for CheckLimiter {
    fn default() -> Self {
        Self {
            small_batch_bytes: Arc::new(Semaphore::new(SMALL_BATCHES_BYTES_MAX)),
            large_batch_bytes: Arc::new(Semaphore::new(LARGE_BATCHES_BYTES_MAX)),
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
        let check_bytes = checks.iter().map(|(document, principal)| {
            let id_bytes = match principal {
                Principal::User(id) | Principal::Service(id) | Principal::Group(id) => {
                    id.as_str().len()
                }
                Principal::Anyone | Principal::Link(_) => 0,
            };
            CHECK_BYTES + 2 * (document.as_str().len() + id_bytes)
        });
        let acquisition =
            Arc::clone(semaphore).acquire_many_owned(check_bytes.sum::<usize>() as u32);
        let permit = timeout_at(deadline, acquisition).await.map_err(|_| {
            let message =
                format!("batches of checks in progress exceed the limit of {limit} bytes");
            ApiError::new(ErrorKind::Overloaded, message)
        })?;
        Ok(permit.expect("the semaphore is never closed"))
    }
}
