//! The results and errors of an audit.

use std::path::PathBuf;

use freshledger_client::Error as ClientError;
use freshledger_merkle::state::PageError;
use freshledger_protocol::{Head, ShardId};
use freshledger_replica::state_machine::{ReplayError, RestoreError};
use freshledger_storage::StorageError;
use serde::Serialize;

/// The result of an audit. Without findings, `shards` holds every shard.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct AuditReport {
    /// The shards whose log reproduces their certified head.
    pub shards: Vec<VerifiedShard>,
    /// The first defect of each shard that has one.
    pub findings: Vec<Finding>,
}

/// A shard that passed the audit.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct VerifiedShard {
    /// The certified head, which the audit recomputed.
    #[serde(flatten)]
    pub head: Head,
    /// The leaves that this audit replayed. A checkpoint covered the others.
    pub replayed_leaf_count: u64,
    /// The leaves that this audit read from the archive and verified.
    pub archived_leaf_count: u64,
    /// The leaves of complete segments from the first one that the archive lacks. Nodes supplied them.
    pub unverified_leaf_count: u64,
    /// That segment, if the archive has its index or a later segment. It is lost, or its backfill or
    /// upload is unfinished.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub missing_segment: Option<u64>,
    /// Whether `unverified_leaf_count` is not 0, and the members do not confirm that they have yet to
    /// archive those leaves.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_absence_unconfirmed: bool,
}

/// A defect in a shard's log or archive.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Finding {
    /// The shard.
    pub shard: ShardId,
    /// The first leaf index that is wrong. For a wrong head, its size.
    pub index: u64,
    /// What is wrong there.
    pub kind: FindingKind,
    /// A description of the defect.
    pub message: String,
}

/// The kind of a [`Finding`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum FindingKind {
    /// The archive holds other bytes than the certified leaf.
    Altered,
    /// The archive lacks the certified leaf.
    Dropped,
    /// The archive holds the certified leaf at a later index.
    Reordered,
    /// The leaf is certified, but breaks the state machine's rules.
    InvalidLeaf,
    /// The certified head does not follow from the certified leaves.
    InvalidHead,
    /// A complete reverse index lacks the record of a member that this leaf has added.
    UnindexedMember,
    /// A complete grant index lacks entries.
    UnindexedGrant,
    /// A complete reverse index lacks the record of this leaf's document on its parent.
    UnindexedChild,
}

/// Why an audit has no result.
#[derive(Debug, thiserror::Error)]
pub enum AuditError {
    /// A request failed, or the ledger does not extend the earlier audit's heads.
    #[error(transparent)]
    Client(#[from] ClientError),
    /// The archive cannot be reached or read.
    #[error("cannot read the archive: {0}")]
    Archive(StorageError),
    /// Another audit uses this state directory.
    #[error("another audit is using the state directory {0:?}")]
    Locked(PathBuf),
    /// The state directory cannot be read or written.
    #[error(transparent)]
    State(#[from] StorageError),
    /// A page in the state directory cannot be read.
    #[error("cannot read the audit's state: {0}")]
    Page(#[from] PageError),
    /// A checkpoint in the state directory does not match the log.
    #[error("cannot resume the audit: {0}")]
    Restore(#[from] RestoreError),
}

impl AuditError {
    pub(super) fn is_verification_failure(&self) -> bool {
        matches!(self, Self::Client(ClientError::InvalidProof(_) | ClientError::Fork(_)))
    }

    pub(super) fn is_corrupt_checkpoint(&self) -> bool {
        matches!(self, Self::State(StorageError::Corrupt { .. }) | Self::Page(_) | Self::Restore(_))
    }
}

/// Why a shard is not verified.
#[derive(Debug)]
pub(super) enum ShardError {
    Finding(Finding),
    Failure(AuditError),
}

impl ShardError {
    /// Converts the failure to replay a leaf that is proven to be in the certified log of `shard`.
    pub(super) fn from_replay(shard: ShardId, error: ReplayError) -> Self {
        let index = match error {
            ReplayError::Page(error) => return error.into(),
            ReplayError::Malformed { index }
            | ReplayError::NotApplicable { index }
            | ReplayError::Mismatch { index } => index,
        };
        let (kind, message) = (FindingKind::InvalidLeaf, format!("the certified {error}"));
        Self::Finding(Finding { shard, index, kind, message })
    }
}

impl<E: Into<AuditError>> From<E> for ShardError {
    fn from(error: E) -> Self {
        Self::Failure(error.into())
    }
}

/// What an audit has found in one shard's archive.
#[derive(Default)]
pub(super) struct ArchiveCoverage {
    pub(super) archived_leaf_count: u64,
    pub(super) unverified_leaf_count: u64,
    pub(super) missing_segment: Option<u64>,
}
