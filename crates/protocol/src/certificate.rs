//! Certificates: a majority's signatures over a batch of nonces and a set of heads.

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_proof::Hash;

use crate::{ClusterId, NodeId, ShardMask, Signable, Signature};

/// What a node signs in a round.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize)]
pub struct RoundStatement {
    /// The cluster.
    pub cluster_id: ClusterId,
    /// Root of the round's nonce tree.
    pub nonce_root: Hash,
    /// Root of the tree of proposed heads.
    pub heads_root: Hash,
    /// The shards whose proposed head the signer has applied, and is not below the signer's floor.
    pub shard_mask: ShardMask,
}

impl Signable for RoundStatement {
    const DOMAIN: &[u8] = b"freshledger/v1/round\0";
}

/// One node's signature of a [`RoundStatement`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NodeSignature {
    /// The signer.
    pub node: NodeId,
    /// The statement's `shard_mask`.
    pub shard_mask: ShardMask,
    /// The signature.
    pub signature: Signature,
}

/// Certifies each shard whose bit three distinct members have set.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate {
    /// Root of the round's nonce tree.
    pub nonce_root: Hash,
    /// Root of the tree of proposed heads.
    pub heads_root: Hash,
    /// Signatures in ascending order of node.
    pub signatures: Vec<NodeSignature>,
}
