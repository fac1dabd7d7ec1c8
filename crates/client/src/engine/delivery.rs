//! Takes certified responses through the verifier, and their results to the callers.

use std::sync::Arc;
use std::time::{Duration, Instant};

use freshledger_planner::{AnswerSequencer, LinkId, Sequenced};
use freshledger_proof::Hash;
use freshledger_protocol::call::CallPart;
use freshledger_protocol::wire::CertifiedResponse;
use freshledger_protocol::{NodeId, ShardId, ShardMask};
use freshledger_verifier::{
    CertifiedAnswer, InvalidProof, PendingRequest, RemainingProofs, VerifiedAnswer, VerifyError,
};
use freshledger_wire::schedule::Class;
use parking_lot::Mutex;
use smallvec::SmallVec;

use super::cell::CellClient;
use super::context::Context;
use super::gateway_calls::SentCall;
use super::part_delivery::{PartId, Parts};
use super::requests::SentRequest;
use super::timers::Timer;
use super::tuning::BACKGROUND_TIMEOUT;
use crate::Unavailable;
use crate::dependent_proofs::DependentProofs;
use crate::inbox::{Inbox, Reply};
use crate::job::{Job, ShardResults, Work};
use crate::state::ClientState;

/// A certified response. Its verification is the client's main cost, and may run on any thread.
pub struct UnverifiedResponse {
    pub(super) state: Arc<ClientState>,
    pub(super) request: SentRequest,
    pub(super) body: UnverifiedBody,
}

pub(super) enum UnverifiedBody {
    Certified(Arc<PendingRequest>, Box<CertifiedResponse>),
    Part(Arc<SentCall>, Box<CallPart>),
}

/// The input of [`Engine::handle_verified`](super::Engine::handle_verified).
pub struct VerifiedResponse {
    request: SentRequest,
    answers: Result<Vec<VerifiedAnswer>, VerifyError>,
    recorded: Option<Box<CertifiedResponse>>,
    remaining_proofs: Option<RemainingProofs>,
}

impl UnverifiedResponse {
    /// Checks the signatures and the proofs.
    pub fn verify(self) -> VerifiedResponse {
        let Self { state, request, body } = self;
        let (pending, response) = match body {
            UnverifiedBody::Certified(pending, response) => (pending, *response),
            UnverifiedBody::Part(call, part) => return verify_part(&state, request, &call, *part),
        };
        let first_job = &request.jobs[0];
        let recorded =
            matches!(first_job.work, Work::Record(..)).then(|| Box::new(response.clone()));
        let signatures = &state.cells[state.get_cell_index(first_job.shard)].signatures;
        let followed = pending.follow_chain(&response, || state.get_manifest());
        let pending = followed.as_ref().unwrap_or(&pending);
        let answers = pending.verify_response(response, signatures).and_then(|answers| {
            // The verifier does not know which shards an earlier response has already answered.
            let is_expected =
                answers.iter().map(VerifiedAnswer::shard).eq(request.list_shards().iter());
            if is_expected {
                Ok(answers)
            } else {
                Err(InvalidProof::UnrequestedData(first_job.shard).into())
            }
        });
        VerifiedResponse { request, answers, recorded, remaining_proofs: None }
    }
}

fn verify_part(
    state: &ClientState,
    request: SentRequest,
    call: &SentCall,
    part: CallPart,
) -> VerifiedResponse {
    let mut remaining_proofs = None;
    let answers = call.pending.verify_part(part, state, || state.get_manifest()).and_then(|part| {
        remaining_proofs = part.remaining_proofs;
        if call.has_checks() {
            return Ok(part.answers);
        }
        // A job takes the first answer of its shard, so there must be exactly one.
        let mut shards = ShardMask::EMPTY;
        let repeated = part.answers.iter().map(VerifiedAnswer::shard).find(|shard| {
            let is_repeated = shards.contains(*shard);
            shards.insert(*shard);
            is_repeated
        });
        match repeated.or((request.list_shards() - shards).iter().next()) {
            Some(shard) => Err(InvalidProof::UnexpectedShard(shard).into()),
            None => Ok(part.answers),
        }
    });
    VerifiedResponse { request, answers, recorded: None, remaining_proofs }
}

