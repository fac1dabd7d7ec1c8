//! The client's knowledge at the start of a request, which its proven reads keep.

use std::sync::Arc;

use freshledger_protocol::limits::SHARD_COUNT_MAX;
use freshledger_protocol::{Nonce, ShardId, ShardMask};

use crate::attested_sizes::AttestedSizes;

/// The size of the newest accepted head of every shard, indexed by shard.
pub(crate) type KnownSizes = [u64; SHARD_COUNT_MAX as usize];

/// A nonce, and what the client knew of all shards before it sent that nonce.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct RequestStart {
    pub(crate) nonce: Nonce,
    /// The nonce that the certificates cover: `nonce`, or the root of a gateway's round that includes it.
    pub(crate) round_nonce: Nonce,
    /// Each leaf below them took effect before `round_nonce` existed, as a head or an anchor proves.
    pub(crate) known_sizes: KnownSizes,
    /// The shards whose size comes from an answer to this client, and not from a saved head.
    pub(crate) answered_shards: ShardMask,
    pub(crate) shard_count: u8,
    pub(crate) attested_sizes: Arc<[Arc<AttestedSizes>]>,
}

impl RequestStart {
    /// Returns whether leaf `leaf_index` of `shard` is proven to have taken effect before the nonce.
    pub(crate) fn follows_leaf(&self, shard: ShardId, leaf_index: u64) -> bool {
        leaf_index < self.known_sizes[shard.index()]
            || self.attested_sizes.iter().any(|sizes| sizes.contains_leaf(shard, leaf_index))
    }
}
