//! One node with shards 0 and 1 of three. A session's address is its index.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use freshledger_merkle::build_heads_tree;
use freshledger_merkle::log::MemoryTree;
use freshledger_protocol::LogLink;
use freshledger_protocol::wire::{EncodingHints, *};
use freshledger_protocol::*;
use freshledger_replica::state_machine::{StateMachine, StateMachineConfig};
use freshledger_replica::{
    CertifiedRound, CertifiedShards, ClientRequest, CredentialVerifier, RequestHandle,
    ShardVersion, VerifiedCredential,
};
use freshledger_service::*;
use freshledger_wire::schedule::{Class, Schedule};
use freshledger_wire::*;

const SHARD_COUNT: u8 = 3;
/// One request of 256 reads fills it.
pub(crate) const WINDOW_BYTES: usize = 256 << 10;
pub(crate) const OVERLOADED: Refusal = Refusal::Overloaded { retry_after_ms: 400 };

pub(crate) fn build_request(shards: impl IntoIterator<Item = ShardRequest>) -> Request {
    let (nonce, shards) = (Nonce([1; 32]), shards.into_iter().collect());
    Request::Certified(CertifiedRequest { nonce, manifest_version: 1, is_bulk: false, shards })
}

pub(crate) fn build_reads(shard: u8, read_count: usize) -> ShardRequest {
    let reads =
        vec![Read::Header { object: ObjectKey::for_credential(CredentialId(1)) }; read_count];
    ShardRequest { reads, ..ShardRequest::new(ShardId(shard), 0) }
}

/// Builds a write to shard 0 for each of `changes`.
pub(crate) fn build_writes(changes: &[DocumentChange]) -> ShardRequest {
    let mut documents = (0..).map(|index| Identifier::parse("id", format!("id-{index}")).unwrap());
    let document = documents
        .find(|id| ObjectKey::for_document(id).compute_shard(SHARD_COUNT) == ShardId(0))
        .unwrap();
    let writes = changes.iter().map(|change| Write {
        request_id: RequestId([1; 16]),
        base_size: 0,
        if_version: None,
        body: WriteBody::Document { document: document.clone(), changes: vec![change.clone()] },
        actor: None,
    });
    ShardRequest { writes: writes.collect(), ..build_reads(0, 0) }
}

pub(crate) fn build_schedule(class: Class) -> Option<Schedule> {
    Some(Schedule { class, timeout_ms: 5_000 })
}

pub(crate) struct FakeBackend {
    role: CredentialRole,
    /// The shards whose answers need the disk.
    pub(crate) cold_shards: ShardMask,
    /// A job that starts with one of these reads needs no disk even in a cold shard.
    pub(crate) cached_reads: Vec<Read>,
    pub(crate) read_ahead_shards: RefCell<Vec<(Class, ShardId)>>,
    pub(crate) answer_bytes: usize,
    pub(crate) hints: EncodingHints,
    /// The applied version of every shard, or `None` without a lease.
    pub(crate) leased_version: Option<Arc<ShardVersion>>,
    /// The forwarded credentials that every certified state revokes.
    pub(crate) revoked_ids: Vec<CredentialId>,
}

fn derive_root_key() -> SigningKey {
    SigningKey::from_seed(&[0; 32])
}

pub(crate) fn issue_credential(id: u8, role: CredentialRole) -> VerifiedCredential {
    VerifiedCredential::issue(Credential { id: CredentialId(id.into()), role }, &derive_root_key())
}

impl FakeBackend {
    fn build_answer(&self, job: &AnswerJob) -> ShardAnswer {
        let shard = job.request.shard;
        let links = job.link_sizes.iter().map(|&from| LogLink { shard, from, proof: Vec::new() });
        let mut hints = EncodingHints { links: links.collect(), ..self.hints.clone() };
        hints.ancestor_chains.retain(|_| !job.hint_options.omits_chains);
        ShardAnswer {
            head: job.version.head,
            linked_size: job.linked_size,
            consistency_proof: Vec::new(),
            state_proof: vec![0; self.answer_bytes],
            write_leaf_indexes: job.write_leaf_indexes.clone(),
            leaves: Vec::new(),
            leaves_proof: Vec::new(),
            hints,
        }
    }
}

impl Backend for FakeBackend {
    fn check_manifest_version(&self, _version: u64) -> Result<(), Refusal> {
        Ok(())
    }

    fn authorize(&self, role: CredentialRole) -> Result<(), Refusal> {
        if role <= self.role { Ok(()) } else { Err(Refusal::Unauthorized(role.to_string())) }
    }

    fn authenticate(&self, credential: SignedCredential) -> Option<VerifiedCredential> {
        CredentialVerifier::new(derive_root_key().public_key()).verify(credential).ok()
    }

    fn is_revoked(&self, credential: Credential, _: &[Arc<ShardVersion>]) -> Result<bool, Refusal> {
        Ok(self.revoked_ids.contains(&credential.id))
    }

