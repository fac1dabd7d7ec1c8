//! The ancestors and inherited groups that a client expects documents to have, so that a check reads
//! them in one step.
//!
//! A hint only selects a read. A check uses that read only if a record that it has proven names the
//! same parent or group.

use std::collections::{HashMap, HashSet};
use std::sync::OnceLock;

use freshledger_proof::Hash;
use freshledger_protocol::limits::{ANCESTORS_MAX, HINTED_GROUPS_MAX};
use freshledger_protocol::{ObjectKey, ObjectKind, Read};
use freshledger_verifier::{ProvenRead, ResultSet};
use parking_lot::Mutex;

use crate::PlannedCheck;
use crate::planned_check::is_chain_read;

/// Fills a hash table of 16,384 slots, which takes about 1 MiB.
const PARENT_ENTRIES_MAX: usize = 14_336;
/// Takes at most 0.7 MiB.
const GROUP_ENTRIES_MAX: usize = 3_584;

/// A value for the digests of some documents. An entry that is not set for a whole generation of
/// `ENTRIES_MAX` is dropped.
#[derive(Debug, Default)]
pub struct HintTable<Value, const ENTRIES_MAX: usize> {
    current: HashMap<Hash, Value>,
    previous: HashMap<Hash, Value>,
}

impl<Value, const ENTRIES_MAX: usize> HintTable<Value, ENTRIES_MAX> {
    /// Returns the value of `document`.
    pub fn find_value(&self, document: &Hash) -> Option<&Value> {
        self.current.get(document).or_else(|| self.previous.get(document))
    }

    /// Sets or removes the value of `document`.
    pub fn set_value(&mut self, document: Hash, value: Option<Value>) {
        let Some(value) = value else {
            self.current.remove(&document);
            self.previous.remove(&document);
            return;
        };
        if self.current.len() == ENTRIES_MAX {
            self.previous = std::mem::take(&mut self.current);
        }
        self.current.insert(document, value);
    }
}

#[derive(Default)]
struct HintTables {
    parents: HintTable<Hash, PARENT_ENTRIES_MAX>,
    /// The groups with a grant on a folder or on its ancestors.
    groups: HintTable<Box<[ObjectKey]>, GROUP_ENTRIES_MAX>,
}

impl HintTables {
    fn list_ancestors(&self, document: &ObjectKey) -> impl Iterator<Item = ObjectKey> {
        let first = self.parents.find_value(&document.digest);
        let digests = std::iter::successors(first, |child| self.parents.find_value(child));
        digests.take(ANCESTORS_MAX).map(|&digest| ObjectKey { kind: ObjectKind::Document, digest })
    }
}

/// The expected ancestors and groups of documents. A client that has met no parent takes no lock.
#[derive(Default)]
pub struct ParentHints(OnceLock<Box<Mutex<HintTables>>>);

impl ParentHints {
    /// Takes a node's `chains`. They date from each document's last move, so they replace no parent.
    pub fn record_chains(&self, chains: &[Vec<ObjectKey>]) {
        let mut tables = self.0.get_or_init(Box::default).lock();
        for chain in chains {
            let is_document = |object: &&ObjectKey| object.kind == ObjectKind::Document;
            let (documents, groups) = chain.split_at(chain.iter().take_while(is_document).count());
            for pair in documents.windows(2) {
                if tables.parents.find_value(&pair[0].digest).is_none() {
                    tables.parents.set_value(pair[0].digest, Some(pair[1].digest));
                }
            }
            if let ([first, ..], 1..=HINTED_GROUPS_MAX) = (documents, groups.len()) {
                tables.groups.set_value(first.digest, Some(groups.into()));
            }
        }
    }

    /// Takes the parents, and the lack of them, that `results` prove.
    pub fn record_results(&self, results: &[ProvenRead]) {
        if self.0.get().is_none() && results.iter().all(|result| result.parent().is_none()) {
            return;
        }
        let mut tables = self.0.get_or_init(Box::default).lock();
        for result in results.iter().filter(|result| is_chain_read(result.read())) {
            let digest = result.read().object().digest;
            tables.parents.set_value(digest, result.parent_key().map(|it| it.digest));
        }
    }

    /// Lists the reads of the ancestors and groups that the next step of `check` will probably lead to.
    pub fn list_reads(&self, check: &PlannedCheck, shared_results: &ResultSet) -> Vec<Read> {
        let Some(tables) = self.0.get().map(|tables| tables.lock()) else { return Vec::new() };
        check.list_predicted_reads(shared_results, |document| {
            let groups = tables.groups.find_value(&document.digest).into_iter().flatten();
            tables.list_ancestors(document).chain(groups.copied()).collect()
        })
    }

    /// Lists the reads of the probable ancestors of each [`Read::Access`] among `reads`.
    pub fn list_ancestor_reads<'a>(&self, reads: impl Iterator<Item = &'a Read>) -> Vec<Read> {
        let Some(tables) = self.0.get().map(|tables| tables.lock()) else { return Vec::new() };
        let mut ancestor_reads = Vec::new();
        for read in reads {
            let Read::Access { object, position } = *read else { continue };
            let ancestors = tables.list_ancestors(&object);
            ancestor_reads.extend(ancestors.map(|object| Read::Access { object, position }));
        }
        ancestor_reads
    }

    /// Lists the reads of the groups that hints have named above each [`Read::Access`] among `reads`.
    pub fn list_group_reads<'a>(&self, reads: impl Iterator<Item = &'a Read>) -> HashSet<Read> {
        let mut group_reads = HashSet::new();
        let Some(tables) = self.0.get().map(|tables| tables.lock()) else { return group_reads };
        for read in reads {
            let Read::Access { object, position } = *read else { continue };
            let groups = tables.groups.find_value(&object.digest).into_iter().flatten();
            group_reads.extend(groups.map(|&object| Read::Entry { object, position }));
        }
        group_reads
    }
}

#[cfg(test)]
mod tests {
    use freshledger_proof::log::hash_leaf;

    use super::*;

    #[test]
    fn table_keeps_only_two_generations() {
        let mut table = HintTables::default().parents;
        let children = (0..3 * PARENT_ENTRIES_MAX).map(|index| hash_leaf(&index.to_le_bytes()));
        children.clone().for_each(|child| table.set_value(child, Some([0; _])));
        for (index, child) in children.enumerate() {
            assert_eq!(table.find_value(&child).is_some(), index >= PARENT_ENTRIES_MAX);
        }
    }
}
