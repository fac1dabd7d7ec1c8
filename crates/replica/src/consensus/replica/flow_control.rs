//! Limits a leader's appends to the rate at which a quorum applies them.
//!
//! A write is acknowledged, and a read answered, only at a head that three replicas have applied.
//! Entries that are committed faster than that only delay both, until every request times out. See
//! `journal/slow-disk.md`.

use freshledger_protocol::limits::QUORUM;

use super::Replica;
use crate::consensus::context::Context;
use crate::consensus::tuning::ELECTION_TICKS;

/// A replica lags if an entry is still unapplied this many ticks after its commit.
const APPLY_LAG_TICKS: usize = 8;
/// All of a node's replicas lag if a WAL record is unsynced for this many ticks. By then the
/// coordinators propose its commands again, and the duplicates would take the WAL's bandwidth.
const WAL_LAG_TICKS: u64 = 2 * ELECTION_TICKS;
/// With less unsynced data, the delay is the disk's latency, which a lower rate does not shorten.
const WAL_LAG_BYTES_MIN: u64 = 1 << 20;
/// The time constant of the average append rate. It spans a pause and the appends before it, so the
/// average approximates the rate at which the quorum applies.
const AVERAGE_TICKS: f64 = 64.0;
/// The limit's growth in each tick without lag. It doubles in about the time that a lag takes to be
/// reported, which bounds the overshoot.
const GROWTH_FACTOR: f64 = 1.0625;
/// The limit is removed after this many ticks without lag, when it has grown 160-fold.
const LIMITED_TICKS: u64 = 7 * ELECTION_TICKS;
/// The rate while the quorum lags: a few writes a second. No report can stop a shard entirely.
const TICK_BYTES_MIN: f64 = 8.0;
/// The lowest rate at which appends resume.
const RESUMED_TICK_BYTES_MIN: f64 = 32.0;
/// Unused credit accumulates for this many ticks.
const BURST_TICKS: f64 = 4.0;
/// Under a limit, a command is dropped after this many ticks in the queue, so that the capacity
/// goes to requests that are still live. Its coordinator proposes it again.
const QUEUE_TIMEOUT_TICKS: u64 = ELECTION_TICKS;

/// The commit index at each of the last [`APPLY_LAG_TICKS`] ticks, oldest first.
#[derive(Debug, Default)]
pub(super) struct CommitHistory([u64; APPLY_LAG_TICKS]);

/// A token bucket for command bytes, which exists only during and shortly after a quorum's lag.
#[derive(Debug)]
struct RateLimit {
    tick_bytes: f64,
    /// Negative after a command that exceeded the credit.
    credit_bytes: f64,
    expiry_tick: u64,
}

#[derive(Debug, Default)]
pub(super) struct AppendLimiter {
    /// Command bytes appended since the last tick; on a follower, the bytes committed.
    appended_bytes: u64,
    average_tick_bytes: f64,
    limit: Option<RateLimit>,
}

impl AppendLimiter {
    /// Returns the size at which the next batch is closed; 0 if the leader must wait.
    pub(super) fn get_credit_bytes(&self) -> u64 {
        self.limit.as_ref().map_or(u64::MAX, |limit| limit.credit_bytes as u64)
    }

    /// Adds to the average rate, and spends no credit.
    pub(super) fn count_bytes(&mut self, byte_count: u64) {
        self.appended_bytes += byte_count;
    }

    pub(super) fn record_append(&mut self, byte_count: u64) {
        self.count_bytes(byte_count);
        if let Some(limit) = &mut self.limit {
            limit.credit_bytes -= byte_count as f64;
        }
    }

    fn handle_tick(&mut self, tick: u64, is_quorum_lagging: bool) {
        let appended_bytes = std::mem::take(&mut self.appended_bytes) as f64;
        self.average_tick_bytes += (appended_bytes - self.average_tick_bytes) / AVERAGE_TICKS;
        self.limit.take_if(|limit| limit.expiry_tick <= tick);
        if is_quorum_lagging {
            let credit_bytes = self.limit.as_ref().map_or(0.0, |limit| limit.credit_bytes.min(0.0));
            self.limit = Some(RateLimit {
                tick_bytes: self.average_tick_bytes.max(RESUMED_TICK_BYTES_MIN),
                credit_bytes: credit_bytes + TICK_BYTES_MIN,
                expiry_tick: tick + LIMITED_TICKS,
            });
        } else if let Some(limit) = &mut self.limit {
            limit.tick_bytes *= GROWTH_FACTOR;
            limit.credit_bytes =
                (limit.credit_bytes + limit.tick_bytes).min(limit.tick_bytes * BURST_TICKS);
        }
    }
}

impl Replica {
    pub(super) fn tick_flow_control(&mut self, context: &mut Context) {
        self.tick_contention(context);
        self.commit_history.0.rotate_left(1);
        self.commit_history.0[APPLY_LAG_TICKS - 1] = self.commit_index();
        let is_quorum_lagging = self.is_leader() && self.is_quorum_lagging(context);
        self.limiter.handle_tick(context.tick, is_quorum_lagging);
        if self.limiter.limit.is_some() {
            self.drop_commands_before(context, context.tick.saturating_sub(QUEUE_TIMEOUT_TICKS));
        }
    }

    /// Returns whether the state machine or the WAL is slower than the entries arrive.
    pub(super) fn is_lagging(&self, context: &Context) -> bool {
        let is_overdue = |tick| tick + WAL_LAG_TICKS <= context.tick;
        self.raft.raft_log.applied < self.commit_history.0[0]
            || (context.wal.unsynced_bytes() > WAL_LAG_BYTES_MIN
                && context.wal.find_oldest_unsynced_tick().is_some_and(is_overdue))
    }

    /// Returns whether a replica lags and no quorum is current without it. A minority that lags
    /// limits nothing, even if it includes the leader.
    fn is_quorum_lagging(&self, context: &Context) -> bool {
        let (shard, tick, detector) = (self.shard(), context.tick, &context.detector);
        let peers = context.cell.members.iter().map(|it| it.id).filter(|&id| id != context.node);
        let is_lagging = self.is_lagging(context);
        let current_count = peers.clone().filter(|&id| detector.can_lead(id, shard, tick)).count()
            + usize::from(!is_lagging);
        current_count < QUORUM
            && (is_lagging || peers.into_iter().any(|id| detector.is_lagging(id, shard, tick)))
    }
}
