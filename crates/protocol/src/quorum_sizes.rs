//! What a node tells a client before its first nonce, so that one certificate can satisfy R4.
//!
//! A shard's **quorum size** is a size that three active members of one epoch have applied. Every
//! leaf below it has taken effect. Sizes are listed for the shards of one cell, in ascending order of
//! shard.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::schedule::{deserialize_trailer, serialize_trailer};
use crate::{AvoidedShares, ClusterId, Endpoint, Epoch, NodeId, ShardMask, Signable, Signature};

/// What a member signs about the quorum sizes that it has observed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize)]
pub struct SizeStatement<'a> {
    /// The cluster.
    pub cluster_id: ClusterId,
    /// The epoch of the signer's cell.
    pub epoch: Epoch,
    /// The shards of that cell.
    pub shards: ShardMask,
    /// A quorum size of each.
    pub sizes: &'a [u64],
}

impl Signable for SizeStatement<'_> {
    const DOMAIN: &'static [u8] = b"freshledger/v2/quorum-sizes\0";
}

/// A member's signature of a [`SizeStatement`], with the fields that the manifest does not imply.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedSizes {
    /// The signer.
    pub signer: NodeId,
    /// The statement's `sizes`.
    pub sizes: Vec<u64>,
    /// The signature.
    pub signature: Signature,
}

/// The frame that a node sends with its TLS handshake, if the client asks for it by ALPN.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Greeting {
    /// The quorum sizes that this node has observed.
    pub sizes: Vec<u64>,
    /// Those that another member has observed, if the node holds a statement.
    pub statement: Option<SignedSizes>,
    /// The members that are slow or down.
    #[borsh(serialize_with = "serialize_trailer", deserialize_with = "deserialize_trailer")]
    pub shares: Option<AvoidedShares>,
    /// `Some(false)`. Release 0.3.0 stated whether it had a complete account filter. It is
    /// present only after `shares`.
    #[borsh(serialize_with = "serialize_trailer", deserialize_with = "deserialize_trailer")]
    pub has_complete_filter: Option<bool>,
    /// The cell's learners that serve clients, if any. It is present only after `has_complete_filter`.
    #[borsh(serialize_with = "serialize_trailer", deserialize_with = "deserialize_trailer")]
    pub learners: Option<Arc<[Endpoint]>>,
    /// The cluster's dedicated gateways and spares. It is present, after `learners`, if this node serves
    /// [`Call`](crate::call::Call)s, which begins with format version 5.
    #[borsh(serialize_with = "serialize_trailer", deserialize_with = "deserialize_trailer")]
    pub gateways: Option<Arc<[Endpoint]>>,
}
