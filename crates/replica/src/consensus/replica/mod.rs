//! One shard on one node: a raft-rs instance and its recovery phase.
//!
//! The replica drives `raft::Raft` directly, not through `RawNode`: it decides for each message
//! which WAL record it depends on, and it runs the timers itself, from the node's seed.

pub(super) mod contention;
mod election;
mod epoch;
mod evidence_reads;
mod flow_control;
mod handover;
mod inbound;
mod outbound;
mod proposals;
mod recovery_phase;
mod snapshot;

use std::collections::VecDeque;
use std::sync::Arc;

use freshledger_protocol::{Cell, Hash, Head, NodeId, ShardId};
use freshledger_wire::{AppliedResets, ReplicaState, ReplicaStatus, Roster};

use raft::{Config, INVALID_ID, Raft, StateRole};

use self::contention::Contention;
use self::election::{LEASE_TICKS, Timers};
use self::epoch::EpochProgress;
use self::evidence_reads::EvidenceReads;
use self::flow_control::{AppendLimiter, CommitHistory};
use self::proposals::QueuedCommand;
use self::recovery_phase::RecoveryPhase;
use self::snapshot::SnapshotFetch;
use super::configuration::Configuration;
use super::context::Context;
use super::learners::{HistoryCheck, RootPrefix, truncate_root};
use super::log::MemoryLog;
use super::wal_record::{EntryLocations, HardState, ReplayedShard};
use crate::{RaftIndex, RaftPosition, ShardVersion};

/// Unacknowledged appends to one follower. With [`APPEND_BYTES_MAX`] it bounds what a follower that
/// is catching up puts ahead of other shards' heartbeats on the connection.
const INFLIGHT_APPENDS_MAX: usize = 32;
/// Bytes in one append, unless a single entry is larger.
const APPEND_BYTES_MAX: u64 = 32 << 10;

pub(super) struct Replica {
    raft: Raft<MemoryLog>,
    phase: RecoveryPhase,
    evidence_reads: EvidenceReads,
    /// The peers' ReadIndex requests so far. No other process leads in one of this process's terms.
    read_count: u128,
    timers: Timers,
    fetch: SnapshotFetch,
    /// The newest applied head.
    head: Head,
    resets: Arc<AppliedResets>,
    roster: Arc<Roster>,
    history: HistoryCheck,
    /// Whether three members have had another log root at one of its indexes.
    has_diverged: bool,
    configuration: Configuration,
    epoch: EpochProgress,
    /// Whether the commit index must be written even without new entries.
    is_commit_dirty: bool,
    /// Commands that wait to be appended or forwarded.
    commands: VecDeque<QueuedCommand>,
    contention: Contention,
    commit_history: CommitHistory,
    limiter: AppendLimiter,
    /// The last index handed to the state machine.
    dispatched_index: u64,
    /// The commit index that this replica, as a leader, last told its followers.
    announced_index: u64,
    /// An index that every voter's log has reached.
    replicated_index: u64,
    checkpoint_index: u64,
    locations: EntryLocations,
    /// The hard state in WAL record `hard_state_sequence`.
    written_hard_state: HardState,
    hard_state_sequence: u64,
    /// The last WAL record with an update for this shard.
    update_sequence: u64,
    /// The WAL record that notes the completion of log recovery.
    log_recovery_sequence: u64,
}

