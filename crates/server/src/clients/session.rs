//! The requests of one authenticated connection, and the order of the heads sent on it.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use freshledger_merkle::state::Key;
use freshledger_protocol::wire::{
    CertifiedRequest, Refusal, Request, RequestFrame, Response, ResponseFrame, ShardRequest,
};
use freshledger_protocol::{
    Command, Credential, CredentialRole, Nonce, ObjectKey, ShardId, ShardMask, SignedManifest,
    encode,
};
use freshledger_replica::consensus::MembershipError;
use freshledger_replica::prover::build_response;
use freshledger_replica::{
    CertifiedRound, CertifiedShards, ClientRequest, EncodedWrite, RequestHandle,
};
use tokio::sync::oneshot;
use tokio::task::{JoinHandle, spawn_blocking};

use super::admission::{Class, Permit, REQUEST_COST, estimate_cost};
use super::answer::{Answer, AnswerJob, build_consistency_response, prefetch_reads};
use super::{ClientService, Completion, CompletionSender};
use crate::core_loop::Event;

/// A certified request that the core has not finished.
struct PendingRequest {
    id: u64,
    nonce: Nonce,
    permit: Arc<Permit>,
    /// The unanswered shards, in ascending order.
    shards: Vec<PendingShard>,
}

struct PendingShard {
    request: ShardRequest,
    /// Empty until the shard's writes are decided.
    write_leaf_indexes: Vec<Option<u64>>,
}

/// The heads of one shard on this connection.
#[derive(Default)]
struct ShardStream {
    /// The size of the newest head that was sent or is being built.
    size: u64,
    /// Responses that are being built in the background. Later ones must not overtake them.
    deferred_count: usize,
    last_deferred: Option<JoinHandle<()>>,
}

pub(super) struct Session {
    service: Arc<ClientService>,
    credential: Credential,
    /// The state key of the credential's header.
    credential_key: Key,
    connection_id: u64,
    completions: CompletionSender,
    /// The admitted cost of each [`Class`].
    costs: [Arc<AtomicUsize>; 3],
    pending: HashMap<RequestHandle, PendingRequest>,
    streams: Vec<ShardStream>,
    responses: Vec<ResponseFrame>,
}

impl Session {
    pub(super) fn new(
        service: Arc<ClientService>,
        credential: Credential,
        completions: CompletionSender,
    ) -> Self {
        Self {
            credential,
            credential_key: ObjectKey::for_credential(credential.id).to_header_key(),
            connection_id: service.next_id.fetch_add(1, Ordering::Relaxed),
            completions,
            costs: Default::default(),
            pending: HashMap::new(),
            streams: (0..service.context.shard_count).map(|_| ShardStream::default()).collect(),
            responses: Vec::new(),
            service,
        }
    }

    pub(super) fn drain_responses(&mut self) -> impl Iterator<Item = ResponseFrame> {
        self.responses.drain(..)
    }

    pub(super) fn handle_request(&mut self, frame: RequestFrame, frame_bytes: usize) {
        let RequestFrame { id, request } = frame;
        let mut shards = ShardMask::EMPTY;
        let result = match request {
            Request::Certified(request) => {
                let requested = request.shards.iter().map(|request| request.shard);
                shards = requested.filter(|shard| ShardMask(u64::MAX).contains(*shard)).collect();
                self.start_certified(id, request, frame_bytes)
            }
            Request::GetConsistencyProof { shard, from, to } => {
                self.start_consistency_proof(id, shard, from, to)
            }
            Request::GetStatus => self.start_status(id),
            Request::InstallManifest(manifest) => self.start_manifest_install(id, manifest),
            Request::GetManifest => {
                self.admit(CredentialRole::Reader, Class::Write, REQUEST_COST).map(|_| {
                    let manifest = self.service.context.manifests.get_newest().signed.clone();
                    self.responses
                        .push(ResponseFrame { id, response: Response::Manifest(manifest) });
                })
            }
        };
        if let Err(refusal) = result {
            self.responses.push(ResponseFrame { id, response: Response::Refused(shards, refusal) });
        }
    }

    fn admit(
        &self,
        role: CredentialRole,
        class: Class,
        cost: usize,
    ) -> Result<Arc<Permit>, Refusal> {
        self.service.credentials.authorize(self.credential, role)?;
        self.service.admission.admit(class, cost, &self.costs[class as usize])
    }

