//! Access checks. This module performs the reads that each [`PlannedCheck`] asks for.
//!
//! A check needs up to about 260 reads for each document of its chain, and cannot tell how many in
//! advance. So a call sends its reads in bounded rounds. Started checks precede new ones, which bounds the call's memory, and
//! leaves few checks half done at a timeout. `journal/check-rounds.md` has the measurements.
//!
//! Within a [`CheckBudget`], a step also waits until its cells admit reads. A call whose records
//! exceed its share restarts checks instead of waiting with them, so calls cannot deadlock.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use freshledger_planner::PlannedCheck;
use freshledger_protocol::limits::DOCUMENT_GROUPS_MAX;
use freshledger_protocol::schedule::Class;
use freshledger_protocol::{Identifier, Principal, Read};
use freshledger_verifier::{CheckResult, ProvenRead, ResultSet};
use tokio::sync::Notify;

use super::check_budget::{
    AvoidedCells, BudgetShare, BudgetedClient, CheckBudget, RESULT_BYTES, ReadCharge,
    estimate_check_bytes, estimate_record_bytes,
};
use super::hinted_reads::HintedReads;
use super::reads::{JobTags, ReadCall};
use super::{unwrap_results, unwrap_single};
use crate::call::CallContext;
use crate::{Client, Error, Unavailable};

/// The reads of the document and of the account.
const FIRST_STEP_READS_MAX: usize = 2;
/// A round takes no further step once it has this many reads. Any step of 256 checks fits.
const ROUND_READS_MAX: usize = 256 * (FIRST_STEP_READS_MAX + DOCUMENT_GROUPS_MAX);
/// The checks of a round while no first step has finished.
const INITIAL_CHECKS_MAX: usize = 1_024;
/// A call looks for stalled accounts at each but the last of this many parts of its timeout.
const TIMEOUT_PART_COUNT: u32 = 4;
/// The first round of a larger batch is an evenly spaced sample of about this many checks.
const SAMPLE_CHECK_COUNT: usize = 32;
/// A call yields, and looks at its deadline, after it has evaluated records of this size.
const YIELD_INTERVAL_BYTES: usize = 1 << 20;
/// A call that waits for its budget retries after the time that it has waited, within these bounds.
const BUDGET_RETRY_DELAY_MIN: Duration = Duration::from_millis(1);
const BUDGET_RETRY_DELAY_MAX: Duration = Duration::from_millis(50);

#[derive(Clone, Copy)]
pub(super) struct ReadTag {
    check_index: usize,
    step_index: u32,
    /// The index among the step's reads, which its hinted reads follow.
    read_index: u32,
    charge: ReadCharge,
}

/// A check with the results of its current step.
struct RunningCheck {
    check: PlannedCheck,
    reads: Vec<Option<ProvenRead>>,
    missing_count: usize,
    hinted_reads: Option<Box<HintedReads>>,
    step_index: u32,
    /// Its part of the call's held records. It is 0 only until the check starts.
    held_bytes: usize,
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

#[expect(clippy::large_enum_variant, reason = "every check starts as a running one")]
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
    share: BudgetShare<'a>,
    /// The checks whose first step waits for a round.
    unstarted_indexes: VecDeque<usize>,
    /// The started checks whose next step waits for a round.
    waiting_indexes: VecDeque<usize>,
    /// The first steps that have finished, and the reads of all later steps of their checks.
    first_step_count: usize,
    dependent_read_count: usize,
    decided_count: usize,
    /// The records that were evaluated since the last yield.
    evaluated_bytes: usize,
    /// Whether the deadline passed during an evaluation, so that no further step is evaluated.
    is_expired: bool,
}

impl<'a> CheckCall<'a> {
    pub(super) fn new(
        context: CallContext<'a>,
        checks: impl IntoIterator<Item = PlannedCheck>,
    ) -> Self {
        Self::with_budget(context, None, None, checks)
    }

