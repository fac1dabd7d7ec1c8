//! Proves that leaves took effect before a nonce, for a client that holds no head above them.
//!
//! [`crate::interval`] needs to know that three replicas had applied a leaf before a nonce was sent.
//! A head that the client had accepted shows that. So does a greeting that it had received, if two
//! distinct nodes both state a quorum size above the leaf: the node that TLS authenticates, and the
//! member that signed the statement. If either follows the protocol, then three active members had reported that
//! they applied the leaf, which is what three signatures of a head would show.
//!
//! - The node cannot raise the result: it counts only up to the other member's signed size.
//! - The signer cannot raise it either: it counts only up to the node's size.
//! - A replayed statement is older, so its sizes are lower and still true.
//! - A request uses only the greetings that the tracker held when the request began.
//! - The signer must be a member in the client's newest epoch. Links that arrive after the greeting
//!   may be what shows that. They change neither its contents nor when it was received.
//!
//! A greeting is no head, and never a source of freshness. It decides only whether a check may end
//! without repeating a read.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use freshledger_protocol::{
    Cell, ClusterId, Epoch, GreetingSizes, Manifest, NodeId, PublicKey, ShardId, ShardMask,
    SignedSizes, SizeStatement,
};
use parking_lot::Mutex;

use crate::BrokenVariant;

/// One cell's greeting. Its signature is verified when a check first depends on it.
#[derive(Debug)]
pub(crate) struct AttestedSizes {
    cluster_id: ClusterId,
    pub(crate) shards: ShardMask,
    node_sizes: Vec<u64>,
    statement: SignedSizes,
    /// Requests in flight share it, so they too follow the links.
    signer: Mutex<Signer>,
    signature_count: Arc<AtomicU64>,
}

/// The signer of a statement, in one epoch.
#[derive(Debug)]
struct Signer {
    epoch: Epoch,
    /// `None` if it is no member then.
    key: Option<PublicKey>,
    is_signature_valid: Option<bool>,
}

impl Signer {
    fn new(cell: &Cell, node: NodeId) -> Self {
        let key = cell.find_member(node).map(|member| member.public_key);
        Self { epoch: cell.epoch, key, is_signature_valid: None }
    }
}

impl AttestedSizes {
    /// Returns `None` unless `greeting` has sizes for `cell` from another host than that of `node`.
    pub(crate) fn new(
        manifest: &Manifest,
        cell: &Cell,
        node: NodeId,
        GreetingSizes { sizes: node_sizes, statement }: GreetingSizes,
        signature_count: &Arc<AtomicU64>,
    ) -> Option<Self> {
        let statement = statement.filter(|statement| {
            (statement.signer.to_host() != node.to_host()
                || BrokenVariant::SelfSignedSizes.is_enabled())
                && [statement.sizes.len(), node_sizes.len()] == [cell.shards.len(); 2]
        })?;
        let signer = Signer::new(cell, statement.signer);
        (signer.key.is_some() || manifest.is_chained).then(|| Self {
            cluster_id: manifest.cluster_id,
            shards: cell.shards,
            node_sizes,
            statement,
            signer: signer.into(),
            signature_count: Arc::clone(signature_count),
        })
    }

    /// Requires the statement to be from the epoch that its cell has in `manifest`. Returns whether it
    /// can still be usable.
    pub(crate) fn follow_manifest(&self, manifest: &Manifest) -> bool {
        let Some(cell) = manifest.cells.iter().find(|cell| cell.shards == self.shards) else {
            return false;
        };
        let mut signer = self.signer.lock();
        if signer.epoch != cell.epoch {
            if signer.is_signature_valid == Some(true) || !manifest.is_chained {
                return false;
            }
            *signer = Signer::new(cell, self.statement.signer);
        }
        true
    }

    /// Returns whether both members state a quorum size of `shard` above `leaf_index`.
    pub(crate) fn contains_leaf(&self, shard: ShardId, leaf_index: u64) -> bool {
        let Some(index) = self.shards.iter().position(|other| other == shard) else { return false };
        leaf_index < self.statement.sizes[index]
            && (leaf_index < self.node_sizes[index] || BrokenVariant::UnconfirmedSizes.is_enabled())
            && (self.verify_signature() || BrokenVariant::UnverifiedSizes.is_enabled())
    }

    fn verify_signature(&self) -> bool {
        let Self { cluster_id, shards, ref statement, .. } = *self;
        let mut signer = self.signer.lock();
        let Signer { epoch, key, ref mut is_signature_valid } = *signer;
        *is_signature_valid.get_or_insert_with(|| {
            let Some(key) = key else { return false };
            self.signature_count.fetch_add(1, Ordering::Relaxed);
            let signed = SizeStatement { cluster_id, epoch, shards, sizes: &statement.sizes };
            key.verify(&signed, &statement.signature).is_ok()
        })
    }
}

impl PartialEq for AttestedSizes {
    fn eq(&self, other: &Self) -> bool {
        (&self.node_sizes, &self.statement) == (&other.node_sizes, &other.statement)
    }
}

impl Eq for AttestedSizes {}
