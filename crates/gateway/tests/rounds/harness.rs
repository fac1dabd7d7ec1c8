//! Runs a gateway in virtual time. Its clients verify every part with the production verifier.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use freshledger_compact::{ResponseDecoder, ResponseEncoder};
use freshledger_gateway::{
    CallId, ConnectionId, Delivery, Gateway, IncomingCall, Output, UpstreamRequest,
};
use freshledger_protocol::call::{Call, CallKind, CallPart};
use freshledger_protocol::wire::{Refusal, ShardRequest};
use freshledger_protocol::{
    Credential, CredentialId, CredentialRole, DocumentChange, Identifier, NodeId, Nonce, ObjectKey,
    Principal, Read, Role, ShardId, ShardMask, Signed, UnixTime, WriteBody,
};
use freshledger_verifier::{
    Acceptance, CertifiedState, CheckDriver, CheckStep, Decision, Goals, HeadTracker, PendingCall,
    ProvenRead, ProvenResults, Query, ResultSet, SignatureCache,
};
use freshledger_wire::schedule::Class;
use freshledger_wire::{ForwardedRequest, Response, ResponseFrame};

use crate::cells::{Cells, SHARD_COUNT, derive_key, get_cell};

pub(crate) const TIMEOUT: Duration = Duration::from_secs(5);
pub(crate) const VIEWER: Outcome = Outcome::Decided(Decision::Allowed(Role::Viewer));
pub(crate) const DENIED: Outcome = Outcome::Decided(Decision::Denied);

/// Returns the id with `index` among those whose key, by `build_key`, is in `cell`.
fn find_id(cell: u8, index: usize, build_key: impl Fn(&Identifier) -> ObjectKey) -> Identifier {
    let ids = (0..).map(|number| Identifier::parse("id", format!("id-{number}")).unwrap());
    ids.filter(|id| get_cell(build_key(id).compute_shard(SHARD_COUNT)) == cell).nth(index).unwrap()
}

pub(crate) fn find_document(cell: u8, index: usize) -> Identifier {
    find_id(cell, index, ObjectKey::for_document)
}

pub(crate) fn find_group(cell: u8) -> Identifier {
    find_id(cell, 0, ObjectKey::for_group)
}

/// Returns a user whose account is in `cell`.
pub(crate) fn find_user(cell: u8, index: usize) -> Principal {
    let build_key = |id: &Identifier| {
        ObjectKey::for_principal_digest(&Principal::User(id.clone()).compute_digest())
    };
    Principal::User(find_id(cell, index, build_key))
}

pub(crate) fn build_change(document: &Identifier, change: DocumentChange) -> WriteBody {
    WriteBody::Document { document: document.clone(), changes: vec![change] }
}

pub(crate) fn build_grant(document: &Identifier, principal: &Principal) -> WriteBody {
    build_change(document, DocumentChange::Grant(principal.clone(), Role::Viewer))
}

pub(crate) fn list_reads(request: &UpstreamRequest) -> Vec<(ShardId, Vec<Read>)> {
    match &request.forwarded.request {
        ForwardedRequest::Certified(request) => {
            request.shards.iter().map(|it| (it.shard, it.reads.clone())).collect()
        }
        ForwardedRequest::FollowUp(request) => request.reads.clone(),
    }
}

pub(crate) fn get_request_cell(request: &UpstreamRequest) -> u8 {
    get_cell(list_reads(request)[0].0)
}

#[derive(Debug, Clone, PartialEq)]
pub(crate) enum Outcome {
    Decided(Decision),
    /// The gateway has ended the check, and its reads do not decide it.
    Undecided,
    /// The gateway has ended the check without the read of its document.
    WithoutRecords,
    Answered(ProvenResults),
    /// The reads that the gateway has proven for a page.
    Listed(Vec<ProvenRead>),
    Refused(Refusal),
}

pub(crate) struct TestCall {
    pending: PendingCall,
    queries: Vec<Query>,
    states: Vec<CertifiedState>,
    pub(crate) parts: Vec<CallPart>,
    pub(crate) outcomes: Vec<Option<Outcome>>,
}

pub(crate) struct Harness {
    pub(crate) gateway: Gateway,
    pub(crate) cells: Cells,
    now: Instant,
    /// By connection, which is also the id of its credential.
    pub(crate) clients: BTreeMap<u64, (HeadTracker, ResponseEncoder, ResponseDecoder)>,
    pub(crate) calls: Vec<TestCall>,
    pub(crate) requests: Vec<UpstreamRequest>,
    pub(crate) avoided_nodes: Vec<NodeId>,
    /// A connection that reads nothing, and the parts that wait for it.
    pub(crate) blocked: (Option<u64>, Vec<Delivery>),
    signatures: SignatureCache,
}