    pub(super) fn with_budget(
        context: CallContext<'a>,
        budget: Option<&'a CheckBudget>,
        avoided_cells: Option<&'a AvoidedCells>,
        checks: impl IntoIterator<Item = PlannedCheck>,
    ) -> Self {
        let checks = Vec::from_iter(checks.into_iter().map(|check| {
            CheckState::Running(RunningCheck {
                check,
                reads: Vec::new(),
                missing_count: 0,
                hinted_reads: None,
                step_index: 0,
                held_bytes: 0,
            })
        }));
        let (check_count, sample_stride) = match checks.len() {
            count @ ..=INITIAL_CHECKS_MAX => (count, 1),
            // An odd stride samples both kinds of a batch that alternates between two.
            count => (count, (count / SAMPLE_CHECK_COUNT) | 1),
        };
        let sample_count = check_count.div_ceil(sample_stride);
        let mut share = match check_count {
            1 => BudgetShare::for_single_check(budget),
            _ => BudgetShare::new(context, budget),
        };
        share.avoided_cells = avoided_cells;
        let mut call = Self {
            reads: ReadCall::new(context, FIRST_STEP_READS_MAX * sample_count),
            checks,
            started_at: context.runtime.get_time(),
            share,
            unstarted_indexes: VecDeque::new(),
            waiting_indexes: VecDeque::new(),
            first_step_count: 0,
            dependent_read_count: 0,
            decided_count: 0,
            evaluated_bytes: 0,
            is_expired: false,
        };
        for check_index in 0..check_count {
            let is_started = check_index.is_multiple_of(sample_stride)
                && call.share.admits_check()
                && call.start_step(check_index).is_some();
            if !is_started {
                call.unstarted_indexes.push_back(check_index);
            }
        }
        call.submit_reads();
        call
    }

