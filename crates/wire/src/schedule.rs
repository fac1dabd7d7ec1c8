//! What a client and a node tell each other for load control. No safety rule depends on it.
//!
//! The unit of **cost** is one byte of response, or the CPU time that proving and sending one takes.

use std::ops::{Index, IndexMut};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::call::CallKind;
use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{LeafRead, NodeId};

/// A node that has a quorum is never silent for longer on a connection with an unanswered request.
pub const SILENCE_MAX: Duration = Duration::from_millis(600);
/// A node that has a quorum sends a notice at once for the first request after this long without a
/// frame, and for the first after a `WatchMember`. A NAT may have dropped the connection meanwhile.
pub const IDLE_DURATION: Duration = Duration::from_secs(4);
/// A node that has a quorum and whose greeting has shares sends a frame this soon after the first
/// request of a connection.
pub const FIRST_FRAME_DELAY: Duration = Duration::from_millis(50);
/// A longer round trip is not explained by the distance between zones.
pub const ZONE_ROUND_TRIP_MAX: Duration = Duration::from_millis(20);
/// The longest time that a [`CallNotice`] may state.
pub const NOTICE_INTERVAL_MAX: Duration = Duration::from_secs(9);
/// The cost of a request apart from its shards.
pub const REQUEST_COST: usize = 4_096;
/// The cost of a head with its consistency proof.
pub const HEAD_COST: usize = 512;
/// The cost of a point read, a leaf or a small write.
pub const ITEM_COST: usize = 1_024;
/// The cost of a typical page of a listing through a gateway.
pub const LISTING_COST: usize = 256 << 10;
/// The entries of a listing share their hashes and their disk reads.
pub const LIST_ENTRY_COST: usize = 128;
/// Most histories are far shorter than their request allows. A node counts the real bytes later.
const LEAF_COUNT_ESTIMATE_MAX: u32 = 256;

/// The share of a node's capacity that a request uses. Requests never mix classes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Class {
    /// Revocations, removals, trashing and deletions, the heads that they need, and operators' requests.
    Narrowing,
    /// Other writes, and the heads that they need.
    Write,
    /// The reads that a restored server needs before it is ready.
    Restore,
    /// Other reads.
    Read,
    /// Background reads and writes.
    Bulk,
}

impl Class {
    /// All classes, the most urgent first.
    pub const ALL: [Self; 5] =
        [Self::Narrowing, Self::Write, Self::Restore, Self::Read, Self::Bulk];
}

/// One value for each [`Class`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct PerClass<T>(pub [T; Class::ALL.len()]);

impl<T> Index<Class> for PerClass<T> {
    type Output = T;

    fn index(&self, class: Class) -> &T {
        &self.0[class as usize]
    }
}

impl<T> IndexMut<Class> for PerClass<T> {
    fn index_mut(&mut self, class: Class) -> &mut T {
        &mut self.0[class as usize]
    }
}

/// How a node is to queue a request.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Schedule {
    /// The request's class.
    pub class: Class,
    /// The time after which no caller waits for the answer.
    pub timeout_ms: u32,
}

/// What a node needs to admit a restore whole. It is in a `ClientHello`, or precedes a first request.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CallHeader {
    /// Random, and equal in all cells. In an overload, the calls of a lower rank go first.
    pub rank: u32,
    /// The least cost that the whole call is expected to have in this cell.
    pub cost: u32,
    /// The time after which the caller stops waiting.
    pub timeout_ms: u32,
    /// Whether the call has followed a [`CallNotice::Redirected`].
    pub is_redirected: bool,
}

/// Precedes or replaces the TLS handshake that a [`CallHeader`] has begun. It is not authenticated, and
/// can only delay a client, like a dropped packet.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CallNotice {
    /// The call waits.
    Queued {
        /// The time within which the handshake or another notice follows.
        next_notice_ms: u32,
    },
    /// The node is overloaded, and closes the connection.
    Refused {
        /// How long the client should wait before it asks again.
        retry_after_ms: u32,
    },
    /// This member has a far shorter queue. The node closes the connection.
    Redirected(NodeId),
}

/// Work whose cost a node estimates before it admits it.
pub trait EstimateCost {
    /// Returns the expected cost of the answer.
    fn estimate_cost(&self) -> usize;
}

impl EstimateCost for ShardRequest {
    fn estimate_cost(&self) -> usize {
        let read_costs =
            self.reads.iter().map(|read| ITEM_COST + read.count_listed_entries() * LIST_ENTRY_COST);
        let leaf_count = match self.leaf_read {
            Some(LeafRead::Range { count, .. } | LeafRead::History { count, .. }) => count,
            None => 0,
        };
        let write_bytes = borsh::object_length(&self.writes).expect("every length fits in a u32");
        let item_count = self.writes.len() + leaf_count.min(LEAF_COUNT_ESTIMATE_MAX) as usize;
        HEAD_COST + read_costs.sum::<usize>() + item_count * ITEM_COST + 2 * write_bytes
    }
}

/// A check counts as its first two reads.
impl EstimateCost for CallKind {
    fn estimate_cost(&self) -> usize {
        match self {
            Self::Checks(checks, shards) => checks.len() * 2 * ITEM_COST + shards.len() * HEAD_COST,
            Self::Shards(shards) => shards.iter().map(ShardRequest::estimate_cost).sum(),
            Self::Listing(_) => LISTING_COST,
        }
    }
}
