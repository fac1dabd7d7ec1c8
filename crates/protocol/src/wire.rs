//! Messages between a client and a node.
//!
//! A connection carries one [`Hello`], then [`RequestFrame`]s, which the client may send without
//! waiting. Nothing in a [`Response`] may be believed before the verifier has accepted it.

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_proof::Hash;

use crate::call::{Call, CallPart, Forwarded, LogLink};
use crate::limits::{
    LEAF_READ_COUNT_MAX, SHARD_LIST_ENTRIES_MAX, SHARD_READS_MAX, SHARD_WRITES_MAX,
};
use crate::schedule::{
    CallHeader, HEAD_COST, ITEM_COST, LEAF_COUNT_ESTIMATE_MAX, LIST_ENTRY_COST, Schedule,
    deserialize_trailer, serialize_trailer,
};
pub use crate::wire_hints::{Declaration, EncodingHints, ProofParts, WriteLocation};
use crate::{
    Certificate, ChainLink, ChainPosition, Head, HeadEvidence, InputError, LeafRead,
    MembershipChange, NodeId, NodeStatus, Nonce, ObjectKey, Read, Roster, ShardId, ShardMask,
    SignedCredential, SignedLearnerList, SignedManifest, Write, encode,
};

/// The version of these messages.
pub const WIRE_VERSION: u16 = 4;
/// The version of release 0.3.0. A node sends such a client nothing that a later version adds, and
/// refuses it from [`FormatVersion::V4`](crate::FormatVersion::V4) on.
pub const WIRE_VERSION_MIN: u16 = 3;

/// The first frame of a connection. Only a refusal answers it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Hello {
    /// The newest version whose messages the client will send.
    pub wire_version: u16,
    /// The client's credential.
    pub credential: SignedCredential,
}

/// A request with the id that its responses repeat.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RequestFrame {
    /// Unique on the connection, and never [`ResponseFrame::CONNECTION_ID`].
    pub id: u64,
    /// The request.
    pub request: Request,
    /// How to queue it. Without this, the node sends no credit and no [`Response::Pending`].
    #[borsh(serialize_with = "serialize_trailer", deserialize_with = "deserialize_trailer")]
    pub schedule: Option<Schedule>,
    /// What the node may omit from compact responses. It needs a `schedule`.
    #[borsh(serialize_with = "serialize_trailer", deserialize_with = "deserialize_trailer")]
    pub declaration: Option<Box<Declaration>>,
}

impl RequestFrame {
    /// Creates a frame without a schedule.
    pub fn new(id: u64, request: Request) -> Self {
        Self { id, request, schedule: None, declaration: None }
    }

    /// Returns the request, if it is a [`Request::Certified`].
    pub fn as_certified(&self) -> Option<&CertifiedRequest> {
        if let Request::Certified(request) = &self.request { Some(request) } else { None }
    }
}

/// Encodes the [`RequestFrame`] of a [`Request::Certified`] without copying `request`.
pub fn encode_certified_frame(
    id: u64,
    request: &CertifiedRequest,
    schedule: Schedule,
    declaration: Option<Declaration>,
) -> Vec<u8> {
    const VARIANT_INDEX: u8 = 0;
    let frame = (id, VARIANT_INDEX, request, schedule);
    declaration.map_or_else(|| encode(&frame), |declaration| encode(&(frame, declaration)))
}

