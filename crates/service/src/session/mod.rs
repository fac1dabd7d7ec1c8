//! The requests of one authenticated connection, from their arrival until their responses are sent.

mod calls;
mod completion;
mod credit;
mod follow_up;
mod forwarded;
mod gateway_calls;
mod watch;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use freshledger_gateway::{IncomingCall, UnsentBytes};
use freshledger_protocol::wire::{CertifiedRequest, Refusal, ShardRequest};
use freshledger_protocol::{
    ChainLink, Credential, CredentialRole, Read, ShardId, ShardMask, SignedCredential, Write,
};
use freshledger_replica::{
    ClientRequest, CoreTimes, RequestHandle, ShardVersion, VerifiedCredential,
};
use freshledger_wire::schedule::{
    CallHeader, Class, FIRST_FRAME_DELAY, PerClass, REQUEST_COST, Schedule,
};
use freshledger_wire::{
    FollowUpRequest, ForwardedRequest, Request, RequestFrame, Response, ResponseFrame, WIRE_VERSION,
};

use self::calls::SessionCalls;
pub use self::completion::Completion;
use self::follow_up::RetainedVersions;
use self::forwarded::ForwardedCredentials;
use self::watch::{Role, Watch};
use crate::ChainFollower;
use crate::admission::Decision;
use crate::answer_queue::{Answer, AnswerJob, AnswerQueue, BatchId};
use crate::budget::Reservation;
use crate::fair_queue::WaitingRequest;
use crate::member_watch::MemberHealth;
use crate::request::{Query, UncertifiedShard, Work, build_client_request};
use crate::service::{Notification, Service};
use crate::stages::StageTimes;
use crate::tuning::{
    BULK_WAIT_TIMEOUT, CALL_ITEM_BYTES, CREDIT_MAX, MEMORY_BYTES_MAX, QUEUE_DELAY_MAX,
    SESSION_TICK_INTERVAL, STALL_TIMEOUT, UNSTATED_WAIT_TIMEOUT, WAIT_TIMEOUT, WRITE_TIMEOUT,
};

const OVERLOADED: Refusal =
    Refusal::Overloaded { retry_after_ms: STALL_TIMEOUT.as_millis() as u32 };

/// What a session reads from its node. Only [`Self::is_revoked`] may block.
pub trait Backend {
    /// Returns the duration of a pause of the process in which a request that is read at `now` may
    /// have arrived. It only restricts which late writes reach the log, so no promise depends on it.
    fn find_pause(&self, _now: Instant) -> Option<Duration> {
        None
    }

    /// Returns whether the node serves [`Request::Call`].
    fn is_gateway(&self) -> bool {
        false
    }
    /// Refuses a request under the manifest of `version` if the node holds a newer one.
    fn check_manifest_version(&self, version: u64) -> Result<(), Refusal>;
    /// Calls [`ChainFollower::take_missing_links`] with the node's newest chain, or for a call with its
    /// gateway's, which has the links of all cells.
    fn take_missing_links(&self, _follower: &mut ChainFollower, _is_call: bool) -> Vec<ChainLink> {
        Vec::new()
    }
    /// Refuses the connection's credential if it is below `role`, or known to be revoked. A gateway
    /// that has not been removed counts as a checker.
    fn authorize(&self, role: CredentialRole) -> Result<(), Refusal>;
    /// Returns a gateway's forwarded `credential`, unless it is invalid or known to be revoked.
    fn authenticate(&self, _credential: SignedCredential) -> Option<VerifiedCredential> {
        None
    }
    /// Returns whether a forwarded `credential` is revoked in one of the certified `versions`, of the
    /// backend's choice. It may wait for one page.
    fn is_revoked(
        &self,
        _credential: Credential,
        _versions: &[Arc<ShardVersion>],
    ) -> Result<bool, Refusal> {
        Ok(false)
    }
    /// Refuses a write that the cell's format version does not permit.
    fn check_write(&self, _write: &Write) -> Result<(), Refusal> {
        Ok(())
    }
    /// Refuses writes that can add records while disk space is short.
    fn check_growth(&self) -> Result<(), Refusal> {
        Ok(())
    }
    /// Starts the disk reads that the admitted `requests` will need, so that they overlap with the round.
    fn read_ahead<'a>(&self, _class: Class, _requests: impl Iterator<Item = &'a ShardRequest>) {}
    /// Returns the answer to `job`, or `None` if it needs a disk read.
    fn prove_cached(&self, job: &AnswerJob) -> Option<Answer>;
    /// Returns the newest state of the hosted `shard`, unless its replica has no lease or it may
    /// revoke the connection's credential. Without it a restore gets no hints for that shard.
    fn find_applied_version(&self, _shard: ShardId) -> Option<Arc<ShardVersion>> {
        None
    }
    /// Records the time from a request's arrival to its last response, and its parts if the request
    /// was certified.
    fn record_latency(&self, _class: Class, _latency: Duration, _stages: Option<StageTimes>) {}
}

