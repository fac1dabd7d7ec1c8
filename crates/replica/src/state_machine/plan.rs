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
    Access, Assignment, BlockRecord, Edge, Entry, EntryPosition, FormatVersion, Header,
    HeaderExtension, Identifier, IndexWrite, NewParent, ObjectKey, ObjectKind, ObjectStatus,
    Parent, Principal, UntrashRecord, WriteBody, decode, encode,
};
use smallvec::SmallVec;

use crate::BrokenVariant;

/// An identifier, and space for the fixed fields of a [`Header`] or an [`Entry`].
const RECORD_BYTES_MAX: usize = IDENTIFIER_BYTES_MAX + 40;

/// The position that stands for an object's narrowings, in the window and in the state. No read
/// covers its section.
pub(super) const NARROWING_POSITION: EntryPosition =
    EntryPosition { section: u8::MAX, digest: [0xff; 32] };

/// The position that stands for a document's parent in the window. The header holds its value.
const PARENT_POSITION: EntryPosition = EntryPosition { section: 0, digest: [2; 32] };

struct EntryAssignment<'a> {
    position: EntryPosition,
    principal: &'a Principal,
    access: Option<Access>,
}

struct BlockAssignment<'a> {
    position: EntryPosition,
    account: &'a Principal,
    is_blocked: bool,
}

/// Returns whether `access` gives more than `other` at any time.
fn exceeds_access(access: Option<Access>, other: Option<Access>) -> bool {
    if BrokenVariant::UncomparedExpiries.is_enabled() {
        return access.map(|access| access.role) > other.map(|other| other.role);
    }
    access.is_some_and(|access| other.is_none_or(|other| access.exceeds(other)))
}

/// The keys that a write names, each of which is hashed only once.
pub(super) struct WriteKeys {
    pub(super) object: ObjectKey,
    /// The position of each assignment of an entry, in their order.
    pub(super) positions: SmallVec<[EntryPosition; 1]>,
}

impl WriteKeys {
    pub(super) fn new(body: &WriteBody) -> Self {
        let mut positions = SmallVec::new();
        for assignment in body.list_assignments() {
            if let Assignment::Entry(principal, _) = assignment {
                positions.push(EntryPosition::for_principal(principal));
            }
        }
        Self { object: body.compute_object_key(), positions }
    }
}

/// The final value that a write gives each key it names.
#[derive(Default)]
pub(super) struct Assignments<'a> {
    status: Option<ObjectStatus>,
    parent: Option<Option<&'a NewParent>>,
    /// Belongs to `parent`.
    is_restricted: bool,
    entries: SmallVec<[EntryAssignment<'a>; 4]>,
    blocks: Vec<BlockAssignment<'a>>,
    /// The key that a confirmation counts as a write to.
    confirmed_position: Option<EntryPosition>,
}

impl<'a> Assignments<'a> {
    /// `positions` are the [`WriteKeys::positions`] of `body`.
    pub(super) fn new(body: &'a WriteBody, mut positions: &[EntryPosition]) -> Self {
        let mut assignments = Self::default();
        if let WriteBody::Index(write) = body {
            assignments.confirmed_position = match &**write {
                IndexWrite::ConfirmAbsent(Edge::Member { member, .. }) => {
                    Some(EntryPosition::for_principal(member))
                }
                IndexWrite::ConfirmAbsent(Edge::Child { .. }) | IndexWrite::ConfirmParent(_) => {
                    Some(PARENT_POSITION)
                }
                _ => None,
            };
        }
        for assignment in body.list_assignments().rev() {
            match assignment {
                Assignment::Entry(principal, access) => {
                    let position = *positions.split_off_last().expect("each entry has a position");
                    assignments.entries.push(EntryAssignment { position, principal, access });
                }
                Assignment::Status(status) => _ = assignments.status.get_or_insert(status),
                Assignment::Parent(..) if assignments.parent.is_some() => {}
                Assignment::Parent(parent, is_restricted) => {
                    (assignments.parent, assignments.is_restricted) = (Some(parent), is_restricted);
                }
                Assignment::Block(account, is_blocked) => {
                    let position = EntryPosition::for_block(account);
                    assignments.blocks.push(BlockAssignment { position, account, is_blocked });
                }
            }
        }
        // The sort is stable, so the last change to a position comes first and is kept.
        assignments.entries.sort_by_key(|entry| entry.position);
        assignments.entries.dedup_by_key(|entry| entry.position);
        assignments.blocks.sort_by_key(|block| block.position);
        assignments.blocks.dedup_by_key(|block| block.position);
        assignments
    }

