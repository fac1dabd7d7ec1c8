//! Bounds the checks of all batches in progress, and with them the memory of their reads.

use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout_at};

use crate::error::{ApiError, ErrorKind};
use crate::limits::{BATCH_RUNNING_CHECKS_MAX, RUNNING_CHECKS_MAX};

pub(crate) struct CheckLimiter(Semaphore);

impl Default for CheckLimiter {
    fn default() -> Self {
        Self(Semaphore::new(RUNNING_CHECKS_MAX))
    }
}

impl CheckLimiter {
    /// Waits until a batch of `check_count` checks may run, at most until `deadline`.
    pub(crate) async fn acquire_permit(
        &self,
        check_count: usize,
        deadline: Instant,
    ) -> Result<SemaphorePermit<'_>, ApiError> {
        let permit_count = check_count.min(BATCH_RUNNING_CHECKS_MAX) as u32;
        let permit =
            timeout_at(deadline, self.0.acquire_many(permit_count)).await.map_err(|_| {
                let message =
                    format!("checks in progress exceed the limit of {RUNNING_CHECKS_MAX}");
                ApiError::new(ErrorKind::Overloaded, message)
            })?;
        Ok(permit.expect("the semaphore is never closed"))
    }
}
