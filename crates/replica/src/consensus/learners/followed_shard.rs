//! One shard on a node that receives only its committed entries.

use freshledger_protocol::{Head, NodeId};
use freshledger_wire::{ReplicaState, ReplicaStatus};

use super::history_check::HistoryCheck;
use super::message::{Cursor, truncate_root};
use crate::consensus::log::{LogEntry, MemoryLog};
use crate::consensus::tuning::RETRY_TICKS;
use crate::{Output, RaftIndex, ShardVersion};

pub(super) struct FollowedShard {
    /// The unapplied entries, and recent ones that other learners may need.
    pub(super) log: MemoryLog,
    /// The newest applied head.
    pub(super) head: Head,
    applied_index: u64,
    dispatched_index: u64,
    /// The index of the newest durable checkpoint.
    saved_index: u64,
    fetch: Fetch,
    /// Whether the shard has had a lease and a verified history since the start, since its last
    /// snapshot, and since it was last ahead of its cell.
    pub(super) has_caught_up: bool,
    pub(super) has_diverged: bool,
    pub(super) history: HistoryCheck,
    /// Its last index, if it lacked a committed entry at the last heartbeat and had applied all others.
    starved_index: Option<u64>,
}

/// The progress of a snapshot. No entry is applied meanwhile.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fetch {
    None,
    Due { index_min: u64, tick: u64 },
    Outstanding { index_min: u64 },
}

impl FollowedShard {
    pub(super) fn new(checkpoint: &ShardVersion) -> Self {
        let mut log = MemoryLog::default();
        log.truncate_after(checkpoint.position);
        Self {
            log,
            head: checkpoint.head,
            applied_index: checkpoint.position.index.0,
            dispatched_index: checkpoint.position.index.0,
            saved_index: checkpoint.position.index.0,
            fetch: Fetch::None,
            has_caught_up: false,
            has_diverged: false,
            history: HistoryCheck::new(
                checkpoint.position.index.0,
                truncate_root(&checkpoint.head.log_root),
            ),
            starved_index: None,
        }
    }

    pub(super) fn get_cursor(&self) -> Cursor {
        Cursor { applied_index: self.applied_index, last_index: self.log.last_position().index.0 }
    }

    pub(super) fn is_fetching(&self) -> bool {
        self.fetch != Fetch::None
    }

    /// Returns whether the runtime has applied every entry that it was given.
    pub(super) fn is_idle(&self) -> bool {
        self.applied_index == self.dispatched_index
    }

    /// Returns whether the applied state is a durable checkpoint.
    pub(super) fn is_saved(&self) -> bool {
        self.saved_index == self.applied_index
    }

    pub(super) fn handle_checkpoint_saved(&mut self, index: u64) {
        self.saved_index = self.saved_index.max(index);
    }

    /// Returns whether the log holds another entry at the index of one of `entries`.
    pub(super) fn has_conflict(&self, previous_index: u64, entries: &[LogEntry]) -> bool {
        let (base_index, last_index) = (self.log.base().index.0, self.get_cursor().last_index);
        let mut known = (previous_index.saturating_add(1)..=last_index).zip(entries);
        known.any(|(index, entry)| index > base_index && self.log.get_entry(index) != entry)
    }

    pub(super) fn record_divergence(&mut self) {
        if !std::mem::replace(&mut self.has_diverged, true) {
            let shard = self.head.shard;
            tracing::error!(%shard, "the log differs from the cell's; restart this learner with an empty data directory");
        }
    }

    /// Appends those of `entries` that are new. Returns `false` if earlier ones are missing.
    pub(super) fn append_entries(&mut self, previous_index: u64, entries: Vec<LogEntry>) -> bool {
        let Some(known_count) = self.get_cursor().last_index.checked_sub(previous_index) else {
            return false;
        };
        entries.into_iter().skip(known_count as usize).for_each(|entry| self.log.push(entry));
        true
    }

    /// Returns whether the shard has waited for an entry up to `commit_index` since the last call.
    pub(super) fn detect_starvation(&mut self, commit_index: u64) -> bool {
        let index =
            self.get_cursor().find_starved_index(commit_index).filter(|_| !self.is_fetching());
        std::mem::replace(&mut self.starved_index, index) == index && index.is_some()
    }

    pub(super) fn handle_applied(&mut self, version: &ShardVersion) {
        if version.position.index.0 > self.applied_index {
            (self.applied_index, self.head) = (version.position.index.0, version.head);
            self.history.record_own_root(self.applied_index, truncate_root(&self.head.log_root));
        }
    }

    pub(super) fn request_snapshot(&mut self, index_min: u64) {
        if !self.is_fetching() {
            (self.fetch, self.has_caught_up) = (Fetch::Due { index_min, tick: 0 }, false);
        }
    }

    pub(super) fn handle_snapshot_failed(&mut self, tick: u64) {
        if let Fetch::Outstanding { index_min } = self.fetch {
            self.fetch = Fetch::Due { index_min, tick: tick + RETRY_TICKS };
        }
    }

    pub(super) fn handle_snapshot_installed(&mut self, version: &ShardVersion) {
        let previous = std::mem::replace(self, Self::new(version));
        if previous.log.contains(version.position) {
            self.log = previous.log;
        }
    }

    /// Drops applied entries until they take at most `bytes_max`.
    pub(super) fn compact_log(&mut self, bytes_max: u64) {
        let excess_bytes = self.log.count_bytes(0, self.applied_index).saturating_sub(bytes_max);
        self.log.compact(self.applied_index, excess_bytes);
    }

    /// Returns entries to apply, or the request for a snapshot from the result of `choose_voter`.
    pub(super) fn poll_output(
        &mut self,
        choose_voter: impl FnOnce() -> NodeId,
        now_tick: u64,
    ) -> Option<Output> {
        let (shard, last_index) = (self.head.shard, self.get_cursor().last_index);
        match self.fetch {
            Fetch::Due { index_min, tick } if tick <= now_tick => {
                self.fetch = Fetch::Outstanding { index_min };
                let index_min = RaftIndex(index_min.max(self.dispatched_index));
                Some(Output::FetchSnapshot { shard, from: choose_voter(), index_min })
            }
            Fetch::None if self.dispatched_index < last_index => {
                let first_index = std::mem::replace(&mut self.dispatched_index, last_index) + 1;
                let entries = (first_index..=last_index).map(|index| self.log.get_committed(index));
                Some(Output::Apply { shard, entries: entries.collect() })
            }
            _ => None,
        }
    }

    pub(super) fn build_status(&self, is_active: bool, leader: Option<NodeId>) -> ReplicaStatus {
        ReplicaStatus {
            shard: self.head.shard,
            state: match is_active {
                true => ReplicaState::Active,
                false if self.is_fetching() => ReplicaState::Recovering,
                false => ReplicaState::CatchingUp,
            },
            leader,
            term: self.log.last_position().term,
            epoch: self.head.epoch,
            size: self.head.size,
            unapplied_entry_count: self.get_cursor().last_index - self.applied_index,
        }
    }
}
