//! Access checks. The verifier's [`Check`] decides; this module performs the reads that it asks for.
//!
//! A check needs up to about 260 reads for each document of its chain, and cannot tell how many in
//! advance. So a call sends its reads in bounded rounds. Started checks precede new ones, which bounds the call's memory, and
//! leaves few checks half done at a timeout. `journal/check-rounds.md` has the measurements.

use std::collections::VecDeque;
use std::time::Instant;

use freshledger_protocol::limits::DOCUMENT_GROUPS_MAX;
use freshledger_protocol::{Identifier, Principal};
use freshledger_verifier::{Check, CheckResult, ProvenRead};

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
/// The first round of a larger batch is an evenly spaced sample of about this many checks.
const SAMPLE_CHECK_COUNT: usize = 32;

/// The index of a check, and the index of a read in that check's current step.
type ReadTag = (usize, usize);

/// A check with the results of its current step.
struct RunningCheck {
    check: Check,
    reads: Vec<Option<ProvenRead>>,
    missing_count: usize,
    is_first_step: bool,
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
/// each further round.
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
}

impl<'a> CheckCall<'a> {
    pub(super) fn new(context: CallContext<'a>, checks: impl IntoIterator<Item = Check>) -> Self {
        let checks = Vec::from_iter(checks.into_iter().map(|check| {
            CheckState::Running(RunningCheck {
                check,
                reads: Vec::new(),
                missing_count: 0,
                is_first_step: true,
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
                }
                check
            }),
        )
    }

    /// Returns the check at `check_index`, which must not have finished.
    pub(super) fn get_check(&mut self, check_index: usize) -> &mut Check {
        &mut self.checks[check_index].unwrap_running().check
    }

    /// Turns waiting steps, and then new checks, into jobs. A new check counts with the mean number
    /// of reads of the earlier ones, because its first step returns a grant for each group read.
    pub(super) fn start_round(&mut self) {
        let mut free_count = ROUND_READS_MAX;
        while free_count > 0
            && let Some(check_index) = self.waiting_indexes.pop_front()
        {
            free_count = free_count.saturating_sub(self.start_step(check_index));
        }
        let new_count = match self.dependent_read_count.checked_div(self.first_step_count) {
            Some(mean_count) => free_count / (FIRST_STEP_READS_MAX + mean_count),
            None => INITIAL_CHECKS_MAX,
        };
        let end_index = self.checks.len().min(self.next_index + new_count);
        for check_index in std::mem::replace(&mut self.next_index, end_index)..end_index {
            if !check_index.is_multiple_of(self.sample_stride) {
                self.start_step(check_index);
            }
        }
        self.reads.submit_reads();
    }

    /// Returns the number of the step's reads.
    fn start_step(&mut self, check_index: usize) -> usize {
        let running = self.checks[check_index].unwrap_running();
        let context = self.reads.call.context;
        running.missing_count = running.check.reads().len();
        running.reads = vec![None; running.missing_count];
        for (read_index, read) in running.check.reads().iter().enumerate() {
            self.reads.add_read(context.compute_shard(read), *read, (check_index, read_index));
        }
        running.missing_count
    }

    /// Records one job's `reads`, and calls `handle_step` for each check whose step they complete.
    pub(super) fn record_reads(
        &mut self,
        tags: JobTags<ReadTag>,
        reads: Result<Vec<ProvenRead>, Error>,
        mut handle_step: impl FnMut(&mut Self, usize, Vec<ProvenRead>),
    ) {
        let reads = reads.unwrap_or_else(|error| {
            tags.iter().for_each(|&(check_index, _)| self.fail_check(check_index, error.clone()));
            Vec::new()
        });
        for ((check_index, read_index), read) in tags.into_iter().zip(reads) {
            let CheckState::Running(running) = &mut self.checks[check_index] else { continue };
            running.reads[read_index] = Some(read);
            running.missing_count -= 1;
            if running.missing_count == 0 {
                let reads = unwrap_results(std::mem::take(&mut running.reads));
                handle_step(self, check_index, reads);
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
        let is_first_step = std::mem::take(&mut running.is_first_step);
        self.first_step_count += usize::from(is_first_step);
        let CallContext { runtime, state, .. } = self.reads.call.context;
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
            return;
        }
        self.dependent_read_count += running.check.reads().len();
        // After its second step a check holds a result for each group, so it goes first.
        match is_first_step {
            true => self.waiting_indexes.push_back(check_index),
            false => self.waiting_indexes.push_front(check_index),
        }
    }

    fn has_unsent_step(&self) -> bool {
        !self.waiting_indexes.is_empty() || self.next_index < self.checks.len()
    }

    pub(super) async fn run_steps(mut self) -> Vec<Result<CheckResult, Error>> {
        loop {
            while self.has_unsent_step() && !self.reads.wait_for_earlier_read().await {
                self.start_round();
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
