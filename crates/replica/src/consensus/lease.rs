//! Until when a replica may disclose data from its applied state without a certificate.
//!
//! A write is acknowledged only after three members have applied it, so any three members include
//! one of them. Suppose that two active peers answer a ping and then report their commit positions.
//! A replica that has reached both positions holds every write that was acknowledged before the
//! ping, and so every such revocation of a credential. Its lease runs from that ping.
//!
//! The node's clock may have stopped during a pause, so the ticks in each peer's pings measure the
//! lease too. It ends by whichever count is first. A node that hears no peer cannot tell such a pause
//! from none, and serves the rest of its lease from the state before the pause.
//!
//! No certified answer depends on a lease.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use freshledger_protocol::limits::{CELL_SIZE, QUORUM};
use freshledger_protocol::{NodeId, ShardId, ShardMask};

use super::Consensus;
use super::tuning::{HEARTBEAT_TICKS, LEASE_TICKS};

#[derive(Default)]
pub(super) struct Leases {
    /// The tick of each recent ping, and the expiry of a lease that runs from it.
    pings: VecDeque<(u64, Duration)>,
    peers: BTreeMap<NodeId, PeerLease>,
    /// What the monotonic clock has provably lost. All times here include it.
    lost_time: Duration,
}

struct PeerLease {
    /// The expiry of the last ping that the peer has answered.
    pong_expiry: Duration,
    /// The tick of its last own ping, and the earliest time at which it can have sent that.
    last_ping: Option<(u64, Duration)>,
    /// The shards that the peer could lead at that time.
    eligible_shards: ShardMask,
    /// By shard index.
    shards: [ShardLease; u64::BITS as usize],
}

#[derive(Clone, Copy, Default)]
pub(super) struct ShardLease {
    pub(super) expiry: Duration,
    /// A reported size that the replica has not reached, and the expiry that it then gives.
    pending: Option<(u64, Duration)>,
}

impl ShardLease {
    /// Keeps the oldest pending size, because a replica under load never reaches the newest.
    pub(super) fn record_size(&mut self, reported_size: u64, expiry: Duration, own_size: u64) {
        let reached = self.pending.take_if(|(size, _)| *size <= own_size);
        self.expiry = self.expiry.max(reached.map_or(Duration::ZERO, |(_, expiry)| expiry));
        if reported_size <= own_size {
            self.expiry = self.expiry.max(expiry);
        } else {
            self.pending.get_or_insert((reported_size, expiry));
        }
    }
}

impl Consensus {
    /// Returns the monotonic time at which the lease of `shard` ends, or zero if it has none.
    pub fn get_lease_expiry(&self, shard: ShardId) -> Duration {
        if !self.is_active(shard) {
            return Duration::ZERO;
        }
        let mut expiries = [Duration::ZERO; CELL_SIZE];
        for (expiry, member) in expiries.iter_mut().zip(&self.context.cell.members) {
            *expiry = match self.leases.peers.get(&member.id) {
                _ if member.id == self.context.node => Duration::MAX,
                peer => peer.map_or(Duration::ZERO, |peer| peer.shards[shard.index()].expiry),
            };
        }
        expiries.sort_unstable();
        expiries[CELL_SIZE - QUORUM].saturating_sub(self.leases.lost_time)
    }

    pub(super) fn record_lease_ping(&mut self) {
        let (Leases { pings, lost_time, .. }, context) = (&mut self.leases, &self.context);
        if pings.len() as u64 == LEASE_TICKS / HEARTBEAT_TICKS {
            pings.pop_front();
        }
        let duration = context.tuning.tick_interval() * LEASE_TICKS as u32;
        pings.push_back((context.tick, context.now.monotonic + *lost_time + duration));
    }

    /// Takes the `tick` of a ping from `from`. Ticks are at least an interval apart, and this ping
    /// follows the last one that `from` has answered, so neither delay nor loss overstates the time.
    pub(super) fn record_peer_tick(&mut self, from: NodeId, tick: u64) {
        let Some(peer) = self.leases.peers.get_mut(&from) else { return };
        let interval = self.context.tuning.tick_interval();
        let counted_time = peer.last_ping.map_or(Duration::ZERO, |(last_tick, time)| {
            time + interval * tick.saturating_sub(last_tick).min(2 * LEASE_TICKS) as u32
        });
        let sent_at = counted_time.max(peer.pong_expiry - interval * LEASE_TICKS as u32);
        peer.last_ping = Some((tick, sent_at));
        let lost_time = sent_at.saturating_sub(self.context.now.monotonic);
        self.leases.lost_time = self.leases.lost_time.max(lost_time);
    }

    pub(super) fn record_lease_pong(
        &mut self,
        from: NodeId,
        tick: u64,
        eligible_shards: ShardMask,
    ) {
        let mut pings = self.leases.pings.iter();
        let Some(&(_, pong_expiry)) = pings.find(|(ping_tick, _)| *ping_tick == tick) else {
            return;
        };
        let peer = self.leases.peers.entry(from).or_insert_with(|| PeerLease {
            pong_expiry,
            last_ping: None,
            eligible_shards,
            shards: [ShardLease::default(); _],
        });
        (peer.pong_expiry, peer.eligible_shards) = (pong_expiry, eligible_shards);
    }

    /// Takes the `applied_sizes` that `from` has reported, one for each shard of the cell.
    pub(super) fn record_lease_sizes(&mut self, from: NodeId, applied_sizes: &[u64]) {
        let Some(peer) = self.leases.peers.get_mut(&from) else { return };
        for (shard, &size) in self.context.cell.shards.iter().zip(applied_sizes) {
            // An inactive replica reports 0, like an active one with an empty log.
            if size > 0 || peer.eligible_shards.contains(shard) {
                let own_size = self.replicas.get(shard).applied_size();
                peer.shards[shard.index()].record_size(size, peer.pong_expiry, own_size);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replica_that_always_trails_renews_its_lease_from_the_size_that_it_has_reached() {
        let mut lease = ShardLease::default();
        let expiries = [10, 11, 12, 13, 14].map(|size| {
            lease.record_size(size, Duration::from_secs(size), size - 2);
            lease.expiry.as_secs()
        });
        assert_eq!(expiries, [0, 0, 10, 10, 12]);
    }
}
