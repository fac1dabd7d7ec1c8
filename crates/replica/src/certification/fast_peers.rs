//! Decides when a round asks only two peers first, which saves two of its five signatures.
//!
//! To the other peers that is the same as a delayed proposal, so no safety rule depends on it.

use std::time::Duration;

use freshledger_protocol::NodeId;

use super::floors::PEER_QUORUM;

/// Rounds that must succeed in sequence first. One round in this many still asks every peer, so
/// that a faster one is noticed.
const SUCCESS_COUNT_MIN: u64 = 16;
/// With longer gaps between rounds, the saved CPU is not worth the risk of a late answer.
const ROUND_GAP_MAX: Duration = Duration::from_millis(5);

pub(super) type PeerPair = [NodeId; PEER_QUORUM];

/// A round succeeds if its first two replies sign all of its first proposal.
#[derive(Default)]
pub(super) struct FastPeers {
    /// The signers of the last round, if it succeeded.
    peers: Option<PeerPair>,
    success_count: u64,
    recorded_at: Duration,
}

impl FastPeers {
    /// Records the `signers` of a round that succeeded, or `None` for any other round.
    pub(super) fn record_round(&mut self, signers: Option<PeerPair>, now: Duration) {
        self.success_count = signers.map_or(0, |_| self.success_count + 1);
        (self.peers, self.recorded_at) = (signers, now);
    }

    /// Returns the peers that a new round asks first, or `None` if it asks all.
    pub(super) fn choose_peers(&self, now: Duration) -> Option<PeerPair> {
        self.peers.filter(|_| {
            self.success_count > SUCCESS_COUNT_MIN
                && !self.success_count.is_multiple_of(SUCCESS_COUNT_MIN)
                && now <= self.recorded_at + ROUND_GAP_MAX
        })
    }
}
