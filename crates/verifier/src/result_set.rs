//! Proven results, indexed by their reads.

use std::hash::BuildHasher;

use freshledger_protocol::{ObjectKey, Read, ShardId};
use hashbrown::{DefaultHashBuilder, HashTable};

use crate::ProvenRead;

/// At most one result for each read. Reads that differ only in the shard that they select are equal.
#[derive(Debug, Clone, Default)]
pub struct ResultSet {
    results: HashTable<ProvenRead>,
    hasher: DefaultHashBuilder,
}

impl ResultSet {
    /// Returns the result of `read`.
    pub fn find_result(&self, read: &Read) -> Option<&ProvenRead> {
        if self.results.is_empty() {
            return None;
        }
        let key = compute_key(read);
        self.results.find(self.hasher.hash_one(key), |result| compute_key(result.read()) == key)
    }

    /// Adds `result`, and returns the one that it replaces.
    pub fn insert_result(&mut self, result: ProvenRead) -> Option<ProvenRead> {
        let key = compute_key(result.read());
        let hash = self.hasher.hash_one(key);
        if let Some(old) = self.results.find_mut(hash, |old| compute_key(old.read()) == key) {
            return Some(std::mem::replace(old, result));
        }
        self.results.insert_unique(hash, result, |it| self.hasher.hash_one(compute_key(it.read())));
        None
    }

    /// Lists the results in an arbitrary order.
    pub fn list_results(&self) -> impl Iterator<Item = &ProvenRead> {
        self.results.iter()
    }
}

fn compute_key(read: &Read) -> Read {
    let mut key = *read;
    if let Read::Time { object } = &mut key {
        *object = ObjectKey::for_first_account(ShardId(0));
    }
    key
}
