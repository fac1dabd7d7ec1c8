//! The access rules, as one pure function of the results of reads.
//!
//! [`evaluate_check`] looks up the records that it needs, and returns the reads that it lacks, or else
//! a decision with its witnesses. It does not ask where a result comes from, so a node can run it over
//! its own unproven state to find a check's reads. Only a [`CheckDriver`](crate::CheckDriver) turns an
//! evaluation into a [`CheckResult`](crate::CheckResult).
//!
//! | Rule | Module |
//! | --- | --- |
//! | the ancestors, and the status that they pass on | [`chain`] |
//! | whether the principal's account is active, and not blocked | [`account`] |
//! | the grants and memberships that give the highest role | [`paths`] |
//! | the memberships through subgroups | [`groups`] |
//! | the leaf since which each of those facts has held | [`witness`] |

mod account;
mod chain;
mod groups;
mod paths;
mod query;
mod records;
mod witness;

use freshledger_protocol::{Identifier, ObjectKey, ObjectStatus, Read, UnixTime};
use smallvec::SmallVec;

use self::account::Account;
pub use self::chain::{Chain, ChainEnd};
pub use self::paths::{AccessPath, AccessPaths, OpenPath};
pub use self::query::{Goals, Query};
use self::records::Records;
pub(crate) use self::witness::Witness;
use crate::{BrokenVariant, Decision, DenialReason, ReadResult};

/// Facts that must have held at one instant.
pub(crate) type Witnesses<'a, Proof> = SmallVec<[Witness<'a, Proof>; 8]>;

/// The result of [`evaluate_check`].
pub struct Evaluation<'a, Proof> {
    /// The reads that were not found, and can change the result. While there is one, the other
    /// fields are provisional: an unread record gives no role and denies none.
    pub missing_reads: Vec<Read>,
    /// Whether the decision depends on more groups than a check may visit.
    pub is_too_large: bool,
    /// The decision.
    pub decision: Decision,
    /// The reason of a denial.
    pub reason: Option<DenialReason>,
    /// The checked object with its ancestors.
    pub chain: Chain<'a, Proof>,
    /// The record that shows the status of the principal's account.
    pub account: Option<&'a ReadResult<Proof>>,
    /// The account's blocks on the chain, each with its depth.
    pub blocks: Vec<(usize, &'a ReadResult<Proof>)>,
    /// The ways to a role, or `None` if the result depends on no grant.
    pub paths: Option<AccessPaths<'a, Proof>>,
    /// The result of a [`Read::Time`], if an expiry needs it.
    pub time: Option<&'a ReadResult<Proof>>,
    pub(crate) goals: Goals,
    is_status_required: bool,
}

/// Evaluates `query` at the time `now`. `subject` is the result of [`Query::get_subject_read`], and
/// `find_result` returns that of any other read, if it is known. For a [`Read::Time`], it may return
/// the result from any shard.
pub fn evaluate_check<'a, Proof>(
    query: &Query,
    now: UnixTime,
    subject: &'a ReadResult<Proof>,
    find_result: impl Fn(&Read) -> Option<&'a ReadResult<Proof>>,
) -> Evaluation<'a, Proof> {
    evaluate_with_entries(query, now, subject, find_result, |_| Vec::new())
}

/// Like [`evaluate_check`], and also finds a path that consists only of [`Read::Entry`] results.
pub(crate) fn evaluate_with_entries<'a, Proof>(
    query: &Query,
    now: UnixTime,
    subject: &'a ReadResult<Proof>,
    find_result: impl Fn(&Read) -> Option<&'a ReadResult<Proof>>,
    list_entry_reads: impl Fn(&ObjectKey) -> Vec<Read>,
) -> Evaluation<'a, Proof> {
    let find_result = &|read: &Read| match read == subject.read() {
        true => Some(subject),
        false => find_result(read),
    };
    let (list_entry_reads, (untimed_object, has_expired_entry)) =
        (&list_entry_reads, Default::default());
    let records =
        Records { query, now, find_result, list_entry_reads, untimed_object, has_expired_entry };
    let chain = Chain::from_records(&records, subject);
    let account = Account::new(&records, &chain);
    let (status, _) = chain.find_status();
    let denial = chain.find_denial().or(account.denial);
    let has_role = denial.is_none()
        && (status == ObjectStatus::Active
            || (status == ObjectStatus::Trashed && query.goals.is_trashed_role_required));
    let mut paths = has_role.then(|| AccessPaths::new(&records, &chain));
    let role = paths.as_ref().and_then(AccessPaths::get_highest_role);

    let (mut missing_reads, mut time) = (Vec::new(), None);
    missing_reads.extend(chain.find_missing_read(query, role));
    if let Some(paths) = &mut paths {
        missing_reads.append(&mut paths.missing_reads);
        if let Some(object) = records.untimed_object.get() {
            time = find_result(&Read::Time { object });
            missing_reads.extend(time.is_none().then_some(Read::Time { object }));
        }
        if role.is_some() || paths.is_too_large || !missing_reads.is_empty() {
            missing_reads.extend(account.missing_reads);
        }
    }

    let decision = match (chain.find_denial(), status) {
        (Some(_), _) => Decision::Denied,
        (None, ObjectStatus::Deleted) => Decision::Deleted,
        (None, ObjectStatus::Trashed) => Decision::Trashed,
        (None, _) => role.map_or(Decision::Denied, Decision::Allowed),
    };
    let no_role = match &paths {
        Some(paths) if paths.has_low_grant => DenialReason::RoleTooLow,
        _ if records.has_expired_entry.get() => DenialReason::Expired,
        _ => DenialReason::NoGrant,
    };
    Evaluation {
        missing_reads,
        is_too_large: paths.as_ref().is_some_and(|paths| paths.is_too_large),
        decision,
        reason: (decision == Decision::Denied).then(|| denial.unwrap_or(no_role)),
        chain,
        account: account.record,
        blocks: account.blocks,
        paths,
        time,
        goals: query.goals,
        is_status_required: query.is_status_required,
    }
}

