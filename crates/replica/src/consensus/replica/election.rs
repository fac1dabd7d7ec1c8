//! A replica's timers: campaigns, heartbeats, check-quorum and leadership transfer.
//!
//! `Raft::tick` is never called, because it draws its timeouts from the thread's random generator.

use freshledger_protocol::{NodeId, ReplicaState};
use raft::eraftpb::{Message, MessageType};
use raft::{ProgressState, StateRole};
use rand::RngExt;

use super::{Replica, to_node_id};
use crate::consensus::context::Context;
use crate::consensus::placement::list_succession;
use crate::consensus::tuning::{ELECTION_TICKS, HEARTBEAT_TICKS};

/// A follower ignores candidates for this long after a message from its leader. It is below the
/// election timeout so that the first campaign succeeds although the nodes' ticks are not aligned.
pub(super) const LEASE_TICKS: u64 = ELECTION_TICKS - 2;
/// Delay between the campaigns of consecutive successors, which avoids split votes.
const RANK_TICKS: u64 = 2;
/// A leader steps down if no majority has responded in this many ticks.
const CHECK_QUORUM_TICKS: u64 = 3 * ELECTION_TICKS;
/// The longest addition to the election timeout after failed elections or slow syncs.
const BACKOFF_TICKS_MAX: u64 = 16 * ELECTION_TICKS;
/// A leader hands over once a backlog has kept it from appending for this many ticks.
const BACKLOG_TICKS_MAX: u64 = 3 * ELECTION_TICKS;

#[derive(Debug, Default)]
pub(super) struct Timers {
    /// Elections that timed out since a leader was last known.
    failed_election_count: u64,
    /// Addition to the election timeout; 0 for the first campaign.
    backoff_ticks: u64,
    check_quorum_tick: u64,
    transfer_deadline_tick: u64,
    /// The commit index at the previous heartbeat. A follower below it is lagging.
    previous_commit_index: u64,
    /// Consecutive ticks in which the leader was backlogged and appended nothing.
    pub(super) backlog_ticks: u64,
}

impl Timers {
    pub(super) fn start_leadership(&mut self, tick: u64) {
        *self = Self { check_quorum_tick: tick + CHECK_QUORUM_TICKS, ..Self::default() };
    }
}

impl Replica {
    pub(crate) fn handle_tick(&mut self, context: &mut Context) {
        if self.is_leader() {
            self.tick_leader(context);
        } else {
            self.tick_election(context);
            self.count_leaderless_tick();
        }
        self.compact_log(self.replicated_index, u64::MAX);
    }

    pub(crate) fn handle_peer_disconnected(&mut self, peer: NodeId) {
        if self.is_leader() {
            self.step_local(MessageType::MsgUnreachable, peer);
        } else if self.leader() == Some(peer) {
            // If only this connection failed, the other followers' leases defeat the pre-vote.
            self.raft.election_elapsed = self.raft.election_elapsed.max(LEASE_TICKS as usize);
        }
    }

    /// Returns whether the replica should be offered the leadership.
    pub(crate) fn can_lead(&self, context: &Context) -> bool {
        self.state() == ReplicaState::Active
            && self.can_campaign(context)
            && !self.is_backlogged(context)
    }

    pub(super) fn can_campaign(&self, context: &Context) -> bool {
        self.has_passed_gate_1()
            && self.epoch.has_voters
            && self.raft.promotable()
            && !self.fetch.blocks_apply()
            && !context.is_stopping
    }

    fn tick_election(&mut self, context: &mut Context) {
        // The vote has not left the node yet, and its peers may need as long for their own syncs.
        if self.hard_state_sequence > context.wal.synced_sequence() {
            self.timers.backoff_ticks = (self.timers.backoff_ticks + 2).min(BACKOFF_TICKS_MAX);
            return;
        }
        if self.leader().is_some() {
            self.timers = Timers::default();
        }
        self.raft.election_elapsed += 1;
        let elapsed_ticks = self.raft.election_elapsed as u64;
        if elapsed_ticks < ELECTION_TICKS {
            return;
        }
        let rank = list_succession(&context.cell, self.shard())
            .take_while(|&node| node != context.node)
            .filter(|&node| context.detector.is_up(node, context.tick))
            .count() as u64;
        if elapsed_ticks < ELECTION_TICKS + rank * RANK_TICKS + self.timers.backoff_ticks {
            return;
        }
        if !self.can_campaign(context) {
            return self.step_down();
        }
        self.timers.failed_election_count += u64::from(self.raft.state == StateRole::Candidate);
        let range_ticks = RANK_TICKS + self.timers.failed_election_count * ELECTION_TICKS;
        self.timers.backoff_ticks =
            context.rng.random_range(0..=range_ticks.min(BACKOFF_TICKS_MAX));
        self.step_local(MessageType::MsgHup, context.node);
        // A pre-vote disturbs nobody, so it is repeated sooner than an election.
        self.raft.election_elapsed = (ELECTION_TICKS / 2) as usize;
    }

    fn tick_leader(&mut self, context: &mut Context) {
        self.timers.backlog_ticks =
            if self.is_backlogged(context) { self.timers.backlog_ticks + 1 } else { 0 };
        if let Some(transferee) = self.raft.lead_transferee
            && context.tick >= self.timers.transfer_deadline_tick
        {
            self.raft.abort_leader_transfer();
            context.detector.record_failure(to_node_id(transferee));
        }
        if context.tick.is_multiple_of(HEARTBEAT_TICKS) {
            let matched = self.raft.prs().iter().map(|(_, progress)| progress.matched);
            self.replicated_index = matched.min().unwrap_or(0);
            self.raft.bcast_heartbeat();
            self.transfer_leadership(context);
            self.timers.previous_commit_index = self.commit_index();
        }
        if context.tick >= self.timers.check_quorum_tick {
            self.timers.check_quorum_tick = context.tick + CHECK_QUORUM_TICKS;
            self.step_local(MessageType::MsgCheckQuorum, context.node);
        }
    }

    /// Transfers to the first current peer that precedes this node in the succession, or to any
    /// current peer if this node cannot continue. Returns whether a transfer is in progress.
    pub(super) fn transfer_leadership(&mut self, context: &mut Context) -> bool {
        if self.raft.lead_transferee.is_some() {
            return true;
        }
        let (shard, tick) = (self.shard(), context.tick);
        let must_transfer = context.is_retired
            || !self.can_campaign(context)
            || self.timers.backlog_ticks > BACKLOG_TICKS_MAX;
        let is_current = |node: NodeId| {
            self.raft.prs().get(node.0.into()).is_some_and(|progress| {
                progress.state == ProgressState::Replicate
                    && progress.matched >= self.timers.previous_commit_index
            })
        };
        let successor = list_succession(&context.cell, shard)
            .take_while(|&node| must_transfer || node != context.node)
            .filter(|&node| context.detector.can_lead(node, shard, tick) && is_current(node))
            .find(|&node| must_transfer || context.detector.is_stable(node, tick));
        if let Some(successor) = successor {
            context.counters.transfer_count += 1;
            self.timers.transfer_deadline_tick = tick + ELECTION_TICKS;
            self.step_local(MessageType::MsgTransferLeader, successor);
        }
        successor.is_some()
    }

    fn step_local(&mut self, msg_type: MessageType, subject: NodeId) {
        self.step_raft(Message { msg_type, from: subject.0.into(), ..Message::default() });
    }
}
