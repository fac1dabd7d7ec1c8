//! Writes: atomic changes to one object.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::account_filter::FilterChange;
use crate::limits::WRITE_CHANGES_MAX;
use crate::{
    CredentialId, CredentialRole, EntryPosition, Identifier, InputError, LinkHash, ObjectKey,
    Principal, Read, RequestId, Role, ShardId, Version,
};

/// A write as a client sends it. A retry repeats it byte for byte.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Write {
    /// Identifies the write and its retries. It is random, except for any
    /// [expiry](RequestId::with_expiry) or [send time](RequestId::with_send_time).
    pub request_id: RequestId,
    /// A size of the shard's log that the writer has seen. The write applies only while
    /// `base_size <= size < base_size + window`.
    pub base_size: u64,
    /// If set, the write applies only if the object has exactly this version.
    pub if_version: Option<Version>,
    /// The object and its changes.
    pub body: WriteBody,
}

/// The object of a write and the changes to it, applied in order and atomically.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum WriteBody {
    /// Changes a document.
    Document {
        /// The document's id.
        document: Identifier,
        /// One or more changes.
        changes: Vec<DocumentChange>,
    },
    /// Changes a group.
    Group {
        /// The group's id, without the `group:` prefix.
        group: Identifier,
        /// One or more changes.
        changes: Vec<GroupChange>,
    },
    /// Deletes a user's or service's account forever.
    DeleteAccount(Principal),
    /// Revokes a credential on one shard. An admin sends this to every shard.
    RevokeCredential {
        /// The shard that records the revocation.
        shard: ShardId,
        /// The credential to revoke.
        credential: CredentialId,
    },
}

/// One change to a document.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum DocumentChange {
    /// Sets the principal's role, replacing any earlier one.
    Grant(Principal, Role),
    /// Removes the principal's grant.
    Revoke(Principal),
    /// Moves the document to the trash and keeps its ACL.
    Trash,
    /// Restores the document from the trash.
    Untrash,
    /// Deletes the document forever and drops its ACL. Must be the last change.
    Delete,
}

/// One change to a group. Members are users and services.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum GroupChange {
    /// Adds a member.
    Add(Principal),
    /// Removes a member.
    Remove(Principal),
}

/// A grant that must exist when a write is applied, because the write may only change its role.
#[derive(Debug, Clone)]
pub struct WriteCondition {
    /// The grantee, which was given by its hash or by a short token.
    pub link: LinkHash,
    /// The read that finds the grant.
    pub read: Read,
    /// The write's error if the read finds none.
    pub error_if_absent: InputError,
}

impl WriteBody {
    /// Returns the group that this changes, or the account that it deletes.
    pub fn to_principal(&self) -> Option<Principal> {
        match self {
            Self::Group { group, .. } => Some(Principal::Group(group.clone())),
            Self::DeleteAccount(account) => Some(account.clone()),
            _ => None,
        }
    }

    /// Lists the grants that this write requires. They follow from its changes, so no copy or part
    /// of the write can lack them.
    pub fn list_conditions(&self) -> impl Iterator<Item = WriteCondition> {
        let changes = match self {
            Self::Document { changes, .. } => &changes[..],
            _ => &[],
        };
        changes.iter().filter_map(|change| {
            let DocumentChange::Grant(grantee @ Principal::Link(link), _) = change else {
                return None;
            };
            let error_if_absent = link.validate_new_grant().err()?;
            let position = EntryPosition::for_principal(grantee);
            let read = Read::Entry { object: self.compute_object_key(), position };
            Some(WriteCondition { link: *link, read, error_if_absent })
        })
    }

    /// Returns the key of the written object.
    pub fn compute_object_key(&self) -> ObjectKey {
        match self {
            Self::Document { document, .. } => ObjectKey::for_document(document),
            Self::Group { group, .. } => ObjectKey::for_group(group),
            Self::DeleteAccount(account) => ObjectKey::for_account(account),
            Self::RevokeCredential { credential, .. } => ObjectKey::for_credential(*credential),
        }
    }

    /// Returns the shard that applies this write in a cluster of `shard_count` shards.
    pub fn compute_shard(&self, shard_count: u8) -> ShardId {
        match self {
            Self::RevokeCredential { shard, .. } => *shard,
            _ => self.compute_object_key().compute_shard(shard_count),
        }
    }

    /// Returns whether no state of the object lets this write widen access.
    pub fn is_only_narrowing(&self) -> bool {
        match self {
            Self::Document { changes, .. } => changes.iter().all(|change| {
                !matches!(change, DocumentChange::Grant(..) | DocumentChange::Untrash)
            }),
            Self::Group { changes, .. } => {
                changes.iter().all(|change| matches!(change, GroupChange::Remove(_)))
            }
            Self::DeleteAccount(_) | Self::RevokeCredential { .. } => true,
        }
    }

    /// Returns the lowest credential role that may send this write.
    pub fn required_role(&self) -> CredentialRole {
        let is_raise = |change| matches!(change, FilterChange::Raise(_));
        match self {
            Self::RevokeCredential { .. } => CredentialRole::Admin,
            _ if FilterChange::list_changes(self).any(is_raise) => CredentialRole::Admin,
            _ => CredentialRole::Writer,
        }
    }

    /// Checks the rules that do not depend on the ledger's state.
    pub fn validate(&self) -> Result<(), InputError> {
        match self {
            Self::Document { changes, .. } => {
                validate_change_count(changes.len())?;
                if changes[..changes.len() - 1].contains(&DocumentChange::Delete) {
                    return Err(InputError::new("changes", "delete must be the last change"));
                }
                Ok(())
            }
            Self::Group { changes, .. } => {
                validate_change_count(changes.len())?;
                changes.iter().try_for_each(
                    |(GroupChange::Add(member) | GroupChange::Remove(member))| {
                        validate_account(member, "a group member must be user:ID or service:ID")
                    },
                )
            }
            Self::DeleteAccount(account) => {
                validate_account(account, "an account must be user:ID or service:ID")
            }
            Self::RevokeCredential { .. } => Ok(()),
        }
    }
}

fn validate_change_count(change_count: usize) -> Result<(), InputError> {
    if change_count == 0 {
        return Err(InputError::new("changes", "a write needs at least 1 change"));
    }
    InputError::check_limit("changes", change_count, "changes", WRITE_CHANGES_MAX)
}

fn validate_account(principal: &Principal, reason: &str) -> Result<(), InputError> {
    if principal.is_account() { Ok(()) } else { Err(InputError::new("principal", reason)) }
}
