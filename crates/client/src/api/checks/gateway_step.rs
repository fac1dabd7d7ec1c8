//! The step in which a gateway finds and proves all reads of a call's checks.
//!
//! The gateway's word that a check is decided counts for nothing. A check that its reads leave open
//! starts again with the client's own steps, under new nonces.

use std::collections::VecDeque;
use std::sync::Arc;

use freshledger_protocol::Read;
use freshledger_verifier::{CheckDriver, CheckStep, ResultSet};

use super::CheckCall;
use crate::Unavailable;
use crate::api::check_budget::{ReadCharge, estimate_record_bytes};
use crate::call::Call;
use crate::job::{Job, Work};

/// A larger call is submitted in chunks of this many checks, so that other calls can get between them.
const CHUNK_CHECK_COUNT: usize = 512;
/// The chunks that may be without any result.
const OPEN_CHUNK_COUNT_MAX: usize = 4;
/// What the evaluation of a check counts for its ancestors, groups and account.
const OTHER_RECORD_BYTES: usize = 4 << 10;

impl CheckCall<'_> {
    /// Finishes the checks that a gateway's reads decide, and starts the others. `head_jobs` share the
    /// first request.
    pub(crate) async fn run_gateway_step(&mut self, mut head_jobs: Vec<Job>) {
        let context = self.reads.call.context;
        let (mut call, mut open_chunks) = (Call::new(context), VecDeque::new());
        let chunk_count = self.checks.len().div_ceil(CHUNK_CHECK_COUNT).max(1);
        let mut chunks = (0..chunk_count).peekable();
        loop {
            while let Some(chunk) = chunks.next_if(|_| open_chunks.len() < OPEN_CHUNK_COUNT_MAX) {
                self.add_check_jobs(&mut call, chunk);
                let mut step = call.take_step();
                step.jobs.splice(..0, head_jobs.drain(..));
                if !step.jobs.is_empty() {
                    context.runtime.submit_step(step);
                }
                open_chunks.push_back(chunk);
            }
            // A chunk may consist of checks on a stalled cell.
            if chunks.peek().is_some()
                && !call.wait_for_result(context.compute_hold_deadline()).await
            {
                open_chunks.clear();
                continue;
            }
            let Some(((check_index, charge), result)) = call.receive_result().await else { break };
            open_chunks.retain(|chunk| *chunk != check_index / CHUNK_CHECK_COUNT);
            self.share.remove_read(charge);
            match result {
                Ok(_) if self.yield_if_due().await => {
                    let shard = context.compute_shard(&self.get_check(check_index).reads()[0]);
                    self.fail_check(check_index, Unavailable::Timeout(shard).into())
                }
                Ok(results) => self.decide_from_results(check_index, &results),
                Err(error) => self.fail_check(check_index, error),
            }
        }
        (self.reads.call.context.has_started, self.needs_gateway_step) = (true, false);
        self.start_first_round();
    }

    fn add_check_jobs(
        &mut self,
        call: &mut Call<'_, (usize, ReadCharge), Arc<ResultSet>>,
        chunk: usize,
    ) {
        let (context, start_index) = (call.context, chunk * CHUNK_CHECK_COUNT);
        for check_index in start_index..self.checks.len().min(start_index + CHUNK_CHECK_COUNT) {
            let item = self.get_check(check_index).get_query().to_item();
            // Results are evaluated as they arrive, so the charge only shows for which cell the call waits.
            let read = Read::Header { object: item.object };
            let charge = self.share.compute_charge(context, &read);
            self.share.add_read(charge);
            call.add_job(context.compute_shard(&read), (check_index, charge), |reply| {
                Work::Check(item, reply)
            });
        }
        self.share.publish_usage();
    }

    fn decide_from_results(&mut self, check_index: usize, results: &ResultSet) {
        let now = self.reads.call.context.runtime.get_unix_time();
        let query = self.get_check(check_index).get_query();
        let Some(subject) = results.find_result(query.get_subject_read()) else { return };
        let mut driver = CheckDriver::new(query.clone());
        driver.record_results(std::slice::from_ref(subject));
        driver.set_client_time(now);
        self.evaluated_bytes += estimate_record_bytes(subject) + OTHER_RECORD_BYTES;
        if let CheckStep::Decided(result) = driver.decide_check(results) {
            self.finish_check(check_index, Ok(result), now);
        }
    }
}
