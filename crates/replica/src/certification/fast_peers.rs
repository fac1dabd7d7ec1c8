//! Decides which peers a round asks first, and whether they [exchange](super::exchange) floors.
//!
//! To the other peers that is the same as a delayed proposal, so no safety rule depends on it.

use std::time::Duration;

use freshledger_protocol::NodeId;

use super::access::RaftAccess;
use super::floors::PEER_QUORUM;

/// Rounds that must succeed in sequence first. One round in this many still asks every peer, so
/// that a faster one is noticed.
const SUCCESS_COUNT_MIN: u64 = 16;
/// With longer gaps between rounds, the saved CPU is not worth the risk of a late answer.
const ROUND_GAP_MAX: Duration = Duration::from_millis(5);

pub(super) type PeerPair = [NodeId; PEER_QUORUM];

/// The recipients of a round's first proposal.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Recipients {
    All,
    /// A slow peer often replies early that it cannot sign, which would cost a second trip.
    AllExcept(NodeId),
    /// This saves two of five signatures.
    Pair(PeerPair),
    ExchangingPair(PeerPair),
}

impl Recipients {
    pub(super) fn contains(self, peer: NodeId) -> bool {
        match self {
            Self::All => true,
            Self::AllExcept(slow_peer) => peer != slow_peer,
            Self::Pair(pair) | Self::ExchangingPair(pair) => pair.contains(&peer),
        }
    }
}

/// A round succeeds if the first two peers that reply can sign all of its shards.
#[derive(Default)]
pub(super) struct FastPeers {
    /// Those two of the last round, if it succeeded.
    peers: Option<PeerPair>,
    success_count: u64,
    recorded_at: Duration,
    /// A bit for each recent round in which one of their floors was above the first proposal.
    raised_rounds: u8,
}

impl FastPeers {
    /// Records the `signers` of a round that succeeded, or `None` for any other round.
    pub(super) fn record_round(&mut self, signers: Option<PeerPair>, now: Duration) {
        self.success_count = signers.map_or(0, |_| self.success_count + 1);
        (self.peers, self.recorded_at) = (signers, now);
    }

    pub(super) fn record_floors(&mut self, is_raised: bool) {
        self.raised_rounds = self.raised_rounds << 1 | u8::from(is_raised);
    }

    /// Chooses the recipients of a new round.
    pub(super) fn choose_recipients(
        &self,
        now: Duration,
        raft: &impl RaftAccess,
        raised_count_min: u32,
    ) -> Recipients {
        let all = raft.find_dispensable_slow_peer().map_or(Recipients::All, Recipients::AllExcept);
        let fast_pair = self.peers.filter(|pair| {
            pair.iter().all(|peer| all.contains(*peer))
                && self.success_count > SUCCESS_COUNT_MIN
                && !self.success_count.is_multiple_of(SUCCESS_COUNT_MIN)
                && now <= self.recorded_at + ROUND_GAP_MAX
        });
        match raft.find_sole_pair().or(fast_pair) {
            Some(pair) if self.raised_rounds.count_ones() >= raised_count_min => {
                Recipients::ExchangingPair(pair)
            }
            _ => fast_pair.map_or(all, Recipients::Pair),
        }
    }
}
