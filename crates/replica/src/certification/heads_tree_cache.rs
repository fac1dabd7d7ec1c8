//! Builds the heads trees of proposals, hashing only what differs from the previous proposal.

use std::sync::Arc;

use freshledger_merkle::build_heads_tree;
use freshledger_merkle::log::MemoryTree;
use freshledger_protocol::{ABSENT_HEAD_HASH, Hash, Head};

use super::message::Proposal;

pub(super) struct HeadsTreeCache {
    /// For each shard, the last proposed head and its leaf hash.
    leaves: Vec<Option<(Head, Hash)>>,
    tree: Arc<MemoryTree>,
}

impl HeadsTreeCache {
    pub(super) fn new(shard_count: u8) -> Self {
        Self { leaves: vec![None; shard_count.into()], tree: Arc::default() }
    }

    /// Returns the same tree as [`build_heads_tree`] does for the heads of `proposal`.
    pub(super) fn build_tree(&mut self, proposal: &Proposal) -> Arc<MemoryTree> {
        let heads = proposal.heads.iter().map(|proposed| &proposed.head);
        let mut leaf_hashes = vec![ABSENT_HEAD_HASH; self.leaves.len()];
        for head in heads.clone() {
            let leaf = &mut self.leaves[head.shard.index()];
            leaf.take_if(|(cached_head, _)| cached_head != head);
            let (_, leaf_hash) = leaf.get_or_insert_with(|| (*head, head.hash_leaf()));
            leaf_hashes[head.shard.index()] = *leaf_hash;
        }
        self.tree = Arc::new(self.tree.rebuild_with_leaves(leaf_hashes));
        debug_assert_eq!(self.tree.root(), build_heads_tree(self.leaves.len() as u8, heads).root());
        Arc::clone(&self.tree)
    }
}
