//! A node's unverified report to operators. It holds no roots, so nothing can be trusted from it.

use std::collections::BTreeMap;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::{DecodeError, Epoch, FormatVersion, NodeId, ShardId, TransitionReason};
use serde::{Deserialize, Serialize};

use crate::SlowMember;

/// The name of this program's release.
pub const RELEASE: &str = env!("CARGO_PKG_VERSION");

const HUNG_DISK_WAIT_MS: u64 = 1_000;

/// Returns the release and the supported format versions, as `--version` prints them.
pub fn describe_release() -> String {
    format!("{RELEASE} (format versions {} to {})", FormatVersion::V1.0, FormatVersion::NEWEST.0)
}

/// How far a replica has come since its process started, in order.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize,
)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaState {
    /// In log recovery, waiting for peers to answer its recovery request.
    Waiting,
    /// In log recovery, copying the log up to its recovery target.
    Recovering,
    /// In ReadIndex catch-up, waiting for a ReadIndex and applying up to it.
    CatchingUp,
    /// Has recovered and caught up, so it records floors, signs and answers. Its disk still counts
    /// as bad, because it lacks a log segment that fewer than three peers are known to hold.
    Backfilling,
    /// Has recovered and caught up, and its disk no longer counts as bad.
    Active,
}

/// The status of one replica.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct ReplicaStatus {
    /// The shard.
    pub shard: ShardId,
    /// The replica's recovery state.
    pub state: ReplicaState,
    /// The leader, as far as the replica knows.
    pub leader: Option<NodeId>,
    /// The Raft term.
    pub term: u64,
    /// The epoch of the newest applied head.
    pub epoch: Epoch,
    /// The commit position: the size of the newest applied head.
    pub size: u64,
    /// Raft entries that are known to be committed and not yet applied.
    pub unapplied_entry_count: u64,
}

/// How a node's clock compares with those of its cell.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockStatus {
    /// By how much it is provably ahead of most members that answer; negative if it is behind.
    pub offset_ms: i64,
    /// Whether `offset_ms` exceeds [`CLOCK_ERROR_MAX`](freshledger_protocol::limits::CLOCK_ERROR_MAX).
    pub is_skewed: bool,
    /// Whether the node, as a leader, orders a widening write that relies on its expiry.
    pub accepts_expiries: bool,
}

/// What a host that holds signing keys does now.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HostState {
    /// A spare that no cell has claimed.
    Empty,
    /// A spare that lacks data of its cell, or whose disk does not sync.
    Copying,
    /// A spare that its cell can promote.
    Ready,
    /// A member of its cell.
    Voter,
    /// A replaced member that still has its signing key.
    Retired,
}

impl HostState {
    /// Returns whether no link has admitted the identity that the host uses.
    pub fn is_spare(self) -> bool {
        matches!(self, Self::Empty | Self::Copying | Self::Ready)
    }
}

impl std::fmt::Display for HostState {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        Serialize::serialize(self, formatter)
    }
}

/// The status of a voter's or a spare's host.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostStatus {
    /// Its state.
    pub state: HostState,
    /// The index of its cell, unless it is empty.
    pub cell: Option<usize>,
    /// The identities on its disk that no link has admitted.
    pub identity_count: usize,
}

/// Why a cell does not replace a member now.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HealingBlocker {
    /// A root-signed change is in progress. This is reported even if no member is due.
    Hold,
    /// Too few of the other members are active.
    TooFewActiveMembers,
    /// The last successor, or a member with a damaged disk, still has time to recover.
    RecoveringMember,
    /// The cell has had too many replacements recently.
    NoToken,
    /// No suitable spare is ready.
    NoSpare,
}

impl std::fmt::Display for HealingBlocker {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        Serialize::serialize(self, formatter)
    }
}

/// A voter's view of its cell's ability to replace members.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct HealingStatus {
    /// The members that are due for replacement, by the reports of three members.
    pub suspects: Vec<(NodeId, TransitionReason)>,
    /// What prevents the next replacement.
    pub blocker: Option<HealingBlocker>,
    /// The spares that could be promoted now.
    pub ready_spare_count: u64,
    /// The automatic replacements that the cell may make now.
    pub token_count: u64,
    /// The active members beyond a quorum.
    pub tolerated_failure_count: u64,
    /// Whether a quorum of active members remains without any one zone.
    pub tolerates_zone_loss: bool,
}

/// The status of one node.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct NodeStatus {
    /// The node.
    pub node: NodeId,
    /// The node's incarnation.
    pub incarnation: u64,
    /// The version of the newest manifest that it holds.
    pub manifest_version: u64,
    /// The peers whose answers log recovery still needs.
    pub waiting_for: Vec<NodeId>,
    /// Old log segments that the node has yet to backfill or repair. Until this is 0, the cell has
    /// fewer than five copies of them.
    pub missing_segment_count: u64,
    /// Its replicas, in ascending order of shard.
    pub replicas: Vec<ReplicaStatus>,
    /// Not part of the Borsh encoding, which is fixed. `Response::DetailedStatus` carries it.
    #[borsh(skip)]
    pub details: StatusDetails,
}

/// The extensible part of a node's status. It is sent as a JSON object. A reader ignores unknown
/// fields and gives missing ones their default, so a new field needs no new wire version.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct StatusDetails {
    /// The release of the node's program.
    pub release: Option<String>,
    /// The format version that the node has activated.
    pub format_version: Option<u8>,
    /// The newest format version that the node's program supports.
    pub supported_format_version: Option<u8>,
    /// The state of its host, unless it is a learner.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub host: Option<HostStatus>,
    /// The comparison of its clock with its peers'.
    pub clock: Option<ClockStatus>,
    /// The members of its cell that it finds slow, itself included.
    pub slow_members: Vec<SlowMember>,
    /// On a voter under a chained manifest, its cell's ability to replace members.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub healing: Option<HealingStatus>,
    /// The recent age of its oldest unfinished sync or read.
    pub disk_wait_ms: u64,
    /// Whether its disk has less free space than its reserve, so that it takes only revocations.
    pub is_disk_nearly_full: bool,
    /// The shards that it no longer certifies, because a client has proven a rollback or fork.
    pub fenced_shards: Vec<ShardId>,
    /// Whether it cannot keep its runtime mark, so that a restart needs answers from three peers.
    pub lacks_runtime_mark: bool,
    /// Whether it has reached no majority of its cell for some seconds, and so certifies nothing.
    pub is_isolated: bool,
    /// A digest of the location of its archive, as its configuration spelled it at its start.
    pub archive_digest: Option<String>,
    /// The identity of its archive, in hexadecimal.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub archive_id: Option<String>,
    /// Segments of each shard that it has verified in that archive. It may have archived others too.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub archived_segments: BTreeMap<String, Vec<Range<u64>>>,
}

impl StatusDetails {
    /// Describes this program, on a node that has activated `format_version`.
    pub fn new(format_version: FormatVersion) -> Self {
        Self {
            release: Some(RELEASE.to_owned()),
            format_version: Some(format_version.0),
            supported_format_version: Some(FormatVersion::NEWEST.0),
            ..Self::default()
        }
    }

    /// Returns whether the node's disk has stopped answering, so that it counts as failed.
    pub fn is_disk_hung(&self) -> bool {
        self.disk_wait_ms >= HUNG_DISK_WAIT_MS
    }

    /// Returns the JSON object.
    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("every key is a string")
    }

    /// Parses the output of [`Self::to_json`] of any release.
    pub fn from_json(json: &str) -> Result<Self, DecodeError> {
        serde_json::from_str(json).map_err(DecodeError::new)
    }
}
