//! The health of peers, by their pongs, their frames and the fitness that they report.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::{NodeId, ShardId, ShardMask};

use super::tuning::{ELECTION_TICKS, HEARTBEAT_TICKS};

/// A peer counts as down if it has answered no ping of the last this many ticks.
const PONG_TIMEOUT_TICKS: u64 = ELECTION_TICKS - 2;
/// A peer counts as silent after this many ticks without a frame, in which two pings were due.
const SILENCE_TICKS: u64 = 2 * HEARTBEAT_TICKS;
/// A peer receives leaderships only after it has been up this long, in case it is flapping.
const STABLE_TICKS: u64 = 4 * ELECTION_TICKS;
/// A peer counts as unfit for this many ticks after it last reported so, in case it is flapping.
const UNFIT_TICKS: u64 = 6 * ELECTION_TICKS;

/// Why a node should lead no shard. It hands its shards to fit peers, and campaigns after them.
/// While no peer is fit, it keeps leading.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum UnfitReason {
    /// Its clock is outside the bound.
    ClockSkew,
    /// It is far slower than the other members.
    Slow,
}

/// What a node reports about its ability to lead any shard. It is separate from a pong's
/// `eligible_shards`, whose absence means a lag and so limits the leader's appends.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Fitness {
    /// Whether a majority of the members answers it. Otherwise it would lose an election.
    pub(super) has_majority: bool,
    pub(super) unfit_reason: Option<UnfitReason>,
}

#[derive(Debug, Clone, Copy)]
struct PeerHealth {
    up_since_tick: u64,
    expiry_tick: u64,
    /// Like `expiry_tick`, but it runs from the arrival of the last pong.
    silence_tick: u64,
    /// The arrival of the last pong that took less than [`PONG_TIMEOUT_TICKS`].
    timely_tick: u64,
    eligible_shards: ShardMask,
    /// The shards that ceased to be eligible while the peer was up. A replica that is still
    /// starting is not among them.
    lagging_shards: ShardMask,
    /// When `lagging_shards` was last not empty.
    lag_tick: Option<u64>,
    /// As last reported. Below format version 3 it is always `true`.
    has_majority: bool,
    unfit_until_tick: u64,
}

impl Default for PeerHealth {
    /// Peers count as up at first, so that nodes that start together do not all campaign at once.
    fn default() -> Self {
        Self {
            up_since_tick: 0,
            expiry_tick: PONG_TIMEOUT_TICKS,
            silence_tick: PONG_TIMEOUT_TICKS,
            timely_tick: 0,
            eligible_shards: ShardMask::EMPTY,
            lagging_shards: ShardMask::EMPTY,
            lag_tick: None,
            has_majority: true,
            unfit_until_tick: 0,
        }
    }
}

/// Tracks peers by round trips, so a peer behind a slow or one-way link counts as down.
#[derive(Debug, Default)]
pub(super) struct FailureDetector {
    peers: BTreeMap<NodeId, PeerHealth>,
    /// When each peer's last frame arrived.
    frame_ticks: BTreeMap<NodeId, u64>,
    /// The tick and the time of the ping that is being timed, until any peer answers it.
    timed_ping: Option<(u64, Duration)>,
    round_trip: Duration,
}

impl FailureDetector {
    /// If `is_congested`, the pongs of all peers are late, so a short gap does not show that `peer` flaps.
    pub(super) fn record_pong(
        &mut self,
        peer: NodeId,
        ping_tick: u64,
        shards: ShardMask,
        tick: u64,
        is_congested: bool,
    ) {
        let health = self.peers.entry(peer).or_default();
        if tick >= health.expiry_tick {
            let timely_tick = health.timely_tick;
            let is_only_late = is_congested && tick < health.silence_tick + 2 * ELECTION_TICKS;
            *health = PeerHealth {
                up_since_tick: if is_only_late { health.up_since_tick } else { tick },
                expiry_tick: 0,
                timely_tick,
                ..PeerHealth::default()
            };
        }
        health.lagging_shards = (health.lagging_shards | health.eligible_shards) - shards;
        if !health.lagging_shards.is_empty() {
            health.lag_tick = Some(tick);
        }
        health.expiry_tick = health.expiry_tick.max(ping_tick.min(tick) + PONG_TIMEOUT_TICKS);
        if tick < health.expiry_tick {
            health.timely_tick = tick;
        }
        health.silence_tick = tick + PONG_TIMEOUT_TICKS;
        health.eligible_shards = shards;
    }

