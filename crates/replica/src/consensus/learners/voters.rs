//! What a learner knows of its cell's voters, from their answers to its pings.
//!
//! Its [lease](crate::consensus::lease) needs three voters, since it is no member itself. One of
//! them has applied each acknowledged write, unless that process was superseded on another host. Then
//! three of its peers have stored the newer incarnation, and one of those is among the other two.

use std::collections::BTreeMap;
use std::time::Duration;

use freshledger_protocol::limits::{CELL_SIZE, QUORUM};
use freshledger_protocol::{Cell, NodeId, ShardId};
use freshledger_wire::AvoidedShares;

use super::message::{ActiveReplica, VoterReport};
use crate::BrokenVariant;
use crate::consensus::lease::ShardLease;
use crate::consensus::tuning::{HEARTBEAT_TICKS, LEASE_TICKS};

/// A voter counts as silent after this many ticks without a report.
const SILENCE_TICKS: u64 = 3 * HEARTBEAT_TICKS;
/// A learner prefers the other voters to one that this share of clients avoids.
const SLOW_PERCENT_MIN: u8 = 25;

/// The last report of each member of the current epoch.
#[derive(Default)]
pub(super) struct Voters(BTreeMap<NodeId, Voter>);

struct Voter {
    report: VoterReport,
    tick: u64,
    is_connected: bool,
    round_trip: Duration,
    /// Whether another voter's report names a newer incarnation of it.
    is_superseded: bool,
    leases: BTreeMap<ShardId, ShardLease>,
}

impl Voters {
    /// Takes the answer to a ping of this process, from which a lease runs for `lease_duration`.
    pub(super) fn record_report(
        &mut self,
        from: NodeId,
        report: VoterReport,
        (now, tick): (Duration, u64),
        lease_duration: Duration,
        get_own_size: impl Fn(ShardId) -> u64,
    ) {
        let sent_micros = report.ping_id.monotonic_micros;
        if self.0.get(&from).is_some_and(|it| it.report.ping_id.monotonic_micros > sent_micros) {
            return;
        }
        let incarnation = report.incarnations.get(from);
        let previous =
            self.0.remove(&from).filter(|it| it.report.incarnations.get(from) == incarnation);
        let mut leases = previous.map(|voter| voter.leases).unwrap_or_default();
        let sent_at = Duration::from_micros(sent_micros);
        for (&shard, replica) in &report.replicas {
            let lease = leases.entry(shard).or_default();
            lease.record_size(replica.applied_size, sent_at + lease_duration, get_own_size(shard));
        }
        let round_trip = now.saturating_sub(sent_at);
        let voter =
            Voter { report, tick, is_connected: true, round_trip, is_superseded: false, leases };
        self.0.insert(from, voter);
        self.0.retain(|_, voter| tick <= voter.tick + LEASE_TICKS);
        for node in Vec::from_iter(self.0.keys().copied()) {
            let newest = self.0.values().map(|voter| voter.report.incarnations.get(node)).max();
            let voter = self.0.get_mut(&node).expect("the key was just listed");
            voter.is_superseded = Some(voter.report.incarnations.get(node)) < newest
                && !BrokenVariant::LearnerIgnoresIncarnations.is_enabled();
        }
    }

    pub(super) fn record_disconnection(&mut self, node: NodeId) {
        self.0.entry(node).and_modify(|voter| voter.is_connected = false);
    }

    /// Returns the report of `node`, unless it is silent.
    pub(super) fn find_report(&self, node: NodeId, tick: u64) -> Option<&VoterReport> {
        self.list_answering(tick).find(|(id, _)| *id == node).map(|(_, voter)| &voter.report)
    }

    fn list_answering(&self, tick: u64) -> impl Iterator<Item = (NodeId, &Voter)> {
        let voters = self.0.iter().map(|(id, voter)| (*id, voter));
        voters.filter(move |(_, voter)| voter.is_connected && tick < voter.tick + SILENCE_TICKS)
    }

    fn list_replicas(
        &self,
        shard: ShardId,
        tick: u64,
    ) -> impl Iterator<Item = (NodeId, &ActiveReplica)> {
        self.list_answering(tick)
            .filter_map(move |(id, it)| Some((id, it.report.replicas.get(&shard)?)))
    }

    /// Spreads the snapshots of a cell's shards evenly over their active replicas.
    pub(super) fn choose_snapshot_source(&self, shard: ShardId, tick: u64) -> Option<NodeId> {
        let voter_count = self.list_replicas(shard, tick).count();
        let index = shard.index().checked_rem(voter_count)?;
        self.list_replicas(shard, tick).nth(index).map(|(id, _)| id)
    }

    pub(super) fn find_leader(&self, shard: ShardId, tick: u64) -> Option<NodeId> {
        let leaders = self.list_replicas(shard, tick).filter(|(_, replica)| replica.is_leader);
        leaders.max_by_key(|(_, replica)| replica.commit_index).map(|(id, _)| id)
    }

    pub(super) fn find_commit_index(&self, shard: ShardId, tick: u64) -> u64 {
        self.list_replicas(shard, tick).map(|(_, replica)| replica.commit_index).max().unwrap_or(0)
    }

    /// Lists the commit index of each active replica of `shard`, and when the ping for it was sent.
    pub(super) fn list_commits(
        &self,
        shard: ShardId,
        tick: u64,
    ) -> impl Iterator<Item = (u64, Duration)> {
        self.list_answering(tick).filter_map(move |(_, Voter { report, .. })| {
            let sent_at = Duration::from_micros(report.ping_id.monotonic_micros);
            Some((report.replicas.get(&shard)?.commit_index, sent_at))
        })
    }

    pub(super) fn find_shortest_round_trip(&self, tick: u64) -> Option<Duration> {
        self.list_answering(tick).map(|(_, voter)| voter.round_trip).min()
    }

    pub(super) fn get_lease_expiry(&self, shard: ShardId) -> Duration {
        let mut expiries = [Duration::ZERO; CELL_SIZE];
        let leases =
            self.0.values().filter(|it| !it.is_superseded).flat_map(|it| it.leases.get(&shard));
        expiries.iter_mut().zip(leases).for_each(|(expiry, lease)| *expiry = lease.expiry);
        expiries.sort_unstable();
        let voter_count =
            if BrokenVariant::LearnerLeaseFromTwoVoters.is_enabled() { 2 } else { QUORUM };
        expiries[CELL_SIZE - voter_count]
    }

    /// Returns the best member of `cell` for `learner` in `zone`. Equal ones share the learners.
    pub(super) fn choose_voter(
        &self,
        cell: &Cell,
        (learner, zone): (NodeId, &str),
        tick: u64,
        get_penalty: impl Fn(NodeId) -> u64,
    ) -> NodeId {
        let best = cell.members.iter().min_by_key(|member| {
            let report = self.find_report(member.id, tick);
            let is_slow = self.list_answering(tick).any(|(_, voter)| {
                (SLOW_PERCENT_MIN..=AvoidedShares::PERCENT_MAX)
                    .contains(&voter.report.shares.get_percent(member.id))
            });
            (
                report.map_or(usize::MAX, |it| cell.shards.len().saturating_sub(it.replicas.len())),
                get_penalty(member.id),
                is_slow,
                member.zone != zone,
                freshledger_merkle::log::hash_leaf(&freshledger_protocol::encode(&(
                    learner, member.id,
                ))),
            )
        });
        best.expect("a cell has members").id
    }
}