/// What a client asks of a node.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Reads and writes. Each shard is answered exactly once, by a [`Response::Certified`] or a
    /// [`Response::Refused`], so one stalled shard does not delay the others.
    Certified(CertifiedRequest),
    /// A proof that links two heads which the client already holds.
    GetConsistencyProof {
        /// The shard.
        shard: ShardId,
        /// The smaller size.
        from: u64,
        /// The larger size.
        to: u64,
    },
    /// The node's newest manifest.
    GetManifest,
    /// The node's status.
    GetStatus,
    /// Gives the node a newer manifest, and returns its newest. Needs an admin credential.
    InstallManifest(SignedManifest),
    /// Asks for a [`Response::MemberState`] whenever this member of the node's cell stops or resumes
    /// answering. It replaces the connection's previous request of this kind.
    WatchMember(NodeId),
    /// Further reads under the certificate of an earlier request. Each shard is answered exactly
    /// once, by a [`Response::StateProofs`] or a [`Response::Refused`].
    FollowUp(FollowUpRequest),
    /// The node's status with its details.
    GetDetailedStatus,
    /// Like [`Self::WatchMember`], but a member that is only slow gets a [`Response::MemberSlow`].
    WatchMemberSpeed(NodeId),
    /// Gives the node a newer list of learners. Needs an admin credential.
    InstallLearners(Box<SignedLearnerList>),
    /// Gives a voter a certified head. It fences the shard if the committed log lacks that head.
    ReportHead(Box<HeadEvidence>),
    /// States that the next request begins a restore, which the node admits whole. It has no response.
    BeginCall(CallHeader),
    /// Work on any shards, for a node whose greeting has listed the gateways.
    Call(Call),
    /// A gateway's merged work. Needs the TLS certificate of a listed node.
    Forwarded(Forwarded),
    /// The hosts, decisions and hold that the node has applied.
    GetRoster,
    /// Submits a change to a voter's cell. Needs an admin credential.
    ChangeMembership(Box<MembershipChange>),
    /// States the client's chain, so that [`Response::ChainLinks`] precede later answers. It has no response.
    FollowChain(ChainPosition),
}

/// Reads at the heads that the node certifies for a request of the restore class on this connection.
/// It may be sent once that request has its [`Response::GroupHints`], and causes no round.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FollowUpRequest {
    /// The nonce of that request.
    pub nonce: Nonce,
    /// The reads of each shard, in strictly ascending order of shard.
    pub reads: Vec<(ShardId, Vec<Read>)>,
}

/// Reads and writes on shards of one cell, under one nonce.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedRequest {
    /// The nonce that the certificates must cover.
    pub nonce: Nonce,
    /// The version of the client's manifest. A node that holds a newer one refuses.
    pub manifest_version: u64,
    /// Whether this is background work, which yields to interactive requests.
    pub is_bulk: bool,
    /// The work for each shard, in strictly ascending order of shard.
    pub shards: Vec<ShardRequest>,
}

impl CertifiedRequest {
    /// Checks the request against the limits, and returns its shards.
    pub fn validate(&self, shard_count: u8) -> Result<ShardMask, InputError> {
        validate_shards(&self.shards, shard_count)
    }
}

pub(crate) fn validate_shards(
    shards: &[ShardRequest],
    shard_count: u8,
) -> Result<ShardMask, InputError> {
    if shards.is_empty() || !shards.is_sorted_by(|a, b| a.shard < b.shard) {
        return Err(InputError::new("shards", "expected 1 or more shards in ascending order"));
    }
    shards.iter().map(|request| request.validate(shard_count).map(|()| request.shard)).collect()
}

/// The work for one shard. Without reads and writes it asks for a certified head alone.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShardRequest {
    /// The shard.
    pub shard: ShardId,
    /// The size of the client's newest head for the shard, or 0.
    pub known_size: u64,
    /// Reads, all answered at the certified head.
    pub reads: Vec<Read>,
    /// Writes, all decided at or below the certified head, in no guaranteed order.
    pub writes: Vec<Write>,
    /// A read of the log.
    pub leaf_read: Option<LeafRead>,
}

impl ShardRequest {
    /// Creates a request for the shard's certified head.
    pub fn new(shard: ShardId, known_size: u64) -> Self {
        Self { shard, known_size, reads: Vec::new(), writes: Vec::new(), leaf_read: None }
    }

    /// Returns the expected cost of the answer.
    pub fn estimate_cost(&self) -> usize {
        let read_costs =
            self.reads.iter().map(|read| ITEM_COST + read.count_listed_entries() * LIST_ENTRY_COST);
        let leaf_count = match self.leaf_read {
            Some(LeafRead::Range { count, .. } | LeafRead::History { count, .. }) => count,
            None => 0,
        };
        let write_bytes = borsh::object_length(&self.writes).expect("every length fits in a u32");
        let item_count = self.writes.len() + leaf_count.min(LEAF_COUNT_ESTIMATE_MAX) as usize;
        HEAD_COST + read_costs.sum::<usize>() + item_count * ITEM_COST + 2 * write_bytes
    }

