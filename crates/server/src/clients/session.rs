//! The requests of one authenticated connection, and the order of the heads sent on it.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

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
use tokio::task::spawn_blocking;

use super::admission::{Class, ConnectionCosts, Permit, REQUEST_COST, estimate_cost};
use super::answer::{
    Answer, AnswerJob, build_consistency_response, prove_cached_jobs, split_answers,
};
use super::answer_queue::AnswerQueue;
use super::{ClientService, Completion, CompletionSender};
use crate::core_loop::Event;

/// How long an answer waits for the disk reads of the other shards under its certificate.
const BATCH_TIMEOUT: Duration = Duration::from_millis(10);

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

/// What the responses of one request under one certificate have in common.
struct ResponseContext {
    id: u64,
    round: Arc<CertifiedRound>,
    certified_at: Instant,
    nonce_index: u32,
    permit: Arc<Permit>,
}

pub(super) struct Session {
    service: Arc<ClientService>,
    credential: Credential,
    /// The state key of the credential's header.
    credential_key: Key,
    connection_id: u64,
    completions: CompletionSender,
    costs: ConnectionCosts,
    pending: HashMap<RequestHandle, PendingRequest>,
    /// For each shard, the size of the newest head that was sent or is in `answers`.
    sent_sizes: Vec<u64>,
    answers: AnswerQueue<ResponseContext, Answer>,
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
            sent_sizes: vec![0; service.context.shard_count.into()],
            answers: AnswerQueue::new(),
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
                shards = list_requested_shards(&request);
                self.start_certified(id, request, frame_bytes)
            }
            Request::GetConsistencyProof { shard, from, to } => {
                self.start_consistency_proof(id, shard, from, to)
            }
            Request::GetStatus => self.start_status(id),
            Request::InstallManifest(manifest) => self.start_manifest_install(id, manifest),
            Request::GetManifest => self.start_manifest_read(id),
        };
        if let Err(refusal) = result {
            self.queue_refusal(id, shards, refusal);
        }
    }

    fn queue_refusal(&mut self, id: u64, shards: ShardMask, refusal: Refusal) {
        self.responses.push(ResponseFrame { id, response: Response::Refused(shards, refusal) });
    }

    fn admit(
        &self,
        role: CredentialRole,
        class: Class,
        cost: usize,
    ) -> Result<Arc<Permit>, Refusal> {
        self.service.credentials.authorize(self.credential, role)?;
        self.service.admission.admit(class, cost, &self.costs)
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
        let (class, cost) = estimate_cost(&request, self.credential.role, frame_bytes);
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
        let (service, completions) = (Arc::clone(&self.service), self.completions.clone());
        let prove = move || {
            build_consistency_response(&service, shard, from, to, &|| completions.is_closed())
        };
        self.defer_response(id, shard.into(), permit, async { spawn_blocking(prove).await.ok() });
        Ok(())
    }

    fn start_status(&self, id: u64) -> Result<(), Refusal> {
        let permit = self.admit(CredentialRole::Reader, Class::Status, REQUEST_COST)?;
        let core = self.service.context.core.clone();
        self.defer_response(id, self.service.context.hosted_shards, permit, async move {
            Some(Response::Status(core.get_status().await?.status))
        });
        Ok(())
    }

    fn start_manifest_read(&self, id: u64) -> Result<(), Refusal> {
        let permit = self.admit(CredentialRole::Reader, Class::Status, REQUEST_COST)?;
        let context = Arc::clone(&self.service.context);
        self.defer_response(id, context.hosted_shards, permit, async move {
            Some(Response::Manifest(context.manifests.get_newest().signed.clone()))
        });
        Ok(())
    }

    fn start_manifest_install(&self, id: u64, manifest: SignedManifest) -> Result<(), Refusal> {
        let permit = self.admit(CredentialRole::Admin, Class::Status, REQUEST_COST)?;
        let core = self.service.context.core.clone();
        self.defer_response(id, self.service.context.hosted_shards, permit, async move {
            let (reply, result) = oneshot::channel();
            core.send(Event::InstallManifest(Box::new(manifest), reply));
            let refusal = match result.await.ok()? {
                Ok(newest) => return Some(Response::Manifest(newest)),
                Err(MembershipError::TooFewActiveMembers(_)) => Refusal::NoQuorum,
                Err(error) => Refusal::Invalid(error.to_string()),
            };
            Some(Response::Refused(ShardMask::EMPTY, refusal))
        });
        Ok(())
    }

    /// Sends the output of `response`, which is `None` only while the process stops. If any of
    /// `shards` has applied the credential's revocation, sends a refusal and never polls `response`.
    fn defer_response(
        &self,
        id: u64,
        shards: ShardMask,
        permit: Arc<Permit>,
        response: impl Future<Output = Option<Response>> + Send + 'static,
    ) {
        let completions = self.completions.clone();
        let authorization =
            Arc::clone(&self.service).authorize_in_applied_state(self.credential, shards);
        tokio::spawn(async move {
            let response = match authorization.await {
                Ok(()) => response.await,
                Err(refusal) => Some(Response::Refused(ShardMask::EMPTY, refusal)),
            };
            if let Some(response) = response {
                drop(completions.send(Completion::Built(ResponseFrame { id, response }, permit)));
            }
        });
    }

    pub(super) fn handle_completion(&mut self, completion: Completion) {
        match completion {
            Completion::Certified(certified, time) => self.answer_shards(certified, time),
            Completion::Refused(handle, shards, refusal) => {
                let id = self.take_shards(handle, shards).id;
                self.queue_refusal(id, shards, refusal);
            }
            Completion::Built(frame, _permit) => self.responses.push(frame),
            Completion::Proven(batch_id, shard, answer) => {
                self.answers.add_answer(batch_id, shard, answer);
                self.release_answers();
            }
            Completion::BatchTimeout(batch_id) => {
                self.answers.mark_late(batch_id);
                self.release_answers();
            }
            Completion::RestoreAdmitted(frame, bytes) => self.handle_request(frame, bytes),
            Completion::RestoreRefused(id, shards, refusal) => {
                self.queue_refusal(id, shards, refusal)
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

    fn answer_shards(&mut self, certified: CertifiedShards, certified_at: Instant) {
        let CertifiedShards { handle, round, nonce_index, versions, write_leaf_indexes } =
            certified;
        let shards = versions.iter().map(|version| version.head.shard).collect();
        let mut pending = self.take_shards(handle, shards);
        let mut write_leaf_indexes = write_leaf_indexes.into_iter();
        let mut jobs = Vec::with_capacity(versions.len());
        for (mut shard, version) in std::mem::take(&mut pending.shards).into_iter().zip(versions) {
            let undecided_count = shard.request.writes.len() - shard.write_leaf_indexes.len();
            shard.write_leaf_indexes.extend(write_leaf_indexes.by_ref().take(undecided_count));
            let (index, size) = (version.head.shard.index(), version.head.size);
            let sent_size = &mut self.sent_sizes[index];
            if size < *sent_size {
                // A later round finished first. Another round keeps the connection's heads in order.
                pending.shards.push(shard);
                continue;
            }
            let linked_size = shard.request.known_size.clamp(*sent_size, size);
            if size > std::mem::replace(sent_size, size) {
                self.service.certified_sizes[index].fetch_max(size, Ordering::Relaxed);
            }
            let PendingShard { request, write_leaf_indexes } = shard;
            jobs.push(AnswerJob {
                credential: self.credential,
                credential_key: self.credential_key,
                request,
                version,
                write_leaf_indexes,
                linked_size,
            });
        }
        let (answers, disk_jobs) = prove_cached_jobs(&self.service, jobs);
        let (id, permit) = (pending.id, Arc::clone(&pending.permit));
        let context = ResponseContext { id, round, certified_at, nonce_index, permit };
        self.start_batch(context, answers, disk_jobs);
        if !pending.shards.is_empty() {
            self.submit_request(pending, Vec::new());
        }
    }

    /// Sends `answers` together with those of `disk_jobs`, which run in parallel.
    fn start_batch(
        &mut self,
        context: ResponseContext,
        answers: Vec<(ShardId, Answer)>,
        disk_jobs: Vec<AnswerJob>,
    ) {
        let permit = Arc::clone(&context.permit);
        let unbuilt_shards = disk_jobs.iter().map(|job| job.request.shard).collect();
        let batch_id = self.answers.push_batch(context, answers, unbuilt_shards);
        for job in disk_jobs {
            let (service, completions) = (Arc::clone(&self.service), self.completions.clone());
            // The job stays admitted even if the connection closes.
            let permit = Arc::clone(&permit);
            spawn_blocking(move || {
                let answer = job.prove_blocking(&service, &|| completions.is_closed());
                drop((
                    completions.send(Completion::Proven(batch_id, job.request.shard, answer)),
                    permit,
                ));
            });
        }
        self.release_answers();
        if self.answers.contains_batch(batch_id) {
            let completions = self.completions.clone();
            tokio::spawn(async move {
                tokio::time::sleep(BATCH_TIMEOUT).await;
                drop(completions.send(Completion::BatchTimeout(batch_id)));
            });
        }
    }

    fn release_answers(&mut self) {
        self.answers.release_answers(|context, results| {
            context.permit.record_answer(context.certified_at, Instant::now());
            let mut send =
                |response| self.responses.push(ResponseFrame { id: context.id, response });
            let mut answers = Vec::with_capacity(results.len());
            for (shard, result) in results {
                match result {
                    Ok(answer) => answers.push(answer),
                    Err(refusal) => send(Response::Refused(shard.into(), refusal)),
                }
            }
            for answers in split_answers(answers) {
                send(Response::Certified(build_response(
                    &context.round,
                    context.nonce_index,
                    answers,
                )));
            }
        });
    }
}

/// Returns the shards that a refusal of `request`, which may be invalid, names.
pub(super) fn list_requested_shards(request: &CertifiedRequest) -> ShardMask {
    let shards = request.shards.iter().map(|request| request.shard);
    shards.filter(|shard| ShardMask(u64::MAX).contains(*shard)).collect()
}

/// Nothing is proposed again for a client that has disconnected.
impl Drop for Session {
    fn drop(&mut self) {
        for handle in self.pending.keys() {
            self.service.context.core.send(Event::Cancel(*handle));
        }
    }
}
