//! A cell's unanswered requests, and the credit that they use.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use freshledger_protocol::call::{CheckItem, ShardProof};
use freshledger_protocol::wire::CertifiedRequest;
use freshledger_protocol::{NodeId, Nonce, ShardId, ShardMask, encode};
use freshledger_verifier::PendingRequest;
use freshledger_wire::schedule::{Class, PerClass, REQUEST_COST, Schedule};
use freshledger_wire::{Declaration, FollowUpRequest, Request, Response, encode_certified_frame};

use super::connection::Connection;
use super::context::{Action, Context};
use super::gateway_calls::{SentCall, build_call};
use super::queue::Batch;
use super::tuning::STALLED_ITEM_DELAY;
use crate::job::{Job, Work};
use crate::trace::RequestTraces;

/// One request, or the part of one that a response names.
pub(super) struct SentRequest {
    pub(super) node: NodeId,
    pub(super) class: Class,
    /// `None` for a consistency proof.
    pub(super) pending: Option<Arc<PendingRequest>>,
    /// Present for a call to a gateway.
    pub(super) call: Option<Arc<SentCall>>,
    /// Whether it no longer uses credit, because it waits for a stalled cell.
    is_stalled: bool,
    /// Sorted by shard. Only a part of a call may have none.
    pub(super) jobs: Vec<Job>,
    pub(super) sent_at: Instant,
    /// How long it may take, by the latencies before it was sent.
    pub(super) hedge_delay: Option<Duration>,
    pub(super) traces: RequestTraces,
    /// Those that precede its next certified response.
    pub(super) dependent_proofs: Vec<ShardProof>,
}

impl SentRequest {
    /// Returns the version of the manifest that the request states.
    pub(super) fn find_manifest_version(&self) -> Option<u64> {
        let call_version = self.call.as_ref().map(|call| call.pending.manifest().version);
        self.pending.as_ref().map(|pending| pending.request().manifest_version).or(call_version)
    }

    /// Moves the jobs that satisfy `predicate` into a request of their own.
    fn split_jobs(&mut self, usage: &mut Usage, predicate: impl Fn(&Job) -> bool) -> Self {
        let jobs: Vec<_> = self.jobs.extract_if(.., |job| predicate(job)).collect();
        usage.cost -= if self.is_stalled { 0 } else { sum_costs(&jobs) };
        let (pending, call, traces) =
            (self.pending.clone(), self.call.clone(), self.traces.clone());
        let dependent_proofs = std::mem::take(&mut self.dependent_proofs);
        Self { jobs, pending, call, traces, dependent_proofs, ..*self }
    }

    pub(super) fn is_first_attempt(&self) -> bool {
        self.jobs.iter().all(|job| job.failure_count == 0)
    }

    pub(super) fn list_shards(&self) -> ShardMask {
        match self.jobs.first().map(|job| &job.work) {
            Some(Work::Relay(relay)) => relay.unanswered_shards,
            _ => self.jobs.iter().map(|job| job.shard).collect(),
        }
    }
}

/// Returns the `unanswered` shards that `response` names, or all if it names none of them.
pub(super) fn list_named_shards(response: &Response, unanswered: ShardMask) -> ShardMask {
    let is_unanswered = |shard: &ShardId| unanswered.contains(*shard);
    let named = match response {
        Response::Certified(response) => {
            response.answers.iter().map(|answer| answer.head.shard).filter(is_unanswered).collect()
        }
        Response::StateProofs(proofs, _) => {
            proofs.iter().map(|(shard, _)| *shard).filter(is_unanswered).collect()
        }
        Response::Refused(shards, _) => *shards & unanswered,
        _ => unanswered,
    };
    if named.is_empty() { unanswered } else { named }
}

fn sum_costs(jobs: &[Job]) -> usize {
    jobs.iter().map(|job| job.cost).sum()
}

/// The unanswered requests of one class.
#[derive(Default, Clone, Copy)]
pub(super) struct Usage {
    pub(super) request_count: usize,
    pub(super) cost: usize,
    pub(super) last_sent_at: Option<Instant>,
    /// The requests since a node last stated the credit.
    pub(super) count_since_credit: usize,
    /// No call below this id needs to be marked as stalled.
    first_unmarked_id: u64,
}

#[derive(Default)]
pub(super) struct SentRequests {
    requests: BTreeMap<(NodeId, u64), SentRequest>,
    pub(super) usage: PerClass<Usage>,
    /// The node of the first request.
    initial_node: Option<NodeId>,
}

impl SentRequests {
    pub(super) fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub(super) fn has_request(&self, node: NodeId) -> bool {
        self.list_requests(node).next().is_some()
    }