    /// Lists the written positions, whether or not their values change.
    pub(super) fn list_positions(
        &self,
        version: FormatVersion,
    ) -> impl Iterator<Item = &EntryPosition> {
        let header = self.status.map(|_| &EntryPosition::HEADER);
        let parent = self.parent.map(|_| &PARENT_POSITION);
        let entries = self.entries.iter().map(|entry| &entry.position);
        let narrowing =
            (version >= FormatVersion::V2 && self.has_removal()).then_some(&NARROWING_POSITION);
        let blocks = self.blocks.iter().map(|block| &block.position);
        let positions = header.into_iter().chain(parent).chain(entries).chain(blocks);
        positions.chain(&self.confirmed_position).chain(narrowing)
    }

    /// Returns whether the write revokes a grant, removes a member, blocks an account, or trashes or
    /// moves the document. The shard cannot tell what either parent gives, so every move both narrows and widens.
    fn has_removal(&self) -> bool {
        self.status == Some(ObjectStatus::Trashed)
            || (self.parent.is_some() && !BrokenVariant::MoveNeverNarrows.is_enabled())
            || self.entries.iter().any(|entry| entry.access.is_none())
            || self.blocks.iter().any(|block| block.is_blocked)
    }

    /// Replaces the hints of `object`, even if its parent stays the same, because an ancestor may
    /// have moved.
    pub(super) fn store_ancestor_hints(
        &self,
        editor: &mut Editor,
        object: &ObjectKey,
    ) -> Result<(), PageError> {
        let is_deleted = self.status == Some(ObjectStatus::Deleted);
        let Some(parent) = is_deleted.then_some(None).or(self.parent) else { return Ok(()) };
        let key = object.to_entry_key(&EntryPosition::ANCESTOR_HINTS);
        match parent.filter(|parent| !parent.ancestor_hints.is_empty()) {
            Some(parent) => editor.insert(key, &encode(&parent.ancestor_hints)[size_of::<u32>()..]),
            None => editor.remove(&key).map(drop),
        }
    }
}

/// The assignments that differ from the object's current records.
pub(super) struct Plan<'a> {
    pub(super) object: ObjectKey,
    old_status: ObjectStatus,
    pub(super) new_status: ObjectStatus,
    /// The parent after the write, if that or `is_restricted` differs from the one before.
    new_parent: Option<Option<&'a Identifier>>,
    is_restricted: bool,
    /// Whether `new_parent` is another document than before.
    pub(super) is_move: bool,
    blocks: Vec<&'a BlockAssignment<'a>>,
    /// Each changed entry with its current value.
    changes: SmallVec<[(&'a EntryAssignment<'a>, Option<Access>); 4]>,
}

