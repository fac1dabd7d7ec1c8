//! The requests of one authenticated connection, from their arrival until their responses are sent.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use freshledger_protocol::schedule::{Class, PerClass, REQUEST_COST, Schedule};
use freshledger_protocol::wire::{Refusal, Request, RequestFrame, Response, ResponseFrame};
use freshledger_protocol::{Credential, CredentialRole, NodeId, ShardId, ShardMask};
use freshledger_replica::{CertifiedShards, ClientRequest, RequestHandle};

use crate::admission::Decision;
use crate::answer_queue::{Answer, AnswerJob, AnswerQueue, BatchId, count_bytes};
use crate::budget::Reservation;
use crate::request::{Query, UncertifiedShard, Work, build_client_request};
use crate::service::{Notification, Service};
use crate::tuning::{
    CREDIT_MAX, MEMORY_BYTES_MAX, QUEUE_DELAY_MAX, SESSION_TICK_INTERVAL, STALL_TIMEOUT,
    WAIT_TIMEOUT, WRITE_TIMEOUT,
};

const OVERLOADED: Refusal =
    Refusal::Overloaded { retry_after_ms: STALL_TIMEOUT.as_millis() as u32 };

/// What a session reads from its node. No method blocks.
pub trait Backend {
    /// Refuses a request under the manifest of `version` if the node holds a newer one.
    fn check_manifest_version(&self, version: u64) -> Result<(), Refusal>;
    /// Refuses the connection's credential if it is below `role`, or known to be revoked.
    fn authorize(&self, role: CredentialRole) -> Result<(), Refusal>;
    /// Returns the answer to `job`, or `None` if it needs a disk read.
    fn prove_cached(&self, job: &AnswerJob) -> Option<Answer>;
    /// Records the time from a request's arrival to its last response.
    fn record_latency(&self, _class: Class, _latency: Duration) {}
}

/// An effect that a session asks its runtime to carry out.
#[derive(Debug)]
pub enum Action {
    /// Pass the request to the core, and its outputs to [`Session::handle_certified`] and
    /// [`Session::handle_refused`].
    Certify(RequestHandle, ClientRequest),
    /// Prove the job on a thread that may block, unless the deadline passes, and call
    /// [`Session::handle_disk_answer`].
    ReadDisk(BatchId, AnswerJob, Option<Instant>),
    /// Answer the query, and call [`Session::handle_query_response`].
    Query(RequestHandle, Query),
    /// Close the connection, because the client does not read its responses.
    Close,
}

enum Stage {
    Waiting,
    Admitted { at: Instant, window: Reservation },
    Stalled,
}

struct LiveRequest {
    id: u64,
    class: Class,
    work: Work,
    stage: Stage,
    /// The shards without a response, and their part of the request's cost.
    unanswered_shards: ShardMask,
    cost: usize,
    received_at: Instant,
    /// When the core last certified any of its shards.
    certified_at: Instant,
    /// `None` for a client of wire version 1, which understands neither credits nor notices.
    deadline: Option<Instant>,
    _memory: Reservation,
}

/// The unanswered requests of one class.
#[derive(Default)]
struct ClassState {
    request_count: usize,
    waiting_cost: usize,
    stalled_cost: usize,
    /// Counts the connection while `request_count` is not 0.
    connection: Option<Reservation>,
    sent_credit: Option<u32>,
}

/// The member that a spare connection watches.
struct Watch {
    id: u64,
    member: NodeId,
    is_reported_down: bool,
}

