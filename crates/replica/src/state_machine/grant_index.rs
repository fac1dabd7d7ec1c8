//! Keeps each entry of the [grant index](GranteePrefix) equal to the grants that it stands for.

use borsh::BorshSerialize;
use freshledger_merkle::state::{Key, PageError};
use freshledger_protocol::limits::WRITE_CHANGES_MAX;
use freshledger_protocol::{
    Entry, EntryPosition, FormatVersion, GranteePrefix, Identifier, IndexedGrant, ObjectKey,
    ObjectStatus, WriteBody, decode,
};

use super::Batch;
use super::plan::Plan;

/// The entries that a deletion removes, which bounds its time. The others remain as candidates that fail
/// their checks. State roots depend on it.
const DELETED_ENTRIES_MAX: usize = WRITE_CHANGES_MAX;

impl Batch {
    /// Stores the changed entries of `plan`, the write of `body` at `leaf_index`, and their index entries.
    pub(super) fn store_indexed_entries(
        &mut self,
        body: &WriteBody,
        plan: &Plan,
        leaf_index: u64,
    ) -> Result<(), PageError> {
        let document = match body {
            WriteBody::Document { document, .. } if self.format_version >= FormatVersion::V5 => {
                document
            }
            _ => return plan.store_entries(&mut self.editor, leaf_index, self.format_version),
        };
        let mut deleted_prefixes = Vec::new();
        if plan.new_status == ObjectStatus::Deleted {
            let [first, last] =
                [EntryPosition::FIRST, EntryPosition::LAST].map(|it| plan.object.to_entry_key(&it));
            let grants = self.editor.scan(&first, &last, DELETED_ENTRIES_MAX)?;
            deleted_prefixes.extend(grants.iter().map(|(key, _)| decode_prefix(key)));
        }
        plan.store_entries(&mut self.editor, leaf_index, self.format_version)?;
        let prefixes = plan.list_role_changes().map(GranteePrefix::from).chain(deleted_prefixes);
        self.index_grants(document, &plan.object, prefixes)
    }

    /// Recomputes the entry of `document`, whose key is `object`, for each of `prefixes`.
    pub(super) fn index_grants(
        &mut self,
        document: &Identifier,
        object: &ObjectKey,
        prefixes: impl Iterator<Item = GranteePrefix>,
    ) -> Result<(), PageError> {
        let mut position = None;
        for prefix in prefixes {
            let [first, last] = prefix.to_position_range();
            if !(EntryPosition::FIRST..=EntryPosition::LAST).contains(&first) {
                continue;
            }
            let [first, last] = [first, last].map(|position| object.to_entry_key(&position));
            let mut role = None;
            self.editor.visit_range(&first, &last, usize::MAX, |_, value| {
                role = role
                    .max(decode::<Entry>(value).expect("the state machine wrote this grant").role);
            })?;
            let position =
                position.get_or_insert_with(|| EntryPosition::FIRST.with_target(document));
            let key = prefix.to_key(position);
            match role.map(|role| IndexedGrant { document: document.clone(), role }.into_entry()) {
                Some(entry) => self.index_changes.buffer.push_insertion(key, |output| {
                    entry.serialize(output).expect("writing to a Vec cannot fail");
                }),
                None => self.index_changes.buffer.push_removal(key),
            }
        }
        self.limit_index_changes()
    }
}

fn decode_prefix(grant_key: &Key) -> GranteePrefix {
    let position: EntryPosition =
        decode(&grant_key[size_of::<ObjectKey>()..]).expect("a state key ends with a position");
    GranteePrefix::from(&position)
}