impl<'a, Proof> Evaluation<'a, Proof> {
    /// Lists the paths that give the highest role, nearest first. Any one of them is sufficient.
    pub fn list_deciding_paths(&self) -> &[AccessPath<'a, Proof>] {
        self.paths.as_ref().map_or(&[], |paths| &paths.deciding)
    }

    /// Lists the grants above the direct role, each with a group whose membership is unread.
    pub fn list_open_paths(&self) -> &[OpenPath<'a, Proof>] {
        self.paths.as_ref().map_or(&[], |paths| &paths.open)
    }

    /// Returns the nearest block and its depth, if it is the reason of a denial.
    fn find_denying_block(&self) -> Option<(usize, &'a ReadResult<Proof>)> {
        let blocks = self.blocks.iter().filter(|_| self.reason == Some(DenialReason::Blocked));
        blocks.copied().find(|(_, record)| record.block().is_some_and(|block| block.is_blocked))
    }

    /// Returns the result that shows the document's own block, if that is the reason of a denial.
    pub(crate) fn find_own_block(&self) -> Option<&'a ReadResult<Proof>> {
        self.find_denying_block().filter(|(depth, _)| *depth == 0).map(|(_, block)| block)
    }

    /// Returns the ancestor from which the document inherits its trash, deletion or block.
    pub(crate) fn find_denying_ancestor(&self) -> Option<&'a Identifier> {
        let status_depth = self.reason.is_none().then(|| self.chain.find_status().1);
        self.chain.find_ancestor_id(status_depth.or(self.find_denying_block().map(|it| it.0))?)
    }

    /// Lists what must have held at one instant for an inherited status or block, or for an invalid
    /// chain. An application may erase a document that a check reports as deleted.
    pub(crate) fn list_status_witnesses(&self) -> Witnesses<'a, Proof> {
        let (depth, cause) = match (self.chain.end, self.find_denying_block()) {
            (ChainEnd::Invalid(_), _) => (usize::MAX, None),
            (_, Some((depth, block))) => (depth, Some(Witness::for_block(block))),
            _ if self.is_status_required && self.chain.find_status().0 == ObjectStatus::Active => {
                (usize::MAX, None)
            }
            (_, None) => {
                let depth = self.chain.find_status().1;
                (depth, self.chain.list_documents().nth(depth).map(Witness::for_version))
            }
        };
        self.chain.list_documents().take(depth).map(Witness::for_link).chain(cause).collect()
    }

    /// Lists what must have held at one instant for `path` to give its role: each link of the whole
    /// chain, the account with the absence of its blocks, the grant, each membership, and a reading of
    /// the clocks if an entry expires.
    pub(crate) fn list_path_witnesses(&self, path: &AccessPath<'a, Proof>) -> Witnesses<'a, Proof> {
        let link_count = match BrokenVariant::UnvalidatedUpperChain.is_enabled() {
            true => path.depth + 1,
            false => usize::MAX,
        };
        let first_depth =
            if BrokenVariant::UnvalidatedLowerChain.is_enabled() { path.depth } else { 0 };
        let documents = self.chain.list_documents().take(link_count).skip(first_depth);
        let time = self
            .time
            .filter(|_| path.list_entries().any(|(record, entry)| record.lacks_time_for(entry)))
            .filter(|_| !BrokenVariant::UnvalidatedTime.is_enabled());
        (documents.map(Witness::for_link))
            .chain(self.account.map(Witness::for_account))
            .chain(self.blocks.iter().map(|(_, block)| Witness::for_block(block)))
            .chain(path.entries.iter().copied().map(Witness::for_entry))
            .chain(time.map(Witness::for_version))
            .collect()
    }

    /// Lists what must have held at one instant for the result to report the document's version.
    pub(crate) fn list_version_witnesses(
        &self,
        path: &AccessPath<'a, Proof>,
    ) -> Witnesses<'a, Proof> {
        let entries = path.entries.iter().filter(|_| path.depth == 0).copied();
        let block = self.blocks.first().filter(|(depth, _)| *depth == 0);
        [Witness::for_version(self.chain.get_subject())]
            .into_iter()
            .chain(entries.map(Witness::for_entry))
            .chain(block.map(|(_, block)| Witness::for_block(block)))
            .collect()
    }
}
