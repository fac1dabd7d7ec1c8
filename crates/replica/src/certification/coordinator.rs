//! The rounds that a node coordinates: when they start, and when they end.

use std::collections::BTreeMap;
use std::time::Duration;

use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{NodeId, ShardId, ShardMask};

use super::access::RaftAccess;
use super::context::Context;
use super::message::{CommittedHead, ProposalKind, Reply};
use super::requests::{QueuedRequest, Requests};
use super::round::Round;

/// The resolution of the runtime's timers. A shorter spacing is omitted, not rounded up.
const ROUND_SPACING_MIN: Duration = Duration::from_millis(1);
/// The rounds that start, evenly spaced, within one round trip to a delayed member.
const DELAYED_PIPELINE_DEPTH: u32 = 12;

/// When a round started, and the least time from then to the next one.
#[derive(Clone, Copy, Default)]
struct RoundStart {
    started_at: Duration,
    spacing: Duration,
}

pub(super) struct Coordinator {
    /// The secret from which the salts derive.
    seed: [u8; 32],
    /// The unfinished rounds, oldest first.
    rounds: Vec<Round>,
    last_start: RoundStart,
    /// That of the last round with a restore. Only its restores count for its spacing.
    last_restore_start: RoundStart,
    /// The round trips that the last finished round took.
    trip_count: u32,
    /// The last result of [`RaftAccess::get_quorum_delay`].
    quorum_delay: Duration,
    /// The last result of [`RaftAccess::get_send_time`]. A round that starts then has newer heads.
    send_time: Duration,
    /// Floors that were not reached within `lag_timeout`. Their shards are refused until they are.
    overdue_floors: BTreeMap<ShardId, CommittedHead>,
}

impl Coordinator {
    pub(super) fn new(seed: [u8; 32]) -> Self {
        Self {
            seed,
            rounds: Vec::new(),
            last_start: RoundStart::default(),
            last_restore_start: RoundStart::default(),
            trip_count: 1,
            quorum_delay: Duration::ZERO,
            send_time: Duration::ZERO,
            overdue_floors: BTreeMap::new(),
        }
    }

    pub(super) fn round_count(&self) -> usize {
        self.rounds.len()
    }

    pub(super) fn list_lagging_shards(&self) -> ShardMask {
        self.overdue_floors.keys().copied().collect()
    }

    /// Returns the lowest size of `shard` that a round may still propose.
    pub(super) fn find_lowest_floor(&self, shard: ShardId) -> Option<u64> {
        self.rounds.iter().find_map(|round| round.find_floor(shard))
    }

    pub(super) fn handle_reply(
        &mut self,
        context: &mut Context,
        raft: &mut impl RaftAccess,
        from: NodeId,
        reply: Reply,
    ) {
        context.forward_commit_hints(raft, reply.floors.as_deref().unwrap_or_default());
        if let Some(round) = self.rounds.iter_mut().rfind(|r| r.nonce_root == reply.nonce_root) {
            round.handle_reply(context, from, reply);
        }
    }

    pub(super) fn abandon_rounds(&mut self, requests: &mut Requests) {
        self.rounds.drain(..).for_each(|round| round.requeue_waiters(requests));
    }

    pub(super) fn retain_floors(&mut self, shards: ShardMask) {
        self.overdue_floors.retain(|shard, _| shards.contains(*shard));
    }

    pub(super) fn advance_rounds(
        &mut self,
        context: &mut Context,
        raft: &mut impl RaftAccess,
        requests: &mut Requests,
    ) {
        (self.quorum_delay, self.send_time) = (raft.get_quorum_delay(), raft.get_send_time());
        self.overdue_floors.retain(|_, floor| !context.has_reached(floor));
        for index in 0..self.rounds.len() {
            let (earlier_rounds, later_rounds) = self.rounds.split_at_mut(index);
            let round = &mut later_rounds[0];
            for floor in round.find_overdue_floors(context) {
                round.refuse_shards(context, requests, floor.head.shard.into(), &Refusal::Lagging);
                self.overdue_floors.insert(floor.head.shard, floor);
            }
            round.advance(context, raft, requests, earlier_rounds);
        }
        for round in self.rounds.extract_if(.., |round| round.is_finished(context)) {
            self.trip_count = round.count_trips();
            round.requeue_waiters(requests);
        }
        if self.find_start_time(context, requests).is_some_and(|time| time <= context.now) {
            self.start_round(context, raft, requests);
        }
    }

