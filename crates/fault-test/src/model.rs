//! The objects that the workload uses, and their sequential specification.
//!
//! A tenant has a few documents, groups and accounts. Its principals are numbered by *slot*: the
//! accounts, then the groups, `anyone` and one link. So an object's whole state takes nine bytes.

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::{ObjectStatus, Role, Version};

pub(crate) const DOCUMENT_COUNT: u8 = 4;
pub(crate) const ACCOUNT_COUNT: u8 = 4;
pub(crate) const GROUP_COUNT: u8 = 2;
/// The slot of a tenant's group 0.
pub const FIRST_GROUP_SLOT: u8 = ACCOUNT_COUNT;
pub(crate) const ANYONE_SLOT: u8 = FIRST_GROUP_SLOT + GROUP_COUNT;
/// The slot of a tenant's link.
pub const LINK_SLOT: u8 = ANYONE_SLOT + 1;
pub(crate) const SLOT_COUNT: u8 = LINK_SLOT + 1;

/// The kind of an object.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Kind {
    /// A document.
    Document,
    /// A group.
    Group,
    /// An account. Its index is its slot.
    Account,
}

/// One object of the workload.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ObjectId {
    /// The object's tenant.
    pub tenant: u32,
    /// The object's kind.
    pub kind: Kind,
    /// The index among the tenant's objects of that kind.
    pub index: u8,
}

impl ObjectId {
    /// Returns another object of the same tenant.
    pub const fn to_sibling(self, kind: Kind, index: u8) -> Self {
        Self { kind, index, ..self }
    }

    /// Iterates over the account and the groups that a check of this document for `slot` may read.
    pub(crate) fn iter_dependencies(self, slot: u8) -> impl Iterator<Item = Self> {
        let groups = (0..GROUP_COUNT).map(move |index| self.to_sibling(Kind::Group, index));
        groups.chain([self.to_sibling(Kind::Account, slot)]).filter(move |_| slot < ACCOUNT_COUNT)
    }
}

/// One change to an object.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Change {
    /// Grants a role to a slot. On a group it adds a member, and the role is [`MEMBER_ROLE`].
    Grant(u8, Role),
    /// Removes the grant or membership of a slot.
    Revoke(u8),
    /// Trashes, untrashes or deletes the object.
    SetStatus(ObjectStatus),
}

/// An atomic write.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WriteCall {
    /// The written object.
    pub object: ObjectId,
    /// One or two changes, to different keys.
    pub changes: (Change, Option<Change>),
    /// The version that the write demands.
    pub if_version: Option<Version>,
    /// If set, the write is sent with this base and never reissued.
    pub base_size: Option<u64>,
    /// Whether the link is named by its listed hash, so that a grant may only change its role.
    pub is_link_listed: bool,
}

impl WriteCall {
    /// Creates an unconditional write of one `change`.
    pub fn new(object: ObjectId, change: Change) -> Self {
        Self {
            object,
            changes: (change, None),
            if_version: None,
            base_size: None,
            is_link_listed: false,
        }
    }

    /// Creates a change of the link's `role` that names the link by its listed hash.
    pub fn for_listed_link(document: ObjectId, role: Role) -> Self {
        Self { is_link_listed: true, ..Self::new(document, Change::Grant(LINK_SLOT, role)) }
    }

    pub(crate) fn iter_changes(&self) -> impl Iterator<Item = Change> + use<> {
        std::iter::once(self.changes.0).chain(self.changes.1)
    }
}

/// The role that stands for membership of a group.
pub const MEMBER_ROLE: Role = Role::Viewer;

/// The state of an object.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ObjectState {
    /// The object's status.
    pub status: ObjectStatus,
    /// The role of each slot.
    pub roles: [Option<Role>; SLOT_COUNT as usize],
}

impl ObjectState {
    pub(crate) fn get_role(&self, slot: u8) -> Option<Role> {
        self.roles[usize::from(slot)]
    }

    /// Returns the state after `change`.
    pub(crate) fn apply_change(mut self, change: Change) -> Self {
        match change {
            Change::Grant(slot, role) => self.roles[usize::from(slot)] = Some(role),
            Change::Revoke(slot) => self.roles[usize::from(slot)] = None,
            Change::SetStatus(status) => self.status = status,
        }
        if self.status == ObjectStatus::Deleted {
            self.roles = Default::default();
        }
        self
    }

    /// Returns whether `change` gives access that this state does not give.
    pub(crate) fn is_widened_by(&self, change: Change) -> bool {
        match change {
            Change::Grant(slot, role) => Some(role) > self.get_role(slot),
            Change::SetStatus(ObjectStatus::Active) => self.status == ObjectStatus::Trashed,
            Change::Revoke(_) | Change::SetStatus(_) => false,
        }
    }

    /// Returns whether `later` lacks some access that this state gives.
    pub(crate) fn is_narrowed_in(&self, later: &Self) -> bool {
        (self.status != later.status && later.status != ObjectStatus::Active)
            || self.roles.iter().zip(&later.roles).any(|(role, later_role)| role > later_role)
    }
}
