//! A replica's timers: campaigns, heartbeats, check-quorum and leadership transfer.
//!
//! `Raft::tick` is never called, because it draws its timeouts from the thread's random generator.

use freshledger_protocol::NodeId;
use freshledger_protocol::limits::CELL_SIZE;
use freshledger_wire::ReplicaState;
use raft::eraftpb::{Message, MessageType};
use raft::{ProgressState, StateRole};
use rand::RngExt;

use super::{Replica, to_node_id};
use crate::consensus::clock_confirmation::Confirmations;
use crate::consensus::context::Context;
use crate::consensus::placement::list_succession;
use crate::consensus::tuning::{ELECTION_TICKS, HEARTBEAT_TICKS};
use crate::{BrokenVariant, RaftPosition};

/// A follower ignores candidates for this long after a message from its leader. It is below the
/// election timeout so that the first campaign succeeds although the nodes' ticks are not aligned.
pub(super) const LEASE_TICKS: u64 = ELECTION_TICKS - 2;
/// Delay between the campaigns of consecutive successors, which avoids split votes.
const RANK_TICKS: u64 = 2;
/// A leader steps down if no majority has responded in this many ticks.
const CHECK_QUORUM_TICKS: u64 = 3 * ELECTION_TICKS;
/// The longest addition to the election timeout after failed elections or slow syncs.
const BACKOFF_TICKS_MAX: u64 = 16 * ELECTION_TICKS;
/// The election timeout grows by this multiple of a queue in the network, up to this many ticks.
const CONGESTION_FACTOR: u32 = 8;
const CONGESTION_TICKS_MAX: u64 = 3 * ELECTION_TICKS;
/// A leader hands over once a backlog has kept it from appending for this many ticks.
const BACKLOG_TICKS_MAX: u64 = 3 * ELECTION_TICKS;
/// Until a backlog has lasted this many ticks, only a peer that has not lagged recently takes over.
/// If every disk is slow, a transfer only moves the backlog.
const LAGGING_SUCCESSOR_DELAY_TICKS: u64 = 10 * ELECTION_TICKS;
/// For such a transfer, a lag is recent for this many ticks.
const RECENT_LAG_TICKS: u64 = 10 * ELECTION_TICKS;
/// A shard returns to its first node this many ticks after that node's last lag. Catching up after
/// an outage is a lag too, so a longer delay would put the transfers into the herd that follows.
const RETURN_DELAY_TICKS: u64 = 6 * ELECTION_TICKS;

#[derive(Debug, Default)]
pub(super) struct Timers {
    /// Elections that timed out since a leader was last known.
    failed_election_count: u64,
    /// Addition to the election timeout; 0 for the first campaign.
    backoff_ticks: u64,
    /// Whether a peer's pre-vote has restarted the election timeout since the last campaign.
    is_campaign_deferred: bool,
    check_quorum_tick: u64,
    transfer_deadline_tick: u64,
    /// The commit index at the previous heartbeat. A follower below it is lagging.
    previous_commit_index: u64,
    /// Consecutive ticks in which the leader was backlogged and appended nothing.
    pub(super) backlog_ticks: u64,
    /// Entries after this tick were stamped by this leader, while it could bound the cell's time.
    pub(super) unchecked_clock_tick: u64,
    pub(super) confirmations: Confirmations,
}

impl Timers {
    pub(super) fn start_leadership(&mut self, context: &Context) {
        *self = Self {
            check_quorum_tick: context.tick + CHECK_QUORUM_TICKS,
            unchecked_clock_tick: context.tick,
            confirmations: Confirmations::new(context),
            ..Self::default()
        };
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
        self.tick_flow_control(context);
        let received_index = context.learners.find_received_index(self.shard());
        self.compact_log(self.replicated_index.min(received_index), u64::MAX);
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
            && !self.is_lagging(context)
    }

    pub(super) fn can_campaign(&self, context: &Context) -> bool {
        self.has_recovered_log()
            && !self.has_diverged
            && self.epoch.has_voters
            && (!self.is_arriving(&context.cell) || BrokenVariant::CampaignBeforeSeal.is_enabled())
            && self.raft.promotable()
            && !self.fetch.blocks_apply()
            && !context.is_stopping
    }