    /// Lists the requests to `node` with their ids, oldest first.
    pub(super) fn list_requests(&self, node: NodeId) -> impl Iterator<Item = (u64, &SentRequest)> {
        self.requests.range((node, 0)..=(node, u64::MAX)).map(|((_, id), request)| (*id, request))
    }

    /// Removes request `id` to `node`. Later responses to it are ignored.
    pub(super) fn remove_request(&mut self, node: NodeId, id: u64) -> Option<SentRequest> {
        self.requests.remove(&(node, id)).inspect(|request| self.release_usage(request))
    }

    pub(super) fn find_class(&self, node: NodeId, id: u64) -> Option<Class> {
        self.requests.get(&(node, id)).map(|request| request.class)
    }

    pub(super) fn find_request(&mut self, node: NodeId, id: u64) -> Option<&mut SentRequest> {
        self.requests.get_mut(&(node, id))
    }

    pub(super) fn find_certified(&self, node: NodeId, id: u64) -> Option<&CertifiedRequest> {
        let request = self.requests.get(&(node, id))?;
        match &request.jobs[0].work {
            Work::Relay(relay) => relay.find_certified(),
            _ => Some(request.pending.as_ref()?.request()),
        }
    }

    pub(super) fn find_checks(&self, node: NodeId, id: u64) -> Option<&[CheckItem]> {
        Some(&self.requests.get(&(node, id))?.call.as_ref()?.checks)
    }

    pub(super) fn send_batch(
        &mut self,
        context: &mut Context,
        connection: &mut Connection,
        class: Class,
        batch: Batch,
        hedge_delay: Option<Duration>,
    ) {
        let (mut batch, node) = (batch, connection.node);
        let timeouts = batch.jobs.iter().map(|job| job.deadline - context.now);
        let timeout_ms = timeouts.max().unwrap_or_default().as_micros().div_ceil(1_000);
        let schedule = Schedule { class, timeout_ms: timeout_ms.try_into().unwrap_or(u32::MAX) };
        let id = context.generate_request_id();
        let (payload, pending, call) = match (&batch.jobs[0].work, &mut connection.stated_sizes) {
            (Work::Certify(..) | Work::Check(..), Some(stated)) => {
                let (call, sent) = build_call(context, stated, &mut batch);
                let declaration =
                    connection.decoder.declare_sizes(call.known_sizes.iter().copied());
                (encode_frame(id, &Request::Call(call), schedule, declaration), None, Some(sent))
            }
            _ => {
                let (payload, pending) =
                    encode_batch(context, connection, id, schedule, &mut batch);
                (payload, pending, None)
            }
        };
        let jobs = batch.jobs;
        context.statistics.request_count += u64::from(pending.is_some() || call.is_some());
        context.actions.push_back(Action::Send(node, payload));
        let usage = &mut self.usage[class];
        usage.request_count += 1;
        usage.count_since_credit += 1;
        usage.cost += REQUEST_COST + sum_costs(&jobs);
        usage.last_sent_at = Some(context.now);
        let (initial_node, sent_at) = (*self.initial_node.get_or_insert(node), context.now);
        let job_traces =
            jobs.iter().filter_map(|job| Some((job.trace.as_ref()?, job.failure_count > 0)));
        let traces = RequestTraces::record_request(job_traces, node, initial_node, sent_at);
        self.requests.insert(
            (node, id),
            SentRequest {
                node,
                class,
                pending,
                call,
                is_stalled: false,
                jobs,
                sent_at,
                hedge_delay,
                traces,
                dependent_proofs: Vec::new(),
            },
        );
    }

    /// Removes the shards of request `id` that `response` names, or all if it names none of them.
    pub(super) fn take_answered(
        &mut self,
        node: NodeId,
        id: u64,
        response: &Response,
    ) -> Option<SentRequest> {
        let request = self.requests.get_mut(&(node, id))?;
        let unanswered = request.list_shards();
        let named = match request.call {
            Some(_) => unanswered,
            None => list_named_shards(response, unanswered),
        };
        if named == unanswered {
            return self.remove_request(node, id);
        }
        Some(request.split_jobs(&mut self.usage[request.class], |job| named.contains(job.shard)))
    }

    /// Removes the items of call `id` that have `indexes`, which it sorts.
    pub(super) fn take_items(
        &mut self,
        node: NodeId,
        id: u64,
        indexes: &mut [u32],
    ) -> Option<SentRequest> {
        let request = self.requests.get_mut(&(node, id))?;
        indexes.sort_unstable();
        let is_named = |job: &Job| indexes.binary_search(&job.item_index).is_ok();
        if request.jobs.iter().all(is_named) {
            return self.remove_request(node, id);
        }
        Some(request.split_jobs(&mut self.usage[request.class], is_named))
    }

