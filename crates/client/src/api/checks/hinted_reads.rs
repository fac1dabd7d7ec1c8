//! The ancestors and memberships that one step of a check reads on [hints](freshledger_planner::ParentHints).

use freshledger_planner::PlannedCheck;
use freshledger_protocol::Read;
use freshledger_verifier::{ProvenRead, ResultSet};

use crate::Error;

pub(super) struct HintedReads {
    /// The index of the first of `reads` among all reads of the step.
    start_index: usize,
    /// Each read, with its result once that has arrived.
    reads: Vec<(Read, Option<Result<ProvenRead, Error>>)>,
    /// The reads below this index are in `step_results`, or are not needed.
    next_index: usize,
    /// The results of the step's own reads, once all have arrived, and then the confirmed ones.
    step_results: Vec<ProvenRead>,
}

impl HintedReads {
    /// Returns `None` if `reads` is empty.
    pub(super) fn new(start_index: usize, reads: &[Read]) -> Option<Box<Self>> {
        (!reads.is_empty()).then(|| {
            let step_results = Vec::with_capacity(start_index + reads.len());
            let reads = reads.iter().map(|read| (*read, None)).collect();
            Box::new(Self { start_index, reads, next_index: 0, step_results })
        })
    }

    pub(super) fn record_result(&mut self, read_index: usize, result: Result<ProvenRead, Error>) {
        self.reads[read_index - self.start_index].1 = Some(result);
    }

    /// Takes the results of the step's own reads in the first call, and adds each read that they
    /// confirm to `check`. Returns all results, or `None` while a confirmed read is pending.
    /// The read of a wrong hint is neither awaited nor returned, so its shard may be unavailable.
    pub(super) fn extend_step(
        &mut self,
        check: &mut PlannedCheck,
        own_results: Vec<ProvenRead>,
        shared_results: &ResultSet,
    ) -> Option<Result<Vec<ProvenRead>, Error>> {
        self.step_results.extend(own_results);
        for (read, result) in &mut self.reads[self.next_index..] {
            if check.confirms_prediction(&self.step_results, shared_results, read) {
                match result.take()? {
                    Ok(result) => self.step_results.push(result),
                    Err(error) => return Some(Err(error)),
                }
                check.add_dependent_read(*read);
            }
            self.next_index += 1;
        }
        Some(Ok(std::mem::take(&mut self.step_results)))
    }
}
