//! The parts of frames that only the compact encoding uses. No verification reads them.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_proof::log::Frontier;
use freshledger_proof::state::ProofPart;

use crate::{ObjectKey, ShardId};

/// The last part of a request: what the client holds, and the connection has not carried.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Declaration {
    /// For each shard, the checksum of the frontier at the request's `known_size`.
    pub frontiers: Vec<(ShardId, u64)>,
    /// Release 0.3.0 declares buckets of the account filter here. A node ignores them.
    pub values: Vec<u64>,
}

/// The index of a write in its request, and the bytes of a leaf that equal its encoding.
pub type WriteLocation = (usize, Range<usize>);

/// What a prover knows beyond its answer that lets the encoder shorten it, or saves the client a step.
/// Hints are no part of the answer's encoding, and all compare equal.
#[derive(Debug, Clone, Default, Eq)]
pub struct EncodingHints {
    /// The frontier of the log at the answer's head.
    pub frontier: Option<Arc<Frontier>>,
    /// The parts of the state proof, in ascending order of offset.
    pub state_proof_parts: Vec<ProofPart>,
    /// For each leaf, the write of the request that it holds.
    pub write_locations: Vec<Option<WriteLocation>>,
    /// The answer's part of a [`Response::AncestorHints`](crate::wire::Response::AncestorHints).
    pub ancestor_chains: Vec<Vec<ObjectKey>>,
    /// The answer's part of a [`Response::Links`](crate::wire::Response::Links).
    pub links: Vec<crate::call::LogLink>,
}

impl PartialEq for EncodingHints {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

/// The parts of each of a follow-up's proofs. They are never transmitted, and all compare equal.
#[derive(Debug, Clone, Default, Eq)]
pub struct ProofParts(pub Vec<Vec<ProofPart>>);

impl PartialEq for ProofParts {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}