impl Harness {
    pub(crate) fn new() -> Self {
        let (cells, now) = (Cells::new(), Instant::now());
        let (clients, calls, requests, avoided_nodes, blocked, signatures) = Default::default();
        let gateway = Gateway::new(now, cells.manifest.clone());
        Self { gateway, cells, now, clients, calls, requests, avoided_nodes, blocked, signatures }
    }

    /// Replaces the gateway by one that has seen no head. Its clients keep theirs.
    pub(crate) fn restart_gateway(&mut self) {
        self.gateway = Gateway::new(self.now, self.cells.manifest.clone());
    }

    /// Queues a call without a flush, and returns its index.
    pub(crate) fn start_checks(
        &mut self,
        client: u64,
        checks: &[(&Identifier, &Principal)],
    ) -> usize {
        let queries = Vec::from_iter(checks.iter().map(|(document, principal)| {
            Query::for_document(ObjectKey::for_document(document), (*principal).clone(), Goals::ALL)
        }));
        let kind = CallKind::Checks(queries.iter().map(Query::to_item).collect(), ShardMask::EMPTY);
        self.start_call(client, Class::Read, kind, queries)
    }

    pub(crate) fn start_shards(
        &mut self,
        client: u64,
        class: Class,
        shards: Vec<ShardRequest>,
    ) -> usize {
        self.start_call(client, class, CallKind::Shards(shards), Vec::new())
    }

    pub(crate) fn start_call(
        &mut self,
        client: u64,
        class: Class,
        kind: CallKind,
        queries: Vec<Query>,
    ) -> usize {
        let (index, manifest) = (self.calls.len(), &self.cells.manifest);
        let (tracker, ..) = self.clients.entry(client).or_insert_with(|| {
            let decoder = ResponseDecoder::new(SHARD_COUNT, Default::default());
            (HeadTracker::new(manifest.clone()), ResponseEncoder::for_prover(), decoder)
        });
        let nonce = Nonce(freshledger_proof::log::hash_leaf(&index.to_le_bytes()));
        let shards = if let CallKind::Shards(shards) = &kind { shards.clone() } else { Vec::new() };
        let pending = tracker.begin_call(nonce, shards);
        let known_sizes =
            (0..).map(ShardId).zip(pending.get_known_sizes().iter().copied()).collect();
        let outcomes = vec![None; kind.count_items()];
        let (manifest_version, client_time) = (manifest.version, UnixTime(0));
        let credential = Credential { id: CredentialId(client as _), role: CredentialRole::Writer };
        self.gateway.handle_call(IncomingCall {
            id: CallId(index as u64),
            connection: ConnectionId(client),
            credential: Signed::new(credential, &derive_key(0)),
            class,
            deadline: self.now + TIMEOUT,
            call: Call { nonce, manifest_version, client_time, known_sizes, kind },
        });
        self.calls.push(TestCall {
            pending,
            queries,
            states: Vec::new(),
            parts: Vec::new(),
            outcomes,
        });
        index
    }

    /// Flushes until no further flush is due.
    pub(crate) fn flush(&mut self) {
        self.flush_once();
        while self.gateway.next_deadline() == Some(self.now) {
            self.flush_once();
        }
    }

    /// Advances time by `duration`, and flushes once.
    pub(crate) fn flush_after(&mut self, duration: Duration) {
        self.now += duration;
        self.gateway.handle_time(self.now);
        self.flush_once();
    }

    fn flush_once(&mut self) {
        self.gateway.flush();
        while let Some(output) = self.gateway.poll_output() {
            match output {
                Output::Request(request) => self.requests.push(request),
                Output::AvoidNode(node) => self.avoided_nodes.push(node),
                Output::Deliver(it) if Some(it.connection.0) == self.blocked.0 => {
                    self.blocked.1.push(it)
                }
                Output::Deliver(delivery) => self.receive_part(delivery),
            }
        }
    }

