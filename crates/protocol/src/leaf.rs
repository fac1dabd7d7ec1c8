//! Commands of a shard's state machine, and the log leaves that record them.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::{
    ChainLink, ClusterId, CredentialId, Enrollment, Epoch, FormatVersion, Hold, NodeId, Release,
    Removal, ShardId, Signable, Signature, Signed, SignedManifest, Transition, Write,
};

/// An input of a shard's state machine. It adds at most one leaf, apart from padding.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Command {
    /// A client's write, with the credential that the coordinator authenticated.
    Write(CredentialId, Write),
    /// Starts the shard's next epoch, which the manifest's cell must have reached.
    Epoch(SignedManifest),
    /// Activates an epoch, given a quorum of old members' signatures of its [`EpochStatement`].
    Activation(Epoch, Vec<(NodeId, Signature)>),
    /// Applies the rest of its Raft entry under at least this version. It adds no leaf, and has a
    /// lasting effect only through the `format_version` of the entry's leaves.
    Upgrade(FormatVersion),
    /// Applies the rest of its Raft entry as if no write had a send time, because this leaf or a
    /// recent one may be stamped too early. It adds no leaf, and can only cause rejections.
    IgnoreSendTimes,
    /// Changes the cell's hosts or members. It needs format version 5.
    Membership(Box<MembershipCommand>),
}

/// A step of the membership in the log. It adds a leaf only if it has an effect.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[expect(clippy::large_enum_variant, reason = "commands and leaves hold it in a box")]
pub enum MembershipCommand {
    /// Records the members of the shard's epoch from a chained manifest. All other commands need that.
    Members(SignedManifest),
    /// On the ordering shard, enrolls a host or gives it further identities.
    Enroll(Signed<Enrollment>),
    /// On the ordering shard, removes a host.
    Remove(Signed<Removal>),
    /// On the ordering shard, fixes the only transition to the next epoch that members may sign.
    Decide(Transition),
    /// Starts the shard's next epoch, like [`Command::Epoch`].
    LinkEpoch(ChainLink),
    /// On the ordering shard, stops decisions.
    Hold(Signed<Hold>),
    /// On the ordering shard, resumes decisions.
    Release(Signed<Release>),
}

impl std::fmt::Display for MembershipCommand {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&match self {
            Self::Members(_) => "record the members".to_owned(),
            Self::Enroll(it) => format!("enroll host {}", it.value.host),
            Self::Remove(it) => format!("remove host {}", it.value.host),
            Self::Decide(it @ Transition { retired, reason, .. }) => {
                format!("replace node {retired} by node {} ({reason})", it.get_successor().id)
            }
            Self::LinkEpoch(link) => format!("begin epoch {}", link.get_transition().epoch),
            Self::Hold(it) => format!("hold for manifest version {}", it.value.manifest.version),
            Self::Release(it) => format!("release manifest version {}", it.value.version),
        })
    }
}

impl From<MembershipCommand> for Command {
    fn from(command: MembershipCommand) -> Self {
        Self::Membership(Box::new(command))
    }
}

/// One entry of a shard's log tree. Its encoding is the RFC 6962 leaf input.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Leaf {
    /// The version of the rules that decided this leaf.
    pub format_version: FormatVersion,
    /// The cell's Unix time in milliseconds, by its leader. Only a write's expiry or send time is
    /// compared with it.
    pub timestamp_ms: u64,
    /// What happened.
    pub content: LeafContent,
}

impl Leaf {
    /// Returns the index of the previous leaf of the object that this leaf wrote, if there is one.
    pub fn previous_leaf_index(&self) -> Option<u64> {
        match self.content {
            LeafContent::Write { previous_leaf_index, .. } => previous_leaf_index,
            _ => None,
        }
    }
}

/// An applied [`Command`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LeafContent {
    /// A write, accepted or rejected.
    Write {
        /// The writer's credential.
        credential: CredentialId,
        /// The write as it was sent.
        write: Write,
        /// What the state machine did with it.
        outcome: Outcome,
        /// Index of the same object's previous leaf.
        previous_leaf_index: Option<u64>,
    },
    /// See [`Command::Epoch`].
    Epoch(SignedManifest),
    /// See [`Command::Activation`].
    Activation(Epoch, Vec<(NodeId, Signature)>),
    /// See [`Command::Membership`].
    Membership(Box<MembershipCommand>),
    /// Has no effect. From format version 5 on, several follow each write while a shard's writes are
    /// large, so that a count of leaves bounds their bytes.
    Padding,
}

/// The result of a write that reached the log.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Outcome {
    /// The write changed the object, whose version is now this leaf's index.
    Changed,
    /// The object already was as the write demands.
    Unchanged,
    /// The write had no effect.
    Rejected(Rejection),
}

/// Why the state machine rejected a write. The first reason that holds is recorded.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, thiserror::Error,
)]
#[serde(rename_all = "snake_case")]
pub enum Rejection {
    /// The writer's credential is revoked on this shard.
    #[error("the credential is revoked")]
    CredentialRevoked,
    /// The document is deleted.
    #[error("the document is deleted")]
    DocumentDeleted,
    /// The object's version differs from `if_version`.
    #[error("the object's version differs from if_version")]
    VersionMismatch,
    /// The write would widen access through a key that was written at or after `base_size`, or it
    /// has expired and would widen an object that was narrowed since then.
    /// The client also reports this, without a leaf, for a write whose window ended before it arrived.
    #[error(
        "the write's base_size is outside the duplicate window, or precedes a conflicting write"
    )]
    StaleBase,
    /// The document would hold too many group grants.
    #[error(
        "the document would exceed the limit of {} group grants",
        crate::limits::DOCUMENT_GROUPS_MAX
    )]
    TooManyGroups,
    /// The account to suspend or to resume is deleted.
    #[error("the account is deleted")]
    AccountDeleted,
    /// The document to delete or to move has a [departure record](crate::ReverseRecord).
    #[error("a move of another document through this one is in progress")]
    HasDepartures,
    /// The ancestor of a [`Depart`](crate::IndexWrite::Depart) has another parent.
    #[error("the ancestor's parent differs from the one that the move has read")]
    ParentChanged,
    /// The ancestor of a [`Depart`](crate::IndexWrite::Depart) has just rejected a write as
    /// [`Self::HasDepartures`].
    #[error("the ancestor is about to be deleted or moved")]
    Contended,
    /// The edge of a [`ConfirmAbsent`](crate::IndexWrite::ConfirmAbsent) exists.
    #[error("the membership or the link to the parent exists")]
    Present,
    /// The leaf's timestamp is outside the validity of the write's [`RoleCondition`](crate::RoleCondition).
    #[error("the check of the actor's role has expired")]
    Expired,
    /// No leaf holds this. The client reports it for a proven check.
    #[error("the actor lacks the required role")]
    MissingRole,
}

/// An old member's statement that it applied the epoch leaf and signs no older epoch again.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize)]
pub struct EpochStatement {
    /// The cluster.
    pub cluster_id: ClusterId,
    /// The shard whose replica applied the leaf.
    pub shard: ShardId,
    /// The new epoch.
    pub epoch: Epoch,
}

impl EpochStatement {
    /// The signer id of the root key, which activates the epochs of a restored cluster. No node has it.
    pub const ROOT_SIGNER: NodeId = NodeId(0);
}

impl Signable for EpochStatement {
    const DOMAIN: &[u8] = b"freshledger/v1/epoch\0";
}
