//! What a check's records decide, and the reads on which that still depends.

use std::cmp::Reverse;

use freshledger_protocol::{EntryPosition, Nonce, ObjectKey, ObjectStatus, Read};

use crate::access_records::{AccessRecords, Grant};
use crate::chain::ChainEnd;
use crate::interval::list_reads_to_repeat;
use crate::{BrokenVariant, CheckResult, Decision, DenialReason, ProvenRead};

/// What a check proves besides its decision. Each costs a step at times.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Goals {
    /// [`CheckResult::version`], for an allow through a group.
    pub(crate) is_version_required: bool,
    /// [`CheckResult::grant`], for a trashed document.
    pub(crate) is_trashed_role_required: bool,
}

impl Goals {
    pub(crate) const ALL: Self = Self { is_version_required: true, is_trashed_role_required: true };
    pub(crate) const RESTORE: Self = Self { is_version_required: false, ..Self::SAVED };
    pub(crate) const SAVED: Self = Self { is_trashed_role_required: false, ..Self::ALL };
}

pub(crate) struct Conclusion<'a> {
    pub(crate) records: AccessRecords<'a>,
    goals: Goals,
    /// Why no grant counts.
    denial: Option<DenialReason>,
    /// Whether the result depends on grants.
    pub(crate) has_role: bool,
    /// A grant of the highest role. An unread record counts for nothing.
    grant: Option<Grant<'a>>,
    /// The records that may change the result, and were never read.
    pub(crate) missing_reads: Vec<Read>,
}

impl<'a> Conclusion<'a> {
    pub(crate) fn new(
        mut records: AccessRecords<'a>,
        position: EntryPosition,
        goals: Goals,
    ) -> Self {
        let denial = match (records.chain.end, records.account.map(ProvenRead::status)) {
            (ChainEnd::Invalid(reason), _) => Some(reason),
            (_, None | Some(ObjectStatus::Active)) => None,
            (_, Some(ObjectStatus::Suspended)) if BrokenVariant::IgnoredSuspension.is_enabled() => {
                None
            }
            (_, Some(ObjectStatus::Suspended)) => Some(DenialReason::AccountSuspended),
            (_, Some(_)) => Some(DenialReason::AccountDeleted),
        };
        let has_role = denial.is_none()
            && match records.chain.find_status().0 {
                ObjectStatus::Trashed => goals.is_trashed_role_required,
                status => status == ObjectStatus::Active,
            };
        if BrokenVariant::UnvalidatedAccount.is_enabled() && denial.is_none() {
            records.account = None;
        }
        let mut conclusion =
            Self { records, goals, denial, has_role, grant: None, missing_reads: Vec::new() };
        conclusion.grant = has_role.then(|| conclusion.select_grant()).flatten();
        conclusion.missing_reads = conclusion.list_missing_reads(position);
        conclusion
    }

