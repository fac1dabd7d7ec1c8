//! The interfaces through which certification uses consensus.

use std::time::Duration;

use freshledger_protocol::{Cell, NodeId, ShardId, ShardMask};

use super::CertificationMessage;
use super::delegation::DelegatedRound;
use super::floors::PEER_QUORUM;
use crate::RaftPosition;

/// What a client's request needs from the logs of a voter or a learner.
pub(crate) trait LogAccess {
    /// Returns whether the replica may record floors, sign and answer.
    fn is_active(&self, shard: ShardId) -> bool;
    /// Returns whether the replica is inactive only until the shard has activated a link's epoch.
    fn is_changing_epoch(&self, _shard: ShardId) -> bool {
        false
    }
    fn leader(&self, shard: ShardId) -> Option<NodeId>;
    /// Hands `write` to its shard's leader. It may be lost.
    fn propose_write(&mut self, write: &crate::EncodedWrite);

    /// Returns those of `shards` whose replica is not active.
    fn find_inactive_shards(&self, shards: ShardMask) -> ShardMask {
        shards.iter().filter(|shard| !self.is_active(*shard)).collect()
    }

    /// Returns those of `shards` for which [`Self::is_changing_epoch`] holds.
    fn find_changing_shards(&self, shards: ShardMask) -> ShardMask {
        shards.iter().filter(|shard| self.is_changing_epoch(*shard)).collect()
    }
}

/// What a voter's rounds need from its Raft groups.
pub(crate) trait RaftAccess: LogAccess {
    fn cell(&self) -> &Cell;
    fn handle_commit_hint(&mut self, shard: ShardId, position: RaftPosition);
    fn send(&mut self, to: NodeId, message: CertificationMessage);
    /// Returns the peers that answer this node, if only two do.
    fn find_sole_pair(&self) -> Option<[NodeId; PEER_QUORUM]>;
    /// Returns a peer that is far slower than the others, if two others answer.
    fn find_dispensable_slow_peer(&self) -> Option<NodeId>;

    /// Returns the round trip to a delayed member that every quorum needs, or else zero.
    fn get_quorum_delay(&self) -> Duration {
        Duration::ZERO
    }

    /// Returns the time before which a proposal would wait for its frame.
    fn get_send_time(&self) -> Duration {
        Duration::ZERO
    }
}

/// What a learner's coordinator needs from its connections to the voters.
pub(crate) trait DelegateAccess: LogAccess {
    /// Sends `round` to the best voter, and returns that voter. The message may be lost.
    fn send_round(&mut self, round: DelegatedRound) -> NodeId;
    /// Makes later rounds prefer other voters to `node`.
    fn report_failure(&mut self, node: NodeId);
    /// Stops serving `shard`, whose head differs from a certified one.
    fn report_divergence(&mut self, shard: ShardId);
}
