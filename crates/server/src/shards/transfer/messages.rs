//! The messages of a transfer connection. Each request gets one [`TransferResponse`].

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use freshledger_merkle::Hash;
use freshledger_merkle::state::Key;
use freshledger_protocol::{Head, ShardId};
use freshledger_replica::{RaftIndex, RaftPosition};

pub(super) const REQUEST_BYTES_MAX: usize = 1 << 10;
/// Exceeds a chunk of records with the longest values.
pub(super) const RESPONSE_BYTES_MAX: usize = 32 << 20;
pub(super) const CHUNK_RECORD_COUNT_MAX: u32 = 8192;
pub(super) const CHUNK_LEAF_BYTES_MAX: usize = 1 << 20;
pub(super) const CHUNK_SEGMENT_COUNT_MAX: u64 = 16_384;

#[derive(Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct TransferRequest {
    pub(super) shard: ShardId,
    pub(super) operation: Operation,
}

#[derive(Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Operation {
    /// Keeps the newest applied version available. Yields a [`PinnedHead`].
    PinVersion { index_min: RaftIndex, known_size: u64 },
    /// Reads the version pinned at `pinned_index`, or else the newest. Yields a [`RecordChunk`].
    ReadRecords { pinned_index: Option<RaftIndex>, first: Key, last: Key, limit: u32 },
    /// Reads a prefix of the leaves `start..end`, proven at size `size`. Yields a [`LeafChunk`].
    ReadLeaves { start: u64, end: u64, size: u64 },
    /// Reads a prefix of the sealed segments `start..end`. Yields a `Vec<SealedSegment>`.
    ReadSegmentRoots { start: u64, end: u64 },
    /// Yields [`HeldSegments`].
    ListHeldSegments,
    /// Says that the sender's disk is nearly full. Yields whether the receiver's is, as a `bool`.
    ReportFullDisk { must_stop_growth: bool },
}

/// The operation's result, or the reason for a refusal.
pub(super) type TransferResponse<T> = Result<T, String>;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct PinnedHead {
    pub(super) position: RaftPosition,
    pub(super) head: Head,
    /// Links the request's `known_size` to `head`.
    pub(super) consistency_proof: Vec<Hash>,
    pub(super) record_count: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct RecordChunk {
    pub(super) state_root: Hash,
    pub(super) proof: Vec<u8>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct LeafChunk {
    pub(super) leaves: Vec<Bytes>,
    pub(super) proof: Vec<Hash>,
}

/// The sealed segments that a replica holds, locally or in its archive.
#[derive(PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(in crate::shards) struct HeldSegments {
    pub(super) process_nonce: u64,
    /// For a recipient that is no member, it ends before any segment that the cell may yet find.
    pub(in crate::shards) sealed_count: u64,
    /// Ascending and disjoint.
    pub(super) ranges: Vec<Range<u64>>,
}

impl HeldSegments {
    pub(in crate::shards) fn contains(&self, segment: u64) -> bool {
        let index = self.ranges.partition_point(|range| range.end <= segment);
        self.ranges.get(index).is_some_and(|range| range.contains(&segment))
    }
}