    fn find_applied_version(&self, _shard: ShardId) -> Option<Arc<ShardVersion>> {
        self.leased_version.clone()
    }

    fn read_ahead<'a>(&self, class: Class, requests: impl Iterator<Item = &'a ShardRequest>) {
        self.read_ahead_shards.borrow_mut().extend(requests.map(|request| (class, request.shard)));
    }

    fn prove_cached(&self, job: &AnswerJob) -> Option<Answer> {
        let is_cached = job.request.reads.first().is_some_and(|it| self.cached_reads.contains(it));
        (is_cached || !self.cold_shards.contains(job.request.shard))
            .then(|| Ok(self.build_answer(job)))
    }
}

pub(crate) struct Connection {
    /// `None` once it is closed.
    pub(crate) session: Option<Session<usize>>,
    pub(crate) backend: FakeBackend,
    /// Otherwise the socket blocks on the next frame.
    pub(crate) is_reading: bool,
    is_blocked: bool,
    pub(crate) frames: Vec<ResponseFrame>,
    pub(crate) actions: VecDeque<Action>,
    last_id: u64,
}

impl Connection {
    fn collect_outputs(&mut self, now: Instant) {
        let Some(session) = &mut self.session else { return };
        if session.next_deadline().is_some_and(|deadline| deadline <= now) {
            session.handle_timeout(now);
            assert!(session.next_deadline().is_none_or(|deadline| deadline > now), "a busy loop");
        }
        while self.is_reading || !self.is_blocked {
            if std::mem::take(&mut self.is_blocked) {
                session.handle_flushed();
            }
            let Some(frame) = session.poll_response(now, &self.backend) else { break };
            self.frames.push(frame);
            self.is_blocked = true;
        }
        self.actions.extend(std::iter::from_fn(|| session.poll_action()));
        self.session.take_if(|_| self.actions.iter().any(|action| matches!(action, Action::Close)));
    }
}

pub(crate) struct Harness {
    pub(crate) service: Arc<Service<usize>>,
    pub(crate) connections: Vec<Connection>,
    started_at: Instant,
    pub(crate) now: Instant,
}

impl Harness {
    /// Opens `connection_count` connections with a writer's credential.
    pub(crate) fn new(connection_count: usize) -> Self {
        Self::with_window(connection_count, WINDOW_BYTES)
    }

    pub(crate) fn with_window(connection_count: usize, window_bytes_max: usize) -> Self {
        let service = Arc::new(Service::new(ServiceConfig {
            shard_count: SHARD_COUNT,
            hosted_shards: ShardMask(0b11),
            window_bytes_max,
            spare_count_max: 2,
            waiting_call_count_max: 100,
        }));
        let now = Instant::now();
        let mut harness = Self { service, connections: Vec::new(), started_at: now, now };
        (0..connection_count).for_each(|_| _ = harness.open_connection(CredentialRole::Writer));
        harness
    }

    pub(crate) fn open_connection(&mut self, role: CredentialRole) -> usize {
        self.open_session(Some(issue_credential(1, role)))
    }

    /// Without a `credential`, the connection is a gateway's.
    pub(crate) fn open_session(&mut self, credential: Option<VerifiedCredential>) -> usize {
        let index = self.connections.len();
        let role =
            credential.as_ref().map_or(CredentialRole::Checker, |it| it.get_credential().role);
        self.connections.push(Connection {
            session: Some(Session::new(self.now, Arc::clone(&self.service), index, credential)),
            backend: FakeBackend {
                role,
                cold_shards: ShardMask::EMPTY,
                cached_reads: Vec::new(),
                read_ahead_shards: RefCell::default(),
                answer_bytes: 0,
                hints: Default::default(),
                leased_version: None,
                revoked_ids: Vec::new(),
            },
            is_reading: true,
            is_blocked: false,
            frames: Vec::new(),
            actions: VecDeque::new(),
            last_id: 0,
        });
        index
    }

    pub(crate) fn close_connection(&mut self, index: usize) {
        self.connections[index].session = None;
        self.collect_outputs();
    }

    /// Returns the request's id. A connection's ids count from 1.
    pub(crate) fn send_request(
        &mut self,
        index: usize,
        request: Request,
        schedule: Option<Schedule>,
    ) -> u64 {
        let Connection { session, backend, last_id, .. } = &mut self.connections[index];
        *last_id += 1;
        let frame = RequestFrame { id: *last_id, request, schedule, declaration: None };
        let (id, frame_bytes) = (frame.id, encode(&frame).len());
        session.as_mut().unwrap().handle_request(self.now, backend, frame, frame_bytes);
        self.collect_outputs();
        id
    }

    /// Sends `read_count` reads of shard 0 in [`Class::Read`].
    pub(crate) fn send_reads(&mut self, index: usize, read_count: usize) {
        self.send_request(
            index,
            build_request([build_reads(0, read_count)]),
            build_schedule(Class::Read),
        );
    }

