//! Messages between a round's coordinator and its peers.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{Hash, Head, NodeId, ShardId, ShardMask, Signature, UnixTime};

use crate::{RaftPosition, ShardVersion};

/// A certification message, carried in a peer frame.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CertificationMessage {
    /// From the coordinator.
    Proposal(Proposal),
    /// To the coordinator.
    Reply(Reply),
    /// From the coordinator, under format version 3. The recipient sends [`Self::Floors`] to this
    /// partner, and answers the proposal once it has raised it to the floors of both.
    PairedProposal(Proposal, NodeId),
    /// The sender's floors that are above the paired proposal with this `nonce_root`.
    Floors(Hash, Vec<CommittedHead>),
}

impl CertificationMessage {
    /// Returns whether the message's heads are in strictly ascending order and in `cell_shards`.
    pub(super) fn is_well_formed(&self, cell_shards: ShardMask) -> bool {
        let heads = match self {
            Self::Proposal(proposal) | Self::PairedProposal(proposal, _) => &proposal.heads,
            Self::Floors(_, floors) => floors,
            Self::Reply(reply) => reply.floors.as_deref().unwrap_or_default(),
        };
        heads.is_sorted_by(|a, b| a.head.shard < b.head.shard)
            && heads.iter().all(|committed| cell_shards.contains(committed.head.shard))
    }
}

/// An applied head with its commit hint.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CommittedHead {
    /// The head.
    pub head: Head,
    /// The position of the committed Raft entry that produced `head`.
    pub position: RaftPosition,
}

impl From<&ShardVersion> for CommittedHead {
    fn from(version: &ShardVersion) -> Self {
        Self { head: version.head, position: version.position }
    }
}

/// Asks a peer to sign `heads` for the nonces under `nonce_root`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// The root of the round's nonce tree.
    pub nonce_root: Hash,
    /// What the signers state besides the heads.
    pub kind: ProposalKind,
    /// In strictly ascending order of shard.
    pub heads: Vec<CommittedHead>,
}

/// The kind of a round.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ProposalKind {
    /// The signers state no time.
    Plain,
    /// Treated like [`Self::Plain`]. An older coordinator names three nodes to ask them for lower floors.
    Closed([NodeId; QUORUM]),
    /// Each signer states its clock. It needs format version 3.
    Timed,
}

/// Answers a [`Proposal`]. A peer that must first apply entries replies more than once.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reply {
    /// The proposal's `nonce_root`.
    pub nonce_root: Hash,
    /// The floors of the sender's active replicas, in ascending order of shard. Only the first
    /// reply to a proposal has them. A floor is a whole head, so that the coordinator can propose
    /// it before applying it.
    pub floors: Option<Vec<CommittedHead>>,
    /// The shards whose proposed head the sender does not expect to sign soon.
    pub(super) stalled_shards: ShardMask,
    /// `None` if the sender has no further shard to sign.
    #[borsh(serialize_with = "serialize_signature", deserialize_with = "deserialize_signature")]
    pub signature: Option<ProposalSignature>,
}

/// A signature with the fields of its statement that the enclosing [`Reply`] does not imply.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ProposalSignature {
    /// The root of the tree of the proposal's heads.
    pub heads_root: Hash,
    /// The signed shards.
    pub shard_mask: ShardMask,
    pub(super) signature: Signature,
    pub(super) time: Option<UnixTime>,
}

/// Extends the tags of an `Option`: a signature that is followed by its time.
const TIMED_SIGNATURE_TAG: u8 = 2;

fn serialize_signature(
    value: &Option<ProposalSignature>,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    let fields = value.map(|it| (it.heads_root, it.shard_mask, it.signature));
    match fields.zip(value.and_then(|it| it.time)) {
        Some(timed_fields) => (TIMED_SIGNATURE_TAG, timed_fields).serialize(writer),
        None => fields.serialize(writer),
    }
}

fn deserialize_signature(reader: &mut impl io::Read) -> io::Result<Option<ProposalSignature>> {
    let is_timed = match u8::deserialize_reader(reader)? {
        0 => return Ok(None),
        tag @ ..=TIMED_SIGNATURE_TAG => tag == TIMED_SIGNATURE_TAG,
        tag => return Err(io::Error::other(format!("unknown signature tag {tag}"))),
    };
    let (heads_root, shard_mask, signature) = BorshDeserialize::deserialize_reader(reader)?;
    let time = is_timed.then(|| UnixTime::deserialize_reader(reader)).transpose()?;
    Ok(Some(ProposalSignature { heads_root, shard_mask, signature, time }))
}

/// Returns the head of `shard` in `heads`, which are in ascending order of shard.
pub(super) fn find_head(heads: &[CommittedHead], shard: ShardId) -> Option<&CommittedHead> {
    let index = heads.binary_search_by_key(&shard, |committed| committed.head.shard).ok()?;
    Some(&heads[index])
}
