//! Access checks. The verifier's [`Check`] decides; this module performs the reads that it asks for.

use freshledger_protocol::{Identifier, Principal};
use freshledger_verifier::{Check, CheckResult, ProvenRead};

use super::reads::{JobTags, ReadCall};
use super::{unwrap_results, unwrap_single};
use crate::call::CallContext;
use crate::{Client, Error};

/// The index of a check, and the index of a read in that check's current step.
type ReadTag = (usize, usize);

/// A check with the results of its current step.
pub(super) struct RunningCheck {
    pub(super) check: Check,
    reads: Vec<Option<ProvenRead>>,
    missing_count: usize,
}

/// Checks whose steps run together. A stalled shard fails only the checks that need it.
pub(super) struct CheckCall<'a> {
    pub(super) reads: ReadCall<'a, ReadTag>,
    pub(super) checks: Vec<RunningCheck>,
    results: Vec<Option<Result<CheckResult, Error>>>,
}

impl<'a> CheckCall<'a> {
    pub(super) fn new<'b>(
        context: CallContext<'a>,
        checks: impl IntoIterator<Item = (&'b Identifier, &'b Principal)>,
    ) -> Self {
        let checks = Vec::from_iter(checks.into_iter().map(|(document, principal)| RunningCheck {
            check: Check::new(document, principal.clone()),
            reads: Vec::new(),
            missing_count: 0,
        }));
        let reads = ReadCall::new(context, 2 * checks.len());
        let mut call = Self { reads, results: vec![None; checks.len()], checks };
        (0..call.checks.len()).for_each(|check_index| call.start_step(check_index));
        call
    }

    fn start_step(&mut self, check_index: usize) {
        let (running, context) = (&mut self.checks[check_index], self.reads.call.context);
        running.missing_count = running.check.reads().len();
        running.reads = vec![None; running.missing_count];
        for (read_index, read) in running.check.reads().iter().enumerate() {
            self.reads.add_read(context.compute_shard(read), *read, (check_index, read_index));
        }
    }

    /// Records one job's `reads`, and calls `handle_step` for each check whose step they complete.
    pub(super) fn record_reads(
        &mut self,
        tags: JobTags<ReadTag>,
        reads: Result<Vec<ProvenRead>, Error>,
        mut handle_step: impl FnMut(&mut Self, usize, Vec<ProvenRead>),
    ) {
        let reads = reads.unwrap_or_else(|error| {
            for &(check_index, _) in &tags {
                let earlier = self.results[check_index].take().and_then(Result::err);
                self.results[check_index] = Some(Err(error.clone().keep_more_severe(earlier)));
            }
            Vec::new()
        });
        for ((check_index, read_index), read) in tags.into_iter().zip(reads) {
            let running = &mut self.checks[check_index];
            running.reads[read_index] = Some(read);
            running.missing_count -= 1;
            if running.missing_count == 0 {
                let reads = unwrap_results(std::mem::take(&mut running.reads));
                handle_step(self, check_index, reads);
            }
        }
    }

    /// Passes a step's `reads` to its check, which then ends or starts its next step.
    pub(super) fn finish_step(&mut self, check_index: usize, reads: &[ProvenRead]) {
        match self.checks[check_index].check.handle_reads(reads) {
            Some(result) => self.results[check_index] = Some(Ok(result)),
            None => self.start_step(check_index),
        }
    }

    pub(super) async fn run_steps(mut self) -> Vec<Result<CheckResult, Error>> {
        while let Some((tags, reads)) = self.reads.receive_reads().await {
            self.record_reads(tags, reads, |call, index, reads| call.finish_step(index, &reads));
        }
        unwrap_results(self.results)
    }
}

impl Client {
    /// Returns whether `principal` may access `document`, and with which role.
    pub async fn check(
        &self,
        document: &Identifier,
        principal: &Principal,
    ) -> Result<CheckResult, Error> {
        unwrap_single(CheckCall::new(self.begin_call(), [(document, principal)]).run_steps().await)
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
        let checks = checks.iter().map(|(document, principal)| (document, principal));
        CheckCall::new(self.begin_call(), checks).run_steps().await
    }
}