    pub(super) fn next_deadline(&self, context: &Context, requests: &Requests) -> Option<Duration> {
        // An outstanding reply causes a flush anyway, but that of a delayed member comes too late.
        let is_idle = !self.rounds.iter().any(Round::is_awaiting_replies);
        let needs_timer = is_idle || !self.quorum_delay.is_zero() || self.send_time > context.now;
        let start_time = self.find_start_time(context, requests).filter(|_| needs_timer);
        self.rounds.iter().map(Round::next_deadline).chain(start_time).min()
    }

    /// Returns when the next round may start; `None` if no nonce waits or the pipeline is full.
    ///
    /// A restore waits no longer than it would without the other requests.
    fn find_start_time(&self, context: &Context, requests: &Requests) -> Option<Duration> {
        if !requests.has_queued_request() {
            return None;
        }
        let pipeline = self.rounds.iter().filter(|round| round.is_awaiting_replies());
        let restore_limit = requests.has_queued_restore().then(|| {
            (self.last_restore_start, pipeline.clone().filter(|round| round.has_restore).count())
        });
        (restore_limit.into_iter().chain([(self.last_start, pipeline.count())]))
            .filter_map(|(last, count)| self.find_next_start(context, requests, last, count))
            .min()
    }

    /// Returns when a round may follow `last` while `pipelined_count` rounds are in the pipeline.
    ///
    /// A round leaves the pipeline when a quorum has replied, so a stalled shard never fills it.
    fn find_next_start(
        &self,
        context: &Context,
        requests: &Requests,
        last: RoundStart,
        pipelined_count: usize,
    ) -> Option<Duration> {
        let spacing = match pipelined_count {
            0 => last.spacing,
            // `pipeline_depth` rounds would start together, and later nonces wait a whole trip.
            _ if !self.quorum_delay.is_zero() => self.quorum_delay / DELAYED_PIPELINE_DEPTH,
            count if count >= context.tuning.pipeline_depth => return None,
            _ if requests.has_queued_read() => last.spacing.max(context.tuning.pipeline_spacing),
            _ => last.spacing.max(context.tuning.write_pipeline_spacing),
        };
        Some(self.send_time.max(last.started_at + spacing))
    }

    fn start_round(
        &mut self,
        context: &mut Context,
        raft: &mut impl RaftAccess,
        requests: &mut Requests,
    ) {
        if self.rounds.len() >= context.tuning.round_count_max {
            // The oldest rounds are the first that a lagging peer will sign, and the newest are
            // on their second trip.
            self.rounds.remove(self.rounds.len() / 2).requeue_waiters(requests);
        }
        let mut batch = requests.take_batch(context, raft, self.list_lagging_shards());
        if batch.is_empty() {
            return;
        }
        context.metrics.nonce_count += batch.len() as u64;
        let (started_at, restores) =
            (context.now, batch.iter().filter(|request| request.is_restore));
        self.last_start = RoundStart {
            started_at,
            spacing: compute_spacing(context, batch.iter(), self.trip_count),
        };
        if restores.clone().next().is_some() {
            self.last_restore_start = RoundStart {
                started_at,
                spacing: compute_spacing(context, restores, self.trip_count),
            };
        }
        let timed_batch = batch.extract_if(.., |request| request.is_timed).collect();
        for (batch, kind) in [(batch, ProposalKind::Plain), (timed_batch, ProposalKind::Timed)] {
            if !batch.is_empty() {
                let salt = context.derive_round_salt(&self.seed);
                self.rounds.push(Round::start(context, raft, batch, kind, salt));
            }
        }
    }
}

/// Returns the least time from the round of `batch` to the next. One client never waits for it.
fn compute_spacing<'a>(
    context: &Context,
    batch: impl Iterator<Item = &'a QueuedRequest> + Clone,
    trip_count: u32,
) -> Duration {
    let answer_count: usize = batch.clone().map(|request| request.shards.len()).sum();
    let spacing = context.tuning.round_spacing_unit * answer_count.isqrt() as u32;
    // A spacing longer than a round would dominate the latency, and leave cores idle under
    // closed-loop clients.
    let spacing = spacing.min(context.reply_delay() * trip_count);
    if batch.count() == 1 || spacing < ROUND_SPACING_MIN {
        return Duration::ZERO;
    }
    spacing.min(context.tuning.round_spacing_max)
}
