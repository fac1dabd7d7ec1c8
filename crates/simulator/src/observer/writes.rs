//! Checks that each write of a call takes effect at most once, and that its result tells the truth.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use freshledger_client::{Error, Receipt};
use freshledger_protocol::{Outcome, Rejection, RequestId, Write, WriteBody, encode};

use super::true_leaf::TrueLeaf;
use super::{Observer, Timestamp, remove_hints};
use crate::violation::{build_violation, check_property};
use crate::{Counter, Violation};

/// One identity of a write. A reissue is another.
struct Attempt {
    process_id: u64,
    write: Write,
    issued_at: Timestamp,
    is_logged: bool,
}

#[derive(Default)]
pub(super) struct Writes {
    attempts: BTreeMap<RequestId, Attempt>,
    /// For each client process and encoded body, the calls whose write may still take effect.
    undecided_counts: BTreeMap<(u64, Vec<u8>), usize>,
}

impl Writes {
    /// Records the leaf of `write`.
    pub(super) fn record_leaf(&mut self, write: &Write, outcome: Outcome) -> Result<(), Violation> {
        let attempt = (self.attempts.get_mut(&write.request_id))
            .filter(|attempt| attempt.write == *write && !attempt.is_logged)
            .ok_or_else(|| {
                build_violation!(LateWrite, "{write:?} was applied twice or never issued")
            })?;
        attempt.is_logged = true;
        let process_id = attempt.process_id;
        match outcome {
            Outcome::Rejected(_) => Ok(()),
            _ => self.record_decision(process_id, &remove_hints(&write.body)),
        }
    }

    /// Records that a call's write took effect, or was reported as having none.
    fn record_decision(&mut self, process_id: u64, body: &WriteBody) -> Result<(), Violation> {
        let count = self.undecided_counts.entry((process_id, encode(body))).or_default();
        check_property!(
            LateWrite,
            *count > 0,
            "{body:?} of process {process_id} took effect twice, or although its call had failed"
        );
        *count -= 1;
        Ok(())
    }
}

impl Observer {
    /// Records that an application has asked the client in `process_id` to write `body`.
    pub(crate) fn record_write_call(&mut self, process_id: u64, body: &WriteBody) {
        *self.writes.undecided_counts.entry((process_id, encode(body))).or_default() += 1;
    }

    /// Records an attempt of the `call` with this start and deadline, unless it is a retry.
    /// `is_expiry_relative` tells that any expiry in its id derives from a leaf's timestamp.
    pub(crate) fn record_write(
        &mut self,
        process_id: u64,
        write: &Write,
        call: Range<Duration>,
        is_expiry_relative: bool,
    ) {
        let issued_at = self.take_timestamp();
        self.writes.attempts.entry(write.request_id).or_insert_with(|| {
            self.deadlines.record_call(write.request_id, call, is_expiry_relative);
            Attempt { process_id, write: write.clone(), issued_at, is_logged: false }
        });
    }

    /// Checks the `result` for `body` of a call that began at `started_at`, and returns any outcome.
    pub(crate) fn check_write_result(
        &mut self,
        process_id: u64,
        started_at: Timestamp,
        body: &WriteBody,
        result: &Result<Receipt, Error>,
        has_required_role: bool,
    ) -> Result<Option<Outcome>, Violation> {
        if result.as_ref().is_err_and(|error| !matches!(error, Error::OutcomeUnknown(_))) {
            self.writes.record_decision(process_id, body)?;
        }
        let shard = body.compute_shard(self.shards.len() as u8);
        let leaves = &self.shards[shard.index()].leaves;
        let is_of_call = |attempt: &Attempt| {
            attempt.process_id == process_id
                && attempt.issued_at > started_at
                && remove_hints(&attempt.write.body) == *body
        };
        let has_outcome = |leaf: &TrueLeaf, outcome| {
            leaf.logged.as_ref().is_some_and(|logged| {
                logged.outcome == outcome
                    && self.writes.attempts.get(&logged.write.request_id).is_some_and(is_of_call)
            })
        };
        let (outcome, is_true) = match *result {
            Ok(Receipt { leaf_index, size, is_changed, .. }) => {
                let outcome = if is_changed { Outcome::Changed } else { Outcome::Unchanged };
                let leaf = leaves[..size as usize].get(leaf_index as usize);
                (outcome, leaf.is_some_and(|leaf| has_outcome(leaf, outcome)))
            }
            // The client proves these by a check, and sends nothing.
            Err(Error::Rejected(
                rejection @ (Rejection::MissingRole | Rejection::DocumentDeleted),
            )) if has_required_role => {
                self.statistics.add_count(Counter::MissingRole, 1);
                return Ok(Some(Outcome::Rejected(rejection)));
            }
            Err(Error::Rejected(rejection)) => {
                let outcome = Outcome::Rejected(rejection);
                let has_left_window = |attempt: &Attempt| {
                    !attempt.is_logged
                        && attempt.write.base_size + self.window <= leaves.len() as u64
                };
                let mut attempts =
                    self.writes.attempts.values().filter(|attempt| is_of_call(attempt));
                let is_true = leaves.iter().any(|leaf| has_outcome(leaf, outcome))
                    || (rejection == Rejection::StaleBase && attempts.any(has_left_window));
                (outcome, is_true)
            }
            Err(_) => return Ok(None),
        };
        check_property!(Durability, is_true, "the log lacks {result:?} of {body:?}");
        if let Ok(receipt) = result {
            self.record_acknowledgement(shard, receipt.leaf_index);
        }
        Ok(Some(outcome))
    }
}
