//! Gives a session the node's data: proofs, manifests, status and credentials.

use std::sync::Arc;
use std::time::{Duration, Instant};

use freshledger_merkle::log::prove_prefix;
use freshledger_merkle::state::{PageAccess, PageError};
use freshledger_protocol::wire::{Refusal, ShardRequest};
use freshledger_protocol::{
    ChainLink, Credential, CredentialRole, FormatVersion, ObjectKey, ShardId, ShardMask,
    SignedCredential, Write, WriteBody,
};
use freshledger_replica::prover::ProveError;
use freshledger_replica::{RequestHandle, ShardVersion, VerifiedCredential};
use freshledger_service::{
    Action, Answer, AnswerJob, Backend, BatchId, ChainFollower, Completion, Query, Service,
    StageTimes,
};
use freshledger_transport::NodeTls;
use freshledger_wire::schedule::Class;
use freshledger_wire::{Greeting, NodeStatus, Response};
use tokio::sync::{oneshot, watch};
use tokio::task::{block_in_place, spawn_blocking};

use super::caller::Caller;
use super::credentials::Credentials;
use super::wire_versions::check_write_version;
use super::{ClientHost, ConnectionBackend};
use crate::context::NodeContext;
use crate::events::{CompletionSender, Event};
use crate::evidence::check_evidence;
use crate::gateway::GatewayHandle;
use crate::metrics::Metrics;

/// The node as one connection sees it.
pub(crate) struct NodeBackend {
    pub(super) context: Arc<NodeContext>,
    pub(super) completions: CompletionSender,
    credentials: Arc<Credentials>,
    caller: Caller,
    /// As in the hello.
    credential: SignedCredential,
}

impl ClientHost for NodeContext {
    type Backend = NodeBackend;

    fn get_tls(&self) -> &NodeTls {
        &self.tls
    }

    fn get_service(&self) -> &Arc<Service<CompletionSender>> {
        &self.service
    }

    fn get_metrics(&self) -> &Metrics {
        &self.metrics
    }

    fn get_format_version(&self) -> &watch::Sender<FormatVersion> {
        &self.format_version
    }

    fn get_gateway(&self) -> &GatewayHandle {
        &self.gateway
    }

    fn build_greeting(&self) -> Greeting {
        let greeting = self.greeting.lock().clone();
        if self.is_gateway() { self.gateway.extend_greeting(greeting) } else { greeting }
    }

    fn create_backend(
        self: &Arc<Self>,
        completions: CompletionSender,
        credentials: Arc<Credentials>,
        caller: Caller,
        credential: SignedCredential,
    ) -> NodeBackend {
        NodeBackend { context: Arc::clone(self), completions, credentials, caller, credential }
    }
}

impl ConnectionBackend for NodeBackend {
    fn start_shard_work(self: Arc<Self>, action: Action, deadline: Option<Instant>) {
        match action {
            Action::Certify(handle, request) => self.context.core.send(Event::Request(
                handle,
                request,
                deadline,
                self.completions.clone(),
            )),
            Action::ReadDisk(batch, job, deadline, class) => {
                self.submit_disk_proof(batch, job, deadline, class)
            }
            Action::ProveBulk(batch, job, deadline) => self.submit_bulk_proof(batch, job, deadline),
            Action::Query(..) | Action::Call(_) | Action::Close => {
                unreachable!("it needs no shard")
            }
        }
    }

    fn cancel_request(&self, handle: RequestHandle) {
        self.context.core.send(Event::Cancel(handle));
    }

    async fn answer_query(self: Arc<Self>, query: Query) -> Result<Response, Refusal> {
        self.run_query(query).await
    }
}

impl Backend for NodeBackend {
    fn is_gateway(&self) -> bool {
        self.context.is_gateway()
    }

    fn find_pause(&self, now: Instant) -> Option<Duration> {
        self.context.pauses.lock().find_pause(now)
    }

    fn check_manifest_version(&self, version: u64) -> Result<(), Refusal> {
        if version < self.context.manifests.get_newest().contents.version {
            return Err(self.context.manifests.build_redirect());
        }
        Ok(())
    }

    fn take_missing_links(&self, follower: &mut ChainFollower, is_call: bool) -> Vec<ChainLink> {
        match is_call {
            true => follower.take_missing_links(self.context.gateway.upstream.manifest().signed()),
            false => follower.take_missing_links(&self.context.manifests.get_newest().signed),
        }
    }