    /// Returns the oldest request to `node` whose id exceeds `id`.
    pub(super) fn find_request_after(&self, node: NodeId, id: u64) -> Option<&SentRequest> {
        self.requests.range((node, id + 1)..=(node, u64::MAX)).next().map(|(_, request)| request)
    }

    /// Frees the credit of the late calls of `class` up to `id`, of which `node` has decided items.
    /// Otherwise the items of one stalled cell would soon hold all of it.
    pub(super) fn release_stalled_requests(
        &mut self,
        now: Instant,
        node: NodeId,
        id: u64,
        class: Class,
    ) {
        let usage = &mut self.usage[class];
        let calls = self.requests.range_mut((node, usage.first_unmarked_id.min(id))..=(node, id));
        for (&(_, id), request) in
            calls.take_while(|(_, it)| now >= it.sent_at + STALLED_ITEM_DELAY)
        {
            if request.class == class {
                release_usage(usage, request);
                (request.is_stalled, usage.first_unmarked_id) = (true, id);
            }
        }
    }

    /// Removes the requests that satisfy `predicate`. Later responses to them are ignored.
    pub(super) fn abandon_requests(
        &mut self,
        predicate: impl Fn(&SentRequest) -> bool,
    ) -> Vec<SentRequest> {
        let abandoned = self.requests.extract_if(.., |_, request| predicate(request));
        let abandoned: Vec<_> = abandoned.map(|(_, request)| request).collect();
        abandoned.iter().for_each(|request| self.release_usage(request));
        abandoned
    }

    fn release_usage(&mut self, request: &SentRequest) {
        release_usage(&mut self.usage[request.class], request);
    }
}

fn release_usage(usage: &mut Usage, request: &SentRequest) {
    if !request.is_stalled {
        usage.request_count -= 1;
        usage.cost -= REQUEST_COST + sum_costs(&request.jobs);
    }
}

/// Encodes a request frame without copying `request`.
fn encode_frame(
    id: u64,
    request: &Request,
    schedule: Schedule,
    declaration: Option<Declaration>,
) -> Vec<u8> {
    let mut payload = encode(&(id, request, schedule));
    payload.extend(declaration.iter().flat_map(encode));
    payload
}

/// Returns the frame of `batch`, which is no call to a gateway, with any request to verify its answers by.
fn encode_batch(
    context: &mut Context,
    connection: &mut Connection,
    id: u64,
    schedule: Schedule,
    batch: &mut Batch,
) -> (Vec<u8>, Option<Arc<PendingRequest>>) {
    let shards = std::mem::take(&mut batch.shards);
    let encode_plain = |request| encode_frame(id, &request, schedule, None);
    let mut encode_certified = |pending: Arc<PendingRequest>| {
        let declaration = connection.decoder.build_declaration(pending.request());
        (encode_certified_frame(id, pending.request(), schedule, declaration), Some(pending))
    };
    match &batch.jobs[0].work {
        Work::Check(..) => unreachable!("only a gateway's queue takes a check"),
        Work::ProveConsistency(heads, _) => (encode_plain(heads.to_request().into()), None),
        Work::FetchLogRoot(head, size, _) => {
            (encode_plain(head.to_prefix_request(*size).into()), None)
        }
        &Work::FollowUp(nonce, ..) => {
            context.statistics.follow_up_count += 1;
            let reads = shards.into_values().map(|shard| (shard.shard, shard.reads)).collect();
            (encode_plain(Request::FollowUp(FollowUpRequest { nonce, reads })), None)
        }
        Work::Connect(_) => unreachable!("a cell with a route finishes these jobs first"),
        Work::Relay(relay) => {
            let certified = relay.find_certified();
            context.statistics.request_count += u64::from(certified.is_some());
            context.statistics.follow_up_count += u64::from(relay.find_follow_up().is_some());
            let declaration = certified.and_then(|it| connection.decoder.build_declaration(it));
            (encode_frame(id, &relay.request, schedule, declaration), None)
        }
        Work::Record(pending, _) => encode_certified(Arc::clone(pending)),
        Work::Certify(..) => {
            // The batch is closed, so the nonce is created after all of its calls began.
            let nonce = Nonce((context.generate_seed)());
            let shards = shards.into_values().collect();
            let pending = context.state.trust.lock().tracker.begin_request(
                nonce,
                schedule.class == Class::Bulk,
                shards,
            );
            encode_certified(Arc::new(pending))
        }
    }
}