impl<'a> Plan<'a> {
    pub(super) fn new(
        editor: &Editor,
        object: ObjectKey,
        header: &Header,
        assignments: &'a Assignments,
    ) -> Result<Self, PageError> {
        let (old_status, new_status) = (header.status, assignments.status.unwrap_or(header.status));
        let old_parent = header.parent.as_ref().map(|parent| &parent.document);
        let new_parent = assignments.parent.map(|parent| Some(&parent?.document));
        let is_restricted = assignments.is_restricted;
        let new_parent = new_parent.filter(|parent| {
            (*parent, is_restricted) != (old_parent, header.is_restricted())
                && new_status != ObjectStatus::Deleted
        });
        let is_move = new_parent.is_some_and(|parent| parent != old_parent);
        let (mut changes, mut blocks) = (SmallVec::new(), Vec::new());
        if new_status != ObjectStatus::Deleted {
            for block in &assignments.blocks {
                let record = read_record(editor, &object.to_entry_key(&block.position))?;
                if record.is_some_and(|it: BlockRecord| it.is_blocked) != block.is_blocked {
                    blocks.push(block);
                }
            }
            for assignment in assignments.entries.iter() {
                let entry = read_record(editor, &object.to_entry_key(&assignment.position))?;
                let old_access = entry.as_ref().map(Entry::to_access);
                if old_access != assignment.access {
                    changes.push((assignment, old_access));
                }
            }
        }
        Ok(Self {
            object,
            old_status,
            new_status,
            new_parent,
            is_restricted,
            is_move,
            blocks,
            changes,
        })
    }

    pub(super) fn is_empty(&self) -> bool {
        self.old_status == self.new_status
            && self.new_parent.is_none()
            && self.changes.is_empty()
            && self.blocks.is_empty()
    }

    /// Returns whether the write needs reverse or departure records.
    pub(super) fn needs_index(&self) -> bool {
        let has_new_member = || self.changes.iter().any(|(entry, _)| entry.access.is_some());
        self.is_move || (self.object.kind == ObjectKind::Group && has_new_member())
    }

    /// Lists the positions of the grants that the write adds, removes or gives another role.
    pub(super) fn list_role_changes(&self) -> impl Iterator<Item = &EntryPosition> {
        let get_role = |access: Option<Access>| access?.role;
        let changes =
            self.changes.iter().filter(move |(it, old)| get_role(it.access) != get_role(*old));
        changes.map(|(entry, _)| &entry.position)
    }

    /// Lists the positions through which access may widen: a higher role, a later expiry, a new
    /// member, an unblock, an untrash, a resumption or a move.
    pub(super) fn list_widened_positions(&self) -> impl Iterator<Item = &EntryPosition> {
        let widened = self.changes.iter().filter(|(entry, old)| exceeds_access(entry.access, *old));
        let new_parent = self.new_parent.filter(|_| !BrokenVariant::MoveNeverWidens.is_enabled());
        widened
            .map(|(entry, _)| &entry.position)
            .chain(self.blocks.iter().filter(|it| !it.is_blocked).map(|it| &it.position))
            .chain(self.is_reactivation().then_some(&EntryPosition::HEADER))
            .chain(new_parent.map(|_| &PARENT_POSITION))
    }

    fn is_reactivation(&self) -> bool {
        self.old_status != ObjectStatus::Active
            && self.new_status == ObjectStatus::Active
            && !(BrokenVariant::ResumptionNeverWidens.is_enabled()
                && self.old_status == ObjectStatus::Suspended)
    }

    /// Returns whether the document leaves the trash, or a parent that may be there.
    fn is_untrash(&self) -> bool {
        (self.is_reactivation() && self.old_status == ObjectStatus::Trashed)
            || self.new_parent == Some(None)
    }

    /// Returns whether an entry replaces a higher role or a later expiry.
    pub(super) fn lowers_access(&self) -> bool {
        let mut changes = self.changes.iter();
        changes.any(|(entry, old)| entry.access.is_some() && exceeds_access(*old, entry.access))
    }

