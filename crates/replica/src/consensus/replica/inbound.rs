//! The filters between a peer's Raft message and raft-rs.

use freshledger_protocol::NodeId;
use raft::StateRole;
use raft::eraftpb::{Entry, Message, MessageType};

use super::{RecoveryPhase, Replica};
use crate::consensus::context::Context;
use crate::consensus::raft_message::{RaftBody, RaftMessage};
use crate::{BrokenVariant, RaftPosition};

impl Replica {
    pub(crate) fn handle_message(
        &mut self,
        context: &mut Context,
        from: NodeId,
        mut message: RaftMessage,
    ) {
        if !self.accepts_message(context, from, &message.body) || self.is_disputed_copy(context) {
            return;
        }
        let term = message.term;
        match &mut message.body {
            RaftBody::Snapshot { position } => return self.handle_snapshot(from, term, *position),
            RaftBody::Heartbeat { commit, replicated_index, .. } => {
                // raft-rs trusts this index. Clamping it to the log would commit a divergent tail.
                // This is a second guard behind the incarnation rule, so that variant omits both.
                if !self.raft.raft_log.match_term(*commit, term)
                    && !BrokenVariant::AcceptFrameForOlderIncarnation.is_enabled()
                {
                    *commit = 0;
                }
                self.replicated_index = *replicated_index;
            }
            RaftBody::VoteRequest { is_pre_vote: true, last, .. } => {
                self.resolve_pre_vote_conflict(context, from, term, *last);
            }
            _ => {}
        }
        let was_leader = self.is_leader();
        let mut message = message.into_raft(from);
        if message.msg_type == MessageType::MsgReadIndex {
            self.prepend_read_context(&mut message);
        }
        self.step_raft(message);
        if self.is_leader() && !was_leader {
            context.counters.election_count += 1;
            self.timers.start_leadership(context);
            tracing::debug!(shard = %self.shard(), term, "elected leader");
        }
    }

    /// Has the heartbeats for a peer's ReadIndex carry a context that this leader has never used.
    ///
    /// raft-rs releases every earlier read with a confirmed one. With the peer's context, a replayed
    /// request and its replayed heartbeat responses would confirm newer reads on a deposed leader.
    /// raft-rs reads only the first entry, and returns all of them.
    fn prepend_read_context(&mut self, message: &mut Message) {
        if !BrokenVariant::ReplayableReadContexts.is_enabled() {
            self.read_count += 1;
            let data = self.read_count.to_le_bytes().to_vec().into();
            message.entries.insert(0, Entry { data, ..Entry::default() });
        }
    }

    pub(crate) fn handle_commit_hint(&mut self, position: RaftPosition) {
        // raft-rs reports term 0 for any index outside the log.
        if matches!(self.phase, RecoveryPhase::Waiting) || position.term == 0 || self.is_leader() {
            return;
        }
        // The newly committed entries may change the voters that a candidate is counting.
        if self.raft.raft_log.maybe_commit(position.index.0, position.term)
            && self.raft.state != StateRole::Follower
        {
            self.step_down();
        }
    }

    pub(super) fn step_raft(&mut self, message: Message) {
        self.raft.step(message).expect("raft-rs fails only proposals, which bypass step");
    }

    fn accepts_message(&self, context: &Context, from: NodeId, body: &RaftBody) -> bool {
        match (&self.phase, body) {
            (RecoveryPhase::Waiting, RaftBody::Heartbeat { .. }) => {
                BrokenVariant::AnswerHeartbeatsBeforeTerm.is_enabled()
            }
            (RecoveryPhase::Waiting, _) => false,
            (RecoveryPhase::Recovering { target, .. }, RaftBody::VoteRequest { last, .. }) => {
                last >= target
            }
            (_, RaftBody::TimeoutNow) => self.can_campaign(context),
            // Only the leader answers; forwarding would lose the identity of the asker.
            (_, RaftBody::ReadIndex { .. }) => self.is_leader(),
            // They would restart the election timeout, and let the voters' logs pass a candidate's.
            (_, RaftBody::Append { .. } | RaftBody::Heartbeat { .. })
                if context.should_replace_leader(from) =>
            {
                false
            }
            (_, RaftBody::Append { .. }) => !self.is_backlogged(context),
            // A follower reports its commit index, which can exceed a deposed leader's log. The
            // leader learns of its successor from the next heartbeat response or by check-quorum.
            (_, RaftBody::AppendAccepted { index }) => *index <= self.raft.raft_log.last_index(),
            _ => true,
        }
    }
}
