//! Computes a check's decision from proven records.
//!
//! The first step reads the document and the account. If a group could raise the role, each later
//! step reads the document again, and the principal's membership of those groups.
//!
//! An allow through a group needs an instant during the check at which the document's state and the
//! membership both held. A membership holds without interruption from the time that its
//! `added_index` is certified until at least the time that the nonce which proves it is sent. So
//! either of these suffices, where `previous` is the document's read in the step before:
//!
//! - The client knew a head above `added_index` before it sent the nonce of `previous`. Then the
//!   membership held throughout that read, however often the document or the group is written.
//! - It knew such a head before it sent this step's nonces, and the document still has the version
//!   of `previous`. Then both held when the first of those nonces was sent.
//!
//! Each step makes the group's head known, so the first rule ends a check in at most four steps
//! unless the principal's own memberships, or the grants to its groups, keep changing meanwhile.

use freshledger_protocol::{
    Entry, EntryPosition, Identifier, Nonce, ObjectKey, ObjectStatus, Principal, Read, Role,
    ShardId, Version,
};

use crate::ProvenRead;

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
    /// The document's version at that head.
    pub version: Version,
    /// The nonce of the check's first read of the document.
    pub nonce: Nonce,
}

/// One check in progress. Perform [`Self::reads`] and pass the results to [`Self::handle_reads`]
/// until that returns the result.
#[derive(Debug, Clone)]
pub struct Check {
    principal: Principal,
    position: EntryPosition,
    /// The document's read, then the account's or the groups'.
    reads: Vec<Read>,
    /// The first step's nonce, and the document as the last step read it.
    previous: Option<(Nonce, ProvenRead)>,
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
        Self { principal, position, reads, previous: None }
    }

    /// Returns the reads of the next step. They may run in parallel under different nonces, all
    /// created after the previous step's results were delivered by the same tracker.
    pub fn reads(&self) -> &[Read] {
        &self.reads
    }

    /// Takes one step's results. Returns `None` if another step is needed.
    ///
    /// # Panics
    /// If `results` do not answer [`Self::reads`] in order.
    pub fn handle_reads(&mut self, results: &[ProvenRead]) -> Option<CheckResult> {
        assert!(results.iter().map(ProvenRead::read).eq(&self.reads), "results must match reads");
        let (document, others) = results.split_first().expect("every step reads the document");
        let nonce = self.previous.as_ref().map_or(document.nonce(), |(nonce, _)| *nonce);
        let build_result = |decision, read: &ProvenRead| {
            let (shard, size, version) = (read.shard(), read.size(), read.version());
            Some(CheckResult { decision, shard, size, version, nonce })
        };
        let is_account_deleted = self.previous.is_none()
            && others.first().is_some_and(|account| account.status() == ObjectStatus::Deleted);
        match document.status() {
            ObjectStatus::Deleted => return build_result(Decision::Deleted, document),
            ObjectStatus::Trashed => return build_result(Decision::Trashed, document),
            _ if is_account_deleted => return build_result(Decision::Denied, document),
            ObjectStatus::Active => {}
        }
        let position = self.position;
        let group_reads: Vec<Read> = self
            .list_raising_groups(document)
            .map(|(group, _)| Read::Entry { object: ObjectKey::for_group(group), position })
            .collect();
        // Only accounts can be members of a group.
        if group_reads.is_empty() || !self.principal.is_account() {
            return build_result(self.decide_without_groups(document), document);
        }
        if let Some((_, previous)) = &self.previous
            && let Some(decision) = self.decide_with_groups(previous, document, others)
        {
            return build_result(decision, previous);
        }
        self.reads.splice(1.., group_reads);
        self.previous = Some((nonce, document.clone()));
        None
    }

    fn decide_without_groups(&self, document: &ProvenRead) -> Decision {
        let is_applicable = |entry: &&Entry| {
            entry.principal == Principal::Anyone || entry.principal == self.principal
        };
        let roles = document.entries().iter().filter(is_applicable).filter_map(|entry| entry.role);
        roles.max().map_or(Decision::Denied, Decision::Allowed)
    }

    /// Lists the group grants of `document` that exceed the principal's role without groups.
    fn list_raising_groups<'a>(
        &self,
        document: &'a ProvenRead,
    ) -> impl Iterator<Item = (&'a Identifier, Role)> + use<'a> {
        let base_role = self.decide_without_groups(document).role();
        document.entries().iter().filter_map(move |entry| match &entry.principal {
            Principal::Group(group) if entry.role > base_role => Some((group, entry.role?)),
            _ => None,
        })
    }

    /// Decides on the state `previous`, given the `memberships` of its raising groups. Returns `None`
    /// if no membership that gives the highest role is proven to have held together with it.
    fn decide_with_groups(
        &self,
        previous: &ProvenRead,
        current: &ProvenRead,
        memberships: &[ProvenRead],
    ) -> Option<Decision> {
        let groups = self.list_raising_groups(previous).zip(memberships);
        let candidates = groups.filter_map(|((_, role), membership)| {
            let added_index = membership.entries().first()?.added_index?;
            let was_known_before =
                |read: &ProvenRead| added_index < read.get_known_size(membership.shard());
            let is_validated = was_known_before(previous)
                || (current.version() == previous.version()
                    && was_known_before(current)
                    && was_known_before(membership));
            Some((role, is_validated))
        });
        match candidates.max() {
            None => Some(self.decide_without_groups(previous)),
            Some((role, is_validated)) => is_validated.then_some(Decision::Allowed(role)),
        }
    }
}
