//! The tree that commits to a round's heads.

use freshledger_protocol::{ABSENT_HEAD_HASH, Head};

use crate::log::MemoryTree;

/// Builds the tree whose root is a round's `heads_root`.
///
/// It has `shard_count` leaves. Every head's shard must be below `shard_count`.
pub fn build_heads_tree<'a>(
    shard_count: u8,
    heads: impl IntoIterator<Item = &'a Head>,
) -> MemoryTree {
    let mut leaf_hashes = vec![ABSENT_HEAD_HASH; usize::from(shard_count)];
    for head in heads {
        leaf_hashes[head.shard.index()] = head.hash_leaf();
    }
    MemoryTree::from_leaf_hashes(leaf_hashes)
}
