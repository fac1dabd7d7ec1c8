//! Why the consensus module rejects a peer frame or a manifest.

use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{DecodeError, ManifestError, NodeId, ShardId};

/// A frame that was rejected as a whole, with no effect.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    /// The bytes are not a frame.
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    /// The sender has activated a version that this program does not implement.
    #[error("the cell uses format version {0}; upgrade this node")]
    UnsupportedVersion(u8),
    /// The sender is not a peer of this node.
    #[error("node {0} is not a peer in this cell")]
    UnknownPeer(NodeId),
    /// A message names a shard of another cell.
    #[error("shard {0} is not in this cell")]
    UnknownShard(ShardId),
    /// A message holds terms or indexes that no Raft log can have.
    #[error("a message for shard {0} has inconsistent terms or indexes")]
    InvalidPosition(ShardId),
    /// The frame holds a message that the sender's role never sends. Earlier ones were handled.
    #[error("node {0} sent a message that its role does not allow")]
    UnexpectedMessage(NodeId),
    /// The frame holds a manifest that is invalid or conflicts with this node's.
    #[error(transparent)]
    Manifest(#[from] MembershipError),
}

/// Why a node does not adopt a manifest. Nothing was changed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum MembershipError {
    /// The manifest is not valid.
    #[error(transparent)]
    Manifest(#[from] ManifestError),
    /// The manifest was not derived from the one that the node holds.
    #[error("manifest version {offered} does not continue the node's version {current}")]
    Conflict {
        /// The version of the refused manifest.
        offered: u64,
        /// The version of the node's manifest.
        current: u64,
    },
    /// The node holds another list of learners with the same version.
    #[error("the node holds another list of learners with version {0}")]
    LearnerConflict(u64),
    /// The change could not finish, and the cell would serve nothing until it does. A later
    /// attempt may succeed.
    #[error("{0} of the members that remain are active; a replacement needs {QUORUM}")]
    TooFewActiveMembers(usize),
    /// The manifest is chained, and the cell may still have nodes of release 0.3.0.
    #[error("a chained manifest needs format version 5; run `cluster upgrade`")]
    FormatNotActivated,
    /// The next phase of a move of shards cannot begin. A later attempt may succeed.
    #[error("the move of shards cannot continue yet: {0}")]
    MoveNotReady(&'static str),
}

impl From<MembershipError> for Refusal {
    fn from(error: MembershipError) -> Self {
        match error {
            MembershipError::TooFewActiveMembers(_) => Self::NoQuorum,
            error => Self::Invalid(error.to_string()),
        }
    }
}