    pub(super) fn record_fitness(&mut self, peer: NodeId, fitness: Fitness, tick: u64) {
        let health = self.peers.entry(peer).or_default();
        health.has_majority = fitness.has_majority;
        if fitness.unfit_reason.is_some() {
            health.unfit_until_tick = tick + UNFIT_TICKS;
        }
    }

    pub(super) fn start_round_trip(&mut self, ping_tick: u64, now: Duration) {
        self.timed_ping.get_or_insert((ping_tick, now));
    }

    pub(super) fn finish_round_trip(&mut self, ping_tick: u64, now: Duration) {
        if let Some((_, sent_at)) = self.timed_ping.take_if(|(tick, _)| *tick <= ping_tick) {
            self.round_trip = now - sent_at;
        }
    }

    /// Returns the last round trip, or the age of an unanswered ping if that is longer.
    pub(super) fn get_round_trip(&self, now: Duration) -> Duration {
        self.timed_ping.map_or(self.round_trip, |(_, sent_at)| self.round_trip.max(now - sent_at))
    }

    pub(super) fn record_frame(&mut self, peer: NodeId, tick: u64) {
        self.frame_ticks.insert(peer, tick);
    }

    /// Holds sooner than `!is_up`, since a wrong guess moves only clients. It does not hold for a
    /// peer whose pongs are only late, with which a quorum still works.
    pub(super) fn is_silent(&self, peer: NodeId, tick: u64) -> bool {
        tick >= self.get_health(peer).silence_tick
            || tick >= self.frame_ticks.get(&peer).unwrap_or(&0) + SILENCE_TICKS
    }

    /// Returns whether no frame of `peer` has arrived for an election timeout.
    pub(super) fn is_absent(&self, peer: NodeId, tick: u64) -> bool {
        tick >= self.frame_ticks.get(&peer).unwrap_or(&0) + ELECTION_TICKS
    }

    pub(super) fn record_failure(&mut self, peer: NodeId) {
        let health = self.peers.entry(peer).or_default();
        (health.expiry_tick, health.silence_tick) = (0, 0);
    }

    pub(super) fn is_up(&self, peer: NodeId, tick: u64) -> bool {
        tick < self.get_health(peer).expiry_tick
    }

    pub(super) fn can_lead(&self, peer: NodeId, shard: ShardId, tick: u64) -> bool {
        self.is_up(peer, tick) && self.get_health(peer).eligible_shards.contains(shard)
    }

    /// Returns whether `peer` is up and can win an election.
    pub(super) fn has_majority(&self, peer: NodeId, tick: u64) -> bool {
        self.is_up(peer, tick) && self.get_health(peer).has_majority
    }

    /// Returns whether `peer` has a majority, and has not reported an [`UnfitReason`] recently.
    pub(super) fn is_fit(&self, peer: NodeId, tick: u64) -> bool {
        self.has_majority(peer, tick) && tick >= self.get_health(peer).unfit_until_tick
    }

    pub(super) fn is_lagging(&self, peer: NodeId, shard: ShardId, tick: u64) -> bool {
        self.is_up(peer, tick) && self.get_health(peer).lagging_shards.contains(shard)
    }

    /// Returns whether any replica of `peer` lagged within the last `tick_count` ticks.
    pub(super) fn has_lagged_within(&self, peer: NodeId, tick_count: u64, tick: u64) -> bool {
        self.get_health(peer).lag_tick.is_some_and(|lag_tick| tick < lag_tick + tick_count)
    }

    pub(super) fn is_stable(&self, peer: NodeId, tick: u64) -> bool {
        tick >= self.get_health(peer).up_since_tick + STABLE_TICKS
    }

    /// Returns the ticks since the last pong of `peer` that was not late.
    pub(super) fn count_late_ticks(&self, peer: NodeId, tick: u64) -> u64 {
        tick - self.get_health(peer).timely_tick
    }

    fn get_health(&self, peer: NodeId) -> PeerHealth {
        self.peers.get(&peer).copied().unwrap_or_default()
    }
}
