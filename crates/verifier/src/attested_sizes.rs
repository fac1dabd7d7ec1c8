//! Proves that leaves took effect before a nonce, for a client that holds no head above them.
//!
//! [`crate::interval`] needs to know that three replicas had applied a leaf before a nonce was sent.
//! A head that the client had accepted shows that. So does a [`Greeting`] that it had received, if two
//! distinct nodes both state a quorum size above the leaf: the node that TLS authenticates, and the
//! member that signed the statement. If either follows the protocol, then three active members had reported that
//! they applied the leaf, which is what three signatures of a head would show.
//!
//! - The node cannot raise the result: it counts only up to the other member's signed size.
//! - The signer cannot raise it either: it counts only up to the node's size.
//! - A replayed statement is older, so its sizes are lower and still true.
//! - A request uses only the greetings that the tracker held when the request began.
//!
//! A greeting is no head, and never a source of freshness. It decides only whether a check may end
//! without repeating a read.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use freshledger_protocol::{
    Cell, ClusterId, Epoch, Greeting, Manifest, NodeId, PublicKey, ShardId, ShardMask, SignedSizes,
    SizeStatement,
};

use crate::BrokenVariant;

/// One cell's greeting. Its signature is verified when a check first depends on it.
#[derive(Debug)]
pub(crate) struct AttestedSizes {
    cluster_id: ClusterId,
    epoch: Epoch,
    pub(crate) shards: ShardMask,
    node_sizes: Vec<u64>,
    statement: SignedSizes,
    signer_key: PublicKey,
    is_signature_valid: OnceLock<bool>,
    signature_count: Arc<AtomicU64>,
}

impl AttestedSizes {
    /// Returns `None` unless `greeting` has sizes for `cell` from another member than `node`.
    pub(crate) fn new(
        manifest: &Manifest,
        cell: &Cell,
        node: NodeId,
        Greeting { sizes: node_sizes, statement, .. }: Greeting,
        signature_count: &Arc<AtomicU64>,
    ) -> Option<Self> {
        let statement = statement.filter(|statement| {
            (statement.signer != node || BrokenVariant::SelfSignedSizes.is_enabled())
                && [statement.sizes.len(), node_sizes.len()] == [cell.shards.len(); 2]
        })?;
        Some(Self {
            cluster_id: manifest.cluster_id,
            epoch: cell.epoch,
            shards: cell.shards,
            node_sizes,
            signer_key: cell.find_member(statement.signer)?.public_key,
            statement,
            is_signature_valid: OnceLock::new(),
            signature_count: Arc::clone(signature_count),
        })
    }

    /// Returns whether `manifest` still has the epoch whose members gave the sizes.
    pub(crate) fn is_current(&self, manifest: &Manifest) -> bool {
        manifest.cells.iter().any(|cell| (cell.shards, cell.epoch) == (self.shards, self.epoch))
    }

    /// Returns whether both members state a quorum size of `shard` above `leaf_index`.
    pub(crate) fn contains_leaf(&self, shard: ShardId, leaf_index: u64) -> bool {
        let Some(index) = self.shards.iter().position(|other| other == shard) else { return false };
        leaf_index < self.statement.sizes[index]
            && (leaf_index < self.node_sizes[index] || BrokenVariant::UnconfirmedSizes.is_enabled())
            && (self.verify_signature() || BrokenVariant::UnverifiedSizes.is_enabled())
    }

    fn verify_signature(&self) -> bool {
        *self.is_signature_valid.get_or_init(|| {
            let Self { cluster_id, epoch, shards, ref statement, .. } = *self;
            self.signature_count.fetch_add(1, Ordering::Relaxed);
            let signed = SizeStatement { cluster_id, epoch, shards, sizes: &statement.sizes };
            self.signer_key.verify(&signed, &statement.signature).is_ok()
        })
    }
}

impl PartialEq for AttestedSizes {
    fn eq(&self, other: &Self) -> bool {
        (&self.node_sizes, &self.statement) == (&other.node_sizes, &other.statement)
    }
}

impl Eq for AttestedSizes {}
