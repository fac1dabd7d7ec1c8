//! The newest records that a check has proven, and the access that they give.

use std::collections::BTreeMap;

use freshledger_protocol::{Entry, ObjectKey, ObjectStatus, Principal, Read, Role};

use crate::interval::are_simultaneous;
use crate::{Decision, ProvenRead};

/// A grant that applies to the principal.
#[derive(Clone, Copy)]
pub(crate) struct Grant<'a> {
    pub(crate) role: Role,
    /// The principal's membership, if the grant is to a group.
    pub(crate) membership: Option<&'a ProvenRead>,
}

/// The newest read of each record. It borrows them, so a check of one step copies nothing.
pub(crate) struct AccessRecords<'a> {
    principal: &'a Principal,
    pub(crate) document: &'a ProvenRead,
    /// The read of the document that `document` replaced in the last step.
    pub(crate) replaced_document: Option<&'a ProvenRead>,
    /// `None` if the principal is not an account.
    pub(crate) account: Option<&'a ProvenRead>,
    /// For each group that was read, the proof of the principal's membership or of its absence.
    memberships: BTreeMap<&'a ObjectKey, &'a ProvenRead>,
}

impl<'a> AccessRecords<'a> {
    /// Combines the `earlier` steps' records, from [`Self::clone_reads`], with a step's `results`.
    pub(crate) fn new(
        principal: &'a Principal,
        earlier: &'a [ProvenRead],
        results: &'a [ProvenRead],
    ) -> Self {
        let (mut document, mut replaced_document, mut account) = (None, None, None);
        let mut memberships = BTreeMap::new();
        for record in earlier.iter().chain(results) {
            match record.read() {
                Read::Access { .. } => replaced_document = document.replace(record),
                Read::Header { .. } => account = Some(record),
                read => _ = memberships.insert(read.object(), record),
            }
        }
        let document = document.expect("the first step reads the document");
        Self { principal, document, replaced_document, account, memberships }
    }

    /// Copies the newest read of each record, for the next step.
    pub(crate) fn clone_reads(&self) -> Vec<ProvenRead> {
        let memberships = self.memberships.values().copied();
        [self.document].into_iter().chain(self.account).chain(memberships).cloned().collect()
    }

    /// Returns the decision if the status of the document or the account overrides all grants.
    pub(crate) fn decide_by_status(&self) -> Option<Decision> {
        match (self.document.status(), self.account.map(ProvenRead::status)) {
            (ObjectStatus::Deleted, _) => Some(Decision::Deleted),
            (ObjectStatus::Trashed, _) => Some(Decision::Trashed),
            (ObjectStatus::Active, None | Some(ObjectStatus::Active)) => None,
            (ObjectStatus::Active, Some(_)) => Some(Decision::Denied),
        }
    }

    /// Returns the decision of the newest grants, in which a group that was not read counts for
    /// nothing. Also returns the read of the document that proves it, if any does.
    pub(crate) fn decide_by_grants(&self) -> (Decision, Option<&'a ProvenRead>) {
        match self.find_highest_role(self.document) {
            None => (Decision::Denied, Some(self.document)),
            Some((role, true)) => (Decision::Allowed(role), Some(self.document)),
            Some((role, false)) => {
                let proves_role = |read: &&_| self.find_highest_role(read) == Some((role, true));
                (Decision::Allowed(role), self.replaced_document.filter(proves_role))
            }
        }
    }

    /// Returns the principal's highest role in `document`, and whether the records of some grant of
    /// that role held at one instant.
    fn find_highest_role(&self, document: &ProvenRead) -> Option<(Role, bool)> {
        self.list_grants(document)
            .map(|grant| (grant.role, are_simultaneous(self.list_records(document, grant))))
            .max()
    }

    /// Lists the records on which an allow by `grant` of `document` rests.
    pub(crate) fn list_records(
        &self,
        document: &'a ProvenRead,
        grant: Grant<'a>,
    ) -> impl Iterator<Item = &'a ProvenRead> + Clone + use<'a> {
        [document].into_iter().chain(self.account).chain(grant.membership)
    }

    /// Lists the base role of `document`, and its higher grants to groups with a proven membership.
    pub(crate) fn list_grants(&self, document: &ProvenRead) -> impl Iterator<Item = Grant<'a>> {
        let base_grant = self.find_base_role(document).map(|role| Grant { role, membership: None });
        let group_grants = self.list_raising_groups(document).filter_map(|(group, role)| {
            let record = *self.memberships.get(&group)?;
            (!record.entries().is_empty()).then_some(Grant { role, membership: Some(record) })
        });
        base_grant.into_iter().chain(group_grants)
    }

    /// Lists the raising groups of the newest document for which no membership was read.
    pub(crate) fn list_unread_groups(&self) -> impl Iterator<Item = ObjectKey> {
        let groups = self.list_raising_groups(self.document).map(|(group, _)| group);
        groups.filter(|group| !self.memberships.contains_key(group))
    }

    /// Lists the group grants of `document` that exceed the base role. Only accounts join groups.
    pub(crate) fn list_raising_groups(
        &self,
        document: &ProvenRead,
    ) -> impl Iterator<Item = (ObjectKey, Role)> {
        let base_role = self.find_base_role(document);
        let entries = if self.principal.is_account() { document.entries() } else { &[] };
        entries.iter().filter_map(move |entry| match &entry.principal {
            Principal::Group(group) if entry.role > base_role => {
                Some((ObjectKey::for_group(group), entry.role?))
            }
            _ => None,
        })
    }

    /// Returns the higher of the grants to the principal itself and to `anyone`.
    fn find_base_role(&self, document: &ProvenRead) -> Option<Role> {
        let is_applicable = |entry: &&Entry| {
            entry.principal == Principal::Anyone || entry.principal == *self.principal
        };
        document.entries().iter().filter(is_applicable).filter_map(|entry| entry.role).max()
    }
}
