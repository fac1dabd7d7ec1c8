//! A client: the production verifier and head tracker, with retries that hedge across nodes.

mod call;

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

pub use call::{Call, CallResult};
use freshledger_protocol::wire::{
    CertifiedResponse, Refusal, Request, RequestFrame, Response, ResponseFrame,
};
use freshledger_protocol::{NodeId, Nonce, ShardMask};
use freshledger_verifier::{
    Acceptance, CertifiedAnswer, HeadPair, HeadTracker, PendingRequest, SignatureCache,
    TrustedManifest, UnlinkedAnswer, VerifiedAnswer, VerifyError,
};
use rand::RngExt;

use self::call::CallState;
use crate::environment::Environment;
use crate::event::{CallId, ClientEvent, Event, HostEvent};
use crate::network::MESSAGE_DELAY_MAX;
use crate::observer::Timestamp;
use crate::violation::{build_violation, check_property};
use crate::{Counter, Violation};

/// Mean time after which an unanswered call sends another request. Earlier ones stay valid.
const RETRY_DELAY: Duration = Duration::from_millis(150);

struct SentRequest {
    pending: PendingRequest,
    call: CallId,
    step: u32,
    sent_at: Timestamp,
}

/// What a requested consistency proof is for.
enum PendingLink {
    Answer(Rc<SentRequest>, Box<UnlinkedAnswer>),
    SupersededHead(HeadPair),
}

struct LiveCall {
    state: CallState,
    coordinators: Vec<NodeId>,
    deadline: Duration,
}

pub(crate) struct Client {
    index: usize,
    tracker: HeadTracker,
    backup: HeadTracker,
    signature_cache: SignatureCache,
    calls: BTreeMap<CallId, LiveCall>,
    results: BTreeMap<CallId, CallResult>,
    requests: BTreeMap<u64, Rc<SentRequest>>,
    links: BTreeMap<u64, PendingLink>,
    /// The shards that requests omit. A call's retries request them later.
    pub(crate) held_shards: ShardMask,
    /// What the network may replay in answer to a later request.
    last_response: Option<CertifiedResponse>,
}

/// Simulated nodes follow the protocol, so any error of an unaltered response is a violation.
impl From<VerifyError> for Violation {
    fn from(error: VerifyError) -> Self {
        match error {
            VerifyError::Fork(_) => build_violation!(Consistency, "{error}"),
            _ => build_violation!(ValidResponse, "{error}"),
        }
    }
}

impl Client {
    pub(crate) fn new(index: usize, environment: &Environment) -> Self {
        let tracker = HeadTracker::new(environment.manifest.clone());
        Self {
            index,
            backup: tracker.clone(),
            tracker,
            signature_cache: SignatureCache::default(),
            calls: BTreeMap::new(),
            results: BTreeMap::new(),
            requests: BTreeMap::new(),
            links: BTreeMap::new(),
            held_shards: ShardMask::EMPTY,
            last_response: None,
        }
    }

    pub(crate) fn get_result(&self, call: CallId) -> Option<&CallResult> {
        self.results.get(&call)
    }

    pub(crate) fn back_up_heads(&mut self) {
        self.backup = HeadTracker::from_saved(&self.tracker.to_saved());
    }

    pub(crate) fn restore_backup(&mut self, environment: &mut Environment) {
        self.tracker = self.backup.clone();
        self.requests.clear();
        self.links.clear();
        for call in std::mem::take(&mut self.calls).into_keys() {
            self.finish_call(environment, call, CallResult::Unknown);
        }
        for member in self.tracker.manifest().members() {
            environment
                .send_message(Event::Host(member.id, HostEvent::ClientDisconnected(self.index)));
        }
    }

    pub(crate) fn start_call(
        &mut self,
        environment: &mut Environment,
        coordinators: Vec<NodeId>,
        call: Call,
        timeout: Duration,
    ) -> CallId {
        let id = CallId { client: self.index, number: environment.allocate_id() };
        environment.trace_line(format_args!("{id:?} starts: {call:?}"));
        let state = CallState::new(environment, &self.tracker, call, timeout);
        self.calls
            .insert(id, LiveCall { state, coordinators, deadline: environment.now + timeout });
        environment
            .schedule_event(Duration::ZERO, Event::Client(self.index, ClientEvent::Retry(id)));
        id
    }

    fn finish_call(&mut self, environment: &Environment, call: CallId, result: CallResult) {
        environment.trace_line(format_args!("{call:?} ends: {result:?}"));
        self.calls.remove(&call);
        self.results.insert(call, result);
    }

    pub(crate) fn handle_event(
        &mut self,
        environment: &mut Environment,
        event: ClientEvent,
    ) -> Result<(), Violation> {
        match event {
            ClientEvent::Response(from, frame) => self.handle_response(environment, from, *frame),
            ClientEvent::Retry(call) => self.retry_call(environment, call),
        }
    }

    fn retry_call(&mut self, environment: &mut Environment, call: CallId) -> Result<(), Violation> {
        let Some(live) = self.calls.get(&call) else { return Ok(()) };
        if environment.now >= live.deadline {
            self.finish_call(environment, call, CallResult::Unknown);
            return Ok(());
        }
        let delay = environment.random.add_jitter(RETRY_DELAY).min(live.deadline - environment.now);
        environment.schedule_event(delay, Event::Client(self.index, ClientEvent::Retry(call)));
        self.send_step(environment, call)
    }

