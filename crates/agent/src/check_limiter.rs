//! Bounds the checks of all batches in progress, and with them the memory of their reads.

use freshledger_client::{CheckResult, Error};
use freshledger_protocol::{Identifier, Principal};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

use crate::endpoints::State;
use crate::error::{ApiError, ErrorKind};
use crate::limits::{BATCH_RUNNING_CHECKS_MAX, RUNNING_CHECKS_MAX};
use crate::restore::Versions;

pub(crate) struct CheckLimiter(Semaphore);

impl Default for CheckLimiter {
    fn default() -> Self {
        Self(Semaphore::new(RUNNING_CHECKS_MAX))
    }
}

impl State {
    /// Returns a result for each of `checks`, in order. The wait for earlier batches is a part of
    /// the timeout. A single check never waits, because the limit on connections bounds those.
    pub(crate) async fn check_batch(
        &self,
        checks: &[(Identifier, Principal)],
        versions: Versions,
    ) -> Result<Vec<Result<CheckResult, Error>>, ApiError> {
        let deadline = Instant::now() + self.client.timeout();
        let permit_count = checks.len().min(BATCH_RUNNING_CHECKS_MAX) as u32;
        let acquisition = timeout_at(deadline, self.check_limiter.0.acquire_many(permit_count));
        let _permit = acquisition.await.map_err(|_| {
            let message = format!("checks in progress exceed the limit of {RUNNING_CHECKS_MAX}");
            ApiError::new(ErrorKind::Overloaded, message)
        })?;
        Ok(self.restore.check_many(&self.client.with_deadline(deadline), checks, versions).await)
    }

    pub(crate) async fn check_single(
        &self,
        document: Identifier,
        principal: Principal,
        versions: Versions,
    ) -> Result<CheckResult, Error> {
        let mut results =
            self.restore.check_many(&self.client, &[(document, principal)], versions).await;
        results.pop().expect("one check has one result")
    }
}