/// The jobs that one shard's answer is for.
struct Recipient {
    node: NodeId,
    shard: ShardId,
    is_direct: bool,
    sent_at: Instant,
    /// The part that holds the answer, in a call of checks. It has the jobs then.
    part: Option<PartId>,
    jobs: SmallVec<[Job; 1]>,
    /// The whole response, for a [`Work::Record`].
    recorded: Option<Box<CertifiedResponse>>,
    dependents: Option<Arc<DependentProofs>>,
}

/// A job that fetches a proof for the sequencer.
struct LinkJob {
    id: LinkId,
    inbox: Arc<Mutex<Inbox<Vec<Hash>>>>,
    deadline: Instant,
}

#[derive(Default)]
pub(super) struct Deliveries {
    sequencer: AnswerSequencer<Recipient>,
    links: Vec<LinkJob>,
    parts: Parts,
}

impl Deliveries {
    pub(super) fn handle_verified(
        &mut self,
        context: &mut Context,
        cells: &mut [CellClient],
        response: VerifiedResponse,
    ) {
        let VerifiedResponse {
            request: SentRequest { node, sent_at, mut jobs, call, dependent_proofs, .. },
            answers,
            mut recorded,
            remaining_proofs,
        } = response;
        let answers = context.state.trust.lock().tracker.record_fork(answers);
        let answers = match answers {
            Ok(answers) => answers,
            Err(error) => {
                // The shard may have moved since, but the connection to close has not.
                let index = match call {
                    Some(_) => cells.len() - 1,
                    None => super::find_node_cell(cells, node)
                        .filter(|index| index + 1 < cells.len())
                        .unwrap_or_else(|| context.state.get_cell_index(jobs[0].shard)),
                };
                return cells[index].handle_verify_error(context, node, jobs, error);
            }
        };
        let is_direct = call.is_none();
        let has_reads =
            |job: &&Job| matches!(&job.work, Work::Certify(it, _) if !it.reads.is_empty());
        let dependents =
            DependentProofs::new(dependent_proofs, jobs.iter().filter(has_reads).count());
        let part = call.filter(|call| call.has_checks()).map(|call| {
            let jobs = std::mem::take(&mut jobs);
            self.parts.add_part(node, call, jobs, answers.len(), remaining_proofs)
        });
        for answer in answers {
            let shard = answer.shard();
            let start_index = jobs.partition_point(|job| job.shard < shard);
            let end_index = jobs.partition_point(|job| job.shard <= shard);
            let jobs = jobs.drain(start_index..end_index).collect();
            let recipient = Recipient {
                node,
                shard,
                is_direct,
                sent_at,
                part,
                jobs,
                recorded: recorded.take(),
                dependents: dependents.clone(),
            };
            self.sequencer.handle_answer(
                &mut context.state.trust.lock().tracker,
                recipient,
                answer,
            );
            self.handle_outputs(context, cells);
        }
        self.parts.finish_parts(context, cells);
    }

    /// Passes the links that have arrived or timed out to the sequencer.
    pub(super) fn advance_links(&mut self, context: &mut Context, cells: &mut [CellClient]) {
        while let Some(index) = self.links.iter().position(|link| {
            !link.inbox.lock().results.is_empty()
                || context.has_reached(Timer::Expiry, link.deadline)
        }) {
            let LinkJob { id, inbox, .. } = self.links.swap_remove(index);
            let proof = inbox.lock().results.pop().and_then(|(_, result)| result.ok());
            self.sequencer.handle_link(
                &mut context.state.trust.lock().tracker,
                id,
                proof.as_deref(),
            );
            self.handle_outputs(context, cells);
            self.parts.finish_parts(context, cells);
        }
    }

