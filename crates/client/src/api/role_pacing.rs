//! Paces one shard's writes with a required role, so that their checks end before they expire.
//!
//! All shards' checks share the client's CPU and the nodes' capacity. Each shard adapts by its own results,
//! so a stopped cell delays no other, and concurrent calls adapt like the shards of one.

use std::time::{Duration, Instant};

use freshledger_protocol::{Outcome, Rejection};
use freshledger_verifier::PendingWrite;
use rand::RngExt;

use super::write_pipeline::{ProofResult, WritePipeline, find_receipt};

/// The checks in the first chunks of all shards together.
const INITIAL_CHECK_COUNT: usize = 128;
const CHUNK_CHECK_COUNT_MAX: usize = 32;
/// Chunks grow at once while an attempt would stay below this. Its checks expire after 400 ms.
const ATTEMPT_LATENCY_TARGET: Duration = Duration::from_millis(250);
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
    /// The consecutive attempts in which a check has expired.
    expired_count: u32,
    /// The attempts without an expiry since the last with one.
    unexpired_count: u32,
    /// The `unexpired_count` above which chunks grow at any latency, which may be nearly all round trips.
    growth_threshold: u32,
}

impl RolePacing {
    pub(super) fn new(shard_count: u8) -> Self {
        let check_count = INITIAL_CHECK_COUNT / usize::from(shard_count);
        let check_count_max = check_count.clamp(1, CHUNK_CHECK_COUNT_MAX);
        Self { check_count_max, ..Self::default() }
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
        let latency = latency.max(BACKOFF_UNIT_MIN);
        let fitting_count =
            (check_count as f64 * ATTEMPT_LATENCY_TARGET.div_duration_f64(latency)) as usize;
        let mut receipts = proofs.iter().filter_map(find_receipt);
        if !receipts.any(|it| it.outcome == Outcome::Rejected(Rejection::Expired)) {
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
