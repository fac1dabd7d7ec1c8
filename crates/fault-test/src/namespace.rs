//! Maps the workload's objects and writes to the ledger's identifiers, and back.
//!
//! The client chooses and may change a write's `request_id`. So that the checker still finds every
//! copy in the log, the write begins with a *tag*: the removal of a principal that is named after
//! the operation and never had access. A write with a fixed `base_size` has no tag, and holds the
//! operation's id in its `request_id`.

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::{
    DocumentChange, GroupChange, Identifier, LinkHash, ObjectKey, ObjectStatus, Principal,
    RequestId, Write, WriteBody,
};

use crate::model::{
    ACCOUNT_COUNT, ANYONE_SLOT, Change, FIRST_GROUP_SLOT, Kind, ObjectId, SLOT_COUNT, WriteCall,
};

/// A random prefix of all identifiers of one recording, which lets recordings share a cluster.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Namespace(pub u32);

impl Namespace {
    /// Returns the id of `object`.
    pub fn build_identifier(self, object: ObjectId) -> Identifier {
        parse_identifier(format!("{:x}-{}-{}", self.0, object.tenant, object.index))
    }

    /// Inverts [`Self::build_identifier`]. Returns `None` if `id` is outside this namespace.
    pub(crate) fn find_object(self, kind: Kind, id: &Identifier) -> Option<ObjectId> {
        let mut numbers = id.as_str().rsplit('-');
        let (index, tenant) = (numbers.next()?.parse().ok()?, numbers.next()?.parse().ok()?);
        Some(ObjectId { tenant, kind, index }).filter(|it| self.build_identifier(*it) == *id)
    }

    /// Returns the principal in `slot` of the tenant of `object`.
    pub(crate) fn build_principal(self, object: ObjectId, slot: u8) -> Principal {
        let build_identifier = |index| self.build_identifier(ObjectId { index, ..object });
        match slot {
            1 => Principal::Service(build_identifier(slot)),
            _ if slot < ACCOUNT_COUNT => Principal::User(build_identifier(slot)),
            _ if slot < ANYONE_SLOT => Principal::Group(build_identifier(slot - FIRST_GROUP_SLOT)),
            ANYONE_SLOT => Principal::Anyone,
            _ => Principal::Link(LinkHash::from_listed([slot; 32]).assume_validated()),
        }
    }

    /// Returns the slot of `principal` in the tenant of `object`.
    pub(crate) fn find_slot(self, object: ObjectId, principal: &Principal) -> Option<u8> {
        (0..SLOT_COUNT).find(|slot| self.build_principal(object, *slot) == *principal)
    }

    pub(crate) fn compute_key(self, object: ObjectId) -> ObjectKey {
        match object.kind {
            Kind::Document => ObjectKey::for_document(&self.build_identifier(object)),
            Kind::Group => ObjectKey::for_group(&self.build_identifier(object)),
            Kind::Account => ObjectKey::for_account(&self.build_principal(object, object.index)),
        }
    }

    /// Returns the `request_id` of the operation `operation_id`, if its `base_size` is fixed.
    pub fn build_request_id(self, operation_id: u64) -> RequestId {
        RequestId((u128::from(self.0) << 64 | u128::from(operation_id)).to_le_bytes())
    }

    /// Returns the body that the operation `operation_id` sends for `call`.
    pub fn build_body(self, operation_id: u64, call: &WriteCall) -> WriteBody {
        let object = call.object;
        let build_principal = |slot| match self.build_principal(object, slot) {
            Principal::Link(link) if call.is_link_listed => {
                Principal::Link(LinkHash::from_listed(*link.as_bytes()))
            }
            principal => principal,
        };
        let build_tag = || parse_identifier(format!("{:x}#{operation_id}", self.0));
        let tag = call.base_size.is_none().then(build_tag).map(Principal::Service).into_iter();
        match object.kind {
            Kind::Document => {
                let changes = call.iter_changes().map(|change| match change {
                    Change::Grant(slot, role) => DocumentChange::Grant(build_principal(slot), role),
                    Change::Revoke(slot) => DocumentChange::Revoke(build_principal(slot)),
                    Change::GrantUntil(slot, role, expiry) => {
                        DocumentChange::GrantUntil(build_principal(slot), role, expiry.to_time())
                    }
                    Change::SetParent(parent) => DocumentChange::for_parent(
                        parent.map(|index| self.build_identifier(ObjectId { index, ..object })),
                    ),
                    Change::SetRestrictedParent(index) => DocumentChange::for_move(
                        Some(self.build_identifier(ObjectId { index, ..object })),
                        true,
                    ),
                    Change::SetBlock(slot, true) => DocumentChange::Block(build_principal(slot)),
                    Change::SetBlock(slot, false) => DocumentChange::Unblock(build_principal(slot)),
                    Change::SetStatus(ObjectStatus::Active) => DocumentChange::Untrash,
                    Change::SetStatus(ObjectStatus::Trashed) => DocumentChange::Trash,
                    Change::SetStatus(ObjectStatus::Deleted) => DocumentChange::Delete,
                    Change::SetStatus(ObjectStatus::Suspended) => {
                        unreachable!("only an account is suspended")
                    }
                });
                let changes = tag.map(DocumentChange::Revoke).chain(changes).collect();
                WriteBody::Document { document: self.build_identifier(object), changes }
            }
            Kind::Group => {
                let changes = call.iter_changes().map(|change| match change {
                    Change::Grant(slot, _) => GroupChange::Add(build_principal(slot)),
                    Change::Revoke(slot) => GroupChange::Remove(build_principal(slot)),
                    Change::GrantUntil(slot, _, expiry) => {
                        GroupChange::AddUntil(build_principal(slot), expiry.to_time())
                    }
                    _ => panic!("{call:?} sets the status, the parent or a block of a group"),
                });
                let changes = tag.map(GroupChange::Remove).chain(changes).collect();
                WriteBody::Group { group: self.build_identifier(object), changes }
            }
            Kind::Account => {
                let build_body = match call.changes.0 {
                    Change::SetStatus(ObjectStatus::Suspended) => WriteBody::SuspendAccount,
                    Change::SetStatus(ObjectStatus::Active) => WriteBody::ResumeAccount,
                    _ => WriteBody::DeleteAccount,
                };
                build_body(build_principal(object.index))
            }
        }
    }

    pub(crate) fn build_actor(self, call: &WriteCall) -> Option<Principal> {
        call.actor.map(|slot| self.build_principal(call.object, slot))
    }

    /// Returns the id of the operation that sent `write`, unless it is outside this namespace.
    pub(crate) fn find_operation_id(self, write: &Write) -> Option<u64> {
        let request_id = u128::from_le_bytes(write.request_id.0);
        if request_id >> 64 == u128::from(self.0) {
            return Some(request_id as u64);
        }
        let tag = match &write.body {
            WriteBody::Document { changes, .. } => match changes.first()? {
                DocumentChange::Revoke(Principal::Service(tag)) => tag,
                _ => return None,
            },
            WriteBody::Group { changes, .. } => match changes.first()? {
                GroupChange::Remove(Principal::Service(tag)) => tag,
                _ => return None,
            },
            _ => return None,
        };
        let (prefix, operation_id) = tag.as_str().split_once('#')?;
        operation_id.parse().ok().filter(|_| u32::from_str_radix(prefix, 16) == Ok(self.0))
    }
}

fn parse_identifier(text: String) -> Identifier {
    Identifier::parse("id", text).expect("a generated id is short and printable")
}