    fn authorize(&self, role: CredentialRole) -> Result<(), Refusal> {
        match self.caller {
            Caller::Client(credential, _) => self.credentials.authorize(credential, role),
            Caller::Gateway(node) if self.context.is_removed(node) => {
                Err(Refusal::Unauthorized(format!("node {node} has been removed")))
            }
            Caller::Gateway(_) if role == CredentialRole::Checker => Ok(()),
            Caller::Gateway(_) => Err(Refusal::Unauthorized(format!(
                "the request needs a credential with role {role}"
            ))),
        }
    }

    fn authenticate(&self, credential: SignedCredential) -> Option<VerifiedCredential> {
        self.credentials.authenticate(credential).ok().filter(|verified| {
            self.credentials.authorize(verified.get_credential(), CredentialRole::Checker).is_ok()
        })
    }

    fn is_revoked(
        &self,
        credential: Credential,
        versions: &[Arc<ShardVersion>],
    ) -> Result<bool, Refusal> {
        let key = ObjectKey::for_credential(credential.id).to_header_key();
        let look_up = |access| {
            versions.iter().find_map(|version| {
                self.credentials.authorize_in_state(credential, &key, &version.state, access).ok()
            })
        };
        // Every round of a gateway reads this page, so it is cold only at first.
        let result = look_up(PageAccess::CachedOnly)
            .or_else(|| block_in_place(|| look_up(PageAccess::Load)));
        let build_refusal = || Refusal::Storage("the revocations are unavailable".to_owned());
        result.map(|result| result.is_err()).ok_or_else(build_refusal)
    }

    fn check_write(&self, write: &Write) -> Result<(), Refusal> {
        if let WriteBody::ActivateFormat { shard, .. } = write.body {
            return self.authorize_activation(shard);
        }
        let check = || check_write_version(write, *self.context.format_version.borrow());
        // A node without a lease may have just started, or lost its disk, and so may not know the
        // cell's version. The core publishes the version before the leases, so it is read again.
        check().or_else(|_| {
            let has_lease = self.context.hosted_shards.iter().any(|it| self.context.has_lease(it));
            if has_lease { check() } else { Err(Refusal::Lagging) }
        })
    }

    fn check_growth(&self) -> Result<(), Refusal> {
        self.context.shards.check_growth()
    }

    fn read_ahead<'a>(&self, class: Class, requests: impl Iterator<Item = &'a ShardRequest>) {
        self.context.disk_readers.read_ahead(class, || {
            let (mut queries, mut reads) = (Vec::new(), Vec::new());
            for request in requests.filter(|request| !request.reads.is_empty()) {
                let Some(version) = self.context.shards.find_version(request.shard) else {
                    continue;
                };
                request.reads.iter().for_each(|read| read.append_queries(&mut queries));
                version.state.queue_reads(queries.drain(..).map(|query| query.first), &mut reads);
            }
            reads
        });
    }

    fn prove_cached(&self, job: &AnswerJob) -> Option<Answer> {
        match self.prove_job(job, PageAccess::CachedOnly, &|| false) {
            Err(error) if error.is_not_cached() => None,
            result => {
                Some(result.unwrap_or_else(|error| Err(report_failure(job.request.shard, &error))))
            }
        }
    }

    fn find_applied_version(&self, shard: ShardId) -> Option<Arc<ShardVersion>> {
        // A replica without a lease may lack the revocation of the credential.
        if !self.context.has_lease(shard) {
            return None;
        }
        // Read first, so that the credential is checked in a state that is no older.
        let version = self.context.shards.find_version(shard)?;
        let is_authorized =
            self.authorize_in_shards(shard.into(), PageAccess::CachedOnly) == Ok(ShardMask::EMPTY);
        is_authorized.then_some(version)
    }

    fn record_latency(&self, class: Class, latency: Duration, stages: Option<StageTimes>) {
        self.context.metrics.record_request(class, latency, stages);
    }
}

impl NodeBackend {
    /// Refuses a client whose credential `version` revokes. The session checks those of a gateway.
    fn authorize_in_version(
        &self,
        version: &ShardVersion,
        access: PageAccess,
    ) -> Result<Result<(), Refusal>, PageError> {
        let Caller::Client(credential, key) = &self.caller else { return Ok(Ok(())) };
        self.credentials.authorize_in_state(*credential, key, &version.state, access)
    }