    fn validate(&self, shard_count: u8) -> Result<(), InputError> {
        let shard = self.shard;
        if shard.0 >= shard_count {
            return Err(InputError::new("shard", format!("{shard} is not below {shard_count}")));
        }
        InputError::check_limit("reads", self.reads.len(), "reads", SHARD_READS_MAX)?;
        InputError::check_limit("writes", self.writes.len(), "writes", SHARD_WRITES_MAX)?;
        if self.reads.iter().any(|read| read.get_limit() == Some(0)) {
            return Err(InputError::new("limit", "expected at least 1 entry"));
        }
        let entry_count = self.reads.iter().map(Read::count_listed_entries).sum();
        InputError::check_limit("limit", entry_count, "entries", SHARD_LIST_ENTRIES_MAX)?;
        if let Some(LeafRead::Range { count, .. } | LeafRead::History { count, .. }) =
            self.leaf_read
            && !(1..=LEAF_READ_COUNT_MAX).contains(&count)
        {
            let reason = format!("{count} is not between 1 and {LEAF_READ_COUNT_MAX}");
            return Err(InputError::new("count", reason));
        }
        for Write { body, .. } in &self.writes {
            body.validate()?;
            let object_shard = body.compute_shard(shard_count);
            body.validate_members(shard_count)?;
            if object_shard != shard {
                let reason = format!("a write to shard {object_shard} was sent to shard {shard}");
                return Err(InputError::new("shard", reason));
            }
        }
        Ok(())
    }
}

/// A response with the id of its request.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ResponseFrame {
    /// The request's id, or [`Self::CONNECTION_ID`].
    pub id: u64,
    /// The response.
    pub response: Response,
    /// The cost of the request's class that the connection may now have unanswered.
    #[borsh(serialize_with = "serialize_trailer", deserialize_with = "deserialize_trailer")]
    pub credit: Option<u32>,
}

impl ResponseFrame {
    /// The id of a refusal of the whole connection, which the node then closes.
    pub const CONNECTION_ID: u64 = 0;

    /// Creates a frame without a credit.
    pub fn new(id: u64, response: Response) -> Self {
        Self { id, response, credit: None }
    }
}

/// What a node answers.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Response {
    /// Answers some shards of a [`Request::Certified`].
    Certified(CertifiedResponse),
    /// Refuses these shards of a [`Request::Certified`]; for other requests the mask is empty.
    /// A refusal proves nothing, so the outcome of a refused write is unknown.
    Refused(ShardMask, Refusal),
    /// Answers [`Request::GetConsistencyProof`].
    ConsistencyProof(Vec<Hash>),
    /// Answers [`Request::GetManifest`] and [`Request::InstallManifest`].
    Manifest(SignedManifest),
    /// Answers [`Request::GetStatus`].
    Status(NodeStatus),
    /// A notice that the request is queued or in progress. Its answer follows.
    Pending,
    /// Answers [`Request::WatchMember`] any number of times.
    MemberState {
        /// Whether the member is silent, while this node has a quorum without it.
        is_down: bool,
    },
    /// Precedes the answers to an admitted [`Request::Certified`] of the restore class, and to a
    /// [`Request::FollowUp`] with a [`Read::Access`]. It lists the reads of memberships
    /// that its checks would need in the node's applied state, and proves nothing.
    /// It also repeats each [`Read::Mark`] that is marked, and has the header read of the account
    /// filter if that is incomplete.
    GroupHints(Vec<Read>),
    /// Answers some shards of a [`Request::FollowUp`], each with the state proof of its reads.
    StateProofs(Vec<(ShardId, Vec<u8>)>, #[borsh(skip)] ProofParts),
    /// Answers [`Request::GetDetailedStatus`], with the JSON of [`NodeStatus::details`].
    DetailedStatus(NodeStatus, String),
    /// Answers [`Request::WatchMemberSpeed`]: the member answers, but this client should avoid it
    /// until the next [`Self::MemberState`].
    MemberSlow,
    /// Answers [`Request::InstallLearners`] with the version of the node's list.
    LearnerListVersion(u64),
    /// Answers [`Request::ReportHead`].
    HeadChecked {
        /// Whether the log lacks the head, so that the node has durably fenced the shard.
        is_conflict: bool,
    },
    /// May precede the answer to a [`Read::Access`]. Each list has a document's ancestors, nearest first,
    /// and then their groups. Before a [`Self::GroupHints`] for a [`Request::Certified`], it begins with the
    /// document itself. It proves nothing.
    AncestorHints(Vec<Vec<ObjectKey>>),
    /// Answers a [`Request::Call`], any number of times.
    CallPart(Box<CallPart>),
    /// Precedes the answers of the shards in [`Forwarded::links`].
    Links(Vec<LogLink>),
    /// Precedes the first answer to a [`Request::Forwarded`], if any of its credentials is invalid or
    /// revoked. It has their indexes.
    RefusedCredentials(Vec<u16>),
    /// Answers [`Request::GetRoster`].
    Roster(Box<Roster>),
    /// Answers [`Request::ChangeMembership`].
    MembershipChange {
        /// Whether the node's applied state has the change. Otherwise the client repeats the request.
        is_applied: bool,
    },
    /// Precedes an answer, with the links that a client of [`Request::FollowChain`] lacks.
    ChainLinks(Vec<ChainLink>),
}

