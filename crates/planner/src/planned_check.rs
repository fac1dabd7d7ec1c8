//! A check as a sequence of steps, each of which is a list of parallel reads.
//!
//! The first step reads the document and the account. Each later one reads what the verifier still
//! lacks, and any further read only saves a step. Without a parent or an expiry, a check takes at most
//! two steps, or four with groups. Each ancestor adds one, unless it was predicted, and so does each
//! level of nested groups.

use freshledger_protocol::{Identifier, ObjectKey, ObjectKind, Principal, Read, Role, UnixTime};
use freshledger_verifier::{
    Chain, ChainEnd, CheckDriver, CheckResult, CheckStep, Goals, ProvenRead, Query, ResultSet,
    TooManyGroups, evaluate_check,
};

use crate::next_reads::list_next_reads;

/// Up to this many results are searched without an index.
const UNINDEXED_RESULTS_MAX: usize = 16;

/// One check in progress. Perform [`Self::reads`], pass the results to [`Self::record_results`], and
/// repeat that until [`Self::plan_step`] returns the result.
#[derive(Debug, Clone)]
pub struct PlannedCheck {
    driver: CheckDriver,
    reads: Vec<Read>,
    finished_step_count: u32,
    /// Whether the earlier steps leave open that a group of an unread ancestor raises the role.
    may_inherit_group_role: bool,
}

impl PlannedCheck {
    /// Starts a check of `principal`'s access to `document`.
    pub fn new(document: &Identifier, principal: Principal) -> Self {
        Self::with_goals(document, principal, Goals::ALL)
    }

    /// Like [`Self::new`], and proves only `goals`.
    pub fn with_goals(document: &Identifier, principal: Principal, goals: Goals) -> Self {
        Self::for_query(Query::for_document(ObjectKey::for_document(document), principal, goals))
    }

    /// Starts a check that repeats no read for [`CheckResult::version`], and omits it instead. It
    /// also omits the role that a trashed document would give.
    pub fn for_restore(document: &Identifier, principal: Principal) -> Self {
        Self::with_goals(document, principal, Goals::RESTORE)
    }

    /// Starts a check that finds out whether `document` is trashed or deleted through an ancestor.
    pub fn for_status(document: ObjectKey) -> Self {
        Self::for_query(Query::for_status(document))
    }

    /// Starts a check that allows if `principal` is an active account and a member of `group`.
    pub fn for_membership(group: &Identifier, principal: Principal) -> Self {
        Self::for_query(Query::for_group(ObjectKey::for_group(group), principal))
    }

    /// Starts a check of `query`.
    pub fn for_query(query: Query) -> Self {
        Self {
            reads: query.list_first_reads(),
            driver: CheckDriver::new(query),
            finished_step_count: 0,
            may_inherit_group_role: false,
        }
    }

    /// Drops the results of the earlier steps, so that a first step is next.
    pub fn restart(&mut self) {
        self.driver.clear_results();
        self.reads = self.driver.get_query().list_first_reads();
        self.finished_step_count = 0;
        self.may_inherit_group_role = false;
    }

    /// Returns what the check asks.
    pub fn get_query(&self) -> &Query {
        self.driver.get_query()
    }

    /// Lists the results that the check holds from its earlier steps.
    pub fn list_results(&self) -> impl Iterator<Item = &ProvenRead> {
        self.driver.list_results()
    }

    /// See [`CheckDriver::set_client_time`].
    pub fn set_client_time(&mut self, now: UnixTime) {
        self.driver.set_client_time(now);
    }

    /// Returns the reads of the next step. They may run in parallel under different nonces, all
    /// created after the previous step's results were delivered by the same tracker.
    pub fn reads(&self) -> &[Read] {
        &self.reads
    }

    /// Lists the reads of ancestors, memberships and the account that are missing from `results`,
    /// which answer [`Self::reads`], and from `shared_results`.
    pub fn list_dependent_reads(
        &self,
        results: &[ProvenRead],
        shared_results: &ResultSet,
    ) -> Vec<Read> {
        // Most documents lead to no further read, which needs no evaluation to see.
        if let [subject, _account] = results
            && matches!(subject.read(), Read::Access { .. })
            && subject.header().is_none_or(|it| it.parent.is_none() && !it.has_blocks())
            && subject.entries().iter().all(|it| !matches!(it.principal, Principal::Group(_)))
        {
            return Vec::new();
        }
        let mut reads = self.list_missing_reads(results, shared_results);
        reads.retain(|read| !matches!(read, Read::Time { .. }));
        reads
    }

    /// Lists the reads that the check would lack after it has recorded the step's `results`.
    fn list_missing_reads(&self, results: &[ProvenRead], shared_results: &ResultSet) -> Vec<Read> {
        let mut index = ResultSet::default();
        let is_unindexed = results.len() <= UNINDEXED_RESULTS_MAX;
        results.iter().filter(|_| !is_unindexed).for_each(|it| _ = index.insert_result(it.clone()));
        let find_result = |read: &Read| {
            let result = match is_unindexed {
                true => results.iter().rfind(|result| result.read() == read),
                false => index.find_result(read),
            };
            result.or_else(|| self.find_earlier_result(read, shared_results)).map(|it| &**it)
        };
        let query = self.driver.get_query();
        let subject =
            find_result(query.get_subject_read()).expect("a first step reads the subject");
        evaluate_check(query, self.driver.compute_time(results), subject, find_result).missing_reads
    }

