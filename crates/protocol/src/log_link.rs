//! A consistency proof that a node adds to its answer for a gateway.

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_proof::Hash;

use crate::ShardId;

/// The consistency proof from a size in `Forwarded::links` to the head that the request is answered at.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogLink {
    /// The shard.
    pub shard: ShardId,
    /// The smaller size. A size of 0, or one that is not below the head's, gets no link.
    pub from: u64,
    /// The proof.
    pub proof: Vec<Hash>,
}
