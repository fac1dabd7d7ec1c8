//! Catch-up from a peer's state, which the runtime copies outside the core.

use freshledger_protocol::NodeId;
use raft::INVALID_ID;
use rand::seq::IteratorRandom;

use super::{Replica, to_node_id};
use crate::consensus::context::Context;
use crate::consensus::frame::PeerMessage;
use crate::consensus::raft_message::{RaftBody, RaftMessage};
use crate::consensus::tuning::RETRY_TICKS;
use crate::{Output, RaftIndex, RaftPosition, ShardVersion};

#[derive(Debug, Default)]
pub(super) struct SnapshotFetch {
    /// The index before the leader's first entry, from its latest snapshot message.
    offered_index: Option<u64>,
    /// Whether the local state is unreadable, so that only a snapshot can advance it.
    is_required: bool,
    is_outstanding: bool,
    retry_tick: u64,
}

impl SnapshotFetch {
    pub(super) fn blocks_apply(&self) -> bool {
        self.is_required || self.is_outstanding
    }
}

impl Replica {
    pub(crate) fn handle_snapshot_required(&mut self) {
        self.fetch.is_required = true;
    }

    pub(crate) fn is_fetching(&self) -> bool {
        self.fetch.blocks_apply()
    }

    /// Notes that a member of the source cell no longer has the entries up to `base_index`.
    pub(crate) fn handle_compacted_source(&mut self, base_index: u64) {
        if self.raft.raft_log.last_index() < base_index {
            self.fetch.offered_index = Some(base_index);
        }
    }

    pub(crate) fn handle_snapshot_failed(&mut self, tick: u64) {
        self.fetch.is_outstanding = false;
        self.fetch.retry_tick = tick + RETRY_TICKS;
    }

    pub(crate) fn handle_snapshot_installed(&mut self, context: &Context, version: &ShardVersion) {
        let position = version.position;
        assert!(position.index.0 >= self.dispatched_index, "the snapshot is below index_min");
        self.fetch = SnapshotFetch::default();
        if position.term > self.raft.term {
            self.raft.become_follower(position.term, INVALID_ID);
        }
        // A log that contains the position keeps its later entries, which it may have acknowledged.
        if !self.raft.raft_log.match_term(position.index.0, position.term) {
            self.step_down();
            let log = &mut self.raft.raft_log;
            assert!(
                position.index > RaftIndex(log.committed),
                "the snapshot conflicts with a committed entry"
            );
            log.store = Default::default();
            log.store.truncate_after(position);
            log.unstable.entries.clear();
            (log.unstable.entries_size, log.unstable.offset) = (0, position.index.0 + 1);
            log.persisted = position.index.0;
        }
        self.raft.raft_log.commit_to(position.index.0);
        self.dispatched_index = position.index.0;
        self.handle_applied(context, version);
    }

    /// Handles the message by which the leader `from` says that its log starts after `position`.
    pub(super) fn handle_snapshot(&mut self, from: NodeId, term: u64, position: RaftPosition) {
        if term < self.raft.term {
            return;
        }
        self.raft.become_follower(term, from.0.into());
        self.handle_commit_hint(position);
        let index = self.commit_index();
        if index < position.index.0 {
            self.fetch.offered_index = Some(position.index.0);
            return;
        }
        let response = RaftMessage { term, body: RaftBody::AppendAccepted { index } };
        let mut response = response.into_raft(to_node_id(self.raft.id));
        response.to = from.0.into();
        self.raft.msgs.push(response);
    }

    pub(super) fn start_fetch(&mut self, context: &mut Context) -> Option<Output> {
        let index = self.fetch.offered_index.take().or(self.fetch.is_required.then_some(0))?;
        if self.fetch.is_outstanding || context.tick < self.fetch.retry_tick {
            return None;
        }
        let voters = context.cell.list_members_since(self.configuration.oldest_epoch());
        let peers: Vec<NodeId> =
            voters.map(|voter| voter.id).filter(|&id| id != context.node).collect();
        let leader = self.leader().filter(|&leader| leader != context.node);
        let is_arriving = self.is_arriving(&context.cell);
        let source = context.moves.find_sender(self.shard()).filter(|_| is_arriving);
        let from = leader.or(source).or_else(|| peers.iter().copied().choose(&mut context.rng))?;
        // If this replica is the only one that could lead, nothing else tells the peers to apply
        // as far as `index_min`.
        let (commit_index, term) = self.raft.raft_log.commit_info();
        for peer in peers {
            let position = RaftPosition { term, index: RaftIndex(commit_index) };
            context.outbox.send(peer, PeerMessage::Commit(self.shard(), position));
        }
        self.fetch.is_outstanding = true;
        let index_min = RaftIndex(index.max(self.dispatched_index));
        Some(Output::FetchSnapshot { shard: self.shard(), from, index_min })
    }
}
