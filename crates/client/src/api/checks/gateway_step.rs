//! The step in which a gateway finds and proves all reads of a call's checks.
//!
//! The gateway's word that a check is decided counts for nothing. A check that its reads leave open
//! starts again with the client's own steps, under new nonces.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use freshledger_protocol::{ObjectKind, Read, ShardMask};
use freshledger_verifier::{CheckDriver, CheckStep, ResultSet};

use super::CheckCall;
use super::running_check::RunningCheck;
use crate::Unavailable;
use crate::api::check_budget::ReadCharge;
use crate::call::{Call, CallContext};
use crate::job::{CallItem, Job, Work};
use crate::record_size::estimate_record_bytes;

/// A larger call is submitted in chunks of this many checks, so that other calls can get between them.
const CHUNK_CHECK_COUNT: usize = 512;
/// The chunks that may be without any result.
const OPEN_CHUNK_COUNT_MAX: usize = 4;
/// What the evaluation of a check counts for its ancestors, groups and account.
const OTHER_RECORD_BYTES: usize = 4 << 10;
/// A direct call turns to a gateway once a check needs more steps than this.
const DIRECT_STEP_COUNT_MAX: u32 = 2;
/// A check below a document with more group grants stays direct. A gateway would return many such
/// checks undecided.
const NARROW_ENTRY_COUNT_MAX: usize = 64;

struct ItemTag {
    check_index: usize,
    /// The index of its chunk's first job.
    chunk: usize,
    charge: ReadCharge,
}

type ItemCall<'a> = Call<'a, ItemTag, Arc<ResultSet>>;

