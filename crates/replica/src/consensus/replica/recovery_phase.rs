//! A replica's progress through log recovery and ReadIndex catch-up.
//!
//! # Log recovery
//!
//! **a. The runtime mark proves the disk current.** After each WAL sync, and before any message
//! that depends on it, the node writes its incarnation, its WAL position and the shards that have
//! completed log recovery to a memory-backed file. If the mark is from this boot and the WAL
//! contains that position, those shards rejoin as in plain Raft, under the same incarnation. A
//! checkpoint that is older than the start of the WAL, or a WAL without a base record, voids the
//! whole mark.
//!
//! **b. Three peers that have completed log recovery** answer a recovery request.
//!
//! **c. All four peers** answer, in any state, and at most two of the five disks are known to be
//! damaged.
//!
//! **d. An operator vouches for the disk.** The node still asks its peers. It continues once three
//! disks that are not known to be damaged have answered, its own included. Vouching for a disk that is
//! in fact old voids every promise: a revoked grant can return.
//!
//! In b, c and d the replica takes the highest term and the most advanced `(term, index)` from the
//! answers.
//!
//! 1. Until then it handles no Raft message and no commit hint.
//! 2. It adopts that term, never lowering its own, and records a vote for itself so that it casts
//!    no other.
//! 3. The position is its *recovery target*. It has completed log recovery when its durable log
//!    reaches the target.
//! 4. The target is not stored, and not reported to others. If no leader appears within three
//!    election timeouts, the replica asks again and replaces it: the only copy of an uncommitted
//!    target may be lost.
//!
//! # Known damage
//!
//! A node logs each of these findings and records it in its WAL. The shard then counts as damaged,
//! across restarts and reboots, until it completes log recovery. Each finding is followed by the
//! shards that it damages.
//!
//! - The WAL is missing or corrupt, or has no base record: all.
//! - A new cell's member starts on its formatted disk: all, but the sources can also end that by
//!   confirming the copying phase.
//! - A checkpoint is missing or corrupt, or older than the start of the WAL, and the WAL cannot
//!   rebuild it: that one.
//! - The WAL lacks the last position at which, according to the runtime mark, a shard had completed
//!   log recovery: all.
//! - A peer knows a higher incarnation of the node: those that have not completed log recovery
//!   since the process started.
//! - A leader's heartbeat commits an entry that the node acknowledged and no longer holds: all, and
//!   the node takes a new incarnation.
//!
//! # ReadIndex catch-up
//!
//! The replica asks the leader for a Raft ReadIndex, with a new random context for every attempt,
//! and applies up to it. Its commit position is then at least any that it ever applied. It becomes
//! active once the WAL and the mark also record that it completed log recovery.

use std::collections::VecDeque;

use freshledger_protocol::NodeId;
use freshledger_wire::ReplicaState;
use raft::{INVALID_ID, Progress, StateRole};
use rand::RngExt;

use super::{INFLIGHT_APPENDS_MAX, Replica};
use crate::consensus::context::Context;
use crate::consensus::raft_message::{RaftBody, RaftMessage, ReadContext};
use crate::consensus::recovery::{DiskState, RecoveryTarget, ReplicaReport};
use crate::consensus::tuning::{ELECTION_TICKS, RETRY_TICKS};
use crate::{BrokenVariant, RaftIndex, RaftPosition};

/// Ticks without a leader after which a target is replaced: its holder may have lost it.
const TARGET_TIMEOUT_TICKS: u64 = 3 * ELECTION_TICKS;
/// ReadIndex attempts whose responses are still accepted, so that a slow link cannot starve them.
const READ_CONTEXTS_MAX: usize = 128;

#[derive(Debug)]
pub(super) enum RecoveryPhase {
    /// Has no recovery target, and handles no Raft message or commit hint.
    Waiting,
    /// Accepts entries and does not campaign until its durable log reaches `target`.
    Recovering {
        target: RaftPosition,
        leaderless_ticks: u64,
    },
    /// Has completed log recovery, and waits for the response to any of `contexts`.
    ReadingIndex {
        contexts: VecDeque<ReadContext>,
        retry_tick: u64,
    },
    /// Waits until the state machine reaches `read_index`.
    Applying {
        read_index: u64,
    },
    Active,
}

impl Replica {
    pub(crate) fn state(&self) -> ReplicaState {
        match self.phase {
            RecoveryPhase::Waiting => ReplicaState::Waiting,
            RecoveryPhase::Recovering { .. } => ReplicaState::Recovering,
            RecoveryPhase::ReadingIndex { .. } | RecoveryPhase::Applying { .. } => {
                ReplicaState::CatchingUp
            }
            RecoveryPhase::Active => ReplicaState::Active,
        }
    }

    pub(crate) fn has_recovered_log(&self) -> bool {
        self.state() >= ReplicaState::CatchingUp
    }

    pub(crate) fn restart_log_recovery(&mut self) {
        self.step_down();
        self.raft.msgs.clear();
        self.phase = RecoveryPhase::Waiting;
    }

