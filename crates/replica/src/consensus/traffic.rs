//! Counts of the frames, messages and bytes that a voter sends to the other members.

use super::frame::PeerMessage;
use super::raft_message::RaftBody;
use crate::certification::CertificationMessage;

/// The purpose of a message. A frame counts for the first kind that it holds, in this order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum TrafficKind {
    /// A round's heads, from its coordinator.
    Proposal,
    /// A signer's floors, to its partner.
    Floors,
    /// A signer's answer to a proposal.
    Reply,
    /// Entries from a leader.
    Append,
    /// A follower's answer to an append.
    Acknowledgement,
    /// Pings, Raft's heartbeats and their answers.
    Heartbeat,
    /// Commands for a leader.
    Forward,
    /// A leader's commit position.
    Commit,
    /// Requests for clocks and delays, and their answers.
    Report,
    /// Applied and signed sizes.
    Sizes,
    /// Elections, recovery and membership.
    Control,
}

impl TrafficKind {
    /// Every kind with its label in metrics, in the order of the variants.
    pub const ALL: [(Self, &str); 11] = [
        (Self::Proposal, "proposal"),
        (Self::Floors, "floors"),
        (Self::Reply, "reply"),
        (Self::Append, "append"),
        (Self::Acknowledgement, "acknowledgement"),
        (Self::Heartbeat, "heartbeat"),
        (Self::Forward, "forward"),
        (Self::Commit, "commit"),
        (Self::Report, "report"),
        (Self::Sizes, "sizes"),
        (Self::Control, "control"),
    ];

    pub(super) fn from_message(message: &PeerMessage) -> Self {
        match message {
            PeerMessage::Certification(CertificationMessage::Floors(..)) => Self::Floors,
            PeerMessage::Certification(CertificationMessage::Reply(_)) => Self::Reply,
            PeerMessage::Certification(_) => Self::Proposal,
            PeerMessage::Raft(_, message) => match message.body {
                RaftBody::Append { .. } => Self::Append,
                RaftBody::AppendAccepted { .. } => Self::Acknowledgement,
                RaftBody::Heartbeat { .. } | RaftBody::HeartbeatResponse { .. } => Self::Heartbeat,
                _ => Self::Control,
            },
            PeerMessage::Ping { .. } | PeerMessage::Pong { .. } => Self::Heartbeat,
            PeerMessage::Forward(..) => Self::Forward,
            PeerMessage::Commit(..) => Self::Commit,
            PeerMessage::ReportRequest(_) | PeerMessage::Report(_) => Self::Report,
            PeerMessage::SizeReport(_) => Self::Sizes,
            _ => Self::Control,
        }
    }
}

/// The totals of one [`TrafficKind`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct TrafficCount {
    /// Frames that count for the kind.
    pub frame_count: u64,
    /// Messages of the kind, in any frame.
    pub message_count: u64,
    /// Their encoded length.
    pub byte_count: u64,
}

/// Indexed by [`TrafficKind`].
pub type TrafficCounts = [TrafficCount; TrafficKind::ALL.len()];
