//! Computes a check's decision from proven records.
//!
//! The first step reads the document and the account. A check ends once all of this is true:
//!
//! 1. It has read the principal's membership of every group that could raise the role.
//! 2. The decision is that of the newest read of each record.
//! 3. For an allow, a grant of this role, the document's active status, the active account and any
//!    membership that the role needs held at one instant, as [`crate::interval`] proves. The
//!    membership also held during the reported version of the document. That version is the newest,
//!    or the one that it replaced in this step.
//!
//! A further step reads the account, the unread groups, and the records whose intervals are too
//! short for rule 3. The second step of a group check differs:
//!
//! - A client that had answers from the groups' shards before the first step expects any membership
//!   to be older than those. It reads the account again only for a grant that may be too new.
//! - Any other client, such as a restoring one, learns the groups' heads during the first step at
//!   the earliest. It repeats the reads of the document and the account in advance.
//!
//! The account is read from its own shard, or as a mark in the filter of another one. If the
//! filter is incomplete or marks it, an allow needs the first kind of read, which may add a step.
//!
//! A restore instead adds the group reads to the first step, under that step's certificates. The same
//! three rules then decide whether a further step is needed, except that it takes none for the
//! version: see [`Check::for_restore`].
//!
//! Rule 2 cannot starve on a document that is written all the time. A new state of the document
//! causes reads of the other records only, and the state stays the newest proven one meanwhile.
//! After the second step, the document is read again only for a membership that may have started
//! after its last read, and so at most once for each membership. A check therefore takes at most two
//! steps without groups, and four with them. Only a membership that is first proven after the second
//! step adds more, at most two, and one that ends meanwhile may pass the role to another group.

use freshledger_protocol::account_filter::Fingerprint;
use freshledger_protocol::{
    EntryPosition, Identifier, Nonce, ObjectKey, Principal, Read, Role, ShardId, Version,
};

use crate::access_records::AccessRecords;
use crate::{BrokenVariant, ProvenRead};

/// Whether a principal may access a document.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Decision {
    /// The principal's highest role from a direct, `anyone` or group grant.
    Allowed(Role),
    /// The principal has no grant, or its account is deleted.
    Denied,
    /// The document is in the trash.
    Trashed,
    /// The document is deleted.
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
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[non_exhaustive]
pub struct CheckResult {
    /// The decision.
    pub decision: Decision,
    /// The document's shard.
    pub shard: ShardId,
    /// The size of that shard's head.
    pub size: u64,
    /// The document's version at that head. For an allow, this version is active and has the grant,
    /// and any membership held during it. The account was active during the call, perhaps before it.
    ///
    /// A restore's allow has `None` if it has not proven that of the membership. The document then has
    /// a version, so a write with this one as its `if_version` is rejected.
    pub version: Version,
    /// The nonce of the check's first read of the document.
    pub nonce: Nonce,
}

impl CheckResult {
    pub(crate) fn new(decision: Decision, document: &ProvenRead, nonce: Nonce) -> Self {
        let (shard, size, version) = (document.shard(), document.size(), document.version());
        Self { decision, shard, size, version, nonce }
    }
}

/// One check in progress. Perform [`Self::reads`] and pass the results to [`Self::handle_reads`]
/// until that returns the result.
#[derive(Debug, Clone)]
pub struct Check {
    principal: Principal,
    position: EntryPosition,
    is_version_required: bool,
    reads: Vec<Read>,
    /// The nonce of the first read of the document.
    first_nonce: Option<Nonce>,
    /// The newest read of each record in the earlier steps.
    earlier_records: Vec<ProvenRead>,
}

impl Check {
    /// Starts a check of `principal`'s access to `document`.
    pub fn new(document: &Identifier, principal: Principal) -> Self {
        let position = EntryPosition::for_principal(&principal);
        let access = Read::Access { object: ObjectKey::for_document(document), position };
        let reads = if principal.is_account() {
            vec![access, Read::Header { object: ObjectKey::for_account(&principal) }]
        } else {
            vec![access]
        };
        let (first_nonce, earlier_records) = (None, Vec::new());
        Self { principal, position, is_version_required: true, reads, first_nonce, earlier_records }
    }

    /// Starts a check that repeats no read for [`CheckResult::version`], and omits it instead.
    pub fn for_restore(document: &Identifier, principal: Principal) -> Self {
        Self { is_version_required: false, ..Self::new(document, principal) }
    }

    /// Makes the first step read the account's mark at the document's head. With `is_header_read`, it
    /// still reads the account's own shard too, so that an incomplete filter costs no step.
    ///
    /// Returns `false`, and changes nothing, unless the first step of an account's check is next.
    pub fn use_account_filter(&mut self, is_header_read: bool) -> bool {
        let ([Read::Access { object, .. }, Read::Header { object: account }], None) =
            (&self.reads[..], self.first_nonce)
        else {
            return false;
        };
        let read = Read::Mark { object: *object, fingerprint: Fingerprint::for_account(account) };
        self.reads.truncate(1 + usize::from(is_header_read));
        self.reads.push(read);
        true
    }

