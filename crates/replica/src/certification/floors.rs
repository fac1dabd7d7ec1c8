//! The floors that a round's coordinator has heard from its peers.

use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{NodeId, ShardId, ShardMask};

use super::message::{CommittedHead, find_head};

/// Peers that must sign. The coordinator always signs, since it answers from its own state.
pub(super) const PEER_QUORUM: usize = QUORUM - 1;

#[derive(Default)]
pub(super) struct PeerFloors {
    /// In the order of each peer's first reply.
    reports: Vec<PeerReport>,
}

struct PeerReport {
    peer: NodeId,
    floors: Vec<CommittedHead>,
    stalled_shards: ShardMask,
}

impl PeerFloors {
    /// Replaces `peer`'s `stalled_shards`, and its `floors` if the reply carried them.
    pub(super) fn record_reply(
        &mut self,
        peer: NodeId,
        floors: Option<Vec<CommittedHead>>,
        stalled_shards: ShardMask,
    ) {
        let Some(report) = self.reports.iter_mut().find(|report| report.peer == peer) else {
            let floors = floors.unwrap_or_default();
            return self.reports.push(PeerReport { peer, floors, stalled_shards });
        };
        report.stalled_shards = stalled_shards;
        if let Some(floors) = floors {
            report.floors = floors;
        }
    }

    /// Returns whether enough peers have replied for a quorum with the coordinator.
    pub(super) fn has_quorum(&self) -> bool {
        self.reports.len() >= PEER_QUORUM
    }

    /// Returns the first [`PEER_QUORUM`] peers that replied, if both can soon sign all of `shards`.
    pub(super) fn find_first_pair(&self, shards: ShardMask) -> Option<[NodeId; PEER_QUORUM]> {
        let reports = self.reports.first_chunk::<PEER_QUORUM>()?;
        (shards.iter().all(|shard| self.find_first_peers_floor(shard).is_some()))
            .then(|| reports.each_ref().map(|report| report.peer))
    }

    /// Iterates over the floors of `shard`, each with whether its replica is stalled.
    pub(super) fn iter(&self, shard: ShardId) -> impl Iterator<Item = (bool, &CommittedHead)> {
        self.reports.iter().filter_map(move |report| {
            Some((report.stalled_shards.contains(shard), find_head(&report.floors, shard)?))
        })
    }

    /// Returns the lowest floor at which [`PEER_QUORUM`] peers can sign.
    ///
    /// A stalled replica counts last. Its floor is the lowest precisely because it is far behind,
    /// and a proposal that relied on its signature would wait for a timeout.
    pub(super) fn find_quorum_floor(&self, shard: ShardId) -> Option<&CommittedHead> {
        let mut floors: Vec<_> = self.iter(shard).collect();
        floors.sort_by_key(|(is_stalled, floor)| (*is_stalled, floor.head.size));
        let quorum_floors = floors.get(..PEER_QUORUM)?.iter().map(|(_, floor)| *floor);
        quorum_floors.max_by_key(|floor| floor.head.size)
    }

    /// Returns the lowest floor at which the first [`PEER_QUORUM`] peers that replied can all sign,
    /// unless the replica of one of them is stalled or not active.
    pub(super) fn find_first_peers_floor(&self, shard: ShardId) -> Option<&CommittedHead> {
        let [first, second] = self.reports.first_chunk::<PEER_QUORUM>()?.each_ref().map(|report| {
            find_head(&report.floors, shard).filter(|_| !report.stalled_shards.contains(shard))
        });
        Some(std::cmp::max_by_key(first?, second?, |floor| floor.head.size))
    }

    /// Returns those of `shards` that too few of the peers heard can sign soon.
    pub(super) fn find_stalled_shards(&self, shards: ShardMask) -> ShardMask {
        let count_signers = |shard| self.iter(shard).filter(|(is_stalled, _)| !is_stalled).count();
        shards.iter().filter(|shard| count_signers(*shard) < PEER_QUORUM).collect()
    }
}
