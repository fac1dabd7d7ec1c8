//! What a node remembers of its fences outside the data directory.
//!
//! The current disks that an operator puts back equal those of a cold start. Only this record tells
//! the node that another history was certified meanwhile. Each entry is a [reset](super::resets)
//! that any unfenced disk must apply, and no entry is ever removed.
//!
//! An entry bounds the heads that its node has signed on the fenced disk. Three members signed each
//! certified head, so the entries of any three members bound the whole discarded history.

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{Head, NodeId, ShardId, ShardMask};
use freshledger_wire::{DiscardedHistory, RecoveryReset, ReplicaState};
use rand::RngExt;

use super::Consensus;
use super::resets::RequiredReset;

/// The resets that one node's fences require.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FenceRecord(Vec<RequiredReset>);

impl FenceRecord {
    /// Adds the entries of `other`, which is an earlier or a later copy of the same node's record.
    pub fn merge_copy(&mut self, other: &Self) {
        for entry in &other.0 {
            if !self.0.contains(entry) {
                self.0.push(*entry);
            }
        }
    }

    /// Replaces the entries of `reset`, and returns whether they changed.
    ///
    /// They keep the first and the largest reported head. The largest covers all heads of its own
    /// history, but the first may be from another lost history.
    fn set_reset(&mut self, shard: ShardId, reset: RecoveryReset, reported: Option<Head>) -> bool {
        let is_replaced = |it: &mut RequiredReset| it.shard == shard && it.reset.id == reset.id;
        let previous = Vec::from_iter(self.0.extract_if(.., is_replaced));
        // A merged copy may hold a larger bound than the last entry.
        let reset = previous.iter().map(|it| it.reset).fold(reset, Ord::max);
        let mut heads = previous.iter().filter_map(|it| it.head).chain(reported);
        // Of equal sizes, `max_by_key` returns the last one, which is the earliest report.
        let largest = heads.clone().rev().max_by_key(|head| head.size);
        let mut entries =
            Vec::from([heads.next(), largest].map(|head| RequiredReset { shard, reset, head }));
        entries.dedup();
        self.0.extend(&entries);
        entries != previous
    }

    /// Lists the resets for a disk on which only `fenced_shards` are fenced.
    pub(super) fn list_resets(&self, fenced_shards: ShardMask) -> Vec<RequiredReset> {
        self.0.iter().filter(|it| !fenced_shards.contains(it.shard)).copied().collect()
    }
}

impl Consensus {
    /// Gives each fenced shard an entry that its state lacks, and that covers its applied head.
    /// `conflicting_head` is a certified head that the log has just been found to lack.
    pub(super) fn update_fence_record(&mut self, conflicting_head: Option<Head>) {
        for shard in self.get_fenced_shards().iter() {
            let record = &self.fences.record.0;
            let unapplied = record.iter().rfind(|it| it.shard == shard && self.is_unapplied(it));
            let mut reset = unapplied.map(|it| it.reset).unwrap_or_else(|| RecoveryReset {
                id: self.context.rng.random(),
                discarded: DiscardedHistory::default(),
            });
            let applied = self.replicas.get(shard).get_applied_head();
            reset.discarded = reset.discarded.with_head(&applied);
            let reported = conflicting_head.filter(|head| head.shard == shard);
            self.fences.is_record_dirty |= self.fences.record.set_reset(shard, reset, reported);
        }
    }

    /// Returns whether this node's disk was put back, and `from` is still on a fenced one. Its log
    /// could replace the current one, and two such peers would fence the current disks.
    ///
    /// A peer that was unfenced during this process has found that the disks are still old.
    pub(super) fn is_on_discarded_disk(&mut self, from: NodeId, is_fenced: bool) -> bool {
        let is_recorded = |it: &RequiredReset| it.reset.discarded != DiscardedHistory::default();
        if !self.resets.list_pending().iter().any(is_recorded) {
            return self.awaits_peer_records(from, is_fenced) && is_fenced;
        }
        if !is_fenced {
            self.fences.unfenced_peers.insert(from);
        }
        !self.fences.unfenced_peers.contains(&from) && self.may_be_on_current_disk()
    }

    fn may_be_on_current_disk(&self) -> bool {
        self.get_fenced_shards().is_empty()
            && (self.node_state.damaged_shards & self.replicas.shards()).is_empty()
    }

    /// Returns whether an unfenced peer may still tell this starting node that its disk was put back.
    ///
    /// A node that was down during a fence has no record. At most two were, so it inherits one from
    /// any two unfenced peers. It signs nothing before their answers, and waits once per process.
    /// Three fenced peers end the wait, or a discarded disk would stay unfenced while a member is down.
    fn awaits_peer_records(&mut self, from: NodeId, is_fenced: bool) -> bool {
        if self.fences.has_awaited_records {
            return false;
        }
        if is_fenced {
            self.fences.deferred_peers.insert(from);
        }
        let awaited = self.list_awaited_peers();
        let is_waiting = self.may_be_on_current_disk()
            && self.vouching.shards.is_empty()
            && self.replicas.iter().all(|it| it.state() == ReplicaState::Waiting)
            && self.peers.iter().filter(|it| !awaited.contains(it)).count() < QUORUM - 1
            && self.fences.deferred_peers.len() < QUORUM;
        self.fences.has_awaited_records = !is_waiting;
        is_waiting
    }

    /// See [`Node::poll_fence_record`](crate::Node::poll_fence_record).
    pub(crate) fn poll_fence_record(&mut self) -> Option<FenceRecord> {
        // A record without the WAL's fence would look like a change of disks after a crash.
        (self.are_fences_durable() && std::mem::take(&mut self.fences.is_record_dirty))
            .then(|| self.fences.record.clone())
    }
}