    /// A node activates a version before `shard` could reject the write of a revoked credential. This
    /// may wait for one page, which only an admin's activation causes.
    fn authorize_activation(&self, shard: ShardId) -> Result<(), Refusal> {
        // Gateways serve only an activated cluster, in which the write changes no version.
        if let Caller::Gateway(_) = self.caller {
            let is_activated = *self.context.format_version.borrow() == FormatVersion::NEWEST;
            return is_activated.then_some(()).ok_or(Refusal::Lagging);
        }
        // Read first, so that the credential is checked in a state that the lease covers.
        let has_lease = self.context.has_lease(shard);
        let unread_shards =
            block_in_place(|| self.authorize_in_shards(shard.into(), PageAccess::Load))?;
        if has_lease && unread_shards.is_empty() { Ok(()) } else { Err(Refusal::Lagging) }
    }

    pub(super) fn submit_disk_proof(
        self: Arc<Self>,
        batch: BatchId,
        job: AnswerJob,
        deadline: Option<Instant>,
        class: Class,
    ) {
        let read = self.context.service.track_disk_read(Instant::now(), &job);
        Arc::clone(&self.context).disk_readers.submit_proof(class, move || {
            let answer = self.prove_blocking(&job, deadline);
            drop(read);
            drop(self.completions.send(Completion::Proven(batch, job.request.shard, answer)));
        });
    }

    /// A job that needs the disk continues on a disk reader, because there are few bulk provers.
    pub(super) fn submit_bulk_proof(
        self: Arc<Self>,
        batch: BatchId,
        job: AnswerJob,
        deadline: Option<Instant>,
    ) {
        Arc::clone(&self.context).bulk_provers.submit_proof(move || {
            let is_awaited = !self.is_cancelled(deadline);
            let Some(answer) = is_awaited.then(|| self.prove_cached(&job)).flatten() else {
                return Some(move || self.submit_disk_proof(batch, job, deadline, Class::Bulk));
            };
            drop(self.completions.send(Completion::Proven(batch, job.request.shard, answer)));
            None
        });
    }

    fn is_cancelled(&self, deadline: Option<Instant>) -> bool {
        self.completions.is_closed() || deadline.is_some_and(|deadline| Instant::now() >= deadline)
    }

    /// Its reads end at `deadline`, or when the connection closes.
    fn prove_blocking(&self, job: &AnswerJob, deadline: Option<Instant>) -> Answer {
        let is_cancelled = || self.is_cancelled(deadline);
        if is_cancelled() {
            return Err(Refusal::Overloaded { retry_after_ms: 0 });
        }
        self.prove_job(job, PageAccess::Load, &is_cancelled)
            .map_err(|error| report_failure(job.request.shard, &error))?
    }

    fn prove_job(
        &self,
        job: &AnswerJob,
        access: PageAccess,
        is_cancelled: &dyn Fn() -> bool,
    ) -> Result<Answer, ProveError> {
        if let Err(refusal) = self.authorize_in_version(&job.version, access)? {
            return Ok(Err(refusal));
        }
        let Some(log) = self.context.shards.find_log(job.request.shard) else {
            return Ok(Err(self.context.manifests.build_redirect()));
        };
        let reader = match access {
            PageAccess::CachedOnly => log.cached_reader(),
            PageAccess::Load => log.blocking_reader().with_cancellation(is_cancelled),
        };
        job.prove(&reader, access).map(Ok)
    }

