//! The newest records that a check has proven, and the access that they give.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use freshledger_protocol::{Entry, ObjectKey, ObjectStatus, Principal, Read, Role};

use crate::interval::{Interval, list_reads_to_repeat};
use crate::{Decision, ProvenRead};

/// A grant that applies to the principal.
#[derive(Clone, Copy)]
pub(crate) struct Grant<'a> {
    pub(crate) role: Role,
    document: &'a ProvenRead,
    interval: Interval<'a>,
    /// The principal's membership, if the grant is to a group.
    pub(crate) membership: Option<&'a ProvenRead>,
}

impl<'a> Grant<'a> {
    fn new(
        document: &'a ProvenRead,
        entry: &Entry,
        membership: Option<&'a ProvenRead>,
    ) -> Option<Self> {
        let interval = Interval::for_grant(document, entry);
        Some(Self { role: entry.role?, document, interval, membership })
    }
}

/// The newest read of each record. It borrows them, so a check of one step copies nothing.
pub(crate) struct AccessRecords<'a> {
    principal: &'a Principal,
    /// Whether a membership must also have held during the document's version.
    pub(crate) is_version_required: bool,
    pub(crate) document: &'a ProvenRead,
    /// The read of the document that `document` replaced in the last step.
    pub(crate) replaced_document: Option<&'a ProvenRead>,
    /// The account's header, or its mark beside the document. `None` if the principal is no account.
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
                Read::Mark { .. } => {
                    // A header of the same step decides if it shows a deletion, or if the mark cannot.
                    let decides = |header: &&ProvenRead| {
                        header.filter_stage().is_none()
                            && (header.status() != ObjectStatus::Active
                                || record.is_inconclusive_mark())
                    };
                    account = account.filter(decides).or(Some(record));
                }
                read => _ = memberships.insert(read.object(), record),
            }
        }
        let document = document.expect("the first step reads the document");
        Self {
            principal,
            is_version_required: true,
            document,
            replaced_document,
            account,
            memberships,
        }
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
                let proves_role = |read: &&'a _| self.find_highest_role(read) == Some((role, true));
                (Decision::Allowed(role), self.replaced_document.filter(proves_role))
            }
        }
    }

    /// Returns whether an allow of `role` from `document` may report that read's version.
    pub(crate) fn proves_version(mut self, document: &'a ProvenRead, role: Role) -> bool {
        std::mem::replace(&mut self.is_version_required, true)
            || self.find_highest_role(document) == Some((role, true))
    }

    /// Returns the principal's highest role in `document`, and whether the records of some grant of
    /// that role held at one instant.
    fn find_highest_role(&self, document: &'a ProvenRead) -> Option<(Role, bool)> {
        self.list_grants(document)
            .map(|grant| (grant.role, self.list_early_reads(grant).next().is_none()))
            .max()
    }

    /// Lists the reads that must be repeated before `grant` can allow.
    ///
    /// The grant, the account and any membership must have held at one instant. See also
    /// [`Self::is_version_required`].
    pub(crate) fn list_early_reads(
        &self,
        grant: Grant<'a>,
    ) -> impl Iterator<Item = &'a Read> + use<'a> {
        let [account, membership] =
            [self.account, grant.membership].map(|record| record.map(Interval::for_record));
        let version = self.is_version_required.then(|| Interval::for_record(grant.document));
        list_reads_to_repeat([grant.interval].into_iter().chain(account).chain(membership))
            .chain(list_reads_to_repeat(version.into_iter().chain(membership)))
    }

    /// Lists the reads that an allow through a raising group must repeat, however old the membership.
    pub(crate) fn list_early_reads_for_groups(&self) -> impl Iterator<Item = &'a Read> {
        self.list_raising_groups(self.document)
            .filter_map(|(_, entry)| Grant::new(self.document, entry, None))
            .flat_map(|grant| self.list_early_reads(grant))
    }

    /// Lists the base grant of `document`, and its higher grants to groups with a proven membership.
    pub(crate) fn list_grants(&self, document: &'a ProvenRead) -> impl Iterator<Item = Grant<'a>> {
        let group_grants = self.list_raising_groups(document).filter_map(|(group, entry)| {
            let record =
                self.memberships.get(&group).filter(|record| !record.entries().is_empty())?;
            Grant::new(document, entry, Some(record))
        });
        self.find_base_grant(document).into_iter().chain(group_grants)
    }

    /// Returns whether the reads of the document and the account followed an answer from the shard
    /// of `group`. Only a membership that is newer than that answer makes a check repeat them.
    pub(crate) fn has_recent_head(&self, group: &ObjectKey) -> bool {
        [self.document].into_iter().chain(self.account).all(|read| read.follows_answer_for(group))
    }

    /// Lists the raising groups of the newest document for which no membership was read.
    pub(crate) fn list_unread_groups(&self) -> impl Iterator<Item = ObjectKey> {
        let groups = self.list_raising_groups(self.document).map(|(group, _)| group);
        groups.filter(|group| !self.memberships.contains_key(group))
    }

    /// Lists the group grants of `document` that exceed the base role. Only accounts join groups.
    pub(crate) fn list_raising_groups(
        &self,
        document: &'a ProvenRead,
    ) -> impl Iterator<Item = (ObjectKey, &'a Entry)> {
        let base_role = self.find_base_grant(document).map(|grant| grant.role);
        let entries = if self.principal.is_account() { document.entries() } else { &[] };
        entries.iter().filter_map(move |entry| match &entry.principal {
            Principal::Group(group) if entry.role > base_role => {
                Some((ObjectKey::for_group(group), entry))
            }
            _ => None,
        })
    }

    /// Returns the higher of the grants to the principal itself and to `anyone`, or else the older.
    fn find_base_grant(&self, document: &'a ProvenRead) -> Option<Grant<'a>> {
        let is_applicable = |entry: &&Entry| {
            entry.principal == Principal::Anyone || entry.principal == *self.principal
        };
        let entries = document.entries().iter().filter(is_applicable);
        entries
            .filter_map(|entry| Grant::new(document, entry, None))
            .max_by_key(|grant| (grant.role, Reverse(grant.interval.start_index)))
    }
}
