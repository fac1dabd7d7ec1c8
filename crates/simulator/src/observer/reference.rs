//! The ledger's records as plain maps: an oracle that shares no logic with the state machine.

use std::collections::BTreeMap;

use freshledger_protocol::{
    DocumentChange, EntryPosition, GroupChange, ObjectKey, ObjectStatus, Principal, Role, WriteBody,
};

/// A document, a group or an account.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(super) struct Object {
    pub(super) status: ObjectStatus,
    /// Grants, or members without a role.
    pub(super) entries: BTreeMap<EntryPosition, (Principal, Option<Role>)>,
}

/// What a write would do to its object.
#[derive(Debug, Clone)]
pub(super) struct Effect {
    pub(super) object_key: ObjectKey,
    /// The written records.
    pub(super) positions: Vec<EntryPosition>,
    pub(super) is_widening: bool,
    /// Whether it lowers a role, or removes an entry or trashes, even if that changes nothing.
    pub(super) is_narrowing: bool,
    pub(super) object: Object,
}

impl Object {
    pub(super) fn get_entry(&self, principal: &Principal) -> Option<&(Principal, Option<Role>)> {
        self.entries.values().find(|(holder, _)| holder == principal)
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
                    object.insert_entry(principal, Some(*role))
                }
                [DocumentChange::Revoke(principal)] => object.remove_entry(principal),
                [DocumentChange::Trash] => object.set_status(ObjectStatus::Trashed),
                [DocumentChange::Untrash] => object.set_status(ObjectStatus::Active),
                [DocumentChange::Delete] => object.set_status(ObjectStatus::Deleted),
                _ => unreachable!("a simulated write has one change"),
            },
            WriteBody::Group { changes, .. } => match &changes[..] {
                [GroupChange::Add(member)] => object.insert_entry(member, None),
                [GroupChange::Remove(member)] => object.remove_entry(member),
                _ => unreachable!("a simulated write has one change"),
            },
            WriteBody::DeleteAccount(_) | WriteBody::RevokeCredential { .. } => {
                object.set_status(ObjectStatus::Deleted)
            }
            WriteBody::SuspendAccount(_) => object.set_status(ObjectStatus::Suspended),
            WriteBody::ResumeAccount(_) => object.set_status(ObjectStatus::Active),
        };
        let [old_role, new_role] =
            [self, &object].map(|it| it.entries.get(&position).map(|(_, role)| *role));
        let is_narrowing = match position {
            EntryPosition::HEADER => object.status != ObjectStatus::Active,
            _ => new_role.is_none() || new_role < old_role,
        };
        Effect {
            object_key: body.compute_object_key(),
            positions: vec![position],
            is_widening,
            is_narrowing,
            object,
        }
    }

    fn insert_entry(&mut self, principal: &Principal, role: Option<Role>) -> (EntryPosition, bool) {
        let position = EntryPosition::for_principal(principal);
        let previous = self.entries.insert(position, (principal.clone(), role));
        (position, previous.is_none_or(|(_, previous_role)| previous_role < role))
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
            self.entries.clear();
        }
        (EntryPosition::HEADER, is_widening)
    }
}
