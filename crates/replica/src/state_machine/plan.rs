//! The net effect of a write on its object, computed before anything is stored.
//!
//! A write is atomic, so only the last change to each key counts: granting and revoking in one write
//! neither changes the object nor widens access.

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_merkle::state::{Editor, Key, PageError};
use freshledger_protocol::limits::{
    DOCUMENT_GROUPS_MAX, IDENTIFIER_BYTES_MAX, INDIRECT_GRANTS_MAX,
};
use freshledger_protocol::{
    DocumentChange, Entry, EntryPosition, FormatVersion, GroupChange, ObjectKey, ObjectStatus,
    Principal, Role, WriteBody, decode,
};
use smallvec::SmallVec;

/// An identifier, and space for the fixed fields of an [`Entry`].
const RECORD_BYTES_MAX: usize = IDENTIFIER_BYTES_MAX + 32;

/// The position that stands for an object's narrowings, in the window and in the state. No read
/// covers its section.
pub(super) const NARROWING_POSITION: EntryPosition =
    EntryPosition { section: u8::MAX, digest: [0xff; 32] };

/// What an entry gives its principal. A greater value is wider access.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Access {
    Absent,
    /// A grant with its role, or a membership.
    Present(Option<Role>),
}

struct EntryAssignment<'a> {
    position: EntryPosition,
    principal: &'a Principal,
    access: Access,
}

/// The final value that a write gives each key it names.
pub(super) struct Assignments<'a> {
    status: Option<ObjectStatus>,
    entries: SmallVec<[EntryAssignment<'a>; 4]>,
}

impl<'a> Assignments<'a> {
    pub(super) fn new(body: &'a WriteBody) -> Self {
        let (mut status, mut entries) = (None, SmallVec::new());
        let mut assign_entry = |principal, access| {
            let position = EntryPosition::for_principal(principal);
            entries.push(EntryAssignment { position, principal, access });
        };
        match body {
            WriteBody::Document { changes, .. } => changes.iter().for_each(|change| match change {
                DocumentChange::Grant(grantee, role) => {
                    assign_entry(grantee, Access::Present(Some(*role)));
                }
                DocumentChange::Revoke(grantee) => assign_entry(grantee, Access::Absent),
                DocumentChange::Trash => status = Some(ObjectStatus::Trashed),
                DocumentChange::Untrash => status = Some(ObjectStatus::Active),
                DocumentChange::Delete => status = Some(ObjectStatus::Deleted),
            }),
            WriteBody::Group { changes, .. } => changes.iter().for_each(|change| match change {
                GroupChange::Add(member) => assign_entry(member, Access::Present(None)),
                GroupChange::Remove(member) => assign_entry(member, Access::Absent),
            }),
            WriteBody::DeleteAccount(_) | WriteBody::RevokeCredential { .. } => {
                status = Some(ObjectStatus::Deleted);
            }
        }
        let mut assignments = Self { status, entries };
        // The sort is stable, so the last change to a position comes first and is kept.
        assignments.entries.reverse();
        assignments.entries.sort_by_key(|entry| entry.position);
        assignments.entries.dedup_by_key(|entry| entry.position);
        assignments
    }

    /// Lists the written positions, whether or not their values change.
    pub(super) fn list_positions(
        &self,
        version: FormatVersion,
    ) -> impl Iterator<Item = &EntryPosition> {
        let header = self.status.map(|_| &EntryPosition::HEADER);
        let narrowing =
            (version >= FormatVersion::V2 && self.has_removal()).then_some(&NARROWING_POSITION);
        header.into_iter().chain(self.entries.iter().map(|entry| &entry.position)).chain(narrowing)
    }

    /// Returns whether the write revokes a grant, removes a member or trashes the document.
    fn has_removal(&self) -> bool {
        self.status == Some(ObjectStatus::Trashed)
            || self.entries.iter().any(|entry| entry.access == Access::Absent)
    }
}

/// The assignments that differ from the object's current records.
pub(super) struct Plan<'a> {
    pub(super) object: ObjectKey,
    old_status: ObjectStatus,
    pub(super) new_status: ObjectStatus,
    /// Each changed entry with its current value.
    changes: SmallVec<[(&'a EntryAssignment<'a>, Access); 4]>,
}

impl<'a> Plan<'a> {
    pub(super) fn new(
        editor: &Editor,
        object: ObjectKey,
        old_status: ObjectStatus,
        assignments: &'a Assignments,
    ) -> Result<Self, PageError> {
        let new_status = assignments.status.unwrap_or(old_status);
        let mut changes = SmallVec::new();
        if new_status != ObjectStatus::Deleted {
            for assignment in assignments.entries.iter() {
                let entry = read_record(editor, &object.to_entry_key(&assignment.position))?;
                let old_access =
                    entry.map_or(Access::Absent, |entry: Entry| Access::Present(entry.role));
                if old_access != assignment.access {
                    changes.push((assignment, old_access));
                }
            }
        }
        Ok(Self { object, old_status, new_status, changes })
    }

    pub(super) fn is_empty(&self) -> bool {
        self.old_status == self.new_status && self.changes.is_empty()
    }

    /// Lists the positions through which access widens: a higher role, a new member, or an untrash.
    pub(super) fn list_widened_positions(&self) -> impl Iterator<Item = &EntryPosition> {
        let widened = self.changes.iter().filter(|(entry, old_access)| entry.access > *old_access);
        widened
            .map(|(entry, _)| &entry.position)
            .chain(self.is_untrash().then_some(&EntryPosition::HEADER))
    }

