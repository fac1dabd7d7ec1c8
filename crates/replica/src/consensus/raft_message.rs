//! Raft messages in the project's encoding, so that protobuf never parses bytes from the network.
//!
//! raft-rs depends on `protobuf` 2.28, which can overflow its stack on crafted input
//! (RUSTSEC-2024-0437).

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use freshledger_protocol::NodeId;
use raft::CAMPAIGN_TRANSFER;
use raft::eraftpb::{Entry, Message, MessageType};

use super::log::LogEntry;
use crate::{RaftIndex, RaftPosition};

/// Terms and indexes from peers stay below this, so that raft-rs's arithmetic cannot overflow.
pub(super) const COUNTER_MAX: u64 = 1 << 62;

/// The random identifier of one ReadIndex attempt.
pub(super) type ReadContext = [u8; 16];

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct RaftMessage {
    pub(super) term: u64,
    pub(super) body: RaftBody,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum RaftBody {
    Append {
        previous: RaftPosition,
        commit: u64,
        entries: Vec<LogEntry>,
    },
    AppendAccepted {
        index: u64,
    },
    AppendRejected {
        index: u64,
        hint: RaftPosition,
    },
    /// Every voter holds the entries up to `replicated_index`, so none needs to be retained.
    Heartbeat {
        commit: u64,
        replicated_index: u64,
        context: Option<ReadContext>,
    },
    HeartbeatResponse {
        context: Option<ReadContext>,
    },
    VoteRequest {
        is_pre_vote: bool,
        is_transfer: bool,
        last: RaftPosition,
        committed: RaftPosition,
    },
    VoteResponse {
        is_pre_vote: bool,
        is_granted: bool,
        committed: RaftPosition,
    },
    /// The leader's log starts after `position`; the receiver must fetch the state itself.
    Snapshot {
        position: RaftPosition,
    },
    TimeoutNow,
    ReadIndex {
        context: ReadContext,
    },
    ReadIndexResponse {
        context: ReadContext,
        index: u64,
    },
}

impl RaftMessage {
    /// Converts a message that raft-rs emitted.
    pub(super) fn from_raft(mut message: Message, replicated_index: u64) -> Self {
        let Message { index, commit, reject, msg_type, term, .. } = message;
        let position = RaftPosition { term: message.log_term, index: RaftIndex(index) };
        let committed = RaftPosition { term: message.commit_term, index: RaftIndex(commit) };
        let context = ReadContext::try_from(&message.context[..]).ok();
        let get_entry_context = |message: &Message| {
            // The leader's own context precedes that of the request.
            let entry = message.entries.last().expect("a read has a context");
            ReadContext::try_from(&entry.data[..]).expect("a context has 16 bytes")
        };
        let body = match msg_type {
            MessageType::MsgAppend => {
                let entries = message.take_entries().into_iter().map(LogEntry::from_raft).collect();
                RaftBody::Append { previous: position, commit, entries }
            }
            MessageType::MsgAppendResponse if reject => {
                let hint = RaftPosition { index: RaftIndex(message.reject_hint), ..position };
                RaftBody::AppendRejected { index, hint }
            }
            MessageType::MsgAppendResponse => RaftBody::AppendAccepted { index },
            MessageType::MsgHeartbeat => RaftBody::Heartbeat { commit, replicated_index, context },
            MessageType::MsgHeartbeatResponse => RaftBody::HeartbeatResponse { context },
            MessageType::MsgRequestVote | MessageType::MsgRequestPreVote => RaftBody::VoteRequest {
                is_pre_vote: msg_type == MessageType::MsgRequestPreVote,
                is_transfer: message.context == CAMPAIGN_TRANSFER,
                last: position,
                committed,
            },
            MessageType::MsgRequestVoteResponse | MessageType::MsgRequestPreVoteResponse => {
                let is_pre_vote = msg_type == MessageType::MsgRequestPreVoteResponse;
                RaftBody::VoteResponse { is_pre_vote, is_granted: !reject, committed }
            }
            MessageType::MsgSnapshot => {
                let metadata = message.get_snapshot().get_metadata();
                let position =
                    RaftPosition { term: metadata.term, index: RaftIndex(metadata.index) };
                RaftBody::Snapshot { position }
            }
            MessageType::MsgTimeoutNow => RaftBody::TimeoutNow,
            MessageType::MsgReadIndex => {
                RaftBody::ReadIndex { context: get_entry_context(&message) }
            }
            MessageType::MsgReadIndexResp => {
                RaftBody::ReadIndexResponse { context: get_entry_context(&message), index }
            }
            _ => panic!("raft-rs emitted the local message type {msg_type:?}"),
        };
        Self { term, body }
    }

    /// Converts any message but [`RaftBody::Snapshot`], which raft-rs never receives.
    pub(super) fn into_raft(self, from: NodeId) -> Message {
        let mut message = Message { from: from.0.into(), term: self.term, ..Message::default() };
        let to_bytes = |context: ReadContext| Bytes::copy_from_slice(&context);
        let to_entries = |context| vec![Entry { data: to_bytes(context), ..Entry::default() }];
        message.msg_type = match self.body {
            RaftBody::Append { previous, commit, entries } => {
                (message.log_term, message.index) = (previous.term, previous.index.0);
                message.commit = commit;
                let entries = entries.into_iter().zip(previous.index.0 + 1..);
                message.entries = entries.map(|(entry, index)| entry.into_raft(index)).collect();
                MessageType::MsgAppend
            }
            RaftBody::AppendAccepted { index } => {
                message.index = index;
                MessageType::MsgAppendResponse
            }
            RaftBody::AppendRejected { index, hint } => {
                (message.index, message.reject) = (index, true);
                (message.log_term, message.reject_hint) = (hint.term, hint.index.0);
                MessageType::MsgAppendResponse
            }
            RaftBody::Heartbeat { commit, context, .. } => {
                message.commit = commit;
                message.context = context.map(to_bytes).unwrap_or_default();
                MessageType::MsgHeartbeat
            }
            RaftBody::HeartbeatResponse { context } => {
                message.context = context.map(to_bytes).unwrap_or_default();
                MessageType::MsgHeartbeatResponse
            }
            RaftBody::VoteRequest { is_pre_vote, is_transfer, last, committed } => {
                (message.log_term, message.index) = (last.term, last.index.0);
                (message.commit_term, message.commit) = (committed.term, committed.index.0);
                if is_transfer {
                    message.context = Bytes::from_static(CAMPAIGN_TRANSFER);
                }
                get_vote_type(is_pre_vote)
            }
            RaftBody::VoteResponse { is_pre_vote, is_granted, committed } => {
                message.reject = !is_granted;
                (message.commit_term, message.commit) = (committed.term, committed.index.0);
                raft::vote_resp_msg_type(get_vote_type(is_pre_vote))
            }
            RaftBody::Snapshot { .. } => panic!("the replica handles snapshot messages itself"),
            RaftBody::TimeoutNow => MessageType::MsgTimeoutNow,
            RaftBody::ReadIndex { context } => {
                message.entries = to_entries(context).into();
                MessageType::MsgReadIndex
            }
            RaftBody::ReadIndexResponse { context, index } => {
                (message.index, message.entries) = (index, to_entries(context).into());
                MessageType::MsgReadIndexResp
            }
        };
        message
    }

    /// Returns whether a correct node can have sent the message.
    pub(super) fn is_valid(&self) -> bool {
        let is_position = |position: &RaftPosition| {
            (position.term == 0) == (position.index == RaftIndex(0))
                && position.term <= self.term
                && position.index < RaftIndex(COUNTER_MAX)
        };
        let is_body_valid = match &self.body {
            // raft-rs exempts term 0 from its term checks, and uses it for this request only.
            RaftBody::ReadIndex { .. } => return self.term == 0,
            RaftBody::Append { previous, entries, .. } => {
                let terms = entries.iter().map(|entry| entry.term).chain([self.term]);
                is_position(previous) && [previous.term.max(1)].into_iter().chain(terms).is_sorted()
            }
            RaftBody::AppendRejected { hint, .. } => hint.index < RaftIndex(COUNTER_MAX),
            RaftBody::VoteRequest { last: position, .. } | RaftBody::Snapshot { position } => {
                is_position(position)
            }
            _ => true,
        };
        is_body_valid && (1..COUNTER_MAX).contains(&self.term)
    }
}

fn get_vote_type(is_pre_vote: bool) -> MessageType {
    if is_pre_vote { MessageType::MsgRequestPreVote } else { MessageType::MsgRequestVote }
}
