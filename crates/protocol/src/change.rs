//! The changes that a write holds, and the value that each gives a key of its object.

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_proof::Hash;

use crate::{Identifier, ObjectStatus, Principal, Role, UnixTime};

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
}

/// The argument of [`DocumentChange::SetParent`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NewParent {
    /// The parent's id.
    pub document: Identifier,
    /// The digests of the parent's ancestors as the writer saw them, nearest first. Nodes pass them
    /// to restores as hints, and they decide nothing.
    pub ancestor_hints: Vec<Hash>,
}

/// One change to a group. Members are users and services.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum GroupChange {
    /// Adds a member, or removes its expiry.
    Add(Principal),
    /// Removes a member.
    Remove(Principal),
    /// Like [`Self::Add`], but the membership gives no access from this time on.
    AddUntil(Principal, UnixTime),
}

/// What a grant or a membership gives its principal.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Access {
    /// The granted role; `None` for a group's member.
    pub role: Option<Role>,
    /// The time from which it gives nothing.
    pub expires_at: Option<UnixTime>,
}

impl Access {
    /// Returns whether this gives more than `other` at any time. Each of two may exceed the other.
    pub fn exceeds(self, other: Self) -> bool {
        let get_end = |access: Self| access.expires_at.unwrap_or(UnixTime(u64::MAX));
        self.role > other.role || get_end(self) > get_end(other)
    }
}

/// A key of an object, with the value that one change gives it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Assignment<'a> {
    /// A principal's grant or membership, or its absence.
    Entry(&'a Principal, Option<Access>),
    /// The object's status.
    Status(ObjectStatus),
    /// A document's parent, or its absence.
    Parent(Option<&'a NewParent>),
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
        parent.map_or(Self::ClearParent, |document| {
            Self::SetParent(Box::new(NewParent { document, ancestor_hints: Vec::new() }))
        })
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
            Self::SetParent(parent) => Assignment::Parent(Some(parent)),
            Self::ClearParent => Assignment::Parent(None),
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