/// One authenticated connection.
///
/// After each `handle_*` call, the runtime takes responses while its socket accepts them, and then
/// drains [`Self::poll_action`]. It reads no further request while the socket is blocked.
pub struct Session<Address: Clone> {
    service: Arc<Service<Address>>,
    address: Address,
    credential: Credential,
    connection_id: u64,
    requests: BTreeMap<RequestHandle, LiveRequest>,
    classes: PerClass<ClassState>,
    answers: AnswerQueue,
    watch: Option<Watch>,
    responses: VecDeque<ResponseFrame>,
    actions: VecDeque<Action>,
    /// The window and the memory of the responses that the socket has not accepted, and their age.
    unflushed: Vec<(Reservation, Reservation)>,
    unflushed_since: Option<Instant>,
    /// Since when the client has waited without receiving anything.
    silent_since: Instant,
    /// When the last request arrived that was not bulk work.
    interactive_at: Option<Instant>,
    tick_at: Instant,
}

impl<Address: Clone> Session<Address> {
    /// Creates the session that the runtime reaches at `address`.
    pub fn new(
        now: Instant,
        service: Arc<Service<Address>>,
        address: Address,
        credential: Credential,
    ) -> Self {
        Self {
            address,
            credential,
            connection_id: service.generate_id(),
            requests: BTreeMap::new(),
            classes: PerClass::default(),
            answers: AnswerQueue::new(service.config.shard_count),
            watch: None,
            responses: VecDeque::new(),
            actions: VecDeque::new(),
            unflushed: Vec::new(),
            unflushed_since: None,
            silent_since: now,
            interactive_at: None,
            tick_at: now,
            service,
        }
    }

    /// Takes a request, whose encoding had `frame_bytes` bytes.
    pub fn handle_request(
        &mut self,
        now: Instant,
        backend: &impl Backend,
        frame: RequestFrame,
        frame_bytes: usize,
    ) {
        let RequestFrame { id, request, schedule } = frame;
        let mut shards = ShardMask::EMPTY;
        let work = match request {
            Request::WatchMember(member) => return self.start_watch(id, member),
            Request::Certified(request) => {
                let requested = request.shards.iter().map(|request| request.shard);
                shards = requested.filter(|shard| ShardMask(u64::MAX).contains(*shard)).collect();
                (backend.check_manifest_version(request.manifest_version))
                    .and_then(|()| Work::from_certified(request, self.service.config.shard_count))
            }
            Request::GetConsistencyProof { shard, from, to } => {
                Ok(Work::Query(Query::ConsistencyProof { shard, from, to }))
            }
            Request::GetManifest => Ok(Work::Query(Query::Manifest)),
            Request::GetStatus => Ok(Work::Query(Query::Status)),
            Request::InstallManifest(manifest) => {
                Ok(Work::Query(Query::InstallManifest(Box::new(manifest))))
            }
        };
        let result = work.and_then(|work| {
            backend.authorize(work.find_required_role())?;
            work.validate(&self.service)?;
            self.queue_request(now, id, work, schedule, frame_bytes)
        });
        if let Err(refusal) = result {
            self.responses.push_back(ResponseFrame::new(id, Response::Refused(shards, refusal)));
        }
    }

    fn queue_request(
        &mut self,
        now: Instant,
        id: u64,
        work: Work,
        schedule: Option<Schedule>,
        frame_bytes: usize,
    ) -> Result<(), Refusal> {
        let admission = &self.service.admission;
        let class = work.classify(schedule.map(|schedule| schedule.class), self.credential.role);
        if self.classes[class].waiting_cost > 2 * CREDIT_MAX + self.classes[class].stalled_cost
            || !admission.request_bytes.has_capacity(class, MEMORY_BYTES_MAX)
        {
            return Err(OVERLOADED);
        }
        if self.requests.is_empty() {
            (self.silent_since, self.tick_at) = (now, now + SESSION_TICK_INTERVAL);
        }
        let (handle, cost) = (RequestHandle(self.service.generate_id()), work.estimate_cost());
        let state = &mut self.classes[class];
        state.request_count += 1;
        state.waiting_cost += cost;
        state.connection.get_or_insert_with(|| admission.connections.reserve(class, 1));
        self.interactive_at = if class == Class::Bulk { self.interactive_at } else { Some(now) };
        let timeout = schedule.map(|schedule| Duration::from_millis(schedule.timeout_ms.into()));
        // An answer that would arrive after the timeout only wastes the capacity.
        let wait_timeout = timeout.map_or(WAIT_TIMEOUT, |timeout| {
            WAIT_TIMEOUT.min(timeout - (timeout / 2).min(4 * QUEUE_DELAY_MAX))
        });
        let request = LiveRequest {
            id,
            class,
            unanswered_shards: work.list_uncertified_shards(),
            work,
            stage: Stage::Waiting,
            cost,
            received_at: now,
            certified_at: now,
            deadline: timeout.map(|timeout| now + timeout),
            _memory: admission.request_bytes.reserve(class, REQUEST_COST + 2 * frame_bytes),
        };
        self.requests.insert(handle, request);
        match admission
            .admit_request(handle, (class, cost), now + wait_timeout, || self.address.clone())
        {
            Some(window) => self.start_request(now, handle, window),
            None if self.needs_early_notice(now, class) => self.queue_notice(now, handle),
            None => {}
        }
        Ok(())
    }

