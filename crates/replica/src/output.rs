//! Effects that a node asks its runtime to carry out.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_merkle::log::{MemoryTree, prove_inclusion};
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{Certificate, Hash, NodeId, ShardId, ShardMask, SignedManifest};
use freshledger_wire::{LearnerList, SignedLearnerList};

use crate::{CommittedEntry, Mark, RaftIndex, RequestHandle, ShardVersion};

/// An effect of the node's inputs.
#[derive(Debug)]
pub enum Output {
    /// Send `frame` to a peer at most once. It may be lost.
    Send {
        /// The peer.
        to: NodeId,
        /// The encoded frame.
        frame: Vec<u8>,
    },
    /// Append one record to the WAL, sync it, store `mark`, and then report `sequence` as synced.
    Persist {
        /// The record's WAL sequence number: one more than that of the record before.
        sequence: u64,
        /// The record.
        record: Vec<u8>,
        /// The mark that holds once the record is durable.
        mark: Mark,
    },
    /// WAL records below `sequence` are no longer needed.
    TruncateWal {
        /// The first record to keep.
        sequence: u64,
    },
    /// Apply `entries` in order, and report each result.
    Apply {
        /// The shard.
        shard: ShardId,
        /// Consecutive committed entries.
        entries: Vec<CommittedEntry>,
    },
    /// Copy a peer's applied state, make it a durable checkpoint, and report success or failure.
    FetchSnapshot {
        /// The shard.
        shard: ShardId,
        /// The peer to ask first.
        from: NodeId,
        /// The lowest Raft index at which a snapshot is of use.
        index_min: RaftIndex,
    },
    /// Serve this manifest to clients, and replace the manifest file. The WAL holds it too, so
    /// nothing waits for the file.
    StoreManifest(Box<SignedManifest>),
    /// Admit the connections of these learners, and replace their file. The second value is the
    /// verified contents of the first.
    StoreLearners(Box<(SignedLearnerList, LearnerList)>),
    /// Answer some shards of a request.
    Certified(CertifiedShards),
    /// Refuse some shards of a request.
    Refused {
        /// The request.
        handle: RequestHandle,
        /// The refused shards.
        shards: ShardMask,
        /// The reason.
        refusal: Refusal,
    },
}

/// Certification takes a fenced or moved shard for an inactive one. This gives the refusals of
/// `replaced_shards` in `outputs[first_index..]` their cause.
pub(crate) fn replace_refusals(
    outputs: &mut Vec<Output>,
    first_index: usize,
    replaced_shards: ShardMask,
    build_refusal: impl Fn() -> Refusal,
) {
    for index in first_index..outputs.len() {
        let Output::Refused { handle, shards, refusal } = &mut outputs[index] else { continue };
        let (handle, replaced) = (*handle, *shards & replaced_shards);
        if replaced == *shards {
            *refusal = build_refusal();
        } else if !replaced.is_empty() {
            *shards = *shards - replaced;
            outputs.push(Output::Refused { handle, shards: replaced, refusal: build_refusal() });
        }
    }
}

/// A certificate with the trees under its roots, shared by all requests of its round.
#[derive(Debug)]
pub struct CertifiedRound {
    /// The certificate.
    pub certificate: Certificate,
    /// The tree whose root is `certificate.nonce_root`, or on a learner a perfect subtree of that.
    pub nonce_tree: Arc<MemoryTree>,
    /// The tree whose root is `certificate.heads_root`.
    pub heads_tree: Arc<MemoryTree>,
    /// On a learner, the path from the root of `nonce_tree` to `certificate.nonce_root`.
    pub subtree_path: Option<NoncePath>,
}

/// An inclusion proof in a tree of nonces.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NoncePath {
    pub(crate) index: u32,
    pub(crate) count: u32,
    pub(crate) proof: Vec<Hash>,
}

impl CertifiedRound {
    /// Proves the nonce at `index` of `nonce_tree` against `certificate.nonce_root`.
    pub(crate) fn prove_nonce(&self, index: u32) -> NoncePath {
        let size = self.nonce_tree.size();
        let count = u32::try_from(size).expect("a round holds fewer than 2^32 nonces");
        let proof = prove_inclusion(&*self.nonce_tree, index.into(), size);
        let mut path = NoncePath { index, count, proof: proof.expect("index is in the round") };
        // The result has the shape that it would have if each leaf of the voter were such a subtree.
        if let Some(outer) = &self.subtree_path {
            (path.index, path.count) = (outer.index * count + index, outer.count * count);
            path.proof.extend(&outer.proof);
        }
        path
    }
}

/// Shards of one request that one certificate covers.
#[derive(Debug)]
pub struct CertifiedShards {
    /// The request.
    pub handle: RequestHandle,
    /// The certificate.
    pub round: Arc<CertifiedRound>,
    /// Index of the request's nonce in `round.nonce_tree`.
    pub nonce_index: u32,
    /// The state at each certified head, in ascending order of shard.
    pub versions: Vec<Arc<ShardVersion>>,
    /// The leaf index of each of the request's writes to these shards, in the request's order.
    pub write_leaf_indexes: Vec<Option<u64>>,
    /// How long the request took.
    pub times: CoreTimes,
}

/// The consecutive stages of a request in the core.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct CoreTimes {
    /// Until this node had applied the request's writes.
    pub commit: Duration,
    /// The wait for the next round, with any earlier round that was abandoned.
    pub batch: Duration,
    /// Until a quorum had replied to the round's first proposal.
    pub first_trip: Duration,
    /// Until a quorum had applied and signed the same heads.
    pub second_trip: Duration,
}

impl CoreTimes {
    /// Returns the sum of the stages.
    pub fn compute_total(self) -> Duration {
        self.commit + self.batch + self.first_trip + self.second_trip
    }
}