/// An effect that a session asks its runtime to carry out.
#[derive(Debug)]
pub enum Action {
    /// Pass the request to the core, and its outputs to [`Session::handle_certified`] and
    /// [`Session::handle_refused`].
    Certify(RequestHandle, ClientRequest),
    /// Prove the job on a thread that may block, unless the deadline passes, and call
    /// [`Session::handle_disk_answer`].
    ReadDisk(BatchId, AnswerJob, Option<Instant>, Class),
    /// Like [`Self::ReadDisk`], for a large job of bulk reads, on a thread that yields to all others.
    ProveBulk(BatchId, AnswerJob, Option<Instant>),
    /// Answer the query, and call [`Session::handle_query_response`].
    Query(RequestHandle, Query),
    /// Pass the call to the node's gateway, and its deliveries to [`Session::handle_delivery`].
    Call(IncomingCall),
    /// Close the connection, because the client does not read its responses.
    Close,
}

enum Stage {
    /// Its call has not begun, so its cost is not counted.
    Unadmitted,
    Waiting,
    Admitted {
        window: Reservation,
    },
    Stalled,
}

struct LiveRequest {
    id: u64,
    class: Class,
    work: Work,
    /// Empty unless a gateway has forwarded it.
    credentials: ForwardedCredentials,
    stage: Stage,
    /// The shards without a response, and their part of the request's cost.
    unanswered_shards: ShardMask,
    cost: usize,
    /// How often its shards were certified before.
    repeat_count: u32,
    received_at: Instant,
    admitted_at: Instant,
    /// When the core last certified any of its shards, and how long that took.
    certified_at: Instant,
    core_times: Option<CoreTimes>,
    /// Whether the gateway has answered any of its items.
    has_answer: bool,
    /// Whether it gets a [`Response::DependentProofs`] instead of hints.
    follows_reads: bool,
    /// `None` for a request without a schedule, which gets neither credits nor notices.
    deadline: Option<Instant>,
    _memory: Reservation,
}

/// The unanswered requests of one class.
#[derive(Default)]
struct ClassState {
    request_count: usize,
    /// The cost of all their stages but [`Stage::Unadmitted`], and that of two of them.
    unanswered_cost: usize,
    waiting_cost: usize,
    stalled_cost: usize,
    /// The virtual time of the fair queue at which the waiting requests end.
    finish_time: u64,
    /// Counts the connection while `request_count` is not 0.
    connection: Option<Reservation>,
    sent_credit: Option<u32>,
}

/// One authenticated connection.
///
/// After each `handle_*` call, the runtime takes responses while its socket accepts them, and then
/// drains [`Self::poll_action`]. It reads no further request while the socket is blocked.
pub struct Session<Address: Clone> {
    service: Arc<Service<Address>>,
    address: Address,
    /// `None` for a gateway.
    credential: Option<VerifiedCredential>,
    connection_id: u64,
    wire_version: u16,
    requests: BTreeMap<RequestHandle, LiveRequest>,
    classes: PerClass<ClassState>,
    calls: SessionCalls<Address>,
    answers: AnswerQueue,
    /// The number of jobs on other threads, and the last time at which one could delay a response.
    disk_job_count: usize,
    disk_busy_at: Option<Instant>,
    /// Oldest first.
    retained_versions: VecDeque<RetainedVersions>,
    /// The admitted restores whose hints are not yet built.
    unhinted_handles: VecDeque<RequestHandle>,
    /// The admitted follow-ups that may have shards without a certificate.
    follow_ups: Vec<RequestHandle>,
    role: Option<Role>,
    chain_follower: ChainFollower,
    watch: Option<Watch>,
    /// Whether no request has been queued since `watch` began.
    has_new_watch: bool,
    /// The size of each shard that the client's calls have stated. It is empty before the first.
    known_sizes: Vec<u64>,
    responses: VecDeque<ResponseFrame>,
    /// The memory of each part of a call in `responses`.
    unsent_parts: VecDeque<(Class, UnsentBytes, Reservation)>,
    actions: VecDeque<Action>,
    /// The window and the memory of the responses that the socket has not accepted, and their age.
    unflushed: Vec<(Reservation, Reservation)>,
    unflushed_since: Option<Instant>,
    /// Since when the client has waited without receiving anything.
    silent_since: Instant,
    has_sent_frame: bool,
    /// When the last request arrived that was not bulk work.
    interactive_at: Option<Instant>,
    tick_at: Instant,
}

