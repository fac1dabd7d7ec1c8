//! What a client holds from its other connections and earlier runs, and declares to a node so that
//! the node omits it: the frontiers of its heads, and buckets of the account filter.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_proof::Hash;
use freshledger_proof::log::{Frontier, hash_leaf};
use parking_lot::Mutex;

use crate::ShardId;

/// The values that one connection can declare. A node ignores further ones.
pub(super) const DECLARED_VALUES_MAX: usize = 1_024;
/// Holds the filter of 20,000 deleted accounts, in at most 0.5 MiB.
const VALUE_COUNT_MAX: usize = 256;

/// The last part of a request: what the client holds, and the connection has not carried.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Declaration {
    /// For each shard, the checksum of the frontier at the request's `known_size`.
    pub frontiers: Vec<(ShardId, u64)>,
    /// The checksums of values. A connection numbers them from 0 in the order of their declaration.
    pub values: Vec<u64>,
}

/// It covers every byte, so that a node cannot plant data that a client then mistakes for another
/// node's. A collision would give an invalid proof, which the verifier rejects.
pub(super) fn compute_frontier_checksum(frontier: &Frontier) -> u64 {
    truncate_digest(&hash_leaf(frontier.hashes().as_flattened()))
}

pub(super) fn truncate_digest(digest: &Hash) -> u64 {
    u64::from_le_bytes(digest.as_chunks().0[0])
}

/// At most one frontier for each shard.
pub type Frontiers = BTreeMap<ShardId, Arc<Frontier>>;

/// A value of a state proof, with its checksum.
pub(super) type SharedValue = (u64, Arc<[u8]>);

/// The unverified data that the decoders of one client share. Clones refer to the same data.
#[derive(Debug, Clone, Default)]
pub struct Dictionary(Arc<Mutex<Contents>>);

#[derive(Debug, Default)]
struct Contents {
    frontiers: Frontiers,
    /// The newest of the `inserted_count` values, oldest first.
    values: VecDeque<SharedValue>,
    inserted_count: usize,
}

impl Dictionary {
    /// Replaces the frontier of `shard`. A wrong one only costs the bytes that it could have saved.
    pub fn set_frontier(&self, shard: ShardId, frontier: Arc<Frontier>) {
        self.0.lock().frontiers.insert(shard, frontier);
    }

    /// Returns the last frontier of each shard.
    pub fn clone_frontiers(&self) -> Frontiers {
        self.0.lock().frontiers.clone()
    }

    pub(super) fn find_frontier(&self, shard: ShardId, size: u64) -> Option<Arc<Frontier>> {
        self.0.lock().frontiers.get(&shard).filter(|frontier| frontier.size() == size).cloned()
    }

    /// Stores `bytes`, and returns their checksum.
    pub(super) fn insert_value(&self, bytes: &Arc<[u8]>) -> u64 {
        let checksum = truncate_digest(&hash_leaf(bytes));
        let contents = &mut *self.0.lock();
        if contents.values.iter().all(|(other, _)| *other != checksum) {
            if contents.values.len() == VALUE_COUNT_MAX {
                contents.values.pop_front();
            }
            contents.values.push_back((checksum, Arc::clone(bytes)));
            contents.inserted_count += 1;
        }
        checksum
    }

    /// Returns the values that followed the first `listed_count`, and advances that count.
    pub(super) fn list_new_values(&self, listed_count: &mut usize) -> Vec<SharedValue> {
        let Contents { values, inserted_count, .. } = &*self.0.lock();
        let new_count = inserted_count - std::mem::replace(listed_count, *inserted_count);
        values.range(values.len().saturating_sub(new_count)..).cloned().collect()
    }
}
