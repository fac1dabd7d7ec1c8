//! A check as a list of dependent reads.
//!
//! The first step reads the document and the account. From the newest read of each record, a
//! [`Conclusion`] derives the decision and two lists of reads:
//!
//! - The missing ones name records that could change the decision: a parent, the membership of a
//!   group that would raise the role, the account if its filter cannot tell, and the signers' time.
//! - The early ones may precede the start of another record that the decision rests on, by the rule
//!   of [`crate::interval`].
//!
//! A step performs both lists, and the check ends when they are empty. Any further read in a step only
//! saves a later step. A restore adds the missing reads to its first step, under the same certificates.
//!
//! A document that is written all the time cannot starve a check. Its new state makes only the reads
//! of other records early, and stays the newest proven one meanwhile. Without a parent or an expiry, a
//! check takes at most two steps, or four with groups. Each ancestor adds one, unless it was
//! predicted. Only changes to the records that the decision rests on add more.

use freshledger_protocol::account_filter::Fingerprint;
use freshledger_protocol::{
    EntryPosition, Identifier, Nonce, ObjectKey, ObjectKind, Principal, Read, ShardId, UnixTime,
};

use crate::access_records::AccessRecords;
use crate::chain::ChainEnd;
use crate::clocks::Clocks;
use crate::conclusion::{Conclusion, Goals};
use crate::filter_cache::{AbsentMark, FilterCache};
use crate::{CheckResult, ProvenRead};

/// One check in progress. Perform [`Self::reads`] and pass the results to [`Self::handle_reads`]
/// until that returns the result.
#[derive(Debug, Clone)]
pub struct Check {
    principal: Principal,
    position: EntryPosition,
    goals: Goals,
    clocks: Clocks,
    reads: Vec<Read>,
    /// Replaces the first step's read of the account.
    cached_mark: Option<Box<AbsentMark>>,
    /// The nonce of the first read of the document.
    first_nonce: Option<Nonce>,
    /// The newest read of each record in the earlier steps.
    earlier_records: Vec<ProvenRead>,
    /// Whether those records leave open that a group of an unread ancestor raises the role.
    may_inherit_group_role: bool,
}

impl Check {
    /// Starts a check of `principal`'s access to `document`.
    pub fn new(document: &Identifier, principal: Principal) -> Self {
        Self::with_goals(ObjectKey::for_document(document), principal, Goals::ALL)
    }

    /// Starts a check that repeats no read for [`CheckResult::version`], and omits it instead. It
    /// also omits the role that a trashed document would give.
    pub fn for_restore(document: &Identifier, principal: Principal) -> Self {
        Self::with_goals(ObjectKey::for_document(document), principal, Goals::RESTORE)
    }

    /// Starts a check that finds out whether `document` is trashed or deleted through an ancestor.
    pub fn for_status(document: ObjectKey) -> Self {
        Self::with_goals(document, Principal::Anyone, Goals::SAVED)
    }

    pub(crate) fn with_goals(object: ObjectKey, principal: Principal, goals: Goals) -> Self {
        let position = EntryPosition::for_principal(&principal);
        let access = Read::Access { object, position };
        let reads = if principal.is_account() {
            vec![access, Read::Header { object: ObjectKey::for_account(&principal) }]
        } else {
            vec![access]
        };
        let (clocks, first_nonce, earlier_records, may_inherit_group_role) = Default::default();
        Self {
            principal,
            position,
            goals,
            clocks,
            reads,
            cached_mark: None,
            first_nonce,
            earlier_records,
            may_inherit_group_role,
        }
    }

    /// Drops the records of the earlier steps, so that a first step is next.
    pub fn restart(&mut self) {
        let document = self.earlier_records.first().map_or(&self.reads[0], ProvenRead::read);
        let check = Self::with_goals(*document.object(), self.principal.clone(), self.goals);
        *self = Self { clocks: self.clocks, ..check };
    }

    /// Returns the newest read of each record in the earlier steps.
    pub fn earlier_records(&self) -> &[ProvenRead] {
        &self.earlier_records
    }

