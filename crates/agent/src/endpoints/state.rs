//! The state of a running agent.

use std::sync::Arc;

use freshledger_client::{CheckBudget, CheckResult, Client, Error};
use freshledger_protocol::{Identifier, Principal, PublicKey};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::access::AccessControl;
use crate::check_limiter::CheckLimiter;
use crate::error::ApiError;
use crate::metrics::Metrics;
use crate::pause_monitor::PauseMonitor;
use crate::read_memory::ReadMemory;
use crate::readiness::Readiness;
use crate::request_body::BodyBudget;
use crate::restore::{Detail, Restore};

/// What all requests share.
pub(crate) struct State {
    pub(crate) client: Client,
    pub(crate) root_key: PublicKey,
    pub(crate) public_url: Option<String>,
    pub(crate) has_direct_socket_callers: bool,
    pub(crate) has_direct_tcp_callers: bool,
    pub(crate) access: AccessControl,
    pub(crate) readiness: Readiness,
    pub(crate) metrics: Metrics,
    pub(crate) restore: Restore,
    pub(crate) body_budget: BodyBudget,
    pub(crate) check_limiter: CheckLimiter,
    pub(crate) check_budget: CheckBudget,
    pub(crate) read_memory: ReadMemory,
    pub(crate) pause_monitor: Arc<PauseMonitor>,
    pub(crate) shutdown: CancellationToken,
}

impl State {
    /// Returns a result for each of `checks`, in order, and a permit to attach to their response. The
    /// wait for earlier batches is a part of the timeout.
    pub(crate) async fn check_batch(
        &self,
        checks: &[(Identifier, Principal)],
        detail: Detail<'_>,
    ) -> Result<(Vec<Result<CheckResult, Error>>, OwnedSemaphorePermit), ApiError> {
        let deadline = Instant::now() + self.client.timeout();
        let (client, budget) = (self.client.with_deadline(deadline), Some(&self.check_budget));
        let limiter = &self.check_limiter;
        let roles = detail.list_sufficient_roles();
        let bypass = limiter.bypass_stalled_batches(
            client.with_check_budget(budget).with_sufficient_roles(roles),
            checks,
        );
        let (results, permit) = tokio::select! {
            biased;
            permit = limiter.acquire_permit(checks, deadline) => {
                let permit = permit?;
                (self.restore.check_many(&client, budget, checks, detail).await, permit)
            }
            output = bypass => output,
        };
        self.readiness.record_checks(&results);
        Ok((results, permit))
    }

    pub(crate) async fn check_single(
        &self,
        document: Identifier,
        principal: Principal,
        detail: Detail<'_>,
    ) -> Result<CheckResult, Error> {
        let (budget, checks) = (Some(&self.check_budget), [(document, principal)]);
        let mut results = self.restore.check_many(&self.client, budget, &checks, detail).await;
        self.readiness.record_checks(&results);
        results.pop().expect("one check has one result")
    }
}
