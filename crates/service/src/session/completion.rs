//! The results of the core, the disk and queries, and the responses that end a request.

use std::sync::atomic::Ordering;
use std::time::Instant;

use freshledger_gateway::Delivery;
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{ShardId, ShardMask};
use freshledger_replica::{CertifiedShards, RequestHandle};
use freshledger_wire::schedule::{Class, EstimateCost, REQUEST_COST};
use freshledger_wire::{Response, ResponseFrame};

use super::{Action, Backend, LiveRequest, OVERLOADED, Session, Stage};
use crate::answer_queue::{Answer, AnswerJob, BatchId, BatchRound, BuiltResponse, count_bytes};
use crate::request::{UncertifiedShard, Work};
use crate::service::Notification;
use crate::stages::StageTimes;
use crate::tuning::BULK_INLINE_COST_MAX;

/// An input of a [`Session`] that does not come from its socket, as a value that a driver can queue.
pub enum Completion {
    /// The core's certificate, with the time at which the core produced it.
    Certified(CertifiedShards, Instant),
    /// The core's refusal of some shards of a request.
    Refused(RequestHandle, ShardMask, Refusal),
    /// A notification of the service.
    Notified(Notification),
    /// One shard's answer, which needed the disk.
    Proven(BatchId, ShardId, Answer),
    /// The gateway's response to a call.
    Delivered(Delivery),
    /// The response to a query.
    Answered(RequestHandle, Response),
}

impl LiveRequest {
    /// Returns whether `job` of this request gets an [`Action::ProveBulk`]. One that was overtaken does
    /// not, because the later heads of its connection would wait twice as long for it.
    fn is_background_job(&self, AnswerJob { request, .. }: &AnswerJob) -> bool {
        self.class == Class::Bulk
            && self.repeat_count == 0
            && request.writes.is_empty()
            && request.leaf_read.is_none()
            && request.estimate_cost() > BULK_INLINE_COST_MAX
    }
}

impl<Address: Clone> Session<Address> {
    /// Passes `completion` to the method that handles its kind.
    pub fn handle_completion(
        &mut self,
        now: Instant,
        backend: &impl Backend,
        completion: Completion,
    ) {
        match completion {
            Completion::Certified(certified, certified_at) => {
                self.handle_certified(now, backend, certified, certified_at)
            }
            Completion::Refused(handle, shards, refusal) => {
                self.handle_refused(now, backend, handle, shards, refusal)
            }
            Completion::Notified(notification) => {
                self.handle_notification(now, backend, notification)
            }
            Completion::Proven(batch, shard, answer) => {
                self.handle_disk_answer(batch, shard, answer)
            }
            Completion::Delivered(delivery) => self.handle_delivery(now, backend, delivery),
            Completion::Answered(handle, response) => {
                self.handle_query_response(now, backend, handle, response)
            }
        }
    }

    /// Takes the certificate for some shards of a request, which the core produced at `certified_at`.
    pub fn handle_certified(
        &mut self,
        now: Instant,
        backend: &impl Backend,
        certified: CertifiedShards,
        certified_at: Instant,
    ) {
        // With several requests, the wait may be for the connection's own proofs.
        if self.requests.len() == 1 {
            self.service.delays.lock().record_thread_wait(now - certified_at);
        }
        let CertifiedShards { handle, round, nonce_index, versions, write_leaf_indexes, times } =
            certified;
        let certified_shards: ShardMask =
            versions.iter().map(|version| version.head.shard).collect();
        if self.requests[&handle].deadline.is_some_and(|deadline| now >= deadline) {
            return self.handle_refused(now, backend, handle, certified_shards, OVERLOADED);
        }
        if !self.authorize_forwarded(now, backend, handle, &versions) {
            return;
        }
        let (is_gateway, hint_options) = (self.is_gateway(), self.build_hint_options(false));
        let request = self.requests.get_mut(&handle).expect("a request stays until it is answered");
        let is_retained = match is_gateway {
            true => request.work.list_writes().next().is_none(),
            false => request.class == Class::Restore,
        };
        (request.certified_at, request.core_times) = (certified_at, Some(times));
        let LiveRequest { repeat_count, follows_reads, .. } = *request;
        let Work::Certified { nonce, ref mut shards, .. } = request.work else { return };
        let mut write_leaf_indexes = write_leaf_indexes.into_iter();
        let (mut jobs, mut overtaken) = (Vec::with_capacity(versions.len()), Vec::new());
        let certified =
            shards.extract_if(.., |shard| certified_shards.contains(shard.request.shard));
        for (mut shard, version) in certified.zip(versions) {
            shard.record_leaf_indexes(&mut write_leaf_indexes);
            let Some(linked_size) = self.answers.advance_head(&shard.request, version.head.size)
            else {
                overtaken.push(shard);
                continue;
            };
            let certified_size = &self.service.certified_sizes[version.head.shard.index()];
            if certified_size.load(Ordering::Relaxed) < version.head.size {
                certified_size.fetch_max(version.head.size, Ordering::Relaxed);
            }
            let UncertifiedShard { request, write_leaf_indexes, link_sizes, .. } = shard;
            jobs.push(AnswerJob {
                request,
                version,
                write_leaf_indexes,
                linked_size,
                link_sizes,
                hint_options,
            });
        }
        if is_retained {
            // Without a lease, no later follow-up would be answered.
            let has_lease =
                |job: &AnswerJob| backend.find_applied_version(job.request.shard).is_some();
            let deadline = request.deadline.filter(|_| jobs.iter().any(has_lease));
            self.retain_versions(now, nonce, deadline, follows_reads, &jobs);
        }
        let round = Some(BatchRound { round, nonce_index, follows_reads });
        self.answers.push_batch(now, handle, round, jobs, repeat_count);
        if !overtaken.is_empty() {
            self.certify_again(handle, overtaken);
        }
    }

