//! Stops a replica whose log root three members contradict.
//!
//! Raft takes entries with one index and term for equal, which fails for a disk from a discarded history.
//! Such a replica signs nothing that others sign, but as a leader it gives its history to every rebuilt node.
//!
//! A node asks all members to exchange their log roots when a replica becomes active after a restart, a
//! replacement or a move, when it has installed a snapshot, and when it sees two heads of one size. A replica
//! that three contradict stops counting as active, hands over its leadership and serves no copy, until its
//! process ends.

use freshledger_protocol::{NodeId, ShardMask};

use super::learners::{LearnerMessage, decode_frame};
use super::tuning::ELECTION_TICKS;
use super::{Consensus, FrameError};

/// Members send their roots with each heartbeat for this long after a request.
const EXCHANGE_TICKS: u64 = 4 * ELECTION_TICKS;

#[derive(Default)]
pub(super) struct RootExchange {
    /// The differing heads that certification had counted at the last heartbeat, and now.
    requested_count: u64,
    divergence_count: u64,
    /// As of the last heartbeat.
    active_shards: ShardMask,
    diverged_shards: ShardMask,
    snapshot_count: u64,
    /// The request is repeated until this tick, because a frame may be lost.
    request_end_tick: u64,
    end_tick: u64,
}

impl Consensus {
    pub(crate) fn set_divergence_count(&mut self, count: u64) {
        self.root_exchange.divergence_count = count;
    }

    /// Returns the shards whose replicas had diverged at the last heartbeat.
    pub(crate) fn get_diverged_shards(&self) -> ShardMask {
        self.root_exchange.diverged_shards
    }

    /// Runs once in each heartbeat interval.
    pub(super) fn exchange_log_roots(&mut self) {
        let shards = self.context.cell.shards.iter();
        let active_shards: ShardMask = shards.filter(|shard| self.is_active(*shard)).collect();
        // The first process of a member from `init` has no earlier history, and has copied none.
        let may_have_history = self.get_incarnation().counter() > 1
            || !self.context.cell.replacements.is_empty()
            || self.context.moves.count_sources() > 0;
        let (exchange, tick) = (&mut self.root_exchange, self.context.tick);
        let diverged = self.replicas.iter().filter(|replica| replica.has_diverged());
        exchange.diverged_shards = diverged.map(|replica| replica.shard()).collect();
        let snapshot_count = self.context.counters.snapshot_count;
        let has_new_snapshot =
            std::mem::replace(&mut exchange.snapshot_count, snapshot_count) != snapshot_count;
        let activated_shards =
            active_shards - std::mem::replace(&mut exchange.active_shards, active_shards);
        if exchange.requested_count != exchange.divergence_count
            || has_new_snapshot
            || may_have_history && !activated_shards.is_empty()
        {
            exchange.requested_count = exchange.divergence_count;
            exchange.request_end_tick = tick + EXCHANGE_TICKS;
        }
        let mut messages = Vec::new();
        if tick < exchange.request_end_tick {
            exchange.end_tick = tick + EXCHANGE_TICKS;
            messages.push(LearnerMessage::LogRootRequest);
        }
        if tick >= exchange.end_tick {
            return;
        }
        messages.push(self.build_log_roots());
        for member in Vec::from_iter(self.list_other_members()) {
            messages.iter().for_each(|it| self.context.learners.outbox.send(member, it.clone()));
        }
    }

    /// Handles a learner frame from `from` if it holds or requests a member's log roots, and returns whether it is.
    pub(crate) fn handle_root_frame(
        &mut self,
        from: NodeId,
        frame: &[u8],
    ) -> Result<bool, FrameError> {
        if self.context.cell.find_member(from).is_none() {
            return Ok(false);
        }
        match &decode_frame(frame)?.1[..] {
            [LearnerMessage::LogRootRequest] => {
                self.root_exchange.end_tick = self.context.tick + EXCHANGE_TICKS;
            }
            [LearnerMessage::LogRoots(roots)] => {
                let cell = &self.context.cell;
                for (&shard, &(index, root)) in
                    roots.iter().filter(|(it, _)| cell.shards.contains(**it))
                {
                    let replica = self.replicas.get_mut(shard);
                    // A comparison with this cell would discard those with the source.
                    if !replica.is_unactivated_copy(&self.context) {
                        replica.compare_log_root(cell, from, index, root);
                    }
                }
            }
            _ => return Ok(false),
        }
        Ok(true)
    }
}
