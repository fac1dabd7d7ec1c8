//! The client's knowledge at the start of a request, which its proven reads keep.

use freshledger_protocol::limits::SHARD_COUNT_MAX;
use freshledger_protocol::{Nonce, ShardMask};

/// The size of the newest accepted head of every shard, indexed by shard.
pub(crate) type KnownSizes = [u64; SHARD_COUNT_MAX as usize];

/// A nonce, and what the client knew of all shards before it sent that nonce.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct RequestStart {
    pub(crate) nonce: Nonce,
    pub(crate) known_sizes: KnownSizes,
    /// The shards whose size comes from an answer to this client, and not from a saved head.
    pub(crate) answered_shards: ShardMask,
    pub(crate) shard_count: u8,
}
