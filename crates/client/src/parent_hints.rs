//! The parents that a client expects documents to have, so that a check reads a chain in one step.
//!
//! No safety rule depends on this module. A hint only selects a read, and a check uses that read only
//! if a record that it has proven names the same parent.

use std::collections::HashMap;
use std::sync::OnceLock;

use freshledger_proof::Hash;
use freshledger_protocol::{ObjectKey, ObjectKind, Read};
use freshledger_verifier::{Check, ProvenRead};
use parking_lot::Mutex;

/// Fills a hash table of 16,384 slots, which takes about 1 MiB.
const GENERATION_ENTRIES_MAX: usize = 14_336;

/// Maps the digest of a document to that of its parent. An entry that is unused for a whole
/// generation is dropped.
#[derive(Default)]
struct ParentTable {
    current: HashMap<Hash, Hash>,
    previous: HashMap<Hash, Hash>,
}

impl ParentTable {
    fn find_parent(&self, child: &Hash) -> Option<Hash> {
        self.current.get(child).or_else(|| self.previous.get(child)).copied()
    }

    fn set_parent(&mut self, child: Hash, parent: Option<Hash>) {
        let Some(parent) = parent else {
            self.current.remove(&child);
            self.previous.remove(&child);
            return;
        };
        if self.current.len() == GENERATION_ENTRIES_MAX {
            self.previous = std::mem::take(&mut self.current);
        }
        self.current.insert(child, parent);
    }
}

/// A client that has met no parent takes no lock.
#[derive(Default)]
pub(crate) struct ParentHints(OnceLock<Mutex<ParentTable>>);

impl ParentHints {
    /// Takes a node's `chains`. They date from each document's last move, so they replace no entry.
    pub(crate) fn record_chains(&self, chains: &[Vec<Hash>]) {
        let mut table = self.0.get_or_init(Mutex::default).lock();
        for pair in chains.iter().flat_map(|chain| chain.windows(2)) {
            if table.find_parent(&pair[0]).is_none() {
                table.set_parent(pair[0], Some(pair[1]));
            }
        }
    }

    /// Takes the parents, and the lack of them, that `results` prove.
    pub(crate) fn record_results(&self, results: &[ProvenRead]) {
        if self.0.get().is_none() && results.iter().all(|result| result.parent().is_none()) {
            return;
        }
        let table = self.0.get_or_init(Mutex::default);
        for result in results {
            let Read::Access { object, .. } = result.read() else { continue };
            let parent = compute_parent_key(result).map(|parent| parent.digest);
            table.lock().set_parent(object.digest, parent);
        }
    }

    /// Lists the reads of the ancestors that the next step of `check` will probably lead to.
    pub(crate) fn list_reads(&self, check: &Check) -> Vec<Read> {
        let Some(table) = self.0.get().map(Mutex::lock) else { return Vec::new() };
        check.list_predicted_reads(|child| {
            Some(ObjectKey {
                kind: ObjectKind::Document,
                digest: table.find_parent(&child.digest)?,
            })
        })
    }
}

pub(crate) fn compute_parent_key(document: &ProvenRead) -> Option<ObjectKey> {
    Some(ObjectKey::for_document(&document.parent()?.document))
}

#[cfg(test)]
mod tests {
    use freshledger_proof::log::hash_leaf;

    use super::*;

    #[test]
    fn table_keeps_only_two_generations() {
        let mut table = ParentTable::default();
        let children = (0..3 * GENERATION_ENTRIES_MAX).map(|index| hash_leaf(&index.to_le_bytes()));
        children.clone().for_each(|child| table.set_parent(child, Some([0; _])));
        for (index, child) in children.enumerate() {
            assert_eq!(table.find_parent(&child).is_some(), index >= GENERATION_ENTRIES_MAX);
        }
    }
}
