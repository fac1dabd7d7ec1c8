//! Tree heads.

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_proof::Hash;
use freshledger_proof::log;
use serde::{Deserialize, Serialize};

use crate::{Epoch, ShardId, encode};

/// A commitment to a shard's whole history and current state.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Head {
    /// The shard.
    pub shard: ShardId,
    /// The epoch whose members may certify this head.
    pub epoch: Epoch,
    /// The number of leaves in the log tree.
    pub size: u64,
    /// Root of the log tree.
    #[serde(with = "hex")]
    pub log_root: Hash,
    /// Root of the state tree.
    #[serde(with = "hex")]
    pub state_root: Hash,
}

impl Head {
    /// Returns the head's leaf hash in a heads tree, where its index is its shard.
    pub fn hash_leaf(&self) -> Hash {
        log::hash_leaf(&encode(self))
    }
}

/// The leaf hash of a shard without a proposed head. It has no known preimage.
pub const ABSENT_HEAD_HASH: Hash = [0; 32];