    fn handle_outputs(&mut self, context: &mut Context, cells: &mut [CellClient]) {
        while let Some(output) = self.sequencer.poll_output() {
            let (shard, is_direct) = match &output {
                Sequenced::Delivered(recipient, _)
                | Sequenced::Superseded(recipient)
                | Sequenced::Failed(recipient, _) => {
                    recipient.part.inspect(|id| self.parts.count_answer(*id));
                    (recipient.shard, recipient.is_direct)
                }
                Sequenced::NeedsLink(_, heads) => {
                    (heads.smaller().shard, !cells[cells.len() - 1].pool.is_connected())
                }
            };
            let index =
                if is_direct { context.state.get_cell_index(shard) } else { cells.len() - 1 };
            let cell = &mut cells[index];
            match output {
                Sequenced::Delivered(recipient, answer) => {
                    cell.pool.record_answer(recipient.node, shard);
                    cell.bypass.record_head(context, shard);
                    let head = answer.head();
                    context.state.trust.lock().growth.record_head(
                        shard,
                        recipient.sent_at,
                        head.size,
                    );
                    match recipient.part {
                        Some(id) => self.parts.record_answer(id, answer),
                        None => deliver_answer(context, recipient, answer),
                    }
                }
                Sequenced::Superseded(Recipient { jobs, .. }) => {
                    cell.retry_jobs(
                        context,
                        jobs.into_vec(),
                        Unavailable::Superseded(shard).into(),
                        Duration::ZERO,
                    );
                }
                Sequenced::Failed(Recipient { node, jobs, .. }, error) => {
                    cell.handle_verify_error(context, node, jobs.into_vec(), error)
                }
                Sequenced::NeedsLink(id, heads) => {
                    let link = LinkJob {
                        id,
                        inbox: Arc::default(),
                        deadline: context.now + BACKGROUND_TIMEOUT,
                    };
                    let work = Work::ProveConsistency(heads, Reply::new(&link.inbox));
                    // Answers of every class wait for the link.
                    let job = Job::new(shard, Class::Narrowing, link.deadline, work);
                    cell.queue_job(context, job.with_route(is_direct));
                    self.links.push(link);
                }
            }
        }
    }
}

fn deliver_answer(context: &mut Context, recipient: Recipient, answer: CertifiedAnswer) {
    let Recipient { jobs, mut recorded, dependents, .. } = recipient;
    dependents.iter().for_each(|proofs| proofs.record_answer(&answer));
    let head = answer.head().clone();
    let state = jobs.iter().any(|job| job.class == Class::Restore).then(|| answer.to_state());
    let mut results = answer.into_results();
    for job in jobs.into_iter().rev() {
        context.wakers.extend(match job.work {
            Work::Certify(request, reply) => reply.send_result(ShardResults {
                head: head.clone(),
                state: state.clone(),
                reads: take_last(&mut results.reads, request.reads.len()),
                writes: take_last(&mut results.writes, request.writes.len()),
                leaves: std::mem::take(&mut results.leaves),
                dependents: dependents.as_ref().filter(|_| !request.reads.is_empty()).cloned(),
            }),
            Work::Record(_, reply) => {
                recorded.take().and_then(|response| reply.send_result(*response))
            }
            Work::Check(..)
            | Work::FollowUp(..)
            | Work::ProveConsistency(..)
            | Work::FetchLogRoot(..)
            | Work::Connect(_)
            | Work::Relay(_) => None,
        });
    }
}

fn take_last<T>(items: &mut Vec<T>, count: usize) -> Vec<T> {
    if count == items.len() { std::mem::take(items) } else { items.split_off(items.len() - count) }
}

/// Verifies the response to a request for a consistency proof, and passes its result to the caller.
pub(super) fn deliver_proof(
    context: &mut Context,
    job: &Job,
    proof: Vec<Hash>,
) -> Result<(), VerifyError> {
    let waker = match &job.work {
        Work::ProveConsistency(heads, reply) => {
            let result = heads.verify_link(&proof);
            context.state.trust.lock().tracker.record_fork(result)?;
            reply.send_result(proof)
        }
        Work::FetchLogRoot(head, size, reply) => {
            reply.send_result(head.verify_prefix(*size, &proof)?.0)
        }
        Work::Certify(..)
        | Work::Check(..)
        | Work::FollowUp(..)
        | Work::Record(..)
        | Work::Connect(_)
        | Work::Relay(_) => {
            return Err(InvalidProof::UnrequestedData(job.shard).into());
        }
    };
    context.wakers.extend(waker);
    Ok(())
}