    pub(crate) fn complete_log_recovery(&mut self) {
        self.phase = match BrokenVariant::NoReadIndexCatchUp.is_enabled() {
            false => RecoveryPhase::ReadingIndex { contexts: VecDeque::new(), retry_tick: 0 },
            true => RecoveryPhase::Active,
        };
    }

    pub(crate) fn needs_target(&self) -> bool {
        match self.phase {
            RecoveryPhase::Waiting => true,
            RecoveryPhase::Recovering { leaderless_ticks, .. } => {
                leaderless_ticks >= TARGET_TIMEOUT_TICKS
                    && !BrokenVariant::StoreRecoveryTarget.is_enabled()
            }
            _ => false,
        }
    }

    pub(crate) fn adopt_target(&mut self, target: RecoveryTarget) {
        self.raft.become_follower(target.term.max(self.raft.term), INVALID_ID);
        // An earlier incarnation may have voted in this term. A vote for itself blocks any other.
        if !BrokenVariant::VoteInAdoptedTerm.is_enabled() {
            self.raft.vote = self.raft.id;
        }
        self.phase = RecoveryPhase::Recovering { target: target.position, leaderless_ticks: 0 };
        if BrokenVariant::NoRecoveryTarget.is_enabled() {
            self.complete_log_recovery();
        }
    }

    pub(crate) fn build_report(&self, disk: DiskState) -> ReplicaReport {
        let last = match self.phase {
            RecoveryPhase::Recovering { target, .. }
                if BrokenVariant::PassOnRecoveryTarget.is_enabled() =>
            {
                target
            }
            _ => self.last_position(),
        };
        ReplicaReport {
            shard: self.shard(),
            has_recovered_log: self.has_recovered_log(),
            disk,
            term: self.raft.term,
            last,
            configuration: self.configuration,
            logged_epoch: self.find_logged_epoch(),
        }
    }

    /// A heartbeat's commit index is at most what this replica acknowledged to that leader, and only
    /// a leader of a later term can shorten the log.
    pub(crate) fn lacks_acknowledged_entry(&self, message: &RaftMessage) -> bool {
        matches!(message.body, RaftBody::Heartbeat { commit, .. }
            if message.term >= self.raft.term && commit > self.raft.raft_log.last_index())
    }

    /// Cancels everything that rests on what an earlier incarnation of `peer` said.
    pub(crate) fn forget_peer(&mut self, peer: NodeId) {
        let id = u64::from(peer.0);
        self.raft.msgs.retain(|message| message.to != id);
        match self.raft.state {
            StateRole::Follower => {}
            StateRole::Candidate | StateRole::PreCandidate => self.step_down(),
            StateRole::Leader => {
                let next_index = self.raft.raft_log.last_index() + 1;
                if let Some(progress) = self.raft.mut_prs().get_mut(id) {
                    *progress = Progress::new(next_index, INFLIGHT_APPENDS_MAX);
                    progress.recent_active = true;
                }
                for read in self.raft.read_only.pending_read_index.values_mut() {
                    read.acks.remove(&id);
                }
            }
        }
    }

    pub(super) fn count_leaderless_tick(&mut self) {
        let has_leader = self.leader().is_some();
        if let RecoveryPhase::Recovering { leaderless_ticks, .. } = &mut self.phase {
            *leaderless_ticks = if has_leader { 0 } else { *leaderless_ticks + 1 };
        }
    }

    pub(super) fn advance_recovery(&mut self, context: &mut Context) {
        if let RecoveryPhase::Recovering { target, .. } = self.phase {
            let index = self.raft.raft_log.persisted;
            let term = self.raft.store().find_term(index).expect("the log has its durable entry");
            if (RaftPosition { term, index: RaftIndex(index) }) >= target {
                self.complete_log_recovery();
                self.log_recovery_sequence = context.wal.next_sequence();
            }
        }
        for read in std::mem::take(&mut self.raft.read_states) {
            if let RecoveryPhase::ReadingIndex { contexts, .. } = &self.phase
                && contexts.iter().any(|context| read.request_ctx == context)
            {
                self.phase = RecoveryPhase::Applying { read_index: read.index };
            }
        }
        match self.phase {
            RecoveryPhase::ReadingIndex { .. } if self.leader().is_some() => {
                self.request_read_index(context)
            }
            // The fault model counts an active replica's disk as good, so after a crash it must
            // be neither recorded as damaged nor missing from the mark.
            RecoveryPhase::Applying { read_index }
                if self.raft.raft_log.applied >= read_index
                    && self.log_recovery_sequence <= context.wal.synced_sequence() =>
            {
                self.phase = RecoveryPhase::Active;
            }
            _ => {}
        }
    }

    fn request_read_index(&mut self, context: &mut Context) {
        let RecoveryPhase::ReadingIndex { contexts, retry_tick } = &mut self.phase else { return };
        if context.tick < *retry_tick {
            return;
        }
        *retry_tick = context.tick + RETRY_TICKS;
        // With a reused context, delayed heartbeat responses could confirm a deposed leader.
        let read_context = context.rng.random();
        contexts.truncate(READ_CONTEXTS_MAX - 1);
        contexts.push_front(read_context);
        let body = RaftBody::ReadIndex { context: read_context };
        self.step_raft(RaftMessage { term: 0, body }.into_raft(context.node));
    }
}