    /// Applies the write at `leaf_index` to `header`.
    pub(super) fn update_header(&self, header: &mut Header, leaf_index: u64) {
        (header.status, header.version) = (self.new_status, Some(leaf_index));
        if self.new_status == ObjectStatus::Deleted {
            header.parent = None;
        } else if let Some(parent) = self.new_parent {
            let build_parent = |document| Box::new(Parent { document, added_index: leaf_index });
            header.parent = parent.cloned().map(build_parent);
        }
        let Some(extension) = &mut header.extension else { return };
        extension.has_blocks |= !self.blocks.is_empty();
        extension.has_subgroups |=
            self.object.kind == ObjectKind::Group && self.list_indirect_changes().next().is_some();
        if self.new_parent.is_some() || self.new_status == ObjectStatus::Deleted {
            extension.is_restricted =
                self.is_restricted && self.new_status != ObjectStatus::Deleted;
        }
        if self.new_parent.is_some() || self.is_untrash() {
            extension.link_index = Some(leaf_index);
            header.parent.iter_mut().for_each(|parent| parent.added_index = leaf_index);
        }
    }

    pub(super) fn exceeds_group_limit(&self, editor: &Editor) -> Result<bool, PageError> {
        let groups =
            self.changes.iter().filter(|(entry, _)| matches!(entry.principal, Principal::Group(_)));
        let added_count = groups.clone().filter(|(_, old_access)| old_access.is_none()).count();
        let removed_count = groups.filter(|(entry, _)| entry.access.is_none()).count();
        if added_count <= removed_count || self.object.kind == ObjectKind::Group {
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
        let added_count = changes.clone().filter(|(_, old_access)| old_access.is_none()).count();
        let removed_count = changes.filter(|(entry, _)| entry.access.is_none()).count();
        let new_count = old_count + added_count - removed_count;
        Ok((old_count == INDIRECT_GRANTS_MAX, new_count == INDIRECT_GRANTS_MAX))
    }

    /// Lists the changes to the grants of `anyone` and of groups.
    fn list_indirect_changes(
        &self,
    ) -> impl Iterator<Item = &(&'a EntryAssignment<'a>, Option<Access>)> + Clone {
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
            write_record(editor, key, &UntrashRecord { leaf_index })?;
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
        let build_key = |position: &EntryPosition| self.object.to_entry_key(position);
        if self.new_status == ObjectStatus::Deleted {
            editor.remove_range(
                &build_key(&EntryPosition::UNTRASH),
                &build_key(&EntryPosition::FIRST_BLOCK.to_section_end()),
            )?;
        } else if has_start_indexes && version < FormatVersion::V5 {
            self.update_untrash_record(editor, leaf_index)?;
        }
        for &&BlockAssignment { position, account, is_blocked } in &self.blocks {
            let record =
                BlockRecord { principal: account.clone(), is_blocked, changed_index: leaf_index };
            write_record(editor, self.object.to_entry_key(&position), &record)?;
        }
        for (EntryAssignment { position, principal, access }, _) in &self.changes {
            if let Some(Access { role, expires_at }) = *access {
                let added_index = (has_start_indexes || role.is_none()).then_some(leaf_index);
                let entry =
                    Entry { principal: Principal::clone(principal), role, added_index, expires_at };
                write_record(editor, build_key(position), &entry)?;
            } else {
                let key = build_key(position);
                editor.remove_expected(&key, &key)?;
            }
        }
        Ok(())
    }
}

/// Gives the `header` of a document or a group the fields of format version 5, if it lacks them.
pub(super) fn extend_header(
    editor: &mut Editor,
    object: &ObjectKey,
    header: &mut Header,
) -> Result<(), PageError> {
    if header.extension.is_some() || object.kind > ObjectKind::Group {
        return Ok(());
    }
    let link_index = header.version.filter(|_| object.kind == ObjectKind::Document);
    header.extension = Some(HeaderExtension { link_index, ..HeaderExtension::default() });
    if let Some(link_index) = link_index {
        header.parent.iter_mut().for_each(|parent| parent.added_index = link_index);
        editor.remove(&object.to_entry_key(&EntryPosition::UNTRASH))?;
    }
    Ok(())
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