    fn start_certified(
        &mut self,
        id: u64,
        request: CertifiedRequest,
        frame_bytes: usize,
    ) -> Result<(), Refusal> {
        let context = &self.service.context;
        let manifest = context.manifests.get_newest();
        if request.manifest_version < manifest.contents.version {
            return Err(Refusal::ManifestOutdated(Box::new(manifest.signed.clone())));
        }
        let shards = request
            .validate(context.shard_count)
            .map_err(|error| Refusal::Invalid(error.to_string()))?;
        shards.iter().try_for_each(|shard| self.check_hosted(shard))?;
        let list_writes =
            || request.shards.iter().flat_map(|s| s.writes.iter().map(|write| (s.shard, write)));
        let role = list_writes().map(|(_, write)| write.body.required_role()).max();
        let (class, cost) = estimate_cost(&request, frame_bytes);
        let permit = self.admit(role.unwrap_or(CredentialRole::Reader), class, cost)?;
        let writes = list_writes()
            .map(|(shard, write)| EncodedWrite {
                shard,
                request_id: write.request_id,
                command: encode(&Command::Write(self.credential.id, write.clone())),
            })
            .collect();
        let shards = request
            .shards
            .into_iter()
            .map(|request| PendingShard { request, write_leaf_indexes: Vec::new() })
            .collect();
        self.submit_request(PendingRequest { id, nonce: request.nonce, permit, shards }, writes);
        Ok(())
    }

    fn check_hosted(&self, shard: ShardId) -> Result<(), Refusal> {
        if self.service.context.hosted_shards.contains(shard) {
            return Ok(());
        }
        Err(Refusal::Invalid(format!("shard {shard} is not in this node's cell")))
    }

    fn submit_request(&mut self, pending: PendingRequest, writes: Vec<EncodedWrite>) {
        let handle = RequestHandle(self.service.next_id.fetch_add(1, Ordering::Relaxed));
        let shards = pending.shards.iter().map(|shard| shard.request.shard).collect();
        let request = ClientRequest {
            connection_id: self.connection_id,
            nonce: pending.nonce,
            shards,
            writes,
        };
        self.pending.insert(handle, pending);
        self.service.context.core.send(Event::Request(handle, request, self.completions.clone()));
    }

    fn start_consistency_proof(
        &self,
        id: u64,
        shard: ShardId,
        from: u64,
        to: u64,
    ) -> Result<(), Refusal> {
        let permit = self.admit(CredentialRole::Reader, Class::Read, REQUEST_COST)?;
        self.check_hosted(shard)?;
        if !(1..=to).contains(&from) {
            return Err(Refusal::Invalid(format!("from is {from}; expected 1 to {to}")));
        }
        // The proof reveals the root at `to`, which must not be above a certified head.
        if to > self.service.certified_sizes[shard.index()].load(Ordering::Relaxed) {
            return Err(Refusal::Lagging);
        }
        let service = Arc::clone(&self.service);
        let proof = spawn_blocking(move || build_consistency_response(&service, shard, from, to));
        self.defer_response(id, None, permit, async { proof.await.ok() });
        Ok(())
    }

    fn start_status(&self, id: u64) -> Result<(), Refusal> {
        // Operators need the status most while reads exhaust their budget.
        let permit = self.admit(CredentialRole::Reader, Class::Write, REQUEST_COST)?;
        let core = self.service.context.core.clone();
        self.defer_response(id, None, permit, async move {
            Some(Response::Status(core.get_status().await?.status))
        });
        Ok(())
    }

    fn start_manifest_install(&self, id: u64, manifest: SignedManifest) -> Result<(), Refusal> {
        let permit = self.admit(CredentialRole::Admin, Class::Write, REQUEST_COST)?;
        let (reply, result) = oneshot::channel();
        self.service.context.core.send(Event::InstallManifest(Box::new(manifest), reply));
        self.defer_response(id, None, permit, async move {
            let refusal = match result.await.ok()? {
                Ok(newest) => return Some(Response::Manifest(newest)),
                Err(MembershipError::TooFewActiveMembers(_)) => Refusal::NoQuorum,
                Err(error) => Refusal::Invalid(error.to_string()),
            };
            Some(Response::Refused(ShardMask::EMPTY, refusal))
        });
        Ok(())
    }

    /// Sends the output of `response`, which is `None` only while the process stops.
    fn defer_response(
        &self,
        id: u64,
        shard: Option<ShardId>,
        permit: Arc<Permit>,
        response: impl Future<Output = Option<Response>> + Send + 'static,
    ) -> JoinHandle<()> {
        let completions = self.completions.clone();
        tokio::spawn(async move {
            if let Some(response) = response.await {
                drop(completions.send(Completion::Built(
                    ResponseFrame { id, response },
                    shard,
                    permit,
                )));
            }
        })
    }