    /// Answers the present requests that satisfy `predicate`, and flushes. Returns whether there was any.
    pub(crate) fn answer_requests(&mut self, predicate: impl Fn(&UpstreamRequest) -> bool) -> bool {
        let requests = Vec::from_iter(self.requests.extract_if(.., |request| predicate(request)));
        for request in &requests {
            for response in self.cells.answer_request(&request.forwarded) {
                self.gateway.handle_response(request.id, NodeId(1), response);
            }
        }
        self.flush();
        !requests.is_empty()
    }

    /// Advances time by `duration`, in which each request that satisfies `predicate` is answered at once.
    pub(crate) fn run_for(
        &mut self,
        duration: Duration,
        predicate: impl Fn(&UpstreamRequest) -> bool,
    ) {
        let end = self.now + duration;
        self.flush();
        loop {
            while self.answer_requests(&predicate) {}
            if self.now == end {
                return;
            }
            self.now = self.gateway.next_deadline().map_or(end, |deadline| deadline.min(end));
            self.gateway.handle_time(self.now);
            self.flush();
        }
    }

    /// Answers everything for 100 ms, and returns the outcomes of the call at `index`.
    pub(crate) fn finish_call(&mut self, index: usize) -> Vec<Outcome> {
        self.run_for(Duration::from_millis(100), |_| true);
        self.calls[index]
            .outcomes
            .iter()
            .map(|it| it.clone().expect("the item has ended"))
            .collect()
    }

    pub(crate) fn run_checks(
        &mut self,
        client: u64,
        checks: &[(&Identifier, &Principal)],
    ) -> Vec<Outcome> {
        let call = self.start_checks(client, checks);
        self.finish_call(call)
    }

    pub(crate) fn receive_part(
        &mut self,
        Delivery { connection, call, part, open_item_count, .. }: Delivery,
    ) {
        let (tracker, encoder, decoder) = self.clients.get_mut(&connection.0).unwrap();
        let frame =
            ResponseFrame { id: 1, response: Response::CallPart(part.clone()), credit: Some(1) };
        let call = &mut self.calls[call.0 as usize];
        let (payload, checks) =
            (encoder.encode_frame(&frame), Vec::from_iter(call.queries.iter().map(Query::to_item)));
        assert_eq!(
            decoder.decode_frame_with_checks(&payload, |_| None, |_| Some(&checks)).unwrap(),
            frame
        );
        let verified = call
            .pending
            .verify_part((*part).clone(), &self.signatures, || self.cells.manifest.clone())
            .unwrap();
        let (mut results, mut answers) = (ResultSet::default(), BTreeMap::new());
        for answer in verified.answers {
            let acceptance = tracker.accept_answer(answer).unwrap();
            let Acceptance::Delivered(answer) = acceptance else {
                panic!("a head needs {acceptance:?}")
            };
            call.states.push(answer.to_state());
            answer.results().reads.iter().for_each(|read| _ = results.insert_result(read.clone()));
            answers.insert(answer.head().shard, answer.into_results());
        }
        let remaining = verified
            .remaining_proofs
            .into_iter()
            .flat_map(|it| it.verify_proofs(&call.states).unwrap());
        remaining.for_each(|read| _ = results.insert_result(read));
        let decided = part.decided.iter().map(|&index| match call.queries.get(index as usize) {
            Some(query) => (index, decide_check(query, &results)),
            None if call.pending.get_shard_requests().is_empty() => {
                (index, Outcome::Listed(results.list_results().cloned().collect()))
            }
            None => (
                index,
                Outcome::Answered(
                    answers[&call.pending.get_shard_requests()[index as usize].shard].clone(),
                ),
            ),
        });
        let refused = part.refused.iter().flat_map(|(indexes, refusal)| {
            indexes.iter().map(|index| (*index, Outcome::Refused(refusal.clone())))
        });
        for (index, outcome) in Vec::from_iter(decided.chain(refused)) {
            assert_eq!(
                call.outcomes[index as usize].replace(outcome),
                None,
                "item {index} ended twice"
            );
        }
        assert_eq!(open_item_count, call.outcomes.iter().filter(|it| it.is_none()).count());
        call.parts.push(*part);
    }
}

fn decide_check(query: &Query, results: &ResultSet) -> Outcome {
    let mut driver = CheckDriver::new(query.clone());
    let Some(subject) = results.find_result(query.get_subject_read()) else {
        return Outcome::WithoutRecords;
    };
    driver.record_results(std::slice::from_ref(subject));
    match driver.decide_check(results) {
        CheckStep::Decided(result) => Outcome::Decided(result.decision),
        _ => Outcome::Undecided,
    }
}