    /// Of the grants with the highest role, prefers one that needs no further step.
    fn select_grant(&self) -> Option<Grant<'a>> {
        let rank_grant = |grant: Grant<'a>| {
            let is_proven = self.list_early_reads_of(grant).next().is_none();
            (grant.role, is_proven, proves_version(grant), Reverse(grant.depth))
        };
        let mut best = None;
        for grant in self.records.list_grants() {
            // A rank costs time quadratic in the chain, which can hold thousands of equal grants.
            let rank_max = (grant.role, true, true, Reverse(grant.depth));
            if best.is_none_or(|(best_rank, _)| rank_max > best_rank) {
                let rank = rank_grant(grant);
                best = best.filter(|(best_rank, _)| *best_rank >= rank).or(Some((rank, grant)));
            }
        }
        best.map(|(_, grant)| grant)
    }

    fn list_missing_reads(&self, position: EntryPosition) -> Vec<Read> {
        let (records, mut reads) = (&self.records, Vec::new());
        if let ChainEnd::Unread(object) = records.chain.end {
            reads.push(Read::Access { object, position });
        }
        if !self.has_role {
            return reads;
        }
        let mut groups = Vec::from_iter(records.list_unread_groups());
        groups.sort_unstable();
        groups.dedup();
        reads.extend(groups.into_iter().map(|object| Read::Entry { object, position }));
        reads.extend(records.find_missing_time());
        if records.account.is_some_and(ProvenRead::is_inconclusive_mark)
            && (self.grant.is_some() || !reads.is_empty())
        {
            reads.push(Read::Header { object: ObjectKey::for_account(records.principal) });
        }
        reads
    }

    /// Lists the reads that must be repeated before `grant` can allow.
    pub(crate) fn list_early_reads_of(&self, grant: Grant<'a>) -> impl Iterator<Item = &'a Read> {
        let version = grant.list_version_intervals().filter(|_| self.goals.is_version_required);
        list_reads_to_repeat(self.records.list_intervals(grant))
            .chain(list_reads_to_repeat(version))
    }

    /// Lists the reads to repeat for the status, and for each grant of the highest role on one
    /// document. Those of two documents could each make the other's read early, without end.
    pub(crate) fn list_early_reads(&self) -> impl Iterator<Item = &'a Read> {
        let rank = self.grant.map(|grant| (grant.role, grant.depth));
        let grants = self.records.list_grants().filter(move |it| Some((it.role, it.depth)) == rank);
        list_reads_to_repeat(self.records.chain.list_status_intervals())
            .chain(grants.flat_map(|grant| self.list_early_reads_of(grant)))
    }

    /// Returns whether no read is missing, and the status and the grant each held at one instant.
    pub(crate) fn is_proven(&self) -> bool {
        let is_status_proven = BrokenVariant::UnvalidatedStatus.is_enabled()
            || list_reads_to_repeat(self.records.chain.list_status_intervals()).next().is_none();
        self.missing_reads.is_empty()
            && is_status_proven
            && self.grant.is_none_or(|grant| self.list_early_reads_of(grant).next().is_none())
    }

    /// Returns the conclusion of the document's replaced read, if that is proven and equals this one.
    pub(crate) fn find_proven_predecessor(&self, position: EntryPosition) -> Option<Self> {
        let other = Self::new(self.records.to_replaced()?, position, self.goals);
        let summarize = |it: &Self| (it.to_decision(), it.grant.map(|grant| grant.role));
        (self.missing_reads.is_empty() && other.is_proven() && summarize(&other) == summarize(self))
            .then_some(other)
    }

    pub(crate) fn to_decision(&self) -> Decision {
        let chain = &self.records.chain;
        match (chain.end, chain.find_status().0) {
            (ChainEnd::Invalid(_), _) => Decision::Denied,
            (_, ObjectStatus::Deleted) => Decision::Deleted,
            (_, ObjectStatus::Trashed) => Decision::Trashed,
            _ => self.grant.map_or(Decision::Denied, |grant| Decision::Allowed(grant.role)),
        }
    }

    pub(crate) fn to_result(&self, nonce: Nonce) -> CheckResult {
        let (decision, records, chain) = (self.to_decision(), &self.records, &self.records.chain);
        let find_reason = || match records.has_expired_entry() {
            true => DenialReason::Expired,
            false => DenialReason::NoGrant,
        };
        let reason =
            (decision == Decision::Denied).then(|| self.denial.unwrap_or_else(find_reason));
        CheckResult {
            decision,
            grant: self.grant.map(|grant| Box::new(records.describe_grant(grant))),
            reason,
            ancestor: chain
                .find_ancestor_id(chain.find_status().1)
                .filter(|_| reason.is_none())
                .cloned(),
            shard: chain.document.shard(),
            size: chain.document.size(),
            version: chain.document.version().filter(|_| self.grant.is_none_or(proves_version)),
            nonce,
            signers_time: None,
        }
    }
}

fn proves_version(grant: Grant<'_>) -> bool {
    list_reads_to_repeat(grant.list_version_intervals()).next().is_none()
}
