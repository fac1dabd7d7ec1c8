//! Messages between a client and a gateway, and between a gateway and a cell.
//!
//! A gateway merges the calls of its clients into *rounds*. It builds an RFC 6962 tree of their nonces
//! and of one [anchor leaf](hash_anchor_leaf) for each certificate that it already holds. The root is the
//! *round nonce*, which the cells certify like any other nonce. A client trusts nothing that a gateway sends.

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_proof::{Hash, log};

use crate::limits::CALL_CHECKS_MAX;
use crate::wire::{CertifiedResponse, Refusal, ShardRequest, validate_shards};
use crate::wire_hints::{CheckDigests, EncodingHints};
use crate::{
    Certificate, Head, InputError, Nonce, ObjectKey, ObjectKind, Principal, Read, Role, ShardId,
    ShardMask, UnixTime, encode,
};

const ANCHOR_DOMAIN: &[u8] = b"freshledger/v4/anchor";

/// Work on any shards of the cluster, under one nonce. Each of its items ends in exactly one
/// [`CallPart`], unless a `Response::Refused` ends all that are open.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Call {
    /// The nonce that each round's tree must include.
    pub nonce: Nonce,
    /// The version of the client's manifest. A gateway that holds a newer one refuses.
    pub manifest_version: u64,
    /// The client's wall clock, by which the gateway predicts which entries the client finds expired.
    pub client_time: UnixTime,
    /// The size of the client's newest head of each shard when it created `nonce`, where that differs
    /// from the connection's previous call. All sizes are 0 before the first.
    pub known_sizes: Vec<(ShardId, u64)>,
    /// The items.
    pub kind: CallKind,
}

/// The items of a [`Call`]. A [`CallPart`] names them by their index.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CallKind {
    /// Checks, whose reads the gateway finds and proves in [`CallPart::proofs`]. Each shard in the mask
    /// is a further item after them, in ascending order, which asks for its head alone.
    Checks(Vec<CheckItem>, ShardMask),
    /// Reads and writes, in strictly ascending order of shard. Each is answered in [`CallPart::heads`],
    /// as a node answers it. [`Call::known_sizes`] replaces their `known_size`.
    Shards(Vec<ShardRequest>),
    /// One encoded page of a listing, whose reads the gateway finds and proves like those of a check.
    Listing(Vec<u8>),
}

impl CallKind {
    /// Returns the number of items.
    pub fn count_items(&self) -> usize {
        match self {
            Self::Checks(checks, head_shards) => checks.len() + head_shards.len(),
            Self::Shards(shards) => shards.len(),
            Self::Listing(_) => 1,
        }
    }
}

impl Call {
    /// Checks the call against the limits.
    pub fn validate(&self, shard_count: u8) -> Result<(), InputError> {
        if let Some((shard, _)) = self.known_sizes.iter().find(|(shard, _)| shard.0 >= shard_count)
        {
            let reason = format!("shard {shard} is not below {shard_count}");
            return Err(InputError::new("known_sizes", reason));
        }
        match &self.kind {
            CallKind::Shards(shards) => validate_shards(shards, shard_count).map(drop),
            CallKind::Listing(_) => Ok(()),
            CallKind::Checks(checks, head_shards) => {
                let is_valid = |check: &CheckItem| {
                    matches!(check.object.kind, ObjectKind::Document | ObjectKind::Group)
                };
                if self.kind.count_items() == 0
                    || !checks.iter().all(is_valid)
                    || head_shards.iter().any(|shard| shard.0 >= shard_count)
                {
                    let reason = "expected 1 or more documents, groups or existing shards";
                    return Err(InputError::new("checks", reason));
                }
                InputError::check_limit("checks", checks.len(), "checks", CALL_CHECKS_MAX)
            }
        }
    }
}