    /// Sends the unanswered shards of the call's current step under a new nonce.
    fn send_step(&mut self, environment: &mut Environment, call: CallId) -> Result<(), Violation> {
        let LiveCall { state, coordinators, .. } = &self.calls[&call];
        let shards =
            state.requests.values().filter(|request| !self.held_shards.contains(request.shard));
        let shards: Vec<_> = shards.cloned().collect();
        if shards.is_empty() {
            return Ok(());
        }
        let nonce = Nonce(environment.random.random());
        let pending = self.tracker.begin_request(nonce, false, shards);
        if environment.random.random_bool(environment.config.replay_probability)
            && let Some(replayed) = self.last_response.take()
        {
            let result = pending.verify_response(replayed, &self.signature_cache);
            let is_rejected = matches!(
                result,
                Err(VerifyError::InvalidProof(_) | VerifyError::EpochMismatch { .. })
            );
            check_property!(Majority, is_rejected, "a replayed response gave {result:?}");
            environment.increment_counter(Counter::RejectedReplay);
        }
        let mut coordinator = environment.random.choose_from(coordinators);
        for replacement in &self.tracker.manifest().cells[0].replacements {
            if replacement.retired.id == coordinator {
                coordinator = replacement.successor;
            }
        }
        let id = self.send_request(
            environment,
            coordinator,
            Request::Certified(pending.request().clone()),
        );
        let sent_at = environment.observer.take_timestamp();
        self.requests.insert(id, Rc::new(SentRequest { pending, call, step: state.step, sent_at }));
        Ok(())
    }

    /// Sends `request`, perhaps with a late copy to any node, and returns its id.
    fn send_request(&self, environment: &mut Environment, to: NodeId, request: Request) -> u64 {
        let (client, id) = (self.index, environment.allocate_id());
        let frame = RequestFrame { id, request };
        if environment.random.random_bool(environment.config.replay_probability) {
            let nodes: Vec<_> = self.tracker.manifest().members().map(|member| member.id).collect();
            let copy = HostEvent::Request { client, frame: frame.clone() };
            let event = Event::Host(environment.random.choose_from(&nodes), copy);
            let delay = environment.random.draw_duration(MESSAGE_DELAY_MAX);
            environment.schedule_event(delay, event);
        }
        environment.send_message(Event::Host(to, HostEvent::Request { client, frame }));
        id
    }

    fn handle_response(
        &mut self,
        environment: &mut Environment,
        from: NodeId,
        ResponseFrame { id, response }: ResponseFrame,
    ) -> Result<(), Violation> {
        match (response, self.requests.get(&id).cloned(), self.links.remove(&id)) {
            (Response::Certified(response), Some(request), _) => {
                // Before the verifier, whose own newer head could mask a stale certificate.
                for answer in &response.answers {
                    let observer = &mut environment.observer;
                    observer.check_head(request.sent_at, &answer.head)?;
                    observer.check_certificate(
                        request.sent_at,
                        &response.certificate,
                        &answer.head,
                    )?;
                }
                self.last_response = Some(response.clone());
                let answers = match request.pending.verify_response(response, &self.signature_cache)
                {
                    // The node's manifest is not the client's.
                    Err(VerifyError::EpochMismatch { .. }) => return Ok(()),
                    result => result?,
                };
                for answer in answers {
                    self.accept_answer(environment, from, &request, answer)?;
                }
            }
            (Response::ConsistencyProof(proof), _, Some(PendingLink::Answer(request, answer))) => {
                self.accept_answer(environment, from, &request, answer.verify_link(&proof)?)?;
            }
            (Response::ConsistencyProof(proof), _, Some(PendingLink::SupersededHead(heads))) => {
                heads.verify_link(&proof)?;
            }
            (Response::Refused(_, Refusal::ManifestOutdated(signed)), ..) => {
                let manifest = TrustedManifest::open(self.tracker.manifest().root_key(), *signed);
                self.tracker.update_manifest(manifest.expect("the root key signed the manifest"));
            }
            // Another refusal, or a response to a request from before a restore. Calls retry by timer.
            _ => {}
        }
        Ok(())
    }

    fn accept_answer(
        &mut self,
        environment: &mut Environment,
        from: NodeId,
        request: &Rc<SentRequest>,
        answer: VerifiedAnswer,
    ) -> Result<(), Violation> {
        let known_size = self.tracker.get_head(answer.shard()).map_or(0, |head| head.size);
        let (proof_request, link) = match self.tracker.accept_answer(answer)? {
            Acceptance::Delivered(answer) => {
                let head = answer.head().head();
                check_property!(
                    Consistency,
                    head.size >= known_size,
                    "{head:?} follows size {known_size}"
                );
                return self.deliver_answer(environment, request, answer);
            }
            Acceptance::NeedsLink(answer) => {
                (answer.to_request(), PendingLink::Answer(Rc::clone(request), Box::new(answer)))
            }
            Acceptance::Superseded(Some(heads)) => {
                (heads.to_request(), PendingLink::SupersededHead(heads))
            }
            Acceptance::Superseded(None) => return Ok(()),
        };
        environment.increment_counter(Counter::CrossedReply);
        let id = self.send_request(environment, from, proof_request);
        self.links.insert(id, link);
        Ok(())
    }

    fn deliver_answer(
        &mut self,
        environment: &mut Environment,
        request: &SentRequest,
        answer: CertifiedAnswer,
    ) -> Result<(), Violation> {
        let (shard, SentRequest { pending, call, step, .. }) = (answer.head().shard, request);
        let shard_request = pending.request().shards.iter().find(|request| request.shard == shard);
        environment
            .observer
            .record_answer(shard_request.expect("the shard was requested"), &answer)?;
        let Some(live) = self.calls.get_mut(call).filter(|live| live.state.step == *step) else {
            return Ok(());
        };
        match live.state.handle_results(environment, shard, answer.into_results())? {
            Some(result) => self.finish_call(environment, *call, result),
            None if live.state.step != *step => self.send_step(environment, *call)?,
            None => {}
        }
        Ok(())
    }
}