    /// Makes the first step read the account's mark on the shard that `select_shard` returns, instead
    /// of its header. Returns the account, unless [`Self::use_account_filter`] would return `false`.
    pub fn use_filter_of_shard(
        &mut self,
        select_shard: impl FnOnce(Fingerprint) -> ShardId,
    ) -> Option<ObjectKey> {
        let ([_, read @ Read::Header { .. }], None) = (&mut self.reads[..], self.first_nonce)
        else {
            return None;
        };
        let account = *read.object();
        let fingerprint = Fingerprint::for_account(&account);
        *read = Read::Mark {
            object: ObjectKey::for_first_account(select_shard(fingerprint)),
            fingerprint,
        };
        Some(account)
    }

    /// Returns the reads of the next step. They may run in parallel under different nonces, all
    /// created after the previous step's results were delivered by the same tracker.
    pub fn reads(&self) -> &[Read] {
        &self.reads
    }

    /// Lists the reads of memberships and of the account that are missing from `results`, which answer [`Self::reads`].
    pub fn list_dependent_reads(&self, results: &[ProvenRead]) -> Vec<Read> {
        let records = AccessRecords::new(&self.principal, &self.earlier_records, results);
        if records.decide_by_status().is_some() {
            return Vec::new();
        }
        let position = self.position;
        let mut reads = Vec::from_iter(
            records.list_unread_groups().map(|object| Read::Entry { object, position }),
        );
        if records.account.is_some_and(ProvenRead::is_inconclusive_mark)
            && (!reads.is_empty() || records.list_grants(records.document).next().is_some())
        {
            reads.push(self.build_account_read());
        }
        reads
    }

    fn build_account_read(&self) -> Read {
        Read::Header { object: ObjectKey::for_account(&self.principal) }
    }

    /// Appends one of [`Self::list_dependent_reads`] to the current step. Its nonce, too, must have been
    /// created after the previous step, or after the check began.
    ///
    /// # Panics
    /// If `read` is not for a membership or the account of the check's principal.
    pub fn add_dependent_read(&mut self, read: Read) {
        let is_valid = matches!(read, Read::Entry { position, .. } if position == self.position)
            || read == self.build_account_read();
        assert!(is_valid, "{read:?} is not a read of the check's principal");
        self.reads.push(read);
    }

    /// Takes one step's results. Returns `None` if another step is needed.
    ///
    /// # Panics
    /// If `results` do not answer [`Self::reads`] in order.
    pub fn handle_reads(&mut self, results: &[ProvenRead]) -> Option<CheckResult> {
        assert!(results.iter().map(ProvenRead::read).eq(&self.reads), "results must match reads");
        let mut records = AccessRecords::new(&self.principal, &self.earlier_records, results);
        records.is_version_required = self.is_version_required;
        let nonce = *self.first_nonce.get_or_insert(records.document.nonce());
        if let Some(decision) = records.decide_by_status() {
            return Some(CheckResult::new(decision, records.document, nonce));
        }
        if BrokenVariant::UnvalidatedAccount.is_enabled() {
            records.account = None;
        }
        let is_account_unknown =
            records.account.take_if(|read| read.is_inconclusive_mark()).is_some();
        let unread_groups: Vec<ObjectKey> = records.list_unread_groups().collect();
        if unread_groups.is_empty()
            && let (decision, Some(document)) = records.decide_by_grants()
            && !(is_account_unknown && decision.role().is_some())
        {
            let mut result = CheckResult::new(decision, document, nonce);
            if decision.role().is_some_and(|role| !records.proves_version(document, role)) {
                result.version = None;
            }
            return Some(result);
        }
        self.reads.clear();
        let account = records.account.map(ProvenRead::read);
        if !self.earlier_records.is_empty() || unread_groups.is_empty() {
            append_repeated_reads(&records, &mut self.reads);
            append_distinct(account, &mut self.reads);
        } else if unread_groups.iter().all(|group| records.has_recent_head(group)) {
            append_repeated_reads(&records, &mut self.reads);
            append_distinct(records.list_early_reads_for_groups(), &mut self.reads);
        } else {
            self.reads.extend([records.document.read()].into_iter().chain(account));
        }
        if is_account_unknown {
            self.reads.push(self.build_account_read());
        }
        let position = self.position;
        self.reads.extend(unread_groups.into_iter().map(|object| Read::Entry { object, position }));
        self.earlier_records = records.clone_reads();
        None
    }
}

/// Appends to `reads` those that must be repeated to validate the grants of the highest role.
fn append_repeated_reads(records: &AccessRecords<'_>, reads: &mut Vec<Read>) {
    let document = records.document;
    let highest_role = records.list_grants(document).map(|grant| grant.role).max();
    for grant in records.list_grants(document).filter(|grant| Some(grant.role) == highest_role) {
        append_distinct(records.list_early_reads(grant), reads);
    }
}

fn append_distinct<'a>(candidates: impl IntoIterator<Item = &'a Read>, reads: &mut Vec<Read>) {
    for read in candidates {
        if !reads.contains(read) {
            reads.push(*read);
        }
    }
}
