//! What a client holds from its other connections and earlier runs, and declares to a node so that
//! the node omits it: the frontiers of its heads.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshledger_proof::log::{Frontier, hash_leaf};
use parking_lot::Mutex;

use freshledger_protocol::ShardId;

/// It covers every byte, so that a node cannot plant data that a client then mistakes for another
/// node's. A collision would give an invalid proof, which the verifier rejects.
pub(super) fn compute_frontier_checksum(frontier: &Frontier) -> u64 {
    u64::from_le_bytes(hash_leaf(frontier.hashes().as_flattened()).as_chunks().0[0])
}

/// At most one frontier for each shard.
pub type Frontiers = BTreeMap<ShardId, Arc<Frontier>>;

/// The unverified data that the decoders of one client share. Clones refer to the same data.
#[derive(Debug, Clone, Default)]
pub struct Dictionary(Arc<Mutex<Frontiers>>);

impl Dictionary {
    /// Replaces the frontier of `shard`. A wrong one only costs the bytes that it could have saved.
    pub fn set_frontier(&self, shard: ShardId, frontier: Arc<Frontier>) {
        self.0.lock().insert(shard, frontier);
    }

    /// Returns the last frontier of each shard.
    pub fn clone_frontiers(&self) -> Frontiers {
        self.0.lock().clone()
    }

    pub(super) fn find_frontier(&self, shard: ShardId, size: u64) -> Option<Arc<Frontier>> {
        self.0.lock().get(&shard).filter(|frontier| frontier.size() == size).cloned()
    }
}
