//! The ledger's records as plain maps: an oracle that shares no logic with the state machine.

use std::collections::{BTreeMap, BTreeSet};

use freshledger_protocol::{
    DocumentChange, Edge, EntryPosition, GroupChange, Identifier, IndexWrite, ObjectKey,
    ObjectStatus, Principal, Role, UnixTime, WriteBody,
};

/// Stands for a document's parent among the written records.
const PARENT_POSITION: EntryPosition = EntryPosition { section: 0, digest: [0xff; 32] };
/// The end of an entry without an expiry.
const NO_EXPIRY: UnixTime = UnixTime(u64::MAX);

/// A grant, or a member without a role.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct Entry {
    pub(super) principal: Principal,
    pub(super) role: Option<Role>,
    pub(super) expires_at: Option<UnixTime>,
}

impl Entry {
    pub(super) fn is_valid_at(&self, time: UnixTime) -> bool {
        time < self.expires_at.unwrap_or(NO_EXPIRY)
    }

    fn exceeds_entry(&self, other: &Self) -> bool {
        self.role > other.role || other.expires_at.is_some_and(|time| self.is_valid_at(time))
    }
}

/// A document, a group or an account.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(super) struct Object {
    pub(super) status: ObjectStatus,
    pub(super) parent: Option<Identifier>,
    pub(super) is_restricted: bool,
    pub(super) entries: BTreeMap<EntryPosition, Entry>,
    pub(super) blocks: BTreeSet<Principal>,
}

/// What a write would do to its object.
#[derive(Debug, Clone)]
pub(super) struct Effect {
    pub(super) object_key: ObjectKey,
    /// The written records.
    pub(super) positions: Vec<EntryPosition>,
    pub(super) is_widening: bool,
    /// Whether it removes an entry, blocks, trashes or moves, even if that changes nothing.
    pub(super) is_removal: bool,
    /// Whether it is a removal, lowers a role, or makes an entry expire earlier.
    pub(super) is_narrowing: bool,
    pub(super) object: Object,
}

impl Object {
    pub(super) fn get_entry(&self, principal: &Principal) -> Option<&Entry> {
        self.entries.values().find(|entry| entry.principal == *principal)
    }

    /// Computes the effect of one change, or of several revocations.
    pub(super) fn compute_effect(&self, body: &WriteBody) -> Effect {
        let bodies = match body {
            WriteBody::Document { document, changes } => Vec::from_iter(changes.iter().map(|it| {
                WriteBody::Document { document: document.clone(), changes: vec![it.clone()] }
            })),
            WriteBody::Group { group, changes } => Vec::from_iter(
                changes
                    .iter()
                    .map(|it| WriteBody::Group { group: group.clone(), changes: vec![it.clone()] }),
            ),
            _ => return self.compute_single_effect(body),
        };
        bodies[1..].iter().fold(self.compute_single_effect(&bodies[0]), |effect, next_body| {
            let next = effect.object.compute_single_effect(next_body);
            assert!(effect.is_narrowing && next.is_narrowing, "{body:?} must only revoke");
            Effect { positions: [effect.positions, next.positions].concat(), ..next }
        })
    }