    /// Abandons or defers this replica's pre-vote if `peer`, whose log ends at `last`, runs one for
    /// the same `term` and has a longer log, or an equal log and a lower rank. raft-rs lets both
    /// pre-votes succeed, and with three live nodes two candidates always split the vote.
    pub(super) fn resolve_pre_vote_conflict(
        &mut self,
        context: &Context,
        peer: NodeId,
        term: u64,
        last: RaftPosition,
    ) {
        let can_yield = match self.raft.state {
            StateRole::PreCandidate => true,
            // Only once for each campaign, because a partition may keep `peer` from winning.
            StateRole::Follower => {
                !self.timers.is_campaign_deferred
                    && (self.leader().is_none() || self.raft.election_elapsed as u64 >= LEASE_TICKS)
            }
            StateRole::Candidate | StateRole::Leader => false,
        };
        // A peer that only sends, behind a one-way partition, cannot win and must not delay others.
        if !can_yield || term != self.raft.term + 1 || !context.detector.is_up(peer, context.tick) {
            return;
        }
        let has_lower_rank = list_succession(&context.cell, self.shard())
            .take_while(|&node| node != context.node)
            .any(|node| node == peer);
        if last > self.last_position() || (last == self.last_position() && has_lower_rank) {
            self.timers.is_campaign_deferred = true;
            self.step_down();
        }
    }

    fn tick_election(&mut self, context: &mut Context) {
        // The vote has not left the node yet, and its peers may need as long for their own syncs.
        if self.hard_state_sequence > context.wal.synced_sequence() {
            self.timers.backoff_ticks = (self.timers.backoff_ticks + 2).min(BACKOFF_TICKS_MAX);
            return;
        }
        if let Some(leader) = self.leader() {
            self.timers = Timers::default();
            if context.should_replace_leader(leader) {
                self.handle_peer_disconnected(leader);
            }
        }
        self.raft.election_elapsed += 1;
        self.campaign_if_due(context);
    }

    /// Skips the election timeout of a shard that has just arrived, and has had no election here.
    pub(super) fn start_first_election(&mut self, context: &mut Context) {
        if self.raft.store().find_term(self.raft.raft_log.applied) == Some(self.raft.term)
            && self.leader().is_none()
        {
            self.raft.election_elapsed = ELECTION_TICKS as usize;
            self.timers.backoff_ticks = 0;
            self.campaign_if_due(context);
        }
    }

    fn campaign_if_due(&mut self, context: &mut Context) {
        let elapsed_ticks = self.raft.election_elapsed as u64;
        if elapsed_ticks < ELECTION_TICKS {
            return;
        }
        let rank = self.compute_campaign_rank(context);
        let delay_ticks = self.timers.backoff_ticks
            + self.count_vote_sync_ticks(context)
            + self.count_congestion_ticks(context);
        if elapsed_ticks < ELECTION_TICKS + rank * RANK_TICKS + delay_ticks {
            return;
        }
        if !self.can_campaign(context) {
            return self.step_down();
        }
        self.timers.failed_election_count += u64::from(self.raft.state == StateRole::Candidate);
        let range_ticks = RANK_TICKS + self.timers.failed_election_count * ELECTION_TICKS;
        self.timers.backoff_ticks =
            context.rng.random_range(0..=range_ticks.min(BACKOFF_TICKS_MAX));
        self.timers.is_campaign_deferred = false;
        self.step_local(MessageType::MsgHup, context.node);
        // A pre-vote disturbs nobody, so it is repeated sooner than an election.
        self.raft.election_elapsed = (ELECTION_TICKS / 2) as usize;
    }

    /// Returns how long an election in progress may wait for its voters' syncs: one that has begun,
    /// and that of the vote. A new term would discard those votes, and need as long for its own.
    fn count_vote_sync_ticks(&self, context: &Context) -> u64 {
        if self.leader().is_some() || self.raft.state == StateRole::PreCandidate {
            return 0;
        }
        let delay = 2 * context.slow_members.compute_majority_sync_delay();
        (delay.div_duration_f32(context.tuning.tick_interval()) as u64).min(BACKOFF_TICKS_MAX)
    }

    /// Returns how much longer a follower waits for its leader while even its fastest peer answers late.
    /// A full link drops heartbeats, which TCP then sends again, whereas a dead leader delays no other peer.
    fn count_congestion_ticks(&self, context: &Context) -> u64 {
        let round_trip = context.detector.get_round_trip(context.now.monotonic);
        let delay = CONGESTION_FACTOR * context.delays.find_congestion(round_trip);
        let tick_count = delay.div_duration_f32(context.tuning.tick_interval()) as u64;
        self.leader().map_or(0, |_| tick_count.min(CONGESTION_TICKS_MAX))
    }