    fn start_request(&mut self, now: Instant, handle: RequestHandle, window: Reservation) {
        let request = self.requests.get_mut(&handle).expect("a request stays until it is answered");
        self.classes[request.class].waiting_cost -= request.cost;
        request.stage = Stage::Admitted { at: now, window };
        self.submit_work(handle);
    }

    fn submit_work(&mut self, handle: RequestHandle) {
        self.actions.push_back(match &self.requests[&handle].work {
            Work::Query(query) => Action::Query(handle, query.clone()),
            Work::Certified { nonce, shards, .. } => Action::Certify(
                handle,
                build_client_request(self.connection_id, self.credential, *nonce, shards),
            ),
        });
    }

    fn start_watch(&mut self, id: u64, member: NodeId) {
        let mut members = self.service.members.lock();
        if let Some(previous) = self.watch.take() {
            members.remove_watcher(previous.member, self.connection_id);
        }
        if members.count_watchers() >= self.service.config.spare_count_max {
            return self.responses.push_back(ResponseFrame::new(
                id,
                Response::Refused(ShardMask::EMPTY, OVERLOADED),
            ));
        }
        members.add_watcher(member, self.connection_id, self.address.clone());
        drop(members);
        self.watch = Some(Watch { id, member, is_reported_down: false });
        self.report_member();
    }

    fn report_member(&mut self) {
        let Some(watch) = &mut self.watch else { return };
        let is_down = self.service.members.lock().is_down(watch.member);
        if is_down != std::mem::replace(&mut watch.is_reported_down, is_down) {
            self.responses
                .push_back(ResponseFrame::new(watch.id, Response::MemberState { is_down }));
        }
    }

