//! The objects that the workload uses, and their sequential specification.
//!
//! A tenant has a few documents, groups and accounts. Its principals are numbered by *slot*: the
//! accounts, then the groups, `anyone` and one link. So an object's whole state has a small, fixed size.

use std::num::NonZeroU32;
use std::time::{Duration, UNIX_EPOCH};

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::{ObjectStatus, Role, UnixTime, Version};

pub(crate) const DOCUMENT_COUNT: u8 = 4;
pub(crate) const ACCOUNT_COUNT: u8 = 4;
/// Each can be a member of the other.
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

    /// Returns the other group of this group's tenant.
    pub(crate) const fn to_other_group(self) -> Self {
        Self { index: GROUP_COUNT - 1 - self.index, ..self }
    }

    /// Iterates over the account and the groups that a check of this document for `slot` may read.
    pub(crate) fn iter_dependencies(self, slot: u8) -> impl Iterator<Item = Self> {
        let groups = (0..GROUP_COUNT).map(move |index| self.to_sibling(Kind::Group, index));
        groups.chain([self.to_sibling(Kind::Account, slot)]).filter(move |_| slot < ACCOUNT_COUNT)
    }
}

/// The Unix time in seconds from which on an entry gives nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Expiry(pub NonZeroU32);

impl Expiry {
    /// Returns the last whole second within `lifetime` from now.
    pub(crate) fn from_lifetime(lifetime: Duration) -> Self {
        let seconds = (UNIX_EPOCH.elapsed().unwrap_or_default() + lifetime).as_secs();
        Self::from_time(UnixTime(seconds * 1_000)).expect("the clock is between 1970 and 2106")
    }

    /// Returns `None` if no operation can have written `time`.
    pub(crate) fn from_time(time: UnixTime) -> Option<Self> {
        let expiry = Self(NonZeroU32::new((time.0 / 1_000).try_into().ok()?)?);
        (expiry.to_time() == time).then_some(expiry)
    }

    pub(crate) fn to_time(self) -> UnixTime {
        UnixTime(u64::from(self.0.get()) * 1_000)
    }
}

/// One change to an object.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Change {
    /// Grants a role to a slot. On a group it adds a member, and the role is [`MEMBER_ROLE`].
    Grant(u8, Role),
    /// Removes the grant or membership of a slot.
    Revoke(u8),
    /// Trashes, untrashes, suspends, resumes or deletes the object.
    SetStatus(ObjectStatus),
    /// Like [`Self::Grant`], with an expiry.
    GrantUntil(u8, Role, Expiry),
    /// Moves a document into its tenant's document with this index, or removes its parent.
    SetParent(Option<u8>),
    /// Like [`Self::SetParent`], but the document inherits no grants.
    SetRestrictedParent(u8),
    /// Blocks the account in a slot, or unblocks it.
    SetBlock(u8, bool),
}

impl Change {
    /// Returns whether the change narrows its object even if it changes nothing.
    pub(crate) fn is_removal(self) -> bool {
        matches!(
            self,
            Self::Revoke(_) | Self::SetStatus(ObjectStatus::Trashed) | Self::SetBlock(_, true)
        ) || self.is_move()
    }

    pub(crate) fn is_move(self) -> bool {
        matches!(self, Self::SetParent(_) | Self::SetRestrictedParent(_))
    }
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
    /// The slot of the account that the write names as its actor.
    pub actor: Option<u8>,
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
            actor: None,
        }
    }

    /// Creates a change of the link's `role` that names the link by its listed hash.
    pub fn for_listed_link(document: ObjectId, role: Role) -> Self {
        Self { is_link_listed: true, ..Self::new(document, Change::Grant(LINK_SLOT, role)) }
    }

    /// Returns the group that the first change adds to another.
    pub(crate) fn find_added_subgroup(&self) -> Option<ObjectId> {
        let (Change::Grant(slot, _) | Change::GrantUntil(slot, ..)) = self.changes.0 else {
            return None;
        };
        let index = slot.checked_sub(FIRST_GROUP_SLOT).filter(|_| self.object.kind == Kind::Group);
        Some(ObjectId { index: index?, ..self.object })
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
    /// The expiry of each slot's role.
    pub expiries: [Option<Expiry>; SLOT_COUNT as usize],
    /// The index of a document's parent.
    pub parent: Option<u8>,
    /// Whether the document inherits no grants from `parent`.
    pub is_restricted: bool,
    /// Whether the account in each slot is blocked.
    pub blocks: [bool; ACCOUNT_COUNT as usize],
}

