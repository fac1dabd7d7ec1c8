//! The newest records that a check has proven, and the grants in them that apply to its principal.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use freshledger_protocol::{
    Entry, ObjectKey, ObjectKind, ObjectStatus, Principal, Read, Role, UnixTime,
};

use crate::chain::Chain;
use crate::interval::Interval;
use crate::{BrokenVariant, DecidingGrant, ProvenRead};

/// An unexpired grant in the chain.
#[derive(Clone, Copy)]
pub(crate) struct Grant<'a> {
    pub(crate) role: Role,
    /// The depth in the chain of `document`, which holds `entry`.
    pub(crate) depth: usize,
    document: &'a ProvenRead,
    entry: &'a Entry,
    /// The principal's membership, if the grant is to a group and that is proven.
    pub(crate) membership: Option<&'a ProvenRead>,
}

impl<'a> Grant<'a> {
    /// Lists the entry and any membership, each with the read that proves it.
    fn list_entries(self) -> impl Iterator<Item = (&'a ProvenRead, &'a Entry)> + Clone {
        let membership = self.membership.map(|read| (read, &read.entries()[0]));
        [(self.document, self.entry)].into_iter().chain(membership)
    }

    fn find_expiry(self) -> Option<UnixTime> {
        self.list_entries().filter_map(|(_, entry)| entry.expires_at).min()
    }

    /// Lists what must have held at one instant for the result to report the document's version.
    pub(crate) fn list_version_intervals(self) -> impl Iterator<Item = Interval<'a>> + Clone {
        let reads = self.membership.filter(|_| self.depth == 0).map(|read| [self.document, read]);
        reads.into_iter().flatten().map(Interval::for_record)
    }
}

/// The newest read of each record. It borrows them, so a check of one step copies none.
#[derive(Clone)]
pub(crate) struct AccessRecords<'a> {
    pub(crate) principal: &'a Principal,
    /// The latest time that any clock has shown during the check.
    now: UnixTime,
    pub(crate) chain: Chain<'a>,
    /// The read of the document that the last step replaced.
    replaced_document: Option<&'a ProvenRead>,
    /// The account's header, or its mark beside the document. `None` if the principal is no account.
    pub(crate) account: Option<&'a ProvenRead>,
    /// The result of a [`Read::Time`].
    time: Option<&'a ProvenRead>,
    /// The reads of other documents, and the proofs of memberships or of their absence.
    others: BTreeMap<&'a ObjectKey, &'a ProvenRead>,
}

impl<'a> AccessRecords<'a> {
    /// `records` are those of the earlier steps, from [`Self::clone_reads`], and then a step's results.
    /// The first of them all is a read of the checked document.
    pub(crate) fn new(
        principal: &'a Principal,
        now: UnixTime,
        mut records: impl Iterator<Item = &'a ProvenRead>,
    ) -> Self {
        let mut document = records.next().expect("the first step reads the document");
        let (mut replaced_document, mut account, mut time) = (None, None, None);
        let mut others = BTreeMap::new();
        for record in records {
            match record.read() {
                read if read == document.read() => {
                    replaced_document = Some(std::mem::replace(&mut document, record));
                }
                Read::Header { .. } => account = Some(record),
                Read::Mark { .. } => {
                    // A header of the same step decides if it denies, or if the mark cannot decide.
                    let decides = |header: &&ProvenRead| {
                        header.filter_stage().is_none()
                            && (header.status() != ObjectStatus::Active
                                || record.is_inconclusive_mark())
                    };
                    account = account.filter(decides).or(Some(record));
                }
                Read::Time { .. } => time = Some(record),
                read => _ = others.insert(read.object(), record),
            }
        }
        let chain = Chain::new(document, |object| others.get(object).copied());
        Self { principal, now, chain, replaced_document, account, time, others }
    }

    /// Returns these records with the read of the document that the last step replaced.
    pub(crate) fn to_replaced(&self) -> Option<Self> {
        let chain = Chain::new(self.replaced_document?, |object| self.others.get(object).copied());
        Some(Self { chain, ..self.clone() })
    }

    /// Copies the newest read of each record, for the next step.
    pub(crate) fn clone_reads(&self) -> Vec<ProvenRead> {
        let reads = [Some(self.chain.document), self.account, self.time].into_iter().flatten();
        reads.chain(self.others.values().copied()).cloned().collect()
    }