impl<Address: Clone> Session<Address> {
    /// Creates the session that the runtime reaches at `address`. Without a `credential` it is that of a
    /// gateway, which the runtime has authenticated by its TLS certificate.
    pub fn new(
        now: Instant,
        service: Arc<Service<Address>>,
        address: Address,
        credential: Option<VerifiedCredential>,
    ) -> Self {
        Self {
            address,
            credential,
            connection_id: service.generate_id(),
            wire_version: WIRE_VERSION,
            requests: BTreeMap::new(),
            classes: PerClass::default(),
            calls: SessionCalls::default(),
            answers: AnswerQueue::new(service.config.shard_count),
            disk_job_count: 0,
            disk_busy_at: None,
            retained_versions: VecDeque::new(),
            unhinted_handles: VecDeque::new(),
            follow_ups: Vec::new(),
            role: None,
            chain_follower: ChainFollower::default(),
            watch: None,
            has_new_watch: false,
            known_sizes: Vec::new(),
            responses: VecDeque::new(),
            unsent_parts: VecDeque::new(),
            actions: VecDeque::new(),
            unflushed: Vec::new(),
            unflushed_since: None,
            silent_since: now,
            has_sent_frame: false,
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
        let RequestFrame { id, request, schedule, .. } = frame;
        let (mut shards, header) = (ShardMask::EMPTY, self.calls.next_header.take());
        let mut credentials = None;
        let work = match request {
            Request::BeginCall(header) => return self.calls.next_header = Some(header),
            Request::FollowChain(position) => {
                self.calls.next_header = header;
                return self.chain_follower = ChainFollower::new(position);
            }
            Request::WatchMember(member) => {
                return self.start_watch(id, member, MemberHealth::Down);
            }
            Request::WatchMemberSpeed(member) => {
                return self.start_watch(id, member, MemberHealth::Slow);
            }
            Request::Certified(request) => {
                shards = collect_request_shards(&request);
                (backend.check_manifest_version(request.manifest_version))
                    .and_then(|()| Work::from_certified(request, self.service.config.shard_count))
            }
            Request::FollowUp(request) => {
                shards = collect_follow_up_shards(&request);
                Work::from_follow_up(request, self.service.config.shard_count)
            }
            Request::GetConsistencyProof { shard, from, to } => {
                Ok(Work::Query(self.build_proof_query(backend, shard, from, to)))
            }
            Request::Call(call) => self.accept_call(backend, call),
            Request::GetRoster => Ok(Work::Query(Query::Roster)),
            Request::ChangeMembership(change) => Ok(Work::Query(Query::ChangeMembership(change))),
            Request::Forwarded(forwarded) => {
                shards = match &forwarded.request {
                    ForwardedRequest::Certified(request) => collect_request_shards(request),
                    ForwardedRequest::FollowUp(request) => collect_follow_up_shards(request),
                };
                self.accept_forwarded(backend, id, forwarded).map(|(work, accepted)| {
                    credentials = Some(accepted);
                    work
                })
            }
            Request::GetManifest => Ok(Work::Query(Query::Manifest)),
            Request::GetStatus => Ok(Work::Query(Query::Status)),
            Request::GetDetailedStatus => Ok(Work::Query(Query::DetailedStatus)),
            Request::ReportHead(evidence) => Ok(Work::Query(Query::ReportHead(evidence))),
            Request::InstallLearners(list) => Ok(Work::Query(Query::InstallLearners(list))),
            Request::InstallManifest(manifest) => {
                Ok(Work::Query(Query::InstallManifest(Box::new(manifest))))
            }
        };
        self.role.get_or_insert(Role::Primary);
        let result = work.and_then(|work| {
            if credentials.is_none() {
                if self.is_gateway() && !matches!(work, Work::Query(_)) {
                    return Err(Refusal::Unauthorized("the request has no credential".to_owned()));
                }
                backend.authorize(work.find_required_role())?;
            }
            self.validate_work(now, backend, &work, schedule)?;
            self.add_request(now, id, work, credentials.unwrap_or_default(), schedule, frame_bytes)
        });
        match result {
            Ok(handle) => self.queue_request(now, backend, handle, header),
            Err(refusal) => {
                self.responses.push_back(ResponseFrame::new(id, Response::Refused(shards, refusal)))
            }
        }
    }

    fn validate_work(
        &self,
        now: Instant,
        backend: &impl Backend,
        work: &Work,
        schedule: Option<Schedule>,
    ) -> Result<(), Refusal> {
        work.validate(&self.service)?;
        // A call's writes are for other cells too, which judge them.
        if !work.is_call() {
            work.list_writes().try_for_each(|write| backend.check_write(write))?;
            if work.may_widen() {
                backend.check_growth()?;
            }
        }
        // Its caller may have given up and listed the object. One that still waits retries.
        if let Some(Schedule { timeout_ms, .. }) = schedule
            && work.may_widen()
            && backend.find_pause(now) >= Some(Duration::from_millis(timeout_ms.into()))
        {
            return Err(Refusal::Lagging);
        }
        Ok(())
    }

    fn add_request(
        &mut self,
        now: Instant,
        id: u64,
        work: Work,
        credentials: ForwardedCredentials,
        schedule: Option<Schedule>,
        frame_bytes: usize,
    ) -> Result<RequestHandle, Refusal> {
        let admission = &self.service.admission;
        let own_role = self.credential.as_ref().map(|verified| verified.get_credential().role);
        let role = own_role.or(credentials.find_highest_role()).unwrap_or(CredentialRole::Checker);
        let class = work.classify(schedule.map(|schedule| schedule.class), role);
        if self.classes[class].waiting_cost > 2 * CREDIT_MAX + self.classes[class].stalled_cost
            || !admission.request_bytes.has_capacity(class, MEMORY_BYTES_MAX)
        {
            return Err(OVERLOADED);
        }
        if !work.list_uncertified_shards().is_empty()
            && self.service.members.lock().is_isolated(now)
        {
            return Err(Refusal::NoQuorum);
        }
        let state = &mut self.classes[class];
        state.request_count += 1;
        let connections = &self.service.get_admission(work.is_call()).connections;
        state.connection.get_or_insert_with(|| connections.reserve(class, 1));
        let item_count = if let Work::Call { item_count, .. } = work { item_count } else { 0 };
        let memory_bytes = REQUEST_COST + 2 * frame_bytes + item_count * CALL_ITEM_BYTES;
        self.interactive_at = if class == Class::Bulk { self.interactive_at } else { Some(now) };
        let request = LiveRequest {
            id,
            class,
            unanswered_shards: work.list_uncertified_shards(),
            cost: work.estimate_cost(),
            follows_reads: self.wire_version == WIRE_VERSION
                && self.credential.is_some()
                && schedule.is_some()
                && class != Class::Bulk
                && work.is_self_contained(self.service.config.shard_count),
            work,
            credentials,
            stage: Stage::Unadmitted,
            repeat_count: 0,
            received_at: now,
            admitted_at: now,
            certified_at: now,
            core_times: None,
            has_answer: false,
            deadline: schedule.map(|it| now + Duration::from_millis(it.timeout_ms.into())),
            _memory: admission.request_bytes.reserve(class, memory_bytes),
        };
        let handle = RequestHandle(self.service.generate_id());
        self.requests.insert(handle, request);
        Ok(handle)
    }

    /// Starts or queues a new request, which begins the call of `header`, if any.
    fn queue_request(
        &mut self,
        now: Instant,
        backend: &impl Backend,
        handle: RequestHandle,
        header: Option<CallHeader>,
    ) {
        let needs_acknowledgement = self.needs_acknowledgement(now);
        self.has_new_watch = false;
        if self.requests.len() == 1 {
            let delay = if self.has_sent_frame { SESSION_TICK_INTERVAL } else { FIRST_FRAME_DELAY };
            (self.silent_since, self.tick_at) = (now, now + delay);
        }
        let class = self.requests[&handle].class;
        let header = header.filter(|_| class == Class::Restore);
        let window = (header.is_none_or(|header| self.admit_call(now, handle, header)))
            .then(|| self.reserve_window(now, handle))
            .flatten();
        if needs_acknowledgement || (window.is_none() && self.needs_early_notice(now, class)) {
            self.queue_notice(now, handle);
        }
        if let Some(window) = window {
            self.start_request(now, backend, handle, window);
        }
    }

    /// Returns a request's part of the window, or queues it until a [`Notification::Decided`].
    fn reserve_window(&mut self, now: Instant, handle: RequestHandle) -> Option<Reservation> {
        let request = self.requests.get_mut(&handle).expect("a request stays until it is answered");
        let LiveRequest { class, cost, deadline, .. } = *request;
        request.stage = Stage::Waiting;
        // An answer that would arrive after the timeout only wastes the capacity.
        let wait_timeout = deadline.map_or(UNSTATED_WAIT_TIMEOUT, |deadline| {
            let timeout = deadline - now;
            let wait_max = if class == Class::Bulk { BULK_WAIT_TIMEOUT } else { WAIT_TIMEOUT };
            wait_max.min(timeout - (timeout / 2).min(4 * QUEUE_DELAY_MAX))
        });
        let state = &mut self.classes[class];
        let (backlog_cost, expires_at) = (state.waiting_cost, now + wait_timeout);
        state.waiting_cost += cost;
        state.unanswered_cost += cost;
        // A gateway's round was admitted whole.
        if self.credential.is_none() && matches!(request.work, Work::FollowUp { .. }) {
            return Some(self.service.admission.reserve_window(class, cost));
        }
        let waiting = WaitingRequest { handle, cost, backlog_cost, expires_at };
        let window = (self.service.get_admission(request.work.is_call())).admit_request(
            class,
            waiting,
            &mut state.finish_time,
            || self.address.clone(),
        );
        self.update_claim(now);
        window
    }

    fn start_request(
        &mut self,
        now: Instant,
        backend: &impl Backend,
        handle: RequestHandle,
        window: Reservation,
    ) {
        let request = self.requests.get_mut(&handle).expect("a request stays until it is answered");
        self.classes[request.class].waiting_cost -= request.cost;
        (request.stage, request.admitted_at) = (Stage::Admitted { window }, now);
        if matches!(request.work, Work::Certified { .. }) {
            backend.read_ahead(request.class, request.work.list_shard_requests());
        }
        // The client verifies these during the round.
        let is_call = matches!(request.work, Work::Call { .. });
        if is_call || matches!(request.work, Work::Certified { .. }) {
            self.responses.extend(take_links_frame(&mut self.chain_follower, backend, is_call));
        }
        if request.class == Class::Restore
            && !request.follows_reads
            && request.work.has_hints()
            && !self.is_gateway()
        {
            self.unhinted_handles.push_back(handle);
        }
        self.submit_work(handle);
    }

    fn submit_work(&mut self, handle: RequestHandle) {
        let action = match &self.requests[&handle].work {
            Work::Call { .. } => Action::Call(self.take_incoming_call(handle)),
            Work::FollowUp { .. } => return self.follow_ups.push(handle),
            Work::Query(query) => Action::Query(handle, query.clone()),
            Work::Certified { nonce, shards, .. } => Action::Certify(
                handle,
                build_client_request(
                    self.connection_id,
                    self.credential.as_ref(),
                    *nonce,
                    self.is_timed(shards),
                    self.requests[&handle].class,
                    shards,
                ),
            ),
        };
        self.actions.push_back(action);
    }

    /// Returns whether a request for `shards` joins a timed round. After one request has needed that,
    /// all get it: it costs a response about 8 bytes, and spares each check of an expiry a step.
    /// A gateway's requests count as needing it.
    fn is_timed(&self, shards: &[UncertifiedShard]) -> bool {
        let is_expected = &self.service.is_time_expected;
        let mut reads = shards.iter().flat_map(|shard| &shard.request.reads);
        if self.is_gateway() || reads.any(|read| matches!(read, Read::Time { .. })) {
            is_expected.store(true, Ordering::Relaxed);
        }
        is_expected.load(Ordering::Relaxed)
    }

    /// Adapts the session to a client of `wire_version`. The default is the newest version.
    #[must_use]
    pub fn with_wire_version(mut self, wire_version: u16) -> Self {
        self.wire_version = wire_version;
        self
    }

    /// Returns the version in the client's hello.
    pub fn wire_version(&self) -> u16 {
        self.wire_version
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
            Notification::CallDecided(decision) => {
                self.handle_call_decision(now, backend, decision)
            }
            Notification::MemberChanged => self.report_member(),
            Notification::Decided(Decision { handle, window: Some(window) }) if is_reading => {
                self.start_request(now, backend, handle, window)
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

    /// Returns the next frame to send. It builds proofs, so call it only while the socket is not blocked.
    pub fn poll_response(&mut self, now: Instant, backend: &impl Backend) -> Option<ResponseFrame> {
        // A follow-up's reads leave its request once their shards are certified.
        let hints = self.poll_hints(now, backend);
        self.advance_follow_ups(now, backend);
        let mut frame = (hints.or_else(|| self.responses.pop_front()))
            .or_else(|| self.build_response(now, backend))?;
        let is_call = matches!(frame.response, Response::CallPart(_));
        if (is_call || matches!(frame.response, Response::Certified(_)))
            && let Some(links) = take_links_frame(&mut self.chain_follower, backend, is_call)
        {
            self.responses.push_front(std::mem::replace(&mut frame, links));
        } else if is_call {
            self.record_sent_part();
        }
        self.silent_since = now;
        self.has_sent_frame |= !matches!(
            frame.response,
            Response::GroupHints(_) | Response::AncestorHints(_) | Response::ChainLinks(_)
        );
        self.unflushed_since.get_or_insert(now);
        Some(frame)
    }

    /// Notes that the socket has accepted every frame so far. Returns since when the oldest waited.
    pub fn handle_flushed(&mut self) -> Option<Instant> {
        self.unflushed.clear();
        self.unflushed_since.take()
    }

    /// Returns the next effect to carry out.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// Returns when [`Self::handle_timeout`] is due.
    pub fn next_deadline(&self) -> Option<Instant> {
        let is_busy = !self.requests.is_empty() || self.unflushed_since.is_some();
        let expires_at = self.retained_versions.iter().map(|retained| retained.expires_at).min();
        [is_busy.then_some(self.tick_at), self.answers.next_deadline(), expires_at]
            .into_iter()
            .flatten()
            .min()
    }

    /// Handles the deadlines up to `now`. An early call has no effect.
    pub fn handle_timeout(&mut self, now: Instant) {
        self.answers.handle_timeout(now);
        self.expire_versions(now);
        if now < self.tick_at {
            return;
        }
        self.tick_at = now + SESSION_TICK_INTERVAL;
        let mut noticed_handles = PerClass::<Option<RequestHandle>>::default();
        let is_silent = !self.has_sent_frame || now >= self.silent_since + STALL_TIMEOUT;
        for (&handle, request) in &mut self.requests {
            match request.stage {
                Stage::Admitted { .. } if now >= request.admitted_at + STALL_TIMEOUT => {
                    request.stage = Stage::Stalled;
                    self.classes[request.class].stalled_cost += request.cost;
                }
                _ if is_silent => {}
                _ => continue,
            }
            noticed_handles[request.class] = Some(handle);
        }
        self.update_claim(now);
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

    /// Returns when the caller of a request stops waiting, if the request may widen access. The
    /// runtime does not start it later, because the caller may have listed the object by then.
    pub fn find_widening_deadline(&self, handle: RequestHandle) -> Option<Instant> {
        self.requests.get(&handle).filter(|request| request.work.may_widen())?.deadline
    }

    /// Returns the requests to cancel in the core when the connection closes, so that none of their
    /// writes is proposed again.
    pub fn list_handles(&self) -> impl Iterator<Item = RequestHandle> {
        self.requests
            .iter()
            .filter(|(_, request)| !request.work.is_call())
            .map(|(handle, _)| *handle)
    }
}

fn collect_request_shards(request: &CertifiedRequest) -> ShardMask {
    collect_shards(request.shards.iter().map(|request| request.shard))
}

fn collect_follow_up_shards(request: &FollowUpRequest) -> ShardMask {
    collect_shards(request.reads.iter().map(|(shard, _)| *shard))
}

/// Collects the unvalidated `shards` that a mask can hold.
fn collect_shards(shards: impl Iterator<Item = ShardId>) -> ShardMask {
    shards.filter(|shard| ShardMask(u64::MAX).contains(*shard)).collect()
}

fn take_links_frame(
    follower: &mut ChainFollower,
    backend: &impl Backend,
    is_call: bool,
) -> Option<ResponseFrame> {
    let links = Some(backend.take_missing_links(follower, is_call)).filter(|it| !it.is_empty())?;
    Some(ResponseFrame::new(ResponseFrame::CONNECTION_ID, Response::ChainLinks(links)))
}