    fn compute_single_effect(&self, body: &WriteBody) -> Effect {
        let mut object = self.clone();
        let (position, is_widening) = match body {
            WriteBody::Document { changes, .. } => match &changes[..] {
                [DocumentChange::Grant(principal, role)] => {
                    object.insert_entry(principal, Some(*role), None)
                }
                [DocumentChange::GrantUntil(principal, role, time)] => {
                    object.insert_entry(principal, Some(*role), Some(*time))
                }
                [DocumentChange::SetParent(parent)] => {
                    object.set_parent(Some(&parent.document), false)
                }
                [DocumentChange::SetRestrictedParent(parent)] => {
                    object.set_parent(Some(&parent.document), true)
                }
                [DocumentChange::Block(account)] => {
                    object.blocks.insert(account.clone());
                    (EntryPosition::for_block(account), false)
                }
                [DocumentChange::Unblock(account)] => {
                    (EntryPosition::for_block(account), object.blocks.remove(account))
                }
                [DocumentChange::ClearParent] => object.set_parent(None, false),
                [DocumentChange::Revoke(principal)] => object.remove_entry(principal),
                [DocumentChange::Trash] => object.set_status(ObjectStatus::Trashed),
                [DocumentChange::Untrash] => object.set_status(ObjectStatus::Active),
                [DocumentChange::Delete] => object.set_status(ObjectStatus::Deleted),
                _ => unreachable!("a simulated write has one change"),
            },
            WriteBody::Group { changes, .. } => match &changes[..] {
                [GroupChange::Add(member)] => object.insert_entry(member, None, None),
                [GroupChange::AddUntil(member, time)] => {
                    object.insert_entry(member, None, Some(*time))
                }
                [GroupChange::Remove(member)] => object.remove_entry(member),
                _ => unreachable!("a simulated write has one change"),
            },
            WriteBody::DeleteAccount(_) | WriteBody::RevokeCredential { .. } => {
                object.set_status(ObjectStatus::Deleted)
            }
            WriteBody::SuspendAccount(_) => object.set_status(ObjectStatus::Suspended),
            WriteBody::ResumeAccount(_) => object.set_status(ObjectStatus::Active),
            WriteBody::ActivateFormat { .. } | WriteBody::Index(_) => {
                return Effect {
                    object_key: body.compute_object_key(),
                    positions: Vec::from_iter(find_confirmed_position(body)),
                    is_widening: false,
                    is_removal: false,
                    is_narrowing: false,
                    object,
                };
            }
        };
        let [old, new] = [self, &object].map(|it| it.entries.get(&position));
        let is_lowering = old.zip(new).is_some_and(|(old, new)| old.exceeds_entry(new));
        let is_removal = match position {
            EntryPosition::HEADER => object.status != ObjectStatus::Active,
            _ if position.section == EntryPosition::FIRST_BLOCK.section => {
                object.blocks.iter().any(|it| EntryPosition::for_block(it) == position)
            }
            _ => new.is_none(),
        };
        Effect {
            object_key: body.compute_object_key(),
            positions: vec![position],
            is_widening,
            is_removal,
            is_narrowing: is_removal || is_lowering,
            object,
        }
    }

    fn insert_entry(
        &mut self,
        principal: &Principal,
        role: Option<Role>,
        expires_at: Option<UnixTime>,
    ) -> (EntryPosition, bool) {
        let position = EntryPosition::for_principal(principal);
        let previous =
            self.entries.insert(position, Entry { principal: principal.clone(), role, expires_at });
        (position, previous.is_none_or(|previous| self.entries[&position].exceeds_entry(&previous)))
    }

    fn set_parent(
        &mut self,
        parent: Option<&Identifier>,
        is_restricted: bool,
    ) -> (EntryPosition, bool) {
        let is_changed = (self.parent.as_ref(), self.is_restricted) != (parent, is_restricted);
        (self.parent, self.is_restricted) = (parent.cloned(), is_restricted);
        (PARENT_POSITION, is_changed)
    }

    fn remove_entry(&mut self, principal: &Principal) -> (EntryPosition, bool) {
        let position = EntryPosition::for_principal(principal);
        self.entries.remove(&position);
        (position, false)
    }

    fn set_status(&mut self, status: ObjectStatus) -> (EntryPosition, bool) {
        let is_widening = status == ObjectStatus::Active && self.status != status;
        self.status = status;
        if status == ObjectStatus::Deleted {
            *self = Self { status, ..Self::default() };
        }
        (EntryPosition::HEADER, is_widening)
    }
}

/// Returns the record that `body` counts as a write to, if it is a confirmation.
fn find_confirmed_position(body: &WriteBody) -> Option<EntryPosition> {
    let WriteBody::Index(write) = body else { return None };
    match &**write {
        IndexWrite::ConfirmAbsent(Edge::Member { member, .. }) => {
            Some(EntryPosition::for_principal(member))
        }
        IndexWrite::ConfirmAbsent(Edge::Child { .. }) | IndexWrite::ConfirmParent(_) => {
            Some(PARENT_POSITION)
        }
        _ => None,
    }
}
