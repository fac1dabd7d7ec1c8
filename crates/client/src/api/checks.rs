//! Access checks. The verifier's [`Check`] decides; this module performs the reads that it asks for.
//!
//! A check needs up to about 260 reads for each document of its chain, and cannot tell how many in
//! advance. So a call sends its reads in bounded rounds. Started checks precede new ones, which bounds the call's memory, and
//! leaves few checks half done at a timeout. `journal/check-rounds.md` has the measurements.

use std::collections::VecDeque;
use std::time::Instant;

use freshledger_protocol::limits::DOCUMENT_GROUPS_MAX;
use freshledger_protocol::schedule::Class;
use freshledger_protocol::{Identifier, Principal, Read};
use freshledger_verifier::{Check, CheckResult, ProvenRead};

use super::hinted_reads::HintedReads;
use super::reads::{JobTags, ReadCall};
use super::{unwrap_results, unwrap_single};
use crate::call::CallContext;
use crate::{Client, Error};

/// The reads of the document and of the account.
const FIRST_STEP_READS_MAX: usize = 2;
/// A round takes no further step once it has this many reads. Any step of 256 checks fits.
const ROUND_READS_MAX: usize = 256 * (FIRST_STEP_READS_MAX + DOCUMENT_GROUPS_MAX);
/// The checks of a round while no first step has finished.
const INITIAL_CHECKS_MAX: usize = 1_024;
/// A call looks for unreachable accounts at each but the last of this many parts of its timeout.
const TIMEOUT_PART_COUNT: u32 = 4;
/// The first round of a larger batch is an evenly spaced sample of about this many checks.
const SAMPLE_CHECK_COUNT: usize = 32;

#[derive(Clone, Copy)]
pub(super) struct ReadTag {
    check_index: usize,
    step_index: u32,
    /// The index among the step's reads, which its hinted reads follow.
    read_index: u32,
}

/// A check with the results of its current step.
struct RunningCheck {
    check: Check,
    reads: Vec<Option<ProvenRead>>,
    missing_count: usize,
    hinted_reads: Option<Box<HintedReads>>,
    step_index: u32,
}

impl RunningCheck {
    /// Records `result`, and returns the step's results if it has ended.
    fn record_read(
        &mut self,
        tag: ReadTag,
        result: Result<ProvenRead, Error>,
    ) -> Option<Result<Vec<ProvenRead>, Error>> {
        // The read of a wrong hint can outlast its step.
        if tag.step_index != self.step_index {
            return None;
        }
        let read_index = tag.read_index as usize;
        match (&mut self.hinted_reads, self.reads.get_mut(read_index), result) {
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
        let results = unwrap_results(std::mem::take(&mut self.reads));
        let Some(hinted) = &mut self.hinted_reads else { return Some(Ok(results)) };
        let step = hinted.extend_step(&mut self.check, results)?;
        self.hinted_reads = None;
        Some(step)
    }
}

enum CheckState {
    Running(RunningCheck),
    Finished(Result<CheckResult, Error>),
}

impl CheckState {
    fn unwrap_running(&mut self) -> &mut RunningCheck {
        let Self::Running(running) = self else { panic!("a finished check has no step") };
        running
    }

    fn unwrap_result(self) -> Result<CheckResult, Error> {
        let Self::Finished(result) = self else { panic!("a running check has no result") };
        result
    }
}

/// Checks whose steps run together. A stalled shard fails only the checks that need it, but delays
/// the others.
pub(super) struct CheckCall<'a> {
    pub(super) reads: ReadCall<'a, ReadTag>,
    checks: Vec<CheckState>,
    started_at: Instant,
    /// The checks at multiples of this index are in the first round.
    sample_stride: usize,
    /// The other checks start in order. Those below this index have started.
    next_index: usize,
    /// The started checks whose next step waits for a round.
    waiting_indexes: VecDeque<usize>,
    /// The first steps that have finished, and the reads of all later steps of their checks.
    first_step_count: usize,
    dependent_read_count: usize,
    decided_count: usize,
}

impl<'a> CheckCall<'a> {
    pub(super) fn new(context: CallContext<'a>, checks: impl IntoIterator<Item = Check>) -> Self {
        let checks = Vec::from_iter(checks.into_iter().map(|check| {
            CheckState::Running(RunningCheck {
                check,
                reads: Vec::new(),
                missing_count: 0,
                hinted_reads: None,
                step_index: 0,
            })
        }));
        let (sample_stride, next_index) = match checks.len() {
            count @ ..=INITIAL_CHECKS_MAX => (1, count),
            // An odd stride samples both kinds of a batch that alternates between two.
            count => ((count / SAMPLE_CHECK_COUNT) | 1, 0),
        };
        let sample_indexes = (0..checks.len()).step_by(sample_stride);
        let mut call = Self {
            reads: ReadCall::new(context, FIRST_STEP_READS_MAX * sample_indexes.len()),
            checks,
            started_at: context.runtime.get_time(),
            sample_stride,
            next_index,
            waiting_indexes: VecDeque::new(),
            first_step_count: 0,
            dependent_read_count: 0,
            decided_count: 0,
        };
        sample_indexes.for_each(|check_index| _ = call.start_step(check_index));
        call.reads.submit_reads();
        call
    }

