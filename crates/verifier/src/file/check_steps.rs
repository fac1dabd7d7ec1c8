//! The reads of each step of a saved check.
//!
//! Up to version 3, a file holds proofs, but not the reads that they answer. So these rules are a part
//! of its format, which `docs/reference/saved-files.md` defines. From version 4 on, it lists its reads,
//! and is valid if their results decide the check, whichever they are.

use std::cell::Cell;

use freshledger_protocol::limits::SHARD_READS_MAX;
use freshledger_protocol::{ObjectKind, Read};

use crate::evaluator::{ChainEnd, Evaluation, Query};
use crate::{
    Certified, CheckDriver, CheckResult, CheckStep, Conclusion, Decision, InvalidProof, ProvenRead,
    ReadResult, ResultSet, TooManyGroups, evaluate_check,
};

/// A check's result, and [`SavedCheck::is_account_unvalidated`](super::SavedCheck).
type Outcome = (CheckResult, bool);

#[derive(Debug)]
pub(super) struct CheckSteps {
    driver: CheckDriver,
    /// The reads of the next step.
    pub(super) reads: Vec<Read>,
    pub(super) format_version: u32,
    /// While a file with listed reads is verified, the reads of its later steps, in reverse order.
    pub(super) listed_reads: Option<Vec<Vec<Read>>>,
}

impl CheckSteps {
    pub(super) fn new(query: Query) -> Self {
        let format_version = match query.get_member() {
            Some(member) if member.kind == ObjectKind::Group => 5,
            _ if query.goals.sufficient_role.is_some() => 4,
            _ => 2,
        };
        let (reads, driver) = (query.list_first_reads(), CheckDriver::new(query));
        Self { reads, driver, format_version, listed_reads: None }
    }

    /// Selects the rules below version 5, before the first step.
    pub(super) fn ignore_supergroups(&mut self) {
        let mut query = self.driver.get_query().clone();
        query.ignore_supergroups();
        *self = Self::new(query);
    }