    fn find_earlier_result<'a>(
        &'a self,
        read: &Read,
        shared_results: &'a ResultSet,
    ) -> Option<&'a ProvenRead> {
        self.driver.find_result(read).or_else(|| shared_results.find_result(read))
    }

    /// Lists the reads of the ancestors, nearest first, and then of the groups that `predict_objects`
    /// expects for the document that the next step reads for the first time. It repeats no read, so a
    /// prediction cannot keep the check from ending.
    pub fn list_predicted_reads(
        &self,
        shared_results: &ResultSet,
        predict_objects: impl FnOnce(&ObjectKey) -> Vec<ObjectKey>,
    ) -> Vec<Read> {
        let document = self.reads.iter().rfind(|read| is_chain_read(read));
        let Some(document) = document.filter(|read| self.driver.find_result(read).is_none()) else {
            return Vec::new();
        };
        let (query, mut reads) = (self.driver.get_query(), Vec::new());
        let is_access = matches!(document, Read::Access { .. });
        for object in predict_objects(document.object()) {
            let read = match object.kind {
                ObjectKind::Document if is_access => query.build_access_read(object),
                ObjectKind::Document => Read::Header { object },
                ObjectKind::Group if self.may_inherit_group_role => {
                    query.build_membership_read(object)
                }
                _ => continue,
            };
            if !(reads.contains(&read)
                || self.reads.contains(&read)
                || self.find_earlier_result(&read, shared_results).is_some())
            {
                reads.push(read);
            }
        }
        reads
    }

    /// Returns whether `results`, which answer [`Self::reads`], confirm that the check needs the
    /// predicted `read`.
    pub fn confirms_prediction(
        &self,
        results: &[ProvenRead],
        shared_results: &ResultSet,
        read: &Read,
    ) -> bool {
        if !is_chain_read(read) {
            return self.list_missing_reads(results, shared_results).contains(read);
        }
        // An evaluation would also visit every grant, once for each ancestor.
        let query = self.driver.get_query();
        let find_result = |read: Read| {
            let result = results.iter().rfind(|result| *result.read() == read);
            result.or_else(|| self.find_earlier_result(&read, shared_results)).map(|it| &**it)
        };
        let find_document = |object| {
            find_result(query.build_access_read(object))
                .or_else(|| find_result(Read::Header { object }))
        };
        find_result(*query.get_subject_read())
            .is_some_and(|it| Chain::new(it, find_document).end == ChainEnd::Unread(*read.object()))
    }

    /// Appends a read that is or may become one of [`Self::list_dependent_reads`] to the current step.
    pub fn add_dependent_read(&mut self, read: Read) {
        self.reads.push(read);
    }

    /// Takes one step's results.
    ///
    /// # Panics
    /// If `results` do not answer [`Self::reads`] in order.
    pub fn record_results(&mut self, results: &[ProvenRead]) {
        assert!(results.iter().map(|it| it.read()).eq(&self.reads), "results must match reads");
        self.driver.record_results(results);
        self.finished_step_count += 1;
    }

    /// Returns whether `shared_results` answer a read that [`Self::plan_step`] has selected.
    pub fn is_plan_outdated(&self, shared_results: &ResultSet) -> bool {
        self.finished_step_count > 0
            && self.reads.iter().any(|read| shared_results.find_result(read).is_some())
    }

    /// Returns the check's result, or else selects the reads of its next step. Until those are sent, it
    /// may be called again with further `shared_results`, which are those of other checks of the call.
    ///
    /// # Panics
    /// If no step has finished.
    pub fn plan_step(
        &mut self,
        shared_results: &ResultSet,
    ) -> Option<Result<CheckResult, TooManyGroups>> {
        let conclusion = match self.driver.decide_check(shared_results) {
            CheckStep::Decided(result) => return Some(Ok(result)),
            CheckStep::TooManyGroups => return Some(Err(TooManyGroups)),
            CheckStep::Undecided(conclusion) => conclusion,
        };
        let paths = conclusion.evaluation.paths.as_ref();
        self.may_inherit_group_role = self.driver.get_query().get_member().is_some()
            && paths.is_some_and(|paths| paths.direct_role < Some(Role::Owner));
        self.reads = list_next_reads(conclusion, self.finished_step_count == 1);
        None
    }
}

/// Returns whether the result of `read` can be a document of a check's chain.
pub(crate) fn is_chain_read(read: &Read) -> bool {
    read.object().kind == ObjectKind::Document
        && matches!(read, Read::Access { .. } | Read::Entry { .. } | Read::Header { .. })
}
