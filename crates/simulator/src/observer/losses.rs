//! What a recovery may discard, and the leaves that must follow it.

use std::time::Duration;

use freshledger_protocol::{Head, IndexWrite, Leaf, LeafContent, NodeId, WriteBody};
use freshledger_replica::RaftIndex;

use super::history::{Loss, ShardHistory};
use super::{Observer, Timestamp};
use crate::recoveries::REVOKED_CREDENTIAL;
use crate::replayed_shard::ReplayedShard;
use crate::violation::check_property;
use crate::{Counter, Violation};

impl ShardHistory {
    /// Notes that `leaf`, which no client has written, is the next one.
    pub(super) fn record_generation_write(&mut self, leaf: &Leaf) {
        let size = Some(self.size() + 1);
        let (Some(loss), LeafContent::Write { write, .. }) = (&mut self.loss, &leaf.content) else {
            return;
        };
        match &write.body {
            WriteBody::RevokeCredential { credential: REVOKED_CREDENTIAL, .. } => {
                loss.revoked_size = size
            }
            WriteBody::Index(write) if !matches!(**write, IndexWrite::Begin { .. }) => {}
            _ => loss.invalidated_size = size,
        }
    }

    /// Checks that `head` includes those leaves if its nonce was sent after a recovery.
    pub(super) fn check_recovery(&self, sent_at: Timestamp, head: &Head) -> Result<(), Violation> {
        let Some(loss) = self.loss.as_ref().filter(|loss| loss.time < sent_at) else {
            return Ok(());
        };
        let is_included = |size: Option<u64>| size.is_some_and(|size| size <= head.size);
        check_property!(
            Durability,
            is_included(loss.invalidated_size),
            "{head:?} was certified after a recovery, and may have a complete index or filter"
        );
        check_property!(
            Revocation,
            is_included(loss.revoked_size),
            "{head:?} was certified after a recovery, and accepts a revoked credential"
        );
        Ok(())
    }

    /// Returns the highest index up to which `disk` holds the entries that any replica has committed.
    fn find_held_index(&self, disk: &ReplayedShard) -> RaftIndex {
        let entries = disk.entries.iter().map(|(entry, _)| entry);
        let held = entries.take_while(|it| self.entries.get(&it.position.index) == Some(it));
        held.last().map_or(disk.checkpoint_position, |entry| entry.position).index
    }
}

impl Observer {
    /// Makes the log of `source` the shard's history. It must hold every committed entry of `surviving`.
    /// What `former_nodes` apply from now on is ignored. No call may be in progress.
    pub(crate) fn record_recovery(
        &mut self,
        (node, source): (NodeId, &ReplayedShard),
        surviving: &[&ReplayedShard],
        former_nodes: Vec<NodeId>,
        now: Duration,
    ) -> Result<(), Violation> {
        let (shard, time) = (source.survey.head.shard, self.take_timestamp());
        let history = &mut self.shards[shard.index()];
        let index = history.find_held_index(source);
        check_property!(
            Durability,
            surviving.iter().all(|disk| history.find_held_index(disk) <= index),
            "shard {shard} continues after index {index}, although a disk holds a later committed entry"
        );
        let is_lossy =
            history.leaves.iter().any(|it| it.raft_index > index && it.accepted_at < time);
        self.statistics.add_count(Counter::LostWrites, is_lossy.into());
        history.ignored_nodes = former_nodes;
        history.entries.retain(|entry_index, _| *entry_index <= index);
        history.entry_heads.retain(|entry_index, _| *entry_index <= index);
        history.leaves.retain(|leaf| leaf.raft_index <= index);
        let size = history.size();
        history.heads.retain(|head_size, _| *head_size <= size);
        history.positions.truncate_sizes(size);
        history.loss = Some(Loss { time, invalidated_size: None, revoked_size: None });
        self.leaders.retain(|key, _| key.0 != shard);
        for (entry, applied) in &source.entries {
            let leaves = &source.log.leaves()[..applied.version.head.size as usize];
            self.record_commit(node, shard, entry)?;
            self.record_apply(node, applied, leaves, now)?;
        }
        Ok(())
    }
}