/// Answers for one or more shards under one certificate.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedResponse {
    /// The certificate.
    pub certificate: Certificate,
    /// Index of the client's nonce in the nonce tree.
    pub nonce_index: u32,
    /// Number of leaves in the nonce tree.
    pub nonce_count: u32,
    /// Inclusion proof of the nonce in `nonce_root`.
    pub nonce_proof: Vec<Hash>,
    /// Multi-leaf proof of the answers' heads in `heads_root`.
    pub heads_proof: Vec<Hash>,
    /// The answers, in strictly ascending order of shard.
    pub answers: Vec<ShardAnswer>,
}

/// The answer to a [`ShardRequest`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShardAnswer {
    /// The certified head. On one connection a shard's sizes never decrease.
    pub head: Head,
    /// The larger of `known_size` and the size last sent on this connection, at most `head.size`.
    pub linked_size: u64,
    /// Consistency proof from `linked_size` to `head.size`; empty if the first is 0 or both are equal.
    pub consistency_proof: Vec<Hash>,
    /// State proof for the queries of all reads, in order; empty without reads.
    pub state_proof: Vec<u8>,
    /// For each write, the index of its leaf, or `None` if it was outside the duplicate window.
    pub write_leaf_indexes: Vec<Option<u64>>,
    /// Index and encoding of the writes' and the leaf read's leaves, in strictly ascending order.
    pub leaves: Vec<(u64, Vec<u8>)>,
    /// Multi-leaf proof of `leaves` in `head.log_root`.
    pub leaves_proof: Vec<Hash>,
    /// The prover's input to the compact encoding. It must be reset if another field is changed.
    #[borsh(skip)]
    pub hints: EncodingHints,
}

impl ShardAnswer {
    /// Creates the answer to a request for a head alone.
    pub fn new(head: Head, linked_size: u64, consistency_proof: Vec<Hash>) -> Self {
        Self {
            head,
            linked_size,
            consistency_proof,
            state_proof: Vec::new(),
            write_leaf_indexes: Vec::new(),
            leaves: Vec::new(),
            leaves_proof: Vec::new(),
            hints: EncodingHints::default(),
        }
    }
}

/// The reason of a [`Refusal::Storage`] that every node of the cell gives for the same writes.
pub const FULL_CELL_REASON: &str =
    "disks of the cell are nearly full, so it takes only revocations";

/// Why a node does not answer.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Refusal {
    /// A queue is full.
    #[error("the node is overloaded; retry after {retry_after_ms} ms")]
    Overloaded {
        /// How long the client should wait before it asks this node again.
        retry_after_ms: u32,
    },
    /// The node's replica is recovering, or the node is stopping. Another node may answer.
    #[error("the node's replica is not active")]
    NotActive,
    /// The node's replica is behind the certified head. Another node may answer.
    #[error("the node's replica is lagging")]
    Lagging,
    /// No majority signed, or committed the write, in time.
    #[error("no majority of replicas answered")]
    NoQuorum,
    /// The node could not read data that the answer needs, or has no space for a write. Another node may answer.
    #[error("the node cannot use its storage: {0:?}")]
    Storage(String),
    /// The node's manifest, which this holds, is newer than the client's, or the node is retired.
    #[error("the client's manifest is outdated")]
    ManifestOutdated(Box<SignedManifest>),
    /// The credential is invalid or revoked, or its role is too low.
    #[error("credential refused: {0:?}")]
    Unauthorized(String),
    /// The request breaks a rule or a limit.
    #[error("request refused: {0:?}")]
    Invalid(String),
    /// The node does not hold the certified state that a follow-up names.
    #[error("the node holds no certified state for the nonce")]
    NotRetained,
}
