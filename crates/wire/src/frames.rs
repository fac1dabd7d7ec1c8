//! Messages between a client and a node.
//!
//! A connection carries one [`Hello`], then [`RequestFrame`]s, which the client may send without
//! waiting. Nothing in a [`Response`] may be believed before the verifier has accepted it.

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_proof::state::ProofPart;
use freshledger_protocol::call::{Call, CallKind, CallPart, CheckItem, ShardProof};
use freshledger_protocol::wire::{CertifiedRequest, CertifiedResponse, LinkRequest, Refusal};
use freshledger_protocol::{
    ChainLink, ChainPosition, Hash, HeadEvidence, LogLink, NodeId, Nonce, ObjectKey, Read, ShardId,
    ShardMask, SignedCredential, SignedManifest, deserialize_trailer, encode, serialize_trailer,
};

use crate::schedule::{CallHeader, Schedule};
use crate::{MembershipChange, NodeStatus, Roster, SignedLearnerList};

/// The version of these messages.
pub const WIRE_VERSION: u16 = 4;
/// The version of release 0.3.0. A node sends such a client nothing that a later version adds, and
/// refuses it from [`FormatVersion::V4`](freshledger_protocol::FormatVersion::V4) on.
pub const WIRE_VERSION_MIN: u16 = 3;

/// See [`Response::DependentProofs`].
pub const FOLLOWED_DOCUMENTS_MIN: usize = 16;
/// The reads of one [`Response::DependentProofs`].
pub const DEPENDENT_READS_MAX: usize = 2_048;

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

    /// Returns the checks of the request, if it is a [`Request::Call`] of checks.
    pub fn as_checks(&self) -> Option<&[CheckItem]> {
        let Request::Call(call) = &self.request else { return None };
        if let CallKind::Checks(checks, _) = &call.kind { Some(checks) } else { None }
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

impl From<LinkRequest> for Request {
    fn from(LinkRequest { shard, from, to }: LinkRequest) -> Self {
        Self::GetConsistencyProof { shard, from, to }
    }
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
    /// May precede a [`Self::Certified`], if its request names every shard of the cluster and has
    /// [`FOLLOWED_DOCUMENTS_MIN`] or more [`Read::Access`]. It proves their ancestors and memberships at
    /// that response's heads. Such a request gets no hints.
    DependentProofs(Vec<ShardProof>),
}

/// The reason of a [`Refusal::Storage`] that every node of the cell gives for the same writes.
pub const FULL_CELL_REASON: &str =
    "disks of the cell are nearly full, so it takes only revocations";

/// A gateway's request to a cell, on behalf of its clients. It is answered like its `request`.
///
/// A [`Response::RefusedCredentials`] and a
/// [`Response::Links`] precede the answers that they concern.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Forwarded {
    /// The credentials of the round's calls. One valid credential with the role permits the reads.
    pub credentials: Vec<SignedCredential>,
    /// For each write, in the order of the request, the index of its credential.
    pub write_credentials: Vec<u16>,
    /// Sizes from which a client needs a consistency proof. Each shard is one of the request's.
    pub links: Vec<(ShardId, u64)>,
    /// The merged work.
    pub request: ForwardedRequest,
}

/// The work in a [`Forwarded`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ForwardedRequest {
    /// Opens a cell for a round.
    Certified(CertifiedRequest),
    /// Further reads at the heads of that round. A shard with a link may have none.
    FollowUp(FollowUpRequest),
}

/// The last part of a request: what the client holds, and the connection has not carried.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Declaration {
    /// For each shard, the checksum of the frontier at the request's `known_size`.
    pub frontiers: Vec<(ShardId, u64)>,
    /// Release 0.3.0 declares buckets of the account filter here. A node ignores them.
    pub values: Vec<u64>,
}

/// The parts of each of a follow-up's proofs. They are never transmitted, and all compare equal.
#[derive(Debug, Clone, Default, Eq)]
pub struct ProofParts(pub Vec<Vec<ProofPart>>);

impl PartialEq for ProofParts {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}
