//! Paces one shard's writes with a required role, so that their checks end before they expire.
//!
//! The [window](crate::check_window) of a cell limits the checks of all shards and calls together. A shard
//! also adapts the length of its chunks, because one chunk alone can be too long.

use std::time::{Duration, Instant};

use freshledger_protocol::{Outcome, Rejection, ShardId};
use freshledger_verifier::PendingWrite;
use rand::RngExt;

use super::write_pipeline::{ProofResult, WritePipeline, find_receipt};
use crate::call::CallContext;
use crate::check_window::{ATTEMPT_LATENCY_TARGET, Admission, CheckPermit};

const CHUNK_CHECK_COUNT_MAX: usize = 32;
/// Keeps the backoff from vanishing if the ledger rejects each attempt at once.
const BACKOFF_UNIT_MIN: Duration = Duration::from_millis(50);
const BACKOFF_MAX: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(super) struct RolePacing {
    /// The writes with a required role that the next chunk may have.
    pub(super) check_count_max: usize,
    /// Whether the writes whose checks need a stopped cell were removed.
    pub(super) has_seen_outage: bool,
    /// The call's remaining time at the first check.
    pub(super) initial_timeout: Option<Duration>,
    /// The index of the cell whose window has admitted the last attempt.
    admission: Option<(usize, Admission)>,
    /// How long the last attempt has waited for that window.
    admission_delay: Duration,
    /// The consecutive attempts in which a check has expired.
    expired_count: u32,
    /// The attempts without an expiry since the last with one.
    unexpired_count: u32,
    /// The `unexpired_count` above which chunks grow at any latency, which may be nearly all round trips.
    growth_threshold: u32,
}

impl RolePacing {
    pub(super) fn new() -> Self {
        Self { check_count_max: CHUNK_CHECK_COUNT_MAX, ..Self::default() }
    }

    /// Waits until the window of the cell of `shard` admits `check_count` checks. It returns `None` once three
    /// quarters of the remaining time have passed, so that the window alone fails no write.
    pub(super) async fn acquire_permit<'a>(
        &mut self,
        context: CallContext<'a>,
        shard: ShardId,
        check_count: usize,
    ) -> Option<CheckPermit<'a>> {
        let (started_at, cell_index) =
            (context.runtime.get_time(), context.state.get_cell_index(shard));
        let permit = tokio::select! {
            biased;
            permit = context.state.cells[cell_index].check_window.acquire_permit(context.runtime, check_count) => Some(permit),
            () = context.runtime.sleep_until(context.deadline - (context.deadline - started_at) / 4) => None,
        };
        self.admission = permit.as_ref().map(|it| (cell_index, it.admission));
        self.admission_delay = context.runtime.get_time() - started_at;
        permit
    }

    /// Takes the `proofs` for an attempt of `chunk`, which took `latency` with its checks. Returns when the
    /// next attempt may begin, unless that is now.
    pub(super) fn record_attempt(
        &mut self,
        pipeline: WritePipeline<'_>,
        chunk: &[PendingWrite],
        proofs: &[ProofResult],
        latency: Duration,
    ) -> Option<Instant> {
        let check_count = chunk.iter().filter(|it| it.get_required_role().is_some()).count();
        if check_count == 0 {
            return None;
        }
        let latency = latency.saturating_sub(self.admission_delay).max(BACKOFF_UNIT_MIN);
        let fitting_count =
            (check_count as f64 * ATTEMPT_LATENCY_TARGET.div_duration_f64(latency)) as usize;
        let mut receipts = proofs.iter().filter_map(find_receipt);
        let is_expired = receipts.any(|it| it.outcome == Outcome::Rejected(Rejection::Expired));
        if let Some((cell_index, admission)) = self.admission.take() {
            let window = &pipeline.context.state.cells[cell_index].check_window;
            window.record_attempt(admission, latency, is_expired);
        }
        if !is_expired {
            let count_max = (2 * self.check_count_max).min(CHUNK_CHECK_COUNT_MAX);
            (self.expired_count, self.unexpired_count) = (0, self.unexpired_count + 1);
            let is_growth_due = self.unexpired_count > self.growth_threshold;
            let count = if is_growth_due { 2 * check_count } else { 0 }.max(fitting_count);
            self.check_count_max = count.clamp(self.check_count_max, count_max);
            return None;
        }
        // If the checks cause the latency, ever fewer chunks are too long.
        if std::mem::take(&mut self.unexpired_count) > 0 {
            self.growth_threshold = 2 * self.growth_threshold + 2;
        }
        self.check_count_max = fitting_count.min(check_count / 2).max(1);
        self.expired_count += 1;
        // One expiry can come from a slow clock or a stall. The delays of later ones vary over their
        // whole range, because even one check for each shard at once can be too many.
        let doubling_count = self.expired_count.checked_sub(2)?;
        let delay = latency.saturating_mul(2u32.saturating_pow(doubling_count)).min(BACKOFF_MAX);
        let (now, deadline) = (pipeline.context.runtime.get_time(), pipeline.context.deadline);
        let delay = delay.min(deadline - now).mul_f64(pipeline.create_generator().random());
        Some(now + delay)
    }
}