    /// Starts `checks` with the account filter. Until one has found it complete, the accounts are
    /// read from their own shards, and one check of each call also reads the filter.
    fn with_account_filter(
        context: CallContext<'a>,
        budget: Option<&'a CheckBudget>,
        avoided_cells: Option<&'a AvoidedCells>,
        checks: impl IntoIterator<Item = PlannedCheck>,
    ) -> Self {
        let is_complete = context.state.is_filter_complete() == Some(true);
        let mut has_probe = false;
        Self::with_budget(
            context,
            budget,
            avoided_cells,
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
    pub(super) fn get_check(&mut self, check_index: usize) -> &mut PlannedCheck {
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
    /// each group read. Whatever that estimate is, a round starts at least one step that the budget
    /// admits. Returns whether it has started any.
    pub(super) fn start_round(&mut self) -> bool {
        self.evict_waiting_checks();
        let (mut free_count, mut blocked_indexes) = (ROUND_READS_MAX, Vec::new());
        while free_count > 0
            && let Some(check_index) = self.waiting_indexes.pop_front()
        {
            match self.start_step(check_index) {
                // It counts with its first step like a new check, which bounds the unfinished ones.
                Some(read_count) => {
                    free_count = free_count.saturating_sub(FIRST_STEP_READS_MAX + read_count)
                }
                None => blocked_indexes.push(check_index),
            }
        }
        blocked_indexes.into_iter().rev().for_each(|index| self.waiting_indexes.push_front(index));
        let (mean_count, mut new_count_max) =
            match self.dependent_read_count.checked_div(self.first_step_count) {
                Some(mean_count) => (mean_count, self.checks.len()),
                None => (0, INITIAL_CHECKS_MAX),
            };
        let required_count = ROUND_READS_MAX.min(FIRST_STEP_READS_MAX + mean_count);
        for _ in 0..self.unstarted_indexes.len() {
            if new_count_max == 0 || free_count < required_count || !self.share.admits_check() {
                break;
            }
            let check_index = self.unstarted_indexes.pop_front().expect("the index is in range");
            let Some(read_count) = self.start_step(check_index) else {
                self.unstarted_indexes.push_back(check_index);
                continue;
            };
            free_count =
                free_count.saturating_sub(read_count.max(FIRST_STEP_READS_MAX) + mean_count);
            new_count_max -= 1;
        }
        self.submit_reads();
        free_count < ROUND_READS_MAX
    }

    fn submit_reads(&mut self) {
        self.share.publish_usage();
        self.reads.submit_reads();
    }

    /// Restarts the least advanced checks until the call's records fit into its share.
    fn evict_waiting_checks(&mut self) {
        while self.share.is_exceeded()
            && let Some(check_index) = self.waiting_indexes.pop_back()
        {
            self.restart_check(check_index);
        }
    }

    /// Drops the records of a started check that is in no queue, and lets it start last.
    fn restart_check(&mut self, check_index: usize) {
        let running = self.checks[check_index].unwrap_running();
        running.check.restart();
        if self.reads.call.context.state.is_filter_complete() == Some(true) {
            running.check.use_account_filter(false);
        }
        (running.reads, running.missing_count, running.hinted_reads) = (Vec::new(), 0, None);
        // The results of an abandoned step then belong to an earlier one.
        running.step_index += 1;
        self.share.set_held_bytes(&mut running.held_bytes, 0);
        self.unstarted_indexes.push_back(check_index);
    }

    /// Starts a round as soon as the budget admits a step. Returns `true` if a result arrives first,
    /// and `false` after the start or at the deadline.
    async fn wait_for_budget(&mut self) -> bool {
        let context @ CallContext { runtime, deadline, .. } = self.reads.call.context;
        if self.share.single.is_some() {
            self.wait_for_single_step().await;
            return false;
        }
        let (blocked_at, mut stalled_at) = (runtime.get_time(), context.compute_hold_deadline());
        loop {
            let now = runtime.get_time();
            let delay = (now - blocked_at).clamp(BUDGET_RETRY_DELAY_MIN, BUDGET_RETRY_DELAY_MAX);
            let retry_at = deadline.min(now + delay);
            if self.reads.call.wait_for_result(retry_at).await {
                return true;
            }
            // Without a pending job, that wait has ended at once.
            runtime.sleep_until(retry_at).await;
            if retry_at == deadline {
                return false;
            }
            if retry_at >= stalled_at {
                stalled_at = context.compute_hold_deadline();
                self.avoid_stalled_accounts();
                self.restart_stalled_checks();
            }
            if self.start_round() {
                return false;
            }
        }
    }

    /// Restarts the only check, and waits until its refused step is reserved, at most until the deadline.
    async fn wait_for_single_step(&mut self) {
        if let Some(check_index) = self.waiting_indexes.pop_back() {
            self.restart_check(check_index);
        }
        let CallContext { runtime, deadline, .. } = self.reads.call.context;
        let share = self.share.single.as_mut().expect("the call has one check");
        tokio::select! {
            biased;
            () = share.wait_for_bytes() => {}
            () = runtime.sleep_until(deadline) => {}
        }
    }

    /// Restarts the started checks, none of which has advanced for a while, if their records keep
    /// others from starting. Those may need no stalled shard.
    fn restart_stalled_checks(&mut self) {
        if self.unstarted_indexes.is_empty() || self.share.admits_check() {
            return;
        }
        self.waiting_indexes.clear();
        for check_index in 0..self.checks.len() {
            if let CheckState::Running(RunningCheck { held_bytes: 1.., .. }) =
                self.checks[check_index]
            {
                self.restart_check(check_index);
            }
        }
    }

    /// Fails the checks whose next step has not started.
    fn expire_unsent_steps(&mut self) {
        let context = self.reads.call.context;
        while let Some(check_index) =
            self.waiting_indexes.pop_front().or_else(|| self.unstarted_indexes.pop_front())
        {
            let shard = context.compute_shard(&self.get_check(check_index).reads()[0]);
            self.fail_check(check_index, context.state.describe_timeout(shard, false));
        }
    }

    /// Returns the number of the step's reads, or `None` if the budget does not admit them.
    fn start_step(&mut self, check_index: usize) -> Option<usize> {
        let running = self.checks[check_index].unwrap_running();
        let context = self.reads.call.context;
        if running.held_bytes == 0
            && let [document, account, ..] = running.check.reads()
            && !self.share.admits_reads(context, &[*account])
            && self.share.admits_reads(context, &[*document])
            && context.may_avoid_read(account)
        {
            running.check.use_only_document_filter();
        }
        if !self.share.admits_reads(context, running.check.reads()) {
            if let Some(cells) = self.share.find_avoided_cells(context, running.check.reads()) {
                cells.needed.notify_one();
            }
            return None;
        }
        // A restore's follow-ups add the ancestors to its first step.
        let mut hinted_reads = match (context.class, running.step_index) {
            (Class::Restore, 0) => Vec::new(),
            _ => context.state.parent_hints.list_reads(&running.check, &ResultSet::default()),
        };
        if !self.share.admits_reads(context, &hinted_reads) {
            hinted_reads.clear();
        }
        let reads = running.check.reads();
        if !self.share.reserve_single_step(running.held_bytes, reads, &mut hinted_reads) {
            return None;
        }
        running.missing_count = reads.len();
        running.reads = vec![None; running.missing_count];
        running.hinted_reads = HintedReads::new(running.missing_count, &hinted_reads);
        for (read_index, read) in (0..).zip(running.check.reads().iter().chain(&hinted_reads)) {
            let charge = self.share.compute_charge(context, read);
            self.share.add_read(charge);
            let tag = ReadTag { check_index, step_index: running.step_index, read_index, charge };
            self.reads.add_read(context.compute_shard(read), *read, tag);
        }
        if running.step_index > 0 {
            self.dependent_read_count += hinted_reads.len();
        }
        let read_count = running.missing_count + hinted_reads.len();
        let byte_count = running.held_bytes + read_count * RESULT_BYTES;
        self.share.set_held_bytes(&mut running.held_bytes, byte_count);
        Some(read_count)
    }

    /// Counts `byte_count` further bytes that are held for a running check. Returns whether the call
    /// is still within its share.
    pub(super) fn add_held_bytes(&mut self, check_index: usize, byte_count: usize) -> bool {
        let held_bytes = &mut self.checks[check_index].unwrap_running().held_bytes;
        self.share.set_held_bytes(held_bytes, *held_bytes + byte_count);
        self.evaluated_bytes += *held_bytes;
        !self.share.is_exceeded()
    }

    /// Lets other tasks run, and the caller cancel the call, during a long evaluation. Returns
    /// whether the deadline has passed during one.
    pub(super) async fn yield_if_due(&mut self) -> bool {
        if self.evaluated_bytes >= YIELD_INTERVAL_BYTES {
            self.evaluated_bytes = 0;
            self.share.publish_usage();
            // In a simulator, an evaluation takes no time.
            if tokio::runtime::Handle::try_current().is_ok() {
                tokio::task::yield_now().await;
            }
            let CallContext { runtime, deadline, .. } = self.reads.call.context;
            self.is_expired = runtime.get_time() >= deadline;
        }
        self.is_expired
    }

    /// Records one job's `reads`, and calls `handle_step` for each check whose step they complete.
    pub(super) async fn record_reads(
        &mut self,
        tags: JobTags<ReadTag>,
        reads: Result<Vec<ProvenRead>, Error>,
        mut handle_step: impl FnMut(&mut Self, usize, Vec<ProvenRead>),
    ) {
        let mut reads = reads.map(Vec::into_iter);
        for tag in tags {
            let mut read = match &mut reads {
                Ok(reads) => Ok(reads.next().expect("a job has a result for each read")),
                Err(error) => Err(error.clone()),
            };
            if self.yield_if_due().await {
                read = read.and_then(|read| Err(Unavailable::Timeout(read.shard()).into()));
            }
            self.share.remove_read(tag.charge);
            if let (Ok(read), false) = (&read, (tag.step_index, tag.read_index) == (0, 0)) {
                self.share.record_ancestor_size(read);
            }
            let step = match &mut self.checks[tag.check_index] {
                CheckState::Running(running) => {
                    if let (Ok(read), true) = (&read, tag.step_index == running.step_index) {
                        let byte_count = running.held_bytes + estimate_record_bytes(read);
                        self.share.set_held_bytes(&mut running.held_bytes, byte_count);
                    }
                    running.record_read(tag, read)
                }
                CheckState::Finished(Ok(_)) => None,
                CheckState::Finished(Err(_)) => read.err().map(Err),
            };
            match step {
                Some(Ok(results)) => handle_step(self, tag.check_index, results),
                Some(Err(Error::Unavailable(_))) if self.avoid_failed_account(tag) => {}
                Some(Err(error)) => self.fail_check(tag.check_index, error),
                None => {}
            }
        }
        self.share.publish_usage();
    }

    pub(super) fn fail_check(&mut self, check_index: usize, error: Error) {
        let earlier = match &mut self.checks[check_index] {
            CheckState::Finished(result) => result.as_ref().err().cloned(),
            CheckState::Running(running) => {
                self.share.set_held_bytes(&mut running.held_bytes, 0);
                None
            }
        };
        self.checks[check_index] = CheckState::Finished(Err(error.keep_more_severe(earlier)));
    }

    /// Passes a step's `reads` to its check, which then finishes or waits for a round.
    pub(super) fn finish_step(&mut self, check_index: usize, reads: &[ProvenRead]) {
        if let Some(is_complete) = reads.iter().find_map(|it| it.is_filter_complete()) {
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
        self.evaluated_bytes += running.held_bytes;
        running.check.record_results(reads);
        if let Some(result) = running.check.plan_step(&ResultSet::default()) {
            if let Some(signers_time) = result.signers_time {
                state.clock_alert.compare_clocks(
                    signers_time,
                    now,
                    runtime.get_time() - self.started_at,
                );
            }
            self.share.set_held_bytes(&mut running.held_bytes, 0);
            self.checks[check_index] = CheckState::Finished(Ok(result));
            self.decided_count += 1;
            return;
        }
        self.dependent_read_count += running.check.reads().len();
        self.share.set_held_bytes(&mut running.held_bytes, estimate_check_bytes(&running.check));
        // After its second step a check holds a result for each group, so it goes first.
        match is_first_step {
            true => self.waiting_indexes.push_back(check_index),
            false => self.waiting_indexes.push_front(check_index),
        }
        self.evict_waiting_checks();
    }

    /// Repeats each first step that lacks only a read of its account on another shard, with the
    /// filter of the document's shard instead. That may have become complete since the last read.
    fn avoid_stalled_accounts(&mut self) {
        let context = self.reads.call.context;
        for check_index in 0..self.checks.len() {
            let CheckState::Running(RunningCheck { step_index: 0, reads, check, .. }) =
                &self.checks[check_index]
            else {
                continue;
            };
            if let Some(is_complete) = reads.iter().flatten().find_map(|it| it.is_filter_complete())
            {
                context.state.record_filter_state(is_complete);
            }
            if matches!(reads[..], [Some(_), None, ..]) && context.may_avoid_read(&check.reads()[1])
            {
                self.repeat_with_document_filter(check_index);
            }
        }
    }

    /// Does the same if `tag` is that of such a read, which has failed. Returns whether it was.
    fn avoid_failed_account(&mut self, tag: ReadTag) -> bool {
        let context = self.reads.call.context;
        if let CheckState::Running(running) = &self.checks[tag.check_index]
            && (tag.step_index, tag.read_index) == (0, 1)
            // Without a read of the account, that index is a hinted read's.
            && let [document, account @ (Read::Header { .. } | Read::Mark { .. }), ..] =
                running.check.reads()
            && context.compute_shard(document) != context.compute_shard(account)
            && context.runtime.get_time() < context.deadline
        {
            self.repeat_with_document_filter(tag.check_index);
            return true;
        }
        false
    }

    fn repeat_with_document_filter(&mut self, check_index: usize) {
        let running = self.checks[check_index].unwrap_running();
        running.check.use_only_document_filter();
        // The results of the abandoned step then belong to an earlier one.
        running.step_index += 1;
        self.waiting_indexes.push_back(check_index);
    }

    fn has_unsent_step(&self) -> bool {
        !self.waiting_indexes.is_empty() || !self.unstarted_indexes.is_empty()
    }

    pub(super) async fn run_steps(mut self) -> Vec<Result<CheckResult, Error>> {
        let CallContext { runtime, deadline, .. } = self.reads.call.context;
        let started_at = self.started_at;
        let timeout_part = (deadline - started_at) / TIMEOUT_PART_COUNT;
        let mut part_ends =
            (1..TIMEOUT_PART_COUNT).map(|index| started_at + timeout_part * index).peekable();
        while self.decided_count < self.checks.len() {
            while self.has_unsent_step() && !self.reads.wait_for_earlier_read().await {
                if runtime.get_time() >= deadline {
                    self.expire_unsent_steps();
                } else if !self.start_round() && self.wait_for_budget().await {
                    break;
                }
            }
            if let Some(&part_end) = part_ends.peek()
                && !self.reads.call.wait_for_result(part_end).await
                && self.reads.call.has_pending_job()
            {
                part_ends.next();
                self.avoid_stalled_accounts();
                continue;
            }
            let Some((tags, reads)) = self.reads.receive_reads().await else { break };
            self.record_reads(tags, reads, |call, index, reads| call.finish_step(index, &reads))
                .await;
        }
        self.checks.into_iter().map(CheckState::unwrap_result).collect()
    }
}

impl CallContext<'_> {
    /// Returns whether a filter should replace a stalled `read` of an account. An incomplete one
    /// leads to that read again, which would only delay a slow cell's answer.
    fn may_avoid_read(self, read: &Read) -> bool {
        self.state.is_filter_complete() != Some(false)
            || self.state.is_unreachable(self.compute_shard(read))
    }
}

impl Client {
    /// Returns whether `principal` may access `document`, and with which role.
    pub async fn check(
        &self,
        document: &Identifier,
        principal: &Principal,
    ) -> Result<CheckResult, Error> {
        let check = PlannedCheck::new(document, principal.clone());
        unwrap_single(
            CheckCall::with_account_filter(self.begin_call(), None, None, [check])
                .run_steps()
                .await,
        )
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
        self.with_check_budget(None).check_many(checks).await
    }
}

impl BudgetedClient<'_> {
    /// See [`Client::check_many`].
    pub async fn check_many(
        self,
        checks: &[(Identifier, Principal)],
    ) -> Vec<Result<CheckResult, Error>> {
        let checks = checks
            .iter()
            .map(|(document, principal)| PlannedCheck::new(document, principal.clone()));
        CheckCall::with_account_filter(self.client.begin_call(), self.budget, None, checks)
            .run_steps()
            .await
    }

    /// Like [`Self::check_many`], but returns `None` as soon as a check needs a cell that was
    /// [stalled](Self::has_stalled_cell) when the call began.
    pub async fn try_check_many(
        self,
        checks: &[(Identifier, Principal)],
    ) -> Option<Vec<Result<CheckResult, Error>>> {
        let context = self.client.begin_call();
        let cells = AvoidedCells { indexes: self.list_stalled_cells(), needed: Notify::new() };
        let start_checks = || {
            checks
                .iter()
                .map(|(document, principal)| PlannedCheck::new(document, principal.clone()))
        };
        if start_checks().any(|check| cells.contains_read(context, &check.reads()[0])) {
            return None;
        }
        let call =
            CheckCall::with_account_filter(context, self.budget, Some(&cells), start_checks());
        tokio::select! {
            biased;
            () = cells.needed.notified() => None,
            results = call.run_steps() => Some(results),
        }
    }
}
