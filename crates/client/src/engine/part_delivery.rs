//! Collects the reads of one part of a call of checks, and passes them to the checks that it decides.
//!
//! A part's heads pass the tracker one by one, and any may wait for a link. Its other proofs rest on
//! the heads of earlier parts, so the parts of one call finish in order.

use std::sync::Arc;
use std::time::Duration;

use freshledger_protocol::NodeId;
use freshledger_verifier::{CertifiedAnswer, RemainingProofs, ResultSet};

use super::cell::CellClient;
use super::context::Context;
use super::gateway_calls::SentCall;
use crate::Unavailable;
use crate::job::{CallItem, Job, ShardResults, Work};
use crate::route::is_in_hierarchy;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct PartId(u64);

struct Part {
    id: PartId,
    node: NodeId,
    call: Arc<SentCall>,
    jobs: Vec<Job>,
    /// The answers that the sequencer still holds.
    pending_count: usize,
    results: ResultSet,
    remaining_proofs: Option<RemainingProofs>,
}

/// The unfinished parts, oldest first.
#[derive(Default)]
pub(super) struct Parts {
    parts: Vec<Part>,
    added_count: u64,
}

impl Parts {
    pub(super) fn add_part(
        &mut self,
        node: NodeId,
        call: Arc<SentCall>,
        jobs: Vec<Job>,
        pending_count: usize,
        remaining_proofs: Option<RemainingProofs>,
    ) -> PartId {
        self.added_count += 1;
        let (id, results) = (PartId(self.added_count), ResultSet::default());
        self.parts.push(Part { id, node, call, jobs, pending_count, results, remaining_proofs });
        id
    }

    fn get_part(&mut self, id: PartId) -> &mut Part {
        self.parts.iter_mut().rfind(|part| part.id == id).expect("a part outlasts its answers")
    }

    /// Notes that an answer of the part has left the sequencer, with any outcome.
    pub(super) fn count_answer(&mut self, id: PartId) {
        self.get_part(id).pending_count -= 1;
    }

    pub(super) fn record_answer(&mut self, id: PartId, answer: CertifiedAnswer) {
        let part = self.get_part(id);
        part.call.states.lock().push(answer.to_state());
        answer.into_results().reads.into_iter().for_each(|it| _ = part.results.insert_result(it));
    }

    pub(super) fn finish_parts(&mut self, context: &mut Context, cells: &mut [CellClient]) {
        let (gateway, mut index) = (cells.last_mut().expect("the gateways' client is last"), 0);
        while let Some(part) = self.parts.get(index) {
            let has_earlier_part =
                || self.parts[..index].iter().any(|it| Arc::ptr_eq(&it.call, &part.call));
            if part.pending_count > 0 || has_earlier_part() {
                index += 1;
            } else {
                self.parts.remove(index).deliver_results(context, gateway);
            }
        }
    }
}

impl Part {
    fn deliver_results(self, context: &mut Context, gateway: &mut CellClient) {
        let Self { node, call, jobs, mut results, remaining_proofs, .. } = self;
        let states = call.states.lock();
        let reads = remaining_proofs.map_or(Ok(Vec::new()), |proofs| proofs.verify_proofs(&states));
        let reads = context.state.trust.lock().tracker.record_fork(reads);
        match reads {
            Ok(reads) => reads.into_iter().for_each(|read| _ = results.insert_result(read)),
            Err(error) => return gateway.handle_verify_error(context, node, jobs, error),
        }
        if !jobs.iter().any(|job| matches!(job.work, Work::Check(CallItem::Listing(_), _))) {
            context.state.routes.record_answer(results.list_results().any(is_in_hierarchy));
        }
        let results = Arc::new(results);
        for job in jobs {
            let state = || states.iter().rfind(|state| state.head().shard == job.shard);
            match &job.work {
                Work::Check(_, reply) => {
                    context.wakers.extend(reply.send_result(Arc::clone(&results)))
                }
                Work::Certify(_, reply) if let Some(state) = state() => {
                    let (head, state) = (state.head().clone(), None);
                    let (reads, writes, leaves, dependents) = Default::default();
                    let results = ShardResults { head, state, reads, writes, leaves, dependents };
                    context.wakers.extend(reply.send_result(results));
                }
                _ => {
                    let error = Unavailable::Superseded(job.shard).into();
                    gateway.retry_jobs(context, vec![job], error, Duration::ZERO);
                }
            }
        }
    }
}
