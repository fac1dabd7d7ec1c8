//! The result of an item's evaluation, for checks and listings alike.

use freshledger_protocol::{Read, ShardMask};

/// What the results of a round mean for an item.
pub(super) enum Progress {
    /// It lacks its reads from this index on.
    Missing(usize),
    /// Its client can decide it from this.
    Decided(Evidence),
    /// A record is newer than its anchor, so its reads may not have held at one instant.
    Early(Evidence),
}

/// What a client is sent for an item.
#[derive(Default)]
pub(super) struct Evidence {
    /// Each is covered by a read of the item.
    pub(super) reads: Vec<Read>,
    /// The shards of `reads`, or that of the head.
    pub(super) shards: ShardMask,
    pub(super) anchored_shards: ShardMask,
}

pub(super) fn list_shards(reads: &[Read], shard_count: u8) -> ShardMask {
    reads.iter().map(|read| read.object().compute_shard(shard_count)).collect()
}