    /// Takes the client's wall clock, read after a step's results have arrived. Without it, only the
    /// signers' clocks decide whether an entry has expired.
    pub fn set_client_time(&mut self, now: UnixTime) {
        self.clocks.client_time = self.clocks.client_time.max(now);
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

    /// Omits the read of the mark that [`Self::use_account_filter`] has added, if `cache` expects that
    /// the document's head has no such mark. If that head has another filter, the first step is repeated.
    pub fn use_filter_cache(&mut self, cache: &FilterCache, shard_count: u8) {
        if let (&[_, read @ Read::Mark { object, .. }], None) = (&self.reads[..], self.first_nonce)
        {
            self.cached_mark =
                cache.find_absent_mark(object.compute_shard(shard_count), read).map(Box::new);
            self.reads.pop_if(|_| self.cached_mark.is_some());
        }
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

    /// Makes the first step read nothing of the account but its mark at the document's head.
    ///
    /// # Panics
    /// Unless the first step of an account's check is next.
    pub fn use_only_document_filter(&mut self) {
        assert!(self.first_nonce.is_none() && self.principal.is_account(), "not a first step");
        let fingerprint = Fingerprint::for_account(&ObjectKey::for_account(&self.principal));
        self.reads =
            vec![self.reads[0], Read::Mark { object: *self.reads[0].object(), fingerprint }];
    }

    /// Returns the reads of the next step. They may run in parallel under different nonces, all
    /// created after the previous step's results were delivered by the same tracker.
    pub fn reads(&self) -> &[Read] {
        &self.reads
    }

    /// Lists the reads of ancestors, memberships and the account that are missing from `results`,
    /// which answer [`Self::reads`].
    pub fn list_dependent_reads(&self, results: &[ProvenRead]) -> Vec<Read> {
        let mut reads = self.draw_conclusion(results).missing_reads;
        reads.retain(|read| !matches!(read, Read::Time { .. }));
        reads
    }

    /// Returns the index in [`Self::reads`] of the document or ancestor that no earlier step has read.
    fn find_unread_document(&self) -> Option<usize> {
        let index = self.reads.iter().rposition(|read| matches!(read, Read::Access { .. }))?;
        (!self.has_earlier_result(&self.reads[index])).then_some(index)
    }

    /// Lists the reads of the ancestors, nearest first, and then of the groups that `predict_objects`
    /// expects for the document that the next step reads for the first time. It repeats no read, so a
    /// prediction cannot keep the check from ending.
    pub fn list_predicted_reads(
        &self,
        predict_objects: impl FnOnce(&ObjectKey) -> Vec<ObjectKey>,
    ) -> Vec<Read> {
        let Some(index) = self.find_unread_document() else { return Vec::new() };
        let (position, mut reads) = (self.position, Vec::new());
        for object in predict_objects(self.reads[index].object()) {
            let read = match object.kind {
                ObjectKind::Document => Read::Access { object, position },
                ObjectKind::Group if self.may_inherit_group_role => {
                    Read::Entry { object, position }
                }
                _ => continue,
            };
            if !(reads.contains(&read)
                || self.reads.contains(&read)
                || self.has_earlier_result(&read))
            {
                reads.push(read);
            }
        }
        reads
    }

    /// Returns whether `results`, which answer [`Self::reads`], confirm that the check needs the
    /// predicted `read`.
    pub fn confirms_prediction(&self, results: &[ProvenRead], read: &Read) -> bool {
        let Read::Access { object, .. } = read else {
            return self.draw_conclusion(results).missing_reads.contains(read);
        };
        self.find_unread_document().is_some_and(|index| results[index].parent_key() == Some(object))
    }

    fn has_earlier_result(&self, read: &Read) -> bool {
        self.earlier_records.iter().any(|record| record.read() == read)
    }

    /// Appends a read that is or may become one of [`Self::list_dependent_reads`] to the current step.
    /// Its nonce, too, must have been created after the previous step, or after the check began.
    ///
    /// # Panics
    /// If `read` is not about the check's principal.
    pub fn add_dependent_read(&mut self, read: Read) {
        let is_valid = match read {
            Read::Entry { object, position } => {
                (object.kind, position) == (ObjectKind::Group, self.position)
            }
            Read::Access { object, position } => {
                (object.kind, position) == (ObjectKind::Document, self.position)
            }
            _ => read == Read::Header { object: ObjectKey::for_account(&self.principal) },
        };
        assert!(is_valid, "{read:?} is not a read of the check's principal");
        self.reads.push(read);
    }

    fn draw_conclusion<'a>(&'a self, results: &'a [ProvenRead]) -> Conclusion<'a> {
        self.draw_conclusion_with_mark(results, None)
    }

    fn draw_conclusion_with_mark<'a>(
        &'a self,
        results: &'a [ProvenRead],
        mark: Option<&'a ProvenRead>,
    ) -> Conclusion<'a> {
        let now = self.clocks.with_results(results).get_latest_time();
        let records = self.earlier_records.iter().chain(results).chain(mark);
        let records = AccessRecords::new(&self.principal, now, records);
        Conclusion::new(records, self.position, self.goals)
    }

