//! A shard's side of a [move](crate::consensus::moves): the log ends at the seal in the source cell,
//! and is copied up to the seal in the destination.

use freshledger_protocol::{Cell, NodeId};
use raft::INVALID_ID;

use super::Replica;
use crate::BrokenVariant;
use crate::consensus::configuration::Configuration;
use crate::consensus::context::Context;
use crate::consensus::learners::Cursor;
use crate::consensus::log::{LogEntry, MemoryLog};

impl Replica {
    /// Returns whether `cell`, the node's own, has handed the shard over.
    pub(super) fn is_departing(&self, cell: &Cell) -> bool {
        !cell.shards.contains(self.shard())
    }

    /// Returns whether the shard is departing, and the replica has applied its seal.
    pub(crate) fn is_sealed(&self, cell: &Cell) -> bool {
        self.is_departing(cell) && self.configuration.epoch > cell.epoch
    }

    /// Returns whether the replica has yet to apply the seal that brought the shard to `cell`.
    pub(crate) fn is_arriving(&self, cell: &Cell) -> bool {
        self.configuration.epoch < cell.first_epoch()
    }

    /// Returns whether the copy may hold entries that its source has lost. That includes a copy whose
    /// oldest log root lies beyond the end of the source's log.
    pub(crate) fn may_hold_lost_entries(&self, cell: &Cell) -> bool {
        self.has_diverged || self.is_arriving(cell) && self.history.may_have_diverged()
    }

    /// Returns whether the last compared log root of `member` was equal, or `None` if none was compared.
    pub(crate) fn has_equal_root(&self, member: NodeId) -> Option<bool> {
        self.history.has_equal_root(member)
    }

    /// Returns whether the shard's move to this cell is in progress, and the replica lacks the activation.
    pub(crate) fn is_unactivated_copy(&self, context: &Context) -> bool {
        self.configuration < Configuration::from_cell(&context.cell)
            && context.moves.find_sender(self.shard()).is_some()
    }

    /// Returns whether a source member contradicts an unactivated copy while fewer than three confirm it.
    /// Raft compares only indexes and terms, so the copy must not follow a leader.
    pub(super) fn is_disputed_copy(&self, context: &Context) -> bool {
        self.is_unactivated_copy(context) && self.history.is_disputed()
    }

    /// Returns whether a learner or a new cell may copy the log. One from a discarded history may never
    /// complete log recovery.
    pub(crate) fn can_serve_log(&self) -> bool {
        self.has_recovered_log() && !self.has_diverged
    }

    /// Returns the log, and the last committed index in it that is not after a seal. The source's
    /// leaders still append their empty entries, at indexes that the destination uses too.
    pub(crate) fn get_committed_log(&self, cell: &Cell) -> (&MemoryLog, u64) {
        let (log, applied_index) = (self.raft.store(), self.raft.raft_log.applied);
        let commit_index = self.commit_index().min(log.last_position().index.0);
        if !self.is_departing(cell) || BrokenVariant::ApplyAfterSeal.is_enabled() {
            return (log, commit_index);
        }
        let is_seal = |index: &u64| log.get_entry(*index).epoch > Some(cell.epoch);
        match self.is_sealed(cell) {
            true => (log, applied_index),
            false => (log, (applied_index + 1..commit_index).find(is_seal).unwrap_or(commit_index)),
        }
    }

    /// Entries count as applied only once they are durable, so a slow WAL slows their source.
    pub(crate) fn get_cursor(&self) -> Cursor {
        let log = &self.raft.raft_log;
        Cursor { applied_index: log.applied.min(log.persisted), last_index: log.last_index() }
    }

    /// Appends and commits the source's `entries`. Returns `false` if earlier ones are missing.
    ///
    /// Up to the seal, no log of the destination holds another entry than the source's, unless that
    /// has lost writes or the sender has diverged. The source's log roots then stop this replica.
    pub(crate) fn append_committed(&mut self, previous_index: u64, entries: Vec<LogEntry>) -> bool {
        if previous_index > self.raft.raft_log.last_index() {
            return false;
        }
        for (entry, index) in entries.into_iter().zip(previous_index + 1..) {
            if entry.term > self.raft.term {
                self.raft.become_follower(entry.term, INVALID_ID);
            }
            if index > self.raft.raft_log.last_index() {
                self.raft.raft_log.append(&[entry.into_raft(index)]);
            }
            self.raft.raft_log.commit_to(index);
        }
        true
    }

    /// Commits the entries up to the source's `commit_index`, which a leader of the destination may
    /// have sent before it failed.
    pub(crate) fn commit_copied_entries(&mut self, commit_index: u64) {
        let log = &mut self.raft.raft_log;
        log.commit_to(commit_index.min(log.last_index()));
    }
}