impl CheckCall<'_> {
    /// Sends the unstarted checks to a gateway, and finishes those that its reads decide. `head_jobs` share
    /// the first request. The others, and those that the budget does not admit, start their own steps.
    pub(crate) async fn run_gateway_step(&mut self, mut head_jobs: Vec<Job>) {
        let context = self.reads.call.context;
        let (mut call, mut open_chunks) = (Call::new(context), Vec::new());
        let mut unsent_indexes = std::mem::take(&mut self.unstarted_indexes);
        let mut repeated_indexes = BTreeSet::new();
        loop {
            while open_chunks.len() < OPEN_CHUNK_COUNT_MAX && !call.has_result() {
                let chunk = call.get_job_count();
                self.add_chunk(&mut call, &mut unsent_indexes);
                let mut step = call.take_step();
                step.jobs.splice(..0, head_jobs.drain(..));
                if !step.jobs.is_empty() {
                    context.runtime.submit_step(step);
                }
                if call.get_job_count() == chunk {
                    break;
                }
                open_chunks.push(chunk);
            }
            // A chunk may consist of checks on a stalled cell.
            if open_chunks.len() == OPEN_CHUNK_COUNT_MAX
                && !call.wait_for_result(context.compute_hold_deadline()).await
            {
                open_chunks.clear();
                continue;
            }
            let Some((tag, result)) = call.receive_result().await else { break };
            open_chunks.retain(|chunk| *chunk != tag.chunk);
            self.share.remove_read(tag.charge);
            match result {
                Ok(_) if self.yield_if_due().await => {
                    let shard = context.compute_shard(&self.get_check(tag.check_index).reads()[0]);
                    self.fail_check(tag.check_index, Unavailable::Timeout(shard).into())
                }
                Ok(results) => {
                    let missing_reads = self.decide_from_results(tag.check_index, &results);
                    if lacks_shard_of_chain(context, &results, &missing_reads)
                        && repeated_indexes.insert(tag.check_index)
                    {
                        unsent_indexes.push_back(tag.check_index);
                    }
                }
                Err(error) => self.fail_check(tag.check_index, error),
            }
        }
        (self.reads.call.context.has_started, self.needs_gateway_step) = (true, false);
        self.start_first_round();
    }

    /// Adds jobs for the first of `unsent_indexes`. Those that the budget does not admit go last.
    fn add_chunk(&mut self, call: &mut ItemCall<'_>, unsent_indexes: &mut VecDeque<usize>) {
        let (context, chunk) = (call.context, call.get_job_count());
        for _ in 0..unsent_indexes.len().min(CHUNK_CHECK_COUNT) {
            let check_index = unsent_indexes.pop_front().expect("the index is in range");
            let query = self.get_check(check_index).get_query();
            // The charge of the largest document covers the whole chain that a gateway supplies.
            let item = CallItem::Check(query.to_item());
            let read = query.build_access_read(*query.get_subject_read().object());
            if !self.share.admits_reads(context, &[read]) {
                unsent_indexes.push_back(check_index);
                continue;
            }
            let tag = ItemTag { check_index, chunk, charge: ReadCharge::new(context, &read) };
            self.share.add_read(tag.charge);
            call.add_job(context.compute_shard(&read), tag, |reply| Work::Check(item, reply));
        }
        self.share.publish_usage();
    }

    /// Finishes the check if `results` decide it. Otherwise returns the reads that it lacks.
    fn decide_from_results(&mut self, check_index: usize, results: &ResultSet) -> Vec<Read> {
        let now = self.reads.call.context.runtime.get_unix_time();
        let query = self.get_check(check_index).get_query();
        let Some(subject) = results.find_result(query.get_subject_read()) else {
            return vec![*query.get_subject_read()];
        };
        let mut driver = CheckDriver::new(query.clone());
        driver.record_results(std::slice::from_ref(subject));
        driver.set_client_time(now);
        self.evaluated_bytes += estimate_record_bytes(subject) + OTHER_RECORD_BYTES;
        match driver.decide_check(results) {
            CheckStep::Decided(result) => self.finish_check(check_index, Ok(result), now),
            CheckStep::Undecided(conclusion) => return conclusion.evaluation.missing_reads,
            CheckStep::TooManyGroups => {}
        }
        Vec::new()
    }

    /// Restarts the open checks of a direct call for a gateway, if they are deep in a hierarchy. It does
    /// so between two steps, and at most once.
    pub(super) fn turn_to_gateway(&mut self) {
        let context = self.reads.call.context;
        if !context.is_direct
            || self.share.avoided_cells.is_some()
            || self.reads.call.has_pending_job()
        {
            return;
        }
        let mut has_long_check = false;
        for &index in &self.waiting_indexes {
            let RunningCheck { check, step_index, .. } = self.checks[index].unwrap_running();
            let is_unread_document = |read: &Read| {
                read.object().kind == ObjectKind::Document
                    && !matches!(read, Read::Time { .. })
                    && check.list_results().all(|result| result.read().object() != read.object())
            };
            let is_wide =
                || check.list_results().any(|it| it.entries().len() > NARROW_ENTRY_COUNT_MAX);
            if *step_index >= DIRECT_STEP_COUNT_MAX && !is_wide() {
                has_long_check = true;
                if check.reads().iter().any(is_unread_document) {
                    context.state.routes.record_answer(true);
                }
            }
        }
        if has_long_check && !context.state.routes.is_direct() {
            std::mem::take(&mut self.waiting_indexes)
                .into_iter()
                .for_each(|it| self.restart_check(it));
            (self.reads.call.context.is_direct, self.needs_gateway_step) = (false, true);
        }
    }
}

/// Returns whether `results` have ancestors, but nothing of the shard of one of `missing_reads`. Its head
/// was then probably superseded, and one more call is cheaper than a step for each further ancestor.
fn lacks_shard_of_chain(
    context: CallContext<'_>,
    results: &ResultSet,
    missing_reads: &[Read],
) -> bool {
    if missing_reads.is_empty() || results.list_results().all(|it| it.parent().is_none()) {
        return false;
    }
    let shards: ShardMask =
        results.list_results().map(|it| context.compute_shard(it.read())).collect();
    missing_reads.iter().any(|read| !shards.contains(context.compute_shard(read)))
}