    /// Takes one step's results. Returns `None` if another step is needed.
    ///
    /// # Panics
    /// If `results` do not answer [`Self::reads`] in order.
    pub fn handle_reads(&mut self, results: &[ProvenRead]) -> Option<CheckResult> {
        assert!(results.iter().map(ProvenRead::read).eq(&self.reads), "results must match reads");
        let mark = self.cached_mark.as_ref().and_then(|cached| cached.prove_at_head(&results[0]));
        if let (Some(cached), None) = (self.cached_mark.take(), &mark) {
            self.reads = vec![self.reads[0], cached.read];
            return None;
        }
        let is_first_step = self.first_nonce.is_none();
        self.clocks = self.clocks.with_results(results);
        let nonce = *self.first_nonce.get_or_insert(results[0].nonce());
        let signers_time = self.clocks.signers_time;
        let conclusion = self.draw_conclusion_with_mark(results, mark.as_ref());
        if conclusion.is_proven() {
            return Some(CheckResult { signers_time, ..conclusion.to_result(nonce) });
        }
        if let Some(predecessor) = conclusion.find_proven_predecessor(self.position) {
            return Some(CheckResult { signers_time, ..predecessor.to_result(nonce) });
        }
        let reads = list_next_reads(&conclusion, is_first_step);
        let may_be_raised = conclusion.has_role && conclusion.records.may_group_raise_role();
        (self.earlier_records, self.reads) = (conclusion.records.clone_reads(), reads);
        self.may_inherit_group_role = may_be_raised;
        None
    }
}

/// Lists the early reads of `conclusion`, those that are likely to become early, and the missing ones.
fn list_next_reads(conclusion: &Conclusion<'_>, is_first_step: bool) -> Vec<Read> {
    let records = &conclusion.records;
    let account = records.account.filter(|read| !read.is_inconclusive_mark());
    let first_reads = records.chain.list_documents().chain(account);
    let is_chain_read = !matches!(records.chain.end, ChainEnd::Unread(_));
    let has_parent = records.chain.document.parent().is_some();
    let mut unread_groups = records.list_unread_groups().filter(|_| conclusion.has_role).peekable();
    let (mut repeated, early_reads) = (Vec::new(), conclusion.list_early_reads());
    if has_parent {
        // A chain has too many records to repeat any of them on a guess.
        repeated.extend(early_reads.filter(|_| is_chain_read));
    } else if !is_first_step || unread_groups.peek().is_none() {
        repeated.extend(early_reads.chain(account.map(ProvenRead::read)));
    } else if unread_groups
        .all(|group| first_reads.clone().all(|read| read.follows_answer_for(&group)))
    {
        // Any membership is probably older than that answer, so only a new grant makes a read early.
        let grants = records.list_raising_groups();
        repeated.extend(
            early_reads.chain(grants.flat_map(|(_, grant)| conclusion.list_early_reads_of(grant))),
        );
    } else {
        // Without a recent head of the group's shard, a membership probably makes both reads early.
        repeated.extend(first_reads.map(ProvenRead::read));
    }
    // The account's header replaces a mark that cannot tell.
    let inconclusive_mark = records.account.filter(|_| account.is_none()).map(ProvenRead::read);
    let mut reads = Vec::new();
    for read in repeated {
        if Some(read) != inconclusive_mark && !reads.contains(read) {
            reads.push(*read);
        }
    }
    reads.extend(&conclusion.missing_reads);
    reads
}
