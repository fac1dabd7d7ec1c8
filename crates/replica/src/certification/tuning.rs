//! Timeouts and limits of certification.

use std::time::Duration;

/// Rounds whose floors are remembered. Forgetting is safe, because new floors are never lower.
pub(super) const ROUND_COUNT_MAX: usize = 256;

/// Timeouts and limits of certification. They affect latency and memory, never safety.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct CertificationTuning {
    /// After a round of several nonces and `n` shard answers, the next round starts no sooner than
    /// `sqrt(n)` times this. At `r` answers a second the spacing settles at `r * unit²`.
    pub round_spacing_unit: Duration,
    /// Upper bound of that spacing. The duration of a recent round also bounds it.
    pub round_spacing_max: Duration,
    /// Spacing of rounds while an earlier round waits for its first replies.
    pub pipeline_spacing: Duration,
    /// Replaces `pipeline_spacing` while only writes are queued, whose latency matters less.
    pub write_pipeline_spacing: Duration,
    /// Rounds that may wait for their first replies at one time. Later nonces accumulate and then
    /// share one round. For a restore, only the rounds with a restore count.
    pub pipeline_depth: usize,
    /// Bounds how long a request's applied writes wait for its other writes, to share their round.
    /// Within the bounds, they wait four times as long as the first of them took.
    pub write_batch_timeout_min: Duration,
    /// See `write_batch_timeout_min`.
    pub write_batch_timeout_max: Duration,
    /// A round that asked two peers asks the others after this plus twice the recent reply delay.
    pub hedge_delay_min: Duration,
    /// Two signers exchange their floors while one was above the proposal in this many of the last
    /// 8 rounds. That costs every round half a trip, and saves such a round a whole one.
    pub raised_round_count_min: u32,
    /// How long a signer waits to apply a proposed head before it signs the other shards and
    /// counts that one as lagging. It exceeds the scheduling delays of a busy host.
    pub apply_timeout: Duration,
    /// Bounds the interval at which an unfinished round proposes again, which grows with the
    /// round's age and with the delay of recent replies.
    pub proposal_timeout_min: Duration,
    /// See `proposal_timeout_min`.
    pub proposal_timeout_max: Duration,
    /// How long a coordinator that is behind its peers' floors waits before it refuses.
    pub lag_timeout: Duration,
    /// Lifetime of a round. Its unanswered nonces then join a new one.
    pub round_timeout: Duration,
    /// Delay before an undecided write is proposed again under the same leader. It doubles.
    pub write_retry_timeout: Duration,
    /// Lifetime of a request. It outlasts an election, or a peer's pause of 2 seconds.
    pub request_timeout: Duration,
    /// Unfinished rounds.
    pub round_count_max: usize,
}

impl Default for CertificationTuning {
    fn default() -> Self {
        Self {
            round_spacing_unit: Duration::from_micros(200),
            round_spacing_max: Duration::from_millis(3),
            pipeline_spacing: Duration::from_micros(750),
            write_pipeline_spacing: Duration::from_millis(10),
            pipeline_depth: 4,
            write_batch_timeout_min: Duration::from_millis(2),
            write_batch_timeout_max: Duration::from_millis(15),
            hedge_delay_min: Duration::from_millis(3),
            raised_round_count_min: 4,
            apply_timeout: Duration::from_millis(20),
            proposal_timeout_min: Duration::from_millis(50),
            proposal_timeout_max: Duration::from_millis(300),
            lag_timeout: Duration::from_millis(150),
            round_timeout: Duration::from_secs(1),
            write_retry_timeout: Duration::from_millis(500),
            request_timeout: Duration::from_secs(4),
            round_count_max: 256,
        }
    }
}