    /// Completes the action at `action_index` of connection `index`. The core certifies heads of
    /// `size`, with each write in the last leaf, or refuses without a `size`.
    pub(crate) fn complete_action(&mut self, index: usize, action_index: usize, size: Option<u64>) {
        let Connection { session, backend, actions, .. } = &mut self.connections[index];
        let (session, now) = (session.as_mut().unwrap(), self.now);
        match (actions.remove(action_index).expect("no such action"), size) {
            (Action::Certify(handle, request), Some(size)) => {
                session.handle_certified(
                    now,
                    backend,
                    certify_request(handle, &request, size),
                    now,
                );
            }
            (Action::Certify(handle, request), None) => {
                session.handle_refused(now, backend, handle, request.shards, Refusal::NoQuorum);
            }
            (Action::ReadDisk(batch, job, ..) | Action::ProveBulk(batch, job, _), _) => {
                let answer = size.map(|_| backend.build_answer(&job)).ok_or(OVERLOADED);
                session.handle_disk_answer(batch, job.request.shard, answer);
            }
            (Action::Query(handle, _), _) => {
                session.handle_query_response(
                    now,
                    backend,
                    handle,
                    Response::ConsistencyProof(Vec::new()),
                );
            }
            (Action::Call(_), _) => unreachable!("the backend is no gateway"),
            (Action::Close, _) => unreachable!("it closes the session"),
        }
        self.collect_outputs();
    }

    pub(crate) fn count_actions(&self) -> Vec<usize> {
        self.connections.iter().map(|connection| connection.actions.len()).collect()
    }

    /// Removes the frames of connection `index`, and returns those that are not notices with their ids.
    pub(crate) fn take_responses(&mut self, index: usize) -> Vec<(u64, Response)> {
        let frames = self.connections[index].frames.drain(..);
        frames
            .filter(|frame| frame.response != Response::Pending)
            .map(|frame| (frame.id, frame.response))
            .collect()
    }

    pub(crate) fn set_silent_peers(&mut self, peers: &[u32]) {
        self.service
            .handle_silent_peers(self.now, &Vec::from_iter(peers.iter().copied().map(NodeId)));
        self.collect_outputs();
    }

    pub(crate) fn advance_ms(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.now += Duration::from_millis(1);
            if (self.now - self.started_at)
                .as_millis()
                .is_multiple_of(SERVICE_TICK_INTERVAL.as_millis())
            {
                self.service.handle_tick(self.now, SegmentCounts::default());
            }
            self.collect_outputs();
        }
    }

    fn collect_outputs(&mut self) {
        self.connections.iter_mut().for_each(|connection| connection.collect_outputs(self.now));
        while let Some((index, notification)) = self.service.poll_notification(self.now) {
            let connection = &mut self.connections[index];
            if let Some(session) = &mut connection.session {
                session.handle_notification(self.now, &connection.backend, notification);
            }
            connection.collect_outputs(self.now);
        }
    }

    /// Checks that no memory is reserved, and that a new connection gets the whole window and credit.
    #[track_caller]
    pub(crate) fn assert_idle(&mut self) {
        assert_eq!(self.service.get_load(), Load { window_bytes: WINDOW_BYTES, ..Load::default() });
        let fill_window = |harness: &mut Self| {
            let index = harness.open_connection(CredentialRole::Reader);
            (0..100).for_each(|_| harness.send_reads(index, 0));
            let connection = &harness.connections[index];
            (connection.actions.len(), connection.frames[0].credit)
        };
        assert_eq!(fill_window(self), fill_window(&mut Self::new(0)));
    }
}

pub(crate) fn build_version(shard: ShardId, size: u64) -> Arc<ShardVersion> {
    let config = StateMachineConfig {
        root_key: PublicKey([0; 32]),
        shard,
        shard_count: SHARD_COUNT,
        window: 8,
    };
    let mut version = ShardVersion::clone(StateMachine::new(config).version());
    version.head.size = size;
    Arc::new(version)
}

fn certify_request(handle: RequestHandle, request: &ClientRequest, size: u64) -> CertifiedShards {
    let versions = Vec::from_iter(request.shards.iter().map(|shard| build_version(shard, size)));
    let nonce_tree = Arc::new(MemoryTree::from_leaf_hashes(vec![request.nonce.hash_leaf()]));
    let heads_tree =
        Arc::new(build_heads_tree(SHARD_COUNT, versions.iter().map(|version| &version.head)));
    let certificate = Certificate {
        nonce_root: nonce_tree.root(),
        heads_root: heads_tree.root(),
        signatures: Vec::new(),
    };
    CertifiedShards {
        handle,
        round: Arc::new(CertifiedRound { certificate, nonce_tree, heads_tree, subtree_path: None }),
        nonce_index: 0,
        versions,
        write_leaf_indexes: vec![size.checked_sub(1); request.writes.len()],
        times: Default::default(),
    }
}
