//! Why a call returns no answer.

use std::path::PathBuf;
use std::sync::Arc;

use freshledger_listing::ListingError;
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{Identifier, InputError, NodeId, Rejection, ShardId};
use freshledger_transport::FileError;
use freshledger_verifier::{
    CallEnded, ForkEvidence, InvalidProof, SearchError, TooManyGroups, VerifyError,
};

/// The error of a call. For a write, every variant except [`Self::OutcomeUnknown`] and
/// [`Self::InheritedAccess`] guarantees that the write had no effect and never will.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// An argument breaks a rule or a limit.
    #[error(transparent)]
    InvalidInput(#[from] InputError),
    /// A configuration, credential, manifest, head or cursor file cannot be read or written.
    #[error(transparent)]
    File(#[from] FileError),
    /// The credential is invalid or revoked, or its role is too low.
    #[error("credential refused: {0}")]
    Unauthorized(String),
    /// No verified answer arrived before the timeout. The call may be repeated.
    #[error("unavailable: {0}")]
    Unavailable(Unavailable),
    /// The write was sent, and may have been applied or may be applied later. It holds the cause.
    #[error("the write's outcome is unknown: {0}")]
    OutcomeUnknown(Box<Error>),
    /// The ledger proved that it rejected the write.
    #[error("the write was rejected: {0}")]
    Rejected(Rejection),
    /// [`Client::revoke_all`](crate::Client::revoke_all) has revoked the document's own grants, but
    /// the document has this parent.
    #[error("the document's own grants are revoked, but it still inherits access from its parent {:?}", .0.as_str())]
    InheritedAccess(Identifier),
    /// A node sent an invalid proof, and no node sent a valid one before the timeout.
    #[error("invalid proof: {0}")]
    InvalidProof(InvalidProof),
    /// Quorums signed two conflicting heads. Every later call on that shard fails the same way.
    #[error(transparent)]
    Fork(Arc<ForkEvidence>),
}

/// The last reason for which a call had no answer.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Unavailable {
    /// The request was sent, and neither answered nor refused.
    #[error("no certified answer for shard {0} before the timeout")]
    Timeout(ShardId),
    /// The call waited in the client, behind more work than the nodes accept.
    #[error("not sent to shard {0} before the timeout")]
    NotSent(ShardId),
    /// No member of the shard's cell could be reached.
    #[error("cannot connect to a node of shard {0}: {1}")]
    NoConnection(ShardId, ConnectionFailure),
    /// The connection failed while the request was unanswered.
    #[error("lost the connection to {0}")]
    LostConnection(ConnectionFailure),
    /// The one node that an operator's request names did not answer.
    #[error("{0}")]
    UnreachableNode(ConnectionFailure),
    /// The node stopped answering the client or its peers.
    #[error("node {0} stopped answering")]
    SilentNode(NodeId),
    /// The client closed its connection to the node in favor of another.
    #[error("the connection to node {0} was replaced")]
    ReplacedNode(NodeId),
    /// The node does not speak the client's wire version.
    #[error("node {0} is older than this client; upgrade the nodes before the clients")]
    OutdatedNode(NodeId),
    /// Another backfill has begun, or a recovery may have lost records of this one.
    #[error("a recovery or another backfill has outdated this backfill")]
    BackfillOutdated,
    /// The shard's indexes may lack records, so no listing could be proven complete.
    #[error("{}", ListingError::IncompleteIndex(*.0))]
    IncompleteIndex(ShardId),
    /// An ancestor of the document is deleted, but a recovery may have lost a move out of it.
    #[error(
        "an ancestor is deleted, but a recovery may have lost a move out of it; an operator must \
         repeat the lost moves, and run `cluster recover --confirm`"
    )]
    UnconfirmedDeletion,
    /// A block or a revocation of all grants has applied to a folder, but lacks a leaf on some shard.
    #[error(
        "access is narrowed, but an earlier write with a required role may still apply below the document: {0}"
    )]
    MissingBarrier(Box<Unavailable>),
    /// The call would have ended before those leaves were due.
    #[error("less than 650 ms of the timeout were left")]
    ShortTimeout,
    /// The node refused the request.
    #[error("node {0}: {1}")]
    Refused(NodeId, Refusal),
    /// The node no longer certifies the shard. It lasts until an operator acts.
    #[error(
        "the shard is fenced on node {0}, because a client proved a rollback or fork; \
         an operator must recover the cell"
    )]
    Fenced(NodeId),
    /// The answer crossed with a newer one from another node.
    #[error("a newer head of shard {0} superseded the answer")]
    Superseded(ShardId),
    /// The answer was from another epoch, as it may be during a membership change.
    #[error("{0}")]
    OtherEpoch(VerifyError),
    /// A write that is within its window got no leaf: it reuses a request id, or a node is faulty.
    #[error(
        "another write has this request id, or a node reported base_size {base_size} as unusable at size {size}"
    )]
    UnusableBase {
        /// The write's base.
        base_size: u64,
        /// The size of the later head.
        size: u64,
    },
    /// The function given to [`Client::with_caller_check`](crate::Client::with_caller_check) returned `false`.
    #[error("the caller stopped waiting, and the write was not applied")]
    CallerLeft,
    /// The deadline passed between two attempts of a write, or before the first.
    #[error("the deadline passed, and the write was not applied")]
    DeadlinePassed,
    /// A widening write's [deadline](crate::Client::with_deadline) has passed by the nodes' clocks.
    #[error(
        "the deadline passed {elapsed_ms} ms ago by the nodes' clocks, and the write was not applied; \
         if that repeats, this host's clock is behind theirs"
    )]
    LateByNodeClocks {
        /// The time from the deadline to the median of the signers' clocks.
        elapsed_ms: u64,
    },
    /// The batch's write with this index has failed, and the deletion depends on it. It is usually a
    /// move, which may have left a document in the folder.
    #[error(
        "the deletion was not sent, because it may depend on the batch's write at index {0}, which has failed"
    )]
    EarlierMoveFailed(usize),
    /// The batch's write with this index has failed, and this one depends on it and could widen access.
    #[error(
        "the write was not sent, because it depends on the batch's write at index {0}, which has failed"
    )]
    EarlierWriteFailed(usize),
    /// The write states a time by the clock of the shard's former cell, which its new one cannot trust.
    #[error("shard {0} has moved to another cell during the write")]
    MovedShard(ShardId),
    /// A recovery or a restore may have lost the base that the write's caller chose.
    #[error(
        "the members of shard {0} were replaced during the write; a repetition verifies its base"
    )]
    OutdatedBase(ShardId),
    /// A proof would allow by the signers' clocks what has expired by the client's.
    #[error(
        "the grant has expired by this host's clock but not by the nodes', so no proof is saved"
    )]
    DisputedExpiry,
    /// Another flush held the lock of this head file.
    #[error("{0:?} was locked until the timeout")]
    LockedHeadFile(PathBuf),
    /// A write of this head file does not finish.
    #[error("writing {0:?} has taken over {1:?}")]
    SlowHeadFile(PathBuf, std::time::Duration),
}

