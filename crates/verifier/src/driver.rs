//! Turns the evaluation of proven reads into a check's result, once its witnesses held at one instant.
//!
//! The driver takes the results of any reads in any order, so which reads a client sends affects only
//! its speed. The client's one duty is that each nonce was created after the call began.
//!
//! A document that is written all the time cannot starve a check. Its new state makes only the reads
//! of other records early, and stays the newest proven one meanwhile. Only changes to the witnesses
//! themselves add steps.

use std::cell::Cell;

use freshledger_protocol::{Nonce, ObjectKey, Read, UnixTime};

use crate::clocks::Clocks;
use crate::evaluator::{Evaluation, Query, evaluate_with_entries};
use crate::{Certified, CheckResult, Conclusion, ProvenRead, ResultSet};

/// One check in progress. Alternate [`Self::record_results`] and [`Self::decide_check`].
#[derive(Debug, Clone)]
pub struct CheckDriver {
    query: Query,
    clocks: Clocks,
    /// The newest result of the subject's read, and the one that it replaced in the last step.
    subject: Option<ProvenRead>,
    replaced_subject: Option<ProvenRead>,
    /// The nonce of the first read of the subject.
    first_nonce: Option<Nonce>,
    /// The newest result of each other read.
    results: ResultSet,
}

impl CheckDriver {
    /// Starts a check. Its first step must read the subject of `query`.
    pub fn new(query: Query) -> Self {
        let (clocks, subject, replaced_subject, first_nonce, results) = Default::default();
        Self { query, clocks, subject, replaced_subject, first_nonce, results }
    }

    /// Returns what the check asks.
    pub fn get_query(&self) -> &Query {
        &self.query
    }

    /// Drops all results. The time does not go back.
    pub fn clear_results(&mut self) {
        *self = Self { clocks: self.clocks, ..Self::new(self.query.clone()) };
    }

    /// Returns the newest result of `read`.
    pub fn find_result(&self, read: &Read) -> Option<&ProvenRead> {
        let subject = self.subject.as_ref().filter(|subject| subject.read() == read);
        subject.or_else(|| self.results.find_result(read))
    }

    /// Lists the results that the check holds, in an arbitrary order.
    pub fn list_results(&self) -> impl Iterator<Item = &ProvenRead> {
        self.subject.iter().chain(&self.replaced_subject).chain(self.results.list_results())
    }

    /// Takes the client's wall clock, read after a step's results have arrived. Without it, only the
    /// signers' clocks decide whether an entry has expired.
    pub fn set_client_time(&mut self, now: UnixTime) {
        self.clocks.client_time = self.clocks.client_time.max(now);
    }

    /// Returns the time by which the check would judge expiries after it has recorded `results`.
    pub fn compute_time(&self, results: &[ProvenRead]) -> UnixTime {
        self.clocks.with_results(results).get_latest_time()
    }

    /// Takes one step's `results`. Each replaces any earlier result of its read.
    pub fn record_results(&mut self, results: &[ProvenRead]) {
        self.clocks = self.clocks.with_results(results);
        self.replaced_subject = None;
        for result in results.iter().cloned() {
            if result.read() == self.query.get_subject_read() {
                self.first_nonce.get_or_insert(result.nonce());
                self.replaced_subject = self.subject.replace(result);
            } else {
                self.results.insert_result(result);
            }
        }
    }

    /// Returns the check's result, or else what it lacks. `shared_results` are those of other checks of
    /// the same call, and answer the reads for which this one has none.
    ///
    /// # Panics
    /// If the subject has no result.
    pub fn decide_check<'a>(&'a self, shared_results: &'a ResultSet) -> CheckStep<'a> {
        self.decide_with_rule(shared_results, |_| {})
    }

    /// Like [`Self::decide_check`]. `adjust_reads` applies a saved file's rule for the missing reads.
    pub(crate) fn decide_with_rule<'a>(
        &'a self,
        shared_results: &'a ResultSet,
        adjust_reads: impl Fn(&mut Evaluation<'a, Certified>),
    ) -> CheckStep<'a> {
        let clocks = Cell::new(self.clocks);
        let evaluate_subject = |subject| {
            let mut conclusion = self.draw_conclusion(subject, shared_results, &clocks);
            adjust_reads(&mut conclusion.evaluation);
            conclusion
        };
        let current = evaluate_subject(self.subject.as_ref().expect("the subject was read"));
        if current.is_proven() {
            return CheckStep::Decided(self.build_result(&current, clocks.get()));
        }
        if current.evaluation.is_too_large && current.evaluation.missing_reads.is_empty() {
            return CheckStep::TooManyGroups;
        }
        // The subject's new state can make other reads early although it changes nothing.
        if current.evaluation.missing_reads.is_empty()
            && let Some(previous) = self.replaced_subject.as_ref().map(evaluate_subject)
            && previous.is_proven()
            && previous.evaluation.decision == current.evaluation.decision
            && previous.get_path().map(|it| it.role) == current.get_path().map(|it| it.role)
        {
            return CheckStep::Decided(self.build_result(&previous, clocks.get()));
        }
        CheckStep::Undecided(current)
    }

    /// Evaluates the check with this result of the subject. It advances `clocks` by the shared results
    /// that it uses, and judges every expiry by the final time.
    pub(crate) fn draw_conclusion<'a>(
        &'a self,
        subject: &'a ProvenRead,
        shared_results: &'a ResultSet,
        clocks: &Cell<Clocks>,
    ) -> Conclusion<'a> {
        let find_shared_result = |read: &Read| {
            let result = shared_results.find_result(read)?;
            clocks.set(clocks.get().with_results(std::slice::from_ref(result)));
            Some(result)
        };
        let find_result = |read: &Read| {
            self.results.find_result(read).or_else(|| find_shared_result(read)).map(|it| &**it)
        };
        let list_entry_reads = |object: &ObjectKey| {
            [&self.results, shared_results].map(|results| results.list_entry_reads(object)).concat()
        };
        loop {
            let now = clocks.get().get_latest_time();
            let evaluation =
                evaluate_with_entries(&self.query, now, subject, find_result, list_entry_reads);
            if clocks.get().get_latest_time() == now {
                return Conclusion::new(evaluation);
            }
        }
    }

    pub(crate) fn build_result(&self, conclusion: &Conclusion<'_>, clocks: Clocks) -> CheckResult {
        let evaluation @ Evaluation { decision, reason, chain, .. } = &conclusion.evaluation;
        // A block is read after its document, whose earlier version may lack it.
        let subject = evaluation.find_own_block().unwrap_or(chain.get_subject());
        let path = conclusion.get_path();
        CheckResult {
            decision: *decision,
            grant: path.map(|path| Box::new(path.to_deciding_grant(chain))),
            reason: *reason,
            ancestor: evaluation.find_denying_ancestor().cloned(),
            shard: subject.shard(),
            size: subject.size(),
            version: subject
                .version()
                .filter(|_| path.is_none_or(|it| conclusion.proves_version(it))),
            nonce: self.first_nonce.expect("the subject was read"),
            signers_time: clocks.signers_time,
        }
    }
}

/// The result of [`CheckDriver::decide_check`].
#[expect(
    clippy::large_enum_variant,
    reason = "it is returned once for each step, and never stored"
)]
pub enum CheckStep<'a> {
    /// The check has ended.
    Decided(CheckResult),
    /// The check needs its missing reads, and its early reads again, under later nonces.
    Undecided(Conclusion<'a>),
    /// The check has failed with [`TooManyGroups`](crate::TooManyGroups).
    TooManyGroups,
}