    pub(super) fn handle_completion(&mut self, completion: Completion) {
        match completion {
            Completion::Certified(certified) => self.answer_shards(certified),
            Completion::Refused(handle, shards, refusal) => {
                let id = self.take_shards(handle, shards).id;
                self.responses
                    .push(ResponseFrame { id, response: Response::Refused(shards, refusal) });
            }
            Completion::Built(frame, shard, _permit) => {
                if let Some(shard) = shard {
                    self.streams[shard.index()].deferred_count -= 1;
                }
                self.responses.push(frame);
            }
        }
    }

    /// Splits `shards` off the pending request.
    fn take_shards(&mut self, handle: RequestHandle, shards: ShardMask) -> PendingRequest {
        let mut pending = self.pending.remove(&handle).expect("the core answers each shard once");
        if pending.shards.len() == shards.len() {
            return pending;
        }
        let shards =
            pending.shards.extract_if(.., |shard| shards.contains(shard.request.shard)).collect();
        let taken = PendingRequest { shards, permit: Arc::clone(&pending.permit), ..pending };
        self.pending.insert(handle, pending);
        taken
    }

    fn answer_shards(&mut self, certified: CertifiedShards) {
        let CertifiedShards { handle, round, nonce_index, versions, write_leaf_indexes } =
            certified;
        let shards = versions.iter().map(|version| version.head.shard).collect();
        let mut pending = self.take_shards(handle, shards);
        let requests = pending.shards.iter().map(|shard| &shard.request);
        prefetch_reads(requests.zip(&versions), &self.credential_key);
        let mut write_leaf_indexes = write_leaf_indexes.into_iter();
        let mut answers = Vec::with_capacity(versions.len());
        for (mut shard, version) in std::mem::take(&mut pending.shards).into_iter().zip(versions) {
            let undecided_count = shard.request.writes.len() - shard.write_leaf_indexes.len();
            shard.write_leaf_indexes.extend(write_leaf_indexes.by_ref().take(undecided_count));
            let (index, size) = (version.head.shard.index(), version.head.size);
            let stream = &mut self.streams[index];
            if size < stream.size {
                // A later round finished first. Another round keeps the connection's heads in order.
                pending.shards.push(shard);
                continue;
            }
            let linked_size = shard.request.known_size.clamp(stream.size, size);
            if size > std::mem::replace(&mut stream.size, size) {
                self.service.certified_sizes[index].fetch_max(size, Ordering::Relaxed);
            }
            let PendingShard { request, write_leaf_indexes } = shard;
            let job = AnswerJob {
                credential: self.credential,
                credential_key: self.credential_key,
                request,
                version,
                write_leaf_indexes,
                linked_size,
            };
            match job.prove_cached(&self.service) {
                Some(Ok(answer)) if stream.deferred_count == 0 => answers.push(answer),
                answer => self.defer_answer(&pending, Arc::clone(&round), nonce_index, job, answer),
            }
        }
        if !answers.is_empty() {
            let response = Response::Certified(build_response(&round, nonce_index, answers));
            self.responses.push(ResponseFrame { id: pending.id, response });
        }
        if !pending.shards.is_empty() {
            self.submit_request(pending, Vec::new());
        }
    }

    /// Sends one shard's answer after that shard's earlier ones, reading the disk if `answer` is
    /// `None`. Other shards and other connections do not wait for it.
    fn defer_answer(
        &mut self,
        pending: &PendingRequest,
        round: Arc<CertifiedRound>,
        nonce_index: u32,
        job: AnswerJob,
        answer: Option<Answer>,
    ) {
        let shard = job.request.shard;
        let service = Arc::clone(&self.service);
        let previous = self.streams[shard.index()].last_deferred.take();
        let task =
            self.defer_response(pending.id, Some(shard), Arc::clone(&pending.permit), async move {
                let answer = match answer {
                    Some(answer) => answer,
                    None => spawn_blocking(move || job.prove_blocking(&service)).await.ok()?,
                };
                if let Some(previous) = previous {
                    previous.await.ok()?;
                }
                Some(match answer {
                    Ok(answer) => {
                        Response::Certified(build_response(&round, nonce_index, vec![answer]))
                    }
                    Err(refusal) => Response::Refused(shard.into(), refusal),
                })
            });
        let stream = &mut self.streams[shard.index()];
        stream.deferred_count += 1;
        stream.last_deferred = Some(task);
    }
}

/// Nothing is proposed again for a client that has disconnected.
impl Drop for Session {
    fn drop(&mut self) {
        for handle in self.pending.keys() {
            self.service.context.core.send(Event::Cancel(*handle));
        }
    }
}