    /// A failed task or channel means that the process is stopping.
    async fn run_query(self: Arc<Self>, query: Query) -> Result<Response, Refusal> {
        if !matches!(query, Query::ConsistencyProof { .. }) {
            Arc::clone(&self).authorize_in_applied_state().await?;
        }
        match query {
            Query::ConsistencyProof { shard, from, to } => {
                spawn_blocking(move || self.prove_consistency(shard, from, to))
                    .await
                    .map_err(|_| Refusal::NotActive)?
            }
            Query::RelayedConsistencyProof { shard, from, to } => {
                self.context.gateway.relay_proof(&self.credential, shard, from, to).await
            }
            Query::Manifest => {
                Ok(Response::Manifest(self.context.manifests.get_newest().signed.clone()))
            }
            Query::Status => self.get_status().await.map(Response::Status),
            Query::DetailedStatus => {
                let mut status = self.get_status().await?;
                self.context.shards.describe_archive(&mut status.details);
                status.details.is_disk_nearly_full = self.context.shards.is_disk_nearly_full();
                let details = status.details.to_json();
                Ok(Response::DetailedStatus(status, details))
            }
            Query::ReportHead(evidence) => {
                check_evidence(Arc::clone(&self.context), &evidence).await
            }
            Query::Roster => {
                let (reply, result) = oneshot::channel();
                self.context.core.send(Event::GetRoster(reply));
                let roster = result.await.ok().flatten().ok_or(Refusal::NotActive)?;
                Ok(Response::Roster(Box::new(Arc::unwrap_or_clone(roster))))
            }
            Query::ChangeMembership(change) => {
                let (reply, result) = oneshot::channel();
                self.context.core.send(Event::ChangeMembership(change, reply));
                let is_applied = result.await.map_err(|_| Refusal::NotActive)??;
                Ok(Response::MembershipChange { is_applied })
            }
            Query::InstallLearners(list) => {
                let (reply, result) = oneshot::channel();
                self.context.core.send(Event::InstallLearners(list, reply));
                result.await.map_err(|_| Refusal::NotActive)?.map(Response::LearnerListVersion)
            }
            Query::InstallManifest(manifest) => {
                let (reply, result) = oneshot::channel();
                self.context.core.send(Event::InstallManifest(manifest, reply));
                result.await.map_err(|_| Refusal::NotActive)?.map(Response::Manifest)
            }
        }
    }

    async fn get_status(&self) -> Result<NodeStatus, Refusal> {
        Ok(self.context.core.get_status().await.ok_or(Refusal::NotActive)?.status)
    }

    fn prove_consistency(&self, shard: ShardId, from: u64, to: u64) -> Result<Response, Refusal> {
        // Read first, so that the credential is checked in a state that the lease covers.
        let has_lease = self.context.has_lease(shard);
        let unread_shards = self.authorize_in_shards(shard.into(), PageAccess::Load)?;
        if !has_lease || !unread_shards.is_empty() {
            return Err(Refusal::Lagging);
        }
        let is_cancelled = || self.completions.is_closed();
        let log = self.context.shards.find_log(shard).ok_or(Refusal::NotActive)?;
        let reader = log.blocking_reader().with_cancellation(&is_cancelled);
        prove_prefix(&reader, from, to)
            .map(Response::ConsistencyProof)
            .map_err(|error| report_failure(shard, &error))
    }

    /// Refuses the credential if this node has applied its revocation on any shard. A disk
    /// reader checks the shards whose pages are not cached.
    async fn authorize_in_applied_state(self: Arc<Self>) -> Result<(), Refusal> {
        let cold_shards =
            self.authorize_in_shards(self.context.hosted_shards, PageAccess::CachedOnly)?;
        if !cold_shards.is_empty() {
            // A corrupt page is skipped, so that a damaged node still reports its status.
            let authorize = move || self.authorize_in_shards(cold_shards, PageAccess::Load);
            spawn_blocking(authorize).await.map_err(|_| Refusal::NotActive)??;
        }
        Ok(())
    }

    /// Returns the `shards` that cannot be read with `access`, unless another holds a revocation.
    fn authorize_in_shards(
        &self,
        shards: ShardMask,
        access: PageAccess,
    ) -> Result<ShardMask, Refusal> {
        let mut unread_shards = ShardMask::EMPTY;
        for shard in shards.iter() {
            let Some(version) = self.context.shards.find_version(shard) else {
                unread_shards.insert(shard);
                continue;
            };
            match self.authorize_in_version(&version, access) {
                Ok(result) => result?,
                Err(_) => unread_shards.insert(shard),
            }
        }
        Ok(unread_shards)
    }
}

/// The cause names paths and buckets, so only the log gets it.
fn report_failure(shard: ShardId, error: &dyn std::error::Error) -> Refusal {
    tracing::warn!(%shard, %error, "cannot build a proof");
    Refusal::Storage(format!("data of shard {shard} is unavailable"))
}
