//! What an operator's vouchers may discard, and the reset that must follow.

use freshledger_protocol::{Head, NodeId, ShardId, ShardMask};
use freshledger_replica::RaftIndex;

use super::history::ShardHistory;
use super::{Observer, Timestamp};
use crate::Violation;
use crate::violation::check_property;

/// The last loss of three disks of a shard.
pub(super) struct Loss {
    time: Timestamp,
    /// The index of the first reset that was logged afterward.
    reset_index: Option<u64>,
}

impl ShardHistory {
    /// Notes that the next leaf is a reset.
    pub(super) fn record_reset(&mut self) {
        let index = self.size();
        self.loss.iter_mut().for_each(|loss| _ = loss.reset_index.get_or_insert(index));
    }

    /// Checks that `head` includes a reset if its nonce was sent after a loss.
    pub(super) fn check_reset(&self, sent_at: Timestamp, head: &Head) -> Result<(), Violation> {
        let loss = self.loss.as_ref().filter(|loss| loss.time < sent_at);
        check_property!(
            Durability,
            loss.is_none_or(|loss| loss.reset_index.is_some_and(|index| index < head.size)),
            "{head:?} was certified after the loss of three disks, and lacks a reset"
        );
        Ok(())
    }
}

impl Observer {
    /// Returns the highest index of `shard` that any replica has applied.
    pub(crate) fn get_applied_index(&self, shard: ShardId) -> RaftIndex {
        self.shards[shard.index()].entry_heads.keys().next_back().copied().unwrap_or_default()
    }

    pub(crate) fn require_resets(&mut self, shards: ShardMask) {
        let time = self.take_timestamp();
        for shard in shards.iter() {
            self.shards[shard.index()].loss = Some(Loss { time, reset_index: None });
        }
    }

    /// Stops comparing what `source_nodes` commit for `shard`, and the terms in which they lead it.
    pub(crate) fn ignore_source(&mut self, shard: ShardId, source_nodes: Vec<NodeId>) {
        self.ignored_leaders.extend(source_nodes.iter().map(|node| (shard, *node)));
        self.shards[shard.index()].ignored_nodes = source_nodes;
    }

    /// Forgets the entries of `shard` after its last leaf, and their elections.
    pub(crate) fn discard_empty_entries(&mut self, shard: ShardId) {
        let last_leaf = self.shards[shard.index()].leaves.last();
        let index = last_leaf.map(|leaf| leaf.raft_index).unwrap_or_default();
        self.discard_entries_after(shard, index, Vec::new());
    }

    /// Forgets the entries of `shard` after `index`, and their elections. No call may be in progress.
    pub(crate) fn discard_entries_after(
        &mut self,
        shard: ShardId,
        index: RaftIndex,
        former_nodes: Vec<NodeId>,
    ) {
        let history = &mut self.shards[shard.index()];
        history.ignored_nodes = former_nodes;
        history.entries.retain(|entry_index, _| *entry_index <= index);
        history.entry_heads.retain(|entry_index, _| *entry_index <= index);
        history.leaves.retain(|leaf| leaf.raft_index <= index);
        let size = history.size();
        history.heads.retain(|head_size, _| *head_size <= size);
        history.positions.truncate_sizes(size);
        let term = history.entries.get(&index).map_or(0, |entry| entry.position.term);
        self.leaders.retain(|key, _| key.0 != shard || key.1 <= term);
    }
}
