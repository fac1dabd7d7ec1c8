//! What a node tells a client before its first nonce, so that one certificate can satisfy R4.
//!
//! A shard's **quorum size** is a size that three active members of one epoch have applied. Every
//! leaf below it has taken effect. Sizes are listed for the shards of one cell, in ascending order of
//! shard.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{ClusterId, Epoch, NodeId, ShardMask, Signable, Signature};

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

/// The part of a node's greeting that the verifier reads.
#[derive(Debug, Clone)]
pub struct GreetingSizes {
    /// The quorum sizes that the node has observed.
    pub sizes: Vec<u64>,
    /// Those that another member has observed, if the node holds a statement.
    pub statement: Option<SignedSizes>,
}