    /// Takes an output of [`Service::poll_notification`] for this session.
    pub fn handle_notification(
        &mut self,
        now: Instant,
        backend: &impl Backend,
        notification: Notification,
    ) {
        // A client that does not read would stall the window once for each of its requests.
        let is_reading = self.unflushed_since.is_none_or(|since| now < since + STALL_TIMEOUT);
        match notification {
            Notification::MemberChanged => self.report_member(),
            Notification::Decided(Decision { handle, window: Some(window) }) if is_reading => {
                self.start_request(now, handle, window)
            }
            Notification::Decided(Decision { handle, .. }) => {
                self.handle_refused(
                    now,
                    backend,
                    handle,
                    self.requests[&handle].unanswered_shards,
                    OVERLOADED,
                );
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
        let CertifiedShards { handle, round, nonce_index, versions, write_leaf_indexes } =
            certified;
        let certified_shards: ShardMask =
            versions.iter().map(|version| version.head.shard).collect();
        let request = self.requests.get_mut(&handle).expect("a request stays until it is answered");
        if request.deadline.is_some_and(|deadline| now >= deadline) {
            return self.handle_refused(now, backend, handle, certified_shards, OVERLOADED);
        }
        request.certified_at = certified_at;
        let Work::Certified { shards, .. } = &mut request.work else { return };
        let mut write_leaf_indexes = write_leaf_indexes.into_iter();
        let (mut jobs, mut overtaken) = (Vec::with_capacity(versions.len()), Vec::new());
        let certified =
            shards.extract_if(.., |shard| certified_shards.contains(shard.request.shard));
        for (mut shard, version) in certified.zip(versions) {
            let undecided_count = shard.request.writes.len() - shard.write_leaf_indexes.len();
            shard.write_leaf_indexes.extend(write_leaf_indexes.by_ref().take(undecided_count));
            let Some(linked_size) = self.answers.advance_head(&shard.request, version.head.size)
            else {
                overtaken.push(shard);
                continue;
            };
            let certified_size = &self.service.certified_sizes[version.head.shard.index()];
            if certified_size.load(Ordering::Relaxed) < version.head.size {
                certified_size.fetch_max(version.head.size, Ordering::Relaxed);
            }
            let UncertifiedShard { request, write_leaf_indexes } = shard;
            jobs.push(AnswerJob { request, version, write_leaf_indexes, linked_size });
        }
        self.answers.push_batch(now, handle, (round, nonce_index), jobs);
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
        self.answers.add_disk_answer(batch, shard, answer);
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
        let LiveRequest { id, class, received_at, certified_at, deadline, .. } =
            self.requests[&handle];
        if matches!(response, Response::Certified(_)) {
            self.service.admission.record_latency(now - certified_at);
        }
        if self.release_shards(handle, shards) {
            backend.record_latency(class, now - received_at);
        }
        ResponseFrame { id, response, credit: deadline.map(|_| self.grant_credit(now, class)) }
    }

    /// Returns the part of the window that `shards` hold. Returns whether they were the request's last.
    fn release_shards(&mut self, handle: RequestHandle, shards: ShardMask) -> bool {
        let request = self.requests.get_mut(&handle).expect("a request stays until it is answered");
        let state = &mut self.classes[request.class];
        let remaining_shards = request.unanswered_shards - shards;
        let remaining_cost =
            request.cost * remaining_shards.len() / request.unanswered_shards.len().max(1);
        match &mut request.stage {
            Stage::Waiting => state.waiting_cost -= request.cost - remaining_cost,
            Stage::Admitted { window, .. } => window.shrink_to(remaining_cost),
            Stage::Stalled => state.stalled_cost -= request.cost - remaining_cost,
        }
        (request.unanswered_shards, request.cost) = (remaining_shards, remaining_cost);
        if remaining_shards.is_empty() {
            state.request_count -= 1;
            state.connection.take_if(|_| state.request_count == 0);
            self.requests.remove(&handle);
        }
        remaining_shards.is_empty()
    }

    fn compute_credit(&self, now: Instant, class: Class) -> u32 {
        // A connection delivers in order, so bulk work beside other calls gets one request at a time.
        let must_yield = class == Class::Bulk
            && self.interactive_at.is_some_and(|at| now < at + 2 * QUEUE_DELAY_MAX);
        let share = if must_yield { 1 } else { self.service.admission.compute_credit(class) };
        // Requests for a stalled shard must not use up the credit that the other shards need.
        (share + self.classes[class].stalled_cost).try_into().unwrap_or(u32::MAX)
    }

    /// Returns whether the client must hear of a waiting request at once: it has heard nothing yet, or
    /// would go on sending at a credit that is far too high.
    fn needs_early_notice(&self, now: Instant, class: Class) -> bool {
        let (state, credit) = (&self.classes[class], self.compute_credit(now, class));
        state
            .sent_credit
            .is_none_or(|sent| credit < sent / 2 && state.waiting_cost >= credit as usize)
    }

    fn grant_credit(&mut self, now: Instant, class: Class) -> u32 {
        let credit = self.compute_credit(now, class);
        *self.classes[class].sent_credit.insert(credit)
    }

    fn queue_notice(&mut self, now: Instant, handle: RequestHandle) {
        if let LiveRequest { id, class, deadline: Some(_), .. } = self.requests[&handle] {
            let credit = Some(self.grant_credit(now, class));
            self.responses.push_back(ResponseFrame { id, response: Response::Pending, credit });
        }
    }

    /// Returns the next frame to send. It builds proofs, so call it only while the socket is not blocked.
    pub fn poll_response(&mut self, now: Instant, backend: &impl Backend) -> Option<ResponseFrame> {
        let frame = self.responses.pop_front().or_else(|| self.build_response(now, backend))?;
        self.silent_since = now;
        self.unflushed_since.get_or_insert(now);
        Some(frame)
    }

    fn build_response(&mut self, now: Instant, backend: &impl Backend) -> Option<ResponseFrame> {
        let (handle, shards, response) = self.answers.poll_response(|handle, batch, job| {
            let answer = backend.prove_cached(&job);
            if answer.is_none() {
                self.actions.push_back(Action::ReadDisk(
                    batch,
                    job,
                    self.requests[&handle].deadline,
                ));
            }
            answer
        })?;
        let (admission, class, bytes) =
            (&self.service.admission, self.requests[&handle].class, count_bytes(&response));
        self.unflushed.push((
            admission.in_progress.reserve(class, bytes),
            admission.response_bytes.reserve(class, bytes),
        ));
        Some(self.answer_shards(now, backend, handle, shards, response))
    }

    /// Notes that the socket has accepted every frame so far.
    pub fn handle_flushed(&mut self) {
        self.unflushed.clear();
        self.unflushed_since = None;
    }

    /// Returns the next effect to carry out.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// Returns when [`Self::handle_timeout`] is due.
    pub fn next_deadline(&self) -> Option<Instant> {
        let is_busy = !self.requests.is_empty() || self.unflushed_since.is_some();
        is_busy
            .then(|| self.answers.next_deadline().map_or(self.tick_at, |at| at.min(self.tick_at)))
    }

    /// Handles the deadlines up to `now`. An early call has no effect.
    pub fn handle_timeout(&mut self, now: Instant) {
        self.answers.handle_timeout(now);
        if now < self.tick_at {
            return;
        }
        self.tick_at = now + SESSION_TICK_INTERVAL;
        let mut noticed_handles = PerClass::<Option<RequestHandle>>::default();
        let is_silent = now >= self.silent_since + STALL_TIMEOUT;
        for (&handle, request) in &mut self.requests {
            match request.stage {
                Stage::Admitted { at, .. } if now >= at + STALL_TIMEOUT => {
                    request.stage = Stage::Stalled;
                    self.classes[request.class].stalled_cost += request.cost;
                }
                _ if is_silent => {}
                _ => continue,
            }
            noticed_handles[request.class] = Some(handle);
        }
        match self.unflushed_since.map(|since| now - since) {
            // The silence of a node without a quorum makes its clients try another.
            None if self.service.members.lock().has_quorum => {
                noticed_handles
                    .0
                    .into_iter()
                    .flatten()
                    .for_each(|handle| self.queue_notice(now, handle));
            }
            Some(age) if age >= STALL_TIMEOUT => {
                self.unflushed.iter_mut().for_each(|(window, _)| window.shrink_to(0));
                if age >= WRITE_TIMEOUT || self.service.admission.is_memory_exhausted() {
                    self.actions.push_back(Action::Close);
                }
            }
            _ => {}
        }
    }

    /// Returns the requests to cancel in the core when the connection closes, so that none of their
    /// writes is proposed again.
    pub fn list_handles(&self) -> impl Iterator<Item = RequestHandle> {
        self.requests.keys().copied()
    }
}

impl<Address: Clone> Drop for Session<Address> {
    fn drop(&mut self) {
        if let Some(watch) = &self.watch {
            self.service.members.lock().remove_watcher(watch.member, self.connection_id);
        }
    }
}
