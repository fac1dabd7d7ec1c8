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
//! | whether the principal's account is active | [`account`] |
//! | the grants and memberships that give the highest role | [`paths`] |
//! | the leaf since which each of those facts has held | [`witness`] |

mod account;
mod chain;
mod paths;
mod query;
mod witness;

use freshledger_protocol::{ObjectKey, ObjectStatus, Read, UnixTime};

use self::account::Account;
pub use self::chain::{Chain, ChainEnd};
pub use self::paths::{AccessPath, AccessPaths};
pub use self::query::{Goals, Query};
pub(crate) use self::witness::Witness;
use crate::{BrokenVariant, Decision, DenialReason, ReadResult};

/// The result of [`evaluate_check`].
pub struct Evaluation<'a, Proof> {
    /// The reads that were not found, and can change the result. While there is one, the other
    /// fields are provisional: an unread record gives no role and denies none.
    pub missing_reads: Vec<Read>,
    /// The decision.
    pub decision: Decision,
    /// The reason of a denial.
    pub reason: Option<DenialReason>,
    /// The checked object with its ancestors.
    pub chain: Chain<'a, Proof>,
    /// The record that shows the status of the principal's account.
    pub account: Option<&'a ReadResult<Proof>>,
    /// The ways to a role, or `None` if the result depends on no grant.
    pub paths: Option<AccessPaths<'a, Proof>>,
    /// The result of a [`Read::Time`], if an expiry needs it.
    time: Option<&'a ReadResult<Proof>>,
}

/// Evaluates `query` at the time `now`. `subject` is the result of [`Query::get_subject_read`], and
/// `find_result` returns that of any other read, if it is known. For a [`Read::Time`],
/// it may return the result from any shard.
pub fn evaluate_check<'a, Proof>(
    query: &Query,
    now: UnixTime,
    subject: &'a ReadResult<Proof>,
    find_result: impl Fn(&Read) -> Option<&'a ReadResult<Proof>>,
) -> Evaluation<'a, Proof> {
    let chain = Chain::new(subject, |object| find_result(&query.build_access_read(object)));
    let account = Account::new(query, &find_result);
    let (status, _) = chain.find_status();
    let denial = chain.find_denial().or(account.denial);
    let has_role = denial.is_none()
        && (status == ObjectStatus::Active
            || (status == ObjectStatus::Trashed && query.goals.is_trashed_role_required));
    let paths = has_role.then(|| AccessPaths::new(query, now, &chain, &find_result));
    let role = paths.as_ref().and_then(AccessPaths::get_highest_role);

    let (mut missing_reads, mut time) = (Vec::new(), None);
    if let ChainEnd::Unread(parent) = chain.end {
        missing_reads.push(query.build_access_read(parent));
    }
    if let Some(paths) = &paths {
        missing_reads.extend(paths.list_missing_reads(query));
        if let Some(object) = chain.find_untimed_document().or(paths.untimed_group) {
            time = find_result(&Read::Time { object });
            missing_reads.extend(time.is_none().then_some(Read::Time { object }));
        }
        if role.is_some() || !missing_reads.is_empty() {
            missing_reads.extend(account.missing_read);
        }
    }

    let decision = match (chain.find_denial(), status) {
        (Some(_), _) => Decision::Denied,
        (None, ObjectStatus::Deleted) => Decision::Deleted,
        (None, ObjectStatus::Trashed) => Decision::Trashed,
        (None, _) => role.map_or(Decision::Denied, Decision::Allowed),
    };
    let has_expired_entry = paths.as_ref().is_some_and(|paths| paths.has_expired_entry);
    let no_role = if has_expired_entry { DenialReason::Expired } else { DenialReason::NoGrant };
    let reason = (decision == Decision::Denied).then(|| denial.unwrap_or(no_role));
    Evaluation { missing_reads, decision, reason, chain, account: account.record, paths, time }
}

impl<'a, Proof> Evaluation<'a, Proof> {
    /// Lists the paths that give the highest role, nearest first. Any one of them is sufficient.
    pub fn list_deciding_paths(&self) -> &[AccessPath<'a, Proof>] {
        self.paths.as_ref().map_or(&[], |paths| &paths.deciding)
    }

    /// Lists the grants that would raise the role, each with a group whose membership is unread.
    pub fn list_open_paths(&self) -> &[(ObjectKey, AccessPath<'a, Proof>)] {
        self.paths.as_ref().map_or(&[], |paths| &paths.open)
    }

    /// Lists what must have held at one instant for `path` to give its role: each link of the whole
    /// chain, the grant, the account, any membership, and a reading of the clocks if an entry expires.
    pub(crate) fn list_path_witnesses(
        &self,
        path: AccessPath<'a, Proof>,
    ) -> impl Iterator<Item = Witness<'a, Proof>> + Clone {
        let link_count = match BrokenVariant::UnvalidatedUpperChain.is_enabled() {
            true => path.depth + 1,
            false => usize::MAX,
        };
        let first_depth =
            if BrokenVariant::UnvalidatedLowerChain.is_enabled() { path.depth } else { 0 };
        let documents = self.chain.list_documents().take(link_count).enumerate().skip(first_depth);
        let links = documents.map(move |(depth, document)| match depth == path.depth {
            true => Witness::for_grant(document, path.grant),
            false => Witness::for_link(document),
        });
        let time = self
            .time
            .filter(|_| path.list_entries().any(|(record, entry)| record.lacks_time_for(entry)))
            .filter(|_| !BrokenVariant::UnvalidatedTime.is_enabled());
        let records = self.account.into_iter().chain(path.membership).chain(time);
        links.chain(records.map(Witness::for_record))
    }
}