    /// Starts `checks` with the account filter. Until one has found it complete, the accounts are
    /// read from their own shards, and one check of each call also reads the filter.
    fn with_account_filter(
        context: CallContext<'a>,
        checks: impl IntoIterator<Item = Check>,
    ) -> Self {
        let is_complete = context.state.is_filter_complete() == Some(true);
        let mut has_probe = false;
        Self::new(
            context,
            checks.into_iter().map(|mut check| {
                if is_complete || !has_probe {
                    has_probe = check.use_account_filter(!is_complete);
                    check.use_filter_cache(
                        &context.state.filter_cache.lock(),
                        context.state.shard_count,
                    );
                }
                check
            }),
        )
    }

    /// Returns the check at `check_index`, which must not have finished.
    pub(super) fn get_check(&mut self, check_index: usize) -> &mut Check {
        &mut self.checks[check_index].unwrap_running().check
    }

    /// Lists the reads of the steps that are in progress.
    pub(super) fn list_pending_reads(&self) -> impl Iterator<Item = &Read> {
        self.checks.iter().flat_map(|state| match state {
            CheckState::Running(running) if running.missing_count > 0 => running.check.reads(),
            _ => &[],
        })
    }

    /// Turns waiting steps, and then new checks, into jobs. A new check counts with its first step
    /// and the mean number of later reads of the earlier ones, because that step returns a grant for
    /// each group read. Whatever that estimate is, a round starts at least one unsent step.
    pub(super) fn start_round(&mut self) {
        let mut free_count = ROUND_READS_MAX;
        while free_count > 0
            && let Some(check_index) = self.waiting_indexes.pop_front()
        {
            free_count = free_count.saturating_sub(self.start_step(check_index));
        }
        let (mean_count, new_count_max) =
            match self.dependent_read_count.checked_div(self.first_step_count) {
                Some(mean_count) => (mean_count, self.checks.len()),
                None => (0, INITIAL_CHECKS_MAX),
            };
        let required_count = ROUND_READS_MAX.min(FIRST_STEP_READS_MAX + mean_count);
        let end_index = self.checks.len().min(self.next_index + new_count_max);
        while self.next_index < end_index && free_count >= required_count {
            let read_count = match self.next_index.is_multiple_of(self.sample_stride) {
                true => 0,
                false => self.start_step(self.next_index),
            };
            free_count =
                free_count.saturating_sub(read_count.max(FIRST_STEP_READS_MAX) + mean_count);
            self.next_index += 1;
        }
        self.reads.submit_reads();
    }

    /// Fails the checks whose next step has not started.
    fn expire_unsent_steps(&mut self) {
        let (context, sample_stride) = (self.reads.call.context, self.sample_stride);
        let start_index = std::mem::replace(&mut self.next_index, self.checks.len());
        let new_indexes = (start_index..self.checks.len())
            .filter(|check_index| !check_index.is_multiple_of(sample_stride));
        for check_index in std::mem::take(&mut self.waiting_indexes).into_iter().chain(new_indexes)
        {
            let shard = context.compute_shard(&self.get_check(check_index).reads()[0]);
            self.fail_check(check_index, context.state.describe_timeout(shard, false));
        }
    }

    /// Returns the number of the step's reads.
    fn start_step(&mut self, check_index: usize) -> usize {
        let running = self.checks[check_index].unwrap_running();
        let context = self.reads.call.context;
        running.missing_count = running.check.reads().len();
        running.reads = vec![None; running.missing_count];
        // A restore's follow-ups add the ancestors to its first step.
        let hinted_reads = match (context.class, running.step_index) {
            (Class::Restore, 0) => Vec::new(),
            _ => context.state.parent_hints.list_reads(&running.check),
        };
        running.hinted_reads = HintedReads::new(running.missing_count, &hinted_reads);
        for (read_index, read) in (0..).zip(running.check.reads().iter().chain(&hinted_reads)) {
            let tag = ReadTag { check_index, step_index: running.step_index, read_index };
            self.reads.add_read(context.compute_shard(read), *read, tag);
        }
        if running.step_index > 0 {
            self.dependent_read_count += hinted_reads.len();
        }
        running.missing_count + hinted_reads.len()
    }

    /// Records one job's `reads`, and calls `handle_step` for each check whose step they complete.
    pub(super) fn record_reads(
        &mut self,
        tags: JobTags<ReadTag>,
        reads: Result<Vec<ProvenRead>, Error>,
        mut handle_step: impl FnMut(&mut Self, usize, Vec<ProvenRead>),
    ) {
        let mut reads = reads.map(Vec::into_iter);
        for tag in tags {
            let read = match &mut reads {
                Ok(reads) => Ok(reads.next().expect("a job has a result for each read")),
                Err(error) => Err(error.clone()),
            };
            let step = match &mut self.checks[tag.check_index] {
                CheckState::Running(running) => running.record_read(tag, read),
                CheckState::Finished(Ok(_)) => None,
                CheckState::Finished(Err(_)) => read.err().map(Err),
            };
            match step {
                Some(Ok(results)) => handle_step(self, tag.check_index, results),
                Some(Err(error)) => self.fail_check(tag.check_index, error),
                None => {}
            }
        }
    }