/// A failed connection to a node.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{}{address}: {reason}", node.map(|node| format!("node {node} at ")).unwrap_or_default())]
#[non_exhaustive]
pub struct ConnectionFailure {
    /// The node, unless the address is a seed's.
    pub node: Option<NodeId>,
    /// Its `HOST:PORT`.
    pub address: String,
    /// The step that failed, and the operating system's or TLS's error.
    pub reason: String,
}

impl ConnectionFailure {
    pub(crate) fn new(node: Option<NodeId>, address: &str, reason: impl ToString) -> Self {
        Self { node, address: address.to_owned(), reason: reason.to_string() }
    }
}

// `#[from]` would also make the cause a source, which error chains would print a second time.
impl From<Unavailable> for Error {
    fn from(cause: Unavailable) -> Self {
        Self::Unavailable(cause)
    }
}

impl Error {
    /// Orders the errors of one call, so that an outage never hides a failed verification.
    pub(crate) fn get_severity(&self) -> u8 {
        match self {
            Self::Unavailable(_) => 0,
            Self::InvalidProof(_) => 2,
            Self::Fork(_) => 3,
            _ => 1,
        }
    }

    pub(crate) fn keep_more_severe(self, other: Option<Self>) -> Self {
        other.filter(|other| other.get_severity() >= self.get_severity()).unwrap_or(self)
    }

    /// A node that does not know this wire version says nothing about the call, which others may answer.
    pub(crate) fn from_connection_refusal(node: NodeId, refusal: &Refusal) -> Self {
        match refusal {
            Refusal::Invalid(reason) if reason.starts_with("wire_version is ") => {
                Unavailable::OutdatedNode(node).into()
            }
            Refusal::Invalid(_) => Unavailable::Refused(node, refusal.clone()).into(),
            _ => Self::from_refusal(node, refusal),
        }
    }

    pub(crate) fn from_refusal(node: NodeId, refusal: &Refusal) -> Self {
        let remove_controls = |reason: &str| reason.replace(char::is_control, " ");
        match refusal {
            Refusal::Unauthorized(reason) => Self::Unauthorized(remove_controls(reason)),
            Refusal::Invalid(reason) => InputError::new("request", remove_controls(reason)).into(),
            _ if refusal.is_for_fenced_shard() => Unavailable::Fenced(node).into(),
            _ => Unavailable::Refused(node, refusal.clone()).into(),
        }
    }
}

impl From<VerifyError> for Error {
    fn from(error: VerifyError) -> Self {
        match error {
            VerifyError::InvalidProof(InvalidProof::TooManyGroups(error)) => error.into(),
            VerifyError::InvalidProof(reason) => Self::InvalidProof(reason),
            VerifyError::Fork(evidence) => Self::Fork(evidence),
            VerifyError::EpochMismatch { .. } => Unavailable::OtherEpoch(error).into(),
        }
    }
}

impl From<TooManyGroups> for Error {
    fn from(error: TooManyGroups) -> Self {
        InputError::new("check", error.to_string()).into()
    }
}

impl From<ListingError> for Error {
    fn from(error: ListingError) -> Self {
        match error {
            ListingError::IncompleteIndex(shard) => Unavailable::IncompleteIndex(shard).into(),
            ListingError::TooManyGroups | ListingError::TooManyFolders => {
                InputError::new("listing", error.to_string()).into()
            }
            _ => InputError::new("page_token", error.to_string()).into(),
        }
    }
}

impl From<CallEnded> for Error {
    fn from(cause: CallEnded) -> Self {
        Self::Unavailable(match cause {
            CallEnded::CallerLeft => Unavailable::CallerLeft,
            CallEnded::DeadlinePassed => Unavailable::DeadlinePassed,
        })
    }
}

impl From<SearchError> for Error {
    fn from(error: SearchError) -> Self {
        match error {
            SearchError::WithinWindow { base_size, size } => {
                Unavailable::UnusableBase { base_size, size }.into()
            }
            SearchError::InvalidProof(reason) => Self::InvalidProof(reason),
        }
    }
}
