//! An application's calls, and the requests that each still needs.

use std::collections::BTreeMap;
use std::time::Duration;

use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{
    Identifier, Outcome, Principal, RequestId, ShardId, Write, WriteBody, compute_expiry,
};
use freshledger_verifier::{Check, Decision, HeadTracker, ProvenRead, ProvenResults};
use rand::RngExt;

use crate::Violation;
use crate::environment::Environment;
use crate::observer::Timestamp;

/// What an application asks of a client.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Call {
    /// A certified head of every shard.
    GetHeads,
    /// A check of a principal's access to a document.
    Check(Identifier, Principal),
    /// Independent writes in one request.
    Write(Vec<WriteBody>),
}

/// How a call ended.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum CallResult {
    /// Every shard has a certified head.
    Heads,
    /// The check's decision.
    Decided(Decision),
    /// The proven outcomes, ordered by shard and then as in the call.
    Written(Vec<Outcome>),
    /// The call timed out or was abandoned, or a write was outside its window.
    Unknown,
}

/// The progress of a call.
pub(super) struct CallState {
    call: Call,
    started_at: Timestamp,
    /// A check takes several steps, and no answer counts for a later step than its request's.
    pub(super) step: u32,
    /// The step's unanswered shards.
    pub(super) requests: BTreeMap<ShardId, ShardRequest>,
    results: BTreeMap<ShardId, ProvenResults>,
    check: Option<Check>,
}

impl CallState {
    pub(super) fn new(
        environment: &mut Environment,
        tracker: &HeadTracker,
        call: Call,
        timeout: Duration,
    ) -> Self {
        let shard_count = environment.config.shard_count;
        let mut state = Self {
            call: call.clone(),
            started_at: environment.observer.take_timestamp(),
            step: 0,
            requests: BTreeMap::new(),
            results: BTreeMap::new(),
            check: None,
        };
        match call {
            Call::GetHeads => {
                (0..shard_count).for_each(|shard| _ = state.get_request(ShardId(shard)))
            }
            Call::Check(document, principal) => {
                state.start_step(Check::new(&document, principal), shard_count);
            }
            Call::Write(bodies) => {
                let now = environment.now;
                let expiry_ms = compute_expiry(now.as_millis() as u64, timeout).unwrap_or(0);
                for body in bodies {
                    let shard = body.compute_shard(shard_count);
                    let request_id = RequestId(environment.random.random()).with_expiry(expiry_ms);
                    let base_size = tracker.get_head(shard).map_or(0, |head| head.size);
                    let write = Write { request_id, base_size, if_version: None, body };
                    environment.observer.record_write(&write, now..now + timeout);
                    state.get_request(shard).writes.push(write);
                }
            }
        }
        state
    }

    fn get_request(&mut self, shard: ShardId) -> &mut ShardRequest {
        self.requests.entry(shard).or_insert_with(|| ShardRequest::new(shard, 0))
    }

    fn start_step(&mut self, check: Check, shard_count: u8) {
        for read in check.reads() {
            self.get_request(read.object().compute_shard(shard_count)).reads.push(*read);
        }
        (self.step, self.check) = (self.step + 1, Some(check));
    }

    /// Takes one shard's results for the current step, and returns the call's result if it has one.
    pub(super) fn handle_results(
        &mut self,
        environment: &mut Environment,
        shard: ShardId,
        results: ProvenResults,
    ) -> Result<Option<CallResult>, Violation> {
        if self.requests.remove(&shard).is_some() {
            self.results.insert(shard, results);
        }
        if !self.requests.is_empty() {
            return Ok(None);
        }
        let results = std::mem::take(&mut self.results).into_values();
        let (document, principal) = match &self.call {
            Call::Check(document, principal) => (document, principal),
            Call::GetHeads => return Ok(Some(CallResult::Heads)),
            Call::Write(_) => {
                let receipts = results.flat_map(|results| results.writes);
                let outcomes: Option<_> = receipts.map(|receipt| Some(receipt?.outcome)).collect();
                return Ok(Some(outcomes.map_or(CallResult::Unknown, CallResult::Written)));
            }
        };
        let mut check = self.check.take().expect("a check has a current step");
        let mut reads: Vec<ProvenRead> = results.flat_map(|results| results.reads).collect();
        reads.sort_by_key(|proven| check.reads().iter().position(|read| read == proven.read()));
        let Some(result) = check.handle_reads(&reads) else {
            self.start_step(check, environment.config.shard_count);
            return Ok(None);
        };
        environment.observer.check_decision(self.started_at, document, principal, &result)?;
        Ok(Some(CallResult::Decided(result.decision)))
    }
}