    fn is_untrash(&self) -> bool {
        (self.old_status, self.new_status) == (ObjectStatus::Trashed, ObjectStatus::Active)
    }

    /// Returns whether a grant replaces a higher role.
    pub(super) fn lowers_role(&self) -> bool {
        self.changes
            .iter()
            .any(|(entry, old_access)| Access::Absent < entry.access && entry.access < *old_access)
    }

    pub(super) fn exceeds_group_limit(&self, editor: &Editor) -> Result<bool, PageError> {
        let groups =
            self.changes.iter().filter(|(entry, _)| matches!(entry.principal, Principal::Group(_)));
        let added_count =
            groups.clone().filter(|(_, old_access)| *old_access == Access::Absent).count();
        let removed_count = groups.filter(|(entry, _)| entry.access == Access::Absent).count();
        if added_count <= removed_count {
            return Ok(false);
        }
        let anyone = EntryPosition::for_principal(&Principal::Anyone);
        let [first_key, last_key, anyone_key] =
            [EntryPosition::FIRST, EntryPosition::LAST_INDIRECT, anyone]
                .map(|position| self.object.to_entry_key(&position));
        let records = editor.scan(&first_key, &last_key, DOCUMENT_GROUPS_MAX + 1)?;
        let group_count = records.iter().filter(|(key, _)| *key != anyone_key).count();
        Ok(group_count + added_count - removed_count > DOCUMENT_GROUPS_MAX)
    }

    /// Returns whether the object has [`INDIRECT_GRANTS_MAX`] indirect grants in `editor`, and
    /// whether it has that many after the changes.
    fn compare_with_indirect_limit(&self, editor: &Editor) -> Result<(bool, bool), PageError> {
        let [first_key, last_key] = [EntryPosition::FIRST, EntryPosition::LAST_INDIRECT]
            .map(|position| self.object.to_entry_key(&position));
        let old_count = editor.scan(&first_key, &last_key, INDIRECT_GRANTS_MAX)?.len();
        let changes = self.list_indirect_changes();
        let added_count =
            changes.clone().filter(|(_, old_access)| *old_access == Access::Absent).count();
        let removed_count = changes.filter(|(entry, _)| entry.access == Access::Absent).count();
        let new_count = old_count + added_count - removed_count;
        Ok((old_count == INDIRECT_GRANTS_MAX, new_count == INDIRECT_GRANTS_MAX))
    }

    /// Lists the changes to the grants of `anyone` and of groups.
    fn list_indirect_changes(
        &self,
    ) -> impl Iterator<Item = &(&'a EntryAssignment<'a>, Access)> + Clone {
        self.changes.iter().filter(|(entry, _)| entry.position <= EntryPosition::LAST_INDIRECT)
    }

    /// Updates the untrash record in `editor`, which does not hold the changed entries yet.
    ///
    /// A document at the limit of indirect grants has no such record, and clients use its version.
    /// The write that takes it below the limit therefore counts as an untrash.
    fn update_untrash_record(&self, editor: &mut Editor, leaf_index: u64) -> Result<(), PageError> {
        if !self.is_untrash() && self.list_indirect_changes().next().is_none() {
            return Ok(());
        }
        let key = self.object.to_entry_key(&EntryPosition::UNTRASH);
        let (was_at_limit, is_at_limit) = self.compare_with_indirect_limit(editor)?;
        if is_at_limit {
            editor.remove(&key)?;
        } else if was_at_limit || self.is_untrash() {
            write_record(editor, key, &Entry::for_untrash(leaf_index))?;
        }
        Ok(())
    }

    /// Stores the changed entries of the write at `leaf_index`. The caller stores the header.
    pub(super) fn store_entries(
        &self,
        editor: &mut Editor,
        leaf_index: u64,
        version: FormatVersion,
    ) -> Result<(), PageError> {
        let has_start_indexes = version >= FormatVersion::V2;
        let build_key = |position| self.object.to_entry_key(position);
        if self.new_status == ObjectStatus::Deleted {
            editor.remove_range(
                &build_key(&EntryPosition::UNTRASH),
                &build_key(&EntryPosition::LAST),
            )?;
        } else if has_start_indexes {
            self.update_untrash_record(editor, leaf_index)?;
        }
        for (EntryAssignment { position, principal, access }, _) in &self.changes {
            if let Access::Present(role) = *access {
                let added_index = (has_start_indexes || role.is_none()).then_some(leaf_index);
                let entry = Entry { principal: Principal::clone(principal), role, added_index };
                write_record(editor, build_key(position), &entry)?;
            } else {
                editor.remove(&build_key(position))?;
            }
        }
        Ok(())
    }
}

/// Reads and decodes the record at `key`.
pub(super) fn read_record<T: BorshDeserialize>(
    editor: &Editor,
    key: &Key,
) -> Result<Option<T>, PageError> {
    editor.read_value(key, |bytes| decode(bytes).expect("the state machine wrote this record"))
}

/// Stores a header or an entry at `key`.
pub(super) fn write_record(
    editor: &mut Editor,
    key: Key,
    record: &impl BorshSerialize,
) -> Result<(), PageError> {
    let mut buffer = [0; RECORD_BYTES_MAX];
    let mut unused = &mut buffer[..];
    record.serialize(&mut unused).expect("a record fits in RECORD_BYTES_MAX");
    let length = RECORD_BYTES_MAX - unused.len();
    editor.insert(key, &buffer[..length])
}