    /// Counts the peers that should campaign before this replica. Fit nodes precede unfit ones.
    fn compute_campaign_rank(&self, context: &Context) -> u64 {
        let (detector, tick) = (&context.detector, context.tick);
        let list_nodes = || list_succession(&context.cell, self.shard());
        let predecessors = list_nodes().take_while(|&node| node != context.node);
        let peer_count = match context.find_unfit_reason() {
            None => predecessors.filter(|&node| detector.is_fit(node, tick)).count(),
            Some(_) => CELL_SIZE + predecessors.filter(|&node| detector.is_up(node, tick)).count(),
        };
        peer_count as u64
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
        if context.tick >= self.timers.check_quorum_tick + count_quorum_congestion_ticks(context) {
            self.timers.check_quorum_tick = context.tick + CHECK_QUORUM_TICKS;
            self.step_local(MessageType::MsgCheckQuorum, context.node);
        }
    }

    /// Transfers to the first node of the succession once it is current, or to any current peer if
    /// this node is unfit or cannot continue. Returns whether a transfer is in progress.
    ///
    /// While that node is down, the winner of the failover keeps the shard whatever its rank: a
    /// transfer between survivors would interrupt writes a second time, during the reconnections.
    pub(super) fn transfer_leadership(&mut self, context: &mut Context) -> bool {
        if self.raft.lead_transferee.is_some() {
            return true;
        }
        // Behind a slow link every peer would count as down.
        let delay_ticks = context.count_own_delay_ticks();
        let (shard, tick) = (self.shard(), context.tick - delay_ticks);
        let is_urgent = context.is_retired
            || !self.can_campaign(context)
            || self.timers.backlog_ticks > LAGGING_SUCCESSOR_DELAY_TICKS;
        let must_transfer = is_urgent
            || self.timers.backlog_ticks > BACKLOG_TICKS_MAX
            || context.find_unfit_reason().is_some();
        // A departing shard is no longer in the cell's order of succession.
        if self.is_departing(&context.cell) && !is_urgent {
            return false;
        }
        let is_current = |node: NodeId| {
            self.raft.prs().get(node.0.into()).is_some_and(|progress| {
                // After a closed connection, only a further append would end the probing.
                progress.matched == self.raft.raft_log.last_index()
                    || (progress.state == ProgressState::Replicate
                        && progress.matched >= self.timers.previous_commit_index)
            })
        };
        let lag_ticks = if must_transfer { RECENT_LAG_TICKS } else { RETURN_DELAY_TICKS };
        let successor = list_succession(&context.cell, shard)
            .take(if must_transfer { CELL_SIZE } else { 1 })
            .filter(|&node| context.detector.can_lead(node, shard, tick) && is_current(node))
            .filter(|&node| is_urgent || !context.detector.has_lagged_within(node, lag_ticks, tick))
            .filter(|&node| must_transfer || context.detector.is_stable(node, tick))
            .filter(|&node| context.detector.has_majority(node, tick))
            // A slow sync that every majority needs leaves a node fit, but outlasts the transfer.
            .filter(|&node| is_urgent || !context.slow_members.is_slow(node))
            .min_by_key(|&node| !context.detector.is_fit(node, tick))
            .filter(|&node| is_urgent || context.detector.is_fit(node, tick));
        if let Some(successor) = successor {
            context.counters.transfer_count += 1;
            self.timers.transfer_deadline_tick = context.tick + delay_ticks + ELECTION_TICKS;
            self.step_local(MessageType::MsgTransferLeader, successor);
            // The successor gets the entries that are in flight first, which saves a slow round trip.
            if delay_ticks > 0 {
                self.raft.send_timeout_now(successor.0.into());
            }
        }
        successor.is_some()
    }

    fn step_local(&mut self, msg_type: MessageType, subject: NodeId) {
        self.step_raft(Message { msg_type, from: subject.0.into(), ..Message::default() });
    }
}

/// Returns how much longer a leader waits for a majority while even its fastest peer has answered late.
/// Unanswered pings do not count, so a leader that a partition has cut off waits no longer.
fn count_quorum_congestion_ticks(context: &Context) -> u64 {
    let delay = 2 * CONGESTION_FACTOR * context.delays.find_answered_congestion();
    (delay.div_duration_f32(context.tuning.tick_interval()) as u64).min(BACKOFF_TICKS_MAX)
}