    /// Moves `shards`, whose heads were below those already sent, into a request of their own.
    fn certify_again(&mut self, handle: RequestHandle, shards: Vec<UncertifiedShard>) {
        let original =
            self.requests.get_mut(&handle).expect("a request stays until it is answered");
        let Work::Certified { nonce, is_bulk, .. } = original.work else { return };
        let work = Work::Certified { nonce, is_bulk, shards };
        let request = LiveRequest {
            unanswered_shards: work.list_uncertified_shards(),
            work,
            stage: Stage::Stalled,
            cost: 0,
            credentials: original.credentials.clone(),
            repeat_count: original.repeat_count + 1,
            _memory: self.service.admission.request_bytes.reserve(original.class, REQUEST_COST),
            ..*original
        };
        let (new_handle, moved_shards) =
            (RequestHandle(self.service.generate_id()), request.unanswered_shards);
        self.classes[request.class].request_count += 1;
        self.requests.insert(new_handle, request);
        self.release_shards(handle, moved_shards);
        self.submit_work(new_handle);
    }

    /// Takes the core's refusal of some shards of a request.
    pub fn handle_refused(
        &mut self,
        now: Instant,
        backend: &impl Backend,
        handle: RequestHandle,
        shards: ShardMask,
        refusal: Refusal,
    ) {
        let frame =
            self.answer_shards(now, backend, handle, shards, Response::Refused(shards, refusal));
        self.responses.push_back(frame);
    }

    /// Completes an [`Action::ReadDisk`].
    pub fn handle_disk_answer(&mut self, batch: BatchId, shard: ShardId, answer: Answer) {
        self.disk_job_count -= 1;
        let reserve_memory = |handle, byte_count| {
            self.service.admission.response_bytes.reserve(self.requests[&handle].class, byte_count)
        };
        if let Some((handle, job)) =
            self.answers.add_disk_answer(batch, shard, answer, reserve_memory)
        {
            let AnswerJob { request, write_leaf_indexes, link_sizes, .. } = job;
            let shard = UncertifiedShard::new(request);
            self.certify_again(
                handle,
                vec![UncertifiedShard { write_leaf_indexes, link_sizes, ..shard }],
            );
        }
    }

    /// Completes an [`Action::Query`].
    pub fn handle_query_response(
        &mut self,
        now: Instant,
        backend: &impl Backend,
        handle: RequestHandle,
        response: Response,
    ) {
        let frame = self.answer_shards(now, backend, handle, ShardMask::EMPTY, response);
        self.responses.push_back(frame);
    }

    fn answer_shards(
        &mut self,
        now: Instant,
        backend: &impl Backend,
        handle: RequestHandle,
        shards: ShardMask,
        response: Response,
    ) -> ResponseFrame {
        let LiveRequest {
            id,
            class,
            received_at,
            admitted_at,
            certified_at,
            core_times,
            deadline,
            ..
        } = self.requests[&handle];
        if matches!(response, Response::Certified(_)) {
            self.service.admission.record_proof_latency(
                class,
                now - certified_at,
                now - admitted_at,
            );
            if self.disk_busy_at.is_none_or(|busy_at| busy_at < certified_at) {
                self.service.admission.record_latency(now - certified_at);
            }
        }
        // Every gateway polls for these, which would dilute the rates and latencies of clients' reads.
        let is_membership = matches!(response, Response::Manifest(_) | Response::Roster(_));
        if self.release_shards(handle, shards) && !is_membership {
            if core_times.is_some() {
                self.service.admission.record_service_time(class, now - admitted_at);
            }
            let instants = [received_at, admitted_at, certified_at, now];
            let stages = core_times.map(|times| StageTimes::new(instants, times));
            backend.record_latency(class, now - received_at, stages);
        }
        self.update_claim(now);
        ResponseFrame { id, response, credit: deadline.map(|_| self.grant_credit(now, class)) }
    }

