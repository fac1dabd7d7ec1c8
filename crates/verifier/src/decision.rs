//! The result of a check.

use freshledger_protocol::limits::{
    ANCESTORS_MAX, CLOSURE_GROUPS_MAX, DESCENT_GROUPS_MAX, OLD_ANCESTORS_MAX,
};
use freshledger_protocol::{Identifier, Nonce, Principal, Role, ShardId, UnixTime, Version};
use serde::Serialize;

/// Whether a principal may access a document.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Decision {
    /// The principal's highest role from a direct, `anyone` or group grant, on the document or an
    /// ancestor. A check with a [sufficient role](crate::Goals) may have missed a higher one.
    Allowed(Role),
    /// The principal has no access, for some [`DenialReason`].
    Denied,
    /// The document or an ancestor is in the trash.
    Trashed,
    /// The document or an ancestor is deleted.
    Deleted,
}

impl Decision {
    /// Returns `allowed`, `denied`, `trashed` or `deleted`.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Allowed(_) => "allowed",
            Self::Denied => "denied",
            Self::Trashed => "trashed",
            Self::Deleted => "deleted",
        }
    }

    /// Returns the role, if access is allowed.
    pub fn role(self) -> Option<Role> {
        if let Self::Allowed(role) = self { Some(role) } else { None }
    }

    /// Returns the decision for an action that needs at least `required_role`.
    #[must_use]
    pub fn require_role(self, required_role: Role) -> Self {
        match self {
            Self::Allowed(role) if role < required_role => Self::Denied,
            decision => decision,
        }
    }
}

/// A decision, and the state of the document that it rests on.
#[derive(Debug, Clone, PartialEq, Eq)]
#[non_exhaustive]
pub struct CheckResult {
    /// The decision.
    pub decision: Decision,
    /// The grant that allows. For a trashed document, the one that would, except in a saved check or
    /// a restore.
    pub grant: Option<Box<DecidingGrant>>,
    /// The reason of a denial.
    pub reason: Option<DenialReason>,
    /// The ancestor from which the document inherits its trash, deletion or block.
    pub ancestor: Option<Identifier>,
    /// The document's shard.
    pub shard: ShardId,
    /// The size of that shard's head.
    pub size: u64,
    /// The document's version at that head. For an allow, this version is active. It has the parent
    /// of an inherited grant, or else has the grant while any membership held.
    /// The account was active during the call, perhaps before it. For a denial by the document's own
    /// block, this version has that block.
    ///
    /// A restore's allow has `None` if it has not proven that of the membership. The document then has
    /// a version, so a write with this one as its `if_version` is rejected.
    pub version: Version,
    /// The nonce of the check's first read of the document.
    pub nonce: Nonce,
    /// The latest clock that a signer has stated. Every check that meets an expiry has one.
    pub signers_time: Option<UnixTime>,
}

impl CheckResult {
    /// For a trashed document, returns the role that the principal would have outside the trash.
    pub fn get_role_if_untrashed(&self) -> Option<Role> {
        Some(self.grant.as_ref().filter(|_| self.decision == Decision::Trashed)?.role)
    }
}

/// A grant that gives a principal its highest role.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct DecidingGrant {
    /// The grantee: the principal itself, `anyone` or a group.
    pub principal: Principal,
    /// The granted role.
    pub role: Role,
    /// The ancestor that holds the grant, unless the document itself does.
    pub inherited_from: Option<Identifier>,
    /// The ancestors between the document and `inherited_from`, nearest first.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub via_folders: Vec<Identifier>,
    /// The subgroups that lead from the grantee down to the checked principal.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub via_groups: Vec<Principal>,
    /// The earliest expiry of the grant and of its memberships. Another grant may last longer.
    pub expires_at: Option<UnixTime>,
}

/// Why a check denies.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[non_exhaustive]
pub enum DenialReason {
    /// No other reason applies. The account may be deleted, suspended or blocked as well.
    #[error("no grant applies")]
    NoGrant,
    /// The action needs a higher role. Only an explanation, or a check with a sufficient role, has it.
    #[error("the role is too low")]
    RoleTooLow,
    /// A membership, or a grant to the principal or to `anyone`, has expired.
    #[error("a grant or membership has expired")]
    Expired,
    /// The principal's account is deleted.
    #[error("the account is deleted")]
    AccountDeleted,
    /// The principal's account is suspended.
    #[error("the account is suspended")]
    AccountSuspended,
    /// Concurrent moves have made a document in the chain its own ancestor.
    #[error("the document's parents form a cycle")]
    ParentCycle,
    /// The document has too many ancestors.
    #[error(
        "the document has more than {ANCESTORS_MAX} ancestors, or {OLD_ANCESTORS_MAX} without a write since `cluster upgrade`"
    )]
    ChainTooLong,
    /// The principal's account is blocked on the document or on an ancestor.
    #[error("the account is blocked")]
    Blocked,
    /// An ancestor is deleted, but an unconfirmed recovery may have lost a move out of it.
    #[error("an ancestor is deleted, but a recovery may have lost a move out of it")]
    UnconfirmedDeletion,
}

/// The error of a check that is neither allowed nor denied within the limits of a search.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error(
    "the granted groups exceed the limit of {DESCENT_GROUPS_MAX} subgroups, and the account's own groups \
     exceed {CLOSURE_GROUPS_MAX} or are not indexed until `cluster upgrade` has run"
)]
pub struct TooManyGroups;
