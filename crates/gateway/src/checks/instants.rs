//! Predicts which records a client will find to precede a round's reads, by the verifier's own rule.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use freshledger_protocol::limits::SHARD_COUNT_MAX;
use freshledger_protocol::{Head, ShardId, ShardMask};
use freshledger_verifier::ReadInstant;

use crate::downstream::ShardSizes;

/// The leaves that are proven to precede a round's nonce. All results of the round share it, so the
/// fields for the call in evaluation are atomic. Only one thread uses them.
pub(super) struct RoundStart {
    anchor_sizes: ShardSizes,
    /// The heads that the call's client had before its nonce.
    known_sizes: [AtomicU64; SHARD_COUNT_MAX as usize],
    /// The shards for which those did not suffice.
    anchored_shards: AtomicU64,
}

impl RoundStart {
    pub(super) fn new(anchor_sizes: ShardSizes) -> Self {
        let known_sizes = std::array::from_fn(|_| AtomicU64::new(0));
        Self { anchor_sizes, known_sizes, anchored_shards: AtomicU64::new(0) }
    }

    pub(super) fn set_known_sizes(&self, sizes: &ShardSizes) {
        self.known_sizes
            .iter()
            .zip(sizes)
            .for_each(|(known, size)| known.store(*size, Ordering::Relaxed));
    }

    /// Returns the shards whose anchors were needed since the last call.
    pub(super) fn take_anchored_shards(&self) -> ShardMask {
        ShardMask(self.anchored_shards.swap(0, Ordering::Relaxed))
    }
}

/// The head at which a result of a round holds.
#[derive(Clone)]
pub(super) struct RoundInstant {
    shard: ShardId,
    size: u64,
    start: Arc<RoundStart>,
}

impl RoundInstant {
    pub(super) fn new(head: &Head, start: &Arc<RoundStart>) -> Self {
        Self { shard: head.shard, size: head.size, start: Arc::clone(start) }
    }
}

impl ReadInstant for RoundInstant {
    fn get_shard(&self) -> ShardId {
        self.shard
    }

    fn get_size(&self) -> u64 {
        self.size
    }

    fn follows_leaf(&self, shard: ShardId, leaf_index: u64) -> bool {
        let RoundStart { anchor_sizes, known_sizes, anchored_shards } = &*self.start;
        if leaf_index < known_sizes[shard.index()].load(Ordering::Relaxed) {
            return true;
        }
        let is_anchored = leaf_index < anchor_sizes[shard.index()];
        if is_anchored {
            anchored_shards.fetch_or(ShardMask::from(shard).0, Ordering::Relaxed);
        }
        is_anchored
    }
}
