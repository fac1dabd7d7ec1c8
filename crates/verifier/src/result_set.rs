//! Proven results, indexed by their reads.

use std::hash::BuildHasher;

use freshledger_protocol::{EntryPosition, ObjectKey, ObjectKind, Read, ShardId};
use hashbrown::{DefaultHashBuilder, HashMap, HashTable};

use crate::ProvenRead;

/// At most one result for each read. Reads that differ only in the shard that they select are equal.
#[derive(Debug, Clone, Default)]
pub struct ResultSet {
    results: HashTable<ProvenRead>,
    hasher: DefaultHashBuilder,
    /// See [`Self::list_entry_reads`].
    entry_reads: HashMap<ObjectKey, Vec<Read>>,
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
        if let Some(owner) = find_entry_owner(&result) {
            let reads = self.entry_reads.entry(owner).or_default();
            reads.extend((!reads.contains(result.read())).then_some(*result.read()));
        }
        let key = compute_key(result.read());
        let hash = self.hasher.hash_one(key);
        if let Some(old) = self.results.find_mut(hash, |old| compute_key(old.read()) == key) {
            return Some(std::mem::replace(old, result));
        }
        self.results.insert_unique(hash, result, |it| self.hasher.hash_one(compute_key(it.read())));
        None
    }

    /// Lists the [`Read::Entry`] reads that have found a grant of the document `object` to a group or
    /// to `anyone`, or a membership of the account or the group `object`.
    pub(crate) fn list_entry_reads(&self, object: &ObjectKey) -> &[Read] {
        self.entry_reads.get(object).map_or(&[], Vec::as_slice)
    }

    /// Lists the results in an arbitrary order.
    pub fn list_results(&self) -> impl Iterator<Item = &ProvenRead> {
        self.results.iter()
    }
}

/// Returns the object under which [`ResultSet::list_entry_reads`] lists the read of `result`. Records
/// in other sections, such as reverse records, decode as entries too.
fn find_entry_owner(result: &ProvenRead) -> Option<ObjectKey> {
    let (Read::Entry { object, position }, [_]) = (result.read(), result.entries()) else {
        return None;
    };
    let (indirect, direct) = (EntryPosition::FIRST.section, EntryPosition::LAST.section);
    match (object.kind, position.section) {
        (ObjectKind::Document, section) if section == indirect => Some(*object),
        (ObjectKind::Group, section) if section == indirect => result.find_group_key(0),
        (ObjectKind::Group, section) if section == direct => {
            Some(ObjectKey::for_principal_digest(&position.digest))
        }
        _ => None,
    }
}

fn compute_key(read: &Read) -> Read {
    let mut key = *read;
    if let Read::Time { object } = &mut key {
        *object = ObjectKey::for_first_account(ShardId(0));
    }
    key
}
