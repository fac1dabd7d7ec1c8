//! The changes that a write holds, and the value that each gives a key of its object.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::{HINTED_ANCESTORS_MAX, HINTED_GROUPS_MAX};
use crate::record::Access;
use crate::{Identifier, ObjectKey, ObjectStatus, Principal, Role, UnixTime};

/// One change to a document.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum DocumentChange {
    /// Sets the principal's role, replacing any earlier role and expiry.
    Grant(Principal, Role),
    /// Removes the principal's grant.
    Revoke(Principal),
    /// Moves the document to the trash and keeps its ACL.
    Trash,
    /// Restores the document from the trash.
    Untrash,
    /// Deletes the document forever and drops its ACL. Must be the last change.
    Delete,
    /// Like [`Self::Grant`], but the grant gives no access from this time on.
    GrantUntil(Principal, Role, UnixTime),
    /// Makes the document inherit the roles and the status of another, replacing any earlier parent.
    SetParent(Box<NewParent>),
    /// Removes the document's parent.
    ClearParent,
    /// Like [`Self::SetParent`], but the document inherits no roles: only the status and the blocks.
    SetRestrictedParent(Box<NewParent>),
    /// Denies a user or service the document and its descendants, whatever their grants.
    Block(Principal),
    /// Ends the block of a user or service on this document.
    Unblock(Principal),
    /// Like [`Self::ClearParent`], but the document is restricted. It needs format version 6.
    ClearRestrictedParent,
}

/// The argument of [`DocumentChange::SetParent`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NewParent {
    /// The parent's id.
    pub document: Identifier,
    /// The parent's ancestors as the writer saw them, nearest first, and then the groups with a grant
    /// on the parent or on those. Nodes pass them to checks as hints, and they decide nothing.
    pub ancestor_hints: Vec<ObjectKey>,
}

impl NewParent {
    /// Returns the `ancestor_hints` for `chain`, which lists the parent and its ancestors.
    /// `list_groups` returns the groups with a grant on one of them. If there are too many, a check
    /// needs a further step in any case, so the hints name none.
    pub fn build_hints<'a, Groups: IntoIterator<Item = ObjectKey>>(
        chain: impl Iterator<Item = &'a Identifier>,
        list_groups: impl FnMut(&'a Identifier) -> Groups,
    ) -> Vec<ObjectKey> {
        let chain = Vec::from_iter(chain.take(HINTED_ANCESTORS_MAX));
        let mut hints = Vec::from_iter(chain.iter().skip(1).map(|id| ObjectKey::for_document(id)));
        let groups = BTreeSet::from_iter(chain.into_iter().flat_map(list_groups));
        if groups.len() <= HINTED_GROUPS_MAX {
            hints.extend(groups);
        }
        hints
    }
}

/// One change to a group. Members are users, services and other groups.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum GroupChange {
    /// Adds a member, or removes its expiry.
    Add(Principal),
    /// Removes a member.
    Remove(Principal),
    /// Like [`Self::Add`], but the membership gives no access from this time on.
    AddUntil(Principal, UnixTime),
}

/// A key of an object, with the value that one change gives it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Assignment<'a> {
    /// A principal's grant or membership, or its absence.
    Entry(&'a Principal, Option<Access>),
    /// The object's status.
    Status(ObjectStatus),
    /// A document's parent or its absence, and whether the document is restricted.
    Parent(Option<&'a NewParent>, bool),
    /// An account, and whether it is blocked on the document.
    Block(&'a Principal, bool),
}

impl<'a> Assignment<'a> {
    fn for_entry(
        principal: &'a Principal,
        role: Option<Role>,
        expires_at: Option<UnixTime>,
    ) -> Self {
        Self::Entry(principal, Some(Access { role, expires_at }))
    }
}

impl DocumentChange {
    /// Returns [`Self::Grant`] or [`Self::GrantUntil`].
    pub fn for_grant(grantee: Principal, role: Role, expires_at: Option<UnixTime>) -> Self {
        match expires_at {
            Some(time) => Self::GrantUntil(grantee, role, time),
            None => Self::Grant(grantee, role),
        }
    }

    /// Returns [`Self::SetParent`] without hints, or [`Self::ClearParent`].
    pub fn for_parent(parent: Option<Identifier>) -> Self {
        Self::for_move(parent, false)
    }

    /// Like [`Self::for_parent`], with [`Self::SetRestrictedParent`] or [`Self::ClearRestrictedParent`]
    /// if `is_restricted`.
    pub fn for_move(parent: Option<Identifier>, is_restricted: bool) -> Self {
        let mut change = parent.map_or(Self::ClearParent, |document| {
            Self::SetParent(Box::new(NewParent { document, ancestor_hints: Vec::new() }))
        });
        change.set_restriction(is_restricted);
        change
    }

    /// Selects the variant with `is_restricted`, if this change sets or clears the parent.
    pub fn set_restriction(&mut self, is_restricted: bool) {
        *self = match (std::mem::replace(self, Self::ClearParent), is_restricted) {
            (Self::SetParent(parent), true) => Self::SetRestrictedParent(parent),
            (Self::SetRestrictedParent(parent), false) => Self::SetParent(parent),
            (Self::ClearParent, true) => Self::ClearRestrictedParent,
            (Self::ClearRestrictedParent, false) => Self::ClearParent,
            (change, _) => change,
        };
    }

    /// Returns the key that this writes, and its value.
    pub fn to_assignment(&self) -> Assignment<'_> {
        match self {
            Self::Grant(grantee, role) => Assignment::for_entry(grantee, Some(*role), None),
            Self::GrantUntil(grantee, role, time) => {
                Assignment::for_entry(grantee, Some(*role), Some(*time))
            }
            Self::Revoke(grantee) => Assignment::Entry(grantee, None),
            Self::Trash => Assignment::Status(ObjectStatus::Trashed),
            Self::Untrash => Assignment::Status(ObjectStatus::Active),
            Self::Delete => Assignment::Status(ObjectStatus::Deleted),
            Self::SetParent(parent) => Assignment::Parent(Some(parent), false),
            Self::ClearParent => Assignment::Parent(None, false),
            Self::SetRestrictedParent(parent) => Assignment::Parent(Some(parent), true),
            Self::ClearRestrictedParent => Assignment::Parent(None, true),
            Self::Block(account) => Assignment::Block(account, true),
            Self::Unblock(account) => Assignment::Block(account, false),
        }
    }
}

impl GroupChange {
    /// Returns [`Self::Add`] or [`Self::AddUntil`].
    pub fn for_member(member: Principal, expires_at: Option<UnixTime>) -> Self {
        match expires_at {
            Some(time) => Self::AddUntil(member, time),
            None => Self::Add(member),
        }
    }

    /// Returns the key that this writes, and its value.
    pub fn to_assignment(&self) -> Assignment<'_> {
        match self {
            Self::Add(member) => Assignment::for_entry(member, None, None),
            Self::AddUntil(member, time) => Assignment::for_entry(member, None, Some(*time)),
            Self::Remove(member) => Assignment::Entry(member, None),
        }
    }
}