    fn fail_check(&mut self, check_index: usize, error: Error) {
        let earlier = match &self.checks[check_index] {
            CheckState::Finished(Err(earlier)) => Some(earlier.clone()),
            _ => None,
        };
        self.checks[check_index] = CheckState::Finished(Err(error.keep_more_severe(earlier)));
    }

    /// Passes a step's `reads` to its check, which then finishes or waits for a round.
    pub(super) fn finish_step(&mut self, check_index: usize, reads: &[ProvenRead]) {
        if let Some(is_complete) = reads.iter().find_map(ProvenRead::is_filter_complete) {
            self.reads.call.context.state.record_filter_state(is_complete);
        }
        let running = self.checks[check_index].unwrap_running();
        let is_first_step = running.step_index == 0;
        running.step_index += 1;
        self.first_step_count += usize::from(is_first_step);
        let CallContext { runtime, state, .. } = self.reads.call.context;
        state.parent_hints.record_results(reads);
        state.filter_cache.lock().record_results(reads);
        let now = runtime.get_unix_time();
        running.check.set_client_time(now);
        if let Some(result) = running.check.handle_reads(reads) {
            if let Some(signers_time) = result.signers_time {
                state.clock_alert.compare_clocks(
                    signers_time,
                    now,
                    runtime.get_time() - self.started_at,
                );
            }
            self.checks[check_index] = CheckState::Finished(Ok(result));
            self.decided_count += 1;
            return;
        }
        self.dependent_read_count += running.check.reads().len();
        // After its second step a check holds a result for each group, so it goes first.
        match is_first_step {
            true => self.waiting_indexes.push_back(check_index),
            false => self.waiting_indexes.push_front(check_index),
        }
    }

    /// Repeats each first step that lacks only a read of its account from an unreachable cell, with
    /// the filter of the document's shard instead. That may have become complete since the last read.
    fn avoid_unreachable_accounts(&mut self) {
        let context = self.reads.call.context;
        for (check_index, state) in self.checks.iter_mut().enumerate() {
            if let CheckState::Running(running @ RunningCheck { step_index: 0, .. }) = state
                && let [Some(_), None, ..] = running.reads[..]
                && context.state.is_unreachable(context.compute_shard(&running.check.reads()[1]))
            {
                running.check.use_only_document_filter();
                // The results of the abandoned step then belong to an earlier one.
                running.step_index += 1;
                self.waiting_indexes.push_back(check_index);
            }
        }
    }

    fn has_unsent_step(&self) -> bool {
        !self.waiting_indexes.is_empty() || self.next_index < self.checks.len()
    }

    pub(super) async fn run_steps(mut self) -> Vec<Result<CheckResult, Error>> {
        let CallContext { runtime, deadline, .. } = self.reads.call.context;
        let started_at = self.started_at;
        let timeout_part = (deadline - started_at) / TIMEOUT_PART_COUNT;
        let mut part_ends =
            (1..TIMEOUT_PART_COUNT).map(|index| started_at + timeout_part * index).peekable();
        while self.decided_count < self.checks.len() {
            while self.has_unsent_step() && !self.reads.wait_for_earlier_read().await {
                match runtime.get_time() < deadline {
                    true => self.start_round(),
                    false => self.expire_unsent_steps(),
                }
            }
            if let Some(&part_end) = part_ends.peek()
                && !self.reads.call.wait_for_result(part_end).await
                && self.reads.call.has_pending_job()
            {
                part_ends.next();
                self.avoid_unreachable_accounts();
                continue;
            }
            let Some((tags, reads)) = self.reads.receive_reads().await else { break };
            self.record_reads(tags, reads, |call, index, reads| call.finish_step(index, &reads));
        }
        self.checks.into_iter().map(CheckState::unwrap_result).collect()
    }
}

impl Client {
    /// Returns whether `principal` may access `document`, and with which role.
    pub async fn check(
        &self,
        document: &Identifier,
        principal: &Principal,
    ) -> Result<CheckResult, Error> {
        let check = Check::new(document, principal.clone());
        unwrap_single(CheckCall::with_account_filter(self.begin_call(), [check]).run_steps().await)
    }

    /// Performs any number of checks, and returns a result for each, in order. Each allow rests on an
    /// instant of its own, so the results are not a snapshot.
    ///
    /// If a shard is unavailable, the call ends at its timeout and only the checks that need that
    /// shard fail. To use each result as it arrives, run [`Self::check`] calls concurrently.
    pub async fn check_many(
        &self,
        checks: &[(Identifier, Principal)],
    ) -> Vec<Result<CheckResult, Error>> {
        let checks =
            checks.iter().map(|(document, principal)| Check::new(document, principal.clone()));
        CheckCall::with_account_filter(self.begin_call(), checks).run_steps().await
    }
}