    /// Takes the results of `self.reads`. Returns `None` if another step is needed.
    pub(super) fn handle_reads(
        &mut self,
        results: &[ProvenRead],
    ) -> Result<Option<Outcome>, InvalidProof> {
        if results.iter().any(|result| result.needs_version_3()) {
            if self.format_version == 1 {
                return Err(InvalidProof::FieldMismatch("format_version"));
            }
            let is_new_format = results.iter().any(|result| result.get_extension().is_some());
            self.format_version = self.format_version.max(if is_new_format { 4 } else { 3 });
        }
        let previous = self.driver.find_result(self.driver.get_query().get_subject_read()).cloned();
        self.driver.record_results(results);
        if self.format_version == 1 {
            return self.finish_version_1_step(&results[0], previous.as_ref());
        }
        if let Some(reads) = self.listed_reads.as_mut().and_then(Vec::pop) {
            self.reads = reads;
            return Ok(None);
        }
        let (no_results, is_listed) = (ResultSet::default(), self.format_version >= 4);
        let adjust_reads = |evaluation: &mut Evaluation<'_, Certified>| {
            if !is_listed {
                self.require_open_groups(evaluation);
                self.require_group_time(evaluation);
            }
        };
        match self.driver.decide_with_rule(&no_results, adjust_reads) {
            CheckStep::Decided(result) => return Ok(Some((result, false))),
            CheckStep::Undecided(next) => self.reads = list_next_reads(&next, previous.is_none()),
            CheckStep::TooManyGroups => return Err(InvalidProof::TooManyGroups(TooManyGroups)),
        }
        self.reads.truncate(if is_listed { SHARD_READS_MAX } else { usize::MAX });
        Ok(None)
    }

    /// A file reads each group above the direct role, even one that is below another group's.
    fn require_open_groups(&self, evaluation: &mut Evaluation<'_, Certified>) {
        let groups = evaluation.list_open_paths().iter().map(|(group, _)| *group);
        let reads =
            Vec::from_iter(groups.map(|it| self.driver.get_query().build_membership_read(it)));
        evaluation.missing_reads.extend(reads);
        evaluation.missing_reads.sort_unstable();
        evaluation.missing_reads.dedup();
    }

    /// A file reads the time for any expiring membership, even for one that no longer matters.
    fn require_group_time(&self, evaluation: &mut Evaluation<'_, Certified>) {
        let untimed = self.driver.list_results().filter(|result| result.lacks_time());
        let groups =
            untimed.map(|it| *it.read().object()).filter(|it| it.kind == ObjectKind::Group);
        if let Some(object) = groups.min()
            && evaluation.paths.is_some()
            && !evaluation.chain.list_documents().any(ReadResult::lacks_time)
            && self.driver.find_result(&Read::Time { object }).is_none()
        {
            evaluation.missing_reads.retain(|read| !matches!(read, Read::Time { .. }));
            evaluation.missing_reads.push(Read::Time { object });
        }
    }

    /// In version 1, only the first step reads the account. Each later step reads the document, and the
    /// raising groups of its `previous` state, on which it then decides.
    fn finish_version_1_step(
        &mut self,
        current: &ProvenRead,
        previous: Option<&ProvenRead>,
    ) -> Result<Option<Outcome>, InvalidProof> {
        let (driver, no_results, clocks) = (&self.driver, ResultSet::default(), Cell::default());
        let find_account = |read: &Read| match read {
            Read::Header { .. } => driver.find_result(read).map(|result| &**result),
            _ => None,
        };
        let group_reads =
            evaluate_check(driver.get_query(), Default::default(), current, find_account)
                .missing_reads;
        let mut conclusion = driver.draw_conclusion(current, &no_results, &clocks);
        let mut version = None;
        if !group_reads.is_empty() {
            let earlier = previous.map(|it| driver.draw_conclusion(it, &no_results, &clocks));
            let Some(earlier) = earlier.filter(|it| is_decided_by(current, &it.evaluation)) else {
                self.reads.splice(1.., group_reads);
                return Ok(None);
            };
            if earlier.evaluation.decision != conclusion.evaluation.decision {
                return Err(InvalidProof::ContradictedDecision);
            }
            (conclusion, version) = (earlier, previous.map(|previous| previous.version()));
        }
        let result = driver.build_result(&conclusion, clocks.get());
        // These rules do not read a group that only the newest state names.
        let step = driver.decide_with_rule(&no_results, |it| it.missing_reads.clear());
        let result = CheckResult { version: version.unwrap_or(result.version), ..result };
        Ok(Some((result, matches!(step, CheckStep::Undecided(_)))))
    }
}

/// Lists the reads of the next step from version 2 on.
fn list_next_reads(conclusion: &Conclusion<'_>, is_first_step: bool) -> Vec<Read> {
    let Evaluation { chain, account, missing_reads, .. } = &conclusion.evaluation;
    let (document, account) = (chain.get_subject(), account.map(ReadResult::read));
    let repeated: Vec<_> = if matches!(chain.end, ChainEnd::Unread(_)) {
        Vec::new()
    } else if document.parent().is_some() {
        conclusion.list_early_reads().collect()
    } else if is_first_step && !conclusion.evaluation.list_open_paths().is_empty() {
        [document.read()].into_iter().chain(account).collect()
    } else {
        conclusion.list_early_reads().chain(account).collect()
    };
    let mut reads = missing_reads.clone();
    for read in repeated {
        if !reads[missing_reads.len()..].contains(read) {
            reads.push(*read);
        }
    }
    reads
}

/// Returns whether version 1 decides by `earlier`, whose document `current` has replaced. An allow
/// through groups needs a membership that is proven to have held together with that document.
fn is_decided_by(current: &ProvenRead, earlier: &Evaluation<'_, Certified>) -> bool {
    let previous = earlier.chain.get_subject();
    let last_read = if current.version() == previous.version() { current } else { previous };
    let is_validated = |membership: &ReadResult<Certified>| {
        let known_size = last_read.get_request_start().known_sizes[membership.shard().index()];
        membership.entries()[0].added_index.is_some_and(|added_index| added_index < known_size)
    };
    earlier.decision == Decision::Denied
        || earlier.list_deciding_paths().iter().any(|path| {
            path.entries.get(1).is_none_or(|membership| is_validated(membership.record))
        })
}