    /// Lists what must have held at one instant for `grant` to allow: each link of the whole chain,
    /// the grant, any membership, the account, and a reading of the clocks if an entry expires.
    pub(crate) fn list_intervals(
        &self,
        grant: Grant<'a>,
    ) -> impl Iterator<Item = Interval<'a>> + Clone {
        let link_count = match BrokenVariant::UnvalidatedUpperChain.is_enabled() {
            true => grant.depth + 1,
            false => usize::MAX,
        };
        let first_depth =
            if BrokenVariant::UnvalidatedLowerChain.is_enabled() { grant.depth } else { 0 };
        let documents = self.chain.list_documents().take(link_count).enumerate().skip(first_depth);
        let links = documents.map(move |(depth, document)| match depth == grant.depth {
            true => Interval::for_grant(document, grant.entry),
            false => Interval::for_link(document),
        });
        let time = self
            .time
            .filter(|_| grant.list_entries().any(|(read, entry)| read.lacks_time_for(entry)))
            .filter(|_| !BrokenVariant::UnvalidatedTime.is_enabled());
        links.chain(
            [self.account, grant.membership, time].into_iter().flatten().map(Interval::for_record),
        )
    }

    /// Lists the base grant, and the higher grants to groups with a proven, unexpired membership.
    pub(crate) fn list_grants(&self) -> impl Iterator<Item = Grant<'a>> {
        let group_grants = self.list_raising_groups().filter_map(|(group, grant)| {
            let membership = *self.others.get(&group)?;
            let is_member = !membership.entries().first()?.is_expired_at(self.now)
                || BrokenVariant::IgnoredMembershipExpiry.is_enabled();
            is_member.then_some(Grant { membership: Some(membership), ..grant })
        });
        self.find_base_grant().into_iter().chain(group_grants)
    }

    /// Lists the raising groups for which no membership was read.
    pub(crate) fn list_unread_groups(&self) -> impl Iterator<Item = ObjectKey> {
        let groups = self.list_raising_groups().map(|(group, _)| group);
        groups.filter(|group| !self.others.contains_key(group))
    }

    /// Lists the group grants that exceed the base role. Only accounts join groups.
    pub(crate) fn list_raising_groups(&self) -> impl Iterator<Item = (ObjectKey, Grant<'a>)> {
        let base_role = self.find_base_grant().map(|grant| grant.role);
        self.list_unexpired_grants().filter_map(move |grant| match &grant.entry.principal {
            Principal::Group(group)
                if Some(grant.role) > base_role && self.principal.is_account() =>
            {
                Some((ObjectKey::for_group(group), grant))
            }
            _ => None,
        })
    }

    /// Returns whether a grant to a group could exceed the base role.
    pub(crate) fn may_group_raise_role(&self) -> bool {
        self.principal.is_account() && self.find_base_grant().is_none_or(|it| it.role < Role::Owner)
    }

    /// Returns the highest grant to the principal itself or to `anyone`. Among equals, that is the
    /// one that lasts longest, then the nearest, then the oldest.
    fn find_base_grant(&self) -> Option<Grant<'a>> {
        let grants = self.list_unexpired_grants().filter(|grant| self.is_own_entry(grant.entry));
        grants.max_by_key(|&Grant { role, depth, document, entry, .. }| {
            let start_index = Interval::for_grant(document, entry).start_index;
            (role, entry.expires_at.is_none(), entry.expires_at, Reverse((depth, start_index)))
        })
    }

    fn is_own_entry(&self, entry: &Entry) -> bool {
        entry.principal == Principal::Anyone || entry.principal == *self.principal
    }

    fn list_unexpired_grants(&self) -> impl Iterator<Item = Grant<'a>> {
        self.chain.list_documents().enumerate().flat_map(move |(depth, document)| {
            let entries = document.entries().iter().filter(|entry| !entry.is_expired_at(self.now));
            entries.filter_map(move |entry| {
                Some(Grant { role: entry.role?, depth, document, entry, membership: None })
            })
        })
    }

    /// Lists the chain's grants and the principal's memberships, each with the read that proves it.
    fn list_entries(&self) -> impl Iterator<Item = (&'a ProvenRead, &'a Entry)> {
        let groups = self.others.iter().filter(|(object, _)| object.kind == ObjectKind::Group);
        let reads = self.chain.list_documents().chain(groups.map(|(_, read)| *read));
        reads.flat_map(|read| read.entries().iter().map(move |entry| (read, entry)))
    }

    /// Returns the read of the signers' time, if an expiry needs it.
    pub(crate) fn find_missing_time(&self) -> Option<Read> {
        let (read, _) = self.list_entries().find(|(read, entry)| read.lacks_time_for(entry))?;
        self.time.is_none().then(|| Read::Time { object: *read.read().object() })
    }

    /// Returns whether a membership, or a grant to the principal or to `anyone`, has expired.
    pub(crate) fn has_expired_entry(&self) -> bool {
        self.list_entries()
            .any(|(_, entry)| entry.is_expired_at(self.now) && self.is_own_entry(entry))
    }

    pub(crate) fn describe_grant(&self, grant: Grant<'a>) -> DecidingGrant {
        DecidingGrant {
            principal: grant.entry.principal.clone(),
            role: grant.role,
            inherited_from: self.chain.find_ancestor_id(grant.depth).cloned(),
            expires_at: grant.find_expiry(),
        }
    }
}
