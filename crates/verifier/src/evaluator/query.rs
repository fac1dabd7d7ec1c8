//! What a check asks.

use freshledger_protocol::{EntryPosition, ObjectKey, Principal, Read};

/// What a check proves besides its decision. Each costs a step at times.
#[derive(Debug, Clone, Copy)]
pub struct Goals {
    /// [`CheckResult::version`](crate::CheckResult::version), for an allow through a group.
    pub is_version_required: bool,
    /// [`CheckResult::grant`](crate::CheckResult::grant), for a trashed document.
    pub is_trashed_role_required: bool,
}

impl Goals {
    /// Every field of the result.
    pub const ALL: Self = Self { is_version_required: true, is_trashed_role_required: true };
    /// What a saved check proves.
    pub const SAVED: Self = Self { is_trashed_role_required: false, ..Self::ALL };
    /// Only the decision with its role.
    pub const RESTORE: Self = Self { is_version_required: false, ..Self::SAVED };
}

/// A principal, and the object to which it asks for access.
#[derive(Debug, Clone)]
pub struct Query {
    pub(crate) principal: Principal,
    pub(crate) goals: Goals,
    position: EntryPosition,
    subject_read: Read,
    account: Option<ObjectKey>,
}

impl Query {
    /// Asks for the role of `principal` on `document`.
    pub fn for_document(document: ObjectKey, principal: Principal, goals: Goals) -> Self {
        let position = EntryPosition::for_principal(&principal);
        let account =
            principal.is_account().then(|| ObjectKey::for_principal_digest(&position.digest));
        let subject_read = Read::Access { object: document, position };
        Self { principal, goals, position, subject_read, account }
    }

    /// Asks whether `principal` is a member of `group`. A member is allowed, with the lowest role.
    pub fn for_group(group: ObjectKey, principal: Principal) -> Self {
        let query = Self::for_document(group, principal, Goals::RESTORE);
        Self { subject_read: query.build_membership_read(group), ..query }
    }

    /// Returns the read of the checked document or group.
    pub fn get_subject_read(&self) -> &Read {
        &self.subject_read
    }

    /// Returns the position of the principal's grants and memberships.
    pub fn get_position(&self) -> EntryPosition {
        self.position
    }

    /// Returns the key of the principal's account, if it is a user or a service.
    pub fn get_account(&self) -> Option<ObjectKey> {
        self.account
    }

    /// Returns the read of the account's status on its own shard.
    pub fn build_account_read(&self) -> Option<Read> {
        self.account.map(|object| Read::Header { object })
    }

    /// Lists the reads that depend on no record.
    pub fn list_first_reads(&self) -> Vec<Read> {
        [self.subject_read].into_iter().chain(self.build_account_read()).collect()
    }

    /// Returns the read of the principal's access to the document `object`.
    pub fn build_access_read(&self, object: ObjectKey) -> Read {
        Read::Access { object, position: self.position }
    }

    /// Returns the read of the principal's membership of the group `object`.
    pub fn build_membership_read(&self, object: ObjectKey) -> Read {
        Read::Entry { object, position: self.position }
    }
}