/// One check of a [`Call`], with the goals that select its reads.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CheckItem {
    /// A document, or a group whose membership is checked.
    pub object: ObjectKey,
    /// Who asks for access.
    pub principal: Principal,
    /// Whether an allow must also prove the document's version.
    pub is_version_required: bool,
    /// Whether the role on a trashed document is needed.
    pub is_trashed_role_required: bool,
    /// A role that makes the proof of any higher one needless.
    pub sufficient_role: Option<Role>,
}

impl CheckItem {
    /// Returns the digests that the reads of this check repeat.
    pub fn compute_digests(&self) -> CheckDigests {
        let digest = self.principal.compute_digest();
        [self.object.digest, digest, ObjectKey::for_principal_digest(&digest).digest]
    }
}

/// One response to a [`Call`], with the results of at most one round.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CallPart {
    /// Leads from the call's nonce to the round nonce. It is present if there are `heads` or `proofs`.
    pub round: Option<Round>,
    /// Heads that are certified for the round nonce, each at most once for a call and a round. The
    /// answers for [`CallKind::Checks`] have no reads. On one connection a shard's sizes never decrease,
    /// so a head may arrive in an earlier part than its proof.
    pub heads: Vec<CertifiedResponse>,
    /// Reads at the round's heads, which this part or an earlier one has carried.
    pub proofs: Vec<ShardProof>,
    /// The items for which the gateway sends nothing further. The client alone judges whether the reads
    /// decide a check, and otherwise asks for the rest in a new call.
    pub decided: Vec<u32>,
    /// The items that have failed.
    pub refused: Vec<(Vec<u32>, Refusal)>,
    /// The gateway's input to the compact encoding.
    #[borsh(skip)]
    pub hints: EncodingHints,
}

/// Reads that a gateway has chosen, with their proof.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShardProof {
    /// The shard of all `reads`.
    pub shard: ShardId,
    /// The reads.
    pub reads: Vec<Read>,
    /// State proof for the queries of all `reads`, in order.
    pub state_proof: Vec<u8>,
    /// The gateway's input to the compact encoding. It must be reset if another field is changed.
    #[borsh(skip)]
    pub hints: EncodingHints,
}

/// The part of a round's tree that one call needs.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Round {
    /// The number of leaves in the tree.
    pub leaf_count: u32,
    /// The index of the call's nonce. It is below that of every anchor.
    pub nonce_index: u32,
    /// The anchors that the reads in this part need, in strictly ascending order of `leaf_index`.
    pub anchors: Vec<Anchor>,
    /// Multi-leaf proof of the nonce and the anchors.
    pub proof: Vec<Hash>,
}

impl Round {
    /// Returns the root of the tree that includes `nonce` and the anchors.
    pub fn compute_round_nonce(&self, nonce: Nonce) -> Result<Nonce, log::ProofError> {
        let anchors = self.anchors.iter();
        let anchors = anchors.map(|it| (it.leaf_index.into(), hash_anchor_leaf(&it.certificate)));
        let leaves = [(self.nonce_index.into(), nonce.hash_leaf())].into_iter().chain(anchors);
        log::compute_leaves_root(&Vec::from_iter(leaves), self.leaf_count.into(), &self.proof)
            .map(Nonce)
    }
}

/// Heads that three members had signed before a round nonce existed.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Anchor {
    /// The index of the certificate's leaf in the round's tree.
    pub leaf_index: u32,
    /// A certificate for any earlier nonce.
    pub certificate: Certificate,
    /// Some of its heads, in strictly ascending order of shard.
    pub heads: Vec<Head>,
    /// Multi-leaf proof of `heads` in the certificate's `heads_root`.
    pub heads_proof: Vec<Hash>,
}

/// Returns the leaf hash of `certificate` in a round's tree. It covers the signatures, and its
/// preimage is longer than that of any nonce's leaf.
pub fn hash_anchor_leaf(certificate: &Certificate) -> Hash {
    log::hash_leaf(&[ANCHOR_DOMAIN, &encode(certificate)].concat())
}
