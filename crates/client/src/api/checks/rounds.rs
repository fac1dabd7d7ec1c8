//! Turns the next steps of a call's checks into rounds of reads.
//!
//! A check needs up to about 260 reads for each document of its chain, and cannot tell how many in
//! advance. So a call sends its reads in bounded rounds. Started checks precede new ones, which bounds
//! the call's memory, and leaves few checks half done at a timeout. `journal/check-rounds.md` has the
//! measurements.

use freshledger_protocol::ShardMask;
use freshledger_protocol::limits::DOCUMENT_GROUPS_MAX;
use freshledger_protocol::wire::ShardRequest;
use freshledger_wire::FOLLOWED_DOCUMENTS_MIN;
use freshledger_wire::schedule::Class;
use smallvec::smallvec;

use super::CheckCall;
use super::hinted_reads::HintedReads;
use super::running_check::{CheckState, ReadTag};
use crate::api::read_call::JobTags;
use crate::job::Work;
use crate::record_size::RESULT_BYTES;

/// The reads of the document and of the account.
const FIRST_STEP_READS_MAX: usize = 2;
/// A round takes no further step once it has this many reads. Any step of 256 checks fits.
const ROUND_READS_MAX: usize = 256 * (FIRST_STEP_READS_MAX + DOCUMENT_GROUPS_MAX);
/// The checks of a round while no first step has finished.
const INITIAL_CHECKS_MAX: usize = 1_024;
/// The first round of a larger batch is an evenly spaced sample of about this many checks.
const SAMPLE_CHECK_COUNT: usize = 32;

impl CheckCall<'_> {
    pub(super) fn start_first_round(&mut self) {
        let is_running = |index: &usize| matches!(self.checks[*index], CheckState::Running(_));
        let indexes = Vec::from_iter((0..self.checks.len()).filter(is_running));
        let sample_stride = match indexes.len() {
            ..=INITIAL_CHECKS_MAX => 1,
            // An odd stride samples both kinds of a batch that alternates between two.
            count => (count / SAMPLE_CHECK_COUNT) | 1,
        };
        self.reads.reserve_reads(FIRST_STEP_READS_MAX * indexes.len().div_ceil(sample_stride));
        for (position, check_index) in indexes.into_iter().enumerate() {
            let is_started = position.is_multiple_of(sample_stride)
                && self.share.admits_check()
                && self.start_step(check_index).is_some();
            if !is_started {
                self.unstarted_indexes.push_back(check_index);
            }
        }
        let shards = self.reads.list_unsent_shards();
        self.submit_reads();
        self.request_other_heads(shards);
    }

    /// If the first round has most `shards` of a cluster of one cell, asks for the heads of the others.
    /// The node then adds the ancestors and memberships to its response. No step waits for those heads.
    fn request_other_heads(&mut self, shards: ShardMask) {
        let (context, call) = (self.reads.call.context, &mut self.reads.call);
        if self.checks.len() < FOLLOWED_DOCUMENTS_MIN
            || 2 * shards.len() < context.state.shard_count.into()
            || (context.class, context.is_direct) != (Class::Read, true)
        {
            return;
        }
        if let [cell] = &context.state.get_manifest().cells[..] {
            for shard in (cell.shards - shards).iter() {
                let request = ShardRequest::new(shard, 0);
                call.add_job(shard, JobTags::new(), |reply| Work::Certify(request, reply));
            }
        }
    }

    /// Turns waiting steps, and then new checks, into jobs. A new check counts with its first step
    /// and the mean number of later reads of the earlier ones, because that step returns a grant for
    /// each group read. Whatever that estimate is, a round starts at least one step that the budget
    /// admits. Returns whether it has started any.
    pub(crate) fn start_round(&mut self) -> bool {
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

    /// Returns the number of the step's reads, or `None` if the budget does not admit them.
    fn start_step(&mut self, check_index: usize) -> Option<usize> {
        let running = self.checks[check_index].unwrap_running();
        let context = self.reads.call.context;
        if !self.share.admits_reads(context, running.check.reads()) {
            if let Some(cells) = self.share.find_avoided_cells(context, running.check.reads()) {
                cells.needed.notify_one();
            }
            return None;
        }
        // A restore's follow-ups add the ancestors to its first step.
        let mut hinted_reads = match (context.class, running.step_index) {
            (Class::Restore, 0) => Vec::new(),
            _ => context.state.parent_hints.list_reads(&running.check, &self.shared.results),
        };
        let reads = running.check.reads();
        if !hinted_reads.is_empty()
            && !self.share.admits_reads(context, reads.iter().chain(&hinted_reads))
        {
            hinted_reads.clear();
        }
        running.missing_count = reads.len();
        running.results = smallvec![None; running.missing_count];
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

    pub(super) fn has_unsent_step(&self) -> bool {
        !self.waiting_indexes.is_empty() || !self.unstarted_indexes.is_empty()
    }

    /// Fails the checks whose next step has not started.
    pub(super) fn expire_unsent_steps(&mut self) {
        let context = self.reads.call.context;
        while let Some(check_index) =
            self.waiting_indexes.pop_front().or_else(|| self.unstarted_indexes.pop_front())
        {
            let shard = context.compute_shard(&self.get_check(check_index).reads()[0]);
            self.fail_check(check_index, context.state.describe_timeout(shard, false));
        }
    }
}
