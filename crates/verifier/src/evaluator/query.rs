//! What a check asks.

use freshledger_protocol::call::CheckItem;
use freshledger_protocol::{EntryPosition, ObjectKey, ObjectKind, Principal, Read, Role};

use crate::ReadResult;

/// What a check proves besides its decision. Each costs a step at times.
#[derive(Debug, Clone, Copy)]
pub struct Goals {
    /// [`CheckResult::version`](crate::CheckResult::version), for an allow through a group.
    pub is_version_required: bool,
    /// [`CheckResult::grant`](crate::CheckResult::grant), for a trashed document.
    pub is_trashed_role_required: bool,
    /// If set, only grants of at least this role count, and the first path to any of them allows. The
    /// result's role then need not be the highest.
    pub sufficient_role: Option<Role>,
}

impl Goals {
    /// Every field of the result.
    pub const ALL: Self =
        Self { is_version_required: true, is_trashed_role_required: true, sufficient_role: None };
    /// What a saved check proves.
    pub const SAVED: Self = Self { is_trashed_role_required: false, ..Self::ALL };
    /// Only the decision with its role.
    pub const RESTORE: Self = Self { is_version_required: false, ..Self::SAVED };

    /// Only whether the principal has at least `role`.
    pub fn for_decision(role: Role) -> Self {
        Self { sufficient_role: Some(role), ..Self::RESTORE }
    }
}

/// A principal, and the object to which it asks for access.
#[derive(Debug, Clone)]
pub struct Query {
    pub(crate) principal: Principal,
    pub(crate) goals: Goals,
    position: EntryPosition,
    subject_read: Read,
    account: Option<ObjectKey>,
    /// The account or the group whose memberships count.
    member: Option<ObjectKey>,
    /// Whether an active status must have held at one instant, also for a denial.
    pub(super) is_status_required: bool,
}

impl Query {
    /// Asks for the role of `principal` on `document`.
    pub fn for_document(document: ObjectKey, principal: Principal, goals: Goals) -> Self {
        let position = EntryPosition::for_principal(&principal);
        let account =
            principal.is_account().then(|| ObjectKey::for_principal_digest(&position.digest));
        let subject_read = match (document.kind, goals.sufficient_role) {
            (ObjectKind::Document, None) => Read::Access { object: document, position },
            _ => Read::Entry { object: document, position },
        };
        let member = match &principal {
            Principal::Group(group) => Some(ObjectKey::for_group(group)),
            _ => account,
        };
        Self {
            principal,
            goals,
            position,
            subject_read,
            account,
            member,
            is_status_required: false,
        }
    }

    /// Asks whether `document` is active, or trashed or deleted, possibly through an ancestor.
    pub fn for_status(document: ObjectKey) -> Self {
        let query = Self::for_document(document, Principal::Anyone, Goals::SAVED);
        Self { is_status_required: true, ..query }
    }

    /// Asks whether `principal` is a member of `group`. A member is allowed, with the lowest role.
    pub fn for_group(group: ObjectKey, principal: Principal) -> Self {
        Self::for_document(group, principal, Goals::for_decision(Role::Viewer))
    }

    /// Returns this query with other `goals`.
    #[must_use]
    pub fn with_goals(&self, goals: Goals) -> Self {
        let query = Self::for_document(*self.subject_read.object(), self.principal.clone(), goals);
        Self { account: self.account, member: self.member, ..query }
    }

    /// Returns this query for a principal whose account has neither a status nor a block.
    #[must_use]
    pub fn without_account(self) -> Self {
        Self { account: None, ..self }
    }

    /// Makes only the memberships of an account count, as in a saved check below version 5.
    pub(crate) fn ignore_supergroups(&mut self) {
        self.member = self.account;
    }

    /// Asks whether the same principal has at least `role` on `document`, whose [`Read::Access`] the
    /// caller already has.
    #[must_use]
    pub fn with_read_document(&self, document: ObjectKey, role: Role) -> Self {
        let (subject_read, goals) = (self.build_access_read(document), Goals::for_decision(role));
        Self { subject_read, goals, ..self.clone() }
    }

    /// Returns the query as a gateway receives it.
    pub fn to_item(&self) -> CheckItem {
        let Goals { is_version_required, is_trashed_role_required, sufficient_role } = self.goals;
        let (object, principal) = (*self.subject_read.object(), self.principal.clone());
        CheckItem {
            object,
            principal,
            is_version_required,
            is_trashed_role_required,
            sufficient_role,
        }
    }

    /// Returns who asks for access.
    pub fn get_principal(&self) -> &Principal {
        &self.principal
    }

    /// Returns what the check proves.
    pub fn get_goals(&self) -> Goals {
        self.goals
    }

    /// Returns whether `role` makes every further grant needless.
    pub fn is_sufficient(&self, role: Option<Role>) -> bool {
        role >= Some(self.goals.sufficient_role.unwrap_or(Role::Owner))
    }

    pub(super) fn is_for_document(&self) -> bool {
        self.subject_read.object().kind == ObjectKind::Document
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

    /// Returns the key of the principal, if it can be a member of a group.
    pub fn get_member(&self) -> Option<ObjectKey> {
        self.member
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

    /// Returns the read of the account's block on `document`, if that has ever had a block.
    pub(super) fn build_block_read<Proof>(&self, document: &ReadResult<Proof>) -> Option<Read> {
        let (object, has_blocks) =
            (*document.read().object(), document.get_extension()?.has_blocks);
        let position = EntryPosition { digest: self.position.digest, ..EntryPosition::FIRST_BLOCK };
        (has_blocks && self.account.is_some()).then_some(Read::Block { object, position })
    }

    /// Returns the read of the principal's own membership or grant in `object`.
    pub fn build_membership_read(&self, object: ObjectKey) -> Read {
        Read::Entry { object, position: self.position }
    }
}

impl From<CheckItem> for Query {
    fn from(item: CheckItem) -> Self {
        let CheckItem {
            object,
            principal,
            is_version_required,
            is_trashed_role_required,
            sufficient_role,
        } = item;
        let goals = Goals { is_version_required, is_trashed_role_required, sufficient_role };
        match object.kind {
            ObjectKind::Group => Self::for_group(object, principal),
            _ => Self::for_document(object, principal, goals),
        }
    }
}