impl ObjectState {
    pub(crate) fn is_blocked(&self, slot: u8) -> bool {
        self.blocks.get(usize::from(slot)) == Some(&true)
    }

    pub(crate) fn get_link(&self) -> (Option<u8>, bool) {
        (self.parent, self.is_restricted)
    }

    pub(crate) fn get_role(&self, slot: u8) -> Option<Role> {
        self.roles[usize::from(slot)]
    }

    /// Returns the role of `slot`, unless it has expired at `time`.
    pub(crate) fn get_role_at(&self, slot: u8, time: UnixTime) -> Option<Role> {
        self.get_role(slot).filter(|_| time < self.get_end_time(slot))
    }

    /// Returns the time from which on `slot` has no role.
    pub(crate) fn get_end_time(&self, slot: u8) -> UnixTime {
        let default_ms = if self.get_role(slot).is_some() { u64::MAX } else { 0 };
        self.expiries[usize::from(slot)].map_or(UnixTime(default_ms), Expiry::to_time)
    }

    pub(crate) fn set_entry(&mut self, slot: u8, role: Option<Role>, expiry: Option<Expiry>) {
        (self.roles[usize::from(slot)], self.expiries[usize::from(slot)]) = (role, expiry);
    }

    /// Returns the state after `change`.
    pub(crate) fn apply_change(mut self, change: Change) -> Self {
        match change {
            Change::Grant(slot, role) => self.set_entry(slot, Some(role), None),
            Change::GrantUntil(slot, role, expiry) => {
                self.set_entry(slot, Some(role), Some(expiry))
            }
            Change::Revoke(slot) => self.set_entry(slot, None, None),
            Change::SetStatus(status) => self.status = status,
            Change::SetParent(parent) => (self.parent, self.is_restricted) = (parent, false),
            Change::SetRestrictedParent(parent) => {
                (self.parent, self.is_restricted) = (Some(parent), true)
            }
            Change::SetBlock(slot, is_blocked) => self.blocks[usize::from(slot)] = is_blocked,
        }
        match self.status {
            status @ ObjectStatus::Deleted => Self { status, ..Self::default() },
            _ => self,
        }
    }

    /// Returns whether a slot has a higher role or a later end than in `other`.
    pub(crate) fn exceeds_entries(&self, other: &Self) -> bool {
        (0..SLOT_COUNT).any(|slot| {
            self.get_role(slot) > other.get_role(slot)
                || self.get_end_time(slot) > other.get_end_time(slot)
        })
    }

    /// Returns whether `change` may give access that this state does not give.
    pub(crate) fn is_widened_by(&self, change: Change) -> bool {
        match change {
            Change::SetStatus(ObjectStatus::Active) => {
                matches!(self.status, ObjectStatus::Trashed | ObjectStatus::Suspended)
            }
            Change::SetBlock(slot, is_blocked) => !is_blocked && self.is_blocked(slot),
            _ if change.is_move() => self.apply_change(change).get_link() != self.get_link(),
            _ => self.apply_change(change).exceeds_entries(self),
        }
    }

    /// Returns whether `change` replaces an entry by one with a lower role or an earlier end.
    pub(crate) fn is_lowered_by(&self, change: Change) -> bool {
        matches!(change, Change::Grant(..) | Change::GrantUntil(..))
            && self.exceeds_entries(&self.apply_change(change))
    }

    /// Returns whether `later` may lack some access that this state gives.
    pub(crate) fn is_narrowed_in(&self, later: &Self) -> bool {
        (self.status != later.status && later.status != ObjectStatus::Active)
            || self.get_link() != later.get_link()
            || (0..ACCOUNT_COUNT).any(|slot| later.is_blocked(slot) && !self.is_blocked(slot))
            || self.exceeds_entries(later)
    }
}