impl Replica {
    pub(super) fn new(
        context: &Context,
        replayed: ReplayedShard,
        checkpoint: &ShardVersion,
    ) -> Self {
        let ReplayedShard { hard_state, commit, mut log, locations } = replayed;
        let applied = checkpoint.position;
        if !log.contains(applied) {
            log.truncate_after(applied);
        }
        let last = log.last_position();
        let config = Config {
            id: context.node.0.into(),
            election_tick: LEASE_TICKS as usize,
            check_quorum: true,
            pre_vote: true,
            skip_bcast_commit: true,
            max_size_per_msg: APPEND_BYTES_MAX,
            max_inflight_msgs: INFLIGHT_APPENDS_MAX,
            ..Config::default()
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let mut raft = Raft::new(&config, log, &logger).expect("the Raft configuration is valid");
        (raft.term, raft.vote) = (hard_state.term, hard_state.vote.into());
        if last.term > raft.term {
            raft.become_follower(last.term, INVALID_ID);
        }
        raft.raft_log.committed = commit.clamp(applied.index.0, last.index.0);
        raft.raft_log.applied = applied.index.0;
        let mut replica = Self {
            written_hard_state: get_hard_state(&raft),
            raft,
            phase: RecoveryPhase::Waiting,
            evidence_reads: EvidenceReads::default(),
            read_count: 0,
            timers: Timers::default(),
            fetch: SnapshotFetch::default(),
            head: checkpoint.head,
            resets: Arc::clone(&checkpoint.resets),
            roster: Arc::clone(&checkpoint.roster),
            history: HistoryCheck::new(applied.index.0, truncate_root(&checkpoint.head.log_root)),
            has_diverged: false,
            configuration: Configuration::from_version(checkpoint),
            epoch: EpochProgress::default(),
            is_commit_dirty: false,
            commands: VecDeque::new(),
            contention: Contention::default(),
            commit_history: CommitHistory::default(),
            limiter: AppendLimiter::default(),
            dispatched_index: applied.index.0,
            announced_index: 0,
            replicated_index: 0,
            checkpoint_index: applied.index.0,
            locations,
            hard_state_sequence: 0,
            update_sequence: 0,
            log_recovery_sequence: 0,
        };
        replica.update_voters(&context.cell);
        replica
    }

    pub(super) fn shard(&self) -> ShardId {
        self.head.shard
    }

    pub(super) fn is_leader(&self) -> bool {
        self.raft.state == StateRole::Leader
    }

    pub(super) fn leader(&self) -> Option<NodeId> {
        (self.raft.leader_id != INVALID_ID).then(|| to_node_id(self.raft.leader_id))
    }

    pub(super) fn commit_index(&self) -> u64 {
        self.raft.raft_log.committed
    }

    pub(super) fn last_position(&self) -> RaftPosition {
        let log = &self.raft.raft_log;
        RaftPosition { term: log.last_term(), index: RaftIndex(log.last_index()) }
    }

    pub(super) fn build_status(&self, state_max: ReplicaState) -> ReplicaStatus {
        ReplicaStatus {
            shard: self.shard(),
            state: self.state().min(state_max),
            leader: self.leader(),
            term: self.raft.term,
            epoch: self.head.epoch,
            size: self.head.size,
            unapplied_entry_count: self.commit_index() - self.raft.raft_log.applied,
        }
    }

    /// Returns the commit position.
    pub(super) fn applied_size(&self) -> u64 {
        self.head.size
    }

    pub(super) fn get_roster(&self) -> &Arc<Roster> {
        &self.roster
    }

    /// Returns the applied index, and the log root after that entry.
    pub(super) fn get_applied_root(&self) -> (u64, Hash) {
        (self.raft.raft_log.applied, self.head.log_root)
    }

    pub(super) fn has_diverged(&self) -> bool {
        self.has_diverged
    }

    /// Takes the `root` that the member `from` of `cell` has after the entry at `index`.
    pub(super) fn compare_log_root(
        &mut self,
        cell: &Cell,
        from: NodeId,
        index: u64,
        root: RootPrefix,
    ) {
        self.history.retain_voters(|node| cell.find_member(node).is_some());
        self.history.record_voter_root(from, index, root);
        self.update_divergence();
    }

    fn update_divergence(&mut self) {
        if self.history.has_diverged() && !std::mem::replace(&mut self.has_diverged, true) {
            tracing::error!(shard = %self.shard(), "three members contradict this replica's log; treat this node's disk as corrupt");
        }
    }

    pub(super) fn handle_persisted(&mut self, position: RaftPosition) {
        self.raft.on_persist_entries(position.index.0, position.term);
    }

    pub(super) fn handle_applied(&mut self, context: &Context, version: &ShardVersion) {
        if version.position.index <= RaftIndex(self.raft.raft_log.applied) {
            return;
        }
        // Assigned directly, because `commit_apply` rejects an index above the local durable log.
        // A committed entry is durable on a majority, so a slow local disk need not delay it.
        self.raft.raft_log.applied = version.position.index.0;
        (self.head, self.resets) = (version.head, Arc::clone(&version.resets));
        self.roster = Arc::clone(&version.roster);
        self.history.record_own_root(version.position.index.0, truncate_root(&self.head.log_root));
        self.update_divergence();
        if self.configuration != Configuration::from_version(version) {
            self.configuration = Configuration::from_version(version);
            self.epoch = EpochProgress::default();
            self.update_voters(&context.cell);
            // Otherwise a cold start of an idle shard would wait for the retired member.
            self.is_commit_dirty = true;
            // The first leader after a handover drops each ReadIndex until it has committed an entry.
            if let RecoveryPhase::ReadingIndex { retry_tick, .. } = &mut self.phase
                && self.configuration.epoch == context.cell.first_epoch()
            {
                *retry_tick = 0;
            }
        }
    }

    pub(super) fn handle_checkpoint_saved(&mut self, index: u64) {
        self.checkpoint_index = self.checkpoint_index.max(index);
    }

    /// Returns the first WAL record that this shard still needs.
    pub(super) fn release_records(&mut self) -> Option<u64> {
        self.locations.release_through(self.checkpoint_index)
    }

    /// Returns the memory taken by applied entries.
    pub(super) fn count_retained_bytes(&self) -> u64 {
        self.raft.store().count_bytes(0, self.raft.raft_log.applied)
    }

    /// Frees up to about `byte_count` bytes of applied, durable entries at or below `index`.
    pub(super) fn compact_log(&mut self, index: u64, byte_count: u64) {
        let log = &mut self.raft.raft_log;
        log.store.compact(index.min(log.applied).min(log.persisted), byte_count);
    }

    /// Returns whether the WAL or the state machine is too far behind to accept more entries.
    fn is_backlogged(&self, context: &Context) -> bool {
        let log = &self.raft.raft_log;
        context.wal.unsynced_bytes() > context.tuning.unsynced_bytes_max
            || log.store.count_bytes(log.applied, log.committed)
                > context.tuning.unapplied_bytes_max
    }

    /// Ends any leadership or candidacy. The vote is kept.
    fn step_down(&mut self) {
        self.raft.become_follower(self.raft.term, INVALID_ID);
    }
}

fn get_hard_state(raft: &Raft<MemoryLog>) -> HardState {
    HardState { term: raft.term, vote: to_node_id(raft.vote).0 }
}

fn to_node_id(raft_id: u64) -> NodeId {
    NodeId(raft_id.try_into().expect("every Raft id is a node id"))
}
