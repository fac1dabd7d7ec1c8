//! One check of a call, with the results of its current step.

use freshledger_planner::PlannedCheck;
use freshledger_verifier::{CheckResult, ProvenRead, ResultSet};
use smallvec::SmallVec;

use super::hinted_reads::HintedReads;
use crate::Error;
use crate::api::check_budget::ReadCharge;

/// Names the check and the step that wait for a read.
#[derive(Clone, Copy)]
pub(crate) struct ReadTag {
    pub(super) check_index: usize,
    pub(super) step_index: u32,
    /// The index among the step's reads, which its hinted reads follow.
    pub(super) read_index: u32,
    pub(super) charge: ReadCharge,
}

pub(super) struct RunningCheck {
    pub(super) check: PlannedCheck,
    pub(super) results: SmallVec<[Option<ProvenRead>; 2]>,
    pub(super) missing_count: usize,
    pub(super) hinted_reads: Option<Box<HintedReads>>,
    pub(super) step_index: u32,
    /// Its part of the call's held records. It is 0 only until the check starts.
    pub(super) held_bytes: usize,
}

impl RunningCheck {
    pub(super) fn new(check: PlannedCheck) -> Self {
        let (results, missing_count, hinted_reads, step_index, held_bytes) = Default::default();
        Self { check, results, missing_count, hinted_reads, step_index, held_bytes }
    }

    /// Records `result`, and returns the step's results if it has ended.
    pub(super) fn record_result(
        &mut self,
        tag: ReadTag,
        result: Result<ProvenRead, Error>,
        shared_results: &ResultSet,
    ) -> Option<Result<Vec<ProvenRead>, Error>> {
        // The read of a wrong hint can outlast its step.
        if tag.step_index != self.step_index {
            return None;
        }
        let read_index = tag.read_index as usize;
        match (&mut self.hinted_reads, self.results.get_mut(read_index), result) {
            (Some(hinted), None, result) => hinted.record_result(read_index, result),
            (None, None, _) => return None,
            (_, Some(_), Err(error)) => return Some(Err(error)),
            (_, Some(slot), Ok(read)) => {
                *slot = Some(read);
                self.missing_count -= 1;
            }
        }
        if self.missing_count > 0 {
            return None;
        }
        let results = std::mem::take(&mut self.results).into_iter().flatten().collect();
        let Some(hinted) = &mut self.hinted_reads else { return Some(Ok(results)) };
        let step = hinted.extend_step(&mut self.check, results, shared_results)?;
        self.hinted_reads = None;
        Some(step)
    }
}

#[expect(clippy::large_enum_variant, reason = "every check starts as a running one")]
pub(super) enum CheckState {
    Running(RunningCheck),
    Finished(Result<CheckResult, Error>),
}

impl CheckState {
    pub(super) fn unwrap_running(&mut self) -> &mut RunningCheck {
        let Self::Running(running) = self else { panic!("a finished check has no step") };
        running
    }

    pub(super) fn unwrap_result(self) -> Result<CheckResult, Error> {
        let Self::Finished(result) = self else { panic!("a running check has no result") };
        result
    }
}
