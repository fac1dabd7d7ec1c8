//! Access checks. The verifier's [`Check`] decides; this module performs the reads that it asks for.

use freshledger_protocol::{Identifier, Principal};
use freshledger_verifier::{Check, CheckResult, ProvenRead, SavedHeads};

use super::reads::ReadCall;
use super::{unwrap_results, unwrap_single};
use crate::call::CallContext;
use crate::{Client, Error};
use freshledger_protocol::schedule::Class;

/// The result of [`Client::restore`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Restored {
    /// A fresh head for every shard, or the error of a shard that has none. The checks may rest on
    /// earlier or later heads.
    pub heads: Result<SavedHeads, Error>,
    /// A result for each check, in order.
    pub checks: Vec<Result<CheckResult, Error>>,
}

/// The index of a check, and the index of a read in that check's current step.
type ReadTag = (usize, usize);

/// A check with the results of its current step.
struct RunningCheck {
    check: Check,
    reads: Vec<Option<ProvenRead>>,
    missing_count: usize,
}

impl RunningCheck {
    fn new(document: &Identifier, principal: &Principal) -> Self {
        Self { check: Check::new(document, principal.clone()), reads: Vec::new(), missing_count: 0 }
    }

    fn start_step(
        &mut self,
        check_index: usize,
        context: CallContext<'_>,
        call: &mut ReadCall<ReadTag>,
    ) {
        self.missing_count = self.check.reads().len();
        self.reads = vec![None; self.missing_count];
        for (read_index, read) in self.check.reads().iter().enumerate() {
            call.add_read(context.compute_shard(read), *read, (check_index, read_index));
        }
    }
}

impl CallContext<'_> {
    async fn check_many(
        self,
        checks: &[(Identifier, Principal)],
    ) -> Vec<Result<CheckResult, Error>> {
        let start_check = |(document, principal): &_| RunningCheck::new(document, principal);
        let mut checks: Vec<_> = checks.iter().map(start_check).collect();
        self.run_checks(&mut checks).await
    }

    /// Runs the steps of all `checks` together. A stalled shard fails only the checks that need it.
    async fn run_checks(self, checks: &mut [RunningCheck]) -> Vec<Result<CheckResult, Error>> {
        let mut results = vec![None; checks.len()];
        let mut call = ReadCall::new(self, 2 * checks.len());
        for (check_index, check) in checks.iter_mut().enumerate() {
            check.start_step(check_index, self, &mut call);
        }
        while let Some((tags, reads)) = call.receive_reads().await {
            let reads = reads.unwrap_or_else(|error| {
                for &(check_index, _) in &tags {
                    let earlier = results[check_index].take().and_then(Result::err);
                    results[check_index] = Some(Err(error.clone().keep_more_severe(earlier)));
                }
                Vec::new()
            });
            for ((check_index, read_index), read) in tags.into_iter().zip(reads) {
                let running = &mut checks[check_index];
                running.reads[read_index] = Some(read);
                running.missing_count -= 1;
                if running.missing_count == 0 {
                    let reads = unwrap_results(std::mem::take(&mut running.reads));
                    match running.check.handle_reads(&reads) {
                        Some(result) => results[check_index] = Some(Ok(result)),
                        None => running.start_step(check_index, self, &mut call),
                    }
                }
            }
        }
        unwrap_results(results)
    }
}

impl Client {
    /// Returns whether `principal` may access `document`, and with which role.
    pub async fn check(
        &self,
        document: &Identifier,
        principal: &Principal,
    ) -> Result<CheckResult, Error> {
        let checks = &mut [RunningCheck::new(document, principal)];
        unwrap_single(self.begin_call().run_checks(checks).await)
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
        self.begin_call().check_many(checks).await
    }

    /// Certifies a fresh head for every shard and checks `working_set`, in the same requests.
    pub async fn restore(&self, working_set: &[(Identifier, Principal)]) -> Restored {
        let context = self.begin_call().with_class(Class::Restore);
        // The checks take longer to prepare, so heads that came first could leave without them.
        let (checks, heads) =
            tokio::join!(biased; context.check_many(working_set), context.fetch_heads());
        Restored { heads, checks }
    }
}