    /// Returns the part of the window that `shards` hold. Returns whether they were the request's last.
    fn release_shards(&mut self, handle: RequestHandle, shards: ShardMask) -> bool {
        let request = self.requests.get_mut(&handle).expect("a request stays until it is answered");
        let remaining_shards = request.unanswered_shards - shards;
        let remaining_cost = (!remaining_shards.is_empty())
            .then(|| request.cost * remaining_shards.len() / request.unanswered_shards.len());
        request.unanswered_shards = remaining_shards;
        self.release_cost(handle, remaining_cost)
    }

    /// Lowers a request's cost to `remaining_cost`. Without one it ends the request, and returns `true`.
    pub(super) fn release_cost(
        &mut self,
        handle: RequestHandle,
        remaining_cost: Option<usize>,
    ) -> bool {
        let request = self.requests.get_mut(&handle).expect("a request stays until it is answered");
        let state = &mut self.classes[request.class];
        let (is_last, remaining_cost) = (remaining_cost.is_none(), remaining_cost.unwrap_or(0));
        if !matches!(request.stage, Stage::Unadmitted) {
            state.unanswered_cost -= request.cost - remaining_cost;
        }
        match &mut request.stage {
            Stage::Unadmitted => {}
            Stage::Waiting => state.waiting_cost -= request.cost - remaining_cost,
            Stage::Admitted { window } => window.shrink_to(remaining_cost),
            Stage::Stalled => state.stalled_cost -= request.cost - remaining_cost,
        }
        request.cost = remaining_cost;
        if is_last {
            state.request_count -= 1;
            state.connection.take_if(|_| state.request_count == 0);
            self.requests.remove(&handle);
        }
        is_last
    }

    pub(super) fn build_response(
        &mut self,
        now: Instant,
        backend: &impl Backend,
    ) -> Option<ResponseFrame> {
        if self.disk_job_count > 0 {
            self.disk_busy_at = Some(now);
        }
        let (handle, BuiltResponse { shards, response, ancestor_chains, links, dependent_proofs }) =
            self.answers.poll_response(|handle, batch, job, is_overtaken| {
                let request = &self.requests[&handle];
                let LiveRequest { class, certified_at, deadline, .. } = *request;
                if request.is_background_job(job) {
                    self.disk_busy_at = Some(now);
                    self.actions.push_back(Action::ProveBulk(batch, job.clone(), deadline));
                } else if !is_overtaken && let Some(answer) = backend.prove_cached(job) {
                    return Some(answer);
                } else {
                    // Its wait for a CPU ends here.
                    if self.disk_busy_at.replace(now).is_none_or(|busy_at| busy_at < certified_at) {
                        self.service.admission.record_miss(class, now - certified_at);
                    }
                    self.actions.push_back(Action::ReadDisk(batch, job.clone(), deadline, class));
                }
                self.disk_job_count += 1;
                None
            })?;
        let LiveRequest { id, class, deadline, follows_reads, .. } = self.requests[&handle];
        let admission = &self.service.admission;
        let bytes = count_bytes(&response)
            + links.iter().map(count_bytes).sum::<usize>()
            + dependent_proofs.iter().map(count_bytes).sum::<usize>();
        self.unflushed.push((
            admission.in_progress.reserve(class, bytes),
            admission.response_bytes.reserve(class, bytes),
        ));
        // A client's restore has had its hints before the round.
        let has_hints = !ancestor_chains.is_empty()
            && deadline.is_some()
            && !follows_reads
            && (self.is_gateway()
                || (class != Class::Restore && matches!(response, Response::Certified(_))));
        let mut frame = self.answer_shards(now, backend, handle, shards, response);
        let mut prepend_response = |response| {
            self.responses
                .push_front(std::mem::replace(&mut frame, ResponseFrame::new(id, response)))
        };
        if has_hints {
            prepend_response(Response::AncestorHints(ancestor_chains));
        }
        if !links.is_empty() {
            prepend_response(Response::Links(links));
        }
        if !dependent_proofs.is_empty() {
            prepend_response(Response::DependentProofs(dependent_proofs));
        }
        Some(frame)
    }
}
