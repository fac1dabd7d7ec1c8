//! Where leaders belong: a fixed order of succession for each shard, and this node's fitness to lead.

use std::ops::Range;

use freshledger_protocol::limits::{CELL_SIZE, QUORUM};
use freshledger_protocol::{Cell, NodeId, ShardId, ShardMask};

use super::context::Context;
use super::failure_detector::{Fitness, UnfitReason};
use super::tuning::{ELECTION_TICKS, HEARTBEAT_TICKS};

/// The ticks since a peer's last timely pong in which its followers elect other leaders. If it still
/// leads afterwards, a majority hears it in time, and this node must follow it again.
const REPLACEMENT_TICKS: Range<u64> = ELECTION_TICKS + HEARTBEAT_TICKS..4 * ELECTION_TICKS;

impl Context {
    /// Decides whether this node is unfit to lead.
    pub(super) fn find_unfit_reason(&self) -> Option<UnfitReason> {
        let is_slow = self.slow_members.should_hand_over(self.node);
        (self.clock.get_status().is_skewed.then_some(UnfitReason::ClockSkew))
            .or(is_slow.then_some(UnfitReason::Slow))
    }

    /// Returns by how many ticks this node's own slowness delays every pong.
    pub(super) fn count_own_delay_ticks(&self) -> u64 {
        let round_trip = self.detector.get_round_trip(self.now.monotonic);
        let tick_count = round_trip.div_duration_f32(self.tuning.tick_interval()) as u64;
        if self.slow_members.is_slow(self.node) { tick_count.min(self.tick) } else { 0 }
    }

    /// Returns whether to treat `leader` as failed, because its pongs have become late while a majority
    /// without it is far faster. Its own handover would need several of its slow round trips.
    pub(super) fn should_replace_leader(&self, leader: NodeId) -> bool {
        let late_ticks = self.detector.count_late_ticks(leader, self.tick);
        let round_trip_max = self.tuning.election_timeout.as_micros() / 3;
        let is_fast = |peer: &NodeId| {
            self.detector.is_up(*peer, self.tick)
                && self
                    .delays
                    .find_round_trip(*peer)
                    .is_some_and(|it| u128::from(it) < round_trip_max)
        };
        let members = self.cell.members.iter().map(|member| member.id);
        REPLACEMENT_TICKS.contains(&late_ticks) && members.filter(is_fast).count() + 1 >= QUORUM
    }

    pub(super) fn assess_fitness(&self) -> Fitness {
        let members = self.cell.members.iter().map(|member| member.id);
        let reachable = members.filter(|&id| id == self.node || self.detector.is_up(id, self.tick));
        Fitness {
            has_majority: reachable.count() >= QUORUM,
            unfit_reason: self.find_unfit_reason(),
        }
    }
}

/// Returns the cell's members in the order in which they should lead `shard`.
///
/// First choices rotate over the members. The stride varies between the shards of one first
/// choice, so a failed node's shards spread over all survivors. [`CELL_SIZE`] is prime, so every
/// stride visits every member.
pub(super) fn list_succession(cell: &Cell, shard: ShardId) -> impl Iterator<Item = NodeId> {
    let ordinal = ShardMask(cell.shards.0 & (ShardMask::from(shard).0 - 1)).len();
    let stride = 1 + ordinal / CELL_SIZE % (CELL_SIZE - 1);
    (0..CELL_SIZE).map(move |rank| cell.members[(ordinal + rank * stride) % CELL_SIZE].id)
}
